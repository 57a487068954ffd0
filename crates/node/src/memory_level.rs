//! Decides what a node gives up as its memory nears the limit.
//!
//! # Invariant
//!
//! Clients' buffers shrink before the value cache does, and all steps precede the limit. A cache
//! below the working set makes the node slower, which lengthens every queue. See journal/company.md.

use cellswarm_types::memory::{EXECUTABLE_BYTES, NODE_BYTES};

const MIB: i64 = 1 << 20;
/// The kernel's objects and shared memory take 2.2 MiB. The rest is for the growth between two samples.
const KERNEL_MARGIN_BYTES: i64 = 5 * MIB;
/// A run adds megabytes to its process between two samples, so each child may take this much at once.
const MIN_RESERVED_CHILD_BYTES: u64 = 8 << 20;
/// The same for a single child below this size. It has only short runs, or a second child would exist.
const MIN_RESERVED_SMALL_CHILD_BYTES: u64 = 4 << 20;
/// The margin that remains if all children do.
const RESERVED_MARGIN_BYTES: i64 = EXECUTABLE_BYTES as i64 + 4 * MIB;
/// An unoptimized build maps more, and the kernel would evict the rest.
const MAX_EXECUTABLE_BYTES: u64 = 26 << 20;

const SPARE_HEADROOM_BYTES: i64 = 8 * MIB;
// Each step begins below this much headroom. Exhaustion begins at 0.
const TRIMMING_HEADROOM_BYTES: i64 = 6 * MIB;
const PRESSURE_HEADROOM_BYTES: i64 = 4 * MIB;
/// A card delivers this much to the cache of chunks between two usual samples.
const FAST_SAMPLING_HEADROOM_BYTES: i64 = 2 * MIB;
const YIELDING_HEADROOM_BYTES: i64 = MIB;
/// Beyond exhaustion, the value cache gives up this multiple of the excess. A step would empty it.
const EXHAUSTED_YIELD_FACTOR: i64 = 3;

/// The resident memory of a process.
#[derive(Clone, Copy, Default)]
pub(crate) struct ProcessMemory {
    pub anonymous_bytes: u64,
    /// Of the executable and the libraries.
    pub file_bytes: u64,
}

#[derive(Clone, Copy)]
pub(crate) struct MemorySample {
    /// The anonymous memory of the node and its children.
    pub used_bytes: u64,
    /// What `used_bytes` may still grow by before the memory is exhausted.
    pub headroom_bytes: i64,
}

impl MemorySample {
    /// `children` has the anonymous bytes of each child process.
    pub fn new(own: ProcessMemory, children: &[u64], limit_bytes: u64) -> Self {
        let used_bytes = own.anonymous_bytes + children.iter().sum::<u64>();
        let child_bytes = match *children {
            [bytes] if bytes < MIN_RESERVED_SMALL_CHILD_BYTES => MIN_RESERVED_SMALL_CHILD_BYTES,
            _ => MIN_RESERVED_CHILD_BYTES,
        };
        let reserved_bytes: u64 =
            children.iter().map(|&bytes| child_bytes.saturating_sub(bytes)).sum();
        let executable_bytes = own.file_bytes.clamp(EXECUTABLE_BYTES as u64, MAX_EXECUTABLE_BYTES);
        let margin_bytes = (executable_bytes as i64 + KERNEL_MARGIN_BYTES)
            .max(reserved_bytes as i64 + RESERVED_MARGIN_BYTES);
        let limit_bytes = i64::try_from(limit_bytes.max(NODE_BYTES as u64)).unwrap_or(i64::MAX);
        let headroom_bytes = limit_bytes - margin_bytes - used_bytes as i64;
        Self { used_bytes, headroom_bytes }
    }

    pub fn has_spare_memory(&self) -> bool {
        self.headroom_bytes >= SPARE_HEADROOM_BYTES
    }

    /// True if the heap must return its free pages.
    pub fn needs_trim(&self) -> bool {
        self.headroom_bytes < TRIMMING_HEADROOM_BYTES
    }

    pub fn is_under_pressure(&self) -> bool {
        self.headroom_bytes < PRESSURE_HEADROOM_BYTES
    }

    pub fn needs_fast_sampling(&self) -> bool {
        self.headroom_bytes < FAST_SAMPLING_HEADROOM_BYTES
    }

    /// Returns the memory that the value cache must give to other uses.
    pub fn count_yielded_cache_bytes(&self) -> u64 {
        (YIELDING_HEADROOM_BYTES
            - self.headroom_bytes.min(EXHAUSTED_YIELD_FACTOR.saturating_mul(self.headroom_bytes)))
        .max(0) as u64
    }

    pub fn is_exhausted(&self) -> bool {
        self.headroom_bytes < 0
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn marginal_exhaustion_leaves_most_of_the_cache() {
        let count_yielded_mib = |headroom_bytes| {
            MemorySample { used_bytes: 0, headroom_bytes }.count_yielded_cache_bytes() >> 20
        };
        assert_eq!([i64::MAX, MIB, -(64 << 10), -2 * MIB].map(count_yielded_mib), [0, 0, 1, 7]);
    }

    /// The heap of a board with 2,000 cells grows from 30 to 37 MiB in a takeover.
    #[test]
    fn takeover_beside_one_small_script_process_causes_no_exhaustion() {
        let own = ProcessMemory { anonymous_bytes: 37 << 20, file_bytes: 15 << 20 };
        let is_exhausted =
            |children: &[u64]| MemorySample::new(own, children, NODE_BYTES as u64).is_exhausted();
        assert!(!is_exhausted(&[2 << 20]));
        assert!(is_exhausted(&[4 << 20]) && is_exhausted(&[2 << 20; 2]));
    }

    /// The store's buffers come in addition.
    #[test]
    #[should_panic(expected = "known issue: a takeover can outgrow the margin within one sample")]
    fn known_issue_buffers_of_a_takeover_exceed_the_margin() {
        use cellswarm_types::memory::*;
        const UNRECLAIMABLE_BYTES: i64 = 2200 << 10;
        let request_bytes =
            reduce_client_limit(2 * NEW_REQUEST_BYTES + STALLED_PUBLISH_BYTES, true);
        let buffer_bytes = LOADED_VALUE_BYTES + BACKLOG_VALUE_BYTES + request_bytes;
        assert!(
            buffer_bytes as i64 <= KERNEL_MARGIN_BYTES - UNRECLAIMABLE_BYTES,
            "known issue: a takeover can outgrow the margin within one sample"
        );
    }

    #[test]
    fn every_step_precedes_the_limit_and_clients_yield_before_the_cache() {
        /// A kernel killed boards at this much resident memory.
        const FATAL_MIB: u64 = 61;
        for (file_mib, child_mib) in (8..=26).flat_map(|file| [0, 2, 8, 16].map(|mib| (file, mib)))
        {
            let find_onset_mib = |is_reached: fn(&MemorySample) -> bool| {
                let mut sizes = (0..64).filter(|&heap_mib| {
                    let own = ProcessMemory {
                        anonymous_bytes: heap_mib << 20,
                        file_bytes: file_mib << 20,
                    };
                    is_reached(&MemorySample::new(own, &[child_mib << 20], NODE_BYTES as u64))
                });
                sizes.next().unwrap() + file_mib + child_mib
            };
            let onsets = [
                find_onset_mib(MemorySample::is_under_pressure),
                find_onset_mib(|sample| sample.count_yielded_cache_bytes() > 0),
                find_onset_mib(MemorySample::is_exhausted),
                FATAL_MIB,
            ];
            assert!(onsets.is_sorted_by(|left, right| left < right), "{file_mib} MiB: {onsets:?}");
        }
    }
}
