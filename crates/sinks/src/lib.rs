//! Delivers the sends and the events of cells to HTTP endpoints.
//!
//! A send stays in its cell's outbox, and the cell's host makes each attempt. One node follows the
//! events of a stream, and stores its position in a system cell. This crate stores nothing else.

mod batch;
mod cursor;
mod definitions;
mod endpoint;
mod line_protocol;
mod metrics;
mod sends;
mod stream;

use std::collections::BTreeMap;
use std::sync::Arc;

use cellswarm_control::{Catalog, Control};
pub use definitions::{
    MAX_SINK_COUNT, check_sink, describe_sink, list_sinks, put_sink, remove_sink, validate_sink,
};
use definitions::{StoredSink, scan_sinks};
use endpoint::Endpoint;
pub use metrics::SinkMetrics;
use parking_lot::Mutex;

type SinkTable = BTreeMap<String, Arc<ActiveSink>>;

pub struct SinkService {
    control: Arc<Control>,
    pub metrics: SinkMetrics,
    /// The sinks of one version of the catalog.
    sinks: Mutex<(Arc<Catalog>, SinkTable)>,
}

struct ActiveSink {
    name: String,
    stored: StoredSink,
    endpoint: Endpoint,
    lanes: sends::Lanes,
}

impl SinkService {
    pub fn start(control: Arc<Control>) -> Arc<Self> {
        let (metrics, sinks) = Default::default();
        let service = Arc::new(Self { control, metrics, sinks });
        let handler = service.clone();
        let node = service.control.node();
        node.set_sink_handler(move |attempt| handler.clone().attempt_send(attempt));
        tokio::spawn(service.clone().supervise_streams());
        service
    }

    /// An unchanged sink keeps its connections and its queues.
    fn read_sinks<T>(&self, read: impl FnOnce(&SinkTable) -> T) -> T {
        let (catalog, mut sinks) = (self.control.catalog.get_catalog(), self.sinks.lock());
        if !Arc::ptr_eq(&catalog, &sinks.0) {
            let activate_sink = |(name, stored): (String, StoredSink)| {
                let unchanged = sinks.1.get(&name).filter(|sink| sink.stored == stored).cloned();
                let sink = unchanged.unwrap_or_else(|| {
                    let endpoint = Endpoint::new(&stored.sink, self.control.node().clone());
                    Arc::new(ActiveSink {
                        name: name.clone(),
                        stored,
                        endpoint,
                        lanes: Default::default(),
                    })
                });
                (name, sink)
            };
            let active_sinks = scan_sinks(&catalog.entries).map(activate_sink).collect();
            self.metrics.replace_sinks(sinks.1.keys(), &active_sinks);
            *sinks = (catalog, active_sinks);
        }
        read(&sinks.1)
    }
}
