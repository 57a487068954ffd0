//! The settings of a durable timer.

use std::time::Duration;

use crate::Encode;

/// The argument of [`crate::Cell::set_timer`]. By default a timer calls the method that has the
/// timer's name, with an empty payload.
#[derive(Clone, Debug)]
pub struct Timer<'a> {
    pub(crate) method: Option<&'a str>,
    pub(crate) payload: Vec<u8>,
    pub(crate) delay_ms: u64,
    pub(crate) period_ms: Option<u64>,
}

impl<'a> Timer<'a> {
    /// Fires once, after `delay`.
    pub fn from_delay(delay: Duration) -> Self {
        Self { method: None, payload: Vec::new(), delay_ms: convert_to_ms(delay), period_ms: None }
    }

    /// Fires after each `period`, which must be at least 100 ms, until it is cancelled.
    pub fn from_period(period: Duration) -> Self {
        Self::from_delay(period).with_period(period)
    }

    /// Repeats after the first firing.
    pub fn with_period(self, period: Duration) -> Self {
        Self { period_ms: Some(convert_to_ms(period)), ..self }
    }

    pub fn with_method(self, method: &'a str) -> Self {
        Self { method: Some(method), ..self }
    }

    pub fn with_payload(self, payload: &(impl Encode + ?Sized)) -> Self {
        Self { payload: payload.encode().into_owned(), ..self }
    }
}

/// Saturates at `i64::MAX`, because the Wasm import reads a negative period as "none".
fn convert_to_ms(duration: Duration) -> u64 {
    duration.as_millis().min(i64::MAX as u128) as u64
}
