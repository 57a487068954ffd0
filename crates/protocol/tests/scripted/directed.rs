//! Five-replica schedules that a random search rarely reaches. Each one runs twice: it must give
//! the right answer, and a wrong one once the rule that it depends on is disabled.

use cellswarm_protocol::{Message, RegisterMessage};
use cellswarm_types::mutation::set_active_mutation;
use cellswarm_types::{Epoch, ErrorCode, PeerStatus};

use crate::cluster::*;

type Reply = Result<String, ErrorCode>;

/// Returns the results of `schedule` without and with `mutation`.
fn run_both_variants<T>(mutation: &'static str, schedule: fn(&mut ScriptedCluster) -> T) -> [T; 2] {
    [None, Some(mutation)].map(|mutation| {
        let mut cluster = ScriptedCluster::with_active_host();
        set_active_mutation(mutation);
        schedule(&mut cluster)
    })
}

/// `schedule` returns the reply to appending "b", and the reply to a later read.
fn assert_only_mutation_acknowledges_a_lost_write(
    mutation: &'static str,
    schedule: fn(&mut ScriptedCluster) -> (Reply, Reply),
) {
    let [correct, mutated] = run_both_variants(mutation, schedule);
    assert_eq!(correct, (Err(ErrorCode::Unavailable), create_reply("a")));
    assert_eq!(mutated, (create_reply("ab"), create_reply("a")));
}

fn create_reply(text: &str) -> Reply {
    Ok(text.to_owned())
}

fn deliver_within(side: &[usize], link: [usize; 2]) -> Action {
    if link.iter().all(|node| side.contains(node)) { Action::Deliver } else { Action::Drop }
}

/// Delivers messages within `side`, except for the register messages that `decide` has an action for.
fn set_register_filter(
    cluster: &mut ScriptedCluster,
    side: &'static [usize],
    decide: fn([usize; 2], Epoch, &RegisterMessage) -> Option<Action>,
) {
    cluster.set_filter(move |from, to, message| {
        let action = match message {
            Message::Register { epoch, body, .. } => decide([from, to], *epoch, body),
            _ => None,
        };
        action.unwrap_or(deliver_within(side, [from, to]))
    });
}

fn call_within(
    cluster: &mut ScriptedCluster,
    side: &'static [usize],
    method: &str,
    payload: &str,
) -> Reply {
    cluster.isolate_nodes(side);
    cluster.call(side[0], method, payload)
}

/// Nodes 0, 1 and 4 are a majority of epoch 0 that never hears of epoch 1.
#[test]
fn read_after_a_seal_would_be_stale() {
    let reads = run_both_variants("serve_after_seal", |cluster| {
        set_register_filter(cluster, &[0, 1, 2, 3, 4, 5], |link, epoch, body| match body {
            RegisterMessage::SealCommitted { .. } => Some(deliver_within(&[0, 2, 3], link)),
            RegisterMessage::Moved(_) => Some(Action::Drop),
            _ => (epoch == 1).then(|| deliver_within(&[2, 3, 5], link)),
        });
        cluster.set_target([2, 3, 5, 1, 4]);
        cluster.run_for(3000);
        assert_eq!(cluster.call(2, "append", "b"), create_reply("ab"));
        set_register_filter(cluster, &[0, 1, 4], |_, _, body| {
            matches!(body, RegisterMessage::SealCommitted { .. }).then_some(Action::Drop)
        });
        cluster.call(0, "get", "")
    });
    assert_eq!(reads, [Err(ErrorCode::Unavailable), create_reply("a")]);
}

/// Node 0 hosts both epochs under the same ballot, and node 3's votes of epoch 0 arrive in epoch 1.
#[test]
fn vote_from_an_earlier_epoch_would_lose_a_write() {
    assert_only_mutation_acknowledges_a_lost_write("vote_without_epoch", |cluster| {
        let delay_votes = |link, epoch, body: &RegisterMessage| {
            let is_vote = matches!(body, RegisterMessage::Accepted { round: 1, .. });
            (is_vote && link == [3, 0] && epoch == 0).then_some(Action::Delay)
        };
        set_register_filter(cluster, &[0, 3], delay_votes);
        for _ in 0..2 {
            cluster.submit_request(0, create_call(CELL, "append", "x"));
        }
        cluster.run_for(20);
        cluster.restart_node(0);
        set_register_filter(cluster, &[1, 2, 4], delay_votes);
        assert_eq!(cluster.call(1, "get", ""), create_reply("a"));

        set_register_filter(cluster, &[0, 1, 2, 3, 4, 5], delay_votes);
        cluster.run_for(3000);
        cluster.set_target([0, 1, 2, 3, 5]);
        cluster.run_for(5000);
        set_register_filter(cluster, &[0, 1], |_, epoch, _| {
            (epoch == 0).then_some(Action::Deliver)
        });
        (cluster.call(0, "append", "b"), call_within(cluster, &[2, 3, 5], "get", ""))
    });
}

/// Node 1 forgets its ballot in a power loss, and proposes another value under it.
#[test]
fn ballot_reuse_after_a_restart_would_lose_a_write() {
    use RegisterMessage::{Accept, Accepted, PreVote};
    let reads = run_both_variants("prepare_before_sync", |cluster| {
        cluster.nodes[1].is_syncing = false;
        set_register_filter(cluster, &[1, 2, 3], |link, _, body| {
            matches!(body, Accept(_)).then(|| deliver_within(&[1, 2], link))
        });
        cluster.submit_request(1, create_call(CELL, "append", "x"));
        cluster.run_for(600);
        cluster.restart_node(0);
        cluster.restart_node(1);

        set_register_filter(cluster, &[0, 1, 4], |link, _, body| match body {
            Accept(_) | Accepted { .. } => Some(deliver_within(&[0, 1, 2], link)),
            PreVote { .. } if link[0] != 1 => Some(Action::Drop),
            _ => None,
        });
        assert_eq!(cluster.call(1, "append", "b"), create_reply("ab"));
        call_within(cluster, &[2, 3, 4], "get", "")
    });
    assert_eq!(reads, [create_reply("ab"), create_reply("ax")]);
}

/// Node 2 forgets its promise to node 1 in a power loss, and then accepts a write of node 0.
#[test]
fn unsynced_promise_would_lose_a_write() {
    let reads = run_both_variants("promise_before_sync", |cluster| {
        cluster.nodes[2].is_syncing = false;
        cluster.isolate_nodes(&[1, 2, 3]);
        cluster.submit_request(1, create_call(CELL, "get", ""));
        cluster.run_for(600);
        cluster.restart_node(2);
        write_through_the_deposed_host_and_read(cluster)
    });
    assert_eq!(reads, [create_reply("ab"), create_reply("a")]);
}

/// Node 2 has promised node 1's ballot but accepted nothing under it when node 0 writes.
#[test]
fn accept_below_a_promise_would_lose_a_write() {
    let reads = run_both_variants("accept_ignores_promise", |cluster| {
        set_register_filter(cluster, &[1, 2, 3], |link, _, body| {
            matches!(body, RegisterMessage::Accept(_)).then(|| deliver_within(&[1, 3], link))
        });
        cluster.submit_request(1, create_call(CELL, "get", ""));
        cluster.run_for(600);
        write_through_the_deposed_host_and_read(cluster)
    });
    assert_eq!(reads, [create_reply("ab"), create_reply("a")]);
}

fn write_through_the_deposed_host_and_read(cluster: &mut ScriptedCluster) -> Reply {
    assert_eq!(call_within(cluster, &[0, 2, 4], "append", "b"), create_reply("ab"));
    call_within(cluster, &[1, 3, 4], "get", "")
}

/// Node 0 holds the highest version, but under an earlier ballot than the committed value.
#[test]
fn adoption_by_version_would_lose_a_write() {
    let reads = run_both_variants("adopt_by_version", |cluster| {
        for _ in 0..2 {
            cluster.submit_request(0, create_call(CELL, "append", "x"));
        }
        assert_eq!(call_within(cluster, &[1, 2, 3, 4], "append", "b"), create_reply("ab"));
        cluster.restart_node(0);
        call_within(cluster, &[0, 3, 4], "get", "")
    });
    assert_eq!(reads, [create_reply("ab"), create_reply("axx")]);
}

#[test]
fn unsynced_vote_of_the_host_would_lose_a_write() {
    assert_only_mutation_acknowledges_a_lost_write("count_own_vote_before_sync", |cluster| {
        cluster.nodes[0].is_syncing = false;
        let write = call_within(cluster, &[0, 1, 2], "append", "b");
        cluster.restart_node(0);
        (write, call_within(cluster, &[0, 3, 4], "get", ""))
    });
}

/// Only node 0 has accepted the seal, so the other members continue epoch 0.
#[test]
fn epoch_from_an_uncommitted_seal_would_fork_the_cell() {
    assert_only_mutation_acknowledges_a_lost_write("install_before_seal_commits", |cluster| {
        set_register_filter(cluster, &[0, 1, 2, 3, 4, 5, 6], |link, _, _| {
            Some(deliver_within(&[0, 5, 6], link))
        });
        cluster.set_target([0, 1, 2, 5, 6]);
        cluster.run_for(3000);
        (cluster.call(0, "append", "b"), call_within(cluster, &[2, 3, 4], "get", ""))
    });
}

/// The seal commits at the outgoing nodes 0 and 1 and at node 2, which then fails.
#[test]
fn early_tombstones_would_lose_the_cell() {
    use RegisterMessage::{Accept, Accepted, SealCommitted};
    let reads = run_both_variants("early_tombstone", |cluster| {
        set_register_filter(cluster, &[0, 1, 2, 3, 4, 5, 6], |link, _, body| match body {
            Accept(_) | Accepted { .. } | SealCommitted { .. } => {
                Some(deliver_within(&[0, 1, 2], link))
            }
            _ => Some(Action::Drop),
        });
        cluster.set_target([2, 3, 4, 5, 6]);
        cluster.run_for(3000);
        call_within(cluster, &[3, 4, 5, 6, 0, 1], "get", "")
    });
    assert_eq!(reads, [create_reply("a"), Err(ErrorCode::Unavailable)]);
}

/// The creation of the cell is repeated on its first members after it has left them.
#[test]
fn deleted_tombstones_would_create_the_cell_again() {
    let reads = run_both_variants("delete_tombstone", |cluster| {
        let header = cluster.get_record(0).unwrap().0;
        cluster.set_target([5, 6, 7, 8, 9]);
        cluster.run_for(20_000);
        for TestNode { protocol, environment, .. } in &mut cluster.nodes {
            protocol.create_initial_cell(environment, header.name.clone(), header.config.clone());
        }
        call_within(cluster, &[0, 1, 2, 3, 4], "get", "")
    });
    assert_eq!(reads, [Err(ErrorCode::Unavailable), create_reply("")]);
}

#[test]
fn unsynced_vote_of_a_follower_would_lose_a_write() {
    assert_only_mutation_acknowledges_a_lost_write("acknowledge_before_sync", |cluster| {
        cluster.nodes[2].is_syncing = false;
        let write = call_within(cluster, &[0, 1, 2], "append", "b");
        cluster.restart_node(2);
        (write, call_within(cluster, &[2, 3, 4], "get", ""))
    });
}

/// Appends "b" in one batch with a write of another cell.
fn append_in_a_batch(cluster: &mut ScriptedCluster) -> Reply {
    cluster.submit_request(0, create_call(OTHER_CELL, "append", "x"));
    cluster.call(0, "append", "b")
}

#[test]
fn unsynced_votes_for_a_batch_would_lose_a_write() {
    assert_only_mutation_acknowledges_a_lost_write("answer_batch_before_sync", |cluster| {
        cluster.execute_request(0, create_call(OTHER_CELL, "append", "")).unwrap();
        cluster.nodes[2].is_syncing = false;
        cluster.isolate_nodes(&[0, 1, 2]);
        let write = append_in_a_batch(cluster);
        cluster.restart_node(2);
        (write, call_within(cluster, &[2, 3, 4], "get", ""))
    });
}

/// Node 2 misses 128 versions, so the low bits of the next one are those that it expects.
#[test]
fn wrongly_restored_batch_would_commit_a_write_at_a_minority() {
    let copy_counts = run_both_variants("ignore_batch_checksum", |cluster| {
        cluster.execute_request(0, create_call(OTHER_CELL, "append", "")).unwrap();
        cluster.run_for(3000);
        cluster.set_filter(|_, to, message| match (to, message) {
            (2, Message::Register { .. }) => Action::Drop,
            _ => Action::Deliver,
        });
        for _ in 0..128 {
            cluster.call(0, "append", "a").unwrap();
        }
        cluster.isolate_nodes(&[0, 1, 2]);
        append_in_a_batch(cluster).unwrap();
        (0..5).filter(|&index| cluster.get_record(index) == cluster.get_record(0)).count()
    });
    assert_eq!(copy_counts, [3, 2]);
}

/// Node 2 votes for the other cell of the batch, but has promised this one to a new host.
#[test]
fn missing_vote_of_a_batch_would_commit_a_stale_write() {
    let writes = run_both_variants("count_missing_votes", |cluster| {
        cluster.execute_request(0, create_call(OTHER_CELL, "append", "")).unwrap();
        assert_eq!(call_within(cluster, &[3, 2, 4], "append", "c"), create_reply("ac"));
        set_register_filter(cluster, &[0, 1, 2], |[from, _], _, _| {
            (from == 2).then_some(Action::Drop)
        });
        append_in_a_batch(cluster)
    });
    assert_eq!(writes, [Err(ErrorCode::Unavailable), create_reply("ab")]);
}

/// The snapshot with which node 2 caught up arrives again after that node's next vote.
#[test]
fn late_snapshot_would_overwrite_a_write() {
    let reads = run_both_variants("snapshot_overwrites_record", |cluster| {
        cluster.set_memory_pressure(0, true);
        cluster.set_status(2, PeerStatus::Down);
        call_within(cluster, &[0, 1, 3, 4], "append", "b").unwrap();
        cluster.run_for(3000);
        cluster.set_status(2, PeerStatus::Stable);
        let (sender, snapshots) = std::sync::mpsc::channel();
        cluster.set_filter(move |_, _, message| {
            if matches!(message, Message::Register { body: RegisterMessage::Snapshot(_), .. }) {
                sender.send(cellswarm_types::codec::encode(message)).unwrap();
            }
            Action::Deliver
        });
        cluster.run_for(3000);
        call_within(cluster, &[0, 1, 2], "append", "c").unwrap();
        let TestNode { protocol, environment, .. } = &mut cluster.nodes[2];
        protocol.handle_message(environment, get_replica(0), &snapshots.try_recv().unwrap());
        call_within(cluster, &[2, 3, 4], "get", "")
    });
    assert_eq!(reads, [create_reply("abc"), create_reply("ab")]);
}

#[test]
fn timer_that_stays_stored_would_fire_again() {
    let [correct, mutated] = run_both_variants("keep_fired_timer", |cluster| {
        cluster.call(0, "schedule", "").unwrap();
        cluster.run_for(2005);
        cluster.call(0, "get", "").unwrap()
    });
    assert_eq!(correct, "a!");
    assert!(mutated.starts_with("a!!"));
}
