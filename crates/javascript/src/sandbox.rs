//! A QuickJS runtime that has evaluated one script. It has no I/O.

use std::borrow::Cow;
use std::cell::RefCell;
use std::mem::ManuallyDrop;
use std::rc::Rc;
use std::sync::Arc;

use cellswarm_engine::script::protocol::{Command, RunTask, Slice, describe_cpu_limit};
use cellswarm_engine::{Language, Method, ModuleDescription};
use cellswarm_handler_api::limits::MAX_MEMORY_BYTES;
use cellswarm_types::{ErrorCode, codec, trim_terminators};
use rquickjs::context::intrinsic;
use rquickjs::{Ctx, Function, Object, Runtime, Value, qjs};

use crate::bindings::{
    HostState, SharedHostState, create_host_object, encode_json, fail_run, send_command,
};
use crate::channel::Channel;
use crate::compile::{Prelude, ScriptCode};
use crate::cpu_timer::{has_cpu_timer_expired, set_cpu_timer};
use crate::exception::{Failure, append_stack, create_memory_failure};
use crate::exports::{Exports, FunctionPosition, read_exports};
use crate::heap::{HeapImage, ImageBuilder, has_allocation_failed};
use crate::json::decode_value;
use crate::modules::{ScriptFiles, evaluate_module};
use crate::payload_type::PayloadTypes;
use crate::promises::{fail_on_unhandled_rejection, settle_value, track_rejections};
use crate::raw::{ImageValue, RawContext, RawValue, ValueKind};
use crate::remote_transaction::RemoteTransaction;
use crate::shared_runtime::SharedRuntime;
use crate::state_cache::StateCache;

/// Half of the process's stack limit.
const MAX_STACK_BYTES: usize = 1 << 20;

/// A run may allocate this much before the cycle collector starts. It visits the whole image.
const BYTES_BEFORE_COLLECTION: usize = 512 << 10;
/// The image of such a script is about three times as long.
const MAX_SMALL_CODE_BYTES: usize = 16 << 10;

/// Omits `performance` and `WeakRef`, which expose the node's clock and the garbage collector.
pub type Intrinsics = (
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
    pub runtime: &'static SharedRuntime,
    exports: Exports,
    files: Rc<ScriptFiles>,
    image: HeapImage,
    /// The memory that QuickJS has allocated in `image`.
    loaded_bytes: usize,
    state: SharedHostState,
    payload_types: PayloadTypes,
    line_map: Vec<u8>,
}

impl Sandbox {
    /// Runs the top-level code of `code`, an encoded [`ScriptCode`].
    pub fn load_module(
        runtime: &'static SharedRuntime,
        code: &[u8],
        zone: Arc<str>,
    ) -> Result<Self, Failure> {
        let ScriptCode { files, line_map, payload_types, hints, reads_message } =
            codec::decode(code).expect("this executable encoded the code");
        let builder = ImageBuilder::new(runtime.arena);
        if code.len() > MAX_SMALL_CODE_BYTES {
            builder.skip_free_arena();
        }
        let (files, state) = (ScriptFiles::new(files), runtime.state.clone());
        runtime.loader.select_files(&files);
        *state.borrow_mut() = HostState { zone, transaction: None, first_error: None };
        let exports = runtime.context.with(|context| {
            fail_on_unhandled_rejection(&context, &line_map, false, || {
                runtime.warm_up_image(&context, hints)?;
                // SAFETY: it belongs to `context`.
                let stub_evaluator = unsafe { runtime.stub_evaluator.clone_value(&context) };
                read_exports(&files.evaluate_script(&context, 0, stub_evaluator)?, reads_message)
            })
        })?;
        runtime.reserve_entries().map_err(|_| create_memory_failure())?;
        let engine = runtime.context.runtime();
        engine.run_gc();
        let loaded_bytes = engine.memory_usage().malloc_size as usize;
        engine.set_gc_threshold(loaded_bytes + BYTES_BEFORE_COLLECTION);
        engine.set_interrupt_handler(Some(Box::new(has_cpu_timer_expired)));
        let (image, line_map) = (builder.finish_image(), line_map.into());
        Ok(Self { runtime, exports, files, image, loaded_bytes, state, payload_types, line_map })
    }

    pub fn count_resident_bytes(&self) -> usize {
        self.image.count_resident_bytes() + self.line_map.len()
    }

    /// Returns a description without payload types, and the position of each of its methods.
    pub fn describe_exports(&self) -> (ModuleDescription, Vec<Option<FunctionPosition>>) {
        let description = ModuleDescription {
            language: Language::JavaScript,
            methods: self.exports.methods.iter().map(|(method, _)| method.clone()).collect(),
            has_migration: self.exports.migration_hook.is_some(),
            state_version: self.exports.state_version,
        };
        (description, self.exports.positions.clone())
    }

    pub fn run_task(
        &self,
        task: &RunTask,
        mut transaction: RemoteTransaction,
    ) -> (Channel, Option<StateCache>) {
        transaction.tracks_causes = self.exports.tracks_causes;
        self.state.borrow_mut().transaction = Some(transaction);
        self.runtime.loader.select_files(&self.files);
        let call_method = || {
            self.runtime.context.with(|context| {
                fail_on_unhandled_rejection(&context, &self.line_map, true, || {
                    self.call_method(&context, task)
                })
            })
        };
        let scratch_bytes =
            task.limits.memory_bytes.min(MAX_MEMORY_BYTES.saturating_sub(self.loaded_bytes));
        set_cpu_timer(Some(task.limits.cpu_time));
        // SAFETY: the result and `self.state` hold no QuickJS value.
        let result = unsafe { self.image.isolate_run(scratch_bytes, call_method) };
        let has_expired = set_cpu_timer(None);
        let mut state = self.state.borrow_mut();
        let result = match state.first_error.take() {
            Some((error, stack)) => Err(append_stack(error, &stack, &self.line_map).into()),
            None if has_expired => {
                let message = format!("the handler {}", describe_cpu_limit(task.limits.cpu_time));
                Err(Failure {
                    error: ErrorCode::HandlerTrapped.with_message(message),
                    is_exhausted: true,
                })
            }
            // A script that caught the exception would have a result that depends on the budget.
            None if has_allocation_failed() => Err(create_memory_failure()),
            None => result,
        };
        state.transaction.take().expect("it was stored above").finish(result)
    }

    fn call_method(&self, context: &Ctx, task: &RunTask) -> rquickjs::Result<()> {
        let RunTask { payload: Slice(payload), migration_source, .. } = *task;
        let entry = self.exports.methods.iter().find(|(method, _)| method.name == task.method);
        let Some((method, function)) = entry else {
            return send_command(context, &self.state, Command::RejectUnknownMethod);
        };
        if method.is_private {
            let result = task.message.check_private_access(task.cell, task.method);
            result.map_err(|error| fail_run(context, &self.state, error))?;
        }
        let payload = self.decode_payload(context, method, payload)?.map_err(|cause| {
            let error = ErrorCode::HandlerError.with_message(format!("invalid payload: {cause}"));
            fail_run(context, &self.state, error)
        })?;
        // SAFETY: all values of `self` belong to `context`.
        let borrow_value = |value: &ImageValue| unsafe { value.borrow_value(context) };
        // The restoration of the heap frees the payload and the reply.
        let (cell, payload) = (borrow_value(&self.runtime.cell), ManuallyDrop::new(payload));
        if let Some((hook, source)) = self.exports.migration_hook.as_ref().zip(migration_source) {
            let (this, source) =
                (cell.context.create_undefined(), cell.context.create_number(source.into()));
            let version = cell.context.create_number(task.state_version.into());
            let result = borrow_value(hook).call_function(&this, [&cell, &source, &version])?;
            settle_value(result.into_value())?;
        }
        let version = self.exports.state_version.unwrap_or(0);
        if version != task.state_version {
            send_command(context, &self.state, Command::DeclareStateVersion(version))?;
        }
        send_command(
            context,
            &self.state,
            Command::BeginMethod { is_read_only: method.is_read_only },
        )?;
        let this = borrow_value(&self.exports.default_export);
        let reply = borrow_value(function).call_function(&this, [&cell, &payload])?;
        let reply = ManuallyDrop::new(RawValue::from_value(&settle_value(reply.into_value())?));
        let reply = if reply.get_kind() == ValueKind::Undefined {
            "null".into()
        } else {
            encode_json(&self.state, &reply, format_args!("reply"))?
        };
        send_command(context, &self.state, Command::SetReply(Slice(&reply)))
    }

    /// The inner error describes why the payload is invalid.
    fn decode_payload<'js>(
        &self,
        context: &Ctx<'js>,
        method: &Method,
        payload: &[u8],
    ) -> rquickjs::Result<Result<RawValue<'js>, String>> {
        let Ok(text) = str::from_utf8(payload) else { return Ok(Err("it is not UTF-8".into())) };
        let value = match text.strip_prefix('\u{feff}').unwrap_or(text) {
            _ if method.has_text_payload => {
                RawContext::new(context).create_string(&decode_text(text))?
            }
            "" => RawContext::new(context).create_undefined(),
            json => match decode_value(context, json.as_bytes())
                .or_else(|json| json.parse_with_quickjs(context))
            {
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
    Runtime::new().map(configure_runtime)
}

pub fn configure_runtime(runtime: Runtime) -> Runtime {
    runtime.set_memory_limit(MAX_MEMORY_BYTES);
    runtime.set_max_stack_size(MAX_STACK_BYTES);
    track_rejections(&runtime);
    runtime
}

/// Defines the globals that top-level code may use, in a `context` that runs no method.
pub fn install_globals(context: &Ctx, prelude: &Prelude) -> rquickjs::Result<()> {
    let zone = cellswarm_types::CalendarTime::default().zone;
    let state = Rc::new(RefCell::new(HostState { zone, transaction: None, first_error: None }));
    evaluate_prelude(context, prelude, &create_host_object(context, &state)?).map(drop)
}

/// Returns the `Cell`.
pub fn evaluate_prelude<'js>(
    context: &Ctx<'js>,
    prelude: &Prelude,
    host: &Object<'js>,
) -> rquickjs::Result<Value<'js>> {
    // SAFETY: `context` is alive. rquickjs has no wrapper for `atob` and `btoa`.
    if unsafe { qjs::JS_AddIntrinsicAToB(context.as_raw().as_ptr()) } != 0 {
        return Err(rquickjs::Error::Exception);
    }
    prelude.modules.iter().try_fold(Value::new_undefined(context.clone()), |_, bytecode| {
        evaluate_module(context, bytecode)?.get::<_, Function>("default")?.call((host.clone(),))
    })
}

/// Returns the argument of a `textPayload` method. Sends, timers and the client libraries encode it as
/// a JSON string, and devices send it as it is.
fn decode_text(payload: &str) -> Cow<'_, str> {
    let text = trim_terminators(payload);
    let string = text.starts_with('"').then(|| serde_json::from_str(text).ok());
    string.flatten().map_or(text.into(), Cow::Owned)
}
