//! What the protocol tells the engine in advance, and how it applies a run's edits.

use cellswarm_types::{
    Effects, MessageId, RangeWrite, Request, Section, SenderId, SenderKind, codec,
};

use crate::cluster::*;

#[test]
fn forecast_spans_cells_and_omits_duplicates() {
    let mut cluster = ScriptedCluster::with_active_host();
    cluster.execute_request(0, create_call("test/other", "append", "")).unwrap();
    let create_message = |sequence, payload| Request {
        message_id: Some(MessageId::new(SenderId(1), sequence)),
        ..create_call(CELL, "append", payload)
    };
    cluster.execute_request(0, create_message(1, "b")).unwrap();
    for (sequence, payload) in [(1, "b"), (2, "c"), (2, "c"), (3, "d")] {
        cluster.submit_request(0, create_message(sequence, payload));
    }
    cluster.execute_request(0, create_call("test/other", "append", "e")).unwrap();
    assert_eq!(cluster.nodes[0].environment.forecast_payloads, b"cde");
    assert_eq!(cluster.call(0, "get", "").as_deref(), Ok("abcd"));
}

#[test]
fn forecast_has_held_requests_after_their_predecessor() {
    let create_publish = |sequence: u64, payload| {
        let kind = SenderKind::Connection { issued_at_s: 0, predecessor: sequence.checked_sub(1) };
        let message_id = Some(MessageId { kind, ..MessageId::new(SenderId(1), sequence) });
        Request { message_id, ..create_call(CELL, "append", payload) }
    };
    // Without a delay, the gap opens and closes within one batch.
    for delay_ms in [0, 2] {
        let mut cluster = ScriptedCluster::with_active_host();
        cluster.submit_request(0, create_publish(1, "c"));
        cluster.submit_request(0, create_publish(2, "d"));
        cluster.run_for(delay_ms);
        cluster.submit_request(0, create_publish(0, "b"));
        assert_eq!(cluster.call(0, "append", "e").as_deref(), Ok("abcde"));
        assert_eq!(cluster.nodes[0].environment.forecast_payloads, b"bcde");
    }
}

#[test]
fn range_writes_are_replicated() {
    let mut cluster = ScriptedCluster::with_active_host();
    cluster.call(0, "append", "bcdef").unwrap();
    let edits = [(1, "XY"), (2, "Z")].map(|(offset, data)| RangeWrite {
        key: "text".into(),
        offset,
        data: data.into(),
    });
    let effects = Effects { range_writes: edits.into(), ..Effects::default() };
    cluster.call(0, "apply_effects", codec::encode(&effects)).unwrap();
    cluster.run_for(100);
    let (_, value) = cluster.get_record(1).unwrap();
    assert_eq!(value[Section::State].get(b"text"), Some(&b"aXZdef"[..]));
}
