//! Forming, joining and leaving a swarm.

use std::net::SocketAddr;

use cellswarm_node::NodeConfig;
use cellswarm_types::ErrorCode;

use crate::harness::*;

#[tokio::test]
async fn requires_init_and_accepts_one_genesis_record() {
    let mut cluster = TestCluster::new();
    cluster.add_nodes(3).await;
    let error = cluster.submit_request(0, create_read("a")).await.unwrap_err();
    assert_eq!(error.code, ErrorCode::Unavailable);
    assert!(error.message.contains("cellswarm init"), "{error}");
    let error = cluster.get_node(0).accept_genesis(cluster.create_genesis(5)).await.unwrap_err();
    assert!(error.message.contains("at least 5 nodes"), "{error}");

    let [genesis, other_genesis] = [3, 3].map(|count| cluster.create_genesis(count));
    cluster.get_node(0).accept_genesis(genesis.clone()).await.unwrap();
    cluster.kill_node(0).await;
    cluster.start_node(0).await;
    let error = cluster.get_node(0).accept_genesis(other_genesis).await.unwrap_err();
    assert_eq!(error.code, ErrorCode::Conflict);
    cluster.get_node(0).accept_genesis(genesis).await.unwrap();
}

#[tokio::test]
async fn joins_by_host_name_and_adopts_genesis_clock_and_catalog_version() {
    let mut cluster = TestCluster::new();
    cluster.listen_address = SocketAddr::from(([127, 0, 0, 1], 0));
    cluster.add_nodes(3).await;
    cluster.initialize_swarm(3).await;
    cluster.increment_counter(0, "a").await;
    cluster.get_node(0).raise_catalog_version(7);
    let earlier_time = cluster.get_node(1).get_statistics().await.unwrap().runtime.swarm_time;

    let join_addresses = vec![format!("localhost:{}", cluster.configs[1].listen_address.port())];
    let joiner = cluster.add_node(NodeConfig { join_addresses, ..cluster.create_config() }).await;
    cluster.wait_for_genesis().await;
    // A node runs no handler until it has fetched the announced catalog, which these nodes cannot do.
    cluster
        .list_nodes()
        .for_each(|node| node.get_type_registry().set_catalog(7, std::iter::empty()));
    assert_eq!(cluster.increment_counter(joiner, "a").await, 2);
    let node = cluster.get_node(joiner);
    assert!(node.get_statistics().await.unwrap().runtime.swarm_time >= earlier_time);
    wait_until("the catalog version is 7", async || *node.watch_catalog_version().borrow() == 7)
        .await;
}

#[tokio::test]
async fn refuses_a_node_of_another_swarm_with_the_same_key() {
    let first = TestCluster::start_swarm(3).await;
    let mut second = TestCluster::new();
    second.key = first.key.clone();
    second.add_nodes(4).await;
    second.initialize_swarm(3).await;

    second.kill_node(3).await;
    second.configs[3].join_addresses = vec![first.configs[0].listen_address.to_string()];
    second.start_node(3).await;
    wait_until("two handshakes have failed", async || {
        second.get_node(3).get_statistics().await.unwrap().runtime.transport.failed_handshakes >= 2
    })
    .await;
    assert_eq!(first.get_node(0).watch_members().borrow().len(), 3);
    assert_eq!(first.increment_counter(0, "a").await, 1);
    assert_eq!(second.increment_counter(3, "a").await, 1);
}

#[tokio::test]
async fn refuses_a_removed_replica_that_returns() {
    let mut cluster = TestCluster::start_swarm(4).await;
    cluster.increment_counter(0, "a").await;
    let replica = cluster.get_node(3).get_replica_id();
    cluster.kill_node(3).await;
    cluster.get_node(0).remove_replicas(vec![replica]).await.unwrap();

    cluster.start_node(3).await;
    let error = cluster.wait_for_exit(3).await.unwrap_err();
    assert!(error.to_string().contains("was removed"), "{error}");
    assert_eq!(cluster.increment_counter(0, "a").await, 2);
}
