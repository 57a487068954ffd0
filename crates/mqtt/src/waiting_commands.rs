//! Finds the commands that persistent sessions have yet to get through one route.

use std::collections::BTreeMap;
use std::sync::Arc;

use cellswarm_api::CellListQuery;
use cellswarm_control::{Control, Deadline};
use cellswarm_delivery::StartTime;
use cellswarm_types::{
    CellError, CellName, CellSelector, ConsumerChange, ConsumerKey, ConsumerOwner, ConsumerReply,
    ConsumerRequest, ErrorCode, Event, FencingToken, Operation,
};
use futures_util::{StreamExt, TryStreamExt, stream};
use rmqtt_codec::types::QoS;

use crate::outbound::{get_group, list_topics, select_cells, split_share_name};
use crate::pattern::Captures;
use crate::route::CompiledRoute;
use crate::route_table::RouteTable;
use crate::session_store::{SHARD_COUNT, list_stored_filters};

const MAX_CONCURRENT_READS: usize = 32;
/// The search ends once it has found this many topics.
const MAX_TOPIC_COUNT: usize = 8;

/// A stored filter that queues the commands of the route.
struct Subscription {
    key: ConsumerKey,
    text: String,
    start: Option<StartTime>,
}

struct Search<'a> {
    control: &'a Control,
    routes: &'a RouteTable,
    route: &'a CompiledRoute,
    deadline: Deadline,
}

/// Returns the topics on which commands wait for `route`, each with their number. It stops after a few.
pub async fn find_waiting_commands(
    control: &Control,
    routes: &RouteTable,
    route: &CompiledRoute,
    deadline: Deadline,
) -> Result<BTreeMap<String, usize>, CellError> {
    let search = Search { control, routes, route, deadline };
    let cells = search.list_subscriptions().await?;
    let counts = stream::iter(cells)
        .map(|(cell, subscriptions)| search.list_waiting_topics(cell, subscriptions));
    let (mut results, mut topics) =
        (counts.buffer_unordered(MAX_CONCURRENT_READS), BTreeMap::new());
    while topics.len() < MAX_TOPIC_COUNT
        && let Some(found) = results.try_next().await?
    {
        found.into_iter().for_each(|topic| *topics.entry(topic).or_default() += 1);
    }
    Ok(topics)
}

impl Search<'_> {
    async fn list_subscriptions(
        &self,
    ) -> Result<BTreeMap<CellName, Vec<Arc<Subscription>>>, CellError> {
        let (mut cells, mut patterns) = (BTreeMap::<_, Vec<_>>::new(), Vec::new());
        let shards =
            stream::iter(0..SHARD_COUNT).map(|index| list_stored_filters(self.control, index));
        let mut shards = shards.buffer_unordered(MAX_CONCURRENT_READS / 4);
        while let Some(filters) = shards.try_next().await? {
            for (client_key, text, stored) in filters {
                let captures =
                    self.route.topic.match_filter(split_share_name(&text).1, Captures::default());
                let selector = captures.and_then(|captures| select_cells(self.route, &captures));
                let key =
                    get_group(&text).map_or(client_key.0, cellswarm_delivery::build_group_key);
                let subscription = Arc::new(Subscription { key, text, start: stored.start_time });
                match selector.filter(|_| stored.options.qos != QoS::AtMostOnce) {
                    Some(CellSelector::Cell(cell)) => {
                        cells.entry(cell).or_default().push(subscription)
                    }
                    Some(CellSelector::Pattern(pattern)) => patterns.push((pattern, subscription)),
                    None => {}
                }
            }
        }
        let is_selected =
            |cell: &CellName| patterns.iter().any(|(pattern, _)| pattern.matches_cell(cell));
        let mut query = (!patterns.is_empty()).then(CellListQuery::default);
        while let Some(current) = query {
            let page =
                self.control.directory.list_cells(&current, is_selected, self.deadline).await?;
            for cell in page.cells.iter().filter_map(|name| name.parse::<CellName>().ok()) {
                let selecting = patterns.iter().filter(|(pattern, _)| pattern.matches_cell(&cell));
                let selecting =
                    Vec::from_iter(selecting.map(|(_, subscription)| subscription.clone()));
                cells.entry(cell).or_default().extend(selecting);
            }
            query = page.next.map(|after| CellListQuery { after: Some(after), ..current });
        }
        Ok(cells)
    }

    async fn read_commands(
        &self,
        cell: &CellName,
        key: Option<ConsumerKey>,
    ) -> Result<ConsumerReply, CellError> {
        let request = ConsumerRequest {
            key,
            owner: ConsumerOwner::default(),
            change: ConsumerChange::None,
            commands_through: Some(FencingToken::at_end_of(u64::MAX)),
            values_after: Some(FencingToken::default()),
        };
        let operation = Operation::AccessConsumer(request.into());
        match self.control.swarm.submit_operation(cell.clone(), operation, self.deadline).await {
            Err(error) if error.code == ErrorCode::UnknownCell => Ok(ConsumerReply::default()),
            result => result?.decode_body(),
        }
    }

    /// Returns the topic of each command of `cell` that waits for one of `subscriptions`.
    async fn list_waiting_topics(
        &self,
        cell: CellName,
        subscriptions: Vec<Arc<Subscription>>,
    ) -> Result<Vec<String>, CellError> {
        let ConsumerReply { commands, last_values, .. } = self.read_commands(&cell, None).await?;
        let clock = self.control.node().read_clock();
        let has_topic = |route, name, topic: &str| {
            list_topics(route, &cell, name)
                .is_some_and(|topics| topics.match_filter(topic).is_some())
        };
        let mut waiting_topics = Vec::new();
        for subscription in subscriptions {
            let find_topic = |command: &Event| {
                let mut starts = subscription
                    .start
                    .into_iter()
                    .chain(self.route.addition.map(|change| change.time));
                let topic = list_topics(self.route, &cell, &command.name)?
                    .match_filter(split_share_name(&subscription.text).1)?;
                (!starts.any(|start| start.follows_event(command, &clock))).then_some(topic)
            };
            let mut selected = Vec::from_iter(
                commands.iter().filter_map(|command| Some((command, find_topic(command)?))),
            );
            // Another route keeps the command, or a value has cancelled it.
            selected.retain(|(command, topic)| {
                !self.routes.list_event_routes().any(|route| {
                    let mut later_values =
                        last_values.iter().filter(|value| value.token > command.token);
                    (route.name != self.route.name && has_topic(route, &command.name, topic))
                        || later_values.any(|value| has_topic(route, &value.name, topic))
                })
            });
            if !selected.is_empty() {
                let consumer = self
                    .read_commands(&cell, Some(subscription.key))
                    .await?
                    .consumer
                    .unwrap_or_default();
                selected.retain(|(command, _)| command.token > consumer.cursor);
                waiting_topics.extend(selected.into_iter().map(|(_, topic)| topic));
            }
        }
        Ok(waiting_topics)
    }
}
