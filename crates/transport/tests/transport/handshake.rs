//! Sessions: identity, keys, versions, replays, restarts and address changes.

use cellswarm_transport::wire::{Datagram, SetupHeader, decode_datagram};
use cellswarm_transport::{
    Event, HandshakeError, HandshakePolicy, MAX_DATAGRAM_BYTES, MAX_HANDSHAKE_PAYLOAD_BYTES,
    SwarmKey, Transport,
};
use cellswarm_types::version::MIN_CLUSTER_VERSION;

use crate::network::*;

const OTHER_KEY: SwarmKey = SwarmKey::from_bytes([2; 32]);

fn create_connected_pair() -> Network {
    let mut network = Network::new(2, LOSSLESS_LINK, 0);
    network.deliver_message(0, 1, 100).unwrap();
    network.run_for(SECOND);
    network
}

fn list_errors(node: &Node) -> Vec<HandshakeError> {
    let errors = node.events.iter().filter_map(|event| match event {
        Event::HandshakeFailed { error, .. } => Some(*error),
        Event::Established { .. } => None,
    });
    errors.collect()
}

#[test]
fn connects_by_address_and_exchanges_payloads_built_for_each_peer() {
    let mut network = Network::new(2, LOSSLESS_LINK, 0);
    for (index, node) in network.nodes.iter_mut().enumerate() {
        node.transport = Transport::new(get_replica(index), KEY, [index as u8; 32]);
    }
    network.nodes[0].transport.connect(network.now, get_address(1));
    network.run_for(10 * MILLISECOND);
    for (local, remote) in [(0, 1), (1, 0)] {
        let (node, peer) = (&network.nodes[local], get_replica(remote));
        assert_eq!(node.events, [Event::Established { peer, address: get_address(remote) }]);
        assert_eq!(node.policy.verified_payloads, [(peer, get_replica(local).to_string().into())]);
        assert!(network.deliver_message(local, remote, 100).is_some());
    }
}

#[test]
fn fits_the_largest_payload_in_a_datagram() {
    struct LargestPayload;
    impl HandshakePolicy for LargestPayload {
        fn build_payload(&mut self, _: cellswarm_types::ReplicaId) -> Vec<u8> {
            vec![0xff; MAX_HANDSHAKE_PAYLOAD_BYTES]
        }
        fn verify_payload(&mut self, _: cellswarm_types::ReplicaId, _: &[u8]) -> bool {
            true
        }
    }
    let mut network = Network::new(2, LOSSLESS_LINK, 0);
    network.send_live_message(0, 1, 100);
    let (transport, mut datagram) = (&mut network.nodes[0].transport, Vec::new());
    transport.set_watermark(u64::MAX);
    transport.poll_transmit(network.now, &mut datagram, &mut LargestPayload).unwrap();
    assert!((MAX_HANDSHAKE_PAYLOAD_BYTES..=MAX_DATAGRAM_BYTES).contains(&datagram.len()));
}

#[test]
fn reports_own_address_and_timeout() {
    let mut network = Network::new(1, LOSSLESS_LINK, 0);
    for index in [0, 7, 7] {
        network.nodes[0].transport.connect(network.now, get_address(index));
    }
    network.run_for(5 * SECOND);
    let expected_errors = [HandshakeError::OwnAddress, HandshakeError::TimedOut];
    assert_eq!(list_errors(&network.nodes[0]), expected_errors);
    assert_eq!(network.nodes[0].transport.get_next_timeout(), None);
}

#[test]
fn limits_the_key_exchanges_of_a_mass_join() {
    let mut network = Network::new(2, LOSSLESS_LINK, 0);
    network.nodes[0].is_receiving = false;
    network.nodes[0].transport.connect(network.now, get_address(1));
    network.run_for(MILLISECOND);
    let initiation = network.captured_packets[0].bytes.clone();
    for _ in 0..2000 {
        let bytes = initiation.clone();
        network.deliver_packet(Packet { source: get_address(0), destination: 1, bytes });
        network.run_for(MILLISECOND / 2);
    }
    let responses = network.captured_packets.iter().filter(|packet| packet.destination == 0);
    let response_count = responses.count();
    assert!((200..=310).contains(&response_count), "{response_count} responses");

    network.nodes[0].is_receiving = true;
    assert!(network.deliver_message(0, 1, 100).unwrap() < 2 * MILLISECOND);
}

#[test]
fn reports_a_wrong_key_on_both_nodes() {
    let mut network = Network::new(2, LOSSLESS_LINK, 0);
    network.nodes[0].transport.set_keys(OTHER_KEY, &[]);
    assert_eq!(network.deliver_message(0, 1, 100), None);
    for index in 0..2 {
        assert_eq!(list_errors(&network.nodes[index]), [HandshakeError::WrongKey]);
        assert_eq!(network.get_statistics(index).wrong_key_handshakes, 1);
    }
}

#[test]
fn reports_an_incompatible_version_in_both_roles() {
    let mut network = Network::new(2, LOSSLESS_LINK, 0);
    network.nodes[1].is_receiving = false;
    network.nodes[0].transport.connect(network.now, get_address(1));
    network.run_for(MILLISECOND);
    let Ok(Datagram::Setup(SetupHeader::Initiation { id, .. }, _)) =
        decode_datagram(&network.captured_packets[0].bytes)
    else {
        panic!("the first packet is not an initiation");
    };
    let version = MIN_CLUSTER_VERSION + 1;
    for header in [SetupHeader::Refusal { version, id }, SetupHeader::Initiation { version, id }] {
        let bytes = header.encode();
        network.deliver_packet(Packet { source: get_address(1), destination: 0, bytes });
    }
    network.run_for(SECOND);
    let expected_error = HandshakeError::IncompatibleVersion { remote_version: version };
    assert_eq!(list_errors(&network.nodes[0]), [expected_error; 2]);
    let expected_reply = SetupHeader::Refusal { version: MIN_CLUSTER_VERSION, id }.encode();
    assert_eq!(network.captured_packets[1].bytes, expected_reply);
}

#[test]
fn delivers_nothing_while_either_node_refuses_the_payload() {
    for refusing in 0..2 {
        let mut network = Network::new(2, LOSSLESS_LINK, 0);
        network.nodes[refusing].policy.is_refusing = true;
        assert_eq!(network.deliver_message(0, 1, 100), None);
        assert_eq!(list_errors(&network.nodes[refusing]), [HandshakeError::PayloadRefused]);
        network.nodes[refusing].policy.is_refusing = false;
        assert!(network.deliver_message(0, 1, 100).is_some());
    }
}

#[test]
fn never_delivers_to_another_replica_at_the_same_address() {
    let mut network = create_connected_pair();
    let actual = get_replica(9);
    network.nodes[1].transport = Transport::new(actual, KEY, [9; 32]);
    network.nodes[1].policy = RecordingPolicy::default();
    assert_eq!(network.deliver_message(0, 1, 100), None);
    network.nodes[0] = network.create_node(0, 2);
    assert_eq!(network.deliver_message(0, 1, 100), None);
    assert_eq!(list_errors(&network.nodes[0]), [HandshakeError::WrongReplica { actual }]);
    assert_eq!(network.nodes[1].policy.verified_payloads, []);
}

#[test]
fn replayed_packets_change_no_session_or_address() {
    let mut network = create_connected_pair();
    let recording = network.captured_packets.clone();
    for packet in recording.iter().cycle().take(10 * recording.len()) {
        network.deliver_packet(Packet { source: get_address(5), ..packet.clone() });
    }
    assert!(network.deliver_message(1, 0, 100).is_some());
    assert!(network.deliver_message(0, 1, 100).is_some());
    assert_eq!(network.get_statistics(1).replayed_packets, 10);
    assert!(network.nodes.iter().all(|node| node.policy.verified_payloads.len() == 1));
}

#[test]
fn a_restarted_node_accepts_no_recorded_packet() {
    let mut network = create_connected_pair();
    network.nodes[1] = network.create_node(1, 2);
    for packet in network.captured_packets.clone() {
        network.deliver_packet(packet);
    }
    network.run_for(20 * SECOND);
    assert_eq!(network.nodes[1].policy.verified_payloads, []);
    assert_eq!(network.nodes[1].last_watermark, None);
}

#[test]
fn simultaneous_handshakes_lose_no_message() {
    for offset in 0..20 {
        let mut network = Network::new(2, LOSSLESS_LINK, 0);
        let first = network.send_live_message(0, 1, 100);
        network.run_for(offset * MILLISECOND / 10);
        for source in [1, 0, 1] {
            assert!(network.deliver_message(source, 1 - source, 100).unwrap() < 3 * MILLISECOND);
        }
        assert!(network.get_latency(first).is_some());
    }
}

#[test]
fn retransmits_a_lost_initiation_or_response_quickly() {
    for lossy in 0..2 {
        let mut network = Network::new(2, LOSSLESS_LINK, 0);
        network.nodes[lossy].is_receiving = false;
        let number = network.send_live_message(0, 1, 100);
        network.run_for(5 * MILLISECOND);
        network.nodes[lossy].is_receiving = true;
        assert!(network.wait_for_delivery(number).unwrap() < 25 * MILLISECOND);
    }
}

#[test]
fn recovers_from_a_restart_and_reports_the_new_watermark() {
    let mut network = create_connected_pair();
    network.nodes[1].transport.set_watermark(u64::MAX);
    network.deliver_message(1, 0, cellswarm_transport::MAX_UNFRAGMENTED_BYTES).unwrap();
    assert_eq!(network.nodes[0].last_watermark, Some(u64::MAX));

    network.nodes[1] = network.create_node(1, 2);
    network.nodes[1].transport.set_watermark(7);
    network.send_live_message(0, 1, 100);
    network.run_for(MILLISECOND);
    assert!(network.deliver_message(0, 1, 100).unwrap() < 2 * MILLISECOND);
    network.deliver_message(1, 0, 100).unwrap();
    assert_eq!(network.nodes[0].last_watermark, Some(7));
}

#[test]
fn follows_an_address_change_from_packets_or_from_the_caller() {
    let mut network = create_connected_pair();
    network.nodes[1].address = get_address(5);
    network.deliver_message(1, 0, 100).unwrap();
    network.nodes[0].transport.set_peer_address(get_replica(1), get_address(1));
    assert!(network.deliver_message(0, 1, 100).is_some());

    network.nodes[1].address = get_address(6);
    network.nodes[0].transport.set_peer_address(get_replica(1), get_address(6));
    assert!(network.deliver_message(0, 1, 100).is_some());
    assert_eq!(network.get_statistics(0).established_sessions, 1);
}

#[test]
fn rotates_keys_without_losing_a_message() {
    let mut network = create_connected_pair();
    let mut numbers = vec![network.send_live_message(0, 1, 3 << 20)];
    for (primary, others) in [(KEY, vec![OTHER_KEY]), (OTHER_KEY, vec![KEY]), (OTHER_KEY, vec![])] {
        for index in 0..2 {
            network.nodes[index].transport.set_keys(primary.clone(), &others);
            for step in 0..300 {
                numbers.push(network.send_live_message(step % 2, 1 - step % 2, 100));
                network.run_for(MILLISECOND);
            }
        }
    }
    assert!(numbers.iter().all(|&number| network.wait_for_delivery(number).is_some()));
    assert_eq!(network.get_statistics(0).established_sessions, 2);
}

#[test]
fn falls_back_to_another_key_until_that_key_is_dropped() {
    let mut network = Network::new(2, LOSSLESS_LINK, 0);
    network.nodes[0].transport.set_keys(OTHER_KEY, &[KEY]);
    assert!(network.deliver_message(0, 1, 100).is_some());
    network.nodes[0].transport.set_keys(OTHER_KEY, &[]);
    assert_eq!(network.deliver_message(1, 0, 100), None);
    assert_eq!(network.deliver_message(0, 1, 100), None);
}
