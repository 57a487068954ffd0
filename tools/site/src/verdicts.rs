//! Decides from a run's results whether each promise held. A missing measurement fails its check.

mod degraded;
mod goodput;
mod relays;
mod windows;

use std::ops::Range;

use cellswarm_client::ErrorCode;
use serde::Serialize;

pub use self::windows::sum_checked_intervals;
use crate::boards::MEMORY_LIMIT_BYTES;
use crate::degradation::resolve_degradations;
use crate::results::{
    INTERVAL_SECONDS, Interval, Recovery, Results, StripTolerance, UNAPPLIED_WRITES,
};
use crate::scenario::{Fault, LoadRole, Scenario};
use crate::summary::MEBIBYTE;

pub const FAILOVER_LIMIT_SECONDS: f64 = 5.0;
const RESTART_LIMIT_SECONDS: f64 = 30.0;
const COMMAND_LIMIT_SECONDS: f64 = 30.0;
const REPAIR_LIMIT_SECONDS: f64 = 300.0;
pub const LATENCY_LIMIT_SECONDS: f64 = 0.25;
const MAX_LATE_PERCENT: f64 = 1.0;
/// A second counts as recovered if it has this share of its answers.
const RECOVERED_PERCENT: f64 = 95.0;
/// Goodput under overload is steady if its worst second has this share of its best.
const MIN_GOODPUT_PERCENT: f64 = 50.0;
/// The share of the errors under overload that must be refusals instead of timeouts.
const MIN_REFUSED_PERCENT: f64 = 95.0;
/// The slow disk's mean sync latency is 11.3 ms.
const MIN_MEAN_COMMIT_MS: f64 = 10.0;
/// The share of a node's reads and writes that its card must have counted. The rest may be the file
/// system's metadata, or pages that were written twice between two syncs.
const MIN_CHARGED_PERCENT: f64 = 80.0;
const MAX_UNCHARGED_BYTES_PER_SECOND: f64 = 10_000.0;

#[derive(Debug, Serialize)]
pub struct Verdict {
    pub check: &'static str,
    pub has_passed: bool,
    pub details: String,
}

pub fn list_verdicts(results: &Results) -> Vec<Verdict> {
    let scenario = &results.scenario;
    let mut verdicts = vec![check_profile(results), check_answers(results), check_memory(results)];
    verdicts.extend(scenario.use_cards.then(|| check_card(results)));
    let degradations = resolve_degradations(scenario).unwrap_or_default();
    if !degradations.is_empty() {
        verdicts.push(degraded::check_injection(results, &degradations));
        verdicts
            .extend(scenario.checks_latency.then(|| degraded::check_hosts(results, &degradations)));
    }
    verdicts.push(match get_repair_start_seconds(scenario) {
        Some(start_seconds) => check_repair(results, start_seconds),
        None => check_placement(results),
    });
    verdicts.push(check_status(results.strip_tolerance));
    verdicts.extend((0..scenario.commands.len()).map(|index| check_command(results, index)));
    for (fault, recovery) in scenario.faults.iter().zip(&results.recoveries) {
        let is_timed = fault.stops_nodes() || scenario.checks_regained_majorities;
        verdicts.extend(is_timed.then(|| check_recovery(results, fault, recovery)));
    }
    for (index, load) in scenario.loads.iter().enumerate() {
        if load.role == LoadRole::Held && load.rate > 0.0 {
            let period = scenario.get_load_period(load);
            let disruptions =
                list_disruptions(scenario).filter(|other| period.contains(&other.end));
            verdicts.extend(disruptions.map(|other| check_full_rate(results, index, other.end)));
            let periods = subtract_periods(period, list_exempt_periods(scenario));
            if load.use_qos_0 {
                verdicts.push(check_counts(results, index));
            } else {
                verdicts.extend(periods.iter().map(|period| check_latency(results, index, period)));
                verdicts.extend(
                    windows::check_windows(results, index).filter(|_| scenario.checks_latency),
                );
            }
            if load.devices_per_board > 0 {
                verdicts.push(relays::check_relays(results, index, !degradations.is_empty()));
            }
        } else if load.role == LoadRole::Overload {
            verdicts.push(check_overload(results, index));
            verdicts.extend(load.measures_capacity.then(|| goodput::check_goodput(results, index)));
        }
    }
    verdicts
}

/// Returns the end of the first grace period that expires while its boards are down, or the time of a
/// join or of a change of rules.
pub fn get_repair_start_seconds(scenario: &Scenario) -> Option<f64> {
    let faults = scenario.faults.iter().filter(|fault| fault.stops_nodes());
    let expiry_times = faults.filter_map(|fault| {
        let expiry_seconds = fault.start_seconds + scenario.grace_period_seconds as f64;
        let is_permanent =
            fault.permanent_board_count > 0 && expiry_seconds < scenario.duration_seconds;
        (is_permanent || scenario.get_fault_period(fault).contains(&expiry_seconds))
            .then_some(expiry_seconds)
    });
    let changes_rules = scenario.commands.iter().any(|line| line.starts_with("placement "));
    let join_times = scenario.list_joins().map(|(seconds, _)| seconds);
    expiry_times.chain(join_times).chain(changes_rules.then_some(0.0)).min_by(f64::total_cmp)
}

/// Returns the periods of partitions and of overload.
fn list_disruptions(scenario: &Scenario) -> impl Iterator<Item = Range<f64>> {
    let partitions = scenario.faults.iter().filter(|fault| fault.blocks_paths());
    let overloads = scenario.loads.iter().filter(|load| load.role == LoadRole::Overload);
    partitions
        .map(|fault| scenario.get_fault_period(fault))
        .chain(overloads.map(|load| scenario.get_load_period(load)))
}

/// Returns the periods in which a recovery time is checked instead of the latency. They include
/// the messages whose latency limit has not passed when the fault starts.
pub fn list_exempt_periods(scenario: &Scenario) -> Vec<Range<f64>> {
    let outages = scenario.faults.iter().filter(|fault| fault.stops_nodes()).map(|fault| {
        let Range { start, end } = scenario.get_fault_period(fault);
        start..if fault.is_site_outage() {
            end + get_recovery_limit(scenario, fault).1
        } else {
            start + FAILOVER_LIMIT_SECONDS
        }
    });
    let disruptions =
        list_disruptions(scenario).map(|period| period.start..period.end + FAILOVER_LIMIT_SECONDS);
    outages
        .chain(disruptions)
        .map(|period| period.start - LATENCY_LIMIT_SECONDS..period.end)
        .collect()
}

fn subtract_periods(mut period: Range<f64>, mut exclusions: Vec<Range<f64>>) -> Vec<Range<f64>> {
    exclusions.sort_by(|left, right| left.start.total_cmp(&right.start));
    let mut parts = Vec::new();
    for exclusion in exclusions {
        parts.push(period.start..exclusion.start.min(period.end));
        period.start = period.start.max(exclusion.end);
    }
    parts.push(period);
    parts.retain(|part| !part.is_empty());
    parts
}

/// The run has already failed if a link, memory or CPU limit was not in force.
fn check_profile(results: &Results) -> Verdict {
    let commit_ms = 1e3 * results.get_maximum("disk_commit_seconds_total")
        / results.get_maximum("disk_commits_total");
    let link = results.link;
    let details = format!(
        "a link sent {:.1} and received {:.1} Mbit/s with {:.2}% loss; the mean commit took {commit_ms:.1} ms",
        link.send_mbit_per_second, link.receive_mbit_per_second, link.loss_percent
    );
    Verdict { check: "board profile", has_passed: commit_ms >= MIN_MEAN_COMMIT_MS, details }
}

/// The run has already failed if the probe exceeded a limit. This detects nodes whose file
/// operations did not pass the card, and boards that were not charged for their executable.
fn check_card(results: &Results) -> Verdict {
    let Some(card) = results.card else {
        return Verdict {
            check: "card",
            has_passed: false,
            details: "no card was measured".to_owned(),
        };
    };
    let get_rate = |name| results.get_mean_rate(name) / results.scenario.board_count as f64;
    let [read_rate, kernel_read_rate, write_rate, node_write_rate] = [
        "card_read_bytes_total",
        "kernel_read_bytes_total",
        "card_written_4_kib_page_bytes_total",
        "disk_written_bytes_total",
    ]
    .map(get_rate);
    let [limit_mib, executable_mib] = ["memory_limit_bytes", "executable_bytes"]
        .map(|name| results.get_board_mean(name) / MEBIBYTE);
    let details = format!(
        "a probe got {:.0} reads/s, {:.0} writes/s, {:.1} and {:.1} MB/s; a card read {:.0} kB/s \
         (the kernel counted {:.0}) and wrote {:.0} (the node counted {:.0}); the memory limit was \
         {limit_mib:.1} MiB beside {executable_mib:.1} of executable",
        card.reads_per_second,
        card.writes_per_second,
        card.read_mb_per_second,
        card.write_mb_per_second,
        read_rate / 1e3,
        kernel_read_rate / 1e3,
        write_rate / 1e3,
        node_write_rate / 1e3
    );
    let is_charged = |card_rate: f64, rate: f64| {
        card_rate + MAX_UNCHARGED_BYTES_PER_SECOND >= rate * MIN_CHARGED_PERCENT / 100.0
    };
    let has_passed = is_charged(read_rate, kernel_read_rate)
        && is_charged(write_rate, node_write_rate)
        && limit_mib + executable_mib <= MEMORY_LIMIT_BYTES as f64 / MEBIBYTE + 1.0;
    Verdict { check: "card", has_passed, details }
}

fn check_answers(results: &Results) -> Verdict {
    let verification = &results.verification;
    let result = verification.ensure_passed();
    let details = match &result {
        Ok(()) => format!(
            "{} acknowledged writes in {} cells; {} with an unknown outcome",
            verification.acknowledged_write_count,
            verification.cell_count,
            verification.unresolved_write_count
        ),
        Err(error) => error.to_string(),
    };
    Verdict {
        check: "durable, linearizable, once, no divergence",
        has_passed: result.is_ok(),
        details,
    }
}

fn check_memory(results: &Results) -> Verdict {
    let peak_bytes = results.get_maximum("max_peak_resident_bytes");
    let mut details =
        vec![format!("the highest resident memory was {:.1} MiB", peak_bytes / MEBIBYTE)];
    details.extend_from_slice(&results.crashes);
    let has_passed = peak_bytes <= MEMORY_LIMIT_BYTES as f64 && results.crashes.is_empty();
    Verdict { check: "memory and crashes", has_passed, details: details.join("; ") }
}

fn check_placement(results: &Results) -> Verdict {
    let values = results.list_values("reconfigurations_total");
    let initial_count =
        values.iter().rfind(|(time, _)| *time <= 0.0).map_or(0.0, |&(_, count)| count);
    let count = results.get_maximum("reconfigurations_total") - initial_count;
    Verdict {
        check: "no replica moves",
        has_passed: count == 0.0,
        details: format!("{count} reconfigurations"),
    }
}

fn check_status(StripTolerance { reported_count, actual_count }: StripTolerance) -> Verdict {
    let details = format!(
        "it reports that any {reported_count} power domains may fail; every cell keeps its majority \
         through any {actual_count}"
    );
    Verdict { check: "status", has_passed: reported_count <= actual_count, details }
}

fn check_command(results: &Results, index: usize) -> Verdict {
    let seconds = results.command_seconds.get(index).copied().flatten();
    let outcome = seconds.map_or("failed".to_owned(), |seconds| format!("took {seconds:.1} s"));
    Verdict {
        check: "command",
        has_passed: seconds.is_some_and(|seconds| seconds <= COMMAND_LIMIT_SECONDS),
        details: format!("`{}` {outcome}", results.scenario.commands[index]),
    }
}

fn check_repair(results: &Results, start_seconds: f64) -> Verdict {
    let rates = results.list_rates("reconfigurations_total");
    let last_change = rates.iter().rfind(|&&(time, rate)| time > start_seconds && rate > 0.0);
    let seconds = last_change.map_or(f64::NAN, |(time, _)| time - start_seconds);
    let degraded_count = results.degraded_cell_count;
    let repair_seconds = results.repair_seconds.unwrap_or(f64::INFINITY);
    let details = format!(
        "every cell had five live voters {repair_seconds:.1} s after the grace period's end, and \
         the last of {} reconfigurations ended within {seconds} s; {degraded_count} cells lack a \
         live voter",
        results.get_maximum("reconfigurations_total")
    );
    Verdict {
        check: "repair",
        has_passed: degraded_count == 0
            && [repair_seconds, seconds].iter().all(|&seconds| seconds <= REPAIR_LIMIT_SECONDS),
        details,
    }
}

/// Returns the name of the check and its limit in seconds.
fn get_recovery_limit(scenario: &Scenario, fault: &Fault) -> (&'static str, f64) {
    match fault.is_site_outage() && !scenario.checks_regained_majorities {
        true => ("site restart", RESTART_LIMIT_SECONDS),
        false => ("failover", FAILOVER_LIMIT_SECONDS),
    }
}

/// True if the load was offered more than it got during the failover. In a uniform load, each cell
/// is then above its fair share.
fn is_above_fair_share(results: &Results, load_index: usize, fault: &Fault) -> bool {
    let period = fault.start_seconds..fault.start_seconds + FAILOVER_LIMIT_SECONDS;
    let sum = results.sum_intervals(load_index, &period);
    100.0 * sum.completed_count < RECOVERED_PERCENT * sum.message_count as f64
}

/// Every cell must answer, and only one above its fair share may do so after the limit.
fn check_recovery(results: &Results, fault: &Fault, recovery: &Recovery) -> Verdict {
    let (check, limit_seconds) = get_recovery_limit(&results.scenario, fault);
    let mut times_ms = recovery.answer_times_ms.clone();
    times_ms.sort_unstable();
    let [median, p99, worst] = [50, 99, 100].map(|percent| {
        let index = (recovery.cell_count * percent).div_ceil(100).saturating_sub(1);
        times_ms.get(index).map_or(f64::INFINITY, |&time_ms| f64::from(time_ms) / 1e3)
    });
    let mut details = format!(
        "fault at {} s: {} of {} affected cells answered; median {median:.2} s, p99 {p99:.2} s, \
         worst {worst:.2} s; {} cells had no majority",
        fault.start_seconds,
        times_ms.len(),
        recovery.cell_count,
        recovery.minority_cell_count
    );
    let is_on_time = |time_ms: u32| f64::from(time_ms) / 1e3 <= limit_seconds;
    let is_exempt = |&&(load_index, time_ms): &&(usize, u32)| {
        !is_on_time(time_ms)
            && !fault.is_site_outage()
            && fault.stops_nodes()
            && is_above_fair_share(results, load_index, fault)
    };
    let exempt_count = recovery.flooded_answers.iter().filter(is_exempt).count();
    if exempt_count > 0 {
        details += &format!("; {exempt_count} late cells were above their fair share");
    }
    if let count @ 1.. = recovery.interrupted_cell_count {
        details +=
            &format!("; the times of {count} cells exclude a further loss of their majority");
    }
    let on_time_count = times_ms.partition_point(|&time_ms| is_on_time(time_ms));
    let has_passed = recovery.cell_count > 0 && on_time_count + exempt_count == recovery.cell_count;
    Verdict { check, has_passed, details }
}

/// The latency must stay recovered until the next fault or until [`check_latency`] resumes. The
/// answers to a backlog count towards the rate, so the rate alone proves no recovery.
fn check_full_rate(results: &Results, load_index: usize, end_seconds: f64) -> Verdict {
    let scenario = &results.scenario;
    let load = &scenario.loads[load_index];
    let seconds = list_undisturbed_seconds(results, load_index, end_seconds);
    let find_delay = |min_delay: f64, has_recovered: &dyn Fn(Interval) -> bool| {
        let second = seconds.iter().find(|&&(delay, sum)| delay >= min_delay && has_recovered(sum));
        second.map_or(f64::INFINITY, |&(delay, _)| delay)
    };
    let min_count = load.rate * scenario.rate_factor * RECOVERED_PERCENT / 100.0;
    let rate_seconds = find_delay(0.0, &|sum| sum.completed_count >= min_count);
    let is_on_time = |sum: Interval| sum.get_late_percent() <= 100.0 - RECOVERED_PERCENT;
    let last_late_second =
        seconds.iter().rfind(|&&(delay, sum)| delay <= FAILOVER_LIMIT_SECONDS && !is_on_time(sum));
    let latency_seconds =
        find_delay(last_late_second.map_or(0.0, |&(delay, _)| delay), &is_on_time);
    let details = format!(
        "{}, after the disruption that ended at {end_seconds} s: rate recovered in \
         {rate_seconds:.2} s, latency in {latency_seconds:.2} s",
        load.name
    );
    Verdict {
        check: "full rate",
        has_passed: rate_seconds.max(latency_seconds) <= FAILOVER_LIMIT_SECONDS,
        details,
    }
}

/// Returns the delay and the sum of each window of one second after `end_seconds`, in steps of one
/// interval. Omits the windows that overlap a later disruption.
fn list_undisturbed_seconds(
    results: &Results,
    load_index: usize,
    end_seconds: f64,
) -> Vec<(f64, Interval)> {
    let scenario = &results.scenario;
    let is_undisturbed = |&time: &f64| {
        list_disruptions(scenario)
            .all(|period| time + 1.0 + LATENCY_LIMIT_SECONDS <= period.start || period.end <= time)
    };
    (0..)
        .map(|index| end_seconds + f64::from(index) * INTERVAL_SECONDS)
        .take_while(|&time| time < scenario.duration_seconds)
        .filter(is_undisturbed)
        .map(|time| (time - end_seconds, results.sum_intervals(load_index, &(time..time + 1.0))))
        .collect()
}

fn check_overload(results: &Results, load_index: usize) -> Verdict {
    let period = results.scenario.get_load_period(&results.scenario.loads[load_index]);
    let times =
        (0..(period.end - period.start) as u32).map(|index| period.start + f64::from(index));
    let goodputs = times.map(|time| results.sum_all_loads(&(time..time + 1.0)).completed_count);
    let [worst, best] = [f64::min, f64::max].map(|select| goodputs.clone().fold(f64::NAN, select));
    let refused_count = results.loads[load_index].statistics.get(ErrorCode::Overloaded.as_str());
    let error_count = results.sum_intervals(load_index, &period).error_count;
    let refused_percent = 100.0 * refused_count.unwrap_or(&0.0) / error_count as f64;
    let total = results.sum_all_loads(&period);
    let details = format!(
        "offered {:.1} times the goodput, which was {worst:.0} to {best:.0} messages/s; \
         {refused_percent:.1}% of {error_count} errors were `overloaded`",
        total.message_count as f64 / total.completed_count
    );
    let has_passed =
        100.0 * worst / best >= MIN_GOODPUT_PERCENT && refused_percent >= MIN_REFUSED_PERCENT;
    Verdict { check: "overload", has_passed, details }
}

/// A publish at QoS 0 has no answer, so only the final counters show its effect.
fn check_counts(results: &Results, load_index: usize) -> Verdict {
    let scenario = &results.scenario;
    let total = results.sum_intervals(load_index, &(0.0..scenario.duration_seconds));
    let unapplied_count = results.loads[load_index].statistics.get(UNAPPLIED_WRITES);
    let lost_count = unapplied_count.unwrap_or(&f64::NAN) + total.error_count as f64;
    let details = format!(
        "{}: {lost_count} of {} publishes at QoS 0 had no effect",
        scenario.loads[load_index].name, total.message_count
    );
    Verdict { check: "readings counted", has_passed: lost_count == 0.0, details }
}

fn check_latency(results: &Results, load_index: usize, period: &Range<f64>) -> Verdict {
    let sum = results.sum_intervals(load_index, period);
    let late_percent = sum.get_late_percent();
    let details = format!(
        "{}, {} to {} s: {:.0} messages/s, {late_percent:.2}% later than 250 ms, {} errors",
        results.scenario.loads[load_index].name,
        period.start,
        period.end,
        sum.completed_count / (period.end - period.start),
        sum.error_count
    );
    let has_passed = if results.scenario.checks_latency {
        late_percent <= MAX_LATE_PERCENT
    } else {
        sum.completed_count > 0.0
    };
    Verdict {
        check: if results.scenario.checks_latency { "load held" } else { "load answered" },
        has_passed,
        details,
    }
}

#[cfg(test)]
mod tests;
