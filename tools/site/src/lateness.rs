//! Attributes each message and its lateness to its cell's host and to its ingress.

use std::collections::BTreeMap;
use std::ops::{AddAssign, Range};
use std::sync::Arc;
use std::sync::atomic::{AtomicBool, Ordering::Relaxed};

use cellswarm_board::NetworkLayout;
use cellswarm_load::{Answer, AnswerObserver};
use parking_lot::Mutex;
use serde::{Deserialize, Serialize};

use crate::degradation::{DegradedBoard, resolve_degradations};
use crate::faults::Timeline;
use crate::placement::BoardPlacement;
use crate::results::INTERVAL_SECONDS;
use crate::scenario::{Load, Scenario};
use crate::verdicts::{FAILOVER_LIMIT_SECONDS, LATENCY_LIMIT_SECONDS, list_exempt_periods};

/// The length of the windows in which a load must be held.
pub const WINDOW_SECONDS: f64 = 30.0;

#[derive(Clone, Copy, Debug, Default, PartialEq, Serialize, Deserialize)]
pub struct Counts {
    pub message_count: u64,
    pub late_count: u64,
}

impl Counts {
    /// Returns NaN, which fails every limit, if there was no message.
    pub fn get_late_percent(&self) -> f64 {
        100.0 * self.late_count as f64 / self.message_count as f64
    }
}

impl AddAssign for Counts {
    fn add_assign(&mut self, other: Self) {
        self.message_count += other.message_count;
        self.late_count += other.late_count;
    }
}

/// The messages that one degraded board had a part in.
#[derive(Clone, Copy, Default, Serialize, Deserialize)]
pub struct DegradedCounts {
    /// To its cells, during the exempt onset.
    pub onset: Counts,
    /// To its cells, afterwards.
    pub hosted: Counts,
    /// From its devices. They are exempt, and not part of the other fields.
    pub devices: Counts,
}

impl AddAssign for DegradedCounts {
    fn add_assign(&mut self, other: Self) {
        self.onset += other.onset;
        self.hosted += other.hosted;
        self.devices += other.devices;
    }
}

/// The messages of the periods in which their load must be held.
#[derive(Clone, Default, Serialize, Deserialize)]
pub struct Lateness {
    /// By the running replica of the highest placement rank, which hosts the cell unless it has moved.
    pub by_host: BTreeMap<usize, Counts>,
    /// By the board to which the device was connected. It is empty on the direct path.
    pub by_ingress: BTreeMap<usize, Counts>,
    /// By the index in the schedule of degradations.
    pub by_degradation: BTreeMap<usize, DegradedCounts>,
}

impl Lateness {
    pub fn add_counts(&mut self, other: Self) {
        for (index, counts) in other.by_degradation {
            *self.by_degradation.entry(index).or_default() += counts;
        }
        for (boards, other_boards) in
            [(&mut self.by_host, other.by_host), (&mut self.by_ingress, other.by_ingress)]
        {
            for (board, counts) in other_boards {
                *boards.entry(board).or_default() += counts;
            }
        }
    }
}

#[derive(Default)]
pub struct Recording {
    pub lateness: Lateness,
    /// The messages that a degradation exempts, by the index of their interval.
    pub exempt_counts: BTreeMap<usize, Counts>,
    /// Of the answers since the last progress message.
    pub recent_counts: Counts,
}

/// Observes one load on this machine.
pub struct LatenessRecorder {
    start_seconds: f64,
    first_cell_number: u64,
    /// By cell number, from `first_cell_number`.
    replica_boards: Vec<Vec<usize>>,
    /// By the index of a device's address.
    ingress_boards: Vec<usize>,
    exempt_periods: Vec<Range<f64>>,
    /// By board: the index and the period of each of its degradations.
    degradations: Vec<Vec<(usize, Range<f64>)>>,
    timeline: Arc<Timeline>,
    pub recording: Mutex<Recording>,
    /// Ends the load early.
    pub is_stopped: AtomicBool,
}

impl LatenessRecorder {
    pub fn new(
        scenario: &Scenario,
        load: &Load,
        layout: &NetworkLayout,
        timeline: Arc<Timeline>,
    ) -> anyhow::Result<Self> {
        let (cells, placement) = (load.get_local_cells(layout), BoardPlacement::new(scenario)?);
        let boards = load.list_ingress_boards(layout);
        let list_boards =
            |number| Ok(placement.list_replica_boards(&load.build_cell_name(number, &boards)?));
        let mut degradations = vec![Vec::new(); scenario.count_final_boards()];
        for (index, DegradedBoard { board, period, .. }) in
            resolve_degradations(scenario)?.into_iter().enumerate()
        {
            degradations[board].push((index, period));
        }
        Ok(Self {
            start_seconds: load.start_seconds,
            first_cell_number: cells.start,
            replica_boards: cells.map(list_boards).collect::<anyhow::Result<_>>()?,
            ingress_boards: load.list_ingress_boards(layout),
            degradations,
            exempt_periods: list_exempt_periods(scenario),
            timeline,
            recording: Mutex::default(),
            is_stopped: AtomicBool::new(false),
        })
    }

    /// A degradation includes the messages whose latency limit has not passed when it starts.
    fn find_degradation(&self, board: usize, seconds: f64) -> Option<&(usize, Range<f64>)> {
        let mut degradations = self.degradations[board].iter();
        degradations.find(|(_, period)| {
            (period.start - LATENCY_LIMIT_SECONDS..period.end).contains(&seconds)
        })
    }
}

impl AnswerObserver for LatenessRecorder {
    fn is_stopped(&self) -> bool {
        self.is_stopped.load(Relaxed)
    }

    fn record_answer(&self, answer: &Answer) {
        let seconds = self.start_seconds + answer.scheduled_offset.as_secs_f64();
        let counts = Counts { message_count: 1, late_count: answer.is_late.into() };
        let replicas = &self.replica_boards[(answer.cell_number - self.first_cell_number) as usize];
        let down_boards = self.timeline.get_down_boards(seconds);
        let host =
            *replicas.iter().find(|board| !down_boards.contains(board)).unwrap_or(&replicas[0]);
        let ingress = answer.ingress_index.map(|index| self.ingress_boards[index]);
        let recording = &mut *self.recording.lock();
        recording.recent_counts += counts;
        if self.exempt_periods.iter().any(|period| period.contains(&seconds)) {
            return;
        }
        let by_degradation = &mut recording.lateness.by_degradation;
        let mut is_exempt = false;
        if let Some((index, _)) = ingress.and_then(|board| self.find_degradation(board, seconds)) {
            by_degradation.entry(*index).or_default().devices += counts;
            is_exempt = true;
        } else if let Some((index, period)) = self.find_degradation(host, seconds) {
            let DegradedCounts { onset, hosted, .. } = by_degradation.entry(*index).or_default();
            is_exempt = seconds < period.start + FAILOVER_LIMIT_SECONDS;
            *if is_exempt { onset } else { hosted } += counts;
        }
        if is_exempt {
            let index = (answer.scheduled_offset.as_secs_f64() / INTERVAL_SECONDS) as usize;
            *recording.exempt_counts.entry(index).or_default() += counts;
            return;
        }
        *recording.lateness.by_host.entry(host).or_default() += counts;
        if let Some(ingress) = ingress {
            *recording.lateness.by_ingress.entry(ingress).or_default() += counts;
        }
    }
}

#[cfg(test)]
mod tests {
    use std::time::Duration;

    use super::*;

    #[test]
    fn exempts_a_degraded_boards_devices_and_for_five_seconds_its_cells() {
        let lines = [
            "loads = [{ devices_per_board = 1 }]",
            "degradations = [{ start_seconds = 10, end_seconds = 40, boards.replicas = [0], kind.sync_ms = 900 }]",
        ];
        let scenario = Scenario::load(&[] as &[&str], &lines.map(str::to_owned)).unwrap();
        let host = resolve_degradations(&scenario).unwrap()[0].board;
        let other_board = (host + 1) % scenario.board_count;
        let layout = NetworkLayout::new_local(scenario.board_count);
        let recorder = LatenessRecorder::new(
            &scenario,
            &scenario.loads[0],
            &layout,
            Timeline::new(&[]).into(),
        )
        .unwrap();
        for (seconds, ingress, expected_count) in [
            (9.7, other_board, 0),
            (9.8, other_board, 1),
            (14.9, other_board, 1),
            (15.0, other_board, 0),
            (39.9, host, 1),
            (40.0, host, 0),
        ] {
            let scheduled_offset = Duration::from_secs_f64(seconds);
            recorder.record_answer(&Answer {
                cell_number: 0,
                ingress_index: Some(ingress),
                scheduled_offset,
                is_late: true,
            });
            let exempt_counts = std::mem::take(&mut recorder.recording.lock().exempt_counts);
            assert_eq!(exempt_counts.len(), expected_count, "at {seconds} s");
        }
    }
}
