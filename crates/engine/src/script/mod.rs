//! Runs JavaScript in child processes of the same executable.
//!
//! Some QuickJS built-ins cannot be interrupted, and deeply nested source overflows the parser's
//! stack, so a script is never parsed or run in the node's own process. The crate
//! `cellswarm-javascript` implements the child's side of [`protocol`].

mod affinity;
mod batch;
mod connection;
mod exchange;
mod process;
pub mod protocol;

use std::io;
use std::sync::Arc;
use std::sync::atomic::{AtomicU64, Ordering};

use bytes::Bytes;
use cellswarm_types::{CellError, codec};
use parking_lot::Mutex;
use rustc_hash::FxHashMap;

pub(crate) use self::affinity::release_pin;
pub use self::affinity::{clear_inherited_pin, release_expired_pin};
pub use self::connection::set_worker_program;
use self::connection::{Connection, ProcessFailure};
pub(crate) use self::process::{ScriptProcess, StartedRun};
use self::protocol::{CompiledScript, LOAD_CPU_TIME, Task};
use crate::description::create_module_error;

/// The compiler needs about 2 MiB for a source of this length, and 15 MiB for the densest one.
const MAX_SMALL_SOURCE_BYTES: usize = 16 << 10;
/// The predicted keys of all methods of a script. One method's take up to 6 KiB.
const MAX_PREDICTION_BYTES: usize = 16 << 10;

/// The process for runs above the short budget. Such a run and the compilation of a large source
/// exclude each other through this lock, because their memory together could exceed the node's.
pub(crate) static LONG_RUN_PROCESS: Mutex<Option<ScriptProcess>> = Mutex::new(None);

pub(crate) struct Script {
    id: u64,
    pub code: Bytes,
    method_names: Arc<[String]>,
    /// The keys that a recent run of each method has read. They are sent with its next task.
    predicted_keys: Mutex<FxHashMap<String, Vec<String>>>,
}

impl Script {
    pub fn estimate_memory_bytes(&self) -> usize {
        self.code.len() + count_string_bytes(&self.method_names) + MAX_PREDICTION_BYTES
    }

    /// Stores the `keys` that a run of `method` has read.
    fn store_prediction(&self, method: &str, keys: Vec<String>) {
        let mut predictions = self.predicted_keys.lock();
        predictions.insert(method.to_owned(), keys);
        let sizes = predictions.iter().map(|(name, keys)| name.len() + count_string_bytes(keys));
        if sizes.sum::<usize>() > MAX_PREDICTION_BYTES {
            predictions.retain(|name, _| name == method);
        }
    }
}

fn count_string_bytes(strings: &[String]) -> usize {
    size_of_val(strings) + strings.iter().map(String::len).sum::<usize>()
}

impl From<CompiledScript> for Script {
    fn from(CompiledScript { code, description }: CompiledScript) -> Self {
        static NEXT_ID: AtomicU64 = AtomicU64::new(0);
        let method_names = description.methods.into_iter().map(|method| method.name).collect();
        Self {
            id: NEXT_ID.fetch_add(1, Ordering::Relaxed),
            code,
            method_names,
            predicted_keys: Mutex::default(),
        }
    }
}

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
    let response = match run_compiler(source) {
        Err(ProcessFailure::Unavailable(_)) => run_compiler(source),
        response => response,
    };
    response.unwrap_or_else(|failure| {
        Err(failure.into_error(|cause| create_module_error(format!("loading the script {cause}"))))
    })
}

fn run_compiler(source: &str) -> Result<Result<CompiledScript, CellError>, ProcessFailure> {
    let mut connection = Connection::spawn()?;
    connection.output.append_message(&Task::Compile { source });
    match connection.wait_for_frame() {
        Ok(()) => Ok(connection
            .consume_frame(|frame, _| codec::decode(frame))
            .map_err(io::Error::other)?),
        Err(error) => Err(connection.diagnose_failure(error, LOAD_CPU_TIME)),
    }
}
