//! The host API inside a Wasm module: safe wrappers of the engine's imports.

mod allocator;

use crate::{EventOptions, Result, SendOptions, Timer};

/// The result of `read_value` for an absent key.
const ABSENT: usize = usize::MAX;
/// Outputs up to this length need only one host call.
const INITIAL_OUTPUT_BYTES: usize = 256;

/// Each byte string is a `u64`: its address in the low half and its length in the high half.
/// The host checks bounds and only reads inputs, so only functions with an output are unsafe.
mod imports {
    #[link(wasm_import_module = "cellswarm")]
    unsafe extern "C" {
        pub unsafe fn read_payload(output: u64) -> usize;
        pub unsafe fn read_name(output: u64) -> usize;
        pub unsafe fn read_local_time(output: u64) -> usize;
        pub unsafe fn read_message(output: u64) -> usize;
        pub unsafe fn read_value(key: u64, offset: usize, output: u64) -> usize;
        pub unsafe fn list_keys(prefix: u64, output: u64) -> usize;
        pub safe fn put_value(key: u64, value: u64);
        pub safe fn write_range(key: u64, offset: usize, data: u64);
        pub safe fn delete_value(key: u64);
        pub safe fn emit_event_with_options(
            name: u64,
            payload: u64,
            is_retained: bool,
            expires_in_ms: i64,
        );
        pub safe fn emit_event_with_fallback(
            name: u64,
            payload: u64,
            is_retained: bool,
            expires_in_ms: i64,
            fallback: u64,
        );
        pub safe fn send_message_with_options(
            destination: u64,
            method: u64,
            payload: u64,
            on_reply: u64,
            on_error: u64,
            expires_in_ms: i64,
        );
        pub safe fn set_timer_with_options(
            name: u64,
            method: u64,
            payload: u64,
            cron: u64,
            unix_ms: i64,
            delay_ms: u64,
            period_ms: i64,
            retries_always: bool,
        );
        pub safe fn cancel_timer(name: u64);
        pub safe fn record_sample(name: u64, sample: f64);
        pub safe fn delete_series(name: u64);
        pub safe fn read_time() -> u64;
        pub safe fn is_time_verified() -> bool;
        pub safe fn generate_random() -> u64;
        pub safe fn write_log(line: u64);
        pub safe fn set_reply(reply: u64);
        pub unsafe fn defer_reply(expires_in_ms: i64, output: u64) -> usize;
        pub safe fn give_reply(id: u64, reply: u64);
        pub safe fn raise_error(message: u64) -> !;
        pub safe fn raise_trap(message: u64) -> !;
    }
}

pub use imports::{generate_random, is_time_verified, read_time};

fn pack_slice(address: *const u8, length: usize) -> u64 {
    address.expose_provenance() as u64 | (length as u64) << 32
}

fn pack_input(input: &(impl AsRef<[u8]> + ?Sized)) -> u64 {
    pack_slice(input.as_ref().as_ptr(), input.as_ref().len())
}

fn pack_optional_text(text: Option<&str>) -> u64 {
    text.map_or(0, pack_input)
}

fn pack_optional_number(number: Option<u64>) -> i64 {
    number.map_or(-1, u64::cast_signed)
}

/// Returns up to `max_length` bytes of the output of `import`, which must copy as much as fits
/// into the buffer that it receives, and return the full length or [`ABSENT`].
fn read_output(
    mut capacity: usize,
    max_length: usize,
    import: impl Fn(u64) -> usize,
) -> Option<Vec<u8>> {
    loop {
        let mut output = Vec::with_capacity(capacity);
        let full_length = import(pack_slice(output.as_mut_ptr(), capacity));
        if full_length == ABSENT {
            return None;
        }
        let length = full_length.min(max_length);
        if length <= capacity {
            // SAFETY: the host has initialized the first `length` bytes.
            unsafe { output.set_len(length) };
            return Some(output);
        }
        capacity = length;
    }
}

/// Runs `body`, and ends the run with the message of its error or panic.
pub fn run_entry_point(body: impl FnOnce() -> Result) {
    install_panic_hook();
    if let Err(error) = body() {
        imports::raise_error(pack_input(&error.0));
    }
}

fn install_panic_hook() {
    std::panic::set_hook(Box::new(|panic| {
        imports::raise_trap(pack_input(&format!("the handler {panic}")))
    }));
}

pub fn read_payload(length: u32) -> Vec<u8> {
    // SAFETY: `read_output` passes a buffer that it owns.
    let import = |output| unsafe { imports::read_payload(output) };
    read_output(length as usize, length as usize, import).unwrap_or_default()
}

pub fn read_name() -> String {
    // SAFETY: `read_output` passes a buffer that it owns.
    let import = |output| unsafe { imports::read_name(output) };
    let name = read_output(INITIAL_OUTPUT_BYTES, usize::MAX, import).unwrap_or_default();
    String::from_utf8(name).expect("cell names are UTF-8")
}

pub fn read_local_time() -> Vec<u8> {
    // SAFETY: `read_output` passes a buffer that it owns.
    let import = |output| unsafe { imports::read_local_time(output) };
    read_output(INITIAL_OUTPUT_BYTES, usize::MAX, import).unwrap_or_default()
}

pub fn read_message() -> Vec<u8> {
    // SAFETY: `read_output` passes a buffer that it owns.
    let import = |output| unsafe { imports::read_message(output) };
    read_output(INITIAL_OUTPUT_BYTES, usize::MAX, import).unwrap_or_default()
}

pub fn read_range(key: &[u8], offset: usize, length: usize) -> Option<Vec<u8>> {
    // SAFETY: `read_output` passes a buffer that it owns.
    let import = |output| unsafe { imports::read_value(pack_input(key), offset, output) };
    read_output(INITIAL_OUTPUT_BYTES, length, import)
}

pub fn get_length(key: &[u8]) -> Option<usize> {
    // SAFETY: the output buffer is empty, so the host writes nothing.
    let length = unsafe { imports::read_value(pack_input(key), 0, 0) };
    (length != ABSENT).then_some(length)
}

pub fn list_keys(prefix: &[u8]) -> Vec<Vec<u8>> {
    // SAFETY: `read_output` passes a buffer that it owns.
    let import = |output| unsafe { imports::list_keys(pack_input(prefix), output) };
    let output = read_output(INITIAL_OUTPUT_BYTES, usize::MAX, import).unwrap_or_default();
    let (mut keys, mut remainder) = (Vec::new(), &output[..]);
    while let Some((length, tail)) = remainder.split_first_chunk() {
        let (key, tail) = tail.split_at(u16::from_le_bytes(*length).into());
        keys.push(key.to_vec());
        remainder = tail;
    }
    keys
}

pub fn put_value(key: &[u8], value: &[u8]) {
    imports::put_value(pack_input(key), pack_input(value));
}

pub fn write_range(key: &[u8], offset: usize, data: &[u8]) {
    imports::write_range(pack_input(key), offset, pack_input(data));
}

pub fn delete_value(key: &[u8]) {
    imports::delete_value(pack_input(key));
}

pub fn emit_event(name: &str, payload: &[u8], fallback: Option<&[u8]>, options: EventOptions) {
    let (name, payload) = (pack_input(name), pack_input(payload));
    let (is_retained, expires_in_ms) =
        (options.is_retained, pack_optional_number(options.expires_in_ms));
    match fallback.map(pack_input) {
        Some(fallback) => {
            imports::emit_event_with_fallback(name, payload, is_retained, expires_in_ms, fallback)
        }
        None => imports::emit_event_with_options(name, payload, is_retained, expires_in_ms),
    }
}

pub fn send_message(destination: &str, method: &str, payload: &[u8], options: SendOptions) {
    imports::send_message_with_options(
        pack_input(destination),
        pack_input(method),
        pack_input(payload),
        pack_optional_text(options.on_reply),
        pack_optional_text(options.on_error),
        pack_optional_number(options.expires_in_ms),
    );
}

pub fn set_timer(name: &str, method: &str, timer: Timer) {
    imports::set_timer_with_options(
        pack_input(name),
        pack_input(method),
        pack_input(&timer.payload),
        pack_optional_text(timer.cron),
        pack_optional_number(timer.unix_ms),
        timer.delay_ms,
        pack_optional_number(timer.period_ms),
        timer.retries_always,
    );
}

pub fn cancel_timer(name: &str) {
    imports::cancel_timer(pack_input(name));
}

pub fn record_sample(name: &str, sample: f64) {
    imports::record_sample(pack_input(name), sample);
}

pub fn delete_series(name: &str) {
    imports::delete_series(pack_input(name));
}

pub fn write_log(line: &str) {
    imports::write_log(pack_input(line));
}

pub fn set_reply(reply: &[u8]) {
    imports::set_reply(pack_input(reply));
}

pub fn defer_reply(expires_in_ms: Option<u64>) -> String {
    // SAFETY: `read_output` passes a buffer that it owns.
    let import =
        |output| unsafe { imports::defer_reply(pack_optional_number(expires_in_ms), output) };
    let id = read_output(INITIAL_OUTPUT_BYTES, usize::MAX, import).unwrap_or_default();
    String::from_utf8(id).expect("an ID is ASCII")
}

pub fn give_reply(id: &str, reply: &[u8]) {
    imports::give_reply(pack_input(id), pack_input(reply));
}
