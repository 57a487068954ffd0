//! The commands. Each module has an `Arguments` type and a `run` function.

mod bench;
mod call;
mod cell;
mod completions;
mod context;
mod demo;
mod dev;
mod members;
mod new;
mod status;
mod tail;

#[derive(clap::Subcommand)]
pub enum Command {
    /// Run a farm on a temporary local cluster, kill nodes, and verify every message
    Demo(demo::Arguments),
    /// Run a local cluster in the foreground
    Dev(dev::Arguments),
    /// Create the project of a new cell type
    New(new::Arguments),
    /// Measure throughput and latency under open-loop load, and verify every answer
    Bench(bench::Arguments),
    /// Send one message to a cell, with safe retries
    Call(call::Arguments),
    /// Follow a cell's events and log lines
    Tail(tail::Arguments),
    /// List, inspect or delete cells
    Cell(cell::Arguments),
    /// Summarize the nodes and cell types
    Status(status::Arguments),
    /// List the nodes
    Members(members::Arguments),
    /// Store the URLs and token of each swarm under a name
    Context(context::Arguments),
    /// Print a shell completion script
    Completions(completions::Arguments),
    /// Run JavaScript cells for the node that started this process
    #[command(name = cellswarm_engine::script::protocol::WORKER_SUBCOMMAND, hide = true)]
    ScriptWorker,
}

impl Command {
    pub async fn run(self) -> anyhow::Result<()> {
        match self {
            Self::Demo(arguments) => demo::run(arguments).await,
            Self::Dev(arguments) => dev::run(arguments).await,
            Self::New(arguments) => new::run(arguments),
            Self::Bench(arguments) => bench::run(arguments).await,
            Self::Call(arguments) => call::run(arguments).await,
            Self::Tail(arguments) => tail::run(arguments).await,
            Self::Cell(arguments) => cell::run(arguments).await,
            Self::Status(arguments) => status::run(arguments).await,
            Self::Members(arguments) => members::run(arguments).await,
            Self::Context(arguments) => context::run(arguments),
            Self::Completions(arguments) => completions::run(arguments),
            Self::ScriptWorker => Ok(cellswarm_javascript::serve_requests()?),
        }
    }
}
