//! Runs [`cellswarm_delivery::Delivery`] against models of cells, a session record and both kinds of
//! QoS 2 client. A run is a function of its seed. `DELIVERY_SEEDS=FIRST..END` selects other seeds, and
//! `DELIVERY_TRACE=1` prints each step.

/// Prints a step of `site` if `DELIVERY_TRACE` is set.
macro_rules! trace {
    ($site:expr, $($argument:tt)*) => {
        if *crate::IS_TRACED {
            println!("{:6} {}", $site.now.0 / 1000, format!($($argument)*));
        }
    };
}

mod cell;
mod client;
mod connection;
mod site;
mod spare_blocks;
mod world;

use std::ops::Range;
use std::panic::catch_unwind;
use std::sync::LazyLock;
use std::time::Duration;

use cellswarm_delivery::Qos;
use cellswarm_types::Timestamp;
use connection::Options;
use rand::rngs::Xoshiro256PlusPlus;
use rand::seq::IndexedRandom;
use rand::{RngExt, SeedableRng};
use site::{FilterKey, Zone};
use world::{STOP_FILTER, World};

static IS_TRACED: LazyLock<bool> = LazyLock::new(|| std::env::var_os("DELIVERY_TRACE").is_some());

const ALL_EVENTS: FilterKey = FilterKey { cell_index: None, name: None };
const RELIABLE: Options = Options {
    qos: Qos::ExactlyOnce,
    is_shared: false,
    receive_maximum: 20,
    reclaim_threshold: 1024,
    speed: 1.0,
};

fn run_seed(seed: u64) {
    let random = &mut Xoshiro256PlusPlus::seed_from_u64(!seed);
    let options = Options {
        qos: if random.random_bool(0.7) { Qos::ExactlyOnce } else { Qos::AtLeastOnce },
        is_shared: random.random_bool(0.1),
        receive_maximum: *[2, 20, 1000].choose(random).unwrap(),
        reclaim_threshold: *[1, 2, 1024].choose(random).unwrap(),
        speed: *[0.1, 0.4, 0.9].choose(random).unwrap(),
    };
    let mut world =
        World::new(seed, options, random.random_range(1..6), *[4, 200].choose(random).unwrap());
    trace!(world.site, "{options:?}");
    // The even seeds have no zone. Some zones run out of spare blocks.
    world.site.zone = (seed % 2 == 1).then(|| Zone {
        spare_blocks: 1000..if seed % 8 == 1 { 1002 } else { 1128 },
        ..Zone::default()
    });
    if !options.is_shared && random.random_bool(0.2) {
        world.create_legacy_session();
        world.site.record.outage_end = Timestamp(random.random_range(0..3_000_000));
    }
    // Two members of a group may each get one topic of a command.
    if seed % 5 == 4 && !options.is_shared {
        world.add_second_topic();
    }
    world.subscribe_filter(STOP_FILTER);
    world.subscribe_filter(if random.random() {
        ALL_EVENTS
    } else {
        FilterKey { cell_index: Some(0), name: None }
    });
    (0..world.devices.len()).for_each(|index| world.connect_device(index, true));
    let (fault_kinds, fault_rate) =
        (random.random::<u16>() | random.random::<u16>(), *[0.02, 0.1].choose(random).unwrap());
    let event_rate = *[0.03, 0.2].choose(random).unwrap();
    for _ in 0..1500 {
        world.run_tick();
        if random.random_bool(event_rate) {
            world.emit_random_event();
        }
        if random.random_bool(fault_rate) {
            world.inject_fault(fault_kinds);
        }
    }
    if random.random_bool(0.3) && world.site.cells[0].log.len() < 50 {
        world.check_isolated_value();
    }
    world.end_faults();
    world.run_for(if options.speed < 0.2 { 200 } else { 50 });
    world.check_commands();
}

/// Returns the first seed that fails, with its message.
fn find_failure(seeds: Range<u64>) -> Option<(u64, String)> {
    seeds.into_iter().find_map(|seed| {
        let payload = catch_unwind(|| run_seed(seed)).err()?;
        let message = payload.downcast_ref::<String>().cloned();
        Some((
            seed,
            message
                .or(payload.downcast_ref::<&str>().map(|text| text.to_string()))
                .unwrap_or_default(),
        ))
    })
}

#[test]
fn random_runs_keep_the_invariants() {
    let text = std::env::var("DELIVERY_SEEDS").unwrap_or("0..1000".into());
    let (first, end) = text.split_once("..").expect("DELIVERY_SEEDS has the form FIRST..END");
    assert_eq!(find_failure(first.parse().unwrap()..end.parse().unwrap()), None);
}

#[cfg(debug_assertions)]
#[test]
fn each_mutation_breaks_its_invariant() {
    for (mutation, invariant) in [
        ("update_consumer_without_comparison", 1),
        ("value_precedes_commit", 2),
        ("commit_cursor_at_publish", 3),
        ("skip_unrouted_command", 3),
        ("trust_unconfirmed_filters", 3),
        ("fallback_waits_for_cell", 4),
        ("share_packet_id_blocks", 5),
        ("reuse_retired_packet_id", 5),
        ("share_spare_blocks", 5),
        // A position that skips a batch loses its commands.
        ("batch_without_base_check", 3),
    ] {
        cellswarm_types::mutation::set_active_mutation(Some(mutation));
        let mut failures = (0..1000).filter_map(|seed| find_failure(seed..seed + 1));
        let prefix = format!("invariant {invariant}");
        assert!(
            failures.any(|(_, message)| message.starts_with(&prefix)),
            "no seed shows {mutation}"
        );
    }
}

fn assert_all_executed(world: &World) {
    for cell in &world.site.cells {
        let is_executed = |token| {
            world
                .devices
                .iter()
                .any(|device| device.client.executed.contains(&(cell.name.id(), token)))
        };
        assert!(
            cell.log.iter().all(|event| is_executed(event.token)),
            "an event of {} has not arrived",
            cell.name
        );
    }
}

#[test]
fn command_takes_one_write_at_qos_1_and_three_at_qos_2() {
    for (qos, expected_count) in [(Qos::AtLeastOnce, 1), (Qos::ExactlyOnce, 3)] {
        let mut world = World::new(0, Options { qos, ..RELIABLE }, 1, 200);
        world.subscribe_filter(FilterKey { cell_index: Some(0), name: None });
        world.connect_device(0, true);
        world.run_for(1);
        let initial_count = world.site.cells[0].write_count;
        for _ in 0..10 {
            world.emit_event(0, "dose", false, None);
            world.emit_event(0, "stop", true, None);
            world.run_for(1);
        }
        assert_all_executed(&world);
        assert_eq!(world.site.cells[0].write_count - initial_count, 10 * expected_count);
    }
}

#[test]
fn session_keeps_its_commands_through_an_hour_without_its_record() {
    let mut world = World::new(0, RELIABLE, 1, 200);
    world.subscribe_filter(FilterKey { cell_index: Some(0), name: None });
    world.connect_device(0, true);
    world.run_for(1);
    world.site.record.outage_end = Timestamp(u64::MAX);
    for _ in 0..60 {
        // The board fails, and the device returns half a minute later.
        world.devices[0].connection = None;
        world.emit_event(0, "dose", false, None);
        world.emit_event(0, "stop", true, None);
        world.run_for(30);
        world.connect_device(0, true);
        world.run_for(30);
    }
    assert_all_executed(&world);
    assert!(world.site.reported_events.is_empty() && world.site.reported_topics.is_empty());
}

#[test]
fn session_reclaims_the_blocks_of_idle_cells() {
    let mut world = World::new(0, Options { reclaim_threshold: 8, ..RELIABLE }, 100, 200);
    world.subscribe_filter(ALL_EVENTS);
    world.connect_device(0, true);
    world.run_for(1);
    for index in 0..200 {
        world.emit_event(index % 100, "dose", false, None);
        (0..20).for_each(|_| world.run_tick());
        assert!(world.site.record.blocks.len() <= 10);
    }
    assert_all_executed(&world);
}

#[test]
fn group_continues_after_its_active_member_fails() {
    let mut world = World::new(0, Options { is_shared: true, ..RELIABLE }, 1, 200);
    world.subscribe_filter(ALL_EVENTS);
    (0..2).for_each(|index| world.connect_device(index, true));
    for failed_index in [None, Some(0), Some(1)] {
        world.end_faults();
        failed_index.inspect(|&index| world.devices[index].connection = None);
        for _ in 0..10 {
            world.run_for(1);
            world.emit_event(0, "dose", false, None);
        }
        world.run_for(1);
    }
    assert_all_executed(&world);
    world.check_commands();
}

#[test]
fn member_sends_no_command_after_a_pause_beyond_its_lease() {
    // Each delay pauses the first member's node at another step of its command.
    for tick_count in 0..8 {
        let mut world = World::new(0, Options { is_shared: true, ..RELIABLE }, 1, 200);
        world.subscribe_filter(ALL_EVENTS);
        world.connect_device(0, true);
        world.run_for(1);
        world.connect_device(1, true);
        world.run_for(10);
        let (cell, standby) = (world.site.cells[0].name.id(), world.devices[1].connection.take());
        let dose = (cell, world.emit_event(0, "dose", false, None));
        (0..tick_count).for_each(|_| world.run_tick());
        let was_sent = world.devices[0].client.executed.contains(&dose);
        let paused = world.devices[0].connection.take();
        world.devices[1].connection = standby;
        let stop = (cell, world.emit_event(0, "stop", true, None));
        world.run_for(10);
        assert!(world.devices[1].client.executed.contains(&stop));
        world.devices[0].connection = paused;
        world.run_for(10);
        let is_late = world.devices[0].client.executed.contains(&dose) && !was_sent;
        assert!(!is_late, "the dose follows the stop after a pause at tick {tick_count}");
    }
}

#[test]
#[cfg(debug_assertions)]
#[should_panic(expected = "invariant 2")]
fn wildcard_that_returns_needs_the_removal_in_the_consumer() {
    cellswarm_types::mutation::set_active_mutation(Some("ignore_removed_filters"));
    wildcard_that_returns_without_the_record_gets_no_earlier_command();
}

#[test]
fn wildcard_that_returns_without_the_record_gets_no_earlier_command() {
    for (seed, qos) in (0..8).flat_map(|seed| [(seed, Qos::ExactlyOnce), (seed, Qos::AtLeastOnce)])
    {
        let (mut world, key) = (
            World::new(seed, Options { qos, ..RELIABLE }, 1, 200),
            FilterKey { cell_index: None, name: Some("dose") },
        );
        world.subscribe_filter(STOP_FILTER);
        world.subscribe_filter(key);
        world.connect_device(0, true);
        world.run_for(1);
        world.emit_event(0, "dose", false, None);
        world.run_for(1);
        // The next connection removes the filter before it has read the consumer, which keeps it.
        world.connect_device(0, false);
        world.devices[0].connection.as_mut().unwrap().unsubscribe_filter(&world.site, key);
        world.run_for(1);
        world.emit_event(0, "dose", false, None);
        world.emit_event(0, "stop", true, None);
        world.run_for(1);
        world.site.record.outage_end = Timestamp(u64::MAX);
        world.connect_device(0, true);
        world.run_for(5);
        let missed_dose = (world.site.cells[0].name.id(), world.site.cells[0].log[1].token);
        assert!(!world.devices[0].client.executed.contains(&missed_dose));
    }
}

#[test]
fn wildcard_of_an_absent_device_returns_without_earlier_commands_at_qos_2() {
    remove_wildcard_and_return(Qos::ExactlyOnce);
}

#[test]
#[cfg(debug_assertions)]
#[should_panic(expected = "the dose from between its filters")]
fn removal_of_a_wildcard_needs_the_cells_of_the_record() {
    cellswarm_types::mutation::set_active_mutation(Some("remove_wildcard_only_in_memory"));
    remove_wildcard_and_return(Qos::ExactlyOnce);
}

#[test]
#[should_panic(expected = "the dose from between its filters")]
fn known_issue_wildcard_of_an_absent_device_returns_with_earlier_commands_at_qos_1() {
    remove_wildcard_and_return(Qos::AtLeastOnce);
}

fn remove_wildcard_and_return(qos: Qos) {
    let mut world = World::new(0, Options { qos, ..RELIABLE }, 1, 200);
    let key = FilterKey { cell_index: None, name: Some("dose") };
    world.subscribe_filter(key);
    world.connect_device(0, true);
    world.run_for(1);
    world.emit_event(0, "dose", false, None);
    world.run_for(1);
    // The cell does not answer for 5 s, and the device leaves at its UNSUBACK.
    world.site.cells[0].outage_end = world.site.now + Duration::from_secs(5);
    world.connect_device(0, false);
    world.devices[0].connection.as_mut().unwrap().unsubscribe_filter(&world.site, key);
    let is_acknowledged = (0..1000).any(|_| {
        world.run_tick();
        !world.devices[0].connection.as_ref().unwrap().is_unsubscribing()
    });
    assert!(is_acknowledged, "the UNSUBSCRIBE has no UNSUBACK after 10 s");
    world.devices[0].connection = None;
    world.site.cells[0].outage_end = world.site.now;
    let dose = (world.site.cells[0].name.id(), world.emit_event(0, "dose", false, None));
    world.run_for(1);
    world.site.record.outage_end = Timestamp(u64::MAX);
    world.connect_device(0, true);
    world.run_for(5);
    let is_executed = world.devices[0].client.executed.contains(&dose);
    assert!(!is_executed, "the device has executed the dose from between its filters");
}

#[test]
#[cfg(debug_assertions)]
#[should_panic(expected = "invariant 2")]
fn passed_command_needs_an_exchange_for_all_topics() {
    cellswarm_types::mutation::set_active_mutation(Some("pass_command_on_one_topic"));
    command_that_was_passed_behind_an_open_exchange_is_not_sent_later();
}

#[test]
fn command_that_was_passed_behind_an_open_exchange_is_not_sent_later() {
    let [dose_key, feed_key] =
        ["dose", "feed"].map(|name| FilterKey { cell_index: Some(0), name: Some(name) });
    // Each count ends the second connection at another step.
    for (seed, tick_count) in (0..4).flat_map(|seed| (295..320).map(move |count| (seed, count))) {
        let mut world = World::new(seed, RELIABLE, 1, 200);
        world.subscribe_filter(dose_key);
        world.connect_device(0, true);
        world.run_for(1);
        // The second connection knows only the filter that the client then adds.
        world.site.record.outage_end = Timestamp(u64::MAX);
        let stored_filters = std::mem::take(&mut world.site.record.filters);
        let device_filters = std::mem::take(&mut world.devices[0].filters);
        world.connect_device(0, false);
        world.subscribe_filter(feed_key);
        world.run_tick();
        for name in ["dose", "feed", "dose", "feed"] {
            world.emit_event(0, name, false, None);
        }
        (0..tick_count).for_each(|_| world.run_tick());
        world.devices[0].connection = None;
        world.site.record.filters = stored_filters;
        world.devices[0].filters.extend(device_filters);
        world.end_faults();
        world.run_for(5);
    }
}

#[test]
#[cfg(debug_assertions)]
#[should_panic(expected = "invariant 2")]
fn second_topic_needs_the_end_of_the_started_commands() {
    cellswarm_types::mutation::set_active_mutation(Some("pass_command_on_one_topic"));
    command_follows_no_later_event_on_its_second_topic();
}

/// Ends a connection that knows only one of two topics, `tick_count` ticks after two doses. The next
/// connection knows both.
fn interrupt_connection_with_one_topic(seed: u64, tick_count: usize) -> World {
    let [first_key, second_key] =
        ["dose", "alias"].map(|name| FilterKey { cell_index: Some(0), name: Some(name) });
    let mut world = World::new(seed, RELIABLE, 1, 200);
    world.add_second_topic();
    [first_key, second_key].into_iter().for_each(|key| world.subscribe_filter(key));
    world.connect_device(0, true);
    world.run_for(1);
    // The second connection knows only the filter that the client repeats.
    world.site.record.outage_end = Timestamp(u64::MAX);
    let stored_filters = std::mem::take(&mut world.site.record.filters);
    world.devices[0].filters.remove(&second_key);
    world.connect_device(0, true);
    world.run_for(1);
    (0..2).for_each(|_| _ = world.emit_event(0, "dose", false, None));
    (0..tick_count).for_each(|_| world.run_tick());
    world.devices[0].connection = None;
    world.site.record.filters = stored_filters;
    world.end_faults();
    world.run_for(5);
    world
}

#[test]
fn command_follows_no_later_event_on_its_second_topic() {
    for (seed, tick_count) in (0..4).flat_map(|seed| (0..25).map(move |count| (seed, count))) {
        assert_all_executed(&interrupt_connection_with_one_topic(seed, tick_count));
    }
}

#[test]
#[should_panic(expected = "neither sent nor reported")]
fn known_issue_unknown_second_topic_has_no_report() {
    let world = interrupt_connection_with_one_topic(0, 100);
    let count = world.devices[0].client.executed_topics.len() + world.site.reported_events.len();
    assert_eq!(count, 4, "a dose is neither sent nor reported on its second topic");
}

#[test]
fn command_reaches_both_topics_through_a_reconnection() {
    // The smaller window starts one topic of a command before the other.
    for (receive_maximum, tick_count) in (0..40).flat_map(|count| [(2, count), (20, count)]) {
        let mut world = World::new(tick_count, Options { receive_maximum, ..RELIABLE }, 1, 200);
        world.add_second_topic();
        world.subscribe_filter(FilterKey { cell_index: Some(0), name: None });
        world.connect_device(0, true);
        world.run_for(1);
        (0..3).for_each(|_| _ = world.emit_event(0, "dose", false, None));
        (0..tick_count).for_each(|_| world.run_tick());
        world.devices[0].connection = None;
        world.end_faults();
        world.run_for(5);
        assert_eq!(world.devices[0].client.executed_topics.len(), 6);
    }
}
