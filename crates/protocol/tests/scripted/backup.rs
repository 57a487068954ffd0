//! The snapshots of one backup are consistent across sends, and an import overwrites nothing.

use bytes::Bytes;
use cellswarm_types::*;
use xxhash_rust::xxh3::{xxh3_64, xxh3_64_with_seed};

use crate::cluster::*;
use crate::sends::*;
use crate::subscriber::*;

const BACKUP: BackupNumber = 1000;
/// The stored form of `MetadataKey::Deployment`.
const DEPLOYMENT_KEY: u8 = 0;

fn export_cell(cluster: &mut ScriptedCluster, cell: &str) -> Bytes {
    let request = create_request(cell, Operation::Export { backup: BACKUP });
    cluster.execute_request(if cell == SINK { 5 } else { 1 }, request).unwrap().body
}

fn import_cell(
    cluster: &mut ScriptedCluster,
    cell: &str,
    value: Bytes,
) -> Result<String, ErrorCode> {
    let settings = Box::new(ImportSettings { generation: 1, ..ImportSettings::default() });
    get_text(
        cluster.execute_request(1, create_request(cell, Operation::Import { value, settings })),
    )
}

#[test]
fn sender_entry_of_disk_format_3_keeps_its_replies_through_a_message_and_a_restore() {
    let send_message = |cluster: &mut ScriptedCluster, sequence| {
        let message_id = Some(MessageId::new(SenderId(1000), sequence));
        get_text(
            cluster.execute_request(1, Request { message_id, ..create_call(CELL, "append", "") }),
        )
    };
    let payload_hash = (xxh3_64_with_seed(b"", xxh3_64(b"append")) as u32).to_le_bytes();
    let replies = Vec::from_iter((0..90u64).map(|sequence| {
        (sequence, sequence + 1, payload_hash, None::<ErrorCode>, sequence.to_string())
    }));
    let (ranges, low_watermark, activity) =
        (Vec::<(u64, u64)>::new(), None::<u64>, ([90u16, 0], 1u64));
    let entry = codec::encode(&(false, 0u64, ranges, low_watermark, 90u64, replies, activity));
    let mut value = Value::default();
    value[Section::Senders].set(&1000u64.to_le_bytes(), Some(entry.into()));

    let cluster = &mut ScriptedCluster::new();
    import_cell(cluster, CELL, value.encode()).unwrap();
    send_message(cluster, 90).unwrap();
    let restored = &mut ScriptedCluster::new();
    import_cell(restored, CELL, export_cell(cluster, CELL)).unwrap();
    for sequence in 0..90 {
        let expected =
            if sequence < 59 { Err(ErrorCode::AlreadyApplied) } else { Ok(sequence.to_string()) };
        assert_eq!(send_message(restored, sequence), expected);
    }
}

/// Restores [`CELL`] and [`SINK`] into a new cluster, and returns the final text of the latter.
fn restore_cells(source_value: Bytes, sink_value: Bytes) -> String {
    let cluster = &mut ScriptedCluster::new();
    import_cell(cluster, CELL, source_value).unwrap();
    import_cell(cluster, SINK, sink_value).unwrap();
    cluster.execute_request(1, create_request(CELL, Operation::Resume)).unwrap();
    commit_sends(cluster, &[create_send("append", ".")]);
    cluster.run_for(8000);
    read_text(cluster, SINK)
}

#[test]
fn restored_delay_elapses_only_after_the_resumption() {
    let source = &mut ScriptedCluster::with_active_host();
    let setting = TimerSetting::new("append", "!".into(), TimerSchedule::Delay { delay_ms: 5000 });
    let effects = Effects { timers: vec![("start".into(), Some(setting))], ..Effects::default() };
    source.execute_request(0, create_effects_call(CELL, &effects)).unwrap();
    let cluster = &mut ScriptedCluster::new();
    import_cell(cluster, CELL, export_cell(source, CELL)).unwrap();
    cluster.run_for(20_000);
    for expected_count in [0, 1] {
        cluster.execute_request(1, create_request(CELL, Operation::Resume)).unwrap();
        cluster.run_for(3000);
        assert_eq!(read_text(cluster, CELL).matches('!').count(), expected_count);
    }
}

#[test]
fn delay_does_not_elapse_between_the_snapshot_and_its_export() {
    // The timer is still pending after the first duration, and has fired after the second.
    for duration_ms in [3000, 20_000] {
        let source = &mut create_cluster();
        let schedule = TimerSchedule::Delay { delay_ms: 5000 };
        let setting = TimerSetting::new("append", "!".into(), schedule);
        let effects =
            Effects { timers: vec![("start".into(), Some(setting))], ..Effects::default() };
        export_cell(source, SINK);
        source.execute_request(0, create_effects_call(CELL, &effects)).unwrap();
        deliver_send(source);
        source.run_for(duration_ms);
        let cluster = &mut ScriptedCluster::new();
        import_cell(cluster, CELL, export_cell(source, CELL)).unwrap();
        cluster.execute_request(1, create_request(CELL, Operation::Resume)).unwrap();
        for expected_count in [0, 1] {
            cluster.run_for(3000);
            assert_eq!(read_text(cluster, CELL).matches('!').count(), expected_count);
        }
    }
}

fn deliver_send(cluster: &mut ScriptedCluster) {
    commit_sends(cluster, &[create_send("append", "x")]);
    cluster.run_for(1000);
}

#[test]
fn send_after_the_snapshot_of_its_source_is_not_in_the_backup() {
    assert_only_mutation_fails("send_omits_backup_number", || {
        let cluster = &mut create_cluster();
        deliver_send(cluster);
        let source_value = export_cell(cluster, CELL);
        deliver_send(cluster);
        assert_eq!(restore_cells(source_value, export_cell(cluster, SINK)), "x.");
        assert_eq!(read_text(cluster, SINK), "xx");
    });
}

#[test]
fn send_after_the_snapshot_of_its_destination_stays_pending_through_a_failover() {
    assert_only_mutation_fails("receipt_omits_backup_number", || {
        let cluster = &mut create_cluster();
        let sink_value = export_cell(cluster, SINK);
        deliver_send(cluster);
        cluster.nodes[0].is_running = false;
        assert_eq!(restore_cells(export_cell(cluster, CELL), sink_value), "x.");
    });
}

#[test]
fn eviction_after_the_snapshot_of_the_source_is_not_in_the_backup() {
    assert_only_mutation_fails("progress_omits_backup_number", || {
        let cluster = &mut create_cluster();
        drop_receipts(cluster);
        deliver_send(cluster);
        let source_value = export_cell(cluster, CELL);
        heal_network(cluster);
        assert_eq!(restore_cells(source_value, export_cell(cluster, SINK)), "x.");
    });
}

#[test]
fn snapshot_is_constant_until_its_release_frees_it() {
    let cluster = &mut ScriptedCluster::with_active_host();
    cluster.call(0, "append_quietly", "x".repeat(10_000)).unwrap();
    let value = export_cell(cluster, CELL);
    cluster.call(0, "append_quietly", "b").unwrap();
    assert_eq!(export_cell(cluster, CELL), value);
    let results =
        [Operation::ReleaseSnapshot { backup: BACKUP }, Operation::Export { backup: BACKUP }]
            .map(|operation| get_text(cluster.execute_request(0, create_request(CELL, operation))));
    assert_eq!(results, [Ok(String::new()), Err(ErrorCode::Conflict)]);
    assert!(cluster.get_record(0).unwrap().1[Section::Metadata].byte_count() < 100);
}

#[test]
fn cell_that_is_created_during_a_backup_has_an_empty_snapshot() {
    let cluster = &mut ScriptedCluster::with_active_host();
    export_cell(cluster, CELL);
    cluster.execute_request(0, create_call(OTHER_CELL, "append", "b")).unwrap();
    assert_eq!(export_cell(cluster, OTHER_CELL), Value::default().encode());
}

#[test]
fn import_never_overwrites_an_acknowledged_write() {
    assert_only_mutation_fails("import_overwrites_cell", || {
        let value = export_cell(&mut ScriptedCluster::with_active_host(), CELL);
        let cluster = &mut ScriptedCluster::new();
        cluster.call(0, "append", "b").unwrap();
        assert_eq!(import_cell(cluster, CELL, value.clone()), Err(ErrorCode::Conflict));
        assert_eq!(read_text(cluster, CELL), "b");

        import_cell(cluster, OTHER_CELL, value.clone()).unwrap();
        cluster.execute_request(0, create_call(OTHER_CELL, "append", "c")).unwrap();
        import_cell(cluster, OTHER_CELL, value).unwrap();
        assert_eq!(read_text(cluster, OTHER_CELL), "ac");
    });
}

#[test]
fn send_to_a_suspended_cell_starts_the_timers_that_it_sets() {
    let create_timer = |name: &'static str, delay_ms| {
        let setting = TimerSetting::new("append", name.into(), TimerSchedule::Delay { delay_ms });
        Bytes::from(codec::encode(&(name, Some(setting))))
    };
    let source = &mut create_cluster();
    let watchdog = create_call(SINK, "set_timer", create_timer("watchdog", 3_600_000));
    source.execute_request(5, watchdog).unwrap();
    let cluster = &mut ScriptedCluster::new();
    import_cell(cluster, SINK, export_cell(source, SINK)).unwrap();
    let send = CellSend::new(SINK.parse().unwrap(), "set_timer", create_timer("stop", 1000));
    commit_sends(cluster, &[send]);
    cluster.run_for(5000);
    assert_eq!(read_text(cluster, SINK), "stop");
}

#[test]
fn cell_of_a_type_that_the_backup_lacks_accepts_any_deployment() {
    let mut value = Value::decode(&export_cell(&mut create_cluster(), CELL)).unwrap();
    value[Section::Metadata].set(&[DEPLOYMENT_KEY], Some(codec::encode(&3u32).into()));
    let cluster = &mut ScriptedCluster::new();
    import_cell(cluster, CELL, value.encode()).unwrap();
    let response = cluster.execute_request(0, create_request(CELL, Operation::Inspect)).unwrap();
    assert_eq!(response.decode_body::<CellDescription>().unwrap().deployment, 0);
}

#[test]
fn restored_current_values_have_higher_tokens_than_the_source_issued_after_the_backup() {
    let source = &mut ScriptedCluster::new();
    let dose = EmittedEvent {
        expires_in_ms: Some(60_000),
        fallback: Some("off".into()),
        ..create_event("pump", "on")
    };
    let command = EmittedEvent { is_retained: false, ..create_event("valve", "pulse") };
    let events = [dose, create_event("light", "off"), command];
    source.execute_request(0, create_emit_call(CELL, events)).unwrap();
    let value = export_cell(source, CELL);
    source.execute_request(0, create_emit_call(CELL, [create_event("light", "on")])).unwrap();
    let device_token = read_batch(source, EventPosition::Now).current_values.unwrap()[1].token;

    let cluster = &mut ScriptedCluster::new();
    import_cell(cluster, CELL, value).unwrap();
    let batch = read_batch(cluster, EventPosition::After(device_token));
    assert_eq!(batch.events, []);
    let values = batch.current_values.unwrap();
    let pairs = Vec::from_iter(values.iter().map(|event| (&*event.name, &*event.payload)));
    assert_eq!(pairs, [("pump", &b"off"[..]), ("light", b"off")]);
    assert!(device_token < values[0].token && values[0].token < values[1].token);

    cluster.execute_request(0, create_emit_call(CELL, [create_event("fan", "on")])).unwrap();
    let later_values = read_batch(cluster, EventPosition::Now).current_values.unwrap();
    assert_eq!(later_values[..2], values);
}
