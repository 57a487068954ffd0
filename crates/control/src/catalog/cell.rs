//! Linearizable reads and writes of the system cell that holds the catalog.

use bytes::Bytes;
use cellswarm_types::{CellError, CellName, ErrorCode, Operation, StatePage, Version};

use super::snapshot::{CatalogEntries, REVISION_KEY};
use crate::{Control, Deadline};

/// Leaves room for the encoding in one message, so that one read returns a consistent catalog.
const MAX_CATALOG_BYTES: usize = 448 << 10;

fn get_catalog_cell() -> CellName {
    CellName::new_system("catalog", "main")
}

impl Control {
    /// Returns the entries with `prefix` and the cell's version, from a quorum read.
    pub(super) async fn read_catalog_cell(
        &self,
        prefix: &'static str,
        deadline: Deadline,
    ) -> Result<(CatalogEntries, Version), CellError> {
        let max_bytes = MAX_CATALOG_BYTES as u32 + 1;
        let scan = Operation::Scan { prefix: prefix.into(), after: None, max_bytes };
        match self.submit_operation(get_catalog_cell(), scan, deadline).await {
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
        stored: &CatalogEntries,
        edited: &CatalogEntries,
        deadline: Deadline,
    ) -> Result<(), CellError> {
        let byte_count = edited.0.byte_count();
        if byte_count > MAX_CATALOG_BYTES {
            return Err(ErrorCode::TooLarge.with_message(format!(
                "the catalog would be {byte_count} bytes, above the limit of {MAX_CATALOG_BYTES}; \
                 nothing was changed, revoke unused tokens"
            )));
        }
        let stored_revision = stored.0.get(REVISION_KEY.as_bytes()).map(Bytes::copy_from_slice);
        let transaction = Operation::Transact {
            conditions: vec![(Bytes::from(REVISION_KEY), stored_revision)],
            writes: edited.list_writes_since(stored),
        };
        self.submit_operation(get_catalog_cell(), transaction, deadline).await.map(drop)
    }
}
