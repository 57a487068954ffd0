//! Holds a degradation until the board has been on time for a hold-down time, which doubles with each recurrence.

use std::time::Duration;

use cellswarm_types::{DegradationCause, Timestamp};

/// Spans the gaps of a fault that recurs every 10 s.
const MIN_HOLD_DOWN: Duration = Duration::from_secs(12);
const MAX_HOLD_DOWN: Duration = Duration::from_secs(384);
/// A degradation within this long after the end of the last one, plus its hold-down time, is a recurrence.
const RECURRENCE_WINDOW: Duration = Duration::from_secs(120);

#[derive(Clone, Copy)]
struct Episode {
    cause: DegradationCause,
    started_at: Timestamp,
    late_at: Timestamp,
}

#[derive(Default)]
pub(super) struct Verdict {
    episode: Option<Episode>,
    hold_down: Duration,
    recovered_at: Option<Timestamp>,
}

impl Verdict {
    /// `late_cause` is the delay in which the board now exceeds its peers, if there is one.
    pub fn update_episode(&mut self, now: Timestamp, late_cause: Option<DegradationCause>) {
        match (&mut self.episode, late_cause) {
            (None, None) => {}
            (None, Some(cause)) => {
                let is_recurrence = self
                    .recovered_at
                    .is_some_and(|time| now - time < RECURRENCE_WINDOW + self.hold_down);
                self.hold_down = if is_recurrence {
                    MAX_HOLD_DOWN.min(2 * self.hold_down)
                } else {
                    MIN_HOLD_DOWN
                };
                self.episode = Some(Episode { cause, started_at: now, late_at: now });
            }
            (Some(episode), Some(cause)) => (episode.cause, episode.late_at) = (cause, now),
            (Some(episode), None) if now - episode.late_at >= self.hold_down => {
                (self.episode, self.recovered_at) = (None, Some(now));
            }
            (Some(_), None) => {}
        }
    }

    pub fn get_cause(&self) -> Option<DegradationCause> {
        self.episode.map(|episode| episode.cause)
    }

    /// Returns the time from the start of the degradation to the last time that the board was late.
    pub fn get_late_duration(&self) -> Duration {
        self.episode.map_or(Duration::ZERO, |episode| episode.late_at - episode.started_at)
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn hold_down_doubles_with_each_recurrence_and_resets_after_a_healthy_period() {
        let (mut verdict, mut now) = (Verdict::default(), Timestamp(0));
        let mut measure_hold_down_seconds = |healthy_seconds| {
            now = now + Duration::from_secs(healthy_seconds);
            verdict.update_episode(now, Some(DegradationCause::SlowDisk));
            (1..).find(|_| {
                now = now + Duration::from_secs(1);
                verdict.update_episode(now, None);
                verdict.get_cause().is_none()
            })
        };
        let hold_downs = [0, 10, 10, 10, 10, 10, 10, 600].map(&mut measure_hold_down_seconds);
        assert_eq!(hold_downs, [12, 24, 48, 96, 192, 384, 384, 12].map(Some));
    }
}
