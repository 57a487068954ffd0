//! Runs one scenario, and provides the steps that several scenarios share.

use std::fs::File;
use std::path::Path;
use std::time::Duration;

use anyhow::{Context, Result};
use cellswarm_checker::{Command, NodeIndex, Operation, Reply, Report, Value};
use cellswarm_client::{ClientError, ExplicitId, Message, Protocol};
use cellswarm_testbed::{ATTEMPT_TIMEOUT, Testbed, TestbedOptions};
use cellswarm_types::CellName;

const CORES_PER_CLUSTER: usize = 2;
pub const SHORT_GRACE_PERIOD: Duration = Duration::from_secs(2);

pub struct Scenario(TestbedOptions);

impl Scenario {
    pub fn new(node_count: usize) -> Self {
        Self(TestbedOptions {
            binary: env!("CARGO_BIN_EXE_cellswarm").into(),
            node_count,
            cell_count: 16,
            messages_per_second: 100,
            grace_period: None,
            seed: 1,
        })
    }

    /// Makes replicas move away from a node soon after it fails.
    pub fn with_short_grace_period(self) -> Self {
        Self(TestbedOptions { grace_period: Some(SHORT_GRACE_PERIOD), ..self.0 })
    }

    pub fn with_binary(self, binary: &Path) -> Self {
        Self(TestbedOptions { binary: binary.into(), ..self.0 })
    }

    /// Panics unless `steps` succeed and every promise holds.
    pub fn run_steps(self, steps: impl AsyncFnOnce(&mut Testbed) -> Result<()>) -> Report {
        let _slot = acquire_cluster_slot();
        self.run_testbed(steps)
    }

    /// Like [`Self::run_steps`], with no other cluster running, for steps that compare rates.
    pub fn run_steps_alone(self, steps: impl AsyncFnOnce(&mut Testbed) -> Result<()>) -> Report {
        let _slots = Vec::from_iter(open_slot_files().inspect(|file| file.lock().unwrap()));
        self.run_testbed(steps)
    }

    fn run_testbed(self, steps: impl AsyncFnOnce(&mut Testbed) -> Result<()>) -> Report {
        let runtime = tokio::runtime::Builder::new_multi_thread()
            .worker_threads(CORES_PER_CLUSTER)
            .enable_all()
            .build()
            .unwrap();
        let report = runtime
            .block_on(Testbed::run_scenario(self.0, steps))
            .unwrap_or_else(|error| panic!("{error:#}"));
        print!("{report}");
        report
    }
}

/// Limits the number of concurrent clusters. File locks also work with one process per test.
fn acquire_cluster_slot() -> File {
    loop {
        if let Some(file) = open_slot_files().find(|file| file.try_lock().is_ok()) {
            return file;
        }
        std::thread::sleep(Duration::from_millis(100));
    }
}

fn open_slot_files() -> impl Iterator<Item = File> {
    let core_count = std::thread::available_parallelism().unwrap().get();
    (0..(core_count / CORES_PER_CLUSTER).max(1)).map(|index| {
        let path = Path::new(env!("CARGO_TARGET_TMPDIR")).join(format!("cluster-slot-{index}"));
        File::create(path).unwrap()
    })
}

pub async fn sleep_seconds(seconds: u64) {
    tokio::time::sleep(Duration::from_secs(seconds)).await;
}

pub fn create_scalar_reply(value: u64) -> Reply {
    Reply::Value(Value::Scalar(Some(value)))
}

/// The cell that a scenario is about. Only the scenario writes to it, so it controls every commit.
pub struct TargetCell {
    pub name: CellName,
    pub replicas: [NodeIndex; 5],
}

impl TargetCell {
    pub async fn new(testbed: &Testbed) -> Result<Self> {
        let name = testbed.idle_cells[0].clone();
        Ok(Self { replicas: testbed.list_replicas(&name).await?, name })
    }

    pub fn create_command(&self, operation: Operation) -> Command {
        Command::new(&self.name, "target", operation)
    }

    /// Sends a recorded message through `ingresses` until it succeeds.
    pub async fn apply_operation(
        &self,
        testbed: &Testbed,
        operation: Operation,
        ingresses: &[NodeIndex],
    ) -> Result<Reply> {
        let outcome =
            testbed.clients.deliver_command(self.create_command(operation), ingresses).await?;
        Ok(outcome
            .as_success()
            .with_context(|| format!("{operation:?} got {outcome:?}"))?
            .reply
            .clone())
    }
}

pub fn create_id(sender: &str, sequence: u64) -> ExplicitId {
    ExplicitId { sender: sender.to_owned(), sequence, since: None }
}

/// Sends one attempt outside the history, for a message whose correct outcome is an error.
pub async fn send_unrecorded(
    testbed: &Testbed,
    ingress: NodeIndex,
    mut message: Message,
) -> Result<cellswarm_client::Reply, ClientError> {
    let client = testbed.clients.get_client(ingress, Protocol::Http).with_timeout(ATTEMPT_TIMEOUT);
    let response = client.send_single_attempt(&mut message);
    tokio::time::timeout(2 * ATTEMPT_TIMEOUT, response).await.expect("the node responds")
}
