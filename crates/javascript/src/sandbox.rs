//! A QuickJS runtime that has evaluated one script. It has no I/O.

use std::cell::RefCell;
use std::rc::Rc;
use std::sync::Arc;

use cellswarm_engine::script::protocol::{Attempt, RunTask};
use cellswarm_engine::{Language, Method, ModuleDescription};
use cellswarm_host::Transaction;
use cellswarm_host::limits::MAX_MEMORY_BYTES;
use cellswarm_types::{ErrorCode, codec};
use rquickjs::context::intrinsic;
use rquickjs::function::This;
use rquickjs::{Context, Ctx, Function, Persistent, Runtime, Value, qjs};

use crate::bindings::{
    HostState, SharedHostState, call_host, create_host_object, encode_json, fail_run,
};
use crate::compile::{Prelude, ScriptCode};
use crate::exception::{Failure, append_stack};
use crate::exports::{Exports, read_exports};
use crate::modules::{evaluate_module, install_files};
use crate::payload_type::PayloadTypes;
use crate::promises::{fail_on_unhandled_rejection, settle_value, track_rejections};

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

/// `cell` and `exports` must be dropped before `context`.
pub struct Sandbox {
    cell: Persistent<Value<'static>>,
    exports: Exports,
    context: Context,
    state: SharedHostState,
    payload_types: PayloadTypes,
    line_map: Vec<u8>,
}

impl Sandbox {
    /// Runs the top-level code of `code`, an encoded [`ScriptCode`].
    pub fn load_module(prelude: &Prelude, code: &[u8], zone: Arc<str>) -> Result<Self, Failure> {
        let ScriptCode { files, line_map, payload_types } =
            codec::decode(code).expect("this executable encoded the code");
        let context = create_runtime()
            .and_then(|runtime| Context::custom::<Intrinsics>(&runtime))
            .expect("an empty runtime is within the memory limit");
        let entry_point = install_files(context.runtime(), files);
        let state = Rc::new(RefCell::new(HostState { zone, transaction: None, first_error: None }));
        let (cell, exports) = context.with(|context| {
            let load = || {
                let cell = Persistent::save(&context, evaluate_prelude(&context, prelude, &state)?);
                Ok((cell, read_exports(&evaluate_module(&context, &entry_point)?)?))
            };
            fail_on_unhandled_rejection(&context, &line_map, load)
        })?;
        Ok(Self { cell, exports, context, state, payload_types, line_map: line_map.to_vec() })
    }

    pub fn describe_exports(&self) -> ModuleDescription {
        let methods = self.exports.methods.iter().map(|(method, _)| Method {
            payload_type: self.payload_types.format_method_type(&method.name),
            ..method.clone()
        });
        ModuleDescription {
            language: Language::JavaScript,
            methods: methods.collect(),
            has_migration: self.exports.migration_hook.is_some(),
        }
    }

    pub fn run_task(&self, task: RunTask) -> Attempt {
        self.context.runtime().set_memory_limit(task.max_memory_bytes);
        let (method, payload) = (task.invocation.method.clone(), task.invocation.payload.clone());
        let names = self.exports.methods.iter().map(|(method, _)| method.name.clone()).collect();
        self.state.borrow_mut().transaction =
            Some(Transaction::new(task.invocation, task.deployment, names, task.max_state_bytes));
        let result = self.context.with(|context| {
            fail_on_unhandled_rejection(&context, &self.line_map, || {
                self.call_method(&context, &method, &payload)
            })
        });
        let mut state = self.state.borrow_mut();
        let result = match state.first_error.take() {
            Some((error, stack)) => Err(append_stack(error, &stack, &self.line_map).into()),
            None => result,
        };
        let transaction = state.transaction.take().expect("it was stored above");
        Attempt {
            is_exhausted: result.as_ref().is_err_and(|failure| failure.is_out_of_memory),
            outcome: transaction.finish(result.map_err(|failure| failure.error)),
            consumed_fuel: 0,
        }
    }

    fn call_method(&self, context: &Ctx, name: &str, payload: &[u8]) -> rquickjs::Result<()> {
        let entry = self.exports.methods.iter().find(|(method, _)| method.name == name);
        let ((method, function), migration_source) =
            call_host(context, &self.state, |transaction| {
                let entry = entry.ok_or_else(|| transaction.create_unknown_method_error())?;
                Ok((entry, transaction.get_migration_source()))
            })?;
        let payload = self.decode_payload(context, method, payload)?.map_err(|cause| {
            let error = ErrorCode::HandlerError.with_message(format!("invalid payload: {cause}"));
            fail_run(context, &self.state, error)
        })?;
        let cell = self.cell.clone().restore(context)?;
        if let Some((hook, source)) = self.exports.migration_hook.as_ref().zip(migration_source) {
            settle_value(hook.clone().restore(context)?.call((&cell, source))?)?;
        }
        call_host(context, &self.state, |transaction| {
            transaction.begin_method(method.is_read_only);
            Ok(())
        })?;
        let this = This(self.exports.default_export.clone().restore(context)?);
        let reply = settle_value(function.clone().restore(context)?.call((this, cell, payload))?)?;
        let reply = if reply.is_undefined() {
            "null".into()
        } else {
            encode_json(&self.state, &reply, format_args!("reply"))?
        };
        call_host(context, &self.state, |transaction| transaction.set_reply(&reply))
    }

    /// The inner error describes why the payload is invalid.
    fn decode_payload<'js>(
        &self,
        context: &Ctx<'js>,
        method: &Method,
        payload: &[u8],
    ) -> rquickjs::Result<Result<Value<'js>, String>> {
        let Ok(text) = str::from_utf8(payload) else { return Ok(Err("it is not UTF-8".into())) };
        let value = match text.strip_prefix('\u{feff}').unwrap_or(text) {
            _ if method.has_text_payload => {
                rquickjs::String::from_str(context.clone(), text)?.into()
            }
            "" => Value::new_undefined(context.clone()),
            json => match context.json_parse(json) {
                Ok(value) => value,
                Err(rquickjs::Error::Exception) => return catch_syntax_error(context).map(Err),
                Err(error) => return Ok(Err(error.to_string())),
            },
        };
        self.payload_types.check_payload(&method.name, value)
    }
}

/// Returns the message of the pending `SyntaxError`. Throws any other exception again.
fn catch_syntax_error(context: &Ctx) -> rquickjs::Result<String> {
    let value = context.catch();
    match value.as_exception() {
        Some(error) if error.get::<_, String>("name")? == "SyntaxError" => error.get("message"),
        _ => Err(context.throw(value)),
    }
}

pub fn create_runtime() -> rquickjs::Result<Runtime> {
    let runtime = Runtime::new()?;
    runtime.set_memory_limit(MAX_MEMORY_BYTES);
    runtime.set_max_stack_size(MAX_STACK_BYTES);
    track_rejections(&runtime);
    Ok(runtime)
}

/// Returns the `Cell`.
fn evaluate_prelude<'js>(
    context: &Ctx<'js>,
    prelude: &Prelude,
    state: &SharedHostState,
) -> rquickjs::Result<Value<'js>> {
    // SAFETY: `context` is alive. rquickjs has no wrapper for `atob` and `btoa`.
    if unsafe { qjs::JS_AddIntrinsicAToB(context.as_raw().as_ptr()) } != 0 {
        return Err(rquickjs::Error::Exception);
    }
    let host = create_host_object(context, state)?;
    prelude.iter().try_fold(Value::new_undefined(context.clone()), |_, bytecode| {
        evaluate_module(context, bytecode)?.get::<_, Function>("default")?.call((host.clone(),))
    })
}
