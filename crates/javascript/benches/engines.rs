//! Times the same workloads on the Wasm and JavaScript engines, one run after another, and checks
//! that both give the same replies. Run it with `cargo bench -p cellswarm-javascript`.

use std::time::{Duration, Instant};

use cellswarm_engine::testing::EngineDriver;
use cellswarm_engine::{inspect_module, script};
use cellswarm_examples::{BLOB, KV};

const SCRIPT: &[u8] = include_bytes!("cell.ts");
const SAMPLE_COUNT: usize = 501;

/// A method and its payload.
type Call = (&'static str, String);

fn main() {
    script::set_worker_program(env!("CARGO_BIN_EXE_cellswarm-script-worker"));
    println!("| Workload: median (p90) | Wasm | JavaScript |\n| --- | --- | --- |");
    let put = |key: &str, value: &str| ("put", format!(r#"{{"key":"{key}","value":{value}}}"#));
    let create_string = |length| format!("\"{}\"", "x".repeat(length));
    let add = ("add", r#"{"key":"count","amount":1}"#.to_owned());
    compare_engines("add", KV, &[], &add);
    let keys: Vec<_> =
        (0..1024).map(|index| put(&format!("{index:04}"), &create_string(58))).collect();
    compare_engines("add, 64 KiB of state in 1,024 keys", KV, &keys, &add);
    compare_engines("put a 1 KiB string", KV, &[], &put("a", &create_string(1 << 10)));
    compare_engines("put a 64 KiB string", KV, &[], &put("a", &create_string(64 << 10)));
    let put_objects =
        put("a", &format!("[{}]", [r#"{"time":1700000000000,"ph":6.5}"#; 2048].join(",")));
    compare_engines("put 64 KiB of small objects", KV, &[], &put_objects);
    compare_engines(
        "get 64 KiB of small objects",
        KV,
        &[put_objects],
        &("get", r#"{"key":"a"}"#.into()),
    );
    let fill = ("fill", r#"{"key_count":1,"value_bytes":65536}"#.into());
    let edit = ("edit", r#"{"offset":1000,"length":16}"#.into());
    compare_engines("edit 16 bytes of a 64 KiB value", BLOB, &[fill], &edit);
    let [wasm, script] =
        [KV, SCRIPT].map(|module| measure_latency(|| inspect_module(module).unwrap()).0);
    println!("| validate and compile the module | {wasm} | {script} |");
}

fn compare_engines(workload: &str, wasm_module: &[u8], setup: &[Call], (method, payload): &Call) {
    let [wasm, script] = [wasm_module, SCRIPT].map(|module| {
        let mut driver = EngineDriver::new(module);
        for (method, payload) in setup {
            driver.call_method(method, payload).unwrap();
        }
        measure_latency(|| driver.call_method(method, payload).unwrap())
    });
    assert!(wasm.1 == script.1, "the engines' final replies differ for {workload}");
    println!("| {workload} | {} | {} |", wasm.0, script.0);
}

/// Returns the formatted percentiles of `operation`'s duration, and its final result.
fn measure_latency<T>(mut operation: impl FnMut() -> T) -> (String, T) {
    let mut samples: [Duration; SAMPLE_COUNT] = std::array::from_fn(|_| {
        let start = Instant::now();
        operation();
        start.elapsed()
    });
    samples.sort();
    (
        format!("{:.1?} ({:.1?})", samples[SAMPLE_COUNT / 2], samples[SAMPLE_COUNT * 9 / 10]),
        operation(),
    )
}
