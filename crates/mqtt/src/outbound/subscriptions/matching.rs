//! Finds the topics and filters of an event, and whether they may be outdated.

use cellswarm_delivery::{FilterMatch, Match, Qos, StartSource, StartTime};
use cellswarm_types::{CellName, CellSelector, ClockReading, Event};
use rmqtt_codec::types::QoS;
use tokio::time::Instant;

use super::{TopicSubscriptions, get_swarm_time};
use crate::connection::ConnectionContext;
use crate::outbound::filter::{
    Filter, FilterSource, get_group, hash_filter, list_topics, select_cells, split_share_name,
};
use crate::pattern::Captures;

impl TopicSubscriptions {
    /// True if the peers of this node may know routes that it lacks.
    pub(super) fn has_stale_routes(&self, connection: &ConnectionContext) -> bool {
        let node = connection.session.server.control.node();
        self.depends_on_routes
            && node
                .get_required_catalog_version()
                .is_none_or(|version| self.routes.revision < version)
    }

    /// Returns the parts of a [`cellswarm_delivery::Uncertainty`].
    pub fn get_uncertainty(
        &self,
        connection: &ConnectionContext,
    ) -> Option<(Instant, Option<StartTime>)> {
        let lacks_filters = connection.terms.is_resumed && !connection.record.is_loaded();
        let filters = lacks_filters.then_some((self.creation_time, self.copy_end));
        let routes = self.has_stale_routes(connection).then(|| {
            let since = self.stale_routes_time.get().unwrap_or(connection.now);
            self.stale_routes_time.set(Some(since));
            (since, self.min_start)
        });
        let merge = |(first_time, first_start): (Instant, _), (second_time, second_start)| {
            (
                first_time.max(second_time),
                std::cmp::min_by_key(first_start, second_start, get_swarm_time),
            )
        };
        filters.into_iter().chain(routes).reduce(merge)
    }

    pub fn may_miss_command(&self, cell: &CellName, record: &Event, clock: &ClockReading) -> bool {
        !self.min_start.is_some_and(|start| start.follows_event(record, clock))
            && self.legacy.as_ref().is_none_or(|legacy| legacy.may_miss_command(cell, record))
    }

    pub fn match_event(
        &self,
        connection: &ConnectionContext,
        cell: &CellName,
        event: &Event,
    ) -> Vec<Match> {
        let removed = self.routes.removed_routes.iter().filter(|_| !event.is_retained);
        let removed = removed.map(|removed| (&removed.route, Some(removed.removal.time)));
        let routes = self.routes.list_event_routes().map(|route| (route, None)).chain(removed);
        let mut matches = Vec::new();
        for (route_index, (route, route_removal)) in routes.enumerate() {
            let Some(topics) = list_topics(route, cell, &event.name) else { continue };
            let filters = match topics.get_only_topic() {
                Some(topic) => self.filters.list_candidates(&topic),
                None => self.filters.list_filters().collect(),
            };
            for filter in filters {
                let (_, text) = split_share_name(&filter.text);
                let Some(topic) = topics.match_filter(text) else { continue };
                let progress = self.legacy.as_ref().filter(|_| !event.is_retained).map(|legacy| {
                    let captures = route.topic.match_filter(text, Captures::default());
                    let source = captures.and_then(|captures| select_cells(route, &captures));
                    legacy.find_progress(
                        (cell, event, &topic),
                        filter.start_time,
                        source.map(|cells| cells.compute_id()),
                    )
                });
                let mut description = self.describe_filter(connection, &filter);
                description.has_single_cell = description.may_be_removed && {
                    let captures = route.topic.match_filter(text, Captures::default());
                    let source = captures.and_then(|captures| select_cells(route, &captures));
                    description.group.is_none() && matches!(source, Some(CellSelector::Cell(_)))
                };
                matches.push(Match {
                    topic,
                    filter: description,
                    route_index,
                    route_addition: route.addition.map(|change| change.time),
                    route_removal,
                    progress: progress.unwrap_or_default(),
                });
            }
        }
        matches
    }

    fn describe_filter(
        &self,
        connection: &ConnectionContext,
        Filter { text, state, start_time }: &Filter,
    ) -> FilterMatch {
        let (record, node) = (&connection.record, connection.session.server.control.node());
        let qos = match state.options.qos {
            QoS::AtMostOnce => Qos::AtMostOnce,
            QoS::AtLeastOnce => Qos::AtLeastOnce,
            QoS::ExactlyOnce => Qos::ExactlyOnce,
        };
        FilterMatch {
            hash: hash_filter(text),
            group: get_group(text),
            qos,
            retains_as_published: state.options.retains_as_published,
            start: *start_time,
            start_number: state.start_number,
            replay_number: state.replay_number,
            is_unconfirmed: match qos {
                Qos::AtMostOnce => !record.is_loaded() || !record.is_committed(self.revision),
                _ => {
                    !record.is_loaded()
                        && connection.terms.is_resumed
                        && state.source == FilterSource::Client
                }
            },
            start_source: match state.source {
                _ if record.is_loaded() => StartSource::Connection,
                FilterSource::Client | FilterSource::Record => StartSource::Connection,
                FilterSource::Copy | FilterSource::Zone => StartSource::Copy,
                FilterSource::ClientAndCopy => StartSource::RepeatedCopy,
            },
            has_single_cell: false,
            // Only a node that sees a majority of the members sends UNSUBACK.
            may_be_removed: state.source == FilterSource::Copy
                && (self.was_isolated || node.may_be_isolated()),
        }
    }
}
