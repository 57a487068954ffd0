//! Batches one connection's changes to its record, and reports when they are committed.
//!
//! # Invariant
//!
//! One batch is in flight, and it is repeated until it commits. So changes commit in order, and an
//! unavailable record delays only the packets that wait for a [`Revision`].

use std::collections::BTreeMap;
use std::future::poll_fn;
use std::task::{Context, Poll, ready};
use std::time::Duration;

use bytes::Bytes;
use cellswarm_types::CellError;
use futures_util::FutureExt;
use futures_util::future::BoxFuture;
use serde::Serialize;
use tokio::time::Instant;

use super::{Claim, EntryKey, Owner, Record, encode_value};
use crate::retry::retry_transient;

/// After a batch has been in flight for this long, current values no longer wait for the record.
const STALL_TIMEOUT: Duration = Duration::from_secs(1);
const MAX_BATCH_LENGTH: usize = 512;

/// Numbers the batches of one connection.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, PartialOrd, Ord)]
pub struct Revision(u64);

pub enum RecordEvent {
    /// The stored entries, without those that this connection has changed in the meantime.
    Loaded(Vec<(EntryKey, Bytes)>),
    Committed,
}

enum State {
    /// The client has no ID, will or session, and therefore no record.
    Anonymous,
    Claiming(BoxFuture<'static, Result<Claim, CellError>>),
    Idle(Owner),
    Writing(Owner, BoxFuture<'static, Result<(), CellError>>),
    Failed(CellError),
}

pub struct RecordWriter {
    record: Record,
    state: State,
    is_persistent: bool,
    /// The changes of the next batch. An empty batch verifies the ownership.
    next_batch: Option<BTreeMap<EntryKey, Option<Bytes>>>,
    started: Revision,
    committed: Revision,
    stall_time: Option<Instant>,
}

impl RecordWriter {
    /// Unless `is_persistent`, changes are discarded and count as committed at once.
    pub fn new(
        record: Record,
        claim: Option<BoxFuture<'static, Result<Claim, CellError>>>,
        is_persistent: bool,
    ) -> Self {
        let state = claim.map_or(State::Anonymous, State::Claiming);
        let (started, committed) = Default::default();
        Self {
            record,
            state,
            is_persistent,
            next_batch: None,
            started,
            committed,
            stall_time: None,
        }
    }

    pub fn is_persistent(&self) -> bool {
        self.is_persistent
    }

    /// False while a persistent session may have entries that this connection does not know.
    pub fn is_loaded(&self) -> bool {
        !self.is_persistent || matches!(self.state, State::Idle(_) | State::Writing(..))
    }

    /// Returns the time from which the batch in flight counts as stalled.
    pub fn get_stall_time(&self) -> Option<Instant> {
        self.stall_time
    }

    pub fn is_unavailable(&self, now: Instant) -> bool {
        !self.is_loaded() || self.stall_time.is_some_and(|time| time <= now)
    }

    /// True if the connection must accept no further change of filters now.
    pub fn is_full(&self) -> bool {
        self.next_batch.as_ref().is_some_and(|batch| batch.len() >= MAX_BATCH_LENGTH)
    }

    pub fn is_committed(&self, revision: Revision) -> bool {
        revision <= self.committed
    }

    pub fn put_entry(&mut self, key: EntryKey, value: &impl Serialize) -> Revision {
        self.change_entry(key, || Some(encode_value(value)))
    }

    pub fn delete_entry(&mut self, key: EntryKey) -> Revision {
        self.change_entry(key, || None)
    }

    /// Returns a revision that commits only if the connection is still the owner after this call.
    pub fn request_verification(&mut self) -> Revision {
        if matches!(self.state, State::Anonymous) {
            return self.committed;
        }
        self.next_batch.get_or_insert_default();
        Revision(self.started.0 + 1)
    }

    fn change_entry(&mut self, key: EntryKey, encode: impl FnOnce() -> Option<Bytes>) -> Revision {
        if !self.is_persistent {
            return self.committed;
        }
        self.next_batch.get_or_insert_default().insert(key, encode());
        self.request_verification()
    }

    /// Call it after any change. Fails with `conflict` once the connection is not the owner.
    pub fn poll_event(&mut self, context: &mut Context) -> Poll<Result<RecordEvent, CellError>> {
        let result = ready!(self.poll_state(context));
        if let Err(error) = &result {
            self.state = State::Failed(error.clone());
        }
        Poll::Ready(result)
    }

    /// Like [`Self::poll_event`], for a caller that cannot process stored entries.
    pub fn poll_writes(&mut self, context: &mut Context) -> Poll<Result<RecordEvent, CellError>> {
        if self.is_loaded() { self.poll_event(context) } else { Poll::Pending }
    }

    fn poll_state(&mut self, context: &mut Context) -> Poll<Result<RecordEvent, CellError>> {
        if let State::Idle(owner) = self.state
            && let Some(batch) = self.next_batch.take()
        {
            self.started.0 += 1;
            self.stall_time = Some(Instant::now() + STALL_TIMEOUT);
            self.state =
                State::Writing(owner, write_batch(self.record.clone(), owner, batch).boxed());
        }
        match &mut self.state {
            State::Anonymous | State::Idle(_) => Poll::Pending,
            State::Failed(error) => Err(error.clone()).into(),
            State::Claiming(claim) => {
                let Claim { owner, mut entries } = ready!(claim.poll_unpin(context))?;
                self.state = State::Idle(owner);
                if let Some(changes) = &self.next_batch {
                    entries.retain(|(key, _)| !changes.contains_key(key));
                }
                Ok(RecordEvent::Loaded(entries)).into()
            }
            State::Writing(owner, write) => {
                ready!(write.poll_unpin(context))?;
                (self.state, self.committed) = (State::Idle(*owner), self.started);
                self.stall_time = None;
                Ok(RecordEvent::Committed).into()
            }
        }
    }

    /// Commits all changes, and returns the owner unless the client is anonymous.
    pub async fn flush_changes(&mut self) -> Result<Option<Owner>, CellError> {
        loop {
            match self.state {
                State::Anonymous => return Ok(None),
                State::Idle(owner) if self.next_batch.is_none() => return Ok(Some(owner)),
                _ => poll_fn(|context| self.poll_event(context)).await?,
            };
        }
    }
}

async fn write_batch(
    record: Record,
    owner: Owner,
    batch: BTreeMap<EntryKey, Option<Bytes>>,
) -> Result<(), CellError> {
    if batch.is_empty() {
        return retry_transient(|| record.verify_owner(&owner)).await;
    }
    let build_write = |(key, value)| (record.build_entry_key(owner.session_id, &key), value);
    let writes: Vec<_> = batch.into_iter().map(build_write).collect();
    retry_transient(|| record.write_values(Some(&owner), writes.clone())).await
}
