//! The data types that cross crate boundaries. This crate performs no I/O.
//!
//! Types that derive `Serialize` are part of the wire or disk format. The encoding is positional,
//! so reordering their fields or variants changes that format.

mod base;
mod clock;
pub mod codec;
mod consumer;
mod delivery_log;
mod delta;
mod dense_map;
mod error;
mod event;
mod failure;
pub mod flow_control;
mod handler;
mod histogram;
pub mod history;
mod identifier;
pub mod memory;
mod message_id;
pub mod mutation;
mod outbox_quota;
pub mod patch;
mod pattern;
mod peer;
pub mod prefetch;
mod quota;
mod record;
mod request;
mod scheduling;
mod send;
mod sink;
mod stream;
mod subscription;
mod table;
mod time;
mod value;
pub mod version;

pub use base::*;
pub use clock::*;
pub use consumer::*;
pub use delivery_log::*;
pub use delta::*;
pub use dense_map::*;
pub use error::*;
pub use event::*;
pub use failure::*;
pub use handler::*;
pub use histogram::*;
pub use identifier::*;
pub use message_id::*;
pub use outbox_quota::*;
pub use pattern::*;
pub use peer::*;
pub use quota::{Charge, Quota};
pub use record::*;
pub use request::*;
pub use scheduling::*;
pub use send::*;
pub use sink::*;
pub use stream::*;
pub use subscription::*;
pub use table::*;
pub use time::*;
pub use value::*;
