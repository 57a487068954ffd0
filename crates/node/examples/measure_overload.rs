//! Offers open-loop `kv add` load to 5 nodes, one thread each, without HTTP, and checks the counts.
//!
//! Usage: `measure_overload RATE...`. Each rate, in messages per second, is one phase. Node N
//! listens on 127.0.1.N, so `tc` on the loopback interface of a network namespace can cap each link.

use std::error::Error;
use std::path::Path;
use std::time::{Duration, Instant};

use bytes::Bytes;
use cellswarm_membership::Genesis;
use cellswarm_node::{NodeConfig, NodeHandle, start_node};
use cellswarm_transport::SwarmKey;
use cellswarm_types::{CellName, ErrorCode, Operation, Request};
use nix::time::ClockId;
use tokio::runtime::{Builder, Handle};
use tokio::sync::mpsc;

const NODE_COUNT: u8 = 5;
const CELL_COUNT: usize = 1_000;
const PHASE_DURATION: Duration = Duration::from_secs(4);
const TIMEOUT: Duration = Duration::from_secs(5);

/// The latency of a success, or the code of an error.
type Outcome = Result<Duration, ErrorCode>;

#[tokio::main(flavor = "current_thread")]
async fn main() -> Result<(), Box<dyn Error>> {
    let directory = tempfile::tempdir()?;
    let nodes = start_swarm(directory.path()).await?;
    let (mut success_count, mut unknown_count) = (0, 0);
    for rate in std::env::args().skip(1) {
        let start_cpu_time = ClockId::CLOCK_PROCESS_CPUTIME_ID.now()?;
        let node_rate = rate.parse::<f64>()? / f64::from(NODE_COUNT);
        let tasks =
            nodes.iter().map(|(thread, node)| thread.spawn(offer_load(node.clone(), node_rate)));
        let mut outcomes = Vec::new();
        for task in Vec::from_iter(tasks) {
            outcomes.extend(task.await?);
        }
        let cpu_time = Duration::from(ClockId::CLOCK_PROCESS_CPUTIME_ID.now()? - start_cpu_time);
        let mut latencies: Vec<Duration> = outcomes.iter().flatten().copied().collect();
        latencies.sort_unstable();
        let refused_count =
            outcomes.iter().filter(|&&outcome| outcome == Err(ErrorCode::Overloaded)).count();
        let failed_count = outcomes.len() - latencies.len() - refused_count;
        let [p50, p99] = [50, 99]
            .map(|rank| latencies.get(latencies.len() * rank / 100).copied().unwrap_or_default());
        println!(
            "offered {rate}/s: goodput {}/s, p50 {p50:.1?}, p99 {p99:.1?}, {refused_count} overloaded, \
             {failed_count} failed, CPU {cpu_time:.1?} = {:.1?} per success",
            latencies.len() as u64 / PHASE_DURATION.as_secs(),
            cpu_time / latencies.len().max(1) as u32,
        );
        success_count += latencies.len();
        unknown_count += failed_count;
    }
    let total = sum_counters(&nodes[0].1).await?;
    assert!(
        (success_count..=success_count + unknown_count).contains(&total),
        "wrong total {total}"
    );
    println!("verified {total} increments");
    Ok(())
}

async fn start_swarm(directory: &Path) -> Result<Vec<(Handle, NodeHandle)>, Box<dyn Error>> {
    let key = SwarmKey::from_bytes(rand::random());
    let (mut nodes, mut profiles, mut join_addresses) = (Vec::new(), Vec::new(), Vec::new());
    for number in 1..=NODE_COUNT {
        let runtime = Builder::new_current_thread().enable_all().build()?;
        let thread = runtime.handle().clone();
        std::thread::spawn(move || runtime.block_on(std::future::pending::<()>()));
        let (name, address) = (format!("node-{number}"), ([127, 0, 1, number], 0).into());
        let mut config = NodeConfig::new(&name, directory.join(&name), key.clone(), address);
        config.join_addresses = join_addresses.clone();
        let (node, _) = thread.spawn(start_node(config)).await??;
        let profile = node.watch_members().borrow().last().ok_or("no member")?.profile.clone();
        join_addresses.push(profile.node_address.to_string());
        profiles.push(profile.to_placement_member());
        nodes.push((thread, node));
    }
    let genesis = Genesis {
        swarm_id: 1,
        creation_time: 0,
        replica_count: 5,
        directory_count: 16,
        members: profiles,
    };
    nodes[0].1.accept_genesis(genesis).await?;
    for (_, node) in &nodes {
        node.watch_genesis().wait_for(Option::is_some).await?;
    }
    Ok(nodes)
}

fn create_request(cell_index: usize, method: &str, payload: &'static str) -> Request {
    let operation = Operation::Call {
        method: method.into(),
        payload: payload.into(),
        is_read_only: method == "get",
        min_deployment: 1,
    };
    let cell = CellName::new("kv", &cell_index.to_string()).expect("the name is valid");
    Request::new(cell, operation)
}

async fn offer_load(node: NodeHandle, rate: f64) -> Vec<Outcome> {
    node.get_type_registry().install("kv", 1, Bytes::from_static(cellswarm_examples::KV));
    let start_time = Instant::now();
    let (sender, mut results) = mpsc::unbounded_channel();
    tokio::spawn(async move {
        let mut sent_count = 0;
        while start_time.elapsed() < PHASE_DURATION {
            let due_count = (start_time.elapsed().as_secs_f64() * rate) as u64;
            for tag in sent_count..due_count {
                let payload = r#"{"key":"counter","amount":1}"#;
                let request = create_request(rand::random_range(0..CELL_COUNT), "add", payload);
                node.submit_tagged(request, TIMEOUT, tag, &sender);
            }
            sent_count = due_count;
            tokio::time::sleep(Duration::from_secs_f64(rate.max(1.0).recip())).await;
        }
    });
    let mut outcomes = Vec::new();
    while let Some((tag, result)) = results.recv().await {
        let due_time = start_time + Duration::from_secs_f64((tag + 1) as f64 / rate);
        outcomes.push(result.map(|_| due_time.elapsed()).map_err(|error| error.code));
    }
    outcomes
}

async fn sum_counters(node: &NodeHandle) -> Result<usize, Box<dyn Error>> {
    let mut total = 0;
    for cell_index in 0..CELL_COUNT {
        let request = create_request(cell_index, "get", r#"{"key":"counter"}"#);
        let reply: serde_json::Value =
            serde_json::from_slice(&node.submit(request, TIMEOUT).await?.body)?;
        total += reply["value"].as_u64().unwrap_or(0) as usize;
    }
    Ok(total)
}
