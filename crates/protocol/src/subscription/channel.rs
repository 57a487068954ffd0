//! One end of a link: delivers items once and in order over messages that may be lost or reordered.
//!
//! One frame is in flight at a time, so the items that are queued meanwhile share the next.

use std::collections::VecDeque;
use std::time::Duration;

use bytes::Bytes;
use cellswarm_types::mutation::is_mutation_active;
use cellswarm_types::{ReplicaId, Timestamp};

use super::message::{Frame, LinkId};
use crate::context::Context;

/// A frame takes items until it has this length.
pub(super) const FRAME_BYTES: usize = 32 << 10;
const RETRANSMISSION_TIMEOUT: Duration = Duration::from_millis(40);
/// The timeout doubles this many times, which takes 600 ms. The peer is then unresponsive.
const MAX_BACKOFF_STEPS: u32 = 4;

struct SentFrame {
    end_index: u64,
    resend_at: Timestamp,
    timeout_count: u32,
}

pub(super) struct Channel {
    pub id: LinkId,
    /// The unacknowledged items.
    queue: VecDeque<Bytes>,
    queued_bytes: usize,
    /// The index of the first item of `queue`.
    first_index: u64,
    sent_frame: Option<SentFrame>,
    received_count: u64,
    is_answer_due: bool,
    is_probe_due: bool,
}

impl Channel {
    pub fn new(id: LinkId) -> Self {
        Self {
            id,
            queue: VecDeque::new(),
            queued_bytes: 0,
            first_index: 0,
            sent_frame: None,
            received_count: 0,
            is_answer_due: false,
            is_probe_due: false,
        }
    }

    pub fn push_item(&mut self, item: Bytes) {
        self.queued_bytes += item.len();
        self.queue.push_back(item);
    }

    /// Makes the next frame ask for an answer, even if it has no items.
    pub fn start_probe(&mut self) {
        self.is_probe_due = self.sent_frame.is_none();
    }

    pub fn queued_bytes(&self) -> usize {
        self.queued_bytes
    }

    pub fn is_unresponsive(&self) -> bool {
        self.sent_frame.as_ref().is_some_and(|sent| sent.timeout_count == MAX_BACKOFF_STEPS)
    }

    pub fn get_resend_time(&self) -> Option<Timestamp> {
        self.sent_frame.as_ref().map(|sent| sent.resend_at)
    }

    /// Returns the items of `frame` that are new.
    pub fn handle_frame(&mut self, mut frame: Frame) -> Vec<Bytes> {
        while self.first_index < frame.received_count
            && let Some(item) = self.queue.pop_front()
        {
            self.first_index += 1;
            self.queued_bytes -= item.len();
        }
        if self.queue.is_empty() {
            self.queue.shrink_to_fit();
        }
        self.sent_frame.take_if(|sent| sent.end_index <= frame.received_count);
        self.is_answer_due |= frame.needs_answer;
        let Some(duplicate_count) = self.received_count.checked_sub(frame.first_index) else {
            return Vec::new();
        };
        frame.items.drain(..duplicate_count.min(frame.items.len() as u64) as usize);
        self.received_count += frame.items.len() as u64;
        frame.items
    }

    /// Returns the frame to send to `peer` under `transfer_key`, if one is due.
    pub fn poll_frame(
        &mut self,
        context: &Context,
        peer: ReplicaId,
        transfer_key: u64,
    ) -> Option<Frame> {
        let mut frame = Frame {
            link: self.id,
            received_count: self.received_count,
            first_index: self.first_index,
            items: Vec::new(),
            needs_answer: false,
        };
        let (is_due, timeout_count) = match &self.sent_frame {
            None => (self.is_probe_due || !self.queue.is_empty(), 0),
            Some(sent) => {
                (sent.resend_at <= context.now, MAX_BACKOFF_STEPS.min(sent.timeout_count + 1))
            }
        };
        if is_due {
            let items = self.list_frame_items();
            let timeout = RETRANSMISSION_TIMEOUT * (1 << timeout_count);
            let timeout = timeout.max(context.scale_peer_timeout(peer, RETRANSMISSION_TIMEOUT));
            self.is_probe_due = false;
            self.sent_frame = Some(SentFrame {
                end_index: self.first_index + items.len() as u64,
                resend_at: context.now + timeout,
                timeout_count,
            });
            // The transport itself retransmits a frame of several packets.
            let is_redundant = timeout_count > 0
                && (context.environment.is_transfer_pending(peer, transfer_key)
                    || is_mutation_active("push_without_retransmission"));
            if !is_redundant {
                (frame.items, frame.needs_answer) = (items, true);
            }
        }
        (std::mem::take(&mut self.is_answer_due) || frame.needs_answer).then_some(frame)
    }

    fn list_frame_items(&self) -> Vec<Bytes> {
        let (mut items, mut byte_count) = (Vec::new(), 0);
        for item in &self.queue {
            items.push(item.clone());
            byte_count += item.len();
            if byte_count >= FRAME_BYTES {
                break;
            }
        }
        items
    }
}
