//! The consumers of a cell: ownership, eviction, and the commands that they have yet to read.

use bytes::Bytes;
use cellswarm_types::*;

use crate::cluster::*;
use crate::subscriber::*;

const LEASE_MS: u64 = 1000;
const LAST_TOKEN: FencingToken = FencingToken { version: u64::MAX, index: 0 };
const CLAIM: ConsumerChange = ConsumerChange::Claim { through: LAST_TOKEN, lease_ms: LEASE_MS };

/// The owner's epoch also serves as its ID.
fn access_consumer(
    cluster: &mut ScriptedCluster,
    key: u128,
    epoch: u64,
    change: ConsumerChange,
) -> ConsumerReply {
    let request = ConsumerRequest {
        key: Some(key.to_be_bytes()),
        owner: ConsumerOwner { epoch, id: epoch },
        change,
        commands_through: Some(LAST_TOKEN),
        values_after: Some(FencingToken::default()),
    };
    let operation = Operation::AccessConsumer(request.into());
    cluster.execute_request(0, create_request(CELL, operation)).unwrap().decode_body().unwrap()
}

fn create_update(revision: u64, cursor: FencingToken) -> ConsumerChange {
    ConsumerChange::Update { revision, cursor, state: Bytes::from(revision.to_string()) }
}

fn emit_commands(cluster: &mut ScriptedCluster, name: &str, count: usize) {
    let command = EmittedEvent { is_retained: false, ..create_event(name, "1") };
    cluster.execute_request(0, create_emit_call(CELL, vec![command; count])).unwrap();
}

#[test]
fn consumer_takes_updates_only_from_its_owner_and_in_order() {
    let mut cluster = ScriptedCluster::with_active_host();
    let mut change =
        |epoch, change| access_consumer(&mut cluster, 0, epoch, change).consumer.unwrap();
    let revision = change(2, CLAIM).revision;
    let updated = change(2, create_update(revision + 2, FencingToken::at_end_of(5)));
    assert_eq!((updated.revision, updated.cursor.version), (revision + 2, 5));
    for (epoch, refused) in [
        (2, create_update(revision + 1, LAST_TOKEN)),
        (1, CLAIM),
        (3, create_update(revision + 3, LAST_TOKEN)),
    ] {
        assert_eq!(change(epoch, refused), updated);
    }
    let unneeded = ConsumerChange::Claim { through: updated.cursor, lease_ms: LEASE_MS };
    assert_eq!(change(3, unneeded), updated);
    assert_eq!((change(3, CLAIM).owner.epoch, change(3, CLAIM).state), (3, updated.state));
    assert_eq!(
        change(3, create_update(revision + 3, FencingToken::default())).cursor,
        updated.cursor
    );

    cluster.run_for(LEASE_MS);
    assert_eq!(access_consumer(&mut cluster, 0, 1, CLAIM).consumer.unwrap().owner.epoch, 1);
}

#[test]
fn consumer_reads_the_commands_and_values_after_its_cursor() {
    let mut cluster = ScriptedCluster::with_active_host();
    emit_commands(&mut cluster, "dose", 3);
    cluster.execute_request(0, create_emit_call(CELL, [create_event("stop", "1")])).unwrap();
    let first = access_consumer(&mut cluster, 0, 1, CLAIM);
    let update = create_update(first.consumer.unwrap().revision + 1, first.commands[0].token);
    let second = access_consumer(&mut cluster, 0, 1, update);
    assert_eq!((first.commands.len(), &second.commands[..]), (3, &first.commands[1..]));
    assert_eq!(Vec::from_iter(second.last_values.iter().map(|value| &*value.name)), ["stop"]);
}

#[test]
fn deletion_keeps_the_consumers_and_the_last_command_of_each_name() {
    let mut cluster = ScriptedCluster::with_active_host();
    for name in ["dose", "feed"] {
        emit_commands(&mut cluster, name, 2);
    }
    cluster.execute_request(0, create_emit_call(CELL, [create_event("level", "1")])).unwrap();
    let before = access_consumer(&mut cluster, 0, 1, CLAIM);
    cluster
        .execute_request(0, create_request(CELL, Operation::Delete { is_forced: false }))
        .unwrap();
    let after = access_consumer(&mut cluster, 0, 1, ConsumerChange::None);
    let tokens = Vec::from_iter(after.dropped_commands.iter().map(|command| command.token));
    assert_eq!(tokens, [before.commands[1].token, before.commands[3].token]);
    assert_eq!((after.consumer, after.commands), (before.consumer, Vec::new()));
}

#[test]
fn dropped_commands_of_many_names_share_one_record() {
    let mut cluster = ScriptedCluster::with_active_host();
    (0..100).for_each(|index| emit_commands(&mut cluster, &format!("job-{index}"), 1));
    let last_token = access_consumer(&mut cluster, 0, 1, CLAIM).commands[99].token;
    cluster
        .execute_request(0, create_request(CELL, Operation::Delete { is_forced: false }))
        .unwrap();
    let dropped = access_consumer(&mut cluster, 0, 1, ConsumerChange::None).dropped_commands;
    let unnamed = dropped.iter().find(|command| command.name.is_empty());
    assert_eq!((dropped.len(), unnamed.map(|command| command.token)), (65, Some(last_token)));
}

#[test]
fn full_table_evicts_idle_consumers_and_raises_the_watermark() {
    let mut cluster = ScriptedCluster::with_active_host();
    emit_commands(&mut cluster, "dose", 1);
    let first = access_consumer(&mut cluster, 0, 1, CLAIM);
    for key in 1..=4096 {
        assert!(access_consumer(&mut cluster, key, 1, CLAIM).consumer.is_some());
    }
    let token = first.commands[0].token;
    assert!(
        first.watermark < token && access_consumer(&mut cluster, 4000, 1, CLAIM).watermark < token
    );
    assert_eq!(access_consumer(&mut cluster, 0, 1, create_update(u64::MAX, token)).consumer, None);
    assert!(access_consumer(&mut cluster, 0, 2, CLAIM).watermark >= token);
}
