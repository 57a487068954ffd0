//! Decides which partition to fold next.
//!
//! A fold rewrites a partition's bases, so it waits until the chunks are about as long. Each
//! partition of each replica ID has its own random thresholds. Folds are therefore spread over time,
//! also if all partitions were created together, and a cell's replicas fold at different times.

use cellswarm_types::ReplicaId;
use xxhash_rust::xxh3::xxh3_64_with_seed;

use crate::StoreOptions;
use crate::catalog::{Catalog, CatalogFile};
use crate::data_file::{FileKind, FileNumber};
use crate::partition::{Partition, PartitionId};

/// The mean length of chunks per byte of bases at which a fold is due. A takeover reads the chunks.
const PREFERRED_HOST_CHUNK_RATIO: f64 = 1.0;
/// The same for the partitions that this node rarely loads.
const FOLLOWER_CHUNK_RATIO: f64 = 2.0;
/// A takeover reads one chunk of each checkpoint, so such a partition spans only this part of
/// `max_checkpoint_count`.
const PREFERRED_HOST_AGE_FRACTION: f64 = 0.4;
/// From this pressure on, a fold precedes a checkpoint, which finally makes appends wait.
pub(super) const OVERDUE_PRESSURE: f64 = 1.5;
/// Data files may take this multiple of the bases' length, and [`SPARE_LOG_COUNT`] log files more.
const MAX_SPACE_FACTOR: f64 = 3.5;
const SPARE_LOG_COUNT: u64 = 6;
/// One small partition keeps every checkpoint in which it has a chunk. So each is folded before the
/// checkpoints that it spans have this multiple of all bases, and [`SPARE_LOG_COUNT`] log files, in
/// other entries. The limit on all files would free no space until its last such fold.
const MAX_SPANNED_SPACE_FACTOR: f64 = MAX_SPACE_FACTOR - 1.25;
/// Any chunk may remove most of its values, which only a fold reveals. So a partition with chunks is
/// folded once newer bases reach this fraction of all bases, and [`SPARE_LOG_COUNT`] log files more.
const MAX_NEWER_BASE_FRACTION: f64 = 0.4;
/// Bounds the number of open files of a large store.
const MAX_FULL_PARTITION_COUNT: u64 = 256;

/// A checkpoint file, with lengths that include those of all newer ones.
#[derive(Clone, Copy, Default)]
struct CheckpointSpan {
    number: FileNumber,
    live_base_bytes: u64,
    other_bytes: u64,
}

pub(super) struct FoldSchedule<'a> {
    catalog: &'a Catalog,
    options: &'a StoreOptions,
    replica: ReplicaId,
    /// The newest first.
    checkpoint_files: Vec<CheckpointSpan>,
    /// The length of all live bases.
    base_bytes: u64,
}

impl<'a> FoldSchedule<'a> {
    pub fn new(catalog: &'a Catalog, options: &'a StoreOptions, replica: ReplicaId) -> Self {
        let files = catalog.files.iter().rev();
        let checkpoint_files = files
            .filter(|(_, listed)| listed.file.descriptor.kind == FileKind::Checkpoint)
            .scan(CheckpointSpan::default(), |span, (&number, listed)| {
                span.number = number;
                span.live_base_bytes += listed.live_base_bytes;
                span.other_bytes += listed.get_length() - listed.live_base_bytes;
                Some(*span)
            })
            .collect();
        Self { catalog, options, replica, checkpoint_files, base_bytes: catalog.count_base_bytes() }
    }

    /// Returns the checkpoint files from `oldest` on.
    fn list_checkpoints(&self, oldest: Option<FileNumber>) -> &[CheckpointSpan] {
        let is_listed = |span: &CheckpointSpan| oldest.is_some_and(|oldest| span.number >= oldest);
        &self.checkpoint_files[..self.checkpoint_files.partition_point(is_listed)]
    }

    /// Returns `factor` times the length of all bases, and [`SPARE_LOG_COUNT`] log files.
    fn scale_bases(&self, factor: f64) -> f64 {
        factor * self.base_bytes as f64 + (SPARE_LOG_COUNT * self.options.log_bytes) as f64
    }

    /// Returns the length of bases that a partition should have.
    pub fn get_partition_bytes(&self) -> u64 {
        self.options.partition_bytes.max(self.base_bytes / MAX_FULL_PARTITION_COUNT)
    }

    /// Returns a number that reaches 1 when the fold of the partition is due.
    pub fn compute_pressure(&self, id: PartitionId, partition: &Partition) -> f64 {
        let hash = xxh3_64_with_seed(&id.serial_number().to_le_bytes(), self.replica.0);
        let random_fraction = (hash >> 32) as f64 / f64::from(u32::MAX);
        let (ratio, age_fraction) = match id.is_preferred_host() {
            true => (PREFERRED_HOST_CHUNK_RATIO, PREFERRED_HOST_AGE_FRACTION),
            false => (FOLLOWER_CHUNK_RATIO, 1.0),
        };
        let base_bytes = partition.base_bytes.max(self.options.partition_bytes / 4);
        let max_chunk_bytes = base_bytes as f64 * ratio * (0.6 + 0.8 * random_fraction);
        let limit_fraction = 0.6 + 0.4 * random_fraction;
        let max_age = self.options.max_checkpoint_count as f64 * age_fraction * limit_fraction;
        let spanned_files = self.list_checkpoints(partition.oldest_checkpoint);
        let space_pressure = spanned_files.last().map_or(0.0, |span| {
            span.other_bytes as f64 / (self.scale_bases(MAX_SPANNED_SPACE_FACTOR) * limit_fraction)
        });
        let first_newer_file = partition.chunks.first().map(|chunk| chunk.file + 1);
        let growth_pressure = self.list_checkpoints(first_newer_file).last().map_or(0.0, |span| {
            span.live_base_bytes as f64
                / (self.scale_bases(MAX_NEWER_BASE_FRACTION) * limit_fraction)
        });
        let deletion_pressure = 2.0 * partition.deleted_bytes as f64 / base_bytes as f64;
        let is_scattered = partition.fold_files.len() > self.options.max_fold_file_count;
        (partition.count_chunk_bytes() as f64 / max_chunk_bytes)
            .max(spanned_files.len() as f64 / max_age)
            .max(u8::from(is_scattered).into())
            // A mass deletion or creation must not make every partition overdue.
            .max(deletion_pressure.max(growth_pressure).max(space_pressure).min(1.0))
    }

    /// Returns the partition whose fold is most urgent, with its pressure, if any is due.
    pub fn select_partition(&self) -> Option<(PartitionId, f64)> {
        let partitions = self.catalog.partitions.iter();
        let pressures =
            partitions.map(|(&id, partition)| (id, self.compute_pressure(id, partition)));
        let due = pressures.filter(|&(_, pressure)| pressure >= 1.0);
        let most_urgent = due.max_by(|left, right| left.1.total_cmp(&right.1));
        most_urgent
            .into_iter()
            .chain(self.select_partition_for_space())
            .max_by(|left, right| left.1.total_cmp(&right.1))
    }

    /// If the files take too much space, returns a partition that keeps the oldest wasteful file.
    fn select_partition_for_space(&self) -> Option<(PartitionId, f64)> {
        // A file with header blocks stays until the next header table, whatever is folded.
        let files = self.catalog.files.values().filter(|listed| listed.header_blocks.is_empty());
        let pressure = files.clone().map(CatalogFile::get_length).sum::<u64>() as f64
            / self.scale_bases(MAX_SPACE_FACTOR);
        let mut wasteful = files.filter(|listed| 2 * listed.live_base_bytes < listed.get_length());
        let number = wasteful.next().filter(|_| pressure >= 1.0)?.file.descriptor.number;
        let mut partitions = self.catalog.partitions.iter();
        let id = partitions
            .find(|(_, partition)| partition.chunks.iter().any(|chunk| chunk.file == number))
            .map(|(&id, _)| id)
            .or_else(|| {
                let mut entries = self.catalog.index.iter();
                entries.find(|entry| entry.base.file == number).map(|entry| entry.partition)
            })?;
        // The documented reserve leaves room for a quarter more.
        Some((id, 1.0 + 4.0 * (OVERDUE_PRESSURE - 1.0) * (pressure - 1.0)))
    }
}
