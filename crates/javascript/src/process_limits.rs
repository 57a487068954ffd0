//! The limits that the kernel enforces on the script process, even inside native code.

use std::io;

use rustix::process::{Resource, Rlimit, getrlimit, setrlimit};
use rustix::thread::{CapabilitySet, CapabilitySets, set_capabilities, set_no_new_privs};

/// Bounds the compiler, whose allocations QuickJS's heap limit does not cover.
const MAX_COMPILER_DATA_BYTES: u64 = 24 << 20;
const MAX_STACK_BYTES: u64 = 2 << 20;

/// Drops the capabilities of the node, which also clears the ambient set.
pub fn drop_capabilities() -> io::Result<()> {
    let empty = CapabilitySet::empty();
    set_capabilities(
        None,
        CapabilitySets { effective: empty, permitted: empty, inheritable: empty },
    )?;
    Ok(set_no_new_privs(true)?)
}

pub fn apply_memory_limits() -> io::Result<()> {
    lower_limit(Resource::Stack, MAX_STACK_BYTES)?;
    lower_limit(Resource::Core, 0)?;
    // Makes Linux's OOM killer select this process before the node. Other systems lack the file.
    let _ = std::fs::write("/proc/self/oom_score_adj", "1000");
    Ok(())
}

pub fn limit_compiler_memory() -> io::Result<()> {
    lower_limit(Resource::Data, MAX_COMPILER_DATA_BYTES)
}

/// Limits the writable memory of the process, so that no binding can hold an unbounded amount
/// outside QuickJS's heap. An allocation beyond the limit aborts the process, which fails its run.
pub struct DataLimit {
    initial_bytes: usize,
    additional_bytes: usize,
}

impl DataLimit {
    /// Avoids a system call for each small change.
    const GRANULARITY_BYTES: usize = 256 << 10;

    pub fn from_current_usage() -> io::Result<Self> {
        let statistics = std::fs::read_to_string("/proc/self/statm")?;
        let page_count: usize =
            statistics.split(' ').nth(5).unwrap_or_default().parse().map_err(io::Error::other)?;
        Ok(Self { initial_bytes: page_count * rustix::param::page_size(), additional_bytes: 0 })
    }

    /// Allows `additional_bytes` of mappings beyond the initial usage.
    pub fn set_allowance(&mut self, additional_bytes: usize) {
        let additional_bytes = additional_bytes.next_multiple_of(Self::GRANULARITY_BYTES);
        if std::mem::replace(&mut self.additional_bytes, additional_bytes) != additional_bytes {
            let maximum = getrlimit(Resource::Data).maximum;
            let limit = (self.initial_bytes + additional_bytes) as u64;
            let current = Some(limit.min(maximum.unwrap_or(u64::MAX)));
            setrlimit(Resource::Data, Rlimit { current, maximum }).expect("it is within `maximum`");
        }
    }
}

fn lower_limit(resource: Resource, limit: u64) -> io::Result<()> {
    let limit = Some(getrlimit(resource).maximum.map_or(limit, |maximum| maximum.min(limit)));
    Ok(setrlimit(resource, Rlimit { current: limit, maximum: limit })?)
}
