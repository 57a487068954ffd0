//! The publishing end of links: stores other nodes' interests, and pushes notices to them.
//!
//! # Invariant
//!
//! A link receives every notice that matches its interests, or is closed. Its subscribing node then
//! registers again, and reads what it missed from the cells.

use std::collections::{BTreeMap, BTreeSet};
use std::time::Duration;

use bytes::Bytes;
use cellswarm_types::codec::{decode, encode};
use cellswarm_types::memory::QUEUED_EVENT_BYTES;
use cellswarm_types::mutation::is_mutation_active;
use cellswarm_types::{
    CellId, CellPattern, Charge, EventStream, Quota, RecordHeader, ReplicaId, SubscriptionId,
    Timestamp,
};

use super::channel::{Channel, FRAME_BYTES};
use super::dense_map::DenseMap;
use super::message::{
    Frame, InterestChange, LinkId, NOTICE_TRANSFER_KEY, Notice, SubscriptionMessage,
};
use crate::context::Context;
use crate::replica::Replica;
use crate::replica_table::ReplicaTable;

/// A link whose subscribing node is silent for this long is closed.
pub(super) const LINK_TIMEOUT: Duration = Duration::from_secs(15);
/// Each listing scans all replicas, which must not stall the event loop.
const MAX_LISTINGS_PER_BATCH: usize = 4;

/// A cell, a stream and a peer. Byte arrays need no padding.
type InterestKey = ([u8; 8], EventStream, [u8; 8]);

fn build_interest_key(cell: CellId, stream: EventStream, peer: ReplicaId) -> InterestKey {
    (cell.0.to_be_bytes(), stream, peer.0.to_be_bytes())
}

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

struct Link {
    channel: Channel,
    received_at: Timestamp,
}

#[derive(Default)]
pub(super) struct Publisher {
    links: BTreeMap<ReplicaId, Link>,
    /// The links that may have a frame to send.
    active_peers: BTreeSet<ReplicaId>,
    cells: DenseMap<InterestKey, ()>,
    patterns: BTreeMap<(ReplicaId, SubscriptionId), (CellPattern, EventStream)>,
    /// The members of `patterns` whose cells have yet to be listed, oldest first.
    pending_listings: Vec<(ReplicaId, SubscriptionId)>,
    memory: Quota,
}

/// Returns the notice that `replica` hosts its cell, if it does.
fn announce_host(replica: &Replica, stream: EventStream) -> Option<Notice> {
    let gate = &replica.get_host()?.event_gate;
    gate.create_announcement(&replica.record.header().name, stream).map(Notice::Segment)
}

/// True if gossip shows the cell's host, or a majority of its replicas, as down.
fn is_unhosted(context: &Context, replica: &Replica) -> bool {
    let RecordHeader { config, promised, .. } = replica.record.header();
    let live_count = config.members.iter().filter(|&&member| context.is_alive(member)).count();
    (!context.is_alive(promised.proposer) || live_count < config.quorum_size())
        && !is_mutation_active("checkpoint_passes_unhosted_cell")
}

impl Publisher {
    pub fn has_cell_subscriber(&self, cell: CellId) -> bool {
        !self.find_interested_peers(&Notice::Released(cell)).is_empty()
    }

    pub fn handle_frame(
        &mut self,
        context: &mut Context,
        replicas: &ReplicaTable,
        peer: ReplicaId,
        frame: Frame,
    ) {
        let LinkId { subscriber_nonce, publisher_nonce } = frame.link;
        let known_id = self.links.get(&peer).map(|link| link.channel.id);
        if publisher_nonce.is_some() && known_id != Some(frame.link) {
            return context.send(peer, SubscriptionMessage::Reset(frame.link).into());
        }
        if known_id.is_some_and(|id| id.subscriber_nonce != subscriber_nonce) {
            self.close_link(context, peer);
        }
        let link = self.links.entry(peer).or_insert_with(|| {
            let id = LinkId { subscriber_nonce, publisher_nonce: Some(context.draw_random()) };
            Link { channel: Channel::new(id), received_at: context.now }
        });
        link.received_at = context.now;
        self.active_peers.insert(peer);
        for item in link.channel.handle_frame(frame) {
            if let Ok(change) = decode(&item) {
                self.apply_change(context, replicas, peer, change);
            }
        }
    }

    /// Queues the notices of this node's hosts for the links whose interests they match.
    pub fn publish_notices(&mut self, context: &mut Context) {
        for notice in std::mem::take(&mut context.node.notices) {
            self.publish_notice(&notice);
        }
        while self.memory.get_usage() > QUEUED_EVENT_BYTES
            && let Some((&peer, link)) =
                self.links.iter().max_by_key(|(_, link)| link.channel.queued_bytes())
            && link.channel.queued_bytes() > 0
        {
            self.close_link(context, peer);
        }
    }

    /// Names the cells that may hold events which no host can push, to the patterns that match them.
    pub fn report_unhosted_cells(&mut self, context: &Context, replicas: &ReplicaTable) {
        if self.patterns.is_empty() {
            return;
        }
        for replica in replicas.iter().filter(|replica| is_unhosted(context, replica)) {
            self.publish_notice(&Notice::Unhosted(replica.record.header().name.clone()));
        }
    }

    pub fn close_silent_links(&mut self, context: &mut Context) {
        while let Some((&peer, _)) =
            self.links.iter().find(|(_, link)| context.now - link.received_at >= LINK_TIMEOUT)
        {
            self.close_link(context, peer);
        }
    }

    pub fn poll_messages(
        &mut self,
        context: &Context,
        messages: &mut Vec<(ReplicaId, SubscriptionMessage)>,
    ) {
        self.active_peers.retain(|&peer| {
            let Some(Link { channel, .. }) = self.links.get_mut(&peer) else { return false };
            let frame = channel.poll_frame(context, peer, NOTICE_TRANSFER_KEY);
            messages.extend(frame.map(|frame| (peer, SubscriptionMessage::Notices(frame))));
            channel.get_resend_time().is_some()
        });
    }

    /// Lists the cells of new patterns, as far as their links have sent the earlier notices.
    pub fn queue_listings(&mut self, context: &Context, replicas: &ReplicaTable) {
        for _ in 0..MAX_LISTINGS_PER_BATCH {
            let Some(index) = self.find_due_listing() else { return };
            let (peer, id) = self.pending_listings.remove(index);
            let (pattern, stream) = self.patterns[&(peer, id)].clone();
            self.queue_notice(&[peer], &Notice::Listing(id));
            for replica in replicas.iter() {
                let name = &replica.record.header().name;
                if pattern.matches_cell(name) {
                    let failure =
                        is_unhosted(context, replica).then(|| Notice::Unhosted(name.clone()));
                    let notices = announce_host(replica, stream).into_iter().chain(failure);
                    notices.for_each(|notice| self.queue_notice(&[peer], &notice));
                }
            }
            self.queue_notice(&[peer], &Notice::Listed);
        }
    }

    fn find_due_listing(&self) -> Option<usize> {
        self.pending_listings.iter().position(|(peer, _)| {
            self.memory.get_usage() < QUEUED_EVENT_BYTES / 2
                && self.links[peer].channel.queued_bytes() < FRAME_BYTES
        })
    }

    pub fn get_next_timeout(&self, now: Timestamp) -> Option<Timestamp> {
        if self.find_due_listing().is_some() {
            return Some(now);
        }
        let links = self.active_peers.iter().filter_map(|peer| self.links.get(peer));
        links.filter_map(|link| link.channel.get_resend_time()).min()
    }

    fn apply_change(
        &mut self,
        context: &mut Context,
        replicas: &ReplicaTable,
        peer: ReplicaId,
        change: InterestChange,
    ) {
        match change {
            InterestChange::AddCell { cell, stream, expects_host } => {
                self.cells.insert(build_interest_key(cell, stream, peer), ());
                match replicas.get(cell).and_then(|replica| announce_host(replica, stream)) {
                    Some(notice) => self.queue_notice(&[peer], &notice),
                    None if expects_host => self.queue_notice(&[peer], &Notice::Released(cell)),
                    None => {}
                }
            }
            InterestChange::RemoveCell { cell, stream } => {
                self.cells.remove(&build_interest_key(cell, stream, peer));
            }
            InterestChange::AddPattern { id, pattern, stream, swarm_time } => {
                context.environment.raise_swarm_time(swarm_time);
                self.pending_listings.push((peer, id));
                self.patterns.insert((peer, id), (pattern, stream));
            }
            InterestChange::RemovePattern { id } => {
                self.patterns.remove(&(peer, id));
                self.pending_listings.retain(|&key| key != (peer, id));
            }
        }
    }

    fn publish_notice(&mut self, notice: &Notice) {
        let peers = self.find_interested_peers(notice);
        if !peers.is_empty() {
            self.queue_notice(&peers, notice);
        }
    }

    fn find_interested_peers(&self, notice: &Notice) -> Vec<ReplicaId> {
        let list_cell_peers = |cell, stream| {
            let [first, last] =
                [0, u64::MAX].map(|peer| build_interest_key(cell, stream, ReplicaId(peer)));
            self.cells
                .range(first..=last)
                .map(|((_, _, peer), ())| ReplicaId(u64::from_be_bytes(peer)))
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
            Notice::Listing(_) | Notice::Listed => Vec::new(),
        };
        peers.sort_unstable();
        peers.dedup();
        peers
    }

    fn queue_notice(&mut self, peers: &[ReplicaId], notice: &Notice) {
        let encoding = encode(notice);
        let heap_bytes = encoding.capacity() + peers.len() * size_of::<Bytes>();
        let charge = self.memory.charge_amount(size_of::<EncodedNotice>() + heap_bytes);
        let item = Bytes::from_owner(EncodedNotice { encoding, _charge: charge });
        for peer in peers {
            if let Some(link) = self.links.get_mut(peer) {
                link.channel.push_item(item.clone());
                self.active_peers.insert(*peer);
            }
        }
    }

    fn close_link(&mut self, context: &mut Context, peer: ReplicaId) {
        let Some(link) = self.links.remove(&peer) else { return };
        self.cells.retain(|&(_, _, other)| other != peer.0.to_be_bytes());
        self.patterns.retain(|&(other, _), _| other != peer);
        self.pending_listings.retain(|&(other, _)| other != peer);
        context.send(peer, SubscriptionMessage::Reset(link.channel.id).into());
    }
}
