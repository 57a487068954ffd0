//! Converts between a connection's filters and their [`ZoneCopy`].

use std::task::Context;

use bytes::Bytes;
use cellswarm_types::{CellError, ClockInstant, SwarmTime};

use super::TopicSubscriptions;
use crate::connection::ConnectionContext;
use crate::outbound::feeds::Feeds;
use crate::outbound::filter::{Filter, FilterSource};
use crate::outbound::zone_writer::ZoneWrite;
use crate::session_store::{EntryKey, RecordCopy, ZoneCopy, encode_value};
use crate::termination::MAX_SESSION_EXPIRY_SECONDS;

impl TopicSubscriptions {
    /// Adds the filters of `copy`. Those that the record may lack are stored there, as after a SUBSCRIBE.
    pub fn load_zone_copy(
        &mut self,
        connection: &mut ConnectionContext,
        feeds: &mut Feeds,
        ZoneCopy { session_epoch, complete_time, filters, mut entries, .. }: ZoneCopy,
    ) -> Result<(), CellError> {
        let encode_filter = |(text, filter, _): &(Box<str>, _, _)| {
            (EntryKey::Filter(text.to_string()), encode_value(filter))
        };
        entries.extend(filters.iter().map(encode_filter));
        entries.push((EntryKey::SessionEpoch, encode_value(&session_epoch)));
        let copy =
            RecordCopy { entries, is_complete: complete_time > 0, connection_time: complete_time };
        self.load_copy(connection, feeds, &copy, FilterSource::Zone)?;
        for (text, stored, source) in filters {
            if source.is_from_client() {
                self.revision =
                    connection.record.put_entry(EntryKey::Filter(text.to_string()), &stored);
            }
            if source != FilterSource::Zone
                && let Some(mut filter) = self.filters.find_filter(&text)
            {
                filter.state.source = source;
                self.filters.replace_filter(&text, Some(filter));
            }
        }
        if let Some(writer) = &mut self.zone_writer {
            writer.session_epoch = Some(session_epoch);
        }
        Ok(())
    }

    /// Makes a loaded record name this node's zone, before that gets a filter.
    pub(super) fn store_zone(&mut self, connection: &mut ConnectionContext) {
        let writer = self.zone_writer.as_mut().filter(|_| connection.record.is_loaded());
        if let Some(zone) = writer.and_then(|writer| writer.take_unrecorded_zone()) {
            self.revision = connection.record.put_entry(EntryKey::Zone(zone), &());
        }
    }

    pub fn mark_zone_copy_outdated(&mut self) {
        self.zone_writer.iter_mut().for_each(|writer| writer.is_outdated = true);
    }

    /// Keeps the progress that an earlier release has stored in `entries` for the zone's copy.
    pub(super) fn copy_legacy_entries(
        &mut self,
        entries: &[(EntryKey, Bytes)],
        time: Option<SwarmTime>,
    ) {
        let Some(writer) = &mut self.zone_writer else { return };
        writer.legacy_entries = time.filter(|_| self.legacy.is_some()).map_or(Vec::new(), |time| {
            let progress = entries.iter().filter(|(key, _)| key.is_legacy_progress()).cloned();
            progress.chain([(EntryKey::MigrationTime, encode_value(&time))]).collect()
        });
    }

    /// Writes the filters to the zone once the record has them, or does not answer.
    pub fn poll_zone_copy(&mut self, context: &mut Context, connection: &mut ConnectionContext) {
        let Some(writer) = &mut self.zone_writer else { return };
        writer.poll_requests(context, connection, self.session_epoch);
        if writer.needs_write()
            && (connection.record.is_committed(self.revision)
                || connection.record.is_unavailable(connection.now))
        {
            self.start_zone_write(connection, None);
            self.poll_zone_copy(context, connection);
        }
    }

    /// Returns the last write of a connection that has ended.
    pub fn finish_zone_copy(&mut self, connection: &ConnectionContext) -> Option<ZoneWrite> {
        let may_expire = connection.terms.expiry_seconds < MAX_SESSION_EXPIRY_SECONDS;
        if self.zone_writer.as_ref()?.is_outdated || may_expire {
            let time = connection.session.server.control.node().read_clock().get_instant();
            self.start_zone_write(connection, may_expire.then_some(time));
        }
        self.zone_writer.as_mut()?.take_write()
    }

    fn start_zone_write(
        &mut self,
        connection: &ConnectionContext,
        disconnect_time: Option<ClockInstant>,
    ) {
        let Some(writer) = &mut self.zone_writer else { return };
        let (record, terms) = (&connection.record, &connection.terms);
        let removal = (!self.removed_filters.is_empty())
            .then(|| (EntryKey::RemovedFilters, self.removed_filters.encode_committed()));
        let copy = ZoneCopy {
            session_epoch: self.session_epoch,
            disconnect_time,
            entries: Vec::from_iter(removal),
            ..ZoneCopy::new(terms.epoch, terms.expiry_seconds)
        };
        let is_recorded = record.is_loaded() && record.is_committed(self.revision);
        let add_source = |filter: Filter| {
            let source = filter.state.source;
            (
                filter,
                if is_recorded || source == FilterSource::Record {
                    FilterSource::Zone
                } else {
                    source
                },
            )
        };
        let complete_time = match record.is_loaded() || !terms.is_resumed {
            true => self.start_time.swarm_time,
            false => self.copy_time,
        };
        writer.start_write(
            connection,
            copy,
            self.filters.list_filters().map(add_source),
            complete_time,
        );
    }
}
