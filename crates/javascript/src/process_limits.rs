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

fn lower_limit(resource: Resource, limit: u64) -> io::Result<()> {
    let limit = Some(getrlimit(resource).maximum.map_or(limit, |maximum| maximum.min(limit)));
    Ok(setrlimit(resource, Rlimit { current: limit, maximum: limit })?)
}
