//! The messages between a node and its script processes: length-prefixed postcard frames over a
//! Unix socket, which is the child's standard input. The child keeps no state between requests.

use std::io::{self, Read, Write};
use std::time::Duration;

use bytes::Bytes;
use cellswarm_types::{DeploymentNumber, Invocation, codec};
use serde::de::DeserializeOwned;
use serde::{Deserialize, Serialize};

use crate::ModuleDescription;
pub use crate::description::create_module_error;
pub use crate::run::Attempt;

/// The hidden subcommand that starts a script process.
pub const WORKER_SUBCOMMAND: &str = "script-worker";
/// Starts a script that consists of several files.
pub const BUNDLE_HEADER: &str = "// cellswarm bundle 1\n";
const MAX_FRAME_BYTES: usize = 16 << 20;
const HEADER_BYTES: usize = size_of::<u32>();

#[derive(Serialize, Deserialize)]
pub struct Request {
    /// The kernel terminates the child with `SIGPROF` when the task has used this much CPU time.
    pub cpu_time_limit: Duration,
    pub task: Task,
}

#[derive(Serialize, Deserialize)]
#[allow(clippy::large_enum_variant, reason = "nearly every task is a run, and none is stored")]
pub enum Task {
    /// The response is `Result<CompiledScript, CellError>`.
    Compile { source: String },
    /// The response is [`Attempt`].
    Run(RunTask),
}

#[derive(Serialize, Deserialize)]
pub struct RunTask {
    /// [`CompiledScript::code`].
    pub code: Bytes,
    pub invocation: Invocation,
    pub deployment: DeploymentNumber,
    pub max_state_bytes: usize,
    pub max_memory_bytes: usize,
}

#[derive(Serialize, Deserialize)]
pub struct CompiledScript {
    /// Opaque to the node, and valid only for the executable that produced it.
    pub code: Bytes,
    pub description: ModuleDescription,
}

pub fn write_frame(mut writer: impl Write, message: &impl Serialize) -> io::Result<()> {
    let mut frame = vec![0; HEADER_BYTES];
    codec::encode_into(message, &mut frame);
    let length = (frame.len() - HEADER_BYTES) as u32;
    frame[..HEADER_BYTES].copy_from_slice(&length.to_le_bytes());
    writer.write_all(&frame)
}

pub fn read_frame<T: DeserializeOwned>(mut reader: impl Read) -> io::Result<T> {
    let mut header = [0; HEADER_BYTES];
    reader.read_exact(&mut header)?;
    let length = u32::from_le_bytes(header) as usize;
    if length > MAX_FRAME_BYTES {
        return Err(io::Error::other(format!("frame length {length} exceeds {MAX_FRAME_BYTES}")));
    }
    let mut body = vec![0; length];
    reader.read_exact(&mut body)?;
    codec::decode(&body).map_err(io::Error::other)
}
