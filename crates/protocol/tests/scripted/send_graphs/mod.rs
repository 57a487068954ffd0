//! Graphs of cells that fill each other's outboxes. See journal/outbox-limits.md.

mod cell_type;
mod checker;

use std::panic::catch_unwind;

pub use cell_type::run_graph_method;
use cell_type::{CellPlan, Origin};
use cellswarm_types::mutation::set_active_mutation;
use checker::{Fault, Graph};
use rand::rngs::Xoshiro256PlusPlus;
use rand::{RngExt, SeedableRng};

use crate::cluster::NODE_COUNT;

/// The runs of one-shot timers that fill an outbox to their limit, and leave part of their reserve.
const FULL_LOAD: Option<(Origin, u32)> = Some((Origin::OneShotTimer, 7));

/// Puts the cells on alternate sides of a partition, during which their load fills the outboxes.
fn create_partitioned_graph(plans: Vec<CellPlan>) -> Graph {
    let first_nodes = (0..plans.len()).map(|index| index % 2 * 5).collect();
    Graph { plans, first_nodes, faults: vec![Fault::Partition(0b11111)] }
}

fn create_ring(cell_count: usize, plan: CellPlan) -> Graph {
    let link_cell =
        |index| CellPlan { destinations: vec![(index + 1) % cell_count], ..plan.clone() };
    create_partitioned_graph((0..cell_count).map(link_cell).collect())
}

fn create_plan(factor: usize, hop_count: u32, load: Option<(Origin, u32)>) -> CellPlan {
    CellPlan { factor, hop_count, load, ..CellPlan::default() }
}

/// The last cell is unavailable for a minute, and the first ones fill every outbox before it.
fn create_blocked_chain(cell_count: usize) -> Graph {
    let mut graph = create_ring(cell_count, create_plan(1, cell_count as u32, None));
    graph.plans[0].load = Some((Origin::OneShotTimer, 6));
    (1..4).for_each(|index| graph.plans[index].factor = 2);
    graph.plans[cell_count - 1].destinations.clear();
    graph.first_nodes = (0..cell_count).map(|index| index / (cell_count - 1) * 5).collect();
    graph.faults = vec![graph.faults[0]; 5];
    graph
}

fn create_hub(spoke_count: usize, factor: usize) -> Graph {
    let spoke = CellPlan { destinations: vec![0], ..create_plan(factor, 3, FULL_LOAD) };
    let destinations = (1..=spoke_count).collect();
    let hub = CellPlan { destinations, ..create_plan(1, 3, Some((Origin::RepeatingTimer, 12))) };
    let mut graph = create_partitioned_graph([vec![hub], vec![spoke; spoke_count]].concat());
    graph.first_nodes[1..].fill(5);
    graph
}

fn generate_graph(seed: u64) -> Graph {
    let random = &mut Xoshiro256PlusPlus::seed_from_u64(seed);
    let is_large = random.random_ratio(1, 8);
    let cell_count = if is_large { random.random_range(8..24) } else { random.random_range(1..7) };
    let (has_cycles, is_branching) = (random.random_ratio(2, 3), random.random::<bool>());
    let max_factor = random.random_range(1..if is_large { 3 } else { 5 });
    let generate_plan = |index: usize| {
        let mut destinations = vec![(index + 1) % cell_count];
        while is_branching && random.random_ratio(1, 3) {
            destinations.push(random.random_range(0..cell_count));
        }
        destinations.retain(|&destination| has_cycles || destination > index);
        let origins = [Origin::Call, Origin::Publish, Origin::RepeatingTimer, Origin::OneShotTimer];
        let origin = origins[random.random_range(0..6).min(3)];
        CellPlan {
            destinations,
            factor: random.random_range(1..=max_factor),
            hop_count: random.random_range(1..if is_large { 3 } else { 4 }),
            sends_in_callbacks: random.random_ratio(1, 4),
            load: random.random_ratio(7, 8).then(|| (origin, random.random_range(5..10))),
        }
    };
    let mut graph = create_partitioned_graph((0..cell_count).map(generate_plan).collect());
    if random.random() {
        graph.first_nodes.fill_with(|| random.random_range(0..NODE_COUNT));
    }
    graph.faults.truncate(random.random_ratio(2, 3).into());
    while random.random() {
        graph.faults.push(match random.random_range(0..3) {
            0 => Fault::Partition(random.random()),
            1 => Fault::Crash(graph.first_nodes[random.random_range(0..cell_count)]),
            _ => Fault::Pause(graph.first_nodes[random.random_range(0..cell_count)]),
        });
    }
    graph
}

/// `CELLSWARM_GRAPH_SEEDS=FIRST..END` selects other seeds.
#[test]
fn random_graphs_drain_and_account_for_every_send() {
    let seeds = std::env::var("CELLSWARM_GRAPH_SEEDS").unwrap_or("0..8".into());
    let (first_seed, end_seed) = seeds.split_once("..").expect("expected FIRST..END");
    let is_failing = |&seed: &u64| {
        let graph = generate_graph(seed);
        let summary = catch_unwind(|| graph.run_and_check());
        match &summary {
            Ok(summary) => println!("seed {seed}: {summary:?}"),
            Err(_) => println!("seed {seed} failed: {graph:?}"),
        }
        summary.is_err()
    };
    let seeds = first_seed.parse().unwrap()..end_seed.parse().unwrap();
    assert_eq!(Vec::from_iter(seeds.filter(is_failing)), [0; 0], "failed seeds");
}

/// Asserts that the checker finds `expected_failure` in `graph` with `mutation`.
fn assert_mutation_fails(graph: &Graph, mutation: &'static str, expected_failure: &str) {
    set_active_mutation(Some(mutation));
    let panic = catch_unwind(|| graph.run_and_check()).expect_err(mutation);
    let message = panic.downcast_ref::<String>().unwrap();
    assert!(message.contains(expected_failure), "{mutation}: {message}");
}

/// In these, one-shot timers spread large sends over several destinations.
#[test]
fn large_sends_of_one_shot_timers_leave_the_reserve_of_stops() {
    for seed in [338, 554] {
        generate_graph(seed).run_and_check();
    }
}

#[test]
fn growing_ring_drains_and_keeps_the_sends_of_its_timers() {
    let graph = create_ring(3, create_plan(3, 3, Some((Origin::OneShotTimer, 6))));
    let summary = graph.run_and_check();
    assert!(summary.cycle_failure_count > 0 && summary.was_deadlock_reported, "{summary:?}");
    assert_mutation_fails(&graph, "omit_outbox_reserves", "failed at its source");
    assert_mutation_fails(&graph, "never_fail_cycle_sends", "the graph has stopped");
    assert_mutation_fails(&graph, "omit_send_failure", "lost without a report");
}

#[test]
fn hub_with_full_outboxes_drains() {
    for spoke_count in [7, 10] {
        let summary = create_hub(spoke_count, 1).run_and_check();
        assert!(summary.cycle_failure_count == 0 && !summary.was_deadlock_reported, "{summary:?}");
    }
    create_hub(10, 2).run_and_check();
}

#[test]
fn ring_of_20_cells_drains_without_loss() {
    let graph = create_ring(20, create_plan(1, 1, FULL_LOAD));
    graph.run_and_check();
    assert_mutation_fails(&graph, "drop_wait_probe", "the graph has stopped");
}

#[test]
fn ring_that_one_shot_timers_have_filled_drains_and_blocks_no_stop() {
    let graph = create_ring(2, create_plan(1, 2, Some((Origin::OneShotTimer, 12))));
    assert!(graph.run_and_check().refusal_count > 0);
    assert_mutation_fails(&graph, "stop_shares_reserve", "a stop was blocked");
    assert_mutation_fails(&graph, "timer_takes_cycle_limit", "failed at its destination");
}

#[test]
fn ring_that_other_cells_keep_filling_loses_nothing() {
    let mut graph = create_ring(4, create_plan(1, 6, Some((Origin::OneShotTimer, 6))));
    for index in 0..4 {
        graph.plans.push(CellPlan { destinations: vec![index], ..create_plan(1, 6, FULL_LOAD) });
        graph.first_nodes.push(0);
    }
    graph.run_and_check();
    assert_mutation_fails(&graph, "ignore_cycle_headroom", "failed at its destination");
}

#[test]
fn long_chain_to_an_unavailable_cell_loses_nothing() {
    let graph = create_blocked_chain(10);
    graph.run_and_check();
    assert_mutation_fails(&graph, "accept_any_probe", "failed at its destination");
}
