//! The memory that a Wasm module can make the node hold. One test, because it measures this process.

use cellswarm_engine::testing::EngineDriver;
use cellswarm_types::ErrorCode;

/// The linear memory of one run, with slack that is less than one more copy of it.
const MAX_GROWTH_KIB: u64 = 12 << 10;

fn get_peak_kib() -> u64 {
    let status = std::fs::read_to_string("/proc/self/status").unwrap();
    status.split_once("VmHWM:").unwrap().1.split_whitespace().next().unwrap().parse().unwrap()
}

#[test]
fn oversized_arguments_are_not_copied() {
    let module = wat::parse_str(
        r#"(module
          (import "cellswarm" "send_message_with_options" (func $send (param i64 i64 i64 i64 i64 i64)))
          (import "cellswarm" "emit_event" (func $emit (param i64 i64)))
          (import "cellswarm" "raise_error" (func $raise (param i64)))
          (memory (export "memory") 1)
          (data (i32.const 0) "a/b")
          (func $get_all (result i64)
            (drop (memory.grow (i32.sub (i32.const 128) (memory.size))))
            (i64.const 0x800000_0000_0000))
          (func (export "call:send") (param i32)
            (call $send (i64.const 0x3_0000_0000) (call $get_all) (i64.const 0) (call $get_all)
              (call $get_all) (i64.const -1)))
          (func (export "call:emit") (param i32) (call $emit (call $get_all) (call $get_all)))
          (func (export "call:raise") (param i32) (call $raise (call $get_all))))"#,
    );
    let mut driver = EngineDriver::new(module.unwrap());
    driver.call_method("absent", "").unwrap_err();
    let initial_kib = get_peak_kib();
    for method in ["send", "emit", "raise"] {
        assert_eq!(driver.call_method(method, "").unwrap_err().code, ErrorCode::HandlerError);
        let growth_kib = get_peak_kib() - initial_kib;
        assert!(growth_kib < MAX_GROWTH_KIB, "{growth_kib} KiB for {method}");
    }
}
