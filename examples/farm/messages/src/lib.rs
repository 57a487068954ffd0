//! The payloads that the farm's cell types share.

use cellswarm_sdk::{Result, ensure};
use serde::{Deserialize, Serialize};

/// A pump refuses longer doses.
pub const MAX_DOSE_MS: u64 = 600_000;

/// A measured quantity and its possible values. A value outside them means that the probe has failed.
pub struct Quantity {
    pub name: &'static str,
    min: f64,
    max: f64,
}

pub const PH: Quantity = Quantity { name: "ph", min: 0.0, max: 14.0 };
/// Excludes 85 and -127, which a failed DS18B20 probe reports.
pub const TEMPERATURE: Quantity = Quantity { name: "temperature", min: -40.0, max: 80.0 };
pub const MOISTURE: Quantity = Quantity { name: "moisture", min: 0.0, max: 100.0 };

impl Quantity {
    /// Returns `value`, or fails if it is impossible.
    pub fn check_value(&self, value: f64) -> Result<f64> {
        let Self { name, min, max } = *self;
        ensure!((min..=max).contains(&value), "{name} {value} is outside the range {min} to {max}");
        Ok(value)
    }
}

/// A sensor reading: a bare number such as `21.5`, or `{"value": 21.5}`.
#[derive(Deserialize)]
#[serde(untagged, expecting = "expected a number, or an object with the number `value`")]
pub enum Reading {
    Bare(f64),
    Object { value: f64 },
}

impl Reading {
    pub fn value(&self) -> f64 {
        let (Self::Bare(value) | Self::Object { value }) = self;
        *value
    }
}

/// A request to run a pump once.
#[derive(Serialize, Deserialize)]
pub struct Dose {
    pub dose_id: u64,
    pub duration_ms: u64,
    /// The cell whose `finish_dose` method receives `dose_id` when the pump has stopped.
    pub controller: Option<String>,
}
