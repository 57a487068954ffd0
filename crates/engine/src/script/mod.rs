//! Runs JavaScript in child processes of the same executable.
//!
//! Some QuickJS built-ins cannot be interrupted, and deeply nested source overflows the parser's
//! stack, so a script is never parsed or run in the node's own process. The crate
//! `cellswarm-javascript` implements the child's side of [`protocol`].

mod process;
pub mod protocol;

use std::time::Duration;

use cellswarm_types::CellError;
use parking_lot::Mutex;

pub(crate) use self::process::ScriptProcess;
pub use self::process::set_worker_program;
use self::protocol::{CompiledScript, Task};
use crate::description::create_module_error;

const COMPILE_CPU_TIME: Duration = Duration::from_secs(3);
/// The compiler needs about 2 MiB for a source of this length, and 15 MiB for the densest one.
const MAX_SMALL_SOURCE_BYTES: usize = 16 << 10;

/// The process for runs above the short budget. Such a run and the compilation of a large source
/// exclude each other through this lock, because their memory together could exceed the node's.
pub(crate) static LONG_RUN_PROCESS: Mutex<Option<ScriptProcess>> = Mutex::new(None);

/// Compiles `source` in a new process, whose exit returns the compiler's memory.
pub(crate) fn compile_script(source: &[u8]) -> Result<CompiledScript, CellError> {
    /// Concurrent compilers could exceed the node's memory limit.
    static COMPILER_LOCK: Mutex<()> = Mutex::new(());
    let source = str::from_utf8(source).map_err(|error| {
        create_module_error(format!(
            "expected a Wasm binary, or JavaScript or TypeScript encoded as UTF-8 ({error})"
        ))
    })?;
    let mut long_run_process =
        (source.len() > MAX_SMALL_SOURCE_BYTES).then(|| LONG_RUN_PROCESS.lock());
    if let Some(process) = &mut long_run_process {
        process.take();
    }
    let _guard = COMPILER_LOCK.lock();
    let task = Task::Compile { source: source.to_owned() };
    let response = ScriptProcess::default().execute_task(task, COMPILE_CPU_TIME);
    response.unwrap_or_else(|failure| {
        Err(failure.into_error(|cause| create_module_error(format!("loading the script {cause}"))))
    })
}
