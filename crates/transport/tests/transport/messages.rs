//! Unfragmented messages: packing, priorities, queue limits and determinism.

use cellswarm_transport::{MAX_MESSAGE_BYTES, SendError};
use cellswarm_types::Priority;

use crate::network::*;

#[test]
fn packs_messages_with_21_bytes_per_packet_and_one_per_message() {
    let mut network = Network::new(2, LOSSLESS_LINK, 0);
    network.deliver_message(0, 1, 100).unwrap();
    network.captured_packets.clear();
    for priority in [Priority::Live, Priority::Control].repeat(5) {
        network.try_send_message(0, 1, priority, 100).unwrap();
    }
    network.run_for(60 * SECOND);
    let lengths = Vec::from_iter(network.captured_packets.iter().map(|packet| packet.bytes.len()));
    assert_eq!(lengths, [21 + 10 * 101]);
    assert_eq!(network.get_statistics(1).received_messages, 11);
}

#[test]
fn produces_the_same_packets_from_the_same_seed() {
    let capture_packets = |seed| {
        let mut network = Network::new(3, FAULTY_LINK, seed);
        for index in 0..30 {
            network.send_live_message(index % 3, (index + 1) % 3, 8 + index * 300);
        }
        network.run_for(SECOND);
        network.captured_packets
    };
    assert!(capture_packets(1) == capture_packets(1));
    assert!(capture_packets(1) != capture_packets(2));
}

#[test]
fn survives_counter_wraparound_and_a_long_outage() {
    let mut network = Network::new(2, LOSSLESS_LINK, 0);
    for is_receiving in [true, false] {
        network.nodes[1].is_receiving = is_receiving;
        for _ in 0..70_000 {
            network.send_live_message(0, 1, 8);
            network.run_for(MILLISECOND);
        }
    }
    assert_eq!(network.get_statistics(1).received_messages, 70_000);
    network.nodes[1].is_receiving = true;
    network.deliver_message(0, 1, 8);
    assert!(network.deliver_message(0, 1, 8).is_some());
}

#[test]
fn sends_by_priority_and_alternates_between_peers() {
    let mut network = Network::new(3, LOSSLESS_LINK, 0);
    network.deliver_message(0, 1, 8).and(network.deliver_message(0, 2, 8)).unwrap();
    let background = network.try_send_message(0, 2, Priority::Background, 1000).unwrap();
    let last_of_backlog = (0..100).map(|_| network.send_live_message(0, 1, 1000)).max().unwrap();
    let other_peer = network.send_live_message(0, 2, 1000);
    let control = network.try_send_message(0, 1, Priority::Control, 1000).unwrap();
    let latencies = [control, other_peer, last_of_backlog, background]
        .map(|number| network.wait_for_delivery(number).unwrap());
    assert!(latencies.is_sorted() && latencies[1] < 5 * MILLISECOND, "{latencies:?}");
}

#[test]
fn reports_queue_delay_and_drops_stale_messages_on_a_saturated_link() {
    let mut network = Network::new(2, Link { megabits_per_second: 1, ..LOSSLESS_LINK }, 0);
    let error = (0..1000).find_map(|_| network.try_send_message(0, 1, Priority::Live, 1000).err());
    assert_eq!(error, Some(SendError::QueueFull { peer: get_replica(1) }));
    network.run_for(500 * MILLISECOND);
    let delay = network.nodes[0].transport.get_live_queue_delay(network.now);
    assert!((480 * MILLISECOND..=500 * MILLISECOND).contains(&delay), "{delay:?}");
    network.run_for(600 * MILLISECOND);
    assert!(network.nodes[0].transport.get_live_queue_delay(network.now).is_zero());
    let (sender, receiver) = (network.get_statistics(0), network.get_statistics(1));
    assert!(sender.dropped_messages > 0);
    assert_eq!(sender.dropped_messages + receiver.received_messages, sender.sent_messages);
}

#[test]
fn an_unreachable_peer_adds_no_queue_delay() {
    let mut network = Network::new(2, LOSSLESS_LINK, 0);
    network.nodes[1].is_receiving = false;
    network.send_live_message(0, 1, 100);
    network.run_for(500 * MILLISECOND);
    assert!(network.nodes[0].transport.get_live_queue_delay(network.now).is_zero());
    network.run_for(3 * SECOND);
    assert_eq!(network.get_statistics(0).dropped_messages, 1);
}

#[test]
fn unreachable_peers_leave_queue_capacity_for_other_peers() {
    for length in [1000, 60_000] {
        let mut network = Network::new(27, LOSSLESS_LINK, 0);
        network.deliver_message(0, 1, 8).unwrap();
        for unreachable in 2..27 {
            network.nodes[unreachable].is_receiving = false;
            while network.try_send_message(0, unreachable, Priority::Live, length).is_ok() {}
        }
        assert!(network.deliver_message(0, 1, length).is_some());
    }
}

#[test]
fn refuses_an_oversized_message_and_an_unknown_peer() {
    let mut network = Network::new(2, LOSSLESS_LINK, 0);
    let message_bytes = MAX_MESSAGE_BYTES + 1;
    let result = network.try_send_message(0, 1, Priority::Live, message_bytes);
    assert_eq!(result, Err(SendError::TooLarge { message_bytes }));
    network.nodes[0].transport.remove_peer(get_replica(1));
    let result = network.try_send_message(0, 1, Priority::Live, 8);
    assert_eq!(result, Err(SendError::UnknownPeer { peer: get_replica(1) }));
}

#[test]
fn evicts_silent_peers_at_the_peer_limit() {
    let mut network = Network::new(2, LOSSLESS_LINK, 0);
    network.deliver_message(1, 0, 8).unwrap();
    for index in 2..4500 {
        network.nodes[0].transport.set_peer_address(get_replica(index), get_address(index));
    }
    assert_eq!(network.get_statistics(0).peer_count, 4096);
    assert!(network.deliver_message(0, 1, 8).is_some());
}
