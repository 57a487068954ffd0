//! Draws the events and faults of one run, and checks its outcome.

use std::collections::BTreeMap;
use std::num::NonZeroU16;
use std::time::Duration;

use cellswarm_delivery::{LegacyProgress, Message, Qos, StartTime, hash_topic};
use cellswarm_types::{CommandDelivery, ConsumerRequest, DeliveryStage, FencingToken, Timestamp};
use rand::rngs::Xoshiro256PlusPlus;
use rand::seq::IndexedRandom;
use rand::{RngExt, SeedableRng};

use crate::cell::Cell;
use crate::client::Client;
use crate::connection::{Connection, Exchange, Options};
use crate::site::{FilterKey, Record, Route, Site};

const TICK: Duration = Duration::from_millis(10);
const COMMAND_NAMES: [&str; 2] = ["dose", "feed"];
/// A value named `dose` cancels the commands of that name.
const VALUE_NAMES: [&str; 3] = ["stop", "pump", "dose"];
/// Its route and filter never change.
pub const STOP_FILTER: FilterKey = FilterKey { cell_index: Some(0), name: Some("stop") };

/// A client, its connection, and the filters to which it subscribes again.
pub struct Device {
    pub client: Client,
    pub connection: Option<Connection>,
    /// With the commands that each filter must get: those emitted while the record had it.
    pub filters: BTreeMap<FilterKey, Vec<(usize, usize)>>,
    /// The client reads nothing until then.
    pause_end: Timestamp,
}

pub struct World {
    pub site: Site,
    pub options: Options,
    pub devices: Vec<Device>,
    replaced_connections: Vec<Connection>,
    delayed_requests: Vec<(usize, ConsumerRequest)>,
    last_epoch: u64,
}

impl World {
    pub fn new(seed: u64, options: Options, cell_count: usize, capacity: usize) -> Self {
        let mut random = Xoshiro256PlusPlus::seed_from_u64(seed);
        let mut create_device = || Device {
            client: Client {
                executes_at_release: random.random(),
                expects_once: options.qos == Qos::ExactlyOnce || options.is_shared,
                ..Client::default()
            },
            connection: None,
            filters: BTreeMap::new(),
            pause_end: Timestamp::default(),
        };
        let devices = Vec::from_iter((0..=usize::from(options.is_shared)).map(|_| create_device()));
        let routes = ["dose", "feed", "stop", "pump"].map(|name| Route {
            name,
            topic_name: name,
            addition: None,
            removal: None,
        });
        let site = Site {
            now: Timestamp(1_000_000),
            random,
            cells: (0..cell_count).map(|index| Cell::new(index, capacity)).collect(),
            routes: routes.into(),
            record: Record::default(),
            zone: None,
            reported_events: Default::default(),
            reported_topics: Default::default(),
        };
        Self {
            site,
            options,
            devices,
            replaced_connections: Vec::new(),
            delayed_requests: Vec::new(),
            last_epoch: 0,
        }
    }

    /// Leaves each cell as an earlier release would: with a finished command, an open one, and an unsent one.
    pub fn create_legacy_session(&mut self) {
        let key = FilterKey { cell_index: None, name: None };
        self.site.record.filters.insert(key, StartTime::new(&self.site.read_clock()));
        self.devices[0].filters.insert(key, Vec::new());
        self.site.now = self.site.now + TICK;
        for cell_index in 0..self.site.cells.len() {
            let [finished, open, _] =
                [(); 3].map(|()| self.emit_event(cell_index, "feed", false, None));
            let (cell, client) = (&mut self.site.cells[cell_index], &mut self.devices[0].client);
            let (id, topic) = (cell.name.id(), format!("{}/feed", cell.name));
            let create_message = |index: usize| Message {
                topic: topic.clone(),
                event: cell.log[index].clone(),
                qos: self.options.qos,
                expiry_time: None,
                has_retain_flag: false,
                retains_as_published: false,
                is_duplicate: false,
                follows_gap: false,
            };
            client.execute_message(id, &create_message(0));
            let packet_id = NonZeroU16::new(0x8000 + cell_index as u16).unwrap();
            client.receive_packet(crate::client::Packet::Publish(
                id,
                create_message(1).into(),
                Some(packet_id),
            ));
            let is_released = self.options.qos == Qos::ExactlyOnce && self.site.random.random();
            let stage =
                if is_released { DeliveryStage::Released } else { DeliveryStage::Published };
            *self.site.record.pages.entry((false, 256)).or_default() |= 1 << cell_index;
            let progress = [
                (finished, LegacyProgress::Finished),
                (open, LegacyProgress::Open(stage, packet_id)),
            ];
            self.site
                .record
                .legacy_progress
                .extend(progress.map(|(token, progress)| ((id, token), progress)));
            // Disk format 4 has left no trace in the cell.
            if self.site.random.random() {
                cell.legacy_log.watermark = FencingToken::at_end_of(open.version + 1);
            } else {
                let create_delivery = |(token, stage)| CommandDelivery {
                    topic_hash: hash_topic(&topic),
                    token,
                    packet_id,
                    stage,
                };
                cell.legacy_log.deliveries = [(finished, DeliveryStage::Completed), (open, stage)]
                    .map(create_delivery)
                    .into();
            }
        }
        self.site.now = self.site.now + TICK;
    }

    pub fn emit_event(
        &mut self,
        cell_index: usize,
        name: &str,
        is_retained: bool,
        lifetime_ms: Option<u64>,
    ) -> FencingToken {
        let (clock, site) = (self.site.read_clock(), &mut self.site);
        let event_index = site.cells[cell_index].log.len();
        for (key, commands) in &mut self.devices[0].filters {
            let has_started = site
                .record
                .filters
                .get(key)
                .is_some_and(|start| start.swarm_time < clock.swarm_time);
            if !is_retained
                && has_started
                && key.matches_event(cell_index, name)
                && site.is_routed(name)
            {
                commands.push((cell_index, event_index));
            }
        }
        let token = site.cells[cell_index].emit_event(&clock, name, is_retained, lifetime_ms);
        trace!(site, "emit pump/{cell_index}/{name} {token}, retained: {is_retained}");
        token
    }

    pub fn connect_device(&mut self, index: usize, subscribes_again: bool) {
        self.last_epoch += 1;
        trace!(self.site, "{}: CONNECT of device {index}", self.last_epoch);
        let mut connection = Connection::new(&mut self.site, self.options, self.last_epoch);
        let device = &mut self.devices[index];
        for &key in device.filters.keys() {
            if subscribes_again
                || !connection.state.is_loaded
                || !self.site.record.filters.contains_key(&key)
            {
                connection.subscribe_filter(&mut self.site, key);
            }
        }
        device.client.fallback_times.clear();
        self.replaced_connections.extend(device.connection.replace(connection));
    }

    pub fn subscribe_filter(&mut self, key: FilterKey) {
        for device in &mut self.devices {
            device.filters.entry(key).or_default();
            device
                .connection
                .iter_mut()
                .for_each(|connection| connection.subscribe_filter(&mut self.site, key));
        }
    }

    /// Ends a connection. Unless its node has failed, its last requests still arrive.
    pub fn close_connection(&mut self, mut connection: Connection) {
        if self.site.random.random() {
            connection.store_final_progress(&mut self.site);
        }
        for exchange in connection.state.exchanges {
            if let Exchange::Request(_, index, request) = exchange {
                self.delayed_requests.push((index, request));
            }
        }
    }

    pub fn run_tick(&mut self) {
        self.site.now = self.site.now + TICK;
        let (now, clock, speed) = (self.site.now, self.site.read_clock(), self.options.speed);
        for (index, request) in std::mem::take(&mut self.delayed_requests) {
            if self.site.cells[index].outage_end <= now && self.site.random.random_bool(0.02) {
                self.site.cells[index].access_consumer(&clock, &request);
            } else {
                self.delayed_requests.push((index, request));
            }
        }
        for mut connection in std::mem::take(&mut self.replaced_connections) {
            if connection.run_tick(&mut self.site, &mut self.delayed_requests).is_ok()
                && !self.site.random.random_bool(0.01)
            {
                self.replaced_connections.push(connection);
            } else {
                self.close_connection(connection);
            }
        }
        for index in 0..self.devices.len() {
            let device = &mut self.devices[index];
            let Some(mut connection) = device.connection.take() else { continue };
            if connection.run_tick(&mut self.site, &mut self.delayed_requests).is_err() {
                self.close_connection(connection);
                self.connect_device(index, false);
                continue;
            }
            while device.pause_end <= now
                && self.site.random.random_bool(speed)
                && let Some(packet) = connection.state.downlink.pop_front()
            {
                connection.state.uplink.extend(device.client.receive_packet(packet));
            }
            let is_late = device.client.fallback_times.values().any(|&time| time + TICK < now);
            assert!(
                !is_late || !connection.state.downlink.is_empty(),
                "invariant 4: a fallback is late"
            );
            device.connection = Some(connection);
        }
    }

    pub fn run_for(&mut self, seconds: u64) {
        (0..seconds * 100).for_each(|_| self.run_tick());
    }

    fn draw_filter(&mut self) -> FilterKey {
        let random = &mut self.site.random;
        let cell_index =
            random.random_bool(0.6).then(|| random.random_range(0..self.site.cells.len()));
        FilterKey {
            cell_index,
            name: *[None, Some("dose"), Some("feed"), Some("pump")].choose(random).unwrap(),
        }
    }

    fn draw_end_time(&mut self) -> Timestamp {
        self.site.now
            + Duration::from_millis(
                *[100, 1500, 4000, 13_000].choose(&mut self.site.random).unwrap(),
            )
    }

    pub fn emit_random_event(&mut self) {
        let random = &mut self.site.random;
        let (cell_index, is_retained) =
            (random.random_range(0..self.site.cells.len()), random.random_bool(0.3));
        let name = *if is_retained { &VALUE_NAMES[..] } else { &COMMAND_NAMES[..] }
            .choose(random)
            .unwrap();
        let lifetime_ms = (name == "pump" || (!is_retained && random.random_bool(0.1)))
            .then(|| random.random_range(50..3000));
        if self.site.cells[cell_index].outage_end <= self.site.now {
            self.emit_event(cell_index, name, is_retained, lifetime_ms);
        }
    }

    /// Injects one of the faults whose bit is set in `kinds`, or none.
    pub fn inject_fault(&mut self, kinds: u16) {
        let kind = self.site.random.random_range(0..10);
        let cell_index = self.site.random.random_range(0..self.site.cells.len());
        let device_index = self.site.random.random_range(0..self.devices.len());
        match kind {
            _ if kinds & 1 << kind == 0 => {}
            0 | 1 => self.connect_device(device_index, kind == 0),
            2 => self.devices[device_index]
                .connection
                .take()
                .into_iter()
                .for_each(|old| self.close_connection(old)),
            3 => self.devices[device_index].pause_end = self.draw_end_time(),
            4 => self.site.cells[cell_index].outage_end = self.draw_end_time(),
            5 => {
                self.site.record.outage_end = self.draw_end_time();
                // In some of those outages, the zone's cell fails as well.
                if let Some(zone) = self.site.zone.as_mut().filter(|_| cell_index == 1) {
                    zone.outage_end = self.site.record.outage_end;
                }
            }
            6 => self.site.cells[cell_index].delete_events(),
            7 => {
                let key = self.draw_filter();
                self.subscribe_filter(key);
            }
            8 if !self.options.is_shared => {
                let (key, device) = (self.draw_filter(), &mut self.devices[0]);
                if let Some(connection) = &mut device.connection
                    && device.filters.remove(&key).is_some()
                {
                    connection.unsubscribe_filter(&self.site, key);
                }
            }
            _ => self.toggle_route(),
        }
    }

    fn toggle_route(&mut self) {
        let name = *COMMAND_NAMES.choose(&mut self.site.random).unwrap();
        // This tick's events precede the change.
        let time =
            Some(StartTime::new(&self.site.read_clock().add_duration(Duration::from_millis(5))));
        trace!(self.site, "toggle the route of {name}, routed: {}", self.site.is_routed(name));
        match self
            .site
            .routes
            .iter_mut()
            .find(|route| route.topic_name == name && route.removal.is_none())
        {
            Some(route) => route.removal = time,
            None => self.site.routes.push(Route {
                name,
                topic_name: name,
                addition: time,
                removal: None,
            }),
        }
        let current = self.devices.iter_mut().filter_map(|device| device.connection.as_mut());
        for connection in current.chain(&mut self.replaced_connections) {
            connection.handle_selection_change(&mut self.site);
        }
    }

    /// Gives each `dose` the second topic `alias`.
    pub fn add_second_topic(&mut self) {
        let route = Route { name: "dose", topic_name: "alias", addition: None, removal: None };
        self.site.routes.push(route);
    }

    pub fn end_faults(&mut self) {
        self.site.cells.iter_mut().for_each(|cell| cell.outage_end = self.site.now);
        self.site.record.outage_end = self.site.now;
        self.site.zone.iter_mut().for_each(|zone| zone.outage_end = self.site.now);
        for index in 0..self.devices.len() {
            self.devices[index].pause_end = self.site.now;
            if self.devices[index].connection.is_none() {
                self.connect_device(index, false);
            }
        }
    }

    /// Checks that a value arrives while the record, the zone and all other cells have no majority.
    pub fn check_isolated_value(&mut self) {
        let outage_end = Timestamp(u64::MAX);
        self.site.record.outage_end = outage_end;
        self.site.zone.iter_mut().for_each(|zone| zone.outage_end = outage_end);
        self.site.cells[1..].iter_mut().for_each(|cell| cell.outage_end = outage_end);
        self.site.cells[0].outage_end = self.site.now;
        self.devices[0].pause_end = self.site.now;
        if self.devices[0].connection.is_none() {
            self.connect_device(0, true);
        }
        self.run_tick();
        self.emit_event(0, "dose", false, None);
        let key = (self.site.cells[0].name.id(), self.emit_event(0, "stop", true, None));
        let has_arrived = (0..4000).any(|_| {
            self.run_tick();
            self.devices[0].client.executed.contains(&key)
        });
        assert!(has_arrived, "invariant 4: a value waits for another majority");
    }

    /// Checks that each command that a filter must get has been executed or reported, by one client.
    pub fn check_commands(&self) {
        let Site { cells, reported_events, reported_topics, .. } = &self.site;
        for &(cell_index, event_index) in self.devices[0].filters.values().flatten() {
            let (cell, command) = (&cells[cell_index], &cells[cell_index].log[event_index]);
            let key = (cell.name.id(), command.token);
            let has_report = |name: &str| {
                let time =
                    reported_topics.get(&(key.0, format!("cells/{}/events/{name}", cell.name)));
                time.is_some_and(|time| time.0 >= command.swarm_time * 1000)
            };
            assert!(
                self.devices[0].client.executed.contains(&key)
                    || reported_events.contains(&key)
                    || has_report(&command.name)
                    || (event_index < cell.first_stored_index && has_report("#")),
                "invariant 3: command {} of {} is lost without a report",
                command.token,
                cell.name
            );
        }
        if let [first, second] = &self.devices[..] {
            for cell in cells {
                let mut keys = cell
                    .log
                    .iter()
                    .filter(|event| !event.is_retained)
                    .map(|event| (cell.name.id(), event.token));
                let is_repeated = keys.any(|key| {
                    first.client.executed.contains(&key) && second.client.executed.contains(&key)
                });
                assert!(
                    !is_repeated,
                    "invariant 2: two members of a group have executed a command of {}",
                    cell.name
                );
            }
        }
    }
}
