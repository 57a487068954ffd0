//! Plain clock values. Neither follows the wall clock. Cells use [`crate::ClockReading`].

use std::ops::{Add, Sub};
use std::time::Duration;

use serde::{Deserialize, Serialize};

/// Microseconds on one node's monotonic clock. It is meaningless on other nodes and after a restart.
#[derive(
    Clone, Copy, Debug, Default, PartialEq, Eq, PartialOrd, Ord, Hash, Serialize, Deserialize,
)]
pub struct Timestamp(pub u64);

impl Add<Duration> for Timestamp {
    type Output = Self;

    fn add(self, duration: Duration) -> Self {
        Self(self.0.saturating_add(u64::try_from(duration.as_micros()).unwrap_or(u64::MAX)))
    }
}

impl Sub for Timestamp {
    type Output = Duration;

    /// Saturates at zero.
    fn sub(self, earlier: Self) -> Duration {
        Duration::from_micros(self.0.saturating_sub(earlier.0))
    }
}

/// Milliseconds on the swarm's shared clock. It starts at the Unix time of `init`, advances with
/// the nodes' monotonic clocks, and stops while every node is off. A restart continues above every
/// earlier reading, and nodes adopt the highest value. So it can step forward: it ages and orders
/// records, and must not measure a delay.
pub type SwarmTime = u64;
