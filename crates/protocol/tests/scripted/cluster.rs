//! A cluster that advances in steps of one millisecond. Node `index` has replica ID `index + 1`.

use std::time::Duration;

use cellswarm_protocol::{Message, OverloadPolicy, Protocol, RequestId, Settings, Statistics};
use cellswarm_types::*;

use crate::environment::TestEnvironment;

pub const CELL: &str = "test/cell";
pub const OTHER_CELL: &str = "test/other";
pub const NODE_COUNT: usize = 10;

#[derive(Clone, Copy, PartialEq)]
pub enum Action {
    Deliver,
    Drop,
    /// Keeps the message until the filter decides otherwise.
    Delay,
}

pub struct TestNode {
    pub protocol: Protocol,
    pub environment: TestEnvironment,
    pub is_running: bool,
    pub is_syncing: bool,
    /// If false, the test completes the node's loads.
    pub is_loading: bool,
}

type Filter = Box<dyn FnMut(usize, usize, &Message) -> Action>;
/// The ingress and ID of a submitted request.
pub type RequestHandle = (usize, RequestId);

pub struct ScriptedCluster {
    pub nodes: Vec<TestNode>,
    pub delivered_bytes: usize,
    /// If false, the filter decides the fate of each message of a bundle separately.
    pub keeps_bundles: bool,
    network: Vec<(usize, usize, Vec<u8>)>,
    filter: Filter,
    last_id: u64,
}

pub fn get_replica(index: usize) -> ReplicaId {
    ReplicaId(index as u64 + 1)
}

pub fn create_call(cell: &str, method: &str, payload: impl AsRef<[u8]>) -> Request {
    let (payload, is_read_only) = (payload.as_ref().to_vec().into(), method == "get");
    create_request(
        cell,
        Operation::Call { method: method.to_owned(), payload, is_read_only, min_deployment: 0 },
    )
}

pub fn create_request(cell: &str, operation: Operation) -> Request {
    Request::new(cell.parse().unwrap(), operation)
}

pub fn get_text(result: CellResult) -> Result<String, ErrorCode> {
    result
        .map(|response| String::from_utf8_lossy(&response.body).into_owned())
        .map_err(|error| error.code)
}

/// Asserts that `scenario` fails with the mutation `name`, and that its message contains `expected`.
#[cfg(debug_assertions)]
pub fn assert_caught_mutation((scenario, name, expected): (fn(), &'static str, &str)) {
    mutation::set_active_mutation(Some(name));
    let panic = std::panic::catch_unwind(scenario).expect_err(name);
    let message = panic.downcast_ref::<String>().map(String::as_str);
    let message = message.or(panic.downcast_ref::<&str>().copied()).unwrap_or_default();
    assert!(message.contains(expected), "{name} failed with {message:?}");
}

fn create_protocol(index: usize, boot_count: u64, environment: &mut TestEnvironment) -> Protocol {
    let stored = environment.replay_log().into_iter().map(|(cell, (stored, _))| (cell, stored));
    let mut settings = Settings::new(get_replica(index), 5, 1, boot_count, boot_count);
    environment.awake_replica_count.inspect(|&count| settings.awake_replica_count = count);
    let mut protocol = Protocol::new(settings, stored);
    let config = Config::new(0, (0..5).map(get_replica).collect());
    protocol.create_initial_cell(environment, CellName::new_directory(0), config);
    protocol
}

impl ScriptedCluster {
    /// Every cell's target is nodes 0 to 4.
    pub fn new() -> Self {
        let nodes = (0..NODE_COUNT).map(|index| {
            let statuses =
                (0..NODE_COUNT).map(|peer| (get_replica(peer), PeerStatus::Stable)).collect();
            let mut environment = TestEnvironment { statuses, ..TestEnvironment::default() };
            TestNode {
                protocol: create_protocol(index, 0, &mut environment),
                environment,
                is_running: true,
                is_syncing: true,
                is_loading: true,
            }
        });
        let filter = Box::new(|_, _, _: &Message| Action::Deliver);
        let mut cluster = Self {
            nodes: nodes.collect(),
            delivered_bytes: 0,
            keeps_bundles: false,
            network: Vec::new(),
            filter,
            last_id: 0,
        };
        cluster.set_target([0, 1, 2, 3, 4]);
        cluster
    }

    /// Node 0 hosts [`CELL`], whose text is "a".
    pub fn with_active_host() -> Self {
        let mut cluster = Self::new();
        assert_eq!(cluster.call(0, "append", "a").as_deref(), Ok("a"));
        cluster.run_for(2000);
        cluster
    }

    pub fn set_target(&mut self, target: [usize; 5]) {
        for node in &mut self.nodes {
            node.environment.target = target.map(get_replica).into();
            node.environment.placement_version += 1;
        }
    }

    /// A host under memory pressure keeps no deltas for an absent follower, which then needs a snapshot.
    pub fn set_memory_pressure(&mut self, index: usize, is_under_pressure: bool) {
        let state =
            cellswarm_types::memory::MemoryState { is_under_pressure, ..Default::default() };
        self.nodes[index].protocol.set_memory_state(state);
    }

    pub fn set_status(&mut self, index: usize, status: PeerStatus) {
        for node in &mut self.nodes {
            node.environment.statuses.insert(get_replica(index), status);
        }
    }

    pub fn set_filter(&mut self, filter: impl FnMut(usize, usize, &Message) -> Action + 'static) {
        self.filter = Box::new(filter);
    }

    /// Drops all messages between `side` and the other nodes.
    pub fn isolate_nodes(&mut self, side: &'static [usize]) {
        self.set_filter(|from, to, _| {
            if side.contains(&from) == side.contains(&to) { Action::Deliver } else { Action::Drop }
        });
    }

    /// Restarts a node after a power loss.
    pub fn restart_node(&mut self, index: usize) {
        self.last_id += 1;
        for node in &mut self.nodes {
            node.environment.boot_counts.insert(get_replica(index), self.last_id);
        }
        let node = &mut self.nodes[index];
        node.environment.log.truncate(node.environment.synced_count);
        node.environment.loads.clear();
        node.environment.page_reads.clear();
        node.protocol = create_protocol(index, self.last_id, &mut node.environment);
        (node.is_running, node.is_syncing) = (true, true);
    }

    /// Moves only the swarm's clock, so no timeout of a node expires.
    pub fn advance_swarm_time(&mut self, duration: Duration) {
        for node in &mut self.nodes {
            node.environment.swarm_time_offset += duration.as_millis() as u64;
        }
    }

    pub fn run_for(&mut self, milliseconds: u64) {
        (0..milliseconds).for_each(|_| self.run_step());
    }

    pub fn submit_request(&mut self, ingress: usize, request: Request) -> RequestHandle {
        self.last_id += 1;
        let TestNode { protocol, environment, .. } = &mut self.nodes[ingress];
        protocol.submit_request(
            environment,
            self.last_id,
            request,
            Duration::from_secs(5),
            OverloadPolicy::Refuse,
        );
        (ingress, self.last_id)
    }

    pub fn wait_for_result(&mut self, (ingress, request_id): RequestHandle) -> CellResult {
        for _ in 0..=5001 {
            if let Some(result) = self.nodes[ingress].environment.results.get(&request_id) {
                return result.clone();
            }
            self.run_step();
        }
        panic!("request {request_id} did not complete by its deadline");
    }

    pub fn execute_request(&mut self, ingress: usize, request: Request) -> CellResult {
        let handle = self.submit_request(ingress, request);
        self.wait_for_result(handle)
    }

    pub fn call(
        &mut self,
        ingress: usize,
        method: &str,
        payload: impl AsRef<[u8]>,
    ) -> Result<String, ErrorCode> {
        get_text(self.execute_request(ingress, create_call(CELL, method, payload)))
    }

    /// Returns the header and value of [`CELL`] in a node's log, if the value is intact.
    pub fn get_record(&self, index: usize) -> Option<(RecordHeader, Value)> {
        match self.nodes[index]
            .environment
            .replay_log()
            .remove(&CELL.parse::<CellName>().unwrap().id())?
        {
            (StoredCell::Record(header), value) => Some((header, value?)),
            (StoredCell::Tombstone(_), _) => None,
        }
    }

    pub fn sum_statistic(&self, get_field: fn(Statistics) -> u64) -> u64 {
        self.nodes.iter().map(|node| get_field(node.protocol.get_statistics())).sum()
    }

    fn run_step(&mut self) {
        for (from, to, bytes) in std::mem::take(&mut self.network) {
            let TestNode { protocol, environment, is_running, .. } = &mut self.nodes[to];
            match (self.filter)(from, to, &codec::decode(&bytes).unwrap()) {
                Action::Deliver if *is_running => {
                    self.delivered_bytes += bytes.len();
                    protocol.handle_message(environment, get_replica(from), &bytes);
                }
                Action::Delay => self.network.push((from, to, bytes)),
                _ => {}
            }
        }
        for (index, TestNode { protocol, environment, is_running, is_syncing, is_loading }) in
            self.nodes.iter_mut().enumerate()
        {
            environment.now = environment.now + Duration::from_millis(1);
            if !*is_running {
                continue;
            }
            if *is_syncing {
                environment.synced_count = environment.log.len();
                let position = environment.synced_count as u64;
                protocol.handle_sync(environment, position);
            }
            for (cell, load_id, value) in
                Vec::from_iter(environment.loads.extract_if(.., |_| *is_loading))
            {
                protocol.handle_loaded_value(
                    environment,
                    cell,
                    load_id,
                    value.ok_or_else(Box::default),
                );
            }
            for (read_id, PageRead { location, length }) in
                Vec::from_iter(environment.page_reads.extract_if(.., |_| *is_loading))
            {
                let (number, file) = &environment.base_file;
                let bytes = (*number == location.file)
                    .then(|| file[location.offset as usize..][..length].to_vec());
                protocol.handle_read_pages(environment, read_id, bytes.as_deref());
            }
            protocol.advance(environment);
            for (peer, bytes) in environment.sent.drain(..) {
                let mut send_bytes = |bytes| self.network.push((index, peer.0 as usize - 1, bytes));
                match codec::decode(&bytes).unwrap() {
                    Message::Bundle(bundle) if !self.keeps_bundles => bundle
                        .decode_messages()
                        .for_each(|message| send_bytes(codec::encode(&message))),
                    _ => send_bytes(bytes),
                }
            }
        }
    }
}
