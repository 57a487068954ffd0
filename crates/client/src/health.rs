//! Tracks whether one node responds. It affects only the choice of node, never a result.

use std::time::Duration;

use cellswarm_types::ErrorCode;
use parking_lot::Mutex;
use tokio::time::Instant;

/// Above TCP's retransmission timeout, so a single lost packet does not cause a new connection.
const MIN_PROBE_INTERVAL: Duration = Duration::from_secs(1);
const MAX_PROBE_INTERVAL: Duration = Duration::from_secs(4);
/// An overloaded node queues the calls that it accepts for about this long, which is no silence.
const OVERLOAD_QUEUE_DELAY: Duration = Duration::from_millis(600);
/// A node that only refuses for this long may be cut off from its peers.
const MAX_SUCCESS_INTERVAL: Duration = Duration::from_secs(1);

pub(crate) struct Health {
    state: Mutex<State>,
    last_success_time: Mutex<Option<Instant>>,
}

#[derive(Clone, Copy)]
enum State {
    Responsive { silence_start_time: Instant },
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
        Self {
            state: State::new_unresponsive(Duration::ZERO).into(),
            last_success_time: Mutex::default(),
        }
    }

    /// Returns `None` if the node is unresponsive.
    pub fn get_silence_start_time(&self) -> Option<Instant> {
        match *self.state.lock() {
            State::Responsive { silence_start_time } => Some(silence_start_time),
            State::Unresponsive { .. } => None,
        }
    }

    /// True if the node has refused a request within [`OVERLOAD_QUEUE_DELAY`], and serves others.
    pub fn is_overloaded(&self) -> bool {
        self.get_silence_start_time().is_some_and(|time| time > Instant::now())
            && self.has_recent_success()
    }

    pub fn has_recent_success(&self) -> bool {
        self.last_success_time.lock().is_some_and(|time| time.elapsed() < MAX_SUCCESS_INTERVAL)
    }

    pub fn record_success(&self, now: Instant) {
        *self.last_success_time.lock() = Some(now);
        self.mark_responsive_until(now);
    }

    pub fn mark_responsive(&self) {
        self.mark_responsive_until(Instant::now());
    }

    fn mark_responsive_until(&self, time: Instant) {
        match &mut *self.state.lock() {
            State::Responsive { silence_start_time } => {
                *silence_start_time = time.max(*silence_start_time)
            }
            state => *state = State::Responsive { silence_start_time: time },
        }
    }

    /// Ignores `unavailable`, which is all that a node answers when it is cut off from its peers.
    pub fn record_response(&self, error_code: Option<ErrorCode>) {
        match error_code {
            Some(ErrorCode::Unavailable) => {}
            Some(ErrorCode::Overloaded) => {
                self.mark_responsive_until(Instant::now() + OVERLOAD_QUEUE_DELAY)
            }
            _ => self.mark_responsive(),
        }
    }

    pub fn mark_unresponsive(&self) {
        let mut state = self.state.lock();
        if let State::Responsive { .. } = *state {
            *state = State::new_unresponsive(MIN_PROBE_INTERVAL);
        }
    }

    /// Returns true if a probe is due, and schedules the next one.
    pub fn try_start_probe(&self) -> bool {
        let State::Unresponsive { next_probe_time, probe_interval } = &mut *self.state.lock()
        else {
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
