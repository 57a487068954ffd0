//! The division of the catalog among system cells.

use cellswarm_types::CellName;
use serde::{Deserialize, Serialize};

pub(crate) const TOKEN_SHARD_COUNT: u8 = 64;
/// Leaves room for the encoding in one message, so that one read returns a consistent shard.
const MAX_MAIN_SHARD_BYTES: usize = 448 << 10;
/// Limits all tokens to 7 MiB on each node. That holds 20,000 tokens of 300 bytes.
const MAX_TOKEN_SHARD_BYTES: usize = 112 << 10;

/// A part of the catalog with its own system cell, revision and file.
#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord, Serialize, Deserialize)]
pub(crate) enum Shard {
    Main,
    /// The index is below [`TOKEN_SHARD_COUNT`].
    Tokens(u8),
}

impl Shard {
    pub fn list_all() -> impl Iterator<Item = Self> {
        [Self::Main].into_iter().chain((0..TOKEN_SHARD_COUNT).map(Self::Tokens))
    }

    pub(super) fn get_cell(self) -> CellName {
        match self {
            Self::Main => CellName::new_system("catalog", "main"),
            Self::Tokens(_) => CellName::new_system("catalog", &self.format_file_name()),
        }
    }

    pub(super) fn format_file_name(self) -> String {
        match self {
            Self::Main => super::CATALOG_FILE_NAME.to_owned(),
            Self::Tokens(index) => format!("tokens-{index}"),
        }
    }

    /// Returns the key of the main shard's entry that holds this shard's revision.
    pub(super) fn format_revision_key(self) -> String {
        match self {
            Self::Main => super::snapshot::REVISION_KEY.to_owned(),
            Self::Tokens(index) => format!("shard/{index}"),
        }
    }

    pub(crate) fn get_max_bytes(self) -> usize {
        if self == Self::Main { MAX_MAIN_SHARD_BYTES } else { MAX_TOKEN_SHARD_BYTES }
    }
}

/// One `T` for each shard.
pub(super) struct ShardMap<T>([T; 1 + TOKEN_SHARD_COUNT as usize]);

impl<T: Default> Default for ShardMap<T> {
    fn default() -> Self {
        Self(std::array::from_fn(|_| T::default()))
    }
}

impl<T> std::ops::Index<Shard> for ShardMap<T> {
    type Output = T;

    fn index(&self, shard: Shard) -> &T {
        match shard {
            Shard::Main => &self.0[0],
            Shard::Tokens(index) => &self.0[1 + usize::from(index % TOKEN_SHARD_COUNT)],
        }
    }
}
