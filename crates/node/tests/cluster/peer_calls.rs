//! Calls between nodes, which work before `init` too.

use std::sync::Arc;
use std::sync::atomic::{AtomicUsize, Ordering};
use std::time::Duration;

use bytes::Bytes;
use cellswarm_node::MAX_CALL_BYTES;
use cellswarm_types::{CellError, ErrorCode, Priority, ReplicaId};

use crate::harness::*;

const ECHO_SERVICE: u8 = 1;

/// Returns the number of times that the handler has started.
fn register_slow_echo(cluster: &TestCluster, index: usize) -> Arc<AtomicUsize> {
    let start_count = Arc::new(AtomicUsize::new(0));
    let counter = start_count.clone();
    cluster.get_node(index).register_service(ECHO_SERVICE, move |_, request| {
        counter.fetch_add(1, Ordering::Relaxed);
        async move {
            tokio::time::sleep(Duration::from_millis(400)).await;
            request
        }
    });
    start_count
}

async fn call_echo(cluster: &TestCluster, peer: ReplicaId, length: usize) -> Result<(), CellError> {
    let request: Bytes = (0..length).map(|index| index as u8).collect();
    let node = cluster.get_node(0);
    let call = node.call_peer(peer, ECHO_SERVICE, Priority::Live, request.clone(), REQUEST_TIMEOUT);
    call.await.map(|response| assert!(response == request, "the response differs"))
}

#[tokio::test]
async fn starts_a_slow_handler_once_per_call() {
    let mut cluster = TestCluster::new();
    cluster.add_nodes(2).await;
    for index in 0..2 {
        let start_count = register_slow_echo(&cluster, index);
        let peer = cluster.get_node(index).get_replica_id();
        call_echo(&cluster, peer, 0).await.unwrap();
        call_echo(&cluster, peer, MAX_CALL_BYTES).await.unwrap();
        let error = call_echo(&cluster, peer, MAX_CALL_BYTES + 1).await.unwrap_err();
        assert_eq!(error.code, ErrorCode::TooLarge);
        assert_eq!(start_count.load(Ordering::Relaxed), 2);
    }
}

#[tokio::test]
async fn repeats_a_lost_request_until_its_deadline() {
    let mut cluster = TestCluster::new();
    cluster.add_nodes(2).await;
    let peer = cluster.get_node(1).get_replica_id();
    cluster.kill_node(1).await;
    let caller = cluster.get_node(0).clone();
    let pending_call = tokio::spawn(async move {
        caller.call_peer(peer, ECHO_SERVICE, Priority::Live, "request".into(), WAIT_TIMEOUT).await
    });
    let error = call_echo(&cluster, peer, 1).await.unwrap_err();
    assert_eq!(error.to_string(), "unavailable: node node-1 did not answer within 5000 ms");

    cluster.start_node(1).await;
    register_slow_echo(&cluster, 1);
    assert_eq!(pending_call.await.unwrap().unwrap(), "request");
}
