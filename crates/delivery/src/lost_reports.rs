//! Repeats the reports of lost commands if the process that has them in its memory has ended.

use cellswarm_types::SwarmTime;
use serde::{Deserialize, Serialize};

use crate::queue::Queue;
use crate::stream::format_gap_topic;
use crate::{DropCause, Environment};

/// Monitoring has collected a report after this time.
const RETENTION_MS: u64 = 3_600_000;

/// The gaps of one consumer that one process has reported. This format is stored.
#[derive(Clone, Copy, Debug, PartialEq, Serialize, Deserialize)]
pub(crate) struct GapReports {
    process_id: u64,
    count: u8,
    /// Of the last one.
    time: SwarmTime,
}

impl Queue {
    /// Counts a report, which commits together with the cursor that passes its command.
    pub(crate) fn record_gap_report(&mut self, environment: &impl Environment) {
        let (process_id, time) =
            (environment.get_process_id(), environment.read_clock().swarm_time);
        let previous = self.state.gap_reports.filter(|reports| {
            reports.process_id == process_id && time.saturating_sub(reports.time) < RETENTION_MS
        });
        let count = previous.map_or(1, |reports| reports.count.saturating_add(1));
        self.state.gap_reports = Some(GapReports { process_id, count, time });
    }

    /// Call it when the connection has become the owner of the consumer.
    pub(crate) fn repeat_lost_reports(&mut self, environment: &mut impl Environment) {
        let is_lost = |reports: &mut GapReports| !environment.is_process_alive(reports.process_id);
        let Some(reports) = self.state.gap_reports.take_if(is_lost) else { return };
        if environment.read_clock().swarm_time.saturating_sub(reports.time) < RETENTION_MS {
            let topic = format_gap_topic(&self.cell);
            for _ in 0..reports.count {
                environment.report_drop(&self.cell, &topic, None, DropCause::REPORT_LOST);
            }
        }
    }
}
