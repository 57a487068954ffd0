//! Divides each cell of session records among the tokens.
//!
//! A token adds sessions and filters only within its share. The exchanges of its sessions have a reserve.

use cellswarm_types::{PrefixQuota, codec};

use super::{ClientKey, EntryKey, KeyKind, TOKEN_HASH_BYTES};

/// A node without MQTT needs it too, because it hosts these cells.
pub static SESSION_QUOTA: PrefixQuota = PrefixQuota {
    cell_type: "$session",
    list_owner_prefixes: list_token_prefixes,
    is_reserved_key: is_exchange_key,
    reserve_factor: 3,
    subject: "this token's MQTT sessions",
    hint: "reuse client IDs, or use more tokens",
};

fn list_token_prefixes(key: &[u8]) -> Vec<Vec<u8>> {
    let token_hash = key.get(1..=TOKEN_HASH_BYTES).unwrap_or_default();
    KeyKind::ALL.map(|kind| [&codec::encode(&kind), token_hash].concat()).into()
}

/// True for the key of a will, a contact, or an entry other than a filter.
fn is_exchange_key(mut key: &[u8]) -> bool {
    match codec::decode_next::<(KeyKind, ClientKey)>(&mut key) {
        Ok((KeyKind::Will | KeyKind::Contact, _)) => true,
        Ok((KeyKind::Entry, _)) => codec::decode::<(u64, EntryKey)>(key)
            .is_ok_and(|(_, entry_key)| !matches!(entry_key, EntryKey::Filter(_))),
        Ok((KeyKind::Owner, _)) | Err(_) => false,
    }
}

#[cfg(test)]
mod tests {
    use super::super::get_shard_cell;
    use super::*;

    #[test]
    fn counts_all_keys_of_a_token_and_reserves_only_those_of_exchanges() {
        assert_eq!(get_shard_cell(0).type_name(), SESSION_QUOTA.cell_type);
        let list_keys = |token, client_id| {
            let client = ClientKey::new(1, token, client_id);
            let build_entry_key = |key| codec::encode(&(KeyKind::Entry, client, 300u64, key));
            [
                codec::encode(&(KeyKind::Owner, client)),
                build_entry_key(EntryKey::Filter("a".into())),
                build_entry_key(EntryKey::PacketIdBlock(1)),
                codec::encode(&(KeyKind::Will, client)),
                codec::encode(&(KeyKind::Contact, client)),
            ]
        };
        let keys = list_keys("first", "relay");
        let is_reserved = keys.each_ref().map(|key| is_exchange_key(key));
        assert_eq!(is_reserved, [false, false, true, true, true]);
        let prefixes = list_token_prefixes(&keys[1]);
        let is_counted = |key: Vec<u8>| prefixes.iter().any(|prefix| key.starts_with(prefix));
        assert_eq!(list_keys("first", "valve").map(is_counted), [true; 5]);
        assert_eq!(list_keys("second", "relay").map(is_counted), [false; 5]);
    }
}
