//! The names of the store's files. Those of one replica ID start with `REPLICA.`.

use cellswarm_types::ReplicaId;

pub(crate) const IDENTITY_FILE_NAME: &str = "identity";

/// The formats have distinct file names, so a conversion changes no file of an earlier release.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub(crate) enum Format {
    /// Versions 1 to 5.
    Legacy,
    Current,
}

impl Format {
    fn get_prefix(self) -> &'static str {
        if self == Self::Legacy { "" } else { "v6." }
    }

    fn get_data_kind(self) -> &'static str {
        if self == Self::Legacy { "snapshot-" } else { "data-" }
    }

    pub fn get_log_name(self, replica: ReplicaId, is_second: bool) -> String {
        format!("{replica}.{}log-{}", self.get_prefix(), u8::from(is_second))
    }

    pub fn get_manifest_name(self, replica: ReplicaId, slot: u64) -> String {
        format!("{replica}.{}manifest-{slot}", self.get_prefix())
    }

    pub fn get_data_name(self, replica: ReplicaId, number: u64) -> String {
        format!("{replica}.{}{}{number}", self.get_prefix(), self.get_data_kind())
    }

    pub fn parse_data_number(self, replica: ReplicaId, name: &str) -> Option<u64> {
        let number = name.rsplit_once('-')?.1.parse().ok()?;
        (name == self.get_data_name(replica, number)).then_some(number)
    }

    /// Returns the owner of `name`, if it is a log, manifest or data file of this format.
    pub fn parse_replica(self, name: &str) -> Option<ReplicaId> {
        let (replica, suffix) = split_replica(name)?;
        let kind = suffix.strip_prefix(self.get_prefix())?;
        let kind = kind.trim_end_matches(|character: char| character.is_ascii_digit());
        ["log-", "manifest-", self.get_data_kind()].contains(&kind).then_some(replica)
    }
}

/// Names the empty file that records corruption found after recovery.
pub(crate) fn get_corruption_marker_name(replica: ReplicaId) -> String {
    format!("{replica}.corrupt")
}

fn split_replica(name: &str) -> Option<(ReplicaId, &str)> {
    let (prefix, suffix) = name.split_once('.').filter(|(prefix, _)| prefix.len() == 16)?;
    Some((ReplicaId(u64::from_str_radix(prefix, 16).ok()?), suffix))
}

/// Returns the owner of `name`, if one of the functions above produces that name.
pub(crate) fn parse_replica(name: &str) -> Option<ReplicaId> {
    let (replica, _) = split_replica(name)?;
    let is_store_file =
        [Format::Legacy, Format::Current].iter().any(|format| format.parse_replica(name).is_some());
    (is_store_file || name == get_corruption_marker_name(replica)).then_some(replica)
}
