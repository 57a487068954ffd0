//! What the calls of a publish need to know of the moment at which it was read.

use std::sync::Arc;

use cellswarm_types::{Cause, Expiry, Request};
use rmqtt_codec::types::Publish;
use tokio::time::Instant;

use super::ConnectionContext;

#[derive(Default)]
pub struct Arrival {
    time: Option<Instant>,
    /// From the Message Expiry Interval.
    expiry: Option<Box<Expiry>>,
}

impl Arrival {
    pub fn new(connection: &ConnectionContext, publish: &Publish) -> Self {
        let create_expiry = |interval_seconds: u32| {
            let now = connection.session.server.control.node().read_clock().get_instant();
            Box::new(Expiry {
                start: now.subtract_ms(connection.packets.get_max_packet_age().as_millis() as u64),
                lifetime_ms: u64::from(interval_seconds) * 1000,
            })
        };
        let properties = publish.properties.as_ref();
        let interval = properties.and_then(|properties| properties.message_expiry_interval);
        Self {
            time: Some(connection.now),
            expiry: interval.map(|seconds| create_expiry(seconds.get())),
        }
    }

    /// `request` has just been built, which may be long after the arrival.
    pub fn apply_to_request(&self, request: &mut Request) {
        if let Some(expiry) = &self.expiry {
            request.set_expiry(**expiry);
        }
        if let Some((cause, time)) = request.get_cause().zip(self.time) {
            let received_at = cause.received_at.saturating_sub(time.elapsed().as_millis() as u64);
            request.set_cause(Arc::new(Cause { received_at, ..Cause::clone(cause) }));
        }
    }
}
