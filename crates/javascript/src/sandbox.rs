//! A QuickJS runtime for one task. It has no module loader and no I/O.

use cellswarm_engine::script::protocol::{Attempt, RunTask};
use cellswarm_engine::{Language, Method, ModuleDescription};
use cellswarm_host::Transaction;
use cellswarm_host::limits::MAX_MEMORY_BYTES;
use cellswarm_types::codec;
use rquickjs::context::intrinsic;
use rquickjs::convert::List;
use rquickjs::{Context, Ctx, Function, Module, Object, Persistent, Promise, Runtime};

use crate::bindings::{SharedHostState, create_host_object};
use crate::compile::ScriptCode;
use crate::exception::{Failure, describe_exception};

/// Half of the process's stack limit.
const MAX_STACK_BYTES: usize = 1 << 20;

/// Omits `performance` and `WeakRef`, which expose the node's clock and the garbage collector.
type Intrinsics = (
    intrinsic::Date,
    intrinsic::Eval,
    intrinsic::RegExp,
    intrinsic::Json,
    intrinsic::Proxy,
    intrinsic::MapSet,
    intrinsic::TypedArrays,
    intrinsic::Promise,
);

pub struct Sandbox {
    /// The result of the prelude's default export. It must be dropped before `context`.
    entry_points: Persistent<Object<'static>>,
    context: Context,
    state: SharedHostState,
}

impl Sandbox {
    pub fn new(prelude_bytecode: &[u8]) -> rquickjs::Result<Self> {
        let context = Context::custom::<Intrinsics>(&create_runtime()?)?;
        let state = SharedHostState::default();
        let entry_points = context.with(|context| {
            let initialize: Function =
                evaluate_module(&context, prelude_bytecode)?.get("default")?;
            let entry_points: Object = initialize.call((create_host_object(&context, &state)?,))?;
            rquickjs::Result::Ok(Persistent::save(&context, entry_points))
        })?;
        Ok(Self { entry_points, context, state })
    }

    pub fn describe_exports(&self, code: &ScriptCode) -> Result<ModuleDescription, Failure> {
        self.call_entry_point("describeExports", code, |function, exports| {
            let List((methods, has_migration)) =
                function.call::<_, List<(Vec<List<(String, bool)>>, bool)>>((exports,))?;
            let methods =
                methods.into_iter().map(|List((name, is_read_only))| Method { name, is_read_only });
            Ok(ModuleDescription {
                language: Language::JavaScript,
                methods: methods.collect(),
                has_migration,
            })
        })
    }

    pub fn run_task(&self, task: RunTask) -> Attempt {
        let code = codec::decode(&task.code).expect("this executable encoded the code");
        self.context.runtime().set_memory_limit(task.max_memory_bytes);
        let method = task.invocation.method.clone();
        let transaction = Transaction::new(task.invocation, task.deployment, task.max_state_bytes);
        let migration_source = transaction.get_migration_source();
        let mut unused_transaction = Some(transaction);
        let result = self.call_entry_point("runMethod", &code, |function, exports| {
            self.state.borrow_mut().transaction = unused_transaction.take();
            function.call::<_, Promise>((exports, method, migration_source))?.finish::<()>()
        });
        let state = self.state.take();
        let result = state.first_error.map_or(result, |error| Err(error.into()));
        let transaction = state.transaction.or(unused_transaction).expect("one of them holds it");
        Attempt {
            is_exhausted: result.as_ref().is_err_and(|failure| failure.is_out_of_memory),
            outcome: transaction.finish(result.map_err(|failure| failure.error)),
            consumed_fuel: 0,
        }
    }

    /// Evaluates `code`, and passes the prelude's function `name` and the exports to `call`.
    fn call_entry_point<T>(
        &self,
        name: &str,
        code: &ScriptCode,
        call: impl for<'js> FnOnce(Function<'js>, Object<'js>) -> rquickjs::Result<T>,
    ) -> Result<T, Failure> {
        self.context.with(|context| {
            let entry_points = self.entry_points.clone().restore(&context);
            entry_points
                .and_then(|object| {
                    call(object.get(name)?, evaluate_module(&context, code.bytecode)?)
                })
                .map_err(|error| describe_exception(&context, error, code.line_map))
        })
    }
}

pub fn create_runtime() -> rquickjs::Result<Runtime> {
    let runtime = Runtime::new()?;
    runtime.set_memory_limit(MAX_MEMORY_BYTES);
    runtime.set_max_stack_size(MAX_STACK_BYTES);
    Ok(runtime)
}

/// Runs the top-level code of a module and returns its exports.
fn evaluate_module<'js>(context: &Ctx<'js>, bytecode: &[u8]) -> rquickjs::Result<Object<'js>> {
    // SAFETY: bytecode comes only from `compile_module` in this executable, never from a client.
    let (module, completion) = unsafe { Module::load(context.clone(), bytecode) }?.eval()?;
    completion.finish::<()>()?;
    module.namespace()
}
