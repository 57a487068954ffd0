//! The limits on the replies that a host withholds.

use cellswarm_protocol::Message;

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
