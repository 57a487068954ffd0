//! Tests of JavaScript and TypeScript cells, through the engine and a real script process.

mod api;
mod batches;
mod bundler;
mod causes;
mod compilation;
mod deploy;
mod isolation;
mod limits;
mod options;
mod payload_sources;
mod payload_types;
mod resolution;
mod scheduling;
mod test_runner;
mod time;
mod values;

use cellswarm_engine::testing::EngineDriver;
use cellswarm_engine::{ModuleDescription, inspect_module, script};
use cellswarm_types::CellError;

const WORKER_PROGRAM: &str = env!("CARGO_BIN_EXE_cellswarm-script-worker");

fn inspect_script(source: impl AsRef<[u8]>) -> Result<ModuleDescription, CellError> {
    script::set_worker_program(WORKER_PROGRAM);
    inspect_module(source.as_ref())
}

fn create_driver(source: &str) -> EngineDriver {
    inspect_script(source).unwrap();
    EngineDriver::new(source)
}

/// The method `run` evaluates its payload, in which `cell` is in scope. `stop` does nothing.
fn create_evaluator() -> EngineDriver {
    create_driver(
        "export const textPayload = ['run'];
        export default { run: (cell, source) => eval(source), stop() {} };",
    )
}
