//! Shows that each check passes valid histories and fails invalid ones.

mod availability;
mod builder;
mod events;
mod generated;
mod safety;
