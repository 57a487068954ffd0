//! Tests that run several protocol instances and decide the fate of each message and sync.

mod cluster;
mod deduplication;
mod effects;
mod environment;
mod register;
mod repair;
