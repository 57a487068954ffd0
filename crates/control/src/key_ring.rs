//! Rotates the swarm key in three catalog updates: accept the new key, use it, retire the old one.
//!
//! # Invariant
//!
//! Any two members accept a common key, because the old key is retired only when every member has
//! the new one on disk. Only a forced rotation breaks this, and it reports the excluded members.

use std::path::Path;
use std::sync::Arc;

use cellswarm_api::KeyRotationStatus;
use cellswarm_node::{NodeConfig, run_blocking};
use cellswarm_storage::{NamedFiles, OsFileSystem};
use cellswarm_transport::SwarmKey;
use cellswarm_types::{CellError, ErrorCode, codec};
use serde::{Deserialize, Serialize};

use crate::catalog::CATALOG_FILE_NAME;
use crate::digest::compute_digest;
use crate::{
    AuthoritySeed, Catalog, CatalogEntries, CatalogStore, Deadline, KeyFile, derive_authority_seed,
    derive_init_token,
};

const KEY_RING_KEY: &str = "keys";

type KeyBytes = [u8; 32];

#[derive(Serialize, Deserialize)]
struct KeyRing {
    primary: KeyBytes,
    /// Accepted from peers during a rotation.
    secondaries: Vec<KeyBytes>,
    /// The authority seed of each former primary key, oldest first.
    former_seeds: Vec<AuthoritySeed>,
}

impl KeyRing {
    /// Returns the stored ring if it knows `file_key`. Otherwise an operator has installed a later
    /// key, and only that key is trusted.
    fn resolve(entries: &CatalogEntries, file_key: &SwarmKey) -> Self {
        let is_known = |ring: &Self| ring.accepts_key(file_key) || ring.is_former_primary(file_key);
        entries.get(KEY_RING_KEY).filter(is_known).unwrap_or_else(|| Self {
            primary: *file_key.as_bytes(),
            secondaries: Vec::new(),
            former_seeds: Vec::new(),
        })
    }

    fn get_primary_key(&self) -> SwarmKey {
        SwarmKey::from_bytes(self.primary)
    }

    /// The primary key is first.
    fn list_keys(&self) -> Vec<SwarmKey> {
        [&self.primary]
            .into_iter()
            .chain(&self.secondaries)
            .copied()
            .map(SwarmKey::from_bytes)
            .collect()
    }

    fn accepts_key(&self, key: &SwarmKey) -> bool {
        self.list_keys().contains(key)
    }

    fn is_former_primary(&self, key: &SwarmKey) -> bool {
        self.former_seeds.contains(&derive_authority_seed(key))
    }

    fn add_key(&mut self, key: &SwarmKey) {
        if !self.accepts_key(key) {
            self.secondaries.push(*key.as_bytes());
        }
    }

    fn promote_key(&mut self, key: &SwarmKey) {
        if self.get_primary_key() != *key {
            self.former_seeds.push(derive_authority_seed(&self.get_primary_key()));
            self.secondaries.retain(|secondary| secondary != key.as_bytes());
            self.secondaries.push(std::mem::replace(&mut self.primary, *key.as_bytes()));
        }
    }
}

/// Replaces the keys of `config` with the stored ring. Call it before starting the node, whose key
/// file may be read-only and hold a retired key.
pub async fn load_stored_keys(config: &mut NodeConfig) {
    let data_directory = config.data_directory.clone();
    let entries = run_blocking(move || read_stored_entries(&data_directory)).await;
    config.other_keys = KeyRing::resolve(&entries.unwrap_or_default(), &config.key).list_keys();
    config.key = config.other_keys.remove(0);
}

/// Ignores errors, because the start of the node reports them.
fn read_stored_entries(data_directory: &Path) -> Option<CatalogEntries> {
    let file_system = data_directory.is_dir().then(|| OsFileSystem::open(data_directory))?.ok()?;
    let files = NamedFiles::from_file_system(Arc::new(file_system));
    codec::decode(&files.read_file(CATALOG_FILE_NAME).ok()??).ok()
}

impl Catalog {
    pub(crate) fn list_authority_seeds(&self, file_key: &SwarmKey) -> Vec<AuthoritySeed> {
        let ring = KeyRing::resolve(&self.entries, file_key);
        let current = derive_authority_seed(&ring.get_primary_key());
        [current].into_iter().chain(ring.former_seeds.into_iter().rev()).collect()
    }
}

/// Gives the node the keys of `catalog`, if they differ from those of the current copy in `store`.
pub(crate) fn apply_key_ring(store: &CatalogStore, catalog: &Catalog) {
    let list_keys =
        |catalog: &Catalog| KeyRing::resolve(&catalog.entries, &store.key_file.key).list_keys();
    let mut keys = list_keys(catalog);
    if keys != list_keys(&store.get_catalog()) {
        tracing::info!(?keys, "the accepted swarm keys changed");
        store.swarm.node.set_keys(keys.remove(0), keys);
    }
}

/// Rotates the swarm key, and derives the secrets that depend on it.
pub struct KeyService {
    catalog: Arc<CatalogStore>,
}

impl KeyService {
    pub(crate) fn new(catalog: &Arc<CatalogStore>) -> Arc<Self> {
        Arc::new(Self { catalog: catalog.clone() })
    }

    fn get_key_ring(&self) -> KeyRing {
        KeyRing::resolve(&self.catalog.get_catalog().entries, &self.catalog.key_file.key)
    }

    /// Returns the seeds of the current and the former certificate authorities, newest first.
    pub fn list_authority_seeds(&self) -> Vec<AuthoritySeed> {
        self.catalog.get_catalog().list_authority_seeds(&self.catalog.key_file.key)
    }

    /// Checks that `token` derives from the primary swarm key.
    pub fn authenticate_key_holder(&self, token: &str) -> Result<(), CellError> {
        let expected = derive_init_token(&self.get_key_ring().get_primary_key());
        // The time to compare two hashes reveals nothing about the expected token.
        if compute_digest(token.as_bytes()) == compute_digest(expected.as_bytes()) {
            return Ok(());
        }
        Err(ErrorCode::Unauthorized.with_message(
            "the request does not prove this node's swarm key; pass the nodes' key as --key-file",
        ))
    }

    /// Starts or resumes the rotation to `key`.
    pub async fn rotate_key(
        &self,
        key: &SwarmKey,
        is_forced: bool,
        deadline: Deadline,
    ) -> Result<KeyRotationStatus, CellError> {
        self.update_key_ring(key, deadline, |ring| ring.add_key(key)).await?;
        let is_unchanged = self.get_key_ring().list_keys() == [key.clone()];
        let mut unconfirmed_members =
            self.update_key_ring(key, deadline, |ring| ring.promote_key(key)).await?;
        let is_complete = is_forced
            || unconfirmed_members.is_empty()
            || self.get_key_ring().secondaries.is_empty();
        if is_complete {
            unconfirmed_members =
                self.update_key_ring(key, deadline, |ring| ring.secondaries.clear()).await?;
        }
        Ok(KeyRotationStatus { is_complete, is_unchanged, unconfirmed_members })
    }

    /// Runs one step of the rotation to `key`, and returns the members that did not confirm it.
    async fn update_key_ring(
        &self,
        key: &SwarmKey,
        deadline: Deadline,
        step: impl Fn(&mut KeyRing),
    ) -> Result<Vec<String>, CellError> {
        let edit = |entries: &mut CatalogEntries| {
            let mut ring = KeyRing::resolve(entries, &self.catalog.key_file.key);
            if ring.is_former_primary(key) {
                return Err(ErrorCode::Conflict.with_message(
                    "a later rotation has replaced this key, so it cannot be used again; rotate to a new key",
                ));
            }
            step(&mut ring);
            entries.insert(KEY_RING_KEY, &ring);
            Ok(())
        };
        Ok(self.catalog.update_catalog(deadline, edit).await?.unconfirmed_members)
    }

    /// Replaces a superseded key in the key file, so that the node can rejoin with an empty disk.
    pub(crate) async fn maintain_key_file(self: Arc<Self>) {
        let mut file_key = self.catalog.key_file.key.clone();
        let mut catalogs = self.catalog.watch_catalog();
        catalogs.mark_changed();
        while catalogs.changed().await.is_ok() {
            let ring = self.get_key_ring();
            if !ring.is_former_primary(&file_key) {
                continue;
            }
            file_key = ring.get_primary_key();
            let key_file =
                KeyFile { path: self.catalog.key_file.path.clone(), key: file_key.clone() };
            if let Ok(Err(error)) =
                tokio::task::spawn_blocking(move || key_file.overwrite_file()).await
            {
                tracing::warn!(
                    "{error}; the node uses the rotated key from its data directory, but replace \
                     the file so that it can rejoin after losing that directory"
                );
            }
        }
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn prefers_the_stored_ring_only_if_it_knows_the_file_key() {
        let [first, second, unrelated] = [1, 2, 3].map(|byte| SwarmKey::from_bytes([byte; 32]));
        let mut entries = CatalogEntries::default();
        let mut ring = KeyRing::resolve(&entries, &first);
        ring.add_key(&second);
        assert_eq!(ring.list_keys(), [first.clone(), second.clone()]);
        ring.promote_key(&second);
        ring.promote_key(&second);
        assert_eq!(ring.list_keys(), [second.clone(), first.clone()]);
        ring.secondaries.clear();
        entries.insert(KEY_RING_KEY, &ring);

        assert_eq!(KeyRing::resolve(&entries, &first).list_keys(), [second]);
        assert_eq!(KeyRing::resolve(&entries, &unrelated).list_keys(), [unrelated]);
    }
}
