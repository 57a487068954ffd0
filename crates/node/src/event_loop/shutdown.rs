//! The graceful shutdown: hand the hosted cells over, write the state files, announce the exit.

use std::time::{Duration, Instant};

use cellswarm_membership::{Member, Mode};

use super::EventLoop;

const CHECK_INTERVAL: Duration = Duration::from_millis(20);
/// Cells that are still hosted after this long fail over as after a crash.
const HANDOVER_TIMEOUT: Duration = Duration::from_secs(3);
/// Time for peers to learn the new mode, and for this node's own requests to complete.
const MIN_DRAIN_DURATION: Duration = Duration::from_millis(200);

pub(super) struct Shutdown {
    start_time: Instant,
    pub next_check_time: Instant,
    is_complete: bool,
}

impl Shutdown {
    pub fn is_complete(&self) -> bool {
        self.is_complete
    }
}

impl EventLoop {
    pub fn start_shutdown(&mut self) {
        let now = Instant::now();
        self.shutdown.get_or_insert(Shutdown {
            start_time: now,
            next_check_time: now,
            is_complete: false,
        });
        let membership = self.runtime.get_membership_mut();
        if matches!(membership.get_local_member().mode, Mode::Active | Mode::Degraded { .. }) {
            membership.set_mode(Mode::Draining);
        }
        self.runtime.flush_files();
    }

    pub(super) fn advance_shutdown(&mut self, now: Instant) {
        let is_due = |shutdown: &&mut Shutdown| now >= shutdown.next_check_time;
        let Some(shutdown) = self.shutdown.as_mut().filter(is_due) else { return };
        shutdown.next_check_time = now + CHECK_INTERVAL;
        let can_host = |member: &Member| member.is_alive() && member.mode == Mode::Active;
        let is_handing_over = self.runtime.get_statistics().protocol.hosted_cell_count > 0
            && self.runtime.get_membership().list_members().any(can_host);
        let is_busy = is_handing_over || self.runtime.is_writing_files();
        if now - shutdown.start_time >= if is_busy { HANDOVER_TIMEOUT } else { MIN_DRAIN_DURATION }
        {
            self.runtime.get_membership_mut().announce_leave();
            shutdown.is_complete = true;
        }
    }
}
