//! The fields of a packed replica that change in place.

use cellswarm_types::{CellId, Timestamp, ValueStatus, Version};

const US_PER_SECOND: u64 = 1_000_000;
const STATUSES: [ValueStatus; 7] = [
    ValueStatus::Idle,
    ValueStatus::PendingWork,
    ValueStatus::IdleWithErrors,
    ValueStatus::Unexamined,
    ValueStatus::Deleted,
    ValueStatus::Dormant,
    ValueStatus::DeferrableTimers,
];

#[derive(Clone, Copy, PartialEq, Eq)]
pub(super) enum SlotRole {
    Dormant,
    Follower,
    RestoredFollower,
    Host,
}

#[derive(Clone, Copy, PartialEq, Eq)]
pub(super) enum TargetState {
    Reached,
    Missed,
    /// Missed, and the replica has not been awake since the placement changed.
    Changed,
}

/// From the lowest bit: the role (2 bits), the target state (2 bits), and an index into [`STATUSES`].
#[derive(Clone, Copy)]
pub(super) struct Flags(u8);

impl Flags {
    /// Returns `None` for a seal.
    pub fn new(role: SlotRole, target_state: TargetState, status: &ValueStatus) -> Option<Self> {
        let status_index = STATUSES.iter().position(|other| other == status)? as u8;
        Some(Self(role as u8 | (target_state as u8) << 2 | status_index << 4))
    }

    pub fn get_role(self) -> SlotRole {
        use SlotRole::*;
        [Dormant, Follower, RestoredFollower, Host][usize::from(self.0 & 3)]
    }

    pub fn get_target_state(self) -> TargetState {
        use TargetState::*;
        [Reached, Missed, Changed][usize::from(self.0 >> 2 & 3)]
    }

    pub fn set_target_state(&mut self, target_state: TargetState) {
        self.0 = self.0 & !(3 << 2) | (target_state as u8) << 2;
    }

    pub fn get_status(self) -> ValueStatus {
        STATUSES[usize::from(self.0 >> 4)].clone()
    }
}

/// A time rounded down to seconds, or none.
#[derive(Clone, Copy, PartialEq, Eq)]
pub(super) struct CoarseTime(u32);

impl CoarseTime {
    pub fn new(time: Option<Timestamp>) -> Self {
        Self(time.map_or(0, |time| (time.0 / US_PER_SECOND) as u32 + 1))
    }

    pub fn to_timestamp(self) -> Option<Timestamp> {
        self.0.checked_sub(1).map(|time_s| Timestamp(u64::from(time_s) * US_PER_SECOND))
    }
}

#[derive(Clone, Copy)]
#[repr(Rust, packed(2))]
pub(super) struct Slot {
    pub cell: CellId,
    pub version: Version,
    /// Of the replica's other fields, in the bytes of its bucket.
    pub offset: u32,
    /// The time that the role has.
    pub time: CoarseTime,
    pub flags: Flags,
    /// The versions that a follower has accepted in the second of `time`.
    pub version_count: u8,
}
