//! The modules that a node can run, shared between the control layer and the engine.
//!
//! # Invariant
//!
//! The estimated memory of all entries stays within [`MAX_REGISTRY_BYTES`]. The least recently
//! used types are evicted, and are reported as missing when a run needs them again.

use std::sync::atomic::Ordering::Relaxed;
use std::sync::atomic::{AtomicBool, AtomicUsize};
use std::sync::{Arc, OnceLock};
use std::time::{Duration, Instant};

use bytes::Bytes;
use cellswarm_types::{CellError, DeploymentNumber, ErrorCode};
use parking_lot::Mutex;
use rustc_hash::FxHashMap;

use crate::Language;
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
struct Registry {
    entries: FxHashMap<String, Entry>,
    use_count: u64,
    /// The time at which each type was marked as unknown, and its last removed deployment.
    unknown_types: FxHashMap<String, (Instant, DeploymentNumber)>,
    missing_handler: Option<MissingHandler>,
    catalog_revision: u64,
    /// The deployments of `catalog_revision`, which may not be installed yet.
    catalog_deployments: FxHashMap<String, DeploymentNumber>,
    /// The first revision in which this node saw `catalog_deployments`.
    deployment_revision: u64,
}

/// The latest installed deployment of each cell type. Clones share their contents.
#[derive(Clone, Default)]
pub struct TypeRegistry(Arc<Mutex<Registry>>);

impl TypeRegistry {
    /// Makes `module` the code of `type_name`, unless that or a later deployment is installed.
    /// Does not block: the first run compiles the module on a worker thread.
    pub fn install(&self, type_name: &str, number: DeploymentNumber, module: Bytes) {
        let mut registry = self.0.lock();
        if registry.entries.get(type_name).is_some_and(|entry| entry.deployment.number >= number) {
            return;
        }
        registry.use_count += 1;
        let deployment = Arc::new(Deployment {
            number,
            module,
            compiled: OnceLock::new(),
            pending_bytes: 0.into(),
            long_run_bytes: 0.into(),
            is_fast: false.into(),
        });
        let entry = Entry { deployment, last_use: registry.use_count };
        registry.entries.insert(type_name.to_owned(), entry);
        drop(registry);
        self.evict_excess();
    }

    /// Reports a copy of the catalog. The caller installs its deployments only afterwards.
    pub fn set_catalog(
        &self,
        revision: u64,
        deployments: impl Iterator<Item = (String, DeploymentNumber)>,
    ) {
        let deployments: FxHashMap<_, _> = deployments.collect();
        let registry = &mut *self.0.lock();
        if revision > registry.catalog_revision {
            registry.catalog_revision = revision;
            if registry.catalog_deployments != deployments {
                registry.entries.retain(|type_name, _| {
                    deployments.contains_key(type_name)
                        || !registry.catalog_deployments.contains_key(type_name)
                });
                (registry.catalog_deployments, registry.deployment_revision) =
                    (deployments, revision);
            }
        }
    }

    pub(crate) fn get_deployment_revision(&self) -> u64 {
        self.0.lock().deployment_revision
    }

    pub fn get_deployment(&self, type_name: &str) -> Option<DeploymentNumber> {
        self.0.lock().entries.get(type_name).map(|entry| entry.deployment.number)
    }

    pub(crate) fn find_fast_deployment(&self, type_name: &str) -> Option<Arc<Deployment>> {
        let registry = self.0.lock();
        let deployment = &registry.entries.get(type_name)?.deployment;
        deployment.is_fast.load(Relaxed).then(|| deployment.clone())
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
        let Registry { unknown_types, entries, .. } = &mut *self.0.lock();
        entries
            .retain(|name, entry| name != type_name || entry.deployment.number > last_deployment);
        unknown_types.retain(|_, (mark_time, _)| mark_time.elapsed() < UNKNOWN_TYPE_LIFETIME);
        unknown_types.insert(type_name.to_owned(), (Instant::now(), last_deployment));
    }

    /// Returns the code for a run. If it is not installed, calls the missing handler and returns
    /// `None`, unless the type is marked as unknown.
    pub(crate) fn request_deployment(
        &self,
        type_name: &str,
        mut min_deployment: DeploymentNumber,
        min_catalog_revision: u64,
    ) -> Result<Option<Arc<Deployment>>, CellError> {
        let missing_handler = {
            let registry = &mut *self.0.lock();
            if registry.catalog_revision < min_catalog_revision {
                // No catalog has this deployment, so the missing handler reads the latest one.
                min_deployment = DeploymentNumber::MAX;
            } else if min_catalog_revision > 0
                && let Some(&number) = registry.catalog_deployments.get(type_name)
            {
                min_deployment = min_deployment.max(number);
            }
            if let Some(entry) = registry.entries.get_mut(type_name)
                && entry.deployment.number >= min_deployment
            {
                registry.use_count += 1;
                entry.last_use = registry.use_count;
                return Ok(Some(entry.deployment.clone()));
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
        let entries = &mut self.0.lock().entries;
        let get_size = |entry: &Entry| entry.deployment.estimate_memory_bytes();
        while entries.len() > 1
            && entries.values().map(get_size).sum::<usize>() > MAX_REGISTRY_BYTES
        {
            let oldest_use = entries.values().map(|entry| entry.last_use).min();
            entries.retain(|_, entry| Some(entry.last_use) != oldest_use);
        }
    }
}
