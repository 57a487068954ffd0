//! Removes the filters of an UNSUBSCRIBE once the session record has lost them, and sends its UNSUBACK.

use cellswarm_delivery::Delivery;
use cellswarm_types::CellSelector;
use rmqtt_codec::types::QoS;
use rmqtt_codec::v5::{Packet, Unsubscribe, UnsubscribeAck, UnsubscribeAckReason};

use super::{POLL_INTERVAL, TopicSubscriptions, create_removal};
use crate::connection::ConnectionContext;
use crate::outbound::filter::{get_group, hash_filter};
use crate::pattern::is_valid_filter;
use crate::session_store::{EntryKey, Revision};

/// An UNSUBSCRIBE that waits for the record.
pub(super) struct Removal {
    pub revision: Revision,
    pub texts: Vec<Box<str>>,
    pub acknowledgement: UnsubscribeAck,
}

impl TopicSubscriptions {
    /// Returns true if a removal of the filter `text` was waiting for the record.
    pub(super) fn cancel_removal(&mut self, text: &str) -> bool {
        let cancel =
            |removal: &mut Removal| removal.texts.extract_if(.., |other| **other == *text).count();
        self.removals.iter_mut().map(cancel).sum::<usize>() > 0
    }

    pub fn handle_unsubscribe(
        &mut self,
        connection: &mut ConnectionContext,
        unsubscribe: Unsubscribe,
    ) {
        let mut revision = self.removals.back().map(|removal| removal.revision).unwrap_or_default();
        let (mut texts, mut status) = (Vec::new(), Vec::new());
        for text in &unsubscribe.topic_filters {
            let filter = self.filters.find_filter(text);
            let is_present = filter.is_some();
            if connection.record.is_persistent()
                && filter.is_some_and(|filter| filter.state.options.qos != QoS::AtMostOnce)
            {
                self.add_pending_removal(connection, text);
            }
            // An earlier connection may have ended before the cells stored its removal of the filter.
            let may_be_stored = !connection.record.is_loaded() || !self.removed_filters.is_empty();
            if is_present || (may_be_stored && is_valid_filter(text)) {
                revision = connection.record.delete_entry(EntryKey::Filter(text.to_string()));
                texts.push(Box::from(&**text));
            }
            status.push(match is_present {
                true => UnsubscribeAckReason::Success,
                false => UnsubscribeAckReason::NoSubscriptionExisted,
            });
        }
        let packet_id = unsubscribe.packet_id;
        let acknowledgement =
            UnsubscribeAck { packet_id, properties: Vec::new(), reason_string: None, status };
        self.removals.push_back(Removal { revision, texts, acknowledgement });
        if !connection.record.is_persistent() {
            // A SUBSCRIBE that follows at once starts a new filter.
            self.remove_committed_filters(connection, None);
        }
    }

    pub(super) fn add_pending_removal(&mut self, connection: &mut ConnectionContext, text: &str) {
        if get_group(text).is_none() {
            let sources = self.list_sources(connection, text);
            let has_pattern = sources.iter().any(|cells| matches!(cells, CellSelector::Pattern(_)));
            self.removed_filters.add_pending(create_removal(connection, text), has_pattern);
            self.store_removed_filters(connection);
        }
    }

    pub(super) fn store_removed_filters(&self, connection: &mut ConnectionContext) {
        if connection.record.is_loaded() {
            connection.record.put_entry(EntryKey::RemovedFilters, self.removed_filters.get_entry());
        }
    }

    pub(super) fn remove_committed_filters(
        &mut self,
        connection: &ConnectionContext,
        mut delivery: Option<&mut Delivery>,
    ) {
        let committed = self
            .removals
            .iter_mut()
            .take_while(|removal| connection.record.is_committed(removal.revision));
        for text in Vec::from_iter(committed.flat_map(|removal| std::mem::take(&mut removal.texts)))
        {
            if self.filters.replace_filter(&text, None).is_some() {
                self.mark_zone_copy_outdated();
            }
            let sources = self.list_sources(connection, &text);
            let has_queue = !self.removed_filters.is_empty();
            if let Some(delivery) =
                delivery.as_mut().filter(|_| has_queue && get_group(&text).is_none())
            {
                let removal = self.removed_filters.commit_removal(hash_filter(&text));
                delivery.unregister_filter(
                    &sources,
                    removal.unwrap_or_else(|| create_removal(connection, &text)),
                );
            }
            self.release_sources(connection, sources);
        }
    }

    /// An UNSUBACK is sent once the record, its zones and the filter's cells have stored the removal.
    pub fn acknowledge_removals(
        &mut self,
        connection: &mut ConnectionContext,
        delivery: &Delivery,
    ) {
        while let Some(removal) = self.removals.front()
            && self.acknowledgements.is_empty()
            && removal.texts.is_empty()
            && connection.record.is_committed(removal.revision)
            && !delivery.is_unregistering()
            && (self.removed_filters.is_empty()
                || self.zone_writer.as_ref().is_none_or(|writer| writer.is_settled()))
        {
            // The majority of a partition sends commands to the filters in its copy of the record.
            if connection.record.is_persistent()
                && connection.session.server.control.node().may_be_isolated()
            {
                connection.request_wake(connection.now + POLL_INTERVAL);
                break;
            } else if let Some(removal) = self.removals.pop_front() {
                connection.packets.queue_packet(Packet::from(removal.acknowledgement));
            }
        }
    }
}
