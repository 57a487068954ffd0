//! Lists the connections that have not presented a valid token, so that a full node can close them.
//!
//! # Invariant
//!
//! A connection leaves the list before it starts any work for its token, so closing it loses none.

use std::collections::BTreeMap;
use std::sync::Arc;
use std::time::Duration;

use parking_lot::Mutex;
use tokio::task::JoinHandle;
use tokio::time::{Instant, sleep_until};

/// This many are never closed. New clients would otherwise keep closing each other in the last slots.
const SPARED_CONNECTION_COUNT: usize = 16;

struct Entry {
    accepted_at: Instant,
    task: JoinHandle<()>,
}

#[derive(Default)]
struct Table {
    /// By ID, which is the order of arrival.
    entries: BTreeMap<u64, Entry>,
    last_id: u64,
}

#[derive(Default)]
pub struct UnauthenticatedConnections(Arc<Mutex<Table>>);

/// A connection's entry in [`UnauthenticatedConnections`]. Dropping it removes the entry.
pub struct Registration {
    table: Arc<Mutex<Table>>,
    id: u64,
}

impl UnauthenticatedConnections {
    /// The task that `spawn_task` returns must own the connection.
    pub fn register_connection(&self, spawn_task: impl FnOnce(Registration) -> JoinHandle<()>) {
        let id = {
            let mut table = self.0.lock();
            table.last_id += 1;
            table.last_id
        };
        // The task runs on this thread, so it cannot remove its entry before the insertion.
        let task = spawn_task(Registration { table: self.0.clone(), id });
        self.0.lock().entries.insert(id, Entry { accepted_at: Instant::now(), task });
    }

    pub fn count_connections(&self) -> usize {
        self.0.lock().entries.len()
    }

    /// Closes the oldest connection once it has `min_age`, and waits until it has released its
    /// resources. Returns false if none may be closed, or if none is older than `successor`.
    pub async fn close_oldest_connection(
        &self,
        min_age: Duration,
        successor: Option<&Registration>,
    ) -> bool {
        let task = loop {
            let close_time = {
                let entries = &mut self.0.lock().entries;
                let has_excess = entries.len() > SPARED_CONNECTION_COUNT;
                let Some(oldest) = entries.first_entry().filter(|oldest| {
                    has_excess && successor.is_none_or(|successor| *oldest.key() < successor.id)
                }) else {
                    return false;
                };
                if oldest.get().accepted_at.elapsed() >= min_age {
                    break oldest.remove().task;
                }
                oldest.get().accepted_at + min_age
            };
            sleep_until(close_time).await;
        };
        task.abort();
        _ = task.await;
        true
    }
}

impl Registration {
    /// From this call on, the connection is not closed for another.
    pub fn remove_entry(&self) {
        self.table.lock().entries.remove(&self.id);
    }
}

impl Drop for Registration {
    fn drop(&mut self) {
        self.remove_entry();
    }
}
