//! One cell whose current value expires, falls back and is deleted, while random nodes read it.
//!
//! No read may return an expired "on", no value, or a value older than one that an earlier request saw.

use std::collections::BTreeMap;
use std::time::Duration;

use cellswarm_types::{
    CellResult, CurrentValues, Effects, EmittedEvent, EventPosition, EventStream, FencingToken,
    LocatedBatch, Operation, Request, Timestamp,
};

use crate::node::{Input, Process};
use crate::random::Random;
use crate::true_clock::TrueClock;

pub(crate) const SWITCH_METHOD: &str = "switch_relay_on";
const CELL: &str = "kv/relay";
/// The clients' request IDs stay below this.
const FIRST_REQUEST_ID: u64 = 1 << 63;
const REQUEST_INTERVAL: Duration = Duration::from_millis(300);
const REQUEST_TIMEOUT: Duration = Duration::from_secs(2);
const LIFETIMES_MS: [u64; 3] = [200, 1500, 600_000];

pub(crate) fn switch_relay_on(random: &mut Random) -> Effects {
    let event = EmittedEvent {
        expires_in_ms: Some(random.draw_element(&LIFETIMES_MS)),
        fallback: Some("off".into()),
        ..EmittedEvent::new("pump", "on".into())
    };
    Effects { events: vec![event], ..Effects::default() }
}

struct PendingRequest {
    is_read: bool,
    /// The event with `min_token` is at least this old.
    min_age: Duration,
    min_token: Option<FencingToken>,
}

pub(crate) struct Relay {
    pub is_running: bool,
    random: Random,
    next_time: Timestamp,
    next_request_id: u64,
    requests: BTreeMap<u64, PendingRequest>,
    /// The current value has at least this token.
    min_token: Option<FencingToken>,
    token_seen_at: Timestamp,
}

impl Relay {
    pub fn new(random: Random) -> Self {
        Self {
            is_running: false,
            random,
            next_time: Timestamp(0),
            next_request_id: FIRST_REQUEST_ID,
            requests: BTreeMap::new(),
            min_token: None,
            token_seen_at: Timestamp(0),
        }
    }

    pub fn submit_due_request(&mut self, now: Timestamp, process: &mut Process) {
        if !self.is_running || now < self.next_time {
            return;
        }
        let is_read = self.random.draw_bool(0.75);
        let operation = if is_read {
            let (stream, start) = (EventStream::Events, EventPosition::Now);
            Operation::ReadEvents { stream, start, current_values: CurrentValues::Always }
        } else if self.min_token.is_some() && self.random.draw_bool(0.2) {
            Operation::Delete { is_forced: false }
        } else {
            let (method, payload) = (SWITCH_METHOD.into(), "".into());
            Operation::Call { method, payload, is_read_only: false, min_deployment: 0 }
        };
        let request = Request::new(CELL.parse().expect("the name is valid"), operation).into();
        let request_id = self.next_request_id;
        (self.next_request_id, self.next_time) = (request_id + 1, now + REQUEST_INTERVAL);
        self.requests.insert(
            request_id,
            PendingRequest {
                is_read,
                min_age: now - self.token_seen_at,
                min_token: self.min_token,
            },
        );
        process
            .schedule_input(now, Input::Request { request_id, request, timeout: REQUEST_TIMEOUT });
    }

    /// Returns false if `request_id` is a client's.
    pub fn check_result(
        &mut self,
        clock: &TrueClock,
        request_id: u64,
        result: &CellResult,
    ) -> bool {
        let Some(request) = self.requests.remove(&request_id) else { return false };
        let Ok(response) = result else { return true };
        let mut token = Some(FencingToken { version: response.version, index: 0 });
        if request.is_read {
            let page: LocatedBatch = response.decode_body().expect("replies arrive intact");
            let value = page.batch.current_values.unwrap_or_default().pop();
            token = value.as_ref().map(|value| value.token);
            assert!(
                token >= request.min_token,
                "relay: read {token:?} after {:?}",
                request.min_token
            );
            if let Some(expiry) = value.and_then(|value| value.expiry)
                && token == request.min_token
                && !clock.has_faulty_monotonic_clock.get()
            {
                assert!(
                    request.min_age.as_millis() <= expiry.lifetime_ms.into(),
                    "relay: read {token:?} after its expiry"
                );
            }
        }
        if token > self.min_token {
            (self.min_token, self.token_seen_at) = (token, clock.now.get());
        }
        true
    }
}
