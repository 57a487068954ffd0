//! Latency and throughput, in simulated time, through reboots and overload.

use std::time::Duration;

use cellswarm_checker::Outcome;
use cellswarm_simulator::{Crash, Parameters};
use cellswarm_types::ErrorCode;

use crate::script::*;

#[test]
fn reboot_and_crash_loop_move_no_replica_and_keep_p99_latency() {
    let mut parameters = Parameters { node_count: 20, ..Parameters::default() };
    parameters.load.cell_count = 40;
    parameters.load.mean_message_interval = Duration::from_millis(5);
    let (mut simulation, [looping_node, rebooting_node, ..]) = start_swarm_with::<5>(parameters);
    simulation.run_for(5 * SECOND);
    for node in [looping_node, rebooting_node] {
        simulation.crash_node(node, Crash::PowerLoss);
    }
    simulation.run_for(5 * SECOND);
    let start_time = simulation.now();
    simulation.start_node(rebooting_node);
    for _ in 0..8 {
        simulation.start_node(looping_node);
        simulation.run_for(SECOND);
        simulation.crash_node(looping_node, Crash::Kill);
        simulation.run_for(SECOND);
    }
    let interval = start_time..simulation.now();
    simulation.run_liveness_phase();
    assert_p99_latency(&simulation, &interval);
    assert_eq!(simulation.verify_run().reconfiguration_count, 0);
}

/// Links of 1 Mbit/s make the capacity small enough to simulate five times as much.
#[test]
fn overload_is_refused_quickly_with_steady_goodput_and_ends_by_itself() {
    const OFFERED_RATE: usize = 4000;
    let mut parameters = Parameters { node_count: 5, ..Parameters::default() };
    parameters.network.link_bits_per_second = 1_000_000;
    parameters.engine.timer_delay = None;
    parameters.load.cell_count = 40;
    parameters.load.max_pending_per_node = usize::MAX;
    let normal_interval = parameters.load.mean_message_interval;
    let (mut simulation, _) = start_swarm_with::<5>(parameters);
    simulation.run_for(5 * SECOND);

    simulation.set_message_interval(SECOND / OFFERED_RATE as u32);
    simulation.run_for(3 * SECOND);
    let intervals = [(); 4].map(|()| run_interval(&mut simulation, SECOND));
    simulation.set_message_interval(normal_interval);
    simulation.run_for(5 * SECOND);
    let recovered_interval = run_interval(&mut simulation, 5 * SECOND);
    simulation.run_liveness_phase();

    let goodputs =
        intervals.each_ref().map(|interval| count_acknowledgements(&simulation, interval));
    assert!(goodputs.iter().all(|&goodput| goodput >= 400), "goodputs per second: {goodputs:?}");
    let attempts = list_attempts(&simulation, &intervals[3]);
    let refusals = attempts.iter().filter(|attempt| {
        attempt.outcome == Outcome::Error(ErrorCode::Overloaded)
            && attempt.end_time - attempt.start_time <= MAX_P99_LATENCY
    });
    let (refusal_count, failure_count) = (
        refusals.count(),
        attempts.iter().filter(|attempt| attempt.outcome.is_retryable()).count(),
    );
    assert!(
        refusal_count * 10 > failure_count * 9,
        "{refusal_count} of {failure_count} failures were quick refusals"
    );
    assert_p99_latency(&simulation, &recovered_interval);
    simulation.verify_run();
}
