//! Zones that are cut off from each other, with placement rules that keep their cells inside.

use std::time::Duration;

use cellswarm_checker::{Command, NodeIndex, Operation};
use cellswarm_membership::Scope;
use cellswarm_simulator::{Crash, LinkState, Parameters, Simulation};
use cellswarm_types::codec::{decode, encode};
use cellswarm_types::{CalendarTime, CellName, Request, StatePage, TimerSchedule};

use crate::script::*;

const ZONE_COUNT: usize = 3;
const MINUTE: Duration = Duration::from_secs(60);
const PERIOD_MS: u64 = 20_000;

/// The cells `kv/0` and `kv/sink` receive all sends, and are in the first zone.
fn start_zones(seed: u64, zone_count: usize) -> Simulation {
    let node_count = 6 * zone_count;
    let mut simulation =
        Simulation::new(Parameters { seed, node_count, zone_count, ..Parameters::default() });
    let first_zone = Scope::Zone("zone-0");
    simulation.set_rules(&[
        ("kv/{room}_*", Scope::Zone("{room}")),
        ("clock/*", first_zone),
        ("kv/0", first_zone),
        ("kv/sink", first_zone),
    ]);
    for (zone_index, id) in (0..ZONE_COUNT).flat_map(|index| [(index, 0), (index, 1)]) {
        append_to_zone(&mut simulation, zone_index, id + 2 * zone_index as u64);
    }
    simulation.run_liveness_phase();
    simulation
}

fn get_zone_cell(zone_index: usize) -> CellName {
    create_cell_name(&format!("zone-{zone_index}_bed"))
}

/// Also emits an event, sets a timer, and sends to a cell of the first zone.
#[track_caller]
fn append_to_zone(simulation: &mut Simulation, zone_index: usize, id: u64) {
    let ingress = simulation.list_zone_nodes(zone_index)[1 + id as usize % 5];
    let command = create_list_command(&get_zone_cell(zone_index), Operation::Append(id));
    let outcome = execute_command(simulation, ingress, command);
    assert!(outcome.is_acknowledged(), "{id} at {:?} got {outcome:?}", simulation.now());
}

/// Returns the value of the first key of `cell` that starts with `prefix`.
fn read_entry<T: serde::de::DeserializeOwned>(
    simulation: &mut Simulation,
    cell: &CellName,
    prefix: &str,
) -> T {
    let prefix = prefix.to_owned().into();
    let scan = cellswarm_types::Operation::Scan { prefix, after: None, max_bytes: 1 << 16 };
    let response = simulation.execute_request(ZONE_COUNT, Request::new(cell.clone(), scan));
    let page: StatePage = response.unwrap().decode_body().unwrap();
    decode(&page.entries[0].1).unwrap()
}

/// Returns the version of `cell`, and its calendar time.
fn set_timer(
    simulation: &mut Simulation,
    cell: &CellName,
    (name, schedule): (&str, Option<TimerSchedule>),
) -> (u64, CalendarTime) {
    let (method, payload) = ("set".into(), encode(&vec![(name, schedule)]).into());
    let operation = cellswarm_types::Operation::Call {
        method,
        payload,
        is_read_only: false,
        min_deployment: 0,
    };
    let response = simulation.execute_request(ZONE_COUNT, Request::new(cell.clone(), operation));
    let response = response.unwrap();
    (response.version, decode(&response.body).unwrap())
}

fn reboot_nodes(simulation: &mut Simulation, nodes: &[NodeIndex]) {
    nodes.iter().for_each(|&node| simulation.crash_node(node, Crash::PowerLoss));
    simulation.run_for(30 * SECOND);
    nodes.iter().for_each(|&node| simulation.start_node(node));
    simulation.run_for(5 * SECOND);
}

/// Cuts off the first `cut_zone_count` zones for an hour.
fn check_hour(seed: u64, cut_zone_count: usize) {
    let mut simulation = start_zones(seed, ZONE_COUNT);
    let [periodic, calendar] = ["0", "1"].map(|name| CellName::new("clock", name).unwrap());
    let period = TimerSchedule::Period { delay_ms: PERIOD_MS, period_ms: PERIOD_MS };
    set_timer(&mut simulation, &periodic, ("tick", Some(period)));
    let cron = TimerSchedule::Cron { expression: "* * * * *".into() };
    let (mut version, _) = set_timer(&mut simulation, &calendar, ("light", Some(cron)));
    for zone_index in 0..cut_zone_count {
        simulation.set_partition(&simulation.list_zone_nodes(zone_index), LinkState::Dropping);
    }
    let (room, bed) = (simulation.list_zone_nodes(0), get_zone_cell(0));
    let (mut ids, mut tick_count) = (vec![0, 1], 0);
    for minute in 0..60 {
        match minute {
            15 => reboot_nodes(&mut simulation, &room[..2]),
            30 => reboot_nodes(&mut simulation, &room),
            _ => {}
        }
        let first_id = 100 + minute * ZONE_COUNT as u64;
        (0..ZONE_COUNT)
            .for_each(|index| append_to_zone(&mut simulation, index, first_id + index as u64));
        ids.push(first_id);
        simulation.run_for(MINUTE + SECOND);

        let mut fired_ids: Vec<u64> = read_entry(&mut simulation, &bed, "list-fired");
        fired_ids.sort_unstable();
        assert_eq!(fired_ids, ids, "the timers of minute {minute}");
        let destination = create_cell_name(if first_id.is_multiple_of(2) { "0" } else { "sink" });
        let received_ids: Vec<u64> = read_entry(&mut simulation, &destination, bed.as_str());
        assert_eq!(received_ids.last(), Some(&first_id), "the send of minute {minute}");
        let count: u64 = read_entry(&mut simulation, &periodic, "firings");
        assert!(count >= tick_count + 2, "the periodic timer of minute {minute}");
        let (next_version, time) = set_timer(&mut simulation, &calendar, ("absent", None));
        assert!(next_version > version + 1, "the calendar timer of minute {minute}");
        assert!(time.is_verified || minute >= 30, "calendar time of minute {minute}");
        assert_eq!(simulation.list_degradations().count(), 0, "in minute {minute}");
        (tick_count, version) = (count, next_version);
    }
    // No zone has a majority of the directory, unless it has most replicas of the only directory cell.
    let directory = simulation.list_members(&CellName::new_directory(0));
    if directory.iter().filter(|node| room.contains(node)).count() < 3 {
        let command = Command::new(&create_cell_name("zone-0_new"), "counter", Operation::Add(1));
        assert_eq!(execute_command(&mut simulation, room[0], command), UNAVAILABLE);
    }

    simulation.heal_network();
    simulation.run_for(MINUTE);
    assert!(set_timer(&mut simulation, &calendar, ("light", None)).1.is_verified);
    set_timer(&mut simulation, &periodic, ("tick", None));
    simulation.run_liveness_phase();
    for zone_index in 0..ZONE_COUNT {
        let members = simulation.list_members(&get_zone_cell(zone_index));
        assert!(members.iter().all(|node| node % ZONE_COUNT == zone_index), "{members:?}");
    }
    simulation.verify_run();
}

#[test]
fn cut_off_zone_serves_its_cells_for_an_hour() {
    check_hour(0, 1);
}

#[test]
fn all_zones_serve_their_cells_for_an_hour_without_each_other() {
    check_hour(1, ZONE_COUNT);
}

/// Most witnesses and gossip peers of its nodes would be in other zones.
#[test]
fn small_zone_of_a_large_site_serves_at_once_and_after_its_reboot() {
    let mut simulation = start_zones(2, 15);
    let room = simulation.list_zone_nodes(0);
    simulation.set_partition(&room, LinkState::Dropping);
    for id in 100..160 {
        if id == 130 {
            reboot_nodes(&mut simulation, &room);
        }
        let start_time = simulation.now();
        append_to_zone(&mut simulation, 0, id);
        assert!(simulation.now() - start_time < SECOND, "the append of {id} is late");
        simulation.run_for(SECOND);
        assert_eq!(simulation.list_degradations().count(), 0, "after the append of {id}");
    }
    simulation.verify_run();
}
