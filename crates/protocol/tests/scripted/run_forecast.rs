//! What the protocol tells the engine in advance, and how it applies a run's edits.

use cellswarm_types::{Effects, MessageId, RangeWrite, Request, Section, SenderId, codec};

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
