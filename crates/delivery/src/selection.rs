//! Decides on which topics, and how, an event is due. It reads no progress, so every connection of a
//! session decides alike once it knows the session's filters and routes.
//!
//! # Invariant
//!
//! A tracked command that another connection could select always gets an entry. So the cursor passes
//! it before a later event is sent, and no change of filters or routes can bring it back.

use std::cell::LazyCell;
use std::num::NonZeroU16;
use std::time::Duration;

use cellswarm_types::mutation::is_mutation_active;
use cellswarm_types::{CellName, ClockReading, DeliveryStage, Event};
use serde::{Deserialize, Serialize};

use crate::queue::{Entry, Exchange, Queue, Stage};
use crate::{
    Delivery, DropCause, Environment, MAX_DELAY, Message, Qos, QueueKey, RecordStatus, StartSource,
    StartTime, hash_topic,
};

/// Names a filter by the hash of its text. This format is stored.
#[derive(Clone, Copy, Debug, PartialEq, Serialize, Deserialize)]
pub struct FilterStart {
    pub hash: u64,
    pub start: StartTime,
    /// True if the filter has ended at `start`.
    pub is_removed: bool,
}

impl FilterStart {
    pub fn new(hash: u64, start: StartTime) -> Self {
        Self { hash, start, is_removed: false }
    }

    pub fn new_removal(hash: u64, time: StartTime) -> Self {
        Self { hash, start: time, is_removed: true }
    }
}

/// What a connection knows of one filter.
#[derive(Clone, Copy, Debug)]
pub struct FilterMatch {
    pub hash: u64,
    /// See [`QueueKey::group`].
    pub group: Option<u64>,
    pub qos: Qos,
    pub retains_as_published: bool,
    /// It selects no earlier command. `None` precedes every event.
    pub start: Option<StartTime>,
    /// The feeds from this number on began after the filter.
    pub start_number: u32,
    /// The feeds from this number on bring it the current values. Zero if it wants none.
    pub replay_number: u32,
    /// True if the record may have the filter with an earlier start or a higher QoS.
    pub is_unconfirmed: bool,
    pub start_source: StartSource,
    /// True if the client may have removed the filter, so that it selects only values.
    pub may_be_removed: bool,
    /// True if the cell's consumer can overrule `may_be_removed`: the filter names the cell, so an
    /// UNSUBACK waits for that consumer.
    pub has_single_cell: bool,
}

/// What a session record of disk format 5 or earlier shows about a command.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq)]
pub enum LegacyProgress {
    #[default]
    Unsent,
    Finished,
    /// It may have been sent.
    Unknown,
    Open(DeliveryStage, NonZeroU16),
}

/// One filter and one route that give an event a topic.
#[derive(Clone, Debug)]
pub struct Match {
    pub topic: String,
    pub filter: FilterMatch,
    /// Names the route for [`Environment::convert_payload`].
    pub route_index: usize,
    pub route_addition: Option<StartTime>,
    /// Set if the route no longer exists.
    pub route_removal: Option<StartTime>,
    pub progress: LegacyProgress,
}

/// How an event has reached the connection.
#[derive(Clone, Copy, Debug, Default)]
pub(crate) struct Origin {
    /// It follows the first read of the feed with this number, and so the filters from before that feed.
    pub feed_number: u32,
    /// True if it precedes the connection's position in its cell.
    pub is_history: bool,
}

/// The merged options of the filters that select an event on one topic (MQTT-3.3.4-2).
pub(crate) struct Selection {
    pub matched: Match,
    pub stage: Stage,
    pub is_tracked: bool,
    pub is_placeholder: bool,
    pub is_replay: bool,
    pub drop_cause: Option<DropCause>,
}

impl Selection {
    pub fn new(matched: Match, stage: Stage) -> Self {
        let (is_tracked, is_placeholder, is_replay) = (false, false, false);
        Self { matched, stage, is_tracked, is_placeholder, is_replay, drop_cause: None }
    }

    /// Returns the selection of a command whose topics are unknown.
    pub fn create_placeholder(topic: String, is_tracked: bool) -> Self {
        let filter = FilterMatch {
            hash: 0,
            group: None,
            qos: Qos::AtMostOnce,
            retains_as_published: false,
            start: None,
            start_number: 0,
            replay_number: 0,
            is_unconfirmed: true,
            start_source: StartSource::Connection,
            may_be_removed: true,
            has_single_cell: false,
        };
        let (route_addition, route_removal, progress) = Default::default();
        let matched =
            Match { topic, filter, route_index: 0, route_addition, route_removal, progress };
        Self { is_tracked, is_placeholder: true, ..Self::new(matched, Stage::Withheld) }
    }

    /// A filter that delivers outranks one that withholds, and that one a reason to discard.
    fn get_rank(&self) -> (bool, Stage) {
        (self.drop_cause.is_none(), self.stage)
    }
}

/// Adds `selection`, or merges it with the one of its topic and group.
pub(crate) fn merge_selection(selections: &mut Vec<Selection>, selection: Selection) {
    let Match { topic, filter, .. } = &selection.matched;
    let is_same = |other: &&mut Selection| {
        other.matched.topic == *topic && other.matched.filter.group == filter.group
    };
    let Some(other) = selections.iter_mut().find(is_same) else {
        return selections.push(selection);
    };
    let is_tracked = other.is_tracked || selection.is_tracked;
    if other.get_rank() == selection.get_rank() {
        other.matched.filter.qos = other.matched.filter.qos.max(filter.qos);
        other.matched.filter.retains_as_published |= filter.retains_as_published;
        other.is_replay |= selection.is_replay;
    } else if other.get_rank() < selection.get_rank() {
        *other = selection;
    }
    other.is_tracked = is_tracked;
}

fn follows_event(start: Option<StartTime>, event: &Event, clock: &ClockReading) -> bool {
    start.is_some_and(|start| start.follows_event(event, clock))
}

impl Delivery {
    fn is_tracked(&self, filter: &FilterMatch) -> bool {
        let may_have_queue = filter.qos != Qos::AtMostOnce || filter.is_unconfirmed;
        filter.group.is_some() || (self.settings.consumer_key.is_some() && may_have_queue)
    }

    /// True if `filter` had started when `command` was emitted. `stored` has the filters of the consumer.
    fn has_filter_started(
        &self,
        environment: &impl Environment,
        filter: &FilterMatch,
        (command, origin): (&Event, Origin),
        stored: &[FilterStart],
        clock: &ClockReading,
    ) -> bool {
        let has_stored_start = || {
            let age = Duration::from_millis(clock.swarm_time.saturating_sub(command.swarm_time));
            // A group outlasts its members, but a session that was away for longer has ended.
            let may_be_repeated = filter.is_unconfirmed
                && filter.qos != Qos::AtMostOnce
                && age <= self.settings.session_expiry;
            let is_current = |start: StartTime| {
                filter.group.is_some()
                    || (may_be_repeated
                        && start.swarm_time >= environment.get_min_unconfirmed_start())
            };
            stored.iter().any(|other| {
                other.hash == filter.hash
                    && !other.is_removed
                    && is_current(other.start)
                    && !other.start.follows_event(command, clock)
            })
        };
        filter.start_number <= origin.feed_number
            || !follows_event(filter.start, command, clock)
            || has_stored_start()
    }

    /// Returns the selections of `command`. `find_filters` returns the stored filters of a group's
    /// consumer, or of the session's own.
    pub(crate) fn select_command<'a>(
        &self,
        environment: &impl Environment,
        (cell, command, origin): (&CellName, &Event, Origin),
        find_filters: impl Fn(Option<u64>) -> &'a [FilterStart],
    ) -> Vec<Selection> {
        let clock = LazyCell::new(|| environment.read_clock());
        let (matches, mut selections) = (environment.match_event(cell, command), Vec::new());
        let was_routed = |matched: &Match| {
            !follows_event(matched.route_addition, command, &clock)
                && matched
                    .route_removal
                    .is_none_or(|removal| removal.follows_event(command, &clock))
        };
        for matched in &matches {
            let (filter, is_tracked) = (&matched.filter, self.is_tracked(&matched.filter));
            // Without a cursor, the connection cannot tell which commands a removed route has delivered.
            if !was_routed(matched)
                || (matched.route_removal.is_some() && origin.is_history && !is_tracked)
                || matched.progress == LegacyProgress::Finished
                || !self.has_filter_started(
                    environment,
                    filter,
                    (command, origin),
                    find_filters(filter.group),
                    &clock,
                )
            {
                continue;
            }
            let stored = find_filters(filter.group);
            let Some(stage) = self.select_stage(filter, command, stored, &clock) else { continue };
            let current = matches
                .iter()
                .find(|other| other.topic == matched.topic && other.route_removal.is_none());
            if current.is_none() && is_mutation_active("skip_unrouted_command") {
                continue;
            }
            let route_index = current.map_or(0, |current| current.route_index);
            let drop_cause = match (current, matched.progress) {
                (None, _) => Some(DropCause::UNROUTED),
                (_, LegacyProgress::Unknown) => Some(DropCause::UNCONFIRMED),
                _ => None,
            };
            let selection = Selection::new(Match { route_index, ..matched.clone() }, stage);
            merge_selection(&mut selections, Selection { is_tracked, drop_cause, ..selection });
        }
        let is_legacy_finished =
            matches.iter().any(|matched| matched.progress == LegacyProgress::Finished);
        if selections.iter().all(|selection| selection.matched.filter.group.is_some())
            && !is_legacy_finished
            && let Some(uncertainty) = environment.get_uncertainty()
            && !follows_event(uncertainty.known_until, command, &clock)
            && !is_mutation_active("trust_unconfirmed_filters")
        {
            let topic = format!("cells/{cell}/events/{}", command.name);
            selections
                .push(Selection::create_placeholder(topic, self.settings.consumer_key.is_some()));
        }
        selections
    }

    /// Returns the groups that may select `last` or an earlier command of its name, each with a flag
    /// that is true unless it would only withhold them.
    pub(crate) fn list_interested_groups(
        &self,
        environment: &impl Environment,
        (cell, last): (&CellName, &Event),
        stored: Option<&[FilterStart]>,
    ) -> Vec<(Option<u64>, bool)> {
        let clock = environment.read_clock();
        if last.name.is_empty() {
            return Vec::from_iter(
                environment.may_miss_command(cell, last).then_some((None, true)),
            );
        }
        let mut groups = Vec::new();
        for Match { filter, route_addition, progress, .. } in environment.match_event(cell, last) {
            // An earlier release may have left an earlier command unfinished.
            let is_finished = progress == LegacyProgress::Finished;
            if follows_event(route_addition, last, &clock)
                || (is_finished && !environment.may_miss_command(cell, last))
            {
                continue;
            }
            let command = (last, Origin::default());
            if self.has_filter_started(
                environment,
                &filter,
                command,
                stored.unwrap_or_default(),
                &clock,
            ) {
                let stage = self.select_stage(&filter, last, stored.unwrap_or_default(), &clock);
                groups.extend(stage.map(|stage| (filter.group, stage == Stage::Queued)));
            } else if stored.is_none() && (filter.group.is_some() || filter.is_unconfirmed) {
                groups.push((filter.group, false));
            }
        }
        let uncertainty = environment.get_uncertainty();
        if uncertainty.is_some_and(|state| !follows_event(state.known_until, last, &clock)) {
            groups.push((None, false));
        }
        groups
    }

    pub(crate) fn create_entry(
        &self,
        environment: &impl Environment,
        (event, origin): (&Event, Origin),
        selection: Selection,
    ) -> Entry {
        let Selection { matched, stage, is_tracked, is_placeholder, is_replay, .. } = selection;
        let (now, filter) = (environment.get_time(), matched.filter);
        let clock = LazyCell::new(|| environment.read_clock());
        let (mut event, mut drop_cause) = (event.clone(), selection.drop_cause);
        if !is_placeholder && drop_cause.is_none() {
            match environment.convert_payload(&matched, &event.payload) {
                Ok(payload) => event.payload = payload,
                Err(cause) => drop_cause = Some(cause),
            }
        }
        let lifetime = event.expiry.as_ref().and_then(|_| event.get_remaining_lifetime(&clock));
        let is_command = !event.is_retained;
        let precedes_connection = is_command && self.settings.start.follows_event(&event, &clock);
        let age_ms = if is_command { clock.swarm_time.saturating_sub(event.swarm_time) } else { 0 };
        let delay = MAX_DELAY.saturating_sub(Duration::from_millis(age_ms));
        let start = filter.start.filter(|_| {
            is_tracked && filter.qos != Qos::AtMostOnce && self.settings.consumer_key.is_some()
        });
        let mut entry = Entry {
            topic_hash: hash_topic(&matched.topic),
            message: Message {
                topic: matched.topic,
                event,
                qos: if is_command { filter.qos } else { filter.qos.min(Qos::AtLeastOnce) },
                expiry_time: lifetime.map(|lifetime| now + lifetime),
                has_retain_flag: is_replay || filter.retains_as_published,
                retains_as_published: filter.retains_as_published,
                is_duplicate: is_tracked && precedes_connection && filter.qos == Qos::AtLeastOnce,
                follows_gap: false,
            },
            origin,
            stage,
            packet_id: None,
            is_tracked,
            is_placeholder,
            is_single_attempt: false,
            may_have_effect: false,
            is_settled: false,
            drop_cause,
            is_superseded: false,
            filter: start.map(|start| FilterStart::new(filter.hash, start).into()),
            queue_time: now,
            wait_time: if precedes_connection { now } else { now + delay },
        };
        if let LegacyProgress::Open(stage, packet_id) = matched.progress
            && entry.stage == Stage::Queued
        {
            resume_legacy_exchange(&mut entry, stage, packet_id);
        }
        entry
    }

    /// Applies a change of the filters or routes to the entries that are not yet released.
    pub fn handle_selection_change(&mut self, environment: &mut impl Environment) {
        for mut queue in std::mem::take(&mut self.queues).into_values() {
            self.reselect_entries(environment, &mut queue);
            self.queues.insert(queue.key, queue);
        }
    }

    pub(crate) fn reselect_entries(
        &mut self,
        environment: &mut impl Environment,
        queue: &mut Queue,
    ) {
        let mut withheld = Vec::new();
        for mut entry in std::mem::take(&mut queue.entries) {
            let Message { topic, event, .. } = &entry.message;
            let is_filter_changed = entry.filter.as_ref().is_some_and(|filter| {
                let mut stored = queue.state.filters.iter();
                stored.any(|other| other.hash == filter.hash && other != &**filter)
            });
            let needs_selection = is_filter_changed
                && entry.stage == Stage::Queued
                && entry.message.is_command()
                && environment.get_record_status() == RecordStatus::Unloaded;
            if entry.stage == Stage::Withheld || needs_selection {
                withheld.push(entry);
                continue;
            } else if entry.stage < Stage::Released && !entry.is_placeholder {
                let is_routed = environment.has_topic(&queue.cell, &event.name, topic);
                let is_matched = || {
                    let matches = environment.match_event(&queue.cell, event);
                    matches
                        .iter()
                        .any(|other| other.topic == *topic && other.filter.group == queue.key.group)
                };
                let is_unsent = entry.stage == Stage::Queued;
                if !is_routed && entry.message.is_command() {
                    // A QoS 1 command that has been sent only awaits its acknowledgement.
                    if is_unsent || entry.stage == Stage::Prepared || entry.packet_id.is_some() {
                        entry.drop_cause = Some(DropCause::UNROUTED);
                    }
                } else if is_unsent && !is_matched() {
                    withheld.extend(entry.message.is_command().then_some(entry));
                    continue;
                }
            }
            queue.entries.push_back(entry);
        }
        for Entry { message, origin, is_placeholder, drop_cause, .. } in withheld {
            // The entry of a known topic has its converted payload.
            let is_replaced =
                |selection: &Selection| is_placeholder || selection.matched.topic == message.topic;
            let input = (&queue.cell, &message.event, origin);
            let selections = self.select_command(environment, input, |_| &queue.state.filters);
            let mut is_selected = false;
            for mut selection in selections {
                if selection.matched.filter.group == queue.key.group && is_replaced(&selection) {
                    is_selected = true;
                    selection.drop_cause = selection.drop_cause.or(drop_cause.clone());
                    let mut entry =
                        self.create_entry(environment, (&message.event, origin), selection);
                    if !is_placeholder {
                        (entry.message.event, entry.drop_cause) =
                            (message.event.clone(), drop_cause.clone());
                    }
                    self.add_entry(environment, queue, entry);
                }
            }
            if !is_selected && queue.key.group.is_none() {
                self.store_removals(environment, queue);
            }
        }
    }

    /// Adds `entry`, unless its command is finished or already queued.
    pub(crate) fn add_entry(
        &mut self,
        environment: &impl Environment,
        queue: &mut Queue,
        entry: Entry,
    ) {
        let (token, topic_hash) = (entry.get_fencing_token(), entry.topic_hash);
        let is_same =
            |other: &Entry| (other.get_fencing_token(), other.topic_hash) == (token, topic_hash);
        if !entry.message.is_command() {
            let commands = queue.entries.iter_mut().filter(|other| other.message.is_command());
            for command in commands.filter(|other| other.topic_hash == topic_hash) {
                command.is_superseded |= command.get_fencing_token() < token;
            }
        } else if (entry.is_tracked && token <= queue.cursor)
            || (token <= queue.max_token && queue.entries.iter().any(is_same))
        {
            return;
        } else if entry.wait_time <= environment.get_time() {
            queue.verified_until = queue.verified_until.min(entry.wait_time);
        }
        queue.insert_entry(entry);
    }

    pub(crate) fn open_queue(&mut self, cell: &CellName, group: Option<u64>) -> Box<Queue> {
        let key = QueueKey { cell: cell.id(), group };
        self.take_queue(key).unwrap_or_else(|| Queue::new(key, cell))
    }
}

/// Disk format 5 also stored the packet IDs of QoS 1 commands, which need none now.
pub(crate) fn resume_legacy_exchange(
    entry: &mut Entry,
    stage: DeliveryStage,
    packet_id: NonZeroU16,
) {
    if stage != DeliveryStage::Published || entry.message.qos == Qos::ExactlyOnce {
        let is_open = matches!(stage, DeliveryStage::Published | DeliveryStage::Released);
        let (token, topic_hash) = (entry.get_fencing_token(), entry.topic_hash);
        let packet_id = is_open.then_some(packet_id);
        entry.resume_exchange(Exchange { token, topic_hash, stage, packet_id });
    }
}
