//! A host's part in a query across cells: its readings, and the round that confirms them.

use cellswarm_protocol::query::*;
use cellswarm_protocol::{Message, RegisterMessage};
use cellswarm_types::*;

use crate::cluster::*;

const ALL_NODES: &[usize] = &[0, 1, 2, 3, 4, 5, 6, 7, 8, 9];
const NO_LIMITS: ReadLimits = ReadLimits { match_count: usize::MAX, match_bytes: usize::MAX };

/// The JSON text of each confirmed reading, or `None` for one that does not match.
type Answers = Vec<Option<String>>;

fn create_answers(text: &str) -> Answers {
    vec![Some(format!("\"{text}\""))]
}

fn list_hosted_cells(cluster: &ScriptedCluster, host: usize) -> Vec<CellName> {
    let (mut cells, mut next_start) = (Vec::new(), Some(CellId(0)));
    while let Some(start) = next_start {
        let replicas;
        (replicas, next_start) = cluster.nodes[host].protocol.scan_replicas(start);
        let hosted = replicas.into_iter().filter(|replica| replica.is_host && !replica.is_dormant);
        cells.extend(hosted.map(|replica| replica.name).filter(|name| !name.is_system()));
    }
    cells
}

/// Takes at most a second.
fn read_cells(
    cluster: &mut ScriptedCluster,
    host: usize,
    selector: StateSelector,
    limits: ReadLimits,
) -> ReadResult {
    let cells = list_hosted_cells(cluster, host);
    let read_id = cluster.nodes[host].environment.now.0;
    cluster.nodes[host].protocol.start_state_read(read_id, selector, cells, limits);
    for _ in 0..1000 {
        let TestNode { protocol, environment, .. } = &mut cluster.nodes[host];
        if protocol.advance_state_read(environment, read_id) == ReadProgress::Finished {
            break;
        }
        cluster.run_for(1);
    }
    cluster.nodes[host].protocol.finish_state_read(read_id).unwrap()
}

/// Only `voters` receive the claims of `host`.
fn confirm_readings(
    cluster: &mut ScriptedCluster,
    host: usize,
    voters: &[usize],
    readings: Vec<Reading>,
) -> Answers {
    let mut confirmation = Confirmation { readings };
    for (peer, claims) in confirmation.list_claims() {
        let index = peer.0 as usize - 1;
        let TestNode { protocol, environment, is_running, .. } = &mut cluster.nodes[index];
        if *is_running && voters.contains(&index) {
            let mut refused = protocol.list_refused_claims(environment, get_replica(host), &claims);
            refused.sort();
            confirmation.record_votes(peer, &refused);
        }
    }
    cluster.nodes[host].protocol.record_commits(&mut confirmation);
    let confirmed = confirmation.readings.into_iter().filter(Reading::is_confirmed);
    let get_text = |value| match value {
        SelectedValue::Json(text) => text,
        SelectedValue::Omitted => panic!("the value is omitted"),
    };
    confirmed.map(|reading| reading.value.map(get_text)).collect()
}

fn select_text(condition: Option<&str>) -> StateSelector {
    StateSelector::parse("text", "", condition).unwrap()
}

fn query_host(
    cluster: &mut ScriptedCluster,
    host: usize,
    voters: &[usize],
    condition: Option<&str>,
) -> Answers {
    let readings = read_cells(cluster, host, select_text(condition), NO_LIMITS).readings;
    confirm_readings(cluster, host, voters, readings)
}

fn create_packed_cells(cell_count: usize) -> ScriptedCluster {
    let mut cluster = ScriptedCluster::new();
    for index in 0..NODE_COUNT {
        cluster.nodes[index].environment.awake_replica_count = Some(0);
        cluster.restart_node(index);
    }
    for index in 0..cell_count {
        cluster.execute_request(9, create_call(&format!("bed/{index}"), "append", "a")).unwrap();
    }
    cluster.run_for(12_000);
    cluster
}

#[test]
fn reading_has_the_version_of_the_last_write_and_needs_a_majority() {
    let mut cluster = ScriptedCluster::with_active_host();
    let version = cluster.execute_request(0, create_call(CELL, "append", "b")).unwrap().version;
    let readings = read_cells(&mut cluster, 0, select_text(None), NO_LIMITS).readings;
    assert_eq!(readings[0].version, version);
    assert_eq!(query_host(&mut cluster, 0, &[3, 4], None), create_answers("ab"));
    assert_eq!(query_host(&mut cluster, 0, &[3, 4], Some("= \"a\"")), [None]);
    assert_eq!(query_host(&mut cluster, 0, &[4], None), []);
    assert_eq!(query_host(&mut cluster, 1, ALL_NODES, None), []);
}

/// Node 0 still acts as the host, and has the text "a". Node 1 has acknowledged "ab".
fn depose_host() -> ScriptedCluster {
    let mut cluster = ScriptedCluster::with_active_host();
    cluster.isolate_nodes(&[1, 2, 3]);
    assert_eq!(cluster.call(1, "append", "b").as_deref(), Ok("ab"));
    assert_eq!(list_hosted_cells(&cluster, 0).len(), 1);
    cluster
}

#[test]
fn deposed_host_confirms_no_match() {
    let mut cluster = depose_host();
    assert_eq!(query_host(&mut cluster, 0, ALL_NODES, None), [], "a stale match");
    let answers = (1..4).flat_map(|host| query_host(&mut cluster, host, ALL_NODES, None));
    assert_eq!(Vec::from_iter(answers), create_answers("ab"));
}

#[test]
fn deposed_host_hides_no_match() {
    let answers = query_host(&mut depose_host(), 0, ALL_NODES, Some("= \"ab\""));
    assert_eq!(answers, [], "a stale non-match");
}

#[test]
fn reading_waits_for_the_commit_of_its_version() {
    let mut cluster = ScriptedCluster::with_active_host();
    (1..5).for_each(|index| cluster.nodes[index].is_syncing = false);
    let write = cluster.submit_request(0, create_call(CELL, "append", "b"));
    cluster.run_for(20);
    let readings = read_cells(&mut cluster, 0, select_text(None), NO_LIMITS).readings;
    let answers = confirm_readings(&mut cluster, 0, ALL_NODES, readings.clone());
    assert_eq!(answers, [], "an uncommitted value");
    (1..5).for_each(|index| cluster.nodes[index].is_syncing = true);
    cluster.wait_for_result(write).unwrap();
    assert_eq!(confirm_readings(&mut cluster, 0, ALL_NODES, readings), create_answers("ab"));
}

/// Nodes 0, 1 and 4 stay in epoch 0, while epoch 1 acknowledges a write.
#[test]
fn sealed_host_has_no_reading() {
    let mut cluster = ScriptedCluster::with_active_host();
    cluster.set_filter(|from, to, message| {
        let is_within = |side: &[usize]| side.contains(&from) && side.contains(&to);
        let is_delivered = match message {
            Message::Register { body: RegisterMessage::SealCommitted { .. }, .. } => {
                is_within(&[0, 2, 3])
            }
            Message::Register { body: RegisterMessage::Moved(_), .. } => false,
            Message::Register { epoch: 1, .. } => is_within(&[2, 3, 5]),
            _ => true,
        };
        if is_delivered { Action::Deliver } else { Action::Drop }
    });
    cluster.set_target([2, 3, 5, 1, 4]);
    let is_sealed = |header: RecordHeader| matches!(header.status, ValueStatus::Sealed { .. });
    let has_sealed = (0..5000).any(|_| {
        cluster.run_for(1);
        is_sealed(cluster.get_record(0).unwrap().0)
    });
    assert!(has_sealed);
    let result = read_cells(&mut cluster, 0, select_text(None), NO_LIMITS);
    assert!(result.readings.is_empty(), "a reading after the seal");
    assert_eq!(result.unread_cells.len(), 1);
    cluster.run_for(3000);
    assert_eq!(cluster.call(2, "append", "b").as_deref(), Ok("ab"));
    let answers =
        ALL_NODES.iter().flat_map(|&host| query_host(&mut cluster, host, ALL_NODES, None));
    assert_eq!(Vec::from_iter(answers), create_answers("ab"));
}

#[test]
fn confirmed_answers_are_current_throughout_failovers_and_moves() {
    let mut cluster = ScriptedCluster::with_active_host();
    let (mut text, mut answer_count) = ("a".to_owned(), 0);
    let faults: [(&[usize], _); 4] = [
        (&[0], [0, 1, 2, 3, 4]),
        (&[], [5, 6, 2, 3, 4]),
        (&[5], [5, 6, 7, 8, 9]),
        (&[], [0, 1, 2, 3, 4]),
    ];
    for (isolated_nodes, target) in faults {
        cluster.isolate_nodes(isolated_nodes);
        cluster.set_target(target);
        for _ in 0..40 {
            text = cluster.call(3, "append", "b").unwrap();
            for &host in ALL_NODES {
                let answers = query_host(&mut cluster, host, ALL_NODES, None);
                assert!(answers.is_empty() || answers == create_answers(&text), "a stale answer");
                answer_count += answers.len();
            }
            cluster.run_for(100);
        }
    }
    assert!(answer_count > 150, "{answer_count} answers for {} writes", text.len() - 1);
}

#[test]
fn deleted_cell_does_not_match_until_it_is_written_again() {
    let mut cluster = ScriptedCluster::with_active_host();
    cluster
        .execute_request(0, create_request(CELL, Operation::Delete { is_forced: true }))
        .unwrap();
    assert_eq!(query_host(&mut cluster, 0, ALL_NODES, None), [None]);
    cluster.run_for(15_000);
    assert_eq!(cluster.sum_statistic(|statistics| statistics.dormant_replica_count), 5);
    for node in &cluster.nodes {
        let (replicas, _) = node.protocol.scan_replicas(CellId(0));
        assert!(replicas.iter().all(|replica| replica.name.is_system() || replica.is_dormant));
    }
    cluster.call(0, "append", "b").unwrap();
    assert_eq!(query_host(&mut cluster, 0, ALL_NODES, None), create_answers("b"));
}

#[test]
fn query_wakes_no_replica_and_caches_no_value() {
    let mut cluster = create_packed_cells(300);
    let get_memory = |cluster: &ScriptedCluster| {
        let packed_count = cluster.sum_statistic(|statistics| statistics.packed_replica_count);
        (packed_count, cluster.sum_statistic(|statistics| statistics.resident_value_bytes))
    };
    let memory = get_memory(&cluster);
    assert!(memory.0 >= 1500, "{memory:?}");
    assert_eq!(
        query_host(&mut cluster, 0, ALL_NODES, None),
        vec![create_answers("a"); 300].concat()
    );
    assert_eq!(get_memory(&cluster), memory);
}

#[test]
fn read_ends_at_its_limit_or_at_a_stalled_disk() {
    let mut cluster = create_packed_cells(40);
    let cells = list_hosted_cells(&cluster, 0);
    let limits = ReadLimits { match_count: 10, ..NO_LIMITS };
    let result = read_cells(&mut cluster, 0, select_text(None), limits);
    assert!((10..15).contains(&result.readings.len()));
    assert_eq!(result.last_cell, Some(cells[result.readings.len() - 1].id()));

    cluster.nodes[0].is_loading = false;
    let result = read_cells(&mut cluster, 0, select_text(None), NO_LIMITS);
    assert_eq!((result.readings.len(), &result.unread_cells[..]), (0, &cells[..4]));
    assert_eq!(result.last_cell, Some(cells[3].id()));
    let result = read_cells(&mut cluster, 0, select_text(None), NO_LIMITS);
    assert_eq!((result.unread_cells, result.last_cell), (cells, None));
    assert_eq!(cluster.nodes[0].environment.loads.len(), 4);
}

#[test]
fn query_reads_an_evicted_page_without_keeping_it() {
    let mut cluster = crate::paging::create_paged_cluster();
    let get_resident_bytes =
        |cluster: &ScriptedCluster| cluster.nodes[0].protocol.get_statistics().resident_value_bytes;
    let resident_bytes = get_resident_bytes(&cluster);
    let selector = StateSelector::parse("key-100", "", None).unwrap();
    let cells = list_hosted_cells(&cluster, 0);
    let TestNode { protocol, environment, .. } = &mut cluster.nodes[0];
    protocol.start_state_read(1, selector, cells, NO_LIMITS);
    assert_eq!(protocol.advance_state_read(environment, 1), ReadProgress::WaitingForDisk);
    assert_eq!((environment.page_reads.len(), environment.loads.len()), (1, 0));
    cluster.run_for(1);
    let readings = cluster.nodes[0].protocol.finish_state_read(1).unwrap().readings;
    let answers = confirm_readings(&mut cluster, 0, ALL_NODES, readings);
    assert_eq!(answers, create_answers(&"\\u0000".repeat(128)));
    assert_eq!(get_resident_bytes(&cluster), resident_bytes);
}

#[cfg(debug_assertions)]
#[test]
fn each_rule_of_the_confirmation_is_needed() {
    let cases: [(fn(), _, _); 5] = [
        (deposed_host_confirms_no_match, "query_without_quorum", "a stale match"),
        (deposed_host_hides_no_match, "query_confirms_only_matches", "a stale non-match"),
        (reading_waits_for_the_commit_of_its_version, "query_before_commit", "an uncommitted"),
        (sealed_host_has_no_reading, "query_after_seal", "after the seal"),
        (
            confirmed_answers_are_current_throughout_failovers_and_moves,
            "query_without_quorum",
            "a stale answer",
        ),
    ];
    cases.into_iter().for_each(assert_caught_mutation);
}
