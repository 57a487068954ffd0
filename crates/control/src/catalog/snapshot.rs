//! One immutable state of the catalog, and the difference between two states.

use std::collections::BTreeMap;
use std::sync::{Arc, LazyLock};

use bytes::Bytes;
use cellswarm_api::DeploymentInfo;
use cellswarm_membership::PlacementRules;
use cellswarm_types::{KeyState, Table};
use serde::de::DeserializeOwned;
use serde::{Deserialize, Serialize};

use super::Shard;
use crate::deployments::DEPLOYMENT_PREFIX;

pub(super) const REVISION_KEY: &str = "revision";

/// Maps keys of the form `KIND/NAME` to JSON values. JSON lets a later version add fields, and a
/// node preserves the entries that it does not understand.
#[derive(Clone, Default, PartialEq, Eq, Serialize, Deserialize)]
pub struct CatalogEntries(pub(super) Table);

impl CatalogEntries {
    pub fn get<T: DeserializeOwned>(&self, key: &str) -> Option<T> {
        parse_value(key, self.0.get(key.as_bytes())?)
    }

    pub fn contains(&self, key: &str) -> bool {
        self.0.get(key.as_bytes()).is_some()
    }

    /// Iterates in key order over the whole keys that start with `prefix`, and their values.
    pub fn scan_prefix<'a, T: DeserializeOwned>(
        &'a self,
        prefix: &'a str,
    ) -> impl Iterator<Item = (&'a str, T)> {
        self.0.scan_prefix(prefix.as_bytes()).filter_map(|(key, value)| {
            let key = str::from_utf8(key).ok()?;
            Some((key, parse_value(key, value)?))
        })
    }

    pub fn insert(&mut self, key: &str, value: &impl Serialize) {
        let value = serde_json::to_vec(value).expect("catalog values have a JSON form");
        self.0.set(key.as_bytes(), Some(value.into()));
    }

    pub fn remove(&mut self, key: &str) {
        self.0.set(key.as_bytes(), None);
    }

    pub(crate) fn count_bytes(&self) -> usize {
        self.0.byte_count()
    }

    pub(crate) fn get_revision(&self) -> u64 {
        self.get(REVISION_KEY).unwrap_or(0)
    }

    /// Returns the writes that turn `base` into `self`.
    pub(super) fn list_writes_since(&self, base: &Self) -> Vec<KeyState> {
        let changed = self.0.iter().filter(|&(key, value)| base.0.get(key) != Some(value));
        let removed = base.0.iter().filter(|(key, _)| self.0.get(key).is_none());
        let copy = Bytes::copy_from_slice;
        let insertions = changed.map(|(key, value)| (copy(key), Some(copy(value))));
        insertions.chain(removed.map(|(key, _)| (copy(key), None))).collect()
    }

    pub(super) fn apply_writes(&mut self, writes: Vec<KeyState>) {
        for (key, value) in writes {
            self.0.set(&key, value);
        }
    }
}

impl From<Vec<(Bytes, Bytes)>> for CatalogEntries {
    fn from(entries: Vec<(Bytes, Bytes)>) -> Self {
        Self(entries.iter().map(|(key, value)| (&key[..], &value[..])).collect())
    }
}

fn parse_value<T: DeserializeOwned>(key: &str, value: &[u8]) -> Option<T> {
    // The error's text can quote the value, which may be a key.
    let log_error = |_: &_| tracing::error!(key, "ignoring a catalog entry in an unknown format");
    serde_json::from_slice(value).inspect_err(log_error).ok()
}

#[derive(Clone, Default)]
pub struct Catalog {
    /// Rises with each change. It is 0 before the first one.
    pub revision: u64,
    /// The main shard.
    pub entries: CatalogEntries,
    /// The current deployment of each type, parsed once because every call needs it.
    pub types: BTreeMap<String, DeploymentInfo>,
    /// The deployment that the selected cells of a type run instead.
    pub canaries: BTreeMap<String, DeploymentInfo>,
    pub placement_rules: Arc<PlacementRules>,
    token_shards: BTreeMap<u8, CatalogEntries>,
}

impl Catalog {
    /// Iterates over the deployments that cells run: the current ones, and then the canaries.
    pub fn list_active_deployments(&self) -> impl Iterator<Item = &DeploymentInfo> {
        self.types.values().chain(self.canaries.values())
    }

    /// Like [`Self::list_active_deployments`], for one type.
    pub fn list_type_deployments<'a>(
        &'a self,
        type_name: &str,
    ) -> impl Iterator<Item = &'a DeploymentInfo> + use<'a> {
        self.types.get(type_name).into_iter().chain(self.canaries.get(type_name))
    }

    pub(crate) fn get_shard(&self, shard: Shard) -> &CatalogEntries {
        static EMPTY_SHARD: LazyLock<CatalogEntries> = LazyLock::new(CatalogEntries::default);
        match shard {
            Shard::Main => &self.entries,
            Shard::Tokens(index) => self.token_shards.get(&index).unwrap_or(&EMPTY_SHARD),
        }
    }

    /// Returns the revision of `shard` that the main shard lists. This copy may have another.
    pub(super) fn get_listed_revision(&self, shard: Shard) -> u64 {
        self.entries.get(&shard.format_revision_key()).unwrap_or(0)
    }

    /// Returns the token shards whose copy is newer than the main shard lists them.
    pub(super) fn find_unlisted_shards(&self) -> Vec<Shard> {
        let is_ahead =
            |&shard: &Shard| self.get_shard(shard).get_revision() > self.get_listed_revision(shard);
        Shard::list_all().filter(is_ahead).collect()
    }

    pub(super) fn set_shard(&mut self, shard: Shard, entries: CatalogEntries) {
        if let Shard::Tokens(index) = shard {
            self.token_shards.insert(index, entries);
            return;
        }
        self.types.clear();
        self.canaries.clear();
        for (_, deployment) in entries.scan_prefix::<DeploymentInfo>(DEPLOYMENT_PREFIX) {
            self.canaries.remove(&deployment.type_name);
            let map =
                if deployment.canary.is_some() { &mut self.canaries } else { &mut self.types };
            map.insert(deployment.type_name.clone(), deployment);
        }
        self.placement_rules = crate::placement::load_placement_rules(&entries).into();
        (self.revision, self.entries) = (entries.get_revision(), entries);
    }
}

impl From<CatalogEntries> for Catalog {
    fn from(entries: CatalogEntries) -> Self {
        let mut catalog = Self::default();
        catalog.set_shard(Shard::Main, entries);
        catalog
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn lists_only_the_writes_that_reproduce_the_edited_entries() {
        let mut base = CatalogEntries::default();
        for key in ["changed", "removed", "unchanged"] {
            base.insert(key, &1);
        }
        let mut edited = base.clone();
        edited.insert("added", &2);
        edited.insert("changed", &3);
        edited.remove("removed");

        let writes = edited.list_writes_since(&base);
        assert_eq!(writes.len(), 3);
        base.apply_writes(writes);
        assert!(base == edited);
    }

    #[test]
    fn skips_entries_of_another_format() {
        let mut entries = CatalogEntries::default();
        entries.insert("route/a", &"text");
        entries.insert("route/b", &7);
        entries.insert("token/c", &8);
        assert_eq!(entries.scan_prefix::<u32>("route/").collect::<Vec<_>>(), [("route/b", 7)]);
    }
}
