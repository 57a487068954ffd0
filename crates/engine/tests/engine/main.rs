//! Tests of the engine with Wasm modules.

mod kv;
