//! Checks the order of the commands that relays receive, and times them from the sensor's publish.

use std::collections::HashMap;
use std::time::Instant;

use anyhow::Result;
use rmqtt_codec::types::Publish;
use serde::Deserialize;

/// The names of the statistics: acknowledged readings that cause a command, commands that arrived,
/// and those of them that were on time.
pub const COMMANDS_EXPECTED: &str = "commands_expected";
pub const COMMANDS_RECEIVED: &str = "commands_received";
pub const COMMANDS_ON_TIME: &str = "commands_within_250_ms";
const LATENCY_BUCKETS_MS: [(&str, u64); 3] =
    [("commands_within_150_ms", 150), (COMMANDS_ON_TIME, 250), (COMMANDS_RECEIVED, u64::MAX)];

#[derive(Deserialize)]
struct Command {
    /// The cell's counter after the reading.
    count: u64,
    time_ms: u64,
}

pub(super) struct RelayLog {
    start_time: Instant,
    pub expected_count: u64,
    bucket_counts: [u64; LATENCY_BUCKETS_MS.len()],
    /// By topic.
    highest_counts: HashMap<String, u64>,
    /// The first command that arrived after a newer one.
    pub violation: Option<String>,
}

impl Default for RelayLog {
    fn default() -> Self {
        Self {
            start_time: Instant::now(),
            expected_count: 0,
            bucket_counts: Default::default(),
            highest_counts: HashMap::new(),
            violation: None,
        }
    }
}

impl RelayLog {
    pub fn get_time_ms(&self) -> u64 {
        self.start_time.elapsed().as_millis() as u64
    }

    pub fn record_command(&mut self, publish: &Publish) -> Result<()> {
        let Command { count, time_ms } = serde_json::from_slice(&publish.payload)?;
        let (topic, latency_ms) = (&publish.topic, self.get_time_ms().saturating_sub(time_ms));
        let highest_count = self.highest_counts.entry(topic.to_string()).or_default();
        if count < *highest_count {
            let description = format!("{topic} delivered command {count} after {highest_count}");
            self.violation.get_or_insert(description);
        } else if count > std::mem::replace(highest_count, count) && !publish.retain {
            for (total, (_, limit_ms)) in self.bucket_counts.iter_mut().zip(LATENCY_BUCKETS_MS) {
                *total += u64::from(latency_ms <= limit_ms);
            }
        }
        Ok(())
    }

    pub fn has_missing_commands(&self) -> bool {
        let [.., received_count] = self.bucket_counts;
        received_count < self.expected_count
    }

    pub fn list_statistics(&self) -> impl Iterator<Item = (&'static str, u64)> + use<> {
        let buckets = LATENCY_BUCKETS_MS.map(|(name, _)| name).into_iter().zip(self.bucket_counts);
        buckets.chain([(COMMANDS_EXPECTED, self.expected_count)])
    }
}

#[cfg(test)]
mod tests {
    use rmqtt_codec::v3::Packet;

    use super::*;
    use crate::build_publish;

    fn record_counts(counts: &[u64]) -> RelayLog {
        let mut log = RelayLog::default();
        for count in counts {
            let payload = format!(r#"{{"count":{count},"time_ms":0}}"#);
            let packet = build_publish("relay".to_owned(), payload, None);
            let Packet::Publish(publish) = packet else { unreachable!() };
            log.record_command(&publish).unwrap();
        }
        log
    }

    #[test]
    fn counts_a_repeated_command_once_and_reports_an_older_one() {
        let log = record_counts(&[3, 3, 7]);
        assert!(log.list_statistics().any(|entry| entry == (COMMANDS_RECEIVED, 2)));
        assert_eq!(log.violation, None);
        assert_eq!(record_counts(&[7, 3]).violation.unwrap(), "relay delivered command 3 after 7");
    }
}
