//! Which events a new subscriber receives as current values.

use cellswarm_types::mutation::set_active_mutation;
use cellswarm_types::*;

use crate::cluster::*;
use crate::subscriber::*;

fn emit(cluster: &mut ScriptedCluster, event: EmittedEvent) -> CellResult {
    cluster.execute_request(0, create_emit_call(CELL, [event]))
}

fn list_texts(events: &[Event]) -> Vec<String> {
    events.iter().map(|event| String::from_utf8_lossy(&event.payload).into_owned()).collect()
}

fn read_current_values(cluster: &mut ScriptedCluster) -> Vec<String> {
    list_texts(&read_batch(cluster, EventPosition::Now).current_values.unwrap())
}

fn read_history(cluster: &mut ScriptedCluster) -> Vec<String> {
    list_texts(&read_batch(cluster, EventPosition::After(FencingToken::default())).events)
}

fn create_expiring_event(lifetime_ms: u64) -> EmittedEvent {
    EmittedEvent { expires_in_ms: Some(lifetime_ms), ..create_event("pump", "on") }
}

/// Emits "on" without an expiry, and sets a timer that calls `method`.
fn start_dose(cluster: &mut ScriptedCluster, method: &str, schedule: TimerSchedule) {
    let effects = Effects {
        events: vec![create_event("pump", "on")],
        timers: vec![("stop".to_owned(), Some(TimerSetting::new(method, "".into(), schedule)))],
        ..Effects::default()
    };
    cluster.execute_request(0, create_effects_call(CELL, &effects)).unwrap();
}

fn import_value(cluster: &mut ScriptedCluster, value: bytes::Bytes) {
    let settings = Box::new(ImportSettings { generation: 1, ..ImportSettings::default() });
    let request = create_request(CELL, Operation::Import { value, settings });
    cluster.execute_request(0, request).unwrap();
}

fn export_value(cluster: &mut ScriptedCluster) -> bytes::Bytes {
    cluster.execute_request(0, create_request(CELL, Operation::Export { backup: 1 })).unwrap().body
}

fn restart_after_unknown_outage(cluster: &mut ScriptedCluster) {
    for index in 0..NODE_COUNT {
        cluster.nodes[index].environment.unknown_outage_count += 1;
        cluster.restart_node(index);
    }
}

#[test]
fn one_shot_event_supersedes_the_retained_one() {
    let mut cluster = ScriptedCluster::new();
    emit(&mut cluster, create_event("pump", "on")).unwrap();
    emit(&mut cluster, create_event("light", "dim")).unwrap();
    emit(&mut cluster, EmittedEvent { is_retained: false, ..create_event("pump", "pulse") })
        .unwrap();
    assert_eq!(read_current_values(&mut cluster), ["dim"]);
    assert_eq!(read_history(&mut cluster), ["on", "dim", "pulse"]);
}

#[test]
fn expiry_brings_nothing_back() {
    let mut cluster = ScriptedCluster::new();
    emit(&mut cluster, create_event("pump", "earlier")).unwrap();
    emit(&mut cluster, create_expiring_event(1000)).unwrap();
    assert_eq!(read_current_values(&mut cluster), ["on"]);
    cluster.run_for(1000);
    assert!(read_current_values(&mut cluster).is_empty());
    assert_eq!(read_history(&mut cluster), ["earlier"]);
}

#[test]
fn unknown_outage_or_restore_ends_only_the_commands_that_have_a_limit() {
    let commands: [fn(&mut ScriptedCluster); 3] = [
        |cluster| drop(emit(cluster, create_expiring_event(60_000))),
        |cluster| start_dose(cluster, "append", TimerSchedule::Delay { delay_ms: 60_000 }),
        |cluster| start_dose(cluster, "append", TimerSchedule::At { unix_ms: 60_000 }),
    ];
    let outages: [fn(&mut ScriptedCluster); 2] = [restart_after_unknown_outage, |cluster| {
        let value = export_value(cluster);
        *cluster = ScriptedCluster::new();
        import_value(cluster, value);
    }];
    for (send_command, cause_outage) in
        commands.iter().flat_map(|command| outages.map(|outage| (command, outage)))
    {
        let mut cluster = ScriptedCluster::new();
        emit(&mut cluster, create_event("light", "dim")).unwrap();
        send_command(&mut cluster);
        assert_eq!(read_current_values(&mut cluster), ["dim", "on"]);
        cause_outage(&mut cluster);
        for _ in 0..2 {
            assert_eq!(read_current_values(&mut cluster), ["dim"]);
            cluster.run_for(5000);
        }
    }
}

#[test]
fn event_is_withheld_while_its_one_shot_timer_is_overdue() {
    let mut cluster = ScriptedCluster::new();
    start_dose(&mut cluster, "fail", TimerSchedule::Delay { delay_ms: 1000 });
    assert_eq!(read_current_values(&mut cluster), ["on"]);
    cluster.run_for(1500);
    assert!(!read_current_values(&mut cluster).contains(&"on".to_owned()));

    start_dose(&mut cluster, "fail", TimerSchedule::Period { delay_ms: 1000, period_ms: 1000 });
    cluster.run_for(1500);
    assert!(read_current_values(&mut cluster).contains(&"on".to_owned()));
}

/// Checks that "on" is withheld for a minute, and arrives within a second of `release_value`.
fn check_release(
    mut cluster: ScriptedCluster,
    cells: &str,
    release_value: fn(&mut ScriptedCluster),
) {
    let list_released = |subscriber: &TestSubscriber| -> Vec<String> {
        let values = subscriber.updates.iter().filter_map(|update| match update {
            UpdateKind::CurrentValues(batch) => batch.current_values.as_deref(),
            _ => None,
        });
        values.flat_map(list_texts).collect()
    };
    restart_after_unknown_outage(&mut cluster);
    assert!(read_current_values(&mut cluster).is_empty());
    let interest = Interest { includes_current_values: true, ..create_interest(cells) };
    let mut subscriber = TestSubscriber::subscribe(&mut cluster, 8, 0, interest);
    subscriber.read_for(&mut cluster, 60_000);
    assert_eq!(
        subscriber.list_batches().map(|batch| batch.withheld_values.len()).collect::<Vec<_>>(),
        [1]
    );
    assert!(list_released(&subscriber).is_empty());

    release_value(&mut cluster);
    subscriber.read_for(&mut cluster, 1000);
    assert_eq!(list_released(&subscriber), ["on"], "{cells}");
}

#[test]
fn subscriber_is_told_when_an_outage_proves_short() {
    for cells in [CELL, "test/*"] {
        let mut cluster = ScriptedCluster::new();
        emit(&mut cluster, create_expiring_event(600_000)).unwrap();
        check_release(cluster, cells, |cluster| {
            cluster.nodes.iter_mut().for_each(|node| node.environment.unknown_outage_count = 0);
        });
    }
}

#[test]
fn subscriber_is_told_when_a_withholding_timer_ends() {
    for cells in [CELL, "test/*"] {
        let mut cluster = ScriptedCluster::new();
        start_dose(&mut cluster, "append", TimerSchedule::Delay { delay_ms: 600_000 });
        check_release(cluster, cells, |cluster| {
            let effects = Effects { timers: vec![("stop".to_owned(), None)], ..Effects::default() };
            cluster.execute_request(0, create_effects_call(CELL, &effects)).unwrap();
        });
    }
}

#[test]
fn restore_replays_no_history_to_a_waiting_subscriber() {
    let mut source = ScriptedCluster::new();
    emit(&mut source, create_event("light", "dim")).unwrap();
    start_dose(&mut source, "append", TimerSchedule::Delay { delay_ms: 60_000 });
    for cells in [CELL, "test/*"] {
        let mut cluster = ScriptedCluster::new();
        let interest = Interest { includes_current_values: true, ..create_interest(cells) };
        let mut subscriber = TestSubscriber::subscribe(&mut cluster, 8, 0, interest);
        import_value(&mut cluster, export_value(&mut source));
        subscriber.read_for(&mut cluster, 2000);
        assert_eq!(subscriber.list_payloads(), ["gap"], "{cells}");
        let current_values = &subscriber.list_batches().last().unwrap().current_values;
        assert_eq!(list_texts(current_values.as_ref().unwrap()), ["dim"], "{cells}");
    }
}

#[test]
fn run_fails_instead_of_evicting_a_retained_event() {
    let mut cluster = ScriptedCluster::new();
    emit(&mut cluster, create_expiring_event(5000)).unwrap();
    let events = (1..256).map(|index| create_event(&format!("valve-{index}"), "closed"));
    cluster.execute_request(0, create_emit_call(CELL, events)).unwrap();
    let extra_event = create_event("extra", "new");
    assert_eq!(get_text(emit(&mut cluster, extra_event.clone())), Err(ErrorCode::StateTooLarge));
    emit(&mut cluster, EmittedEvent { is_retained: false, ..extra_event.clone() }).unwrap();
    emit(&mut cluster, create_event("valve-1", "a longer command")).unwrap();
    assert_eq!(read_current_values(&mut cluster)[0], "on");

    cluster.run_for(5000);
    emit(&mut cluster, extra_event).unwrap();
    assert_eq!(read_current_values(&mut cluster).len(), 256);
}

#[test]
fn events_of_disk_format_2_stay_readable() {
    // Version 3, index 0, time 100, name "pump", payload "off".
    let entry = bytes::Bytes::from_static(b"\x03\x00\x64\x04pump\x03off");
    let mut value = Value::default();
    value[Section::Events].set(&[0, 0, 0, 0, 0, 0, 0, 3, 0, 0], Some(entry.clone()));
    value[Section::LatestEvents].set(b"pump", Some(entry));
    let mut cluster = ScriptedCluster::new();
    import_value(&mut cluster, value.encode());
    emit(&mut cluster, create_event("light", "dim")).unwrap();
    assert_eq!(read_history(&mut cluster), ["off", "dim"]);
    let expected =
        Event::new(FencingToken { version: 3, index: 0 }, 100, "pump".into(), "off".into());
    assert_eq!(read_batch(&mut cluster, EventPosition::Now).current_values.unwrap()[0], expected);
}

#[test]
fn scenarios_catch_mutations() {
    let outage_scenario = unknown_outage_or_restore_ends_only_the_commands_that_have_a_limit;
    let cases: [(&str, fn()); 9] = [
        ("poll_withheld_value_slowly", subscriber_is_told_when_a_withholding_timer_ends),
        ("forget_withheld_value", subscriber_is_told_when_an_outage_proves_short),
        ("retain_one_shot_event", one_shot_event_supersedes_the_retained_one),
        ("keep_superseded_event", one_shot_event_supersedes_the_retained_one),
        ("expire_by_lower_bound", outage_scenario),
        ("expiry_survives_restore", outage_scenario),
        ("replay_despite_late_timer", outage_scenario),
        ("replay_despite_late_timer", event_is_withheld_while_its_one_shot_timer_is_overdue),
        ("retain_without_limit", run_fails_instead_of_evicting_a_retained_event),
    ];
    for (mutation, scenario) in cases {
        set_active_mutation(Some(mutation));
        assert!(std::panic::catch_unwind(scenario).is_err(), "{mutation} was not caught");
    }
}
