//! Holds a degradation until the board has been on time for a probation, which doubles with each relapse.

use std::time::Duration;

use cellswarm_types::{DegradationCause, Timestamp};

/// Spans the gaps of a fault that recurs every 10 s.
const MIN_PROBATION: Duration = Duration::from_secs(12);
const MAX_PROBATION: Duration = Duration::from_secs(384);
/// A degradation within this long after the end of the last one, plus its probation, is a relapse.
const RELAPSE_WINDOW: Duration = Duration::from_secs(120);

#[derive(Clone, Copy)]
struct Episode {
    cause: DegradationCause,
    started_at: Timestamp,
    late_at: Timestamp,
}

#[derive(Default)]
pub(super) struct Verdict {
    episode: Option<Episode>,
    probation: Duration,
    recovered_at: Option<Timestamp>,
}

impl Verdict {
    /// `late_cause` is the delay in which the board now exceeds its peers, if there is one.
    pub fn update_episode(&mut self, now: Timestamp, late_cause: Option<DegradationCause>) {
        match (&mut self.episode, late_cause) {
            (None, None) => {}
            (None, Some(cause)) => {
                let is_relapse = self
                    .recovered_at
                    .is_some_and(|time| now - time < RELAPSE_WINDOW + self.probation);
                self.probation =
                    if is_relapse { MAX_PROBATION.min(2 * self.probation) } else { MIN_PROBATION };
                self.episode = Some(Episode { cause, started_at: now, late_at: now });
            }
            (Some(episode), Some(cause)) => (episode.cause, episode.late_at) = (cause, now),
            (Some(episode), None) if now - episode.late_at >= self.probation => {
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
    fn probation_doubles_with_each_relapse_and_resets_after_a_healthy_period() {
        let (mut verdict, mut now) = (Verdict::default(), Timestamp(0));
        let mut measure_probation_seconds = |healthy_seconds| {
            now = now + Duration::from_secs(healthy_seconds);
            verdict.update_episode(now, Some(DegradationCause::SlowDisk));
            (1..).find(|_| {
                now = now + Duration::from_secs(1);
                verdict.update_episode(now, None);
                verdict.get_cause().is_none()
            })
        };
        let probations = [0, 10, 10, 10, 10, 10, 10, 600].map(&mut measure_probation_seconds);
        assert_eq!(probations, [12, 24, 48, 96, 192, 384, 384, 12].map(Some));
    }
}
