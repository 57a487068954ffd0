//! Runs the generator against an in-memory counter service with deliberate defects.

use std::cell::{Cell, RefCell};
use std::time::Duration;

use cellswarm_load::{Failure, LoadGenerator, Phase, PhaseReport, Target, Verification, Workload};
use tokio::time::{Instant, sleep, sleep_until};

const CELL_COUNT: usize = 4;
const STALL_DURATION: Duration = Duration::from_secs(2);

#[derive(Clone, Copy, Debug, PartialEq)]
enum Behavior {
    Correct,
    LosesReplies,
    StallsFirstCell,
    LosesWrites,
    AppliesDuplicates,
    AppliesRefusedWrites,
    RepeatsReplies,
    ServesStaleReads,
    RefusesReads,
}

struct MemoryTarget {
    behavior: Behavior,
    counters: RefCell<[u64; CELL_COUNT]>,
    write_count: Cell<u64>,
    stall_end_time: Instant,
}

struct Write {
    cell_index: usize,
    /// True for every tenth write.
    is_affected: bool,
    stored_reply: Option<u64>,
}

fn build_failure(is_outcome_unknown: bool) -> Failure {
    let is_transient = is_outcome_unknown;
    Failure { code: "injected", message: "injected".into(), is_transient, is_outcome_unknown }
}

impl Target for MemoryTarget {
    type Write = Write;

    async fn create_cell(&self, cell_number: u64) -> Result<u64, Failure> {
        Ok(self.counters.borrow()[cell_number as usize])
    }

    async fn read_counter(&self, cell_number: u64) -> Result<u64, Failure> {
        let value = self.counters.borrow()[cell_number as usize];
        match self.behavior {
            Behavior::ServesStaleReads => Ok(value - 1),
            Behavior::RefusesReads => Err(build_failure(false)),
            _ => Ok(value),
        }
    }

    async fn prepare_write(&self, cell_number: u64, _: usize) -> Result<Write, Failure> {
        self.write_count.update(|count| count + 1);
        let is_affected = self.write_count.get().is_multiple_of(10);
        Ok(Write { cell_index: cell_number as usize, is_affected, stored_reply: None })
    }

    async fn send_write(&self, write: &mut Write) -> Result<Option<u64>, Failure> {
        if self.behavior == Behavior::StallsFirstCell && write.cell_index == 0 {
            sleep_until(self.stall_end_time).await;
        }
        if write.stored_reply.is_some() && self.behavior != Behavior::AppliesDuplicates {
            return Ok(write.stored_reply);
        }
        let behavior = if write.is_affected { self.behavior } else { Behavior::Correct };
        let value = self.counters.borrow()[write.cell_index] + 1;
        if behavior != Behavior::LosesWrites {
            self.counters.borrow_mut()[write.cell_index] = value;
        }
        write.stored_reply.get_or_insert(value - u64::from(behavior == Behavior::RepeatsReplies));
        sleep(Duration::from_millis(5)).await;
        match behavior {
            Behavior::LosesReplies => Err(build_failure(true)),
            Behavior::AppliesRefusedWrites => Err(build_failure(false)),
            _ => Ok(write.stored_reply),
        }
    }
}

async fn run_load(behavior: Behavior, read_fraction: f64) -> (PhaseReport, Verification) {
    let workload = Workload {
        read_fraction,
        duplicate_fraction: 0.1,
        thread_count: 2,
        ..Workload::new(0..CELL_COUNT as u64)
    };
    let create_target = || {
        let (counters, stall_end_time) = ([7; CELL_COUNT].into(), Instant::now() + STALL_DURATION);
        Ok(MemoryTarget { behavior, counters, write_count: Cell::new(0), stall_end_time })
    };
    let generator = LoadGenerator::start(&workload, create_target).unwrap();
    generator.create_cells().await.unwrap();
    let phase = Phase {
        interval: Duration::from_millis(100),
        ..Phase::new(2000.0, Duration::from_millis(500))
    };
    (generator.run_phase(phase).await.unwrap(), generator.verify_counters().await.unwrap())
}

#[tokio::test]
async fn passes_a_correct_target() {
    let (report, verification) = run_load(Behavior::Correct, 0.5).await;
    verification.ensure_passed().unwrap();
    assert!((900..1100).contains(&report.summary.message_count));
    assert!((400..600).contains(&verification.acknowledged_write_count));
    assert_eq!((report.summary.error_count, report.intervals.len()), (0, 5));
}

#[tokio::test]
async fn resolves_unknown_outcomes_and_counts_them_as_late() {
    let (report, verification) = run_load(Behavior::LosesReplies, 0.0).await;
    verification.ensure_passed().unwrap();
    assert_eq!(verification.acknowledged_write_count, report.summary.message_count);
    assert!(!report.is_held);
    assert!(report.summary.p50_ms.is_some());
    assert_eq!(report.summary.p99_ms, None);
}

#[tokio::test]
async fn keeps_sending_to_a_stalled_cell_and_reports_its_outage() {
    let (report, verification) = run_load(Behavior::StallsFirstCell, 0.0).await;
    verification.ensure_passed().unwrap();
    assert!(report.summary.late_count >= 200, "{report:?}");
    assert_eq!(report.outages[0].cell_number, 0);
    assert!(report.outages[0].duration_ms > 1000.0);
    assert_eq!(report.intervals[0].waiting_cell_count, 0);
    assert!(report.intervals[4].waiting_cell_count >= 1);
}

#[tokio::test]
async fn detects_each_defect() {
    let defects = [
        (Behavior::LosesWrites, 0.0, "returned"),
        (Behavior::AppliesDuplicates, 0.0, "returned"),
        (Behavior::AppliesRefusedWrites, 0.0, "returned"),
        (Behavior::RepeatsReplies, 0.0, "two writes returned"),
        (Behavior::ServesStaleReads, 0.9, "a read returned"),
        (Behavior::ServesStaleReads, 0.0, "the final read returned"),
        (Behavior::RefusesReads, 0.0, "is unreadable"),
    ];
    for (behavior, read_fraction, expected_text) in defects {
        let (_, verification) = run_load(behavior, read_fraction).await;
        let error = verification.ensure_passed().expect_err(&format!("{behavior:?} passed"));
        assert!(error.to_string().contains(expected_text), "{behavior:?}: {error}");
    }
}
