//! Retries and parking of failed timers, and calendar timers. Each timer appends its name to the text.

use cellswarm_types::codec::encode;
use cellswarm_types::mutation::set_active_mutation;
use cellswarm_types::*;

use crate::cluster::*;

const HOUR_MS: u64 = 3_600_000;

fn set_timer(cluster: &mut ScriptedCluster, name: &'static str, schedule: TimerSchedule) {
    // An upper-case name retries always.
    let retries_always = name == name.to_uppercase();
    let setting =
        TimerSetting { retries_always, ..TimerSetting::new("append", name.into(), schedule) };
    cluster.call(7, "set_timer", encode(&(name, Some(setting)))).unwrap();
}

fn set_delay(cluster: &mut ScriptedCluster, name: &'static str, delay_ms: u64) {
    set_timer(cluster, name, TimerSchedule::Delay { delay_ms });
}

fn set_cron(cluster: &mut ScriptedCluster, name: &'static str, expression: &str) {
    set_timer(cluster, name, TimerSchedule::Cron { expression: expression.into() });
}

fn set_failing_timers(cluster: &mut ScriptedCluster, names: &'static [&'static str]) {
    cluster.nodes.iter_mut().for_each(|node| node.environment.failing_payloads = names);
}

fn deploy_working_code(cluster: &mut ScriptedCluster) {
    set_failing_timers(cluster, &[]);
    cluster.nodes.iter_mut().for_each(|node| node.environment.upgrade_count += 1);
}

/// Steps calendar time to just after `hour`, and returns the text once the host has noticed.
fn step_to_hour(cluster: &mut ScriptedCluster, hour: u64) -> String {
    cluster.nodes.iter_mut().for_each(|node| node.environment.calendar_offset_ms = hour * HOUR_MS);
    read_text_after(cluster, 1000)
}

fn stop_host(cluster: &mut ScriptedCluster) {
    cluster.nodes[0].is_running = false;
    cluster.set_status(0, PeerStatus::Down);
}

/// Reads a follower's log, so that no request wakes the cell. Omits the initial text.
fn read_text_after(cluster: &mut ScriptedCluster, duration_ms: u64) -> String {
    cluster.run_for(duration_ms);
    let (_, value) = cluster.get_record(2).unwrap();
    String::from_utf8(value[Section::State].get(b"text").unwrap()[1..].to_vec()).unwrap()
}

fn execute_operation(cluster: &mut ScriptedCluster, operation: Operation) -> CellResult {
    cluster.execute_request(7, create_request(CELL, operation))
}

fn inspect_cell(cluster: &mut ScriptedCluster) -> CellDescription {
    execute_operation(cluster, Operation::Inspect).unwrap().decode_body().unwrap()
}

/// `schedule` returns the final text, which must differ from `expected` under `mutation`.
fn assert_text(
    expected: &str,
    mutation: &'static str,
    schedule: fn(&mut ScriptedCluster) -> String,
) {
    assert_eq!(schedule(&mut ScriptedCluster::with_active_host()), expected);
    set_active_mutation(Some(mutation));
    assert_ne!(schedule(&mut ScriptedCluster::with_active_host()), expected);
}

#[test]
fn failed_timer_is_retried_with_backoff_through_a_failover() {
    assert_text("x", "drop_failed_timer", |cluster| {
        set_failing_timers(cluster, &["x"]);
        set_delay(cluster, "x", 0);
        cluster.run_for(10_000);
        assert!(cluster.sum_statistic(|statistics| statistics.timer_firings_total) <= 4);
        stop_host(cluster);
        set_failing_timers(cluster, &[]);
        assert_eq!(read_text_after(cluster, 4000), "");
        read_text_after(cluster, 2000)
    });
}

#[test]
fn deployment_retries_failed_timers_at_once_and_in_order() {
    for mutation in ["retry_ignores_deployment", "park_later_timer"] {
        set_active_mutation(None);
        assert_text("yx", mutation, |cluster| {
            set_failing_timers(cluster, &["x", "y"]);
            set_delay(cluster, "x", 500);
            set_delay(cluster, "y", 0);
            cluster.run_for(16_000);
            deploy_working_code(cluster);
            read_text_after(cluster, 1000)
        });
    }
}

#[test]
fn failed_timer_does_not_run_after_a_later_one() {
    for mutation in ["skip_parking", "park_despite_retry_always"] {
        set_active_mutation(None);
        assert_text("zY", mutation, |cluster| {
            set_failing_timers(cluster, &["x", "Y"]);
            set_delay(cluster, "x", 0);
            set_delay(cluster, "Y", 0);
            set_delay(cluster, "z", 500);
            cluster.run_for(700);
            deploy_working_code(cluster);
            read_text_after(cluster, 5000)
        });
    }
}

/// Restarts every node with timelines that were last stored a minute earlier.
fn restart_with_stale_timelines(cluster: &mut ScriptedCluster) {
    cluster.run_for(100);
    for index in 0..NODE_COUNT {
        let environment = &mut cluster.nodes[index].environment;
        environment.unknown_outage_count += 1;
        environment.earlier_timeline_offset_ms = -60_000;
        cluster.restart_node(index);
    }
}

#[test]
fn delays_that_are_ahead_of_their_timeline_count_from_the_restart() {
    assert_text("xpyp", "skip_delay_resumption", |cluster| {
        set_failing_timers(cluster, &["x"]);
        set_delay(cluster, "x", 0);
        set_delay(cluster, "y", 6000);
        set_timer(cluster, "p", TimerSchedule::Period { delay_ms: 5000, period_ms: 5000 });
        set_failing_timers(cluster, &[]);
        restart_with_stale_timelines(cluster);
        cluster.run_for(4000);
        restart_with_stale_timelines(cluster);
        read_text_after(cluster, 14_000)
    });
}

#[test]
fn outage_that_is_measured_later_counts_toward_a_resumed_delay() {
    let cluster = &mut ScriptedCluster::with_active_host();
    set_delay(cluster, "x", 100_000);
    restart_with_stale_timelines(cluster);
    assert_eq!(read_text_after(cluster, 5000), "");
    cluster.nodes.iter_mut().for_each(|node| node.environment.earlier_timeline_offset_ms = 90_000);
    assert_eq!(read_text_after(cluster, 4000), "");
    assert_eq!(read_text_after(cluster, 2000), "x");
}

#[test]
fn cron_timer_parks_a_calendar_timer_but_no_delay() {
    assert_text("cx", "cron_parks_delay", |cluster| {
        set_failing_timers(cluster, &["x", "y"]);
        set_delay(cluster, "x", 0);
        set_timer(cluster, "y", TimerSchedule::At { unix_ms: 0 });
        set_cron(cluster, "c", "0 1 * * *");
        assert_eq!(step_to_hour(cluster, 1), "c");
        deploy_working_code(cluster);
        read_text_after(cluster, 5000)
    });
}

#[test]
fn periodic_timer_parks_no_other() {
    let cluster = &mut ScriptedCluster::with_active_host();
    set_failing_timers(cluster, &["x"]);
    set_delay(cluster, "x", 0);
    set_timer(cluster, "p", TimerSchedule::Period { delay_ms: 400, period_ms: 400 });
    cluster.run_for(900);
    set_failing_timers(cluster, &[]);
    assert_eq!(read_text_after(cluster, 500), "ppxp");
}

#[test]
fn operator_retries_or_cancels_a_parked_timer() {
    let cluster = &mut ScriptedCluster::with_active_host();
    set_failing_timers(cluster, &["x", "y"]);
    ["x", "y", "z"].into_iter().for_each(|name| set_delay(cluster, name, 0));
    set_failing_timers(cluster, &[]);
    stop_host(cluster);
    assert_eq!(read_text_after(cluster, 3000), "z");
    assert_eq!(cluster.nodes[1].protocol.get_statistics().parked_timer_count, 2);

    let refusal = execute_operation(cluster, Operation::Delete { is_forced: false }).unwrap_err();
    assert!(refusal.message.contains(r#"timer "x", timer "y""#), "{refusal}");
    execute_operation(cluster, Operation::RetryTimer { name: "y".into() }).unwrap();
    execute_operation(cluster, Operation::CancelTimer { name: "x".into() }).unwrap();
    assert_eq!(read_text_after(cluster, 3000), "zy");
    assert_eq!(inspect_cell(cluster).timers, []);
    let repeated = execute_operation(cluster, Operation::RetryTimer { name: "y".into() });
    assert_eq!(repeated.unwrap_err().code, ErrorCode::NotFound);
}

#[test]
fn missed_calendar_timers_fire_once_in_the_order_of_their_last_due_times() {
    assert_text("zyx", "order_by_first_missed_time", |cluster| {
        set_cron(cluster, "x", "0 6 * * *");
        set_cron(cluster, "y", "0 22 * * *");
        set_timer(cluster, "z", TimerSchedule::At { unix_ms: 30 * HOUR_MS });
        step_to_hour(cluster, 2 * 24 + 12)
    });
}

#[test]
fn calendar_timer_does_not_fire_again_after_a_step_back() {
    assert_text("xx", "repeat_calendar_timer", |cluster| {
        set_cron(cluster, "x", "0 6 * * *");
        [7, 5, 7, 24 + 7].map(|hour| step_to_hour(cluster, hour))[3].clone()
    });
}

#[test]
fn parked_cron_timer_fires_at_its_next_time() {
    let cluster = &mut ScriptedCluster::with_active_host();
    set_failing_timers(cluster, &["x"]);
    set_cron(cluster, "x", "0 6 * * *");
    set_cron(cluster, "y", "0 22 * * *");
    assert_eq!(step_to_hour(cluster, 23), "y");
    deploy_working_code(cluster);
    assert_eq!(step_to_hour(cluster, 24 + 5), "y");
    assert_eq!(step_to_hour(cluster, 24 + 7), "yx");
    assert!(inspect_cell(cluster).timers.iter().all(|timer| timer.error.is_none()));
}

#[test]
fn idle_cell_reports_its_errors_after_it_has_moved() {
    let cluster = &mut ScriptedCluster::with_active_host();
    (0..3).for_each(|_| assert_eq!(cluster.call(7, "fail", ""), Err(ErrorCode::HandlerError)));
    (0..300).for_each(|_| drop(cluster.call(7, "emit", "").unwrap()));
    cluster.set_target([5, 6, 7, 8, 9]);
    cluster.run_for(10_000);
    let mut replicas = cluster.nodes[5].protocol.list_replicas();
    let replica = replicas.find(|replica| replica.header.name.as_str() == CELL).unwrap();
    drop(replicas);
    assert_eq!(replica.header.status, ValueStatus::IdleWithErrors);
    let errors = inspect_cell(cluster).errors;
    assert_eq!((errors.len(), errors[0].count), (1, 3));
    assert_eq!(replica.failures.unwrap().last_error_time, Some(errors[0].last_time));
}

#[test]
fn timers_of_disk_format_2_fire_on_time() {
    let cluster = &mut ScriptedCluster::new();
    let mut value = Value::default();
    value[Section::State].set(b"text", Some("a".into()));
    for (name, due_time, period_ms) in [("x", 2500u64, None), ("p", 2000, Some(1000u64))] {
        let entry = encode(&(due_time, period_ms, "append", name));
        value[Section::Timers].set(name.as_bytes(), Some(entry.into()));
    }
    cluster.call(7, "append", "a").unwrap();
    cluster.run_for(100);
    for index in 0..5 {
        let header = RecordHeader {
            status: ValueStatus::PendingWork,
            ..cluster.get_record(index).unwrap().0
        };
        let environment = &mut cluster.nodes[index].environment;
        environment.log.push(LogRecord::Replace { header: header.into(), value: value.encode() });
        environment.synced_count = environment.log.len();
        cluster.restart_node(index);
    }
    assert_eq!(read_text_after(cluster, 1700), "");
    assert_eq!(read_text_after(cluster, 2500), "pxpp");
}
