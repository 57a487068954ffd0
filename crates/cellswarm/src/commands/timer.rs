//! `cellswarm timer`: retries or cancels a cell's timer.

use anyhow::Result;
use cellswarm_client::CellName;

use crate::connection::ConnectionArguments;
use crate::output::OutputArguments;

#[derive(clap::Args)]
pub struct Arguments {
    #[command(subcommand)]
    action: Action,
    #[command(flatten)]
    connection: ConnectionArguments,
    #[command(flatten)]
    output: OutputArguments,
}

#[derive(clap::Subcommand)]
enum Action {
    /// Run a failed or parked timer again now
    Retry(TimerArguments),
    /// Remove a timer, with its failed firing and all later ones
    Cancel(TimerArguments),
}

#[derive(clap::Args)]
struct TimerArguments {
    #[arg(value_name = "TYPE/NAME")]
    cell: CellName,
    /// Name of the timer, as `cellswarm cell inspect` shows it
    #[arg(value_parser = clap::builder::NonEmptyStringValueParser::new())]
    timer: String,
}

pub async fn run(Arguments { action, connection, output }: Arguments) -> Result<()> {
    let client = connection.create_client()?;
    match action {
        Action::Retry(TimerArguments { cell, timer }) => {
            output.print_result(&client.retry_timer(&cell, &timer).await?, |_| {
                format!("Timer {timer} is due; `cellswarm cell inspect {cell}` shows whether it fails again")
            })
        }
        Action::Cancel(TimerArguments { cell, timer }) => {
            output.print_result(&client.cancel_timer(&cell, &timer).await?, |_| {
                format!("Cancelled timer {timer} of {cell}")
            })
        }
    }
}
