//! Matches the commands that relays receive with the readings that caused them. It checks their
//! order, times them, and finds the reason for each missing one.

use std::cell::Cell;
use std::collections::{BTreeMap, HashMap};
use std::rc::Rc;

use anyhow::Result;
use rmqtt_codec::types::Publish;
use serde::Deserialize;
use tokio::time::Instant;

/// The statistic of the acknowledged readings that cause a command.
pub const COMMANDS_EXPECTED: &str = "commands_expected";
/// Without those that arrived as the current value of a new subscription.
pub const COMMANDS_RECEIVED: &str = "commands_received";
pub const COMMANDS_ON_TIME: &str = "commands_within_250_ms";
/// Missing, although the same subscription delivered a later command before their expiry.
pub const COMMANDS_SKIPPED: &str = "commands_skipped";
/// Missing, although the subscribed connection still received packets [`COMMAND_TIMEOUT_MS`] later.
pub const COMMANDS_UNDELIVERED: &str = "commands_undelivered";
/// Missing while the relay had no subscription, or just before its connection fell silent.
pub const COMMANDS_WHILE_DISCONNECTED: &str = "commands_while_disconnected";
/// The commands whose reading reached its ingress without a TCP retransmission, by the upper limit of
/// their latency. The publish is no later than the arrival, so that limit also holds from there.
pub const INGRESS_LATENCY_BUCKETS_MS: [(&str, u64); 7] = [
    ("commands_from_ingress_within_75_ms", 75),
    ("commands_from_ingress_within_100_ms", 100),
    ("commands_from_ingress_within_125_ms", 125),
    ("commands_from_ingress_within_150_ms", 150),
    ("commands_from_ingress_within_200_ms", 200),
    ("commands_from_ingress_within_250_ms", 250),
    ("commands_from_ingress", u64::MAX),
];
const LATENCY_BUCKETS_MS: [(&str, u64); 2] =
    [(COMMANDS_ON_TIME, 250), (COMMANDS_RECEIVED, u64::MAX)];
pub(super) const COMMAND_TIMEOUT_MS: u64 = 5000;
/// As in `sensor.ts`.
const COMMAND_EXPIRY_MS: u64 = 10_000;

#[derive(Deserialize)]
struct Command {
    /// The cell's counter after the reading.
    count: u64,
    /// When the reading was published.
    time_ms: u64,
}

/// An acknowledged reading that causes a command.
struct Reading {
    published_ms: u64,
    acknowledged_ms: u64,
    is_timed: bool,
}

struct Subscription {
    confirmed_ms: u64,
    /// When its connection last received a packet.
    last_read_time: Rc<Cell<Instant>>,
}

#[derive(Default)]
struct TopicLog {
    highest_count: u64,
    /// One for each connection of the relay, oldest first.
    subscriptions: Vec<Subscription>,
    unmatched_readings: Vec<Reading>,
    /// The time of the publish and the latency of each command that arrived before its PUBACK.
    unmatched_commands: Vec<(u64, u64)>,
}

#[derive(Default)]
struct Counters(BTreeMap<&'static str, u64>);

impl Counters {
    fn add_count(&mut self, name: &'static str, count: usize) {
        *self.0.entry(name).or_default() += count as u64;
    }

    fn record_latency(&mut self, buckets: &[(&'static str, u64)], latency_ms: u64) {
        for &(name, limit_ms) in buckets {
            self.add_count(name, (latency_ms <= limit_ms).into());
        }
    }
}

pub(super) struct RelayLog {
    start_time: Instant,
    counters: Counters,
    topics: HashMap<String, TopicLog>,
    /// The first command that arrived after a newer one.
    pub violation: Option<String>,
}

impl Default for RelayLog {
    fn default() -> Self {
        let buckets = LATENCY_BUCKETS_MS.iter().chain(&INGRESS_LATENCY_BUCKETS_MS);
        let names = [
            COMMANDS_EXPECTED,
            COMMANDS_SKIPPED,
            COMMANDS_UNDELIVERED,
            COMMANDS_WHILE_DISCONNECTED,
        ];
        let names = buckets.map(|&(name, _)| name).chain(names);
        Self {
            start_time: Instant::now(),
            counters: Counters(names.map(|name| (name, 0)).collect()),
            topics: HashMap::new(),
            violation: None,
        }
    }
}

impl RelayLog {
    pub fn get_time_ms(&self) -> u64 {
        self.start_time.elapsed().as_millis() as u64
    }

    pub fn record_subscription(&mut self, topic: String, last_read_time: Rc<Cell<Instant>>) {
        let subscription = Subscription { confirmed_ms: self.get_time_ms(), last_read_time };
        self.topics.entry(topic).or_default().subscriptions.push(subscription);
    }

    /// Call it at the acknowledgement. `is_timed` means that the reading was not retransmitted.
    pub fn record_reading(&mut self, topic: String, published_ms: u64, is_timed: bool) {
        let acknowledged_ms = self.get_time_ms();
        let log = self.topics.entry(topic).or_default();
        self.counters.add_count(COMMANDS_EXPECTED, 1);
        let Some(index) = log.unmatched_commands.iter().position(|entry| entry.0 == published_ms)
        else {
            return log.unmatched_readings.push(Reading {
                published_ms,
                acknowledged_ms,
                is_timed,
            });
        };
        let (_, latency_ms) = log.unmatched_commands.swap_remove(index);
        if is_timed {
            self.counters.record_latency(&INGRESS_LATENCY_BUCKETS_MS, latency_ms);
        }
    }

    /// `last_read_time` identifies the connection that has received `publish`.
    pub fn record_command(
        &mut self,
        publish: &Publish,
        last_read_time: &Rc<Cell<Instant>>,
    ) -> Result<()> {
        let Command { count, time_ms } = serde_json::from_slice(&publish.payload)?;
        let (topic, now_ms) = (&publish.topic, self.get_time_ms());
        let latency_ms = now_ms.saturating_sub(time_ms);
        let log = self.topics.entry(topic.to_string()).or_default();
        if count < log.highest_count {
            let description =
                format!("{topic} delivered command {count} after {}", log.highest_count);
            self.violation.get_or_insert(description);
        }
        if count <= log.highest_count {
            return Ok(());
        }
        log.highest_count = count;
        let readings = &mut log.unmatched_readings;
        match readings.iter().position(|reading| reading.published_ms == time_ms) {
            Some(index) if readings.swap_remove(index).is_timed => {
                self.counters.record_latency(&INGRESS_LATENCY_BUCKETS_MS, latency_ms)
            }
            Some(_) => {}
            None => log.unmatched_commands.push((time_ms, latency_ms)),
        }
        if publish.retain {
            return Ok(());
        }
        self.counters.record_latency(&LATENCY_BUCKETS_MS, latency_ms);
        // A new connection may get commands before its SUBACK (MQTT 3.1.1, section 3.8.4).
        let subscription = log
            .subscriptions
            .last()
            .filter(|last| Rc::ptr_eq(&last.last_read_time, last_read_time));
        let confirmed_ms = subscription.map_or(u64::MAX, |last| last.confirmed_ms);
        let skipped = readings.extract_if(.., |reading| {
            confirmed_ms < reading.published_ms
                && reading.acknowledged_ms < time_ms
                && now_ms < reading.published_ms + COMMAND_EXPIRY_MS
        });
        self.counters.add_count(COMMANDS_SKIPPED, skipped.count());
        Ok(())
    }

    pub fn has_missing_commands(&self) -> bool {
        self.topics.values().any(|log| !log.unmatched_readings.is_empty())
    }

    /// Counts the commands that are still missing, by their reason, and forgets them.
    pub fn classify_missing_commands(&mut self) {
        for log in self.topics.values_mut() {
            log.unmatched_commands.clear();
            for reading in log.unmatched_readings.drain(..) {
                let subscription = (log.subscriptions.iter())
                    .rfind(|subscription| subscription.confirmed_ms < reading.published_ms);
                let was_connected = subscription.is_some_and(|subscription| {
                    let last_read = subscription.last_read_time.get() - self.start_time;
                    last_read.as_millis() as u64 >= reading.acknowledged_ms + COMMAND_TIMEOUT_MS
                });
                let name =
                    if was_connected { COMMANDS_UNDELIVERED } else { COMMANDS_WHILE_DISCONNECTED };
                self.counters.add_count(name, 1);
            }
        }
    }

    pub fn list_statistics(&self) -> Vec<(&'static str, u64)> {
        self.counters.0.iter().map(|(&name, &count)| (name, count)).collect()
    }
}

#[cfg(test)]
mod tests {
    use std::time::Duration;

    use rmqtt_codec::v3::Packet;

    use super::*;
    use crate::build_publish;

    const TOPIC: &str = "relay";

    /// The log reads the real clock, so time passes by moving its start and its connections back.
    #[derive(Default)]
    struct Fixture {
        log: RelayLog,
        read_times: Vec<Rc<Cell<Instant>>>,
    }

    impl Fixture {
        fn advance_time(&mut self, duration_ms: u64) {
            let duration = Duration::from_millis(duration_ms);
            self.log.start_time -= duration;
            self.read_times.iter().for_each(|time| time.set(time.get() - duration));
        }

        fn connect_relay(&mut self) {
            let time = Rc::new(Cell::new(Instant::now()));
            self.read_times.push(time.clone());
            self.log.record_subscription(TOPIC.to_owned(), time);
            self.advance_time(2);
        }

        fn publish_reading(&mut self) -> u64 {
            let time_ms = self.log.get_time_ms();
            self.log.record_reading(TOPIC.to_owned(), time_ms, true);
            self.advance_time(2);
            time_ms
        }

        fn receive_command(&mut self, count: u64, time_ms: u64) {
            let payload = format!(r#"{{"count":{count},"time_ms":{time_ms}}}"#);
            let packet = build_publish(TOPIC.to_owned(), payload, None);
            let Packet::Publish(publish) = packet else { unreachable!() };
            let read_time = self.read_times.last().unwrap();
            read_time.set(Instant::now());
            self.log.record_command(&publish, read_time).unwrap();
        }
    }

    #[test]
    fn counts_a_repeated_command_once_and_reports_an_older_one() {
        let mut fixture = Fixture::default();
        fixture.connect_relay();
        [3, 3, 7].into_iter().for_each(|count| fixture.receive_command(count, 0));
        assert_eq!((fixture.log.counters.0[COMMANDS_RECEIVED], &fixture.log.violation), (2, &None));
        fixture.receive_command(3, 0);
        assert_eq!(fixture.log.violation.unwrap(), "relay delivered command 3 after 7");
    }

    #[test]
    fn finds_the_reason_for_a_missing_command() {
        for (delay_ms, is_reconnected, expected_name) in [
            (100, false, COMMANDS_SKIPPED),
            (COMMAND_EXPIRY_MS, false, COMMANDS_UNDELIVERED),
            (100, true, COMMANDS_WHILE_DISCONNECTED),
            (COMMAND_EXPIRY_MS, true, COMMANDS_WHILE_DISCONNECTED),
        ] {
            let mut fixture = Fixture::default();
            fixture.connect_relay();
            fixture.publish_reading();
            fixture.advance_time(delay_ms);
            if is_reconnected {
                fixture.connect_relay();
            }
            let time_ms = fixture.publish_reading();
            fixture.receive_command(2, time_ms);
            fixture.log.classify_missing_commands();
            for name in [COMMANDS_SKIPPED, COMMANDS_UNDELIVERED, COMMANDS_WHILE_DISCONNECTED] {
                let expected_count = u64::from(name == expected_name);
                assert_eq!(fixture.log.counters.0[name], expected_count, "{name}, {delay_ms} ms");
            }
        }
    }

    #[test]
    fn new_connection_without_a_suback_skips_no_command_of_the_previous_one() {
        let mut fixture = Fixture::default();
        fixture.connect_relay();
        fixture.publish_reading();
        fixture.read_times.push(Rc::new(Instant::now().into()));
        let time_ms = fixture.publish_reading();
        fixture.receive_command(2, time_ms);
        assert_eq!(fixture.log.counters.0[COMMANDS_SKIPPED], 0);
    }

    #[test]
    fn times_a_command_before_or_after_its_acknowledgement_unless_the_reading_was_repeated() {
        let mut fixture = Fixture::default();
        fixture.connect_relay();
        let time_ms = fixture.publish_reading();
        fixture.receive_command(1, time_ms);
        for (count, is_timed) in [(2, true), (3, false)] {
            let time_ms = fixture.log.get_time_ms();
            fixture.advance_time(300);
            fixture.receive_command(count, time_ms);
            fixture.log.record_reading(TOPIC.to_owned(), time_ms, is_timed);
        }
        let [.., (on_time_name, _), (total_name, _)] = INGRESS_LATENCY_BUCKETS_MS;
        assert!(fixture.log.counters.0[on_time_name] <= 1);
        assert_eq!(fixture.log.counters.0[total_name], 2);
        assert!(!fixture.log.has_missing_commands());
    }
}
