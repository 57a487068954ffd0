//! Selects the timer to run next, and retries or parks one that fails.
//!
//! # Invariant
//!
//! A failed firing stays stored. Unless it retries always, it takes no effect after a one-shot timer
//! that was due later has succeeded. Otherwise a late `start` could follow its `stop`. A cron timer
//! has that effect only on calendar timers. [`super::footprint`] has the exception for a late `stop`.

use std::cmp::Reverse;

use bytes::Bytes;
use cellswarm_calendar::LocalTime;
use cellswarm_types::mutation::is_mutation_active;
use cellswarm_types::{
    CellError, DeploymentNumber, Effects, ErrorCode, ErrorSource, Invocation, MessageContext,
    MessageKind, RunKind, RunOutcome, Section, Version,
};
use serde_json::json;

use super::encoding::{TimerCall, decode_stored_timer};
use super::footprint::{Footprint, LaterCall, LaterRun, can_reach_device};
use super::order_check::{CheckStep, OrderCheck};
use super::timer::{Delay, DueTime, FailedFiring, Timer, TimerKind};
use super::{CALLBACK_PREFIX, list_timers};
use crate::cell::events::migration::get_withheld_version;
use crate::cell::outbox::callback_table::{has_callback_backlog, is_waiting_for_outbox};
use crate::cell::outbox::is_refusal_argument;
use crate::cell::{TimerTable, Transaction};

const FIRST_RETRY_DELAY_MS: u64 = 1000;
const MAX_RETRY_DELAY_MS: u64 = 60_000;
/// The cell's error log holds more of the message.
const MAX_ERROR_CHARACTERS: usize = 160;

/// A run of a timer's handler.
pub(crate) struct Firing {
    name: String,
    timer: Timer,
    method: String,
    payload: Bytes,
    order: FiringOrder,
    min_deployment: DeploymentNumber,
    /// Present for a retry after a later timer.
    order_check: Option<Box<OrderCheck>>,
    /// True if any timer had a failed firing when this one started.
    follows_failure: bool,
    /// True for a callback of a backlog. A request could lengthen that, so none runs after it.
    pub is_backlog: bool,
}

/// The least runs first. A retry was due before any timer that has not run yet.
#[derive(Clone, Copy, PartialEq, Eq, PartialOrd, Ord)]
enum FiringOrder {
    Retry { first_attempt: Version },
    FirstAttempt { lateness_ms: Reverse<u64>, local_time: Option<LocalTime>, version: Version },
}

/// A timer with its order and its name.
type DueTimer<'a> = (FiringOrder, &'a str, Timer);

fn get_retry_delay_ms(attempt_count: u32) -> u64 {
    FIRST_RETRY_DELAY_MS
        .saturating_mul(2u64.saturating_pow(attempt_count - 1))
        .min(MAX_RETRY_DELAY_MS)
}

impl Transaction<'_> {
    /// Returns the next run of a timer, if one is due. `deployment` is the latest on this node. The
    /// caller runs it, and then calls [`Self::finish_timer`] before any other change.
    pub fn start_due_timer(
        &mut self,
        deployment: DeploymentNumber,
    ) -> Option<(Box<Firing>, Invocation)> {
        let follows_failure = self.cell.timers().adapt_timers_to_clock();
        let timers = self.cell.timers();
        let (order, name) = timers.find_due_timer(deployment)?;
        let name = name.to_owned();
        let (timer, call) =
            decode_stored_timer(self.cell.value[Section::Timers].get(name.as_bytes())?);
        let (method, payload) = (call.method.to_owned(), Bytes::copy_from_slice(call.payload));
        let kind = match timer.kind {
            TimerKind::Callback(_) => MessageKind::Callback,
            _ => MessageKind::Timer,
        };
        let message = MessageContext { kind, source: None, cause: timer.cause.clone() };
        let invocation = Invocation {
            is_committed_work: true,
            ..self.create_invocation(&method, &payload, message, false, deployment)
        };
        let min_deployment = invocation.min_deployment;
        let order_check =
            timer.retry_condition.has_later_runs().then(|| Box::new(OrderCheck::new(&invocation)));
        let is_backlog = timer.is_new_callback()
            && has_callback_backlog(self.cell.value)
            && !is_mutation_active("requests_interrupt_backlog");
        let firing = Firing {
            name,
            timer,
            method,
            payload,
            order,
            min_deployment,
            order_check,
            follows_failure,
            is_backlog,
        };
        Some((Box::new(firing), invocation))
    }

    /// If `firing` needs a further run, returns it like [`Self::start_due_timer`], and changes nothing.
    pub fn finish_timer(
        &mut self,
        mut firing: Box<Firing>,
        outcome: RunOutcome,
    ) -> Option<(Box<Firing>, Invocation)> {
        let Some(check) = &mut firing.order_check else {
            self.commit_firing(*firing, outcome);
            return None;
        };
        match check.handle_outcome(&firing.name, &firing.timer.retry_condition, outcome) {
            CheckStep::Run(invocation) => return Some((firing, *invocation)),
            CheckStep::Commit(outcome) => self.commit_firing(*firing, *outcome),
            CheckStep::Park => self.cell.timers().park_failures(|name, _| name == firing.name),
        }
        None
    }

    fn commit_firing(&mut self, firing: Firing, outcome: RunOutcome) {
        let Firing {
            name, mut timer, method, payload, order, min_deployment, follows_failure, ..
        } = firing;
        let call = TimerCall { method: &method, payload: &payload };
        let effects = outcome.result.as_ref();
        let footprint = effects.map(Footprint::from_effects).unwrap_or_default();
        let has_output = effects.is_ok_and(can_reach_device);
        let has_error_callback =
            effects.is_ok_and(|effects| effects.sends.iter().any(|send| send.on_error.is_some()));
        let withheld_version = get_withheld_version(&timer);
        let previous_attempt_count =
            timer.failure.take().map_or(0, |failure| failure.attempt_count);
        let first_attempt = match order {
            FiringOrder::Retry { first_attempt } => first_attempt,
            FiringOrder::FirstAttempt { .. } => {
                timer.advance(&self.cell.clock);
                self.cell.new_version
            }
        };
        // This precedes the handler's own changes, which may set or cancel the same timer.
        if !timer.is_one_shot() {
            self.cell.timers().store_timer(&name, &timer, call);
            if matches!(order, FiringOrder::FirstAttempt { .. }) {
                self.cell.timers().exclude_outage_from_periods(&mut timer);
            }
        } else if !is_mutation_active("keep_fired_timer") {
            self.cell.set(Section::Timers, name.as_bytes(), None);
        }
        let deployment = outcome.deployment.max(min_deployment);
        let sets_itself = outcome.result.as_ref().is_ok_and(|effects| {
            effects
                .timers
                .iter()
                .any(|(other_name, setting)| *other_name == name && setting.is_some())
        });
        let kind = match timer.kind {
            TimerKind::Delay(_) | TimerKind::At(_) if !sets_itself => RunKind::OneShotTimer,
            TimerKind::Callback(_) => RunKind::Callback,
            _ => RunKind::RepeatingTimer,
        };
        let attempt_count = previous_attempt_count.saturating_add(1);
        let Err(error) = self.apply_outcome(outcome, kind, false) else {
            if kind == RunKind::Callback && has_error_callback && is_refusal_argument(&payload) {
                self.cell.timers().postpone_new_callbacks(attempt_count, first_attempt, deployment);
            }
            withheld_version
                .inspect(|&version| self.cell.events().release_withheld_values(version));
            let call = LaterCall { method, payload };
            let run = LaterRun { call, footprint, has_output };
            if follows_failure {
                self.cell.timers().park_earlier_failures(&timer.kind, first_attempt, &run);
            }
            return;
        };
        // The outbox drains or stalls within seconds.
        let is_waiting = match kind {
            RunKind::Callback => is_waiting_for_outbox(error.code.as_str(), &payload),
            _ => error.code == ErrorCode::OutboxFull,
        };
        let retry_delay_ms =
            if is_waiting { FIRST_RETRY_DELAY_MS } else { get_retry_delay_ms(attempt_count) };
        timer.failure = Some(Box::new(FailedFiring {
            retry_delay: Some(Delay::new(&self.cell.clock, retry_delay_ms)),
            attempt_count,
            first_attempt,
            deployment,
            error: error.to_string().chars().take(MAX_ERROR_CHARACTERS).collect(),
        }));
        if !is_mutation_active("drop_failed_timer") {
            self.cell.timers().store_timer(&name, &timer, call);
        }
        self.cell.record_error(ErrorSource::Timer, &method, Some(&name), &error);
        if matches!(order, FiringOrder::FirstAttempt { .. }) {
            let CellError { code, message, .. } = error;
            let details =
                json!({"timer": name, "method": method, "error": code, "message": message});
            self.cell.events().report_failure("timer_failed", &details);
        }
    }
}

impl TimerTable<'_, '_> {
    /// Gives the callbacks that this version has scheduled the backoff of a failed one. An `onError`
    /// that repeats its refused send would otherwise run again at once, without end.
    fn postpone_new_callbacks(
        &mut self,
        attempt_count: u32,
        first_attempt: Version,
        deployment: DeploymentNumber,
    ) {
        let retry_delay = Some(Delay::new(&self.cell.clock, get_retry_delay_ms(attempt_count)));
        let error = ErrorCode::OutboxFull
            .with_message("the send of an onError was refused too")
            .to_string();
        let failure = FailedFiring { retry_delay, attempt_count, first_attempt, deployment, error };
        let version = self.cell.new_version;
        self.update_timers(|_, timer| {
            if timer.is_new_callback() && timer.version == version {
                timer.failure = Some(Box::new(failure.clone()));
            }
        });
    }

    fn find_due_timer(&self, deployment: DeploymentNumber) -> Option<(FiringOrder, &str)> {
        // Callbacks run in commit order, which the bounds of different timelines could reverse.
        let (callbacks, mut timers): (Vec<_>, Vec<_>) =
            list_timers(self.cell.value).partition(|(_, timer)| timer.is_new_callback());
        timers.extend(callbacks.into_iter().min_by_key(|(_, timer)| timer.version));
        let add_order =
            |(name, timer)| Some((self.get_firing_order(&timer, deployment)?, name, timer));
        let due_timers: Vec<_> = timers.into_iter().filter_map(add_order).collect();
        if let Some(&(order, name, _)) =
            due_timers.last().filter(|(.., last)| last.is_new_callback())
            && due_timers.len() > 1
            && has_callback_backlog(self.cell.value)
        {
            return Some((order, name));
        }

        // Slow retries can become due faster than they run. So each gets only one attempt before the
        // timer that has waited longest, and a failed callback gets none before a one-shot timer.
        let get_wait_ms = |(order, _, timer): &(FiringOrder, _, Timer)| match order {
            FiringOrder::FirstAttempt { lateness_ms, .. } => Some(lateness_ms.0),
            FiringOrder::Retry { .. } => {
                timer.failure.as_ref()?.retry_delay?.get_overdue_ms(&self.cell.clock)
            }
        };
        let has_one_shot_timer = due_timers.iter().any(|(order, _, timer)| {
            matches!(order, FiringOrder::FirstAttempt { .. })
                && matches!(timer.kind, TimerKind::Delay(_) | TimerKind::At(_))
        });
        let candidates = due_timers.iter().filter(|(order, _, timer)| {
            let is_retry = matches!(order, FiringOrder::Retry { .. });
            !(has_one_shot_timer && is_retry && matches!(timer.kind, TimerKind::Callback(_)))
        });
        let max_wait_ms = candidates.clone().filter_map(get_wait_ms).max().unwrap_or(0);
        let may_run = |(order, _, timer): &&(FiringOrder, _, Timer)| {
            let failure =
                timer.failure.as_ref().filter(|_| matches!(order, FiringOrder::Retry { .. }));
            failure.is_none_or(|failure| {
                let get_elapsed_ms = |delay: Delay| {
                    Some(delay.get_overdue_ms(&self.cell.clock)? + delay.duration_ms)
                };
                deployment > failure.deployment
                    || failure.retry_delay.and_then(get_elapsed_ms) >= Some(max_wait_ms)
            })
        };
        let first = candidates.filter(may_run).min_by_key(|(order, name, _)| (order, name))?;
        let &(order, name, _) = self.find_overtaken_timer(&due_timers, first).unwrap_or(first);
        Some((order, name))
    }

    /// Returns a repeating timer that was already due when the delay of `first` began. It is ordered
    /// by its last due time, which keeps advancing, so a backlog of other timers would starve it.
    fn find_overtaken_timer<'a, 'b>(
        &self,
        due_timers: &'a [DueTimer<'b>],
        (first_order, _, first): &DueTimer,
    ) -> Option<&'a DueTimer<'b>> {
        let delay = match (first_order, first.get_due_time()) {
            (FiringOrder::Retry { .. }, _) => first.failure.as_ref()?.retry_delay?,
            (_, Some(DueTime::After(delay))) => delay,
            _ => return None,
        };
        let elapsed_ms = delay.get_overdue_ms(&self.cell.clock)? + delay.duration_ms;
        let is_overtaken = |(.., timer): &&DueTimer| {
            let overdue_ms =
                timer.get_due_time().and_then(|time| time.get_overdue_ms(&self.cell.clock));
            !timer.is_one_shot() && overdue_ms > Some(elapsed_ms)
        };
        let (calendar_timers, delay_timers): (Vec<_>, Vec<_>) = due_timers
            .iter()
            .filter(|(order, ..)| matches!(order, FiringOrder::FirstAttempt { .. }))
            .partition(|(.., timer)| matches!(timer.kind, TimerKind::At(_) | TimerKind::Cron(_)));
        // After a step of calendar time, calendar timers must keep their order among themselves.
        let calendar_timer =
            calendar_timers.into_iter().min_by_key(|(order, name, _)| (order, name));
        let timers = delay_timers.into_iter().chain(calendar_timer);
        timers.filter(is_overtaken).min_by_key(|(order, name, _)| (order, name))
    }

    /// Returns `None` unless `timer` is due.
    fn get_firing_order(&self, timer: &Timer, deployment: DeploymentNumber) -> Option<FiringOrder> {
        if let Some((lateness_ms, local_time)) = timer.get_lateness(&self.cell.clock) {
            let (lateness_ms, version) = (Reverse(lateness_ms), timer.version);
            return Some(FiringOrder::FirstAttempt { lateness_ms, local_time, version });
        }
        let failure = timer.failure.as_ref()?;
        let has_new_code =
            deployment > failure.deployment && !is_mutation_active("retry_ignores_deployment");
        let is_due = failure.retry_delay?.get_remaining_ms(&self.cell.clock) == 0 || has_new_code;
        is_due.then_some(FiringOrder::Retry { first_attempt: failure.first_attempt })
    }

    fn park_earlier_failures(
        &mut self,
        succeeded: &TimerKind,
        first_attempt: Version,
        run: &LaterRun,
    ) {
        let may_park: fn(&Timer) -> bool = match succeeded {
            TimerKind::Period { .. } | TimerKind::Callback(_) => return,
            // A delay is independent of the calendar, so it has no order with a cron timer.
            TimerKind::Cron(_) if !is_mutation_active("cron_parks_delay") => {
                |timer| matches!(timer.kind, TimerKind::At(_) | TimerKind::Cron(_))
            }
            _ => |_| true,
        };
        self.park_failures(|_, timer| {
            let is_earlier =
                timer.failure.as_ref().is_some_and(|failure| failure.first_attempt < first_attempt);
            may_park(timer)
                && (is_earlier || is_mutation_active("park_later_timer"))
                && (!timer.retries_always || is_mutation_active("park_despite_retry_always"))
                && !is_mutation_active("skip_parking")
                && !timer.retry_condition.record_later_run(run)
        });
    }

    /// Parks each failed timer that a later timer has passed, if `effects` can reach a device. They
    /// may be the output of what that later timer has written.
    pub fn park_overtaken_failures(&mut self, effects: &Effects) {
        let is_overtaken = |timer: &Timer| timer.retry_condition.has_later_runs();
        if can_reach_device(effects)
            && self.cell.value[Section::Timers].iter().any(|(name, entry)| {
                !name.starts_with(CALLBACK_PREFIX) && is_overtaken(&decode_stored_timer(entry).0)
            })
        {
            self.park_failures(|_, timer| is_overtaken(timer));
        }
    }

    /// Passes each timer that awaits a retry, and its name, to `must_park`, which may update it.
    fn park_failures(&mut self, mut must_park: impl FnMut(&str, &mut Timer) -> bool) {
        let mut parked_names = Vec::new();
        self.update_timers(|name, timer| {
            if timer.failure.as_ref().is_some_and(|failure| failure.retry_delay.is_some())
                && must_park(name, timer)
                && let Some(failure) = &mut timer.failure
            {
                failure.retry_delay = None;
                parked_names.push(name.to_owned());
            }
        });
        for name in parked_names {
            self.cell.events().report_failure("timer_parked", &json!({"timer": name}));
        }
    }
}
