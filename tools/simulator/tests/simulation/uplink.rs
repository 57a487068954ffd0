//! Congestion of a link that many nodes share: it must end with its cause.

use std::time::Duration;

use cellswarm_simulator::{Crash, LinkState};

use crate::script::*;
use crate::site::Site;

const NODE_COUNT: usize = 14;
const RATE: u32 = 460;
/// The rate that fills the uplink, at the healthy swarm's bytes per message.
const CAPACITY: u32 = RATE * 5 / 4;
const DEEP_QUEUE: Duration = Duration::from_millis(100);
const SHALLOW_QUEUE: Duration = Duration::from_millis(10);
const TRIGGER_DURATION: Duration = Duration::from_secs(5);
/// As many unanswered attempts as arrive within the latency limit are no backlog.
const MAX_NORMAL_PENDING_COUNT: usize = RATE as usize / 4;

/// Returns a site under a load of [`RATE`], and the bits per second of its uplink.
fn create_site(max_queue_delay: Duration) -> (Site, u64) {
    let mut site = Site::new(Site::create_parameters(NODE_COUNT), 100 * NODE_COUNT);
    let bits_per_second = site.measure_uplink_use(RATE) * u64::from(CAPACITY) / u64::from(RATE);
    site.set_uplink(bits_per_second, max_queue_delay);
    site.run_load(RATE, SECOND);
    (site, bits_per_second)
}

/// Call it when a trigger has ended. From 5 s later, the goodput must be 95% of the capacity until
/// the backlog is gone, and the latency must then be normal.
#[track_caller]
fn assert_recovery(mut site: Site) {
    site.run_load(RATE, 5 * SECOND);
    while site.simulation.count_pending_attempts() > MAX_NORMAL_PENDING_COUNT {
        let interval = site.run_load(RATE, SECOND);
        let goodput = count_acknowledgements(&site.simulation, &interval) as u32;
        let pending_count = site.simulation.count_pending_attempts();
        assert!(
            goodput * 100 >= CAPACITY * 95 || pending_count <= MAX_NORMAL_PENDING_COUNT,
            "a goodput of {goodput}/s with {pending_count} attempts pending"
        );
    }
    site.run_load(RATE, SECOND);
    assert_normal_latency(site);
}

#[track_caller]
fn assert_normal_latency(mut site: Site) {
    let interval = site.run_load(RATE, 15 * SECOND);
    site.simulation.run_liveness_phase();
    assert_p99_latency(&site.simulation, &interval);
    site.simulation.verify_run();
}

fn run_outage(max_queue_delay: Duration) {
    let (mut site, _) = create_site(max_queue_delay);
    site.simulation.set_partition(&site.list_first_half(), LinkState::Dropping);
    site.run_load(RATE, TRIGGER_DURATION);
    site.simulation.heal_network();
    assert_recovery(site);
}

#[test]
fn recovers_from_an_outage_of_the_uplink() {
    run_outage(DEEP_QUEUE);
}

#[test]
fn recovers_from_an_outage_of_an_uplink_with_a_shallow_queue() {
    run_outage(SHALLOW_QUEUE);
}

#[test]
fn recovers_from_an_outage_of_an_uplink_with_a_queue_of_a_second() {
    run_outage(SECOND);
}

#[test]
fn recovers_from_a_burst_of_three_times_the_load() {
    let (mut site, _) = create_site(DEEP_QUEUE);
    site.run_load(3 * RATE, TRIGGER_DURATION);
    assert_recovery(site);
}

#[test]
fn recovers_from_a_fifth_of_the_uplink_rate() {
    let (mut site, bits_per_second) = create_site(DEEP_QUEUE);
    site.set_uplink(bits_per_second / 5, DEEP_QUEUE);
    site.run_load(RATE, TRIGGER_DURATION);
    site.set_uplink(bits_per_second, DEEP_QUEUE);
    assert_recovery(site);
}

#[test]
fn recovers_from_a_strip_reboot_during_a_burst() {
    let (mut site, _) = create_site(DEEP_QUEUE);
    let strip = site.list_strip();
    strip.iter().for_each(|&node| site.simulation.crash_node(node, Crash::PowerLoss));
    site.run_load(3 * RATE, TRIGGER_DURATION);
    strip.iter().for_each(|&node| site.simulation.start_node(node));
    assert_recovery(site);
}

/// The first write to each cell also needs an election, which takes about as many bytes. So the load
/// exceeds the capacity at first, and each election counts toward the goodput.
#[test]
fn recovers_from_a_blackout() {
    let (mut site, _) = create_site(DEEP_QUEUE);
    (0..NODE_COUNT).for_each(|node| site.simulation.crash_node(node, Crash::PowerLoss));
    site.simulation.run_for(TRIGGER_DURATION);
    (0..NODE_COUNT).for_each(|node| site.simulation.start_node(node));
    site.run_load(RATE, 5 * SECOND);
    let count_elections =
        |site: &Site| site.simulation.sum_statistic(|node| node.activations_total);
    let mut message_count = 0;
    for _ in 0..5 {
        let initial_count = count_elections(&site);
        let interval = site.run_load(RATE, SECOND);
        let goodput = count_acknowledgements(&site.simulation, &interval) as u32;
        let election_count = (count_elections(&site) - initial_count) as u32;
        let pending_count = site.simulation.count_pending_attempts();
        assert!(
            (goodput + election_count) * 100 >= CAPACITY * 95
                || pending_count <= MAX_NORMAL_PENDING_COUNT,
            "{goodput} writes and {election_count} elections with {pending_count} attempts pending"
        );
        message_count += goodput;
    }
    assert!(message_count * 100 >= 5 * RATE * 95, "{message_count} messages were acknowledged");
    assert_normal_latency(site);
}

/// The load takes a third of the uplink, and the strip's values would fill it for 10 s.
#[test]
fn repair_uses_only_what_live_traffic_leaves() {
    let mut parameters = Site::create_parameters(NODE_COUNT);
    parameters.grace_period = 2 * SECOND;
    parameters.engine.initial_state_bytes = 16 << 10;
    let mut site = Site::new(parameters, 50 * NODE_COUNT);
    let bits_per_second = 3 * site.measure_uplink_use(RATE);
    site.set_uplink(bits_per_second, DEEP_QUEUE);
    let strip = site.list_strip();
    strip.iter().for_each(|&node| site.simulation.destroy_node(node));
    site.run_load(RATE, 2 * SECOND);
    let intervals = [(); 6].map(|()| site.run_load(RATE, 5 * SECOND));
    let is_repaired =
        |cell| site.simulation.list_members(cell).iter().all(|node| !strip.contains(node));
    assert!(site.cells.iter().all(is_repaired));
    site.simulation.run_liveness_phase();
    intervals.iter().for_each(|interval| assert_p99_latency(&site.simulation, interval));
    site.simulation.verify_run();
}

#[test]
fn refuses_the_calls_beyond_the_capacity_of_the_uplink() {
    const DURATION_SECONDS: u32 = 7;
    let (mut site, _) = create_site(DEEP_QUEUE);
    site.run_load(4 * CAPACITY, 3 * SECOND);
    let interval = site.run_load(4 * CAPACITY, DURATION_SECONDS * SECOND);
    site.simulation.run_liveness_phase();
    let goodput = count_acknowledgements(&site.simulation, &interval) as u32 / DURATION_SECONDS;
    assert!(goodput >= CAPACITY, "a goodput of {goodput}/s");
    let attempts = list_attempts(&site.simulation, &interval);
    let timeout_count = attempts.iter().filter(|attempt| attempt.outcome == UNAVAILABLE).count();
    assert!(timeout_count * 500 < attempts.len(), "{timeout_count} of {} calls", attempts.len());
    site.simulation.verify_run();
}

/// A stalled switch delays packets like a queue, but fewer packets would not shorten that delay.
#[test]
fn stalls_of_a_switch_slow_down_no_sender() {
    let mut site = Site::new(Site::create_parameters(NODE_COUNT), 100 * NODE_COUNT);
    site.run_load(4 * RATE, 2 * SECOND);
    let usual_intervals = [site.run_load(4 * RATE, SECOND)];
    let intervals = [(); 12].map(|()| {
        site.simulation.set_partition(&site.list_first_half(), LinkState::Buffering);
        site.run_load(4 * RATE, SECOND / 12);
        site.simulation.heal_network();
        site.run_load(4 * RATE, SECOND / 10);
        site.run_load(4 * RATE, SECOND / 6)
    });
    site.simulation.run_liveness_phase();
    let [usual, actual] = [&usual_intervals[..], &intervals].map(|intervals| {
        let attempts = intervals.iter().flat_map(|range| list_attempts(&site.simulation, range));
        let mut durations = Vec::from_iter(attempts.map(|call| call.end_time - call.start_time));
        durations.sort_unstable();
        durations[durations.len() * 3 / 4]
    });
    assert!(actual < usual * 9 / 8, "calls between stalls took {actual:?} instead of {usual:?}");
    site.simulation.verify_run();
}
