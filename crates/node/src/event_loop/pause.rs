//! Lets a busy node sleep briefly when it runs out of work, so that more inputs share its next
//! wake-up and more messages share each packet. See journal/event-loop.md.
//!
//! The whole thread sleeps, because a task that waits on a timer would still be woken by the kernel
//! for each datagram.

use std::cell::Cell;
use std::time::{Duration, Instant};

use cellswarm_runtime::CommitSample;
use cellswarm_types::Timestamp;

use crate::socket::DatagramPort;

/// In this time, a saturated 10 Mbit/s link sends one full packet to each of four peers.
const SATURATED_LINK_PAUSE: Duration = Duration::from_millis(5);
const MAX_COMMIT_PAUSE: Duration = Duration::from_millis(3);
/// A shorter pause costs more than it saves. So a node with an SSD and a free link never pauses.
const MIN_COMMIT_PAUSE: Duration = Duration::from_millis(1);
/// Keeps the added latency small against the commit that each write waits for anyway.
const PAUSES_PER_COMMIT: u32 = 8;
const MIN_RECORDS_PER_PAUSE: u32 = 2;

thread_local! {
    static PAUSE_END: Cell<Option<Instant>> = const { Cell::new(None) };
}

/// Sleeps until the end of the pause that this thread's event loop has scheduled, if any. Pass it
/// to [`tokio::runtime::Builder::on_thread_park`], which calls it only when no task can run.
pub fn wait_for_pause_end() {
    if let Some(end) = PAUSE_END.take() {
        std::thread::sleep(end.saturating_duration_since(Instant::now()));
    }
}

/// Schedules a pause from `start_time`, unless an earlier iteration of this wake-up has done so.
pub(super) fn schedule_pause(
    start_time: Instant,
    now: Timestamp,
    port: &DatagramPort,
    last_commit: Option<CommitSample>,
) {
    let pause = if port.has_unsent_datagrams() {
        // A pause would leave a fast link idle.
        None
    } else if port.was_recently_saturated(now) {
        Some(SATURATED_LINK_PAUSE)
    } else {
        last_commit.and_then(compute_pause)
    };
    PAUSE_END.set(pause.map(|pause| PAUSE_END.get().unwrap_or(start_time + pause)));
}

fn compute_pause(CommitSample { duration, record_count }: CommitSample) -> Option<Duration> {
    let pause = MAX_COMMIT_PAUSE.min(duration / PAUSES_PER_COMMIT);
    (pause >= MIN_COMMIT_PAUSE && pause * record_count >= duration * MIN_RECORDS_PER_PAUSE)
        .then_some(pause)
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn pauses_only_with_slow_commits_of_many_records() {
        let compute_pause_ms = |duration_ms, record_count| {
            let sample =
                CommitSample { duration: Duration::from_millis(duration_ms), record_count };
            compute_pause(sample).map(|pause| pause.as_millis())
        };
        assert_eq!([compute_pause_ms(16, 40), compute_pause_ms(40, 80)], [Some(2), Some(3)]);
        assert_eq!([compute_pause_ms(2, 1000), compute_pause_ms(80, 13)], [None; 2]);
    }
}
