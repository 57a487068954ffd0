//! Merges the batches of all feeds into one stream per cell.
//!
//! Feeds are numbered from 1 in the order of their creation, carry all event names, and may overlap,
//! lag and be replaced. None carries the commands from before its start: the first batch of a cell
//! shows whether there are any, and the queue's consumer supplies them.

use std::collections::BTreeMap;

use cellswarm_types::mutation::is_mutation_active;
use cellswarm_types::{
    CellId, CellName, Event, EventBatch, EventPosition, FencingToken, Timestamp, Version,
    get_generation,
};

use crate::queue::{History, Stage};
use crate::selection::{Origin, Selection, merge_selection};
use crate::{Delivery, DropCause, Environment, QueueKey, hash_topic, release_empty_map};

#[derive(Clone, Copy, Default)]
pub(crate) struct Position {
    /// The events up to this version have become entries.
    pub version: Version,
    /// The highest number of a feed that has brought a batch of the cell.
    feed_number: u32,
    /// True if the next publish of the cell must tell the client that events are lost.
    pub has_gap: bool,
}

/// A read of a cell whose last batch did not continue its position.
pub(crate) struct CatchUp {
    pub start_time: Timestamp,
    /// Of the feed whose batch has caused it.
    feed_number: u32,
    /// The batches that have arrived since, with the numbers of their feeds.
    batches: Vec<(u32, EventBatch)>,
    pub byte_count: usize,
}

/// Returns the token of the last retained event of `batch` on each topic, by hash of the topic.
fn list_last_retained_tokens(
    environment: &impl Environment,
    batch: &EventBatch,
) -> BTreeMap<u64, FencingToken> {
    let ended = batch.ended_values.iter();
    let ended =
        ended.map(|value| Event::new(value.token, 0, value.name.clone(), Default::default()));
    let mut last_values = BTreeMap::new();
    for value in batch.current_values.iter().flatten().cloned().chain(ended) {
        for matched in environment.match_event(&batch.cell, &value) {
            let last = last_values.entry(hash_topic(&matched.topic)).or_insert(value.token);
            *last = value.token.max(*last);
        }
    }
    last_values
}

impl Delivery {
    /// Returns where a new feed of `cell` alone continues the stream.
    pub fn get_position(&self, cell: CellId) -> EventPosition {
        let position = self.positions.get(&cell);
        position.map_or(EventPosition::Now, |position| {
            EventPosition::After(FencingToken::at_end_of(position.version))
        })
    }

    /// Forgets the cells for which `is_covered` is false. No feed may bring a batch of them.
    pub fn retain_cells(&mut self, is_covered: impl Fn(CellId) -> bool) {
        self.positions.retain(|&cell| is_covered(cell));
    }

    pub fn handle_batch(
        &mut self,
        environment: &mut impl Environment,
        feed_number: u32,
        batch: EventBatch,
    ) {
        let cell = batch.cell.id();
        if let Some(catch_up) = self.catch_ups.get_mut(&cell) {
            catch_up.byte_count += size_of::<EventBatch>() + batch.estimate_memory_bytes();
            return catch_up.batches.push((feed_number, batch));
        }
        let is_continuation = match self.positions.get(&cell) {
            None => batch.current_values.is_some() || batch.base_version == 0,
            // Current values from before the position may have been replaced.
            Some(position) => {
                (batch.base_version <= position.version
                    || is_mutation_active("batch_without_base_check"))
                    && (batch.cursor.version >= position.version
                        || feed_number <= position.feed_number)
            }
        };
        if is_continuation {
            return self.apply_batch(environment, feed_number, batch);
        }
        environment.read_events(&batch.cell, self.get_position(cell));
        let start_time = environment.get_time();
        let byte_count = batch.estimate_memory_bytes();
        // A push can hold a burst that the cell no longer stores.
        let batches =
            Vec::from_iter(batch.current_values.is_none().then_some((feed_number, batch)));
        self.catch_ups
            .insert(cell, CatchUp { start_time, feed_number, batches, byte_count }.into());
    }

    /// Takes the result of [`Environment::read_events`].
    pub fn handle_read(&mut self, environment: &mut impl Environment, batch: EventBatch) {
        let cell = batch.cell.id();
        let Some(catch_up) = self.catch_ups.remove(&cell) else { return };
        release_empty_map(&mut self.catch_ups);
        let CatchUp { feed_number, mut batches, .. } = *catch_up;
        // A lagging feed may meanwhile have brought the events in the gap of the read.
        let continues_position = |delivery: &Self, (_, push): &(u32, EventBatch)| {
            push.current_values.is_none()
                && push.cursor <= batch.cursor
                && delivery
                    .positions
                    .get(&cell)
                    .is_some_and(|position| push.base_version <= position.version)
        };
        while let Some(index) = batches.iter().position(|push| continues_position(self, push)) {
            let (_, push) = batches.remove(index);
            self.apply_batch(environment, 0, push);
        }
        self.apply_batch(environment, feed_number, batch);
        for (feed_number, batch) in batches {
            self.handle_batch(environment, feed_number, batch);
        }
    }

    fn apply_batch(
        &mut self,
        environment: &mut impl Environment,
        feed_number: u32,
        mut batch: EventBatch,
    ) {
        let (cell, known) = (batch.cell.clone(), self.positions.get(&batch.cell.id()).copied());
        let previous = known.unwrap_or_default();
        if batch.cursor.version < previous.version {
            return;
        }
        let version = batch.cursor.version;
        let position =
            Position { version, feed_number: feed_number.max(previous.feed_number), ..previous };
        self.positions.insert(cell.id(), position);
        if previous.version > 0 && get_generation(version) > get_generation(previous.version) {
            // A recovery ends every value that has an expiry, even if no copy of that has survived.
            self.send_cell_fallbacks(environment, &cell);
        }
        if batch.gap.is_some_and(|gap| gap.version > previous.version) {
            self.report_gap(environment, &cell);
        }
        if known.is_none() || feed_number > previous.feed_number {
            self.request_history(environment, &batch, known.is_some());
        }
        let last_values = match batch.current_values {
            Some(_) => list_last_retained_tokens(environment, &batch),
            None => BTreeMap::new(),
        };
        // Without a read, the feed has brought every event of the cell since its start.
        let complete_number =
            if batch.current_values.is_some() { previous } else { position }.feed_number;
        let values =
            batch.current_values.take().into_iter().flatten().map(|value| (value, true, false));
        let mut events = Vec::from_iter(values);
        events.extend(batch.events.into_iter().map(|event| (event, false, false)));
        events.extend(batch.expired_commands.into_iter().map(|event| (event, false, true)));
        events.sort_by_key(|(event, ..)| event.token);
        events.dedup_by_key(|(event, ..)| event.token);
        let origin = Origin { feed_number: previous.feed_number, is_history: false };
        for (event, is_current, is_expired) in events {
            let is_new = event.token.version > previous.version;
            if !event.is_retained {
                if is_new {
                    self.queue_command(environment, (&cell, &event, origin), is_expired);
                }
                continue;
            }
            let mut selections = Vec::new();
            for matched in environment.match_event(&cell, &event) {
                let filter = &matched.filter;
                // Routes can give several names one topic, whose current value is the last of theirs.
                let is_replay = is_current
                    && (previous.feed_number + 1..=position.feed_number)
                        .contains(&filter.replay_number)
                    && last_values.get(&hash_topic(&matched.topic)) == Some(&event.token);
                let start = filter.start.into_iter().chain([self.settings.start]);
                let follows_start = filter.start_number <= complete_number
                    || start.into_iter().all(|start| start.swarm_time <= event.swarm_time);
                if is_replay || (is_new && follows_start) {
                    let selection =
                        Selection { is_replay, ..Selection::new(matched, Stage::Queued) };
                    merge_selection(&mut selections, selection);
                }
            }
            for selection in selections {
                self.queue_retained_event(environment, (&cell, &event, origin), selection);
            }
        }
    }

    fn queue_retained_event(
        &mut self,
        environment: &mut impl Environment,
        (cell, value, origin): (&CellName, &Event, Origin),
        selection: Selection,
    ) {
        let matched = &selection.matched;
        let fallback =
            value.fallback.as_ref().map(|payload| environment.convert_payload(matched, payload));
        let mut queue = self.open_queue(cell, matched.filter.group);
        let mut entry = self.create_entry(environment, (value, origin), selection);
        entry.message.event.fallback = fallback.and_then(|result| {
            let topic = &entry.message.topic;
            let is_reported = entry.drop_cause.is_none();
            let cause = result.as_ref().err().filter(|_| is_reported).cloned();
            cause.into_iter().for_each(|cause| environment.report_drop(cell, topic, None, cause));
            result.ok()
        });
        self.add_entry(environment, &mut queue, entry);
        self.queues.insert(queue.key, queue);
    }

    fn queue_command(
        &mut self,
        environment: &mut impl Environment,
        input @ (cell, command, origin): (&CellName, &Event, Origin),
        is_expired: bool,
    ) {
        let find_filters = |group| {
            let key = QueueKey { cell: cell.id(), group };
            let queue = self.queues.get(&key).or_else(|| self.idle_queues.get(&key));
            queue.map_or(&[][..], |queue| &queue.state.filters)
        };
        let selections = self.select_command(environment, input, find_filters);
        if selections.iter().all(|selection| selection.matched.filter.group.is_some()) {
            self.handle_unselected_command(environment, cell);
        }
        for mut selection in selections {
            selection.drop_cause =
                selection.drop_cause.or(is_expired.then_some(DropCause::EXPIRED));
            let filter = selection.matched.filter;
            let mut queue = self.open_queue(cell, filter.group);
            // An older feed can precede the read that shows whether commands wait for the group.
            if filter.group.is_some() && origin.feed_number < filter.start_number {
                queue.history.get_or_insert_with(|| History::new(command.token));
            }
            // A read of the consumer may confirm the filter. It needs no earlier command.
            if selection.stage == Stage::Withheld && filter.has_single_cell && !queue.is_owner {
                queue.history.get_or_insert_with(|| History::new(FencingToken::default()));
            }
            let entry = self.create_entry(environment, (command, origin), selection);
            self.add_entry(environment, &mut queue, entry);
            self.queues.insert(queue.key, queue);
        }
    }

    /// Makes each queue that may select a command from before the first batch of a cell read those.
    /// If the cell `has_position`, only a group can have any: it began before this member's filter.
    fn request_history(
        &mut self,
        environment: &impl Environment,
        batch: &EventBatch,
        has_position: bool,
    ) {
        for last in &batch.last_commands {
            let mut groups = self.list_interested_groups(environment, (&batch.cell, last), None);
            groups.retain(|(group, _)| group.is_some() || !has_position);
            if !has_position && groups.iter().all(|(group, _)| group.is_some()) {
                self.handle_unselected_command(environment, &batch.cell);
            }
            for (group, is_selected) in groups {
                let mut queue = self.open_queue(&batch.cell, group);
                let history = queue.history.get_or_insert_with(|| History::new(batch.cursor));
                if history.last_commands.last() != Some(last) {
                    history.last_commands.push(last.clone());
                }
                history.last_selected =
                    history.last_selected.max(is_selected.then_some(last.token));
                self.queues.insert(queue.key, queue);
            }
        }
    }

    fn report_gap(&mut self, environment: &mut impl Environment, cell: &CellName) {
        environment.report_drop(cell, &format_gap_topic(cell), None, DropCause::DROPPED);
        self.mark_gap(cell.id());
    }

    /// Makes the next publish tell the client of a gap.
    pub fn mark_session_gap(&mut self) {
        self.has_gap = true;
    }

    /// Makes the next publish of `cell`, and the next of any cell, tell the client of a gap.
    pub(crate) fn mark_gap(&mut self, cell: CellId) {
        self.has_gap = true;
        if let Some(position) = self.positions.get_mut(&cell) {
            position.has_gap = true;
        }
    }
}

pub(crate) fn format_gap_topic(cell: &CellName) -> String {
    format!("cells/{cell}/events/#")
}
