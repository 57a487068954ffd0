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
    pub(crate) unix_ms: Option<u64>,
    pub(crate) cron: Option<&'a str>,
    pub(crate) retries_always: bool,
}

impl<'a> Timer<'a> {
    /// Fires once, after `delay`.
    pub fn from_delay(delay: Duration) -> Self {
        Self {
            method: None,
            payload: Vec::new(),
            delay_ms: convert_to_ms(delay),
            period_ms: None,
            unix_ms: None,
            cron: None,
            retries_always: false,
        }
    }

    /// Fires after each `period`, which must be at least 100 ms, until it is cancelled.
    pub fn from_period(period: Duration) -> Self {
        Self::from_delay(period).with_period(period)
    }

    /// Fires once, when calendar time reaches `unix_ms`.
    pub fn from_unix_ms(unix_ms: u64) -> Self {
        let unix_ms = Some(convert_to_ms(Duration::from_millis(unix_ms)));
        Self { unix_ms, ..Self::from_delay(Duration::ZERO) }
    }

    /// Fires at each local time of the site that matches `expression`, such as `0 6 * * *`.
    pub fn from_cron(expression: &'a str) -> Self {
        Self { cron: Some(expression), ..Self::from_delay(Duration::ZERO) }
    }

    /// Declares that the timer is safe to run late and out of order, as the stop of a pump is. It
    /// is then retried until it succeeds, and never parked.
    pub fn with_retry_always(self) -> Self {
        Self { retries_always: true, ..self }
    }

    /// Repeats after the first firing. Panics for a calendar timer.
    pub fn with_period(self, period: Duration) -> Self {
        assert!(self.unix_ms.is_none() && self.cron.is_none(), "a calendar timer has no period");
        Self { period_ms: Some(convert_to_ms(period)), ..self }
    }

    pub fn with_method(self, method: &'a str) -> Self {
        Self { method: Some(method), ..self }
    }

    pub fn with_payload(self, payload: &(impl Encode + ?Sized)) -> Self {
        Self { payload: payload.encode().into_owned(), ..self }
    }
}

/// Saturates at `i64::MAX`, because the Wasm imports read a negative number as "none".
pub(crate) fn convert_to_ms(duration: Duration) -> u64 {
    duration.as_millis().min(i64::MAX as u128) as u64
}
