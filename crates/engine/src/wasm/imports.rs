//! The functions that a Wasm module imports from `cellswarm`: bindings to [`Transaction`].
//!
//! A byte string is passed as one `i64`: its address in the low half and its length in the high
//! half. A function with an output buffer copies what fits and returns the full length. An absent
//! optional argument is 0 for a byte string, and negative for a number.
//!
//! # Invariant
//!
//! Each call is charged fuel in proportion to its work, so fuel bounds the host's time as well. No
//! argument is copied out of linear memory before its length is bounded.

use std::ops::Range;

use bytes::Bytes;
use cellswarm_handler_api::limits::{check_effect_payload, truncate_text};
use cellswarm_handler_api::{Transaction, parse_destination};
use cellswarm_types::{CellError, CellSend, EmittedEvent, ErrorCode, TimerSchedule, TimerSetting};
use wasmi::errors::{HostError, LinkerError};
use wasmi::{Linker, Memory, Module, StoreLimits, TrapCode};

use super::BYTES_PER_FUEL;
use crate::description::create_module_error;

const IMPORT_MODULE: &str = "cellswarm";
const FUEL_PER_CALL: u64 = 250;
const FUEL_PER_LISTED_KEY: u64 = 50;
/// The result of `read_value` for an absent key.
const ABSENT: u32 = u32::MAX;

type Caller<'a> = wasmi::Caller<'a, HostState>;

pub(super) struct HostState {
    pub limits: StoreLimits,
    pub memory: Option<Memory>,
    pub transaction: Option<Transaction>,
}

impl HostState {
    pub fn memory(&self) -> Memory {
        self.memory.expect("validation requires a memory export")
    }

    pub fn transaction_mut(&mut self) -> &mut Transaction {
        self.transaction.as_mut().expect("guest code executes only during a run")
    }
}

/// Carries the error of a host call through the interpreter.
#[derive(Debug, thiserror::Error)]
#[error(transparent)]
pub(super) struct HostFailure(pub CellError);

impl HostError for HostFailure {}

impl From<HostFailure> for wasmi::Error {
    fn from(failure: HostFailure) -> Self {
        Self::host(failure)
    }
}

/// Bounds-checked access to linear memory that accumulates the fuel cost of one host call.
struct GuestMemory<'a> {
    bytes: &'a mut [u8],
    fuel_cost: std::cell::Cell<u64>,
}

impl GuestMemory<'_> {
    fn charge_fuel(&self, fuel: u64) {
        self.fuel_cost.update(|cost| cost + fuel);
    }

    fn charge_bytes(&self, byte_count: u64) {
        self.charge_fuel(byte_count / u64::from(BYTES_PER_FUEL));
    }

    fn resolve_slice(&self, slice: u64) -> Result<Range<usize>, CellError> {
        let (address, length) = (slice & u64::from(u32::MAX), slice >> 32);
        if address + length > self.bytes.len() as u64 {
            return Err(ErrorCode::HandlerTrapped.with_message(format!(
                "a host call's argument of {length} bytes at address {address} is out of bounds"
            )));
        }
        self.charge_bytes(length);
        Ok(address as usize..(address + length) as usize)
    }

    fn read_bytes(&self, slice: u64) -> Result<&[u8], CellError> {
        Ok(&self.bytes[self.resolve_slice(slice)?])
    }

    /// Truncates long text. That does not make a name or a cron expression valid: their limits are lower.
    fn read_text(&self, slice: u64) -> Result<&str, CellError> {
        str::from_utf8(self.read_bytes(slice)?).map(truncate_text).map_err(|error| {
            ErrorCode::HandlerTrapped.with_message(format!("a host call's text argument: {error}"))
        })
    }

    fn copy_payload(&self, slice: u64) -> Result<Bytes, CellError> {
        let payload = self.read_bytes(slice)?;
        check_effect_payload(payload).map(|()| Bytes::copy_from_slice(payload))
    }

    fn read_optional_text(&self, slice: u64) -> Result<Option<String>, CellError> {
        (slice != 0).then(|| self.read_text(slice).map(str::to_owned)).transpose()
    }

    fn read_event(
        &self,
        name: u64,
        payload: u64,
        is_retained: bool,
        expires_in_ms: i64,
    ) -> Result<EmittedEvent, CellError> {
        Ok(EmittedEvent {
            is_retained,
            expires_in_ms: expires_in_ms.try_into().ok(),
            ..EmittedEvent::new(self.read_text(name)?, self.copy_payload(payload)?)
        })
    }

    fn read_send(
        &self,
        destination: u64,
        method: u64,
        payload: u64,
    ) -> Result<CellSend, CellError> {
        let destination = parse_destination(self.read_text(destination)?)?;
        Ok(CellSend::new(destination, self.read_text(method)?, self.copy_payload(payload)?))
    }

    /// Copies as much of `data` as fits into `output`, and returns the length of `data`.
    fn write_output(&mut self, output: u64, data: &[u8]) -> Result<u32, CellError> {
        let range = self.resolve_slice(output)?;
        let length = range.len().min(data.len());
        self.bytes[range][..length].copy_from_slice(&data[..length]);
        Ok(data.len() as u32)
    }
}

/// Runs the body of a host function and charges its fuel.
fn call_host<T>(
    mut caller: Caller,
    body: impl FnOnce(&mut Transaction, &mut GuestMemory) -> Result<T, CellError>,
) -> Result<T, wasmi::Error> {
    let memory = caller.data().memory();
    let (bytes, state) = memory.data_and_store_mut(&mut caller);
    let mut memory = GuestMemory { bytes, fuel_cost: FUEL_PER_CALL.into() };
    let result = body(state.transaction_mut(), &mut memory).map_err(HostFailure)?;
    let fuel_cost = memory.fuel_cost.get();
    let remaining_fuel = caller.get_fuel()?.checked_sub(fuel_cost).ok_or(TrapCode::OutOfFuel)?;
    caller.set_fuel(remaining_fuel)?;
    Ok(result)
}

/// Defines each `fn` as an import whose body has `$transaction` and `$memory` in scope.
macro_rules! define_imports {
    ($linker:ident, |$transaction:pat_param, $memory:pat_param| {
        $(fn $name:ident($($parameter:ident: $type:ty),* $(,)?) $body:block)*
    }) => {{
        $($linker.func_wrap(
            IMPORT_MODULE,
            stringify!($name),
            |caller: Caller, $($parameter: $type),*| call_host(caller, |$transaction, $memory| $body),
        )?;)*
        Ok(())
    }};
}

pub(super) fn validate_imports(module: &Module) -> Result<(), CellError> {
    match module.imports().find(|import| import.module() != IMPORT_MODULE) {
        None => Ok(()),
        Some(import) => Err(create_module_error(format!(
            "it imports {:.80}.{:.80}, but a cell has no I/O and may import only from \
             \"{IMPORT_MODULE}\"; build it for wasm32-unknown-unknown, without WASI or wasm-bindgen",
            import.module(),
            import.name()
        ))),
    }
}

pub(super) fn create_linker(engine: &wasmi::Engine) -> Result<Linker<HostState>, LinkerError> {
    let mut linker = Linker::new(engine);
    define_run_imports(&mut linker)?;
    define_failure_imports(&mut linker)?;
    define_state_imports(&mut linker)?;
    define_effect_imports(&mut linker)?;
    define_timer_imports(&mut linker)?;
    define_scalar_imports(&mut linker)?;
    Ok(linker)
}

fn define_run_imports(linker: &mut Linker<HostState>) -> Result<(), LinkerError> {
    define_imports!(linker, |transaction, memory| {
        fn read_payload(output: u64) {
            memory.write_output(output, transaction.payload())
        }
        fn read_name(output: u64) {
            memory.write_output(output, transaction.cell().as_str().as_bytes())
        }
        fn read_local_time(output: u64) {
            memory.write_output(output, transaction.read_local_time()?.as_bytes())
        }
        fn read_message(output: u64) {
            memory.write_output(output, transaction.read_message().as_bytes())
        }
        fn set_reply(reply: u64) {
            transaction.set_reply(memory.read_bytes(reply)?)
        }
        fn defer_reply(expires_in_ms: i64, output: u64) {
            let id = transaction.defer_reply(expires_in_ms.try_into().ok())?;
            memory.write_output(output, id.to_string().as_bytes())
        }
        fn give_reply(id: u64, reply: u64) {
            transaction.give_reply(memory.read_text(id)?, memory.copy_payload(reply)?)
        }
        fn write_log(line: u64) {
            memory.read_text(line).map(|line| transaction.write_log(line))
        }
    })
}

fn define_failure_imports(linker: &mut Linker<HostState>) -> Result<(), LinkerError> {
    define_imports!(linker, |_, memory| {
        fn raise_error(message: u64) {
            Err::<(), _>(ErrorCode::HandlerError.with_message(memory.read_text(message)?))
        }
        fn raise_trap(message: u64) {
            Err::<(), _>(ErrorCode::HandlerTrapped.with_message(memory.read_text(message)?))
        }
    })
}

fn define_state_imports(linker: &mut Linker<HostState>) -> Result<(), LinkerError> {
    define_imports!(linker, |transaction, memory| {
        fn read_value(key: u64, offset: u32, output: u64) {
            let Some(value) = transaction.get_value(memory.read_bytes(key)?)? else {
                return Ok(ABSENT);
            };
            memory.write_output(output, value.get(offset as usize..).unwrap_or_default())
        }
        fn put_value(key: u64, value: u64) {
            transaction.put_value(memory.read_bytes(key)?, memory.read_bytes(value)?)
        }
        fn write_range(key: u64, offset: u32, data: u64) {
            let (key, data) = (memory.read_bytes(key)?, memory.read_bytes(data)?);
            transaction.write_range(key, offset as usize, data)
        }
        fn delete_value(key: u64) {
            transaction.delete_value(memory.read_bytes(key)?)
        }
        // Each key in the output follows its length as a little-endian `u16`.
        fn list_keys(prefix: u64, output: u64) {
            let (keys, visited_count) = transaction.list_keys(memory.read_bytes(prefix)?)?;
            let mut encoded_keys = Vec::new();
            for key in keys {
                encoded_keys.extend((key.len() as u16).to_le_bytes());
                encoded_keys.extend(key);
            }
            memory.charge_fuel(visited_count as u64 * FUEL_PER_LISTED_KEY);
            memory.charge_bytes(encoded_keys.len() as u64);
            memory.write_output(output, &encoded_keys)
        }
    })
}

fn define_effect_imports(linker: &mut Linker<HostState>) -> Result<(), LinkerError> {
    define_imports!(linker, |transaction, memory| {
        fn emit_event(name: u64, payload: u64) {
            transaction.emit_event(memory.read_event(name, payload, true, -1)?)
        }
        fn emit_event_with_options(name: u64, payload: u64, is_retained: u32, expires_in_ms: i64) {
            let event = memory.read_event(name, payload, is_retained != 0, expires_in_ms)?;
            transaction.emit_event(event)
        }
        fn emit_event_with_fallback(
            name: u64,
            payload: u64,
            is_retained: u32,
            expires_in_ms: i64,
            fallback: u64,
        ) {
            let event = memory.read_event(name, payload, is_retained != 0, expires_in_ms)?;
            let fallback = Some(memory.copy_payload(fallback)?);
            transaction.emit_event(EmittedEvent { fallback, ..event })
        }
        fn send_message(destination: u64, method: u64, payload: u64) {
            transaction.send_message(memory.read_send(destination, method, payload)?)
        }
        fn send_message_with_options(
            destination: u64,
            method: u64,
            payload: u64,
            on_reply: u64,
            on_error: u64,
            expires_in_ms: i64,
        ) {
            transaction.send_message(CellSend {
                on_reply: memory.read_optional_text(on_reply)?,
                on_error: memory.read_optional_text(on_error)?,
                expires_in_ms: expires_in_ms.try_into().ok(),
                ..memory.read_send(destination, method, payload)?
            })
        }
        fn record_sample(name: u64, sample: f64) {
            transaction.change_series(memory.read_text(name)?, Some(sample))
        }
        fn delete_series(name: u64) {
            transaction.change_series(memory.read_text(name)?, None)
        }
    })
}

fn create_relative_schedule(delay_ms: u64, period_ms: i64) -> TimerSchedule {
    match period_ms.try_into() {
        Ok(period_ms) => TimerSchedule::Period { delay_ms, period_ms },
        Err(_) => TimerSchedule::Delay { delay_ms },
    }
}

fn define_timer_imports(linker: &mut Linker<HostState>) -> Result<(), LinkerError> {
    define_imports!(linker, |transaction, memory| {
        fn set_timer(name: u64, method: u64, payload: u64, delay_ms: u64, period_ms: i64) {
            let (method, payload) = (memory.read_text(method)?, memory.copy_payload(payload)?);
            let schedule = create_relative_schedule(delay_ms, period_ms);
            let setting = TimerSetting::new(method, payload, schedule);
            transaction.set_timer(memory.read_text(name)?, setting)
        }
        // The first of `cron`, `unix_ms` and `delay_ms` that is present selects the schedule.
        fn set_timer_with_options(
            name: u64,
            method: u64,
            payload: u64,
            cron: u64,
            unix_ms: i64,
            delay_ms: u64,
            period_ms: i64,
            retries_always: u32,
        ) {
            let (method, payload) = (memory.read_text(method)?, memory.copy_payload(payload)?);
            let schedule = match (memory.read_optional_text(cron)?, unix_ms.try_into()) {
                (Some(expression), _) => TimerSchedule::Cron { expression },
                (None, Ok(unix_ms)) => TimerSchedule::At { unix_ms },
                (None, Err(_)) => create_relative_schedule(delay_ms, period_ms),
            };
            let setting = TimerSetting {
                retries_always: retries_always != 0,
                ..TimerSetting::new(method, payload, schedule)
            };
            transaction.set_timer(memory.read_text(name)?, setting)
        }
        fn cancel_timer(name: u64) {
            transaction.cancel_timer(memory.read_text(name)?)
        }
    })
}

fn define_scalar_imports(linker: &mut Linker<HostState>) -> Result<(), LinkerError> {
    define_imports!(linker, |transaction, _| {
        fn read_time() {
            Ok(transaction.read_time())
        }
        fn is_time_verified() {
            Ok(u32::from(transaction.is_time_verified()))
        }
        fn generate_random() {
            Ok(transaction.generate_random())
        }
    })
}
