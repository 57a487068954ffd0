//! The topic filters of one connection, and one long poll for each cell that they name.

use std::collections::BTreeMap;
use std::future::poll_fn;
use std::sync::Arc;
use std::task::Poll;

use cellswarm_types::{CellError, CellName, FencingToken};
use futures_util::future::BoxFuture;
use rmqtt_codec::types::{Publish, QoS};
use rmqtt_codec::v5::{
    RetainHandling, SubscribeAckReason, SubscriptionOptions, UnsubscribeAckReason,
};

use crate::feed::{Batch, Binding, Feed};
use crate::outbound::DeliveryQueue;
use crate::pattern::is_valid_filter;
use crate::session::Session;
use crate::wire::CloseReason;

const MAX_FILTER_COUNT: usize = 128;

struct Filter {
    qos: QoS,
    bindings: Vec<Binding>,
    /// The bindings whose current values have yet to be read.
    requested: Vec<Binding>,
}

/// `poll` can be dropped at any time, because only its result advances `cursor`.
struct ActiveFeed {
    feed: Arc<Feed>,
    cursor: FencingToken,
    poll: BoxFuture<'static, Result<Batch, CellError>>,
}

impl ActiveFeed {
    fn new(feed: Arc<Feed>, cursor: FencingToken) -> Self {
        Self { poll: Box::pin(feed.clone().read_next_batch(cursor)), feed, cursor }
    }
}

/// Call [`Self::update_feeds`] after changing filters.
pub struct Subscriptions {
    session: Arc<Session>,
    filters: BTreeMap<String, Filter>,
    /// The feed that has waited longest comes first, so a busy cell cannot starve the others.
    feeds: Vec<ActiveFeed>,
}

impl Subscriptions {
    pub fn new(session: Arc<Session>) -> Self {
        Self { session, filters: BTreeMap::new(), feeds: Vec::new() }
    }

    pub fn add_filter(&mut self, text: &str, options: SubscriptionOptions) -> SubscribeAckReason {
        let is_new = !self.filters.contains_key(text);
        if !is_valid_filter(text) {
            return SubscribeAckReason::TopicFilterInvalid;
        } else if text.starts_with("$share/") {
            return SubscribeAckReason::SharedSubscriptionNotSupported;
        } else if is_new && self.filters.len() >= MAX_FILTER_COUNT {
            return SubscribeAckReason::QuotaExceeded;
        }
        let bindings = match resolve_bindings(&self.session, text, options.qos) {
            Ok(bindings) => bindings,
            Err(reason) => return reason,
        };
        let requested = match (options.retain_handling, is_new) {
            (RetainHandling::AtSubscribe, _) | (RetainHandling::AtSubscribeNew, true) => {
                bindings.clone()
            }
            _ => Vec::new(),
        };
        self.filters.insert(text.into(), Filter { qos: options.qos, bindings, requested });
        match options.qos {
            QoS::AtMostOnce => SubscribeAckReason::GrantedQos0,
            QoS::AtLeastOnce => SubscribeAckReason::GrantedQos1,
            QoS::ExactlyOnce => SubscribeAckReason::GrantedQos2,
        }
    }

    pub fn remove_filter(&mut self, text: &str) -> UnsubscribeAckReason {
        match self.filters.remove(text) {
            Some(_) => UnsubscribeAckReason::Success,
            None => UnsubscribeAckReason::NoSubscriptionExisted,
        }
    }

    /// Matches every filter against the current routes.
    pub fn refresh_filters(&mut self) {
        for (text, filter) in &mut self.filters {
            let bindings = resolve_bindings(&self.session, text, filter.qos).unwrap_or_default();
            filter.requested = bindings
                .iter()
                .filter(|binding| !filter.bindings.contains(binding))
                .cloned()
                .collect();
            filter.bindings = bindings;
        }
    }

    /// Starts, changes and stops feeds to match the filters, and queues the requested current
    /// values. Every event that is committed after the return reaches its feed.
    pub async fn update_feeds(
        &mut self,
        deliveries: &mut DeliveryQueue,
    ) -> Result<(), CloseReason> {
        let mut cells: BTreeMap<CellName, (Vec<Binding>, Vec<Binding>)> = BTreeMap::new();
        for filter in self.filters.values_mut() {
            for binding in &filter.bindings {
                cells.entry(binding.cell.clone()).or_default().0.push(binding.clone());
            }
            for binding in filter.requested.drain(..) {
                cells.entry(binding.cell.clone()).or_default().1.push(binding);
            }
        }
        let mut previous_feeds: BTreeMap<_, _> =
            self.feeds.drain(..).map(|active| (active.feed.cell.clone(), active)).collect();
        for (cell, (bindings, requested)) in cells {
            let (cursor, mut continued) = match previous_feeds.remove(&cell) {
                Some(active) if requested.is_empty() && active.feed.bindings == bindings => {
                    self.feeds.push(active);
                    continue;
                }
                Some(active) => (Some(active.cursor), active.feed.bindings.clone()),
                None => (None, Vec::new()),
            };
            continued.retain(|old| {
                bindings
                    .iter()
                    .any(|new| (&new.route, &new.captures) == (&old.route, &old.captures))
            });
            let feed = Arc::new(Feed { session: self.session.clone(), cell, bindings });
            let batch = feed.read_current_values(cursor, &continued, &requested).await?;
            deliveries.push_publishes(batch.publishes)?;
            self.feeds.push(ActiveFeed::new(feed, batch.cursor));
        }
        Ok(())
    }

    /// Returns the next batch of any feed. Cancellation loses no event.
    pub async fn receive_publishes(&mut self) -> Result<Vec<Publish>, CellError> {
        let (index, result) = poll_fn(|context| {
            let feeds = self.feeds.iter_mut().enumerate();
            let mut polls = feeds.map(|(index, active)| {
                active.poll.as_mut().poll(context).map(|result| (index, result))
            });
            polls.find(Poll::is_ready).unwrap_or(Poll::Pending)
        })
        .await;
        let feed = self.feeds.remove(index).feed;
        let Batch { publishes, cursor } = result?;
        self.feeds.push(ActiveFeed::new(feed, cursor));
        Ok(publishes)
    }
}

/// A filter that overlaps no route is accepted, because devices subscribe to many topics of their
/// own. One that overlaps only routes that cannot serve it is refused.
fn resolve_bindings(
    session: &Session,
    filter: &str,
    qos: QoS,
) -> Result<Vec<Binding>, SubscribeAckReason> {
    let routes = session.server.get_routes();
    let (mut bindings, mut refusal) = (Vec::new(), None);
    for (route, captures) in routes.match_routes(filter).filter(|(route, _)| route.is_event_route())
    {
        let is_known = |name: &str| {
            captures.contains_key(name)
                || route.target.list_capture_names().any(|other| other == name)
        };
        let has_known_topic = route.topic.list_capture_names().all(is_known);
        match route
            .cell
            .render_text(&captures)
            .filter(|_| has_known_topic)
            .map(|cell| cell.parse::<CellName>())
        {
            None => refusal = Some(SubscribeAckReason::WildcardSubscriptionsNotSupported),
            Some(Err(_)) => refusal = Some(SubscribeAckReason::TopicFilterInvalid),
            Some(Ok(cell)) if session.credential.covers_type(cell.type_name()) => {
                bindings.push(Binding { cell, route: route.clone(), captures, qos });
            }
            Some(Ok(_)) => refusal = Some(SubscribeAckReason::NotAuthorized),
        }
    }
    refusal.filter(|_| bindings.is_empty()).map_or(Ok(bindings), Err)
}
