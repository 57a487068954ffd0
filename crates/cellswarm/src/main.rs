//! The `cellswarm` binary: parses the command line and runs one command.

mod allocator;
mod backup_cells;
mod backup_file;
mod cell_selection;
mod commands;
mod connection;
mod contexts;
mod maintenance;
mod member_probe;
mod output;
mod parsers;
mod payload;
mod progress;
mod tls_arguments;
mod transfer;

use std::process::ExitCode;

use cellswarm_server::NodeError;
use clap::Parser;

/// Equals `RestartPreventExitStatus` in `packaging/cellswarm.service`.
const REMOVED_NODE_EXIT_STATUS: u8 = 3;

/// Durable actors on a swarm of small boards, with no central server.
#[derive(Parser)]
#[command(name = "cellswarm", version)]
struct CommandLine {
    #[command(subcommand)]
    command: commands::Command,
}

fn run_command(command: commands::Command) -> anyhow::Result<()> {
    let runtime = tokio::runtime::Builder::new_current_thread()
        .on_thread_start(cellswarm_engine::script::clear_inherited_pin)
        .on_thread_park(|| {
            cellswarm_engine::script::release_expired_pin();
            cellswarm_node::wait_for_pause_end();
        })
        .enable_all()
        .build()?;
    let result = runtime.block_on(command.run());
    // Dropping the runtime would wait for threads that are blocked on a hung disk.
    runtime.shutdown_background();
    result
}

fn main() -> ExitCode {
    match run_command(CommandLine::parse().command) {
        Ok(()) => ExitCode::SUCCESS,
        Err(error) if error.is::<output::StdoutClosed>() => ExitCode::SUCCESS,
        Err(error) => {
            eprintln!("error: {error:#}");
            let is_removal = error.downcast_ref().is_some_and(NodeError::is_removal);
            if is_removal { REMOVED_NODE_EXIT_STATUS.into() } else { ExitCode::FAILURE }
        }
    }
}
