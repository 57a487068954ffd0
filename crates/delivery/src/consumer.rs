//! Keeps a queue and its consumer in agreement, with one request at a time.
//!
//! A connection claims a consumer before its first tracked command, which fences all earlier
//! connections. From then on, each update stores the whole state of the queue.

use std::time::Duration;

use cellswarm_types::mutation::is_mutation_active;
use cellswarm_types::{
    CellName, CellSelector, ConsumerChange, ConsumerKey, ConsumerOwner, ConsumerReply,
    ConsumerRequest, DeliveryLog, DeliveryStage, Event, FencingToken, codec,
};

use crate::copied_filters::has_later_change;
use crate::queue::{
    ALL_TOPICS_HASH, ConsumerState, Entry, Exchange, History, MAX_STORED_EXCHANGE_COUNT,
    PendingRequest, Queue, Registration, Stage,
};
use crate::selection::{Origin, Selection, resume_legacy_exchange};
use crate::stream::format_gap_topic;
use crate::{
    CloseCause, Delivery, DropCause, Environment, FilterStart, MAX_DELAY, QueueKey, RecordStatus,
    STALL_TIMEOUT,
};

/// For this long after its last write, a connection cannot lose a consumer to an earlier one.
const SESSION_LEASE_MS: u64 = 600_000;
/// For this long after its last write, a member keeps the consumer of its group.
const GROUP_LEASE_MS: u64 = 5000;
const GROUP_RETRY_DELAY: Duration = Duration::from_millis(250);
/// A consumer stores this many filters, and as many removals.
pub const MAX_STORED_FILTER_COUNT: usize = 8;
pub(crate) const MAX_TOKEN: FencingToken = FencingToken { version: u64::MAX, index: u16::MAX };

/// Returns the key of the consumer of [`QueueKey::group`].
pub fn build_group_key(group: u64) -> ConsumerKey {
    (u128::from(u64::MAX) << u64::BITS | u128::from(group)).to_be_bytes()
}

/// Additions and removals each evict the oldest of their own kind.
pub(crate) fn add_filter(filters: &mut Vec<FilterStart>, filter: FilterStart) {
    filters.retain(|other| other.hash != filter.hash);
    let is_same_kind = |other: &FilterStart| other.is_removed == filter.is_removed;
    if filters.iter().copied().filter(is_same_kind).count() == MAX_STORED_FILTER_COUNT {
        filters.iter().position(is_same_kind).map(|index| filters.remove(index));
    }
    filters.push(filter);
}

impl Delivery {
    /// Stores `filter` in the consumer of `cell`, so that the session's commands continue while its
    /// record is unavailable. With `needs_block`, they do so at QoS 2.
    pub fn register_filter(
        &mut self,
        (cell, group): (&CellName, Option<u64>),
        filter: FilterStart,
        needs_block: bool,
    ) {
        self.change_registration(cell, group, |registration| {
            add_filter(&mut registration.filters, filter);
            registration.needs_block |= needs_block && group.is_none();
        });
    }

    /// Stores `removal` in the consumers of the single cells of `sources`, of the cells of its patterns
    /// that have a block of packet IDs, and in those in memory that have its filter.
    pub fn unregister_filter(&mut self, sources: &[CellSelector], removal: FilterStart) {
        let hash = removal.hash;
        let named = sources.iter().filter_map(|cells| match cells {
            CellSelector::Cell(cell) => Some(cell),
            CellSelector::Pattern(_) => None,
        });
        let assigned = self.packet_ids.list_assigned_cells().filter(|cell| {
            let is_match = |cells: &CellSelector| matches!(cells, CellSelector::Pattern(pattern) if pattern.matches_cell(cell));
            sources.iter().any(is_match) && !is_mutation_active("remove_wildcard_only_in_memory")
        });
        let queues = self.queues.values().chain(self.idle_queues.values());
        let known =
            queues.filter(|queue| queue.state.filters.iter().any(|filter| filter.hash == hash));
        for cell in
            Vec::from_iter(named.chain(assigned).chain(known.map(|queue| &queue.cell)).cloned())
        {
            self.change_registration(&cell, None, |registration| {
                add_filter(&mut registration.filters, removal)
            });
        }
    }

    pub(crate) fn change_registration(
        &mut self,
        cell: &CellName,
        group: Option<u64>,
        change: impl FnOnce(&mut Registration),
    ) {
        let mut queue = self.open_queue(cell, group);
        change(queue.registration.get_or_insert_default());
        self.queues.insert(queue.key, queue);
    }

    /// True while a cell that answers has yet to store a registration.
    pub fn is_registering(&self, environment: &impl Environment) -> bool {
        let mut queues =
            self.queues.values().filter(|queue| !queue.is_stalled(environment.get_time()));
        queues.any(|queue| {
            // The state of an ended session also differs, but only an owner replaces it.
            let is_changed = queue.state.filters != queue.stored.filters
                || queue.state.block.is_some() != queue.stored.block.is_some();
            queue.registration.is_some() || (queue.is_owner && is_changed)
        })
    }

    fn get_identity(&self, key: QueueKey) -> (Option<ConsumerKey>, ConsumerOwner) {
        match key.group {
            None => (self.settings.consumer_key, self.settings.owner),
            Some(group) => {
                (Some(build_group_key(group)), ConsumerOwner { epoch: 0, ..self.settings.owner })
            }
        }
    }

    /// Starts the request that `queue` needs next, unless one is in flight.
    pub(crate) fn synchronize_consumer(
        &mut self,
        environment: &mut impl Environment,
        queue: &mut Queue,
    ) {
        let now = environment.get_time();
        if let Some(request) = &queue.request {
            let stall_time = request.start_time + STALL_TIMEOUT;
            return [stall_time]
                .into_iter()
                .filter(|&time| now < time)
                .for_each(|time| environment.request_wake(time));
        } else if now < queue.retry_time {
            return environment.request_wake(queue.retry_time);
        }
        let is_passing = |entry: &&Entry| {
            entry.is_tracked && (entry.stage != Stage::Withheld || entry.drop_cause.is_some())
        };
        let has_consumer = self.get_identity(queue.key).0.is_some();
        let claim_token = match queue.registration.is_some() || queue.reclaimed_block.is_some() {
            true => Some(MAX_TOKEN),
            false => queue.entries.iter().rfind(is_passing).map(Entry::get_fencing_token),
        };
        let last_selected = queue.history.as_ref().and_then(|history| history.last_selected);
        let claim_token =
            claim_token.max(last_selected).filter(|_| has_consumer && !queue.is_owner);
        if let Some(through) = claim_token {
            let lease_ms =
                if queue.key.group.is_some() { GROUP_LEASE_MS } else { SESSION_LEASE_MS };
            return self.submit_request(
                environment,
                queue,
                ConsumerChange::Claim { through, lease_ms },
            );
        }
        if queue.is_owner && queue.history.is_none() {
            self.apply_registration(environment, queue);
            self.update_consumer(environment, queue);
        }
        if queue.request.is_none() && (queue.history.is_some() || queue.needs_verification) {
            self.submit_request(environment, queue, ConsumerChange::None);
        }
    }

    /// Stores the state of `queue`, if that has changed.
    pub(crate) fn update_consumer(
        &mut self,
        environment: &mut impl Environment,
        queue: &mut Queue,
    ) {
        if queue.request.is_some() || queue.history.is_some() {
            return;
        }
        let tracked = || queue.entries.iter().filter(|entry| entry.is_tracked);
        let unfinished = tracked().find(|entry| {
            entry.stage != Stage::Finished
                && !(entry.stage == Stage::Published
                    && is_mutation_active("commit_cursor_at_publish"))
        });
        let resumable = queue.state.exchanges.first().map(|exchange| exchange.token);
        let end = unfinished.map(Entry::get_fencing_token).into_iter().chain(resumable).min();
        let finished = tracked()
            .map(Entry::get_fencing_token)
            .take_while(|&token| end.is_none_or(|end| token < end));
        let cursor = finished.fold(queue.cursor, FencingToken::max);
        let open = tracked()
            .filter(|entry| entry.get_fencing_token() > cursor)
            .filter_map(Entry::describe_exchange);
        let mut exchanges = Vec::from_iter(open.chain(queue.state.exchanges.iter().copied()));
        exchanges.sort_by_key(|exchange| exchange.token);
        // A discarded command beyond the limit blocks the later entries until the cursor reaches it.
        let mut count = 0;
        exchanges.retain(|exchange| {
            count += 1;
            count <= MAX_STORED_EXCHANGE_COUNT || exchange.stage != DeliveryStage::Completed
        });
        let block = queue.state.block.map(|block| self.packet_ids.describe_block(block.index));
        let unstarted = tracked().find(|entry| entry.describe_exchange().is_none());
        let started = tracked()
            .map(Entry::get_fencing_token)
            .take_while(|&token| unstarted.is_none_or(|entry| token < entry.get_fencing_token()));
        let started_through = started.fold(queue.state.started_through, FencingToken::max);
        let state = ConsumerState {
            block,
            exchanges,
            epoch: queue.stored.epoch,
            started_through: if started_through > cursor {
                started_through
            } else {
                Default::default()
            },
            ..queue.state.clone()
        };
        if (cursor, &state) != (queue.stored_cursor, &queue.stored) {
            let state =
                codec::encode(&ConsumerState { epoch: self.settings.owner.epoch, ..state }).into();
            queue.revision += 1;
            let revision = queue.revision;
            self.submit_request(
                environment,
                queue,
                ConsumerChange::Update { revision, cursor, state },
            );
        }
    }

    fn submit_request(
        &self,
        environment: &mut impl Environment,
        queue: &mut Queue,
        change: ConsumerChange,
    ) {
        let (key, owner) = self.get_identity(queue.key);
        let commands_through = queue.history.as_ref().map(|history| history.through);
        let is_unreleased =
            |entry: &&Entry| entry.message.is_command() && entry.stage < Stage::Released;
        let first_command = queue.entries.iter().find(is_unreleased).map(Entry::get_fencing_token);
        let values_after = commands_through.map(|_| FencingToken::default()).or(first_command);
        let now = environment.get_time();
        queue.request = Some(PendingRequest {
            start_time: now,
            claim_token: if let ConsumerChange::Claim { through, .. } = change {
                Some(through)
            } else {
                None
            },
            is_update: matches!(change, ConsumerChange::Update { .. }),
            reads_history: commands_through.is_some(),
            reads_retained_events: values_after.is_some(),
        });
        environment.request_wake(now + STALL_TIMEOUT);
        let request = ConsumerRequest { key, owner, change, commands_through, values_after };
        environment.submit_request(queue.key, &queue.cell, request);
    }

    /// Takes the result of [`Environment::submit_request`].
    pub fn handle_reply(
        &mut self,
        environment: &mut impl Environment,
        key: QueueKey,
        reply: ConsumerReply,
    ) -> Result<(), CloseCause> {
        let Some(mut queue) = self.queues.remove(&key) else { return Ok(()) };
        let result = self.apply_reply(environment, &mut queue, reply);
        self.queues.insert(key, queue);
        result
    }

    fn apply_reply(
        &mut self,
        environment: &mut impl Environment,
        queue: &mut Queue,
        mut reply: ConsumerReply,
    ) -> Result<(), CloseCause> {
        let Some(request) = queue.request.take() else { return Ok(()) };
        let (was_owner, now) = (queue.is_owner, environment.get_time());
        let exists = reply.consumer.is_some();
        let consumer = reply.consumer.take().unwrap_or_default();
        queue.is_owner = exists && consumer.owner == self.get_identity(queue.key).1;
        let is_refused = request.claim_token.is_some_and(|through| consumer.cursor < through);
        if !queue.is_owner && (was_owner || is_refused) {
            if !exists && !was_owner && queue.entries.iter().all(|entry| !entry.is_tracked) {
                // The cell does not exist, so it has no commands and no block.
                queue.registration = None;
                let block = queue.reclaimed_block.take();
                block.into_iter().for_each(|index| self.packet_ids.free_block(environment, index));
            } else if queue.key.group.is_some() {
                // Another member continues, and reports the commands that this one has started.
                queue.entries.iter_mut().filter(|entry| entry.is_tracked).for_each(|entry| {
                    match entry.stage {
                        Stage::Prepared => entry.cancel_single_attempt(),
                        Stage::Published => {
                            (entry.stage, entry.is_settled) = (Stage::Finished, true)
                        }
                        _ => {}
                    }
                });
                queue.retry_time = now + GROUP_RETRY_DELAY;
            } else {
                return Err(CloseCause::Conflict);
            }
        }
        let stored: ConsumerState = codec::decode(&consumer.state).unwrap_or_default();
        (queue.stored_cursor, queue.watermark) = (consumer.cursor, reply.watermark);
        queue.cursor = queue.cursor.max(consumer.cursor);
        if !was_owner || !queue.is_owner {
            queue.revision = consumer.revision;
            self.adopt_state(environment, queue, stored);
        } else if request.is_update {
            queue.stored = stored;
        }
        if let Some(log) = &reply.legacy_log {
            let completed =
                log.deliveries.iter().filter(|other| other.stage == DeliveryStage::Completed);
            queue.cursor = completed
                .map(|other| other.token)
                .fold(queue.cursor.max(log.low_watermark), Ord::max);
        }
        if request.reads_history
            && let Some(history) = queue.history.take()
        {
            self.queue_history(environment, queue, &history, &reply);
        }
        let cursor = queue.cursor;
        queue.entries.retain(|entry| !entry.is_tracked || cursor < entry.get_fencing_token());
        if let Some(log) = reply.legacy_log.as_ref().filter(|_| queue.is_owner) {
            self.adopt_legacy_log(queue, log);
        }
        if request.reads_retained_events {
            self.mark_cancelled_commands(environment, queue, &reply);
            // A reply can wait at a paused node while another member takes the consumer.
            let lease_end = request.start_time + Duration::from_millis(GROUP_LEASE_MS);
            queue.verified_until = lease_end.min(now + MAX_DELAY);
            queue.needs_verification = false;
        }
        Ok(())
    }

    /// Continues from what other connections have stored.
    fn adopt_state(
        &mut self,
        environment: &mut impl Environment,
        queue: &mut Queue,
        stored: ConsumerState,
    ) {
        let is_group = queue.key.group.is_some();
        let is_same_session = is_group || stored.epoch >= environment.get_session_epoch();
        let mut state = if is_same_session { stored.clone() } else { ConsumerState::default() };
        let is_loaded = environment.get_record_status() != RecordStatus::Unloaded;
        for &block in state.block.iter().chain(&state.previous_blocks) {
            self.packet_ids.merge_block(environment, block);
        }
        state.block.take_if(|block| {
            is_loaded && !block.is_spare() && !self.packet_ids.is_assigned(block.index, &queue.cell)
        });
        if state.has_gap && !queue.state.has_gap {
            self.mark_gap(queue.key.cell);
        }
        let has_new_filters = state.filters != queue.state.filters;
        (queue.stored, queue.state) = (stored, state);
        if queue.is_owner {
            queue.repeat_lost_reports(environment);
        }
        if has_new_filters {
            self.reselect_entries(environment, queue);
        }
    }

    fn adopt_legacy_log(&mut self, queue: &mut Queue, log: &DeliveryLog) {
        for entry in queue.entries.iter_mut().filter(|entry| entry.is_tracked) {
            let key = (entry.get_fencing_token(), entry.topic_hash);
            if let Some(logged) =
                log.deliveries.iter().find(|other| (other.token, other.topic_hash) == key)
            {
                self.packet_ids.exclude_id(logged.packet_id);
                if entry.stage <= Stage::Prepared && entry.stage != Stage::Withheld {
                    resume_legacy_exchange(entry, logged.stage, logged.packet_id);
                }
            }
        }
    }

    fn queue_history(
        &mut self,
        environment: &mut impl Environment,
        queue: &mut Queue,
        history: &History,
        reply: &ConsumerReply,
    ) {
        let origin = Origin { feed_number: 0, is_history: true };
        // Up to there, only the loaded record of an earlier release shows what was sent.
        let is_record_loaded = environment.get_record_status() != RecordStatus::Unloaded;
        let legacy_watermark =
            reply.legacy_log.as_ref().filter(|_| !is_record_loaded).map(|log| log.watermark);
        let starts = queue.list_filter_starts(history);
        let has_unknown_start = history.group_start.is_some_and(|group| !group.is_complete);
        let expired =
            reply.expired_commands.iter().map(|command| (command, Some(DropCause::EXPIRED)));
        for (command, cause) in reply.commands.iter().map(|command| (command, None)).chain(expired)
        {
            let is_unknown = Some(command.token) <= legacy_watermark;
            let cause = cause.or(is_unknown.then_some(DropCause::UNCONFIRMED));
            let input = (&queue.cell, command, origin);
            let mut selections = self.select_command(environment, input, |_| &starts);
            selections.retain(|selection| selection.matched.filter.group == queue.key.group);
            if selections.is_empty() && queue.key.group.is_none() {
                self.store_removals(environment, queue);
            }
            if selections.is_empty()
                && has_unknown_start
                && queue.precedes_member(environment, command)
            {
                let topic = format!("cells/{}/events/{}", queue.cell, command.name);
                selections.push(Selection {
                    stage: Stage::Queued,
                    drop_cause: Some(DropCause::UNSELECTED),
                    ..Selection::create_placeholder(topic, true)
                });
            }
            for mut selection in selections {
                selection.drop_cause = selection.drop_cause.or(cause.clone());
                let entry = self.create_entry(environment, (command, origin), selection);
                self.add_entry(environment, queue, entry);
            }
        }
        // A command that was dropped after the first batch still arrives in a later one.
        let find_missed = |last: &'_ Event| {
            let dropped =
                reply.dropped_commands.iter().find(|dropped| dropped.name == last.name)?;
            let missed = if dropped.token <= last.token { dropped } else { last };
            let groups =
                self.list_interested_groups(environment, (&queue.cell, missed), Some(&starts));
            let is_queued =
                queue.entries.iter().any(|entry| entry.get_fencing_token() == missed.token);
            let is_selected = groups.iter().filter(|(group, _)| *group == queue.key.group);
            let is_certain = is_selected.map(|&(_, is_certain)| is_certain).max()?;
            (!is_queued).then(|| (is_certain, missed.clone()))
        };
        let missed = history.last_commands.iter().filter_map(find_missed);
        let missed = missed.filter(|(_, missed)| missed.token > queue.cursor);
        if let Some((is_certain, missed)) =
            missed.max_by_key(|(is_certain, missed)| (*is_certain, missed.token))
        {
            let is_tracked = self.get_identity(queue.key).0.is_some();
            let mut selection =
                Selection::create_placeholder(format_gap_topic(&queue.cell), is_tracked);
            selection.stage = Stage::Queued;
            selection.drop_cause =
                Some(if is_certain { DropCause::DROPPED } else { DropCause::UNSELECTED });
            let entry = self.create_entry(environment, (&missed, origin), selection);
            self.add_entry(environment, queue, entry);
        }
    }

    fn mark_cancelled_commands(
        &self,
        environment: &impl Environment,
        queue: &mut Queue,
        reply: &ConsumerReply,
    ) {
        let commands = queue.entries.iter_mut().filter(|entry| entry.message.is_command());
        for entry in commands.filter(|entry| entry.stage < Stage::Released) {
            let token = entry.get_fencing_token();
            let mut values = reply.last_values.iter().filter(|value| value.token > token);
            entry.is_superseded |= values
                .any(|value| environment.has_topic(&queue.cell, &value.name, &entry.message.topic));
            if token < reply.cancellation_watermark && entry.stage != Stage::Withheld {
                entry.drop_cause.get_or_insert(DropCause::UNVERIFIABLE);
            }
        }
    }

    /// Gives each stored exchange to its entry. One whose command the queue lacks gets a placeholder.
    pub(crate) fn resume_exchanges(&mut self, environment: &impl Environment, queue: &mut Queue) {
        let position = self.positions.get(&queue.key.cell).map_or(0, |position| position.version);
        for exchange @ Exchange { token, topic_hash, stage, .. } in
            std::mem::take(&mut queue.state.exchanges)
        {
            if topic_hash == ALL_TOPICS_HASH {
                // A later event may have left, so one finished placeholder replaces the command's entries.
                queue
                    .entries
                    .retain(|entry| entry.get_fencing_token() != token || entry.is_exchange());
            }
            let mut entries =
                queue.entries.iter_mut().filter(|entry| entry.get_fencing_token() == token);
            let is_withheld = |entry: &Entry| entry.stage == Stage::Withheld;
            match entries.find(|entry| entry.topic_hash == topic_hash || is_withheld(entry)) {
                Some(entry) if is_withheld(entry) => queue.state.exchanges.push(exchange),
                Some(entry) => {
                    entry.is_tracked = true;
                    if entry.stage == Stage::Finished {
                        exchange.packet_id.inspect(|&id| self.packet_ids.exclude_id(id));
                    } else {
                        entry.resume_exchange(exchange);
                    }
                }
                None if token.version > position => queue.state.exchanges.push(exchange),
                None => {
                    let mut selection =
                        Selection::create_placeholder(format_gap_topic(&queue.cell), true);
                    selection.stage = Stage::Queued;
                    selection.drop_cause =
                        (stage != DeliveryStage::Completed).then_some(DropCause::UNCONFIRMED);
                    let command = Event {
                        is_retained: false,
                        ..Event::new(token, 0, String::new(), Default::default())
                    };
                    let mut entry =
                        self.create_entry(environment, (&command, Origin::default()), selection);
                    entry.topic_hash = topic_hash;
                    entry.resume_exchange(exchange);
                    queue.insert_entry(entry);
                }
            }
        }
    }

    fn apply_registration(&mut self, environment: &mut impl Environment, queue: &mut Queue) {
        if let Some(mut registration) = queue.registration.take() {
            for filter in std::mem::take(&mut registration.filters) {
                if filter.is_removed {
                    if !has_later_change(&queue.state.filters, &filter) {
                        add_filter(&mut queue.state.filters, filter);
                    }
                    continue;
                }
                // Only the record can show that a stored start belongs to an earlier subscription.
                if queue.key.group.is_none()
                    && environment.get_record_status() != RecordStatus::Unloaded
                {
                    add_filter(&mut queue.state.filters, filter);
                } else {
                    self.record_filter(queue, filter);
                }
            }
            queue.state.has_gap &= !registration.clears_gap;
            // An open exchange delays the block, and its own packets wait for the SUBACK.
            if registration.needs_block
                && queue.state.block.is_none()
                && self.await_block(environment, queue)
                && queue.list_open_ids().next().is_none()
            {
                queue.registration =
                    Some(Registration { needs_block: true, ..Default::default() }.into());
            }
        }
        if queue.pending_block.is_some() {
            self.await_block(environment, queue);
        }
        if !queue.state.previous_blocks.is_empty() && self.has_recorded_ids(environment) {
            queue.state.previous_blocks = Vec::new();
        }
        let Some(index) = queue.reclaimed_block else { return };
        let has_block =
            |state: &ConsumerState| state.block.is_some_and(|block| block.index == index);
        if queue.list_open_ids().next().is_some()
            || environment.get_record_status() != RecordStatus::Available
        {
            queue.reclaimed_block = None;
        } else if environment.is_record_committed(self.packet_ids.revision) {
            if !has_block(&queue.stored) && !has_block(&queue.state) {
                queue.reclaimed_block = None;
                self.packet_ids.free_block(environment, index);
            }
            queue.state.block.take_if(|block| block.index == index);
        }
    }

    /// True if the record has committed every retired ID that the connection knows.
    fn has_recorded_ids(&self, environment: &impl Environment) -> bool {
        environment.get_record_status() != RecordStatus::Unloaded
            && environment.is_record_committed(self.packet_ids.revision)
    }

    pub(crate) fn has_usable_block(&self, queue: &Queue) -> bool {
        queue.state.block.is_some_and(|block| !self.packet_ids.is_block_depleted(block.index))
    }

    /// Gives `queue`, which has no open exchange, the block `index`.
    pub(crate) fn replace_block(
        &self,
        environment: &impl Environment,
        queue: &mut Queue,
        index: u16,
    ) {
        let previous = queue.state.block.replace(self.packet_ids.describe_block(index));
        if !self.has_recorded_ids(environment) && !is_mutation_active("forget_previous_blocks") {
            let previous = previous.map(|block| self.packet_ids.describe_block(block.index));
            queue.state.previous_blocks.extend(previous.filter(|block| block.has_relevant_ids()));
        }
    }

    /// Replaces a missing or depleted block of `queue`. Returns true if that is worth waiting for.
    pub(crate) fn await_block(
        &mut self,
        environment: &mut impl Environment,
        queue: &mut Queue,
    ) -> bool {
        let is_available = environment.get_record_status() == RecordStatus::Available;
        if queue.pending_block.is_none() && !self.has_usable_block(queue) && is_available {
            let threshold = self.settings.reclaim_threshold;
            queue.pending_block = self.packet_ids.assign_block(environment, &queue.cell, threshold);
        }
        let Some((index, revision)) = queue.pending_block else { return false };
        if !environment.is_record_committed(revision) {
            return is_available;
        }
        // The IDs of a previous block no longer change.
        let has_open_id = queue.list_open_ids().next().is_some();
        if !has_open_id {
            queue.pending_block = None;
            self.replace_block(environment, queue, index);
        }
        has_open_id
    }

    /// Starts to take blocks from idle cells, if the session has assigned many.
    pub(crate) fn reclaim_blocks(&mut self, environment: &mut impl Environment) {
        for _ in 0..std::mem::take(&mut self.packet_ids.reclaim_count) {
            if let Some((index, cell)) = self.packet_ids.select_reclaimed_block()
                && !self.queues.contains_key(&QueueKey { cell: cell.id(), group: None })
            {
                let mut queue = self.open_queue(&cell, None);
                queue.reclaimed_block = Some(index);
                self.synchronize_consumer(environment, &mut queue);
                self.insert_queue(queue);
            }
        }
    }
}
