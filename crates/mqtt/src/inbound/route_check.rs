//! Confirms with a quorum read that this node's routes were current when a publish arrived.
//!
//! A node that was paused or cut off may have missed a change of the catalog. The read delays only
//! acknowledgements, so that calls do not depend on the catalog's majority.

use std::sync::Arc;
use std::task::Context;

use futures_util::FutureExt;
use futures_util::future::BoxFuture;
use tokio::time::Instant;

use crate::MqttServer;
use crate::route::CompiledRoute;
use crate::route_table::RouteTable;

#[derive(Default)]
pub struct RouteCheck {
    /// The start of the last read that has succeeded.
    confirmed_time: Option<Instant>,
    /// The latest arrival that needs a read.
    requested_time: Option<Instant>,
    /// The read in progress, and its start.
    read: Option<(Instant, BoxFuture<'static, Arc<RouteTable>>)>,
}

impl RouteCheck {
    pub fn request_confirmation(&mut self, arrival_time: Instant) {
        self.requested_time = self.requested_time.max(Some(arrival_time));
    }

    /// True if this node has every change of the catalog from before `arrival_time`.
    pub fn is_confirmed(&self, arrival_time: Instant) -> bool {
        self.confirmed_time >= Some(arrival_time)
    }

    pub fn get_read_start_time(&self) -> Option<Instant> {
        self.read.as_ref().map(|(start_time, _)| *start_time)
    }

    /// Call it after the packets of the poll at `now` have been read.
    pub fn poll_read(&mut self, context: &mut Context, server: &Arc<MqttServer>, now: Instant) {
        while self.confirmed_time < self.requested_time {
            let (start_time, read) = self.read.get_or_insert_with(|| {
                let server = server.clone();
                (now, async move { server.confirm_routes().await }.boxed())
            });
            if read.poll_unpin(context).is_pending() {
                return;
            }
            (self.confirmed_time, self.read) = (Some(*start_time), None);
        }
    }
}

/// True if the routes that match `topic` differ between `previous` and `current`.
pub fn has_changed_route(previous: &RouteTable, current: &RouteTable, topic: &str) -> bool {
    let [previous, current] =
        [previous, current].map(|table| table.match_topic(topic).map(|(route, _)| route));
    previous.ne(current)
}

/// True if `current` has every route of `previous` that matches `topic`, and at least one more.
pub fn has_gained_route(previous: &RouteTable, current: &RouteTable, topic: &str) -> bool {
    let [previous, current]: [Vec<&CompiledRoute>; 2] =
        [previous, current].map(|table| table.match_topic(topic).map(|(route, _)| route).collect());
    previous.len() < current.len() && previous.iter().all(|route| current.contains(route))
}
