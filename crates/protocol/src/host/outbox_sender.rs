//! Delivers a cell's committed sends, in order per destination, through the local ingress.
//!
//! The sends to one destination are a stream: each names its predecessor, and the ingress repeats
//! those that are lost. The destination's inbox makes any repetition harmless.
//!
//! # Invariant
//!
//! A send to a cell that may have been transmitted ends only with the destination's committed outcome.

use std::collections::{BTreeMap, BTreeSet};
use std::time::Duration;

use bytes::Bytes;
use cellswarm_types::mutation::is_mutation_active;
use cellswarm_types::{
    CellId, CellName, CellResult, ErrorCode, Operation, Request, SEND_STALL_TIMEOUT, Section,
    SendAttempt, SendReceipt, SendStatus, SinkOutcome, SourceProgress, Timestamp, Value, Version,
    create_send_expiry_error,
};

use super::send_window::{RETRY_DELAY, SendOutcome, SendState, SendWindow, WINDOW_LENGTH};
use super::sends::{HostRequestKey, submit_host_request};
use super::sink_window::SinkProgress;
use crate::cell::backup_snapshot::get_backup_number;
use crate::cell::outbox::{OutboxContent, OutboxKey, get_outbox_entry, list_outbox_keys};
use crate::cell::send_cycles::{CycleResolution, DetectedCycle, WaitState};
use crate::context::Context;

/// Above this count only the first send of each window starts,
const MAX_PIPELINED_SENDS: usize = 2 * WINDOW_LENGTH;
/// up to this count.
const MAX_SENDS_IN_FLIGHT: usize = 512;
/// Destinations whose last attempt failed have their own limit, so they cannot block the others.
const MAX_RETRIES_IN_FLIGHT: usize = 128;
const EXPIRY_SCAN_INTERVAL: Duration = Duration::from_secs(1);
/// At most this much of the time between two scans counts, because the node may have been paused.
const STALL_SCAN_INTERVAL: Duration = Duration::from_secs(1);
/// From this size, which is below every quota, an outbox is scanned at that interval.
const MIN_STALL_SCAN_BYTES: usize = 16 << 10;

/// The host's cell during a scan of its outbox.
#[derive(Clone, Copy)]
pub(super) struct Source<'a> {
    pub name: &'a CellName,
    pub value: &'a Value,
    pub version: Version,
    pub committed: Option<Version>,
    pub adopted_version: Version,
}

impl Source<'_> {
    fn is_committed(self, version: Version) -> bool {
        self.committed.is_some_and(|committed| version <= committed)
    }
}

#[derive(Default)]
pub(crate) struct OutboxSender {
    windows: BTreeMap<CellId, SendWindow>,
    /// The destinations whose windows may have an outcome to take.
    answered_destinations: BTreeSet<CellId>,
    /// Expired sends that no host has transmitted, by descending sequence.
    expired_keys: Vec<OutboxKey>,
    /// The version that removed the last of those.
    expiry_version: Option<Version>,
    next_expiry_scan_at: Timestamp,
    /// The committed version at the last scan of the outbox.
    scanned_version: Option<Version>,
    scanned_at: Timestamp,
    next_scan_at: Option<Timestamp>,
}

impl OutboxSender {
    pub(super) fn next_scan_at(&self) -> Option<Timestamp> {
        self.next_scan_at
    }

    pub(super) fn has_outcomes(&self) -> bool {
        !self.answered_destinations.is_empty() || !self.expired_keys.is_empty()
    }

    pub(super) fn is_destination_stalled(&self, now: Timestamp, destination: CellId) -> bool {
        self.windows.get(&destination).is_some_and(|window| {
            window.waited_duration + self.get_time_since_scan(now) >= SEND_STALL_TIMEOUT
        })
    }

    pub(super) fn get_wait_state(&self, destination: CellId) -> Option<&WaitState> {
        self.windows.get(&destination).map(|window| &window.wait_state)
    }

    pub(super) fn find_resolution(&self, source: CellId) -> Option<CycleResolution> {
        self.windows.values().filter_map(|window| window.wait_state.get_resolution(source)).max()
    }

    /// True while the cell fails incoming sends to end a deadlock.
    pub(super) fn is_failing_sends(&self) -> bool {
        self.windows.values().any(|window| window.wait_state.is_failing_sends())
    }

    pub(super) fn start_resolutions(&mut self, cycles: Vec<DetectedCycle>) {
        for DetectedCycle { source, destination, resolution } in cycles {
            if let Some(window) = self.windows.get_mut(&destination) {
                window.wait_state.start_resolution(source, resolution);
            }
        }
    }

    /// Returns `None` if the send `key` waits for its predecessor, and so shows no other cause.
    fn get_wait_state_of_send(&mut self, key: OutboxKey) -> Option<&mut WaitState> {
        let window = self.windows.get_mut(&key.destination)?;
        window.is_first_unanswered(key.sequence).then_some(&mut window.wait_state)
    }

    fn get_time_since_scan(&self, now: Timestamp) -> Duration {
        (now - self.scanned_at).min(STALL_SCAN_INTERVAL)
    }

    pub(super) fn is_scan_due(&self, now: Timestamp, committed: Option<Version>) -> bool {
        committed != self.scanned_version || self.next_scan_at.is_some_and(|time| time <= now)
    }

    pub(super) fn handle_send_result(
        &mut self,
        context: &mut Context,
        source: &CellName,
        key: OutboxKey,
        result: CellResult,
    ) {
        let since = result.as_ref().map_or(0, |response| response.version);
        let outcome = match result {
            Ok(_) if source.is_directory() => {
                Some(SendOutcome { result: Ok(Bytes::new()), backup: 0 })
            }
            Ok(response) => match response.decode_body() {
                Ok(SendReceipt { status: SendStatus::Finished(result), backup }) => {
                    Some(SendOutcome { result, backup })
                }
                Ok(SendReceipt { status: SendStatus::NeedsSince, .. })
                    if is_mutation_active("renew_since_without_confirmation") =>
                {
                    return self.renew_since(context.now, key, since, 0);
                }
                // A later host may have delivered and removed the send. A quorum read tells.
                Ok(SendReceipt { status: SendStatus::NeedsSince, .. }) => {
                    let operation = Operation::GetSourceProgress { destination: key.destination };
                    let request = Request::new(source.clone(), operation);
                    let request_key = HostRequestKey::OwnProgress { key, since };
                    return submit_host_request(context, source.id(), request_key, request);
                }
                Ok(SendReceipt { status: SendStatus::Deferred { cause }, .. }) => {
                    if let Some(state) = self.get_wait_state_of_send(key) {
                        match cause {
                            Some(cause) => state.handle_deferral(source.id(), key.sequence, cause),
                            None => state.end_wait(),
                        }
                    }
                    None
                }
                Err(_) => None,
            },
            Err(error) if error.code == ErrorCode::Unavailable => {
                // A cycle with an unavailable cell waits like a chain.
                if let Some(state) = self.get_wait_state_of_send(key) {
                    *state = WaitState::default();
                }
                None
            }
            // Another attempt may still create the destination, on nodes that have memory for it.
            Err(error) if error.code.is_transient() || error.code == ErrorCode::NodeFull => None,
            // The destination can never be created.
            Err(error) => Some(SendOutcome { result: Err(error), backup: 0 }),
        };
        self.finish_attempt(context.now, key, outcome);
    }

    pub(super) fn handle_sink_outcome(
        &mut self,
        now: Timestamp,
        key: OutboxKey,
        outcome: SinkOutcome,
    ) {
        if let Some(window) = self.windows.get_mut(&key.destination)
            && matches!(window.get_state_mut(key.sequence), Some(SendState::InFlight))
            && let Some(progress) = &mut window.sink
        {
            progress.record_outcome(outcome);
            let outcome = progress.result.clone().map(|result| SendOutcome { result, backup: 0 });
            self.finish_attempt(now, key, outcome);
        }
    }

    /// `result` is from a read of the source that started after the destination's version `since`.
    pub(super) fn handle_own_progress(
        &mut self,
        now: Timestamp,
        key: OutboxKey,
        since: Version,
        result: CellResult,
    ) {
        match result.and_then(|response| response.decode_body()) {
            Ok(SourceProgress { first_pending_sequence, .. })
                if first_pending_sequence <= key.sequence =>
            {
                self.renew_since(now, key, since, first_pending_sequence)
            }
            _ => self.finish_attempt(now, key, None),
        }
    }

    fn renew_since(&mut self, now: Timestamp, key: OutboxKey, since: Version, first_sequence: u64) {
        if let Some(window) = self.windows.get_mut(&key.destination)
            && let Some(state @ SendState::InFlight) = window.get_state_mut(key.sequence)
        {
            *state = SendState::Unsent;
            window.since = (since, first_sequence);
            self.schedule_scan(now);
        }
    }

    /// Returns a send with its outcome. The caller must remove it from the outbox in `version`, or
    /// call [`Self::postpone_send`].
    pub(super) fn take_outcome(&mut self, version: Version) -> Option<(OutboxKey, SendOutcome)> {
        if let Some(key) = self.expired_keys.pop() {
            self.expiry_version = Some(version);
            return Some((key, SendOutcome { result: Err(create_send_expiry_error()), backup: 0 }));
        }
        let destination = self.answered_destinations.pop_first()?;
        let (sequence, outcome) = self.windows.get_mut(&destination)?.take_outcome(version)?;
        self.answered_destinations.insert(destination);
        Some((OutboxKey { sequence, destination }, outcome))
    }

    /// Obtains the outcome of `key` again later. `version` is the cell's current version.
    pub(super) fn postpone_send(&mut self, now: Timestamp, key: OutboxKey, version: Version) {
        self.expired_keys.clear();
        self.expiry_version = self.expiry_version.map(|expiry_version| expiry_version.min(version));
        if let Some(window) = self.windows.get_mut(&key.destination) {
            window.schedule_retry(now, key.sequence);
        }
        self.schedule_scan(now + RETRY_DELAY);
    }

    /// Submits the committed sends that may start.
    pub(super) fn scan_outbox(&mut self, context: &mut Context, source: Source) {
        (self.scanned_version, self.next_scan_at) = (source.committed, None);
        self.update_waited_durations(context.now, source);
        self.drop_removed_sends(source);
        self.end_resolutions(source);
        // A later host would see the expired sends again, so no other may take their position yet.
        if self.expired_keys.is_empty()
            && self.expiry_version.is_none_or(|version| source.is_committed(version))
        {
            self.fill_windows(context, source);
            self.find_expired_sends(context, source);
        }
        self.submit_sends(context, source);
    }

    fn schedule_scan(&mut self, time: Timestamp) {
        self.next_scan_at = Some(self.next_scan_at.map_or(time, |other| other.min(time)));
    }

    fn finish_attempt(&mut self, now: Timestamp, key: OutboxKey, outcome: Option<SendOutcome>) {
        let Some(window) = self.windows.get_mut(&key.destination) else { return };
        let has_outcome = outcome.is_some();
        window.finish_attempt(now, key.sequence, outcome);
        if has_outcome {
            self.answered_destinations.insert(key.destination);
        } else {
            self.schedule_scan(now + RETRY_DELAY);
        }
    }

    fn update_waited_durations(&mut self, now: Timestamp, source: Source) {
        let elapsed = self.get_time_since_scan(now);
        self.scanned_at = now;
        for window in self.windows.values_mut() {
            window.waited_duration = match window.sends.front() {
                // The destination has answered, however long the source's own commit takes.
                Some((_, SendState::Removed(_))) => Duration::ZERO,
                _ => window.waited_duration + elapsed,
            };
        }
        if source.value[Section::Outbox].byte_count() >= MIN_STALL_SCAN_BYTES {
            self.schedule_scan(now + STALL_SCAN_INTERVAL);
        }
    }

    fn drop_removed_sends(&mut self, source: Source) {
        self.windows.retain(|&destination, window| {
            window.sends.retain_mut(|(sequence, state)| {
                // An operator has cancelled the send.
                let key = OutboxKey { sequence: *sequence, destination };
                if matches!(state, SendState::Unsent)
                    && source.value[Section::Outbox].get(&key.encode()).is_none()
                {
                    *state = SendState::Removed(source.version);
                }
                !matches!(*state, SendState::Removed(version) if source.is_committed(version))
            });
            !window.sends.is_empty()
        });
    }

    fn end_resolutions(&mut self, source: Source) {
        let windows =
            self.windows.iter_mut().filter(|(_, window)| window.wait_state.has_resolutions());
        let mut states: BTreeMap<_, _> = windows
            .map(|(&destination, window)| (destination, (&mut window.wait_state, 0)))
            .collect();
        if states.is_empty() {
            return;
        }
        for key in list_outbox_keys(source.value) {
            states.entry(key.destination).and_modify(|(_, send_count)| *send_count += 1);
        }
        states.into_values().for_each(|(state, send_count)| state.update_send_count(send_count));
    }

    fn fill_windows(&mut self, context: &Context, source: Source) {
        for key in list_outbox_keys(source.value) {
            let window = self.windows.entry(key.destination).or_default();
            if window.sends.len() >= window.get_capacity() || window.contains(key.sequence) {
                continue;
            }
            let Some(entry) = get_outbox_entry(source.value, key) else { continue };
            if !source.is_committed(entry.version) && !is_mutation_active("send_before_commit") {
                return;
            }
            if let OutboxContent::Activation { due_time } = entry.content
                && due_time > context.environment.get_swarm_time()
            {
                return self.schedule_scan(context.now + RETRY_DELAY);
            }
            if let OutboxContent::SinkSend(..) = entry.content {
                window.sink = Some(Box::new(SinkProgress::new(source, entry.version)));
            }
            window.sends.push_back((key.sequence, SendState::Unsent));
        }
    }

    fn find_expired_sends(&mut self, context: &Context, source: Source) {
        if context.now < self.next_expiry_scan_at {
            return;
        }
        self.next_expiry_scan_at = context.now + EXPIRY_SCAN_INTERVAL;
        let (clock, mut counts) = (context.environment.read_clock(), BTreeMap::<_, usize>::new());
        for key in list_outbox_keys(source.value) {
            let count = counts.entry(key.destination).or_default();
            *count += 1;
            let window = self.windows.get(&key.destination);
            let capacity = window.map_or(WINDOW_LENGTH, SendWindow::get_capacity);
            if (*count > capacity || is_mutation_active("expire_transmitted_send"))
                && let Some(entry) = get_outbox_entry(source.value, key)
                && let Some(send) = entry.content.into_send()
                && let Some((start, lifetime_ms)) = send.content.expiry
                && clock.has_expired(start, lifetime_ms)
            {
                self.expired_keys.push(key);
            }
        }
        self.expired_keys.reverse();
    }

    fn submit_sends(&mut self, context: &mut Context, source: Source) {
        let mut windows: Vec<_> = self.windows.iter_mut().collect();
        windows.sort_by_key(|(_, window)| window.retry_at);
        let (mut send_count, mut retry_count, mut next_retry_at) = (0, 0, None);
        for (_, window) in windows.iter().filter(|(_, window)| window.sink.is_none()) {
            let count = if window.failure_count > 0 { &mut retry_count } else { &mut send_count };
            *count += window.count_in_flight();
        }
        for (&destination, window) in windows {
            if window.retry_at > context.now {
                next_retry_at = Some(window.retry_at);
                break;
            }
            if let (Some(progress), Some((sequence, state))) =
                (&window.sink, window.sends.front_mut())
            {
                let key = OutboxKey { sequence: *sequence, destination };
                match (&*state, progress.result.clone()) {
                    (SendState::Unsent, Some(result)) => {
                        *state = SendState::Answered(Box::new(SendOutcome { result, backup: 0 }));
                        self.answered_destinations.insert(destination);
                    }
                    (SendState::Unsent, None) => {
                        *state = SendState::InFlight;
                        context
                            .environment
                            .start_sink_attempt(progress.create_attempt(source, key));
                    }
                    _ => {}
                }
                continue;
            }
            let (count, first_limit, pipeline_limit) = if window.failure_count > 0 {
                (&mut retry_count, MAX_RETRIES_IN_FLIGHT, 0)
            } else {
                (&mut send_count, MAX_SENDS_IN_FLIGHT, MAX_PIPELINED_SENDS)
            };
            let mut predecessor = None;
            for index in 0..window.sends.len() {
                let limit = if predecessor.is_none() { first_limit } else { pipeline_limit };
                let (sequence, state) = &mut window.sends[index];
                let key = OutboxKey { sequence: *sequence, destination };
                match state {
                    SendState::Unsent if *count >= limit => break,
                    SendState::Unsent => {
                        (*state, *count) = (SendState::InFlight, *count + 1);
                        submit_attempt(context, source, window, key, predecessor);
                    }
                    SendState::InFlight => {}
                    SendState::Answered(_) | SendState::Removed(_) => continue,
                }
                predecessor = Some(key.sequence);
            }
        }
        next_retry_at.into_iter().for_each(|time| self.schedule_scan(time));
    }
}

fn submit_attempt(
    context: &mut Context,
    source: Source,
    window: &SendWindow,
    key: OutboxKey,
    predecessor: Option<u64>,
) {
    let entry = get_outbox_entry(source.value, key).expect("the scan has dropped cancelled sends");
    let mut send = entry.content.into_send();
    let cause = send.as_mut().and_then(|send| send.cause.take());
    let operation = send.map_or(Operation::GetVersion, |send| {
        Operation::Send(Box::new(SendAttempt {
            source: source.name.clone(),
            sequence: key.sequence,
            predecessor: predecessor.filter(|_| !is_mutation_active("send_out_of_order")),
            progress: SourceProgress {
                first_pending_sequence: window.sends[0].0,
                backup: get_backup_number(source.value),
            },
            since: window.get_since(key.sequence),
            content: send.content,
        }))
    });
    let mut request = Request::new(entry.destination, operation);
    cause.into_iter().for_each(|cause| request.set_cause(cause));
    submit_host_request(context, source.name.id(), HostRequestKey::Send(key), request);
}
