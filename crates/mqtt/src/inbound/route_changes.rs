//! Resolves pending publishes again after a change of the routes, and keeps their order at each cell.

use cellswarm_types::CellId;

use super::calls::CALL_TIMEOUT;
use super::pending_publish::{PendingPublish, RouteState};
use super::route_check::{has_changed_route, has_gained_route};
use super::{MAX_BLOCKING_TIME, PublishQueue};
use crate::connection::ConnectionContext;
use crate::session::Session;
use crate::wire::CloseReason;

impl PublishQueue {
    /// Makes the unsubmitted publishes after `arrival_index` resolve again, so that they follow it.
    pub(super) fn withdraw_later_publishes(&mut self, session: &Session, arrival_index: u64) {
        let routes = session.server.get_routes();
        for pending in &mut self.pending {
            let routes = pending.progress.pinned_routes.as_ref().unwrap_or(&routes);
            if pending.progress.arrival_index > arrival_index
                && pending.open_call_count > 0
                && !has_changed_route(&pending.routes, routes, &pending.publish.topic)
                && pending.withdraw_calls(&mut self.calls)
            {
                self.outdated_count += usize::from(pending.mark_outdated());
            }
        }
    }

    /// True if a publish after `arrival_index` has a call of `cell`, or may have had one.
    pub(super) fn has_later_call(&self, cell: CellId, arrival_index: u64) -> bool {
        let Some(order) = self.call_order.as_ref().filter(|_| arrival_index < self.arrival_count)
        else {
            return false;
        };
        order.has_later_call(cell, arrival_index)
            || self.pending.iter().any(|PendingPublish { progress, .. }| {
                progress.arrival_index > arrival_index && progress.called_cells.contains(&cell)
            })
    }

    /// Returns the oldest outdated publish that can resolve again now.
    pub(super) fn find_next_outdated_index(&self) -> Option<usize> {
        if self.outdated_count == 0 || self.resolution.is_some() {
            return None;
        }
        let outdated = self.pending.iter().enumerate().filter(|(_, pending)| {
            matches!(pending.route_state, RouteState::Outdated) && pending.open_call_count == 0
        });
        outdated.min_by_key(|(_, pending)| pending.progress.arrival_index).map(|(index, _)| index)
    }

    /// Once a call of a publish is submitted, the publish only gains routes. After any other change it
    /// could take effect twice.
    pub(super) fn mark_outdated_publishes(&mut self, session: &Session) {
        if self.pending.is_empty() {
            return;
        }
        let routes = session.server.get_routes();
        if std::mem::replace(&mut self.route_revision, routes.revision) == routes.revision {
            return;
        }
        for pending in
            self.pending.iter_mut().filter(|other| other.routes.revision < routes.revision)
        {
            let topic = &pending.publish.topic;
            let routes = pending.progress.pinned_routes.as_ref().unwrap_or(&routes).clone();
            let has_route = routes.match_topic(topic).next().is_some();
            let has_changed = has_changed_route(&pending.routes, &routes, topic);
            let has_calls = !pending.progress.called_routes.is_empty();
            let is_outdated = match pending.route_state {
                RouteState::Unconfirmed(_) if !(has_calls && has_changed) => has_route,
                RouteState::Accepted if !pending.may_have_stale_routes => false,
                _ => {
                    has_calls
                        && pending.failure_revision.is_none()
                        && has_gained_route(&pending.routes, &routes, topic)
                }
            };
            // A removal may have followed the publish, so it must not drop it.
            let is_replaced = pending.may_have_stale_routes && has_changed && has_route;
            if (is_replaced && pending.withdraw_calls(&mut self.calls)) || is_outdated {
                self.outdated_count += usize::from(pending.mark_outdated());
            }
        }
    }

    /// Treats a catalog that does not answer like a cell that does not.
    pub(super) fn check_unconfirmed_publishes(
        &mut self,
        connection: &mut ConnectionContext,
    ) -> Result<(), CloseReason> {
        let Some(start_time) = self.route_check.get_read_start_time() else { return Ok(()) };
        if connection.now < start_time + CALL_TIMEOUT {
            connection.request_wake(start_time + CALL_TIMEOUT);
            return Ok(());
        }
        let mut is_any_waiting = false;
        // A zone that is cut off follows the routes that it knows, so that its other publishes have room.
        let is_zone_cut_off = connection.session.server.control.node().is_zone_cut_off();
        for pending in &mut self.pending {
            let is_unconfirmed = matches!(pending.route_state, RouteState::Unconfirmed(_));
            if pending.is_expendable() || (is_zone_cut_off && is_unconfirmed) {
                pending.accept_routes(&connection.session);
            }
            is_any_waiting |= matches!(pending.route_state, RouteState::Unconfirmed(_));
        }
        if is_any_waiting {
            if connection.session.server.is_isolated() {
                return Err(CloseReason::new_isolation());
            }
            connection.request_wake(connection.now + MAX_BLOCKING_TIME);
        }
        Ok(())
    }
}
