//! Sends the messages of one thread, one task per message, and checks their answers.

use std::cell::{RefCell, RefMut};
use std::rc::Rc;
use std::sync::Arc;
use std::sync::atomic::{AtomicU64, Ordering};
use std::time::Duration;

use anyhow::{Context, Result};
use futures_util::FutureExt;
use futures_util::stream::{self, StreamExt, TryStreamExt};
use tokio::task::{spawn_local, yield_now};
use tokio::time::{Instant, sleep, sleep_until, timeout};

use crate::arrivals::{Action, Arrival, ArrivalSampler, list_thread_cells};
use crate::ledger::{Ledger, Violation};
use crate::recorder::{AnswerObserver, Measurements, Recorder, SentMessage};
use crate::replay_pacer::{BACKLOG_DELAY, ReplayPacer};
use crate::{Failure, Phase, Target, Verification, Workload};

/// Bounds the generator's memory. A message beyond it is not sent, and counts as an error.
const MAX_OUTSTANDING_MESSAGES: usize = 200_000;
const BACKLOG_ERROR_CODE: &str = "generator_backlog";
/// A generator that is behind its schedule lets the message tasks run after this many arrivals.
/// Tokio runs 61 tasks per yield, so with more arrivals the answers would wait in a growing queue.
const MAX_ARRIVALS_PER_YIELD: usize = 24;
/// How long an unknown outcome, a creation or a final read is retried.
const RETRY_TIMEOUT: Duration = Duration::from_secs(60);
const RETRY_DELAY: Duration = Duration::from_millis(100);
/// A stopped phase waits for the first answer or error of each message, and not for its retries.
const STOPPED_DRAIN_TIMEOUT: Duration = Duration::from_secs(6);
const DRAIN_POLL_INTERVAL: Duration = Duration::from_millis(10);

pub(crate) struct Worker<T> {
    target: T,
    cell_numbers: Vec<u64>,
    setup_concurrency: usize,
    read_concurrency: usize,
    ledgers: Vec<RefCell<Ledger>>,
    /// The violations found while traffic runs.
    verification: RefCell<Verification>,
}

/// A message that has been counted as sent. Its phase lasts until every one has been dropped.
struct TimedMessage {
    recorder: Rc<RefCell<Recorder>>,
    sent: SentMessage,
}

impl TimedMessage {
    fn record_answer(&self, error_code: Option<&'static str>) {
        self.recorder.borrow_mut().record_answer(Instant::now(), &self.sent, error_code);
    }

    fn record_result<V>(&self, result: &Result<V, Failure>) {
        self.record_answer(result.as_ref().err().map(|failure| failure.code));
    }
}

impl<T: Target> Worker<T> {
    pub fn new(target: T, workload: &Workload, thread_index: usize) -> Self {
        let cell_numbers: Vec<_> = list_thread_cells(workload, thread_index).collect();
        Self {
            target,
            ledgers: cell_numbers.iter().map(|_| RefCell::default()).collect(),
            cell_numbers,
            setup_concurrency: workload.setup_concurrency,
            read_concurrency: workload.read_concurrency,
            verification: RefCell::default(),
        }
    }

    pub async fn create_cells(&self, created_count: &AtomicU64) -> Result<()> {
        self.initialize_ledgers(self.setup_concurrency, async |cell_number| {
            let value = self.target.create_cell(cell_number).await?;
            created_count.fetch_add(1, Ordering::Relaxed);
            Ok(value)
        })
        .await
    }

    pub async fn read_initial_counters(&self) -> Result<()> {
        let open_cell = async |cell_number| self.target.open_cell(cell_number).await;
        self.initialize_ledgers(self.read_concurrency, open_cell).await
    }

    /// Sends the writes that `phase` would, as fast as the target answers, until `end_time`.
    /// Fails if none succeeds for `RETRY_TIMEOUT`.
    pub async fn replay_writes(
        &self,
        sampler: &mut ArrivalSampler,
        phase: Phase,
        end_time: Option<Instant>,
        sent_count: &AtomicU64,
    ) -> Result<()> {
        let deadline = std::cell::Cell::new(Instant::now() + RETRY_TIMEOUT);
        let send_write = async |Arrival { cell_index, action, .. }| {
            sent_count.fetch_add(1, Ordering::Relaxed);
            let Action::Write { sender_index, .. } = action else { return Ok(()) };
            let cell_number = self.cell_numbers[cell_index];
            let prepare_write = async || self.target.prepare_write(cell_number, sender_index).await;
            let mut write = retry_until(|| deadline.get(), prepare_write).await?;
            let lower_bound = self.borrow_ledger(cell_index).start_write();
            let value =
                retry_until(|| deadline.get(), async || self.target.send_write(&mut write).await)
                    .await?;
            deadline.set(Instant::now() + RETRY_TIMEOUT);
            let result = self.borrow_ledger(cell_index).acknowledge_write(value, lower_bound);
            self.record_check(cell_index, result);
            anyhow::Ok(())
        };
        let pacer = RefCell::new(ReplayPacer::new(Instant::now()));
        let send_paced_write = async |arrival: Arrival| {
            let send_time = pacer.borrow_mut().schedule_write(Instant::now(), arrival.offset);
            if send_time > Instant::now() {
                sleep_until(send_time).await;
            }
            let mut write = std::pin::pin!(send_write(arrival));
            if let Ok(result) = timeout(BACKLOG_DELAY, &mut write).await {
                return result;
            }
            pacer.borrow_mut().record_delayed_write();
            write.await
        };
        let arrivals = sampler.generate_arrivals(phase);
        let arrivals = arrivals.take_while(|_| end_time.is_none_or(|time| Instant::now() < time));
        let arrivals = stream::iter(arrivals).map(Ok);
        arrivals.try_for_each_concurrent(self.read_concurrency, send_paced_write).await
    }

    async fn initialize_ledgers(
        &self,
        concurrency: usize,
        get_counter: impl AsyncFn(u64) -> Result<u64, Failure>,
    ) -> Result<()> {
        let cells = stream::iter(self.cell_numbers.iter().zip(&self.ledgers)).map(Ok);
        let initialize_ledger = async |(&cell_number, ledger): (&u64, &RefCell<Ledger>)| {
            let deadline = Instant::now() + RETRY_TIMEOUT;
            let result = retry_until(|| deadline, async || get_counter(cell_number).await).await;
            ledger.replace(Ledger::new(
                result.with_context(|| format!("cannot set up cell {cell_number}"))?,
            ));
            anyhow::Ok(())
        };
        cells.try_for_each_concurrent(concurrency, initialize_ledger).await?;
        self.target.finish_setup();
        Ok(())
    }

    /// Sends traffic from `start_time`, and waits for every answer and every resolution.
    pub async fn run_phase(
        self: &Rc<Self>,
        sampler: &mut ArrivalSampler,
        phase: Phase,
        start_time: Instant,
        observer: Option<Arc<dyn AnswerObserver>>,
    ) -> Measurements {
        let initial_statistics = self.target.list_statistics();
        let is_stopped = || observer.as_ref().is_some_and(|observer| observer.is_stopped());
        let (measurement_time, cell_count) = (start_time + phase.warm_up, self.cell_numbers.len());
        let recorder = Recorder::new(phase, measurement_time, cell_count, observer.clone());
        let recorder = Rc::new(RefCell::new(recorder));
        let arrivals = sampler.generate_arrivals(phase).take_while(|_| !is_stopped());
        for (index, Arrival { offset, cell_index, action }) in arrivals.enumerate() {
            let scheduled_time = start_time + offset;
            if scheduled_time > Instant::now() {
                sleep_until(scheduled_time).await;
            } else if index % MAX_ARRIVALS_PER_YIELD == 0 {
                yield_now().await;
            }
            recorder.borrow_mut().record_send(Instant::now(), cell_index, scheduled_time);
            let cell_number = self.cell_numbers[cell_index];
            let ingress_index = match action {
                Action::Read => None,
                Action::Write { sender_index, .. } => {
                    self.target.get_ingress_index(cell_number, sender_index)
                }
            };
            let sent = SentMessage { cell_index, cell_number, ingress_index, scheduled_time };
            self.spawn_message(TimedMessage { recorder: recorder.clone(), sent }, action);
        }
        let drain_time = Instant::now();
        while Rc::strong_count(&recorder) > 1
            && !(is_stopped() && drain_time.elapsed() > STOPPED_DRAIN_TIMEOUT)
        {
            sleep(DRAIN_POLL_INTERVAL).await;
        }
        self.target.wait_for_effects().await;
        let mut measurements =
            recorder.borrow_mut().take_measurements(Instant::now(), &self.cell_numbers);
        for ((name, count), (_, initial_count)) in
            self.target.list_statistics().into_iter().zip(initial_statistics)
        {
            measurements.target_statistics.insert(name, count - initial_count);
        }
        measurements
    }

    /// Reads every counter. Stops early if no read succeeds for `RETRY_TIMEOUT`.
    pub async fn verify_counters(&self) -> Verification {
        let deadline = std::cell::Cell::new(Instant::now() + RETRY_TIMEOUT);
        let verify_cell = async |(cell_index, &cell_number): (usize, &u64)| {
            let read_counter = async || self.target.read_counter(cell_number).await;
            let cell_deadline = deadline.get();
            let value = retry_until(|| cell_deadline, read_counter)
                .await
                .map_err(|failure| format!("cell {cell_number} is unreadable: {failure}"))?;
            deadline.set(Instant::now() + RETRY_TIMEOUT);
            let mut ledger = self.borrow_ledger(cell_index);
            let lower_bound = ledger.get_lower_bound();
            self.record_check(cell_index, ledger.check_value("the final read", value, lower_bound));
            Ok(())
        };
        let cells =
            self.cell_numbers.iter().enumerate().take_while(|_| Instant::now() < deadline.get());
        let results: Vec<_> = stream::iter(cells)
            .map(verify_cell)
            .buffer_unordered(self.read_concurrency)
            .collect()
            .await;
        let mut verification = self.verification.borrow().clone();
        if let Some(violation) = self.target.find_violation() {
            verification.violation_count += 1;
            verification.add_problem(violation);
        }
        self.ledgers.iter().for_each(|ledger| verification.add_ledger(&ledger.borrow()));
        verification.unreadable_cell_count =
            verification.cell_count - results.iter().flatten().count() as u64;
        results
            .into_iter()
            .filter_map(Result::err)
            .for_each(|problem| verification.add_problem(problem));
        verification
    }

    fn spawn_message(self: &Rc<Self>, message: TimedMessage, action: Action) {
        if Rc::strong_count(&message.recorder) > MAX_OUTSTANDING_MESSAGES {
            return message.record_answer(Some(BACKLOG_ERROR_CODE));
        }
        match action {
            Action::Read => start_task(self.clone().run_read(message)),
            Action::Write { sender_index, is_duplicated } => {
                start_task(self.clone().run_write(message, sender_index, is_duplicated))
            }
        }
    }

    async fn run_read(self: Rc<Self>, message: TimedMessage) {
        let cell_index = message.sent.cell_index;
        let lower_bound = self.borrow_ledger(cell_index).get_lower_bound();
        let result = self.target.read_counter(self.cell_numbers[cell_index]).await;
        message.record_result(&result);
        if let Ok(value) = result {
            self.record_check(
                cell_index,
                self.borrow_ledger(cell_index).check_value("a read", value, lower_bound),
            );
        }
    }

    async fn run_write(
        self: Rc<Self>,
        message: TimedMessage,
        sender_index: usize,
        is_duplicated: bool,
    ) {
        let cell_index = message.sent.cell_index;
        let mut write =
            match self.target.prepare_write(self.cell_numbers[cell_index], sender_index).await {
                Ok(write) => write,
                Err(failure) => return message.record_answer(Some(failure.code)),
            };
        let lower_bound = self.borrow_ledger(cell_index).start_write();
        let mut result = self.target.send_write(&mut write).await;
        message.record_result(&result);
        if is_outcome_unknown(&result) {
            let deadline = Instant::now() + RETRY_TIMEOUT;
            result =
                retry_until(|| deadline, async || self.target.send_write(&mut write).await).await;
            if result.is_ok() {
                message.recorder.borrow_mut().record_success(Instant::now(), cell_index);
            }
        }
        let value = match result {
            Ok(_) if !self.target.acknowledges_writes() => return,
            Ok(value) => value,
            Err(_) if is_outcome_unknown(&result) => return,
            Err(_) => return self.borrow_ledger(cell_index).cancel_write(),
        };
        self.record_check(
            cell_index,
            self.borrow_ledger(cell_index).acknowledge_write(value, lower_bound),
        );
        if is_duplicated
            && let Some(value) = value
            && let Ok(Some(duplicate_value)) = self.target.send_write(&mut write).await
            && duplicate_value != value
        {
            self.record_check(
                cell_index,
                Err(format!("a duplicate returned {duplicate_value}, expected {value}")),
            );
        }
    }

    fn borrow_ledger(&self, cell_index: usize) -> RefMut<'_, Ledger> {
        self.ledgers[cell_index].borrow_mut()
    }

    fn record_check(&self, cell_index: usize, result: Result<(), Violation>) {
        if let Err(violation) = result {
            let mut verification = self.verification.borrow_mut();
            verification.violation_count += 1;
            verification
                .add_problem(format!("cell {}: {violation}", self.cell_numbers[cell_index]));
        }
    }
}

/// A message that is refused at once needs no task. That lets a thread offer a higher rate.
fn start_task(task: impl Future<Output = ()> + 'static) {
    let mut task = Box::pin(task);
    if task.as_mut().now_or_never().is_none() {
        spawn_local(task);
    }
}

fn is_outcome_unknown<V>(result: &Result<V, Failure>) -> bool {
    matches!(result, Err(Failure { is_outcome_unknown: true, .. }))
}

/// Repeats `operation` until it succeeds, fails permanently, or fails after the deadline.
async fn retry_until<V>(
    get_deadline: impl Fn() -> Instant,
    mut operation: impl AsyncFnMut() -> Result<V, Failure>,
) -> Result<V, Failure> {
    loop {
        match operation().await {
            Err(failure) if failure.is_transient && Instant::now() < get_deadline() => {
                sleep(RETRY_DELAY).await
            }
            result => return result,
        }
    }
}
