//! Makes every publish that had no effect, and every event that was not delivered, visible: in a
//! metric, in the log, and in a bounded table that `cellswarm route drops` reads.

use std::collections::HashMap;
use std::time::{Duration, Instant};

use cellswarm_api::DroppedMessages;
use cellswarm_types::{CellError, ErrorCode};
use rmqtt_codec::v5::PublishAckReason;

/// Each reason has its own entries, so that a flood of unrouted topics cannot evict failures.
const MAX_ENTRIES_PER_REASON: usize = 32;
/// For the reasons that tell which devices have lost commands. One outage affects many at once.
const MAX_ENTRIES_PER_LOSS_REASON: usize = 256;
const MAX_LOG_LINES_PER_INTERVAL: u32 = 100;
const LOG_INTERVAL: Duration = Duration::from_secs(60);

#[derive(Clone, Debug)]
pub struct DropReason {
    /// The label in metrics.
    pub name: &'static str,
    pub message: String,
    /// What an MQTT 5 publisher is told.
    pub code: PublishAckReason,
}

impl DropReason {
    pub fn new(name: &'static str, message: impl Into<String>) -> Self {
        Self { name, message: message.into(), code: PublishAckReason::NoMatchingSubscribers }
    }
}

impl From<CellError> for DropReason {
    fn from(error: CellError) -> Self {
        let code = match error.code {
            ErrorCode::AlreadyApplied => PublishAckReason::Success,
            ErrorCode::Unauthorized | ErrorCode::Forbidden => PublishAckReason::NotAuthorized,
            ErrorCode::InvalidRequest | ErrorCode::UnknownType | ErrorCode::UnknownMethod => {
                PublishAckReason::TopicNameInvalid
            }
            ErrorCode::TooLarge
            | ErrorCode::StateTooLarge
            | ErrorCode::OutboxFull
            | ErrorCode::TooManySenders => PublishAckReason::QuotaExceeded,
            _ => PublishAckReason::ImplementationSpecificError,
        };
        Self { name: error.code.as_str(), message: error.message, code }
    }
}

struct Entry {
    client_id: String,
    topic: String,
    message: String,
    count: u64,
    last_time: Instant,
}

#[derive(Default)]
struct ReasonEntries {
    entries: Vec<Entry>,
    /// The sum of the evicted entries.
    overflow: Option<Entry>,
    log_interval_start: Option<Instant>,
    log_line_count: u32,
}

#[derive(Default)]
pub struct DropTable(HashMap<&'static str, ReasonEntries>);

fn truncate_text(text: &str, max_bytes: usize) -> &str {
    &text[..text.floor_char_boundary(max_bytes)]
}

impl DropTable {
    /// Logs the 1st, 2nd, 4th, 8th... drop of each client, topic and reason.
    pub fn record_drop(&mut self, client_id: &str, topic: &str, reason: &DropReason) {
        let (now, topic) = (Instant::now(), truncate_text(topic, 200));
        let ReasonEntries { entries, overflow, log_interval_start, log_line_count } =
            self.0.entry(reason.name).or_default();
        let index =
            entries.iter().position(|entry| entry.client_id == client_id && entry.topic == topic);
        let count = index.map_or(0, |index| entries.remove(index).count) + 1;
        let max_entry_count = match reason.name {
            "event_gap" | "unconfirmed" => MAX_ENTRIES_PER_LOSS_REASON,
            _ => MAX_ENTRIES_PER_REASON,
        };
        if entries.len() == max_entry_count {
            let evicted = entries.remove(0);
            *overflow = Some(Entry {
                client_id: "*".into(),
                topic: "#".into(),
                message: format!(
                    "the sum for all but the last {max_entry_count} clients and topics"
                ),
                count: evicted.count + overflow.as_ref().map_or(0, |sum| sum.count),
                last_time: evicted.last_time,
            });
        }
        let message = truncate_text(&reason.message, 300);
        entries.push(Entry {
            client_id: client_id.into(),
            topic: topic.into(),
            message: message.into(),
            count,
            last_time: now,
        });
        if log_interval_start.is_none_or(|start| now - start > LOG_INTERVAL) {
            (*log_interval_start, *log_line_count) = (Some(now), 0);
        }
        if count.is_power_of_two() && *log_line_count < MAX_LOG_LINES_PER_INTERVAL {
            *log_line_count += 1;
            let (client, reason, detail) = (client_id, reason.name, message);
            tracing::warn!(client, topic, reason, detail, count, "dropped an MQTT message");
        }
    }

    pub fn list_drops(&self) -> Vec<DroppedMessages> {
        let describe_entry = |reason: &str, entry: &Entry| DroppedMessages {
            node: String::new(),
            client_id: entry.client_id.clone(),
            topic: entry.topic.clone(),
            reason: reason.into(),
            message: entry.message.clone(),
            count: entry.count,
            age_ms: entry.last_time.elapsed().as_millis() as u64,
        };
        let reasons = self.0.iter();
        reasons
            .flat_map(|(reason, table)| {
                table
                    .entries
                    .iter()
                    .chain(&table.overflow)
                    .map(|entry| describe_entry(reason, entry))
            })
            .collect()
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn counts_the_drops_of_evicted_entries() {
        let mut table = DropTable::default();
        for index in 0..1000 {
            table.record_drop("client", &index.to_string(), &DropReason::new("event_gap", ""));
        }
        let drops = table.list_drops();
        assert_eq!(drops.len(), MAX_ENTRIES_PER_LOSS_REASON + 1);
        assert_eq!(drops.iter().map(|entry| entry.count).sum::<u64>(), 1000);
    }
}
