//! Pushed subscriptions through faults, and their bounds on traffic and memory.

use std::collections::BTreeMap;
use std::ops::Range;

use cellswarm_protocol::{Environment, Message, RegisterMessage, SubscriptionMessage};
use cellswarm_types::mutation::set_active_mutation;
use cellswarm_types::*;

use crate::cluster::*;
use crate::subscriber::*;

const SELECTORS: [&str; 2] = [CELL, "test/*"];

fn subscribe(cluster: &mut ScriptedCluster, cells: &str) -> TestSubscriber {
    let subscriber = TestSubscriber::subscribe(cluster, 8, 0, create_interest(cells));
    cluster.run_for(50);
    subscriber
}

fn list_numbers(range: Range<usize>) -> Vec<String> {
    range.map(|number| number.to_string()).collect()
}

/// Submits the events of `range`, with payloads of `payload_bytes`, in runs of 250.
fn submit_burst(cluster: &mut ScriptedCluster, range: Range<usize>, payload_bytes: usize) {
    for numbers in list_numbers(range).chunks(250) {
        let events =
            numbers.iter().map(|text| create_event("tick", format!("{text:payload_bytes$}")));
        cluster.submit_request(0, create_emit_call(CELL, events));
    }
}

fn drop_pushes_of_first_node(cluster: &mut ScriptedCluster) {
    cluster.set_filter(|from, _, message| match message {
        Message::Subscription(_) if from == 0 => Action::Drop,
        _ => Action::Deliver,
    });
}

#[test]
fn event_committed_just_before_its_host_dies_arrives() {
    for cells in SELECTORS {
        let mut cluster = ScriptedCluster::with_active_host();
        let mut subscriber = subscribe(&mut cluster, cells);
        drop_pushes_of_first_node(&mut cluster);
        cluster.call(0, "emit", "off").unwrap();
        cluster.nodes[0].is_running = false;
        cluster.set_status(0, PeerStatus::Down);
        subscriber.read_for(&mut cluster, 2000);
        assert_eq!(subscriber.list_payloads(), ["off"], "{cells}");
    }
}

#[test]
fn push_of_a_new_host_does_not_overtake_a_missed_event() {
    for cells in SELECTORS {
        let mut cluster = ScriptedCluster::with_active_host();
        let mut subscriber = subscribe(&mut cluster, cells);
        drop_pushes_of_first_node(&mut cluster);
        cluster.call(0, "emit", "on").unwrap();
        cluster.nodes[0].is_running = false;
        cluster.call(7, "emit", "off").unwrap();
        subscriber.read_for(&mut cluster, 300);
        assert_eq!(subscriber.list_payloads(), ["on", "off"], "{cells}");

        // The paused host resumes, and pushes its old event.
        cluster.isolate_nodes(&[]);
        cluster.nodes[0].is_running = true;
        subscriber.read_for(&mut cluster, 3000);
        assert_eq!(subscriber.list_payloads(), ["on", "off"], "{cells}");
    }
}

#[test]
fn uncommitted_event_is_not_pushed() {
    let mut cluster = ScriptedCluster::with_active_host();
    let mut subscriber = subscribe(&mut cluster, CELL);
    cluster.isolate_nodes(&[0, 1, 8]);
    cluster.submit_request(0, create_call(CELL, "emit", "on"));
    subscriber.read_for(&mut cluster, 500);
    assert!(subscriber.list_payloads().is_empty());
}

#[test]
fn burst_beyond_the_stored_events_arrives_through_packet_loss() {
    for cells in SELECTORS {
        let mut cluster = ScriptedCluster::new();
        let mut subscriber = subscribe(&mut cluster, cells);
        let mut message_count = 0;
        cluster.set_filter(move |_, _, message| {
            let is_push = matches!(message, Message::Subscription(_));
            message_count += usize::from(is_push);
            if is_push && message_count % 3 == 0 { Action::Drop } else { Action::Deliver }
        });
        submit_burst(&mut cluster, 0..2000, 100);
        subscriber.read_for(&mut cluster, 3000);
        assert_eq!(subscriber.list_payloads(), list_numbers(0..2000), "{cells}");
    }
}

#[test]
fn subscription_follows_its_cell_to_other_replicas() {
    for cells in SELECTORS {
        let mut cluster = ScriptedCluster::with_active_host();
        let mut subscriber = subscribe(&mut cluster, cells);
        cluster.set_target([9, 5, 6, 7, 8]);
        for number in 0..100 {
            cluster.call(7, "emit", number.to_string()).unwrap();
            subscriber.read_for(&mut cluster, 100);
            assert_eq!(subscriber.list_payloads(), list_numbers(0..number + 1), "{cells}");
        }
        assert!((0..5).all(|index| cluster.get_record(index).is_none()));
    }
}

#[test]
fn subscription_survives_a_restart_of_all_replicas() {
    for cells in SELECTORS {
        let mut cluster = ScriptedCluster::with_active_host();
        let mut subscriber = subscribe(&mut cluster, cells);
        (0..5).for_each(|index| cluster.restart_node(index));
        cluster.call(7, "emit", "off").unwrap();
        subscriber.read_for(&mut cluster, 4500);
        assert_eq!(subscriber.list_payloads(), ["off"], "{cells}");
    }
}

#[test]
fn host_that_restarts_before_it_is_suspected_gets_the_registrations_again() {
    for cells in SELECTORS {
        let mut cluster = ScriptedCluster::with_active_host();
        let mut subscriber = subscribe(&mut cluster, cells);
        for number in 0..5 {
            (0..5).for_each(|index| cluster.restart_node(index));
            cluster.call(0, "emit", number.to_string()).unwrap();
            subscriber.read_for(&mut cluster, 700);
            assert_eq!(subscriber.list_payloads(), list_numbers(0..number + 1), "{cells}");
        }
    }
}

#[test]
fn link_to_a_former_member_is_removed() {
    let mut cluster = ScriptedCluster::with_active_host();
    let mut subscriber = subscribe(&mut cluster, "test/*");
    cluster.nodes[9].is_running = false;
    cluster.set_status(9, PeerStatus::Unknown);
    cluster.run_for(17_000);
    cluster.set_filter(|_, to, message| {
        assert_ne!(to, 9, "{message:?}");
        Action::Deliver
    });
    cluster.run_for(17_000);
    cluster.call(0, "emit", "off").unwrap();
    subscriber.read_for(&mut cluster, 100);
    assert_eq!(subscriber.list_payloads(), ["off"]);
}

#[test]
fn subscriber_beside_an_isolated_idle_host_is_told_and_recovers() {
    for cells in SELECTORS {
        let mut cluster = ScriptedCluster::with_active_host();
        let mut subscriber = subscribe(&mut cluster, cells);
        cluster.isolate_nodes(&[0, 8]);
        cluster.call(7, "emit", "off").unwrap();
        subscriber.read_for(&mut cluster, 9000);
        let expected =
            UpdateKind::Unavailable { cell: (cells == CELL).then(|| CELL.parse().unwrap()) };
        assert_eq!(subscriber.updates.last(), Some(&expected));

        // The other nodes close their links.
        subscriber.read_for(&mut cluster, 10_000);
        cluster.isolate_nodes(&[]);
        subscriber.read_for(&mut cluster, 2000);
        assert_eq!(subscriber.list_payloads(), ["off"], "{cells}");
    }
}

#[test]
fn events_are_relayed_around_a_broken_link_to_the_host() {
    // The link breaks in each phase of the subscriber's cycle of probes.
    (0..5).for_each(|idle_seconds| check_broken_link_after(CELL, idle_seconds));
}

#[test]
fn events_of_a_pattern_are_relayed_around_a_broken_link_to_the_host() {
    (0..5).for_each(|idle_seconds| check_broken_link_after("test/*", idle_seconds));
}

#[test]
fn new_pattern_finds_the_cells_of_a_host_behind_a_broken_link() {
    for broken_paths in [&[(0, 8), (8, 0)][..], &[(0, 8)], &[(8, 0)]] {
        let mut cluster = ScriptedCluster::with_active_host();
        cluster.set_filter(move |from, to, _| match broken_paths.contains(&(from, to)) {
            true => Action::Drop,
            false => Action::Deliver,
        });
        let mut subscriber = subscribe(&mut cluster, "test/*");
        for number in 0..10 {
            cluster.call(0, "emit", number.to_string()).unwrap();
            subscriber.read_for(&mut cluster, 2500);
            assert_eq!(subscriber.list_payloads(), list_numbers(0..number + 1));
        }
        assert!(!subscriber.updates.contains(&UpdateKind::Unavailable { cell: None }));
    }
}

fn check_broken_link_after(cells: &str, idle_seconds: u64) {
    let mut cluster = ScriptedCluster::with_active_host();
    let mut subscriber = subscribe(&mut cluster, cells);
    cluster.run_for(1000 * idle_seconds);
    cluster.set_filter(|from, to, _| match (from, to) {
        (0, 8) | (8, 0) => Action::Drop,
        _ => Action::Deliver,
    });
    for number in 0..10 {
        cluster.call(0, "emit", number.to_string()).unwrap();
        subscriber.read_for(&mut cluster, 2500);
        assert_eq!(subscriber.list_payloads(), list_numbers(0..number + 1));
    }
}

#[test]
fn relay_ends_once_the_direct_link_answers() {
    let mut cluster = ScriptedCluster::with_active_host();
    let mut subscriber = subscribe(&mut cluster, "test/*");
    cluster.set_filter(|from, to, _| match (from, to) {
        (0, 8) => Action::Delay,
        _ => Action::Deliver,
    });
    cluster.call(0, "emit", "0").unwrap();
    subscriber.read_for(&mut cluster, 1500);
    assert_eq!(subscriber.list_payloads(), ["0"]);
    cluster.set_filter(|_, _, _| Action::Deliver);
    subscriber.read_for(&mut cluster, 100);

    // A copy of each frame would keep a congested link congested.
    cluster.set_filter(|from, _, message| {
        let is_relayed =
            matches!(message, Message::Subscription(body) if matches!(**body, SubscriptionMessage::Relayed { .. }));
        assert!(from != 0 || !is_relayed, "{message:?}");
        Action::Deliver
    });
    cluster.call(0, "emit", "1").unwrap();
    subscriber.read_for(&mut cluster, 100);
    assert_eq!(subscriber.list_payloads(), list_numbers(0..2));
}

#[test]
fn stalled_subscriber_gets_a_gap_and_delays_no_other() {
    const EVENT_COUNT: usize = 6000;
    let mut cluster = ScriptedCluster::with_active_host();
    let mut stalled = subscribe(&mut cluster, CELL);
    let mut reader = TestSubscriber::subscribe(&mut cluster, 8, 1, create_interest(CELL));
    for start in (0..EVENT_COUNT).step_by(250) {
        submit_burst(&mut cluster, start..start + 250, 1000);
        reader.read_for(&mut cluster, 50);
    }
    assert_eq!(reader.list_payloads(), list_numbers(0..EVENT_COUNT));

    stalled.read_for(&mut cluster, 50);
    let payloads = stalled.list_payloads();
    assert_eq!(payloads[0], "gap");
    assert!(payloads.len() > 50, "{payloads:?}");
    assert_eq!(payloads[1..], list_numbers(EVENT_COUNT + 1 - payloads.len()..EVENT_COUNT));
}

#[test]
fn stalled_subscriber_loses_nothing_that_its_cells_store() {
    const CELL_COUNT: usize = 100;
    let mut cluster = ScriptedCluster::new();
    let mut subscriber = subscribe(&mut cluster, "test/*");
    for index in 0..CELL_COUNT {
        let events = (0..7).map(|number| create_event("tick", format!("{number:8000}")));
        cluster.execute_request(0, create_emit_call(&format!("test/{index}"), events)).unwrap();
    }
    subscriber.read_for(&mut cluster, 1000);
    let payloads: Vec<_> = subscriber.group_payloads().into_values().collect();
    assert_eq!(payloads, vec![list_numbers(0..7); CELL_COUNT]);
}

#[test]
fn pattern_filters_events_and_resumes_from_its_checkpoint() {
    let mut cluster = ScriptedCluster::new();
    let emit = |cluster: &mut ScriptedCluster, cell, payload| {
        let events = [create_event("alarm", payload), create_event("reading", 0)];
        cluster.execute_request(0, create_emit_call(cell, events)).unwrap();
    };
    emit(&mut cluster, CELL, "before");
    let interest = Interest { event_name: Some("alarm".into()), ..create_interest("test/*") };
    let mut first = TestSubscriber::subscribe(&mut cluster, 8, 0, interest.clone());
    let UpdateKind::Checkpoint { resume_time } = first.updates[0] else {
        panic!("{:?}", first.updates)
    };
    for cell in [CELL, OTHER_CELL, "unmatched/cell"] {
        emit(&mut cluster, cell, "after");
    }
    let interest = Interest { start: EventPosition::Since(resume_time), ..interest };
    let mut resumed = TestSubscriber::subscribe(&mut cluster, 9, 0, interest.clone());
    for subscriber in [&mut first, &mut resumed] {
        subscriber.read_for(&mut cluster, 100);
        let expected = [CELL, OTHER_CELL].map(|cell| (cell.to_owned(), vec!["after".to_owned()]));
        assert_eq!(subscriber.group_payloads(), expected.into());
    }

    submit_burst(&mut cluster, 0..500, 1);
    cluster.run_for(100);
    let mut late = TestSubscriber::subscribe(&mut cluster, 7, 0, interest);
    late.read_for(&mut cluster, 100);
    assert_eq!(late.list_payloads(), ["gap"]);
}

#[test]
fn checkpoint_does_not_pass_an_event_of_an_unavailable_cell() {
    check_resumption_after_failures(3);
    check_resumption_after_failures(2);
}

#[test]
fn checkpoint_does_not_pass_an_event_of_a_cell_without_live_replicas() {
    check_resumption_after_failures(5);
}

#[test]
fn checkpoint_does_not_pass_evicted_events_while_they_are_read() {
    let mut cluster = ScriptedCluster::with_active_host();
    let mut subscriber = subscribe(&mut cluster, "test/*");
    emit_one_shot(&mut cluster, "dose");
    let max_event_time = cluster.nodes[0].environment.get_swarm_time();
    for _ in 0..50 {
        submit_burst(&mut cluster, 0..250, 400);
        cluster.run_for(600);
    }
    cluster.set_filter(|_, to, message| match message {
        Message::Subscription(_) => Action::Deliver,
        _ if to == 8 => Action::Drop,
        _ => Action::Deliver,
    });
    subscriber.read_for(&mut cluster, 3000);
    assert!(subscriber.list_payloads().is_empty());
    assert!(get_resume_time(&subscriber) <= max_event_time);

    cluster.set_filter(|_, _, _| Action::Deliver);
    subscriber.read_for(&mut cluster, 8000);
    assert_eq!(subscriber.list_payloads()[..2], ["gap", "dose"]);
    assert!(get_resume_time(&subscriber) > max_event_time);
}

#[test]
fn pattern_with_a_backlog_has_few_long_replies_in_flight() {
    const CELL_COUNT: usize = 400;
    let mut cluster = ScriptedCluster::with_active_host();
    for index in 0..CELL_COUNT {
        let events = [create_event("tick", format!("{index:4000}"))];
        cluster.execute_request(0, create_emit_call(&format!("test/{index}"), events)).unwrap();
    }
    let interest = Interest { start: EventPosition::Since(0), ..create_interest("test/*") };
    let mut subscriber = TestSubscriber::subscribe(&mut cluster, 8, 0, interest);
    while subscriber.group_payloads().len() < 32 {
        subscriber.read_for(&mut cluster, 1);
    }
    cluster.set_filter(|_, to, message| match message {
        Message::Subscription(_) | Message::Pong { .. } => Action::Deliver,
        _ if to == 8 => Action::Delay,
        _ => Action::Deliver,
    });
    let initial_count = cluster.nodes[8].protocol.get_statistics().pending_request_count;
    subscriber.read_for(&mut cluster, 400);
    let read_count = cluster.nodes[8].protocol.get_statistics().pending_request_count;
    assert!((1..=initial_count.max(16)).contains(&read_count), "{read_count} reads are in flight");
    cluster.set_filter(|_, _, _| Action::Deliver);
    subscriber.read_for(&mut cluster, 3000);
    assert_eq!(subscriber.group_payloads().len(), CELL_COUNT);
}

fn get_resume_time(subscriber: &TestSubscriber) -> SwarmTime {
    let mut times = subscriber.updates.iter().filter_map(|update| match update {
        UpdateKind::Checkpoint { resume_time } => Some(*resume_time),
        _ => None,
    });
    times.next_back().unwrap()
}

#[test]
fn checkpoint_does_not_pass_an_event_of_a_cell_that_only_its_failed_majority_knows() {
    let mut cluster = ScriptedCluster::new();
    for node in &mut cluster.nodes {
        let target = [5, 6, 7, 8, 9].map(get_replica).into();
        node.environment.cell_targets.insert(CELL.parse::<CellName>().unwrap().id(), target);
    }
    let mut first = TestSubscriber::subscribe(&mut cluster, 1, 0, create_interest("test/*"));
    cluster.set_filter(|from, to, message| match message {
        Message::Subscription(_) if (5..8).contains(&from) => Action::Drop,
        Message::Create { .. } if to >= 8 => Action::Drop,
        _ if (5..8).contains(&from) && to >= 8 => Action::Drop,
        _ => Action::Deliver,
    });
    cluster.call(5, "emit", "alarm").unwrap();
    assert!(cluster.get_record(8).is_none() && cluster.get_record(9).is_none());
    let set_majority_status = |cluster: &mut ScriptedCluster, status: PeerStatus| {
        for index in 5..8 {
            cluster.nodes[index].is_running = status.is_alive();
            cluster.set_status(index, status);
        }
    };
    set_majority_status(&mut cluster, PeerStatus::Down);
    first.read_for(&mut cluster, 60_000);

    let start = EventPosition::Since(get_resume_time(&first));
    let interest = Interest { start, ..create_interest("test/*") };
    let mut resumed = TestSubscriber::subscribe(&mut cluster, 2, 0, interest);
    cluster.isolate_nodes(&[]);
    set_majority_status(&mut cluster, PeerStatus::Stable);
    resumed.read_for(&mut cluster, 5000);
    assert_eq!(resumed.list_payloads(), ["alarm"]);
}

fn check_resumption_after_failures(failure_count: usize) {
    let set_majority_status = |cluster: &mut ScriptedCluster, status: PeerStatus| {
        let evicted_count = usize::from(!status.is_alive() && 2 * failure_count >= NODE_COUNT);
        cluster.nodes.iter_mut().for_each(|node| node.environment.evicted_count = evicted_count);
        for index in 0..failure_count {
            cluster.nodes[index].is_running = status.is_alive();
            cluster.set_status(index, status);
        }
    };
    let mut cluster = ScriptedCluster::with_active_host();
    let mut first = subscribe(&mut cluster, "test/*");
    drop_pushes_of_first_node(&mut cluster);
    cluster.call(0, "emit", "alarm").unwrap();
    // Two failures can hide no cell, but take its majority if a third replica gets no requests.
    cluster.set_filter(|from, to, message| match message {
        Message::Subscription(_) if from == 0 => Action::Drop,
        Message::Subscription(_) => Action::Deliver,
        _ if from == 2 || to == 2 => Action::Drop,
        _ => Action::Deliver,
    });
    set_majority_status(&mut cluster, PeerStatus::Down);
    first.read_for(&mut cluster, 60_000);
    assert!(first.updates.contains(&UpdateKind::Unavailable { cell: CELL.parse().ok() }));

    let resume = |cluster: &mut ScriptedCluster, node_index, previous: &TestSubscriber| {
        let start = EventPosition::Since(get_resume_time(previous));
        TestSubscriber::subscribe(
            cluster,
            node_index,
            0,
            Interest { start, ..create_interest("test/*") },
        )
    };
    // The node of this subscriber has had no segment of the cell.
    let mut second = resume(&mut cluster, 7, &first);
    second.read_for(&mut cluster, 30_000);
    let mut resumed = resume(&mut cluster, 9, &second);
    cluster.isolate_nodes(&[]);
    set_majority_status(&mut cluster, PeerStatus::Stable);
    for subscriber in [&mut resumed, &mut first] {
        subscriber.read_for(&mut cluster, 5000);
        assert_eq!(subscriber.list_payloads(), ["alarm"]);
    }
    if failure_count > 2 {
        first.read_for(&mut cluster, 15_000);
    }
    assert!(get_resume_time(&first) > 40_000);
}

#[test]
fn new_pattern_gets_no_event_from_before_a_restart_that_set_swarm_time_back() {
    let mut cluster = ScriptedCluster::new();
    cluster.nodes.iter_mut().for_each(|node| node.environment.swarm_time_offset = 10_000);
    cluster.call(0, "emit", "before").unwrap();
    for index in 0..NODE_COUNT {
        let environment = &mut cluster.nodes[index].environment;
        (environment.swarm_time_offset, environment.calendar_offset_ms) = (0, 11_000);
        cluster.restart_node(index);
    }
    let mut subscriber = subscribe(&mut cluster, "test/*");
    cluster.call(0, "emit", "after").unwrap();
    subscriber.read_for(&mut cluster, 1000);
    assert_eq!(subscriber.list_payloads(), ["after"]);
}

fn emit_one_shot(cluster: &mut ScriptedCluster, payload: &str) {
    let event = EmittedEvent { is_retained: false, ..create_event("dose", payload) };
    cluster.execute_request(0, create_emit_call(CELL, [event])).unwrap();
}

/// The replicas run 60 s longer than the other nodes, and return `delay_ms` after the subscription.
fn list_payloads_after_staggered_outage(cells: &str, delay_ms: u64) -> Vec<String> {
    let mut cluster = ScriptedCluster::new();
    cluster.nodes.iter_mut().for_each(|node| node.environment.swarm_time_offset = 60_000);
    emit_one_shot(&mut cluster, "before");
    cluster.run_for(10_000);
    for index in 0..NODE_COUNT {
        let is_replica = index < 5;
        let environment = &mut cluster.nodes[index].environment;
        environment.unknown_outage_count = 1;
        environment.swarm_time_offset = if is_replica { 60_000 - delay_ms } else { 0 };
        cluster.restart_node(index);
        cluster.nodes[index].is_running = !is_replica;
    }
    let mut interest = create_interest(cells);
    if cells == CELL {
        let clock = cluster.nodes[8].environment.read_clock();
        interest.start = EventPosition::Since(clock.swarm_time);
        interest.calendar_start = Some(CalendarStart::new(&clock));
    }
    let mut subscriber = TestSubscriber::subscribe(&mut cluster, 8, 0, interest);
    cluster.run_for(50);
    subscriber.read_for(&mut cluster, delay_ms);
    cluster.nodes.iter_mut().for_each(|node| node.is_running = true);
    // This commits before the interest reaches the host.
    drop_pushes_of_first_node(&mut cluster);
    emit_one_shot(&mut cluster, "after");
    cluster.isolate_nodes(&[]);
    subscriber.read_for(&mut cluster, 5000);
    subscriber.list_payloads()
}

#[test]
fn new_pattern_with_a_lagging_calendar_gets_no_earlier_one_shot() {
    assert_eq!(list_payloads_after_staggered_outage("test/*", 1000), ["after"]);
}

#[test]
fn new_pattern_gets_a_gap_for_a_one_shot_from_before_an_unmeasured_outage() {
    assert_eq!(list_payloads_after_staggered_outage("test/*", 20_000), ["gap", "after"]);
}

#[test]
fn subscription_to_one_cell_from_a_lagging_time_gets_no_earlier_one_shot() {
    assert_eq!(list_payloads_after_staggered_outage(CELL, 1000), ["after"]);
    assert_eq!(list_payloads_after_staggered_outage(CELL, 20_000), ["gap", "after"]);
}

#[test]
fn new_pattern_gets_a_one_shot_on_a_timeline_that_only_the_host_knows() {
    let mut cluster = ScriptedCluster::new();
    cluster.nodes[0].environment.unknown_outage_count = 1;
    emit_one_shot(&mut cluster, "before");
    cluster.isolate_nodes(&[8]);
    let mut subscriber = subscribe(&mut cluster, "test/*");
    emit_one_shot(&mut cluster, "after");
    cluster.isolate_nodes(&[]);
    subscriber.read_for(&mut cluster, 5000);
    assert_eq!(subscriber.list_payloads(), ["after"]);
}

#[test]
fn new_pattern_gets_no_earlier_one_shot_from_a_delayed_push() {
    for host_outage_count in [0, 1] {
        let mut cluster = ScriptedCluster::with_active_host();
        cluster.nodes[0].environment.unknown_outage_count = host_outage_count;
        subscribe(&mut cluster, "test/*");
        drop_pushes_of_first_node(&mut cluster);
        emit_one_shot(&mut cluster, "before");
        cluster.run_for(20);
        cluster.isolate_nodes(&[]);
        let mut subscriber =
            TestSubscriber::subscribe(&mut cluster, 8, 1, create_interest("test/*"));
        emit_one_shot(&mut cluster, "after");
        subscriber.read_for(&mut cluster, 1000);
        assert_eq!(subscriber.list_payloads(), ["after"], "{host_outage_count} outages");
    }
}

#[test]
fn new_pattern_gets_no_earlier_one_shot_after_the_listing_of_a_deposed_host() {
    for host_outage_count in [0, 1] {
        let mut cluster = ScriptedCluster::with_active_host();
        for node in &mut cluster.nodes[1..] {
            node.environment.unknown_outage_count = host_outage_count;
        }
        cluster.isolate_nodes(&[0]);
        let event = EmittedEvent { is_retained: false, ..create_event("dose", "before") };
        cluster.execute_request(1, create_emit_call(CELL, [event])).unwrap();
        cluster.run_for(20);
        cluster.set_filter(|from, to, message| match message {
            Message::Register { .. } if from == 0 || to == 0 => Action::Drop,
            _ => Action::Deliver,
        });
        let mut subscriber =
            TestSubscriber::subscribe(&mut cluster, 0, 0, create_interest("test/*"));
        cluster.isolate_nodes(&[]);
        cluster.call(1, "emit", "after").unwrap();
        subscriber.read_for(&mut cluster, 2000);
        assert_eq!(subscriber.list_payloads(), ["after"], "{host_outage_count} outages");
    }
}

/// Asserts that a pattern on node 8 from the present gets "off" as a current value, and no event.
fn check_only_current_value_arrives(cluster: &mut ScriptedCluster, is_resumed: bool) {
    let time = cluster.nodes[8].environment.get_swarm_time();
    let start = if is_resumed { EventPosition::Since(time) } else { EventPosition::Now };
    let interest = Interest { start, includes_current_values: true, ..create_interest("test/*") };
    let mut subscriber = TestSubscriber::subscribe(cluster, 8, 1, interest);
    cluster.isolate_nodes(&[]);
    subscriber.read_for(cluster, 3000);
    assert_eq!(subscriber.list_payloads(), [""; 0], "is_resumed: {is_resumed}");
    let values = subscriber.list_batches().flat_map(|batch| batch.current_values.iter().flatten());
    let payloads = Vec::from_iter(values.map(|value| &value.payload));
    assert_eq!(payloads, ["off"], "is_resumed: {is_resumed}");
}

#[test]
fn pattern_gets_no_replaced_value_from_a_delayed_first_push() {
    for is_resumed in [true, false] {
        let mut cluster = ScriptedCluster::with_active_host();
        subscribe(&mut cluster, "test/*");
        drop_pushes_of_first_node(&mut cluster);
        for payload in ["on", "off"] {
            cluster.call(0, "emit", payload).unwrap();
        }
        cluster.run_for(200);
        check_only_current_value_arrives(&mut cluster, is_resumed);
    }
}

#[test]
fn pattern_gets_the_current_value_after_a_deposed_host_lists_no_event() {
    for is_resumed in [false, true] {
        let mut cluster = ScriptedCluster::with_active_host();
        cluster.isolate_nodes(&[0]);
        for payload in ["on", "off"] {
            cluster.call(1, "emit", payload).unwrap();
        }
        cluster.run_for(200);
        list_deposed_host_first(&mut cluster);
        check_only_current_value_arrives(&mut cluster, is_resumed);
    }
}

/// Keeps node 0 from learning of its successor, and delays the other nodes' listings to node 8.
fn list_deposed_host_first(cluster: &mut ScriptedCluster) {
    let mut delay_count = 0;
    cluster.set_filter(move |from, to, message| match message {
        Message::Register { .. } if from == 0 || to == 0 => Action::Drop,
        Message::Subscription(_) if from != 0 && to == 8 && delay_count < 200 => {
            delay_count += 1;
            Action::Delay
        }
        _ => Action::Deliver,
    });
}

/// The clock of `node_index` is 100 ms ahead, so no clock shows that its last commands precede a pattern.
fn create_cluster_with_skew(node_index: usize) -> ScriptedCluster {
    let mut cluster = ScriptedCluster::with_active_host();
    cluster.nodes[node_index].environment.swarm_time_offset = 100;
    cluster
}

fn list_payloads_of_new_pattern(cluster: &mut ScriptedCluster, has_values: bool) -> Vec<String> {
    let interest = Interest { includes_current_values: has_values, ..create_interest("test/*") };
    let mut subscriber = TestSubscriber::subscribe(cluster, 8, 1, interest);
    cluster.isolate_nodes(&[]);
    let event = EmittedEvent { is_retained: false, ..create_event("dose", "after") };
    cluster.execute_request(1, create_emit_call(CELL, [event])).unwrap();
    subscriber.read_for(cluster, 2000);
    subscriber.list_payloads()
}

#[test]
fn new_pattern_gets_no_earlier_one_shot_from_a_delayed_push_within_the_clock_skew() {
    for has_values in [false, true] {
        let mut cluster = create_cluster_with_skew(0);
        subscribe(&mut cluster, "test/*");
        drop_pushes_of_first_node(&mut cluster);
        emit_one_shot(&mut cluster, "before");
        cluster.run_for(2);
        cluster.isolate_nodes(&[]);
        assert_eq!(list_payloads_of_new_pattern(&mut cluster, has_values), ["after"]);
    }
}

#[test]
fn new_pattern_gets_no_earlier_one_shot_after_a_stale_listing_within_the_clock_skew() {
    for has_values in [false, true] {
        let mut cluster = create_cluster_with_skew(1);
        cluster.isolate_nodes(&[0]);
        let event = EmittedEvent { is_retained: false, ..create_event("dose", "before") };
        cluster.execute_request(1, create_emit_call(CELL, [event])).unwrap();
        list_deposed_host_first(&mut cluster);
        assert_eq!(list_payloads_of_new_pattern(&mut cluster, has_values), ["after"]);
    }
}

#[test]
fn new_pattern_gets_a_one_shot_that_follows_the_listing_while_another_peer_is_silent() {
    for includes_current_values in [false, true] {
        let mut cluster = ScriptedCluster::with_active_host();
        emit_one_shot(&mut cluster, "before");
        cluster.nodes[9].is_running = false;
        let interest = Interest { includes_current_values, ..create_interest("test/*") };
        let event = EmittedEvent { is_retained: false, ..create_event("dose", "after") };
        let id = SubscriptionId::new(SubscriberId(0), 1, &interest.cells);
        send_command(&mut cluster, 8, SubscriptionCommand::Subscribe(id, Box::new(interest)));
        cluster.run_for(100);
        cluster.execute_request(0, create_emit_call(CELL, [event])).unwrap();
        let mut subscriber = subscribe(&mut cluster, OTHER_CELL);
        subscriber.read_for(&mut cluster, 2000);
        assert_eq!(subscriber.list_payloads(), ["after"]);
    }
}

#[test]
fn new_pattern_gets_no_earlier_one_shot_of_a_silent_host_within_the_clock_skew() {
    let mut cluster = create_cluster_with_skew(0);
    emit_one_shot(&mut cluster, "before");
    cluster.nodes[0].environment.swarm_time_offset = 0;
    cluster.run_for(2);
    drop_pushes_of_first_node(&mut cluster);
    assert_eq!(list_payloads_of_new_pattern(&mut cluster, false), ["after"]);
}

#[test]
fn resumed_pattern_gets_the_gap_of_a_dormant_cell_and_wakes_no_older_one() {
    for (is_restarted, has_missed_event) in [(false, true), (true, true), (false, false)] {
        let mut cluster = ScriptedCluster::with_active_host();
        let mut resume_time = cluster.nodes[8].environment.get_swarm_time();
        emit_one_shot(&mut cluster, "alarm");
        let deletion = create_request(CELL, Operation::Delete { is_forced: false });
        cluster.execute_request(9, deletion).unwrap();
        cluster.run_for(8000);
        let count_dormant_replicas = |cluster: &ScriptedCluster| {
            cluster.sum_statistic(|statistics| statistics.dormant_replica_count)
        };
        assert_eq!(count_dormant_replicas(&cluster), 5);
        if is_restarted {
            (0..5).for_each(|index| cluster.restart_node(index));
            // The local clock of a scripted node does not restart.
            resume_time = 0;
        } else if !has_missed_event {
            resume_time = cluster.nodes[8].environment.get_swarm_time();
        }
        let interest =
            Interest { start: EventPosition::Since(resume_time), ..create_interest("test/*") };
        let mut subscriber = TestSubscriber::subscribe(&mut cluster, 8, 0, interest);
        subscriber.read_for(&mut cluster, 1000);
        assert_eq!(subscriber.list_batches().any(|batch| batch.gap.is_some()), has_missed_event);
        assert_eq!(count_dormant_replicas(&cluster) < 5, has_missed_event);
    }
}

#[test]
fn pattern_starts_although_its_deleted_cells_exceed_the_queue_of_a_link() {
    let mut cluster = ScriptedCluster::with_active_host();
    let names = Vec::from_iter((0..16_000).map(|index| format!("test/{index:0200}")));
    for names in names.chunks(500) {
        for is_deletion in [false, true] {
            let handles = Vec::from_iter(names.iter().map(|name| {
                let request = match is_deletion {
                    false => create_call(name, "emit", "on"),
                    true => create_request(name, Operation::Delete { is_forced: false }),
                };
                cluster.submit_request(0, request)
            }));
            handles.into_iter().for_each(|handle| _ = cluster.wait_for_result(handle).unwrap());
        }
        cluster.run_for(8000);
    }
    let dormant_count = cluster.sum_statistic(|statistics| statistics.dormant_replica_count);
    assert_eq!(dormant_count, 5 * names.len() as u64);
    // Each load of a scripted node replays its whole log.
    cluster.nodes.iter_mut().for_each(|node| node.is_loading = false);
    let interest = Interest { deleted_since: Some(0), ..create_interest("test/*") };
    let subscriber = TestSubscriber::subscribe(&mut cluster, 8, 0, interest);
    assert!(matches!(subscriber.updates[0], UpdateKind::Checkpoint { .. }));
}

#[test]
fn checkpoint_does_not_pass_an_uncommitted_event_while_all_replicas_are_alive() {
    let mut cluster = ScriptedCluster::with_active_host();
    let mut subscriber = subscribe(&mut cluster, "test/*");
    cluster.set_filter(|_, _, message| match message {
        Message::Subscription(_) => Action::Deliver,
        _ => Action::Drop,
    });
    cluster.submit_request(0, create_call(CELL, "emit", "late"));
    cluster.run_for(10);
    let max_event_time = cluster.nodes[0].environment.get_swarm_time();
    subscriber.read_for(&mut cluster, 30_000);
    let checkpoint = subscriber.updates.iter().rev().find_map(|update| match update {
        UpdateKind::Checkpoint { resume_time } => Some(*resume_time),
        _ => None,
    });
    assert!(checkpoint.unwrap() <= max_event_time);
}

#[test]
fn resumed_pattern_gets_no_earlier_one_shot_after_a_second_unmeasured_outage() {
    let mut cluster = ScriptedCluster::with_active_host();
    let lagging_time = cluster.nodes[8].environment.get_swarm_time();
    cluster.nodes.iter_mut().for_each(|node| node.environment.calendar_offset_ms = 60_000);
    emit_one_shot(&mut cluster, "before");
    cluster.run_for(100);
    for node in &mut cluster.nodes {
        (node.environment.unknown_outage_count, node.environment.calendar_offset_ms) = (1, 0);
    }
    let interest = Interest {
        start: EventPosition::Since(lagging_time),
        calendar_start: Some(CalendarStart::new(&cluster.nodes[8].environment.read_clock())),
        ..create_interest("test/*")
    };
    emit_one_shot(&mut cluster, "after");
    cluster.nodes.iter_mut().for_each(|node| node.environment.unknown_outage_count = 2);
    let mut subscriber = TestSubscriber::subscribe(&mut cluster, 8, 0, interest);
    subscriber.read_for(&mut cluster, 1000);
    assert_eq!(subscriber.list_payloads(), ["gap", "after"]);
}

#[test]
fn first_event_of_an_absent_cell_is_not_delayed_after_a_heal() {
    for heal_age_ms in [0, 100, 300, 600, 1000, 5000] {
        let mut cluster = ScriptedCluster::new();
        cluster.execute_request(8, create_call(OTHER_CELL, "emit", "on")).unwrap();
        cluster.isolate_nodes(&[8]);
        cluster.execute_request(8, create_call(OTHER_CELL, "emit", "off")).unwrap_err();
        cluster.isolate_nodes(&[]);
        cluster.run_for(heal_age_ms);
        let mut subscriber = TestSubscriber::subscribe(&mut cluster, 8, 0, create_interest(CELL));
        cluster.call(7, "emit", "on").unwrap();
        subscriber.read_for(&mut cluster, 20);
        assert_eq!(subscriber.list_payloads(), ["on"], "{heal_age_ms} ms after the heal");
    }
}

/// Node 8 learns the timeline of an event that lasts 10 s only `delay_ms` after its commit. Returns the
/// remaining lifetime at the delivery.
fn measure_lifetime_on_unknown_timeline(cells: &str, delay_ms: u64) -> u128 {
    let mut cluster = ScriptedCluster::with_active_host();
    let mut subscriber = subscribe(&mut cluster, cells);
    cluster.nodes[..8].iter_mut().for_each(|node| node.environment.unknown_outage_count = 1);
    let (expires_in_ms, fallback) = (Some(10_000), Some("off".into()));
    let event = EmittedEvent { expires_in_ms, fallback, ..create_event("pump", "on") };
    cluster.execute_request(0, create_emit_call(CELL, [event])).unwrap();
    for elapsed_ms in 0..4000 {
        let environment = &mut cluster.nodes[8].environment;
        environment.unknown_outage_count = (elapsed_ms >= delay_ms).into();
        let clock = environment.read_clock();
        subscriber.read_for(&mut cluster, 1);
        if let Some(event) = subscriber.list_batches().flat_map(|batch| &batch.events).next() {
            return event.get_remaining_lifetime(&clock).unwrap().as_millis();
        }
    }
    panic!("the subscription to {cells} got no event within 4 s");
}

#[test]
fn event_with_an_expiry_waits_a_limited_time_for_its_timeline() {
    for cells in SELECTORS {
        assert!(measure_lifetime_on_unknown_timeline(cells, 1000) > 8500, "{cells}");
        assert_eq!(measure_lifetime_on_unknown_timeline(cells, u64::MAX), 0, "{cells}");
    }
}

#[test]
fn outage_costs_little_memory_per_subscription_and_each_gets_the_missed_event() {
    const SUBSCRIPTION_COUNT: u32 = 20_000;
    const CELL_COUNT: u32 = 2000;
    let get_cell = |index| match index % CELL_COUNT {
        0 => CELL.to_owned(),
        number => format!("test/{number}"),
    };
    let create_cluster = |outage_ms| {
        let mut cluster = ScriptedCluster::with_active_host();
        let mut subscriber = subscribe(&mut cluster, CELL);
        for index in 1..SUBSCRIPTION_COUNT {
            let interest = Box::new(create_interest(&get_cell(index)));
            let id = SubscriptionId::new(subscriber.id.subscriber(), index, &interest.cells);
            send_command(&mut cluster, 8, SubscriptionCommand::Subscribe(id, interest));
        }
        subscriber.read_for(&mut cluster, 3000);
        assert_eq!(subscriber.list_batches().count(), SUBSCRIPTION_COUNT as usize);
        if outage_ms == 0 {
            return (cluster, subscriber);
        }
        cluster.isolate_nodes(&[8]);
        for index in 0..CELL_COUNT {
            cluster.execute_request(0, create_call(&get_cell(index), "emit", "off")).unwrap();
        }
        subscriber.read_for(&mut cluster, outage_ms);
        (cluster, subscriber)
    };
    let [idle_bytes, outage_bytes] =
        [0, 8000].map(|outage_ms| measure_protocol_bytes(create_cluster(outage_ms).0));
    let added_bytes = (outage_bytes - idle_bytes) / SUBSCRIPTION_COUNT as usize;
    println!("the outage adds {added_bytes} bytes per subscription");
    assert!(added_bytes < 200);

    let (mut cluster, mut subscriber) = create_cluster(20_000);
    cluster.isolate_nodes(&[]);
    subscriber.read_for(&mut cluster, 5000);
    let event_count = subscriber.group_payloads().into_values().flatten().count();
    assert_eq!(event_count, SUBSCRIPTION_COUNT as usize);
}

/// Node 8 subscribes to `cell_count` cells, and then unsubscribes if `is_unsubscribed`.
fn create_idle_cluster(cell_count: usize, is_unsubscribed: bool) -> ScriptedCluster {
    let mut cluster = ScriptedCluster::new();
    for index in 0..cell_count {
        let cell = format!("test/relay-{index:05}");
        if index % 10 == 0 {
            cluster.execute_request(0, create_call(&cell, "emit", "off")).unwrap();
        }
        let id =
            TestSubscriber::subscribe(&mut cluster, 8, index as u32, create_interest(&cell)).id;
        if is_unsubscribed {
            send_command(&mut cluster, 8, SubscriptionCommand::Unsubscribe(id));
        }
    }
    cluster.run_for(6000);
    cluster
}

fn measure_protocol_bytes(mut cluster: ScriptedCluster) -> usize {
    let protocol = cluster.nodes.swap_remove(8).protocol;
    -allocation_counter::measure(|| drop(protocol)).bytes_current as usize
}

/// Measures node 8 after it has read the cells of `create_idle_cluster`, and subscribed to one.
fn measure_bytes_after_reads(cell_count: usize) -> usize {
    let mut cluster = create_idle_cluster(1, true);
    for index in 1..cell_count {
        let cell = format!("test/relay-{index:05}");
        if index % 10 == 0 {
            cluster.execute_request(0, create_call(&cell, "emit", "off")).unwrap();
        }
        _ = cluster.execute_request(8, create_request(&cell, Operation::Inspect));
    }
    cluster.run_for(6000);
    measure_protocol_bytes(cluster)
}

#[test]
fn idle_subscriptions_take_no_request_and_little_memory_or_traffic() {
    const CELL_COUNT: usize = 3000;
    let mut cluster = create_idle_cluster(CELL_COUNT, false);
    cluster.set_filter(|_, _, message| {
        let is_read =
            matches!(message, Message::Register { body: RegisterMessage::Confirm { .. }, .. });
        assert!(!is_read && !matches!(message, Message::Request(_)), "{message:?}");
        Action::Deliver
    });
    let start_bytes = cluster.delivered_bytes;
    cluster.run_for(10_000);
    let idle_bytes = cluster.delivered_bytes - start_bytes;
    assert!(idle_bytes < CELL_COUNT, "{idle_bytes} bytes in 10 s");

    let statistics = cluster.nodes[8].protocol.get_statistics();
    assert_eq!(
        (statistics.pending_request_count, statistics.subscription_count),
        (0, CELL_COUNT as u64)
    );
    // The baseline is the route cache, which any request to the cells also fills.
    let baseline_bytes = measure_protocol_bytes(create_idle_cluster(CELL_COUNT, true));
    let freed_bytes = measure_protocol_bytes(cluster) - baseline_bytes;
    let leaked_bytes = baseline_bytes.saturating_sub(measure_bytes_after_reads(CELL_COUNT));
    assert!(leaked_bytes < CELL_COUNT, "{leaked_bytes} bytes remain");
    println!(
        "{} bytes per subscription; {idle_bytes} bytes sent in 10 s",
        freed_bytes / CELL_COUNT
    );

    assert!(freed_bytes / CELL_COUNT < 170);
}

#[test]
fn patterns_beyond_the_memory_budget_are_refused_and_others_are_served() {
    const CELL_COUNT: usize = 2000;
    const STALLED_COUNT: u32 = 400;
    let mut cluster = ScriptedCluster::new();
    for index in 0..CELL_COUNT {
        cluster.execute_request(0, create_call(&format!("test/{index}"), "emit", "off")).unwrap();
    }
    let with_values = |cells| Interest { includes_current_values: true, ..create_interest(cells) };
    let mut oldest = TestSubscriber::subscribe(&mut cluster, 8, 0, with_values("test/*"));
    for number in 1..=STALLED_COUNT {
        let interest = Box::new(with_values("test/*"));
        let id = SubscriptionId::new(SubscriberId(number), 0, &interest.cells);
        send_command(&mut cluster, 8, SubscriptionCommand::Subscribe(id, interest));
    }
    oldest.read_for(&mut cluster, 3000);
    assert_eq!(oldest.list_batches().count(), CELL_COUNT);
    let mut small = TestSubscriber::subscribe(&mut cluster, 8, 1000, with_values("test/199*"));
    small.read_for(&mut cluster, 100);
    assert_eq!(small.list_batches().count(), 11);

    send_command(&mut cluster, 8, SubscriptionCommand::RequestUpdates(SubscriberId(STALLED_COUNT)));
    cluster.run_for(1);
    let deliveries = BTreeMap::from_iter(cluster.nodes[8].protocol.take_update_batches());
    let error = deliveries[&SubscriberId(STALLED_COUNT)].as_ref().unwrap_err();
    assert_eq!(error.code, ErrorCode::Overloaded);
    let byte_count = measure_protocol_bytes(cluster);
    assert!(
        byte_count < memory::PATTERN_BYTES + 2 * memory::QUEUED_EVENT_BYTES,
        "{byte_count} bytes"
    );
}

#[test]
fn ended_subscriptions_leave_no_memory() {
    let measure_after_rounds = |round_count: u32| {
        let mut cluster = ScriptedCluster::with_active_host();
        for number in 0..round_count {
            let interest = create_interest(SELECTORS[number as usize % 2]);
            TestSubscriber::subscribe(&mut cluster, 8, number, interest);
            send_command(&mut cluster, 8, SubscriptionCommand::Close(SubscriberId(number)));
        }
        cluster.run_for(20_000);
        measure_protocol_bytes(cluster)
    };
    assert_eq!(measure_after_rounds(1000), measure_after_rounds(100));
}

#[test]
fn scenarios_catch_mutations() {
    let cases: [(&str, fn()); 13] = [
        (
            "start_pattern_without_timelines",
            new_pattern_gets_a_gap_for_a_one_shot_from_before_an_unmeasured_outage,
        ),
        (
            "start_pattern_without_timelines",
            new_pattern_with_a_lagging_calendar_gets_no_earlier_one_shot,
        ),
        (
            "start_pattern_by_swarm_time",
            new_pattern_gets_no_event_from_before_a_restart_that_set_swarm_time_back,
        ),
        (
            "checkpoint_passes_lost_replica_set",
            checkpoint_does_not_pass_an_event_of_a_cell_without_live_replicas,
        ),
        (
            "checkpoint_passes_lost_replica_set",
            checkpoint_does_not_pass_an_event_of_a_cell_that_only_its_failed_majority_knows,
        ),
        (
            "checkpoint_passes_unhosted_cell",
            checkpoint_does_not_pass_an_event_of_an_unavailable_cell,
        ),
        ("host_without_announcement", event_committed_just_before_its_host_dies_arrives),
        ("push_without_base_check", push_of_a_new_host_does_not_overtake_a_missed_event),
        (
            "link_ignores_gossip",
            host_that_restarts_before_it_is_suspected_gets_the_registrations_again,
        ),
        ("skip_link_report", events_are_relayed_around_a_broken_link_to_the_host),
        ("push_before_commit", uncommitted_event_is_not_pushed),
        ("push_without_retransmission", burst_beyond_the_stored_events_arrives_through_packet_loss),
        ("evict_without_rewind", stalled_subscriber_loses_nothing_that_its_cells_store),
    ];
    for (mutation, scenario) in cases {
        set_active_mutation(Some(mutation));
        assert!(std::panic::catch_unwind(scenario).is_err(), "{mutation} was not caught");
    }
}
