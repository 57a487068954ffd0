//! Replicas whose stored deltas do not produce the host's value.

use cellswarm_types::{Ballot, LogRecord, PeerStatus, RecordUpdate, Section};

use crate::cluster::*;

const TEXT: &str = "-committed-";

/// Commits [`TEXT`] on `holders` only, and changes one of its bytes in the log of `damaged_node`.
fn commit_bad_delta(holders: &'static [usize], damaged_node: usize) -> ScriptedCluster {
    let mut cluster = ScriptedCluster::with_active_host();
    cluster.isolate_nodes(holders);
    cluster.call(0, "append_quietly", TEXT).unwrap();
    cluster.run_for(50);
    let Some(LogRecord::Update { update: RecordUpdate::Accept { delta, .. }, .. }) =
        cluster.nodes[damaged_node].environment.log.last_mut()
    else {
        panic!("the last record of node {damaged_node} is not the delta");
    };
    let mut bytes = delta.to_vec();
    let offset = bytes.windows(TEXT.len()).position(|window| window == TEXT.as_bytes()).unwrap();
    bytes[offset] ^= 1;
    *delta = bytes.into();
    assert!(cluster.get_record(damaged_node).is_none());
    cluster
}

fn set_running(cluster: &mut ScriptedCluster, index: usize, is_running: bool) {
    cluster.nodes[index].is_running = is_running;
    cluster.set_status(index, if is_running { PeerStatus::Stable } else { PeerStatus::Down });
    cluster.isolate_nodes(&[]);
}

fn assert_repaired(cluster: &mut ScriptedCluster, index: usize) {
    let expected = format!("a{TEXT}");
    assert_eq!(cluster.call(7, "get", "").as_ref(), Ok(&expected));
    cluster.run_for(1500);
    let (_, value) = cluster.get_record(index).expect("the value is repaired");
    assert_eq!(value[Section::State].get(b"text"), Some(expected.as_bytes()));
    assert_eq!(cluster.sum_statistic(|statistics| statistics.damaged_values_total), 1);
}

#[test]
fn new_host_repairs_its_value_although_only_a_majority_runs() {
    let mut cluster = commit_bad_delta(&[], 1);
    set_running(&mut cluster, 0, false);
    set_running(&mut cluster, 4, false);
    assert_repaired(&mut cluster, 1);
}

#[test]
fn candidate_fetches_from_another_holder() {
    let mut cluster = commit_bad_delta(&[0, 2, 3], 2);
    set_running(&mut cluster, 0, false);
    assert_repaired(&mut cluster, 2);
}

#[test]
fn report_of_a_checkpoint_repairs_a_host_and_a_follower() {
    for index in [0, 3] {
        let mut cluster = commit_bad_delta(&[], index);
        let TestNode { protocol, environment, .. } = &mut cluster.nodes[index];
        protocol.handle_damaged_value(environment, create_call(CELL, "get", "").cell.id());
        assert_repaired(&mut cluster, index);
    }
}

#[test]
fn replica_is_repaired_if_a_delta_that_arrived_during_its_load_does_not_apply() {
    let mut cluster = ScriptedCluster::with_active_host();
    cluster.run_for(50);
    cluster.restart_node(3);
    let TestNode { protocol, environment, .. } = &mut cluster.nodes[3];
    assert!(protocol.load_value(environment, create_call(CELL, "get", "").cell.id()).is_none());
    let (cell, load_id, value) = environment.loads.pop().unwrap();
    cluster.call(0, "append_quietly", TEXT).unwrap();
    cluster.run_for(50);

    let mut value = value.unwrap();
    value[Section::State].set(b"other", Some("entry".into()));
    let TestNode { protocol, environment, .. } = &mut cluster.nodes[3];
    protocol.handle_loaded_value(environment, cell, load_id, Ok(value));
    assert_repaired(&mut cluster, 3);
}

/// Node 1 is the only running replica that has accepted the last write.
#[cfg(debug_assertions)]
#[test]
fn replica_takes_no_older_value_than_it_has_accepted() {
    use cellswarm_types::ErrorCode;
    use cellswarm_types::mutation::set_active_mutation;

    let start_schedule = |mutation| {
        let mut cluster = commit_bad_delta(&[0, 1, 2], 1);
        set_active_mutation(mutation);
        set_running(&mut cluster, 0, false);
        set_running(&mut cluster, 2, false);
        cluster
    };
    let mut cluster = start_schedule(None);
    assert_eq!(cluster.call(7, "get", ""), Err(ErrorCode::Unavailable));
    cluster.restart_node(1);
    assert_eq!(cluster.call(7, "get", ""), Err(ErrorCode::Unavailable));
    set_running(&mut cluster, 2, true);
    assert_repaired(&mut cluster, 1);

    let mut cluster = start_schedule(Some("repair_from_older_value"));
    assert_eq!(cluster.call(7, "get", "").as_deref(), Ok("a"));
}

/// Node 3 promises the last write, and finds the damage only when the candidate fetches that value.
#[cfg(debug_assertions)]
#[test]
fn candidate_adopts_no_lower_value_if_the_highest_is_damaged() {
    let [correct, mutated] = [None, Some("adopt_lower_value_than_damaged")].map(|mutation| {
        let mut cluster = commit_bad_delta(&[0, 3, 4], 3);
        cellswarm_types::mutation::set_active_mutation(mutation);
        set_running(&mut cluster, 0, false);
        set_running(&mut cluster, 4, false);
        cluster.call(7, "get", "")
    });
    assert_eq!(correct, Err(cellswarm_types::ErrorCode::Unavailable));
    assert_eq!(mutated.as_deref(), Ok("a"));
}

/// Nodes 2 and 3 need node 1 for any new ballot, so they can offer only the value of the old one.
#[test]
fn replica_takes_a_later_value_from_below_its_promise() {
    let mut cluster = commit_bad_delta(&[], 1);
    set_running(&mut cluster, 1, false);
    cluster.call(0, "append_quietly", "b").unwrap();
    cluster.run_for(50);
    set_running(&mut cluster, 0, false);
    set_running(&mut cluster, 4, false);
    let cell = create_call(CELL, "get", "").cell.id();
    let promised = Ballot { round: 1000, proposer: get_replica(4) };
    let update = RecordUpdate::Promise(promised);
    cluster.nodes[1].environment.log.push(LogRecord::Update { cell, update });
    cluster.nodes[1].environment.synced_count += 1;
    cluster.restart_node(1);
    set_running(&mut cluster, 1, true);
    let TestNode { protocol, environment, .. } = &mut cluster.nodes[1];
    protocol.handle_damaged_value(environment, cell);
    assert_eq!(cluster.call(7, "get", ""), Ok(format!("a{TEXT}b")));
    assert!(cluster.get_record(1).unwrap().0.promised > promised);
}
