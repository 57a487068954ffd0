//! Explicit errors by the deadline, no answer without a majority, and failover time.

use std::time::Duration;

use cellswarm_types::ErrorCode;

use crate::{Attempt, History, HostFailure, Limits, Message, Outcome, QuorumLoss, Verdict};

/// The only errors that a fault may cause for a valid `kv` message.
const EXPECTED_ERRORS: [ErrorCode; 4] = [
    ErrorCode::Unavailable,
    ErrorCode::Overloaded,
    ErrorCode::AlreadyApplied,
    ErrorCode::SequenceExpired,
];

/// Checks that each request to a running node got a reply or an expected error by its deadline.
pub fn check_responses(history: &History, limits: &Limits, verdict: &mut Verdict) {
    for message in &history.messages {
        for attempt in &message.attempts {
            verdict.checked_count += 1;
            let is_late = attempt.outcome == Outcome::NoResponse
                || attempt.end_time > attempt.deadline + limits.deadline_tolerance;
            let is_unexpected = match &attempt.outcome {
                Outcome::Error(code) => !EXPECTED_ERRORS.contains(code),
                Outcome::Malformed(_) => true,
                Outcome::Success(_) | Outcome::NoResponse => false,
            };
            if is_unexpected {
                verdict.add_violation(format!("{message} got the unexpected response {attempt}"));
            } else if is_late && !overlaps_ingress_outage(history, attempt) {
                let deadline = attempt.deadline.0;
                verdict.add_violation(format!(
                    "{message} had no response by {deadline} µs: {attempt}"
                ));
            }
        }
    }
}

fn overlaps_ingress_outage(history: &History, attempt: &Attempt) -> bool {
    history.node_outages.iter().any(|outage| {
        attempt.ingress == Some(outage.node)
            && outage.interval.start <= attempt.end_time
            && attempt.start_time <= outage.interval.end
    })
}

/// Checks that no attempt within `loss` got an answer that depends on the cell's state.
pub fn check_quorum_loss(loss: &QuorumLoss, messages: &[&Message], verdict: &mut Verdict) {
    for message in messages {
        for attempt in &message.attempts {
            if !attempt.outcome.is_retryable()
                && attempt.ingress.is_some_and(|ingress| loss.ingresses.contains(&ingress))
                && loss.interval.contains(&attempt.start_time)
                && loss.interval.contains(&attempt.end_time)
            {
                verdict
                    .add_violation(format!("{message} was answered without a majority: {attempt}"));
            }
        }
    }
}

/// Returns the time from `failure` to the first reply to an attempt that started after it.
pub fn check_failover(
    failure: &HostFailure,
    messages: &[&Message],
    limits: &Limits,
    verdict: &mut Verdict,
) -> Option<Duration> {
    let HostFailure { cell, time } = failure;
    let attempts = messages.iter().flat_map(|message| &message.attempts);
    let failover_time = attempts
        .filter(|attempt| attempt.start_time >= *time && attempt.outcome.is_acknowledged())
        .map(|attempt| attempt.end_time - *time)
        .min();
    verdict.checked_count += 1;
    if failover_time.is_none_or(|duration| duration > limits.max_failover_time) {
        let delay = failover_time
            .map_or("never answered".into(), |duration| format!("answered {duration:.2?}"));
        verdict.add_violation(format!(
            "{cell} {delay} after its host failed at {} µs; the limit is {:?}",
            time.0, limits.max_failover_time
        ));
    }
    failover_time
}
