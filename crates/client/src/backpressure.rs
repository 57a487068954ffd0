//! Refuses in the client the calls that an overloaded node would refuse. A flood would otherwise fill
//! the node's link. It is per cell, so other cells keep the connection. See journal/load-shedding.md.
//!
//! # Invariant
//!
//! A call to a cell with no unanswered call is always sent.

use std::collections::hash_map::Entry;
use std::time::{Duration, Instant};

use cellswarm_types::{CellError, CellId, ErrorCode};
use rustc_hash::FxHashMap;

/// A node counts as overloaded for this multiple of its last refusal's retry delay.
const RETRY_DELAYS_PER_OVERLOAD: u32 = 2;
/// An overloaded node that is silent for this long gets no more calls to busy cells. If it has
/// failed, each would have an unknown outcome, and be repeated through the other nodes.
const MAX_SILENCE: Duration = Duration::from_millis(100);
/// The unanswered calls from which a cell counts as busy.
const MIN_BUSY_CALLS: usize = 8;

#[derive(Default)]
struct PendingCell {
    request_count: usize,
    /// The end of the retry delay, if the last response for the cell was a refusal.
    refusal_end_time: Option<Instant>,
    /// The last response, if the node refused the call because the cell has no majority.
    no_majority_error: Option<Box<CellError>>,
}

struct Overload {
    refusal: CellError,
    end_time: Instant,
    last_response_time: Instant,
}

/// The state of one connection.
#[derive(Default)]
pub(crate) struct Backpressure {
    cells: FxHashMap<CellId, PendingCell>,
    /// Only a response ends it.
    overload: Option<Overload>,
}

impl Backpressure {
    pub fn is_node_overloaded(&self) -> bool {
        self.overload.is_some()
    }

    /// After `Ok`, the request must be sent, and [`Self::finish_request`] must get its response.
    pub fn start_request(&mut self, now: Instant, cell: CellId) -> Result<(), CellError> {
        let pending = self.cells.entry(cell).or_default();
        if let Some(error) = &pending.no_majority_error
            && pending.refusal_end_time.is_some_and(|time| now < time)
        {
            return Err((**error).clone());
        }
        if let Some(overload) = &self.overload
            && (pending.refusal_end_time.is_some_and(|time| now < time)
                || pending.request_count >= MIN_BUSY_CALLS
                    && now - overload.last_response_time > MAX_SILENCE)
        {
            return Err(overload.refusal.clone());
        }
        pending.request_count += 1;
        Ok(())
    }

    pub fn finish_request(&mut self, now: Instant, cell: CellId, error: Option<&CellError>) {
        let refusal = error.filter(|error| error.code == ErrorCode::Overloaded);
        let Entry::Occupied(mut entry) = self.cells.entry(cell) else {
            unreachable!("cell {cell} has a pending request and no entry");
        };
        let pending = entry.get_mut();
        pending.request_count -= 1;
        let no_majority_error = error
            .filter(|error| error.code == ErrorCode::Unavailable && error.retry_after_ms.is_some());
        pending.refusal_end_time =
            refusal.or(no_majority_error).map(|error| now + error.get_retry_delay());
        pending.no_majority_error = no_majority_error.cloned().map(Box::new);
        if pending.request_count == 0 {
            entry.remove();
        }
        self.overload = match refusal {
            Some(refusal) => Some(Overload {
                refusal: refusal.clone(),
                end_time: now + refusal.get_retry_delay() * RETRY_DELAYS_PER_OVERLOAD,
                last_response_time: now,
            }),
            None => {
                let overload = self.overload.take().filter(|overload| now < overload.end_time);
                overload.map(|overload| Overload { last_response_time: now, ..overload })
            }
        };
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn refusal_for_lack_of_a_majority_is_repeated_for_its_cell_until_the_retry_delay_ends() {
        let (mut backpressure, now) = (Backpressure::default(), Instant::now());
        let error =
            CellError { retry_after_ms: Some(800), ..ErrorCode::Unavailable.with_message("") };
        (0..2).for_each(|_| backpressure.start_request(now, CellId(0)).unwrap());
        backpressure.finish_request(now, CellId(0), Some(&error));
        assert_eq!(backpressure.start_request(now, CellId(0)), Err(error.clone()));
        assert_eq!(backpressure.start_request(now, CellId(1)), Ok(()));
        assert_eq!(backpressure.start_request(now + error.get_retry_delay(), CellId(0)), Ok(()));
    }

    #[test]
    fn silent_node_gets_few_calls_per_cell_only_if_it_was_overloaded() {
        for (code, expected_count) in
            [(ErrorCode::Overloaded, MIN_BUSY_CALLS), (ErrorCode::Unavailable, 100)]
        {
            let (mut backpressure, start_time) = (Backpressure::default(), Instant::now());
            backpressure.start_request(start_time, CellId(0)).unwrap();
            backpressure.finish_request(start_time, CellId(0), Some(&code.with_message("")));
            let now = start_time + Duration::from_secs(10);
            let sent_calls =
                (0..100).filter(|_| backpressure.start_request(now, CellId(1)).is_ok());
            assert_eq!(sent_calls.count(), expected_count);

            backpressure.finish_request(now, CellId(1), None);
            assert!((0..100).all(|_| backpressure.start_request(now, CellId(1)).is_ok()));
        }
    }
}
