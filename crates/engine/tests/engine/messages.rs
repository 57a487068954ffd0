//! The imports and exports for causes, private methods, samples and deferred replies.

use cellswarm_engine::inspect_module;
use cellswarm_engine::testing::{EngineDriver, assert_error};
use cellswarm_types::history::SeriesChange;
use cellswarm_types::{ErrorCode, Invocation, MessageContext, MessageKind};

use crate::{create_module, load_example};

#[test]
fn private_method_reads_the_message_of_its_timer() {
    let module = create_module(
        r#"(import "cellswarm" "read_message" (func $read_message (param i64) (result i32)))
        (func (export "private:stop") (param i32)
          (call $set_reply (i64.shl
            (i64.extend_i32_u (call $read_message (i64.const 0x10000000000))) (i64.const 32))))"#,
    );
    let method = &inspect_module(&module).unwrap().methods[0];
    assert!(method.is_private && method.tracks_causes);
    assert!(!inspect_module(&load_example("kv")).unwrap().methods[0].tracks_causes);

    let mut driver = EngineDriver::new(module);
    assert_error(driver.call_method("stop", ""), ErrorCode::UnknownMethod, "is private");
    let message = MessageContext { kind: MessageKind::Timer, ..MessageContext::default() };
    let invocation = Invocation { message, ..driver.create_invocation("stop", "") };
    let outcome = driver.run_invocation(invocation);
    let reply = String::from_utf8(outcome.result.unwrap().reply.into()).unwrap();
    assert!(reply.contains(&format!(r#""causeId":"{}""#, outcome.cause.unwrap().id)), "{reply}");
}

#[test]
fn module_records_a_sample_and_answers_its_own_deferral() {
    let mut driver = EngineDriver::new(create_module(
        r#"(import "cellswarm" "record_sample" (func $record_sample (param i64 f64)))
        (import "cellswarm" "defer_reply" (func $defer_reply (param i64 i64) (result i32)))
        (import "cellswarm" "give_reply" (func $give_reply (param i64 i64)))
        (data (i32.const 16) "ph")
        (func (export "call:ask") (param $length i32)
          (call $record_sample (i64.const 0x200000010) (f64.const 6.5))
          (drop (call $defer_reply (i64.const -1) (i64.const 0x1000000000)))
          (if (local.get $length)
            (then (call $give_reply (i64.const 0x1000000000) (i64.const 0x200000010)))))"#,
    ));
    let effects = driver.run_method("ask", "").result.unwrap();
    assert_eq!(effects.deferral.unwrap().lifetime_ms, 60_000);
    assert_eq!(effects.series_changes, [SeriesChange::new("ph", Some(6.5))]);
    let effects = driver.run_method("ask", "1").result.unwrap();
    assert_eq!((&effects.reply[..], effects.deferral), (&b"ph"[..], None));
}
