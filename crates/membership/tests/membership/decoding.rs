//! Corrupt messages and snapshots cause errors, never panics.

use std::sync::LazyLock;

use cellswarm_membership::{Membership, Profile, Settings};
use cellswarm_types::{CellId, ReplicaId, Timestamp, codec};
use proptest::collection::vec;
use proptest::prelude::*;
use proptest::sample::Index;
use proptest::test_runner::RngSeed;

use crate::network::create_address;

fn create_settings(index: usize) -> Settings {
    let profile =
        Profile::new(format!("node-{index}"), ReplicaId(index as u64), create_address(index));
    Settings { join_addresses: vec![create_address(0)], ..Settings::new(profile, 1, index as u64) }
}

/// The messages of four nodes on a shared medium that join, and of which one then fails.
static MESSAGES: LazyLock<Vec<(ReplicaId, Vec<u8>)>> = LazyLock::new(|| {
    let mut nodes: Vec<_> = (0..4)
        .map(|index| Membership::new(Timestamp(0), create_settings(index), None).unwrap())
        .collect();
    let mut messages = Vec::new();
    for step in 0..30 {
        let now = Timestamp(step * 100_000);
        nodes.truncate(if step < 8 { 4 } else { 3 });
        for index in 0..nodes.len() {
            nodes[index].advance(now);
            while let Some(transmit) = nodes[index].poll_transmit() {
                let sender = ReplicaId(index as u64);
                nodes
                    .iter_mut()
                    .for_each(|node| node.handle_message(now, sender, &transmit.message).unwrap());
                messages.push((sender, transmit.message));
            }
        }
    }
    messages
});

fn create_joined_node() -> Membership {
    let mut node = Membership::new(Timestamp(0), create_settings(0), None).unwrap();
    for (sender, message) in &MESSAGES[..20] {
        node.handle_message(Timestamp(0), *sender, message).unwrap();
    }
    node
}

fn corrupt_bytes(mut bytes: Vec<u8>, changes: &[(Index, u8)]) -> Vec<u8> {
    changes.iter().for_each(|(index, byte)| *index.get_mut(&mut bytes) = *byte);
    bytes
}

/// Small bytes are frequent, because they are valid tags, lengths and replica IDs.
fn generate_changes() -> impl Strategy<Value = Vec<(Index, u8)>> {
    vec((any::<Index>(), prop_oneof![0..8u8, any::<u8>()]), 1..4)
}

fn assert_consistency(mut node: Membership) {
    for step in 0..10 {
        let now = Timestamp(step * 300_000);
        assert!(node.advance(now) > now);
    }
    assert_eq!(node.get_local_member().profile, create_settings(0).profile);
    for member in node.list_members() {
        assert_eq!(member.profile.validate(), Ok(()));
        assert_eq!(node.get_member(member.profile.replica), Some(member));
    }
    assert!(
        node.select_replicas(CellId(1)).iter().all(|&replica| node.get_member(replica).is_some())
    );
}

proptest! {
    #![proptest_config(ProptestConfig {
        cases: 2000,
        rng_seed: RngSeed::Fixed(1),
        failure_persistence: None,
        ..ProptestConfig::default()
    })]

    #[test]
    fn truncated_message_is_an_error(message_index: Index, length: Index) {
        let (sender, message) = message_index.get(&MESSAGES);
        let prefix = &message[..length.index(message.len())];
        prop_assert!(create_joined_node().handle_message(Timestamp(0), *sender, prefix).is_err());
    }

    #[test]
    fn corrupt_message_leaves_a_consistent_table(index: Index, changes in generate_changes()) {
        let (sender, message) = index.get(&MESSAGES);
        let mut node = create_joined_node();
        let snapshot = node.create_snapshot();
        let message = corrupt_bytes(message.clone(), &changes);
        if node.handle_message(Timestamp(0), *sender, &message).is_err() {
            prop_assert_eq!(node.create_snapshot(), snapshot);
        }
        assert_consistency(node);
    }

    #[test]
    fn corrupt_snapshot_leaves_a_consistent_table(changes in generate_changes()) {
        let bytes = corrupt_bytes(codec::encode(&create_joined_node().create_snapshot()), &changes);
        let snapshot = codec::decode(&bytes).ok();
        assert_consistency(Membership::new(Timestamp(0), create_settings(0), snapshot).unwrap());
    }
}
