//! The *command floor* of an MQTT client: no other connection of it may send the commands up to that
//! token. A connection raises it when a value passes a command that its record cannot cancel.
//!
//! # Invariant
//!
//! The floor that a connection reads never decreases, even if the entry of its client is evicted.

use cellswarm_types::{FencingToken, Section};
use serde::{Deserialize, Serialize};

use super::{MetadataKey, Transaction, decode_entry};

const MAX_FLOOR_COUNT: usize = 1024;
const KEY_PREFIX: [u8; 1] = [MetadataKey::CommandFloor as u8];

/// This format is stored.
#[derive(Default, Serialize, Deserialize)]
pub(super) struct CommandFloor {
    token: FencingToken,
    /// The connection that has set `token`.
    connection_id: u64,
    /// The highest floor of the other connections.
    inherited_token: FencingToken,
}

impl Transaction<'_> {
    /// Returns the floor that connections other than `connection_id` have set.
    pub(super) fn raise_command_floor(
        &mut self,
        client_key: &[u8; 16],
        connection_id: u64,
        token: FencingToken,
    ) -> FencingToken {
        let key = [&KEY_PREFIX[..], client_key].concat();
        let floor: CommandFloor =
            self.value[Section::Metadata].get(&key).map(decode_entry).unwrap_or_default();
        let inherited_token =
            if floor.connection_id == connection_id { floor.inherited_token } else { floor.token };
        let horizon = self.get_metadata(MetadataKey::CommandFloorHorizon);
        if token > floor.token {
            let floor = CommandFloor { token, connection_id, inherited_token };
            self.put_encoded(Section::Metadata, &key, &floor);
            self.evict_lowest_floor(horizon);
        }
        inherited_token.max(horizon)
    }

    fn evict_lowest_floor(&mut self, horizon: FencingToken) {
        let scan_floors = || self.value[Section::Metadata].scan_prefix(&KEY_PREFIX);
        if scan_floors().count() > MAX_FLOOR_COUNT
            && let Some((token, key)) = scan_floors()
                .map(|(key, entry)| (decode_entry::<CommandFloor>(entry).token, key))
                .min()
        {
            let key = key.to_vec();
            self.set(Section::Metadata, &key, None);
            self.set_metadata(MetadataKey::CommandFloorHorizon, horizon.max(token));
        }
    }
}
