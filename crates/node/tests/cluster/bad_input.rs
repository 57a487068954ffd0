//! Wrong configurations and malformed datagrams.

use std::net::UdpSocket;

use cellswarm_node::{NodeConfig, start_node};
use cellswarm_transport::SwarmKey;
use rand::rngs::StdRng;
use rand::{RngExt, SeedableRng};

use crate::harness::*;

#[tokio::test]
async fn names_a_wrong_key_as_the_cause() {
    let mut cluster = TestCluster::start_swarm(3).await;
    let key = SwarmKey::from_bytes([1; 32]);
    let outsider = cluster.add_node(NodeConfig { key, ..cluster.create_config() }).await;
    wait_until("the error names the key", async || {
        let error = cluster.submit_request(outsider, create_read("a")).await.unwrap_err();
        error.message.contains("different swarm key")
    })
    .await;
    assert_eq!(cluster.get_node(0).watch_members().borrow().len(), 3);

    cluster.get_node(outsider).set_keys(cluster.key.clone(), Vec::new());
    cluster.wait_for_genesis().await;
}

#[tokio::test]
async fn counts_and_ignores_malformed_datagrams() {
    let cluster = TestCluster::start_swarm(3).await;
    let socket = UdpSocket::bind(cluster.listen_address).unwrap();
    let mut rng = StdRng::seed_from_u64(1);
    for length in (0..2_000).chain([60_000]) {
        let datagram: Vec<u8> = (0..length).map(|_| rng.random()).collect();
        socket.send_to(&datagram, cluster.configs[0].listen_address).unwrap();
        tokio::task::yield_now().await;
    }
    assert_eq!(cluster.increment_counter(0, "a").await, 1);
    let statistics = cluster.get_node(0).get_statistics().await.unwrap().runtime.transport;
    assert!(statistics.invalid_packets > 1_000, "{statistics:?}");
}

#[tokio::test]
async fn stops_the_later_of_two_nodes_with_one_name() {
    let mut cluster = TestCluster::start_swarm(3).await;
    cluster.increment_counter(0, "a").await;
    // Start times within 100 ms of each other count as equal.
    tokio::time::sleep(std::time::Duration::from_secs(1)).await;
    let config = NodeConfig { name: "node-1".into(), ..cluster.create_config() };
    let duplicate = cluster.add_node(config).await;
    let error = cluster.wait_for_exit(duplicate).await.unwrap_err();
    assert!(error.to_string().contains("\"node-1\" is already in use"), "{error}");
    assert_eq!(cluster.increment_counter(1, "a").await, 2);
}

#[tokio::test]
async fn names_the_cause_of_each_invalid_config() {
    let cluster = TestCluster::start_swarm(3).await;
    let NodeConfig { data_directory, listen_address, .. } = cluster.configs[0].clone();
    let join_addresses = vec!["http://localhost:7400".into()];
    let advertised_address = "0.0.0.0:7400".parse().ok();
    for (config, expected_text) in [
        (NodeConfig { data_directory, ..cluster.create_config() }, "in use by another process"),
        (NodeConfig { listen_address, ..cluster.create_config() }, "cannot listen"),
        (NodeConfig { join_addresses, ..cluster.create_config() }, "HOST:PORT"),
        (NodeConfig { advertised_address, ..cluster.create_config() }, "advertised address"),
        (NodeConfig { name: String::new(), ..cluster.create_config() }, "node name"),
    ] {
        let error = start_node(config).await.map(drop).expect_err(expected_text);
        assert!(error.to_string().contains(expected_text), "{error}");
    }
    assert_eq!(cluster.increment_counter(0, "a").await, 1);
}
