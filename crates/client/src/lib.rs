//! The async client of a cellswarm cluster.
//!
//! ```no_run
//! use cellswarm_client::{Client, ClientConfig, ClientError};
//! use serde_json::{Value, json};
//!
//! # async fn add_usage(token: &str) -> Result<(), ClientError> {
//! let client = Client::new(ClientConfig::new(["http://127.0.0.1:7401"], token))?;
//! let payload = json!({"key": "acid", "amount": 5});
//! let reply: Value = client.call_json(&"kv/usage".parse()?, "add", &payload).await?;
//! # Ok(())
//! # }
//! ```
//!
//! A call passes through `sender` (message ID), `attempts` (retries and hedges), `router` (node
//! selection), and `pipeline` or `http` (one attempt on one node).

mod admin;
mod attempts;
mod backpressure;
mod client;
mod config;
mod connector;
mod error;
mod event_source;
mod health;
mod hedging;
mod http;
mod message;
mod node;
mod pattern_subscription;
mod pipeline;
mod router;
mod sender;
mod subscription;

mod tls;

pub use admin::append_query;
pub use cellswarm_api as api;
pub use cellswarm_types::{CellError, CellName, CellPattern, ErrorCode, FencingToken};
pub use client::{Client, ClientStatistics};
pub use config::{ClientConfig, Protocol};
pub use error::ClientError;
pub use hyper::Method;
pub use message::{ExplicitId, HostId, Message, Reply};
pub use pattern_subscription::{PatternNotification, PatternSubscription};
pub use subscription::{CellEvent, Notification, Subscription};
pub use tls::TlsSettings;
