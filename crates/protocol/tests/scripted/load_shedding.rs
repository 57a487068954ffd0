//! Which calls an ingress refuses, and in which order it sends the others.

use std::cell::RefCell;
use std::rc::Rc;
use std::time::Duration;

use cellswarm_protocol::{Message, OfferedCall, OverloadPolicy};
use cellswarm_types::{
    CellName, CellSend, Effects, ErrorCode, MessageId, Request, RunOutcome, SenderId, codec,
};

use crate::cluster::*;

const INGRESS: usize = 9;

/// Makes `count` calls wait that are never answered, so that each stays in the window for 400 ms.
/// Returns the cells of the requests that the ingress sends from then on.
fn fill_window(cluster: &mut ScriptedCluster, count: usize) -> Rc<RefCell<Vec<CellName>>> {
    let sent_cells = Rc::new(RefCell::new(Vec::new()));
    let filter_cells = sent_cells.clone();
    cluster.set_filter(move |_, _, message| match message {
        Message::Request(forwarded) => {
            filter_cells.borrow_mut().push(forwarded.request.cell.clone());
            Action::Drop
        }
        _ => Action::Deliver,
    });
    cluster.nodes[INGRESS].environment.is_congested = true;
    for index in 0..count {
        submit_call(cluster, &format!("slow/{index}"));
    }
    sent_cells
}

/// Returns the error with which the call ends at once.
fn submit_call(cluster: &mut ScriptedCluster, cell: &str) -> Option<ErrorCode> {
    let (_, request_id) = cluster.submit_request(INGRESS, create_call(cell, "get", ""));
    get_text(cluster.nodes[INGRESS].environment.results.remove(&request_id)?).err()
}

fn precheck_calls(cluster: &mut ScriptedCluster, cells: &[&str]) -> Vec<bool> {
    let calls =
        cells.iter().map(|cell| OfferedCall { cell: CellName::compute_id(cell), sender: 0 });
    let TestNode { protocol, environment, .. } = &mut cluster.nodes[INGRESS];
    protocol.precheck_calls(environment, &Vec::from_iter(calls)).is_accepted
}

#[test]
fn overload_refuses_a_cell_whose_call_has_waited_and_a_burst_does_not() {
    let mut cluster = ScriptedCluster::with_active_host();
    fill_window(&mut cluster, 330);
    submit_call(&mut cluster, "busy/a");
    cluster.run_for(300);
    assert_eq!(precheck_calls(&mut cluster, &["busy/a"; 100]), [true; 100]);
    assert_eq!(submit_call(&mut cluster, "busy/a"), None);

    cluster.run_for(300);
    assert_eq!(precheck_calls(&mut cluster, &["busy/a", "quiet/a"]), [false, true]);
    assert_eq!(submit_call(&mut cluster, "busy/a"), Some(ErrorCode::Overloaded));
    assert_eq!(submit_call(&mut cluster, "quiet/a"), None);
}

#[test]
fn waiting_calls_of_a_cell_are_sent_together() {
    let mut cluster = ScriptedCluster::with_active_host();
    let sent_cells = fill_window(&mut cluster, 64);
    for cell in ["busy/a", "busy/b"].repeat(3) {
        submit_call(&mut cluster, cell);
    }
    cluster.run_for(1000);
    let sent_cells = sent_cells.borrow();
    let busy_cells = sent_cells.iter().filter(|cell| cell.type_name() == "busy");
    assert_eq!(String::from_iter(busy_cells.take(6).map(CellName::instance_name)), "aaabbb");
}

/// The flood exceeds the backlog of the ingress, and then its memory for requests.
#[test]
fn flood_of_cells_without_a_majority_is_refused_as_unavailable() {
    for policy in [OverloadPolicy::Refuse, OverloadPolicy::Prechecked, OverloadPolicy::Wait] {
        let mut cluster = ScriptedCluster::with_active_host();
        cluster.nodes[2..5].iter_mut().for_each(|node| node.is_running = false);
        assert_eq!(cluster.call(INGRESS, "get", ""), Err(ErrorCode::Unavailable));
        cluster.nodes[INGRESS].environment.results.clear();
        for index in 0..6000 {
            let cell =
                if index % 2 == 0 { CELL.to_owned() } else { format!("test/{}", index % 99) };
            if policy == OverloadPolicy::Prechecked && index > 0 {
                assert_eq!(precheck_calls(&mut cluster, &[&cell]), [true]);
            }
            let request = create_call(&cell, "append", vec![b'x'; index % 3 * index]);
            let TestNode { protocol, environment, .. } = &mut cluster.nodes[INGRESS];
            protocol.submit_request(
                environment,
                100 + index as u64,
                request,
                Duration::from_secs(5),
                policy,
            );
            cluster.run_for(u64::from(index % 4 == 0));
        }
        let refusal_count = cluster.nodes[INGRESS].environment.results.len();
        assert!(
            refusal_count > 3000,
            "{policy:?}: {refusal_count} calls ended before their deadline"
        );
        cluster.run_for(5001);
        let results = std::mem::take(&mut cluster.nodes[INGRESS].environment.results);
        let results = Vec::from_iter(results.into_values().map(get_text));
        let other_results = results.iter().filter(|&result| *result != Err(ErrorCode::Unavailable));
        assert_eq!((results.len(), other_results.count()), (6000, 0), "{policy:?}");
    }
}

#[test]
fn call_that_the_engine_refuses_is_overloaded_and_may_be_repeated() {
    let mut cluster = ScriptedCluster::with_active_host();
    let message_id = Some(MessageId::new(SenderId(7), 1));
    for (result, expected) in [
        (Err(ErrorCode::Overloaded.with_message("")), Err(ErrorCode::Overloaded)),
        (Ok(Effects::default()), Ok(String::new())),
    ] {
        let handle = cluster
            .submit_request(INGRESS, Request { message_id, ..create_call(CELL, "defer", "") });
        cluster.run_for(100);
        let TestNode { protocol, environment, .. } = &mut cluster.nodes[0];
        let run_id = environment.deferred_run_ids.pop().expect("the call has started a run");
        protocol.handle_run_outcome(environment, run_id, RunOutcome::new(1, result));
        assert_eq!(get_text(cluster.wait_for_result(handle)), expected);
    }
}

/// Gives 100 cells the nodes 5 to 9, and stops three of those. Returns the names of the cells.
fn create_cells_without_a_majority(cluster: &mut ScriptedCluster) -> Vec<String> {
    let names = Vec::from_iter((0..100).map(|index| format!("test/{index}")));
    for name in &names {
        for node in &mut cluster.nodes {
            let target = (5..10).map(get_replica).collect();
            node.environment.cell_targets.insert(CellName::compute_id(name), target);
        }
        cluster.execute_request(0, create_call(name, "append", "")).unwrap();
    }
    cluster.nodes[6..9].iter_mut().for_each(|node| node.is_running = false);
    names
}

#[test]
fn backlog_of_cells_without_a_majority_does_not_refuse_calls_to_a_delayed_cell() {
    let mut cluster = ScriptedCluster::with_active_host();
    let names = create_cells_without_a_majority(&mut cluster);
    for name in names.iter().cycle().take(3000) {
        cluster.submit_request(INGRESS, create_call(name, "get", ""));
        cluster.run_for(1);
    }
    cluster.set_filter(|_, _, message| match message {
        Message::Request(forwarded) if forwarded.request.cell.as_str() == CELL => Action::Delay,
        _ => Action::Deliver,
    });
    let handles = Vec::from_iter((0..6).map(|_| {
        cluster.run_for(100);
        cluster.submit_request(INGRESS, create_call(CELL, "get", ""))
    }));
    cluster.isolate_nodes(&[]);
    for handle in handles {
        assert_eq!(get_text(cluster.wait_for_result(handle)).as_deref(), Ok("a"));
    }
}

#[test]
fn sends_to_cells_without_a_majority_leave_memory_to_other_sends() {
    let mut cluster = ScriptedCluster::with_active_host();
    let names = create_cells_without_a_majority(&mut cluster);
    let encode_sends = |names: &[String], byte_count| {
        let sends = names.iter().map(|name| {
            CellSend::new(name.parse().unwrap(), "append", vec![b'x'; byte_count].into())
        });
        codec::encode(&Vec::from_iter(sends))
    };
    for index in 0..20 {
        let call = create_call(&format!("test/source-{index}"), "send", encode_sends(&names, 1000));
        cluster.execute_request(0, call).unwrap();
    }
    cluster.run_for(7000);
    for send_count in 1..=3 {
        cluster.call(0, "send", encode_sends(&[OTHER_CELL.to_owned()], 4000)).unwrap();
        cluster.run_for(500);
        let text = get_text(cluster.execute_request(1, create_call(OTHER_CELL, "get", "")));
        assert_eq!(text.map(|text| text.len()), Ok(4000 * send_count));
    }
}
