//! The interface between the generator and the system under test.

/// One thread's connection to the system under test. Each method must end within a timeout.
pub trait Target: 'static {
    /// One increment with its identity.
    type Write;

    /// Creates the cell if it does not exist, and returns its counter. It must be idempotent.
    fn create_cell(&self, cell_number: u64) -> impl Future<Output = Result<u64, Failure>>;

    fn read_counter(&self, cell_number: u64) -> impl Future<Output = Result<u64, Failure>>;

    /// Replaces `create_cell` for a cell that exists.
    fn open_cell(&self, cell_number: u64) -> impl Future<Output = Result<u64, Failure>> {
        self.read_counter(cell_number)
    }

    /// Follows the last `create_cell` or `open_cell`.
    fn finish_setup(&self) {}

    /// Closes the connections, which the next request opens again.
    fn close_connections(&self) {}

    /// Returns the index of the address through which the sender's next write goes, if it is known.
    fn get_ingress_index(&self, _cell_number: u64, _sender_index: usize) -> Option<usize> {
        None
    }

    fn prepare_write(
        &self,
        cell_number: u64,
        sender_index: usize,
    ) -> impl Future<Output = Result<Self::Write, Failure>>;

    /// Returns the counter after `write`, or `None` if it took effect but its reply is lost.
    /// Sending one `write` several times must take effect at most once.
    fn send_write(
        &self,
        write: &mut Self::Write,
    ) -> impl Future<Output = Result<Option<u64>, Failure>>;

    /// If false, a successful `send_write` leaves the outcome unknown until the final read.
    fn acknowledges_writes(&self) -> bool {
        true
    }

    /// Returns cumulative counters, such as retries. The report has their change in each phase.
    fn list_statistics(&self) -> Vec<(&'static str, u64)> {
        Vec::new()
    }

    /// Waits, within a timeout, for effects that follow the answers of a phase.
    fn wait_for_effects(&self) -> impl Future<Output = ()> {
        async {}
    }

    /// Describes a wrong answer that the counters cannot show.
    fn find_violation(&self) -> Option<String> {
        None
    }
}

#[derive(Clone, Debug, thiserror::Error)]
#[error("{message}")]
pub struct Failure {
    /// The category under which the report counts the failure.
    pub code: &'static str,
    pub message: String,
    /// True if repeating the request may succeed.
    pub is_transient: bool,
    /// False only if no attempt of the write, in this or an earlier send, can take effect.
    pub is_outcome_unknown: bool,
}
