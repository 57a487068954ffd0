//! One script process and its pipes. Every wait has a timeout, and a transfer can be continued later
//! by another thread.

use std::io::{self, ErrorKind, Write};
use std::os::fd::AsFd;
use std::os::unix::process::{CommandExt, ExitStatusExt};
use std::path::PathBuf;
use std::process::{Child, ChildStdin, ChildStdout, Command, Stdio};
use std::sync::OnceLock;
use std::time::{Duration, Instant};

use cellswarm_types::{CellError, ErrorCode, codec};
use rustix::event::{PollFd, PollFlags, poll};
use rustix::io::{Errno, ioctl_fionbio};
use rustix::process::Pid;

use super::affinity::ChildAffinity;
use super::protocol::{
    HEADER_BYTES, RETAINED_BUFFER_BYTES, WORKER_SUBCOMMAND, describe_cpu_limit, finish_frame,
    start_frame,
};

/// A child that has a task and uses no CPU time in this many checks is stopped or deadlocked.
/// Counting checks instead of elapsed time tolerates a pause of the whole node.
const MAX_IDLE_CHECK_COUNT: u32 = 7;
const PROGRESS_CHECK_INTERVAL: Duration = Duration::from_millis(100);
const MAX_FRAME_BYTES: usize = 8 << 20;
const MIN_READ_BYTES: usize = 4096;

static WORKER_PROGRAM: OnceLock<PathBuf> = OnceLock::new();

/// Makes script processes run `program` instead of the current executable, which in a test does
/// not have the worker subcommand. Only the first call has an effect.
pub fn set_worker_program(program: impl Into<PathBuf>) {
    WORKER_PROGRAM.get_or_init(|| program.into());
}

fn get_worker_program() -> PathBuf {
    // Refers to the running version even after an upgrade has replaced the file.
    WORKER_PROGRAM.get().cloned().unwrap_or_else(|| "/proc/self/exe".into())
}

#[derive(Debug, thiserror::Error)]
pub(crate) enum ProcessFailure {
    #[error("{}", describe_cpu_limit(*.0))]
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

/// The frame that is being sent.
#[derive(Default)]
pub(super) struct Output {
    frame: Vec<u8>,
    written_bytes: usize,
}

impl Output {
    /// The messages that are appended before the next transfer form one frame.
    pub fn append_message(&mut self, message: &impl serde::Serialize) {
        if self.written_bytes == self.frame.len() {
            start_frame(&mut self.frame);
            self.written_bytes = 0;
        }
        codec::encode_into(message, &mut self.frame);
        finish_frame(&mut self.frame);
    }
}

/// The child is killed on drop. The two sides take turns: each sends one frame.
pub(super) struct Connection {
    child: Child,
    writer: ChildStdin,
    reader: ChildStdout,
    pub output: Output,
    input: Vec<u8>,
    reported_cpu_time: Duration,
    affinity: ChildAffinity,
}

impl Connection {
    pub fn spawn() -> io::Result<Self> {
        let mut child = Command::new(get_worker_program())
            .arg0("cellswarm")
            .arg(WORKER_SUBCOMMAND)
            .env_clear()
            .env("TZ", "UTC0")
            .stdin(Stdio::piped())
            .stdout(Stdio::piped())
            .stderr(Stdio::null())
            .spawn()?;
        let (writer, reader) = child.stdin.take().zip(child.stdout.take()).expect("both are piped");
        let affinity = ChildAffinity::new(Pid::from_child(&child));
        let connection = Self {
            child,
            writer,
            reader,
            output: Output::default(),
            input: Vec::new(),
            reported_cpu_time: Duration::ZERO,
            affinity,
        };
        ioctl_fionbio(&connection.writer, true)?;
        ioctl_fionbio(&connection.reader, true)?;
        Ok(connection)
    }

    pub fn has_frame(&self) -> bool {
        self.get_body_length().is_some_and(|length| self.input.len() - HEADER_BYTES >= length)
    }

    /// Returns the CPU time that the child has used for the frames since the previous call. Unlike the
    /// time of the wait, it excludes pauses by a CPU quota.
    pub fn take_cpu_time(&mut self) -> Duration {
        std::mem::take(&mut self.reported_cpu_time)
    }

    /// Passes the body of the received frame to `handle_frame`, and then discards it.
    pub fn consume_frame<T>(&mut self, handle_frame: impl FnOnce(&[u8], &mut Output) -> T) -> T {
        let (body, trailer) =
            self.input[HEADER_BYTES..].split_last_chunk().unwrap_or((&[], &[0; 4]));
        self.reported_cpu_time += Duration::from_micros(u32::from_le_bytes(*trailer).into());
        let result = handle_frame(body, &mut self.output);
        self.input.clear();
        self.input.shrink_to(RETAINED_BUFFER_BYTES);
        result
    }

    /// Handles frames until `handle_frame` returns a value. Returns `None` after `pause_count + 1` times
    /// `timeout`. A step counts for at most `timeout`, so that `pause_count` pauses of the whole node, such
    /// as by a CPU quota, do not end the wait.
    pub fn try_exchange_frames<T>(
        &mut self,
        timeout: Duration,
        pause_count: u32,
        mut handle_frame: impl FnMut(&[u8], &mut Output) -> io::Result<Option<T>>,
    ) -> io::Result<Option<T>> {
        let _pinned_thread = self.affinity.pin_to_current_cpu();
        let (mut counted_time, mut step_time) = (Duration::ZERO, Instant::now());
        while counted_time < (pause_count + 1) * timeout {
            self.transfer_bytes(timeout)?;
            if self.has_frame()
                && let Some(value) = self.consume_frame(&mut handle_frame)?
            {
                return Ok(Some(value));
            }
            let start_time = std::mem::replace(&mut step_time, Instant::now());
            counted_time += (step_time - start_time).min(timeout);
        }
        Ok(None)
    }

    /// Handles frames until `handle_frame` returns a value.
    pub fn exchange_frames<T>(
        &mut self,
        mut handle_frame: impl FnMut(&[u8], &mut Output) -> io::Result<Option<T>>,
    ) -> io::Result<T> {
        self.affinity.unpin_child();
        loop {
            self.wait_for_frame()?;
            if let Some(value) = self.consume_frame(&mut handle_frame)? {
                return Ok(value);
            }
        }
    }

    /// Writes or reads some bytes. Returns false if that was not possible within `timeout`.
    fn transfer_bytes(&mut self, timeout: Duration) -> io::Result<bool> {
        let timeout = timeout.try_into().map_err(io::Error::other)?;
        let wait_until_ready =
            |pipe: &dyn AsFd, flags| match poll(&mut [PollFd::new(&pipe, flags)], Some(&timeout)) {
                Err(Errno::INTR) => Ok(false),
                result => result.map(|ready_count| ready_count > 0),
            };
        let Output { frame, written_bytes } = &mut self.output;
        while *written_bytes < frame.len() {
            match self.writer.write(&frame[*written_bytes..]) {
                Err(error) if error.kind() == ErrorKind::WouldBlock => {
                    return Ok(wait_until_ready(&self.writer, PollFlags::OUT)?);
                }
                result => *written_bytes += result?,
            }
        }
        if !wait_until_ready(&self.reader, PollFlags::IN)? {
            return Ok(false);
        }
        let length = self.get_body_length().unwrap_or(0);
        if length > MAX_FRAME_BYTES {
            return Err(io::Error::other(format!(
                "frame length {length} exceeds {MAX_FRAME_BYTES}"
            )));
        }
        self.input.reserve(length + MIN_READ_BYTES - self.input.len());
        match rustix::io::read(&self.reader, rustix::buffer::spare_capacity(&mut self.input))? {
            0 => Err(ErrorKind::UnexpectedEof.into()),
            _ => Ok(true),
        }
    }

    /// Waits for as long as the child makes progress.
    pub fn wait_for_frame(&mut self) -> io::Result<()> {
        let (mut cpu_time, mut idle_check_count) = (Duration::ZERO, 0);
        while !self.has_frame() {
            if self.transfer_bytes(PROGRESS_CHECK_INTERVAL)? {
                continue;
            }
            let previous_cpu_time = std::mem::replace(&mut cpu_time, self.read_cpu_time()?);
            idle_check_count = if cpu_time == previous_cpu_time { idle_check_count + 1 } else { 0 };
            if idle_check_count == MAX_IDLE_CHECK_COUNT {
                return Err(io::Error::other("it is stopped or hung"));
            }
        }
        Ok(())
    }

    /// Ends the child after `error`, and returns the cause.
    pub fn diagnose_failure(
        mut self,
        error: io::Error,
        cpu_time_limit: Duration,
    ) -> ProcessFailure {
        match self.kill_child() {
            Ok(Some(libc::SIGPROF)) => ProcessFailure::CpuTimeExceeded(cpu_time_limit),
            Ok(Some(libc::SIGABRT | libc::SIGSEGV | libc::SIGBUS)) => ProcessFailure::Crashed,
            _ => ProcessFailure::Unavailable(error),
        }
    }

    fn get_body_length(&self) -> Option<usize> {
        self.input.first_chunk().map(|header| u32::from_le_bytes(*header) as usize)
    }

    fn read_cpu_time(&self) -> io::Result<Duration> {
        let (mut clock, mut time) = (0, libc::timespec::default());
        // SAFETY: `clock` and `time` are valid for writes.
        let is_read = unsafe {
            libc::clock_getcpuclockid(self.child.id() as _, &mut clock) == 0
                && libc::clock_gettime(clock, &mut time) == 0
        };
        let cpu_time = is_read.then(|| Duration::new(time.tv_sec as _, time.tv_nsec as _));
        cpu_time.ok_or_else(|| io::Error::other("its CPU clock cannot be read"))
    }

    /// Returns the signal that ended the child, which is not `SIGKILL` if it had already ended.
    fn kill_child(&mut self) -> io::Result<Option<i32>> {
        self.child.kill()?;
        Ok(self.child.wait()?.signal())
    }
}

impl Drop for Connection {
    fn drop(&mut self) {
        // If this fails, the child still exits when its input closes.
        let _ = self.kill_child();
    }
}
