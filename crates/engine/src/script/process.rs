//! Starts, calls and stops one script process, and determines why it failed.

use std::io;
use std::os::fd::OwnedFd;
use std::os::unix::net::UnixStream;
use std::os::unix::process::{CommandExt, ExitStatusExt};
use std::path::PathBuf;
use std::process::{Child, Command, Stdio};
use std::sync::OnceLock;
use std::sync::atomic::{AtomicBool, Ordering};
use std::time::Duration;

use cellswarm_types::{CellError, ErrorCode};
use serde::de::DeserializeOwned;

use super::protocol::{Request, Task, WORKER_SUBCOMMAND, read_frame, write_frame};

/// Detects a stopped child. A running one reaches its CPU time limit much earlier.
const SOCKET_TIMEOUT: Duration = Duration::from_secs(30);

/// Limits the warnings to one per outage, because clients retry each failed run.
static IS_UNAVAILABLE: AtomicBool = AtomicBool::new(false);
static WORKER_PROGRAM: OnceLock<PathBuf> = OnceLock::new();

/// Makes script processes run `program` instead of the current executable, which in a test does
/// not have the worker subcommand. Only the first call has an effect.
pub fn set_worker_program(program: impl Into<PathBuf>) {
    WORKER_PROGRAM.get_or_init(|| program.into());
}

fn get_worker_program() -> io::Result<PathBuf> {
    match WORKER_PROGRAM.get() {
        Some(program) => Ok(program.clone()),
        // Refers to the running version even after an upgrade has replaced the file.
        None if cfg!(target_os = "linux") => Ok("/proc/self/exe".into()),
        None => std::env::current_exe(),
    }
}

#[derive(Debug, thiserror::Error)]
pub(crate) enum ProcessFailure {
    #[error("exceeded the CPU time limit of {0:?}; check it for an infinite loop")]
    CpuTimeExceeded(Duration),
    #[error("exhausted the stack or memory of its process; reduce its nesting depth or size")]
    Crashed,
    #[error("the script process is unavailable: {0}")]
    Unavailable(#[from] io::Error),
}

impl ProcessFailure {
    /// Applies `create_script_error` if the script caused the failure.
    pub fn into_error(self, create_script_error: impl FnOnce(Self) -> CellError) -> CellError {
        match self {
            Self::Unavailable(_) => ErrorCode::Unavailable.with_message(self.to_string()),
            _ => create_script_error(self),
        }
    }
}

/// A child process that starts on demand and is killed on drop.
#[derive(Default)]
pub(crate) struct ScriptProcess(Option<Connection>);

impl ScriptProcess {
    pub fn execute_task<T: DeserializeOwned>(
        &mut self,
        task: Task,
        cpu_time_limit: Duration,
    ) -> Result<T, ProcessFailure> {
        let request = Request { cpu_time_limit, task };
        let result = match self.send_request(&request) {
            // An operator or the OOM killer may have ended the process, so a new one retries.
            Err(ProcessFailure::Unavailable(_)) => self.send_request(&request),
            result => result,
        };
        let is_unavailable = matches!(result, Err(ProcessFailure::Unavailable(_)));
        let was_unavailable = IS_UNAVAILABLE.swap(is_unavailable, Ordering::Relaxed);
        if let Err(failure) = &result
            && is_unavailable
            && !was_unavailable
        {
            tracing::warn!("{failure}; this node cannot run JavaScript until that is resolved");
        }
        result
    }

    fn send_request<T: DeserializeOwned>(
        &mut self,
        request: &Request,
    ) -> Result<T, ProcessFailure> {
        let mut connection = self.0.take().map_or_else(Connection::spawn, Ok)?;
        let socket = &connection.socket;
        match write_frame(socket, request).and_then(|()| read_frame(socket)) {
            Ok(response) => {
                self.0 = Some(connection);
                Ok(response)
            }
            Err(error) => Err(match connection.kill_child()? {
                Some(libc::SIGPROF) => ProcessFailure::CpuTimeExceeded(request.cpu_time_limit),
                Some(libc::SIGABRT | libc::SIGSEGV | libc::SIGBUS) => ProcessFailure::Crashed,
                _ => ProcessFailure::Unavailable(error),
            }),
        }
    }
}

struct Connection {
    child: Child,
    socket: UnixStream,
}

impl Connection {
    fn spawn() -> io::Result<Self> {
        let (socket, child_socket) = UnixStream::pair()?;
        socket.set_read_timeout(Some(SOCKET_TIMEOUT))?;
        socket.set_write_timeout(Some(SOCKET_TIMEOUT))?;
        let child = Command::new(get_worker_program()?)
            .arg0("cellswarm")
            .arg(WORKER_SUBCOMMAND)
            .env_clear()
            .env("TZ", "UTC0")
            .stdin(OwnedFd::from(child_socket))
            .stdout(Stdio::null())
            .stderr(Stdio::null())
            .spawn()?;
        Ok(Self { child, socket })
    }

    /// Returns the signal that ended the child, which is not `SIGKILL` if it had already ended.
    fn kill_child(&mut self) -> io::Result<Option<i32>> {
        self.child.kill()?;
        Ok(self.child.wait()?.signal())
    }
}

impl Drop for Connection {
    fn drop(&mut self) {
        // If this fails, the child still exits when the socket closes.
        let _ = self.kill_child();
    }
}
