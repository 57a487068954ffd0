//! Linearizable reads and writes of the system cells that hold the catalog's shards.

use bytes::Bytes;
use cellswarm_types::{CellError, ErrorCode, Operation, StatePage, Version};

use super::Shard;
use super::snapshot::{CatalogEntries, REVISION_KEY};
use crate::{CatalogStore, Deadline};

impl CatalogStore {
    /// Returns the entries with `prefix` and the cell's version, from a quorum read.
    pub(super) async fn read_catalog_cell(
        &self,
        shard: Shard,
        prefix: &'static str,
        deadline: Deadline,
    ) -> Result<(CatalogEntries, Version), CellError> {
        let max_bytes = shard.get_max_bytes() as u32 + 1;
        let scan = Operation::Scan { prefix: prefix.into(), after: None, max_bytes };
        match self.swarm.submit_operation(shard.get_cell(), scan, deadline).await {
            Ok(response) => {
                Ok((response.decode_body::<StatePage>()?.entries.into(), response.version))
            }
            Err(error) if error.code == ErrorCode::UnknownCell => Ok(Default::default()),
            Err(error) => Err(error),
        }
    }

    /// Replaces `stored` with `edited`. Fails with `conflict` if the cell no longer holds `stored`.
    pub(super) async fn swap_catalog_cell(
        &self,
        shard: Shard,
        stored: &CatalogEntries,
        edited: &CatalogEntries,
        deadline: Deadline,
    ) -> Result<(), CellError> {
        let (byte_count, max_bytes) = (edited.count_bytes(), shard.get_max_bytes());
        if byte_count > max_bytes {
            return Err(ErrorCode::TooLarge.with_message(format!(
                "catalog shard {} would be {byte_count} bytes, above the limit of {max_bytes}; it \
                 was not changed, revoke unused tokens",
                shard.get_cell()
            )));
        }
        let stored_revision = stored.0.get(REVISION_KEY.as_bytes()).map(Bytes::copy_from_slice);
        let transaction = Operation::Transact {
            conditions: vec![(Bytes::from(REVISION_KEY), stored_revision)],
            writes: edited.list_writes_since(stored),
        };
        self.swarm.submit_operation(shard.get_cell(), transaction, deadline).await.map(drop)
    }
}
