//! Restarts with intact, empty, old and damaged data directories.

use std::collections::BTreeMap;
use std::fs;
use std::path::{Path, PathBuf};

use cellswarm_types::ErrorCode;

use crate::harness::*;

fn read_files(directory: &Path) -> BTreeMap<PathBuf, Vec<u8>> {
    let paths = fs::read_dir(directory).unwrap().map(|entry| entry.unwrap().path());
    paths.map(|path| (path.clone(), fs::read(path).unwrap())).collect()
}

/// Overwrites the files, which keeps their birth times as the rollback of a block device does.
fn restore_files(directory: &Path, files: &BTreeMap<PathBuf, Vec<u8>>) {
    let new_paths = read_files(directory).into_keys().filter(|path| !files.contains_key(path));
    new_paths.for_each(|path| fs::remove_file(path).unwrap());
    files.iter().for_each(|(path, content)| fs::write(path, content).unwrap());
}

async fn wait_until_voter(cluster: &TestCluster, index: usize) {
    wait_until("the node stores the cell again", async || {
        let node = cluster.get_node(index);
        node.filter_replicas(Some).await.unwrap().iter().any(|replica| {
            let header = &replica.header;
            header.name.as_str() == "kv/a" && header.config.contains(node.get_replica_id())
        })
    })
    .await;
}

#[tokio::test]
async fn keeps_writes_and_replica_ids_when_every_node_restarts() {
    let mut cluster = TestCluster::start_swarm(3).await;
    let replicas: Vec<_> = cluster.list_nodes().map(|node| node.get_replica_id()).collect();
    for expected_count in 1..=3 {
        assert_eq!(cluster.increment_counter(0, "a").await, expected_count);
        for index in 0..3 {
            cluster.kill_node(index).await;
        }
        for index in (0..3).rev() {
            cluster.start_node(index).await;
        }
    }
    for (index, replica) in replicas.into_iter().enumerate() {
        assert_eq!(cluster.read_counter(index, "a").await, 3);
        assert_eq!(cluster.get_node(index).get_replica_id(), replica);
    }
}

#[tokio::test]
async fn restores_a_wiped_node_that_has_no_join_address() {
    let mut cluster = TestCluster::start_swarm(3).await;
    cluster.increment_counter(0, "a").await;
    cluster.kill_node(0).await;
    fs::remove_dir_all(&cluster.configs[0].data_directory).unwrap();

    cluster.start_node(0).await;
    wait_until_voter(&cluster, 0).await;
    cluster.kill_node(1).await;
    assert_eq!(cluster.increment_counter(0, "a").await, 2);
}

#[tokio::test]
async fn fetches_a_damaged_genesis_record_again() {
    let mut cluster = TestCluster::start_swarm(3).await;
    cluster.increment_counter(0, "a").await;
    cluster.kill_node(1).await;
    cluster.kill_node(2).await;
    fs::write(cluster.configs[1].data_directory.join("genesis.dat"), "damaged").unwrap();

    cluster.start_node(1).await;
    assert!(cluster.get_node(1).watch_genesis().borrow().is_none());
    cluster.wait_for_genesis().await;
    assert_eq!(cluster.increment_counter(1, "a").await, 2);
}

#[tokio::test]
async fn retires_a_rolled_back_replica_before_it_votes() {
    let [holder, rolled_back, witness] = [0, 1, 2];
    let mut cluster = TestCluster::start_swarm(3).await;
    cluster.increment_counter(holder, "a").await;
    wait_until_voter(&cluster, rolled_back).await;
    cluster.kill_node(witness).await;
    cluster.kill_node(rolled_back).await;
    let directory = cluster.configs[rolled_back].data_directory.clone();
    let old_files = read_files(&directory);
    let witness_address = cluster.configs[witness].listen_address.to_string();
    cluster.configs[rolled_back].join_addresses.push(witness_address);
    cluster.start_node(rolled_back).await;
    let old_replica = cluster.get_node(rolled_back).get_replica_id();
    assert_eq!(cluster.increment_counter(holder, "a").await, 2);

    cluster.kill_node(holder).await;
    cluster.start_node(witness).await;
    cluster.wait_for_members().await;
    cluster.kill_node(rolled_back).await;
    restore_files(&directory, &old_files);
    cluster.start_node(rolled_back).await;
    assert_eq!(cluster.get_node(rolled_back).get_replica_id(), old_replica);

    let error = cluster.submit_request(witness, create_read("a")).await.unwrap_err();
    assert_eq!(error.code, ErrorCode::Unavailable);
    assert_ne!(cluster.get_node(rolled_back).get_replica_id(), old_replica);
    cluster.start_node(holder).await;
    assert_eq!(cluster.read_counter(witness, "a").await, 2);
    wait_until_voter(&cluster, rolled_back).await;
}
