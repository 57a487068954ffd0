//! Reads a cell's events one page at a time, through a subscription that lasts for one page.

use std::time::Duration;

use cellswarm_types::{
    CellError, CellName, CellSelector, ErrorCode, EventPage, EventPosition, EventStream,
    FencingToken, Interest, UpdateKind,
};

use crate::{Control, Deadline};

impl Control {
    /// Performs no authorization. An absent cell yields an empty page.
    pub async fn read_events(
        &self,
        cell: &CellName,
        stream: EventStream,
        after: Option<FencingToken>,
        wait_ms: u32,
        _deadline: Deadline,
    ) -> Result<EventPage, CellError> {
        let mut subscriber = self.node.create_subscriber();
        let includes_current_values = stream == EventStream::LatestEvents;
        subscriber.subscribe(Interest {
            stream: if includes_current_values { EventStream::Events } else { stream },
            start: after.map_or(EventPosition::Now, EventPosition::After),
            includes_current_values,
            ..Interest::new(CellSelector::Cell(cell.clone()))
        });
        let convert_update = |kind| match kind {
            UpdateKind::Batch(batch) => Ok(EventPage {
                events: batch.current_values.unwrap_or(batch.events),
                has_gap: batch.gap.is_some() && !includes_current_values,
                cursor: batch.cursor,
            }),
            _ => Err(ErrorCode::Unavailable.with_message(format!("cell {cell} is unavailable"))),
        };
        let page = convert_update(subscriber.receive_update().await?.kind)?;
        if page.has_gap || !page.events.is_empty() || wait_ms == 0 {
            return Ok(page);
        }
        let wait_time = Duration::from_millis(wait_ms.into());
        match tokio::time::timeout(wait_time, subscriber.receive_update()).await {
            Ok(update) => convert_update(update?.kind),
            Err(_) => Ok(page),
        }
    }
}
