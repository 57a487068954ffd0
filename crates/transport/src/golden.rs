//! The bytes of each setup packet and frame, and of a data packet, with seeded keys.

use cellswarm_golden::GoldenFile;
use cellswarm_types::version::MIN_CLUSTER_VERSION;
use cellswarm_types::{Priority, ReplicaId};
use rand::SeedableRng;
use rand::rngs::StdRng;

use crate::SwarmKey;
use crate::noise::{NoiseHandshake, Role};
use crate::session::Session;
use crate::wire::*;

fn create_hello(sender: u64, recipient: u64) -> Hello {
    let offer = SessionOffer {
        recipient: ReplicaId(recipient),
        index: 0x300 + sender as SessionIndex,
        incarnation: 4,
        initial_watermark: 5,
        payload: b"payload".into(),
    };
    Hello { sender: ReplicaId(sender), offer: Some(offer) }
}

fn list_frames() -> [(&'static str, Frame<'static>); 6] {
    let fragment = FragmentHeader {
        priority: Priority::Live,
        sequence: 300,
        transfer_id: 4,
        oldest_offset: 5,
        message_bytes: 1004,
        fragment_bytes: 1000,
        index: 2,
    };
    let ack = Ack {
        priority: Priority::Background,
        next_sequence: 300,
        missing_bits: 4,
        sender_count: 5,
        deferral: Some(Deferral { transfer_id: 6, retry_after_ms: 7 }),
    };
    let report = Report { sent_at: 300, transit_time: 4, lost_count: 5, backlog: 6 };
    [
        ("message", Frame::Message(b"message")),
        ("fragment", Frame::Fragment(fragment, b"data")),
        ("ack", Frame::Ack(ack)),
        ("report", Frame::Report(report)),
        ("MTU probe", Frame::MtuProbe(MtuProbe { id: 1, padding_bytes: 2 })),
        ("MTU ack", Frame::MtuAck(MtuAck { probe_id: Some(1), datagram_bytes: 1000 })),
    ]
}

#[test]
fn matches_the_golden_packets() {
    let mut golden = GoldenFile::default();
    let (key, version, id) = (SwarmKey::from_bytes([1; 32]), MIN_CLUSTER_VERSION, 300);
    let [mut initiator, mut responder] =
        [(Role::Initiator, 1), (Role::Responder, 2)].map(|(role, seed)| {
            NoiseHandshake::new(role, version, &key, &mut StdRng::from_seed([seed; 32]))
        });
    let (header, first_hello) = (SetupHeader::Initiation { version, id }, create_hello(1, 2));
    let initiation = initiator.write_hello(header, &first_hello);
    responder.read_hello(&initiation[header.encode().len()..]).unwrap();
    let (header, second_hello) = (SetupHeader::Response { id }, create_hello(2, 1));
    let response = responder.write_hello(header, &second_hello);
    initiator.read_hello(&response[header.encode().len()..]).unwrap();
    golden.add_bytes("initiation", &initiation);
    golden.add_bytes("response", &response);
    golden.add_bytes("refusal", &SetupHeader::Refusal { version, id }.encode());
    golden.add_bytes("reset", &SetupHeader::Reset { replica: ReplicaId(1), index: 2 }.encode());

    let [local, remote] = [first_hello, second_hello].map(|hello| hello.offer.unwrap());
    let mut session = Session::new(initiator.into_keys(), &local, &remote);
    for (name, frame) in list_frames() {
        let mut packet = Vec::new();
        session.start_packet(12, &mut packet);
        frame.encode_into(&mut packet);
        golden.add_bytes(format!("{name} packet"), &packet);
        session.encrypt_packet(&mut packet);
        golden.add_bytes(format!("encrypted {name} packet"), &packet);
    }
    golden.add_line(format!("report time unit: {REPORT_TIME_UNIT_US} us"));
    golden.add_line(format!("backlog unit: {} us", BACKLOG_UNIT.as_micros()));
    golden.assert_unchanged("packets");
}
