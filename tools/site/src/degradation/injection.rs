//! Degrades this machine's boards at their times, and measures each degradation while it lasts.

use std::cell::RefCell;
use std::collections::BTreeMap;
use std::sync::Arc;
use std::sync::atomic::Ordering::Relaxed;
use std::time::{Duration, Instant, SystemTime};

use anyhow::Result;
use cellswarm_board::{
    LINK_BITS_PER_SECOND, LinkImpairment, Network, ProbeSockets, read_cpu_seconds,
    read_proc_numbers,
};
use futures_util::future::try_join_all;
use rustix::process::{Pid, Signal, kill_process_group};
use serde::{Deserialize, Serialize};
use tokio::task::{block_in_place, spawn_blocking};
use tokio::time::sleep;

use super::{DegradationKind, DegradedBoard, DutyCycle};
use crate::boards::{Hardware, ProcessIds};
use crate::faults::sleep_until;

/// Lets the operations end that began before the onset.
const SETTLING_DELAY: Duration = Duration::from_millis(100);
const SMALL_PROBE_BYTES: usize = 40;
const LOSS_PROBE_COUNT: usize = 400;
const PROBE_COUNT: usize = 20;
const CPU_TICK_SECONDS: f64 = 0.01;

/// What a degraded board was observed to do.
#[derive(Clone, Debug, Serialize, Deserialize)]
pub struct DegradationMeasurement {
    pub description: String,
    /// False if the board was better than its degradation permits.
    pub is_in_force: bool,
}

pub struct Injector<'a> {
    pub network: &'a Network,
    pub hardware: BTreeMap<usize, Arc<Hardware>>,
    pub process_ids: ProcessIds,
    pub cores_per_board: f64,
    pub start_time: SystemTime,
    /// The active ones, by their index in the schedule.
    pub impairments: RefCell<BTreeMap<usize, (usize, LinkImpairment)>>,
}

fn to_duration(milliseconds: u32) -> Duration {
    Duration::from_millis(milliseconds.into())
}

impl Injector<'_> {
    /// Returns the measurements of this machine's boards, by their index in `schedule`.
    pub async fn inject_degradations(
        &self,
        schedule: &[DegradedBoard],
    ) -> Result<BTreeMap<usize, DegradationMeasurement>> {
        let entries = schedule.iter().enumerate();
        let local_entries =
            entries.filter(|(_, degraded)| self.hardware.contains_key(&degraded.board));
        let measurements = try_join_all(local_entries.map(async |(index, degraded)| {
            let [start_time, end_time] = [degraded.period.start, degraded.period.end]
                .map(|seconds| self.start_time + Duration::from_secs_f64(seconds));
            sleep_until(start_time).await;
            self.set_degraded(index, degraded, true)?;
            let (description, is_in_force) = self.measure_degradation(degraded, end_time).await?;
            sleep_until(end_time).await;
            self.set_degraded(index, degraded, false)?;
            anyhow::Ok((index, DegradationMeasurement { description, is_in_force }))
        }));
        Ok(measurements.await?.into_iter().collect())
    }

    fn set_degraded(
        &self,
        index: usize,
        degraded: &DegradedBoard,
        is_degraded: bool,
    ) -> Result<()> {
        let (board, hardware) = (degraded.board, &self.hardware[&degraded.board]);
        let impairment = match degraded.kind {
            DegradationKind::CpuFactor(factor) => {
                return hardware.control_group.scale_cpu_quota(if is_degraded {
                    factor
                } else {
                    1.0
                });
            }
            DegradationKind::SyncMs(duration_ms) => {
                let duration_ns = if is_degraded { u64::from(duration_ms) * 1_000_000 } else { 0 };
                hardware.card.min_sync_ns.store(duration_ns, Relaxed);
                return Ok(());
            }
            DegradationKind::Stall(_) | DegradationKind::Pause(_) => return Ok(()),
            DegradationKind::LinkKbit(rate) => {
                let rate = if is_degraded { u64::from(rate) * 1000 } else { LINK_BITS_PER_SECOND };
                return block_in_place(|| self.network.set_board_link_rate(board, rate));
            }
            DegradationKind::DelayMs([minimum, maximum]) => {
                LinkImpairment::Delay(to_duration(minimum)..=to_duration(maximum))
            }
            DegradationKind::LossPercent(percent) => LinkImpairment::LossPercent(percent),
            DegradationKind::MaxPacketBytes(length) => LinkImpairment::MaxPacketBytes(length),
        };
        let mut impairments = self.impairments.borrow_mut();
        match is_degraded {
            true => impairments.insert(index, (board, impairment)),
            false => impairments.remove(&index),
        };
        let impairments = Vec::from_iter(impairments.values().cloned());
        block_in_place(|| self.network.set_impairments(&impairments))
    }

    /// Also produces the stalls and pauses. Returns by `end_time`, unless the probes take longer.
    async fn measure_degradation(
        &self,
        degraded: &DegradedBoard,
        end_time: SystemTime,
    ) -> Result<(String, bool)> {
        let (board, card) = (degraded.board, &self.hardware[&degraded.board].card);
        Ok(match degraded.kind {
            DegradationKind::CpuFactor(factor) => {
                let ([cpu_seconds], seconds) =
                    measure_increases(end_time, || [self.read_cpu_seconds(board)]).await;
                let limit_seconds =
                    1.1 * factor * self.cores_per_board * seconds + 4.0 * CPU_TICK_SECONDS;
                (format!("used {:.3} cores", cpu_seconds / seconds), cpu_seconds <= limit_seconds)
            }
            DegradationKind::SyncMs(duration_ms) => {
                let read_counters = || {
                    [&card.sync_count, &card.sync_ns].map(|counter| counter.load(Relaxed) as f64)
                };
                let ([count, total_ns], _) = measure_increases(end_time, read_counters).await;
                let is_in_force = total_ns / 1e6 >= f64::from(duration_ms) * (count - 1.0);
                (format!("{count} syncs took {:.0} ms each", total_ns / 1e6 / count), is_in_force)
            }
            DegradationKind::Stall(cycle) => {
                let read_count = || [card.sync_count.load(Relaxed) as f64];
                let set_stalled = |is_stalled| {
                    if is_stalled {
                        card.submit_stall(to_duration(cycle.duration_ms));
                    }
                };
                let (count, stall_count) =
                    run_cycles(cycle, end_time, set_stalled, read_count).await;
                (format!("{count} syncs ended during {stall_count} stalls"), count <= stall_count)
            }
            DegradationKind::Pause(cycle) => {
                let set_paused = |is_paused| {
                    self.send_signal(board, if is_paused { Signal::STOP } else { Signal::CONT })
                };
                let read_seconds = || [self.read_cpu_seconds(board)];
                let (seconds, pause_count) =
                    run_cycles(cycle, end_time, set_paused, read_seconds).await;
                let description = format!("used {seconds:.2} s of CPU during {pause_count} pauses");
                (description, seconds <= pause_count * CPU_TICK_SECONDS / 4.0 + CPU_TICK_SECONDS)
            }
            DegradationKind::LinkKbit(rate) => {
                let ([received, sent], seconds) =
                    measure_increases(end_time, || self.read_link_bytes(board)).await;
                let [received, sent] =
                    [received, sent].map(|byte_count| byte_count * 8e-3 / seconds);
                let description = format!("sent {sent:.0} and received {received:.0} kbit/s");
                (description, sent.max(received) <= 1.05 * f64::from(rate))
            }
            DegradationKind::DelayMs([minimum_ms, _]) => {
                let delays = self.send_probes(board, SMALL_PROBE_BYTES, PROBE_COUNT).await?;
                let [lowest, highest] = [delays.iter().min(), delays.iter().max()]
                    .map(|delay| delay.copied().unwrap_or_default());
                (
                    format!("probes took {lowest:.0?} to {highest:.0?}"),
                    lowest >= to_duration(minimum_ms),
                )
            }
            DegradationKind::LossPercent(percent) => {
                let count =
                    self.send_probes(board, SMALL_PROBE_BYTES, LOSS_PROBE_COUNT).await?.len();
                let lost_percent = 100.0 - 50.0 * count as f64 / LOSS_PROBE_COUNT as f64;
                // Five standard deviations are at most 9 percentage points.
                (
                    format!("lost {lost_percent:.0}% of the probes"),
                    lost_percent + 9.0 >= percent.into(),
                )
            }
            DegradationKind::MaxPacketBytes(length) => {
                let short_count = self.send_probes(board, length, PROBE_COUNT).await?.len();
                let long_count = self.send_probes(board, length + 1, PROBE_COUNT).await?.len();
                let description = format!(
                    "{short_count} probes of that size arrived, and {long_count} longer ones"
                );
                (description, long_count == 0 && short_count > 0)
            }
        })
    }

    /// Sends `count` packets in each direction, and returns the delays of those that arrive.
    async fn send_probes(
        &self,
        board: usize,
        packet_bytes: usize,
        count: usize,
    ) -> Result<Vec<Duration>> {
        let sockets = block_in_place(|| ProbeSockets::connect(self.network, board))?;
        spawn_blocking(move || sockets.measure_delays(packet_bytes, count)).await?
    }

    fn get_pid(&self, board: usize) -> Option<u32> {
        self.process_ids.lock().get(&board).copied()
    }

    /// Like the next function, it returns 0 while the node is down.
    fn read_cpu_seconds(&self, board: usize) -> f64 {
        self.get_pid(board).and_then(read_cpu_seconds).unwrap_or_default()
    }

    /// Returns the received and the sent bytes.
    fn read_link_bytes(&self, board: usize) -> [f64; 2] {
        let numbers = self
            .get_pid(board)
            .and_then(|pid| read_proc_numbers(&format!("{pid}/net/dev"), "eth0:"));
        [0, 8].map(|index| {
            numbers.as_ref().and_then(|numbers| numbers.get(index).copied()).unwrap_or_default()
        })
    }

    /// A node leads the process group of its script processes.
    fn send_signal(&self, board: usize, signal: Signal) {
        if let Some(pid) = self.get_pid(board).and_then(|pid| Pid::from_raw(pid as i32)) {
            // A node that has exited is reported as a crash.
            let _ = kill_process_group(pid, signal);
        }
    }
}

/// Returns how much each counter rises until `end_time`, and the seconds of the measurement.
async fn measure_increases<const N: usize>(
    end_time: SystemTime,
    read_counters: impl Fn() -> [f64; N],
) -> ([f64; N], f64) {
    sleep(SETTLING_DELAY.min(end_time.duration_since(SystemTime::now()).unwrap_or_default() / 2))
        .await;
    let (first_values, start_time) = (read_counters(), Instant::now());
    sleep_until(end_time).await;
    let last_values = read_counters();
    let increases = std::array::from_fn(|index| last_values[index] - first_values[index]);
    (increases, start_time.elapsed().as_secs_f64())
}

/// Returns the increase of the counter during the active parts of all cycles, and their number.
async fn run_cycles(
    cycle: DutyCycle,
    end_time: SystemTime,
    set_active: impl Fn(bool),
    read_counter: impl Fn() -> [f64; 1],
) -> (f64, f64) {
    let (mut start_time, mut total, mut cycle_count) = (SystemTime::now(), 0.0, 0.0);
    while start_time < end_time {
        sleep_until(start_time).await;
        set_active(true);
        let (duration, now) = (to_duration(cycle.duration_ms), SystemTime::now());
        // A stall ends by itself, so the last reading must precede that.
        let last_reading_time = end_time.min(now + duration * 3 / 4);
        total += measure_increases(last_reading_time, &read_counter).await.0[0];
        sleep_until(end_time.min(now + duration)).await;
        set_active(false);
        cycle_count += 1.0;
        start_time += to_duration(cycle.period_ms);
    }
    (total, cycle_count)
}
