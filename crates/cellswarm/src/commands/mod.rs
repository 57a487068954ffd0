//! The commands. Each module has an `Arguments` type and a `run` function.

mod address;
mod apply;
mod audit;
mod backup;
mod bench;
mod call;
mod cell;
mod client;
mod completions;
mod context;
mod decommission;
mod demo;
mod deploy;
mod deployment;
mod dev;
mod doctor;
mod drain;
mod errors;
mod export;
mod init;
mod key;
mod keygen;
mod members;
mod new;
mod node;
mod placement;
mod query;
mod reboot;
mod recover;
mod restore;
mod restore_cells;
mod route;
mod sink;
mod status;
mod tail;
mod test;
mod time;
mod timer;
mod token;
mod upgrade;

pub use cell::list_all_cells;

#[derive(clap::Subcommand)]
pub enum Command {
    /// Run a farm on a temporary local cluster, kill nodes, and verify every message
    Demo(demo::Arguments),
    /// Run a local cluster in the foreground
    Dev(dev::Arguments),
    /// Create the project of a new cell type
    New(new::Arguments),
    /// Run a project's tests of cells, without a cluster
    Test(test::Arguments),
    /// Measure throughput and latency under open-loop load, and verify every answer
    Bench(bench::Arguments),
    /// Run one node
    Node(node::Arguments),
    /// Create a swarm key
    Keygen(keygen::Arguments),
    /// Form a new swarm from running nodes, and print an admin token
    Init(init::Arguments),
    /// Deploy or upgrade a cell type
    Deploy(deploy::Arguments),
    /// Make one swarm, or all contexts, match a file of types, routes, placement rules and the time zone
    Apply(apply::Arguments),
    /// List or roll back deployments
    Deployment(deployment::Arguments),
    /// Send one message to a cell, or to every matching cell, with safe retries
    Call(call::Arguments),
    /// Follow a cell's events and log lines
    Tail(tail::Arguments),
    /// List, inspect or delete cells
    Cell(cell::Arguments),
    /// Retry or cancel a timer of a cell
    Timer(timer::Arguments),
    /// List one state key of the cells that match a pattern and a condition
    Query(query::Arguments),
    /// List the cells whose calls, timers or sends have failed, and why
    Errors(errors::Arguments),
    /// List who has deployed, deleted, configured or called what
    Audit(audit::Arguments),
    /// Name risky topology, slow disks and other problems, each with its remedy
    Doctor(doctor::Arguments),
    /// Summarize nodes, cells and traffic, and the failures that the swarm survives
    Status(status::Arguments),
    /// Show or set calendar time, the time zone and the time sources
    Time(time::Arguments),
    /// List the nodes
    Members(members::Arguments),
    /// Move a node's cells to other hosts, or return it to service
    Drain(drain::Arguments),
    /// Move a node's replicas to other nodes, and remove it permanently
    Decommission(decommission::Arguments),
    /// Restart every node with no cell unavailable, or all together
    Reboot(reboot::Arguments),
    /// Show the members' releases and the cluster version, or finalize an upgrade
    Upgrade(upgrade::Arguments),
    /// Copy every cell and type to a file
    Backup(backup::Arguments),
    /// Load a backup into a swarm that has no user cells, or put chosen cells back in a running one
    Restore(restore::Arguments),
    /// Print the cells of a backup as JSON lines, without a swarm
    Export(export::Arguments),
    /// Restart the cells that have permanently lost a majority of their replicas
    Recover(recover::Arguments),
    /// Create, list or revoke API tokens
    Token(token::Arguments),
    /// Add, list or remove routes between MQTT topics and cells
    Route(route::Arguments),
    /// List or delete MQTT clients, or reset the sequence of a replaced device
    Client(client::Arguments),
    /// Add, list or remove the rules that keep cells in a zone or on a node
    Placement(placement::Arguments),
    /// Add, list or remove the HTTP endpoints that cells send to, or that receive their events
    Sink(sink::Arguments),
    /// Add, list or remove floating addresses, which survive the failure of a node
    Address(address::Arguments),
    /// Rotate the swarm key, or export its CA certificate
    Key(key::Arguments),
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
            Self::Test(arguments) => test::run(arguments),
            Self::Bench(arguments) => bench::run(arguments).await,
            Self::Node(arguments) => node::run(arguments).await,
            Self::Keygen(arguments) => keygen::run(arguments),
            Self::Init(arguments) => init::run(arguments).await,
            Self::Deploy(arguments) => deploy::run(arguments).await,
            Self::Apply(arguments) => apply::run(arguments).await,
            Self::Deployment(arguments) => deployment::run(arguments).await,
            Self::Call(arguments) => call::run(arguments).await,
            Self::Tail(arguments) => tail::run(arguments).await,
            Self::Cell(arguments) => cell::run(arguments).await,
            Self::Timer(arguments) => timer::run(arguments).await,
            Self::Query(arguments) => query::run(arguments).await,
            Self::Errors(arguments) => errors::run(arguments).await,
            Self::Audit(arguments) => audit::run(arguments).await,
            Self::Status(arguments) => status::run(arguments).await,
            Self::Doctor(arguments) => doctor::run(arguments).await,
            Self::Time(arguments) => time::run(arguments).await,
            Self::Members(arguments) => members::run(arguments).await,
            Self::Drain(arguments) => drain::run(arguments).await,
            Self::Decommission(arguments) => decommission::run(arguments).await,
            Self::Reboot(arguments) => reboot::run(arguments).await,
            Self::Upgrade(arguments) => upgrade::run(arguments).await,
            Self::Backup(arguments) => backup::run(arguments).await,
            Self::Restore(arguments) => restore::run(arguments).await,
            Self::Export(arguments) => export::run(arguments),
            Self::Recover(arguments) => recover::run(arguments).await,
            Self::Token(arguments) => token::run(arguments).await,
            Self::Route(arguments) => route::run(arguments).await,
            Self::Client(arguments) => client::run(arguments).await,
            Self::Placement(arguments) => placement::run(arguments).await,
            Self::Sink(arguments) => sink::run(arguments).await,
            Self::Address(arguments) => address::run(arguments).await,
            Self::Key(arguments) => key::run(arguments).await,
            Self::Context(arguments) => context::run(arguments),
            Self::Completions(arguments) => completions::run(arguments),
            Self::ScriptWorker => Ok(cellswarm_javascript::serve_requests()?),
        }
    }
}
