//! Prints the figures of journal/gossip.md and journal/placement.md:
//! `NODE_COUNT=300 cargo test --release -p cellswarm-membership NAME -- --ignored --nocapture`

use std::hint::black_box;
use std::time::{Duration, Instant};

use cellswarm_membership::Placement;
use rand::RngExt;

use crate::detection::measure_detection;
use crate::network::{GRACE_PERIOD, Network, SECOND};
use crate::placement::{
    compute_loads, create_members, create_site, create_uneven_site, list_cells,
};

const TIMEOUT: Duration = Duration::from_secs(60);

fn get_node_count() -> usize {
    std::env::var("NODE_COUNT").map_or(300, |text| text.parse().unwrap())
}

/// Runs `scenario`, and prints its duration, its suspicions and the traffic that nodes sent.
fn report_scenario(network: &mut Network, label: &str, scenario: impl FnOnce(&mut Network)) {
    network.nodes.iter_mut().for_each(|node| node.wire_byte_count = 0);
    let count_suspicions =
        |network: &Network| network.sum_statistic(|statistics| statistics.suspicion_count);
    let (start_time, initial_suspicions, cpu_start) =
        (network.now, count_suspicions(network), Instant::now());
    scenario(network);
    let (seconds, node_count) =
        ((network.now - start_time).as_secs_f64(), network.nodes.len() as f64);
    let rates = network.nodes.iter().map(|node| node.wire_byte_count as f64 / seconds / 1000.0);
    println!(
        "{node_count:4} nodes, {label:22} {seconds:6.2} s, {:6.2} kB/s mean, {:6.2} max, \
         {:4} suspicions, {:5.0} µs/s of CPU per node",
        rates.clone().sum::<f64>() / node_count,
        rates.fold(0.0, f64::max),
        count_suspicions(network) - initial_suspicions,
        cpu_start.elapsed().as_secs_f64() * 1e6 / seconds / node_count,
    );
}

fn report_convergence(network: &mut Network, label: &str) {
    report_scenario(network, label, |network| {
        network.wait_until_converged(TIMEOUT);
    });
    network.run_for(10 * SECOND);
}

#[test]
#[ignore = "measurement"]
fn measure_convergence() {
    let node_count = get_node_count();
    let network = &mut Network::new(node_count, 1);
    report_convergence(network, "join through one seed");
    network.run_for(60 * SECOND);
    report_scenario(network, "idle", |network| network.run_for(300 * SECOND));

    (0..node_count).for_each(|index| network.kill_node(index));
    (0..node_count).for_each(|index| network.start_node(index));
    report_convergence(network, "site restart");

    network.is_link_up = |from, to| (from % 3 == 0) == (to % 3 == 0);
    report_scenario(network, "partition", |network| network.run_for(10 * SECOND));
    network.run_for(GRACE_PERIOD);
    network.is_link_up = |_, _| true;
    report_convergence(network, "heal");

    network.loss_probability = 0.3;
    report_scenario(network, "30% loss", |network| network.run_for(20 * SECOND));
    network.loss_probability = 0.01;
    println!("recovery after 30% loss: {:?}", network.wait_until_converged(TIMEOUT));
}

#[test]
#[ignore = "measurement"]
fn measure_detection_times() {
    let node_count = get_node_count();
    let failure_count = node_count.div_ceil(12);
    let mut network = Network::new_converged(node_count, 2);
    let mut times = Vec::new();
    for _ in 0..20 {
        let delay = Duration::from_millis(network.rng.random_range(5000..6000));
        network.run_for(delay);
        times.push(measure_detection(&mut network, failure_count, TIMEOUT));
        // New replica IDs give the next trial other ring positions.
        for index in 1..=failure_count {
            network.wipe_disk(index);
            network.start_node(index);
        }
        network.wait_until_converged(TIMEOUT);
    }
    times.sort();
    println!(
        "{failure_count} of {node_count} down on all nodes: median {:?}, worst {:?}",
        times[10], times[19]
    );
}

#[test]
#[ignore = "measurement"]
fn measure_placement() {
    let cells: Vec<_> = list_cells(20_000).collect();
    let topologies = [
        ("7 in 6 domains", create_members(7, |index| (index % 6, index % 6))),
        ("30 in 6 domains", create_members(30, |index| (index % 6, index % 6))),
        ("site of 300", create_site(300)),
        ("site of 1000", create_site(1000)),
        ("1000 in 6 domains", create_members(1000, |index| (index % 6, index % 6))),
        ("uneven site of 300", create_uneven_site()),
    ];
    for (label, members) in topologies {
        let placement = Placement::new(&members, 5);
        let build_time = measure_best_time(|| drop(black_box(Placement::new(&members, 5))));
        let select_time = measure_best_time(|| {
            cells.iter().for_each(|&cell| drop(black_box(placement.select_replicas(cell))))
        });
        let max_load = compute_loads(&members, 50_000).into_iter().fold(0.0, f64::max);
        println!(
            "{label}: build {build_time:.0?}, select {:.1?}, max/mean load {max_load:.2}",
            select_time / cells.len() as u32
        );
    }
}

fn measure_best_time(operation: impl Fn()) -> Duration {
    let measure_time = |_| {
        let start = Instant::now();
        operation();
        start.elapsed()
    };
    (0..7).map(measure_time).min().unwrap()
}
