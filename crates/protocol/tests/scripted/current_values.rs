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
fn subscriber_learns_of_a_value_that_a_deletion_has_ended() {
    for (cells, is_push_lost) in [(CELL, false), (CELL, true), ("test/*", false), ("test/*", true)]
    {
        let mut cluster = ScriptedCluster::with_active_host();
        emit(&mut cluster, create_event("light", "on")).unwrap();
        let interest = Interest { includes_current_values: true, ..create_interest(cells) };
        let mut subscriber = TestSubscriber::subscribe(&mut cluster, 8, 0, interest);
        subscriber.read_for(&mut cluster, 1000);
        let token = read_batch(&mut cluster, EventPosition::Now).current_values.unwrap()[0].token;
        if is_push_lost {
            cluster.isolate_nodes(&[8]);
        }
        let deletion = create_request(CELL, Operation::Delete { is_forced: false });
        cluster.execute_request(0, deletion).unwrap();
        if is_push_lost {
            cluster.restart_node(0);
            cluster.isolate_nodes(&[]);
        }
        subscriber.read_for(&mut cluster, if is_push_lost { 20_000 } else { 100 });
        let ended_value = subscriber.list_batches().find_map(|batch| batch.ended_values.first());
        assert_eq!(
            ended_value,
            Some(&EndedValue { name: "light".into(), token }),
            "{cells} {is_push_lost}"
        );
        assert!(subscriber.list_batches().all(|batch| batch.gap.is_none()));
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

fn create_dose_event(lifetime_ms: u64) -> EmittedEvent {
    EmittedEvent { fallback: Some("off".into()), ..create_expiring_event(lifetime_ms) }
}

fn create_command(name: &str, payload: impl ToString) -> EmittedEvent {
    EmittedEvent { is_retained: false, ..create_event(name, payload) }
}

#[test]
fn fallback_becomes_current_with_the_next_token() {
    let mut cluster = ScriptedCluster::new();
    let events = [create_dose_event(1000), create_event("light", "dim")];
    cluster.execute_request(0, create_emit_call(CELL, events)).unwrap();
    let before = read_batch(&mut cluster, EventPosition::Now).current_values.unwrap();
    assert_eq!(list_texts(&before), ["on", "dim"]);
    cluster.run_for(1000);
    let after = read_batch(&mut cluster, EventPosition::After(before[0].token));
    assert_eq!(list_texts(&after.events), ["off", "dim"]);
    assert_eq!(Some(&after.events), after.current_values.as_ref());
    let fallback = &after.events[0];
    assert!(fallback.is_fallback && fallback.is_retained && fallback.expiry.is_none());
    assert_eq!([&before[0], fallback, &before[1]].map(|event| event.token.index), [0, 1, 2]);
    assert_eq!(read_history(&mut cluster), ["off", "dim"]);
}

#[test]
fn newer_event_discards_the_fallback() {
    let mut cluster = ScriptedCluster::new();
    emit(&mut cluster, create_dose_event(1000)).unwrap();
    emit(&mut cluster, create_event("pump", "manual")).unwrap();
    cluster.run_for(1000);
    assert_eq!(read_current_values(&mut cluster), ["manual"]);
    assert_eq!(read_history(&mut cluster), ["manual"]);
}

#[test]
fn unknown_outage_restore_and_recovery_end_only_the_events_that_expire() {
    let outages: [fn(&mut ScriptedCluster); 3] = [
        restart_after_unknown_outage,
        |cluster| {
            let value = export_value(cluster);
            *cluster = ScriptedCluster::new();
            import_value(cluster, value);
        },
        |cluster| {
            let request = create_request(CELL, Operation::RaiseGeneration { generation: 1 });
            cluster.execute_request(0, request).unwrap();
        },
    ];
    for cause_outage in outages {
        let mut cluster = ScriptedCluster::new();
        emit(&mut cluster, create_event("light", "dim")).unwrap();
        emit(&mut cluster, create_dose_event(60_000)).unwrap();
        emit(&mut cluster, EmittedEvent { name: "fan".into(), ..create_expiring_event(60_000) })
            .unwrap();
        assert_eq!(read_current_values(&mut cluster), ["dim", "on", "on"]);
        cause_outage(&mut cluster);
        assert_eq!(read_current_values(&mut cluster), ["dim", "off"]);

        // The outage proves short.
        cluster.nodes.iter_mut().for_each(|node| node.environment.unknown_outage_count = 0);
        assert_eq!(read_current_values(&mut cluster), ["dim", "off"]);
        assert_eq!(read_history(&mut cluster), ["dim", "off"]);
    }
}

#[test]
fn timer_has_no_effect_on_the_current_value() {
    for (method, delay_ms) in [("fail", 0), ("append", 60_000)] {
        let mut cluster = ScriptedCluster::new();
        let setting = TimerSetting::new(method, "".into(), TimerSchedule::Delay { delay_ms });
        let effects = Effects {
            events: vec![create_event("pump", "off")],
            timers: vec![("cycle".to_owned(), Some(setting))],
            ..Effects::default()
        };
        cluster.execute_request(0, create_effects_call(CELL, &effects)).unwrap();
        cluster.run_for(100);
        restart_after_unknown_outage(&mut cluster);
        assert_eq!(read_current_values(&mut cluster)[0], "off");
    }
}

#[test]
fn deletion_pushes_the_fallbacks_and_keeps_them_for_later_subscribers() {
    for cells in [CELL, "test/*"] {
        let mut cluster = ScriptedCluster::new();
        emit(&mut cluster, create_event("fan", "fast")).unwrap();
        emit(&mut cluster, create_dose_event(600_000)).unwrap();
        let light = EmittedEvent { fallback: Some("dark".into()), ..create_event("light", "dim") };
        emit(&mut cluster, light).unwrap();
        let mut subscriber = TestSubscriber::subscribe(&mut cluster, 8, 0, create_interest(cells));
        let deletion = create_request(CELL, Operation::Delete { is_forced: false });
        cluster.execute_request(0, deletion.clone()).unwrap();
        subscriber.read_for(&mut cluster, 100);
        assert_eq!(subscriber.list_payloads(), ["off", "dark"], "{cells}");

        send_command(&mut cluster, 8, SubscriptionCommand::Unsubscribe(subscriber.id));
        cluster.execute_request(0, deletion).unwrap();
        cluster.run_for(20_000);
        assert!(cluster.get_record(2).unwrap().0.status.is_deleted());
        restart_after_unknown_outage(&mut cluster);
        let interest = Interest { includes_current_values: true, ..create_interest(cells) };
        let mut subscriber = TestSubscriber::subscribe(&mut cluster, 8, 0, interest);
        subscriber.read_for(&mut cluster, 5000);
        let current_values = &subscriber.list_batches().next().unwrap().current_values;
        assert_eq!(list_texts(current_values.as_ref().unwrap()), ["off", "dark"], "{cells}");
    }
}

#[test]
fn retained_event_stays_known_after_it_has_ended_and_is_evicted() {
    for is_expiring in [false, true] {
        let mut cluster = ScriptedCluster::new();
        emit(&mut cluster, create_command("pump", "500 ml")).unwrap();
        let stop = EmittedEvent {
            expires_in_ms: is_expiring.then_some(1),
            ..create_event("pump", "stop")
        };
        let version = emit(&mut cluster, stop).unwrap().version;
        if !is_expiring {
            emit(&mut cluster, create_command("pump", "5 ml")).unwrap();
        }
        let readings = (0..256).map(|index| create_event("reading", index));
        cluster.execute_request(0, create_emit_call(CELL, readings)).unwrap();
        let batch = read_batch(&mut cluster, EventPosition::After(FencingToken::default()));
        assert_eq!(batch.events[0].payload, "500 ml");
        let expected =
            EndedValue { name: "pump".into(), token: FencingToken { version, index: 0 } };
        assert_eq!(batch.ended_values, [expected]);
    }
}

#[test]
fn command_is_not_evicted_by_events_of_other_names() {
    for payload_bytes in [1, 1000] {
        let mut cluster = ScriptedCluster::new();
        let commands = (0..100).map(|index| create_command("valve", index));
        cluster.execute_request(0, create_emit_call(CELL, commands)).unwrap();
        for run_index in 0..20 {
            let (name, payload) = (format!("other-{}", run_index % 5), "x".repeat(payload_bytes));
            let event =
                EmittedEvent { is_retained: run_index % 5 == 0, ..create_event(&name, payload) };
            cluster.execute_request(0, create_emit_call(CELL, vec![event; 100])).unwrap();
        }
        let batch = read_batch(&mut cluster, EventPosition::After(FencingToken::default()));
        assert_eq!(batch.events.iter().filter(|event| event.name == "valve").count(), 100);
        assert!(batch.gap.is_some());
        let stored = &cluster.get_record(0).unwrap().1[Section::Events];
        assert!(stored.len() <= 768 && stored.byte_count() <= 192 << 10);
    }
}

#[test]
fn event_times_do_not_decrease_on_a_host_that_lags() {
    let mut cluster = ScriptedCluster::new();
    cluster.nodes[0].environment.swarm_time_offset = 60_000;
    emit(&mut cluster, create_command("valve", 1)).unwrap();
    cluster.nodes[0].is_running = false;
    cluster.execute_request(7, create_emit_call(CELL, [create_command("valve", 2)])).unwrap();
    let events = read_batch(&mut cluster, EventPosition::Since(0)).events;
    assert!(events[0].swarm_time <= events[1].swarm_time);
}

#[test]
fn restore_replays_no_history_to_a_waiting_subscriber() {
    let mut source = ScriptedCluster::new();
    emit(&mut source, create_event("light", "dim")).unwrap();
    emit(&mut source, create_expiring_event(60_000)).unwrap();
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
    let history = read_batch(&mut cluster, EventPosition::After(FencingToken::default())).events;
    assert_eq!(history[0], expected);
    let token = FencingToken { version: get_generation_start(1), index: 0 };
    let expected = Event { token, ..expected };
    assert_eq!(read_batch(&mut cluster, EventPosition::Now).current_values.unwrap()[0], expected);
}

#[test]
fn scenarios_catch_mutations() {
    let outage_scenario = unknown_outage_restore_and_recovery_end_only_the_events_that_expire;
    let cases: [(&str, fn()); 8] = [
        ("skip_fallback", fallback_becomes_current_with_the_next_token),
        ("store_events_in_one_share", command_is_not_evicted_by_events_of_other_names),
        ("event_time_decreases", event_times_do_not_decrease_on_a_host_that_lags),
        ("retain_one_shot_event", one_shot_event_supersedes_the_retained_one),
        ("keep_superseded_event", one_shot_event_supersedes_the_retained_one),
        ("expire_by_lower_bound", outage_scenario),
        ("expiry_survives_restore", outage_scenario),
        ("retain_without_limit", run_fails_instead_of_evicting_a_retained_event),
    ];
    for (mutation, scenario) in cases {
        set_active_mutation(Some(mutation));
        assert!(std::panic::catch_unwind(scenario).is_err(), "{mutation} was not caught");
    }
}

/// Restores the value "off" in disk format 3, with a timer of the same run, and returns the cluster.
fn restore_format_3_value(
    delay_ms: u64,
    failing_payloads: &'static [&'static str],
) -> ScriptedCluster {
    let mut clusters = [(); 2].map(|()| ScriptedCluster::new());
    clusters
        .iter_mut()
        .for_each(|cluster| cluster.nodes[0].environment.failing_payloads = failing_payloads);
    let [mut source, mut cluster] = clusters;
    let setting = TimerSetting::new("append", "cycle".into(), TimerSchedule::Delay { delay_ms });
    let effects =
        Effects { timers: vec![("cycle".to_owned(), Some(setting))], ..Effects::default() };
    let version = source.execute_request(0, create_effects_call(CELL, &effects)).unwrap().version;
    let mut value = Value::decode(&export_value(&mut source)).unwrap();
    let (token, instant) = (FencingToken { version, index: 0 }, ClockInstant::from_elapsed_ms(0));
    let event = (token, 1u64, "pump", "off", 1u64, true, None::<Expiry>, None::<ClockInstant>);
    value[Section::LatestEvents].set(b"pump", Some(codec::encode(&(event, instant)).into()));
    import_value(&mut cluster, value.encode());
    cluster.execute_request(0, create_request(CELL, Operation::Resume)).unwrap();
    cluster
}

#[test]
fn value_of_disk_format_3_with_a_pending_timer_survives_an_outage_of_unknown_length() {
    let cluster = &mut restore_format_3_value(60_000, &[]);
    restart_after_unknown_outage(cluster);
    assert_eq!(read_current_values(cluster), ["off"]);
}

#[test]
fn inspection_shows_a_restored_value_with_the_token_that_subscribers_get() {
    let cluster = &mut restore_format_3_value(60_000, &[]);
    let response = cluster.execute_request(0, create_request(CELL, Operation::Inspect)).unwrap();
    let token = response.decode_body::<CellDescription>().unwrap().current_values[0].1.token;
    assert_eq!(get_generation(token.version), 1);
    assert_eq!(read_batch(cluster, EventPosition::Now).current_values.unwrap()[0].token, token);
}

#[test]
fn withheld_value_of_disk_format_3_returns_when_its_timer_succeeds() {
    let cluster = &mut restore_format_3_value(0, &["cycle"]);
    assert!(!read_current_values(cluster).contains(&"off".to_owned()));
    let mut subscriber = TestSubscriber::subscribe(cluster, 8, 0, create_interest(CELL));
    cluster.nodes[0].environment.failing_payloads = &[];
    subscriber.read_for(cluster, 4000);
    assert_eq!(subscriber.list_payloads(), ["off"]);
    assert_eq!(read_current_values(cluster).last().unwrap(), "off");
}

#[test]
fn read_reports_the_token_of_an_evicted_cancellation() {
    let mut cluster = ScriptedCluster::new();
    let version = emit(&mut cluster, create_event("pump", "stop")).unwrap().version;
    emit(&mut cluster, create_command("pump", "5 ml")).unwrap();
    for run_index in 0..4 {
        assert_eq!(
            read_batch(&mut cluster, EventPosition::Now).cancellation_watermark,
            FencingToken::default()
        );
        let names = (0..128).map(|index| format!("job-{run_index}-{index}"));
        let events = names.flat_map(|name| [create_event(&name, 1), create_command(&name, 0)]);
        cluster.execute_request(0, create_emit_call(CELL, events)).unwrap();
    }
    let batch = read_batch(&mut cluster, EventPosition::Now);
    assert!(batch.ended_values.iter().all(|value| value.name != "pump"));
    assert_eq!(batch.cancellation_watermark, FencingToken { version, index: 0 });
}

/// A board of the company has 5.6 KiB of cache for each of its cells, and only the state is paged.
#[test]
#[should_panic(expected = "known issue: expired events stay in the host's memory")]
fn known_issue_expired_events_fill_the_cache() {
    let mut cluster = ScriptedCluster::new();
    for _ in 0..256 {
        let event = create_event("relay", r#"{"on":true,"count":1000,"time_ms":3600000}"#);
        emit(&mut cluster, EmittedEvent { expires_in_ms: Some(10), ..event }).unwrap();
        cluster.run_for(20);
    }
    let byte_count = cluster.nodes[0].protocol.get_statistics().resident_value_bytes;
    assert!(
        byte_count < 5600,
        "known issue: expired events stay in the host's memory: {byte_count} bytes"
    );
}
