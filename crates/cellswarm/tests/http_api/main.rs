//! Tests the HTTP API and its commands against real node processes. The client is curl, so that
//! the server is checked against an independent implementation of HTTP and TLS.

mod backup;
mod calls;
mod causes;
mod damaged_values;
mod deferred_replies;
mod deletion;
mod deployments;
mod doses;
mod errors;
mod events;
mod history;
mod keys;
mod labels;
mod limits;
mod maintenance;
mod queries;
mod recovery;
mod relays;
mod sends;
mod startup;
mod support;
mod time;
mod timers;
mod tls;
mod tokens;
mod undo;
