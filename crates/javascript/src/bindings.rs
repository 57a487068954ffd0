//! The native functions on which `prelude.js` builds the cell API: bindings to [`Transaction`].
//!
//! # Invariant
//!
//! The first error of a host call is kept and fails the run even if the script catches the
//! exception, as the corresponding trap does in Wasm.

use std::cell::RefCell;
use std::rc::Rc;

use cellswarm_host::Transaction;
use cellswarm_types::CellError;
use rquickjs::{Ctx, Exception, Function, Object, TypedArray};

#[derive(Default)]
pub struct HostState {
    /// `None` while the module's top-level code runs.
    pub transaction: Option<Transaction>,
    pub first_error: Option<CellError>,
}

pub type SharedHostState = Rc<RefCell<HostState>>;

fn call_host<T>(
    context: &Ctx,
    state: &SharedHostState,
    body: impl FnOnce(&mut Transaction) -> Result<T, CellError>,
) -> rquickjs::Result<T> {
    // Throwing can run script code, so `state` must not be borrowed at that point.
    let result = state.borrow_mut().transaction.as_mut().map(body);
    let message = match result {
        Some(Ok(value)) => return Ok(value),
        Some(Err(error)) => state.borrow_mut().first_error.get_or_insert(error).message.clone(),
        None => "time, random numbers and logging are available only inside a method".to_owned(),
    };
    Err(Exception::throw_message(context, &message))
}

/// Adds each `fn` to `$host`, with `$transaction` in scope in its body.
macro_rules! define_functions {
    ($host:ident, $state:ident, |$transaction:ident| {
        $(fn $name:ident($($parameter:ident: $type:ty),*) $body:block)*
    }) => {{
        $(
            let state = $state.clone();
            let function = move |context: Ctx, $($parameter: $type),*| {
                call_host(&context, &state, |$transaction| $body)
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
    Ok(host)
}

fn define_run_functions(host: &Object, state: &SharedHostState) -> rquickjs::Result<()> {
    define_functions!(host, state, |transaction| {
        fn beginMethod(is_read_only: bool) {
            transaction.begin_method(is_read_only);
            Ok(())
        }
        fn rejectUnknownMethod() {
            Err::<(), _>(transaction.create_unknown_method_error())
        }
        fn readName() {
            Ok(transaction.cell().to_string())
        }
        fn readPayload() {
            Ok(String::from_utf8(transaction.payload().to_vec()).ok())
        }
        fn setReply(reply: String) {
            transaction.set_reply(reply.as_bytes())
        }
        fn readTime() {
            Ok(transaction.read_time() as f64)
        }
        fn generateRandom() {
            let bits = transaction.generate_random() >> (u64::BITS - f64::MANTISSA_DIGITS);
            Ok(bits as f64 / (1_u64 << f64::MANTISSA_DIGITS) as f64)
        }
        fn writeLog(line: String) {
            transaction.write_log(&line);
            Ok(())
        }
    })
}

fn define_state_functions(host: &Object, state: &SharedHostState) -> rquickjs::Result<()> {
    let decode_text = |bytes: &[u8]| String::from_utf8_lossy(bytes).into_owned();
    define_functions!(host, state, |transaction| {
        fn getValue(key: String) {
            Ok(transaction.get_value(key.as_bytes()).map(decode_text))
        }
        fn putValue(key: String, value: String) {
            transaction.put_value(key.as_bytes(), value.as_bytes())
        }
        fn deleteValue(key: String) {
            transaction.delete_value(key.as_bytes())
        }
        fn listKeys(prefix: String) {
            let (keys, _) = transaction.list_keys(prefix.as_bytes());
            Ok(keys.into_iter().map(decode_text).collect::<Vec<_>>())
        }
        fn getLength(key: String) {
            Ok(transaction.get_value(key.as_bytes()).map(<[u8]>::len))
        }
        fn readRange(key: String, offset: usize, length: usize) {
            let value = transaction.get_value(key.as_bytes());
            Ok(value.map(|value| Vec::from_iter(value.iter().skip(offset).take(length).copied())))
        }
        fn writeRange(key: String, offset: usize, data: TypedArray<u8>) {
            // SAFETY: no script code runs while the slice exists.
            let data = unsafe { data.as_bytes() }.unwrap_or_default();
            transaction.write_range(key.as_bytes(), offset, data)
        }
    })
}

fn define_effect_functions(host: &Object, state: &SharedHostState) -> rquickjs::Result<()> {
    define_functions!(host, state, |transaction| {
        fn emitEvent(name: String, payload: String) {
            transaction.emit_event(&name, payload.as_bytes())
        }
        fn sendMessage(destination: String, method: String, payload: String) {
            transaction.send_message(&destination, &method, payload.as_bytes())
        }
        fn setTimer(name: String, method: String, json: String, delay: u64, period: Option<u64>) {
            transaction.set_timer(&name, &method, json.as_bytes(), delay, period)
        }
        fn cancelTimer(name: String) {
            transaction.cancel_timer(&name)
        }
    })
}
