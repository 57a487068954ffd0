//! A host whose cache holds only some pages of a cell's state.

use bytes::Bytes;
use cellswarm_handler_api::Transaction;
use cellswarm_types::*;

use crate::cluster::*;

const KEY_COUNT: usize = 256;
/// Holds the value without its pages, and a few of them.
const CACHE_BYTES: usize = 8 << 10;

/// Runs `paged` with a payload of steps such as "get:key-1 add:key-2". The reply lists their results.
pub fn run_paged_method(invocation: &Invocation) -> Option<RunOutcome> {
    let steps =
        str::from_utf8(&invocation.payload).ok().filter(|_| invocation.method == "paged")?;
    let mut transaction = Transaction::new(invocation.clone(), 1, ["paged".into()].into(), 1 << 20);
    let results: Result<Vec<_>, _> =
        steps.split(' ').map(|step| run_step(&mut transaction, step)).collect();
    let result = results.and_then(|results| transaction.set_reply(results.join(" ").as_bytes()));
    Some(transaction.finish(result))
}

fn run_step(transaction: &mut Transaction, step: &str) -> Result<String, CellError> {
    let (action, key) = step.split_once(':').unwrap();
    let read_counter = |transaction: &Transaction, key: &str| {
        Ok(transaction.get_value(key.as_bytes())?.map(|entry| entry[0]))
    };
    match action {
        "fill" => (0..KEY_COUNT).try_for_each(|index| {
            transaction.put_value(format!("key-{index}").as_bytes(), &[0; 128])
        })?,
        "add" => {
            let counter = read_counter(transaction, key)?.unwrap_or(0) + 1;
            transaction.write_range(key.as_bytes(), 0, &[counter])?
        }
        "delete" => transaction.delete_value(key.as_bytes())?,
        "count" => return Ok(transaction.list_keys(key.as_bytes())?.0.len().to_string()),
        "sample" => {
            let index = transaction.generate_random() as usize % KEY_COUNT;
            return read_counter(transaction, &format!("key-{index}")).map(|_| index.to_string());
        }
        "schedule" => {
            let schedule = TimerSchedule::Delay { delay_ms: 500 };
            let setting = TimerSetting::new("paged", format!("add:{key}").into(), schedule);
            return transaction.set_timer("timer", setting).map(|()| "set".into());
        }
        "require" if read_counter(transaction, key)? == Some(0) => {
            return Err(ErrorCode::HandlerError.with_message(format!("{key} is 0")));
        }
        // `key` is a delay in milliseconds, and then the timer's steps, all separated by commas.
        "schedule_steps" => {
            let (delay_ms, steps) = key.split_once(',').unwrap();
            let schedule = TimerSchedule::Delay { delay_ms: delay_ms.parse().unwrap() };
            let setting = TimerSetting::new("paged", steps.replace(',', " ").into(), schedule);
            return transaction.set_timer(delay_ms, setting).map(|()| "set".into());
        }
        _ => {}
    }
    Ok(read_counter(transaction, key)?.map_or("absent".into(), |counter| counter.to_string()))
}

fn get_cell_id() -> CellId {
    CELL.parse::<CellName>().unwrap().id()
}

/// Stores the value of [`CELL`] as a new base on node 0, and deletes the earlier ones.
fn fold_value(cluster: &mut ScriptedCluster) {
    let (header, value) = cluster.get_record(0).expect("the deltas diverged");
    let TestNode { protocol, environment, .. } = &mut cluster.nodes[0];
    let location = BaseLocation { file: environment.base_file.0 + 1, offset: 0 };
    environment.base_file = (location.file, value.encode().into());
    let base = StoredBase::new(location, header.accepted.version, &environment.base_file.1);
    protocol.handle_fold(environment, get_cell_id(), &base.unwrap());
}

/// Node 0 hosts [`CELL`], and has evicted its pages.
pub fn create_paged_cluster() -> ScriptedCluster {
    let mut cluster = ScriptedCluster::new();
    cluster.call(0, "paged", "fill:key-0").unwrap();
    cluster.run_for(8000);
    fold_value(&mut cluster);
    cluster.nodes[0].protocol.set_memory_exhaustion(false, CACHE_BYTES);
    cluster.run_for(10);
    assert!(cluster.nodes[0].protocol.get_statistics().resident_value_bytes <= CACHE_BYTES as u64);
    cluster
}

/// Returns the misses, page reads and whole loads of node 0.
fn count_reads(cluster: &ScriptedCluster) -> (u64, u64, u64) {
    let statistics = cluster.nodes[0].protocol.get_statistics();
    (statistics.page_misses_total, statistics.page_reads_total, statistics.value_loads_total)
}

fn run_steps(cluster: &mut ScriptedCluster, steps: &str) -> String {
    cluster.call(0, "paged", steps).unwrap()
}

fn assert_replicas_agree(cluster: &mut ScriptedCluster) {
    cluster.run_for(100);
    let values = [0, 1].map(|index| cluster.get_record(index).expect("the deltas diverged").1);
    assert_eq!(values[0], values[1]);
}

fn edit_every_key_twice(cluster: &mut ScriptedCluster) {
    for expected in ["1", "2"] {
        for index in (0..KEY_COUNT).map(|index| index * 37 % KEY_COUNT) {
            assert_eq!(run_steps(cluster, &format!("add:key-{index}")), expected, "wrong counter");
            if index % 100 == 0 {
                assert_replicas_agree(cluster);
            }
            if index % 32 == 0 {
                fold_value(cluster);
            }
        }
    }
}

#[test]
fn edits_survive_evictions_and_folds_without_a_whole_load() {
    let mut cluster = create_paged_cluster();
    edit_every_key_twice(&mut cluster);
    let (miss_count, read_count, load_count) = count_reads(&cluster);
    assert!(miss_count > KEY_COUNT as u64 && read_count == miss_count, "{miss_count}");
    assert_eq!(load_count, 0);
    assert_replicas_agree(&mut cluster);
}

#[test]
fn evicted_keys_are_neither_absent_nor_unlisted() {
    let mut cluster = create_paged_cluster();
    assert_eq!(run_steps(&mut cluster, "get:key-50 get:key-50x"), "0 absent");
    assert_eq!(run_steps(&mut cluster, "delete:key-200 count:key-2"), "absent 66");
    assert_eq!(count_reads(&cluster), (3, 3, 0));
    let description = cluster.execute_request(0, create_request(CELL, Operation::Inspect));
    let description: CellDescription = description.unwrap().decode_body().unwrap();
    assert_eq!((description.key_count, count_reads(&cluster)), (255, (3, 3, 0)));
    let scan = Operation::Scan { prefix: Bytes::new(), after: None, max_bytes: 1 << 20 };
    let page = cluster.execute_request(0, create_request(CELL, scan)).unwrap();
    assert_eq!(page.decode_body::<StatePage>().unwrap().entries.len(), 255);
    assert_replicas_agree(&mut cluster);
}

#[test]
fn run_that_reads_every_page_is_repeated_three_times() {
    let mut cluster = create_paged_cluster();
    let steps = Vec::from_iter((0..KEY_COUNT).map(|index| format!("add:key-{index}")));
    assert_eq!(run_steps(&mut cluster, &steps.join(" ")), ["1"; KEY_COUNT].join(" "));
    assert_eq!(count_reads(&cluster), (3, 3, 0));
}

#[test]
fn repeated_run_makes_the_same_random_choice() {
    let mut cluster = create_paged_cluster();
    for _ in 0..50 {
        let previous_count = count_reads(&cluster).0;
        run_steps(&mut cluster, "sample:");
        assert!(count_reads(&cluster).0 <= previous_count + 1);
    }
    assert!(count_reads(&cluster).0 > 25);
}

#[test]
fn timer_fires_once_after_its_miss() {
    let mut cluster = create_paged_cluster();
    run_steps(&mut cluster, "schedule:key-77");
    cluster.run_for(1000);
    assert_eq!(count_reads(&cluster), (1, 1, 0));
    assert_eq!(run_steps(&mut cluster, "get:key-77"), "1");
}

#[test]
fn retry_after_a_later_timer_runs_only_if_they_commute_on_a_partial_state() {
    for (last_step, expected) in [("get:key-77", "2 1"), ("delete:key-77", "1 1")] {
        let mut cluster = create_paged_cluster();
        let failing_timer = format!("schedule_steps:500,require:key-200,add:key-9,{last_step}");
        run_steps(&mut cluster, &format!("add:key-9 {failing_timer}"));
        run_steps(&mut cluster, "schedule_steps:700,add:key-77");
        cluster.run_for(1000);
        run_steps(&mut cluster, "add:key-200");
        cluster.run_for(5000);
        assert_eq!(run_steps(&mut cluster, "get:key-9 get:key-77"), expected);
        assert_replicas_agree(&mut cluster);
    }
}

#[test]
fn outcome_that_writes_an_evicted_key_waits_for_its_page() {
    let mut cluster = create_paged_cluster();
    // The built-in type reads "text", which is in the last page.
    run_steps(&mut cluster, "get:text");
    let effects = Effects { writes: vec![("key-3".into(), None)], ..Effects::default() };
    cluster.call(0, "apply_effects", codec::encode(&effects)).unwrap();
    assert_eq!(run_steps(&mut cluster, "get:key-3 count:"), "absent 255");
    assert_replicas_agree(&mut cluster);
}

#[test]
fn transfers_exports_and_deletions_get_the_whole_value() {
    let mut cluster = create_paged_cluster();
    run_steps(&mut cluster, "add:key-9");
    cluster.set_target([0, 1, 2, 3, 5]);
    cluster.run_for(5000);
    assert_eq!(cluster.get_record(5).unwrap().1, cluster.get_record(1).unwrap().1);

    let backup = cluster.nodes[0].environment.now.0 / 1000;
    let export = cluster.execute_request(0, create_request(CELL, Operation::Export { backup }));
    assert_eq!(Value::decode(&export.unwrap().body).unwrap()[Section::State].len(), KEY_COUNT);
    assert_eq!(run_steps(&mut cluster, "add:key-100"), "1");

    let deletion = create_request(CELL, Operation::Delete { is_forced: false });
    cluster.execute_request(0, deletion).unwrap();
    assert_eq!(run_steps(&mut cluster, "count:"), "0");
    assert_replicas_agree(&mut cluster);
}

#[test]
fn fold_during_a_read_repeats_only_that_read() {
    let mut cluster = create_paged_cluster();
    cluster.nodes[0].is_loading = false;
    let handle = cluster.submit_request(0, create_call(CELL, "paged", "add:key-9"));
    cluster.run_for(10);
    fold_value(&mut cluster);
    cluster.nodes[0].is_loading = true;
    assert_eq!(get_text(cluster.wait_for_result(handle)).as_deref(), Ok("1"));
    assert_eq!(count_reads(&cluster), (1, 2, 0));
}

fn read_damaged_base(damage_file: fn(&mut (u64, Vec<u8>))) {
    let mut cluster = create_paged_cluster();
    damage_file(&mut cluster.nodes[0].environment.base_file);
    assert_eq!(run_steps(&mut cluster, "add:key-0"), "1", "wrong counter");
    assert_eq!(count_reads(&cluster), (1, 1, 1));
    assert_replicas_agree(&mut cluster);
}

/// The first entry follows the count, the key and two lengths.
fn damage_first_entry((_, bytes): &mut (u64, Vec<u8>)) {
    bytes[10] = 7;
}

#[test]
fn damaged_or_missing_base_causes_a_whole_load() {
    read_damaged_base(damage_first_entry);
    read_damaged_base(|(number, _)| *number += 1);
}

#[test]
fn unfolded_changes_beyond_their_budget_request_a_fold_of_an_old_base() {
    let mut cluster = create_paged_cluster();
    for index in 0..KEY_COUNT {
        run_steps(&mut cluster, &format!("add:key-{}", index * 37 % KEY_COUNT));
    }
    assert_eq!(cluster.nodes[0].environment.requested_folds, []);
    for node in &mut cluster.nodes {
        node.environment.now = node.environment.now + std::time::Duration::from_secs(300);
    }
    for index in 0..20 {
        run_steps(&mut cluster, &format!("get:key-{}", index * 10));
    }
    assert_eq!(cluster.nodes[0].environment.requested_folds, [get_cell_id()]);
}

#[cfg(debug_assertions)]
/// Node 0 hosts 400 small cells, which take `percent` of its cache. Returns its loads for three calls of each.
fn count_loads_with_full_cache(percent: u64) -> u64 {
    let mut cluster = ScriptedCluster::new();
    crate::packing::create_cells_with_call(&mut cluster, 400, "append", &[b'a'; 200]);
    let statistics = cluster.nodes[0].protocol.get_statistics();
    let cache_bytes = (statistics.resident_value_bytes * 100 / percent) as usize;
    cluster.nodes[0].protocol.set_memory_exhaustion(false, cache_bytes);
    for index in 0..1200 {
        let call = create_call(&format!("sensor/rack-{:06}", index % 400), "get", b"");
        let handle = cluster.submit_request(9, call);
        cluster.wait_for_result(handle).unwrap();
    }
    let final_statistics = cluster.nodes[0].protocol.get_statistics();
    assert!(final_statistics.resident_value_bytes as usize <= cache_bytes * 11 / 8);
    final_statistics.value_loads_total - statistics.value_loads_total
}

#[test]
fn cache_grows_by_a_bounded_part_before_it_evicts_whole_values() {
    assert_eq!(count_loads_with_full_cache(130), 0);
    assert!(count_loads_with_full_cache(200) > 400);
}

#[test]
fn each_rule_of_paging_is_necessary() {
    let edit_keys = || edit_every_key_twice(&mut create_paged_cluster());
    let read_key = || {
        assert_eq!(run_steps(&mut create_paged_cluster(), "get:key-7"), "0", "wrong counter");
    };
    assert_caught_mutation((read_key, "evicted_key_is_absent", "wrong counter"));
    assert_caught_mutation((edit_keys, "shorten_key_across_evicted_page", "the deltas diverged"));
    let read_damaged_entry = || read_damaged_base(damage_first_entry);
    assert_caught_mutation((read_damaged_entry, "restore_unverified_page", "wrong counter"));
}
