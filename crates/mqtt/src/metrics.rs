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
    pub deliveries: Counter,
    pub skipped_deliveries: Counter,
    pub event_gaps: Counter,
    pub committed_publishes: Counter,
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
            deliveries: Counter::default(),
            skipped_deliveries: Counter::default(),
            event_gaps: Counter::default(),
            committed_publishes: publishes.get_or_create_owned(&[("outcome", "committed")]),
            publishes,
        }
    }
}

impl MqttMetrics {
    pub fn record_dropped_publish(&self, reason: &'static str) {
        self.publishes.get_or_create(&[("outcome", reason)]).inc();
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
            ("deliveries", "Events sent to subscribers", &self.deliveries),
            ("skipped_deliveries", "Events that were not sent", &self.skipped_deliveries),
            ("event_gaps", "Subscribers that skipped to the current value", &self.event_gaps),
        ] {
            registry.register(name, description, counter.clone());
        }
    }
}
