//! Retries and parking of failed timers, and calendar timers. Each timer appends its name to the text.

use cellswarm_types::codec::encode;
use cellswarm_types::mutation::set_active_mutation;
use cellswarm_types::*;

use crate::cluster::*;
use crate::subscriber::{create_effects_call, create_event, read_batch};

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
fn outage_of_unknown_length_keeps_the_order_of_delays() {
    let cluster = &mut ScriptedCluster::with_active_host();
    set_delay(cluster, "x", 10_000);
    cluster.run_for(6000);
    set_delay(cluster, "y", 4300);
    restart_with_stale_timelines(cluster);
    assert_eq!(read_text_after(cluster, 3800), "");
    assert_eq!(read_text_after(cluster, 10_000), "xy");
}

#[test]
fn periodic_timers_keep_their_phases_through_an_outage_and_its_later_measurement() {
    fn assert_interval(cluster: &mut ScriptedCluster) {
        let samples = (0..80).filter(|_| read_text_after(cluster, 50).ends_with('y'));
        let interval_ms = 50 * samples.count();
        assert!((450..=550).contains(&interval_ms), "x follows y after {interval_ms} ms");
    }
    let cluster = &mut ScriptedCluster::with_active_host();
    set_timer(cluster, "y", TimerSchedule::Period { delay_ms: 0, period_ms: 4000 });
    set_timer(cluster, "x", TimerSchedule::Period { delay_ms: 500, period_ms: 4000 });
    for _ in 0..2 {
        cluster.run_for(5000);
        restart_with_stale_timelines(cluster);
        cluster.run_for(9000);
        assert_interval(cluster);
    }
    // The measurement arrives when only one of the timers has fired since the outage.
    while !read_text_after(cluster, 50).ends_with('x') {}
    restart_with_stale_timelines(cluster);
    while !read_text_after(cluster, 50).ends_with('y') {}
    cluster.nodes.iter_mut().for_each(|node| node.environment.earlier_timeline_offset_ms = 90_000);
    cluster.run_for(9000);
    assert_interval(cluster);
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
fn cron_timer_that_is_set_again_keeps_its_due_firing_unless_it_is_cancelled_or_changed() {
    let create_setting = |method, expression: &str| {
        let schedule = TimerSchedule::Cron { expression: expression.into() };
        Some(TimerSetting::new(method, "x".into(), schedule))
    };
    for (settings, expected) in [
        (vec![create_setting("append", "0 6 * * *")], "x"),
        (vec![None, create_setting("append", "0 6 * * *")], ""),
        (vec![create_setting("append", "1 6 * * *")], ""),
        (vec![create_setting("append_quietly", "0 6 * * *")], ""),
    ] {
        let cluster = &mut ScriptedCluster::with_active_host();
        set_cron(cluster, "x", "0 6 * * *");
        let timers = settings.into_iter().map(|setting| ("x".into(), setting)).collect();
        let payload = encode(&Effects { timers, ..Effects::default() });
        let schedule = TimerSchedule::At { unix_ms: 5 * HOUR_MS };
        let setter = TimerSetting::new("apply_effects", payload.into(), schedule);
        cluster.call(7, "set_timer", encode(&("setter", Some(setter)))).unwrap();
        assert_eq!(step_to_hour(cluster, 7), expected);
        assert_eq!(step_to_hour(cluster, 24 + 7), format!("{expected}x"));
    }
}

/// Gives `node` a `time set` to just after `hour`.
fn apply_time_setting(node: &mut TestNode, hour: u64) {
    (node.environment.calendar_epoch, node.environment.calendar_offset_ms) = (1, hour * HOUR_MS);
}

#[test]
fn host_that_missed_a_time_setting_does_not_repeat_a_cron_timer() {
    let cluster = &mut ScriptedCluster::with_active_host();
    set_cron(cluster, "x", "0 2 * * *");
    apply_time_setting(&mut cluster.nodes[0], 5);
    assert_eq!(read_text_after(cluster, 1000), "x");
    stop_host(cluster);
    cluster.run_for(3000);
    cluster.nodes.iter_mut().for_each(|node| apply_time_setting(node, 5));
    assert_eq!(read_text_after(cluster, 1000), "x");
    assert_eq!(step_to_hour(cluster, 24 + 3), "xx");
}

#[test]
#[should_panic(expected = "known issue: the timer has fired by the previous time")]
fn known_issue_host_that_missed_a_step_back_fires_a_cron_timer_early() {
    let cluster = &mut ScriptedCluster::with_active_host();
    set_cron(cluster, "x", "0 2 * * *");
    apply_time_setting(&mut cluster.nodes[0], 1);
    cluster.nodes[1..]
        .iter_mut()
        .for_each(|node| node.environment.calendar_offset_ms = 3 * HOUR_MS);
    assert_eq!(read_text_after(cluster, 1000), "");
    stop_host(cluster);
    let text = read_text_after(cluster, 3000);
    assert_ne!(text, "x", "known issue: the timer has fired by the previous time");
    assert_eq!(text, "");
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

/// Returns the effects of a run that replies with `name`, writes it to `keys`, and emits it as `events`.
fn create_effects(name: &'static str, keys: &[&'static str], events: &[&str]) -> Effects {
    Effects {
        reply: name.into(),
        writes: keys.iter().map(|&key| (key.into(), Some(name.into()))).collect(),
        events: events.iter().map(|event| create_event(event, name)).collect(),
        ..Effects::default()
    }
}

/// Commits `effects` with a timer for each pair of a delay and its effects, named after their reply.
fn set_effect_timers(
    cluster: &mut ScriptedCluster,
    mut effects: Effects,
    timers: &[(u64, &Effects)],
) {
    for &(delay_ms, timer) in timers {
        let setting = TimerSetting::new(
            "apply_effects",
            encode(timer).into(),
            TimerSchedule::Delay { delay_ms },
        );
        effects.timers.push((String::from_utf8(timer.reply.to_vec()).unwrap(), Some(setting)));
    }
    cluster.execute_request(7, create_effects_call(CELL, &effects)).unwrap();
}

/// The timer "first" fails until `later` has succeeded and the host has failed. Returns whether it is
/// parked in the end, and otherwise asserts that it has run.
fn is_parked_after(
    cluster: &mut ScriptedCluster,
    setter: Effects,
    first: Effects,
    later: Effects,
) -> bool {
    cluster.nodes[0].environment.failing_replies = &["first"];
    set_effect_timers(cluster, setter, &[(200, &first), (500, &later)]);
    cluster.run_for(700);
    stop_host(cluster);
    cluster.run_for(3000);
    let (mut timers, state) =
        (inspect_cell(cluster).timers, &cluster.get_record(2).unwrap().1[Section::State]);
    timers.retain(|timer| !matches!(timer.schedule, TimerSchedule::Period { .. }));
    assert!(timers.iter().all(|timer| timer.is_parked));
    assert_eq!(state.iter().any(|(_, entry)| entry == b"first"), timers.is_empty());
    !timers.is_empty()
}

#[test]
fn failed_stop_is_retried_after_an_unrelated_timer() {
    let cluster = &mut ScriptedCluster::with_active_host();
    let (dose, stop) =
        (create_effects("dose", &["on"], &["pump"]), create_effects("first", &["on"], &["pump"]));
    assert!(!is_parked_after(cluster, dose, stop, create_effects("report", &["count"], &[])));
}

#[test]
#[should_panic(expected = "known issue: the stop timer is parked")]
fn known_issue_failed_stop_is_parked_after_an_unrelated_timer_that_emits() {
    let cluster = &mut ScriptedCluster::with_active_host();
    let (dose, stop) =
        (create_effects("dose", &["on"], &["pump"]), create_effects("first", &["on"], &["pump"]));
    let report = create_effects("report", &["count"], &["report"]);
    assert!(!is_parked_after(cluster, dose, stop, report), "known issue: the stop timer is parked");
}

#[test]
fn failed_start_is_parked_if_it_could_undo_the_later_timer() {
    let create_start = || create_effects("first", &["phase"], &["open"]);
    for (setter, stop) in [
        (create_effects("plan", &["phase"], &[]), create_effects("stop", &["phase"], &[])),
        (create_effects("plan", &["phase"], &[]), create_effects("stop", &[], &["open"])),
        (create_effects("plan", &["phase"], &[]), create_effects("stop", &[], &[])),
        (create_effects("plan", &["plan"], &[]), create_effects("stop", &[], &["close"])),
    ] {
        let cluster = &mut ScriptedCluster::with_active_host();
        assert!(is_parked_after(cluster, setter, create_start(), stop));
        execute_operation(cluster, Operation::RetryTimer { name: "first".into() }).unwrap();
        cluster.run_for(100);
        assert_eq!(inspect_cell(cluster).timers, []);
    }
}

#[test]
fn failed_stop_is_retried_although_it_writes_a_further_key_or_the_later_timer_changes_nothing() {
    for report in [create_effects("report", &[], &[]), create_effects("report", &["count"], &[])] {
        let cluster = &mut ScriptedCluster::with_active_host();
        let dose = create_effects("dose", &["on"], &["pump"]);
        let stop = create_effects("first", &["on", "stopped_at"], &["pump"]);
        assert!(!is_parked_after(cluster, dose, stop, report));
    }
}

#[test]
fn failed_start_is_parked_if_it_repeats_an_output_sets_a_timer_or_overwrites_a_key_of_its_stop() {
    let mut repetition = create_effects("first", &["phase"], &[]);
    repetition.events.push(create_event("open", "plan"));
    let mut pulse_start = create_effects("first", &["phase"], &[]);
    let pulse = TimerSetting::new("emit", "".into(), TimerSchedule::Delay { delay_ms: 0 });
    pulse_start.timers.push(("pulse".into(), Some(pulse)));
    let is_start_parked = |start, stop_events: &[&str]| {
        let cluster = &mut ScriptedCluster::with_active_host();
        let setter = create_effects("plan", &["phase"], &["open"]);
        is_parked_after(cluster, setter, start, create_effects("stop", &["on"], stop_events))
    };
    // Only the event of `stop` parks a repetition of the setter's output.
    assert!(is_start_parked(repetition, &["close"]));
    // Without that event, a `start` that neither sets a timer nor writes "on" is retried.
    assert!(!is_start_parked(create_effects("first", &["phase"], &[]), &[]));
    for start in [pulse_start, create_effects("first", &["phase", "on"], &[])] {
        assert!(is_start_parked(start.clone(), &[]));
        assert!(is_start_parked(start, &["close"]));
    }
}

#[test]
fn failed_start_without_an_output_is_parked_if_it_writes_a_further_key() {
    let cluster = &mut ScriptedCluster::with_active_host();
    let plan = create_effects("plan", &["pending"], &[]);
    let start = create_effects("first", &["pending", "started_at"], &[]);
    assert!(is_parked_after(cluster, plan, start, create_effects("stop", &["stopped_at"], &[])));
}

#[test]
#[should_panic(expected = "known issue: the stop timer is parked")]
fn known_issue_failed_stop_is_parked_if_its_event_has_another_name_than_that_of_its_dose() {
    let cluster = &mut ScriptedCluster::with_active_host();
    let (dose, stop) =
        (create_effects("dose", &["on"], &["open"]), create_effects("first", &["on"], &["close"]));
    let is_parked =
        is_parked_after(cluster, dose, stop, create_effects("report", &[], &["report"]));
    assert!(!is_parked, "known issue: the stop timer is parked");
}

#[test]
fn failed_start_is_parked_by_a_stop_that_shares_nothing_with_it() {
    let mut repeating_stop = create_effects("stop", &[], &[]);
    let schedule = TimerSchedule::Period { delay_ms: HOUR_MS, period_ms: HOUR_MS };
    repeating_stop
        .timers
        .push(("close".into(), Some(TimerSetting::new("emit", "".into(), schedule))));
    for stop in [create_effects("stop", &[], &["close"]), repeating_stop] {
        let cluster = &mut ScriptedCluster::with_active_host();
        let [plan, start] =
            ["plan", "first"].map(|name| create_effects(name, &["phase"], &["valve"]));
        assert!(is_parked_after(cluster, plan, start, stop));
    }
}

#[test]
fn failed_start_is_parked_by_an_output_that_follows_the_write_of_its_stop() {
    let cluster = &mut ScriptedCluster::with_active_host();
    let [plan, start] = ["plan", "first"].map(|name| create_effects(name, &[], &["valve"]));
    cluster.nodes[0].environment.failing_replies = &["first"];
    set_effect_timers(
        cluster,
        plan,
        &[(200, &start), (500, &create_effects("stop", &["must_close"], &[]))],
    );
    cluster.run_for(700);
    set_effect_timers(cluster, create_effects("close", &[], &["valve"]), &[]);
    assert!(inspect_cell(cluster).timers[0].is_parked);
}

/// The setter and the failed timer emit "valve", the later timer writes `key`, and a call then emits `event`.
fn is_parked_by_later_output(key: &'static str, event: &str) -> bool {
    let cluster = &mut ScriptedCluster::with_active_host();
    let [setter, first] = ["setter", "first"].map(|name| create_effects(name, &[], &["valve"]));
    cluster.nodes[0].environment.failing_replies = &["first"];
    set_effect_timers(
        cluster,
        setter,
        &[(200, &first), (500, &create_effects("later", &[key], &[]))],
    );
    cluster.run_for(700);
    assert!(!inspect_cell(cluster).timers[0].is_parked);
    set_effect_timers(cluster, create_effects("call", &[], &[event]), &[]);
    inspect_cell(cluster).timers[0].is_parked
}

#[test]
fn failed_start_is_parked_by_a_later_output_with_another_name() {
    assert!(is_parked_by_later_output("must_close", "close"));
}

#[test]
#[should_panic(expected = "known issue: the stop timer is parked")]
fn known_issue_failed_stop_is_parked_by_telemetry_after_a_later_timer() {
    let is_parked = is_parked_by_later_output("temperature", "telemetry");
    assert!(!is_parked, "known issue: the stop timer is parked");
}

fn measure_outage(cluster: &mut ScriptedCluster) {
    cluster.nodes.iter_mut().for_each(|node| node.environment.earlier_timeline_offset_ms = 90_000);
}

#[test]
fn measured_outage_does_not_shorten_a_period_that_began_after_it() {
    for failing_timers in [&[][..], &["p"]] {
        let cluster = &mut ScriptedCluster::with_active_host();
        set_timer(cluster, "p", TimerSchedule::Period { delay_ms: 20_000, period_ms: 20_000 });
        set_timer(cluster, "q", TimerSchedule::Period { delay_ms: 30_000, period_ms: 20_000 });
        restart_with_stale_timelines(cluster);
        set_failing_timers(cluster, failing_timers);
        cluster.run_for(22_000);
        set_failing_timers(cluster, &[]);
        assert_eq!(read_text_after(cluster, 3000), "p");
        measure_outage(cluster);
        assert_eq!(read_text_after(cluster, 2000), "p");
        assert_eq!(read_text_after(cluster, 12_500), "pq");
        assert_eq!(read_text_after(cluster, 3000), "pqp");
    }
}

#[test]
#[should_panic(expected = "known issue: the period has ended early")]
fn known_issue_measured_outage_shortens_a_period_beside_a_longer_one() {
    let cluster = &mut ScriptedCluster::with_active_host();
    set_timer(cluster, "p", TimerSchedule::Period { delay_ms: 20_000, period_ms: 20_000 });
    set_timer(cluster, "q", TimerSchedule::Period { delay_ms: 80_000, period_ms: 80_000 });
    restart_with_stale_timelines(cluster);
    assert_eq!(read_text_after(cluster, 25_000), "p");
    measure_outage(cluster);
    let text = read_text_after(cluster, 2000);
    assert_ne!(text, "pqp", "known issue: the period has ended early");
    assert_eq!(text, "pq");
}

#[test]
fn timers_within_the_size_limit_can_be_set_again() {
    let cluster = &mut ScriptedCluster::with_active_host();
    let schedule = TimerSchedule::Delay { delay_ms: HOUR_MS };
    let setting = Some(TimerSetting::new("append", vec![b'x'; 512].into(), schedule));
    let timers = (0..256).map(|index| (format!("t{index}"), setting.clone())).collect();
    let effects = Effects { timers, ..Effects::default() };
    cluster.execute_request(0, create_effects_call(CELL, &effects)).unwrap();
    cluster.call(0, "set_timer", encode(&("t0", &setting))).unwrap();
    let larger = setting.map(|setting| TimerSetting { payload: vec![b'x'; 513].into(), ..setting });
    assert_eq!(
        cluster.call(0, "set_timer", encode(&("t0", larger))),
        Err(ErrorCode::StateTooLarge)
    );
}

#[test]
fn backlog_of_delays_does_not_starve_a_repeating_timer() {
    let cluster = &mut ScriptedCluster::with_active_host();
    set_timer(cluster, "p", TimerSchedule::Period { delay_ms: 250, period_ms: 250 });
    set_cron(cluster, "c", "* * * * * *");
    let create_timer = |index: usize| {
        let setting = TimerSetting::new("defer", "".into(), TimerSchedule::Delay { delay_ms: 0 });
        (format!("slow-{index}"), Some(setting))
    };
    let effects = Effects { timers: (0..20).map(create_timer).collect(), ..Effects::default() };
    cluster.execute_request(0, create_effects_call(CELL, &effects)).unwrap();
    // Each run takes 100 ms and sets another timer, so the backlog stays at 2 s.
    for index in 20..140 {
        cluster.run_for(100);
        let TestNode { protocol, environment, .. } = &mut cluster.nodes[0];
        let effects = Effects { timers: vec![create_timer(index)], ..Effects::default() };
        let run_id = environment.deferred_run_ids.pop().expect("a timer is always due");
        protocol.handle_run_outcome(environment, run_id, RunOutcome::new(1, Ok(effects)));
    }
    let text = read_text_after(cluster, 100);
    assert!(text.matches('p').count() >= 4 && text.matches('c').count() >= 3, "{text}");
}

#[test]
#[should_panic(expected = "known issue: the stop timer is parked")]
fn known_issue_failed_stop_is_parked_by_a_timer_that_writes_the_same_key() {
    let cluster = &mut ScriptedCluster::with_active_host();
    let (dose, stop) =
        (create_effects("dose", &["all"], &["pump"]), create_effects("first", &["all"], &["pump"]));
    let is_parked = is_parked_after(cluster, dose, stop, create_effects("report", &["all"], &[]));
    assert!(!is_parked, "known issue: the stop timer is parked");
}

fn start_dose(cluster: &mut ScriptedCluster) {
    let timers = [
        (1000, &create_effects("report", &[], &[])),
        (1500, &create_effects("off", &[], &["pump"])),
    ];
    set_effect_timers(cluster, create_effects("on", &[], &["pump"]), &timers);
    cluster.run_for(100);
}

fn read_pump_value(cluster: &mut ScriptedCluster) -> bytes::Bytes {
    read_batch(cluster, EventPosition::Now).current_values.unwrap().remove(0).payload
}

#[test]
fn timers_that_became_due_in_an_outage_run_before_a_read_of_the_current_values() {
    let cluster = &mut ScriptedCluster::with_active_host();
    start_dose(cluster);
    cluster.nodes.iter_mut().for_each(|node| node.is_running = false);
    cluster.run_for(5000);
    (0..NODE_COUNT).for_each(|index| cluster.restart_node(index));
    assert_eq!(read_pump_value(cluster), "off");
}

#[test]
#[should_panic(expected = "known issue: the value without an expiry is still current")]
fn known_issue_on_without_an_expiry_is_current_after_an_outage_of_unknown_length() {
    let cluster = &mut ScriptedCluster::with_active_host();
    start_dose(cluster);
    restart_with_stale_timelines(cluster);
    assert!(matches!(&*read_pump_value(cluster), b"on" | b"off"));
    assert_eq!(
        read_pump_value(cluster),
        "off",
        "known issue: the value without an expiry is still current"
    );
}

#[test]
fn slow_retries_do_not_starve_a_timer() {
    let cluster = &mut ScriptedCluster::with_active_host();
    let setting = TimerSetting::new("defer", "".into(), TimerSchedule::Delay { delay_ms: 0 });
    let setting = Some(TimerSetting { retries_always: true, ..setting });
    let mut timers: Vec<_> =
        (0..70).map(|index| (format!("slow-{index}"), setting.clone())).collect();
    let stop = TimerSetting::new("append", "x".into(), TimerSchedule::Delay { delay_ms: 80_000 });
    timers.push(("stop".into(), Some(stop)));
    cluster
        .execute_request(0, create_effects_call(CELL, &Effects { timers, ..Effects::default() }))
        .unwrap();
    // Each run fails after one second.
    for _ in 0..80 + 2 * 70 {
        cluster.advance_swarm_time(std::time::Duration::from_secs(1));
        let TestNode { protocol, environment, .. } = &mut cluster.nodes[0];
        let outcome = RunOutcome::new(1, Err(ErrorCode::HandlerTrapped.with_message("CPU limit")));
        let run_id = environment.deferred_run_ids.pop().expect("a timer is always due");
        protocol.handle_run_outcome(environment, run_id, outcome);
        cluster.run_for(5);
    }
    assert_eq!(read_text_after(cluster, 100), "x");
}
