//! Checks that each degradation was in force, and that it stopped delaying its board's cells.

use super::{FAILOVER_LIMIT_SECONDS, RECOVERED_PERCENT, Verdict};
use crate::degradation::DegradedBoard;
use crate::results::Results;

const LISTED_FAILURE_COUNT: usize = 3;

fn build_verdict(
    check: &'static str,
    subject: &str,
    total_count: usize,
    failures: &[String],
) -> Verdict {
    let mut details = format!("{} of {total_count} {subject}", total_count - failures.len());
    for failure in failures.iter().take(LISTED_FAILURE_COUNT) {
        details += &format!("; {failure}");
    }
    Verdict { check, has_passed: failures.is_empty(), details }
}

fn describe_board(DegradedBoard { board, period, kind }: &DegradedBoard) -> String {
    format!("board {board} from {:.0} s ({kind})", period.start)
}

pub(super) fn check_injection(results: &Results, schedule: &[DegradedBoard]) -> Verdict {
    let failures = schedule.iter().enumerate().filter_map(|(index, degraded)| {
        let description = match results.degradations.get(&index) {
            Some(measurement) if measurement.is_in_force => return None,
            Some(measurement) => &measurement.description,
            None => "was not measured",
        };
        Some(format!("{} {description}", describe_board(degraded)))
    });
    build_verdict(
        "degradations",
        "were measured to be in force",
        schedule.len(),
        &Vec::from_iter(failures),
    )
}

/// One board's cells are too few to fail a window of a large site, so each is checked alone.
pub(super) fn check_hosts(results: &Results, schedule: &[DegradedBoard]) -> Verdict {
    let failures = results.lateness.by_degradation.iter().filter_map(|(&index, counts)| {
        let percent = counts.hosted.get_late_percent();
        (percent > 100.0 - RECOVERED_PERCENT)
            .then(|| format!("{} had {percent:.0}% late", describe_board(&schedule[index])))
    });
    let subject = format!(
        "had {RECOVERED_PERCENT}% of their cells' messages on time after {FAILOVER_LIMIT_SECONDS} s"
    );
    build_verdict("degraded hosts", &subject, schedule.len(), &Vec::from_iter(failures))
}
