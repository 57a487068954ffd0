//! Gives the work of a batch a duration, so that a node's CPU can be its bottleneck.

use std::time::Duration;

/// The time that each kind of work takes. The default makes all work free.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq)]
pub struct CpuCosts {
    /// To send or to receive one.
    pub datagram: Duration,
    /// To read a client's request and write its response, also if it is refused.
    pub request: Duration,
    pub storage_command: Duration,
    pub handler_run: Duration,
}

/// The work of one batch.
#[derive(Clone, Copy, Default)]
pub(crate) struct WorkCounts {
    pub datagram_count: u32,
    pub request_count: u32,
    pub storage_command_count: u32,
    pub handler_run_count: u32,
}

impl CpuCosts {
    /// Estimates for a fifth of a server core, with a script handler.
    pub const BOARD: Self = Self {
        datagram: Duration::from_micros(200),
        request: Duration::from_micros(40),
        storage_command: Duration::from_micros(50),
        handler_run: Duration::from_micros(2000),
    };

    pub(crate) fn compute_duration(self, work: WorkCounts) -> Duration {
        self.datagram * work.datagram_count
            + self.request * work.request_count
            + self.storage_command * work.storage_command_count
            + self.handler_run * work.handler_run_count
    }
}
