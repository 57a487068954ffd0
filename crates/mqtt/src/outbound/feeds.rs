//! A connection's subscriptions at its node: one *feed* for each cell or pattern that its filters select.
//!
//! # Invariant
//!
//! A feed that is replaced still brings the updates that the node has queued for it, so a change of
//! filters or routes loses no burst.

use std::collections::{BTreeMap, BTreeSet};
use std::task::{Context, Poll, ready};
use std::time::Duration;

use cellswarm_delivery::Delivery;
use cellswarm_node::Subscriber;
use cellswarm_types::{
    CellId, CellSelector, EventPosition, Interest, SubscriptionId, SwarmTime, Update, UpdateKind,
};
use tokio::time::Instant;

use crate::connection::ConnectionContext;
use crate::wire::CloseReason;

/// A connection ends once its node has been unable to serve a pattern for this long.
const PATTERN_TIMEOUT: Duration = Duration::from_secs(5);

pub struct Feeds {
    subscriber: Subscriber,
    /// Sorted. An idle filter must be small, so the selectors are not kept: the filters determine them.
    subscriptions: Vec<SubscriptionId>,
    pattern_ids: BTreeSet<CellId>,
    /// The feeds that [`Self::start_feeds`] starts or replaces.
    pending: BTreeMap<CellId, CellSelector>,
    /// The feeds without a first update, each with the indexes of the subscriptions that it replaces.
    starting: BTreeMap<CellId, Vec<u32>>,
    unavailable: BTreeSet<CellId>,
    /// Set while this node cannot serve patterns.
    pattern_deadline: Option<Instant>,
}

impl Feeds {
    pub fn new(connection: &ConnectionContext) -> Self {
        Self {
            subscriber: connection.session.server.control.node().create_subscriber(),
            subscriptions: Vec::new(),
            pattern_ids: BTreeSet::new(),
            pending: BTreeMap::new(),
            starting: BTreeMap::new(),
            unavailable: BTreeSet::new(),
            pattern_deadline: None,
        }
    }

    /// Returns a number that exactly the feeds which start after this call reach.
    pub fn get_next_number(&self) -> u32 {
        self.subscriber.get_next_index().wrapping_add(1)
    }

    pub fn is_starting(&self) -> bool {
        !self.pending.is_empty() || !self.starting.is_empty()
    }

    pub fn has_unavailable_feed(&self) -> bool {
        !self.unavailable.is_empty()
    }

    pub fn has_pattern(&self) -> bool {
        !self.pattern_ids.is_empty()
    }

    pub fn count_received_bytes(&self) -> usize {
        self.subscriber.count_received_bytes()
    }

    fn find_index(&self, id: CellId) -> Result<usize, usize> {
        self.subscriptions.binary_search_by_key(&id, |subscription| subscription.selector_id())
    }

    /// Makes a new feed of `cells` read their current values.
    pub fn request_feed(&mut self, cells: CellSelector) {
        self.pending.insert(cells.compute_id(), cells);
    }

    /// A pattern also reads the cells that were deleted from `deleted_since` on.
    pub fn start_feeds(
        &mut self,
        connection: &ConnectionContext,
        delivery: &Delivery,
        deleted_since: Option<SwarmTime>,
    ) {
        let pending = std::mem::take(&mut self.pending);
        self.subscriptions
            .reserve_exact(pending.keys().filter(|&&id| self.find_index(id).is_err()).count());
        for (id, cells) in pending {
            let start = match cells {
                CellSelector::Cell(_) => delivery.get_position(id),
                CellSelector::Pattern(_) => {
                    self.pattern_ids.insert(id);
                    EventPosition::Since(connection.session.server.get_swarm_time())
                }
            };
            let index = self.find_index(id);
            let replaced = index.ok().map(|index| self.subscriptions[index]);
            replaced.inspect(|&replaced| self.subscriber.drain_subscription(replaced));
            self.starting.entry(id).or_default().extend(replaced.map(SubscriptionId::index));
            let interest = Interest {
                start,
                includes_current_values: true,
                deleted_since,
                ..Interest::new(cells)
            };
            let subscription = self.subscriber.subscribe(interest);
            match index {
                Ok(index) => self.subscriptions[index] = subscription,
                Err(index) => self.subscriptions.insert(index, subscription),
            }
        }
    }

    /// Ends the feeds that are not in `required`. `previous` has at least the selectors of those.
    pub fn retain_feeds(
        &mut self,
        delivery: &mut Delivery,
        required: &BTreeMap<CellId, CellSelector>,
        previous: &[CellSelector],
    ) {
        let is_obsolete =
            |subscription: &mut SubscriptionId| !required.contains_key(&subscription.selector_id());
        for subscription in Vec::from_iter(self.subscriptions.extract_if(.., is_obsolete)) {
            let id = subscription.selector_id();
            self.subscriber.unsubscribe(subscription);
            self.forget_replaced_feeds(id);
            self.pattern_ids.remove(&id);
            self.unavailable.remove(&id);
        }
        self.pending.retain(|id, _| required.contains_key(id));
        let patterns = Vec::from_iter(required.values().filter_map(|cells| match cells {
            CellSelector::Pattern(pattern) => Some(pattern),
            CellSelector::Cell(_) => None,
        }));
        let uncovered = BTreeSet::from_iter(previous.iter().filter_map(|cells| match cells {
            CellSelector::Cell(cell)
                if !patterns.iter().any(|pattern| pattern.matches_cell(cell)) =>
            {
                Some(cell.id())
            }
            _ => None,
        }));
        // The names of the other cells are unknown, so any pattern may cover them.
        delivery.retain_cells(|id| {
            required.contains_key(&id) || !(patterns.is_empty() || uncovered.contains(&id))
        });
    }

    fn forget_replaced_feeds(&mut self, id: CellId) {
        for index in self.starting.remove(&id).into_iter().flatten() {
            self.subscriber.forget_subscription(index);
        }
        if self.starting.is_empty() {
            self.starting = BTreeMap::new();
        }
    }

    /// Returns the next update. It is `None` unless that is a batch.
    pub fn poll_update(
        &mut self,
        context: &mut Context,
        connection: &ConnectionContext,
    ) -> Poll<Result<Option<Update>, CloseReason>> {
        let update = ready!(self.subscriber.poll_update(context))?;
        let id = update.subscription.selector_id();
        if self.find_index(id).is_ok_and(|index| self.subscriptions[index] == update.subscription) {
            self.forget_replaced_feeds(id);
            match &update.kind {
                UpdateKind::Batch(_) if self.pattern_ids.contains(&id) => {}
                UpdateKind::Batch(_) => _ = self.unavailable.remove(&id),
                UpdateKind::Checkpoint { .. } => {
                    self.unavailable.remove(&id);
                    self.pattern_deadline = None;
                }
                UpdateKind::Unavailable { .. } if connection.session.server.is_isolated() => {
                    return Poll::Ready(Err(CloseReason::new_isolation()));
                }
                UpdateKind::Unavailable { cell } => {
                    self.unavailable.insert(id);
                    if cell.is_none() {
                        self.pattern_deadline.get_or_insert(connection.now + PATTERN_TIMEOUT);
                    }
                }
            }
        }
        Poll::Ready(Ok(matches!(update.kind, UpdateKind::Batch(_)).then_some(update)))
    }

    pub fn check_pattern_deadline(
        &mut self,
        connection: &mut ConnectionContext,
    ) -> Result<(), CloseReason> {
        self.pattern_deadline.take_if(|_| self.pattern_ids.is_empty());
        match self.pattern_deadline {
            Some(deadline) if deadline <= connection.now => {
                return Err(CloseReason::new_isolation());
            }
            Some(deadline) => connection.request_wake(deadline),
            None => {}
        }
        Ok(())
    }
}
