//! The example types, run as Wasm.

use cellswarm_engine::inspect_module;
use cellswarm_engine::testing::{EngineDriver, assert_error};
use cellswarm_handler_api::limits::DEFAULT_MAX_STATE_BYTES;
use cellswarm_types::{CellSend, EmittedEvent, ErrorCode, TimerSchedule};

use crate::load_example;

#[test]
fn kv_declares_only_get_as_read_only() {
    let methods = inspect_module(&load_example("kv")).unwrap().methods;
    let names: Vec<_> = methods.iter().map(|method| method.name.as_str()).collect();
    assert_eq!(names, ["add", "append", "cas", "delete", "get", "put"]);
    assert!(methods.iter().all(|method| method.is_read_only == (method.name == "get")));
}

#[test]
fn kv_returns_the_documented_replies() {
    let mut driver = EngineDriver::new(load_example("kv"));
    for (method, payload, expected_reply) in [
        ("get", r#"{"key":"a"}"#, r#"{"value":null}"#),
        ("add", r#"{"key":"a","amount":5}"#, r#"{"value":5}"#),
        ("add", r#"{ "amount": -7, "key": "\u0061" }"#, r#"{"value":-2}"#),
        ("cas", r#"{"key":"a","expected":1,"value":2}"#, r#"{"swapped":false,"value":-2}"#),
        ("cas", r#"{"key":"a","expected":-2.0,"value":[ ] }"#, r#"{"swapped":true,"value":[ ]}"#),
        ("append", r#"{"key":"a","value":"x"}"#, r#"{"length":1}"#),
        ("append", r#"{"key":"a","value":null}"#, r#"{"length":2}"#),
        ("get", r#"{"key":"a"}"#, r#"{"value":["x",null]}"#),
        ("delete", r#"{"key":"a"}"#, "{}"),
        ("cas", r#"{"key":"a","expected":null,"value":1}"#, r#"{"swapped":true,"value":1}"#),
        ("put", r#"{"key":"","value":{"é":1e400}}"#, r#"{"value":{"é":1e400}}"#),
    ] {
        assert_eq!(driver.call_method(method, payload).unwrap(), expected_reply, "{payload}");
    }
}

#[test]
fn kv_rejects_invalid_calls() {
    let mut driver = EngineDriver::new(load_example("kv"));
    assert_error(driver.call_method("add", r#"{"key":"a"}"#), ErrorCode::HandlerError, "`amount`");
    assert_error(driver.call_method("put", "{"), ErrorCode::HandlerError, "invalid payload");
    assert_error(driver.call_method("pop", "{}"), ErrorCode::UnknownMethod, "\"pop\"");
    let payload = format!(r#"{{"key":"a","value":"{}"}}"#, "x".repeat(500 << 10));
    assert_error(driver.call_method("put", &payload), ErrorCode::StateTooLarge, "262144");
    assert!(driver.state.is_empty());
}

#[test]
fn kv_handles_values_at_the_state_limit() {
    let length = DEFAULT_MAX_STATE_BYTES - 16;
    let fields: Vec<_> = (0..length / 9).map(|index| format!("\"{index:04x}\":0")).collect();
    let (text, digits) = ("x".repeat(length), "7,".repeat(length / 2));
    for (value, equivalent_value) in [
        (format!("\"{text}a\""), format!("\"{text}\\u0061\"")),
        (format!("[{digits}1]"), format!("[{digits}1.0]")),
        (format!("{{{}}}", fields.join(",")), format!("{{ {}}}", fields.join(","))),
    ] {
        let mut driver = EngineDriver::new(load_example("kv"));
        driver.call_method("put", &format!(r#"{{"key":"a","value":{value}}}"#)).unwrap();
        let reply = driver.call_method("get", r#"{"key":"a"}"#).unwrap();
        assert!(reply == format!(r#"{{"value":{value}}}"#));
        let payload = format!(r#"{{"key":"a","expected":{equivalent_value},"value":0}}"#);
        assert_eq!(driver.call_method("cas", &payload).unwrap(), r#"{"swapped":true,"value":0}"#);
    }
}

#[test]
fn blob_edit_changes_only_its_range() {
    let mut driver = EngineDriver::new(load_example("blob"));
    driver.call_method("fill", r#"{"key_count":1,"value_bytes":65536,"seed":1}"#).unwrap();
    let before = driver.state.get(b"v\0\0").unwrap().to_vec();
    let reply = driver.call_method("edit", r#"{"offset":1000,"length":16}"#).unwrap();
    let after = driver.state.get(b"v\0\0").unwrap();
    assert_eq!(reply, r#"{"value":1}"#);
    assert!(before[..1000] == after[..1000] && before[1016..] == after[1016..]);
    assert_ne!(before[1000..1016], after[1000..1016]);
}

#[test]
fn evicted_pages_change_no_outcome() {
    let [mut paged, mut whole] = [(); 2].map(|()| EngineDriver::new(load_example("blob")));
    let fill = ("fill", r#"{"key_count":200,"value_bytes":128}"#);
    let calls = [fill, ("edit", r#"{"index":77}"#), ("checksum", ""), fill, ("get", "")];
    for (method, payload) in calls {
        assert_eq!(paged.run_method(method, payload), whole.run_method(method, payload));
        paged.evict_state();
    }
    assert_eq!(paged.miss_count, 5);
}

#[test]
fn blob_checksum_depends_on_the_seed_and_not_on_the_layout() {
    let compute_checksum = |key_count: usize, seed: u64| {
        let mut driver = EngineDriver::new(load_example("blob"));
        let payload = format!(r#"{{"key_count":{key_count},"value_bytes":{}}}"#, 65536 / key_count);
        driver.call_method("fill", &payload).unwrap();
        driver.call_method("rewrite", &format!(r#"{{"seed":{seed}}}"#)).unwrap();
        driver.call_method("checksum", "").unwrap()
    };
    assert_eq!(compute_checksum(1, 7), compute_checksum(1024, 7));
    assert_ne!(compute_checksum(1, 7), compute_checksum(1, 8));
}

#[test]
fn high_ph_reading_starts_a_timed_dose() {
    let mut bed = EngineDriver::new(load_example("grow-bed"));
    let mut effects = bed.run_method("record_ph", "7.5").result.unwrap();
    for expected_destination in ["dosing-controller/cell", "pump/cell"] {
        let send = effects.sends.pop().unwrap();
        assert_eq!(send.destination.as_str(), expected_destination);
        let mut driver = EngineDriver::new(load_example(send.destination.type_name()));
        let payload = str::from_utf8(&send.payload).unwrap();
        effects = driver.run_method(&send.method, payload).result.unwrap();
    }
    let event = EmittedEvent::new("pump", r#"{"on":true,"dose_id":1}"#.into());
    let fallback = Some(r#"{"on":false,"dose_id":1}"#.into());
    assert_eq!(effects.events, [EmittedEvent { expires_in_ms: Some(2000), fallback, ..event }]);
    let timer = effects.timers.pop().unwrap().1.unwrap();
    assert_eq!(
        (&*timer.method, timer.schedule),
        ("stop_dose", TimerSchedule::Delay { delay_ms: 1000 })
    );
    assert!(timer.retries_always);
    assert!(bed.call_method("get_status", "").unwrap().contains(r#"{"ph":{"count":1,"#));
}

#[test]
fn climate_zone_reads_the_time_and_sets_a_periodic_timer() {
    let mut zone = EngineDriver::new(load_example("climate-zone"));
    let outcome = zone.run_method("record_temperature", "21.5");
    assert!(outcome.has_read_time);
    let effects = outcome.result.unwrap();
    assert!(str::from_utf8(&effects.reply).unwrap().contains(r#""reading_time_ms":1000"#));
    assert_eq!(
        effects.timers[0].1.as_ref().unwrap().schedule,
        TimerSchedule::Period { delay_ms: 60_000, period_ms: 60_000 }
    );
}

/// Modules that were built with the SDK of 0.2.0 use the imports without options, and those of 0.3.0
/// the ones with options.
#[test]
fn imports_with_and_without_options_produce_their_effects() {
    let module = wat::parse_str(
        r#"(module
          (import "cellswarm" "emit_event" (func $emit (param i64 i64)))
          (import "cellswarm" "emit_event_with_options" (func $emit_with_options (param i64 i64 i32 i64)))
          (import "cellswarm" "send_message" (func $send (param i64 i64 i64)))
          (import "cellswarm" "set_timer" (func $set_timer (param i64 i64 i64 i64 i64)))
          (import "cellswarm" "set_timer_with_options"
            (func $set_calendar_timer (param i64 i64 i64 i64 i64 i64 i64 i32)))
          (memory (export "memory") 1)
          (data (i32.const 0) "a/b0 6 * * *")
          (global $a i64 (i64.const 0x100000000))
          (func (export "call:a") (param i32)
            (call $emit (global.get $a) (global.get $a))
            (call $emit_with_options (global.get $a) (global.get $a) (i32.const 0) (i64.const 7))
            (call $send (i64.const 0x300000000) (global.get $a) (global.get $a))
            (call $set_timer (global.get $a) (global.get $a) (global.get $a) (i64.const 5) (i64.const -1))
            (call $set_calendar_timer (global.get $a) (global.get $a) (global.get $a)
              (i64.const 0x900000003) (i64.const -1) (i64.const 0) (i64.const -1) (i32.const 0))))"#,
    );
    let effects = EngineDriver::new(module.unwrap()).run_method("a", "").result.unwrap();
    let event = EmittedEvent::new("a", "a".into());
    let command = EmittedEvent { is_retained: false, expires_in_ms: Some(7), ..event.clone() };
    assert_eq!(effects.events, [event, command]);
    assert_eq!(effects.sends, [CellSend::new("a/b".parse().unwrap(), "a", "a".into())]);
    let schedules = effects.timers.into_iter().map(|(_, setting)| setting.unwrap().schedule);
    let cron = TimerSchedule::Cron { expression: "0 6 * * *".into() };
    assert_eq!(Vec::from_iter(schedules), [TimerSchedule::Delay { delay_ms: 5 }, cron]);
}
