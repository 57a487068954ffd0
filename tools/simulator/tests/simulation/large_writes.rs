//! Small calls that each rewrite 64 KiB, at twice the rate that the links can replicate.

use std::time::Duration;

use cellswarm_checker::Outcome;
use cellswarm_simulator::Parameters;
use cellswarm_types::ErrorCode;

use crate::script::*;

#[test]
fn rewrites_beyond_the_capacity_of_the_links_are_refused() {
    let mut parameters = Parameters { log_bytes: 16 << 20, ..Parameters::default() };
    parameters.network.loss_probability = 0.01;
    (parameters.engine.rewritten_bytes, parameters.engine.timer_delay) = (64 << 10, None);
    let load = &mut parameters.load;
    (load.cell_count, load.subscriber_count, load.max_pending_per_node) = (100, 0, usize::MAX);
    (load.max_attempt_count, load.hedge_probability) = (1, 0.0);
    load.mean_message_interval = Duration::from_millis(100);
    let (mut simulation, _) = start_swarm_with::<5>(parameters);
    simulation.run_for(15 * SECOND);
    simulation.set_message_interval(SECOND / 70);
    simulation.run_for(5 * SECOND);
    let interval = run_interval(&mut simulation, 15 * SECOND);
    simulation.run_liveness_phase();

    let attempts = list_attempts(&simulation, &interval);
    let [refusal_count, timeout_count] =
        [ErrorCode::Overloaded, ErrorCode::Unavailable].map(|code| {
            attempts.iter().filter(|attempt| attempt.outcome == Outcome::Error(code)).count()
        });
    let answer_count = attempts.len() - refusal_count - timeout_count;
    let summary =
        format!("{answer_count} answered, {refusal_count} refused, {timeout_count} timed out");
    assert!(timeout_count * 20 < refusal_count && answer_count > 15 * 20, "{summary}");
    simulation.verify_run();
}
