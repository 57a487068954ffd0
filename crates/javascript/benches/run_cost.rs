//! Measures the wall time, CPU time and memory of small TypeScript runs, with all threads and child
//! processes, and checks every reply. Run it with `cargo bench -p cellswarm-javascript --bench run_cost`.
//! A further argument selects the rows whose names contain it.

use std::collections::HashMap;
use std::fs;
use std::path::PathBuf;
use std::time::{Duration, Instant};

use cellswarm_engine::script::{release_expired_pin, set_worker_program};
use cellswarm_engine::testing::EngineDriver;
use cellswarm_types::{Engine, Invocation};

const SCRIPT: &str = include_str!("cell.ts");
const DURATION: Duration = Duration::from_secs(1);
/// A board with a fifth of a core is throttled for this long, and its caches become cold.
const PAUSE: Duration = Duration::from_millis(8);

#[derive(Clone, Copy, Default)]
struct Workload {
    has_varying_key: bool,
    is_range_edit: bool,
    is_reading: bool,
    is_window: bool,
    batch_size: usize,
    extra_type_count: usize,
    library_bytes: usize,
    pause: Duration,
}

fn main() {
    set_worker_program(env!("CARGO_BIN_EXE_cellswarm-script-worker"));
    println!(
        "| Run on 64 KiB of state | Median µs | CPU µs | Script process KiB |\n| --- | --- | --- | --- |"
    );
    let filter =
        std::env::args().skip(1).find(|argument| argument != "--bench").unwrap_or_default();
    let base = Workload { batch_size: 1, ..Workload::default() };
    let reading = Workload { is_reading: true, ..base };
    let window = Workload { is_window: true, ..base };
    let site = Workload { extra_type_count: 19, library_bytes: 150_000, ..base };
    for (name, workload) in [
        ("One of 1,024 keys, always the same", base),
        ("One of 1,024 keys, chosen by the payload", Workload { has_varying_key: true, ..base }),
        ("16 bytes of one value, and a counter", Workload { is_range_edit: true, ..base }),
        ("A reading that updates statistics", reading),
        ("The same, 4 runs per batch", Workload { batch_size: 4, ..reading }),
        ("The same, 32 runs per batch", Workload { batch_size: 32, ..reading }),
        ("A reading after a pause", Workload { pause: PAUSE, ..reading }),
        ("32 readings after a pause", Workload { batch_size: 32, pause: PAUSE, ..reading }),
        ("A window of samples, 32 per batch", Workload { batch_size: 32, ..window }),
        ("A window of samples after a pause", Workload { pause: PAUSE, ..window }),
        (
            "Keys from the payload, 32 per batch",
            Workload { has_varying_key: true, batch_size: 32, ..base },
        ),
        ("Range edits, 32 per batch", Workload { is_range_edit: true, batch_size: 32, ..base }),
        ("4 small types in turn", Workload { extra_type_count: 3, ..reading }),
        ("20 small types in turn", Workload { extra_type_count: 19, ..reading }),
        ("200 small types in turn", Workload { extra_type_count: 199, ..reading }),
        (
            "200 small types after a pause",
            Workload { extra_type_count: 199, pause: PAUSE, ..reading },
        ),
        ("With 150 KB of top-level code", Workload { extra_type_count: 0, ..site }),
        ("That type and one other in turn", Workload { extra_type_count: 1, ..site }),
        ("That type and 19 others in turn", site),
        ("The same at 400 runs/s", Workload { pause: Duration::from_micros(2500), ..site }),
    ] {
        if name.contains(&filter) {
            println!("| {name} | {} |", measure_workload(workload));
        }
    }
}

fn create_driver(workload: Workload) -> EngineDriver {
    let mut source = SCRIPT.to_owned();
    while source.len() < workload.library_bytes {
        let index = source.len();
        source +=
            &format!("const unit{index} = {{ name: 'unit{index}', scale: (a) => a * {index} }};\n");
    }
    let mut driver = EngineDriver::new(SCRIPT);
    driver.registry.install("type-0", 1, source.into());
    for index in 1..=workload.extra_type_count {
        driver.registry.install(&format!("type-{index}"), 1, SCRIPT.into());
    }
    if workload.is_range_edit {
        driver.state.set(b"blob", Some(vec![0; 64 << 10].into()));
    } else {
        (0..1024).for_each(|index| {
            _ = driver.state.set(format!("{index:063}").as_bytes(), Some("0".into()))
        });
    }
    driver
}

/// Returns the invocation of the run `index`, and the number of the counter that it increments.
fn create_invocation(
    driver: &mut EngineDriver,
    workload: Workload,
    index: usize,
) -> (Invocation, usize) {
    let key = if workload.has_varying_key { index * 389 % 1024 } else { 0 };
    let (method, payload) = if workload.is_range_edit {
        ("edit", format!(r#"{{"offset":{},"length":16}}"#, index % 60_000))
    } else if workload.is_reading {
        let (probe, fraction) = (index % 300, index % 97);
        ("record", format!(r#"{{"probe":{probe},"temperature":21.{fraction},"timeMs":{index}}}"#))
    } else if workload.is_window {
        let sample = format!(r#"{{"kind":"ph","value":6.{}}}"#, index % 97);
        ("smooth", format!(r#"{{"device":{{"name":"probe-a","battery":87}},"sample":{sample}}}"#))
    } else {
        ("add", format!(r#"{{"key":"{key:063}","amount":1}}"#))
    };
    let cell = format!("type-{}/a", index % (workload.extra_type_count + 1)).parse().unwrap();
    let (calendar, state) = Default::default();
    (Invocation { cell, calendar, state, ..driver.create_invocation(method, &payload) }, key)
}

fn measure_workload(workload: Workload) -> String {
    let (mut driver, mut counters) = (create_driver(workload), HashMap::new());
    let batch_size = workload.batch_size;
    let mut time_run = |batch_index: usize| {
        let indexes = batch_index * batch_size..(batch_index + 1) * batch_size;
        let (invocations, keys): (Vec<_>, Vec<_>) =
            indexes.map(|index| create_invocation(&mut driver, workload, index)).unzip();
        // As a node's event loop does when it becomes idle.
        release_expired_pin();
        std::thread::sleep(workload.pause);
        let start_time = Instant::now();
        if batch_size > 1 {
            let add_state = |invocation| Invocation { state: driver.state.clone(), ..invocation };
            driver.engine.prepare_runs(invocations.iter().cloned().map(add_state).collect());
        }
        let replies = Vec::from_iter(invocations.into_iter().map(|invocation| {
            let invocation = Invocation { state: driver.state.clone(), ..invocation };
            driver.run_invocation(invocation).result.unwrap().reply
        }));
        let duration = start_time.elapsed();
        for (key, reply) in keys.into_iter().zip(replies) {
            let expected_count = counters.entry(key).and_modify(|count| *count += 1).or_insert(1);
            assert_eq!(reply, format!(r#"{{"value":{expected_count}}}"#));
        }
        duration / batch_size as u32
    };
    (0..100 + workload.extra_type_count).for_each(|index| _ = time_run(index));
    let processes: Vec<_> = list_children().chain(["/proc/self".into()]).collect();
    let (start_cpu_ns, start_time) = (read_cpu_nanoseconds(&processes), Instant::now());
    let mut samples: Vec<_> =
        (0..).take_while(|_| start_time.elapsed() < DURATION).map(time_run).collect();
    let cpu_us = (read_cpu_nanoseconds(&processes) - start_cpu_ns) as f64
        / 1e3
        / (samples.len() * batch_size) as f64;
    samples.sort();
    let median_us = samples[samples.len() / 2].as_secs_f64() * 1e6;
    let memory_kib: u64 = list_children()
        .filter_map(|path| {
            Some(read_status_field(&path, "VmRSS:")? - read_status_field(&path, "RssFile:")?)
        })
        .sum();
    format!("{median_us:.1} | {cpu_us:.1} | {memory_kib}")
}

fn read_status_field(process: &std::path::Path, name: &str) -> Option<u64> {
    let status = fs::read_to_string(process.join("status")).ok()?;
    status.split_once(name)?.1.split_whitespace().next()?.parse().ok()
}

fn list_children() -> impl Iterator<Item = PathBuf> {
    let processes = fs::read_dir("/proc").unwrap().flatten().map(|entry| entry.path());
    processes.filter(|path| read_status_field(path, "PPid:") == Some(std::process::id().into()))
}

fn read_cpu_nanoseconds(processes: &[PathBuf]) -> u64 {
    let threads = processes.iter().flat_map(|path| fs::read_dir(path.join("task")).unwrap());
    let statistics =
        threads.map(|thread| fs::read_to_string(thread.unwrap().path().join("schedstat")).unwrap());
    statistics.map(|text| text.split(' ').next().unwrap().parse::<u64>().unwrap()).sum()
}
