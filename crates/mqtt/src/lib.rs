//! MQTT 3.1.1 and 5: turns publishes into calls of cell methods, and cell events into publishes.
//!
//! This is no general broker: a message reaches another client only through a cell. The caller
//! owns the listener and TLS, and `cellswarm_control::Authorizer` makes every authorization decision.
//!
//! A connection passes through `handshake`, `connection` and `termination`. While it is open,
//! `inbound` runs its publishes and `outbound` sends it events. What must outlive the node is in
//! the client's replicated record, or in a consumer of the cell that has emitted the command.

mod announcements;
mod client_list;
mod connection;
mod drops;
mod epoch;
mod handshake;
mod inbound;
mod metrics;
mod outbound;
mod output_memory;
mod pattern;
mod payload;
mod peers;
mod retry;
mod route;
mod route_conflict;
mod route_history;
mod route_table;
mod server;
mod session;
mod session_store;
mod shedding;
mod termination;
mod waiting_commands;
mod will;
mod wire;

pub use handshake::Refusal;
pub use route_table::{
    check_route_replacement, list_routes, put_route, remove_route, replace_routes, validate_route,
};
pub use server::MqttServer;
pub use session_store::SESSION_QUOTA;
pub use wire::ByteStream;
