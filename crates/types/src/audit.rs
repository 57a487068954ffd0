//! The keys and limits of the audit log's cells, which the nodes write and the protocol bounds.

use serde::{Deserialize, Serialize};

use crate::SwarmTime;

pub const AUDIT_CELL_KIND: &str = "audit";
/// All nodes of a swarm must use the same value.
pub const AUDIT_CELL_COUNT: usize = 4;
pub const MAX_AUDIT_CELL_BYTES: usize = 512 << 10;
/// Its value is the key of the newest evicted entry, followed by that entry. It sorts first.
pub const EVICTION_KEY: &[u8] = &[0];

/// The inverted swarm time, so that a later entry has a lower key; a group; and a random number.
#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord, Serialize, Deserialize)]
pub struct AuditKey(pub [u8; 16]);

impl AuditKey {
    pub fn new(time: SwarmTime, group: u32, random_number: u32) -> Self {
        let number = u128::from(!time) << 64 | u128::from(group) << 32 | u128::from(random_number);
        Self(number.to_be_bytes())
    }

    pub fn from_bytes(bytes: &[u8]) -> Option<Self> {
        bytes.try_into().ok().map(Self)
    }

    pub fn get_time(self) -> SwarmTime {
        !((u128::from_be_bytes(self.0) >> 64) as u64)
    }

    /// The entries of one group compete with the other groups for a cell's space.
    pub fn get_group(self) -> u32 {
        (u128::from_be_bytes(self.0) >> 32) as u32
    }

    pub fn get_cell_index(self) -> usize {
        usize::from(self.0[15]) % AUDIT_CELL_COUNT
    }
}
