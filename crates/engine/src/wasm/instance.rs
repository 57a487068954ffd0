//! One instance of a Wasm module, and the translation of its traps to errors.

use cellswarm_handler_api::Transaction;
use cellswarm_types::{CellError, ErrorCode};
use rustc_hash::FxHashMap;
use wasmi::{Linker, Module, Store, StoreLimits, StoreLimitsBuilder, TrapCode, TypedFunc};

use super::imports::{HostFailure, HostState};
use super::snapshot::Snapshot;
use super::{MEMORY_EXPORT, MIGRATION_EXPORT, find_state_version, parse_method_export};
use crate::description::create_module_error;
use crate::run::{Attempt, Budget};

const MAX_TABLE_ELEMENTS: usize = 10_000;

type EntryPoint = TypedFunc<u32, ()>;

pub(super) struct WasmInstance {
    store: Store<HostState>,
    snapshot: Snapshot,
    /// The entry point of each method, and whether it is read-only, and private.
    methods: FxHashMap<String, (EntryPoint, bool, bool)>,
    migration_hook: Option<MigrationHook>,
    state_version: Option<u32>,
}

#[derive(Clone, Copy)]
enum MigrationHook {
    WithoutVersion(EntryPoint),
    WithVersion(TypedFunc<(u32, u32), ()>),
}

impl WasmInstance {
    pub fn new(module: &Module, linker: &Linker<HostState>) -> Result<Self, CellError> {
        let limits = create_store_limits(Budget::INLINE);
        let state = HostState { limits, memory: None, transaction: None };
        let mut store = Store::new(module.engine(), state);
        store.limiter(|state| &mut state.limits);
        let instance =
            linker.instantiate_and_start(&mut store, module).map_err(create_module_error)?;
        store.data_mut().memory = instance.get_memory(&store, MEMORY_EXPORT);
        let get_entry_point = |name: &str| {
            instance.get_typed_func(&store, name).map_err(|_| {
                create_module_error(format!("export \"{name:.80}\" must have the type (i32) -> ()"))
            })
        };
        let (mut methods, mut migration_hook) = (FxHashMap::default(), None);
        for name in module.exports().map(|export| export.name()) {
            if let Some(method) = parse_method_export(name) {
                let entry = (get_entry_point(name)?, method.is_read_only, method.is_private);
                methods.insert(method.name, entry);
            } else if name == MIGRATION_EXPORT {
                migration_hook = Some(match instance.get_typed_func(&store, name) {
                    Ok(hook) => MigrationHook::WithVersion(hook),
                    Err(_) => MigrationHook::WithoutVersion(get_entry_point(name)?),
                });
            }
        }
        Ok(Self {
            snapshot: Snapshot::capture_instance(&store, instance),
            store,
            methods,
            migration_hook,
            state_version: find_state_version(module),
        })
    }

    /// Restores the initial memory and globals, or returns false if that is not possible.
    pub fn try_reset(&mut self) -> bool {
        self.snapshot.try_restore(&mut self.store)
    }

    pub fn run_method(
        &mut self,
        method: &str,
        transaction: Transaction,
        budget: Budget,
    ) -> Attempt {
        self.store.set_fuel(budget.fuel).expect("fuel metering is enabled");
        let state = self.store.data_mut();
        state.limits = create_store_limits(budget);
        state.transaction = Some(transaction);
        let result = self.call_entry_points(method);
        let trap_code = result.as_ref().err().and_then(wasmi::Error::as_trap_code);
        let transaction = self.store.data_mut().transaction.take().expect("it was stored above");
        Attempt {
            outcome: transaction.finish(result.map_err(|error| describe_failure(&error, budget))),
            consumed_fuel: budget.fuel - self.store.get_fuel().expect("fuel metering is enabled"),
            is_exhausted: matches!(
                trap_code,
                Some(TrapCode::OutOfFuel | TrapCode::GrowthOperationLimited)
            ),
        }
    }

    fn call_entry_points(&mut self, method: &str) -> Result<(), wasmi::Error> {
        let transaction = self.store.data_mut().transaction_mut();
        let Some(&(entry_point, is_read_only, is_private)) = self.methods.get(method) else {
            return Err(HostFailure(transaction.create_unknown_method_error()).into());
        };
        if is_private {
            transaction.check_private_access().map_err(HostFailure)?;
        }
        let payload_length = transaction.payload().len() as u32;
        let version = transaction.get_state_version();
        match self.migration_hook.zip(transaction.get_migration_source()) {
            Some((MigrationHook::WithoutVersion(hook), source)) => {
                hook.call(&mut self.store, source)?
            }
            Some((MigrationHook::WithVersion(hook), source)) => {
                hook.call(&mut self.store, (source, version))?
            }
            None => {}
        }
        let transaction = self.store.data_mut().transaction_mut();
        transaction.declare_state_version(self.state_version.unwrap_or(0));
        transaction.begin_method(is_read_only);
        entry_point.call(&mut self.store, payload_length)
    }
}

fn create_store_limits(budget: Budget) -> StoreLimits {
    StoreLimitsBuilder::new()
        .memory_size(budget.memory_bytes)
        .tables(1)
        .table_elements(MAX_TABLE_ELEMENTS)
        .trap_on_grow_failure(true)
        .build()
}

fn describe_failure(error: &wasmi::Error, budget: Budget) -> CellError {
    if let Some(HostFailure(error)) = error.downcast_ref() {
        return error.clone();
    }
    ErrorCode::HandlerTrapped.with_message(match error.as_trap_code() {
        Some(TrapCode::OutOfFuel) => format!(
            "the handler exceeded the fuel limit of {}; check it for an infinite loop",
            budget.fuel
        ),
        Some(TrapCode::GrowthOperationLimited) => {
            format!("the handler exceeded the memory limit of {} bytes", budget.memory_bytes)
        }
        Some(TrapCode::MemoryOutOfBounds) => {
            format!("the handler trapped: {error}; the usual cause is a stack overflow")
        }
        _ => format!("the handler trapped: {error}"),
    })
}
