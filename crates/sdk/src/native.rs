//! The host API in native unit tests: the engine's own [`Transaction`], in a thread-local variable.
//!
//! Where the engine would end a run with a trap, these functions unwind with the [`CellError`].

use std::cell::RefCell;
use std::panic::{AssertUnwindSafe, catch_unwind, resume_unwind};

use cellswarm_handler_api::{Transaction, parse_destination};
use cellswarm_types::{
    CellError, CellSend, EmittedEvent, ErrorCode, RunOutcome, TimerSchedule, TimerSetting,
};

use crate::{EventOptions, Result, SendOptions, Timer};

thread_local! {
    static TRANSACTION: RefCell<Option<Transaction>> = const { RefCell::new(None) };
}

/// Directs the host calls of `body` to `transaction`, and returns the outcome.
pub fn run_transaction(transaction: Transaction, body: impl FnOnce()) -> RunOutcome {
    TRANSACTION.set(Some(transaction));
    let result = catch_unwind(AssertUnwindSafe(body)).map_err(|panic| {
        panic.downcast_ref::<CellError>().cloned().unwrap_or_else(|| {
            let message = panic.downcast_ref::<String>().map(String::as_str);
            let message = message.or(panic.downcast_ref::<&str>().copied()).unwrap_or_default();
            ErrorCode::HandlerTrapped.with_message(format!("the handler panicked: {message}"))
        })
    });
    TRANSACTION.take().expect("runs are not nested").finish(result)
}

pub fn call_host<T>(body: impl FnOnce(&mut Transaction) -> Result<T, CellError>) -> T {
    let result = TRANSACTION.with_borrow_mut(|transaction| {
        body(transaction.as_mut().expect("a `Cell` exists only during a run"))
    });
    result.unwrap_or_else(|error| resume_unwind(Box::new(error)))
}

/// Runs `body`, and ends the run with the message of its error.
pub fn run_entry_point(body: impl FnOnce() -> Result) {
    let result = body();
    call_host(|_| result.map_err(|error| ErrorCode::HandlerError.with_message(error.0)));
}

pub fn read_name() -> String {
    call_host(|transaction| Ok(transaction.cell().to_string()))
}

pub fn read_range(key: &[u8], offset: usize, length: usize) -> Option<Vec<u8>> {
    let copy_range = |value: &[u8]| value.iter().skip(offset).take(length).copied().collect();
    call_host(|transaction| Ok(transaction.get_value(key)?.map(copy_range)))
}

pub fn get_length(key: &[u8]) -> Option<usize> {
    call_host(|transaction| Ok(transaction.get_value(key)?.map(<[u8]>::len)))
}

pub fn list_keys(prefix: &[u8]) -> Vec<Vec<u8>> {
    call_host(|transaction| {
        Ok(transaction.list_keys(prefix)?.0.into_iter().map(Vec::from).collect())
    })
}

pub fn put_value(key: &[u8], value: &[u8]) {
    call_host(|transaction| transaction.put_value(key, value));
}

pub fn write_range(key: &[u8], offset: usize, data: &[u8]) {
    call_host(|transaction| transaction.write_range(key, offset, data));
}

pub fn delete_value(key: &[u8]) {
    call_host(|transaction| transaction.delete_value(key));
}

pub fn emit_event(name: &str, payload: &[u8], fallback: Option<&[u8]>, options: EventOptions) {
    let EventOptions { is_retained, expires_in_ms } = options;
    let event = EmittedEvent {
        name: name.into(),
        payload: payload.to_vec().into(),
        is_retained,
        expires_in_ms,
        fallback: fallback.map(|fallback| fallback.to_vec().into()),
    };
    call_host(|transaction| transaction.emit_event(event));
}

pub fn send_message(destination: &str, method: &str, payload: &[u8], options: SendOptions) {
    call_host(|transaction| {
        transaction.send_message(CellSend {
            on_reply: options.on_reply.map(String::from),
            on_error: options.on_error.map(String::from),
            expires_in_ms: options.expires_in_ms,
            ..CellSend::new(parse_destination(destination)?, method, payload.to_vec().into())
        })
    });
}

pub fn set_timer(name: &str, method: &str, timer: Timer) {
    let schedule = match timer {
        Timer { cron: Some(expression), .. } => {
            TimerSchedule::Cron { expression: expression.into() }
        }
        Timer { unix_ms: Some(unix_ms), .. } => TimerSchedule::At { unix_ms },
        Timer { delay_ms, period_ms: Some(period_ms), .. } => {
            TimerSchedule::Period { delay_ms, period_ms }
        }
        Timer { delay_ms, .. } => TimerSchedule::Delay { delay_ms },
    };
    let Timer { payload, retries_always, .. } = timer;
    let setting =
        TimerSetting { method: method.into(), payload: payload.into(), schedule, retries_always };
    call_host(|transaction| transaction.set_timer(name, setting));
}

pub fn cancel_timer(name: &str) {
    call_host(|transaction| transaction.cancel_timer(name));
}

pub fn record_sample(name: &str, sample: f64) {
    call_host(|transaction| transaction.change_series(name, Some(sample)));
}

pub fn delete_series(name: &str) {
    call_host(|transaction| transaction.change_series(name, None));
}

pub fn read_time() -> u64 {
    call_host(|transaction| Ok(transaction.read_time()))
}

pub fn is_time_verified() -> bool {
    call_host(|transaction| Ok(transaction.is_time_verified()))
}

pub fn read_local_time() -> Vec<u8> {
    call_host(Transaction::read_local_time).into()
}

pub fn read_message() -> Vec<u8> {
    call_host(|transaction| Ok(transaction.read_message())).into()
}

pub fn generate_random() -> u64 {
    call_host(|transaction| Ok(transaction.generate_random()))
}

pub fn write_log(line: &str) {
    call_host(|transaction| {
        transaction.write_log(line);
        Ok(())
    });
}

pub fn set_reply(reply: &[u8]) {
    call_host(|transaction| transaction.set_reply(reply));
}

pub fn defer_reply(expires_in_ms: Option<u64>) -> String {
    call_host(|transaction| transaction.defer_reply(expires_in_ms)).to_string()
}

pub fn give_reply(id: &str, reply: &[u8]) {
    call_host(|transaction| transaction.give_reply(id, reply.to_vec().into()));
}
