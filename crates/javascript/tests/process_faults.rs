//! Faults of the script process. One test, because it finds that process among its own children.

use std::fs;
use std::os::unix::fs::symlink;
use std::time::{Duration, Instant};

use cellswarm_engine::script::set_worker_program;
use cellswarm_engine::testing::{EngineDriver, assert_error};
use cellswarm_types::ErrorCode;
use rustix::process::{Pid, Signal, kill_process};

const FAILOVER_LIMIT: Duration = Duration::from_secs(5);

/// Returns the ID and `/proc/PID/status` of the only child of this process.
fn find_script_process() -> (Pid, String) {
    let parent_line = format!("PPid:\t{}\n", std::process::id());
    let children = fs::read_dir("/proc").unwrap().flatten().filter_map(|entry| {
        let pid = Pid::from_raw(entry.file_name().to_str()?.parse().ok()?)?;
        let status = fs::read_to_string(entry.path().join("status")).ok()?;
        status.contains(&parent_line).then_some((pid, status))
    });
    let [child] = children.collect::<Vec<_>>().try_into().unwrap();
    child
}

#[test]
fn failed_process_is_replaced_and_an_unstartable_one_is_reported() {
    let directory = tempfile::tempdir().unwrap();
    let program = directory.path().join("worker");
    let install_program = || symlink(env!("CARGO_BIN_EXE_cellswarm-script-worker"), &program);
    install_program().unwrap();
    set_worker_program(&program);
    let mut driver = EngineDriver::new("export default { get: () => 7 };");
    assert_eq!(driver.call_method("get", "").unwrap(), "7");
    let (_, status) = find_script_process();
    for line in ["CapPrm:\t0000000000000000", "CapEff:\t0000000000000000", "NoNewPrivs:\t1"] {
        assert!(status.contains(line), "{status}");
    }

    for signal in [Signal::STOP, Signal::KILL] {
        kill_process(find_script_process().0, signal).unwrap();
        let start_time = Instant::now();
        assert_eq!(driver.call_method("get", "").unwrap(), "7");
        assert!(start_time.elapsed() < FAILOVER_LIMIT);
    }

    fs::remove_file(&program).unwrap();
    kill_process(find_script_process().0, Signal::KILL).unwrap();
    assert_error(driver.call_method("get", ""), ErrorCode::Unavailable, "script process");
    install_program().unwrap();
    let start_time = Instant::now();
    while driver.call_method("get", "").is_err() {
        assert!(start_time.elapsed() < FAILOVER_LIMIT);
        std::thread::sleep(Duration::from_millis(50));
    }
}
