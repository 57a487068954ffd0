//! The tunnel's own packets: barriers, and probes of its delay and of the machines' clocks.
//!
//! Such a packet has the length and address fields of an IPv4 header, the version 0, and two numbers.

use std::collections::BTreeMap;
use std::sync::MutexGuard;
use std::thread::sleep;
use std::time::{Duration, SystemTime};

use anyhow::{Result, ensure};
use serde::{Deserialize, Serialize};

use super::Tunnel;
use crate::network::get_client_address;
use crate::tun_device::{IP_HEADER_BYTES, get_addresses};

const PACKET_BYTES: usize = IP_HEADER_BYTES + 16;
/// The numbers are the barrier's index and the machine's value.
const BARRIER: u8 = 0;
/// The numbers are the Unix times in microseconds at which the probe and its echo were sent.
const PROBE: u8 = 1;
const ECHO: u8 = 2;
/// Added to the kind of a probe of the clock, and to that of its echo.
const CLOCK_FLAG: u8 = 4;
/// The mean. It is random, so that probes meet every phase of the batches.
const PROBE_INTERVAL: Duration = Duration::from_millis(20);
const BARRIER_POLL_INTERVAL: Duration = Duration::from_millis(20);
/// The fastest echo of each such period gives the clock's offset.
const CLOCK_PERIOD_US: u64 = 10_000_000;
const DELAY_BUCKET_US: u64 = 100;

#[derive(Clone, Debug, Default, Serialize, Deserialize)]
pub struct TunnelMeasurement {
    /// The number of probes by half of their round trip, in microseconds.
    pub delay_counts: BTreeMap<u64, u64>,
    /// By the period of Unix time: the round trip, and the lead of machine 0's clock, in microseconds.
    clock_offsets: BTreeMap<u64, (u64, i64)>,
    pub dropped_count: u64,
}

impl TunnelMeasurement {
    /// Returns NaN without a probe.
    pub fn get_delay_ms(&self, percent: u64) -> f64 {
        let rank = (self.delay_counts.values().sum::<u64>() * percent).div_ceil(100);
        let mut total_count = 0;
        let bucket = self.delay_counts.iter().find(|(_, count)| {
            total_count += *count;
            total_count >= rank
        });
        bucket.map_or(f64::NAN, |(&delay_us, _)| delay_us as f64 / 1e3)
    }

    /// Converts a Unix time in microseconds from this machine's clock to that of machine 0.
    pub fn convert_time(&self, time_us: u64) -> u64 {
        let offsets = &self.clock_offsets;
        let period = offsets.range(time_us / CLOCK_PERIOD_US..).next().or(offsets.last_key_value());
        time_us.saturating_add_signed(period.map_or(0, |(_, &(_, offset_us))| offset_us))
    }
}

#[derive(Default)]
pub(super) struct ControlState {
    pub measurement: TunnelMeasurement,
    /// The values that have arrived, by the barrier's index.
    barrier_values: BTreeMap<u64, Vec<u64>>,
    next_barrier_index: u64,
    has_closed_connection: bool,
}

pub(super) fn is_control_packet(packet: &[u8]) -> bool {
    packet[0] == 0 && packet.len() == PACKET_BYTES
}

fn get_unix_us() -> u64 {
    SystemTime::UNIX_EPOCH.elapsed().unwrap_or_default().as_micros() as u64
}

impl Tunnel {
    /// Blocks until every machine has called it as often as this one, and returns their highest
    /// `value`. Fails if a machine exits first.
    pub fn exchange_maximum(&self, value: u64) -> Result<u64> {
        let index = self.lock_control().next_barrier_index;
        self.lock_control().next_barrier_index += 1;
        for machine_index in 0..self.machine_count {
            self.send_control_packet(machine_index, BARRIER, [index, value]);
        }
        loop {
            // This also gives the batches time to leave before the process exits.
            sleep(BARRIER_POLL_INTERVAL);
            let state = self.lock_control();
            if let values = &state.barrier_values[&index]
                && values.len() == self.machine_count
            {
                return Ok(values.iter().copied().fold(value, u64::max));
            }
            ensure!(!state.has_closed_connection, "another machine has exited; see its output");
        }
    }

    /// Returns the measurements since the previous call.
    pub fn take_measurement(&self) -> TunnelMeasurement {
        std::mem::take(&mut self.lock_control().measurement)
    }

    pub(super) fn lock_control(&self) -> MutexGuard<'_, ControlState> {
        self.control.lock().expect("no holder of the lock panics")
    }

    pub(super) fn record_closed_connection(&self) {
        self.lock_control().has_closed_connection = true;
    }

    /// Every second probe goes to machine 0, and counts only toward the clock's offset.
    pub(super) fn send_probes(&self) {
        let others = (0..self.machine_count).filter(|&index| index != self.machine_index);
        for machine_index in others.cycle() {
            sleep(rand::random_range(Duration::ZERO..2 * PROBE_INTERVAL));
            self.send_control_packet(machine_index, PROBE, [get_unix_us(), 0]);
            if self.machine_index > 0 {
                self.send_control_packet(0, PROBE + CLOCK_FLAG, [get_unix_us(), 0]);
            }
        }
    }

    fn send_control_packet(&self, machine_index: usize, kind: u8, numbers: [u64; 2]) {
        let mut packet = vec![0, kind, 0, PACKET_BYTES as u8, 0, 0, 0, 0, 0, 0, 0, 0];
        for index in [self.machine_index, machine_index] {
            packet.extend(get_client_address(index).octets());
        }
        packet.extend(numbers.into_iter().flat_map(u64::to_le_bytes));
        self.route_packet(&packet);
    }

    pub(super) fn handle_control_packet(&self, packet: &[u8]) {
        let Some(&source) = self.machines_by_address.get(&get_addresses(packet)[0]) else { return };
        let [first, second] = [IP_HEADER_BYTES, IP_HEADER_BYTES + 8]
            .map(|offset| u64::from_le_bytes(std::array::from_fn(|index| packet[offset + index])));
        let (flag, now_us) = (packet[1] & CLOCK_FLAG, get_unix_us());
        match packet[1] - flag {
            BARRIER => self.lock_control().barrier_values.entry(first).or_default().push(second),
            PROBE => self.send_control_packet(source, ECHO + flag, [first, now_us]),
            _ => {
                let measurement = &mut self.lock_control().measurement;
                let round_trip_us = now_us.saturating_sub(first);
                if flag == 0 {
                    let bucket = (round_trip_us / 2).next_multiple_of(DELAY_BUCKET_US);
                    *measurement.delay_counts.entry(bucket).or_default() += 1;
                } else {
                    let sample = (round_trip_us, second as i64 - first.midpoint(now_us) as i64);
                    let best =
                        measurement.clock_offsets.entry(now_us / CLOCK_PERIOD_US).or_insert(sample);
                    *best = sample.min(*best);
                }
            }
        }
    }
}
