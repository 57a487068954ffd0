//! Samples the wall clock, with what Linux shows about the origin of its value.

use std::fs::read_to_string;
use std::path::Path;
use std::time::{Duration, Instant, UNIX_EPOCH};

use cellswarm_runtime::{SystemBoot, WallClockOrigin, WallClockSample};
use cellswarm_types::UnixTime;

use crate::{NodeHandle, run_blocking};

const SAMPLE_INTERVAL: Duration = Duration::from_secs(1);
/// Reading the origin can take a bus transfer, so this many samples share one.
const SAMPLES_PER_INSPECTION: u32 = 10;
/// A sample that takes longer, as in a paused process, would look like a step of the clock.
const MAX_SAMPLE_DURATION: Duration = Duration::from_millis(20);
const MAX_RTC_DIFFERENCE_SECONDS: u64 = 2;
/// systemd, fake-hwclock and OpenWrt each set the clock to a saved time at boot.
const CLOCK_RESTORER_PATHS: [&str; 3] =
    ["/run/systemd/system", "/etc/fake-hwclock.data", "/etc/init.d/sysfixtime"];

/// Returns this machine's wall clock, which may be wrong. Cells use calendar time instead.
pub fn read_wall_clock() -> UnixTime {
    UNIX_EPOCH.elapsed().unwrap_or_default().as_millis() as u64
}

pub(crate) struct WallClockSampler {
    origin: WallClockOrigin,
    boot: Option<SystemBoot>,
    inspection_time: Instant,
}

impl WallClockSampler {
    /// Blocks on `/proc` and `/sys`.
    pub fn inspect_system() -> Self {
        let origin = if is_kernel_synchronized() || does_rtc_agree() {
            WallClockOrigin::Synchronized
        } else if CLOCK_RESTORER_PATHS.iter().any(|path| Path::new(path).exists()) {
            WallClockOrigin::Restored
        } else {
            WallClockOrigin::Unknown
        };
        Self { origin, boot: read_system_boot(), inspection_time: Instant::now() }
    }

    pub fn take_sample(&self) -> (Instant, WallClockSample) {
        loop {
            let (time, unix_ms) = (Instant::now(), read_wall_clock());
            if time.elapsed() <= MAX_SAMPLE_DURATION {
                let age = time - self.inspection_time;
                let boot = self.boot.map(|boot| SystemBoot { uptime: boot.uptime + age, ..boot });
                return (time, WallClockSample { unix_ms, origin: self.origin, boot });
            }
        }
    }
}

pub(crate) async fn sample_periodically(handle: NodeHandle) {
    loop {
        let sampler = run_blocking(WallClockSampler::inspect_system).await;
        for _ in 0..SAMPLES_PER_INSPECTION {
            let sample = sampler.take_sample();
            let _ = handle.run_job(move |event_loop| event_loop.record_wall_clock(sample)).await;
            tokio::time::sleep(SAMPLE_INTERVAL).await;
        }
    }
}

fn read_system_boot() -> Option<SystemBoot> {
    let id = read_to_string("/proc/sys/kernel/random/boot_id").ok()?.trim().replace('-', "");
    let seconds = read_to_string("/proc/uptime").ok()?.split(' ').next()?.parse().ok()?;
    let uptime = Duration::try_from_secs_f64(seconds).ok()?;
    Some(SystemBoot { id: u128::from_str_radix(&id, 16).ok()?, uptime })
}

/// A real-time clock without a battery restarts near 1970, and so disagrees with a restored time.
fn does_rtc_agree() -> bool {
    let text = read_to_string("/sys/class/rtc/rtc0/since_epoch").unwrap_or_default();
    let seconds = text.trim().parse::<u64>();
    seconds.is_ok_and(|seconds| {
        seconds.abs_diff(read_wall_clock() / 1000) <= MAX_RTC_DIFFERENCE_SECONDS
    })
}

#[cfg(target_os = "linux")]
fn is_kernel_synchronized() -> bool {
    // SAFETY: all zeros are a valid `timex`, and with `modes` zero the call only fills it in.
    let state = unsafe { libc::adjtimex(&mut std::mem::zeroed()) };
    (libc::TIME_OK..libc::TIME_ERROR).contains(&state)
}

#[cfg(not(target_os = "linux"))]
fn is_kernel_synchronized() -> bool {
    false
}
