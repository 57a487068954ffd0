//! Reads the resource use of the servers, their links and the load generator from `/proc`.

use std::fs::read_to_string;
use std::iter::zip;

use anyhow::{Context, Result};
use serde::Serialize;

/// Preamble, frame check sequence and interframe gap, which the device counters omit.
const FRAME_OVERHEAD_BYTES: f64 = 24.0;
/// Indexes in a line of `/proc/PID/net/dev`. The packet count follows each byte count.
const RECEIVED_BYTES_INDEX: usize = 0;
const SENT_BYTES_INDEX: usize = 8;

/// Cumulative counters. The lists have one entry per node, or none without board links.
#[derive(Default)]
pub struct Counters {
    server_cpu_us: f64,
    generator_cpu_us: f64,
    sent_packets: f64,
    sent_bytes: Vec<f64>,
    received_bytes: Vec<f64>,
}

/// The resource use per answered message. Bytes and packets are measured only on board links.
#[derive(Clone, Copy, Serialize)]
pub struct Cost {
    /// Summed over all servers.
    pub cpu_us: f64,
    pub generator_cpu_us: f64,
    /// What all nodes have sent, as is `packets`.
    pub wire_bytes: f64,
    pub packets: f64,
    /// Of the node that sent the most. The link's rate divided by this limits the message rate.
    pub max_sent_bytes: f64,
    pub max_received_bytes: f64,
}

impl Counters {
    pub fn read(server_pids: &[Vec<u32>], has_board_links: bool) -> Result<Self> {
        let cpu_times_us = server_pids.iter().flatten().map(|&pid| read_cpu_us(pid));
        let mut counters = Self {
            server_cpu_us: cpu_times_us.sum::<Result<_>>()?,
            generator_cpu_us: read_cpu_us(std::process::id())?,
            ..Self::default()
        };
        for &pid in server_pids.iter().filter_map(|pids| pids.first()).filter(|_| has_board_links) {
            let read_counter = |index| read_field(pid, "net/dev", "eth0:", index);
            let read_wire_bytes = |index| -> Result<f64> {
                Ok(read_counter(index)? + read_counter(index + 1)? * FRAME_OVERHEAD_BYTES)
            };
            counters.sent_packets += read_counter(SENT_BYTES_INDEX + 1)?;
            counters.sent_bytes.push(read_wire_bytes(SENT_BYTES_INDEX)?);
            counters.received_bytes.push(read_wire_bytes(RECEIVED_BYTES_INDEX)?);
        }
        Ok(counters)
    }

    pub fn compute_cost(&self, earlier: &Self, message_count: u64) -> Cost {
        let divide = |(end, start): (&f64, &f64)| (end - start) / message_count as f64;
        let sent_bytes = zip(&self.sent_bytes, &earlier.sent_bytes).map(divide);
        let received_bytes = zip(&self.received_bytes, &earlier.received_bytes).map(divide);
        Cost {
            cpu_us: divide((&self.server_cpu_us, &earlier.server_cpu_us)),
            generator_cpu_us: divide((&self.generator_cpu_us, &earlier.generator_cpu_us)),
            wire_bytes: sent_bytes.clone().fold(0.0, |total, bytes| total + bytes),
            packets: divide((&self.sent_packets, &earlier.sent_packets)),
            max_sent_bytes: sent_bytes.fold(0.0, f64::max),
            max_received_bytes: received_bytes.fold(0.0, f64::max),
        }
    }
}

fn read_cpu_us(pid: u32) -> Result<f64> {
    let ticks = read_field(pid, "stat", ") ", 11)? + read_field(pid, "stat", ") ", 12)?;
    Ok(ticks * 1e6 / rustix::param::clock_ticks_per_second() as f64)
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
