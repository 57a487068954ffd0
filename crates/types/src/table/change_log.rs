//! The changes to single keys of a table since its base, in the order of their versions.

use bytes::Bytes;
use serde::{Deserialize, Serialize};

use crate::codec::{DecodeError, decode_next, encode_into, serialize_bytes};
use crate::patch::apply_patch;
use crate::{Table, Version};

#[derive(Clone, Copy, Serialize, Deserialize)]
pub(crate) enum Edit<'a> {
    Delete,
    Put(#[serde(serialize_with = "serialize_bytes")] &'a [u8]),
    Patch(#[serde(serialize_with = "serialize_bytes")] &'a [u8]),
}

#[derive(Clone, Copy, Serialize, Deserialize)]
pub(crate) struct Change<'a> {
    /// The version that made the change, minus that of the base.
    pub version_step: Version,
    #[serde(serialize_with = "serialize_bytes")]
    pub key: &'a [u8],
    pub edit: Edit<'a>,
}

impl Change<'_> {
    /// Returns about the length of the encoding.
    pub fn count_bytes(&self) -> usize {
        const HEADER_BYTES: usize = 4;
        let operand =
            if let Edit::Put(bytes) | Edit::Patch(bytes) = self.edit { bytes } else { &[] };
        HEADER_BYTES + self.key.len() + operand.len()
    }

    pub fn apply_to_table(&self, table: &mut Table) -> Result<(), DecodeError> {
        let entry = match self.edit {
            Edit::Delete => None,
            Edit::Put(entry) => Some(Bytes::copy_from_slice(entry)),
            Edit::Patch(patch) => {
                Some(apply_patch(table.get(self.key).ok_or(DecodeError("page"))?, patch)?.into())
            }
        };
        table.set(self.key, entry);
        Ok(())
    }
}

#[derive(Clone, Debug, Default)]
pub(crate) struct ChangeLog(Vec<u8>);

impl ChangeLog {
    pub fn push_change(&mut self, change: Change) {
        // Doubling would leave a quarter of the memory of all logs unused.
        let required_bytes = change.count_bytes() + 2 * size_of::<Version>();
        if self.0.capacity() - self.0.len() < required_bytes {
            self.0.reserve_exact(required_bytes + 64 + self.0.len() / 8);
        }
        encode_into(&change, &mut self.0);
    }

    pub fn iter(&self) -> impl Iterator<Item = Change<'_>> {
        let mut input = &self.0[..];
        std::iter::from_fn(move || {
            (!input.is_empty()).then(|| decode_next(&mut input).expect("`push_change` encoded it"))
        })
    }

    pub fn count_bytes(&self) -> usize {
        self.0.capacity()
    }
}

impl<'a> FromIterator<Change<'a>> for ChangeLog {
    fn from_iter<I: IntoIterator<Item = Change<'a>>>(changes: I) -> Self {
        let mut bytes = Vec::new();
        changes.into_iter().for_each(|change| encode_into(&change, &mut bytes));
        bytes.shrink_to_fit();
        Self(bytes)
    }
}
