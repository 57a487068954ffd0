//! The native functions of `prelude/host.d.ts`: bindings to [`RemoteTransaction`].
//!
//! # Invariant
//!
//! The first error of a host call is kept and fails the run even if the script catches the
//! exception, as the corresponding trap does in Wasm. Later calls throw it again, and buffer nothing.

use std::cell::RefCell;
use std::fmt;
use std::rc::Rc;
use std::sync::Arc;

use bytes::Bytes;
use cellswarm_engine::script::protocol::{Command, Slice};
use cellswarm_handler_api::limits::{check_effect_payload, truncate_text};
use cellswarm_handler_api::{encode_local_time, get_utc_offset_ms, parse_destination};
use cellswarm_types::{CellError, CellSend, EmittedEvent, ErrorCode, TimerSchedule, TimerSetting};
use rquickjs::{CString, Ctx, Exception, FromJs, Function, Object, TypedArray, Value};

use crate::channel::MAX_CALL_BYTES;
use crate::json::{EncodeError, decode_value, encode_value, format_value};
use crate::raw::{NativeFunction, RawContext, RawValue, ValueKind};
use crate::remote_transaction::RemoteTransaction;

pub struct HostState {
    /// The name of the site's time zone.
    pub zone: Arc<str>,
    /// `None` while the module's top-level code runs.
    pub transaction: Option<RemoteTransaction>,
    /// With the stack of the failed call.
    pub first_error: Option<(CellError, String)>,
}

pub type SharedHostState = Rc<RefCell<HostState>>;

/// Records `error` as the outcome of the run, and throws it.
pub fn fail_run(context: &Ctx, state: &SharedHostState, error: CellError) -> rquickjs::Error {
    // Creating an exception can run script code, so `state` must not be borrowed at that point.
    let exception = Exception::from_message(context.clone(), &error.message);
    let stack = exception.as_ref().ok().and_then(Exception::stack).unwrap_or_default();
    state.borrow_mut().first_error.get_or_insert((error, stack));
    exception.map_or_else(|error| error, Exception::throw)
}

fn call_host<T>(
    context: &Ctx,
    state: &SharedHostState,
    body: impl FnOnce(&mut RemoteTransaction) -> Result<T, CellError>,
) -> rquickjs::Result<T> {
    let first_error = state.borrow().first_error.as_ref().map(|(error, _)| error.clone());
    if let Some(error) = first_error {
        return Err(fail_run(context, state, error));
    }
    let result = state.borrow_mut().transaction.as_mut().map(body);
    let Some(result) = result else {
        let message = "time, random numbers and logging are available only inside a method";
        return Err(Exception::throw_message(context, message));
    };
    result.map_err(|error| fail_run(context, state, error))
}

pub fn send_command(
    context: &Ctx,
    state: &SharedHostState,
    command: Command,
) -> rquickjs::Result<()> {
    call_host(context, state, |transaction| transaction.send_command(command))
}

/// Fails the run if JSON would lose a part of `value`. `root` names `value` in that error.
pub fn encode_json(
    state: &SharedHostState,
    value: &RawValue,
    root: fmt::Arguments,
) -> rquickjs::Result<Vec<u8>> {
    let message = match encode_value(value, MAX_CALL_BYTES) {
        Ok(json) => return Ok(json),
        Err(EncodeError::Engine(error)) => return Err(error),
        Err(EncodeError::Lost(lost_value)) => lost_value.format_message(&root.to_string()),
        Err(EncodeError::TooLong) => format!("{root} has over {MAX_CALL_BYTES} bytes of JSON"),
    };
    Err(fail_run(
        value.clone().into_value().ctx(),
        state,
        ErrorCode::HandlerError.with_message(message),
    ))
}

/// Encodes an omitted payload as empty text, which the receiving method sees as `undefined`.
fn encode_payload(
    state: &SharedHostState,
    payload: &Value,
    root: fmt::Arguments,
) -> rquickjs::Result<Vec<u8>> {
    if payload.is_undefined() {
        Ok(Vec::new())
    } else {
        encode_json(state, &RawValue::from_value(payload), root)
    }
}

/// Fails for a lone surrogate.
fn convert_to_text<'a>(text: &'a CString) -> rquickjs::Result<&'a str> {
    Ok(str::from_utf8(text.as_bytes())?)
}

/// An offset or a length. The conversion to `usize` would accept NaN and fractions.
struct ByteCount(usize);

impl<'js> FromJs<'js> for ByteCount {
    fn from_js(context: &Ctx<'js>, value: Value<'js>) -> rquickjs::Result<Self> {
        match value.as_number() {
            Some(number) if number >= 0.0 && number.trunc() == number => Ok(Self(number as usize)),
            _ => {
                let actual = format_value(&value)?;
                let message =
                    format!("an offset or length must be a non-negative integer, got {actual}");
                Err(Exception::throw_range(context, &message))
            }
        }
    }
}

/// Adds each `fn` to `$host`. Its body has `$context`, `$state` and the lifetime `'js` in scope.
macro_rules! define_functions {
    ($host:ident, $context:ident, $state:ident, {
        $(fn $name:ident($($parameter:ident: $type:ty),* $(,)?) $body:block)*
    }) => {{
        $(
            let function = {
                let $state = $state.clone();
                move |$context: Ctx<'js>, $($parameter: $type),*| -> rquickjs::Result<_> {
                    #[allow(unused_variables)]
                    let ($context, $state) = (&$context, &$state);
                    $body
                }
            };
            $host.set(stringify!($name), Function::new($host.ctx().clone(), function)?)?;
        )*
        Ok(())
    }};
}

pub fn create_host_object<'js>(
    context: &Ctx<'js>,
    state: &SharedHostState,
) -> rquickjs::Result<Object<'js>> {
    let host = Object::new(context.clone())?;
    define_run_functions(&host, state)?;
    define_state_functions(&host, state)?;
    define_effect_functions(&host, state)?;
    define_pure_functions(&host, state)?;
    Ok(host)
}

fn define_run_functions<'js>(host: &Object<'js>, state: &SharedHostState) -> rquickjs::Result<()> {
    define_functions!(host, context, state, {
        fn readName() {
            call_host(context, state, |transaction| Ok(transaction.cell.clone()))
        }
        fn readTime() {
            call_host(context, state, |transaction| Ok(transaction.read_time()?.unix_ms as f64))
        }
        fn isTimeVerified() {
            call_host(context, state, |transaction| Ok(transaction.calendar.is_verified))
        }
        fn readLocalTime() {
            call_host(context, state, |transaction| encode_local_time(transaction.read_time()?))
        }
        fn readMessage() {
            call_host(context, state, RemoteTransaction::read_message)
        }
        fn generateRandom() {
            let random =
                call_host(context, state, |transaction| Ok(transaction.random.generate_number()))?;
            let bits = random >> (u64::BITS - f64::MANTISSA_DIGITS);
            Ok(bits as f64 / (1_u64 << f64::MANTISSA_DIGITS) as f64)
        }
        fn writeLog(line: String) {
            send_command(context, state, Command::WriteLog(truncate_text(&line)))
        }
    })
}

/// Passes the text of `key` to `body`. Fails for a lone surrogate, and for any other type.
fn read_key<T>(
    key: &RawValue,
    body: impl FnOnce(&str) -> rquickjs::Result<T>,
) -> rquickjs::Result<T> {
    if key.get_kind() != ValueKind::String {
        return Err(rquickjs::Error::new_from_js(key.clone().into_value().type_name(), "string"));
    }
    key.read_text(|bytes| body(str::from_utf8(bytes)?))?
}

/// `state.get`. Nearly every run calls it and `state.put`, so they bypass the conversions of rquickjs.
struct GetValue(SharedHostState);

impl NativeFunction for GetValue {
    fn call<'js>(
        &self,
        context: &Ctx<'js>,
        [key, _]: [&RawValue<'js>; 2],
    ) -> rquickjs::Result<RawValue<'js>> {
        let result = read_key(key, |key| {
            call_host(context, &self.0, |transaction| {
                Ok(transaction.get_value(key)?.map(|json| decode_value(context, json)))
            })
        })?;
        let Some(result) = result else { return Ok(key.context.create_undefined()) };
        result.or_else(|json| json.parse_with_quickjs(context))
    }
}

struct PutValue(SharedHostState);

impl NativeFunction for PutValue {
    fn call<'js>(
        &self,
        context: &Ctx<'js>,
        [key, value]: [&RawValue<'js>; 2],
    ) -> rquickjs::Result<RawValue<'js>> {
        read_key(key, |key| {
            let json = encode_json(&self.0, value, format_args!("state[{key:?}]"))?;
            send_command(context, &self.0, Command::PutValue { key, value: Slice(&json) })
        })?;
        Ok(key.context.create_undefined())
    }
}

fn define_state_functions<'js>(
    host: &Object<'js>,
    state: &SharedHostState,
) -> rquickjs::Result<()> {
    let raw_context = RawContext::new(host.ctx());
    host.set("getValue", raw_context.create_function(GetValue(state.clone()))?.into_value())?;
    host.set("putValue", raw_context.create_function(PutValue(state.clone()))?.into_value())?;
    define_functions!(host, context, state, {
        fn deleteValue(key: CString<'js>) {
            send_command(context, state, Command::DeleteValue { key: convert_to_text(&key)? })
        }
        fn listKeys(prefix: String) {
            call_host(context, state, |transaction| transaction.list_keys(&prefix))
        }
        fn getLength(key: CString<'js>) {
            let key = convert_to_text(&key)?;
            call_host(context, state, |transaction| transaction.get_length(key))
        }
        fn readRange(key: CString<'js>, offset: ByteCount, length: ByteCount) {
            let key = convert_to_text(&key)?;
            let bytes = call_host(context, state, |transaction| {
                transaction.read_range(key, offset.0, length.0)
            })?;
            bytes.map(|bytes| TypedArray::new_copy(context.clone(), bytes)).transpose()
        }
        fn writeRange(key: CString<'js>, offset: ByteCount, data: TypedArray<'js, u8>) {
            let key = convert_to_text(&key)?;
            call_host(context, state, |transaction| {
                // SAFETY: no script code runs while the slice exists.
                let data = Slice(unsafe { data.as_bytes() }.unwrap_or_default());
                transaction.send_command(Command::WriteRange { key, offset: offset.0, data })
            })
        }
    })
}

fn define_effect_functions<'js>(
    host: &Object<'js>,
    state: &SharedHostState,
) -> rquickjs::Result<()> {
    define_functions!(host, context, state, {
        fn emitEvent(
            name: String,
            payload: Value<'js>,
            is_text: bool,
            is_retained: bool,
            expires_in_ms: Option<u64>,
            fallback: Value<'js>,
        ) {
            let encode = |value: Value, role| -> rquickjs::Result<Bytes> {
                Ok(if is_text {
                    let text: CString = value.get()?;
                    call_host(context, state, |_| check_effect_payload(text.as_bytes()))?;
                    Bytes::copy_from_slice(convert_to_text(&text)?.as_bytes())
                } else {
                    encode_json(
                        state,
                        &RawValue::from_value(&value),
                        format_args!("event {name}: {role}"),
                    )?
                    .into()
                })
            };
            let payload = encode(payload, "payload")?;
            let fallback =
                (!fallback.is_undefined()).then(|| encode(fallback, "fallback")).transpose()?;
            let event = EmittedEvent { name, payload, is_retained, expires_in_ms, fallback };
            send_command(context, state, Command::EmitEvent(event))
        }
        fn sendMessage(
            destination: String,
            method: String,
            payload: Value<'js>,
            on_reply: Option<String>,
            on_error: Option<String>,
            expires_in_ms: Option<u64>,
        ) {
            let payload =
                encode_payload(state, &payload, format_args!("send to {destination}: payload"))?
                    .into();
            call_host(context, state, |transaction| {
                let destination = parse_destination(&destination)?;
                let send =
                    CellSend { destination, method, payload, on_reply, on_error, expires_in_ms };
                transaction.send_command(Command::SendMessage(send))
            })
        }
        fn setTimer(
            name: String,
            method: String,
            payload: Value<'js>,
            schedule: Object<'js>,
            retries_always: bool,
        ) {
            let payload =
                encode_payload(state, &payload, format_args!("timer {name}: payload"))?.into();
            let setting = TimerSetting {
                method,
                payload,
                schedule: read_schedule(&schedule)?,
                retries_always,
            };
            send_command(context, state, Command::SetTimer(&name, setting))
        }
        fn cancelTimer(name: String) {
            send_command(context, state, Command::CancelTimer(&name))
        }
        fn deferReply(lifetime_ms: Option<u64>) {
            call_host(context, state, |transaction| transaction.defer_reply(lifetime_ms))
        }
        fn giveReply(id: String, reply: Value<'js>) {
            let reply =
                encode_json(state, &RawValue::from_value(&reply), format_args!("reply"))?.into();
            send_command(context, state, Command::GiveReply { id: &id, reply })
        }
        fn recordSample(name: String, sample: Value<'js>) {
            let Some(number) = sample.as_number() else {
                let actual = format_value(&sample)?;
                let message =
                    format!("the sample of series {name:.80} must be a number, got {actual}");
                return Err(Exception::throw_type(context, &message));
            };
            send_command(context, state, Command::ChangeSeries(&name, Some(number)))
        }
        fn deleteSeries(name: String) {
            send_command(context, state, Command::ChangeSeries(&name, None))
        }
    })
}

fn read_schedule(fields: &Object) -> rquickjs::Result<TimerSchedule> {
    Ok(if let Some(expression) = fields.get("cron")? {
        TimerSchedule::Cron { expression }
    } else if let Some(unix_ms) = fields.get("at")? {
        TimerSchedule::At { unix_ms }
    } else if let Some(period_ms) = fields.get("periodMs")? {
        TimerSchedule::Period { delay_ms: fields.get("delayMs")?, period_ms }
    } else {
        TimerSchedule::Delay { delay_ms: fields.get("delayMs")? }
    })
}

/// Top-level code may call these too, and a script may catch their exceptions.
fn define_pure_functions<'js>(host: &Object<'js>, state: &SharedHostState) -> rquickjs::Result<()> {
    define_functions!(host, context, state, {
        fn getUtcOffsetMs(unix_ms: f64, zone: Option<String>) {
            let site_zone = state.borrow().zone.clone();
            get_utc_offset_ms(unix_ms as i64, zone.as_deref().unwrap_or(&site_zone))
                .map_err(|error| Exception::throw_range(context, &error.message))
        }
        fn formatValue(value: Value<'js>) {
            format_value(&value)
        }
        fn encodeUtf8(text: String) {
            TypedArray::new_copy(context.clone(), text.as_bytes())
        }
        fn decodeUtf8(bytes: TypedArray<'js, u8>, is_fatal: bool) {
            // SAFETY: no script code runs while the slice exists.
            let bytes = unsafe { bytes.as_bytes() }.unwrap_or_default();
            let is_accepted = !is_fatal || str::from_utf8(bytes).is_ok();
            Ok(is_accepted.then(|| String::from_utf8_lossy(bytes).into_owned()))
        }
    })
}
