//! The degradations of a board's CPU and disk. Those of its link are in [`crate::LinkFault`].

use std::ops::Range;
use std::time::Duration;

use cellswarm_types::Timestamp;

use crate::random::Random;

/// An interruption of `duration` at the start of each `period`.
#[derive(Clone, Copy, Debug)]
pub struct Interruptions {
    pub duration: Duration,
    pub period: Duration,
}

/// The default is a healthy board.
#[derive(Clone, Debug, Default)]
pub struct BoardFault {
    /// Multiplies the duration of all work. As under a lower quota, its CPU time stays the same.
    pub cpu_slowdown: Option<f32>,
    pub pauses: Option<Interruptions>,
    /// Each sync draws its own addition.
    pub sync_delay: Range<Duration>,
    pub disk_stalls: Option<Interruptions>,
}

/// Returns `time`, or the end of the interruption in which it lies.
fn skip_interruption(time: Timestamp, interruptions: Option<Interruptions>) -> Timestamp {
    interruptions.map_or(time, |Interruptions { duration, period }| {
        time + duration.saturating_sub(Duration::from_micros(time.0 % period.as_micros() as u64))
    })
}

impl BoardFault {
    pub(crate) fn scale_cpu_time(&self, cpu_time: Duration) -> Duration {
        self.cpu_slowdown.map_or(cpu_time, |factor| cpu_time.mul_f32(factor))
    }

    pub(crate) fn skip_pause(&self, time: Timestamp) -> Timestamp {
        skip_interruption(time, self.pauses)
    }

    /// Returns the end of a sync that a healthy disk would end at `time`.
    pub(crate) fn delay_sync(&self, mut time: Timestamp, random: &mut Random) -> Timestamp {
        let Range { start, end } = self.sync_delay;
        if start < end {
            time = time + start + random.draw_duration(end - start);
        }
        skip_interruption(time, self.disk_stalls)
    }
}
