//! Advances the entries of a queue: discards those that must not be sent, and sends the others in order.
//!
//! ```text
//! Value    PUBLISH
//! QoS 1    PUBLISH -> PUBACK -> commit the cursor
//! QoS 2    commit Published -> PUBLISH -> PUBREC -> commit Released -> PUBREL -> PUBCOMP -> commit the cursor
//! No ID    commit PublishedOnce -> PUBLISH at QoS 1 -> PUBACK -> commit the cursor
//! Dropped  report -> commit the cursor and the retired ID
//! ```
//!
//! # Invariant
//!
//! A packet that can take effect leaves only when every earlier entry is *settled*: no other connection
//! could make it take effect afterwards. Nothing is sent or released after its expiry or cancellation,
//! because some clients act only on the PUBREL.

use std::time::Duration;

use bytes::Bytes;
use cellswarm_types::Timestamp;
use cellswarm_types::mutation::is_mutation_active;

use crate::queue::{Entry, MAX_STORED_EXCHANGE_COUNT, Queue, Stage};
use crate::{CloseCause, Delivery, DropCause, Environment, MAX_DELAY, Qos, RecordStatus};

/// A value waits this long for a command whose client or cell does not answer: twice the limit of a failover.
const ANSWER_TIMEOUT: Duration = Duration::from_secs(10);
/// It waits at least this long for a command that has been unanswered for longer.
const MIN_RETAINED_WAIT: Duration = Duration::from_secs(2);
/// Later events wait this long for the filters and routes that could select a withheld command.
const UNCERTAINTY_TIMEOUT: Duration = Duration::from_secs(3);
/// The oldest withheld commands of a queue beyond this number are passed.
const MAX_WITHHELD_COUNT: usize = 256;
/// The limit on open QoS 2 exchanges.
const MAX_EXCHANGE_COUNT: usize = 16;
/// Without the record, a cell's exchanges use only this fraction of its block. The end of a connection
/// retires their IDs, and the block may have no replacement.
const OPEN_ID_DIVISOR: usize = 4;
/// The limit on commands whose outcome is unknown if the connection ends.
const MAX_SINGLE_ATTEMPT_COUNT: usize = 4;

/// What the entries before one permit it to do.
#[derive(Clone, Copy, PartialEq, PartialOrd)]
enum Permission {
    Nothing,
    /// To get its packet ID, which commits together with their changes.
    Prepare,
    /// Also to send a PUBLISH at QoS 2, which the client executes or releases in order.
    Publish,
    Everything,
}

fn request_later_wake(environment: &mut impl Environment, time: Timestamp) {
    if environment.get_time() < time {
        environment.request_wake(time);
    }
}

impl Delivery {
    pub(crate) fn send_packets(
        &mut self,
        environment: &mut impl Environment,
        queue: &mut Queue,
    ) -> Result<(), CloseCause> {
        queue.needs_verification = false;
        if queue.history.is_none() {
            self.pass_withheld_commands(environment, queue);
            self.discard_entries(environment, queue);
            if queue.is_owner && !queue.state.exchanges.is_empty() {
                self.resume_exchanges(environment, queue);
                self.discard_entries(environment, queue);
            }
            self.send_entries(environment, queue);
        }
        let result = self.limit_retained_wait(environment, queue);
        queue.entries.retain(|entry| entry.is_tracked || entry.stage != Stage::Finished);
        result
    }

    /// Gives a drop cause to each withheld command that a later entry has waited for.
    fn pass_withheld_commands(&self, environment: &mut impl Environment, queue: &mut Queue) {
        let is_withheld = |entry: &Entry| entry.stage == Stage::Withheld;
        let withheld_count = queue.entries.iter().filter(|entry| is_withheld(entry)).count();
        if withheld_count == 0 {
            return;
        }
        let is_waiting = |entry: &Entry| !is_withheld(entry) && entry.stage != Stage::Finished;
        let mut end_index = queue.entries.iter().rposition(is_waiting).unwrap_or(0);
        if let Some(deadline) =
            environment.get_uncertainty().map(|state| state.since + UNCERTAINTY_TIMEOUT)
            && environment.get_time() < deadline
        {
            end_index = 0;
            environment.request_wake(deadline);
        }
        let end_index = end_index.max(withheld_count.saturating_sub(MAX_WITHHELD_COUNT));
        for entry in queue.entries.range_mut(..end_index).filter(|entry| is_withheld(entry)) {
            entry.drop_cause.get_or_insert(DropCause::UNSELECTED);
            entry.stage = Stage::Queued;
        }
    }

    fn discard_entries(&mut self, environment: &mut impl Environment, queue: &mut Queue) {
        let now = environment.get_time();
        for index in 0..queue.entries.len() {
            let entry = &mut queue.entries[index];
            let is_resumable = || {
                queue.state.exchanges.iter().any(|other| other.token == entry.get_fencing_token())
            };
            let is_unknown =
                entry.is_tracked && (!queue.is_owner || (is_resumable() && !entry.is_placeholder));
            if is_unknown || !(Stage::Queued..Stage::Released).contains(&entry.stage) {
                continue;
            }
            let awaits_puback = entry.stage == Stage::Published && entry.packet_id.is_none();
            let expiry_time = entry.message.expiry_time.filter(|_| !awaits_puback);
            let cause = if let Some(cause) = entry.drop_cause.take() {
                cause
            } else if expiry_time.is_some_and(|time| time <= now) {
                match entry.message.create_fallback() {
                    Some(fallback) => {
                        entry.message = fallback;
                        continue;
                    }
                    None => DropCause::EXPIRED,
                }
            } else if entry.is_superseded && entry.wait_time <= now && !entry.is_settled {
                DropCause::SUPERSEDED
            } else if entry.is_tracked
                && entry.get_fencing_token() <= queue.watermark
                && !awaits_puback
            {
                DropCause::UNCONFIRMED
            } else if entry.is_tracked
                && entry.stage == Stage::Queued
                && entry.get_fencing_token() <= queue.state.started_through
                && !is_mutation_active("pass_command_on_one_topic")
            {
                DropCause::UNSELECTED
            } else {
                expiry_time.inspect(|&time| environment.request_wake(time));
                if entry.is_superseded {
                    request_later_wake(environment, entry.wait_time);
                }
                continue;
            };
            self.discard_entry(environment, queue, index, cause);
        }
    }

    fn discard_entry(
        &mut self,
        environment: &mut impl Environment,
        queue: &mut Queue,
        index: usize,
        cause: DropCause,
    ) {
        let entry = &mut queue.entries[index];
        let cause = if entry.may_have_effect { DropCause::UNCONFIRMED } else { cause };
        if cause.is_gap() {
            self.mark_gap(queue.key.cell);
            queue.state.has_gap |= entry.is_tracked && queue.key.group.is_none();
            if entry.is_tracked {
                queue.record_gap_report(environment);
            }
        }
        let entry = &mut queue.entries[index];
        let event = Some(&entry.message.event).filter(|_| !entry.is_placeholder);
        environment.report_drop(&queue.cell, &entry.message.topic, event, cause);
        if let Some(packet_id) = entry.packet_id {
            let was_sent = entry.stage >= Stage::Published || entry.message.is_duplicate;
            if was_sent {
                self.in_flight.remove(&packet_id);
                self.packet_ids.abandon_id(environment, packet_id);
            }
        }
        entry.stage = Stage::Finished;
        (entry.message.event.payload, entry.message.event.fallback) = (Bytes::new(), None);
    }

    fn send_entries(&mut self, environment: &mut impl Environment, queue: &mut Queue) {
        let (mut permission, mut tracked_count) = (Permission::Everything, 0);
        // The topics of one event have no order among themselves.
        let (mut next_permission, mut previous_token) = (permission, None);
        let has_unstored_removal = queue.has_unstored_removal();
        for index in 0..queue.entries.len() {
            let entry = &queue.entries[index];
            if previous_token.replace(entry.get_fencing_token()) != Some(entry.get_fencing_token())
            {
                permission = next_permission;
            }
            tracked_count += usize::from(entry.is_tracked);
            let is_retained = !entry.message.is_command();
            if is_retained && is_mutation_active("value_precedes_commit") {
                permission = Permission::Everything;
            } else if permission == Permission::Nothing
                || (has_unstored_removal && entry.stage == Stage::Queued)
                || (entry.is_tracked && !queue.is_owner && !entry.is_settled)
                || (entry.is_tracked
                    && entry.stage == Stage::Queued
                    && tracked_count > MAX_STORED_EXCHANGE_COUNT)
            {
                return;
            }
            let may_prepare =
                entry.drop_cause.is_none() && !queue.is_stalled(environment.get_time());
            if entry.stage == Stage::Queued && !is_retained && may_prepare {
                self.prepare_command(environment, queue, index, permission);
            }
            self.send_entry(environment, queue, index, permission);
            let entry = &queue.entries[index];
            let limit = match entry.stage {
                _ if entry.is_settled => Permission::Everything,
                Stage::Finished if queue.is_committed(entry) => Permission::Everything,
                Stage::Finished | Stage::Prepared => Permission::Prepare,
                Stage::Published | Stage::Received if entry.packet_id.is_some() => {
                    Permission::Publish
                }
                _ => Permission::Nothing,
            };
            if limit < next_permission {
                next_permission = limit;
            }
        }
    }

    /// Gives the command at `index` a packet ID or a single attempt, if it needs one and there is room.
    fn prepare_command(
        &mut self,
        environment: &mut impl Environment,
        queue: &mut Queue,
        index: usize,
        permission: Permission,
    ) {
        if let Some(filter) = queue.entries[index].filter.take() {
            self.record_filter(queue, *filter);
        }
        let entry = &queue.entries[index];
        let (qos, is_shared) = (entry.message.qos, queue.key.group.is_some());
        if qos != Qos::ExactlyOnce && !(entry.is_tracked && (is_shared || qos == Qos::AtMostOnce)) {
            return;
        }
        // The client's window must keep a free slot even if every exchange is abandoned. Commands that
        // expire get only half of it.
        let divisor = if entry.message.expiry_time.is_some() { 2 } else { 1 };
        let abandoned_count = self.packet_ids.count_abandoned();
        let free_count =
            self.settings.abandoned_limit.div_ceil(divisor).saturating_sub(abandoned_count);
        let limit = free_count.min(MAX_EXCHANGE_COUNT / divisor);
        let mut packet_id = None;
        if qos == Qos::ExactlyOnce && limit > 0 && !is_shared {
            if self.load.exchange_count >= limit || !self.has_exchange_capacity() {
                return;
            } else if !entry.is_tracked {
                let mut ids = std::iter::repeat_with(|| self.packet_ids.allocate_id());
                packet_id = ids.find(|id| !self.in_flight.contains_key(id));
            } else if self.await_block(environment, queue)
                || self.await_spare_block(environment, queue)
            {
                return;
            } else if let Some(block) = queue.state.block {
                let list_ids = || self.packet_ids.list_usable_ids(block.index);
                let usable_count = list_ids().count();
                let is_available = environment.get_record_status() == RecordStatus::Available;
                let max_open_count = match is_available || is_mutation_active("open_whole_block") {
                    true => usable_count,
                    false => usable_count.div_ceil(OPEN_ID_DIVISOR),
                };
                packet_id = list_ids()
                    .take(max_open_count)
                    .find(|&id| queue.list_open_ids().all(|open_id| open_id != id));
                if usable_count > 0 && packet_id.is_none() {
                    return;
                }
            }
        }
        // A member of a group that does not answer must not take the commands of the others.
        let max_count = if is_shared { 1 } else { MAX_SINGLE_ATTEMPT_COUNT };
        if packet_id.is_none() {
            let is_attempt = |entry: &&Entry| entry.is_single_attempt && entry.is_exchange();
            if permission != Permission::Everything
                || queue.entries.iter().filter(is_attempt).count() >= max_count
                || !self.has_free_window(&queue.entries[index].message)
            {
                return;
            }
        }
        let entry = &mut queue.entries[index];
        (entry.stage, entry.packet_id, entry.is_single_attempt) =
            (Stage::Prepared, packet_id, packet_id.is_none());
        entry.message.is_duplicate = false;
        if entry.is_single_attempt {
            entry.message.qos = qos.min(Qos::AtLeastOnce);
        }
        self.load.exchange_count += 1;
        self.load.total_exchange_count += 1;
    }

    /// Sends the next packet of the entry at `index`, if nothing prevents that.
    fn send_entry(
        &mut self,
        environment: &mut impl Environment,
        queue: &mut Queue,
        index: usize,
        permission: Permission,
    ) {
        let (entry, now) = (&queue.entries[index], environment.get_time());
        let (is_command, qos) = (entry.message.is_command(), entry.message.qos);
        let needs_preparation = is_command
            && (qos == Qos::ExactlyOnce
                || (entry.is_tracked && (queue.key.group.is_some() || qos == Qos::AtMostOnce)));
        let required = match entry.stage {
            Stage::Queued if !needs_preparation => Permission::Everything,
            Stage::Prepared if entry.packet_id.is_some() => Permission::Publish,
            Stage::Prepared | Stage::Received => Permission::Everything,
            _ => return,
        };
        if permission < required || entry.drop_cause.is_some() || !queue.is_committed(entry) {
            return;
        } else if !environment.has_write_capacity() {
            self.is_client_blocked = true;
            return;
        }
        let has_window = entry.stage == Stage::Received || self.has_free_window(&entry.message);
        // Neither unread acknowledgements nor the exchanges of another cell may keep a value from the client.
        if !is_command
            && (environment.has_unread_acknowledgements()
                || (!has_window && self.load.has_stalled_exchange))
        {
            queue.entries[index].message.qos = Qos::AtMostOnce;
        } else if !has_window {
            self.is_client_blocked = true;
            for later in queue.entries.range_mut(index..).filter(|later| now < later.wait_time) {
                if later.message.is_command() {
                    (later.wait_time, queue.verified_until) = (now, now);
                    environment.request_wake(now);
                }
            }
            return;
        }
        let entry = &mut queue.entries[index];
        if is_command && entry.wait_time <= now && queue.verified_until <= now {
            queue.needs_verification = true;
            return;
        } else if entry.message.expiry_time.is_some_and(|time| time <= now) {
            return environment.request_wake(now);
        }
        (self.last_sender, queue.progress_time) = (queue.key, now);
        if let Some(packet_id) = entry.packet_id.filter(|_| entry.stage == Stage::Received) {
            self.send_release(environment, queue.key, packet_id);
            entry.stage = Stage::Released;
        } else if let Err(cause) = self.send_publish(
            environment,
            queue.key,
            &queue.cell,
            &mut entry.message,
            entry.packet_id,
        ) {
            return self.discard_entry(environment, queue, index, cause);
        } else if let Some(packet_id) = entry.packet_id {
            if entry.message.is_duplicate {
                self.packet_ids.mark_resent(environment, packet_id);
            }
            entry.stage = Stage::Published;
            return;
        } else {
            let awaits_puback = entry.is_tracked && entry.message.qos != Qos::AtMostOnce;
            entry.stage = if awaits_puback { Stage::Published } else { Stage::Finished };
        }
        self.fallbacks.replace_fallback(&queue.cell, &entry.message);
        let may_be_resent =
            entry.is_tracked && entry.packet_id.is_none() && !entry.is_single_attempt;
        (entry.may_have_effect, entry.is_settled) = (true, !may_be_resent);
        (entry.message.event.payload, entry.message.event.fallback) = (Bytes::new(), None);
    }

    fn has_exchange_capacity(&self) -> bool {
        self.load.total_exchange_count + self.packet_ids.count_abandoned()
            < self.settings.exchange_capacity
    }

    /// False if the unsent command of `entry` waits only for its filters or for its own cell.
    fn is_blocked_by_window(&self, entry: &Entry) -> bool {
        let needs_exchange = entry.stage == Stage::Queued && entry.message.qos == Qos::ExactlyOnce;
        entry.stage != Stage::Withheld
            && (!self.has_free_window(&entry.message)
                || (needs_exchange && !self.has_exchange_capacity()))
    }

    /// Ends the wait of a value for an earlier command whose client or cell does not answer.
    fn limit_retained_wait(
        &mut self,
        environment: &mut impl Environment,
        queue: &mut Queue,
    ) -> Result<(), CloseCause> {
        let is_retained =
            |entry: &Entry| !entry.message.is_command() && entry.stage == Stage::Queued;
        let Some(retained_index) = queue.entries.iter().position(is_retained) else {
            return Ok(());
        };
        let (retained_time, now) =
            (queue.entries[retained_index].queue_time, environment.get_time());
        let is_blocking = |entry: &Entry| {
            !entry.is_settled && (entry.is_tracked || entry.stage != Stage::Finished)
        };
        let request_time = queue.request.as_ref().map(|request| request.start_time);
        // A settled command delays no value, but it holds a slot for which later commands may wait.
        let holds_slot = |entry: &Entry| entry.is_settled && entry.is_exchange();
        let holder_index = queue.entries.iter().position(holds_slot);
        for index in 0..retained_index {
            let entry = &queue.entries[index];
            let is_queued = request_time.is_none() && entry.stage == Stage::Queued;
            let awaited = match holder_index {
                Some(holder_index) if is_queued => &queue.entries[holder_index],
                _ => entry,
            };
            let awaits_client = matches!(awaited.stage, Stage::Published | Stage::Released);
            let deadline = match request_time {
                _ if !is_blocking(entry) => continue,
                _ if awaits_client => {
                    (queue.progress_time + ANSWER_TIMEOUT).max(retained_time + MIN_RETAINED_WAIT)
                }
                Some(time) => time.max(retained_time) + ANSWER_TIMEOUT,
                // The exchanges of another cell, which has no majority, fill the client's window.
                None if self.load.has_stalled_exchange && entry.stage <= Stage::Prepared => {
                    if !self.is_blocked_by_window(entry) {
                        break;
                    }
                    queue.progress_time.max(retained_time + MAX_DELAY) + MIN_RETAINED_WAIT
                }
                None => continue,
            };
            if now < deadline {
                environment.request_wake(deadline);
                break;
            } else if entry.is_tracked
                && !awaits_client
                && (request_time.is_some() || !queue.is_owner)
            {
                // Only the cell can cancel the command, so the value waits. A fallback precedes both.
                self.send_cell_fallbacks(environment, &queue.cell);
                break;
            } else if entry.is_tracked
                && awaits_client
                && !(awaited.message.is_duplicate || awaited.is_single_attempt)
                && !environment.has_unread_acknowledgements()
            {
                return Err(CloseCause::Unanswered);
            } else if queue.key.group.is_some() && queue.verified_until <= now {
                // Another member may have sent the command.
                queue.needs_verification = true;
                break;
            } else if entry.stage != Stage::Finished {
                self.discard_entry(environment, queue, index, DropCause::STALLED);
                environment.request_wake(now);
            }
        }
        Ok(())
    }
}
