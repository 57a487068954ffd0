//! Orders the cells that wait for the memory of withheld replies.
//!
//! # Invariant
//!
//! The cell that has waited longest reserves what it needs, and only short replies may use that.
//! Otherwise cells with shorter replies would take each byte that becomes free.

use std::time::Duration;

use cellswarm_types::{CellId, Timestamp, fits_share};

const MAX_SHORT_REPLY_BYTES: usize = 4 << 10;
/// A reservation ends unless its cell repeats the attempt within this time. The cell may have
/// lost its requests or its host.
const RESERVATION_TIMEOUT: Duration = Duration::from_millis(200);

/// A cell's attempt to run a request.
#[derive(Clone, Copy)]
pub(crate) struct ReplyDemand {
    pub cell: CellId,
    /// The time of the first attempt for this request.
    pub waiting_since: Timestamp,
    /// The length of the cell's withheld replies.
    pub held_bytes: usize,
    /// The expected length of the next reply.
    pub next_bytes: usize,
}

#[derive(Default)]
pub(crate) struct ReplyMemory {
    /// With the time of its last attempt.
    reservation: Option<(ReplyDemand, Timestamp)>,
}

impl ReplyMemory {
    /// True if `demand` may use `free_bytes`. Otherwise its cell must repeat the attempt soon.
    pub fn try_admit_reply(
        &mut self,
        now: Timestamp,
        demand: ReplyDemand,
        free_bytes: usize,
    ) -> bool {
        self.reservation.take_if(|(other, time)| {
            other.cell == demand.cell || now - *time > RESERVATION_TIMEOUT
        });
        let earlier =
            self.reservation.filter(|(other, _)| other.waiting_since <= demand.waiting_since);
        let reserved_bytes = earlier
            .filter(|_| demand.next_bytes > MAX_SHORT_REPLY_BYTES)
            .map_or(0, |(other, _)| other.held_bytes + 2 * other.next_bytes);
        let is_admitted = fits_share(
            demand.held_bytes + demand.next_bytes,
            demand.next_bytes,
            free_bytes.saturating_sub(reserved_bytes),
        );
        if !is_admitted && earlier.is_none() {
            self.reservation = Some((demand, now));
        }
        is_admitted
    }
}
