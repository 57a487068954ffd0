//! The order in which a worker executes its runs.
//!
//! Each cell type has one flow for committed work and one for calls, and the flows take turns. So a
//! timer waits for at most one run of each other flow, however many cells are busy. Within a flow,
//! cells share the worker's time by start-time fair queueing, so a quiet cell precedes busy ones.
//! Runs that are expected to be slow have their own flows.

use std::collections::{BTreeMap, VecDeque};
use std::time::Duration;

use cellswarm_types::CellId;
use rustc_hash::FxHashMap;

use crate::run::Run;

/// The limit on the cells of a flow whose use is remembered while they have no run in the queue.
const MAX_TRACKED_CELLS: usize = 1024;

struct Flow {
    type_name: String,
    is_committed_work: bool,
    is_expected_slow: bool,
    /// By virtual start time, and then by arrival.
    runs: BTreeMap<(Duration, u64), Run>,
    /// The virtual start time of a new cell. It never decreases.
    virtual_time: Duration,
    /// The virtual time at which each recently served cell may start again.
    finish_times: FxHashMap<CellId, Duration>,
}

impl Flow {
    fn matches_run(&self, run: &Run) -> bool {
        self.is_committed_work == run.invocation.is_committed_work
            && self.is_expected_slow == run.is_expected_slow
            && self.type_name == run.invocation.cell.type_name()
    }
}

/// Calling order: each `pop_run` that returns a run is followed by one `finish_run`.
#[derive(Default)]
pub(crate) struct RunQueue {
    /// The first flow owns the run that is executing. Only that flow can be empty.
    flows: VecDeque<Flow>,
    arrival_count: u64,
}

impl RunQueue {
    pub fn push_run(&mut self, run: Run) {
        let invocation = &run.invocation;
        let index = self.flows.iter().position(|flow| flow.matches_run(&run));
        let index = index.unwrap_or_else(|| {
            self.flows.push_back(Flow {
                type_name: invocation.cell.type_name().to_owned(),
                is_committed_work: invocation.is_committed_work,
                is_expected_slow: run.is_expected_slow,
                runs: BTreeMap::new(),
                virtual_time: Duration::ZERO,
                finish_times: FxHashMap::default(),
            });
            self.flows.len() - 1
        });
        let flow = &mut self.flows[index];
        let finish_time = flow.finish_times.remove(&invocation.cell.id()).unwrap_or_default();
        self.arrival_count += 1;
        flow.runs.insert((finish_time.max(flow.virtual_time), self.arrival_count), run);
    }

    pub fn pop_run(&mut self) -> Option<Run> {
        let flow = self.flows.front_mut()?;
        let ((start_time, _), run) = flow.runs.pop_first()?;
        flow.virtual_time = flow.virtual_time.max(start_time);
        Some(run)
    }

    /// Removes the runs for which `is_selected` holds. No run may be executing.
    pub fn remove_runs(&mut self, is_selected: impl Fn(&Run) -> bool) -> Vec<Run> {
        let mut runs = Vec::new();
        self.flows.retain_mut(|flow| {
            runs.extend(flow.runs.extract_if(.., |_, run| is_selected(run)).map(|(_, run)| run));
            !flow.runs.is_empty()
        });
        runs
    }

    /// Charges `duration` to `cell`, whose run was the last to be popped.
    pub fn finish_run(&mut self, cell: CellId, duration: Duration) {
        let Some(mut flow) = self.flows.pop_front().filter(|flow| !flow.runs.is_empty()) else {
            return;
        };
        if flow.finish_times.len() > MAX_TRACKED_CELLS {
            flow.finish_times.clear();
        }
        flow.finish_times.insert(cell, flow.virtual_time + duration);
        // Otherwise an endless series of new cells would starve the cells that have run before.
        flow.virtual_time += duration / (2 * flow.runs.len() as u32);
        self.flows.push_back(flow);
    }
}
