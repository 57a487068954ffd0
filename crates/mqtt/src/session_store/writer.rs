//! Batches one connection's changes to its record, and reports when they are committed.
//!
//! # Invariant
//!
//! One batch is in flight, and it is repeated until it commits. So changes commit in order, and an
//! unavailable or full record delays only the packets that wait for a [`Revision`].

use std::collections::{BTreeMap, BTreeSet};
use std::future::poll_fn;
use std::sync::Arc;
use std::task::{Context, Poll, ready};
use std::time::Duration;

use bytes::Bytes;
use cellswarm_types::{CellError, ErrorCode};
use futures_util::FutureExt;
use futures_util::future::BoxFuture;
use serde::Serialize;
use tokio::time::{Instant, sleep};

use super::{Claim, EntryKey, Owner, decode_value, encode_value};
use crate::outbound::StoredFilter;
use crate::retry::retry_transient;
use crate::session::Session;

/// After a batch has been in flight for this long, current values no longer wait for the record.
const STALL_TIMEOUT: Duration = Duration::from_secs(1);
const MAX_BATCH_LENGTH: usize = 512;
const QUOTA_RETRY_DELAY: Duration = Duration::from_millis(500);

type Batch = BTreeMap<EntryKey, Option<Bytes>>;

/// Numbers the batches of one connection.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, PartialOrd, Ord)]
pub struct Revision(pub u64);

pub enum RecordEvent {
    /// The stored entries, without those that this connection has changed in the meantime.
    /// A filter that it has subscribed to again is merged with the stored one, as is a page of IDs.
    Loaded(Vec<(EntryKey, Bytes)>),
    Committed,
    /// The batch did not fit into the record's cell. It is repeated with later changes.
    Refused,
}

enum State {
    /// The client has no ID, will or session, and therefore no record.
    Anonymous,
    Claiming(BoxFuture<'static, Result<Claim, CellError>>),
    Idle(Owner),
    /// The future returns its batch if the record is too full for it.
    Writing(Owner, BoxFuture<'static, Result<Option<Batch>, CellError>>),
    Failed(CellError),
}

pub struct RecordWriter {
    session: Arc<Session>,
    state: State,
    is_persistent: bool,
    /// The changes of the next batch. An empty batch verifies the ownership.
    next_batch: Option<Batch>,
    /// The keys that were deleted before the record was loaded.
    deleted_keys: BTreeSet<EntryKey>,
    started: Revision,
    committed: Revision,
    stall_time: Option<Instant>,
    is_over_quota: bool,
}

impl RecordWriter {
    /// Unless `is_persistent`, changes are discarded and count as committed at once.
    pub fn new(
        session: Arc<Session>,
        claim: Option<BoxFuture<'static, Result<Claim, CellError>>>,
        is_persistent: bool,
    ) -> Self {
        let state = claim.map_or(State::Anonymous, State::Claiming);
        let (started, committed) = Default::default();
        Self {
            session,
            state,
            is_persistent,
            next_batch: None,
            deleted_keys: BTreeSet::new(),
            started,
            committed,
            stall_time: None,
            is_over_quota: false,
        }
    }

    /// Ends an unfinished claim of a connection that has no session to store.
    pub fn abandon_claim(&mut self) {
        if !self.is_persistent && matches!(self.state, State::Claiming(_)) {
            self.state = State::Anonymous;
        }
    }

    /// True if the record has named this connection as its owner.
    pub fn is_claimed(&self) -> bool {
        matches!(self.state, State::Idle(_) | State::Writing(..))
    }

    /// True if the record has neither accepted nor refused this connection.
    pub fn is_unanswered(&self) -> bool {
        matches!(self.state, State::Anonymous | State::Claiming(_))
    }

    pub fn is_persistent(&self) -> bool {
        self.is_persistent
    }

    /// False while a persistent session may have entries that this connection does not know.
    pub fn is_loaded(&self) -> bool {
        !self.is_persistent || self.is_claimed()
    }

    /// Once the record is loaded, returns those of its keys that this connection had deleted before.
    pub fn take_deleted_keys(&mut self) -> BTreeSet<EntryKey> {
        std::mem::take(&mut self.deleted_keys)
    }

    /// Returns the time from which the batch in flight counts as stalled.
    pub fn get_stall_time(&self) -> Option<Instant> {
        self.stall_time
    }

    pub fn is_unavailable(&self, now: Instant) -> bool {
        !self.is_loaded() || self.stall_time.is_some_and(|time| time <= now)
    }

    /// Returns the memory of the changes that wait for the batch in flight.
    pub fn count_bytes(&self) -> usize {
        let count_change_bytes = |(key, value): (&EntryKey, &Option<Bytes>)| {
            let key_bytes = if let EntryKey::Filter(text) = key { text.len() } else { 0 };
            size_of::<(EntryKey, Bytes)>() + key_bytes + value.as_ref().map_or(0, Bytes::len)
        };
        self.next_batch.iter().flatten().map(count_change_bytes).sum()
    }

    /// True if the record has answered, and has every change.
    pub fn is_idle(&self) -> bool {
        matches!(self.state, State::Anonymous | State::Idle(_)) && self.next_batch.is_none()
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
        if !self.is_loaded() {
            self.deleted_keys.insert(key.clone());
        }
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
            self.stall_time.get_or_insert_with(|| Instant::now() + STALL_TIMEOUT);
            self.state =
                State::Writing(owner, write_batch(self.session.clone(), owner, batch).boxed());
        }
        match &mut self.state {
            State::Anonymous | State::Idle(_) => Poll::Pending,
            State::Failed(error) => Err(error.clone()).into(),
            State::Claiming(claim) => {
                let Claim { owner, mut entries } = ready!(claim.poll_unpin(context))?;
                self.state = State::Idle(owner);
                let deleted_keys = std::mem::take(&mut self.deleted_keys);
                let keys = entries.iter().map(|(key, _)| key);
                self.deleted_keys =
                    keys.filter(|key| deleted_keys.contains(key)).cloned().collect();
                if let Some(changes) = &mut self.next_batch {
                    entries.retain_mut(|(key, stored)| match (changes.get_mut(key), &*key) {
                        (Some(Some(change)), EntryKey::Filter(_))
                            if !deleted_keys.contains(key) =>
                        {
                            *stored = StoredFilter::merge_entries(stored, change);
                            *change = stored.clone();
                            true
                        }
                        (
                            Some(Some(change)),
                            EntryKey::AbandonedIds(_) | EntryKey::ResentIds(_),
                        ) => {
                            let decode_page = |entry| decode_value::<u128>(entry).unwrap_or(0);
                            *change = encode_value(&(decode_page(stored) | decode_page(change)));
                            true
                        }
                        (change, _) => change.is_none(),
                    });
                }
                Ok(RecordEvent::Loaded(entries)).into()
            }
            State::Writing(owner, write) => {
                let refused = ready!(write.poll_unpin(context))?;
                self.is_over_quota = refused.is_some();
                if let Some(mut batch) = refused {
                    batch.extend(self.next_batch.take().into_iter().flatten());
                    (self.state, self.next_batch) = (State::Idle(*owner), Some(batch));
                    return Ok(RecordEvent::Refused).into();
                }
                (self.state, self.committed) = (State::Idle(*owner), self.started);
                self.stall_time = None;
                Ok(RecordEvent::Committed).into()
            }
        }
    }

    /// Commits all changes, and returns the owner unless the client is anonymous. Changes that do
    /// not fit are discarded, as if the node had failed.
    pub async fn flush_changes(&mut self) -> Result<Option<Owner>, CellError> {
        loop {
            match self.state {
                State::Anonymous => return Ok(None),
                State::Idle(owner) if self.next_batch.is_none() || self.is_over_quota => {
                    return Ok(Some(owner));
                }
                _ => poll_fn(|context| self.poll_event(context)).await?,
            };
        }
    }
}

/// Returns `batch` if it must be repeated once the record's cell has room. A filter that does not
/// fit is an error instead, because the client would rely on it after its SUBACK.
async fn write_batch(
    session: Arc<Session>,
    owner: Owner,
    batch: Batch,
) -> Result<Option<Batch>, CellError> {
    let record = session.get_record();
    if batch.is_empty() {
        return retry_transient(|| record.verify_owner(&owner)).await.map(|()| None);
    }
    let build_write = |(key, value): (&EntryKey, &Option<Bytes>)| {
        (record.build_entry_key(owner.session_id, key), value.clone())
    };
    let write_values =
        || record.write_values(Some(&owner), batch.iter().map(build_write).collect());
    let has_filter = batch.iter().any(|change| matches!(change, (EntryKey::Filter(_), Some(_))));
    match retry_transient(|| session.write_with_eviction(write_values)).await {
        Err(error) if error.code == ErrorCode::StateTooLarge && !has_filter => {
            Box::pin(sleep(QUOTA_RETRY_DELAY)).await;
            Ok(Some(batch))
        }
        result => result.map(|()| None),
    }
}
