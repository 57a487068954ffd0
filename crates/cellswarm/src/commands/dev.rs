//! `cellswarm dev`: runs a local cluster in the foreground.

use std::convert::Infallible;
use std::path::{Path, PathBuf};
use std::time::Duration;

use anyhow::{Context, Result, ensure};
use cellswarm_api::DEFAULT_REPLICA_COUNT;
use cellswarm_client::Client;
use cellswarm_examples::EXAMPLE_TYPES;
use cellswarm_launcher::{
    ClusterOptions, DEFAULT_DATA_DIRECTORY, LocalCluster, NodeOptions, NodeProcess,
    wait_for_termination,
};
use cellswarm_types::validate_identifier;
use serde_json::json;
use tokio::time::sleep;

use crate::output::{OutputArguments, format_table};

const DEFAULT_NODE_COUNT: usize = 7;
/// `dev` sets it to unlimited. A node's default protects SD cards, and would slow a sequential client
/// to about 10 messages per second once its burst is spent (journal/flash-wear.md).
const WEAR_BUDGET_VARIABLE: &str = "CELLSWARM_WEAR_BUDGET_GB_PER_DAY";
const POLL_INTERVAL: Duration = Duration::from_millis(100);

#[derive(clap::Args)]
pub struct Arguments {
    /// Number of nodes. An existing cluster can grow but not shrink [default: 7, or as many per zone as replicas, or as before]
    #[arg(long = "nodes", value_name = "COUNT", value_parser = clap::value_parser!(u16).range(1..=1000))]
    node_count: Option<u16>,
    /// Spread the nodes over the zones zone-1 to zone-COUNT [default: none, or as before]
    #[arg(long = "zones", value_name = "COUNT", value_parser = clap::value_parser!(u16).range(1..=1000))]
    zone_count: Option<u16>,
    /// Replicas per cell in a new cluster
    #[arg(long = "replicas", value_name = "COUNT", default_value_t = DEFAULT_REPLICA_COUNT)]
    replica_count: usize,
    /// Directory of the cluster. If it holds one, that cluster resumes
    #[arg(long = "data-dir", value_name = "DIR", default_value = DEFAULT_DATA_DIRECTORY)]
    data_directory: PathBuf,
    /// Deploy this module now and whenever it changes. TYPE defaults to the file's stem
    #[arg(long = "watch", value_name = "[TYPE=]FILE", value_parser = parse_watched_module)]
    watched_modules: Vec<WatchedModule>,
    /// Additional flags for every `cellswarm node` process
    #[arg(last = true, value_name = "NODE_FLAGS")]
    node_arguments: Vec<String>,
    #[command(flatten)]
    output: OutputArguments,
}

#[derive(Clone)]
struct WatchedModule {
    type_name: String,
    path: PathBuf,
}

pub async fn run(arguments: Arguments) -> Result<()> {
    tokio::select! {
        biased;
        result = wait_for_termination() => result,
        Err(error) = run_cluster(arguments) => Err(error),
    }
}

async fn run_cluster(arguments: Arguments) -> Result<Infallible> {
    let options = build_cluster_options(&arguments)?;
    eprintln!("Starting {} nodes in {}", options.nodes.len(), options.directory.display());
    let mut cluster = LocalCluster::start(options).await?;
    let summary = json!({"cluster_file": cluster.cluster_file_path(), "urls": cluster.list_urls()});
    arguments.output.print_result(&summary, |_| format_cluster(&cluster, &arguments))?;
    let client = Client::new(cluster.build_client_config())?;
    for module in arguments.watched_modules {
        tokio::spawn(deploy_on_change(client.clone(), module));
    }
    loop {
        sleep(POLL_INTERVAL).await;
        for node in &mut cluster.nodes {
            if let Some(status) = node.poll_exit() {
                let name = &node.options.name;
                eprintln!(
                    "{name} exited ({status}); cluster.json has the command that restarts it"
                );
            }
        }
    }
}

fn build_cluster_options(arguments: &Arguments) -> Result<ClusterOptions> {
    let Arguments { data_directory, replica_count, .. } = arguments;
    let stored_count = LocalCluster::read_node_count(data_directory)?;
    let zone_count = arguments.zone_count.map(usize::from);
    let default_count = DEFAULT_NODE_COUNT.max(zone_count.unwrap_or(0) * replica_count);
    let node_count =
        arguments.node_count.map(usize::from).max(stored_count).unwrap_or(default_count);
    ensure!(
        zone_count <= Some(node_count),
        "{node_count} nodes cannot fill every zone; raise --nodes or lower --zones"
    );
    ensure!(
        stored_count.is_some() || node_count >= *replica_count,
        "{node_count} nodes cannot hold {replica_count} replicas per cell; raise --nodes or lower \
         --replicas"
    );
    let mut options = ClusterOptions::new(std::env::current_exe()?, data_directory, node_count);
    options.replica_count = *replica_count;
    options.zone_count = zone_count;
    options.types = EXAMPLE_TYPES.to_vec();
    for node in &mut options.nodes {
        node.extra_arguments.clone_from(&arguments.node_arguments);
        if std::env::var_os(WEAR_BUDGET_VARIABLE).is_none() {
            node.environment.push((WEAR_BUDGET_VARIABLE.to_owned(), "0".to_owned()));
        }
    }
    Ok(options)
}

fn format_cluster(cluster: &LocalCluster, arguments: &Arguments) -> String {
    let format_row = |node: &NodeProcess| {
        let pid = node.pid().unwrap_or_default().to_string();
        let NodeOptions { name, power, zone, .. } = node.options.clone();
        [name, node.url(), power, zone, pid]
    };
    let is_default_directory = arguments.data_directory == Path::new(DEFAULT_DATA_DIRECTORY);
    format!(
        "{}\n\nThe cluster is ready; its token is in {}. Press Ctrl-C to stop it.\n\
         Try: cellswarm call kv/counter add '{{\"key\": \"visits\", \"amount\": 1}}'{}",
        format_table(["NAME", "URL", "POWER", "ZONE", "PID"], cluster.nodes.iter().map(format_row)),
        cluster.cluster_file_path().display(),
        if is_default_directory { "" } else { " --url URL --token TOKEN" }
    )
}

fn parse_watched_module(text: &str) -> Result<WatchedModule> {
    let file_stem = Path::new(text).file_stem().and_then(|stem| stem.to_str());
    let (type_name, path) =
        text.split_once('=').or(file_stem.zip(Some(text))).context("expected a file name")?;
    validate_identifier("type name", type_name)?;
    ensure!(Path::new(path).is_file(), "{path} is not a file");
    Ok(WatchedModule { type_name: type_name.to_owned(), path: path.into() })
}

/// Polls the files, which also follows editors that save by renaming. A version is deployed once it
/// has been unchanged for one interval, so that a partly written file is skipped.
async fn deploy_on_change(client: Client, WatchedModule { type_name, path }: WatchedModule) {
    let (mut previous_content, mut handled_content) = (None, None);
    loop {
        sleep(POLL_INTERVAL).await;
        let (start_time, path_copy) = (std::time::Instant::now(), path.clone());
        let read =
            move || super::deploy::read_module(&path_copy).map_err(|error| format!("{error:#}"));
        let content = tokio::task::spawn_blocking(read).await.ok();
        // Limits the share of a core that bundling a large project uses.
        sleep(10 * start_time.elapsed()).await;
        let is_stable = std::mem::replace(&mut previous_content, content.clone()) == content;
        let module = match content.clone().filter(|_| is_stable && content != handled_content) {
            Some(Ok(module)) => module,
            Some(Err(error)) => {
                eprintln!("error: cannot deploy {}: {error}", path.display());
                handled_content = content;
                continue;
            }
            None => continue,
        };
        match client.force_deploy_type(&type_name, module).await {
            Ok(info) => {
                super::deploy::print_payload_warnings(&type_name, &info.methods);
                eprintln!("Deployed {type_name} (deployment {})", info.deployment);
            }
            Err(error) => {
                eprintln!("error: cannot deploy {}: {error}", path.display());
                if error.is_transient() {
                    continue;
                }
            }
        }
        handled_content = content;
    }
}
