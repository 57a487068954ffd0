//! A synchronous driver of one engine and one cell, for tests and benchmarks.

use std::sync::mpsc::{Receiver, channel};
use std::time::Duration;

use bytes::Bytes;
use cellswarm_types::{
    BaseLocation, CellError, CellName, DeploymentNumber, Engine, Invocation, RunOutcome, RunStatus,
    Section, StoredBase, Table, Value,
};

use crate::{CellEngine, Limits, TypeRegistry};

const OUTCOME_TIMEOUT: Duration = Duration::from_secs(120);

/// Does what the protocol does for the cell `test/cell`: waits for outcomes and applies writes.
pub struct EngineDriver {
    pub engine: CellEngine,
    pub registry: TypeRegistry,
    pub state: Table,
    /// The encoded value from which evicted pages of `state` are read.
    base: Bytes,
    pub miss_count: usize,
    cell: CellName,
    state_deployment: DeploymentNumber,
    state_version: u32,
    run_count: u64,
    outcomes: Receiver<(u64, RunOutcome)>,
}

impl EngineDriver {
    pub fn new(module: impl AsRef<[u8]>) -> Self {
        Self::with_limits(module, Limits::default())
    }

    pub fn with_limits(module: impl AsRef<[u8]>, limits: Limits) -> Self {
        let registry = TypeRegistry::default();
        let (sender, outcomes) = channel();
        // A test may end while runs are pending, so a failed send is ignored.
        let handle_outcome = move |run_id, outcome| drop(sender.send((run_id, outcome)));
        let driver = Self {
            engine: CellEngine::new(registry.clone(), limits, handle_outcome),
            registry,
            state: Table::default(),
            base: Bytes::new(),
            miss_count: 0,
            cell: CellName::new("test", "cell").expect("the name is valid"),
            state_deployment: 0,
            state_version: 0,
            run_count: 0,
            outcomes,
        };
        driver.deploy_module(module);
        driver
    }

    /// Installs `module` as the next deployment of the cell's type.
    pub fn deploy_module(&self, module: impl AsRef<[u8]>) {
        let type_name = self.cell.type_name();
        let number = self.registry.get_deployment(type_name).unwrap_or(0) + 1;
        self.registry.install(type_name, number, Bytes::copy_from_slice(module.as_ref()));
    }

    pub fn create_invocation(&mut self, method: &str, payload: &str) -> Invocation {
        self.run_count += 1;
        Invocation {
            run_id: self.run_count,
            state: self.state.clone(),
            min_deployment: 1,
            state_deployment: self.state_deployment,
            state_version: self.state_version,
            time: 1000 * self.run_count,
            calendar: cellswarm_types::CalendarTime {
                unix_ms: 1000 * self.run_count,
                ..Default::default()
            },
            random_seed: self.run_count,
            ..Invocation::new(self.cell.clone(), method, Bytes::copy_from_slice(payload.as_bytes()))
        }
    }

    /// Returns the run ID and outcome of the next deferred run that finishes.
    pub fn wait_for_outcome(&self) -> (u64, RunOutcome) {
        self.outcomes.recv_timeout(OUTCOME_TIMEOUT).expect("a deferred run has an outcome")
    }

    /// Runs `invocation` to its end. Panics on `NotReady`.
    pub fn execute_invocation(&mut self, invocation: Invocation) -> RunOutcome {
        match self.engine.run_handler(invocation) {
            RunStatus::Finished(outcome) => outcome,
            RunStatus::Deferred => self.wait_for_outcome().1,
            RunStatus::NotReady => panic!("the engine is not ready"),
        }
    }

    /// Evicts every page of the state, which must be long enough to have pages.
    pub fn evict_state(&mut self) {
        self.read_pages(&cellswarm_types::KeyRange::ALL);
        let mut value = Value::default();
        value[Section::State] = self.state.iter().collect();
        self.base = value.encode();
        let base = StoredBase::new(BaseLocation::default(), 0, &self.base);
        self.state = std::mem::take(&mut value[Section::State]);
        self.state.change_base(&base.expect("the state has pages"), 0);
        self.state.evict_unused_pages(false);
    }

    pub fn read_pages(&mut self, keys: &cellswarm_types::KeyRange) {
        if let Some(read) = self.state.plan_read(keys) {
            let bytes = &self.base[read.location.offset as usize..][..read.length];
            self.state.restore_pages(read, Some(bytes)).expect("the base is intact");
        }
    }

    /// Executes `invocation`, again after each miss, and applies its writes.
    pub fn run_invocation(&mut self, invocation: Invocation) -> RunOutcome {
        let is_read_only = invocation.is_read_only;
        let repetition = (!self.state.is_complete()).then(|| invocation.clone());
        let outcome = self.execute_invocation(invocation);
        if let Some((miss, invocation)) = outcome.miss.as_ref().zip(repetition) {
            self.miss_count += 1;
            self.read_pages(&miss.keys);
            let (state, random_seed) = (self.state.clone(), miss.random_seed);
            return self.run_invocation(Invocation { state, random_seed, ..invocation });
        }
        if let (Ok(effects), false) = (&outcome.result, is_read_only) {
            self.state_deployment = outcome.deployment;
            self.state_version = effects.state_version.unwrap_or(self.state_version);
            effects.apply_writes(&mut self.state);
        }
        outcome
    }

    pub fn run_method(&mut self, method: &str, payload: &str) -> RunOutcome {
        let invocation = self.create_invocation(method, payload);
        self.run_invocation(invocation)
    }

    /// Runs `method` and returns its reply as text.
    pub fn call_method(&mut self, method: &str, payload: &str) -> Result<String, CellError> {
        let effects = self.run_method(method, payload).result?;
        Ok(String::from_utf8(effects.reply.into()).expect("the reply is UTF-8"))
    }
}

/// Asserts that `result` is an error with `code` whose message contains `text`.
#[track_caller]
pub fn assert_error<T: std::fmt::Debug>(
    result: Result<T, CellError>,
    code: cellswarm_types::ErrorCode,
    text: &str,
) {
    let error = result.expect_err(text);
    assert!(error.code == code && error.message.contains(text), "expected {text}, got {error}");
}
