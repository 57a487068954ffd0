//! Extends the admission point's refusals to the connection that caused them.
//!
//! A request that reaches the admission point has been parsed, authorized and queued. At ten times
//! the capacity, that alone uses the whole CPU of a board. So each refusal there shrinks a window of
//! the connection, and the excess is refused as soon as it is decoded. See journal/scheduler.md.

use std::hash::BuildHasher;
use std::sync::atomic::{AtomicUsize, Ordering::Relaxed};
use std::sync::{Arc, Mutex};
use std::time::{Duration, Instant};

use cellswarm_protocol::UsageTracker;
use cellswarm_types::{CellError, CellResult, Timestamp};
use rustc_hash::FxBuildHasher;

const MIN_SIZE: usize = 16;
/// The admission point therefore refuses about one request per this many answers.
const ANSWERS_PER_INCREMENT: usize = 8;
/// The limit ends after this long without a refusal.
const LIMIT_DURATION: Duration = Duration::from_secs(1);

/// What the limited connections of a node share.
pub(crate) struct OfferedLoad {
    start_time: Instant,
    /// The requests that they have offered, by cell.
    usage: Mutex<UsageTracker>,
    pub refusal_count: AtomicUsize,
}

impl Default for OfferedLoad {
    fn default() -> Self {
        Self { start_time: Instant::now(), usage: Mutex::default(), refusal_count: 0.into() }
    }
}

impl OfferedLoad {
    /// Counts a request for `cell_name`, and returns true if that cell is above its fair share.
    fn record_request(&self, now: Instant, cell_name: &str) -> bool {
        let key = FxBuildHasher.hash_one(cell_name);
        let mut usage = self.usage.lock().expect("no holder of the lock can panic");
        usage.decay_usage(Timestamp(0) + (now - self.start_time));
        usage.record_usage(key, 1);
        usage.is_above_share(key)
    }
}

struct Limit {
    size: usize,
    answer_count: usize,
    end_time: Instant,
    refusal: CellError,
}

/// Limits the requests that one pipelined connection has in the node.
pub struct ConnectionWindow {
    load: Arc<OfferedLoad>,
    limit: Option<Limit>,
}

impl ConnectionWindow {
    pub(crate) fn new(load: Arc<OfferedLoad>) -> Self {
        Self { load, limit: None }
    }

    /// Returns the error for a request to `cell_name` that must not be submitted, while the
    /// connection has `pending_count` unanswered ones. A quiet cell may exceed the window.
    pub fn check_request(
        &mut self,
        now: Instant,
        cell_name: &str,
        pending_count: usize,
    ) -> Option<&CellError> {
        self.limit.take_if(|limit| now >= limit.end_time);
        let limit = self.limit.as_mut()?;
        let is_above_share = self.load.record_request(now, cell_name);
        if pending_count < if is_above_share { limit.size } else { 2 * limit.size } {
            return None;
        }
        limit.end_time = now + LIMIT_DURATION;
        self.load.refusal_count.fetch_add(1, Relaxed);
        Some(&limit.refusal)
    }

    /// `pending_count` excludes the request that has ended with `result`.
    pub fn record_result(&mut self, now: Instant, result: &CellResult, pending_count: usize) {
        match (result, &mut self.limit) {
            (Err(refusal @ CellError { retry_after_ms: Some(_), .. }), limit) => {
                let size = limit.as_ref().map_or(pending_count, |limit| limit.size - 1);
                *limit = Some(Limit {
                    size: size.max(MIN_SIZE),
                    answer_count: 0,
                    end_time: now + LIMIT_DURATION,
                    refusal: refusal.clone(),
                });
            }
            (_, Some(limit)) => {
                limit.answer_count = (limit.answer_count + 1) % ANSWERS_PER_INCREMENT;
                limit.size += usize::from(limit.answer_count == 0);
            }
            (_, None) => {}
        }
    }
}
