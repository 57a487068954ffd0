//! Linearizability per cell.
//!
//! The responses restrict the search: calls are sorted by [`Rank`], and porcupine searches the
//! orders of the calls that share one. The model verifies that the whole order respects real time,
//! so a wrong version can fail a valid history but never pass an invalid one. Linearizability is
//! compositional, so each key is searched separately.

use std::sync::OnceLock;
use std::sync::atomic::{AtomicU64, Ordering};

use cellswarm_types::{Timestamp, Version};

use crate::key_history::{CompletedCall, KeyHistory, list_completed_calls};
use crate::model::{IndeterminateWrites, KeyState};
use crate::{Message, Operation, Reply, Verdict};

/// Porcupine's memory is quadratic in the length of a history, so it gets segments of this length.
const MIN_SEGMENT_LENGTH: usize = 256;
/// Bounds the search of one segment. Reaching it is reported as a violation.
const MAX_STEP_COUNT: u64 = 5_000_000;

/// The position of a call in the order of its key, as far as its response determines it.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, PartialOrd, Ord)]
struct Rank {
    version: Version,
    /// The value of a counter or the length of a list after the call. Neither ever decreases.
    progress: u64,
    is_read: bool,
    call_time: Timestamp,
}

type RankedCall<'a> = (Rank, CompletedCall<'a>);

fn rank_calls<'a>(key: &KeyHistory<'a>) -> Vec<RankedCall<'a>> {
    let is_monotonic = key.messages.iter().all(|message| {
        matches!(
            message.command.operation,
            Operation::Get | Operation::Add(_) | Operation::Append(_)
        )
    });
    let get_rank = |&CompletedCall { message, version, call_time, reply, .. }: &CompletedCall| {
        let progress = match reply {
            _ if !is_monotonic => return Rank { version, ..Rank::default() },
            Reply::Length(length) => *length,
            _ => reply.get_scalar().unwrap_or(reply.get_elements().len() as u64),
        };
        Rank { version, progress, is_read: message.command.is_read_only(), call_time }
    };
    let mut calls: Vec<_> =
        key.completed_calls.iter().map(|call| (get_rank(call), *call)).collect();
    calls.sort_by_key(|(rank, _)| *rank);
    calls
}

/// Checks that no call has a lower version than one that returned before it started.
pub fn check_version_order(messages: &[&Message], verdict: &mut Verdict) {
    let mut calls: Vec<_> =
        messages.iter().flat_map(|message| list_completed_calls(message)).collect();
    calls.sort_by_key(|call| (call.version, call.call_time));
    let Some(mut last_started) = calls.first() else { return };
    for call in &calls {
        if call.return_time < last_started.call_time {
            verdict.add_violation(format!("{last_started} started after {call} had returned"));
        }
        if call.call_time > last_started.call_time {
            last_started = call;
        }
    }
}

pub fn check_key(key: &KeyHistory, verdict: &mut Verdict) {
    let pending = IndeterminateWrites::new(&key.indeterminate_writes);
    let mut state = KeyState::default();
    let calls = rank_calls(key);
    let mut remaining_calls = &calls[..];
    while !remaining_calls.is_empty() {
        let (segment, remainder) = remaining_calls.split_at(get_segment_length(remaining_calls));
        verdict.checked_count += segment.len();
        match search_segment(segment, state, &pending) {
            Ok(final_state) => (state, remaining_calls) = (final_state, remainder),
            Err(violation) => return verdict.add_violation(violation),
        }
    }
}

/// A segment ends only after a rank whose final value is the same in every valid order.
fn get_segment_length(calls: &[RankedCall]) -> usize {
    let is_blind_write = |(_, call): &RankedCall| {
        matches!(call.get_operation(), Operation::Put(_) | Operation::Delete)
    };
    let mut length = 0;
    for batch in calls.chunk_by(|left, right| left.0 == right.0) {
        length += batch.len();
        if length >= MIN_SEGMENT_LENGTH && (batch.len() == 1 || !batch.iter().any(is_blind_write)) {
            break;
        }
    }
    length
}

/// Returns the state after `calls`, or the description of a violation.
fn search_segment(
    calls: &[RankedCall],
    initial_state: KeyState,
    pending: &IndeterminateWrites,
) -> Result<KeyState, String> {
    let search = Search {
        calls,
        pending,
        initial_state,
        final_state: OnceLock::new(),
        step_count: AtomicU64::new(0),
        max_depth: AtomicU64::new(0),
    };
    porcupine_rs::check_operations(&search.list_operations());
    search.final_state.into_inner().ok_or_else(|| {
        let (failed_rank @ Rank { version, .. }, _) = calls[search.max_depth.into_inner() as usize];
        let start_index = calls.partition_point(|(rank, _)| *rank < failed_rank).saturating_sub(1);
        let context = calls[start_index..].iter().take_while(|(rank, _)| *rank <= failed_rank);
        let context: Vec<_> = context.take(8).map(|(_, call)| call.to_string()).collect();
        let is_exhausted = search.step_count.into_inner() > MAX_STEP_COUNT;
        let cause =
            if is_exhausted { "the search limit was reached at" } else { "no order explains" };
        format!("{cause} version {version}: {}", context.join("; "))
    })
}

/// One run of porcupine. Its model has no instance, so each operation refers to this context.
#[derive(Debug)]
struct Search<'a> {
    calls: &'a [RankedCall<'a>],
    pending: &'a IndeterminateWrites<'a>,
    initial_state: KeyState,
    /// Set when an order of all `calls` is found.
    final_state: OnceLock<KeyState>,
    step_count: AtomicU64,
    max_depth: AtomicU64,
}

impl Search<'_> {
    /// Shifts the times of each rank's calls so that they follow those of the rank before.
    fn list_operations(&self) -> Vec<porcupine_rs::Operation<&Self>> {
        let mut operations = Vec::with_capacity(self.calls.len());
        let mut next_time = 0;
        for batch in self.calls.chunk_by(|left, right| left.0 == right.0) {
            let first_call_time =
                batch.iter().map(|(_, call)| call.call_time).min().unwrap_or_default();
            let offset = next_time - first_call_time.0 as i64;
            for (_, call) in batch {
                let return_time = call.return_time.0 as i64 + offset;
                next_time = next_time.max(return_time + 1);
                operations.push(porcupine_rs::Operation {
                    client_id: None,
                    call_time: call.call_time.0 as i64 + offset,
                    return_time,
                    op: (self, operations.len()),
                    metadata: None,
                });
            }
        }
        operations
    }
}

impl porcupine_rs::Model for &Search<'_> {
    /// The number of linearized calls and the state after them.
    type State = (usize, KeyState);
    /// The search and an index into its `calls`.
    type Op = (Self, usize);
    type Metadata = ();

    fn init() -> Self::State {
        Self::State::default()
    }

    fn step((depth, state): &Self::State, (search, index): &Self::Op) -> (bool, Self::State) {
        let mut state = if *depth == 0 { &search.initial_state } else { state }.clone();
        let depth = depth + 1;
        let is_valid = search.step_count.fetch_add(1, Ordering::Relaxed) < MAX_STEP_COUNT
            && state.apply_call(&search.calls[*index].1, search.pending).is_some();
        if is_valid {
            search.max_depth.fetch_max(depth as u64, Ordering::Relaxed);
            if depth == search.calls.len() {
                search.final_state.get_or_init(|| state.clone());
            }
        }
        (is_valid, (depth, state))
    }
}
