//! The timers of packed hosts, through writes, failures and steps of the clock.

use std::time::Duration;

use cellswarm_protocol::{Message, RegisterMessage};
use cellswarm_types::*;

use crate::cluster::*;
use crate::packing::{
    create_cells_with_call, create_packed_cell, create_packing_cluster, encode_timer,
    list_awake_nodes,
};

const DELAY_MS: u64 = 100_000;
const PACKING_MS: u64 = 15_000;

/// Returns [`PACKING_MS`] after a timer was set. It appends "!" to the text "a".
fn create_packed_timer(timer: Vec<u8>) -> ScriptedCluster {
    let mut cluster = create_packed_cell();
    cluster.call(9, "set_timer", timer).unwrap();
    cluster.run_for(PACKING_MS);
    assert_eq!(list_awake_nodes(&cluster), [0; 0]);
    cluster
}

fn encode_schedule(schedule: Option<TimerSchedule>) -> Vec<u8> {
    codec::encode(&(
        "timer",
        schedule.map(|schedule| TimerSetting::new("append", "!".into(), schedule)),
    ))
}

/// Reads a follower's log, which wakes no replica.
fn read_stored_text(cluster: &ScriptedCluster) -> String {
    let value = cluster.get_record(3).unwrap().1;
    String::from_utf8(value[Section::State].get(b"text").unwrap().into()).unwrap()
}

fn assert_firing_after(cluster: &mut ScriptedCluster, delay_ms: u64) {
    let previous = read_stored_text(cluster);
    cluster.run_for(delay_ms - 200);
    assert_eq!(read_stored_text(cluster), previous, "the timer is early");
    cluster.run_for(400);
    assert_eq!(read_stored_text(cluster), previous + "!", "the timer is late");
}

fn assert_idle_and_packed(cluster: &mut ScriptedCluster) {
    cluster.run_for(PACKING_MS);
    assert_eq!(cluster.get_record(3).unwrap().0.status, ValueStatus::Idle);
    assert_eq!(list_awake_nodes(cluster), [0; 0]);
}

#[test]
fn host_is_idle_after_its_last_timer_has_fired() {
    let mut cluster = create_packed_timer(encode_timer(DELAY_MS));
    assert_firing_after(&mut cluster, DELAY_MS - PACKING_MS);
    assert_idle_and_packed(&mut cluster);
}

#[test]
fn host_is_idle_after_its_last_timer_is_cancelled() {
    let mut cluster = create_packed_timer(encode_timer(DELAY_MS));
    cluster.call(9, "set_timer", encode_schedule(None)).unwrap();
    assert_idle_and_packed(&mut cluster);
    cluster.run_for(DELAY_MS);
    assert_eq!(read_stored_text(&cluster), "a");
}

#[test]
fn replaced_timer_fires_at_its_new_time() {
    for delay_ms in [1000, 40_000, 2 * DELAY_MS] {
        let mut cluster = create_packed_timer(encode_timer(DELAY_MS));
        cluster.call(9, "set_timer", encode_timer(delay_ms)).unwrap();
        assert_firing_after(&mut cluster, delay_ms);
    }
}

#[test]
fn periodic_timer_fires_on_time_after_each_packing() {
    let schedule = TimerSchedule::Period { delay_ms: 60_000, period_ms: 60_000 };
    let mut cluster = create_packed_timer(encode_schedule(Some(schedule)));
    for _ in 0..3 {
        assert_firing_after(&mut cluster, 60_000 - PACKING_MS);
        cluster.run_for(PACKING_MS - 200);
        assert_eq!(list_awake_nodes(&cluster), [0; 0]);
    }
}

#[test]
fn timer_fires_on_time_after_a_read_a_failover_a_restart_or_a_move() {
    let events: [fn(&mut ScriptedCluster); 4] = [
        |cluster| _ = cluster.submit_request(9, create_call(CELL, "get", "")),
        |cluster| {
            cluster.nodes[0].is_running = false;
            cluster.set_status(0, PeerStatus::Down);
        },
        |cluster| cluster.restart_node(0),
        |cluster| cluster.set_target([5, 1, 2, 3, 4]),
    ];
    for apply_event in events {
        let mut cluster = create_packed_timer(encode_timer(DELAY_MS));
        apply_event(&mut cluster);
        assert_firing_after(&mut cluster, DELAY_MS - PACKING_MS);
    }
}

#[test]
fn each_of_more_timers_than_one_tick_examines_fires_once() {
    const CELL_COUNT: usize = 500;
    let mut cluster = create_packing_cluster();
    let get_time_ms = |cluster: &ScriptedCluster| cluster.nodes[0].environment.now.0 / 1000;
    create_cells_with_call(&mut cluster, CELL_COUNT, "set_timer", &encode_timer(DELAY_MS));
    let creation_ms = get_time_ms(&cluster) - 12_000;
    // The followers' checks would wake the hosts.
    cluster.set_filter(|_, _, message| match message {
        Message::Register {
            body: RegisterMessage::PreVote { .. } | RegisterMessage::QueryClaim,
            ..
        } => Action::Drop,
        _ => Action::Deliver,
    });
    let count_fired_timers = |cluster: &ScriptedCluster| {
        let values =
            cluster.nodes[3].environment.replay_log().into_values().flat_map(|cell| cell.1);
        values.filter(|value| value[Section::State].get(b"text") == Some(b"!")).count()
    };
    cluster.run_for(DELAY_MS - 20_000 - get_time_ms(&cluster));
    assert!(!list_awake_nodes(&cluster).contains(&0));
    cluster.run_for(20_000);
    assert_eq!(count_fired_timers(&cluster), 0);
    cluster.run_for(creation_ms + 200);
    assert_eq!(count_fired_timers(&cluster), CELL_COUNT);
}

#[test]
fn step_of_the_clock_wakes_the_host() {
    let mut cluster = create_packed_timer(encode_timer(DELAY_MS));
    cluster.advance_swarm_time(Duration::from_millis(DELAY_MS));
    cluster.run_for(500);
    assert_eq!(read_stored_text(&cluster), "a!");
}

#[test]
fn packed_host_that_was_replaced_does_not_fire_the_timer_again() {
    let mut cluster = create_packed_timer(encode_timer(DELAY_MS));
    cluster.nodes[0].is_running = false;
    cluster.set_status(0, PeerStatus::Down);
    assert_firing_after(&mut cluster, DELAY_MS - PACKING_MS);
    cluster.nodes[0].is_running = true;
    cluster.set_status(0, PeerStatus::Stable);
    cluster.run_for(PACKING_MS);
    assert_eq!(cluster.call(0, "get", "").as_deref(), Ok("a!"));
}
