//! A memory cgroup, version 1 or 2. The limit covers page cache and kernel memory, with no swap.

use std::fs;
use std::path::{Path, PathBuf};
use std::process::Command;
use std::time::Duration;

use anyhow::{Context, Result, ensure};

const V1_ROOT: &str = "/sys/fs/cgroup/memory";
const V2_ROOT: &str = "/sys/fs/cgroup";
const NAME_PREFIX: &str = "cellswarm-board-";
const REMOVAL_ATTEMPT_COUNT: usize = 50;
const REMOVAL_RETRY_DELAY: Duration = Duration::from_millis(20);

/// Dropping it removes the cgroup; end its processes first.
pub struct MemoryGroup {
    path: PathBuf,
    limit_bytes: u64,
}

/// Returns the argument for this machine's cgroup version.
fn select_by_version<T>(v1_value: T, v2_value: T) -> T {
    if Path::new(V1_ROOT).join("memory.limit_in_bytes").exists() { v1_value } else { v2_value }
}

fn get_root() -> &'static Path {
    Path::new(select_by_version(V1_ROOT, V2_ROOT))
}

impl MemoryGroup {
    pub fn create(board_index: usize, limit_bytes: u64) -> Result<Self> {
        let path = get_root().join(format!("{NAME_PREFIX}{}-{board_index}", std::process::id()));
        fs::create_dir(&path).with_context(|| format!("cannot create {}", path.display()))?;
        let group = Self { path, limit_bytes };
        fs::write(group.get_limit_path(), limit_bytes.to_string())
            .context("cannot set a memory limit; enable the cgroup memory controller")?;
        let swap_path = group.path.join(select_by_version("memory.swappiness", "memory.swap.max"));
        if swap_path.exists() {
            fs::write(swap_path, "0")?;
        }
        Ok(group)
    }

    /// Removes the empty cgroups of creators that were killed.
    pub fn remove_stale_groups() -> Result<()> {
        for entry in fs::read_dir(get_root())?.flatten() {
            let name = entry.file_name();
            let suffix = name.to_str().and_then(|name| name.strip_prefix(NAME_PREFIX));
            if let Some((pid, _)) = suffix.and_then(|suffix| suffix.split_once('-'))
                && !Path::new("/proc").join(pid).exists()
            {
                let _ = fs::remove_dir(entry.path());
            }
        }
        Ok(())
    }

    /// Makes `command`, which executes its arguments, join this cgroup before it does so.
    pub fn wrap_command(&self, command: &mut Command) {
        command.args(["sh", "-c", r#"echo $$ > "$0" && exec "$@""#]);
        command.arg(self.path.join("cgroup.procs"));
    }

    /// Fails unless the limit is in force for the process `pid`.
    pub fn verify_process(&self, pid: u32) -> Result<()> {
        let pids = fs::read_to_string(self.path.join("cgroup.procs"))?;
        let (path, expected) = (self.path.display(), self.limit_bytes);
        ensure!(pids.lines().any(|line| line.parse() == Ok(pid)), "process {pid} is not in {path}");
        let limit: u64 = fs::read_to_string(self.get_limit_path())?.trim().parse()?;
        ensure!(limit == expected, "the limit of {path} is {limit} bytes, expected {expected}");
        Ok(())
    }

    pub fn count_oom_kills(&self) -> Result<u64> {
        let path = self.path.join(select_by_version("memory.oom_control", "memory.events"));
        let events = fs::read_to_string(&path)?;
        let count = events.lines().find_map(|line| line.strip_prefix("oom_kill "));
        Ok(count.with_context(|| format!("{} has no oom_kill field", path.display()))?.parse()?)
    }

    fn get_limit_path(&self) -> PathBuf {
        self.path.join(select_by_version("memory.limit_in_bytes", "memory.max"))
    }
}

impl Drop for MemoryGroup {
    /// Retries, because the children of a killed process exit after it.
    fn drop(&mut self) {
        for _ in 0..REMOVAL_ATTEMPT_COUNT {
            if fs::remove_dir(&self.path).is_ok() {
                return;
            }
            std::thread::sleep(REMOVAL_RETRY_DELAY);
        }
    }
}
