//! The bytes of a session record. `tests/golden/layouts.txt` has its other entries.

use cellswarm_golden::GoldenFile;

use super::*;

#[test]
fn matches_the_golden_session_record() {
    let client = ClientKey::new(1, "token/2", "relay");
    let owner = Owner {
        connection_id: 3,
        session_id: 4,
        epoch: ConnectionEpoch::from_swarm_age(5000),
        node: ReplicaId(6),
        boot_count: 7,
        expiry_seconds: 8,
        will_delay_seconds: Some(9),
        disconnect_time: None,
    };
    let mut golden = GoldenFile::default();
    golden.add_line(get_shard_cell(client.get_shard_index()));
    golden.add_bytes("key of the owner", &encode_value(&(KeyKind::Owner, client)));
    golden.add_bytes("owner", &encode_value(&owner));
    golden.add_bytes("key of the will", &encode_value(&(KeyKind::Will, client)));
    for key in [
        EntryKey::Filter("cmnd/+/POWER".into()),
        EntryKey::Receipt(NonZeroU16::MAX),
        EntryKey::SessionEpoch,
        EntryKey::PacketIdBlock(10),
    ] {
        golden.add_bytes(format!("key {key:?}"), &encode_value(&(KeyKind::Entry, client, &key)));
    }
    golden.add_bytes("key of the identity", &contacts::build_contact_deletions(client)[0].0);
    golden.assert_unchanged("sessions");
}
