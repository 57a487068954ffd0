//! One node's share of the swarm's two clocks. See journal/swarm-clock.md.
//!
//! `timelines` bounds elapsed time, and `calendar` ties it to UTC. `wall_clock` judges the local wall
//! clock, and `votes` combines those of all members. `exchange` spreads all of this between nodes.

mod calendar;
mod exchange;
mod settings_check;
mod swarm_time;
mod timelines;
mod votes;
mod wall_clock;

use std::cell::Cell;
use std::sync::Arc;
use std::time::Duration;

use cellswarm_types::mutation::is_mutation_active;
use cellswarm_types::{
    CalendarTime, ClockReading, DEFAULT_TIME_ZONE, ReplicaId, SwarmTime, TimelineId,
    TimelineSnapshot, Timestamp, UnixTime,
};
use rand::rngs::StdRng;
use rand::{RngExt, SeedableRng};
use serde::{Deserialize, Serialize};

pub use calendar::CalendarSource;
pub(crate) use calendar::CalendarState;
use calendar::{Anchor, Calendar};
pub(crate) use exchange::ClockMessage;
use settings_check::SettingsCheck;
use swarm_time::SwarmClock;
use timelines::{Timeline, TimelineTable};
use votes::VoteTable;
pub(crate) use votes::Voters;
use wall_clock::WallClock;
pub use wall_clock::{SystemBoot, WallClockOrigin, WallClockSample};

/// Each round has one exchange with a random peer.
const ROUND_INTERVAL: Duration = Duration::from_secs(2);
/// A change is followed by this many rounds at the short interval.
const FAST_ROUND_COUNT: u32 = 6;
const FAST_ROUND_INTERVAL: Duration = Duration::from_millis(50);
/// After its first reply, a starting node waits at most this long to learn the length of its outage.
const MAX_STARTUP_DELAY: Duration = Duration::from_secs(1);

/// The operator's choices.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct TimeSettings {
    /// Rises with each change of the settings or of the time. It numbers the calendar's epochs.
    pub revision: u64,
    pub zone: Arc<str>,
    /// The names of the nodes whose wall clocks count. If there is none, those of all members do.
    pub sources: Vec<String>,
    /// The revision that last changed `sources`.
    pub sources_revision: u64,
}

impl Default for TimeSettings {
    fn default() -> Self {
        Self {
            revision: 0,
            zone: DEFAULT_TIME_ZONE.into(),
            sources: Vec::new(),
            sources_revision: 0,
        }
    }
}

#[derive(Clone, Copy, Debug)]
pub struct ClockStatus {
    /// `None` while calendar time is unverified.
    pub source: Option<CalendarSource>,
    pub is_wall_clock_trusted: bool,
    /// The latest epoch of the calendar that is on this node's disk.
    pub durable_epoch: u64,
}

#[derive(Debug, Default, Serialize, Deserialize)]
pub(crate) struct StoredClock {
    timelines: Vec<Timeline>,
    calendar: CalendarState,
    wall_clock: WallClock,
    settings: TimeSettings,
}

/// A change of this is spread and stored at once.
#[derive(Default, PartialEq)]
struct Summary {
    timeline_digest: u32,
    epoch: u64,
    anchor: Option<Anchor>,
}

#[derive(PartialEq)]
enum Durability {
    Unwritten,
    Writing,
    Durable,
}

pub(crate) struct NodeClock {
    pub swarm_time: SwarmClock,
    /// The swarm time and the calendar of the last write before this start, until the clock is ready.
    stored_times: Option<(SwarmTime, CalendarState)>,
    timelines: TimelineTable,
    snapshot: Arc<TimelineSnapshot>,
    calendar: Calendar,
    wall_clock: WallClock,
    votes: VoteTable,
    settings: TimeSettings,
    settings_check: SettingsCheck,
    rng: StdRng,
    nonce: u32,
    /// Set by each reading from which an instant may have been stored.
    is_timeline_used: Cell<bool>,
    first_reply_time: Option<Timestamp>,
    is_ready: bool,
    summary: Summary,
    fast_round_count: u32,
    next_round_time: Timestamp,
    needs_write: bool,
    /// The calendar in the latest write that has started.
    written_calendar: CalendarState,
    durable_epoch: u64,
    resumed_estimate: Durability,
}

fn draw_timeline_id(rng: &mut StdRng) -> TimelineId {
    TimelineId(rng.random_range(TimelineId::FIRST_RANDOM.0..=u32::MAX))
}

impl NodeClock {
    /// Disk formats 1 and 2 have no `stored` clock, and used `swarm_time` as calendar time.
    pub fn new(
        now: Timestamp,
        swarm_time: SwarmTime,
        stored: Option<StoredClock>,
        seed: u64,
    ) -> Self {
        let StoredClock { timelines, calendar, wall_clock, settings } =
            stored.unwrap_or_else(|| StoredClock {
                calendar: CalendarState::from_estimate(swarm_time),
                ..StoredClock::default()
            });
        let mut rng = StdRng::seed_from_u64(seed);
        let mut clock = Self {
            swarm_time: SwarmClock::new(now, swarm_time),
            stored_times: Some((swarm_time, calendar)),
            timelines: TimelineTable::new(now, draw_timeline_id(&mut rng), timelines),
            snapshot: ClockReading::from_timestamp(now).timelines,
            calendar: Calendar::new(now, calendar),
            wall_clock,
            votes: VoteTable::default(),
            settings,
            settings_check: SettingsCheck::default(),
            nonce: rng.random(),
            rng,
            is_timeline_used: Cell::new(false),
            first_reply_time: None,
            is_ready: false,
            summary: Summary::default(),
            fast_round_count: FAST_ROUND_COUNT,
            next_round_time: now,
            needs_write: false,
            written_calendar: CalendarState::default(),
            durable_epoch: 0,
            resumed_estimate: Durability::Durable,
        };
        clock.publish_state(now, false);
        clock.needs_write = false;
        clock
    }

    /// Call this once, before the first round or exchange.
    pub fn join_swarm(&mut self, now: Timestamp, creation_time: UnixTime) {
        self.advance_state(now);
        self.swarm_time.raise_time(now, creation_time);
        self.timelines
            .start_own_timeline(self.timelines.get_current().0, self.swarm_time.get_time(now));
        self.merge_calendar(now, CalendarState::from_estimate(creation_time));
    }

    pub fn read_clock(&self, now: Timestamp) -> ClockReading {
        let (unix_us, source) = self.calendar.read_time(now);
        let (unix_ms, zone) = (unix_us.max(0) as u64 / 1000, self.settings.zone.clone());
        let reading = ClockReading {
            calendar: CalendarTime { unix_ms, is_verified: source.is_some(), zone },
            calendar_epoch: self.calendar.get_epoch(),
            swarm_time: self.swarm_time.get_time(now),
            now,
            timelines: self.snapshot.clone(),
        };
        if is_mutation_active("measure_delays_in_swarm_time") {
            let ClockReading { now, timelines, .. } =
                ClockReading::from_timestamp(Timestamp(reading.swarm_time * 1000));
            return ClockReading { now, timelines, ..reading };
        }
        reading
    }

    /// Makes the swarm keep the current timeline, because an instant may refer to it.
    pub fn retain_timeline(&self) {
        self.is_timeline_used.set(true);
    }

    /// False while calendar time may be below a value that was read before a restart, or a second
    /// restart could undo its resumption.
    pub fn is_ready(&self) -> bool {
        self.is_ready && self.resumed_estimate == Durability::Durable
    }

    pub fn get_status(&self, now: Timestamp) -> ClockStatus {
        ClockStatus {
            source: self.calendar.read_time(now).1,
            is_wall_clock_trusted: self.wall_clock.is_trusted(),
            durable_epoch: self.durable_epoch,
        }
    }

    pub fn get_settings(&self) -> &TimeSettings {
        &self.settings
    }

    /// Ignores `settings` unless their revision is new.
    pub fn set_settings(&mut self, settings: TimeSettings) {
        if settings.revision > self.settings.revision {
            (self.settings, self.needs_write) = (settings, true);
        }
    }

    pub fn set_calendar_time(&mut self, now: Timestamp, epoch: u64, time: UnixTime) {
        self.retain_timeline();
        self.advance_state(now);
        self.calendar.set_time(now, &self.timelines, epoch, time);
        self.publish_state(now, false);
    }

    pub fn get_calendar_state(&self, now: Timestamp) -> CalendarState {
        self.calendar.get_state(now)
    }

    /// `state` may be of any age.
    pub fn merge_calendar(&mut self, now: Timestamp, state: CalendarState) {
        self.advance_state(now);
        let has_stepped = self.calendar.merge_state(now, &self.timelines, state);
        self.publish_state(now, has_stepped);
    }

    pub fn record_wall_clock(&mut self, time: Timestamp, sample: WallClockSample, node_name: &str) {
        let is_time_source = self.settings.sources.iter().any(|name| name == node_name);
        let (unix_us, source) = self.calendar.read_time(time);
        let was_trusted = self.wall_clock.is_trusted();
        self.wall_clock.record_sample(time, sample, is_time_source, source.map(|_| unix_us));
        self.needs_write |= self.is_ready && was_trusted != self.wall_clock.is_trusted();
    }

    pub fn get_next_round_time(&self) -> Timestamp {
        self.next_round_time
    }

    /// Announces the first use of a timeline. Call this after each batch.
    pub fn finish_batch(&mut self, now: Timestamp) {
        if self.is_timeline_used.get() && !self.timelines.is_current_used() {
            self.advance_state(now);
            self.publish_state(now, false);
        }
    }

    /// Counts the wall clocks' votes, and returns the voters that this node should poll.
    pub fn run_round(
        &mut self,
        now: Timestamp,
        local_replica: ReplicaId,
        mut voters: Voters,
    ) -> Vec<ReplicaId> {
        if self.is_ready {
            self.retain_timeline();
        }
        self.advance_state(now);
        let was_paused = now - self.next_round_time > ROUND_INTERVAL;
        self.settings_check.update_members(&voters, was_paused);
        // Without time sources, the votes of a majority bring the settings with them.
        let mut unchecked_peers = Vec::new();
        if !self.settings.sources.is_empty() && !self.settings_check.is_current() {
            unchecked_peers = std::mem::take(&mut voters.live_peers);
            unchecked_peers.retain(|&peer| !self.settings_check.has_reply(peer));
            voters = Voters::default();
        }
        self.fast_round_count = self.fast_round_count.saturating_sub(1);
        let is_starting = !self.is_ready && self.first_reply_time.is_some();
        let is_fast = self.fast_round_count > 0 || is_starting;
        self.next_round_time = now + if is_fast { FAST_ROUND_INTERVAL } else { ROUND_INTERVAL };

        self.votes.record_vote(
            now,
            local_replica,
            self.wall_clock.create_vote(now, &self.timelines),
            0,
        );
        self.votes.set_voters(now, voters);
        let mut has_stepped = false;
        for (id, known) in self.timelines.list_bounds() {
            if known.max_us.is_none()
                && let Some(measured) =
                    self.votes.combine_votes(now, |vote| vote.timelines.get(&id).copied())
                && measured.max_us.is_none_or(|max_us| max_us >= known.min_us)
            {
                has_stepped |= self.timelines.merge_bounds(id, measured);
            }
        }
        self.calendar.refresh_estimate(now, &self.timelines);
        let wall_time = self.votes.combine_votes(now, |vote| Some(vote.unix_time));
        self.calendar.update_anchor(&self.timelines, wall_time, self.settings.sources_revision);
        self.publish_state(now, has_stepped);
        let is_polling = self.timelines.is_reference();
        self.votes
            .list_stale_voters(now)
            .chain(unchecked_peers)
            .take_while(|_| is_polling)
            .collect()
    }

    pub fn start_fast_rounds(&mut self, now: Timestamp) {
        self.fast_round_count = FAST_ROUND_COUNT;
        self.next_round_time = self.next_round_time.min(now + FAST_ROUND_INTERVAL);
    }

    /// Returns true once after each change that should be stored soon.
    pub fn take_write_request(&mut self) -> bool {
        std::mem::take(&mut self.needs_write)
    }

    /// Returns the state to store. The following write must complete within `lease_duration`.
    pub fn start_write(&mut self, now: Timestamp, lease_duration: Duration) -> StoredClock {
        self.advance_state(now);
        let lease_duration = if self.needs_lease() { lease_duration } else { Duration::ZERO };
        if self.resumed_estimate == Durability::Unwritten {
            self.resumed_estimate = Durability::Writing;
        }
        self.wall_clock.update_anchors(now, &self.timelines);
        self.written_calendar =
            self.calendar.create_stored_state(now, &self.timelines, lease_duration);
        StoredClock {
            timelines: self.timelines.list_used_timelines().collect(),
            calendar: self.written_calendar,
            wall_clock: self.wall_clock.clone(),
            settings: self.settings.clone(),
        }
    }

    pub fn finish_write(&mut self) {
        self.durable_epoch = self.written_calendar.epoch;
        if self.resumed_estimate == Durability::Writing {
            self.resumed_estimate = Durability::Durable;
        }
    }

    /// A node takes its lease while it waits to become ready. One that restarts without any peer takes
    /// none, so that its restarts add no time.
    fn needs_lease(&self) -> bool {
        self.is_ready || self.first_reply_time.is_some()
    }

    fn get_anchor_timeline(&self) -> Option<TimelineId> {
        self.calendar.get_anchor().map(|anchor| anchor.timeline)
    }

    /// Precedes each change of the timelines or the calendar.
    fn advance_state(&mut self, now: Timestamp) {
        self.timelines.advance_bounds(now);
        if self.is_timeline_used.take() {
            self.timelines.record_use(self.swarm_time.get_time(now));
        }
    }

    /// Follows each such change: makes it visible to readings, and schedules its spreading.
    fn publish_state(&mut self, now: Timestamp, has_stepped: bool) {
        let previous_candidate = self.timelines.get_candidate();
        self.timelines.select_timeline(self.get_anchor_timeline());
        self.calendar.refresh_estimate(now, &self.timelines);
        let is_complete = self.first_reply_time.is_some_and(|time| now - time >= MAX_STARTUP_DELAY);
        let was_ready = self.is_ready;
        self.is_ready |= is_complete || self.calendar.can_resume_exactly(&self.timelines);
        if self.is_ready && self.calendar.apply_lease(&self.timelines) && !was_ready {
            (self.resumed_estimate, self.needs_write) = (Durability::Unwritten, true);
        }
        // A pattern resumes from a swarm time, so no new event may precede one from before the restart.
        if let Some((swarm_time, calendar)) = self.stored_times.take_if(|_| self.is_ready) {
            let unstored_ms = calendar.get_max_unstored_ms(&self.timelines);
            self.swarm_time.raise_time(now, swarm_time.saturating_add(unstored_ms));
            self.needs_write = true;
        }
        let bounds = self.timelines.list_bounds();
        self.snapshot = Arc::new(TimelineSnapshot { timestamp: now, bounds, is_complete });

        let summary = Summary {
            timeline_digest: self.timelines.compute_recent_digest(self.swarm_time.get_time(now)),
            epoch: self.calendar.get_epoch(),
            anchor: self.calendar.get_anchor(),
        };
        let has_changed = has_stepped || summary != self.summary;
        self.summary = summary;
        self.needs_write |= has_changed
            || self.needs_lease() && self.calendar.needs_new_lease(&self.written_calendar);
        if has_changed || previous_candidate != self.timelines.get_candidate() {
            self.start_fast_rounds(now);
        }
    }
}
