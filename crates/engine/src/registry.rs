//! The modules that a node can run, shared between the control layer and the engine.
//!
//! # Invariant
//!
//! The estimated memory of all entries stays within [`MAX_REGISTRY_BYTES`]. The least recently
//! used deployments are evicted, and are reported as missing when a run needs them again.

use std::sync::atomic::Ordering::Relaxed;
use std::sync::atomic::{AtomicBool, AtomicUsize};
use std::sync::{Arc, OnceLock};
use std::time::{Duration, Instant};

use bytes::Bytes;
use cellswarm_types::{CellError, CellName, DeploymentNumber, ErrorCode, Invocation};
use parking_lot::Mutex;
use rustc_hash::FxHashMap;

use crate::Language;
use crate::rollout::{Rollout, RunCounters, RunCounts};
use crate::script::{Script, compile_script};
use crate::wasm::WasmModule;

const MAX_REGISTRY_BYTES: usize = 12 << 20;
const UNKNOWN_TYPE_LIFETIME: Duration = Duration::from_secs(2);

type MissingHandler = Arc<dyn Fn(&str, DeploymentNumber) + Send + Sync>;

pub(crate) enum CompiledCode {
    Wasm(Box<WasmModule>),
    Script(Arc<Script>),
}

pub(crate) struct Deployment {
    pub number: DeploymentNumber,
    pub module: Bytes,
    /// As in [`Rollout`].
    equivalent_deployments: Vec<DeploymentNumber>,
    pub counters: RunCounters,
    /// Set by the first run.
    pub compiled: OnceLock<CompiledCode>,
    /// The memory of its runs that are queued or executing.
    pub pending_bytes: AtomicUsize,
    /// The part of `pending_bytes` that belongs to the long worker.
    pub long_run_bytes: AtomicUsize,
    /// True if its latest single run was short. A batch would discard the work of a long one.
    pub is_fast: AtomicBool,
}

impl Deployment {
    /// Keeps the migration hook from running on state that an equivalent deployment has written.
    pub fn adopt_state(&self, invocation: &mut Invocation) {
        if self.equivalent_deployments.contains(&invocation.state_deployment) {
            invocation.state_deployment = self.number;
        }
    }

    /// Returns `None` for Wasm, and for a script that is not compiled yet.
    pub fn get_script(&self) -> Option<&Arc<Script>> {
        if let CompiledCode::Script(script) = self.compiled.get()? { Some(script) } else { None }
    }

    fn estimate_memory_bytes(&self) -> usize {
        let compiled_bytes = self.compiled.get().map_or(0, |code| match code {
            CompiledCode::Wasm(module) => module.memory_bytes(),
            CompiledCode::Script(script) => script.estimate_memory_bytes(),
        });
        self.module.len() + compiled_bytes
    }
}

struct Entry {
    deployment: Arc<Deployment>,
    /// The value of `Registry::use_count` at the last install or run.
    last_use: u64,
}

#[derive(Default)]
struct TypeEntry {
    /// `None` unless the catalog has the type. Its deployments may not be installed yet.
    rollout: Option<Rollout>,
    /// At most the deployments of `rollout`, or one if that is `None`.
    installed: Vec<Entry>,
    counters: Vec<(DeploymentNumber, RunCounters)>,
}

impl TypeEntry {
    /// The result is below `min_deployment` if this node lacks a later catalog.
    fn select_number(&self, cell: &CellName, min_deployment: DeploymentNumber) -> DeploymentNumber {
        match &self.rollout {
            Some(rollout) => rollout.select_deployment(cell, min_deployment),
            None => self.get_latest_installed().unwrap_or(0),
        }
    }

    fn get_latest_installed(&self) -> Option<DeploymentNumber> {
        self.installed.iter().map(|entry| entry.deployment.number).max()
    }

    fn find_entry(&mut self, number: DeploymentNumber) -> Option<&mut Entry> {
        self.installed.iter_mut().find(|entry| entry.deployment.number == number)
    }

    fn retain_deployments(&mut self, is_retained: impl Fn(DeploymentNumber) -> bool) {
        self.installed.retain(|entry| is_retained(entry.deployment.number));
        self.counters.retain(|(number, _)| is_retained(*number));
    }

    fn get_counters(&mut self, number: DeploymentNumber) -> RunCounters {
        let found = self.counters.iter().find(|(other, _)| *other == number).cloned();
        found.map(|(_, counters)| counters).unwrap_or_else(|| {
            let counters = RunCounters::default();
            self.counters.push((number, counters.clone()));
            counters
        })
    }
}

#[derive(Default)]
struct Registry {
    types: FxHashMap<String, TypeEntry>,
    use_count: u64,
    /// The time at which each type was marked as unknown, and its last removed deployment.
    unknown_types: FxHashMap<String, (Instant, DeploymentNumber)>,
    missing_handler: Option<MissingHandler>,
    catalog_revision: u64,
    /// The first revision in which this node saw the current rollouts.
    deployment_revision: u64,
}

/// The installed deployments of each cell type. Clones share their contents.
#[derive(Clone, Default)]
pub struct TypeRegistry(Arc<Mutex<Registry>>);

impl TypeRegistry {
    /// Installs `module` as deployment `number` of `type_name`, unless no cell would run it.
    /// Does not block: the first run compiles the module on a worker thread.
    pub fn install(&self, type_name: &str, number: DeploymentNumber, module: Bytes) {
        let mut guard = self.0.lock();
        let registry = &mut *guard;
        let type_entry = registry.types.entry(type_name.to_owned()).or_default();
        let equivalent_deployments = match &type_entry.rollout {
            Some(rollout) if number == rollout.stable => rollout.equivalent_deployments.clone(),
            Some(rollout) if rollout.contains_deployment(number) => Vec::new(),
            None if type_entry.get_latest_installed() < Some(number) => {
                type_entry.retain_deployments(|other| other == number);
                Vec::new()
            }
            _ => return,
        };
        if type_entry.find_entry(number).is_some() {
            return;
        }
        registry.use_count += 1;
        let deployment = Arc::new(Deployment {
            number,
            module,
            equivalent_deployments,
            counters: type_entry.get_counters(number),
            compiled: OnceLock::new(),
            pending_bytes: 0.into(),
            long_run_bytes: 0.into(),
            is_fast: false.into(),
        });
        type_entry.installed.push(Entry { deployment, last_use: registry.use_count });
        drop(guard);
        self.evict_excess();
    }

    /// Reports a copy of the catalog, and drops the code that it no longer has. The caller installs
    /// its deployments only afterwards.
    pub fn set_catalog(&self, revision: u64, rollouts: impl Iterator<Item = (String, Rollout)>) {
        let rollouts: FxHashMap<_, _> = rollouts.collect();
        let registry = &mut *self.0.lock();
        if revision <= registry.catalog_revision {
            return;
        }
        registry.catalog_revision = revision;
        let type_count = registry.types.len();
        registry.types.retain(|name, entry| entry.rollout.is_none() || rollouts.contains_key(name));
        if registry.types.len() < type_count {
            registry.deployment_revision = revision;
        }
        for (type_name, rollout) in rollouts {
            let type_entry = registry.types.entry(type_name).or_default();
            if type_entry.rollout.as_ref() != Some(&rollout) {
                type_entry.retain_deployments(|number| rollout.contains_deployment(number));
                (type_entry.rollout, registry.deployment_revision) = (Some(rollout), revision);
            }
        }
    }

    pub(crate) fn get_deployment_revision(&self) -> u64 {
        self.0.lock().deployment_revision
    }

    /// Returns the latest installed deployment of `type_name`.
    pub fn get_deployment(&self, type_name: &str) -> Option<DeploymentNumber> {
        self.0.lock().types.get(type_name)?.get_latest_installed()
    }

    pub fn is_installed(&self, type_name: &str, number: DeploymentNumber) -> bool {
        self.0.lock().types.get_mut(type_name).and_then(|entry| entry.find_entry(number)).is_some()
    }

    /// Returns the runs of a current deployment since this node started.
    pub fn get_run_counts(&self, type_name: &str, number: DeploymentNumber) -> RunCounts {
        let registry = self.0.lock();
        let mut counters =
            registry.types.get(type_name).into_iter().flat_map(|entry| &entry.counters);
        let found = counters.find(|(other, _)| *other == number);
        found.map(|(_, counters)| counters.read_counts()).unwrap_or_default()
    }

    pub(crate) fn select_number(&self, cell: &CellName) -> DeploymentNumber {
        self.0.lock().types.get(cell.type_name()).map_or(0, |entry| entry.select_number(cell, 0))
    }

    /// Also returns true if the other cells of the type have the same deployment.
    pub(crate) fn find_fast_deployment(&self, cell: &CellName) -> Option<(Arc<Deployment>, bool)> {
        let mut registry = self.0.lock();
        let type_entry = registry.types.get_mut(cell.type_name())?;
        let is_uniform = type_entry.rollout.as_ref().is_none_or(|rollout| rollout.canary.is_none());
        let deployment = &type_entry.find_entry(type_entry.select_number(cell, 0))?.deployment;
        deployment.is_fast.load(Relaxed).then(|| (deployment.clone(), is_uniform))
    }

    /// Sets the function that receives the type name and minimum deployment of each run whose code
    /// is not installed. It runs on the engine's thread at every retry, so it must not block.
    pub fn set_missing_handler(
        &self,
        handler: impl Fn(&str, DeploymentNumber) + Send + Sync + 'static,
    ) {
        self.0.lock().missing_handler = Some(Arc::new(handler));
    }

    /// Records that the catalog has no type `type_name`. For the next two seconds, or until it is
    /// installed, a run that requires no deployment above `last_deployment` fails
    /// with `unknown_type`.
    pub fn mark_unknown(&self, type_name: &str, last_deployment: DeploymentNumber) {
        let Registry { unknown_types, types, .. } = &mut *self.0.lock();
        if let Some(type_entry) = types.get_mut(type_name) {
            type_entry.retain_deployments(|number| number > last_deployment);
        }
        unknown_types.retain(|_, (mark_time, _)| mark_time.elapsed() < UNKNOWN_TYPE_LIFETIME);
        unknown_types.insert(type_name.to_owned(), (Instant::now(), last_deployment));
    }

    /// Returns the code for a run. If it is not installed, calls the missing handler and returns
    /// `None`, unless the type is marked as unknown.
    pub(crate) fn request_deployment(
        &self,
        invocation: &Invocation,
    ) -> Result<Option<Arc<Deployment>>, CellError> {
        let (type_name, mut min_deployment) =
            (invocation.cell.type_name(), invocation.min_deployment);
        let missing_handler = {
            let registry = &mut *self.0.lock();
            if registry.catalog_revision < invocation.min_catalog_revision {
                // No catalog has this deployment, so the missing handler reads the latest one.
                min_deployment = DeploymentNumber::MAX;
            } else if let Some(type_entry) = registry.types.get_mut(type_name) {
                let number = type_entry.select_number(&invocation.cell, min_deployment);
                if let Some(entry) = type_entry.find_entry(number)
                    && number >= min_deployment
                {
                    registry.use_count += 1;
                    entry.last_use = registry.use_count;
                    return Ok(Some(entry.deployment.clone()));
                }
                min_deployment = min_deployment.max(number);
            }
            if let Some(&(mark_time, last_deployment)) = registry.unknown_types.get(type_name)
                && min_deployment <= last_deployment
                && mark_time.elapsed() < UNKNOWN_TYPE_LIFETIME
            {
                let message = format!("type {type_name} is not deployed");
                return Err(ErrorCode::UnknownType.with_message(message));
            }
            registry.missing_handler.clone()
        };
        if let Some(missing_handler) = missing_handler {
            missing_handler(type_name, min_deployment);
        }
        Ok(None)
    }

    /// Returns the compiled code of `deployment`. The first call blocks while it compiles.
    pub(crate) fn compile_deployment<'a>(
        &self,
        deployment: &'a Deployment,
    ) -> Result<&'a CompiledCode, CellError> {
        let Deployment { module, compiled, .. } = deployment;
        if let Some(code) = compiled.get() {
            return Ok(code);
        }
        let code = match Language::from_module(module) {
            Language::Wasm => CompiledCode::Wasm(Box::new(WasmModule::compile(module)?)),
            Language::JavaScript => CompiledCode::Script(Arc::new(compile_script(module)?.into())),
        };
        let code = compiled.get_or_init(|| code);
        self.evict_excess();
        Ok(code)
    }

    fn evict_excess(&self) {
        let types = &mut self.0.lock().types;
        loop {
            let entries = types.values().flat_map(|type_entry| &type_entry.installed);
            let byte_count: usize =
                entries.clone().map(|entry| entry.deployment.estimate_memory_bytes()).sum();
            if byte_count <= MAX_REGISTRY_BYTES || entries.clone().count() == 1 {
                return;
            }
            let oldest_use = entries.map(|entry| entry.last_use).min();
            for type_entry in types.values_mut() {
                type_entry.installed.retain(|entry| Some(entry.last_use) != oldest_use);
            }
        }
    }
}
