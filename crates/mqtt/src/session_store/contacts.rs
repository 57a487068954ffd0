//! The name and the last contact of each client, which outlive its session, and a client's deletion.
//!
//! # Invariant
//!
//! A contact changes only in a write that changes its record's owner anyway. So it adds no commit to
//! a connection, and nothing to a publish.

use std::cmp::Reverse;
use std::collections::{HashMap, HashSet};
use std::sync::Arc;
use std::time::Duration;

use bytes::Bytes;
use cellswarm_api::ClientState;
use cellswarm_control::{Control, Deadline};
use cellswarm_types::{
    CellError, ClockReading, ErrorCode, KeyState, Operation, ReplicaId, StatePage, SwarmTime,
    UnixTime,
};
use futures_util::future::join_all;
use serde::{Deserialize, Serialize};

use super::{
    ABSENT_SESSION_ID, ClientKey, EntryKey, KeyKind, Owner, SessionRecord, TOKEN_HASH_BYTES,
    ZoneCopy, decode_value, encode_value, get_shard_cell,
};
use crate::MqttServer;
use crate::announcements::Announcement;
use crate::retry::OPERATION_TIMEOUT;

/// Holds about 700 clients, and bounds the memory of a listing.
const MAX_PAGE_BYTES: u32 = 64 << 10;
/// For the clients of one shard that have no record any more.
const MAX_ENDED_CLIENT_COUNT: usize = 512;
const RETENTION_MS: u64 = 30 * 24 * 3_600_000;
/// The `connection_id` of the owner that a deletion leaves.
const DELETION_CONNECTION_ID: u64 = 0;

/// The last byte of a key. The parts are separate, so that a sweep stores a time without a read.
#[derive(Clone, Copy, Serialize, Deserialize)]
enum ContactPart {
    Identity,
    LastContact,
}

/// This format is stored.
#[derive(Clone, Default, Serialize, Deserialize)]
pub struct ClientIdentity {
    pub client_id: String,
    pub token_name: String,
}

/// This format is stored.
#[derive(Clone, Copy, Serialize, Deserialize)]
pub struct LastContact {
    pub state: ClientState,
    pub node: ReplicaId,
    pub is_persistent: bool,
    pub unix_ms: UnixTime,
    /// Decides the retention, which a step of calendar time must not change.
    swarm_time: SwarmTime,
}

impl LastContact {
    pub fn new(state: ClientState, owner: &Owner, clock: &ClockReading, age: Duration) -> Self {
        Self {
            state,
            node: owner.node,
            is_persistent: owner.expiry_seconds > 0,
            unix_ms: clock.calendar.unix_ms.saturating_sub(age.as_millis() as u64),
            swarm_time: clock.swarm_time,
        }
    }
}

pub struct Contact {
    pub client_key: ClientKey,
    /// `None` if a sweep has ended the connection of a client without an ID.
    pub identity: Option<ClientIdentity>,
    pub last_contact: LastContact,
}

fn build_contact_key(client_key: ClientKey, part: ContactPart) -> Bytes {
    encode_value(&(KeyKind::Contact, client_key, part))
}

pub(super) fn build_contact_deletions(client_key: ClientKey) -> [KeyState; 2] {
    [ContactPart::Identity, ContactPart::LastContact]
        .map(|part| (build_contact_key(client_key, part), None))
}

/// Returns a shard's contacts with a key above `after`, in order, and whether more follow.
pub async fn read_contact_page(
    control: &Control,
    shard_index: usize,
    after: Option<ClientKey>,
    deadline: Deadline,
) -> Result<(Vec<Contact>, bool), CellError> {
    let scan = Operation::Scan {
        prefix: encode_value(&KeyKind::Contact),
        after: after.map(|client_key| build_contact_key(client_key, ContactPart::LastContact)),
        max_bytes: MAX_PAGE_BYTES,
    };
    let page: StatePage =
        match control.swarm.submit_operation(get_shard_cell(shard_index), scan, deadline).await {
            Err(error) if error.code == ErrorCode::UnknownCell => StatePage::default(),
            result => result?.decode_body()?,
        };
    let (mut contacts, mut identity) = (Vec::new(), None);
    for (key, value) in &page.entries {
        match decode_value::<(KeyKind, ClientKey, ContactPart)>(key)? {
            (_, _, ContactPart::Identity) => identity = Some(decode_value(value)?),
            (_, client_key, ContactPart::LastContact) => {
                let (identity, last_contact) = (identity.take(), decode_value(value)?);
                contacts.push(Contact { client_key, identity, last_contact });
            }
        }
    }
    Ok((contacts, page.has_more))
}

/// Returns the clients to remove from `contacts`, which have no record. Above the limit, each token
/// keeps an equal number of its latest, so that random client IDs displace no other token's devices.
fn select_expired_contacts(mut contacts: Vec<Contact>, now: SwarmTime) -> Vec<ClientKey> {
    contacts.sort_by_key(|contact| Reverse(contact.last_contact.swarm_time));
    let (mut counts, mut ranked, mut expired) = (HashMap::new(), Vec::new(), Vec::new());
    for Contact { client_key, identity, last_contact } in &contacts {
        if identity.is_none() || now.saturating_sub(last_contact.swarm_time) > RETENTION_MS {
            expired.push(*client_key);
        } else {
            let count = counts.entry(&client_key.0[..TOKEN_HASH_BYTES]).or_insert(0);
            ranked.push((std::mem::replace(count, *count + 1), *client_key));
        }
    }
    ranked.sort_by_key(|&(rank, _)| rank);
    expired.extend(ranked.iter().skip(MAX_ENDED_CLIENT_COUNT).map(|&(_, client_key)| client_key));
    expired
}

/// Removes the excess contacts of a shard, other than those of `owned_clients`.
pub(super) async fn remove_expired_contacts(
    control: &Control,
    shard_index: usize,
    owned_clients: &HashSet<ClientKey>,
) -> Result<(), CellError> {
    let (mut contacts, mut after, mut has_more) = (Vec::new(), None, true);
    while has_more {
        let page;
        (page, has_more) =
            read_contact_page(control, shard_index, after, Deadline::after(OPERATION_TIMEOUT))
                .await?;
        after = page.last().map(|contact| contact.client_key);
        contacts.extend(
            page.into_iter().filter(|contact| !owned_clients.contains(&contact.client_key)),
        );
    }
    let expired = select_expired_contacts(contacts, control.node().read_clock().swarm_time);
    for clients in expired.chunks(MAX_ENDED_CLIENT_COUNT) {
        let lacks_owner = |client_key| (encode_value(&(KeyKind::Owner, client_key)), None);
        let operation = Operation::Transact {
            conditions: clients.iter().map(lacks_owner).collect(),
            writes: clients.iter().copied().flat_map(build_contact_deletions).collect(),
        };
        let deadline = Deadline::after(OPERATION_TIMEOUT);
        control.swarm.submit_operation(get_shard_cell(shard_index), operation, deadline).await?;
    }
    Ok(())
}

impl Owner {
    /// True if an operator has deleted the client.
    pub fn is_deletion(&self) -> bool {
        self.connection_id == DELETION_CONNECTION_ID
    }
}

impl SessionRecord {
    pub(super) fn build_identity_write(&self, identity: &ClientIdentity) -> KeyState {
        (build_contact_key(self.client_key, ContactPart::Identity), Some(encode_value(identity)))
    }

    pub(super) fn build_contact_write(&self, contact: &LastContact) -> KeyState {
        (build_contact_key(self.client_key, ContactPart::LastContact), Some(encode_value(contact)))
    }
}

impl MqttServer {
    /// Ends the client's session as a connection with a clean start would, and removes its contact.
    pub(crate) async fn delete_record(
        self: Arc<Self>,
        client_key: ClientKey,
    ) -> Result<(), CellError> {
        let record = SessionRecord { control: self.control.clone(), client_key };
        let (previous, entries) = (record.read_owner().await?, record.read_entries().await?);
        let clock = self.control.node().read_clock();
        let min_epoch = previous.map(|owner| owner.epoch.get_successor()).unwrap_or_default();
        let epoch = self.convert_to_epoch(clock.swarm_time)?.max(min_epoch);
        let owner = Owner {
            connection_id: DELETION_CONNECTION_ID,
            session_id: ABSENT_SESSION_ID,
            epoch,
            node: self.control.node().get_replica_id(),
            boot_count: 0,
            expiry_seconds: 0,
            will_delay_seconds: None,
            disconnect_time: Some(clock.get_instant()),
        };
        let entry_keys =
            entries.iter().map(|((session_id, key), _)| record.build_entry_key(*session_id, key));
        let mut writes = vec![(record.build_key(KeyKind::Owner), Some(encode_value(&owner)))];
        writes.extend(entry_keys.chain([record.build_key(KeyKind::Will)]).map(|key| (key, None)));
        writes.extend(build_contact_deletions(client_key));
        record.write_values(previous.as_ref(), writes).await.map_err(|error| match error.code {
            ErrorCode::Conflict => error
                .code
                .with_message("the client has just connected or disconnected; nothing was deleted"),
            _ => error,
        })?;
        if let Some(previous) = previous.filter(|owner| owner.disconnect_time.is_none()) {
            self.notify_previous_owner(previous.node, client_key);
        }
        let announcement =
            Announcement { min_will_epoch: epoch, min_session_epoch: epoch, ..Default::default() };
        self.announce_connection(client_key, epoch, announcement);
        let zones = entries.into_iter().filter_map(|((_, key), _)| match key {
            EntryKey::Zone(zone) => Some(zone),
            _ => None,
        });
        let zones = Vec::from_iter(zones);
        tokio::spawn(async move {
            let copy = ZoneCopy::new(epoch, 0);
            join_all(zones.iter().map(|zone| self.end_zone_copy(zone, client_key, copy.clone())))
                .await;
        });
        Ok(())
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    fn create_contact(token_key: &str, index: usize, swarm_time: SwarmTime) -> Contact {
        let (state, node) = (ClientState::Disconnected, ReplicaId(1));
        Contact {
            client_key: ClientKey::new(1, token_key, &index.to_string()),
            identity: Some(ClientIdentity::default()),
            last_contact: LastContact { state, node, is_persistent: false, unix_ms: 0, swarm_time },
        }
    }

    #[test]
    fn removes_the_oldest_contacts_of_the_largest_token() {
        let sensors = (0..200).map(|index| create_contact("sensors", index, 1));
        let tools = (0..1000).map(|index| create_contact("tool", index, 2000 - index as u64));
        let expired = select_expired_contacts(sensors.chain(tools).collect(), 2000);
        let expected = (MAX_ENDED_CLIENT_COUNT - 200..1000)
            .map(|index| create_contact("tool", index, 0).client_key);
        assert_eq!(expired, Vec::from_iter(expected));
    }

    #[test]
    fn removes_contacts_that_are_old_or_have_no_identity() {
        let nameless = Contact { identity: None, ..create_contact("sensors", 2, 5) };
        let contacts =
            vec![create_contact("sensors", 0, 2), create_contact("sensors", 1, 1), nameless];
        let expected = [contacts[2].client_key, contacts[1].client_key];
        assert_eq!(select_expired_contacts(contacts, RETENTION_MS + 2), expected);
    }
}
