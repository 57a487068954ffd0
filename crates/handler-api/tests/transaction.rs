//! The semantics and limits of [`Transaction`].

use std::collections::BTreeMap;

use bytes::Bytes;
use cellswarm_handler_api::limits::{DEFAULT_MAX_STATE_BYTES, MAX_TEXT_BYTES};
use cellswarm_handler_api::{StateKey, Transaction, parse_destination};
use cellswarm_types::{
    CellError, CellSend, EmittedEvent, Invocation, MAX_EFFECTS_PER_RUN, Table, TimerSchedule,
    TimerSetting,
};
use proptest::collection::{btree_map, vec};
use proptest::prelude::*;
use proptest::test_runner::RngSeed;

type Model = BTreeMap<Vec<u8>, Vec<u8>>;
type Operation = fn(&mut Transaction, usize) -> Result<(), CellError>;

fn create_transaction(state: Table, max_state_bytes: usize) -> Transaction {
    let invocation = Invocation {
        state,
        min_deployment: 1,
        state_deployment: 1,
        ..Invocation::new("test/cell".parse().unwrap(), "run", Bytes::new())
    };
    Transaction::new(invocation, 1, ["run".to_owned()].into(), max_state_bytes)
}

fn create_event(name: &str, payload: &[u8]) -> EmittedEvent {
    EmittedEvent::new(name, Bytes::copy_from_slice(payload))
}

fn create_send() -> CellSend {
    CellSend::new("a/b".parse().unwrap(), "c", Bytes::new())
}

fn create_timer(schedule: TimerSchedule) -> TimerSetting {
    TimerSetting::new("run", Bytes::new(), schedule)
}

fn create_table(model: &Model) -> Table {
    model.iter().map(|(key, value)| (&key[..], &value[..])).collect()
}

proptest! {
    #![proptest_config(ProptestConfig { rng_seed: RngSeed::Fixed(1), ..Default::default() })]

    #[test]
    fn state_keys_are_ordered_as_their_bytes(
        prefix in vec(any::<u8>(), 10..18),
        suffixes in [vec(0..3_u8, 0..5), vec(0..3_u8, 0..5)],
    ) {
        let [first, second] = suffixes.map(|suffix| [&prefix[..], &suffix].concat());
        prop_assert_eq!(StateKey::new(&first).cmp(&StateKey::new(&second)), first.cmp(&second));
        prop_assert_eq!(StateKey::new(&first).to_vec(), first);
    }

    #[test]
    fn state_behaves_as_a_bounded_map(
        mut model in btree_map(vec(0..2_u8, 0..3), vec(any::<u8>(), 0..5), 0..4),
        operations in vec((0..3, vec(0..2_u8, 0..3), 0..4_usize, vec(any::<u8>(), 0..9)), 0..40),
    ) {
        const MAX_STATE_BYTES: usize = 24;
        let mut table = create_table(&model);
        let mut transaction = create_transaction(table.clone(), MAX_STATE_BYTES);
        for (kind, key, offset, data) in operations {
            let mut next_model = model.clone();
            let previous = next_model.remove(&key).unwrap_or_default();
            let (result, value) = match kind {
                0 => (transaction.delete_value(&key), None),
                1 => (transaction.put_value(&key, &data), Some(data)),
                _ => {
                    let suffix = previous.get(offset + data.len()..).unwrap_or_default();
                    let value = previous.get(..offset).map(|head| [head, &data, suffix].concat());
                    (transaction.write_range(&key, offset, &data), value)
                }
            };
            let is_valid = kind == 0 || value.is_some();
            next_model.extend(value.map(|value| (key.clone(), value)));
            let is_within_limit = create_table(&next_model).byte_count() <= MAX_STATE_BYTES;
            prop_assert_eq!(result.is_ok(), is_valid && is_within_limit);
            if result.is_ok() {
                model = next_model;
            }
            prop_assert_eq!(transaction.get_value(&key).unwrap(), model.get(&key).map(Vec::as_slice));
            let expected_keys = Vec::from_iter(model.keys().filter(|item| item.starts_with(&key)));
            prop_assert_eq!(transaction.list_keys(&key).unwrap().0, expected_keys);
        }
        for (key, value) in transaction.finish(Ok(())).result.unwrap().writes {
            table.set(&key, value);
        }
        prop_assert_eq!(table, create_table(&model));
    }
}

#[test]
fn operations_fail_exactly_at_their_limits() {
    let cases: [(Operation, usize, &str); 12] = [
        (|run, index| run.put_value(&vec![0; 1024 + index], b""), 1, "key length"),
        (|run, index| run.put_value(&index.to_le_bytes(), b""), 16_384, "16385 keys"),
        (|run, _| run.emit_event(create_event("a", b"")), 256, "event count"),
        (|run, _| run.send_message(create_send()), 256, "send count"),
        (|run, _| run.cancel_timer("a"), 256, "timer change count"),
        (|run, index| run.emit_event(create_event("a", &vec![0; 8192 + index])), 1, "8193"),
        (|run, _| run.emit_event(create_event("a", &[0; 8192])), 16, "total payload length"),
        (
            |run, index| {
                run.set_timer(
                    "a",
                    create_timer(TimerSchedule::Period {
                        delay_ms: 0,
                        period_ms: 100 - index as u64,
                    }),
                )
            },
            1,
            "99 ms",
        ),
        (
            |run, _| run.set_timer("a", create_timer(TimerSchedule::Delay { delay_ms: u64::MAX })),
            0,
            "delay",
        ),
        (|run, index| run.set_reply(&vec![0; (512 << 10) + index]), 1, "reply length"),
        (|run, _| run.emit_event(create_event("a\nb", b"")), 0, "event name"),
        (|_, _| parse_destination("$directory/0").map(drop), 0, "type name"),
    ];
    for (operation, success_count, expected_text) in cases {
        let mut transaction = create_transaction(Table::default(), DEFAULT_MAX_STATE_BYTES);
        (0..success_count).try_for_each(|index| operation(&mut transaction, index)).unwrap();
        let error = operation(&mut transaction, success_count).expect_err(expected_text);
        assert!(error.message.contains(expected_text), "expected {expected_text}, got {error}");
    }
}

#[test]
fn read_only_method_has_no_effects() {
    let mut transaction = create_transaction(Table::default(), DEFAULT_MAX_STATE_BYTES);
    transaction.begin_method(true);
    for result in [
        transaction.put_value(b"a", b""),
        transaction.write_range(b"a", 0, b""),
        transaction.delete_value(b"a"),
        transaction.emit_event(create_event("a", b"")),
        transaction.send_message(create_send()),
        transaction.set_timer("a", create_timer(TimerSchedule::Delay { delay_ms: 0 })),
        transaction.cancel_timer("a"),
    ] {
        assert!(result.unwrap_err().message.contains("read-only"));
    }
}

#[test]
fn state_above_a_lowered_limit_can_only_shrink() {
    let mut transaction = create_transaction(create_table(&[(vec![1], vec![0; 99])].into()), 10);
    transaction.put_value(&[1], &[0; 50]).unwrap();
    transaction.put_value(&[1], &[0; 51]).unwrap_err();
}

#[test]
fn log_is_truncated() {
    let mut transaction = create_transaction(Table::default(), DEFAULT_MAX_STATE_BYTES);
    (0..1000).for_each(|_| transaction.write_log(&"€".repeat(1000)));
    let lines = transaction.finish(Ok(())).log_lines;
    assert_eq!((lines.len(), lines[0].len()), (MAX_EFFECTS_PER_RUN, MAX_TEXT_BYTES - 1));
    assert!(lines.last().unwrap().contains("truncated"));
}
