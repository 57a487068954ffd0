//! One connection: the state machine under test, with its feeds, its requests and its view of the record.
//! Each of those advances at random, and a replaced connection keeps running without its client.

use std::collections::{BTreeMap, VecDeque};
use std::num::NonZeroU16;
use std::ops::Range;
use std::time::Duration;

use bytes::Bytes;
use cellswarm_delivery::{
    CloseCause, Delivery, DropCause, Environment, FilterMatch, FilterStart,
    MAX_STORED_FILTER_COUNT, Match, Message, Qos, QueueKey, RecordChange, RecordStatus, Settings,
    StartSource, StartTime, Uncertainty,
};
use cellswarm_types::{
    CellName, CellSelector, ClockReading, ConsumerOwner, ConsumerReply, ConsumerRequest, Event,
    EventBatch, EventPosition, Timestamp,
};
use rand::RngExt;

use crate::client::{Acknowledgement, Packet};
use crate::site::{FilterKey, RecordWrite, Site, Zone};

#[derive(Clone, Copy, Debug)]
pub struct Options {
    pub qos: Qos,
    pub is_shared: bool,
    pub receive_maximum: usize,
    pub reclaim_threshold: usize,
    /// The probability with which each pending step happens in a tick.
    pub speed: f64,
}

#[derive(Clone, Copy)]
struct Filter {
    hash: u64,
    start: StartTime,
    start_number: u32,
    replay_number: u32,
    is_unconfirmed: bool,
    is_copied: bool,
}

struct Feed {
    number: u32,
    cell_index: Option<usize>,
    start: EventPosition,
    /// By cell: the index of its next event, after the first read.
    next_indexes: BTreeMap<usize, usize>,
}

pub enum Exchange {
    Request(QueueKey, usize, ConsumerRequest),
    Reply(QueueKey, Box<ConsumerReply>),
    Read(usize, EventPosition),
    Batch(Box<EventBatch>),
    SpareRequest(u16),
    SpareReply(Range<u16>),
}

pub struct State {
    options: Options,
    epoch: u64,
    start_time: Timestamp,
    filters: BTreeMap<FilterKey, Filter>,
    feeds: Vec<Feed>,
    feed_count: u32,
    updates: VecDeque<(u32, EventBatch)>,
    pub exchanges: Vec<Exchange>,
    pub is_loaded: bool,
    copy_end: Option<StartTime>,
    has_copy: bool,
    removed_filters: Vec<FilterStart>,
    /// With the time at which each was made.
    writes: VecDeque<(Timestamp, RecordWrite)>,
    committed_revision: u64,
    pub downlink: VecDeque<Packet>,
    pub uplink: VecDeque<Acknowledgement>,
    wake_time: Timestamp,
}

pub struct Connection {
    delivery: Delivery,
    pub state: State,
}

struct View<'a> {
    site: &'a mut Site,
    state: &'a mut State,
}

impl State {
    fn store_removal(&mut self, site: &mut Site, key: FilterKey) -> FilterStart {
        let removal =
            FilterStart::new_removal(key.compute_hash(), StartTime::new(&site.read_clock()));
        for removals in [&mut site.record.removed_filters, &mut self.removed_filters] {
            removals.retain(|other| other.hash != removal.hash);
            removals.insert(0, removal);
            removals.truncate(MAX_STORED_FILTER_COUNT);
        }
        removal
    }

    fn push_write(&mut self, now: Timestamp, write: RecordWrite) -> u64 {
        self.writes.push_back((now, write));
        self.committed_revision + self.writes.len() as u64
    }
}

impl Connection {
    pub fn new(site: &mut Site, options: Options, epoch: u64) -> Self {
        let exchange_capacity = options.receive_maximum.saturating_sub(1).max(1);
        let delivery = Delivery::new(Settings {
            consumer_key: (!options.is_shared).then_some([1; 16]),
            owner: ConsumerOwner { epoch, id: site.random.random() },
            start: StartTime::new(&site.read_clock()),
            session_expiry: Duration::MAX,
            receive_maximum: options.receive_maximum,
            exchange_capacity,
            abandoned_limit: exchange_capacity,
            reclaim_threshold: options.reclaim_threshold,
            has_zone: site.zone.is_some(),
        });
        let state = State {
            options,
            epoch,
            start_time: site.now,
            filters: BTreeMap::new(),
            feeds: Vec::new(),
            feed_count: 0,
            updates: VecDeque::new(),
            exchanges: Vec::new(),
            is_loaded: options.is_shared,
            copy_end: None,
            has_copy: false,
            removed_filters: Vec::new(),
            writes: VecDeque::new(),
            committed_revision: 0,
            downlink: VecDeque::new(),
            uplink: VecDeque::new(),
            wake_time: site.now,
        };
        let mut connection = Self { delivery, state };
        let is_available = site.record.outage_end <= site.now;
        if !options.is_shared && (is_available || site.random.random_bool(0.5)) {
            connection.load_record(site, is_available);
        }
        connection
    }

    /// Unless `is_claimed`, the record serves only as a copy.
    fn load_record(&mut self, site: &mut Site, is_claimed: bool) {
        trace!(site, "{}: loads the record, claimed: {is_claimed}", self.state.epoch);
        for (&key, &start) in &site.record.filters {
            if !self.state.filters.contains_key(&key) {
                self.add_filter(site, key, start, !is_claimed);
            }
            self.state.filters.entry(key).and_modify(|filter| filter.start = start);
        }
        self.state.removed_filters = site.record.removed_filters.clone();
        for (&(is_abandoned, page_index), &page) in &site.record.pages {
            self.delivery.packet_ids.load_entry(match is_abandoned {
                true => RecordChange::AbandonedIds { page_index, page },
                false => RecordChange::ResentIds { page_index, page },
            });
        }
        if is_claimed {
            (self.state.is_loaded, site.record.owner_epoch) = (true, self.state.epoch);
            self.state
                .filters
                .retain(|key, filter| !filter.is_copied || site.record.filters.contains_key(key));
            self.state.filters.values_mut().for_each(|filter| filter.is_unconfirmed = false);
            for (&index, cell) in &site.record.blocks {
                self.delivery
                    .packet_ids
                    .load_entry(RecordChange::Block { index, cell: Some(cell) });
            }
        } else {
            self.state.has_copy = true;
            self.state.copy_end =
                site.record.filters.values().copied().max_by_key(|start| start.swarm_time);
        }
        self.handle_selection_change(site);
    }

    fn add_filter(&mut self, site: &Site, key: FilterKey, start: StartTime, is_copied: bool) {
        let number = self.state.feed_count + 1;
        let is_unconfirmed = !self.state.is_loaded && !is_copied;
        let new = Filter {
            hash: key.compute_hash(),
            start,
            start_number: number,
            replay_number: number,
            is_unconfirmed,
            is_copied,
        };
        let filter = self.state.filters.entry(key).or_insert(new);
        (filter.replay_number, filter.is_copied) = (number, is_copied);
        let start = match key.cell_index {
            Some(index) => self.delivery.get_position(site.cells[index].name.id()),
            None => EventPosition::Since(site.read_clock().swarm_time),
        };
        self.state.feed_count = number;
        self.state.feeds.retain(|feed| feed.cell_index != key.cell_index);
        self.state.feeds.push(Feed {
            number,
            cell_index: key.cell_index,
            start,
            next_indexes: BTreeMap::new(),
        });
    }

    pub fn subscribe_filter(&mut self, site: &mut Site, key: FilterKey) {
        let clock = site.read_clock().add_duration(Duration::from_millis(1));
        trace!(site, "{}: SUBSCRIBE {key:?}", self.state.epoch);
        let State { options, is_loaded, epoch, filters, .. } = &self.state;
        let is_new_pattern = key.cell_index.is_none() && !filters.contains_key(&key);
        if is_new_pattern && *is_loaded && *epoch > 1 && !options.is_shared {
            self.state.store_removal(site, key);
        }
        self.add_filter(site, key, StartTime::new(&clock), false);
        let (start, options) = (self.state.filters[&key].start, self.state.options);
        if !options.is_shared {
            self.state.push_write(site.now, RecordWrite::Filter(key, Some(start)));
            if let Some(index) = key.cell_index {
                let filter = FilterStart::new(self.state.filters[&key].hash, start);
                self.delivery.register_filter(
                    (&site.cells[index].name, None),
                    filter,
                    options.qos == Qos::ExactlyOnce,
                );
            }
        }
        self.handle_selection_change(site);
    }

    pub fn unsubscribe_filter(&mut self, site: &Site, key: FilterKey) {
        trace!(site, "{}: UNSUBSCRIBE {key:?}", self.state.epoch);
        self.state.push_write(site.now, RecordWrite::Filter(key, None));
    }

    /// True while an UNSUBACK waits for the record or for a cell.
    pub fn is_unsubscribing(&self) -> bool {
        !self.state.writes.is_empty() || self.delivery.is_unregistering()
    }

    pub fn handle_selection_change(&mut self, site: &mut Site) {
        self.delivery.handle_selection_change(&mut View { site, state: &mut self.state });
        self.state.wake_time = site.now;
    }

    pub fn store_final_progress(&mut self, site: &mut Site) {
        self.delivery.store_final_progress(&mut View { site, state: &mut self.state });
    }

    fn advance_record(&mut self, site: &mut Site) -> Result<bool, CloseCause> {
        let has_work = !self.state.is_loaded || !self.state.writes.is_empty();
        if !has_work || site.now < site.record.outage_end || self.state.options.is_shared {
            return Ok(false);
        } else if site.record.owner_epoch > self.state.epoch {
            return Err(CloseCause::Conflict);
        } else if !self.state.is_loaded {
            self.load_record(site, true);
            return Ok(true);
        }
        while let Some((_, write)) = self.state.writes.pop_front() {
            site.record.apply_write(&write);
            self.state.committed_revision += 1;
            let is_restored = |key| {
                self.state.writes.iter().any(
                    |(_, later)| matches!(later, RecordWrite::Filter(other, _) if *other == key),
                )
            };
            if let RecordWrite::Filter(key, None) = write
                && !is_restored(key)
            {
                self.state.filters.remove(&key);
                let sources = [match key.cell_index {
                    Some(index) => CellSelector::Cell(site.cells[index].name.clone()),
                    None => CellSelector::Pattern("pump/*".parse().unwrap()),
                }];
                let removal = self.state.store_removal(site, key);
                self.delivery.unregister_filter(&sources, removal);
                self.handle_selection_change(site);
            }
        }
        Ok(true)
    }

    fn advance_feeds(&mut self, site: &mut Site) {
        let (clock, state) = (site.read_clock(), &mut self.state);
        for feed in &mut state.feeds {
            for (index, cell) in site.cells.iter().enumerate() {
                let next_index = feed.next_indexes.get(&index).copied();
                if feed.cell_index.is_some_and(|other| other != index)
                    || site.now < cell.outage_end
                    || next_index == Some(cell.log.len())
                    || !site.random.random_bool(state.options.speed)
                {
                    continue;
                }
                let is_push_lost = site.random.random_bool((1.0 - state.options.speed) / 10.0);
                let (batch, next_index) = match next_index {
                    Some(next_index) if !is_push_lost => {
                        (cell.create_push(next_index), next_index + 1)
                    }
                    Some(next_index) => {
                        let last_token = cell.log[..next_index].last().map(|event| event.token);
                        (
                            cell.read_events(
                                &clock,
                                EventPosition::After(last_token.unwrap_or_default()),
                            ),
                            cell.log.len(),
                        )
                    }
                    None => (cell.read_events(&clock, feed.start), cell.log.len()),
                };
                feed.next_indexes.insert(index, next_index);
                state.updates.push_back((feed.number, batch));
            }
        }
    }

    /// Runs some of the pending steps. `delayed` gets the copies of requests that arrive again later.
    pub fn run_tick(
        &mut self,
        site: &mut Site,
        delayed: &mut Vec<(usize, ConsumerRequest)>,
    ) -> Result<(), CloseCause> {
        let speed = self.state.options.speed;
        let mut has_input = site.random.random_bool(speed) && self.advance_record(site)?;
        self.advance_feeds(site);
        for exchange in std::mem::take(&mut self.state.exchanges) {
            let is_available = |site: &Site, index: usize| site.cells[index].outage_end <= site.now;
            let next = match exchange {
                _ if !site.random.random_bool(speed) => exchange,
                Exchange::Request(key, index, request) if is_available(site, index) => {
                    let clock = site.read_clock();
                    let reply = site.cells[index].access_consumer(&clock, &request);
                    trace!(site, "{}: cell {index} answers {:?}", self.state.epoch, request.change);
                    delayed.extend(
                        site.random.random_bool((1.0 - speed) / 4.0).then_some((index, request)),
                    );
                    Exchange::Reply(key, reply.into())
                }
                Exchange::Read(index, start) if is_available(site, index) => {
                    Exchange::Batch(site.cells[index].read_events(&site.read_clock(), start).into())
                }
                Exchange::Reply(key, reply) => {
                    self.delivery.handle_reply(
                        &mut View { site, state: &mut self.state },
                        key,
                        *reply,
                    )?;
                    has_input = true;
                    continue;
                }
                Exchange::Batch(batch) => {
                    self.delivery.handle_read(&mut View { site, state: &mut self.state }, *batch);
                    has_input = true;
                    continue;
                }
                Exchange::SpareRequest(count) => {
                    match site.zone.as_mut().filter(|zone| zone.outage_end <= site.now) {
                        Some(Zone { spare_blocks: Range { start, end }, .. }) => {
                            let numbers = *start..(*start + count).min(*end);
                            *start = numbers.end;
                            Exchange::SpareReply(numbers)
                        }
                        None => exchange,
                    }
                }
                Exchange::SpareReply(numbers) => {
                    self.delivery.handle_spare_blocks(numbers);
                    has_input = true;
                    continue;
                }
                _ => exchange,
            };
            self.state.exchanges.push(next);
        }
        let view = &mut View { site, state: &mut self.state };
        while view.site.random.random_bool(speed)
            && let Some(acknowledgement) = view.state.uplink.pop_front()
        {
            has_input = true;
            match acknowledgement {
                Acknowledgement::Receipt(packet_id) => {
                    assert!(self.delivery.handle_receipt(view, packet_id))
                }
                Acknowledgement::Completion(packet_id) => {
                    self.delivery.handle_completion(view, packet_id)
                }
            }
        }
        while self.delivery.has_capacity()
            && view.site.random.random_bool(speed)
            && let Some((feed_number, batch)) = view.state.updates.pop_front()
        {
            has_input = true;
            trace!(
                view.site,
                "{}: feed {feed_number} brings {} {}..{}",
                view.state.epoch,
                batch.cell,
                batch.base_version,
                batch.cursor.version
            );
            self.delivery.handle_batch(view, feed_number, batch);
        }
        let stall_time = view.state.writes.front().map(|(time, _)| *time + Duration::from_secs(1));
        // Calling it only when due shows a missing request for a wake.
        if has_input || view.state.wake_time <= view.site.now || stall_time == Some(view.site.now) {
            view.state.wake_time = Timestamp(u64::MAX);
            self.delivery.advance(view)?;
        }
        Ok(())
    }
}

impl Environment for View<'_> {
    fn get_time(&self) -> Timestamp {
        self.site.now
    }

    fn read_clock(&self) -> ClockReading {
        self.site.read_clock()
    }

    fn request_wake(&mut self, time: Timestamp) {
        self.state.wake_time = self.state.wake_time.min(time);
    }

    fn match_event(&self, cell: &CellName, event: &Event) -> Vec<Match> {
        let (cell_index, State { options, filters, .. }) =
            (self.site.find_cell_index(cell), &*self.state);
        let routes = self.site.routes.iter().filter(|route| {
            route.name == event.name && (route.removal.is_none() || !event.is_retained)
        });
        let progress = self.site.record.legacy_progress.get(&(cell.id(), event.token));
        let mut matches = Vec::new();
        for route in routes {
            for (_, filter) in
                filters.iter().filter(|(key, _)| key.matches_event(cell_index, route.topic_name))
            {
                matches.push(Match {
                    topic: format!("{cell}/{}", route.topic_name),
                    filter: FilterMatch {
                        hash: filter.hash,
                        group: options.is_shared.then_some(1),
                        qos: options.qos,
                        retains_as_published: false,
                        start: Some(filter.start),
                        start_number: filter.start_number,
                        replay_number: filter.replay_number,
                        is_unconfirmed: filter.is_unconfirmed,
                        start_source: match filter.is_copied && !self.state.is_loaded {
                            true => StartSource::Copy,
                            false => StartSource::Connection,
                        },
                        may_be_removed: false,
                        has_single_cell: false,
                    },
                    route_index: 0,
                    route_addition: route.addition,
                    route_removal: route.removal,
                    progress: progress
                        .filter(|_| self.state.is_loaded || self.state.has_copy)
                        .copied()
                        .unwrap_or_default(),
                });
            }
        }
        matches
    }

    fn has_topic(&self, cell: &CellName, name: &str, topic: &str) -> bool {
        let mut routes = self.site.routes.iter().filter(|route| route.removal.is_none());
        routes.any(|route| route.name == name && topic == format!("{cell}/{}", route.topic_name))
    }

    fn may_miss_command(&self, cell: &CellName, record: &Event) -> bool {
        let earlier = self
            .site
            .record
            .legacy_progress
            .range((cell.id(), Default::default())..=(cell.id(), record.token));
        earlier
            .into_iter()
            .any(|(_, progress)| *progress != cellswarm_delivery::LegacyProgress::Finished)
    }

    fn list_removed_filters(&self) -> Vec<FilterStart> {
        self.state.removed_filters.clone()
    }

    fn get_uncertainty(&self) -> Option<Uncertainty> {
        (!self.state.is_loaded).then_some(Uncertainty {
            since: self.state.start_time,
            known_until: self.state.copy_end,
        })
    }

    fn convert_payload(&self, _: &Match, payload: &Bytes) -> Result<Bytes, DropCause> {
        Ok(payload.clone())
    }

    fn get_session_epoch(&self) -> u64 {
        0
    }

    fn get_min_unconfirmed_start(&self) -> cellswarm_types::SwarmTime {
        0
    }

    fn has_write_capacity(&self) -> bool {
        true
    }

    fn has_unread_acknowledgements(&self) -> bool {
        false
    }

    fn send_publish(
        &mut self,
        cell: &CellName,
        message: &Message,
        packet_id: Option<NonZeroU16>,
    ) -> Result<(), DropCause> {
        assert!(
            message.expiry_time.is_none_or(|time| self.site.now < time),
            "an expired event is sent"
        );
        trace!(
            self.site,
            "{}: PUBLISH {} {} {:?} {packet_id:?}",
            self.state.epoch,
            message.topic,
            message.event.token,
            message.qos
        );
        self.state.downlink.push_back(Packet::Publish(
            cell.id(),
            message.clone().into(),
            packet_id,
        ));
        Ok(())
    }

    fn send_release(&mut self, packet_id: NonZeroU16) {
        trace!(self.site, "{}: PUBREL {packet_id}", self.state.epoch);
        self.state.downlink.push_back(Packet::Release(packet_id));
    }

    fn report_drop(
        &mut self,
        cell: &CellName,
        topic: &str,
        event: Option<&Event>,
        cause: DropCause,
    ) {
        trace!(
            self.site,
            "{}: report {topic} {:?}: {}",
            self.state.epoch,
            event.map(|event| event.token.version),
            cause.message
        );
        match event {
            Some(event) => _ = self.site.reported_events.insert((cell.id(), event.token)),
            None => _ = self.site.reported_topics.insert((cell.id(), topic.into()), self.site.now),
        }
    }

    fn get_process_id(&self) -> u64 {
        0
    }

    fn is_process_alive(&self, _: u64) -> bool {
        true
    }

    fn submit_request(&mut self, key: QueueKey, cell: &CellName, request: ConsumerRequest) {
        self.state.exchanges.push(Exchange::Request(key, self.site.find_cell_index(cell), request));
    }

    fn read_events(&mut self, cell: &CellName, start: EventPosition) {
        self.state.exchanges.push(Exchange::Read(self.site.find_cell_index(cell), start));
    }

    fn get_record_status(&self) -> RecordStatus {
        match self.state.writes.front() {
            _ if !self.state.is_loaded => RecordStatus::Unloaded,
            Some((time, _)) if *time + Duration::from_secs(1) <= self.site.now => {
                RecordStatus::Stalled
            }
            _ => RecordStatus::Available,
        }
    }

    fn change_record(&mut self, change: RecordChange) -> u64 {
        let write = match change {
            RecordChange::Block { index, cell } => RecordWrite::Block(index, cell.cloned()),
            RecordChange::AbandonedIds { page_index, page } => {
                RecordWrite::Page(true, page_index, page)
            }
            RecordChange::ResentIds { page_index, page } => {
                RecordWrite::Page(false, page_index, page)
            }
        };
        self.state.push_write(self.site.now, write)
    }

    fn is_record_committed(&self, revision: u64) -> bool {
        revision <= self.state.committed_revision
    }

    fn request_spare_blocks(&mut self, count: u16) {
        self.state.exchanges.push(Exchange::SpareRequest(count));
    }
}
