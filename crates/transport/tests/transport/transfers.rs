//! Fragmented messages: retransmission, memory limits and congestion control.

use std::time::Duration;

use cellswarm_transport::{MAX_MESSAGE_BYTES, MAX_UNFRAGMENTED_BYTES};
use cellswarm_types::Priority;
use rand::rngs::StdRng;
use rand::{RngExt, SeedableRng};

use crate::network::*;

const PRIORITIES: [Priority; 3] = [Priority::Control, Priority::Live, Priority::Background];

fn assert_becomes_idle(network: &mut Network) {
    network.run_for(30 * SECOND);
    for node in &network.nodes {
        let statistics = node.transport.get_statistics();
        assert_eq!((statistics.transfer_bytes, statistics.reassembly_bytes), (0, 0));
        assert_eq!(node.transport.get_next_timeout(), None);
    }
}

#[test]
fn delivers_each_length_up_to_three_fragments_without_retransmission() {
    let mut network = Network::new(2, LOSSLESS_LINK, 0);
    for length in 8..3000 {
        assert!(network.deliver_message(0, 1, length).is_some(), "length {length}");
    }
    assert_eq!(network.get_statistics(0).retransmitted_fragments, 0);
}

#[test]
fn delivers_every_transfer_once_despite_loss_duplication_and_reordering() {
    for seed in 0..10 {
        let mut network = Network::new(3, FAULTY_LINK, seed);
        let numbers = Vec::from_iter((0..900).map(|index| {
            let length = if index < 6 { 100_000 } else { MAX_UNFRAGMENTED_BYTES + index };
            network.try_send_message(index % 2, 2, PRIORITIES[index % 3], length).unwrap()
        }));
        assert_becomes_idle(&mut network);
        assert!(numbers.iter().all(|&number| network.get_latency(number).is_some()), "seed {seed}");
    }
}

#[test]
fn delivers_at_most_once_through_restarts_removals_and_replays() {
    for seed in 0..40 {
        let mut network = Network::new(2, FAULTY_LINK, seed);
        let mut rng = StdRng::seed_from_u64(seed);
        for _ in 0..1000 {
            let (index, packet_count) = (rng.random_range(0..2), network.captured_packets.len());
            match rng.random_range(0..100) {
                0 => network.nodes[index] = network.create_node(index, 2),
                1 => {
                    let transport = &mut network.nodes[index].transport;
                    transport.remove_peer(get_replica(1 - index));
                    transport.set_peer_address(get_replica(1 - index), get_address(1 - index));
                }
                2..40 if packet_count > 0 => {
                    let recent = rng.random_range(packet_count.saturating_sub(50)..packet_count);
                    network.deliver_packet(network.captured_packets[recent].clone());
                }
                draw => {
                    let (priority, length) = (PRIORITIES[draw % 3], rng.random_range(8..5000));
                    network.try_send_message(index, 1 - index, priority, length).unwrap();
                }
            }
            network.run_for(rng.random_range(0..8) * MILLISECOND);
        }
        assert_becomes_idle(&mut network);
        assert!(network.deliver_message(0, 1, 100_000).is_some(), "seed {seed}");
        assert!(network.deliver_message(1, 0, 100_000).is_some(), "seed {seed}");
    }
}

#[test]
fn recovers_quickly_when_all_fragments_are_lost() {
    let mut network = Network::new(2, LOSSLESS_LINK, 0);
    network.deliver_message(0, 1, 4000).unwrap();
    network.run_for(SECOND);
    network.nodes[1].is_receiving = false;
    let number = network.send_live_message(0, 1, 4000);
    network.run_for(5 * MILLISECOND);
    network.nodes[1].is_receiving = true;
    assert!(network.wait_for_delivery(number).unwrap() < 15 * MILLISECOND);
    assert_eq!(network.get_statistics(0).retransmitted_fragments, 3);
}

#[test]
fn a_transfer_is_pending_until_acknowledged_or_abandoned() {
    for (is_receiving, pending_time) in [(true, SECOND / 2), (false, 3 * SECOND)] {
        let mut network = Network::new(2, BOARD_LINK, 0);
        let number = network.send_live_message(0, 1, 1 << 20);
        network.run_for(100 * MILLISECOND);
        network.nodes[1].is_receiving = is_receiving;
        network.run_for(pending_time);
        assert!(network.nodes[0].transport.is_transfer_pending(get_replica(1), number));
        assert!(!network.nodes[0].transport.is_transfer_pending(get_replica(1), number + 1));
        network.run_for(2 * SECOND);
        assert!(!network.nodes[0].transport.is_transfer_pending(get_replica(1), number));
        assert_eq!(network.get_statistics(0).abandoned_transfers, u64::from(!is_receiving));
        assert_becomes_idle(&mut network);
    }
}

#[test]
fn holds_one_message_of_the_maximum_length_at_a_time() {
    let mut network = Network::new(4, BOARD_LINK, 0);
    let numbers = [1, 2, 3].map(|source| network.send_live_message(source, 0, MAX_MESSAGE_BYTES));
    assert!(network.try_send_message(1, 2, Priority::Live, MAX_MESSAGE_BYTES).is_err());
    for step in 0..30 {
        network.run_for(SECOND);
        assert!(network.get_statistics(0).reassembly_bytes <= MAX_MESSAGE_BYTES as u64);
        assert!(network.deliver_message(1 + step % 3, 0, 5000).unwrap() < 250 * MILLISECOND);
    }
    assert!(numbers.iter().all(|&number| network.get_latency(number).is_some()));
}

/// Returns the highest latency of short messages to a node while 40 others send it long ones.
fn measure_latency_beside_transfers(priority: Priority) -> Duration {
    let mut network = Network::new(42, LOSSLESS_LINK, 0);
    for source in 2..42 {
        for _ in 0..20 {
            network.try_send_message(source, 0, priority, 16_000).unwrap();
        }
    }
    network.deliver_message(1, 0, 8).unwrap();
    network.run_for(SECOND);
    let initial_bytes = network.get_statistics(0).received_bytes;
    let numbers = Vec::from_iter((0..3000).map(|_| {
        network.run_for(MILLISECOND);
        network.send_live_message(1, 0, 560)
    }));
    let received_bytes = network.get_statistics(0).received_bytes - initial_bytes;
    assert!(received_bytes > 3_000_000, "the link carried {received_bytes} of 3,750,000 bytes");
    numbers.iter().map(|&number| network.wait_for_delivery(number).unwrap()).max().unwrap()
}

#[test]
fn background_traffic_from_many_senders_yields_to_live_traffic() {
    let latency = measure_latency_beside_transfers(Priority::Background);
    assert!(latency < 40 * MILLISECOND, "{latency:?}");
}

#[test]
fn live_transfers_from_many_senders_do_not_overflow_the_switch_queue() {
    let latency = measure_latency_beside_transfers(Priority::Live);
    assert!(latency < 100 * MILLISECOND, "{latency:?}");
}

#[test]
fn senders_that_fail_during_a_transfer_delay_others_only_briefly() {
    let mut network = Network::new(22, LOSSLESS_LINK, 0);
    for source in 2..22 {
        network.send_live_message(source, 0, 200_000);
    }
    network.run_for(100 * MILLISECOND);
    for node in &mut network.nodes[2..] {
        node.transport.remove_peer(get_replica(0));
        node.is_receiving = false;
    }
    let latency = network.deliver_message(1, 0, 16_000).unwrap();
    assert!(latency < 400 * MILLISECOND, "{latency:?}");
}

/// New transfers keep arriving at about the link's rate, behind an initial backlog of 60.
#[test]
fn deferred_transfer_is_not_starved_by_later_ones() {
    const SENDER_COUNT: usize = 200;
    let mut network = Network::new(SENDER_COUNT + 1, BOARD_LINK, 0);
    let send_message = |index| {
        network.run_for(if index < 60 { MILLISECOND } else { 60 * MILLISECOND });
        network.send_live_message(1 + index % SENDER_COUNT, 0, 64 << 10)
    };
    let numbers: Vec<_> = (0..500).map(send_message).collect();
    network.run_for(30 * SECOND);
    let mut latencies =
        Vec::from_iter(numbers.iter().map(|&number| network.get_latency(number).unwrap()));
    latencies.sort();
    let (median, maximum) = (latencies[250], latencies[499]);
    assert!(maximum < 2 * median, "the median is {median:?} and the maximum {maximum:?}");
}

#[test]
fn long_transfer_is_not_starved_by_shorter_ones_that_saturate_the_link() {
    let mut network = Network::new(2, LOSSLESS_LINK, 0);
    network.deliver_message(0, 1, 8).unwrap();
    let number = network.send_live_message(0, 1, 280_000);
    for _ in 0..100 {
        // The offered load is twice the link rate, so a full queue is expected.
        _ = network.try_send_message(0, 1, Priority::Live, 140_000);
        network.run_for(60 * MILLISECOND);
    }
    let latency = network.wait_for_delivery(number).unwrap();
    assert!(latency < 2 * SECOND, "{latency:?}");
}
