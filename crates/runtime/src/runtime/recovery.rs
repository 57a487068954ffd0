//! The direct access to records that `recover` needs.

use cellswarm_protocol::{Environment, Protocol};
use cellswarm_types::{CellError, Engine, LogPosition};

use super::Runtime;

impl<E: Engine> Runtime<E> {
    /// Runs `operation`, and returns its result with the log position that makes it durable.
    pub fn access_protocol<T>(
        &mut self,
        operation: impl FnOnce(&mut Protocol, &mut dyn Environment) -> T,
    ) -> Result<(T, LogPosition), CellError> {
        let Some(protocol) = &mut self.protocol else {
            return Err(self.create_uninitialized_error());
        };
        Ok((operation(protocol, &mut self.context), self.context.disk.get_appended_position()))
    }

    pub fn get_synced_position(&self) -> LogPosition {
        self.context.local.synced_position
    }
}
