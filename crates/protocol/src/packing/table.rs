//! Stores packed replicas without an allocation or spare capacity per replica.

use std::ops::RangeInclusive;

use cellswarm_types::codec::{append_varint, decode_next, decode_varint, encode_into};
use cellswarm_types::{Ballot, CellId, CellName, Config, LogPosition, ReplicaId, ValueId};
use rustc_hash::FxHashMap;

use super::slot::{CoarseTime, Flags, Slot, SlotRole, TargetState};
use super::{PackedReplica, PackedRole};
use crate::record::VoteSet;

/// The buckets double at this mean length. Larger ones would fragment the heap, because each
/// reallocation leaves a hole that small objects fill in part.
const MAX_MEAN_BUCKET_LENGTH: usize = 64;
/// One number has a flag for the promise, the member count, this flag, and the lagging ranks.
const RULE_REVISION_FLAG: u64 = 1 << 6;
const LAGGING_RANKS_SHIFT: u32 = 7;

#[derive(Default)]
pub(super) struct Bucket {
    /// Sorted by cell.
    pub slots: Vec<Slot>,
    /// For each slot: varints of its config, ballots and lagging ranks, and then its name.
    bytes: Vec<u8>,
    /// The placement for which the target states hold.
    pub placement_version: Option<u64>,
}

/// A packed replica, whose name is decoded on demand.
pub(crate) struct PackedEntry<'a> {
    pub replica: PackedReplica,
    /// Starts with the name.
    remainder: &'a [u8],
}

impl PackedEntry<'_> {
    pub fn decode_name(&self) -> CellName {
        decode_next(&mut { self.remainder }).expect("`insert_replica` has encoded the name")
    }
}

#[derive(Clone, Copy)]
pub(super) struct SlotIndex {
    pub bucket: usize,
    pub slot: usize,
}

#[derive(Default)]
pub(crate) struct PackedTable {
    /// Equal ranges of cell IDs, in order. Empty before the first insertion.
    pub(super) buckets: Vec<Bucket>,
    /// Every replica ID that an entry has named. Entries store indexes into it.
    replica_ids: Vec<ReplicaId>,
    replica_indexes: FxHashMap<ReplicaId, u32>,
    /// By [`SlotRole`]. Both kinds of follower count as the first.
    counts: [usize; 4],
    /// Of the last record that a packed follower has appended.
    pub last_position: LogPosition,
    /// The highest read round that a packed host has started.
    pub max_read_round: u64,
}

impl PackedTable {
    pub fn count_replicas(&self) -> usize {
        self.counts.iter().sum()
    }

    pub fn count_dormant_replicas(&self) -> usize {
        self.counts[SlotRole::Dormant as usize]
    }

    pub fn count_hosts(&self) -> usize {
        self.counts[SlotRole::Host as usize]
    }

    /// Includes every member and proposer of every entry.
    pub fn list_replica_ids(&self) -> &[ReplicaId] {
        &self.replica_ids
    }

    fn get_count_mut(&mut self, role: SlotRole) -> &mut usize {
        let is_restored = role == SlotRole::RestoredFollower;
        &mut self.counts[if is_restored { SlotRole::Follower } else { role } as usize]
    }

    /// The table must not have a replica of the same cell.
    pub fn insert_replica(&mut self, name: &CellName, replica: &PackedReplica) {
        let PackedReplica { cell, config, promised, accepted, status, .. } = replica;
        let (role, time, lagging_ranks) = match replica.role {
            PackedRole::Dormant { since } => (SlotRole::Dormant, since, VoteSet::default()),
            PackedRole::Follower { host_seen_at, is_restored } => {
                let role =
                    if is_restored { SlotRole::RestoredFollower } else { SlotRole::Follower };
                (role, host_seen_at, VoteSet::default())
            }
            PackedRole::Host { lagging_ranks } => (SlotRole::Host, None, lagging_ranks),
        };
        let Config { epoch, members, rule_revision } = config;
        let mut entry = Vec::with_capacity(64);
        let has_later_promise = *promised != accepted.ballot;
        let shape = u64::from(has_later_promise)
            | (members.len() as u64) << 1
            | (RULE_REVISION_FLAG * u64::from(*rule_revision > 0))
            | u64::from(lagging_ranks.0) << LAGGING_RANKS_SHIFT;
        let numbers =
            [*epoch, shape].into_iter().chain((*rule_revision > 0).then_some(*rule_revision));
        numbers.for_each(|number| append_varint(number, &mut entry));
        members
            .iter()
            .for_each(|&member| append_varint(self.intern_replica_id(member), &mut entry));
        for Ballot { round, proposer } in
            has_later_promise.then_some(*promised).into_iter().chain([accepted.ballot])
        {
            append_varint(round, &mut entry);
            append_varint(self.intern_replica_id(proposer), &mut entry);
        }
        encode_into(name, &mut entry);

        *self.get_count_mut(role) += 1;
        if self.count_replicas() > MAX_MEAN_BUCKET_LENGTH * self.buckets.len() {
            self.split_buckets();
        }
        let bucket_index = self.get_bucket_index(*cell);
        let Bucket { slots, bytes, .. } = &mut self.buckets[bucket_index];
        let index = slots.binary_search_by_key(cell, |slot| slot.cell).expect_err("it is new");
        let target_state =
            if replica.is_on_target { TargetState::Reached } else { TargetState::Missed };
        let slot = Slot {
            cell: *cell,
            version: accepted.version,
            offset: bytes.len() as u32,
            time: CoarseTime::new(time),
            flags: Flags::new(role, target_state, status).expect("a sealed record is not packed"),
            version_count: 0,
        };
        slots.reserve_exact(1);
        slots.insert(index, slot);
        bytes.reserve_exact(entry.len());
        bytes.extend(entry);
    }

    fn get_bucket_index(&self, cell: CellId) -> usize {
        (((cell.0 >> u32::BITS) * self.buckets.len() as u64) >> u32::BITS) as usize
    }

    fn split_buckets(&mut self) {
        let previous_buckets = std::mem::take(&mut self.buckets);
        self.buckets.resize_with((2 * previous_buckets.len()).max(1), Bucket::default);
        for (index, Bucket { mut slots, bytes, placement_version }) in
            previous_buckets.into_iter().enumerate()
        {
            slots.sort_unstable_by_key(|slot| slot.offset);
            let end_offsets =
                slots.iter().skip(1).map(|slot| slot.offset).chain([bytes.len() as u32]);
            for (slot, end_offset) in std::iter::zip(&slots, end_offsets) {
                let bucket_index = self.get_bucket_index(slot.cell);
                let bucket = &mut self.buckets[bucket_index];
                bucket.slots.push(Slot { offset: bucket.bytes.len() as u32, ..*slot });
                bucket.bytes.extend_from_slice(&bytes[slot.offset as usize..end_offset as usize]);
            }
            for bucket in &mut self.buckets[2 * index..][..2] {
                bucket.slots.sort_unstable_by_key(|slot| slot.cell);
                bucket.slots.shrink_to_fit();
                bucket.bytes.shrink_to_fit();
                bucket.placement_version = placement_version;
            }
        }
    }

    fn intern_replica_id(&mut self, replica: ReplicaId) -> u64 {
        let index = self.replica_indexes.entry(replica).or_insert_with(|| {
            self.replica_ids.push(replica);
            self.replica_ids.len() as u32 - 1
        });
        (*index).into()
    }

    pub fn remove_replica(&mut self, cell: CellId) -> Option<(CellName, PackedReplica)> {
        let index = self.find_slot(cell)?;
        let PackedEntry { replica, mut remainder } = self.decode_entry(index);
        let name = decode_next(&mut remainder).expect("`insert_replica` has encoded the name");
        let remainder_length = remainder.len();
        let Bucket { slots, bytes, .. } = &mut self.buckets[index.bucket];
        let Slot { offset, flags, .. } = slots.remove(index.slot);
        let length = bytes.drain(offset as usize..bytes.len() - remainder_length).len() as u32;
        slots.iter_mut().filter(|slot| slot.offset > offset).for_each(|slot| slot.offset -= length);
        slots.shrink_to_fit();
        bytes.shrink_to_fit();
        *self.get_count_mut(flags.get_role()) -= 1;
        Some((name, replica))
    }

    pub fn get_entry(&self, cell: CellId) -> Option<PackedEntry<'_>> {
        self.find_slot(cell).map(|index| self.decode_entry(index))
    }

    pub fn iter(&self) -> impl Iterator<Item = PackedEntry<'_>> {
        (0..self.buckets.len()).flat_map(|bucket| self.iter_slots(bucket, 0))
    }

    /// Iterates in the order of cell IDs from `cell`, at least over those with its high 32 bits.
    pub fn iter_from(&self, cell: CellId) -> impl Iterator<Item = PackedEntry<'_>> {
        let bucket = self.get_bucket_index(cell);
        let start = self.get_slots(bucket).partition_point(|slot| { slot.cell } < cell);
        self.iter_slots(bucket, start)
    }

    pub fn iter_range(
        &self,
        cells: RangeInclusive<CellId>,
    ) -> impl Iterator<Item = PackedEntry<'_>> {
        let buckets = self.get_bucket_index(*cells.start())..=self.get_bucket_index(*cells.end());
        let entries = buckets.flat_map(|bucket| self.iter_slots(bucket, 0));
        entries.filter(move |entry| cells.contains(&entry.replica.cell))
    }

    fn get_slots(&self, bucket: usize) -> &[Slot] {
        self.buckets.get(bucket).map_or(&[], |bucket| &bucket.slots)
    }

    fn iter_slots(&self, bucket: usize, start: usize) -> impl Iterator<Item = PackedEntry<'_>> {
        (start..self.get_slots(bucket).len())
            .map(move |slot| self.decode_entry(SlotIndex { bucket, slot }))
    }

    pub(super) fn find_slot(&self, cell: CellId) -> Option<SlotIndex> {
        let bucket = self.get_bucket_index(cell);
        let slot = self.get_slots(bucket).binary_search_by_key(&cell, |slot| slot.cell).ok()?;
        Some(SlotIndex { bucket, slot })
    }

    pub(super) fn get_slot_mut(&mut self, index: SlotIndex) -> &mut Slot {
        &mut self.buckets[index.bucket].slots[index.slot]
    }

    pub(super) fn decode_entry(&self, index: SlotIndex) -> PackedEntry<'_> {
        let bucket = &self.buckets[index.bucket];
        let slot = bucket.slots[index.slot];
        let mut remainder = &bucket.bytes[slot.offset as usize..];
        let mut read_number =
            || decode_varint(&mut remainder).expect("`insert_replica` has encoded the entry");
        let (epoch, shape) = (read_number(), read_number());
        let lagging_ranks = shape >> LAGGING_RANKS_SHIFT;
        let member_count = (shape % RULE_REVISION_FLAG) >> 1;
        let rule_revision = if shape & RULE_REVISION_FLAG == 0 { 0 } else { read_number() };
        let members = (0..member_count).map(|_| self.replica_ids[read_number() as usize]).collect();
        let mut read_ballot =
            || Ballot { round: read_number(), proposer: self.replica_ids[read_number() as usize] };
        let promised = read_ballot();
        let ballot = if shape & 1 == 1 { read_ballot() } else { promised };
        let time = slot.time.to_timestamp();
        let role = match slot.flags.get_role() {
            SlotRole::Dormant => PackedRole::Dormant { since: time },
            SlotRole::Host => PackedRole::Host { lagging_ranks: VoteSet(lagging_ranks as u32) },
            role => PackedRole::Follower {
                host_seen_at: time,
                is_restored: role == SlotRole::RestoredFollower,
            },
        };
        let replica = PackedReplica {
            cell: slot.cell,
            config: Config { epoch, members, rule_revision },
            promised,
            accepted: ValueId { ballot, version: slot.version },
            status: slot.flags.get_status(),
            role,
            is_on_target: slot.flags.get_target_state() == TargetState::Reached,
        };
        PackedEntry { replica, remainder }
    }
}
