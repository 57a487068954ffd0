//! Tests of the engine with Wasm modules.

mod canaries;
mod examples;
mod isolation;
mod messages;
mod scheduling;
mod validation;

/// Compiles a module with one page of memory, the import `$set_reply` and `fields`.
fn create_module(fields: &str) -> Vec<u8> {
    wat::parse_str(format!(
        r#"(module
          (import "cellswarm" "set_reply" (func $set_reply (param i64)))
          {fields}
          (memory (export "memory") 1))"#
    ))
    .unwrap()
}

/// Reads a module from `$CELLSWARM_EXAMPLE_MODULES`, or else from the committed ones.
fn load_example(type_name: &str) -> Vec<u8> {
    let directory =
        std::env::var("CELLSWARM_EXAMPLE_MODULES").unwrap_or("../examples/modules".into());
    std::fs::read(format!("{directory}/{}.wasm", type_name.replace('-', "_"))).unwrap()
}
