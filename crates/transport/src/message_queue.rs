//! The unfragmented messages that wait for one peer at one priority.
//!
//! Messages are framed into batches of at most one packet. Batch buffers are reused through a
//! pool, so queueing allocates nothing in steady state and an idle peer holds no buffer.

use std::collections::VecDeque;

use cellswarm_types::flow_control::MAX_MESSAGE_AGE;
use cellswarm_types::{Charge, Priority, Quota, Timestamp};

use crate::PRIORITY_COUNT;
use crate::quota::reduce_limit;
use crate::wire::{Frame, MAX_FRAMES_BYTES, MAX_MESSAGE_HEADER_BYTES};

/// The limit of batches over all peers, by priority.
const BATCH_LIMITS: [usize; PRIORITY_COUNT] = [1536, 1536, 1536, 512];
const MAX_POOLED_BUFFERS: usize = 128;

#[derive(Default)]
pub struct BatchPool {
    buffers: Vec<Vec<u8>>,
    quotas: [Quota; PRIORITY_COUNT],
}

struct Batch {
    frames: Vec<u8>,
    message_count: u64,
    first_queued_at: Timestamp,
    last_queued_at: Timestamp,
    _charge: Charge,
}

impl Batch {
    /// The age condition makes a batch expire even if messages keep arriving.
    fn can_append(&self, now: Timestamp, message: &[u8], max_frames_bytes: usize) -> bool {
        self.frames.len() + MAX_MESSAGE_HEADER_BYTES + message.len() <= max_frames_bytes
            && now - self.first_queued_at < MAX_MESSAGE_AGE / 4
    }
}

#[derive(Default)]
pub struct MessageQueue {
    batches: VecDeque<Batch>,
}

impl MessageQueue {
    pub fn is_empty(&self) -> bool {
        self.batches.is_empty()
    }

    pub fn has_full_batch(&self) -> bool {
        self.batches.len() > 1
    }

    pub fn count_bytes(&self) -> usize {
        self.batches.iter().map(|batch| batch.frames.len()).sum()
    }

    /// Returns `None` if this queue or `pool` is full.
    pub fn push_message(
        &mut self,
        now: Timestamp,
        priority: Priority,
        message: &[u8],
        max_frames_bytes: usize,
        pool: &mut BatchPool,
    ) -> Option<()> {
        if !self
            .batches
            .back()
            .is_some_and(|batch| batch.can_append(now, message, max_frames_bytes))
        {
            let (backlog, limit) = (self.batches.len(), BATCH_LIMITS[priority as usize]);
            if backlog == 0 {
                self.batches.reserve_exact(1);
            }
            self.batches.push_back(Batch {
                _charge: pool.quotas[priority as usize]
                    .try_charge_amount(1, reduce_limit(limit, backlog))?,
                frames: pool.buffers.pop().unwrap_or_else(|| Vec::with_capacity(MAX_FRAMES_BYTES)),
                message_count: 0,
                first_queued_at: now,
                last_queued_at: now,
            });
        }
        let batch = self.batches.back_mut()?;
        Frame::Message(message).encode_into(&mut batch.frames);
        batch.message_count += 1;
        batch.last_queued_at = now;
        Some(())
    }

    /// Moves the oldest batch to `packet` unless that would exceed `max_length`, and returns the
    /// time at which it was queued.
    pub fn write_batch(
        &mut self,
        packet: &mut Vec<u8>,
        max_length: usize,
        pool: &mut BatchPool,
    ) -> Option<Timestamp> {
        let mut batch =
            self.batches.pop_front_if(|batch| packet.len() + batch.frames.len() <= max_length)?;
        packet.append(&mut batch.frames);
        if pool.buffers.len() < MAX_POOLED_BUFFERS {
            pool.buffers.push(batch.frames);
        }
        self.release_capacity();
        Some(batch.first_queued_at)
    }

    /// Returns the number of messages dropped.
    pub fn drop_stale_messages(&mut self, now: Timestamp) -> u64 {
        self.drop_batches_while(|batch| now - batch.last_queued_at > MAX_MESSAGE_AGE)
    }

    /// Returns the number of messages dropped.
    pub fn drop_all_messages(&mut self) -> u64 {
        self.drop_batches_while(|_| true)
    }

    /// Drops the batches that are longer than `max_frames_bytes`, and returns their message count.
    pub fn limit_batch_length(&mut self, max_frames_bytes: usize) -> u64 {
        let mut message_count = 0;
        self.batches.retain(|batch| {
            let is_too_long = batch.frames.len() > max_frames_bytes;
            message_count += if is_too_long { batch.message_count } else { 0 };
            !is_too_long
        });
        message_count
    }

    fn drop_batches_while(&mut self, predicate: impl Fn(&mut Batch) -> bool) -> u64 {
        let mut message_count = 0;
        while let Some(batch) = self.batches.pop_front_if(&predicate) {
            message_count += batch.message_count;
            self.release_capacity();
        }
        message_count
    }

    fn release_capacity(&mut self) {
        if self.batches.is_empty() {
            self.batches.shrink_to(4);
        }
    }
}
