//! The bytes of the entries of a cell's value, most of which are encoded by hand.

use cellswarm_golden::GoldenFile;
use cellswarm_types::*;

use crate::cluster::*;
use crate::sends::create_send;

/// Returns effects that write to every section. The send stays in the outbox.
fn create_effects() -> Effects {
    let command = EmittedEvent { is_retained: false, ..EmittedEvent::new("dose", "5".into()) };
    let value = EmittedEvent {
        expires_in_ms: Some(600_000),
        fallback: Some("off".into()),
        ..EmittedEvent::new("pump", "on".into())
    };
    let schedules = [
        TimerSchedule::Delay { delay_ms: 700_000 },
        TimerSchedule::Period { delay_ms: 800_000, period_ms: 900_000 },
        TimerSchedule::At { unix_ms: 4_000_000_000_000 },
        TimerSchedule::Cron { expression: "0 6 * * *".into() },
    ];
    let create_timer = |(index, schedule)| {
        (format!("timer-{index}"), Some(TimerSetting::new("append", "payload".into(), schedule)))
    };
    Effects {
        reply: "reply".into(),
        writes: vec![("key".into(), Some("value".into()))],
        events: vec![command, value],
        sends: vec![CellSend { on_reply: Some("append".into()), ..create_send("append", "sent") }],
        timers: schedules.into_iter().enumerate().map(create_timer).collect(),
        ..Effects::default()
    }
}

/// Returns the value right after the commit of the effects. The swarm's clock is fixed, and the
/// network delivers one of every `delay_factor` pending messages.
fn commit_effects(delay_factor: u32, effects: &Effects, cause: Option<Cause>) -> Value {
    let (mut cluster, mut message_count) = (ScriptedCluster::new(), 0);
    cluster.nodes.iter_mut().for_each(|node| node.environment.fixed_swarm_time = Some(2000));
    cluster.set_filter(move |_, _, _| {
        message_count += 1;
        if message_count % delay_factor == 0 { Action::Deliver } else { Action::Delay }
    });
    for method in ["fail", "apply_effects"] {
        let mut request = create_call(CELL, method, codec::encode(effects));
        cause.iter().for_each(|cause| request.set_cause(cause.clone().into()));
        let message_id = Some(MessageId::new(SenderId::from_name(method), 7));
        _ = cluster.execute_request(0, Request { message_id, ..request });
    }
    cluster.get_record(0).unwrap().1
}

#[test]
fn matches_the_golden_value_entries() {
    let value = commit_effects(1, &create_effects(), None);
    assert_eq!(
        value,
        commit_effects(7, &create_effects(), None),
        "the sample depends on the timing of messages"
    );
    let mut golden = GoldenFile::default();
    for section in Section::ALL {
        assert!(section == Section::Logs || !value[section].is_empty(), "{section:?} is empty");
        for (key, entry) in value[section].iter() {
            golden.add_bytes(format!("{section:?} {key:02x?}"), entry);
        }
    }
    golden.add_bytes("snapshot", &value.encode());
    golden.assert_unchanged("values");
}

/// Has the entries that a cause and the optional effects add or change.
#[test]
fn matches_the_golden_optional_entries() {
    let cause = Cause { id: CauseId(*b"abcdefgh"), caller: Some("probe".into()), received_at: 5 };
    let samples = [6.5, 0.1 + 0.2].map(|sample| history::SeriesChange::new("ph", Some(sample)));
    let deferral = Some(Deferral { id: ReplyId(9), lifetime_ms: 1 << 20 });
    let effects = Effects { series_changes: samples.into(), deferral, ..create_effects() };
    let (plain, value) =
        (commit_effects(1, &create_effects(), None), commit_effects(1, &effects, Some(cause)));
    let mut golden = GoldenFile::default();
    for section in Section::ALL.into_iter().filter(|&section| section != Section::Senders) {
        for (key, entry) in value[section].iter() {
            if plain[section].get(key) != Some(entry) {
                golden.add_bytes(format!("{section:?} {key:02x?}"), entry);
            }
        }
    }
    golden.assert_unchanged("optional-values");
}
