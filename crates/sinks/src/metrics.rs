//! The Prometheus metrics of sinks.

use std::collections::BTreeMap;

use prometheus_client::metrics::counter::Counter;
use prometheus_client::metrics::family::Family;
use prometheus_client::registry::Registry;

const REQUEST_OUTCOMES: [&str; 3] = ["succeeded", "failed", "refused"];

type SinkLabel = (&'static str, String);

#[derive(Default)]
pub struct SinkMetrics {
    requests: Family<[SinkLabel; 2], Counter>,
    events: Family<[SinkLabel; 1], Counter>,
    gaps: Family<[SinkLabel; 1], Counter>,
}

impl SinkMetrics {
    /// `outcome` is one of [`REQUEST_OUTCOMES`].
    pub(crate) fn record_request(&self, sink: &str, outcome: &str) {
        self.requests.get_or_create(&[("sink", sink.into()), ("outcome", outcome.into())]).inc();
    }

    pub(crate) fn record_batch(&self, sink: &str, event_count: u64, gap_count: u64) {
        self.events.get_or_create(&[("sink", sink.into())]).inc_by(event_count);
        self.gaps.get_or_create(&[("sink", sink.into())]).inc_by(gap_count);
    }

    /// Keeps the series of exactly the `current` sinks. They start at 0, so that an alert sees the
    /// first increase.
    pub(crate) fn replace_sinks<'a, T>(
        &self,
        previous: impl Iterator<Item = &'a String>,
        current: &BTreeMap<String, T>,
    ) {
        for name in previous.filter(|&name| !current.contains_key(name)) {
            let label = ("sink", name.clone());
            for outcome in REQUEST_OUTCOMES {
                self.requests.remove(&[label.clone(), ("outcome", outcome.into())]);
            }
            let labels = [label];
            self.events.remove(&labels);
            self.gaps.remove(&labels);
        }
        for name in current.keys() {
            self.record_batch(name, 0, 0);
            for outcome in REQUEST_OUTCOMES {
                self.requests
                    .get_or_create_owned(&[("sink", name.clone()), ("outcome", outcome.into())]);
            }
        }
    }

    pub fn register_metrics(&self, registry: &mut Registry) {
        let registry = registry.sub_registry_with_prefix("sink");
        registry.register("requests", "HTTP requests to sinks, by outcome", self.requests.clone());
        registry.register("events", "Events that a sink has acknowledged", self.events.clone());
        registry.register("gaps", "Gaps that were reported to a sink", self.gaps.clone());
    }
}
