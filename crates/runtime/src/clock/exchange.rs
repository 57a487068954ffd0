//! The exchange of clock state between two nodes: a request, a reply, and a reply to that reply.
//!
//! # Invariant
//!
//! State travels only in replies. The receiver thus knows that it is at most one round trip old,
//! however long a message waited in a queue or in a paused process.

use std::time::Duration;

use cellswarm_types::{ReplicaId, Timestamp};
use rand::RngExt;
use serde::{Deserialize, Serialize};

use super::timelines::Timeline;
use super::votes::Vote;
use super::{CalendarState, NodeClock, TimeSettings, draw_timeline_id};

/// A later reply is too imprecise to use.
const MAX_ROUND_TRIP: Duration = Duration::from_secs(1);
/// The share of exchanges that carry all timelines although the digests are equal.
const FULL_EXCHANGE_PROBABILITY: f64 = 0.125;

#[derive(Clone, Copy, Debug, Serialize, Deserialize)]
struct Request {
    /// Identifies the start of the node to which `send_time` belongs.
    nonce: u32,
    send_time: Timestamp,
    /// `None` asks for all timelines.
    digest: Option<u32>,
    settings_revision: u64,
}

#[derive(Debug, Serialize, Deserialize)]
struct Reply {
    request: Request,
    timelines: Vec<Timeline>,
    calendar: CalendarState,
    vote: Option<Vote>,
    /// Set if they are newer than the requester's.
    settings: Option<TimeSettings>,
    has_current_settings: bool,
}

#[derive(Debug, Serialize, Deserialize)]
pub(crate) struct ClockMessage {
    request: Option<Request>,
    reply: Option<Box<Reply>>,
}

impl NodeClock {
    pub fn start_exchange(&mut self, now: Timestamp) -> ClockMessage {
        let is_full = self.fast_round_count > 0 || self.rng.random_bool(FULL_EXCHANGE_PROBABILITY);
        ClockMessage { request: Some(self.create_request(now, is_full)), reply: None }
    }

    /// Returns the message to send back.
    pub fn handle_message(
        &mut self,
        now: Timestamp,
        peer: ReplicaId,
        message: ClockMessage,
    ) -> Option<ClockMessage> {
        self.advance_state(now);
        let is_first_message = message.reply.is_none();
        if let Some(reply) = message.reply.filter(|reply| reply.request.nonce == self.nonce) {
            self.merge_reply(now, peer, *reply);
        }
        let request = message.request?;
        let is_full = request.digest != Some(self.timelines.compute_digest());
        let reply = Reply {
            request,
            timelines: self.timelines.list_shared_timelines(is_full, self.get_anchor_timeline()),
            calendar: self.calendar.get_state(now),
            vote: self.wall_clock.create_vote(now, &self.timelines),
            settings: (self.settings.revision > request.settings_revision)
                .then(|| self.settings.clone()),
            has_current_settings: self.settings_check.is_current(),
        };
        let request = is_first_message.then(|| self.create_request(now, is_full));
        Some(ClockMessage { request, reply: Some(reply.into()) })
    }

    fn create_request(&self, now: Timestamp, is_full: bool) -> Request {
        let digest = (!is_full).then(|| self.timelines.compute_digest());
        Request {
            nonce: self.nonce,
            send_time: now,
            digest,
            settings_revision: self.settings.revision,
        }
    }

    fn merge_reply(&mut self, now: Timestamp, peer: ReplicaId, reply: Reply) {
        self.first_reply_time.get_or_insert(now);
        let round_trip = now - reply.request.send_time;
        if round_trip > MAX_ROUND_TRIP {
            return;
        }
        if let Some(settings) = reply.settings {
            self.set_settings(settings);
        }
        self.settings_check.record_reply(peer, reply.has_current_settings);
        let round_trip_us = round_trip.as_micros() as i64;
        let mut has_stepped = false;
        for mut timeline in reply.timelines {
            timeline.bounds = timeline.bounds.add_elapsed(0, Some(round_trip_us));
            has_stepped |= self.timelines.merge_timeline(timeline);
        }
        if self.timelines.is_own_contradicted() {
            let (id, start_time) = (draw_timeline_id(&mut self.rng), self.swarm_time.get_time(now));
            self.timelines.start_own_timeline(id, start_time);
        }
        has_stepped |= self.calendar.merge_state(now, &self.timelines, reply.calendar);
        if !self.is_ready {
            self.start_fast_rounds(now);
        }
        self.votes.record_vote(now, peer, reply.vote, round_trip_us);
        self.publish_state(now, has_stepped);
    }
}
