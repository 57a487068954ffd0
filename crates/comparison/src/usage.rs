//! Reads the resource use of server processes from `/proc`.

use std::fs::read_to_string;

use anyhow::{Context, Result};
use serde::Serialize;

/// Preamble, frame check sequence and interframe gap, which the device counters omit.
const FRAME_OVERHEAD_BYTES: f64 = 24.0;

/// Cumulative counters, summed over all servers.
#[derive(Clone, Copy, Default, Serialize)]
pub struct Usage {
    pub cpu_us: f64,
    /// What the nodes have sent. It is measured only on board links, as is `packets`.
    pub wire_bytes: f64,
    pub packets: f64,
}

impl Usage {
    pub fn read_counters(server_pids: &[Vec<u32>], has_board_links: bool) -> Result<Self> {
        let mut usage = Self::default();
        let tick_us = 1e6 / rustix::param::clock_ticks_per_second() as f64;
        for &pid in server_pids.iter().flatten() {
            let ticks = read_field(pid, "stat", ") ", 11)? + read_field(pid, "stat", ") ", 12)?;
            usage.cpu_us += ticks * tick_us;
        }
        for &pid in server_pids.iter().filter_map(|pids| pids.first()).filter(|_| has_board_links) {
            let packets = read_field(pid, "net/dev", "eth0:", 9)?;
            usage.packets += packets;
            usage.wire_bytes +=
                read_field(pid, "net/dev", "eth0:", 8)? + packets * FRAME_OVERHEAD_BYTES;
        }
        Ok(usage)
    }

    /// Returns the use per message since `earlier`.
    pub fn compute_cost(self, earlier: Self, message_count: u64) -> Self {
        let divide = |end: f64, start: f64| (end - start) / message_count as f64;
        Self {
            cpu_us: divide(self.cpu_us, earlier.cpu_us),
            wire_bytes: divide(self.wire_bytes, earlier.wire_bytes),
            packets: divide(self.packets, earlier.packets),
        }
    }
}

/// Returns the resident memory of the node that has the most.
pub fn read_resident_mib(server_pids: &[Vec<u32>]) -> Result<f64> {
    server_pids.iter().try_fold(0.0, |maximum: f64, pids| {
        let sizes_kib = pids.iter().map(|&pid| read_field(pid, "status", "VmRSS:", 0));
        Ok(maximum.max(sizes_kib.sum::<Result<f64>>()? / 1024.0))
    })
}

/// Returns the number at `index` among the words that follow `marker` in `/proc/PID/FILE`.
fn read_field(pid: u32, file: &str, marker: &str, index: usize) -> Result<f64> {
    let path = format!("/proc/{pid}/{file}");
    let text = read_to_string(&path).with_context(|| format!("cannot read {path}"))?;
    let field = text.split_once(marker).and_then(|(_, rest)| rest.split_whitespace().nth(index));
    Ok(field
        .with_context(|| format!("{path} has no `{marker}`: the server has exited"))?
        .parse()?)
}
