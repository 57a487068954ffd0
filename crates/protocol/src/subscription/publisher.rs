//! The publishing end of links: stores other nodes' interests, and pushes notices to them.
//!
//! # Invariant
//!
//! A link receives every notice that matches its interests, or starts a new session. Its peer then
//! registers again, and reads what it missed from the cells.

use std::collections::BTreeMap;

use bytes::Bytes;
use cellswarm_types::codec::{encode, encode_into};
use cellswarm_types::memory::QUEUED_EVENT_BYTES;
use cellswarm_types::mutation::is_mutation_active;
use cellswarm_types::{
    CellId, CellName, CellPattern, Charge, DenseMap, EventStream, Quota, RecordHeader,
    SubscriptionId, SwarmTime, Timestamp,
};
use rustc_hash::FxHashSet;

use super::link::FRAME_BYTES;
use super::links::{LinkIndex, Links};
use super::message::{InterestChange, Notice};
use crate::context::Context;
use crate::packing::{PackedEntry, PackedRole};
use crate::replica::Replica;
use crate::replica_table::ReplicaTable;

/// Each listing scans all replicas, which must not stall the event loop.
const MAX_LISTINGS_PER_BATCH: usize = 4;
/// The listings of all nodes together name at most this many dormant cells, so that a pattern fits its memory.
const MAX_LISTED_DELETIONS: usize = 32_768;
/// The deleted cells of one listing take at most this memory. A listing that exceeded
/// [`QUEUED_EVENT_BYTES`] would end its link's session, and be repeated for ever.
const MAX_DELETION_BYTES: usize = QUEUED_EVENT_BYTES / 4 * 3;
/// A host whose event is uncommitted for longer reports its cell, so that no checkpoint passes that event.
const MAX_COMMIT_DELAY_MS: u64 = 2000;

/// A cell, a stream and a peer. Byte arrays need no padding.
type InterestKey = ([u8; 8], EventStream, LinkIndex);

/// Several links share it, and the last releases its memory.
struct EncodedNotice {
    encoding: Vec<u8>,
    _charge: Charge,
}

impl AsRef<[u8]> for EncodedNotice {
    fn as_ref(&self) -> &[u8] {
        &self.encoding
    }
}

#[derive(Default)]
pub(super) struct Publisher {
    cells: DenseMap<InterestKey, ()>,
    patterns: BTreeMap<(LinkIndex, SubscriptionId), (CellPattern, EventStream)>,
    /// The members of `patterns` whose cells have yet to be listed, oldest first, with their resume times.
    pending_listings: Vec<(LinkIndex, SubscriptionId, Option<SwarmTime>)>,
    memory: Quota,
}

/// Returns the notice that `replica` hosts its cell, if it does.
fn announce_host(replica: &Replica, stream: EventStream) -> Option<Notice> {
    let gate = &replica.get_host()?.event_gate;
    gate.create_announcement(&replica.record.header().name, stream).map(Notice::Segment)
}

/// True if `replica` hosts its cell, and commits its events in time.
fn can_push_events(context: &Context, replica: &Replica) -> bool {
    let is_recent = |time: SwarmTime| {
        context.environment.get_swarm_time().saturating_sub(time) < MAX_COMMIT_DELAY_MS
    };
    replica.get_host().is_some_and(|host| {
        host.event_gate.is_open() && host.event_gate.get_uncommitted_time().is_none_or(is_recent)
    })
}

/// True if gossip shows the cell's host, or a majority of its replicas, as down. Also true if this
/// replica is the last proposer that it knows of, and cannot push: the others then rely on it.
fn is_unhosted(context: &Context, replica: &Replica) -> bool {
    let RecordHeader { config, promised, .. } = replica.record.header();
    let live_count = config.members.iter().filter(|&&member| context.is_alive(member)).count();
    let is_stalled =
        promised.proposer == context.local_replica() && !can_push_events(context, replica);
    (is_stalled || !context.is_alive(promised.proposer) || live_count < config.quorum_size())
        && !is_mutation_active("checkpoint_passes_unhosted_cell")
}

/// Returns a cheap test that holds for each packed replica for which [`is_unhosted`] does.
fn create_unhosted_filter(
    context: &Context,
    replicas: &ReplicaTable,
) -> impl Fn(&PackedEntry) -> bool + use<> {
    let known_ids = replicas.get_packed_table().list_replica_ids().iter().copied();
    let (down_ids, local_replica) = (
        FxHashSet::from_iter(known_ids.filter(|&id| !context.is_alive(id))),
        context.local_replica(),
    );
    move |PackedEntry { replica, .. }| {
        let (host, config) = (replica.promised.proposer, &replica.config);
        let live_members = config.members.iter().filter(|member| !down_ids.contains(member));
        (host == local_replica && !replica.is_host())
            || down_ids.contains(&host)
            || live_members.count() < config.quorum_size()
    }
}

/// Returns the dormant cells of `pattern` that may have been deleted since `resume_time`, newest first.
/// A read of such a cell reports the events that its deletion dropped, and returns its fallbacks.
/// Every replica names it, because its last host may have failed before gossip shows that.
fn list_deleted_cells(
    context: &Context,
    replicas: &ReplicaTable,
    pattern: &CellPattern,
    resume_time: SwarmTime,
) -> Vec<CellName> {
    let age_ms = context.environment.read_clock().swarm_time.saturating_sub(resume_time);
    let min_time =
        context.now.0.checked_sub(age_ms.saturating_add(1).saturating_mul(1000)).map(Timestamp);
    let deletions = replicas.get_packed_table().iter().filter_map(|entry| {
        let PackedRole::Dormant { since } = entry.replica.role else { return None };
        (since >= min_time).then(|| (entry.decode_name(), since))
    });
    let mut deletions = Vec::from_iter(deletions.filter(|(cell, _)| pattern.matches_cell(cell)));
    deletions.sort_unstable_by_key(|(.., time)| std::cmp::Reverse(*time));
    let member_count = context.environment.count_members().max(1);
    let max_count =
        MAX_LISTED_DELETIONS * context.settings.replica_count.min(member_count) / member_count;
    deletions.into_iter().take(max_count).map(|(cell, ..)| cell).collect()
}

impl Publisher {
    pub fn has_cell_subscriber(&self, cell: CellId) -> bool {
        !self.find_interested_peers(&Notice::Released(cell)).is_empty()
    }

    /// Queues the notices of this node's hosts for the links whose interests they match.
    pub fn publish_notices(&mut self, links: &mut Links, context: &mut Context) {
        for notice in std::mem::take(&mut context.node.notices) {
            self.queue_notice(links, &self.find_interested_peers(&notice), &notice);
        }
        while self.memory.get_usage() > QUEUED_EVENT_BYTES
            && let Some((1.., peer)) =
                links.iter().map(|(peer, link)| (link.channel.queued_bytes, peer)).max()
        {
            links.get_mut(peer).start_session();
            self.remove_interests(peer);
        }
    }

    /// Names the cells that may hold events which no host can push, to the patterns that match them.
    pub fn report_unhosted_cells(
        &mut self,
        links: &mut Links,
        context: &Context,
        replicas: &ReplicaTable,
    ) {
        if self.patterns.is_empty() {
            return;
        }
        let candidates = replicas.view_replicas(create_unhosted_filter(context, replicas));
        for replica in candidates.filter(|replica| is_unhosted(context, replica)) {
            let notice = Notice::Unhosted(replica.record.header().name.clone());
            self.queue_notice(links, &self.find_interested_peers(&notice), &notice);
        }
    }

    /// Lists the cells of new patterns, as far as their links have sent the earlier notices.
    pub fn queue_listings(
        &mut self,
        links: &mut Links,
        context: &Context,
        replicas: &ReplicaTable,
    ) {
        for _ in 0..MAX_LISTINGS_PER_BATCH {
            let Some(index) = self.find_due_listing(links) else { return };
            let (peer, id, resume_time) = self.pending_listings.remove(index);
            let (pattern, stream) = self.patterns[&(peer, id)].clone();
            self.queue_notice(links, &[peer], &Notice::Listing(id));
            let may_be_unhosted = create_unhosted_filter(context, replicas);
            let is_listed = |entry: &PackedEntry| {
                (entry.replica.is_host() || may_be_unhosted(entry))
                    && pattern.matches_cell(&entry.decode_name())
            };
            for replica in replicas.view_replicas(is_listed) {
                let replica = &*replica;
                let name = &replica.record.header().name;
                if pattern.matches_cell(name) {
                    let failure =
                        is_unhosted(context, replica).then(|| Notice::Unhosted(name.clone()));
                    let notices = announce_host(replica, stream).into_iter().chain(failure);
                    notices.for_each(|notice| self.queue_notice(links, &[peer], &notice));
                }
            }
            if let Some(time) = resume_time {
                let cells = list_deleted_cells(context, replicas, &pattern, time);
                self.queue_deletions(links, peer, cells);
            }
            self.queue_notice(links, &[peer], &Notice::Listed);
        }
    }

    /// Names the first `cells` that fit [`MAX_DELETION_BYTES`]. Their notices share one allocation.
    fn queue_deletions(&self, links: &mut Links, peer: LinkIndex, cells: Vec<CellName>) {
        let (mut encoding, mut ranges) = (Vec::new(), Vec::new());
        for cell in cells {
            let start = encoding.len();
            if start + ranges.len() * size_of::<Bytes>() >= MAX_DELETION_BYTES {
                break;
            }
            encode_into(&Notice::Unhosted(cell), &mut encoding);
            ranges.push(start..encoding.len());
        }
        encoding.shrink_to_fit();
        let charge = self.memory.charge_amount(encoding.len() + ranges.len() * size_of::<Bytes>());
        let notices = Bytes::from_owner(EncodedNotice { encoding, _charge: charge });
        ranges.into_iter().for_each(|range| links.get_mut(peer).push_item(notices.slice(range)));
    }

    pub fn find_due_listing(&self, links: &Links) -> Option<usize> {
        self.pending_listings.iter().position(|(peer, ..)| {
            self.memory.get_usage() < QUEUED_EVENT_BYTES / 2
                && links.get(*peer).channel.queued_bytes < FRAME_BYTES
        })
    }

    pub fn apply_change(
        &mut self,
        links: &mut Links,
        context: &mut Context,
        replicas: &ReplicaTable,
        peer: LinkIndex,
        change: InterestChange,
    ) {
        match change {
            InterestChange::AddCell { cell, stream, expects_host } => {
                self.cells.insert((cell.0.to_be_bytes(), stream, peer), ());
                match replicas
                    .view_replica(cell)
                    .and_then(|replica| announce_host(&replica, stream))
                {
                    Some(notice) => self.queue_notice(links, &[peer], &notice),
                    None if expects_host => {
                        self.queue_notice(links, &[peer], &Notice::Released(cell))
                    }
                    None => {}
                }
            }
            InterestChange::RemoveCell { cell, stream } => {
                self.cells.remove(&(cell.0.to_be_bytes(), stream, peer));
            }
            InterestChange::AddPattern { id, pattern, resume_time, stream, swarm_time } => {
                context.environment.raise_swarm_time(swarm_time);
                self.pending_listings.push((peer, id, resume_time));
                self.patterns.insert((peer, id), (pattern, stream));
            }
            InterestChange::RemovePattern { id } => {
                self.patterns.remove(&(peer, id));
                self.pending_listings.retain(|listing| (listing.0, listing.1) != (peer, id));
            }
        }
    }

    fn find_interested_peers(&self, notice: &Notice) -> Vec<LinkIndex> {
        let list_cell_peers = |cell: CellId, stream| {
            let range =
                (cell.0.to_be_bytes(), stream, 0)..=(cell.0.to_be_bytes(), stream, LinkIndex::MAX);
            self.cells.range(range).map(|((_, _, peer), ())| peer)
        };
        let mut peers: Vec<_> = match notice {
            Notice::Segment(segment) => self
                .patterns
                .iter()
                .filter(|(_, (pattern, stream))| {
                    *stream == segment.stream && pattern.matches_cell(&segment.cell)
                })
                .map(|(&(peer, _), _)| peer)
                .chain(list_cell_peers(segment.cell.id(), segment.stream))
                .collect(),
            Notice::Released(cell) => {
                EventStream::ALL.iter().flat_map(|&stream| list_cell_peers(*cell, stream)).collect()
            }
            Notice::Unhosted(cell) => {
                let patterns =
                    self.patterns.iter().filter(|(_, (pattern, _))| pattern.matches_cell(cell));
                patterns.map(|(&(peer, _), _)| peer).collect()
            }
            Notice::Interest(_) | Notice::Listing(_) | Notice::Listed => Vec::new(),
        };
        peers.sort_unstable();
        peers.dedup();
        peers
    }

    fn queue_notice(&self, links: &mut Links, peers: &[LinkIndex], notice: &Notice) {
        if peers.is_empty() {
            return;
        }
        let encoding = encode(notice);
        let heap_bytes = encoding.capacity() + peers.len() * size_of::<Bytes>();
        let charge = self.memory.charge_amount(size_of::<EncodedNotice>() + heap_bytes);
        let item = Bytes::from_owner(EncodedNotice { encoding, _charge: charge });
        peers.iter().for_each(|&peer| links.get_mut(peer).push_item(item.clone()));
    }

    pub fn remove_interests(&mut self, peer: LinkIndex) {
        self.cells.retain(|&(_, _, other)| other != peer);
        self.patterns.retain(|&(other, _), _| other != peer);
        self.pending_listings.retain(|&(other, ..)| other != peer);
    }
}
