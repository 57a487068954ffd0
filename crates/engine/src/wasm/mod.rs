//! Validates and compiles a Wasm module for the wasmi interpreter.
//!
//! A module exports `memory`, a function `call:NAME`, `read:NAME` or `private:NAME` for each method,
//! which receives the payload length, and optionally `migrate`, which receives the state's deployment
//! number and optionally its version. The name of an export `state-version:N` declares the code's version.
//! A module tracks causes if it imports `read_message`, or has an export `tracks-causes:true`.

mod imports;
mod instance;
mod rewrite;
mod snapshot;

use std::sync::Arc;

use cellswarm_handler_api::Transaction;
use cellswarm_types::CellError;
use parking_lot::Mutex;
use wasmi::{CompilationMode, Config, CustomFuelCosts, EnforcedLimits, Linker, Module};

use self::imports::HostState;
use self::instance::WasmInstance;
use crate::description::{Language, ModuleDescription, create_module_error};
use crate::run::{Attempt, Budget};

const MEMORY_EXPORT: &str = "memory";
const MIGRATION_EXPORT: &str = "migrate";
const BYTES_PER_FUEL: u32 = 8;
/// A call zeroes the locals of its function without a fuel charge, so their number is limited.
const MAX_LOCAL_COUNT: u64 = 1024;
/// An upper estimate of the bytes of wasmi bytecode per byte of Wasm.
const CODE_EXPANSION_FACTOR: usize = 6;

pub(crate) struct WasmModule {
    module: Module,
    linker: Linker<HostState>,
    pub method_names: Arc<[String]>,
    memory_bytes: usize,
    is_resettable: bool,
    /// An instance in its initial state. A run that finds none creates one.
    idle_instance: Mutex<Option<Box<WasmInstance>>>,
}

impl WasmModule {
    pub fn compile(bytes: &[u8]) -> Result<Self, CellError> {
        // wasmi frees compiled code only with its engine, so each module has its own.
        let engine = wasmi::Engine::new(&create_config());
        Module::validate(&engine, bytes).map_err(create_module_error)?;
        let (bytes, properties) = rewrite::rewrite_module(bytes).map_err(create_module_error)?;
        if properties.max_local_count > MAX_LOCAL_COUNT {
            return Err(create_module_error(format!(
                "a function has {} locals, above the limit of {MAX_LOCAL_COUNT}; build with --release",
                properties.max_local_count
            )));
        }
        let module = Module::new(&engine, &bytes).map_err(create_module_error)?;
        imports::validate_imports(&module)?;
        // The idle instance and its snapshot each hold up to the initial memory.
        let memory_bytes =
            bytes.len() * CODE_EXPANSION_FACTOR + 2 * get_initial_memory_bytes(&module)?;
        let linker = imports::create_linker(&engine).map_err(create_module_error)?;
        let idle_instance = Mutex::new(Some(Box::new(WasmInstance::new(&module, &linker)?)));
        let is_resettable = !properties.has_irreversible_instruction;
        let methods = module.exports().filter_map(|export| parse_method_export(export.name()));
        let method_names = methods.map(|method| method.name).collect();
        Ok(Self { module, linker, method_names, memory_bytes, is_resettable, idle_instance })
    }

    /// An upper estimate of the memory that the module occupies between runs.
    pub fn memory_bytes(&self) -> usize {
        self.memory_bytes
    }

    pub fn describe_exports(&self) -> ModuleDescription {
        let tracks_causes = self.module.imports().any(|import| import.name() == "read_message")
            || self.module.get_export("tracks-causes:true").is_some();
        let methods = self.module.exports().filter_map(|export| parse_method_export(export.name()));
        ModuleDescription {
            language: Language::Wasm,
            methods: methods.map(|method| crate::Method { tracks_causes, ..method }).collect(),
            has_migration: self.module.get_export(MIGRATION_EXPORT).is_some(),
            state_version: find_state_version(&self.module),
        }
    }

    pub fn run_method(
        &self,
        method: &str,
        transaction: Transaction,
        budget: Budget,
    ) -> Result<Attempt, CellError> {
        let idle_instance = self.idle_instance.lock().take();
        let create_instance = || WasmInstance::new(&self.module, &self.linker).map(Box::new);
        let mut instance = idle_instance.map_or_else(create_instance, Ok)?;
        let attempt = instance.run_method(method, transaction, budget);
        if self.is_resettable && instance.try_reset() {
            *self.idle_instance.lock() = Some(instance);
        }
        Ok(attempt)
    }
}

fn parse_method_export(export_name: &str) -> Option<crate::Method> {
    let (kind @ ("call" | "read" | "private"), name) = export_name.split_once(':')? else {
        return None;
    };
    Some(crate::Method {
        name: name.to_owned(),
        is_read_only: kind == "read",
        is_private: kind == "private",
        ..Default::default()
    })
}

fn find_state_version(module: &Module) -> Option<u32> {
    module.exports().find_map(|export| export.name().strip_prefix("state-version:")?.parse().ok())
}

fn create_config() -> Config {
    let mut config = Config::default();
    config
        .consume_fuel(true)
        .fuel_cost(CustomFuelCosts {
            bytes_copied_per_fuel: BYTES_PER_FUEL,
            fuel_per_bytes_translated: 0,
            fuel_per_bytes_validated: 0,
        })
        // Lazy translation would happen on the event-loop thread.
        .compilation_mode(CompilationMode::Eager)
        .enforced_limits(EnforcedLimits::strict())
        .allow_start_fn(false)
        .ignore_custom_sections(true)
        .set_max_stack_height(256 << 10)
        .set_max_cached_stacks(1);
    config
}

fn get_initial_memory_bytes(module: &Module) -> Result<usize, CellError> {
    let Some(wasmi::ExternType::Memory(memory)) = module.get_export(MEMORY_EXPORT) else {
        return Err(create_module_error("it does not export its linear memory as \"memory\""));
    };
    let (initial_bytes, limit) = (memory.minimum() << 16, Budget::INLINE.memory_bytes);
    usize::try_from(initial_bytes).ok().filter(|bytes| *bytes <= limit).ok_or_else(|| {
        create_module_error(format!(
            "its initial memory has {initial_bytes} bytes, above the limit of {limit}; reduce its \
             static data or link it with -zstack-size=32768"
        ))
    })
}
