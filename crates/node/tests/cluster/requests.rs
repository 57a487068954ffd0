//! Requests in a healthy swarm, and through the loss of their host.

use cellswarm_types::{ErrorCode, MessageId, Request, SenderId};
use serde_json::json;
use tokio::sync::mpsc;

use crate::harness::*;

#[tokio::test]
async fn serves_writes_and_reads_through_every_node() {
    let mut cluster = TestCluster::new();
    cluster.add_nodes(7).await;
    cluster.initialize_swarm(5).await;
    for (index, expected_count) in (0..7).zip(1..) {
        assert_eq!(cluster.increment_counter(index, "a").await, expected_count);
        assert_eq!(cluster.read_counter(6 - index, "a").await, expected_count);
    }
}

#[tokio::test]
async fn answers_each_pipelined_request_once() {
    let cluster = TestCluster::start_swarm(4).await;
    cluster.increment_counter(0, "a").await;
    let (sender, mut results) = mpsc::unbounded_channel();
    for tag in 0..200 {
        let node = cluster.get_node(tag as usize % 4);
        node.submit_tagged(create_increment("a"), REQUEST_TIMEOUT, tag, &sender);
    }
    drop(sender);
    let (mut tags, mut counts) = (Vec::new(), Vec::new());
    while let Some((tag, result)) = results.recv().await {
        tags.push(tag);
        counts.push(decode_counter(&result.unwrap()));
    }
    tags.sort_unstable();
    counts.sort_unstable();
    assert_eq!(tags, Vec::from_iter(0..200));
    assert_eq!(counts, Vec::from_iter(2..202));
}

#[tokio::test]
async fn keeps_state_and_deduplication_through_a_failover() {
    let mut cluster = TestCluster::start_swarm(4).await;
    let large_value = json!("x".repeat(60_000));
    let put = create_call("a", "put", json!({"key": "large", "value": large_value}));
    cluster.submit_request(0, put).await.unwrap();
    let id = MessageId::new(SenderId(1), 1);
    let request = Request { message_id: Some(id), ..create_increment("a") };
    let host = cluster.find_node(cluster.submit_request(0, request.clone()).await.unwrap().host);

    cluster.kill_node(host).await;
    let ingress = (host + 1) % 4;
    let retry = cluster.submit_request(ingress, request).await.unwrap();
    assert_eq!((retry.is_duplicate, decode_counter(&retry)), (true, 1));
    let get = create_call("a", "get", json!({"key": "large"}));
    assert_eq!(decode_value(&cluster.submit_request(ingress, get).await.unwrap()), large_value);
}

#[tokio::test]
async fn hands_cells_over_before_shutting_down() {
    let mut cluster = TestCluster::start_swarm(3).await;
    cluster.increment_counter(0, "a").await;
    let host = cluster.find_host("a").await;
    let stopped_node = cluster.get_node(host).clone();
    stopped_node.shut_down().await;
    cluster.wait_for_exit(host).await.unwrap();

    // No request is sent, and an idle cell has no other reason to get a new host.
    wait_until("another node hosts the cell", async || {
        let mut replicas = Vec::new();
        for node in cluster.list_nodes() {
            replicas.extend(node.filter_replicas(Some).await.unwrap());
        }
        replicas.iter().any(|replica| replica.is_host && replica.header.name.as_str() == "kv/a")
    })
    .await;
    assert_eq!(cluster.increment_counter((host + 1) % 3, "a").await, 2);
    let error = stopped_node.submit(create_read("a"), REQUEST_TIMEOUT).await.unwrap_err();
    assert_eq!(error.code, ErrorCode::Unavailable);
}
