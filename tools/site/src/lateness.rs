//! Attributes each message and its lateness to its cell's host and to its ingress.

use std::collections::BTreeMap;
use std::ops::AddAssign;
use std::sync::Arc;

use cellswarm_board::NetworkLayout;
use cellswarm_load::{Answer, AnswerObserver};
use parking_lot::Mutex;
use serde::{Deserialize, Serialize};

use crate::faults::{Timeline, build_placement, list_replica_boards};
use crate::scenario::{Load, Scenario};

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

/// The messages of the periods in which their load must be held.
#[derive(Clone, Default, Serialize, Deserialize)]
pub struct Lateness {
    /// By the running replica of the highest placement rank, which hosts the cell unless it has moved.
    pub by_host: BTreeMap<usize, Counts>,
    /// By the board to which the device was connected. It is empty on the direct path.
    pub by_ingress: BTreeMap<usize, Counts>,
}

impl Lateness {
    pub fn add_counts(&mut self, other: Self) {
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
    exempt_periods: Vec<std::ops::Range<f64>>,
    timeline: Arc<Timeline>,
    pub recording: Mutex<Recording>,
}

impl LatenessRecorder {
    pub fn new(
        scenario: &Scenario,
        load: &Load,
        layout: &NetworkLayout,
        timeline: Arc<Timeline>,
    ) -> anyhow::Result<Self> {
        let (cells, placement) = (load.get_local_cells(layout), build_placement(scenario));
        let list_boards =
            |number| Ok(list_replica_boards(&placement, &load.build_cell_name(number)?));
        Ok(Self {
            start_seconds: load.start_seconds,
            first_cell_number: cells.start,
            replica_boards: cells.map(list_boards).collect::<anyhow::Result<_>>()?,
            ingress_boards: layout.list_boards(layout.machine_index).collect(),
            exempt_periods: crate::verdicts::list_exempt_periods(scenario),
            timeline,
            recording: Mutex::default(),
        })
    }
}

impl AnswerObserver for LatenessRecorder {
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
        *recording.lateness.by_host.entry(host).or_default() += counts;
        if let Some(ingress) = ingress {
            *recording.lateness.by_ingress.entry(ingress).or_default() += counts;
        }
    }
}
