//! The payloads that the farm's cell types share.

use serde::{Deserialize, Serialize};

/// A pump refuses longer doses.
pub const MAX_DOSE_MS: u64 = 600_000;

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
