//! The imports and exports for causes and private methods.

use cellswarm_engine::inspect_module;
use cellswarm_engine::testing::{EngineDriver, assert_error};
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
