//! Moves a value from the swarm that exported it into the swarm that imports it.
//!
//! # Invariants
//!
//! An import replaces only an empty value, so it never overwrites an acknowledged write.
//!
//! A restored cell fires no timer and delivers no send before `Operation::Resume`. Otherwise a send
//! could create a cell that is not restored yet. An incoming send also resumes it, because its
//! source was resumed after the last import, and its handler may set a timer that must not wait.
//! Its delays do not elapse until then. Otherwise a "start" and its "stop" could fire together.

use bytes::Bytes;
use cellswarm_types::codec::encode;
use cellswarm_types::mutation::is_mutation_active;
use cellswarm_types::{
    CellError, ClockInstant, DeploymentNumber, ErrorCode, Event, FOREIGN_DEPLOYMENT, FencingToken,
    ImportSettings, Section, SwarmTime, Value, codec, get_generation, get_generation_start,
};

use super::backup_snapshot::is_snapshot_key;
use super::calendar::is_calendar_bound_key;
use super::events::buffer::{EVENTS, LOGS};
use super::events::consumers::is_consumer_key;
use super::outbox::{OutboxContent, OutboxEntry};
use super::sender_compaction::{EvictionClass, list_sender_entries};
use super::sender_entry::{Activity, SenderEntry};
use super::validation::decode_untrusted_value;
use super::{EventStore, MetadataKey, Transaction, decode_entry};

const SUSPENSION_KEY: [u8; 1] = [MetadataKey::Suspension as u8];

/// Returns a swarm time that had passed when `value`, which may be malformed, was exported.
pub fn get_observed_time(value: &Value) -> SwarmTime {
    let entry = value[Section::Metadata].get(&[MetadataKey::Time as u8]);
    entry.and_then(|entry| codec::decode(entry).ok()).unwrap_or(0)
}

/// Records in a recovered `value` that the events before `generation`, up to `time`, may be lost.
/// A reader that resumes from an earlier time then gets a gap.
pub fn record_recovery_gap(value: &mut Value, generation: u64, time: SwarmTime) {
    let token = FencingToken::at_end_of(get_generation_start(generation));
    super::events::consumers::record_lost_commands(value, token, time);
    for buffer in [EVENTS, LOGS] {
        let metadata = &mut value[Section::Metadata];
        metadata.set(&[buffer.last_dropped_key as u8], Some(encode(&token).into()));
        metadata.set(&[buffer.drop_time_key as u8], Some(encode(&time).into()));
    }
}

pub(crate) fn is_suspended(value: &Value) -> bool {
    value[Section::Metadata].get(&SUSPENSION_KEY).is_some()
}

impl Transaction<'_> {
    pub(super) fn import_value(
        &mut self,
        encoded_value: &[u8],
        settings: &ImportSettings,
    ) -> Result<(), CellError> {
        let generation = settings.generation;
        if self.cell.get_metadata::<u64>(MetadataKey::ImportGeneration) == generation {
            return Ok(());
        }
        if !self.is_cell_empty() && !is_mutation_active("import_overwrites_cell") {
            return Err(ErrorCode::Conflict.with_message(format!(
                "cell {} has acknowledged a write that its import would overwrite; nothing was \
                 changed, stop the clients and restore into a new swarm",
                self.cell.name
            )));
        }
        let imported = decode_untrusted_value(encoded_value, get_generation_start(generation))
            .map_err(|error| {
                ErrorCode::InvalidRequest
                    .with_message(format!("cannot import cell {}: {error}", self.cell.name))
            })?;
        for section in Section::ALL {
            for (key, entry) in imported[section].iter() {
                // The epochs of another swarm's calendar and connections are unrelated to this one's.
                if !is_snapshot_key(section, key)
                    && !is_calendar_bound_key(section, key)
                    && !is_consumer_key(section, key)
                {
                    self.cell.set(section, key, Some(Bytes::copy_from_slice(entry)));
                }
            }
        }
        self.renumber_deployment(settings.source_deployment, settings.deployment);
        // The backup lacks a removed type, so its deployment numbers start anew in this swarm.
        if settings.source_deployment == 0 {
            self.cell.set_metadata(MetadataKey::Deployment, 0u32);
        }
        self.adapt_imported_senders();
        self.adapt_imported_sends(settings.catalog_revision);
        self.cell
            .timers()
            .adapt_imported_timers(settings.source_time.max(get_observed_time(&imported)));
        self.cell.set_metadata(MetadataKey::Suspension, u64::from(imported.has_pending_work()));
        self.cell.set_metadata(MetadataKey::ImportGeneration, generation);
        self.raise_generation(generation);
        Ok(())
    }

    pub(super) fn resume_pending_work(&mut self) {
        if is_suspended(self.cell.value) {
            self.cell.set(Section::Metadata, &SUSPENSION_KEY, None);
            self.cell.timers().resume_timers();
        }
    }

    /// Keeps state that the restored code has written from being migrated again. The numbers above
    /// `old_number` are those of canaries.
    fn renumber_deployment(&mut self, old_number: DeploymentNumber, new_number: DeploymentNumber) {
        for key in [MetadataKey::Deployment, MetadataKey::StateDeployment] {
            let number: DeploymentNumber = self.cell.get_metadata(key);
            if (old_number..FOREIGN_DEPLOYMENT).contains(&number) && old_number > 0 {
                self.cell.set_metadata(key, new_number.saturating_add(number - old_number));
            }
        }
    }

    /// Drops the nodes and connections of the other swarm, and the times on its clock.
    fn adapt_imported_senders(&mut self) {
        use EvictionClass::{Session, Transient};
        self.remove_imported_log();
        for (key, bytes) in list_sender_entries(&self.cell.value[Section::Senders].clone()) {
            let mut entry = SenderEntry::decode_stored(bytes);
            entry.activity = Activity::new(self.get_time_s());
            match EvictionClass::from_entry(key, &entry) {
                Some(Transient | Session) => self.remove_sender(key, &mut entry),
                _ => self.cell.set(Section::Senders, key, Some(entry.encode())),
            }
        }
        let class_keys =
            [Transient, Session].map(|class| [class.count_key(), class.watermark_key()]);
        let time_keys =
            [MetadataKey::Time, MetadataKey::NextPlainEvictionTime, MetadataKey::CompactionTime];
        for key in class_keys.into_iter().flatten().chain(time_keys) {
            self.cell.set(Section::Metadata, &[key as u8], None);
        }
    }

    fn adapt_imported_sends(&mut self, catalog_revision: u64) {
        for (key, bytes) in self.cell.value[Section::Outbox].clone().iter() {
            let mut entry: OutboxEntry = decode_entry(bytes);
            if let OutboxContent::Send(send)
            | OutboxContent::ReservedSend(_, send)
            | OutboxContent::SinkSend(_, send) = &mut entry.content
            {
                send.content.catalog_revision = catalog_revision;
                // A restore is an outage of unknown length, after which every expiry has passed.
                if let Some((start, _)) = &mut send.content.expiry {
                    *start = ClockInstant::from_elapsed_ms(0);
                }
                self.cell.set(Section::Outbox, key, Some(encode(&entry).into()));
            }
        }
    }
}

impl EventStore<'_, '_> {
    /// Moves the current values of earlier generations to the start of this one, in their order. A
    /// device may have seen tokens that a restore or recovery discarded, and would drop lower ones.
    /// Stored events keep their tokens, so that no subscriber receives a command again.
    pub(super) fn renumber_current_values(&mut self) {
        let version = get_generation_start(get_generation(self.cell.base_version));
        if version == 0 {
            return;
        }
        let mut events = self.list_current_values();
        let moved_event = events.iter().rfind(|event| event.token.version == version);
        let first_index = moved_event.map_or(0, |event| event.token.index.saturating_add(1));
        events.retain(|event| event.token.version < version);
        for (event, index) in events.into_iter().zip(first_index..u16::MAX) {
            let event = Event { token: FencingToken { version, index }, ..event };
            self.cell.set(Section::LatestEvents, event.name.as_bytes(), Some(event.encode_entry()));
        }
    }
}
