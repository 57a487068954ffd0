//! Placement rules: moves under load, nodes that disagree, eviction, and unknown zones.

use std::collections::BTreeSet;

use cellswarm_checker::NodeIndex;
use cellswarm_membership::Scope;
use cellswarm_simulator::{Crash, LoadParameters, Parameters, Simulation};
use cellswarm_types::{CellName, CellResult, ErrorCode, Operation, Request};

use crate::script::*;

const ROOM_RULE: (&str, Scope<&str>) = ("kv/{room}_*", Scope::Zone("{room}"));

fn create_parameters(node_count: usize) -> Parameters {
    Parameters {
        seed: read_seed(),
        node_count,
        zone_count: 3,
        directory_count: 4,
        grace_period: 5 * SECOND,
        ..Parameters::default()
    }
}

fn list_cells(prefix: &str, count: usize) -> Vec<CellName> {
    (0..count).map(|index| create_cell_name(&format!("{prefix}_{index}"))).collect()
}

fn add_one(
    simulation: &mut Simulation,
    ingress: NodeIndex,
    cell: &CellName,
    sequence: u64,
) -> CellResult {
    let request = create_sensor_request(sequence, "add", r#"{"key":"sensor","amount":1}"#);
    simulation.execute_request(ingress, Request { cell: cell.clone(), ..request })
}

/// Each cell must have had the sequences below `sequence`.
#[track_caller]
fn call_cells(simulation: &mut Simulation, ingress: NodeIndex, cells: &[CellName], sequence: u64) {
    for cell in cells {
        let body = add_one(simulation, ingress, cell, sequence).unwrap().body;
        assert_eq!(serde_json::from_slice::<serde_json::Value>(&body).unwrap()["value"], sequence);
    }
}

fn find_cell_outside<'a>(
    simulation: &Simulation,
    cells: &'a [CellName],
    nodes: &[NodeIndex],
) -> Option<&'a CellName> {
    cells.iter().find(|cell| !simulation.list_members(cell).iter().all(|node| nodes.contains(node)))
}

#[track_caller]
fn wait_until_inside(
    simulation: &mut Simulation,
    cells: &[CellName],
    nodes: &[NodeIndex],
    seconds: u32,
) {
    let deadline = simulation.now() + seconds * SECOND;
    while let Some(cell) = find_cell_outside(simulation, cells, nodes) {
        assert!(simulation.now() < deadline, "{cell} is on {:?}", simulation.list_members(cell));
        simulation.run_for(SECOND);
    }
}

fn sum_epochs(simulation: &Simulation, cells: &[CellName]) -> u64 {
    let get_epoch = |cell| {
        let replicas = simulation
            .list_nodes()
            .into_iter()
            .filter_map(|node| simulation.get_replica(node, cell));
        replicas.map(|replica| replica.header.config.epoch).max().unwrap()
    };
    cells.iter().map(get_epoch).sum()
}

#[test]
fn rule_moves_busy_cells_without_making_them_late() {
    let mut parameters = create_parameters(18);
    parameters.engine.timer_delay = None;
    parameters.load =
        LoadParameters { cell_count: 100, mean_message_interval: SECOND / 200, ..parameters.load };
    let mut simulation = Simulation::new(parameters);
    simulation.start_load();
    simulation.run_for(5 * SECOND);
    let mut cells = simulation.list_hosted_cells();
    cells.retain(|cell| !cell.is_system());
    let (start_time, zone) = (simulation.now(), simulation.list_zone_nodes(1));
    simulation.set_rules(&[("kv/*", Scope::Zone("zone-1"))]);
    wait_until_inside(&mut simulation, &cells, &zone, 90);
    assert_p99_latency(&simulation, &(start_time..simulation.now()));
    simulation.verify_run();
}

#[test]
fn packed_and_dormant_replicas_follow_a_rule_and_its_removal() {
    let mut simulation =
        Simulation::new(Parameters { awake_replica_count: 0, ..create_parameters(15) });
    let (cells, zone) = (list_cells("zone-2", 40), simulation.list_zone_nodes(2));
    call_cells(&mut simulation, 0, &cells, 1);
    let (deleted_cells, live_cells) = cells.split_at(10);
    for cell in deleted_cells {
        let deletion = Request::new(cell.clone(), Operation::Delete { is_forced: true });
        simulation.execute_request(0, deletion).unwrap();
    }
    simulation.run_for(15 * SECOND);
    assert_eq!(simulation.sum_statistic(|statistics| statistics.dormant_replica_count), 50);
    let original_members = Vec::from_iter(cells.iter().map(|cell| simulation.list_members(cell)));

    simulation.set_rules(&[ROOM_RULE]);
    wait_until_inside(&mut simulation, &cells, &zone, 60);
    simulation.run_for(15 * SECOND);
    // The revision survives packing and a restart.
    zone.iter().for_each(|&node| simulation.crash_node(node, Crash::PowerLoss));
    simulation.end_faults();
    for cell in &cells {
        assert_eq!(simulation.get_replica(zone[0], cell).unwrap().header.config.rule_revision, 1);
    }
    call_cells(&mut simulation, 1, live_cells, 2);

    simulation.set_rules(&[]);
    simulation.run_for(90 * SECOND);
    assert!(cells.iter().map(|cell| simulation.list_members(cell)).eq(original_members));
    call_cells(&mut simulation, 2, live_cells, 3);
}

#[test]
pub fn nodes_with_older_rules_move_no_cell_back() {
    let mut simulation = Simulation::new(create_parameters(15));
    let cells = list_cells("bed", 10);
    simulation.set_rules(&[("kv/bed_*", Scope::Zone("zone-0"))]);
    call_cells(&mut simulation, 0, &cells, 1);
    simulation.start_load();
    simulation.commit_rules(&[("kv/bed_*", Scope::Zone("zone-1"))]);
    simulation.announce_rules(&simulation.list_zone_nodes(0));
    simulation.run_for(20 * SECOND);
    let epoch_sum = sum_epochs(&simulation, &cells);
    for (ingress, sequence) in [(0, 2), (1, 3), (2, 4)] {
        simulation.run_for(4 * SECOND);
        call_cells(&mut simulation, ingress, &cells, sequence);
    }
    assert!(
        epoch_sum > 0 && sum_epochs(&simulation, &cells) == epoch_sum,
        "a cell keeps moving: {epoch_sum}"
    );
    simulation.verify_run();
}

#[test]
pub fn eviction_keeps_cells_in_their_zone() {
    let mut simulation = Simulation::new(create_parameters(18));
    let (cells, zone) = (list_cells("zone-0", 20), simulation.list_zone_nodes(0));
    simulation.set_rules(&[ROOM_RULE]);
    call_cells(&mut simulation, 1, &cells, 1);
    // The zone's spare member replaces the first node, and nothing replaces the others.
    for (&node, sequence) in zone[..3].iter().zip(2..) {
        simulation.crash_node(node, Crash::PowerLoss);
        simulation.run_for(20 * SECOND);
        let cell = find_cell_outside(&simulation, &cells, &zone);
        assert!(cell.is_none(), "{cell:?} has left its zone");
        call_cells(&mut simulation, 1, &cells, sequence);
    }
    simulation.verify_run();
}

#[test]
fn restarted_ingress_finds_the_cells_of_its_zone_without_the_directory() {
    // With 13 members, a zone has neighbors, and an ingress stores few of its cells.
    let mut simulation = Simulation::new(create_parameters(39));
    let (mut cells, zone) = (list_cells("zone-0", 20), simulation.list_zone_nodes(0));
    cells.extend(list_cells("node-3.pump", 10));
    simulation.set_rules(&[
        ("kv/zone-{room}_*", Scope::Zone("zone-{room}")),
        ("kv/node-{board}.*", Scope::Node("node-{board}")),
    ]);
    call_cells(&mut simulation, 1, &cells, 1);
    simulation.run_for(15 * SECOND);
    isolate_nodes(&mut simulation, &zone);
    simulation.run_for(15 * SECOND);
    simulation.crash_node(3, Crash::PowerLoss);
    simulation.crash_node(0, Crash::PowerLoss);
    simulation.start_node(0);
    simulation.run_for(5 * SECOND);
    call_cells(&mut simulation, 0, &cells, 2);
    simulation.end_faults();
    simulation.run_for(15 * SECOND);
    call_cells(&mut simulation, 1, &cells, 3);
    assert_eq!(sum_epochs(&simulation, &cells), 0);
}

#[test]
fn cell_of_a_node_stays_in_its_zone_and_returns_to_that_node() {
    let mut simulation = Simulation::new(create_parameters(18));
    let (cells, zone) = (list_cells("node-4", 10), simulation.list_zone_nodes(1));
    simulation.set_rules(&[("kv/{board}_*", Scope::Node("{board}"))]);
    call_cells(&mut simulation, 0, &cells, 1);
    let is_hosted_by_node = |simulation: &Simulation| {
        cells
            .iter()
            .all(|cell| simulation.get_replica(4, cell).is_some_and(|replica| replica.is_host))
    };
    assert!(cells.iter().all(|cell| simulation.list_members(cell)[0] == 4));
    assert!(is_hosted_by_node(&simulation));
    simulation.crash_node(4, Crash::PowerLoss);
    let other_nodes = Vec::from_iter(zone.iter().copied().filter(|&node| node != 4));
    wait_until_inside(&mut simulation, &cells, &other_nodes, 20);
    call_cells(&mut simulation, 0, &cells, 2);
    simulation.run_liveness_phase();
    simulation.run_for(15 * SECOND);
    assert!(
        is_hosted_by_node(&simulation) && find_cell_outside(&simulation, &cells, &zone).is_none()
    );
}

#[test]
pub fn cell_of_an_expired_node_stays_in_its_zone() {
    for (node_count, awake_replica_count) in [(15, 0), (21, 1000), (45, 0)] {
        let mut simulation =
            Simulation::new(Parameters { awake_replica_count, ..create_parameters(node_count) });
        let (cells, mut zone) = (list_cells("node-4", 10), simulation.list_zone_nodes(1));
        let replica = simulation.get_membership(4).get_local_member().profile.replica;
        simulation.set_rules(&[("kv/{board}_*", Scope::Node("{board}"))]);
        call_cells(&mut simulation, 0, &cells, 1);
        simulation.crash_node(4, Crash::PowerLoss);
        zone.retain(|&node| node != 4);
        simulation.run_for(20 * SECOND);
        for node in simulation.list_nodes() {
            simulation.skew_clock(node, 8 * 24 * 3600 * SECOND, 100);
        }
        simulation.run_for(60 * SECOND);
        assert!(simulation.get_membership(0).get_member(replica).is_none());
        for cell in &cells {
            let members = simulation.list_members(cell);
            let inside_count = members.iter().filter(|node| zone.contains(node)).count();
            assert_eq!(inside_count, zone.len().min(5), "{cell} has left its zone: {members:?}");
        }

        // A restarted ingress finds them without the directory.
        let epoch_sum = sum_epochs(&simulation, &cells);
        isolate_nodes(&mut simulation, &zone);
        simulation.crash_node(zone[0], Crash::PowerLoss);
        simulation.start_node(zone[0]);
        simulation.run_for(20 * SECOND);
        call_cells(&mut simulation, zone[0], &cells, 2);
        assert_eq!(sum_epochs(&simulation, &cells), epoch_sum);
    }
}

#[test]
fn node_rule_moves_the_followers_to_the_neighbors_of_the_new_host() {
    let mut simulation = Simulation::new(Parameters { node_count: 24, ..Parameters::default() });
    let cells = list_cells("node-4", 100);
    call_cells(&mut simulation, 0, &cells, 1);
    simulation.set_rules(&[("kv/{board}_*", Scope::Node("{board}"))]);
    simulation.run_for(25 * SECOND);
    let nodes = BTreeSet::from_iter(cells.iter().flat_map(|cell| simulation.list_members(cell)));
    assert!(nodes.contains(&4) && nodes.len() == 7, "{nodes:?}");
    call_cells(&mut simulation, 1, &cells, 2);
}

#[test]
fn unknown_zone_refuses_only_new_cells_and_the_refusal_is_final() {
    let mut simulation = Simulation::new(create_parameters(15));
    let cells = list_cells("cellar", 2);
    call_cells(&mut simulation, 0, &cells[..1], 1);
    simulation.set_rules(&[ROOM_RULE]);
    call_cells(&mut simulation, 1, &cells[..1], 2);
    let error = add_one(&mut simulation, 0, &cells[1], 1).unwrap_err();
    assert_eq!(error.code, ErrorCode::InvalidRequest);
    assert!(error.message.contains("unknown zone \"cellar\""), "{error}");

    simulation.set_rules(&[]);
    assert_eq!(add_one(&mut simulation, 1, &cells[1], 1).unwrap_err().message, error.message);
    let body = add_one(&mut simulation, 1, &cells[1], 2).unwrap().body;
    assert_eq!(serde_json::from_slice::<serde_json::Value>(&body).unwrap()["value"], 1);
}

/// Returns the highest `max_domain_replicas` of `nodes` in the table of `observer`.
fn get_domain_replicas(simulation: &Simulation, observer: NodeIndex, nodes: &[NodeIndex]) -> usize {
    let get_count = |node| {
        let member =
            simulation.get_membership(observer).get_member_by_name(&format!("node-{node}"));
        usize::from(member.unwrap().max_domain_replicas)
    };
    nodes.iter().map(get_count).max().unwrap()
}

#[test]
fn members_publish_the_replicas_of_their_strip_until_the_cells_have_moved() {
    // Each zone has one strip, and the site's placement permits two replicas in each.
    let mut simulation =
        Simulation::new(Parameters { power_domain_count: 3, ..create_parameters(15) });
    simulation.run_for(15 * SECOND);
    let (strip, cells) = (simulation.list_zone_nodes(1), list_cells("zone-1", 40));
    assert_eq!(get_domain_replicas(&simulation, 0, &strip), 2);
    simulation.set_rules(&[ROOM_RULE]);
    call_cells(&mut simulation, 0, &cells, 1);
    assert_eq!(find_cell_outside(&simulation, &cells, &strip), None);
    assert_eq!(get_domain_replicas(&simulation, 0, &strip), 5);

    // No cell can move while its strip is cut off, so the counts find them all.
    isolate_nodes(&mut simulation, &strip);
    simulation.set_rules(&[]);
    simulation.run_for(25 * SECOND);
    for observer in [0, strip[0]] {
        assert_eq!(get_domain_replicas(&simulation, observer, &strip), 5);
    }

    simulation.heal_network();
    let deadline = simulation.now() + 120 * SECOND;
    while get_domain_replicas(&simulation, 0, &strip) > 2 {
        assert!(simulation.now() < deadline, "the published number does not fall");
        simulation.run_for(SECOND / 10);
        for cell in &cells {
            let members = simulation.list_members(cell);
            let count = members.iter().filter(|member| strip.contains(member)).count();
            assert!(count <= get_domain_replicas(&simulation, 0, &strip), "{cell}: {members:?}");
        }
    }
}
