//! What the transport measures of a path, and when it limits the rate or the length of its packets.

use std::time::Duration;

use cellswarm_transport::{MAX_DATAGRAM_BYTES, MIN_DATAGRAM_BYTES};
use cellswarm_types::{PathStatistics, Priority};

use crate::network::*;

/// Each of `senders` and node 0 exchange a message of `length` per `interval`. Returns the senders'.
fn exchange_messages(
    network: &mut Network,
    senders: std::ops::Range<usize>,
    length: usize,
    interval: Duration,
    duration: Duration,
) -> Vec<u64> {
    let (end_time, mut numbers) = (network.now + duration, Vec::new());
    while network.now < end_time {
        for sender in senders.clone() {
            numbers.extend(network.try_send_message(sender, 0, Priority::Live, length));
            network.send_live_message(0, sender, 8);
        }
        network.run_for(interval);
    }
    numbers
}

fn get_path(network: &Network) -> PathStatistics {
    network.nodes[1].transport.get_path_statistics(network.now, get_replica(0)).unwrap()
}

#[test]
fn measures_the_round_trip_and_the_loss_without_a_packet_of_its_own() {
    let mut network = Network::new(2, LOSSLESS_LINK, 0);
    exchange_messages(&mut network, 1..2, 1400, 10 * MILLISECOND, SECOND);
    network.link = Link { delay: 2 * MILLISECOND, loss_rate: 0.2, ..LOSSLESS_LINK };
    let initial_count = network.get_statistics(1).sent_packets;
    let mut loss_ratio = 0.0;
    for _ in 0..20 {
        exchange_messages(&mut network, 1..2, 100, 10 * MILLISECOND, SECOND);
        loss_ratio += get_path(&network).loss_ratio / 20.0;
    }
    let round_trip = get_path(&network).round_trip;
    assert!(round_trip.abs_diff(4 * MILLISECOND) < MILLISECOND, "{round_trip:?}");
    assert!((0.15..0.25).contains(&loss_ratio), "{loss_ratio}");
    assert!(network.get_statistics(1).sent_packets - initial_count <= 2000);
}

#[test]
fn random_loss_and_reordering_delay_no_message() {
    for link in [BOARD_LINK, Link { loss_rate: 0.3, ..LOSSLESS_LINK }, FAULTY_LINK] {
        let mut network = Network::new(2, link, 0);
        exchange_messages(&mut network, 1..2, 400, 2 * MILLISECOND, SECOND);
        let numbers = exchange_messages(&mut network, 1..2, 400, 2 * MILLISECOND, 20 * SECOND);
        let latency = numbers.iter().filter_map(|&number| network.get_latency(number)).max();
        assert!(latency < Some(15 * MILLISECOND), "{latency:?} at a loss of {}", link.loss_rate);
    }
}

#[test]
fn losses_of_an_outage_do_not_count_toward_the_loss_ratio() {
    let mut network = Network::new(2, LOSSLESS_LINK, 0);
    for (loss_rate, duration) in [(0.0, SECOND), (1.0, 2 * SECOND), (0.0, SECOND / 2)] {
        network.link.loss_rate = loss_rate;
        exchange_messages(&mut network, 1..2, 100, 100 * MILLISECOND, duration);
    }
    assert_eq!(get_path(&network).loss_ratio, 0.0);
}

/// The senders offer three times the rate of the link to node 0.
#[test]
fn many_senders_keep_a_link_busy_without_overflowing_its_queue() {
    let mut network = Network::new(21, BOARD_LINK, 0);
    exchange_messages(&mut network, 1..21, 100, 20 * MILLISECOND, SECOND);
    exchange_messages(&mut network, 1..21, 1000, 5 * MILLISECOND, 2 * SECOND);
    let count_bytes = |network: &Network| {
        let sent_bytes: u64 = (1..21).map(|node| network.get_statistics(node).sent_bytes).sum();
        [sent_bytes, network.get_statistics(0).received_bytes]
    };
    let initial_counts = count_bytes(&network);
    exchange_messages(&mut network, 1..21, 1000, 5 * MILLISECOND, 4 * SECOND);
    let [sent_bytes, received_bytes] = [0, 1].map(|i| count_bytes(&network)[i] - initial_counts[i]);
    assert!(received_bytes > 4 * 1_000_000, "{received_bytes} bytes arrived");
    assert!(received_bytes * 10 > sent_bytes * 9, "{received_bytes} of {sent_bytes} bytes arrived");
    assert_eq!(network.nodes[1].transport.list_delayed_paths(network.now).len(), 1);

    exchange_messages(&mut network, 1..21, 100, 20 * MILLISECOND, 8 * SECOND);
    assert_eq!(network.nodes[1].transport.list_delayed_paths(network.now), []);
}

#[test]
fn finds_the_mtu_of_a_black_hole_and_completes_the_transfers_in_progress() {
    for max_datagram_bytes in [MIN_DATAGRAM_BYTES, 1000, 1252, 1372, 1420] {
        let mut network = Network::new(2, BOARD_LINK, 0);
        let numbers = [2000, 200_000].map(|length| network.send_live_message(1, 0, length));
        network.run_for(50 * MILLISECOND);
        network.link.max_datagram_bytes = max_datagram_bytes;
        for number in numbers {
            assert!(network.wait_for_delivery(number).is_some_and(|latency| latency < SECOND));
        }
        let numbers = exchange_messages(&mut network, 1..2, 1410, 10 * MILLISECOND, SECOND);
        assert!(numbers[10..90].iter().all(|&number| network.get_latency(number).is_some()));
        let found_bytes = get_path(&network).max_datagram_bytes;
        assert!(
            (max_datagram_bytes - 4..=max_datagram_bytes).contains(&found_bytes),
            "{found_bytes}"
        );
    }
}

#[test]
fn finds_the_mtu_with_unfragmented_messages_and_raises_it_again() {
    let mut network = Network::new(2, Link { max_datagram_bytes: 1200, ..LOSSLESS_LINK }, 0);
    let numbers = exchange_messages(&mut network, 1..2, 1300, 10 * MILLISECOND, SECOND);
    assert!(numbers[20..].iter().all(|&number| network.get_latency(number).is_some()));
    network.link = LOSSLESS_LINK;
    exchange_messages(&mut network, 1..2, 1300, 100 * MILLISECOND, 31 * SECOND);
    assert_eq!(get_path(&network).max_datagram_bytes, MAX_DATAGRAM_BYTES);
}

#[test]
fn loss_and_outages_do_not_lower_the_mtu() {
    let mut network = Network::new(2, BOARD_LINK, 0);
    for loss_rate in [0.05, 1.0].repeat(10) {
        network.link.loss_rate = loss_rate;
        exchange_messages(&mut network, 1..2, 1400, 10 * MILLISECOND, 2 * SECOND);
    }
    assert_eq!(network.get_statistics(1).mtu_reductions, 0);
}
