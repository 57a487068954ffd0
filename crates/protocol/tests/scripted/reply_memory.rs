//! The limits on the replies that a host withholds.

use bytes::Bytes;
use cellswarm_protocol::Message;
use cellswarm_types::memory::WITHHELD_REPLY_BYTES;
use cellswarm_types::{Effects, MAX_PAYLOAD_BYTES, RunOutcome};

use crate::cluster::*;

#[test]
fn unconfirmed_replies_are_limited_by_bytes_in_one_cell_and_in_many() {
    for (cell_count, max_read_count) in [(1, 3), (200, 45)] {
        let mut cluster = ScriptedCluster::new();
        let get_name = |index: usize| format!("test/{}", index % cell_count);
        for index in 0..cell_count {
            let write = create_call(&get_name(index), "append_quietly", [b'x'; 100_000]);
            cluster.execute_request(0, write).unwrap();
        }
        cluster.run_for(2000);
        let initial_count = cluster.sum_statistic(|statistics| statistics.reads_total);
        cluster.set_filter(|_, _, _| Action::Delay);
        let reads = (0..200).map(|index| create_call(&get_name(index), "get", ""));
        let handles: Vec<_> = reads.map(|read| cluster.submit_request(0, read)).collect();
        cluster.run_for(30);
        let read_count = cluster.sum_statistic(|statistics| statistics.reads_total) - initial_count;
        assert!((1..=max_read_count).contains(&read_count), "{read_count} replies are withheld");
        cluster.isolate_nodes(&[]);
        for handle in handles {
            assert_eq!(cluster.wait_for_result(handle).unwrap().body.len(), 100_000);
        }
    }
}

#[test]
fn unconfirmed_large_replies_do_not_delay_a_cell_with_small_ones() {
    let mut cluster = ScriptedCluster::with_active_host();
    cluster.call(0, "append", [b'x'; 2000]).unwrap();
    let names = Vec::from_iter((0..60).map(|index| format!("test/{index}")));
    for name in &names {
        cluster.execute_request(0, create_call(name, "append", [b'x'; 100_000])).unwrap();
    }
    cluster.run_for(2000);
    cluster.set_filter(|_, _, message| match message {
        Message::Register { cell, .. } if *cell == create_call(CELL, "", "").cell.id() => {
            Action::Deliver
        }
        _ => Action::Delay,
    });
    for name in &names {
        cluster.submit_request(0, create_call(name, "get", ""));
    }
    cluster.run_for(20);
    let (ingress, write) = cluster.submit_request(0, create_call(CELL, "append", "b"));
    cluster.run_for(10);
    assert!(cluster.nodes[ingress].environment.results[&write].is_ok());
}

#[test]
fn outcomes_of_deferred_runs_are_not_held_beyond_the_budget() {
    let mut cluster = ScriptedCluster::with_active_host();
    let cells = Vec::from_iter((0..30).map(|index| format!("test/{index}")));
    for cell in &cells {
        cluster.execute_request(0, create_call(cell, "append", "a")).unwrap();
    }
    let handles = Vec::from_iter(
        cells.iter().map(|cell| cluster.submit_request(0, create_call(cell, "defer", ""))),
    );
    let finish_runs = |cluster: &mut ScriptedCluster| {
        cluster.run_for(5);
        let node = &mut cluster.nodes[0];
        Vec::from_iter(std::mem::take(&mut node.environment.deferred_run_ids).into_iter().map(
            |run_id| {
                let reply = Bytes::from(vec![0; 400_000]);
                let result = Ok(Effects { reply: reply.clone(), ..Effects::default() });
                let outcome = RunOutcome::new(1, result);
                node.protocol.handle_run_outcome(&mut node.environment, run_id, outcome);
                reply
            },
        ))
    };
    cluster.isolate_nodes(&[0]);
    let replies = finish_runs(&mut cluster);
    assert_eq!(replies.len(), cells.len());
    cluster.run_for(5);
    let held_bytes: usize = replies.iter().filter(|reply| !reply.is_unique()).map(Bytes::len).sum();
    assert!(held_bytes <= WITHHELD_REPLY_BYTES + MAX_PAYLOAD_BYTES, "{held_bytes} bytes");

    cluster.isolate_nodes(&[]);
    (0..400).for_each(|_| drop(finish_runs(&mut cluster)));
    handles.into_iter().for_each(|handle| drop(cluster.wait_for_result(handle).unwrap()));
}

#[test]
fn deferred_outcome_above_the_reply_budget_commits() {
    let mut cluster = ScriptedCluster::with_active_host();
    let cells = ["test/0", "test/1", "test/2"];
    for cell in cells {
        cluster.execute_request(0, create_call(cell, "append", "a")).unwrap();
    }
    let handles = cells.map(|cell| cluster.submit_request(0, create_call(cell, "defer", "")));
    for _ in 0..50 {
        cluster.run_for(20);
        let node = &mut cluster.nodes[0];
        for run_id in std::mem::take(&mut node.environment.deferred_run_ids) {
            let create_write =
                |index: u16| (index.to_be_bytes().to_vec().into(), Some(Bytes::new()));
            let writes = (0..16_000).map(create_write).collect();
            let outcome = RunOutcome::new(1, Ok(Effects { writes, ..Effects::default() }));
            assert!(outcome.estimate_memory_bytes() > WITHHELD_REPLY_BYTES);
            node.protocol.handle_run_outcome(&mut node.environment, run_id, outcome);
        }
    }
    handles.into_iter().for_each(|handle| drop(cluster.wait_for_result(handle).unwrap()));
}

/// Each busy cell gets its next read as soon as it has answered, and only half of them fit the memory.
#[test]
fn large_reply_is_not_starved_by_cells_with_shorter_ones() {
    let mut cluster = ScriptedCluster::new();
    let names = Vec::from_iter((0..20).map(|index| format!("test/{index}")));
    for name in &names {
        cluster.execute_request(0, create_call(name, "append", [b'x'; 150_000])).unwrap();
    }
    cluster.call(0, "append", vec![b'x'; 500_000]).unwrap();
    cluster.run_for(2000);
    // A message takes 15 ms on average, so the replies are released one by one.
    let mut state = 1u32;
    cluster.set_filter(move |_, _, _| {
        state = state.wrapping_mul(1_664_525).wrapping_add(1_013_904_223);
        if (state >> 16).is_multiple_of(15) { Action::Deliver } else { Action::Delay }
    });
    let mut reads = vec![None; names.len()];
    let mut answer_counts = vec![0; names.len()];
    let mut large_read = None;
    for time_ms in 0..1500 {
        for index in 0..names.len().min(2 * time_ms / 3) {
            let results = &mut cluster.nodes[0].environment.results;
            let result = reads[index].map(|(_, request_id)| results.remove(&request_id));
            answer_counts[index] += usize::from(matches!(result, Some(Some(Ok(_)))));
            if !matches!(result, Some(None)) {
                reads[index] =
                    Some(cluster.submit_request(0, create_call(&names[index], "get", "")));
            }
        }
        if time_ms == 300 {
            large_read = Some(cluster.submit_request(0, create_call(CELL, "get", "")).1);
        }
        cluster.run_for(1);
    }
    let result = cluster.nodes[0].environment.results.remove(&large_read.unwrap());
    assert_eq!(result.map(|result| result.unwrap().body.len()), Some(500_000));
    assert!(answer_counts.iter().all(|&count| count >= 5), "{answer_counts:?}");
}

#[test]
fn uncommitted_deltas_of_many_cells_are_limited_and_delay_no_small_write() {
    const VALUE_BYTES: usize = 200_000;
    let mut cluster = ScriptedCluster::with_active_host();
    let cells = Vec::from_iter((0..60).map(|index| format!("test/{index}")));
    for cell in &cells {
        cluster.execute_request(0, create_call(cell, "append", "a")).unwrap();
    }
    let handles = Vec::from_iter(
        cells.iter().map(|cell| cluster.submit_request(0, create_call(cell, "defer", ""))),
    );
    let finish_runs = |cluster: &mut ScriptedCluster| {
        cluster.run_for(5);
        for run_id in std::mem::take(&mut cluster.nodes[0].environment.deferred_run_ids) {
            let write = ("large".into(), Some(Bytes::from(vec![1; VALUE_BYTES])));
            let effects = Effects { writes: [write].into_iter().collect(), ..Effects::default() };
            let node = &mut cluster.nodes[0];
            let outcome = RunOutcome::new(1, Ok(effects));
            node.protocol.handle_run_outcome(&mut node.environment, run_id, outcome);
            cluster.run_for(1);
        }
    };
    cluster.set_filter(|_, _, message| match message {
        Message::Register { cell, .. } if *cell == create_call(CELL, "", "").cell.id() => {
            Action::Deliver
        }
        _ => Action::Delay,
    });
    let initial_count = cluster.sum_statistic(|statistics| statistics.writes_total);
    finish_runs(&mut cluster);
    let write_count = cluster.sum_statistic(|statistics| statistics.writes_total) - initial_count;
    assert!((1..=22).contains(&write_count), "{write_count} large deltas are uncommitted");
    let (ingress, write) = cluster.submit_request(0, create_call(CELL, "append", "b"));
    cluster.run_for(10);
    assert!(cluster.nodes[ingress].environment.results[&write].is_ok());

    cluster.isolate_nodes(&[]);
    (0..100).for_each(|_| finish_runs(&mut cluster));
    handles.into_iter().for_each(|handle| drop(cluster.wait_for_result(handle).unwrap()));
    let write_count = cluster.sum_statistic(|statistics| statistics.writes_total) - initial_count;
    assert_eq!(write_count as usize, cells.len() + 1);
}
