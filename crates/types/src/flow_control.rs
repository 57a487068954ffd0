//! The constants of flow control, and the relations between them. docs/flow-control.md has the rules.

use std::time::Duration;

// Paths

/// The shortest interval between two reports to one peer.
pub const REPORT_INTERVAL: Duration = Duration::from_millis(25);
/// An older report says nothing about the present.
pub const PATH_OBSERVATION_LIFETIME: Duration = Duration::from_secs(1);
/// Behind a queue of [`MIN_CONGESTION_DELAY`], this much loss is congestion.
pub const CONGESTION_LOSS_RATIO: f32 = 0.1;
pub const MIN_CONGESTION_DELAY: Duration = Duration::from_millis(2);
/// From this queue delay on, a path has no spare capacity, and background work slows down.
pub const SPARE_CAPACITY_DELAY: Duration = Duration::from_millis(5);
/// From this queue delay on, background transfers slow down, and a limited rate rises only slowly.
pub const SHORT_QUEUE_DELAY: Duration = Duration::from_millis(15);
/// From this queue delay on, messages wait to share packets.
pub const LONG_QUEUE_DELAY: Duration = Duration::from_millis(40);
/// From this queue delay on, a path is overloaded even without loss.
pub const OVERLOAD_QUEUE_DELAY: Duration = Duration::from_millis(400);
/// In bytes per second, for each peer and for each of foreground and background traffic.
pub const MIN_PACING_RATE: f32 = 1500.0;
/// How far packets may run ahead of their rate.
pub const PACING_BURST: Duration = Duration::from_millis(20);
/// A limit ends after this long without a report.
pub const PACING_LIFETIME: Duration = Duration::from_secs(3);
/// An unfragmented message is dropped after this long in the transport's queue.
pub const MAX_MESSAGE_AGE: Duration = Duration::from_secs(1);
/// From this many paths without spare capacity on, the cause is taken to be a shared link.
pub const MIN_DELAYED_PATHS: usize = 3;

// Background work

/// The interval of maintenance, at which the protocol reads the delays of the paths.
pub const MAINTENANCE_INTERVAL: Duration = Duration::from_millis(100);
/// In exchanges per second and node.
pub const INITIAL_BACKGROUND_RATE: f32 = 10.0;
pub const MIN_BACKGROUND_RATE: f32 = 1.0;
