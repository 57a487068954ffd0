//! Tracks whether one node responds. It affects only the choice of node, never a result.

use std::time::Duration;

use cellswarm_types::ErrorCode;
use parking_lot::Mutex;
use tokio::time::Instant;

/// Above TCP's retransmission timeout, so a single lost packet does not cause a new connection.
pub(crate) const MIN_PROBE_INTERVAL: Duration = Duration::from_secs(1);
pub(crate) const MAX_PROBE_INTERVAL: Duration = Duration::from_secs(4);

pub(crate) struct Health(Mutex<State>);

#[derive(Clone, Copy)]
enum State {
    Responsive { last_response_time: Instant },
    Unresponsive { next_probe_time: Instant, probe_interval: Duration },
}

impl State {
    fn new_unresponsive(probe_delay: Duration) -> Self {
        let next_probe_time = Instant::now() + probe_delay;
        Self::Unresponsive { next_probe_time, probe_interval: MIN_PROBE_INTERVAL }
    }
}

impl Health {
    /// Returns the health of a node that is not used until a probe succeeds.
    pub fn new_unverified() -> Self {
        Self(State::new_unresponsive(Duration::ZERO).into())
    }

    /// Returns `None` if the node is unresponsive.
    pub fn get_last_response_time(&self) -> Option<Instant> {
        match *self.0.lock() {
            State::Responsive { last_response_time } => Some(last_response_time),
            State::Unresponsive { .. } => None,
        }
    }

    pub fn mark_responsive(&self) {
        *self.0.lock() = State::Responsive { last_response_time: Instant::now() };
    }

    /// Ignores `unavailable`, which is all that a node answers when it is cut off from its peers.
    pub fn record_response(&self, error_code: Option<ErrorCode>) {
        if error_code != Some(ErrorCode::Unavailable) {
            self.mark_responsive();
        }
    }

    pub fn mark_unresponsive(&self) {
        let mut state = self.0.lock();
        if let State::Responsive { .. } = *state {
            *state = State::new_unresponsive(MIN_PROBE_INTERVAL);
        }
    }

    /// Returns true if a probe is due, and schedules the next one.
    pub fn try_start_probe(&self) -> bool {
        let State::Unresponsive { next_probe_time, probe_interval } = &mut *self.0.lock() else {
            return false;
        };
        let now = Instant::now();
        let is_due = now >= *next_probe_time;
        if is_due {
            *next_probe_time = now + *probe_interval;
            *probe_interval = MAX_PROBE_INTERVAL.min(*probe_interval * 2);
        }
        is_due
    }
}
