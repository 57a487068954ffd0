//! The recent boots of a replica, against which peers' observations reveal a rollback.

use cellswarm_types::LogPosition;
use serde::{Deserialize, Serialize};

/// The boot count in the high 32 bits and a random number in the low 32 bits. Of two
/// `(BootId, LogPosition)` pairs of one replica, the greater is therefore the later.
pub type BootId = u64;

const BOOT_COUNT_SHIFT: u32 = 32;
const MAX_EARLIER_BOOT_COUNT: usize = 64;

#[derive(Clone, Debug, Default, PartialEq, Eq, Serialize, Deserialize)]
pub struct BootHistory {
    current: BootId,
    /// Each boot's ID and last synced position, oldest first.
    earlier: Vec<(BootId, LogPosition)>,
}

impl BootHistory {
    pub fn get_boot_id(&self) -> BootId {
        self.current
    }

    /// Starts at 1, and rises with each open under one replica ID.
    pub fn get_boot_count(&self) -> u64 {
        self.current >> BOOT_COUNT_SHIFT
    }

    /// Ends the current boot at `position`, and starts the next.
    pub fn start_boot(&mut self, position: LogPosition, nonce: u32) {
        if self.earlier.len() == MAX_EARLIER_BOOT_COUNT {
            self.earlier.remove(0);
        }
        self.earlier.push((self.current, position));
        self.current = (self.get_boot_count() + 1) << BOOT_COUNT_SHIFT | u64::from(nonce);
    }

    /// Returns true if a peer's observation that this replica had synced `position` during
    /// `boot_id` proves that the disk lost synced records. `synced_position` is the current one.
    pub fn is_rolled_back(
        &self,
        boot_id: BootId,
        position: LogPosition,
        synced_position: LogPosition,
    ) -> bool {
        if boot_id == self.current {
            return position > synced_position;
        }
        let is_before = |id: BootId| boot_id >> BOOT_COUNT_SHIFT < id >> BOOT_COUNT_SHIFT;
        // A boot that precedes the history ended no later than the oldest boot in the history.
        let oldest = self.earlier.first().filter(|(id, _)| is_before(*id));
        let boot = oldest.or_else(|| self.earlier.iter().find(|(id, _)| *id == boot_id));
        boot.is_none_or(|(_, last_position)| position > *last_position)
    }
}
