//! Makes room in a full shard by deleting disconnected sessions of the token that needs the room.
//!
//! A client that connects with a new ID each time leaves sessions that never resume. Those go first, so
//! such a client locks out no device of its token, and displaces no session that has ever resumed.

use std::cmp::Reverse;

use cellswarm_types::{CellError, ErrorCode};

use super::{SessionRecord, TOKEN_HASH_BYTES, list_owners};
use crate::drops::DropReason;
use crate::session::Session;

/// One eviction scans the token's sessions in the shard, so it makes room for several.
const EVICTION_COUNT: usize = 4;

impl Session {
    /// Repeats `write` of this client's record while it lacks room, and other sessions can be evicted.
    pub(super) async fn write_with_eviction<T, F: Future<Output = Result<T, CellError>>>(
        &self,
        write: impl Fn() -> F,
    ) -> Result<T, CellError> {
        loop {
            match write().await {
                Err(error)
                    if error.code == ErrorCode::StateTooLarge
                        && Box::pin(self.evict_sessions()).await? => {}
                result => return result,
            }
        }
    }

    /// Returns false if the token has no session left to evict.
    async fn evict_sessions(&self) -> Result<bool, CellError> {
        let (control, client_key) = (&self.server.control, self.client_key);
        let mut owners =
            list_owners(control, client_key.get_shard_index(), &client_key.0[..TOKEN_HASH_BYTES])
                .await?;
        owners.retain(|(key, owner)| {
            *key != client_key
                && owner.disconnect_time.is_some()
                && owner.will_delay_seconds.is_none()
        });
        let clock = control.node().read_clock();
        owners.sort_by_cached_key(|(_, owner)| {
            let idle_ms = owner.disconnect_time.map(|time| clock.get_min_elapsed_ms(time));
            (owner.is_resumable(&clock), owner.session_id != owner.connection_id, Reverse(idle_ms))
        });
        for (key, owner) in owners.iter().take(EVICTION_COUNT) {
            match (SessionRecord { control: control.clone(), client_key: *key })
                .delete_record(owner, false)
                .await
            {
                // Its client has returned, or another node has evicted it.
                Err(error) if error.code == ErrorCode::Conflict => continue,
                result => result?,
            }
            if owner.is_resumable(&clock) {
                let message = "this client's token has filled its room for sessions, so a disconnected one \
                               was deleted with its commands; give each device a stable client ID";
                self.server.metrics.evicted_sessions.inc();
                self.server.drops.lock().record_drop(
                    &self.client_label,
                    "#",
                    &DropReason::new("session_evicted", message),
                );
            }
        }
        Ok(!owners.is_empty())
    }
}
