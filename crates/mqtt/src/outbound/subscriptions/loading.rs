//! Loads the filters of a resumed session from its record, or from a copy of that.

use std::collections::BTreeMap;

use bytes::Bytes;
use cellswarm_types::{COMMAND_RETENTION_MS, CellError, SwarmTime};
use rmqtt_codec::types::QoS;

use super::{TopicSubscriptions, find_entry, get_swarm_time};
use crate::connection::ConnectionContext;
use crate::epoch::ConnectionEpoch;
use crate::outbound::feeds::Feeds;
use crate::outbound::filter::{Filter, FilterSource, FilterState, StoredFilter, split_share_name};
use crate::outbound::filter_list::FilterList;
use crate::outbound::legacy_progress::LegacyRecord;
use crate::outbound::zone_writer::ZoneWriter;
use crate::route_table::RESERVED_TOPIC_PREFIX;
use crate::session_store::{EntryKey, RecordCopy, decode_value};

impl TopicSubscriptions {
    /// Adds the filters of a copy of a record that is not loaded.
    pub fn load_copy(
        &mut self,
        connection: &ConnectionContext,
        feeds: &mut Feeds,
        copy: &RecordCopy,
        source: FilterSource,
    ) -> Result<(), CellError> {
        self.load_entries(connection, feeds, &copy.entries, source)?;
        self.mark_zone_copy_outdated();
        let starts = self
            .filters
            .list_filters()
            .filter(|filter| filter.state.options.qos != QoS::AtMostOnce);
        let latest_start = starts.map(|filter| filter.start_time).max_by_key(get_swarm_time);
        self.copy_end = latest_start.flatten().filter(|_| copy.is_complete);
        self.copy_time = if copy.is_complete { copy.connection_time } else { 0 };
        Ok(())
    }

    pub fn load_record(
        &mut self,
        connection: &mut ConnectionContext,
        feeds: &mut Feeds,
        entries: &[(EntryKey, Bytes)],
    ) -> Result<(), CellError> {
        self.session_epoch = connection.terms.epoch;
        let migration_time = self.load_entries(connection, feeds, entries, FilterSource::Record)?;
        self.is_epoch_stored = find_entry(entries, &EntryKey::SessionEpoch).is_some();
        if let Some(time) = migration_time.filter(|_| !self.is_epoch_stored) {
            connection.record.put_entry(EntryKey::MigrationTime, &time);
        } else if !self.is_epoch_stored {
            // The session has begun while its zone was cut off.
            let epoch = self.zone_writer.as_ref().and_then(|writer| writer.session_epoch);
            self.session_epoch = epoch.unwrap_or(self.session_epoch);
        }
        ZoneWriter::load_record(&mut self.zone_writer, connection, entries);
        self.store_zone(connection);
        for key in connection.record.take_deleted_keys() {
            if let EntryKey::Filter(text) = key
                && self
                    .removals
                    .iter()
                    .any(|removal| removal.texts.iter().any(|other| **other == text))
            {
                self.add_pending_removal(connection, &text);
            }
        }
        if self.filters.count_filters() > 0 {
            self.store_session_epoch(connection);
        }
        for (key, _) in entries {
            let is_expired = self.legacy.is_none()
                && (key.is_legacy_progress() || *key == EntryKey::MigrationTime);
            if is_expired || key.is_obsolete() {
                connection.record.delete_entry(key.clone());
            }
        }
        self.reserve_filter_memory(connection, None);
        Ok(())
    }

    /// Replaces the filters of the copy with those of `entries`. Returns the time of the migration, if
    /// an earlier release has written them.
    fn load_entries(
        &mut self,
        connection: &ConnectionContext,
        feeds: &mut Feeds,
        entries: &[(EntryKey, Bytes)],
        source: FilterSource,
    ) -> Result<Option<SwarmTime>, CellError> {
        let (mut copied, mut filters): (BTreeMap<_, _>, BTreeMap<_, _>) = self
            .filters
            .list_filters()
            .map(|filter| (filter.text.clone(), filter))
            .partition(|(_, filter)| filter.state.source.is_copy());
        let (now, mut has_stored_filter) = (self.start_time.swarm_time, false);
        self.min_stored_time = now;
        for (key, value) in entries {
            let EntryKey::Filter(text) = key else { continue };
            let StoredFilter { options, start_time: stored_start } =
                StoredFilter::decode_entry(value)?;
            self.min_stored_time =
                self.min_stored_time.min(get_swarm_time(&stored_start).unwrap_or(0));
            has_stored_filter = true;
            if options.qos != QoS::AtMostOnce {
                self.min_start = std::cmp::min_by_key(self.min_start, stored_start, get_swarm_time);
            }
            // A resumed session gets all current values, and has queued no commands at QoS 0.
            let filter = filters.entry(text.as_str().into()).or_insert_with(|| {
                let mut state =
                    FilterState { source, ..FilterState::new(options, feeds.get_next_number()) };
                match copied.remove(text.as_str()) {
                    Some(Filter {
                        state: FilterState { start_number, replay_number, .. }, ..
                    }) => state = FilterState { start_number, replay_number, ..state },
                    None => self
                        .list_sources(connection, text)
                        .into_iter()
                        .for_each(|cells| feeds.request_feed(cells)),
                }
                Filter { text: text.as_str().into(), state, start_time: Some(self.start_time) }
            });
            if options.qos != QoS::AtMostOnce {
                filter.start_time = stored_start;
            }
            self.depends_on_routes |= !split_share_name(text).1.starts_with(RESERVED_TOPIC_PREFIX);
        }
        self.filters = FilterList::new(filters.into_values().collect());
        for text in copied.keys() {
            self.release_sources(connection, self.list_sources(connection, text));
        }
        self.has_changes = true;
        let stored_epoch = find_entry(entries, &EntryKey::SessionEpoch)
            .map(|value| decode_value(value))
            .transpose()?;
        self.removed_filters.load_entry(find_entry(entries, &EntryKey::RemovedFilters), now)?;
        let is_recent = |time: &SwarmTime| now.saturating_sub(*time) < COMMAND_RETENTION_MS;
        let is_legacy = has_stored_filter && stored_epoch.is_none();
        if is_legacy || stored_epoch.is_some() {
            let min_epoch =
                if source.is_copy() { self.session_epoch } else { ConnectionEpoch::default() };
            self.session_epoch = min_epoch.max(stored_epoch.unwrap_or_default());
        }
        let migration_time =
            find_entry(entries, &EntryKey::MigrationTime).map(|value| decode_value(value));
        let migration_time: Option<SwarmTime> =
            migration_time.transpose()?.or(is_legacy.then_some(now));
        self.legacy = migration_time
            .filter(is_recent)
            .map(|time| LegacyRecord::decode(entries, time).map(Box::new))
            .transpose()?;
        self.copy_legacy_entries(entries, migration_time);
        Ok(migration_time)
    }
}
