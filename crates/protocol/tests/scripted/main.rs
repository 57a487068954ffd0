//! Tests that run several protocol instances and decide the fate of each message and sync.

mod backup;
mod batching;
mod blackout_timers;
mod calendar;
mod cluster;
mod consumers;
mod current_values;
mod damaged_values;
mod decoding;
mod deduplication;
mod deferred_replies;
#[cfg(debug_assertions)]
mod directed;
mod dormancy;
mod effects;
mod environment;
mod failed_hosts;
mod flow_control;
mod golden;
mod host_balancing;
mod hot_cell;
mod large_writes;
mod load_shedding;
mod memory;
mod packed_timers;
mod packing;
mod paging;
mod prefix_quota;
mod queries;
mod register;
mod relay;
mod repair;
mod reply_memory;
mod run_forecast;
mod send_graphs;
mod sender_log;
mod sender_log_history;
mod sends;
mod sinks;
mod streams;
mod subscriber;
mod subscriptions;
mod takeover;
#[cfg(debug_assertions)]
mod timers;
mod value_loads;
