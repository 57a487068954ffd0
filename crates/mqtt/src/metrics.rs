//! The Prometheus metrics of the MQTT server.

use prometheus_client::metrics::counter::Counter;
use prometheus_client::metrics::family::Family;
use prometheus_client::metrics::gauge::Gauge;
use prometheus_client::registry::Registry;

pub struct MqttMetrics {
    pub connections: Gauge,
    pub refused_connections: Counter,
    pub fenced_connections: Counter,
    pub provisional_connections: Counter,
    pub shed_connections: Counter,
    pub deliveries: Counter,
    pub skipped_deliveries: Counter,
    pub event_gaps: Counter,
    pub committed_publishes: Counter,
    pub evicted_sessions: Counter,
    unconfirmed_commands: Counter,
    lost_publishes: Counter,
    refused_sequences: Counter,
    publishes: Family<[(&'static str, &'static str); 1], Counter>,
}

impl Default for MqttMetrics {
    fn default() -> Self {
        let publishes = Family::<_, Counter>::default();
        Self {
            connections: Gauge::default(),
            refused_connections: Counter::default(),
            fenced_connections: Counter::default(),
            provisional_connections: Counter::default(),
            shed_connections: Counter::default(),
            deliveries: Counter::default(),
            skipped_deliveries: Counter::default(),
            event_gaps: Counter::default(),
            committed_publishes: publishes.get_or_create_owned(&[("outcome", "committed")]),
            evicted_sessions: Counter::default(),
            unconfirmed_commands: Counter::default(),
            lost_publishes: Counter::default(),
            refused_sequences: Counter::default(),
            publishes,
        }
    }
}

impl MqttMetrics {
    pub fn record_dropped_publish(&self, reason: &'static str) {
        self.publishes.get_or_create(&[("outcome", reason)]).inc();
        // An alert needs series that start at 0, because `increase` misses the first value of a new one.
        match reason {
            "duplicate" | "empty_retained" | "connection_closed" => {}
            "already_applied" | "sequence_reused" | "sequence_expired" => {
                _ = self.refused_sequences.inc()
            }
            _ => _ = self.lost_publishes.inc(),
        }
    }

    pub fn record_skipped_delivery(&self, reason: &'static str) {
        self.skipped_deliveries.inc();
        self.unconfirmed_commands.inc_by((reason == "unconfirmed").into());
    }

    pub fn register_metrics(&self, registry: &mut Registry) {
        let registry = registry.sub_registry_with_prefix("mqtt");
        registry.register(
            "connections",
            "Authenticated MQTT connections",
            self.connections.clone(),
        );
        registry.register("publishes", "Received publishes by outcome", self.publishes.clone());
        for (name, description, counter) in [
            ("refused_connections", "Refused CONNECT packets", &self.refused_connections),
            ("fenced_connections", "Connections replaced by a newer one", &self.fenced_connections),
            (
                "provisional_connections",
                "Connections accepted without their session record",
                &self.provisional_connections,
            ),
            ("shed_connections", "Connections closed to spread the load", &self.shed_connections),
            ("deliveries", "Events sent to subscribers", &self.deliveries),
            ("skipped_deliveries", "Events that were not sent", &self.skipped_deliveries),
            ("event_gaps", "Reports that a subscriber has missed events", &self.event_gaps),
            (
                "unconfirmed_commands",
                "Commands that may not have arrived",
                &self.unconfirmed_commands,
            ),
            (
                "lost_publishes",
                "Publishes that were unroutable, invalid or failed",
                &self.lost_publishes,
            ),
            (
                "refused_sequences",
                "Publishes with an old or reused sequence",
                &self.refused_sequences,
            ),
            ("evicted_sessions", "Sessions deleted for lack of room", &self.evicted_sessions),
        ] {
            registry.register(name, description, counter.clone());
        }
    }
}
