//! A run leaves nothing behind: not in the state if it fails, and never in the instance.

use cellswarm_engine::Limits;
use cellswarm_engine::testing::{EngineDriver, assert_error};
use cellswarm_types::ErrorCode::{HandlerError, HandlerTrapped, StateTooLarge};

use crate::{create_module, load_example};

#[test]
fn failed_runs_change_nothing_and_later_runs_succeed() {
    let limits = Limits { max_fuel: 100_000_000, ..Limits::default() };
    let mut driver = EngineDriver::with_limits(load_example("faulty"), limits);
    driver.call_method("increment", "").unwrap();
    for (method, code, expected_text) in [
        ("spin", HandlerTrapped, "fuel limit of 100000000;"),
        ("allocate", HandlerTrapped, "memory limit of 8388608"),
        ("recurse", HandlerTrapped, "stack"),
        ("trap", HandlerTrapped, "unreachable"),
        ("panic", HandlerTrapped, "deliberate panic at counter 2"),
        ("panic", HandlerTrapped, "faulty/src/lib.rs:"),
        ("outgrow_state", StateTooLarge, "262144"),
        ("write_then_fail", HandlerError, "deliberate failure"),
    ] {
        assert_error(driver.call_method(method, ""), code, expected_text);
        assert_eq!(driver.call_method("get", "").unwrap(), r#"{"value":1}"#, "after {method}");
    }
    assert_eq!(driver.run_method("write_then_fail", "").log_lines, ["failing after a write"]);
}

#[test]
fn no_instance_state_passes_between_runs() {
    for (read_expression, mutation, expected_value) in [
        ("(i32.load8_u (i32.const 9))", "(i32.store8 (i32.const 9) (i32.const 5))", 0),
        ("(i32.load8_u (i32.const 99))", "(i32.store8 (i32.const 99) (i32.const 5))", 3),
        ("(i32.load8_u (i32.const 65535))", "(i32.store8 (i32.const 65535) (i32.const 5))", 0),
        ("(global.get 0)", "(global.set 0 (i32.const 5))", 2),
        ("(memory.size)", "(drop (memory.grow (i32.const 1)))", 1),
        ("(table.size)", "(drop (table.grow (ref.null func) (i32.const 1)))", 1),
        ("(ref.is_null (table.get (i32.const 0)))", "(table.set (i32.const 0) (ref.null func))", 0),
        (
            "(memory.init 1 (i32.const 0) (i32.const 0) (i32.const 1)) (i32.const 7)",
            "data.drop 1",
            7,
        ),
    ] {
        let mut driver = EngineDriver::new(create_module(&format!(
            r#"(global (mut i32) (i32.const 2))
            (table 1 funcref) (elem (i32.const 0) $set_reply)
            (data (i32.const 99) "\03") (data "\04")
            (func (export "call:mutate") (param i32) {mutation})
            (func (export "call:mutate_then_trap") (param i32) {mutation} unreachable)
            (func (export "read:get") (param i32)
              i32.const 0 {read_expression} i32.store8
              (call $set_reply (i64.const 0x1_0000_0000)))"#
        )));
        for method in ["mutate", "mutate_then_trap"] {
            assert_eq!(driver.call_method(method, "").is_ok(), method == "mutate");
            let reply = driver.call_method("get", "").unwrap();
            assert_eq!(reply.as_bytes(), [expected_value], "{method}: {mutation}");
        }
    }
}

#[test]
fn host_calls_check_bounds_and_consume_fuel() {
    let module = create_module(
        r#"(func (export "call:small") (param i32) (call $set_reply (i64.const 0x1_0000_0000)))
        (func (export "call:large") (param i32) (call $set_reply (i64.const 0x10000_0000_0000)))
        (func (export "call:invalid") (param i32) (call $set_reply (i64.const -1)))"#,
    );
    let mut driver =
        EngineDriver::with_limits(module, Limits { max_fuel: 1000, ..Limits::default() });
    driver.call_method("small", "").unwrap();
    assert_error(driver.call_method("large", ""), HandlerTrapped, "fuel limit");
    assert_error(driver.call_method("invalid", ""), HandlerTrapped, "out of bounds");
}

#[test]
fn migration_hook_receives_the_stored_state_version() {
    let create_versioned_module = |version: u32| {
        create_module(&format!(
            r#"(func (export "state-version:{version}"))
            (func (export "migrate") (param i32 i32) (i32.store8 (i32.const 0) (local.get 1)))
            (func (export "call:run") (param i32) (call $set_reply (i64.const 0x1_0000_0000)))"#
        ))
    };
    let mut driver = EngineDriver::new(create_versioned_module(4));
    driver.call_method("run", "").unwrap();
    // The hook writes nothing, so version 5 does not replace 7.
    for (version, expected_reply) in [(7, "\x04"), (5, "\x07"), (8, "\x07")] {
        driver.deploy_module(create_versioned_module(version));
        assert_eq!(driver.call_method("run", "").unwrap(), expected_reply);
    }
}

#[test]
fn migration_hook_runs_until_its_writes_are_committed() {
    let module = create_module(
        r#"(import "cellswarm" "put_value" (func $put_value (param i64 i64)))
        (func (export "migrate") (param i32)
          (i32.store8 (i32.const 0) (local.get 0))
          (call $put_value (i64.const 0) (i64.const 0x1_0000_0000)))
        (func (export "call:run") (param i32) (call $set_reply (i64.const 0x1_0000_0000)))"#,
    );
    let mut driver = EngineDriver::new(&module);
    assert_eq!(driver.call_method("run", "").unwrap(), "\0", "a new cell needs no migration");
    driver.deploy_module(&module);
    for (is_read_only, expected_reply, expected_write_count) in
        [(true, "\x01", 0), (false, "\x01", 1), (false, "\0", 0)]
    {
        let mut invocation = driver.create_invocation("run", "");
        invocation.is_read_only = is_read_only;
        let effects = driver.run_invocation(invocation).result.unwrap();
        assert_eq!(
            (effects.reply, effects.writes.len()),
            (expected_reply.into(), expected_write_count)
        );
    }
}
