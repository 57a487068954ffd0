//! `cellswarm call --all`: sends one message to every matching cell, or resumes an earlier run.

use anyhow::{Context, Result, ensure};
use bytes::Bytes;
use cellswarm_api::CellListQuery;
use cellswarm_client::{CellName, Client, ClientError, ErrorCode, ExplicitId, Message, Reply};
use cellswarm_types::CellPattern;
use futures_util::{StreamExt, TryStreamExt, stream};
use serde::Serialize;
use serde_json::json;

use super::CallResult;
use super::progress_file::{CELL_LIST_KEY, Progress, ProgressFile};
use crate::cell_selection::{MAX_CONCURRENT_CELLS, list_matching_cells};
use crate::output::print_line;
use crate::progress::create_progress_bar;

pub struct BulkCall {
    pub client: Client,
    pub pattern: CellPattern,
    pub method: String,
    pub payload: Bytes,
}

#[derive(Serialize)]
struct CellLine<'a> {
    #[serde(flatten)]
    result: &'a CallResult,
    cell: &'a CellName,
}

/// Formats the outcome of a message, and returns the cell's progress unless that is unchanged.
fn describe_outcome(
    cell: &CellName,
    result: Result<Reply, ClientError>,
) -> (String, Option<Progress>) {
    let result = match result {
        Ok(reply) => CallResult::from(reply),
        Err(error) => {
            let code = error.get_code();
            // Only an outcome that the cell has recorded rules out the effect of an earlier run.
            // After `already_applied`, the handler may have succeeded or failed.
            let is_recorded = matches!(
                code,
                ErrorCode::HandlerError | ErrorCode::HandlerTrapped | ErrorCode::StateTooLarge
            ) || matches!(&error, ClientError::Rejected(error) if error.is_duplicate)
                && !matches!(code, ErrorCode::AlreadyApplied | ErrorCode::ReplyExpired);
            let fields = json!({"cell": cell, "error": code, "message": error.to_string()});
            return (fields.to_string(), is_recorded.then_some(Progress::Refused));
        }
    };
    let format_line = |result: &CallResult| {
        serde_json::to_string(&CellLine { result, cell }).expect("a line has only text keys")
    };
    let line = format_line(&result);
    (line, Some(Progress::Succeeded(format_line(&CallResult { is_duplicate: true, ..result }))))
}

impl BulkCall {
    pub async fn call_cells(self, is_resumed: bool) -> Result<()> {
        let Self { client, pattern, method, payload } = &self;
        let query = CellListQuery { limit: Some(1), ..CellListQuery::default() };
        let page = client.list_cells(&query).await;
        let swarm_id = page.context("no cell was called; repeat the command unchanged")?.swarm_id;
        let (file, mut earlier_progress) =
            ProgressFile::open(&swarm_id, &(pattern, method, payload), is_resumed)?;
        let mut cells = list_matching_cells(client, pattern).await?;
        ensure!(!cells.is_empty(), "no cell matches {pattern}; see `cellswarm cell list`");
        if let Some(Progress::CellList(names)) = earlier_progress.remove(CELL_LIST_KEY) {
            cells.retain(|cell| names.binary_search(&cell.to_string()).is_ok());
        } else {
            let mut names = Vec::from_iter(cells.iter().map(CellName::to_string));
            names.sort_unstable();
            file.append_progress(CELL_LIST_KEY, &Progress::CellList(names))?;
        }

        let cell_count = cells.len();
        let sender = format!("call-all-{:032x}", rand::random::<u128>());
        let preparations = stream::iter(cells).map(|cell| {
            let progress = earlier_progress.remove(cell.as_str());
            tokio::spawn(assign_id(client.clone(), cell, progress, sender.clone()))
        });
        let groups =
            preparations.buffer_unordered(MAX_CONCURRENT_CELLS).ready_chunks(MAX_CONCURRENT_CELLS);
        let stored_groups = groups.map(|group| {
            let group = group.into_iter().collect::<Result<Vec<_>, _>>()?;
            for (cell, progress) in &group {
                if let Ok(progress @ Progress::Sent { .. }) = progress {
                    file.append_progress(cell.as_str(), progress)?;
                }
            }
            file.sync_data()?;
            anyhow::Ok(stream::iter(group).map(anyhow::Ok))
        });
        let calls = stored_groups
            .try_flatten()
            .map_ok(|(cell, progress)| self.resume_cell(&file, cell, progress, &sender));
        let progress_bar = create_progress_bar("Calling cells", cell_count as u64);
        let mut outcomes = std::pin::pin!(calls.try_buffer_unordered(MAX_CONCURRENT_CELLS));
        let mut failed_count = 0;
        while let Some((line, has_succeeded)) = outcomes.try_next().await? {
            failed_count += usize::from(!has_succeeded);
            progress_bar.suspend(|| print_line(line))?;
            progress_bar.inc(1);
        }
        ensure!(
            failed_count == 0,
            "{failed_count} of {cell_count} calls failed; add --resume to retry only those, or repeat \
             the command to send a new message to every cell"
        );
        file.remove_file()
    }

    /// Returns the cell's line of output, and true if the message has taken effect. If the message of
    /// an earlier run turns out to have been refused, this sends a new one from `new_sender`.
    async fn resume_cell(
        &self,
        file: &ProgressFile,
        cell: CellName,
        progress: Result<Progress, ClientError>,
        new_sender: &str,
    ) -> Result<(String, bool)> {
        let is_earlier_message =
            matches!(&progress, Ok(Progress::Sent { sender, .. }) if sender != new_sender);
        let (mut line, mut outcome) = self.call_cell(file, cell.clone(), progress).await?;
        if is_earlier_message && matches!(outcome, Some(Progress::Refused)) {
            let (cell, progress) =
                assign_id(self.client.clone(), cell, outcome, new_sender.to_owned()).await;
            if let Ok(progress) = &progress {
                file.append_progress(cell.as_str(), progress)?;
                file.sync_data()?;
            }
            (line, outcome) = self.call_cell(file, cell, progress).await?;
        }
        Ok((line, matches!(outcome, Some(Progress::Succeeded(_)))))
    }

    /// Returns the cell's line of output, and its progress unless the outcome is unknown.
    async fn call_cell(
        &self,
        file: &ProgressFile,
        cell: CellName,
        progress: Result<Progress, ClientError>,
    ) -> Result<(String, Option<Progress>)> {
        let result = match progress {
            Ok(Progress::Sent { sender, since }) => {
                let id = ExplicitId { sender, sequence: 1, since: Some(since) };
                let mut message = Message::with_id(&cell, &self.method, self.payload.clone(), id);
                self.client.send_message(&mut message).await
            }
            Ok(Progress::Succeeded(line)) => {
                return Ok((line.clone(), Some(Progress::Succeeded(line))));
            }
            Ok(_) => unreachable!("`assign_id` gives every other cell a message ID"),
            Err(error) => Err(error),
        };
        let (line, progress) = describe_outcome(&cell, result);
        progress.iter().try_for_each(|progress| file.append_progress(cell.as_str(), progress))?;
        Ok((line, progress))
    }
}

/// Returns the cell's earlier progress, or a new message ID if no earlier message can take effect.
async fn assign_id(
    client: Client,
    cell: CellName,
    earlier_progress: Option<Progress>,
    sender: String,
) -> (CellName, Result<Progress, ClientError>) {
    let progress = match earlier_progress {
        None | Some(Progress::Refused) => {
            client.get_version(&cell).await.map(|since| Progress::Sent { sender, since })
        }
        Some(progress) => Ok(progress),
    };
    (cell, progress)
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn an_outcome_that_is_no_longer_stored_is_neither_success_nor_refusal() {
        let error = ErrorCode::AlreadyApplied.with_message("the reply is no longer stored");
        let (line, progress) = describe_outcome(&"kv/a".parse().unwrap(), Err(error.into()));
        assert!(line.contains(r#""error":"already_applied""#) && progress.is_none(), "{line}");
    }
}
