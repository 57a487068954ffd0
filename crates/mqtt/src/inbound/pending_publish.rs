//! The state of one publish, from its arrival until its acknowledgement.

use std::ops::Range;
use std::sync::Arc;

use cellswarm_types::CellId;
use rmqtt_codec::types::{Publish, QoS};
use smallvec::SmallVec;
use tokio::time::Instant;

use super::arrival::Arrival;
use super::calls::CallQueue;
use crate::connection::ConnectionContext;
use crate::drops::DropReason;
use crate::route_table::RouteTable;
use crate::session::Session;
use crate::session_store::Revision;
use crate::wire::is_failure_code;

/// What a publish keeps if a change of the routes makes it resolve again.
#[derive(Default)]
pub(super) struct Progress {
    /// Numbers the publishes of a connection.
    pub arrival_index: u64,
    pub arrival: Arrival,
    /// The routes of the original of a QoS 2 resend, if they are no longer current.
    pub pinned_routes: Option<Arc<RouteTable>>,
    /// The hashes of the names of the routes that have a call.
    pub called_routes: SmallVec<[u64; 1]>,
    /// The cells that those calls may change.
    pub called_cells: SmallVec<[CellId; 1]>,
    pub has_committed_call: bool,
    /// Set once its receipt is in a batch of the record.
    pub receipt_revision: Option<Revision>,
    /// The most severe reason among its routes.
    pub drop_reason: Option<Box<DropReason>>,
    /// How often a QoS 2 publish was repeated on this connection.
    pub resend_count: u8,
}

/// Whether the routes that resolved a publish permit its acknowledgement.
pub(super) enum RouteState {
    Accepted,
    /// It calls nothing, or names an unknown method. These reasons apply once the catalog is confirmed.
    Unconfirmed(Vec<DropReason>),
    /// Its calls stalled, so this node may have been cut off. The deadline is set when they end.
    Suspect(Option<Instant>),
    /// It must resolve again.
    Outdated,
}

pub(super) struct PendingPublish {
    pub publish: Box<Publish>,
    pub arrival_time: Instant,
    /// When it counts as stalled. Behind an older call to its cell, that is earlier than by its age.
    pub stall_time: Instant,
    pub is_stalled: bool,
    pub sequences: Range<u64>,
    pub open_call_count: usize,
    pub progress: Progress,
    pub routes: Arc<RouteTable>,
    /// True if `routes` may have been replaced before the publish arrived.
    pub may_have_stale_routes: bool,
    pub route_state: RouteState,
    pub needs_receipt: bool,
    /// True if it has gained routes after the calls of its earlier routes had ended.
    pub has_earlier_calls: bool,
    /// Set once the failure of a QoS 2 publish is in the record's next batch.
    pub failure_revision: Option<Revision>,
    pub byte_count: usize,
}

impl PendingPublish {
    pub(super) fn record_drop(&mut self, session: &Session, reason: DropReason) {
        session.record_dropped_publish(&self.publish.topic, &reason);
        let drop_reason = &mut self.progress.drop_reason;
        if drop_reason.as_ref().is_none_or(|other| u8::from(other.code) < u8::from(reason.code)) {
            *drop_reason = Some(reason.into());
        }
    }

    pub(super) fn accept_routes(&mut self, session: &Session) {
        if let RouteState::Unconfirmed(reasons) =
            std::mem::replace(&mut self.route_state, RouteState::Accepted)
        {
            reasons.into_iter().for_each(|reason| self.record_drop(session, reason));
        }
    }

    /// True if it may be dropped without a confirmation of the catalog, rather than block others.
    pub(super) fn is_expendable(&self) -> bool {
        self.publish.qos == QoS::AtMostOnce
            && matches!(self.route_state, RouteState::Unconfirmed(_))
    }

    /// Removes its calls, unless it has none or one was submitted. Returns true on success.
    pub(super) fn withdraw_calls(&mut self, calls: &mut CallQueue) -> bool {
        let call_count = self.progress.called_routes.len();
        if call_count == 0 || calls.count_unsubmitted_calls(&self.sequences) < call_count {
            return false;
        }
        self.discard_calls(calls);
        true
    }

    /// None of its calls may have been submitted.
    pub(super) fn discard_calls(&mut self, calls: &mut CallQueue) {
        calls.remove_calls(&self.sequences);
        self.progress.called_routes.clear();
        self.progress.called_cells.clear();
        (self.open_call_count, self.progress.drop_reason) = (0, None);
    }

    /// Returns false if it was outdated already.
    pub(super) fn mark_outdated(&mut self) -> bool {
        let state = std::mem::replace(&mut self.route_state, RouteState::Outdated);
        !matches!(state, RouteState::Outdated)
    }

    /// Returns the reason, if its PUBREC ends the exchange.
    pub(super) fn get_final_failure(&self, connection: &ConnectionContext) -> Option<&DropReason> {
        self.progress.drop_reason.as_deref().filter(|reason| {
            self.publish.qos == QoS::ExactlyOnce
                && is_failure_code(reason.code)
                && connection.packets.is_version_5()
        })
    }
}
