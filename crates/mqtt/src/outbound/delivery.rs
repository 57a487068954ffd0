//! One event on one topic of a client: its packet and its stored form.

use std::num::{NonZeroU16, NonZeroU32};

use cellswarm_api::{EVENT_GAP_PROPERTY, EVENT_ID_PROPERTY};
use cellswarm_types::{CellName, Event, Format3Event};
use rmqtt_codec::types::{Publish, QoS};
use rmqtt_codec::v5::PublishProperties;
use serde::Serialize;
use tokio::time::Instant;

use crate::connection::Link;

/// The decoded form of [`Delivery::to_stored`].
pub type StoredDelivery = (CellName, String, Format3Event, QoS, bool, bool);

pub struct Delivery {
    pub cell: CellName,
    pub topic: String,
    /// Its payload and fallback are those for the client.
    pub event: Event,
    pub qos: QoS,
    pub expiry_time: Option<Instant>,
    /// True if a retained event gets the RETAIN flag.
    pub has_retain_flag: bool,
    /// True if its fallback gets the RETAIN flag, although that is no replay.
    pub retains_as_published: bool,
    pub follows_gap: bool,
}

pub fn compute_expiry_time(link: &Link, event: &Event) -> Option<Instant> {
    event.expiry.as_ref()?;
    let (now, clock) = (Instant::now(), link.session.server.control.node().read_clock());
    now.checked_add(event.get_remaining_lifetime(&clock)?)
}

impl Delivery {
    pub fn from_stored(link: &Link, stored: StoredDelivery) -> Self {
        let (cell, topic, event, qos, has_retain_flag, follows_gap) = stored;
        let event = Event::from(event);
        let expiry_time = compute_expiry_time(link, &event);
        Self {
            cell,
            topic,
            event,
            qos,
            expiry_time,
            has_retain_flag,
            retains_as_published: false,
            follows_gap,
        }
    }

    /// Only commands are stored, and they have no fallback.
    pub fn to_stored(&self) -> impl Serialize {
        let Event {
            token, time, name, payload, swarm_time, is_retained, expiry, emitted_at, ..
        } = &self.event;
        let event = (token, time, name, payload, swarm_time, is_retained, expiry, emitted_at);
        (&self.cell, &self.topic, event, self.qos, self.has_retain_flag, self.follows_gap)
    }

    pub fn is_command(&self) -> bool {
        !self.event.is_retained
    }

    pub fn create_fallback(&self) -> Option<Self> {
        Some(Self {
            event: self.event.create_fallback()?,
            cell: self.cell.clone(),
            topic: self.topic.clone(),
            expiry_time: None,
            ..*self
        })
    }

    pub fn count_heap_bytes(&self) -> usize {
        self.cell.as_str().len() + self.topic.len() + self.event.estimate_memory_bytes()
            - size_of::<Event>()
    }

    pub fn build_publish(&self, link: &Link, packet_id: NonZeroU16, is_resend: bool) -> Publish {
        let mut user_properties =
            vec![(EVENT_ID_PROPERTY.into(), self.event.token.to_string().into())];
        user_properties
            .extend(self.follows_gap.then(|| (EVENT_GAP_PROPERTY.into(), "true".into())));
        let message_expiry_interval = self.expiry_time.map(|time| {
            NonZeroU32::new((time - link.now).as_secs().try_into().unwrap_or(u32::MAX))
                .unwrap_or(NonZeroU32::MIN)
        });
        // A bridged 3.1.1 broker would retain the value beyond its expiry.
        let may_be_retained =
            self.event.is_retained && !(self.expiry_time.is_some() && link.packets.is_bridge());
        Publish {
            dup: is_resend,
            retain: self.has_retain_flag && may_be_retained,
            qos: self.qos,
            topic: self.topic.as_str().into(),
            packet_id: (self.qos != QoS::AtMostOnce).then_some(packet_id),
            payload: self.event.payload.clone(),
            properties: Some(PublishProperties {
                user_properties,
                message_expiry_interval,
                ..Default::default()
            }),
        }
    }
}
