//! Validation of Wasm modules at deploy time.

use cellswarm_engine::testing::assert_error;
use cellswarm_engine::{MAX_MODULE_BYTES, inspect_module};
use cellswarm_types::ErrorCode::{InvalidRequest, TooLarge};

use crate::{create_module, load_example};

#[test]
fn rejects_invalid_modules_with_the_cause() {
    for (module, expected_text) in [
        (load_example("kv")[..50_000].to_vec(), "invalid module"),
        (wat::parse_str("(module)").unwrap(), "\"memory\""),
        (wat::parse_str(r#"(module (memory (export "memory") 100))"#).unwrap(), "6553600 bytes"),
        (create_module(""), "0 methods"),
        (create_module(r#"(import "wasi" "fd_write" (func))"#), "wasi.fd_write"),
        (create_module(r#"(import "cellswarm" "open_file" (func))"#), "open_file"),
        (create_module(r#"(import "cellswarm" "read_time" (func))"#), "read_time"),
        (create_module(r#"(func (export "call:a"))"#), "(i32) -> ()"),
        (create_module(r#"(func (export "call:a") (export "read:a") (param i32))"#), "twice"),
        (create_module(r#"(func (export "call:a/b") (param i32))"#), "method name"),
        (create_module("(func $initialize) (start $initialize)"), "start"),
        (create_module("(table 1000000 funcref)"), "table"),
        (create_module(&format!("(func (local {}))", "i64 ".repeat(2000))), "2000 locals"),
    ] {
        assert_error(inspect_module(&module), InvalidRequest, expected_text);
    }
    assert_error(
        inspect_module(&[load_example("kv"), vec![0; MAX_MODULE_BYTES]].concat()),
        TooLarge,
        "1048576",
    );
}
