//! Malformed input: datagrams, frames and key files.

use cellswarm_transport::SwarmKey;
use cellswarm_transport::wire::decode_frame;
use proptest::collection::vec;
use proptest::prelude::*;
use proptest::sample::Index;
use proptest::test_runner::RngSeed;

use crate::network::*;

proptest! {
    #![proptest_config(ProptestConfig {
        rng_seed: RngSeed::Fixed(1),
        failure_persistence: None,
        ..ProptestConfig::default()
    })]

    /// Small bytes are frequent in the input, because they form valid frame headers.
    #[test]
    fn decoded_frames_round_trip(bytes in vec(prop_oneof![8 => 0..6u8, 1 => any::<u8>()], 0..1500)) {
        for start in 0..bytes.len() {
            if let Ok(frame) = decode_frame(&mut &bytes[start..]) {
                let mut encoding = Vec::new();
                frame.encode_into(&mut encoding);
                prop_assert_eq!(decode_frame(&mut &encoding[..]), Ok(frame));
                prop_assert!(decode_frame(&mut &encoding[..encoding.len() - 1]).is_err());
            }
        }
    }

    #[test]
    fn counts_a_random_datagram_as_invalid(bytes in vec(any::<u8>(), 0..2000)) {
        let mut network = Network::new(2, LOSSLESS_LINK, 0);
        network.deliver_packet(Packet { source: get_address(1), destination: 0, bytes });
        network.run_for(SECOND);
        let statistics = network.get_statistics(0);
        prop_assert_eq!(statistics.invalid_packets, 1);
        prop_assert!(statistics.sent_bytes <= statistics.received_bytes);
    }

    /// The three packets are the initiation, the response and the first data packet.
    #[test]
    fn a_corrupt_packet_delivers_no_message(
        corrupt_index in 0..3usize,
        position: Index,
        bit in 0..8u8,
        is_truncated: bool,
    ) {
        let mut network = Network::new(2, Link { loss_rate: 1.0, ..LOSSLESS_LINK }, 0);
        let number = network.send_live_message(0, 1, 8);
        for packet_index in 0..3 {
            network.run_for(MILLISECOND);
            let Some(mut packet) = network.captured_packets.pop() else { break };
            let position = position.index(packet.bytes.len());
            if packet_index == corrupt_index {
                packet.bytes[position] ^= 1 << bit;
                packet.bytes.truncate(if is_truncated { position } else { usize::MAX });
            }
            network.deliver_packet(packet);
        }
        prop_assert_eq!(network.get_latency(number), None);
        network.link = LOSSLESS_LINK;
        network.run_for(SECOND);
        prop_assert!(network.deliver_message(0, 1, 8).is_some());
    }
}

#[test]
fn parses_key_files_with_any_line_ending_and_letter_case() {
    let key = SwarmKey::generate();
    assert_ne!(key, SwarmKey::generate());
    assert_eq!(format!("\n{}\r\n", key.to_text().to_uppercase()).parse(), Ok(key));
}

#[test]
fn reveals_no_key_in_debug_output_or_errors() {
    let text = KEY.to_text();
    let message = text[..63].parse::<SwarmKey>().unwrap_err().to_string();
    assert!(message.contains("63 characters"));
    assert!(!format!("{KEY:?} {message}").contains(&text[..8]));
}
