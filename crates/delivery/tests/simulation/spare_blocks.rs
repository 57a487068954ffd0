//! Sessions that need packet IDs while their record is unavailable.

use cellswarm_types::Timestamp;

use crate::connection::Options;
use crate::site::{FilterKey, Zone};
use crate::world::World;
use crate::{ALL_EVENTS, RELIABLE, assert_all_executed};

const FIRST_CELL: FilterKey = FilterKey { cell_index: Some(0), name: None };

/// Returns a world whose device has subscribed to `key`, and whose record has then failed.
fn start_record_outage(options: Options, key: FilterKey, has_zone: bool) -> World {
    let mut world = World::new(0, options, if key == ALL_EVENTS { 4 } else { 1 }, 200);
    world.site.zone = has_zone.then(|| Zone { spare_blocks: 0..128, ..Zone::default() });
    world.subscribe_filter(key);
    world.connect_device(0, true);
    world.run_for(1);
    world.site.record.outage_end = Timestamp(u64::MAX);
    world
}

/// Runs until the client has answered a PUBLISH, and ends its connection before that answer arrives.
fn interrupt_exchange(world: &mut World) {
    for _ in 0..100 {
        world.run_tick();
        if !world.devices[0].connection.as_ref().unwrap().state.uplink.is_empty() {
            break;
        }
    }
    world.devices[0].connection = None;
}

/// Ends `count` connections just after each has sent its first doses of a backlog.
fn interrupt_backlogs(world: &mut World, count: usize) {
    for _ in 0..count {
        world.devices[0].connection = None;
        for index in 0..20 {
            world.emit_event(index % world.site.cells.len(), "dose", false, None);
        }
        world.connect_device(0, true);
        interrupt_exchange(world);
        world.connect_device(0, true);
        world.run_for(5);
    }
    assert!(world.site.reported_events.is_empty(), "a dose has had a single attempt");
    assert_all_executed(world);
}

#[test]
fn block_of_packet_ids_outlasts_several_interrupted_connections() {
    interrupt_backlogs(&mut start_record_outage(RELIABLE, FIRST_CELL, false), 6);
}

#[test]
#[cfg(debug_assertions)]
#[should_panic(expected = "a single attempt")]
fn block_needs_the_limit_on_its_open_exchanges() {
    cellswarm_types::mutation::set_active_mutation(Some("open_whole_block"));
    block_of_packet_ids_outlasts_several_interrupted_connections();
}

#[test]
#[should_panic(expected = "a single attempt")]
fn known_issue_resends_use_up_the_packet_ids_without_a_zone() {
    interrupt_backlogs(&mut start_record_outage(RELIABLE, FIRST_CELL, false), 20);
}

#[test]
fn zone_replaces_the_packet_ids_that_resends_use_up() {
    interrupt_backlogs(&mut start_record_outage(RELIABLE, FIRST_CELL, true), 200);
}

#[test]
#[cfg(debug_assertions)]
#[should_panic(expected = "a single attempt")]
fn interrupted_connections_need_the_spare_blocks() {
    cellswarm_types::mutation::set_active_mutation(Some("ignore_spare_blocks"));
    zone_replaces_the_packet_ids_that_resends_use_up();
}

#[test]
fn wildcard_gets_its_first_packet_ids_from_the_zone() {
    let mut world = start_record_outage(RELIABLE, ALL_EVENTS, true);
    // The first connection has loaded the record, and the others have not.
    world.emit_event(0, "dose", false, None);
    interrupt_exchange(&mut world);
    interrupt_backlogs(&mut world, 20);
}

#[test]
fn command_waits_for_a_failover_of_the_zone_unless_a_value_follows() {
    for has_value in [false, true] {
        let mut world = start_record_outage(RELIABLE, ALL_EVENTS, true);
        world.connect_device(0, true);
        world.run_for(1);
        world.site.zone.as_mut().unwrap().outage_end = Timestamp(u64::MAX);
        world.emit_event(0, "dose", false, None);
        has_value.then(|| world.emit_event(0, "stop", true, None));
        world.run_for(2);
        assert_eq!(world.devices[0].client.executed.len(), if has_value { 2 } else { 0 });
        world.run_for(4);
        assert_all_executed(&world);
    }
}

#[test]
fn record_learns_the_resent_ids_of_a_block_that_a_spare_has_replaced() {
    let mut world = start_record_outage(RELIABLE, FIRST_CELL, true);
    interrupt_backlogs(&mut world, 20);
    world.devices[0].connection = None;
    world.end_faults();
    world.emit_event(0, "dose", false, None);
    world.run_for(1);
    // The record can assign the IDs from 0x8000 on again.
    let resent_ids = world.devices[0].client.resent_ids.iter().map(|id| id.get());
    let recorded_ids = Vec::from_iter(resent_ids.filter(|&id| id >= 0x8000));
    assert!(!recorded_ids.is_empty());
    for id in recorded_ids {
        let page = world.site.record.pages.get(&(false, id / 128));
        assert!(page.is_some_and(|page| page >> (id % 128) & 1 == 1), "the record lacks ID {id}");
    }
}

#[test]
#[cfg(debug_assertions)]
#[should_panic(expected = "the record lacks ID")]
fn record_needs_the_previous_blocks_of_a_consumer() {
    cellswarm_types::mutation::set_active_mutation(Some("forget_previous_blocks"));
    record_learns_the_resent_ids_of_a_block_that_a_spare_has_replaced();
}
