//! Describes how the owners of key prefixes share the system cells of one type.

/// The protocol enforces it, and the crate that writes the keys defines it. All nodes must use the same.
#[derive(Debug)]
pub struct PrefixQuota {
    /// With its leading `$`.
    pub cell_type: &'static str,
    /// Returns the prefixes of all keys of the owner of a key.
    pub list_owner_prefixes: fn(&[u8]) -> Vec<Vec<u8>>,
    /// True for a key that an owner may still add beyond its share.
    pub is_reserved_key: fn(&[u8]) -> bool,
    /// With such keys, an owner may hold this multiple of what remains free.
    pub reserve_factor: usize,
    /// Names an owner's entries in the error.
    pub subject: &'static str,
    /// Ends the error.
    pub hint: &'static str,
}
