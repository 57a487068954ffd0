//! Passes clients' requests through the admission queue to the protocol.

use std::time::Duration;

use cellswarm_protocol::{Environment, create_overload_error, is_subscription};
use cellswarm_types::{Engine, Request, Timestamp};

use super::Runtime;
use crate::admission::{Decision, WaitingRequest};

impl<E: Engine> Runtime<E> {
    /// Ends in one [`crate::Event::RequestCompleted`] within `timeout`.
    pub fn submit_request(&mut self, request_id: u64, request: Request, timeout: Duration) {
        let Some(protocol) = &mut self.protocol else {
            let error = self.create_uninitialized_error();
            return self.context.complete_request(request_id, Err(error));
        };
        let context = &mut self.context;
        // The protocol refuses requests at once while the node is overloaded.
        if request.cell.is_system() || is_subscription(&request) || context.is_overloaded() {
            return protocol.submit_request(context, request_id, request, timeout);
        }
        let (arrival_time, deadline) = (context.now(), context.now() + timeout);
        context.admission.push_request(WaitingRequest {
            request_id,
            request,
            arrival_time,
            deadline,
        });
    }

    pub fn read_clock(&self) -> cellswarm_types::ClockReading {
        self.context.read_clock()
    }

    /// Returns the time of the next timer, or `None` before the protocol has started.
    pub(super) fn advance_protocol(&mut self) -> Option<Timestamp> {
        let (protocol, context) = (self.protocol.as_mut()?, &mut self.context);
        let now = context.now();
        while let Some(decision) = context.admission.poll_decision(now) {
            match decision {
                Decision::Admit(WaitingRequest { request_id, request, deadline, .. }) => {
                    protocol.submit_request(context, request_id, request, deadline - now);
                }
                Decision::Refuse(request_id) => {
                    context.complete_request(request_id, Err(create_overload_error()));
                }
            }
        }
        let protocol_time = protocol.advance(context);
        context.admission.get_next_timeout(now).into_iter().chain([protocol_time]).min()
    }
}
