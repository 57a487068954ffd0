//! Keeps the deltas that followers may still need, so that they catch up without a snapshot.
//!
//! # Invariant
//!
//! The backlog ends at the base of the chain's first batch, or else at the proposed value. So the
//! deltas from any base that is found here lead to the proposed value.

use std::time::Duration;

use bytes::Bytes;
use cellswarm_types::mutation::is_mutation_active;
use cellswarm_types::{Timestamp, ValueId};

use super::{Batch, Follower, MAX_CATCH_UP_RETRIES, Replication};
use crate::context::Context;

const MAX_CHAIN_BATCHES: usize = 512;
const MAX_CHAIN_BYTES: usize = 128 << 10;
/// A follower that needs a snapshot can use only the deltas that are proposed during its transfer.
/// It may wait for minutes behind other cells, whose deltas would fill the host's memory.
const SNAPSHOT_TRANSFER_DURATION: Duration = Duration::from_secs(10);
/// Covers a reboot for a cell with a message every few seconds. See journal/company.md.
const MAX_BACKLOG_BYTES: usize = 2 << 10;

/// The committed deltas that an absent follower lacks, as one.
pub(super) struct Backlog {
    base: ValueId,
    delta: Vec<u8>,
}

impl Replication {
    /// True if the backlog starts at `base`.
    pub(super) fn has_backlog_from(&self, base: ValueId) -> bool {
        self.backlog.as_ref().is_some_and(|backlog| backlog.base == base)
    }

    /// Moves the backlog to the front of the chain, from which alone deltas are sent.
    pub(super) fn restore_backlog(&mut self, now: Timestamp) {
        let Some(Backlog { base, delta }) = self.backlog.take().map(|backlog| *backlog) else {
            return;
        };
        let version = self.chain.front().map_or(self.proposed, |batch| batch.base).version;
        self.chain_bytes += delta.len();
        self.chain.push_front(Batch { base, version, delta: delta.into(), proposed_at: now });
    }

    pub(super) fn concatenate_deltas(&self, base: ValueId, max_bytes: usize) -> Option<Bytes> {
        let start = self.chain.iter().rposition(|batch| batch.base == base)?;
        let batches = self.chain.range(start..);
        if batches.clone().map(|batch| batch.delta.len()).sum::<usize>() > max_bytes {
            return None;
        }
        if batches.len() == 1 {
            return Some(self.chain[start].delta.clone());
        }
        Some(batches.map(|batch| &batch.delta[..]).collect::<Vec<_>>().concat().into())
    }

    /// Removes the committed batches that no responsive follower needs or that exceed the limits.
    pub(super) fn trim_chain(&mut self, context: &Context) {
        while let Some(batch) = self.chain.front()
            && Some(batch.version) <= self.committed
        {
            let needs_batch = |follower: &Follower| {
                follower.acknowledged < Some(batch.version)
                    && follower.retry_count < MAX_CATCH_UP_RETRIES
                    && (!follower.needs_snapshot
                        || context.now - batch.proposed_at < SNAPSHOT_TRANSFER_DURATION)
            };
            if self.followers.iter().any(needs_batch)
                && self.chain.len() <= MAX_CHAIN_BATCHES
                && self.chain_bytes <= MAX_CHAIN_BYTES
            {
                return;
            }
            let batch = self.chain.pop_front().expect("it was read above");
            self.chain_bytes -= batch.delta.len();
            self.extend_backlog(context, &batch);
        }
    }

    /// Adds `batch`, which has just left the chain, or ends the backlog if no follower can use it.
    fn extend_backlog(&mut self, context: &Context, batch: &Batch) {
        let is_awaited = |base: ValueId| {
            // A follower that has not answered this ballot probably has the adopted value.
            let acknowledged = (base.ballot == self.ballot).then_some(base.version);
            let mut followers = self.followers.iter();
            followers.any(|other| other.acknowledged == acknowledged && !other.needs_snapshot)
        };
        self.backlog.take_if(|backlog| !is_awaited(backlog.base));
        let previous_bytes = self.backlog.as_ref().map_or(0, |backlog| backlog.delta.len());
        if previous_bytes + batch.delta.len() > MAX_BACKLOG_BYTES
            || context.node.memory.is_under_pressure
        {
            self.backlog.take_if(|_| !is_mutation_active("backlog_skips_delta"));
        } else if self.backlog.is_some() || is_awaited(batch.base) {
            let create_backlog = || Box::new(Backlog { base: batch.base, delta: Vec::new() });
            let delta = &mut self.backlog.get_or_insert_with(create_backlog).delta;
            delta.reserve_exact(batch.delta.len());
            delta.extend_from_slice(&batch.delta);
        }
    }
}
