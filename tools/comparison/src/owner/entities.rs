//! Batches the messages of each entity into operations of the store.
//!
//! An entity has two keys: a field of 24 bytes with the counter and the last edit, and the rest of
//! its state, which is written once.
//!
//! # Invariant
//!
//! This process is the only writer of its entities, and has one operation per entity in progress.
//! A revision conflict therefore means that an earlier attempt of the same write took effect.

use std::cell::{Cell, RefCell};
use std::collections::HashMap;
use std::rc::Rc;
use std::time::{Duration, Instant};

use anyhow::{Result, ensure};
use tokio::task::spawn_local;
use tokio::time::{sleep, timeout};

use super::Arguments;
use super::frame::{FrameSender, Operation, Reply, ReplyFrame, Request};
use crate::peers::Store;

const RETRY_DELAY: Duration = Duration::from_millis(20);

type Batch = Vec<(Request, FrameSender<ReplyFrame>)>;

#[derive(Default)]
struct Entity {
    counter: Cell<u64>,
    revision: Cell<u64>,
    queue: RefCell<Batch>,
    is_busy: Cell<bool>,
}

pub struct Entities<S> {
    store: S,
    attempt_timeout: Duration,
    state_bytes: usize,
    entities: RefCell<HashMap<u32, Rc<Entity>>>,
}

impl<S: Store> Entities<S> {
    pub async fn connect(arguments: &Arguments) -> Result<Self> {
        Ok(Self {
            store: S::connect(arguments.store_address, arguments.group_index).await?,
            attempt_timeout: Duration::from_millis(arguments.attempt_timeout_ms),
            state_bytes: arguments.state_bytes,
            entities: RefCell::default(),
        })
    }

    pub fn enqueue_request(self: &Rc<Self>, request: Request, replies: FrameSender<ReplyFrame>) {
        let entity = self.entities.borrow_mut().entry(request.entity_number).or_default().clone();
        entity.queue.borrow_mut().push((request, replies));
        if !entity.is_busy.replace(true) {
            spawn_local(self.clone().drain_queue(entity));
        }
    }

    async fn drain_queue(self: Rc<Self>, entity: Rc<Entity>) {
        while let batch = entity.queue.take()
            && !batch.is_empty()
        {
            let start_time = Instant::now();
            let mut counter = self.commit_batch(&entity, &batch).await;
            let latency = start_time.elapsed();
            for (Request { tag, operation, .. }, replies) in batch {
                counter += u64::from(operation == Operation::Write);
                let _ = replies.send((Reply { tag, counter }.encode(), latency));
            }
        }
        entity.is_busy.set(false);
    }

    /// Makes one operation of `batch`, and returns the counter before it. Reads share the
    /// compare-and-swap of the writes, if there are any.
    async fn commit_batch(&self, entity: &Entity, batch: &Batch) -> u64 {
        let Request { operation, entity_number, .. } = batch[0].0;
        let (key, counter) = (format!("f{entity_number}"), entity.counter.get());
        let mut writes = batch.iter().filter(|(request, _)| request.operation == Operation::Write);
        entity.counter.set(counter + writes.clone().count() as u64);
        if let Some((last_write, _)) = writes.next_back() {
            let value = [&entity.counter.get().to_le_bytes()[..], &last_write.edit].concat();
            entity.revision.set(self.write_key(&key, entity.revision.get(), &value).await);
        } else if operation == Operation::Create {
            let mut state = vec![0; self.state_bytes];
            rand::fill(&mut state[..]);
            let key = format!("s{entity_number}");
            self.retry_operation(async |store| store.swap_value(&key, 0, &state).await).await;
        } else {
            let entry = self.retry_operation(async |store| store.read_key(&key).await).await;
            return entry.value.first_chunk().copied().map_or(0, u64::from_le_bytes);
        }
        counter
    }

    /// Returns the new revision.
    async fn write_key(&self, key: &str, revision: u64, value: &[u8]) -> u64 {
        self.retry_operation(async |store| {
            if let Some(new_revision) = store.swap_value(key, revision, value).await? {
                return Ok(new_revision);
            }
            let entry = store.read_key(key).await?;
            ensure!(entry.value == value, "key {key} has neither the old nor the new value");
            Ok(entry.revision)
        })
        .await
    }

    /// Retries without limit: the load generator has the timeout, and ends this process.
    async fn retry_operation<T>(&self, operation: impl AsyncFn(&S) -> Result<T>) -> T {
        loop {
            if let Ok(Ok(value)) = timeout(self.attempt_timeout, operation(&self.store)).await {
                return value;
            }
            sleep(RETRY_DELAY).await;
        }
    }
}
