//! The resource use of a process, from `/proc`. Each function returns nothing if it has exited.

use std::fs::read_to_string;

use crate::control_group::list_child_ids;

/// The unit of CPU times in `/proc`.
pub const CLOCK_TICKS_PER_SECOND: f64 = 100.0;

/// Returns the numbers that follow `label` on its line of the file `/proc/PATH`.
pub fn read_proc_numbers(path: &str, label: &str) -> Option<Vec<f64>> {
    let text = read_to_string(format!("/proc/{path}")).ok()?;
    let line = text.split_once(label)?.1.lines().next()?;
    Some(line.split_whitespace().filter_map(|word| word.parse().ok()).collect())
}

/// Returns the CPU time of `pid` and of its running and reaped children. Running children are
/// found only for a process in a [`crate::ControlGroup`].
pub fn read_cpu_seconds(pid: u32) -> Option<f64> {
    let read_ticks = |pid: u32| -> Option<f64> {
        Some(read_proc_numbers(&format!("{pid}/stat"), ") ")?.get(10..14)?.iter().sum())
    };
    let child_ticks: f64 = list_child_ids(pid).filter_map(read_ticks).sum();
    Some((read_ticks(pid)? + child_ticks) / CLOCK_TICKS_PER_SECOND)
}

/// Returns the current and the peak resident bytes of `pid`. Both include the current anonymous and
/// shared memory of its children, whose code pages are those of their parent.
pub fn read_resident_bytes(pid: u32) -> Option<(f64, f64)> {
    let read_bytes = |pid: u32, label| {
        Some(read_proc_numbers(&format!("{pid}/status"), label)?.first()? * 1024.0)
    };
    let child_bytes: f64 = list_child_ids(pid)
        .filter_map(|child| Some(read_bytes(child, "RssAnon:")? + read_bytes(child, "RssShmem:")?))
        .sum();
    Some((read_bytes(pid, "VmRSS:")? + child_bytes, read_bytes(pid, "VmHWM:")? + child_bytes))
}

/// Returns the CPU time of each running thread of `pid`, with its name without a trailing number.
/// The first thread is `main`, and the children count as `children`.
pub fn read_thread_seconds(pid: u32) -> Option<Vec<(String, f64)>> {
    let read_thread = |entry: std::fs::DirEntry| {
        let text = read_to_string(entry.path().join("stat")).ok()?;
        let (name, fields) = text.split_once('(')?.1.rsplit_once(") ")?;
        let ticks = fields.split(' ').skip(11).take(2).map(|field| field.parse::<f64>().ok());
        let is_main = entry.file_name().to_str()?.parse() == Ok(pid);
        let name = if is_main {
            "main"
        } else {
            name.trim_end_matches(|letter: char| !letter.is_alphabetic())
        };
        Some((name.to_owned(), ticks.sum::<Option<f64>>()? / CLOCK_TICKS_PER_SECOND))
    };
    let entries = std::fs::read_dir(format!("/proc/{pid}/task")).ok()?;
    let own_ticks: f64 = read_proc_numbers(&format!("{pid}/stat"), ") ")?.get(10..12)?.iter().sum();
    let children =
        ("children".to_owned(), read_cpu_seconds(pid)? - own_ticks / CLOCK_TICKS_PER_SECOND);
    Some(entries.flatten().filter_map(read_thread).chain([children]).collect())
}
