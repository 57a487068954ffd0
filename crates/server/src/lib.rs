//! The client-facing side of a node: its settings, listeners, HTTP API and metrics.
//!
//! This crate translates client protocols into calls on `cellswarm_control::Control`, which makes
//! every authorization decision. It runs on the node's event-loop thread and must never block it.

mod call_slots;
mod conversion;
mod http;
mod initial_limit;
mod lifecycle;
mod listener;
mod logging;
mod metrics;
mod mqtt;
mod pipeline;
mod routes;
mod settings;
mod stall_monitor;
mod state;
mod systemd;
mod timed_socket;
mod tls;
mod unauthenticated;
mod websocket;

pub use cellswarm_node::NodeError;
pub use lifecycle::run_node;
pub use settings::NodeSettings;
pub use tls::export_authority_certificate;
