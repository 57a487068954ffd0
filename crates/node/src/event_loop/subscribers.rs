//! Connects each [`crate::Subscriber`] to its queue in the protocol.

use std::time::Instant;

use cellswarm_types::{SubscriberId, SubscriptionCommand};
use rustc_hash::FxHashMap;
use tokio::sync::oneshot;

use super::EventLoop;
use crate::subscriber::UpdateBatch;

/// The subscribers of this boot, each with a sender while it waits for updates.
pub(super) type Subscribers = FxHashMap<SubscriberId, Option<oneshot::Sender<UpdateBatch>>>;

impl EventLoop {
    /// Does nothing before the swarm is initialized, so the subscriber's next poll fails.
    pub(crate) fn open_subscriber(&mut self, id: SubscriberId) {
        if self.runtime.is_initialized() {
            self.subscribers.insert(id, None);
        }
    }

    pub(crate) fn request_updates(
        &mut self,
        id: SubscriberId,
        sender: oneshot::Sender<UpdateBatch>,
    ) {
        if let Some(slot) = self.subscribers.get_mut(&id) {
            *slot = Some(sender);
            self.runtime.handle_subscription_command(SubscriptionCommand::RequestUpdates(id));
        }
    }

    pub(crate) fn close_subscriber(&mut self, id: SubscriberId) {
        self.subscribers.remove(&id);
        self.runtime.handle_subscription_command(SubscriptionCommand::Close(id));
    }

    pub(super) fn deliver_updates(&mut self, batch_time: Instant) {
        for (id, updates) in self.runtime.take_update_batches() {
            if let Some(sender) = self.subscribers.get_mut(&id).and_then(Option::take) {
                let _ = sender
                    .send(UpdateBatch { updates, clock: (self.runtime.read_clock(), batch_time) });
            }
        }
    }
}
