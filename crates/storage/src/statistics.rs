//! Counters of disk activity since the store was opened.

use std::time::Duration;

#[derive(Clone, Copy, Debug, Default, PartialEq, Eq)]
pub struct StorageStatistics {
    /// Bytes written to all files, with each write rounded up to whole pages.
    pub written_bytes: u64,
    /// The part of `written_bytes` that holds commits, including their padding.
    pub log_bytes: u64,
    /// The part of `written_bytes` that extended the log files. It stops rising at their full size.
    pub preallocated_bytes: u64,
    /// Syncs of any file or of the directory.
    pub sync_count: u64,
    /// Syncs of the log.
    pub commit_count: u64,
    pub record_count: u64,
    pub checkpoint_count: u64,
    pub fold_count: u64,
    /// The current number, as of the last job.
    pub partition_count: u64,
    /// Reads of any file, whether or not the page cache answers them.
    pub read_count: u64,
    pub read_bytes: u64,
    /// The part of `read_bytes` that an earlier read has brought into the page cache for a takeover.
    pub readahead_hit_bytes: u64,
    pub scrubbed_bytes: u64,
    pub failure_count: u64,
    /// How often a delta from an intact entry failed to apply, or failed its value checksum.
    pub divergence_count: u64,
    /// The time spent writing and syncing commits. Only a [`crate::Driver`] measures durations.
    pub total_commit_duration: Duration,
    pub max_commit_duration: Duration,
}
