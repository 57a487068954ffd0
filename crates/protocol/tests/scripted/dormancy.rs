//! The replicas of deleted cells.

use cellswarm_protocol::{Message, RegisterMessage};
use cellswarm_types::*;
use xxhash_rust::xxh3::xxh3_64;

use crate::cluster::*;

fn create_deletion(cell: &str) -> Request {
    create_request(cell, Operation::Delete { is_forced: false })
}

fn list_dormant_nodes(cluster: &ScriptedCluster) -> Vec<usize> {
    (0..NODE_COUNT)
        .filter(|&index| cluster.nodes[index].protocol.get_statistics().dormant_replica_count > 0)
        .collect()
}

fn delete_and_wait(cluster: &mut ScriptedCluster) -> Version {
    let version = cluster.execute_request(9, create_deletion(CELL)).unwrap().version;
    cluster.run_for(6000);
    version
}

fn set_node_running(cluster: &mut ScriptedCluster, index: usize, is_running: bool) {
    cluster.restart_node(index);
    cluster.nodes[index].is_running = is_running;
    cluster.set_status(index, if is_running { PeerStatus::Stable } else { PeerStatus::Down });
}

#[test]
fn dormant_cell_keeps_versions_and_deduplication_through_restarts_and_replacements() {
    let mut cluster = ScriptedCluster::with_active_host();
    let request = Request {
        message_id: Some(MessageId::new(SenderId(7), 1)),
        ..create_call(CELL, "append", "b")
    };
    cluster.execute_request(9, request.clone()).unwrap();
    let deletion_version = delete_and_wait(&mut cluster);
    assert_eq!(list_dormant_nodes(&cluster), [0, 1, 2, 3, 4]);

    let record = cluster.get_record(0);
    (0..NODE_COUNT).for_each(|index| cluster.restart_node(index));
    assert_eq!(list_dormant_nodes(&cluster), [0, 1, 2, 3, 4]);
    cluster.run_for(5000);
    assert_eq!(cluster.get_record(0), record);
    assert_eq!(
        cluster.sum_statistic(|statistics| statistics.hosted_cell_count),
        1,
        "only the directory"
    );

    for index in 0..5 {
        set_node_running(&mut cluster, index, false);
        cluster.set_target(std::array::from_fn(|rank| index + 1 + rank));
        cluster.run_for(12_000);
        assert!(
            list_dormant_nodes(&cluster).into_iter().eq(0..index + 6),
            "after the loss of node {index}"
        );
    }
    assert!(cluster.execute_request(9, request).unwrap().is_duplicate);
    let response = cluster.execute_request(9, create_call(CELL, "append", "c")).unwrap();
    assert!(response.version > deletion_version && response.body == "c");
    cluster.run_for(6000);
    assert_eq!(list_dormant_nodes(&cluster), [0, 1, 2, 3, 4], "only the stopped nodes");
}

#[test]
fn cell_stays_hosted_until_every_member_has_the_deletion() {
    let mut cluster = ScriptedCluster::with_active_host();
    set_node_running(&mut cluster, 4, false);
    delete_and_wait(&mut cluster);
    assert!(list_dormant_nodes(&cluster).is_empty());
    set_node_running(&mut cluster, 4, true);
    cluster.run_for(8000);
    assert_eq!(list_dormant_nodes(&cluster), [0, 1, 2, 3, 4]);
}

#[test]
fn follower_that_missed_the_dormant_status_obtains_it() {
    let mut cluster = ScriptedCluster::with_active_host();
    cluster.set_filter(|_, to, message| match message {
        Message::Register { body: RegisterMessage::Accept(accept), .. }
            if to == 4 && accept.status == ValueStatus::Dormant =>
        {
            Action::Drop
        }
        _ => Action::Deliver,
    });
    delete_and_wait(&mut cluster);
    cluster.restart_node(0);
    assert_eq!(list_dormant_nodes(&cluster), [0, 1, 2, 3]);
    cluster.isolate_nodes(&[]);
    cluster.run_for(40_000);
    assert_eq!(list_dormant_nodes(&cluster), [0, 1, 2, 3, 4]);
}

#[test]
fn repeated_creation_does_not_reset_a_dormant_cell() {
    let mut cluster = ScriptedCluster::with_active_host();
    delete_and_wait(&mut cluster);
    let record = cluster.get_record(1).unwrap();
    let TestNode { protocol, environment, .. } = &mut cluster.nodes[1];
    protocol.create_initial_cell(environment, record.0.name.clone(), record.0.config.clone());
    assert_eq!(cluster.get_record(1), Some(record));
}

#[test]
fn cell_deleted_in_disk_format_2_becomes_dormant() {
    let mut cluster = ScriptedCluster::with_active_host();
    cluster.execute_request(9, create_deletion(CELL)).unwrap();
    cluster.run_for(100);
    for index in 0..5 {
        for record in &mut cluster.nodes[index].environment.log {
            if let LogRecord::Update { update: RecordUpdate::Accept { status, .. }, .. } = record
                && status.is_idle()
            {
                *status = codec::decode(&[0]).unwrap();
            }
        }
        cluster.restart_node(index);
    }
    cluster.run_for(8000);
    assert_eq!(list_dormant_nodes(&cluster), [0, 1, 2, 3, 4]);
}

#[test]
fn deletions_and_recreations_survive_random_faults() {
    for seed in 0..6u64 {
        let mut state = seed;
        let mut draw_number = move |limit: u64| {
            state = xxh3_64(&state.to_le_bytes());
            state % limit
        };
        let mut draw_loss = draw_number;
        let mut cluster = ScriptedCluster::with_active_host();
        cluster.set_filter(
            move |_, _, _| if draw_loss(30) == 0 { Action::Drop } else { Action::Deliver },
        );
        let (mut expected_text, mut version, mut first_index) = ("a".to_owned(), 0, 0);
        for _ in 0..20 {
            let request = if draw_number(2) == 0 {
                expected_text.clear();
                create_deletion(CELL)
            } else {
                expected_text.push('x');
                create_call(CELL, "append", "x")
            };
            let handle = cluster.submit_request(9, request);
            cluster.run_for(draw_number(12));
            cluster.restart_node(first_index + draw_number(5) as usize);
            let response = cluster.wait_for_result(handle).unwrap();
            assert!(
                response.version > version && response.body == expected_text,
                "seed {seed}: {response:?}"
            );
            version = response.version;
            cluster.run_for(draw_number(7000));
            if draw_number(3) == 0 {
                first_index = draw_number(3) as usize;
                cluster.set_target(std::array::from_fn(|rank| first_index + rank));
                cluster.run_for(draw_number(3000));
            }
        }
        cluster.isolate_nodes(&[]);
        delete_and_wait(&mut cluster);
        cluster.run_for(10_000);
        assert_eq!(
            list_dormant_nodes(&cluster),
            Vec::from_iter(first_index..first_index + 5),
            "seed {seed}"
        );
    }
}

#[test]
fn dormant_replica_takes_at_most_100_bytes() {
    const CELL_COUNT: usize = 1000;
    /// The limit that the tests of `cellswarm-storage` assert.
    const STORAGE_INDEX_BYTES: i64 = 35;
    // Returns the memory of the former host, of a follower, and of a restarted follower.
    let measure_nodes = |cell_count: usize| {
        let mut cluster = ScriptedCluster::new();
        for index in 0..cell_count {
            let cell = format!("test/tray-2027-01-{index:06}");
            cluster.execute_request(9, create_call(&cell, "append", "a")).unwrap();
            cluster.execute_request(9, create_deletion(&cell)).unwrap();
        }
        cluster.restart_node(2);
        cluster.run_for(10_000);
        let mut protocols = cluster.nodes.into_iter().map(|node| node.protocol);
        [(); 3].map(|()| {
            let protocol = protocols.next().unwrap();
            let statistics = protocol.get_statistics();
            assert_eq!(
                (statistics.dormant_replica_count, statistics.replica_count),
                (cell_count as u64, 1)
            );
            // The only cached value is that of the directory.
            -allocation_counter::measure(|| drop(protocol)).bytes_current
                - statistics.resident_value_bytes as i64
        })
    };
    for (base_bytes, total_bytes) in
        std::iter::zip(measure_nodes(CELL_COUNT), measure_nodes(2 * CELL_COUNT))
    {
        let replica_bytes = (total_bytes - base_bytes) / CELL_COUNT as i64;
        println!("a further dormant replica takes {replica_bytes} bytes");
        assert!(replica_bytes + STORAGE_INDEX_BYTES <= 100);
    }
}
