//! The key-value interface that both peers provide.

use std::net::SocketAddr;

use anyhow::Result;

#[derive(Default)]
pub struct Entry {
    /// 0 if the key does not exist.
    pub revision: u64,
    pub value: Vec<u8>,
}

/// A multiplexed connection to one member of one replication group.
pub trait Store: Sized + 'static {
    async fn connect(address: SocketAddr, group_index: usize) -> Result<Self>;

    /// Reads through the group's leader.
    async fn read_key(&self, key: &str) -> Result<Entry>;

    /// Writes `value` if the revision of `key` is `revision`. Returns the new revision, or `None`
    /// if the revision differs.
    async fn swap_value(&self, key: &str, revision: u64, value: &[u8]) -> Result<Option<u64>>;
}
