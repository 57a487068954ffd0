//! Anti-entropy: pulls the records that broadcasts did not deliver.
//!
//! Every `Ack` carries a digest of the sender's table. After a mismatch, a node sends its bucket
//! digests to a peer, which returns the records of the buckets that differ.

use std::time::Duration;

use cellswarm_types::{PeerStatus, ReplicaId, Timestamp};
use rand::RngExt;

use super::message::{Body, Update, take_updates};
use super::{Membership, Source};
use crate::table::BUCKET_COUNT;

/// The interval between requests while responses contain changes. It doubles when they do not.
const MIN_INTERVAL: Duration = Duration::from_millis(200);
/// The limit on doublings while a peer's digest differs (1.6 s), and while none does (51 s).
const MAX_MISMATCH_DOUBLINGS: u32 = 3;
const MAX_DOUBLINGS: u32 = 8;
const MAX_RESPONSE_BYTES: usize = 48 << 10;
/// Limits responses to 250 kB/s, a fifth of a 10 Mbit/s link.
const RESPONSE_TIME_PER_BYTE: Duration = Duration::from_micros(4);
/// How far responses may run ahead of that rate.
const RESPONSE_BURST: Duration = Duration::from_millis(200);

#[derive(Default)]
pub(super) struct SyncState {
    last_request_time: Timestamp,
    doubling_count: u32,
    /// The last peer since the previous request whose digest differed.
    mismatched_peer: Option<ReplicaId>,
    /// The time at which all responses so far conform to the rate limit.
    response_limit_time: Timestamp,
    has_synchronized: bool,
    /// True once the table has equalled a peer's while most members in placement were alive.
    pub is_name_confirmed: bool,
}

impl SyncState {
    fn get_request_time(&self) -> Timestamp {
        let limit =
            if self.mismatched_peer.is_some() { MAX_MISMATCH_DOUBLINGS } else { MAX_DOUBLINGS };
        self.last_request_time + MIN_INTERVAL * (1 << self.doubling_count.min(limit))
    }
}

impl Membership {
    /// True once the table has equalled a peer's since this start. Until then the local view of
    /// placement and liveness may be partial, so it is no reason to move replicas.
    pub fn has_synchronized(&self) -> bool {
        self.sync.has_synchronized
    }

    pub(super) fn compare_table_digest(&mut self, peer: ReplicaId, digest: u32) {
        if digest == self.table.compute_digest() {
            self.sync.has_synchronized = true;
            self.sync.is_name_confirmed = self.sync.is_name_confirmed || self.has_live_majority();
        } else if self.table.is_alive(peer) {
            self.sync.mismatched_peer = Some(peer);
            // A peer that has just started may not have received those records yet.
            if self.get_peer_status(peer) != PeerStatus::Starting {
                self.adopt_deletions(digest);
            }
        }
    }

    pub(super) fn advance_sync(&mut self) -> Timestamp {
        if self.now >= self.sync.get_request_time() {
            // A mismatched peer is a ring neighbor, and records spread only linearly along the
            // ring. It is therefore asked only after a random peer had nothing new.
            let is_random_turn = self.sync.doubling_count == 0 || self.rng.random_ratio(1, 4);
            let mismatched_peer = self.sync.mismatched_peer.take().filter(|_| !is_random_turn);
            self.sync.last_request_time = self.now;
            self.sync.doubling_count = MAX_DOUBLINGS.min(self.sync.doubling_count + 1);
            if let Some(peer) = mismatched_peer.or_else(|| self.sample_peers(1).pop()) {
                let digests = self.table.get_bucket_digests().map(u32::to_le_bytes);
                self.send_to_peer(peer, Body::SyncRequest(digests.into()));
            }
        }
        self.sync.get_request_time()
    }

    pub(super) fn handle_sync_request(&mut self, from: ReplicaId, digests: &[[u8; 4]]) {
        let local_digests = self.table.get_bucket_digests().map(u32::to_le_bytes);
        let is_rate_limited = self.sync.response_limit_time > self.now + RESPONSE_BURST;
        if is_rate_limited || digests.len() != BUCKET_COUNT || digests == local_digests {
            return;
        }
        let is_different = |index: usize| digests[index] != local_digests[index];
        let mut members: Vec<_> =
            self.table.list_bucketed_members().filter(|&(index, _)| is_different(index)).collect();
        // A random first bucket lets consecutive truncated responses cover the whole table.
        let offset = self.rng.random_range(0..BUCKET_COUNT);
        members.sort_unstable_by_key(|(index, member)| {
            ((index + offset) % BUCKET_COUNT, member.profile.replica)
        });
        let removals = self.table.list_removals().filter(|&(index, _)| is_different(index));
        let updates = removals
            .map(|(_, replica)| Update::Removal(replica))
            .chain(members.into_iter().map(|(_, member)| member.into()));
        let updates = take_updates(updates, MAX_RESPONSE_BYTES);
        let byte_count = self.send_to_peer(from, Body::Records(updates));
        self.sync.response_limit_time = self.sync.response_limit_time.max(self.now)
            + RESPONSE_TIME_PER_BYTE * byte_count as u32;
    }

    pub(super) fn handle_records(&mut self, updates: Vec<Update>) {
        let previous_version = self.get_table_version();
        self.merge_updates(updates, Source::Table);
        if self.get_table_version() != previous_version {
            self.sync.doubling_count = 0;
        }
    }
}
