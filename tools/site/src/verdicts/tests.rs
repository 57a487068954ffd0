//! Shows that each check fails on results that break its promise, and only that check.

use super::*;
use crate::degradation::injection::DegradationMeasurement;
use crate::degradation::{Degradation, DegradationKind};
use crate::lateness::Counts;
use crate::results::{Interval, LoadResult, Metrics};
use crate::scenario::{BoardSet, FaultAction, Load};

/// Returns a passing run of 60 s with a strip loss at 10 s and a partition from 30 to 35 s.
fn build_results() -> Results {
    let strip = BoardSet::Strips(vec![0]);
    let faults = vec![
        Fault {
            start_seconds: 10.0,
            end_seconds: None,
            permanent_board_count: 0,
            action: FaultAction::PowerLoss(strip.clone()),
        },
        Fault {
            start_seconds: 30.0,
            end_seconds: Some(35.0),
            permanent_board_count: 0,
            action: FaultAction::Partition(vec![strip]),
        },
    ];
    let metrics = [
        ("disk_commit_seconds_total", 1.2),
        ("disk_commits_total", 100.0),
        ("max_peak_resident_bytes", 30.0 * MEBIBYTE),
        ("reconfigurations_total", 0.0),
    ];
    let metrics = Metrics::from(metrics.map(|(name, value)| (name.to_owned(), value)));
    let interval = Interval { message_count: 25, completed_count: 25.0, ..Interval::default() };
    Results {
        scenario: Scenario {
            loads: vec![Load { rate: 100.0, ..Load::default() }],
            faults,
            ..Scenario::default()
        },
        machine_count: 1,
        loads: vec![LoadResult { intervals: vec![interval; 240], ..LoadResult::default() }],
        recoveries: vec![
            Recovery { cell_count: 2, answer_times_ms: vec![400, 5000], ..Recovery::default() },
            Recovery::default(),
        ],
        samples: [(0, metrics.clone()), (60, metrics)].into(),
        ..Results::default()
    }
}

fn list_failed_checks(modify_results: impl FnOnce(&mut Results)) -> Vec<&'static str> {
    let mut results = build_results();
    modify_results(&mut results);
    list_verdicts(&results)
        .iter()
        .filter(|verdict| !verdict.has_passed)
        .map(|verdict| verdict.check)
        .collect()
}

fn delay_messages(results: &mut Results, seconds: Range<usize>) {
    for interval in &mut results.loads[0].intervals[seconds.start * 4..seconds.end * 4] {
        interval.late_count = interval.message_count;
    }
}

fn set_final_metric(results: &mut Results, name: &str, value: f64) {
    results.samples.get_mut(&60).unwrap().insert(name.to_owned(), value);
}

#[test]
fn permits_late_messages_only_during_recovery() {
    assert!(list_failed_checks(|results| delay_messages(results, 10..15)).is_empty());
    assert!(list_failed_checks(|results| delay_messages(results, 30..40)).is_empty());
    assert_eq!(
        list_failed_checks(|results| delay_messages(results, 10..16)),
        ["load held", "every window held"]
    );
    assert_eq!(
        list_failed_checks(|results| delay_messages(results, 30..41)),
        ["full rate", "load held", "every window held"]
    );
}

#[test]
fn attributes_only_the_last_250_ms_before_a_fault_to_it() {
    for (interval_index, expected_checks) in
        [(30 * 4 - 1, vec![]), (30 * 4 - 2, vec!["load held", "every window held"])]
    {
        let failed_checks = list_failed_checks(|results| {
            results.loads[0].intervals[interval_index].late_count = 25
        });
        assert_eq!(failed_checks, expected_checks);
    }
}

#[test]
fn detects_a_late_window_in_a_run_that_is_held_on_average() {
    // The late messages are on both sides of 30 s, so windows at multiples of 30 s would miss them.
    for (late_count, expected_checks) in [(15, vec![]), (16, vec!["every window held"])] {
        let failed_checks = list_failed_checks(|results| {
            results.scenario.faults.clear();
            results.loads[0].intervals[29 * 4].late_count = late_count;
            results.loads[0].intervals[31 * 4].late_count = late_count;
        });
        assert_eq!(failed_checks, expected_checks);
    }
}

#[test]
fn detects_file_operations_or_an_executable_that_a_board_was_not_charged_for() {
    for (name, value, expected_checks) in [
        ("card_read_bytes_total", 6e10, vec![]),
        ("card_read_bytes_total", 3e10, vec!["card"]),
        ("card_written_4_kib_page_bytes_total", 3e10, vec!["card"]),
        ("memory_limit_bytes", 64.0 * MEBIBYTE, vec!["card"]),
    ] {
        let failed_checks = list_failed_checks(|results| {
            (results.scenario.use_cards, results.card) = (true, Some(Default::default()));
            let counter_names = [
                "card_read_bytes_total",
                "kernel_read_bytes_total",
                "card_written_4_kib_page_bytes_total",
                "disk_written_bytes_total",
            ];
            let gauges = [
                ("running_boards", 1.0),
                ("memory_limit_bytes", 48.0 * MEBIBYTE),
                ("executable_bytes", 16.0 * MEBIBYTE),
            ];
            for (time, count) in [(2, 0.0), (58, 6e10)] {
                let metrics = counter_names.map(|name| (name, count)).into_iter().chain(gauges);
                results
                    .samples
                    .insert(time, metrics.map(|(name, value)| (name.to_owned(), value)).collect());
            }
            results.samples.get_mut(&58).unwrap().insert(name.to_owned(), value);
        });
        assert_eq!(failed_checks, expected_checks, "{name}");
    }
}

#[test]
fn detects_a_degradation_without_effect_and_a_host_that_stays_late() {
    for (is_in_force, late_count, expected_checks) in [
        (Some(true), 5, vec![]),
        (Some(true), 6, vec!["degraded hosts"]),
        (Some(false), 0, vec!["degradations"]),
        (None, 0, vec!["degradations"]),
    ] {
        let failed_checks = list_failed_checks(|results| {
            let (boards, kind) = (BoardSet::Indices(vec![99]), DegradationKind::LossPercent(40));
            results.scenario.degradations.push(Degradation {
                start_seconds: 45.0,
                end_seconds: None,
                boards,
                kind,
            });
            let build_measurement = |is_in_force| {
                (0, DegradationMeasurement { description: String::new(), is_in_force })
            };
            results.degradations.extend(is_in_force.map(build_measurement));
            results.lateness.by_degradation.entry(0).or_default().hosted =
                Counts { message_count: 100, late_count };
            // Exempt messages fail no other check.
            delay_messages(results, 45..50);
            for interval in &mut results.loads[0].intervals[45 * 4..50 * 4] {
                interval.exempt = Counts { message_count: 25, late_count: 25 };
            }
        });
        assert_eq!(failed_checks, expected_checks);
    }
}

#[test]
fn reports_a_relapse_as_a_later_recovery() {
    let mut results = build_results();
    delay_messages(&mut results, 37..39);
    assert!(check_full_rate(&results, 0, 35.0).details.ends_with("latency in 4.00 s"));
}

#[test]
fn detects_a_low_rate_after_a_heal() {
    let failed_checks = list_failed_checks(|results| {
        let intervals = results.loads[0].intervals[35 * 4..41 * 4].iter_mut();
        intervals.for_each(|interval| interval.completed_count = 23.0);
    });
    assert_eq!(failed_checks, ["full rate"]);
}

#[test]
fn detects_a_collapse_or_timeouts_under_overload() {
    for (last_goodput, refused_count, expected_checks) in [
        (1000.0, 8000.0, vec![]),
        (400.0, 8000.0, vec!["overload"]),
        (1000.0, 7000.0, vec!["overload"]),
    ] {
        let failed_checks = list_failed_checks(|results| {
            let (role, start_seconds, end_seconds) = (LoadRole::Overload, 45.0, Some(47.0));
            results.scenario.loads.push(Load {
                role,
                start_seconds,
                end_seconds,
                ..Load::default()
            });
            let intervals = [1000.0, last_goodput].map(|goodput| {
                [Interval {
                    error_count: 1000,
                    completed_count: goodput / 4.0,
                    ..Interval::default()
                }; 4]
            });
            let statistics = [("overloaded".to_owned(), refused_count)].into();
            results.loads.push(LoadResult { intervals: intervals.concat(), statistics });
        });
        assert_eq!(failed_checks, expected_checks);
    }
}

#[test]
fn detects_a_slow_site_restart_and_a_slow_repair() {
    let action = FaultAction::PowerLoss(BoardSet::All);
    let outage =
        Fault { start_seconds: 1.0, end_seconds: Some(2.0), permanent_board_count: 0, action };
    for (time_ms, expected) in [(30_000, true), (30_001, false)] {
        let recovery =
            Recovery { cell_count: 1, answer_times_ms: vec![time_ms], ..Recovery::default() };
        assert_eq!(check_recovery(&Results::default(), &outage, &recovery).has_passed, expected);
    }
    let mut results = build_results();
    results.samples.insert(400, [("reconfigurations_total".to_owned(), 1.0)].into());
    for (repair_seconds, expected) in [(None, false), (Some(301.0), false), (Some(300.0), true)] {
        results.repair_seconds = repair_seconds;
        assert_eq!(check_repair(&results, 100.0).has_passed, expected);
    }
    assert!(check_repair(&results, 100.0).has_passed && !check_repair(&results, 99.0).has_passed);
}

#[test]
fn detects_a_slow_or_missing_failover() {
    assert_eq!(
        list_failed_checks(|results| results.recoveries[0].answer_times_ms[0] = 5001),
        ["failover"]
    );
    assert_eq!(list_failed_checks(|results| results.recoveries[0].cell_count += 1), ["failover"]);
}

#[test]
fn detects_a_slow_answer_after_a_heal() {
    for (time_ms, expected_checks) in [(5000, vec![]), (5001, vec!["failover"])] {
        let failed_checks = list_failed_checks(|results| {
            results.scenario.checks_regained_majorities = true;
            results.recoveries[1] =
                Recovery { cell_count: 1, answer_times_ms: vec![time_ms], ..Recovery::default() };
        });
        assert_eq!(failed_checks, expected_checks);
    }
}

#[test]
fn detects_a_lost_publish_at_qos_0() {
    for (lost_count, expected_checks) in [(0.0, vec![]), (1.0, vec!["readings counted"])] {
        let failed_checks = list_failed_checks(|results| {
            results.scenario.faults.clear();
            results.scenario.loads[0].use_qos_0 = true;
            results.loads[0].statistics.insert(UNAPPLIED_WRITES.to_owned(), lost_count);
        });
        assert_eq!(failed_checks, expected_checks);
    }
}

#[test]
fn detects_a_command_that_a_subscribed_relay_has_missed() {
    use cellswarm_load::*;
    // The first fault is the strip loss, and the second the partition.
    for (name, fault_count, expected_checks) in [
        (COMMANDS_SKIPPED, 2, vec!["relay commands"]),
        (COMMANDS_UNDELIVERED, 2, vec![]),
        (COMMANDS_UNDELIVERED, 1, vec!["relay commands"]),
        (COMMANDS_WHILE_DISCONNECTED, 1, vec![]),
        (COMMANDS_WHILE_DISCONNECTED, 0, vec!["relay commands"]),
    ] {
        let failed_checks = list_failed_checks(|results| {
            results.scenario.faults.truncate(fault_count);
            results.scenario.loads[0].devices_per_board = 1;
            let counts = [
                (COMMANDS_EXPECTED, 1000.0),
                (COMMANDS_ON_TIME, 999.0),
                (COMMANDS_SKIPPED, 0.0),
                (COMMANDS_UNDELIVERED, 0.0),
                (COMMANDS_WHILE_DISCONNECTED, 0.0),
                (name, 1.0),
            ];
            results.loads[0]
                .statistics
                .extend(counts.map(|(name, count)| (name.to_owned(), count)));
        });
        assert_eq!(failed_checks, expected_checks, "{name} with {fault_count} faults");
    }
}

#[test]
fn detects_a_status_that_overstates_the_tolerance() {
    let failed_checks = list_failed_checks(|results| results.strip_tolerance.reported_count = 1);
    assert_eq!(failed_checks, ["status"]);
}

#[test]
fn detects_a_wrong_answer() {
    let failed_checks = list_failed_checks(|results| results.verification.violation_count = 1);
    assert_eq!(failed_checks, ["durable, linearizable, once, no divergence"]);
}

#[test]
fn detects_crashes_and_metrics_outside_their_limits() {
    assert_eq!(
        list_failed_checks(|results| results.crashes.push("exited".into())),
        ["memory and crashes"]
    );
    for (name, value, expected_check) in [
        ("max_peak_resident_bytes", 65.0 * MEBIBYTE, "memory and crashes"),
        ("disk_commits_total", 1000.0, "board profile"),
        ("reconfigurations_total", 1.0, "no replica moves"),
    ] {
        assert_eq!(
            list_failed_checks(|results| set_final_metric(results, name, value)),
            [expected_check]
        );
    }
}

#[test]
fn detects_an_incomplete_repair() {
    for (degraded_cell_count, expected_checks) in [(0, vec![]), (1, vec!["repair"])] {
        let failed_checks = list_failed_checks(|results| {
            results.scenario.grace_period_seconds = 20;
            results.degraded_cell_count = degraded_cell_count;
            results.repair_seconds = Some(1.0);
            set_final_metric(results, "reconfigurations_total", 9.0);
        });
        assert_eq!(failed_checks, expected_checks);
    }
}

#[test]
fn merges_only_the_results_of_one_run_and_reports_missing_parts() {
    let build_part = |machine_index| Results { machine_index, machine_count: 2, ..build_results() };
    let merged = Results::merge(vec![build_part(1), build_part(0)]).unwrap();
    assert_eq!(merged.sum_intervals(0, &(0.0..1.0)).message_count, 200);
    assert_eq!(merged.get_maximum("max_peak_resident_bytes"), 30.0 * MEBIBYTE);
    assert_eq!(Results::merge(vec![build_part(1)]).unwrap().crashes, ["machine 0 has no results"]);
    assert!(Results::merge(vec![build_part(0), build_part(0)]).is_err());
    let interrupted_part = Results { interruption_seconds: Some(7.0), ..build_part(1) };
    let merged = Results::merge(vec![build_part(0), interrupted_part]).unwrap();
    assert_eq!(merged.scenario.duration_seconds, 7.0);
    assert!(
        Results::merge(vec![build_part(0), Results { start_unix_seconds: 1, ..build_part(1) }])
            .is_err()
    );
}

#[test]
fn exempts_a_late_cell_only_while_its_flood_gets_less_than_it_offers() {
    for (completed_count, is_flooded, expected) in
        [(10.0, true, true), (25.0, true, false), (10.0, false, false)]
    {
        let mut results = build_results();
        for interval in &mut results.loads[0].intervals {
            interval.completed_count = completed_count;
        }
        let recovery = Recovery {
            cell_count: 1,
            answer_times_ms: vec![5001],
            flooded_answers: Vec::from_iter(is_flooded.then_some((0, 5001))),
            ..Recovery::default()
        };
        let verdict = check_recovery(&results, &results.scenario.faults[0], &recovery);
        assert_eq!(verdict.has_passed, expected, "{}", verdict.details);
        assert_eq!(verdict.details.contains("1 late cells"), expected, "{}", verdict.details);
    }
}
