//! The API through which a method reads and changes its cell.

use std::time::Duration;

use crate::{
    Decode, Encode, Error, EventOptions, LocalTime, Message, Result, SendOptions, Timer, host,
};

/// The cell that is handling a message. A read-only method receives it by shared reference.
///
/// An operation that exceeds a limit or has an invalid name does not return: the run ends, its
/// changes are discarded, and the caller receives an error that names the cause.
pub struct Cell(pub(crate) ());

impl Cell {
    /// Returns `TYPE/NAME`.
    pub fn name(&self) -> String {
        host::read_name()
    }

    /// Returns the part of [`Self::name`] after the type.
    pub fn instance_name(&self) -> String {
        self.name().split_once('/').map(|(_, name)| name.to_owned()).unwrap_or_default()
    }

    /// Returns why the method runs. The calls of a type that uses this carry their cause.
    pub fn get_message(&self) -> Message {
        Message::decode(&host::read_message()).expect("the host encodes every field")
    }

    /// Returns the value at `key`. Fails if it is not a valid `T`.
    pub fn get<T: for<'a> Decode<'a>>(&self, key: impl AsRef<[u8]>) -> Result<Option<T>> {
        let key = key.as_ref();
        let Some(bytes) = host::read_range(key, 0, usize::MAX) else { return Ok(None) };
        T::decode(&bytes).map(Some).map_err(|error| {
            Error::new(format!("value at key \"{}\": {error}", String::from_utf8_lossy(key)))
        })
    }

    pub fn put(&mut self, key: impl AsRef<[u8]>, value: &(impl Encode + ?Sized)) {
        host::put_value(key.as_ref(), &value.encode());
    }

    pub fn delete(&mut self, key: impl AsRef<[u8]>) {
        host::delete_value(key.as_ref());
    }

    /// Returns the keys that start with `prefix`, in byte order.
    pub fn list_keys(&self, prefix: impl AsRef<[u8]>) -> Vec<Vec<u8>> {
        host::list_keys(prefix.as_ref())
    }

    /// Returns the entries whose keys start with `prefix`, in byte order. Fails if a key is not
    /// UTF-8 or a value is not a valid `T`.
    pub fn scan<T: for<'a> Decode<'a>>(&self, prefix: &str) -> Result<Vec<(String, T)>> {
        let mut entries = Vec::new();
        for key in self.list_keys(prefix) {
            let key = String::from_utf8(key)?;
            entries.extend(self.get(&key)?.map(|value| (key, value)));
        }
        Ok(entries)
    }

    /// Returns the length in bytes of the value at `key`, without copying the value.
    pub fn get_length(&self, key: impl AsRef<[u8]>) -> Option<usize> {
        host::get_length(key.as_ref())
    }

    /// Returns up to `length` bytes of the value at `key`, starting at `offset`.
    pub fn read_range(
        &self,
        key: impl AsRef<[u8]>,
        offset: usize,
        length: usize,
    ) -> Option<Vec<u8>> {
        host::read_range(key.as_ref(), offset, length)
    }

    /// Overwrites or extends the value at `key`. `offset` must not exceed its length.
    pub fn write_range(&mut self, key: impl AsRef<[u8]>, offset: usize, data: &[u8]) {
        host::write_range(key.as_ref(), offset, data);
    }

    /// Publishes an event to subscribers and devices, after the run has committed.
    pub fn emit(&mut self, event: &str, payload: &(impl Encode + ?Sized)) {
        self.emit_with_options(event, payload, EventOptions::default());
    }

    pub fn emit_with_options(
        &mut self,
        event: &str,
        payload: &(impl Encode + ?Sized),
        options: EventOptions,
    ) {
        host::emit_event(event, &payload.encode(), None, options);
    }

    /// Publishes a retained event. `fallback` becomes the current value when the event expires or
    /// the cell is deleted, even if no method can run. Give each "on" command an expiry and the
    /// fallback "off".
    pub fn emit_with_fallback(
        &mut self,
        event: &str,
        payload: &(impl Encode + ?Sized),
        fallback: &(impl Encode + ?Sized),
        options: EventOptions,
    ) {
        host::emit_event(event, &payload.encode(), Some(&fallback.encode()), options);
    }

    /// Sends a message to the cell `destination` (`TYPE/NAME`), after the run has committed.
    /// Messages to one destination take effect once and in order.
    pub fn send(&mut self, destination: &str, method: &str, payload: &(impl Encode + ?Sized)) {
        self.send_with_options(destination, method, payload, SendOptions::default());
    }

    pub fn send_with_options(
        &mut self,
        destination: &str,
        method: &str,
        payload: &(impl Encode + ?Sized),
        options: SendOptions,
    ) {
        host::send_message(destination, method, &payload.encode(), options);
    }

    /// Makes the caller wait until a later run passes the returned ID to [`Self::reply`]. This run
    /// commits as usual, and its result is ignored. After `expiry`, by default a minute, the caller
    /// gets `reply_expired`. Only a [call](crate::MessageKind::Call) can defer.
    pub fn defer_reply(&mut self, expiry: Option<Duration>) -> String {
        host::defer_reply(expiry.map(|expiry| expiry.as_millis().min(i64::MAX as u128) as u64))
    }

    /// Answers a deferred call. Does nothing if that has been answered or has expired.
    pub fn reply(&mut self, id: &str, reply: &(impl Encode + ?Sized)) {
        host::give_reply(id, &reply.encode());
    }

    /// Sets the durable timer `name`, replacing any timer with that name.
    pub fn set_timer(&mut self, name: &str, timer: Timer) {
        host::set_timer(name, timer.method.unwrap_or(name), timer);
    }

    pub fn cancel_timer(&mut self, name: &str) {
        host::cancel_timer(name);
    }

    /// Adds a finite number to the series `name`, which `cellswarm cell history` reads. A cell keeps
    /// 16 series, each for an hour at 10 s, a day at 5 minutes and 30 days at one hour.
    pub fn record_sample(&mut self, name: &str, sample: f64) {
        host::record_sample(name, sample);
    }

    pub fn delete_series(&mut self, name: &str) {
        host::delete_series(name);
    }

    /// Returns calendar time in Unix milliseconds. It is constant during a run. A correction of the
    /// date changes it in a step, so use a timer to wait for a duration.
    pub fn get_time_ms(&self) -> u64 {
        host::read_time()
    }

    /// False after an outage of unknown length, until an operator or wall clocks confirm the time.
    pub fn is_time_verified(&self) -> bool {
        host::is_time_verified()
    }

    /// Returns the fields of [`Self::get_time_ms`] in the site's time zone.
    pub fn get_local_time(&self) -> LocalTime {
        LocalTime::decode(&host::read_local_time()).expect("the host encodes every field")
    }

    /// Returns a uniformly distributed number that is not suitable for cryptography.
    pub fn generate_random(&self) -> u64 {
        host::generate_random()
    }

    /// Appends `line` to the cell's log.
    pub fn log(&self, line: &str) {
        host::write_log(line);
    }
}
