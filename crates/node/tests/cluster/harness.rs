//! Starts, stops and calls the nodes of a test cluster.

use std::net::SocketAddr;
use std::time::{Duration, Instant};

use bytes::Bytes;
use cellswarm_membership::Genesis;
use cellswarm_node::{NodeConfig, NodeError, NodeHandle, start_node};
use cellswarm_storage::OsFileSystem;
use cellswarm_transport::SwarmKey;
use cellswarm_types::{CellName, CellResult, Operation, ReplicaId, Request, Response};
use serde_json::{Value, json};
use tempfile::TempDir;
use tokio::task::JoinHandle;

/// Also the promised failover time.
pub const REQUEST_TIMEOUT: Duration = Duration::from_secs(5);
pub const WAIT_TIMEOUT: Duration = Duration::from_secs(60);

pub struct RunningNode {
    pub handle: NodeHandle,
    pub task: JoinHandle<Result<(), NodeError>>,
}

pub struct TestCluster {
    pub nodes: Vec<Option<RunningNode>>,
    pub configs: Vec<NodeConfig>,
    pub key: SwarmKey,
    /// A loopback IP address of its own, so that no other test takes the port of a stopped node.
    pub listen_address: SocketAddr,
    directory: TempDir,
}

impl TestCluster {
    pub fn new() -> Self {
        let ip = [127, rand::random_range(1..255), rand::random(), rand::random()];
        Self {
            nodes: Vec::new(),
            configs: Vec::new(),
            key: SwarmKey::from_bytes(rand::random()),
            listen_address: SocketAddr::from((ip, 0)),
            directory: TempDir::new().unwrap(),
        }
    }

    /// Returns an initialized swarm with 3 replicas per cell.
    pub async fn start_swarm(node_count: usize) -> Self {
        let mut cluster = Self::new();
        cluster.add_nodes(node_count).await;
        cluster.initialize_swarm(3).await;
        cluster
    }

    /// Returns the config of the next node, which joins the first.
    pub fn create_config(&self) -> NodeConfig {
        let name = format!("node-{}", self.configs.len());
        let data_directory = self.directory.path().join(&name);
        let seed_address = self.configs.first().map(|config| config.listen_address.to_string());
        NodeConfig {
            join_addresses: seed_address.into_iter().collect(),
            ..NodeConfig::new(name, data_directory, self.key.clone(), self.listen_address)
        }
    }

    pub async fn add_node(&mut self, config: NodeConfig) -> usize {
        self.configs.push(config);
        self.nodes.push(None);
        self.start_node(self.nodes.len() - 1).await;
        self.nodes.len() - 1
    }

    pub async fn add_nodes(&mut self, node_count: usize) {
        for _ in 0..node_count {
            self.add_node(self.create_config()).await;
        }
        self.wait_for_members().await;
    }

    pub async fn start_node(&mut self, index: usize) {
        let config = &mut self.configs[index];
        let (handle, task) = start_node(config.clone()).await.unwrap();
        handle.get_type_registry().install("kv", 1, Bytes::from_static(cellswarm_examples::KV));
        let members = handle.watch_members().borrow().clone();
        let local = members.iter().find(|member| member.profile.name == config.name).unwrap();
        config.listen_address.set_port(local.profile.node_address.port());
        self.nodes[index] = Some(RunningNode { handle, task });
    }

    /// Stops the node without a hand-over or an announcement.
    pub async fn kill_node(&mut self, index: usize) {
        self.nodes[index].take().unwrap().task.abort();
        let path = &self.configs[index].data_directory;
        wait_until("the directory is unlocked", async || OsFileSystem::open(path).is_ok()).await;
    }

    pub async fn wait_for_exit(&mut self, index: usize) -> Result<(), NodeError> {
        let task = self.nodes[index].take().unwrap().task;
        tokio::time::timeout(WAIT_TIMEOUT, task).await.expect("the node did not exit").unwrap()
    }

    pub fn get_node(&self, index: usize) -> &NodeHandle {
        &self.nodes[index].as_ref().unwrap().handle
    }

    pub fn list_nodes(&self) -> impl Iterator<Item = &NodeHandle> {
        self.nodes.iter().flatten().map(|node| &node.handle)
    }

    pub fn find_node(&self, replica: ReplicaId) -> usize {
        let has_replica = |node: &RunningNode| node.handle.get_replica_id() == replica;
        self.nodes.iter().position(|node| node.as_ref().is_some_and(has_replica)).unwrap()
    }

    pub async fn wait_for_members(&self) {
        let is_complete = |node| count_live_members(node) == self.list_nodes().count();
        wait_until("membership has converged", async || self.list_nodes().all(is_complete)).await;
    }

    pub fn create_genesis(&self, replica_count: usize) -> Genesis {
        let members = self.get_node(0).watch_members().borrow().clone();
        Genesis {
            swarm_id: rand::random(),
            creation_time: 1_800_000_000_000,
            replica_count,
            directory_count: 8,
            members: members.iter().map(|member| member.profile.to_placement_member()).collect(),
        }
    }

    pub async fn initialize_swarm(&self, replica_count: usize) {
        self.get_node(0).accept_genesis(self.create_genesis(replica_count)).await.unwrap();
        self.wait_for_genesis().await;
    }

    pub async fn wait_for_genesis(&self) {
        let has_genesis = |node: &NodeHandle| node.watch_genesis().borrow().is_some();
        wait_until("every node is initialized", async || self.list_nodes().all(has_genesis)).await;
    }

    pub async fn submit_request(&self, index: usize, request: Request) -> CellResult {
        self.get_node(index).submit(request, REQUEST_TIMEOUT).await
    }

    pub async fn increment_counter(&self, index: usize, name: &str) -> u64 {
        decode_counter(&self.submit_request(index, create_increment(name)).await.unwrap())
    }

    pub async fn read_counter(&self, index: usize, name: &str) -> u64 {
        decode_counter(&self.submit_request(index, create_read(name)).await.unwrap())
    }

    pub async fn find_host(&self, name: &str) -> usize {
        self.find_node(self.submit_request(0, create_read(name)).await.unwrap().host)
    }
}

pub fn create_call(name: &str, method: &str, payload: Value) -> Request {
    let operation = Operation::Call {
        method: method.into(),
        payload: payload.to_string().into(),
        is_read_only: method == "get",
        min_deployment: 1,
    };
    Request::new(CellName::new("kv", name).unwrap(), operation)
}

pub fn create_increment(name: &str) -> Request {
    create_call(name, "add", json!({"key": "counter", "amount": 1}))
}

pub fn create_read(name: &str) -> Request {
    create_call(name, "get", json!({"key": "counter"}))
}

pub fn decode_value(response: &Response) -> Value {
    serde_json::from_slice::<Value>(&response.body).unwrap()["value"].take()
}

pub fn decode_counter(response: &Response) -> u64 {
    decode_value(response).as_u64().unwrap()
}

pub fn count_live_members(node: &NodeHandle) -> usize {
    node.watch_members().borrow().iter().filter(|member| member.is_alive()).count()
}

pub async fn wait_until(description: &str, mut condition: impl AsyncFnMut() -> bool) {
    let deadline = Instant::now() + WAIT_TIMEOUT;
    while !condition().await {
        assert!(Instant::now() < deadline, "timed out waiting until {description}");
        tokio::time::sleep(Duration::from_millis(20)).await;
    }
}
