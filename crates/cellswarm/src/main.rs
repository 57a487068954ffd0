//! The `cellswarm` binary: parses the command line and runs one command.

mod commands;
mod connection;
mod contexts;
mod load_output;
mod output;
mod parsers;
mod payload;
mod signals;
mod tls_arguments;

use std::process::ExitCode;

use clap::Parser;

/// Durable actors on a swarm of small boards, with no central server.
#[derive(Parser)]
#[command(name = "cellswarm", version)]
struct CommandLine {
    #[command(subcommand)]
    command: commands::Command,
}

#[tokio::main(flavor = "current_thread")]
async fn main() -> ExitCode {
    match CommandLine::parse().command.run().await {
        Ok(()) => ExitCode::SUCCESS,
        Err(error) if error.is::<output::StdoutClosed>() => ExitCode::SUCCESS,
        Err(error) => {
            eprintln!("error: {error:#}");
            ExitCode::FAILURE
        }
    }
}
