//! The child process that compiles and runs JavaScript and TypeScript cells. The node's side is
//! `cellswarm_engine::script`. The command line uses this crate to bundle scripts and to test them.
//!
//! # Invariant
//!
//! Every task gets its own QuickJS runtime, so no data passes between runs through globals, module
//! variables, prototypes or pending jobs.

mod bindings;
mod bundle;
mod bundler;
mod compile;
mod exception;
mod exports;
mod json;
mod modules;
mod payload_type;
mod process_limits;
mod promises;
mod sandbox;
mod test_runner;
mod transpile;

use std::io::{self, BufReader};
use std::os::fd::AsFd;
use std::os::unix::net::UnixStream;

use cellswarm_engine::script::protocol::{
    Attempt, Request, RunTask, Task, read_frame, write_frame,
};
use cellswarm_types::RunOutcome;

pub use crate::bundler::read_module;
use crate::process_limits::{apply_memory_limits, drop_capabilities, set_cpu_timer};
use crate::sandbox::Sandbox;
pub use crate::test_runner::{TestResult, run_test_file};

/// The TypeScript declarations of the cell API.
pub const TYPE_DECLARATIONS: &str = include_str!("../cell.d.ts");
/// The TypeScript declarations of the module `cellswarm:test`.
pub const TEST_TYPE_DECLARATIONS: &str = include_str!("../testing.d.ts");

/// Serves requests from the socket on standard input until the node closes it or exits.
pub fn serve_requests() -> io::Result<()> {
    // The node attributes an abort to the script. oxc panics when it cannot allocate.
    std::panic::set_hook(Box::new(|_| std::process::abort()));
    apply_memory_limits()?;
    drop_capabilities()?;
    let socket = UnixStream::from(io::stdin().as_fd().try_clone_to_owned()?);
    let mut reader = BufReader::new(&socket);
    let prelude = compile::compile_prelude().map_err(io::Error::other)?;
    loop {
        let request: Request = match read_frame(&mut reader) {
            Err(error) if error.kind() == io::ErrorKind::UnexpectedEof => return Ok(()),
            result => result?,
        };
        set_cpu_timer(Some(request.cpu_time_limit))?;
        match request.task {
            Task::Compile { source } => {
                send_response(&socket, compile::compile_script(&source, &prelude))
            }
            Task::Run(task) => send_response(&socket, run_task(task, &prelude)),
        }?;
    }
}

fn run_task(task: RunTask, prelude: &compile::Prelude) -> Attempt {
    match Sandbox::load_module(prelude, &task.code, task.invocation.calendar.zone.clone()) {
        Ok(sandbox) => sandbox.run_task(task),
        Err(failure) => Attempt {
            outcome: RunOutcome {
                deployment: task.deployment,
                result: Err(failure.error),
                log_lines: Vec::new(),
            },
            is_exhausted: false,
            consumed_fuel: 0,
        },
    }
}

/// Disarms the timer first, so that the node cannot attribute its expiry to the next request.
fn send_response(socket: &UnixStream, response: impl serde::Serialize) -> io::Result<()> {
    set_cpu_timer(None)?;
    write_frame(socket, &response)
}
