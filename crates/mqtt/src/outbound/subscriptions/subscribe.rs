//! Adds the filters of a SUBSCRIBE within the limits, and sends its SUBACK.

use cellswarm_delivery::{Delivery, FilterStart, StartTime};
use cellswarm_node::is_under_memory_pressure;
use cellswarm_types::CellSelector;
use rmqtt_codec::types::QoS;
use rmqtt_codec::v5::{
    RetainHandling, Subscribe, SubscribeAck, SubscribeAckReason, SubscriptionOptions,
};
use tokio::time::Instant;

use super::{POLL_INTERVAL, TopicSubscriptions};
use crate::connection::ConnectionContext;
use crate::drops::DropReason;
use crate::outbound::feeds::Feeds;
use crate::outbound::filter::{
    Filter, FilterOptions, FilterSource, FilterState, SHARE_PREFIX, StoredFilter, get_group,
    hash_filter, resolve_sources, split_share_name,
};
use crate::output_memory::MIN_FREE_BYTES;
use crate::pattern::is_valid_filter;
use crate::route_table::RESERVED_TOPIC_PREFIX;
use crate::session_store::EntryKey;

const MAX_FILTER_COUNT: usize = 8192;
/// The limit for new filters while the node is short of memory.
const MAX_FILTER_COUNT_UNDER_PRESSURE: usize = 4;
/// Further filters are charged to the token's memory, with their text and [`BYTES_PER_FILTER`].
pub(super) const UNCHARGED_FILTER_COUNT: usize = 128;
const BYTES_PER_FILTER: usize = 160;

fn is_valid_subscription(text: &str) -> bool {
    let (share_name, filter) = split_share_name(text);
    let is_valid_name = |name: &str| !name.is_empty() && !name.contains(['+', '#']);
    is_valid_filter(text)
        && !filter.is_empty()
        && share_name.map_or(!text.starts_with(SHARE_PREFIX), is_valid_name)
}

impl TopicSubscriptions {
    pub fn handle_subscribe(
        &mut self,
        connection: &mut ConnectionContext,
        (feeds, delivery): (&mut Feeds, &mut Delivery),
        subscribe: Subscribe,
    ) {
        // The clocks of all nodes place this start after the SUBSCRIBE, and before the deadline.
        let clock = connection.session.server.control.node().read_clock();
        let margin = clock.get_ordering_margin();
        let start = (StartTime::new(&clock.add_duration(margin)), Instant::now() + 2 * margin);
        let add_filter = |(text, options): &(_, SubscriptionOptions)| {
            let text: &str = AsRef::as_ref(text);
            self.add_filter(connection, (feeds, delivery), text, *options, start).unwrap_or_else(
                |refusal| {
                    let reason = DropReason::new("subscription_refused", format!("{refusal:?}"));
                    connection.session.record_skipped_delivery(text, &reason);
                    refusal
                },
            )
        };
        let status = subscribe.topic_filters.iter().map(add_filter).collect();
        let packet = SubscribeAck {
            packet_id: subscribe.packet_id,
            properties: Vec::new(),
            reason_string: None,
            status,
        };
        self.acknowledgements.push(packet.into());
        self.store_session_epoch(connection);
        self.store_zone(connection);
    }

    pub(super) fn store_session_epoch(&mut self, connection: &mut ConnectionContext) {
        if connection.record.is_loaded() && !std::mem::replace(&mut self.is_epoch_stored, true) {
            connection.record.put_entry(EntryKey::SessionEpoch, &self.session_epoch);
        }
    }

    /// Charges the filters, and one more with `added_bytes` of text. Leaves room for events.
    pub(super) fn reserve_filter_memory(
        &mut self,
        connection: &ConnectionContext,
        added_bytes: Option<usize>,
    ) -> bool {
        let filter_count = self.filters.count_filters() + usize::from(added_bytes.is_some());
        if filter_count <= UNCHARGED_FILTER_COUNT {
            self.reservation = None;
            return true;
        }
        let text_bytes = self.filters.count_text_bytes() + added_bytes.unwrap_or(0);
        let byte_count = (filter_count - UNCHARGED_FILTER_COUNT)
            * (BYTES_PER_FILTER + text_bytes / filter_count);
        let budget = &connection.session.credential.memory.responses;
        let reservation =
            self.reservation.get_or_insert_with(|| budget.create_reservation(0).into());
        (added_bytes.is_none() || reservation.try_resize(byte_count + MIN_FREE_BYTES))
            && reservation.try_resize(byte_count)
    }

    fn add_filter(
        &mut self,
        connection: &mut ConnectionContext,
        (feeds, delivery): (&mut Feeds, &mut Delivery),
        text: &str,
        requested: SubscriptionOptions,
        (start, start_deadline): (StartTime, Instant),
    ) -> Result<SubscribeAckReason, SubscribeAckReason> {
        if !is_valid_subscription(text) {
            return Err(SubscribeAckReason::TopicFilterInvalid);
        }
        let sources = resolve_sources(&self.routes, &connection.session.credential, text)?;
        let previous = self.filters.find_filter(text);
        let max_count = if is_under_memory_pressure() {
            MAX_FILTER_COUNT_UNDER_PRESSURE
        } else {
            MAX_FILTER_COUNT
        };
        if previous.is_none()
            && (self.filters.count_filters() >= max_count
                || !self.reserve_filter_memory(connection, Some(text.len())))
        {
            return Err(SubscribeAckReason::QuotaExceeded);
        }
        let options = FilterOptions {
            qos: requested.qos,
            // Otherwise the bridged broker would keep the first value as its retained message.
            retains_as_published: requested.retain_as_published || connection.packets.is_bridge(),
            receives_current_values: requested.retain_handling != RetainHandling::NoAtSubscribe,
        };
        let number = feeds.get_next_number();
        let mut filter = Filter {
            text: text.into(),
            state: FilterState::new(options, number),
            start_time: Some(start),
        };
        let was_removed = self.cancel_removal(text);
        if was_removed && !self.removed_filters.is_empty() {
            self.removed_filters.cancel_removal(hash_filter(text));
            self.store_removed_filters(connection);
        }
        let (mut is_started, mut is_changed) = (false, true);
        if let Some(Filter { state, start_time, .. }) = previous {
            filter.state.start_number = state.start_number;
            // No cell knows which commands were sent at QoS 0.
            is_started = state.options.qos != QoS::AtMostOnce || options.qos == QoS::AtMostOnce;
            if is_started {
                filter.start_time = start_time;
                if state.source.is_copy() || state.source == FilterSource::ClientAndCopy {
                    filter.state.source = FilterSource::ClientAndCopy;
                }
            }
            is_changed = was_removed || state.source.is_copy() || state.options != options;
        }
        let is_replayed = match requested.retain_handling {
            RetainHandling::AtSubscribe => true,
            RetainHandling::AtSubscribeNew => previous.is_none(),
            RetainHandling::NoAtSubscribe => false,
        };
        if !is_replayed {
            filter.state.replay_number =
                previous.as_ref().map_or(0, |previous| previous.state.replay_number);
        }
        let has_queue = connection.record.is_persistent() && options.qos != QoS::AtMostOnce;
        if is_changed {
            let stored = StoredFilter { options, start_time: filter.start_time };
            self.revision = connection.record.put_entry(EntryKey::Filter(text.into()), &stored);
            self.mark_zone_copy_outdated();
        }
        if !is_started {
            // Otherwise the first read of each cell shows where the filter starts.
            let has_pattern = sources.iter().any(|cells| matches!(cells, CellSelector::Pattern(_)));
            self.awaits_start |= has_queue || has_pattern;
            // Consumers may have this filter from a connection whose SUBSCRIBE never reached the record.
            if has_queue
                && has_pattern
                && connection.terms.is_resumed
                && connection.record.is_loaded()
            {
                self.add_pending_removal(connection, text);
                self.removed_filters.commit_removal(hash_filter(text));
            }
            self.start_deadline = self.start_deadline.max(Some(start_deadline));
        }
        for cells in sources {
            if let (CellSelector::Cell(cell), Some(start)) = (&cells, filter.start_time)
                && has_queue
                && is_changed
            {
                let registered = FilterStart::new(hash_filter(text), start);
                delivery.register_filter(
                    (cell, get_group(text)),
                    registered,
                    options.qos == QoS::ExactlyOnce,
                );
            }
            if is_replayed || previous.is_none() {
                feeds.request_feed(cells);
            }
        }
        self.depends_on_routes |= !split_share_name(text).1.starts_with(RESERVED_TOPIC_PREFIX);
        self.filters.replace_filter(text, Some(filter));
        self.has_changes = true;
        Ok(match options.qos {
            QoS::AtMostOnce => SubscribeAckReason::GrantedQos0,
            QoS::AtLeastOnce => SubscribeAckReason::GrantedQos1,
            QoS::ExactlyOnce => SubscribeAckReason::GrantedQos2,
        })
    }

    /// A SUBACK is sent once every later event will reach the session. Returns true if one waits
    /// only for the clocks, the record or a registration, which is brief, so that events can follow it.
    pub fn send_acknowledgements(
        &mut self,
        connection: &mut ConnectionContext,
        feeds: &Feeds,
        is_registering: bool,
    ) -> bool {
        if let Some(deadline) = self.start_deadline.filter(|&deadline| connection.now < deadline) {
            connection.request_wake(deadline);
        }
        if self.stale_routes_time.get().is_some() {
            connection.request_wake(connection.now + POLL_INTERVAL);
        }
        if !self.acknowledgements.is_empty() {
            if feeds.is_starting() {
                return false;
            } else if (self.awaits_start && self.is_filter_starting(connection.now))
                || is_registering
                || self.zone_writer.as_ref().is_some_and(|writer| writer.is_writing(connection))
                || !(connection.record.is_committed(self.revision)
                    || connection.record.is_unavailable(connection.now))
            {
                return true;
            }
            if self.start_deadline.take().is_some() && connection.throttled_since.is_some() {
                connection.request_wake(connection.now);
            }
            self.awaits_start = false;
            std::mem::take(&mut self.acknowledgements)
                .into_iter()
                .for_each(|packet| _ = connection.packets.queue_packet(packet));
        }
        false
    }
}
