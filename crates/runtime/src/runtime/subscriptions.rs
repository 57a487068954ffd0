//! Passes subscribers' commands to the protocol, and their updates back.

use cellswarm_protocol::Protocol;
use cellswarm_types::{Engine, SubscriberId, SubscriptionCommand, UpdateResult};

use super::Runtime;

impl<E: Engine> Runtime<E> {
    pub fn is_initialized(&self) -> bool {
        self.protocol.is_some()
    }

    /// Ignores `command` unless [`Self::is_initialized`] holds.
    pub fn handle_subscription_command(&mut self, command: SubscriptionCommand) {
        if let Some(protocol) = &mut self.protocol {
            protocol.handle_subscription_command(&mut self.context, command);
        }
    }

    /// Returns the answers to [`SubscriptionCommand::RequestUpdates`]. Call it after each batch.
    pub fn take_update_batches(&mut self) -> Vec<(SubscriberId, UpdateResult)> {
        self.protocol.as_mut().map(Protocol::take_update_batches).unwrap_or_default()
    }
}
