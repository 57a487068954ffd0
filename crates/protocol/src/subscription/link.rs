//! One end of a link: delivers items once and in order over messages that may be lost or reordered.
//!
//! One frame is in flight at a time, so the items that are queued meanwhile share the next. When
//! either end starts a new [`Session`], both discard their items and the other's interests.

use std::collections::VecDeque;
use std::time::Duration;

use bytes::Bytes;
use cellswarm_types::codec::encode;
use cellswarm_types::mutation::is_mutation_active;
use cellswarm_types::{ReplicaId, SubscriptionId, Timestamp};

use super::message::{
    Frame, InterestChange, Notice, RELAYED_TRANSFER_KEY, Session, SubscriptionMessage, TRANSFER_KEY,
};
use crate::context::Context;

/// A frame takes items until it has this length.
pub(super) const FRAME_BYTES: usize = 32 << 10;
/// A longer frame takes several packets, which the transport retransmits.
const PACKET_BYTES: usize = 1500;
const RETRANSMISSION_TIMEOUT: Duration = Duration::from_millis(40);
/// The timeout doubles each time, so these take 600 ms. The peer is then unresponsive.
const MAX_TIMEOUT_COUNT: u32 = 4;
/// A link whose frame is unanswered for this long needs a new session.
const SESSION_TIMEOUT: Duration = Duration::from_secs(15);
/// For this long after a link was unresponsive, its frames also go through a third node, unless
/// the direct path proves to work. On a path that is only congested, the copies would keep it so.
const RELAY_DURATION: Duration = Duration::from_secs(10);

struct SentFrame {
    end_index: u64,
    first_sent_at: Timestamp,
    resend_at: Timestamp,
    /// True if its transfer may have completed since it was last sent, so that the answer is under way.
    was_transfer_pending: bool,
}

pub(super) struct SubscriptionLink {
    pub peer: ReplicaId,
    /// Of the peer, according to gossip.
    pub boot_count: u64,
    /// The consecutive polls at which the peer was unresponsive, although other nodes reached it.
    pub partitioned_poll_count: u32,
    pub channel: Channel,
    /// The node that has forwarded a frame of the peer, until that frame is answered.
    pub answer_relay: Option<ReplicaId>,
    /// The node that forwards all frames, and until when.
    relay: Option<(ReplicaId, Timestamp)>,
    local_session: Session,
    remote_session: Option<Session>,
    timeout_count: u32,
}

/// The state of one pair of sessions.
#[derive(Default)]
pub(super) struct Channel {
    /// True once the peer has named the local session. Earlier items are discarded.
    pub is_established: bool,
    /// The pattern whose listing the peer is sending.
    pub listed_pattern: Option<SubscriptionId>,
    pub queued_bytes: usize,
    /// The unacknowledged items, from `first_index` on.
    queue: VecDeque<Bytes>,
    first_index: u64,
    sent_frame: Option<SentFrame>,
    received_count: u64,
    is_answer_due: bool,
    is_probe_due: bool,
    has_direct_frame: bool,
    /// The index after the last item that must leave without delay.
    urgent_end_index: u64,
}

impl Channel {
    fn push_item(&mut self, item: Bytes, is_urgent: bool) {
        if self.is_established {
            self.queued_bytes += item.len();
            self.queue.push_back(item);
            if is_urgent {
                self.urgent_end_index = self.first_index + self.queue.len() as u64;
            }
        }
    }
}

impl SubscriptionLink {
    pub fn new(context: &Context, peer: ReplicaId) -> Self {
        Self {
            peer,
            boot_count: context.environment.get_boot_count(peer),
            partitioned_poll_count: 0,
            channel: Channel::default(),
            answer_relay: None,
            relay: None,
            local_session: (context.settings.boot_count, context.now.0),
            remote_session: None,
            timeout_count: 0,
        }
    }

    pub fn start_session(&mut self) {
        self.local_session.1 += 1;
        self.channel = Channel::default();
    }

    pub fn push_item(&mut self, item: Bytes) {
        self.channel.push_item(item, true);
    }

    pub fn send_change(&mut self, change: InterestChange) {
        self.queue_change(change, true);
    }

    /// Unless it `is_urgent`, `change` waits for the next frame or probe. No push may depend on it yet.
    pub fn queue_change(&mut self, change: InterestChange, is_urgent: bool) {
        let item = encode(&Notice::Interest(change)).into_boxed_slice().into();
        self.channel.push_item(item, is_urgent);
    }

    pub fn has_deferred_items(&self) -> bool {
        let Channel { sent_frame, queue, first_index, urgent_end_index, .. } = &self.channel;
        sent_frame.is_none() && !queue.is_empty() && urgent_end_index <= first_index
    }

    /// Makes the next frame ask for an answer, even if it has no items.
    pub fn start_probe(&mut self) {
        self.channel.is_probe_due = self.channel.sent_frame.is_none();
    }

    pub fn is_unresponsive(&self) -> bool {
        self.timeout_count == MAX_TIMEOUT_COUNT
    }

    pub fn has_session_timed_out(&self, now: Timestamp) -> bool {
        self.channel
            .sent_frame
            .as_ref()
            .is_some_and(|sent| now - sent.first_sent_at >= SESSION_TIMEOUT)
    }

    /// Returns `None` for an unresponsive link, which is retried only at polls.
    pub fn get_resend_time(&self) -> Option<Timestamp> {
        Some(self.channel.sent_frame.as_ref()?.resend_at).filter(|_| !self.is_unresponsive())
    }

    /// Discards the channel if the peer's `session` is new. Must precede `handle_frame`.
    pub fn handle_session(&mut self, session: Session) {
        if Some(session) > self.remote_session {
            (self.remote_session, self.channel) = (Some(session), Channel::default());
        }
    }

    /// Returns the new items of `frame`, or `None` if it belongs to other sessions.
    pub fn handle_frame(&mut self, mut frame: Frame, is_direct: bool) -> Option<Vec<Bytes>> {
        let channel = &mut self.channel;
        channel.is_answer_due |= frame.needs_answer;
        if (Some(frame.sender), frame.receiver) != (self.remote_session, Some(self.local_session)) {
            return None;
        }
        channel.is_established = true;
        channel.has_direct_frame |= is_direct;
        if is_direct && frame.has_direct_frame {
            self.timeout_count = self.timeout_count.min(MAX_TIMEOUT_COUNT / 2);
            (self.relay, self.partitioned_poll_count) = (None, 0);
        }
        while let Some(item) =
            channel.queue.pop_front_if(|_| channel.first_index < frame.received_count)
        {
            channel.first_index += 1;
            channel.queued_bytes -= item.len();
        }
        if channel.sent_frame.as_ref().is_none_or(|sent| sent.end_index <= frame.received_count) {
            (channel.sent_frame, self.timeout_count, self.partitioned_poll_count) = (None, 0, 0);
            channel.queue.shrink_to(2 * channel.queue.len());
        }
        let duplicate_count = channel.received_count.checked_sub(frame.first_index)?;
        frame.items.drain(..duplicate_count.min(frame.items.len() as u64) as usize);
        channel.received_count += frame.items.len() as u64;
        Some(frame.items)
    }

    pub fn has_sent_frame(&self) -> bool {
        self.channel.sent_frame.is_some()
    }

    /// Sends the next frames also through a random third node.
    pub fn select_relay(&mut self, context: &mut Context) {
        let mut relays = context.environment.list_live_peers();
        relays.retain(|&relay| relay != self.peer && !is_mutation_active("skip_link_report"));
        let relay = relays.get(context.draw_random() as usize % relays.len().max(1));
        self.relay = relay.map(|&relay| (relay, context.now + RELAY_DURATION));
    }

    /// Returns the messages that carry `frame`, each with its receiver.
    pub fn address_frame(
        &mut self,
        context: &Context,
        frame: Frame,
        is_resend: bool,
    ) -> impl Iterator<Item = (ReplicaId, SubscriptionMessage)> + use<> {
        self.relay.take_if(|(_, time)| *time <= context.now || !context.is_alive(self.peer));
        let relay = self.answer_relay.take().or(self.relay.map(|(relay, _)| relay));
        // The transport itself retransmits a frame of several packets.
        let remove_redundant_items = |mut frame: Frame, receiver, transfer_key| {
            let is_redundant = context.environment.is_transfer_pending(receiver, transfer_key)
                || is_mutation_active("push_without_retransmission");
            frame.items.retain(|_| !is_redundant);
            frame
        };
        let relayed = relay.map(|relay| {
            let frame = match is_resend {
                true => remove_redundant_items(frame.clone(), relay, RELAYED_TRANSFER_KEY),
                false => frame.clone(),
            };
            let (from, to) = (context.local_replica(), self.peer);
            (relay, SubscriptionMessage::Relayed { from, to, frame })
        });
        let frame = match is_resend || relay.is_some() {
            true => remove_redundant_items(frame, self.peer, TRANSFER_KEY),
            false => frame,
        };
        relayed.into_iter().chain([(self.peer, SubscriptionMessage::Frame(frame))])
    }

    /// Returns the frame to send, if one is due.
    pub fn poll_frame(&mut self, context: &Context) -> Option<Frame> {
        let (channel, mut items) = (&mut self.channel, Vec::new());
        let needs_answer = match &channel.sent_frame {
            None => {
                channel.is_probe_due
                    || !channel.is_established
                    || channel.first_index < channel.urgent_end_index
            }
            Some(sent) => sent.resend_at <= context.now,
        };
        if needs_answer {
            let previous = channel.sent_frame.take();
            self.timeout_count =
                MAX_TIMEOUT_COUNT.min(self.timeout_count + u32::from(previous.is_some()));
            let mut byte_count = 0;
            let has_capacity = |item: &&Bytes| {
                byte_count += item.len();
                byte_count < FRAME_BYTES + item.len()
            };
            items.extend(channel.queue.iter().take_while(has_capacity).cloned());
            let mut end_index = channel.first_index + items.len() as u64;
            // After a transfer, one frame without items asks whether they have arrived.
            if let Some(sent) = previous.as_ref().filter(|sent| sent.was_transfer_pending)
                && self.timeout_count < MAX_TIMEOUT_COUNT
            {
                (items, end_index) = (Vec::new(), sent.end_index);
            }
            let was_transfer_pending = items.iter().map(Bytes::len).sum::<usize>() > PACKET_BYTES
                || context.environment.is_transfer_pending(self.peer, TRANSFER_KEY);
            let timeout =
                RETRANSMISSION_TIMEOUT * (1 << self.timeout_count.min(MAX_TIMEOUT_COUNT - 1));
            let timeout =
                timeout.max(context.scale_peer_timeout(self.peer, RETRANSMISSION_TIMEOUT));
            channel.is_probe_due = false;
            channel.sent_frame = Some(SentFrame {
                end_index,
                was_transfer_pending,
                first_sent_at: previous.map_or(context.now, |sent| sent.first_sent_at),
                resend_at: context.now + timeout,
            });
        }
        (std::mem::take(&mut channel.is_answer_due) || needs_answer).then(|| Frame {
            sender: self.local_session,
            receiver: self.remote_session,
            received_count: channel.received_count,
            first_index: channel.first_index,
            items,
            needs_answer,
            has_direct_frame: std::mem::take(&mut channel.has_direct_frame),
        })
    }
}
