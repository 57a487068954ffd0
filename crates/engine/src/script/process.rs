//! Starts, calls and stops one script process, and determines why it failed.

use std::io::{self, Read, Write};
use std::os::fd::OwnedFd;
use std::os::unix::net::UnixStream;
use std::os::unix::process::{CommandExt, ExitStatusExt};
use std::path::PathBuf;
use std::process::{Child, Command, Stdio};
use std::sync::OnceLock;
use std::sync::atomic::{AtomicBool, Ordering};
use std::time::{Duration, Instant};

use cellswarm_types::{CellError, ErrorCode};
use serde::de::DeserializeOwned;

use super::protocol::{Request, Task, WORKER_SUBCOMMAND, read_frame, write_frame};

/// A child that has a task and uses no CPU time in this many checks is stopped or deadlocked.
/// Counting checks instead of elapsed time tolerates a pause of the whole node.
const MAX_IDLE_CHECK_COUNT: u32 = 7;
const PROGRESS_CHECK_INTERVAL: Duration = Duration::from_millis(100);
/// After a replacement has failed too, tasks fail at once for this long.
const RESTART_DELAY: Duration = Duration::from_millis(500);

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
pub(crate) struct ScriptProcess {
    connection: Option<Connection>,
    /// When a child and its replacement last failed.
    failure_time: Option<Instant>,
}

impl ScriptProcess {
    pub fn execute_task<T: DeserializeOwned>(
        &mut self,
        task: Task,
        cpu_time_limit: Duration,
    ) -> Result<T, ProcessFailure> {
        if self.failure_time.is_some_and(|time| time.elapsed() < RESTART_DELAY) {
            return Err(io::Error::other("it has just failed twice").into());
        }
        let request = Request { cpu_time_limit, task };
        let result = match self.send_request(&request) {
            // An operator or the OOM killer may have ended the process, so a new one retries.
            Err(ProcessFailure::Unavailable(_)) => self.send_request(&request),
            result => result,
        };
        let is_unavailable = matches!(result, Err(ProcessFailure::Unavailable(_)));
        self.failure_time = is_unavailable.then(Instant::now);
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
        let mut connection = self.connection.take().map_or_else(Connection::spawn, Ok)?;
        match write_frame(&mut connection, request).and_then(|()| read_frame(&mut connection)) {
            Ok(response) => {
                self.connection = Some(connection);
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
        socket.set_read_timeout(Some(PROGRESS_CHECK_INTERVAL))?;
        socket.set_write_timeout(Some(PROGRESS_CHECK_INTERVAL))?;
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

    /// Repeats `operation` after each timeout, for as long as the child makes progress.
    fn retry_while_running<T>(
        &self,
        mut operation: impl FnMut(&UnixStream) -> io::Result<T>,
    ) -> io::Result<T> {
        let (mut cpu_time, mut idle_check_count) = (Duration::ZERO, 0);
        while idle_check_count < MAX_IDLE_CHECK_COUNT {
            match operation(&self.socket) {
                Err(error) if error.kind() == io::ErrorKind::WouldBlock => {}
                result => return result,
            }
            let previous_cpu_time = std::mem::replace(&mut cpu_time, read_cpu_time(&self.child)?);
            idle_check_count = if cpu_time == previous_cpu_time { idle_check_count + 1 } else { 0 };
        }
        Err(io::Error::other("it is stopped or hung"))
    }

    /// Returns the signal that ended the child, which is not `SIGKILL` if it had already ended.
    fn kill_child(&mut self) -> io::Result<Option<i32>> {
        self.child.kill()?;
        Ok(self.child.wait()?.signal())
    }
}

fn read_cpu_time(child: &Child) -> io::Result<Duration> {
    let (mut clock, mut time) = (0, libc::timespec::default());
    // SAFETY: `clock` and `time` are valid for writes.
    let is_read = unsafe {
        libc::clock_getcpuclockid(child.id() as _, &mut clock) == 0
            && libc::clock_gettime(clock, &mut time) == 0
    };
    let cpu_time = is_read.then(|| Duration::new(time.tv_sec as _, time.tv_nsec as _));
    cpu_time.ok_or_else(|| io::Error::other("its CPU clock cannot be read"))
}

impl Read for Connection {
    fn read(&mut self, buffer: &mut [u8]) -> io::Result<usize> {
        self.retry_while_running(|mut socket| socket.read(buffer))
    }
}

impl Write for Connection {
    fn write(&mut self, buffer: &[u8]) -> io::Result<usize> {
        self.retry_while_running(|mut socket| socket.write(buffer))
    }

    fn flush(&mut self) -> io::Result<()> {
        Ok(())
    }
}

impl Drop for Connection {
    fn drop(&mut self) {
        // If this fails, the child still exits when the socket closes.
        let _ = self.kill_child();
    }
}
