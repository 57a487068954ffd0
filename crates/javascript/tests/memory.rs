//! The memory that a script can make its process hold outside QuickJS's heap. One test, because it
//! measures all children of this process.

use cellswarm_engine::script::set_worker_program;
use cellswarm_engine::testing::EngineDriver;

/// The heap of a run, as much for native buffers, and code pages that the run loads.
const MAX_GROWTH_KIB: i64 = 18 << 10;

/// Returns the highest resident memory of any child so far, running or ended.
fn get_peak_child_kib() -> i64 {
    let mut usage = libc::rusage::default();
    // SAFETY: `usage` is valid for writes.
    assert_eq!(unsafe { libc::getrusage(libc::RUSAGE_CHILDREN, &mut usage) }, 0);
    let parent_line = format!("PPid:\t{}\n", std::process::id());
    let peaks = std::fs::read_dir("/proc").unwrap().flatten().filter_map(|entry| {
        let status = std::fs::read_to_string(entry.path().join("status")).ok()?;
        let (_, peak) = status.split_once(&parent_line)?.1.split_once("VmHWM:")?;
        peak.split_whitespace().next()?.parse().ok()
    });
    peaks.fold(usage.ru_maxrss as _, i64::max)
}

#[test]
fn native_buffers_of_a_run_are_bounded() {
    set_worker_program(env!("CARGO_BIN_EXE_cellswarm-script-worker"));
    let mut driver = EngineDriver::new(
        "export const textPayload = ['run'];
        export default { run(cell, source) { const text = '\\x01'.repeat(1e6); return eval(source); } };",
    );
    driver.call_method("run", "1").unwrap();
    let initial_kib = get_peak_child_kib();
    for source in [
        "const value = 'x'.repeat(1e5); for (let i = 0; i < 600; i++) try { cell.state.put('k' + i, value); } catch {}",
        "let depth = 0; const put = () => cell.state.put(text, depth++ < 60 ? { toJSON: put } : 1); put()",
        "let value = NaN; for (let i = 0; i < 60; i++) value = { [text]: value }; value",
        "text.repeat(6)",
        "const name = text.repeat(6); cell.send('a/b', name, 1, { onReply: name, onError: name })",
    ] {
        driver.call_method("run", source).expect_err(source);
        let growth_kib = get_peak_child_kib() - initial_kib;
        assert!(growth_kib < MAX_GROWTH_KIB, "{growth_kib} KiB for {source}");
        assert_eq!(driver.call_method("run", "7").unwrap(), "7");
    }
}
