//! Stores the headers of dormant replicas without an allocation or spare capacity per replica.

use cellswarm_types::codec::{decode, decode_next, encode};
use cellswarm_types::{
    Ballot, CellId, CellName, Config, Epoch, RecordHeader, ReplicaId, Timestamp, ValueId,
    ValueStatus, Version,
};
use serde::{Deserialize, Serialize};
use smallvec::SmallVec;

const US_PER_SECOND: u64 = 1_000_000;

/// A header for which [`RecordHeader::is_dormant`] holds. The indexes are into `replica_ids`.
#[derive(Serialize, Deserialize)]
struct PackedHeader {
    name: CellName,
    epoch: Epoch,
    member_indexes: SmallVec<[usize; 5]>,
    round: u64,
    proposer_index: usize,
    version: Version,
    /// When the replica became dormant, in seconds of local time. `None` if that was before the start.
    dormancy_time_s: Option<u64>,
}

#[derive(Default)]
struct Bucket {
    cells: Vec<CellId>,
    /// The length and encoding of a [`PackedHeader`] for each of `cells`.
    entries: Vec<u8>,
}

#[derive(Default)]
pub(crate) struct DormantTable {
    /// Empty before the first insertion.
    buckets: Vec<Bucket>,
    replica_ids: Vec<ReplicaId>,
    header_count: usize,
}

fn get_bucket_index(cell: CellId) -> usize {
    (cell.0 % DormantTable::BUCKET_COUNT as u64) as usize
}

fn read_entry<'a>(input: &mut &'a [u8]) -> &'a [u8] {
    decode_next(input).expect("a bucket has an entry for each of its cells")
}

fn decode_entry(entry: &[u8]) -> PackedHeader {
    decode(entry).expect("`insert_header` has encoded the entry")
}

fn unpack_header(entry: &[u8], replica_ids: &[ReplicaId]) -> RecordHeader {
    let PackedHeader { name, epoch, member_indexes, round, proposer_index, version, .. } =
        decode_entry(entry);
    let members = member_indexes.into_iter().map(|index| replica_ids[index]).collect();
    let ballot = Ballot { round, proposer: replica_ids[proposer_index] };
    RecordHeader {
        name,
        config: Config { epoch, members },
        promised: ballot,
        accepted: ValueId { ballot, version },
        status: ValueStatus::Dormant,
    }
}

impl DormantTable {
    pub const BUCKET_COUNT: usize = 256;

    pub fn count_headers(&self) -> usize {
        self.header_count
    }

    /// The table must not have a header of the same cell.
    pub fn insert_header(&mut self, header: &RecordHeader, dormancy_time: Option<Timestamp>) {
        assert!(
            header.is_dormant(),
            "packing the header of {} would lose a promise or status",
            header.name
        );
        let packed = PackedHeader {
            name: header.name.clone(),
            epoch: header.config.epoch,
            member_indexes: header
                .config
                .members
                .iter()
                .map(|&member| self.intern_replica_id(member))
                .collect(),
            round: header.promised.round,
            proposer_index: self.intern_replica_id(header.promised.proposer),
            version: header.accepted.version,
            dormancy_time_s: dormancy_time.map(|time| time.0 / US_PER_SECOND),
        };
        let (cell, entry) = (header.name.id(), encode(&encode(&packed)));
        self.buckets.resize_with(Self::BUCKET_COUNT, Bucket::default);
        let Bucket { cells, entries } = &mut self.buckets[get_bucket_index(cell)];
        cells.reserve_exact(1);
        cells.push(cell);
        entries.reserve_exact(entry.len());
        entries.extend(entry);
        self.header_count += 1;
    }

    fn intern_replica_id(&mut self, replica: ReplicaId) -> usize {
        self.replica_ids.iter().position(|&other| other == replica).unwrap_or_else(|| {
            self.replica_ids.push(replica);
            self.replica_ids.len() - 1
        })
    }

    pub fn remove_header(&mut self, cell: CellId) -> Option<RecordHeader> {
        let Bucket { cells, entries } = self.buckets.get_mut(get_bucket_index(cell))?;
        let index = cells.iter().position(|&other| other == cell)?;
        let mut input = &entries[..];
        for _ in 0..index {
            read_entry(&mut input);
        }
        let start_offset = entries.len() - input.len();
        let header = unpack_header(read_entry(&mut input), &self.replica_ids);
        let end_offset = entries.len() - input.len();
        entries.drain(start_offset..end_offset);
        entries.shrink_to_fit();
        cells.remove(index);
        cells.shrink_to_fit();
        self.header_count -= 1;
        Some(header)
    }

    pub fn list_headers(&self) -> impl Iterator<Item = RecordHeader> {
        (0..self.buckets.len()).flat_map(|index| self.list_bucket_headers(index))
    }

    /// Returns the name, the last host and the time of [`Self::insert_header`] of each replica.
    pub fn list_deletions(&self) -> impl Iterator<Item = (CellName, ReplicaId, Option<Timestamp>)> {
        (0..self.buckets.len()).flat_map(|index| self.list_entries(index)).map(|entry| {
            let packed = decode_entry(entry);
            let time = packed.dormancy_time_s.map(|time_s| Timestamp(time_s * US_PER_SECOND));
            (packed.name, self.replica_ids[packed.proposer_index], time)
        })
    }

    pub fn list_bucket_headers(&self, bucket_index: usize) -> impl Iterator<Item = RecordHeader> {
        self.list_entries(bucket_index).map(|entry| unpack_header(entry, &self.replica_ids))
    }

    fn list_entries(&self, bucket_index: usize) -> impl Iterator<Item = &[u8]> {
        let mut input =
            self.buckets.get(bucket_index).map_or(&[][..], |bucket| &bucket.entries[..]);
        std::iter::from_fn(move || (!input.is_empty()).then(|| read_entry(&mut input)))
    }
}
