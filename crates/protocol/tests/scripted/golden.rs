//! The bytes of messages and of the entries of a cell's value, most of which are encoded by hand.

use std::cell::RefCell;
use std::collections::BTreeMap;
use std::rc::Rc;

use cellswarm_golden::GoldenFile;
use cellswarm_protocol::Message;
use cellswarm_types::*;

use crate::cluster::*;
use crate::sends::{create_cluster, create_send};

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

fn add_message_id(request: Request, sender: &str) -> Request {
    Request { message_id: Some(MessageId::new(SenderId::from_name(sender), 7)), ..request }
}

#[test]
fn matches_the_golden_value_entries() {
    let mut cluster = create_cluster();
    cluster.isolate_nodes(&[0, 1, 2, 3, 4]);
    for (method, sender) in [("apply_effects", "first"), ("fail", "second")] {
        let request = create_call(CELL, method, codec::encode(&create_effects()));
        _ = cluster.execute_request(0, add_message_id(request, sender));
    }
    let (header, value) = cluster.get_record(0).unwrap();
    let mut golden = GoldenFile::default();
    golden.add_bytes("header", &codec::encode(&header));
    for section in Section::ALL {
        assert!(section == Section::Logs || !value[section].is_empty(), "{section:?} is empty");
        for (key, entry) in value[section].iter() {
            golden.add_bytes(format!("{section:?} {key:02x?}"), entry);
        }
    }
    golden.add_bytes("snapshot", &value.encode());
    golden.assert_unchanged("values");
}

/// Returns the name of the innermost variant of `message`.
fn describe_kind(message: &Message) -> String {
    let text = match message {
        Message::Register { body, .. } => format!("Register{body:?}"),
        _ => format!("{message:?}"),
    };
    text.chars().take_while(char::is_ascii_alphabetic).collect()
}

/// Records the first message of each kind in writes, a send, a failover and a change of replicas.
#[test]
fn matches_the_golden_messages() {
    let mut cluster = ScriptedCluster::new();
    let messages = Rc::new(RefCell::new(BTreeMap::new()));
    let recorded = messages.clone();
    cluster.keeps_bundles = true;
    cluster.set_filter(move |_, _, message| {
        recorded
            .borrow_mut()
            .entry(describe_kind(message))
            .or_insert_with(|| codec::encode(message));
        Action::Deliver
    });
    for method in ["append", "emit", "forward", "get"] {
        for cell in [CELL, OTHER_CELL] {
            cluster.submit_request(7, add_message_id(create_call(cell, method, "a"), method));
        }
        cluster.run_for(2000);
    }
    cluster.nodes[0].is_running = false;
    cluster.set_status(0, PeerStatus::Down);
    cluster.call(7, "append", "b").unwrap();
    cluster.set_target([1, 2, 3, 4, 5]);
    cluster.set_status(0, PeerStatus::Unknown);
    cluster.run_for(5000);
    let mut golden = GoldenFile::default();
    messages.borrow().iter().for_each(|(kind, bytes)| golden.add_bytes(kind, bytes));
    golden.assert_unchanged("messages");
}
