//! Reads a cell's events for the subscriptions of every client protocol.

use std::time::Duration;

use cellswarm_types::{
    CellError, CellName, ErrorCode, EventPage, EventStream, FencingToken, Operation,
};

use crate::{Control, Deadline};

/// A cell that does not exist yet has no host on which a poll could wait.
const ABSENT_CELL_POLL_INTERVAL: Duration = Duration::from_millis(500);

impl Control {
    /// Submits [`Operation::ReadEvents`] without authorization. An absent cell yields an empty page.
    pub async fn read_events(
        &self,
        cell: &CellName,
        stream: EventStream,
        after: Option<FencingToken>,
        wait_ms: u32,
        deadline: Deadline,
    ) -> Result<EventPage, CellError> {
        let operation = Operation::ReadEvents { stream, after, wait_ms };
        match self.submit_operation(cell.clone(), operation, deadline).await {
            Err(error) if error.code == ErrorCode::UnknownCell => {
                let wait_time = Duration::from_millis(wait_ms.into());
                tokio::time::sleep(wait_time.min(ABSENT_CELL_POLL_INTERVAL)).await;
                Ok(EventPage { cursor: after.unwrap_or_default(), ..EventPage::default() })
            }
            result => result?.decode_body(),
        }
    }
}
