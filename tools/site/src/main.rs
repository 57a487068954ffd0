//! Runs a whole site of nodes on capped boards through a scenario, and checks each promise.
//! `docs/site-testbed.md` is the manual.

mod boards;
mod commands;
mod degradation;
mod disks;
mod faults;
mod html;
mod lateness;
mod loads;
mod machine;
mod monitor;
mod placement;
mod results;
mod run;
mod scenario;
mod summary;
mod swarm;
mod sweep;
mod tables;
mod time_table;
mod traces;
mod verdicts;

use std::fs;
use std::path::{Path, PathBuf};

use anyhow::{Context, Result, ensure};
use clap::Parser;

use crate::results::Results;
use crate::summary::Summary;

/// Runs a site of cellswarm nodes on capped boards, and checks each promise
#[derive(Parser)]
struct Arguments {
    #[command(subcommand)]
    command: Command,
    /// Directory for the results, the report and the node logs
    #[arg(long, global = true, value_name = "DIR", default_value = "target/site")]
    output: PathBuf,
}

#[derive(clap::Subcommand)]
enum Command {
    /// Run a scenario, or this machine's part of it
    Run(run::RunOptions),
    /// Combine the results of all machines of one run
    Report {
        /// The output directory of each machine
        #[arg(required = true)]
        directories: Vec<PathBuf>,
    },
    /// Time file operations in a directory. `run` starts it on a card
    #[command(hide = true)]
    MeasureCard { directory: PathBuf },
}

fn main() -> Result<()> {
    let Arguments { command, output } = Arguments::parse();
    let parts = match command {
        Command::MeasureCard { directory } => {
            let measurement = cellswarm_board::measure_card(&directory)?;
            return Ok(serde_json::to_writer(std::io::stdout(), &measurement)?);
        }
        Command::Run(options) => {
            create_directory(&output)?;
            let results = run::run_scenario(&options, &output)?;
            results.write_file(&output)?;
            if results.machine_count > 1 {
                println!("Done. Pass every machine's output directory to `report`.");
                return Ok(());
            }
            vec![results]
        }
        Command::Report { directories } => directories
            .iter()
            .map(|directory| Results::read_file(directory))
            .collect::<Result<_>>()?,
    };
    write_report(&Results::merge(parts)?, &output)
}

fn create_directory(path: &Path) -> Result<()> {
    fs::create_dir_all(path).with_context(|| format!("cannot create {}", path.display()))
}

fn write_report(results: &Results, output_directory: &Path) -> Result<()> {
    create_directory(output_directory)?;
    let summary = Summary::new(results);
    let report_path = output_directory.join("report.html");
    fs::write(output_directory.join("summary.json"), serde_json::to_vec_pretty(&summary)?)?;
    fs::write(&report_path, html::render_report(results, &summary)?)?;
    println!("{summary}Report: {}", report_path.display());
    let failed_count = summary.verdicts.iter().filter(|verdict| !verdict.has_passed).count();
    ensure!(failed_count == 0, "{failed_count} of {} checks failed", summary.verdicts.len());
    Ok(())
}
