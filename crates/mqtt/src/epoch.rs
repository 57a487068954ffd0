//! Orders the connections of one client, and the calls that they make.
//!
//! # Invariant
//!
//! Every sequence of a connection, including those of its will, is below every sequence of a later
//! connection. All connections of a client are one sender, and each call raises that sender's low watermark
//! in its cell. So a cell that has run a call of one connection refuses all older connections.

use std::ops::Range;

use serde::{Deserialize, Serialize};

use crate::route_table::MAX_ROUTE_COUNT;

/// With [`COUNTER_BITS`], a sequence has room for 87 years.
const RESOLUTION_MS: u64 = 10;
const COUNTER_BITS: u32 = 26;

/// The age of the swarm when a connection began, raised above the epoch of the previous connection.
#[derive(
    Clone, Copy, Debug, Default, PartialEq, Eq, PartialOrd, Ord, Hash, Serialize, Deserialize,
)]
pub struct ConnectionEpoch(u64);

impl From<ConnectionEpoch> for u64 {
    fn from(epoch: ConnectionEpoch) -> Self {
        epoch.0
    }
}

impl ConnectionEpoch {
    pub fn from_swarm_age(age_ms: u64) -> Self {
        Self(age_ms / RESOLUTION_MS)
    }

    pub fn get_swarm_age(self) -> u64 {
        self.0 * RESOLUTION_MS
    }

    pub fn from_sequence(sequence: u64) -> Self {
        Self(sequence >> COUNTER_BITS)
    }

    pub fn get_successor(self) -> Self {
        Self(self.0 + 1)
    }

    pub fn get_publish_sequences(self) -> Range<u64> {
        self.0 << COUNTER_BITS..self.get_will_sequences().start
    }

    pub fn get_will_sequences(self) -> Range<u64> {
        let end = (self.0 + 1) << COUNTER_BITS;
        end - MAX_ROUTE_COUNT as u64..end
    }
}
