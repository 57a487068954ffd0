//! The paths, headers and JSON bodies of the HTTP API, shared by the server and its clients.
//!
//! This crate transfers no data. Outside scripts depend on these names: add fields, never rename them.

mod addresses;
mod audit;
mod cell_errors;
mod cells;
mod clients;
mod deployments;
mod error;
mod events;
pub mod frame;
pub mod headers;
mod history;
mod operations;
pub mod paths;
mod placement;
mod query;
mod routes;
mod sinks;
mod status;
mod swarm;
pub mod tcp;
mod time;
mod tokens;
mod upgrade;

pub use addresses::*;
pub use audit::*;
pub use cell_errors::*;
pub use cells::*;
pub use cellswarm_types::CellPattern;
pub use clients::*;
pub use deployments::*;
pub use error::*;
pub use events::*;
pub use history::*;
pub use operations::*;
pub use placement::*;
pub use query::*;
pub use routes::*;
pub use sinks::*;
pub use status::*;
pub use swarm::*;
pub use time::*;
pub use tokens::*;
pub use upgrade::*;
