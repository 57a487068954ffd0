//! Resumes the timers and sends of the imported cells, with or without the client.

use std::sync::Arc;
use std::time::Duration;

use cellswarm_api::CellListQuery;
use cellswarm_types::{CellError, CellName, ErrorCode, Operation};
use futures_util::stream::{self, StreamExt};
use tokio::time::{Instant, sleep};

use super::restore_state::ImportRecord;
use super::{BackupService, IMPORT_KEY};
use crate::{CatalogEntries, Deadline};

pub(super) const MAX_CONCURRENT_CELLS: usize = 32;
const RESUME_INTERVAL: Duration = Duration::from_secs(1);
const RESUME_TIMEOUT: Duration = Duration::from_secs(5);
/// The time that a live member gets to resume the cells before the next one also starts.
const RESUME_DELAY_PER_MEMBER: Duration = Duration::from_secs(20);

impl BackupService {
    /// Finishes each restore whose imports have ended, because its client may have stopped with
    /// only some cells resumed. The live members start in order of name.
    pub(crate) async fn finish_abandoned_restores(self: Arc<Self>) {
        let mut catalog = self.catalog.watch_catalog();
        while catalog.wait_for(|next| next.entries.get_suspended_import().is_some()).await.is_ok() {
            let start_time = Instant::now();
            while let Some(record) = self.catalog.get_catalog().entries.get_suspended_import() {
                let (members, replica) =
                    (self.swarm.get_members(), self.swarm.node.get_replica_id());
                let earlier = members.iter().take_while(|member| member.profile.replica != replica);
                let rank = earlier.filter(|member| member.is_alive()).count() as u32;
                if start_time.elapsed() >= RESUME_INTERVAL + rank * RESUME_DELAY_PER_MEMBER
                    && let Err(error) = self.resume_restored_cells(&record).await
                {
                    tracing::warn!(%error, "cannot resume the restored cells yet");
                }
                sleep(RESUME_INTERVAL).await;
            }
        }
    }

    /// Returns when every cell is resumed, or when the catalog no longer has `record`. Calls are
    /// admitted after the first pass, so that one unavailable cell does not block the others.
    async fn resume_restored_cells(&self, record: &ImportRecord) -> Result<(), CellError> {
        let create_deadline = || Deadline::after(RESUME_TIMEOUT);
        let has_record =
            |entries: &CatalogEntries| entries.get(IMPORT_KEY).as_ref() == Some(record);
        let mut query = CellListQuery { include_deleted: Some(true), ..CellListQuery::default() };
        let mut failed_cells = Vec::new();
        loop {
            let page = self.directory.list_cells(&query, |_| true, create_deadline()).await?;
            // The cells of a later restore must stay suspended.
            if !has_record(&self.catalog.refresh_catalog(create_deadline()).await?.entries) {
                return Ok(());
            }
            let cells = page.cells.iter().map(|name| name.parse()).collect::<Result<_, _>>()?;
            failed_cells.extend(self.resume_cells(cells).await);
            query.after = page.next;
            if query.after.is_none() {
                break;
            }
        }
        while has_record(&self.catalog.get_catalog().entries) {
            let admit_calls = |entries: &mut CatalogEntries| {
                if has_record(entries) {
                    entries.end_restore(
                        failed_cells.is_empty(),
                        self.swarm.node.read_clock().swarm_time,
                    );
                }
                Ok(())
            };
            if failed_cells.is_empty() || self.catalog.get_catalog().is_restoring() {
                self.catalog.update_catalog(create_deadline(), admit_calls).await?;
            }
            sleep(RESUME_INTERVAL).await;
            failed_cells = self.resume_cells(failed_cells).await;
        }
        Ok(())
    }

    /// Returns those of `cells` that did not confirm.
    async fn resume_cells(&self, cells: Vec<CellName>) -> Vec<CellName> {
        let resume_cell = |cell: CellName| async move {
            let deadline = Deadline::after(RESUME_TIMEOUT);
            let result =
                self.swarm.submit_operation(cell.clone(), Operation::Resume, deadline).await;
            // The directory can list a cell that was never created.
            result.is_err_and(|error| error.code != ErrorCode::UnknownCell).then_some(cell)
        };
        let results = stream::iter(cells).map(resume_cell).buffer_unordered(MAX_CONCURRENT_CELLS);
        results.filter_map(std::future::ready).collect().await
    }
}
