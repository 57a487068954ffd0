//! Limits the MQTT connections of a node that returns from a blackout before most others.
//!
//! The devices of the whole site would otherwise connect to the first few nodes, and overload them
//! for as long as they stay connected.

use std::sync::Arc;
use std::sync::atomic::{AtomicBool, AtomicUsize, Ordering::Relaxed};
use std::time::{Duration, Instant};

use cellswarm_control::Control;
use cellswarm_types::Quota;

/// Such a node takes this many devices, or as many as it had before its start, and more with each second.
const INITIAL_CONNECTION_LIMIT: usize = 48;
const CONNECTION_LIMIT_PER_SECOND: usize = 2;
const INITIAL_LIMIT_DURATION: Duration = Duration::from_secs(60);
/// The devices of this many missing nodes cannot overload the others.
const MAX_IGNORED_NODES: usize = 4;
/// Above this utilization of its event loop, it takes no further device.
const MAX_UTILIZATION: f32 = 0.7;
/// Holds the recent peak of the number of connections, in decimal.
const PEAK_COUNT_FILE_NAME: &str = "mqtt-connections";
/// The peak is rounded up to a multiple of this, so that few changes cause a write.
const PEAK_COUNT_GRANULARITY: usize = 16;
const PEAK_SAMPLE_INTERVAL: Duration = Duration::from_secs(2);
/// A peak is forgotten after one or two periods of ten minutes.
const SAMPLES_PER_PEAK_PERIOD: usize = 300;

pub struct InitialLimit {
    /// Counts the accepted connections.
    pub connections: Quota,
    start_time: Instant,
    previous_count: AtomicUsize,
    /// True once a device has arrived while many members were missing.
    has_started_early: AtomicBool,
}

/// The state of a node at the arrival of a connection.
#[derive(Clone, Copy)]
struct NodeLoad {
    uptime: Duration,
    connection_count: usize,
    utilization: f32,
}

impl InitialLimit {
    pub fn new() -> Self {
        Self {
            connections: Quota::default(),
            start_time: Instant::now(),
            previous_count: INITIAL_CONNECTION_LIMIT.into(),
            has_started_early: false.into(),
        }
    }

    /// True if the node must refuse the connection that has just arrived.
    pub fn is_reached(&self, control: &Control) -> bool {
        let load = NodeLoad {
            uptime: self.start_time.elapsed(),
            connection_count: self.connections.get_usage(),
            utilization: control.node().get_utilization(),
        };
        load.uptime < INITIAL_LIMIT_DURATION
            && self.is_reached_by(load, lacks_many_members(control))
    }

    /// The waiting devices all arrive when the members are back, so a busy node refuses them then too.
    fn is_reached_by(&self, load: NodeLoad, lacks_many_members: bool) -> bool {
        self.has_started_early.fetch_or(lacks_many_members, Relaxed);
        let Some(further_count) =
            load.connection_count.checked_sub(self.previous_count.load(Relaxed))
        else {
            return false;
        };
        let max_further_count = CONNECTION_LIMIT_PER_SECOND * load.uptime.as_secs() as usize;
        lacks_many_members && further_count >= max_further_count
            || self.has_started_early.load(Relaxed) && load.utilization > MAX_UTILIZATION
    }

    /// Loads the stored peak into `previous_count`, and then keeps storing the peak of `connections`.
    pub async fn persist_peak_count(self: Arc<Self>, control: Arc<Control>) {
        let content = control.node().read_file(PEAK_COUNT_FILE_NAME).await.ok().flatten();
        let mut stored_count = content
            .and_then(|content| str::from_utf8(&content).ok()?.parse().ok())
            .unwrap_or(INITIAL_CONNECTION_LIMIT);
        self.previous_count.store(stored_count, Relaxed);
        let mut peak_count = stored_count;
        loop {
            let last_peak_count = std::mem::replace(&mut peak_count, INITIAL_CONNECTION_LIMIT);
            for _ in 0..SAMPLES_PER_PEAK_PERIOD {
                tokio::time::sleep(PEAK_SAMPLE_INTERVAL).await;
                peak_count = peak_count
                    .max(self.connections.get_usage().next_multiple_of(PEAK_COUNT_GRANULARITY));
                let count = peak_count.max(last_peak_count);
                if count != stored_count {
                    match control
                        .node()
                        .write_file(PEAK_COUNT_FILE_NAME, count.to_string().into())
                        .await
                    {
                        Ok(()) => stored_count = count,
                        Err(error) => {
                            tracing::debug!(%error, "cannot write the file {PEAK_COUNT_FILE_NAME}")
                        }
                    }
                }
            }
        }
    }
}

/// True if more than a quarter of the members are missing.
fn lacks_many_members(control: &Control) -> bool {
    let members = control.swarm.get_members();
    let placed_members = members.iter().filter(|member| member.is_in_placement());
    let missing_count = placed_members.clone().filter(|member| !member.is_alive()).count();
    missing_count > MAX_IGNORED_NODES.max(placed_members.count() / 4)
}

#[cfg(test)]
mod tests {
    use super::*;

    fn create_load(connection_count: usize, utilization: f32) -> NodeLoad {
        NodeLoad { uptime: Duration::from_secs(10), connection_count, utilization }
    }

    #[test]
    fn busy_node_that_started_early_takes_only_its_previous_devices() {
        let limit = InitialLimit::new();
        for lacks_many_members in [true, false] {
            let results =
                [(47, 1.0), (48, 1.0), (48, 0.5), (68, 0.5)].map(|(count, utilization)| {
                    limit.is_reached_by(create_load(count, utilization), lacks_many_members)
                });
            assert_eq!(results, [false, true, false, lacks_many_members]);
        }
    }

    #[test]
    fn busy_node_has_no_limit_after_its_own_restart() {
        assert!(!InitialLimit::new().is_reached_by(create_load(1000, 1.0), false));
    }
}
