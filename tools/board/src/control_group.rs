//! A board's memory limit and CPU quota, as cgroups of version 1 or 2. Both cover child processes.
//! The memory limit includes page cache and kernel memory, with no swap.

use std::collections::BTreeSet;
use std::fs;
use std::path::{Path, PathBuf};
use std::process::Command;
use std::time::{Duration, Instant};

use anyhow::{Context, Result, ensure};

use crate::read_cpu_seconds;

const ROOT: &str = "/sys/fs/cgroup";
const NAME_PREFIX: &str = "cellswarm-board-";
const CPU_PERIOD_US: u32 = 10_000;
const MIN_CPU_QUOTA_US: f64 = 1000.0;
const CPU_PROBE_DURATION: Duration = Duration::from_millis(500);
/// Allows for the probe's start outside the cgroup, and for the scheduler's tick.
const CPU_PROBE_TOLERANCE: f64 = 1.25;
const REMOVAL_ATTEMPT_COUNT: usize = 50;
const REMOVAL_RETRY_DELAY: Duration = Duration::from_millis(20);

#[derive(Clone, Copy)]
pub struct BoardLimits {
    pub memory_bytes: u64,
    /// The CPU time per period of 10 ms, as a number of cores.
    pub core_count: f64,
}

/// Dropping it removes the cgroups; end their processes first.
pub struct ControlGroup {
    name: String,
    limits: BoardLimits,
}

/// Returns the argument for this machine's cgroup version.
fn select_by_version<T>(v1_value: T, v2_value: T) -> T {
    if Path::new(ROOT).join("memory/memory.limit_in_bytes").exists() { v1_value } else { v2_value }
}

fn get_hierarchy(controller: &str) -> PathBuf {
    Path::new(ROOT).join(select_by_version(controller, ""))
}

fn list_hierarchies() -> BTreeSet<PathBuf> {
    ["memory", "cpu"].map(get_hierarchy).into()
}

fn get_memory_setting(byte_count: u64) -> (&'static str, String) {
    (select_by_version("memory.limit_in_bytes", "memory.max"), byte_count.to_string())
}

/// A quota that would be below the kernel's minimum gets a longer period instead.
fn list_cpu_settings(core_count: f64) -> Vec<(&'static str, String)> {
    let quota_us = (core_count * f64::from(CPU_PERIOD_US)).round().max(MIN_CPU_QUOTA_US);
    let period_us = (MIN_CPU_QUOTA_US / core_count).round().max(CPU_PERIOD_US.into());
    select_by_version(
        vec![
            ("cpu.cfs_period_us", period_us.to_string()),
            ("cpu.cfs_quota_us", quota_us.to_string()),
        ],
        vec![("cpu.max", format!("{quota_us} {period_us}"))],
    )
}

/// Returns the other processes of the board that `pid` is on, if any.
pub(crate) fn list_child_ids(pid: u32) -> impl Iterator<Item = u32> {
    let read_members = || {
        let groups = fs::read_to_string(format!("/proc/{pid}/cgroup")).ok()?;
        let name = groups.split(['/', '\n']).find(|name| name.starts_with(NAME_PREFIX))?;
        let pids = fs::read_to_string(get_hierarchy("cpu").join(name).join("cgroup.procs")).ok()?;
        pids.lines().map(|line| line.parse().ok()).collect::<Option<Vec<u32>>>()
    };
    read_members().into_iter().flatten().filter(move |&member| member != pid)
}

impl ControlGroup {
    pub fn create(board_index: usize, limits: BoardLimits) -> Result<Self> {
        let name = format!("{NAME_PREFIX}{}-{board_index}", std::process::id());
        let group = Self { name, limits };
        for path in group.list_directories() {
            fs::create_dir(&path).with_context(|| format!("cannot create {}", path.display()))?;
        }
        group.write_settings(&group.list_settings()).context("enable the cgroup controller")?;
        let swap_path = group.get_path(select_by_version("memory.swappiness", "memory.swap.max"));
        if swap_path.exists() {
            fs::write(swap_path, "0")?;
        }
        Ok(group)
    }

    /// Removes the empty cgroups of creators that were killed.
    pub fn remove_stale_groups() -> Result<()> {
        for hierarchy in list_hierarchies() {
            for entry in fs::read_dir(hierarchy)?.flatten() {
                let name = entry.file_name();
                let suffix = name.to_str().and_then(|name| name.strip_prefix(NAME_PREFIX));
                if let Some((pid, _)) = suffix.and_then(|suffix| suffix.split_once('-'))
                    && !Path::new("/proc").join(pid).exists()
                {
                    let _ = fs::remove_dir(entry.path());
                }
            }
        }
        Ok(())
    }

    /// Makes `command`, which executes its arguments, join this group before it does so.
    pub fn wrap_command(&self, command: &mut Command) {
        for directory in self.list_directories() {
            command.args(["sh", "-c", r#"echo $$ > "$0" && exec "$@""#]);
            command.arg(directory.join("cgroup.procs"));
        }
    }

    /// Moves the running process `pid` and its children into this group.
    pub fn add_process(&self, pid: u32) -> Result<()> {
        for directory in self.list_directories() {
            fs::write(directory.join("cgroup.procs"), pid.to_string())?;
            for thread in fs::read_dir(format!("/proc/{pid}/task"))? {
                // A thread or a child may exit at any time.
                let children =
                    fs::read_to_string(thread?.path().join("children")).unwrap_or_default();
                children
                    .split_whitespace()
                    .for_each(|child| _ = fs::write(directory.join("cgroup.procs"), child));
            }
        }
        Ok(())
    }

    pub fn remove_cpu_quota(&self) -> Result<()> {
        let (file_name, value) = select_by_version(("cpu.cfs_quota_us", "-1"), ("cpu.max", "max"));
        Ok(fs::write(self.get_path(file_name), value)?)
    }

    /// Sets the quota to `factor` times that of the group's limits.
    pub fn scale_cpu_quota(&self, factor: f64) -> Result<()> {
        self.write_settings(&list_cpu_settings(self.limits.core_count * factor))
    }

    /// Sets the memory limit to `factor` times that of the group's limits.
    pub fn scale_memory_limit(&self, factor: u64) -> Result<()> {
        self.write_settings(&[get_memory_setting(self.limits.memory_bytes * factor)])
    }

    /// Lowers the memory limit by `byte_count`, for pages that the kernel charges to another group.
    /// With cgroups of version 1, it fails if the group uses more than the remainder.
    pub fn charge_memory(&self, byte_count: u64) -> Result<()> {
        self.write_settings(&[get_memory_setting(
            self.limits.memory_bytes.saturating_sub(byte_count),
        )])
    }

    /// Returns the group's counters and gauges. The memory includes the page cache.
    pub fn list_metrics(&self) -> Vec<(&'static str, f64)> {
        let read_number = |file_name: &str, label: &str| {
            let text = fs::read_to_string(self.get_path(file_name)).ok()?;
            text.lines().find_map(|line| line.strip_prefix(label)?.parse::<f64>().ok())
        };
        let metrics = [
            (
                "throttled_period_seconds_total",
                read_number("cpu.stat", "nr_throttled ")
                    .map(|count| count * f64::from(CPU_PERIOD_US) / 1e6),
            ),
            ("page_cache_bytes", read_number("memory.stat", select_by_version("cache ", "file "))),
            ("dirty_bytes", read_number("memory.stat", select_by_version("dirty ", "file_dirty "))),
            (
                "writeback_bytes",
                read_number("memory.stat", select_by_version("writeback ", "file_writeback ")),
            ),
            ("anonymous_bytes", read_number("memory.stat", select_by_version("rss ", "anon "))),
            (
                "kernel_memory_bytes",
                select_by_version(
                    read_number("memory.kmem.usage_in_bytes", ""),
                    read_number("memory.stat", "kernel "),
                ),
            ),
            ("memory_limit_bytes", read_number(get_memory_setting(0).0, "")),
        ];
        metrics.into_iter().filter_map(|(name, value)| Some((name, value?))).collect()
    }

    fn write_settings(&self, settings: &[(&'static str, String)]) -> Result<()> {
        settings.iter().try_for_each(|(file_name, value)| {
            fs::write(self.get_path(file_name), value)
                .with_context(|| format!("cannot set {file_name} of {} to {value}", self.name))
        })
    }

    /// Fails unless the limits are set for the process `pid`.
    pub fn verify_process(&self, pid: u32) -> Result<()> {
        for directory in self.list_directories() {
            let pids = fs::read_to_string(directory.join("cgroup.procs"))?;
            let is_member = pids.lines().any(|line| line.parse() == Ok(pid));
            ensure!(is_member, "process {pid} is not in {}", directory.display());
        }
        for (file_name, expected) in self.list_settings() {
            let text = fs::read_to_string(self.get_path(file_name))?;
            let (name, value) = (&self.name, text.trim());
            ensure!(value == expected, "{file_name} of {name} is {value}, expected {expected}");
        }
        Ok(())
    }

    /// Fails if a busy loop in this group gets more CPU time than the quota.
    pub fn verify_cpu_quota(&self) -> Result<()> {
        let mut command = Command::new("setpriv");
        self.wrap_command(command.arg("--pdeathsig=KILL"));
        let start_time = Instant::now();
        let mut child = command.args(["sh", "-c", "while :; do :; done"]).spawn()?;
        std::thread::sleep(CPU_PROBE_DURATION);
        let cpu_seconds = read_cpu_seconds(child.id());
        let elapsed_seconds = start_time.elapsed().as_secs_f64();
        let membership = self.verify_process(child.id());
        child.kill().and_then(|()| child.wait())?;
        let core_count = cpu_seconds.context("the CPU probe has exited")? / elapsed_seconds;
        let quota = self.limits.core_count;
        ensure!(
            core_count <= quota * CPU_PROBE_TOLERANCE,
            "a busy loop got {core_count:.2} cores, above the quota of {quota}"
        );
        membership
    }

    pub fn count_oom_kills(&self) -> Result<u64> {
        let path = self.get_path(select_by_version("memory.oom_control", "memory.events"));
        let events = fs::read_to_string(&path)?;
        let count = events.lines().find_map(|line| line.strip_prefix("oom_kill "));
        Ok(count.with_context(|| format!("{} has no oom_kill field", path.display()))?.parse()?)
    }

    /// Returns each control file with its content, in the order of writing.
    fn list_settings(&self) -> Vec<(&'static str, String)> {
        let mut settings = list_cpu_settings(self.limits.core_count);
        settings.push(get_memory_setting(self.limits.memory_bytes));
        settings
    }

    fn list_directories(&self) -> impl Iterator<Item = PathBuf> {
        list_hierarchies().into_iter().map(|hierarchy| hierarchy.join(&self.name))
    }

    fn get_path(&self, file_name: &str) -> PathBuf {
        let (controller, _) = file_name.split_once('.').expect("a control file has a prefix");
        get_hierarchy(controller).join(&self.name).join(file_name)
    }
}

impl Drop for ControlGroup {
    /// Retries, because the children of a killed process exit after it.
    fn drop(&mut self) {
        for directory in self.list_directories() {
            for _ in 0..REMOVAL_ATTEMPT_COUNT {
                if fs::remove_dir(&directory).is_ok() {
                    break;
                }
                std::thread::sleep(REMOVAL_RETRY_DELAY);
            }
        }
    }
}
