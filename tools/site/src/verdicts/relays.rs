//! Checks that each relay gets the commands that are emitted while it is subscribed.

use cellswarm_load::{
    COMMANDS_EXPECTED, COMMANDS_ON_TIME, COMMANDS_SKIPPED, COMMANDS_UNDELIVERED,
    COMMANDS_WHILE_DISCONNECTED, INGRESS_LATENCY_BUCKETS_MS,
};

use super::{MAX_LATE_PERCENT, Verdict, list_disruptions, list_exempt_periods};
use crate::results::Results;

pub fn check_relays(results: &Results, load_index: usize, has_degradations: bool) -> Verdict {
    let (scenario, statistics) = (&results.scenario, &results.loads[load_index].statistics);
    let get_count = |name: &str| statistics.get(name).copied().unwrap_or(f64::NAN);
    let [expected_count, skipped_count, undelivered_count, disconnected_count] =
        [COMMANDS_EXPECTED, COMMANDS_SKIPPED, COMMANDS_UNDELIVERED, COMMANDS_WHILE_DISCONNECTED]
            .map(get_count);
    let late_percent = 100.0 * (1.0 - get_count(COMMANDS_ON_TIME) / expected_count);
    let details = format!(
        "of {expected_count}, {skipped_count} were skipped, {undelivered_count} did not reach a \
         connected relay, and {disconnected_count} had none; {late_percent:.2}% were not at the \
         relay within 250 ms of the publish{}",
        describe_ingress_latency(get_count).unwrap_or_default()
    );
    // A command expires if its cell or the path to its relay is unusable for 10 s.
    let may_expire = has_degradations
        || list_disruptions(scenario).next().is_some()
        || scenario.faults.iter().any(|fault| fault.is_site_outage())
        || results.recoveries.iter().any(|recovery| recovery.minority_cell_count > 0);
    let has_faults = has_degradations || !list_exempt_periods(scenario).is_empty();
    let is_on_time = late_percent <= MAX_LATE_PERCENT || !scenario.checks_latency;
    let has_passed = skipped_count == 0.0
        && (undelivered_count == 0.0 || may_expire)
        && (disconnected_count == 0.0 && is_on_time || has_faults);
    Verdict { check: "relay commands", has_passed, details }
}

/// Returns `None` if no command was timed, as at QoS 0.
fn describe_ingress_latency(get_count: impl Fn(&str) -> f64) -> Option<String> {
    let [buckets @ .., (total_name, _)] = INGRESS_LATENCY_BUCKETS_MS;
    let total_count = Some(get_count(total_name)).filter(|&count| count > 0.0)?;
    let shares = buckets.map(|(name, limit_ms)| {
        format!("{:.2}% over {limit_ms} ms", 100.0 * (1.0 - get_count(name) / total_count))
    });
    Some(format!("; from the ingress, {total_count} were timed: {}", shares.join(", ")))
}
