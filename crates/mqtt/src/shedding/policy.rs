//! Decides which connections a node may shed in a round. It performs no I/O and reads no clock.
//!
//! # Invariant
//!
//! A round sheds at most half of the node's excess over its peers, so no receiver ends above the
//! node. A client is shed once, and the rounds become rare while most shed clients come back.

use std::collections::HashMap;
use std::time::Duration;

use serde::{Deserialize, Serialize};
use tokio::time::Instant;

use crate::session_store::ClientKey;

pub const ROUND_INTERVAL: Duration = Duration::from_secs(10);
/// A node is *short of CPU* in a round in which its event loop has this utilization.
const MIN_UTILIZATION: f32 = 0.4;
/// It may then shed for so long. A shortage often lasts only for a failover, and returns with the next.
const SHORTAGE_RETENTION: Duration = Duration::from_secs(3600);
/// While such a node is not overloaded, it asks its peers for their loads at this interval.
const COMPARISON_INTERVAL: Duration = Duration::from_secs(60);
/// Below this many packets a second, devices are not the cause of that.
const MIN_PACKET_RATE: f32 = 50.0;
/// A node sheds only above this multiple of its peers' mean packet rate.
const MAX_RATE_FACTOR: f32 = 1.2;
/// A failover or a burst ends within fewer rounds.
const MIN_OVERLOADED_ROUND_COUNT: u32 = 2;
/// A round sheds at most one of this many connections.
const CONNECTIONS_PER_SHED_CONNECTION: usize = 20;
/// Spares a device that has just moved, and a short-lived tool.
const MIN_CONNECTION_AGE: Duration = Duration::from_secs(60);
/// The pause after a round has this factor for each client that has returned, less those that have not.
const BACKOFF_FACTOR: u32 = 4;
const MAX_BACKOFF: Duration = Duration::from_secs(3600);
/// A shed client is forgotten once it has not been connected to this node for so long.
const SHED_CLIENT_RETENTION: Duration = Duration::from_secs(24 * 3600);
const MAX_SHED_CLIENT_COUNT: usize = 4096;

/// What a node measured in its last round.
#[derive(Clone, Copy, Debug, Default, Serialize, Deserialize)]
pub struct DeviceLoad {
    /// The packets per second from all of its MQTT clients.
    pub packet_rate: f32,
    pub utilization: f32,
}

/// An open connection, and its packets per second in the last round.
pub struct ConnectionLoad {
    pub client_key: ClientKey,
    pub packet_rate: f32,
    pub age: Duration,
}

#[derive(Default)]
pub struct SheddingPolicy {
    load: DeviceLoad,
    last_shortage_time: Option<Instant>,
    last_comparison_time: Option<Instant>,
    overloaded_round_count: u32,
    last_shedding_time: Option<Instant>,
    /// When each was last connected to this node.
    shed_clients: HashMap<ClientKey, Instant>,
    /// The candidates of this round, with their packet rates.
    candidates: HashMap<ClientKey, f32>,
    remaining_rate: f32,
    remaining_count: usize,
}

impl SheddingPolicy {
    pub fn get_load(&self) -> DeviceLoad {
        self.load
    }

    /// Returns true if the call of [`Self::start_round`] that must follow needs the peers' loads.
    pub fn record_load(&mut self, now: Instant, load: DeviceLoad) -> bool {
        self.load = load;
        if load.utilization >= MIN_UTILIZATION {
            self.last_shortage_time = Some(now);
        }
        let is_recent = |time: Option<Instant>, age| time.is_some_and(|time| now < time + age);
        load.packet_rate >= MIN_PACKET_RATE
            && is_recent(self.last_shortage_time, SHORTAGE_RETENTION)
            && (self.overloaded_round_count > 0
                || !is_recent(self.last_comparison_time, COMPARISON_INTERVAL))
    }

    /// Returns the candidates. Without `peer_loads` there are none.
    pub fn start_round(
        &mut self,
        now: Instant,
        peer_loads: &[DeviceLoad],
        connections: &[ConnectionLoad],
    ) -> Vec<ClientKey> {
        self.candidates = HashMap::new();
        let (load, backoff) = (self.load, self.update_shed_clients(now, connections));
        if peer_loads.is_empty() {
            self.overloaded_round_count = 0;
            return Vec::new();
        }
        self.last_comparison_time = Some(now);
        // The devices may be unable to reach a peer that has none, and would circulate among the others.
        let serving_loads = peer_loads.iter().filter(|load| load.packet_rate > 0.0);
        let compute_mean = |get_value: fn(&DeviceLoad) -> f32| {
            serving_loads.clone().map(get_value).sum::<f32>()
                / serving_loads.clone().count().max(1) as f32
        };
        let peer_rate = compute_mean(|load| load.packet_rate);
        let is_overloaded = load.packet_rate > MAX_RATE_FACTOR * peer_rate
            && load.utilization > compute_mean(|load| load.utilization);
        self.overloaded_round_count =
            if is_overloaded { self.overloaded_round_count.saturating_add(1) } else { 0 };
        if self.overloaded_round_count < MIN_OVERLOADED_ROUND_COUNT
            || self.last_shedding_time.is_some_and(|time| now < time + backoff)
        {
            return Vec::new();
        }
        self.remaining_rate = (load.packet_rate - peer_rate) / 2.0;
        self.remaining_count = (connections.len().div_ceil(CONNECTIONS_PER_SHED_CONNECTION))
            .min(MAX_SHED_CLIENT_COUNT - self.shed_clients.len());
        let fitting = Vec::from_iter(
            connections.iter().filter(|connection| connection.packet_rate <= self.remaining_rate),
        );
        // A nearly idle device would be interrupted for no gain.
        let total_rate: f32 = fitting.iter().map(|connection| connection.packet_rate).sum();
        let min_rate = total_rate / fitting.len() as f32 / 2.0;
        for connection in fitting {
            if connection.packet_rate > min_rate
                && connection.age >= MIN_CONNECTION_AGE
                && !self.shed_clients.contains_key(&connection.client_key)
            {
                self.candidates.insert(connection.client_key, connection.packet_rate);
            }
        }
        self.candidates.keys().copied().collect()
    }

    /// Returns true if the client is a candidate that still fits in this round. It then counts as shed.
    pub fn try_shed_client(&mut self, now: Instant, client_key: ClientKey) -> bool {
        let Some(rate) = self.candidates.remove(&client_key) else { return false };
        let is_shed = self.remaining_count > 0 && rate <= self.remaining_rate;
        if is_shed {
            self.remaining_count -= 1;
            self.remaining_rate -= rate;
            self.shed_clients.insert(client_key, now);
            self.last_shedding_time = Some(now);
        }
        is_shed
    }

    /// Returns the pause that must follow the last shed connection.
    fn update_shed_clients(&mut self, now: Instant, connections: &[ConnectionLoad]) -> Duration {
        let mut returned_count = 0_usize;
        for connection in connections {
            if let Some(time) = self.shed_clients.get_mut(&connection.client_key) {
                (*time, returned_count) = (now, returned_count + 1);
            }
        }
        self.shed_clients.retain(|_, time| now < *time + SHED_CLIENT_RETENTION);
        let moved_count = self.shed_clients.len().saturating_sub(returned_count);
        match returned_count.saturating_sub(moved_count) as u32 {
            0 => Duration::ZERO,
            exponent => (ROUND_INTERVAL * BACKOFF_FACTOR.saturating_pow(exponent)).min(MAX_BACKOFF),
        }
    }
}

#[cfg(test)]
mod tests {
    use rand::rngs::StdRng;
    use rand::{RngExt, SeedableRng};

    use super::*;

    const ROUNDS_PER_HOUR: usize = 360;

    struct Device {
        node_index: usize,
        packet_rate: f32,
        connect_time: Instant,
        shed_count: usize,
    }

    struct Site {
        now: Instant,
        policies: Vec<SheddingPolicy>,
        devices: Vec<Device>,
        /// A shed device chooses among this many nodes. With 0 it returns to its own.
        reachable_node_count: usize,
        utilization_per_packet: f32,
        random: StdRng,
    }

    impl Site {
        fn new(device_counts: &[usize]) -> Self {
            let now = Instant::now();
            let node_indexes =
                device_counts.iter().enumerate().flat_map(|(index, &count)| vec![index; count]);
            let create_device = |node_index| Device {
                node_index,
                packet_rate: 13.0,
                connect_time: now,
                shed_count: 0,
            };
            Self {
                now,
                policies: device_counts.iter().map(|_| SheddingPolicy::default()).collect(),
                devices: node_indexes.map(create_device).collect(),
                reachable_node_count: device_counts.len(),
                utilization_per_packet: 0.001,
                random: StdRng::seed_from_u64(1),
            }
        }

        fn list_connections(&self, node_index: usize) -> Vec<ConnectionLoad> {
            let devices = (0_u128..).zip(&self.devices);
            let connected = devices.filter(|(_, device)| device.node_index == node_index);
            Vec::from_iter(connected.map(|(number, device)| ConnectionLoad {
                client_key: ClientKey(number.to_le_bytes()),
                packet_rate: device.packet_rate,
                age: self.now - device.connect_time,
            }))
        }

        fn measure_load(&self, node_index: usize) -> DeviceLoad {
            let connections = self.list_connections(node_index);
            let packet_rate = connections.iter().map(|connection| connection.packet_rate).sum();
            DeviceLoad { packet_rate, utilization: packet_rate * self.utilization_per_packet }
        }

        /// Returns the number of shed connections.
        fn run_rounds(&mut self, round_count: usize) -> usize {
            let (node_count, mut shed_count) = (self.policies.len(), 0);
            for _ in 0..round_count {
                self.now += ROUND_INTERVAL;
                let loads = Vec::from_iter((0..node_count).map(|index| self.measure_load(index)));
                for index in 0..node_count {
                    let connections = self.list_connections(index);
                    let policy = &mut self.policies[index];
                    let peer_loads = match policy.record_load(self.now, loads[index]) {
                        true => [&loads[..index], &loads[index + 1..]].concat(),
                        false => Vec::new(),
                    };
                    let mut keys = policy.start_round(self.now, &peer_loads, &connections);
                    keys.sort_by_key(|key| key.0);
                    keys.retain(|&key| policy.try_shed_client(self.now, key));
                    shed_count += keys.len();
                    for key in keys {
                        let device = &mut self.devices[u128::from_le_bytes(key.0) as usize];
                        (device.connect_time, device.shed_count) =
                            (self.now, device.shed_count + 1);
                        if self.reachable_node_count > 0 {
                            device.node_index =
                                self.random.random_range(0..self.reachable_node_count);
                        }
                    }
                }
            }
            shed_count
        }
    }

    #[test]
    fn uneven_site_converges_gradually_and_then_sheds_nothing() {
        let mut site = Site::new(&[80, 60, 48, 48, 40, 10, 8, 4, 2, 0]);
        assert_eq!(site.run_rounds(5), 0, "no connection has the minimum age");
        assert!((15..=20).contains(&site.run_rounds(1)), "five nodes shed one of 20 each");
        let shed_count = site.run_rounds(60);
        assert!(shed_count < site.devices.len(), "{shed_count} connections were shed");
        let max_count = (0..10).map(|index| site.list_connections(index).len()).max();
        assert!(max_count <= Some(36), "{max_count:?} devices on one node, with a mean of 30");
        assert_eq!(site.run_rounds(ROUNDS_PER_HOUR), 0);
    }

    #[test]
    fn devices_with_fixed_addresses_are_shed_rarely_and_at_most_once() {
        let mut site = Site::new(&[60, 20, 20]);
        site.reachable_node_count = 0;
        assert_eq!(site.run_rounds(ROUNDS_PER_HOUR), 6);
        site.run_rounds(3 * 24 * ROUNDS_PER_HOUR);
        assert_eq!(site.devices.iter().map(|device| device.shed_count).max(), Some(1));
    }

    #[test]
    fn devices_that_reach_only_some_nodes_do_not_circulate() {
        let mut site = Site::new(&[90, 60, 50, 40, 0, 0, 0, 0]);
        site.reachable_node_count = 4;
        assert!((20..60).contains(&site.run_rounds(60)));
        assert_eq!(site.run_rounds(ROUNDS_PER_HOUR), 0);
    }

    #[test]
    fn node_sheds_only_after_it_has_been_short_of_cpu() {
        let mut site = Site::new(&[60, 0, 0]);
        site.utilization_per_packet = 0.0001;
        assert_eq!(site.run_rounds(20), 0);
        site.utilization_per_packet = 0.001;
        assert_eq!(site.run_rounds(1), 0);
        site.utilization_per_packet = 0.0001;
        assert_eq!(site.run_rounds(2), 3 + 3);
    }

    #[test]
    fn evenly_overloaded_site_sheds_nothing() {
        assert_eq!(Site::new(&[70, 64, 60, 60]).run_rounds(20), 0);
    }

    #[test]
    fn gateway_that_would_overload_any_node_stays_and_so_do_idle_devices() {
        let mut site = Site::new(&[30, 10, 10]);
        site.devices[0].packet_rate = 1000.0;
        site.devices[1..20].iter_mut().for_each(|device| device.packet_rate = 0.1);
        assert_eq!(site.run_rounds(11), 10);
        assert!(site.devices[..20].iter().all(|device| device.shed_count == 0));
    }

    #[test]
    fn burst_of_one_round_sheds_nothing() {
        let mut site = Site::new(&[30, 30, 30]);
        for rate in [26.0, 13.0, 13.0].repeat(20) {
            site.devices[..30].iter_mut().for_each(|device| device.packet_rate = rate);
            assert_eq!(site.run_rounds(1), 0);
        }
    }
}
