//! The names of the store's files. Those of one replica ID have the form `REPLICA.KIND`.

use cellswarm_types::ReplicaId;

pub(crate) const IDENTITY_FILE_NAME: &str = "identity";

pub(crate) fn get_log_name(replica: ReplicaId, is_second: bool) -> String {
    format!("{replica}.log-{}", u8::from(is_second))
}

pub(crate) fn get_manifest_name(replica: ReplicaId, slot: u64) -> String {
    format!("{replica}.manifest-{slot}")
}

pub(crate) fn get_snapshot_name(replica: ReplicaId, number: u64) -> String {
    format!("{replica}.snapshot-{number}")
}

/// Names the empty file that records corruption found after recovery.
pub(crate) fn get_corruption_marker_name(replica: ReplicaId) -> String {
    format!("{replica}.corrupt")
}

/// Returns the owner of `name`, if one of the functions above produces that name.
pub(crate) fn parse_replica(name: &str) -> Option<ReplicaId> {
    let (prefix, suffix) = name.split_once('.').filter(|(prefix, _)| prefix.len() == 16)?;
    let kind = suffix.trim_end_matches(|character: char| character.is_ascii_digit());
    let replica = ReplicaId(u64::from_str_radix(prefix, 16).ok()?);
    matches!(kind, "log-" | "manifest-" | "snapshot-" | "corrupt").then_some(replica)
}

pub(crate) fn parse_snapshot_number(replica: ReplicaId, name: &str) -> Option<u64> {
    let number = name.rsplit_once('-')?.1.parse().ok()?;
    (name == get_snapshot_name(replica, number)).then_some(number)
}
