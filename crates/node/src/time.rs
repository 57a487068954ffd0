//! The part of a node's interface that inspects and sets the clocks.

use std::time::Instant;

use cellswarm_runtime::{ClockStatus, TimeSettings};
use cellswarm_types::{CellError, ReplicaId, UnixTime};

use crate::NodeHandle;

impl NodeHandle {
    pub async fn get_clock_status(&self) -> Result<ClockStatus, CellError> {
        self.run_job(|event_loop| event_loop.runtime.get_clock_status()).await
    }

    /// Applies to this node only. Ignores `settings` unless their revision is new.
    pub fn set_time_settings(&self, settings: TimeSettings) {
        self.queue_job(|event_loop| event_loop.runtime.set_time_settings(settings));
    }

    /// States that the swarm's calendar time was `time` at `instant`, unless `epoch` is outdated.
    pub async fn set_calendar_time(
        &self,
        epoch: u64,
        time: UnixTime,
        instant: Instant,
    ) -> Result<(), CellError> {
        self.run_job(move |event_loop| {
            event_loop
                .runtime
                .set_calendar_time(epoch, time + instant.elapsed().as_millis() as u64);
        })
        .await
    }

    /// Exchanges the state of the clocks with `peer`, unless a message is lost.
    pub fn start_clock_exchange(&self, peer: ReplicaId) {
        self.queue_job(move |event_loop| event_loop.runtime.start_clock_exchange(peer));
    }
}
