//! Events that cells publish for devices and dashboards.

use std::fmt;
use std::str::FromStr;

use bytes::Bytes;
use serde::{Deserialize, Serialize};

use crate::{
    CellError, ErrorCode, GENERATION_SHIFT, UnixTime, Version, get_generation, get_generation_start,
};

/// Orders the events of one cell. Its text form is `GENERATION-VERSION-INDEX`.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, PartialOrd, Ord, Serialize, Deserialize)]
pub struct FencingToken {
    /// The version that committed the event, including the generation.
    pub version: Version,
    pub index: u16,
}

impl fmt::Display for FencingToken {
    fn fmt(&self, formatter: &mut fmt::Formatter<'_>) -> fmt::Result {
        let generation = get_generation(self.version);
        let counter = self.version - get_generation_start(generation);
        write!(formatter, "{generation}-{counter}-{}", self.index)
    }
}

impl FromStr for FencingToken {
    type Err = CellError;

    fn from_str(text: &str) -> Result<Self, CellError> {
        let parse_token = || {
            let (generation, remainder) = text.split_once('-')?;
            let (counter, index) = remainder.split_once('-')?;
            let start = generation.parse::<u64>().ok()?.checked_mul(1 << GENERATION_SHIFT)?;
            let counter = counter.parse().ok().filter(|&counter| get_generation(counter) == 0)?;
            Some(Self { version: start + counter, index: index.parse().ok()? })
        };
        parse_token().ok_or_else(|| {
            ErrorCode::InvalidRequest.with_message(format!(
                "event ID \"{text:.80}\" must have the form GENERATION-VERSION-INDEX"
            ))
        })
    }
}

#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct Event {
    pub token: FencingToken,
    pub time: UnixTime,
    pub name: String,
    pub payload: Bytes,
}

#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub enum EventStream {
    /// The most recent events.
    Events,
    /// The last event of each name, however old: the current command of each device.
    LatestEvents,
    /// The most recent log lines, as events named `log`.
    Logs,
}

#[derive(Clone, Debug, Default, PartialEq, Eq, Serialize, Deserialize)]
pub struct EventPage {
    /// In token order.
    pub events: Vec<Event>,
    /// True if events after the requested token are no longer stored.
    pub has_gap: bool,
    /// The `after` of the next request.
    pub cursor: FencingToken,
}
