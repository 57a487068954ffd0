//! Runs a [`Store`] on four threads, so that neither reads nor maintenance delay a commit.
//!
//! The commit thread appends and syncs. It resolves each load to file locations, in command order,
//! and the load thread reads them. The page thread serves hosts' reads of pages. The maintenance thread
//! does everything else.

mod commit;
mod load;
mod maintenance;
mod pacer;
mod page_read;
mod queue;

use std::io;
use std::sync::atomic::{AtomicBool, AtomicUsize};
use std::sync::{Arc, Condvar, Mutex, mpsc};
use std::thread::{self, JoinHandle};
use std::time::Duration;

use cellswarm_types::{
    CellId, LoadedValue, LogPosition, LogRecord, PageRead, RecordUpdate, Section, StoredBase,
    list_changed_sections,
};

use self::commit::CommitLoop;
use self::queue::CommandQueue;
use crate::shared::{MemoryLevel, Shared};
use crate::{StorageError, StorageResult, StorageStatistics, Store, WearBudget, lock_mutex};

/// The interval between attempts to use a failed disk.
const RETRY_INTERVAL: Duration = Duration::from_secs(1);
const MAX_QUEUED_LOAD_COUNT: usize = 1024;

#[derive(Debug)]
pub enum Command {
    /// The record's position is that of the previous record plus 1.
    Append(LogRecord),
    Load {
        cell: CellId,
        load_id: u64,
    },
    /// Like `Load`, but may yield an earlier value, which is only good as the base of a patch.
    LoadPatchBase {
        cell: CellId,
        load_id: u64,
    },
    /// Reads a part of a base. It may overtake earlier commands.
    ReadPages {
        read_id: u64,
        read: PageRead,
    },
    /// Asks for a new base of `cell` soon. The store ignores this if that would fold few deltas.
    RequestFold {
        cell: CellId,
    },
}

impl Command {
    /// True if the command stores an event, for which a device may be waiting.
    fn has_event(&self) -> bool {
        matches!(
            self,
            Self::Append(LogRecord::Update { update: RecordUpdate::Accept { delta, .. }, .. })
                if list_changed_sections(delta).any(|section| section == Section::Events)
        )
    }

    /// Returns the length of the value or delta that the command holds.
    pub fn get_payload_bytes(&self) -> usize {
        match self {
            Self::Append(
                LogRecord::Replace { value: payload, .. }
                | LogRecord::Update { update: RecordUpdate::Accept { delta: payload, .. }, .. },
            ) => payload.len(),
            _ => 0,
        }
    }
}

#[derive(Debug)]
#[allow(clippy::large_enum_variant, reason = "an event is moved twice, and never stored")]
pub enum StorageEvent {
    /// Every record up to `position` is durable. The write and sync took `duration`.
    Synced {
        position: LogPosition,
        duration: Duration,
    },
    /// The value as of the commands before the load; an error if the cell had no intact one.
    Loaded {
        cell: CellId,
        load_id: u64,
        value: LoadedValue,
    },
    /// The unverified bytes, or `None` if they are gone or unreadable.
    PagesRead {
        read_id: u64,
        bytes: Option<Vec<u8>>,
    },
    /// Cells that this node hosts have new bases. Their previous ones stay readable for a moment.
    Folded(Vec<(CellId, StoredBase)>),
    /// A long load is still advancing, so the disk has not stalled.
    LoadProgressed,
    /// A fold found that the stored value of `cell` is damaged, or fails its checksum.
    ValueDamaged {
        cell: CellId,
    },
    /// Nothing is synced until `Resumed`, and no command is lost. If the error is corruption,
    /// `Resumed` never follows: drop the driver and open the store again.
    Failed(StorageError),
    Resumed,
}

#[derive(Clone, Copy, Debug)]
pub struct DriverOptions {
    pub wear_budget: WearBudget,
    /// The memory of queued commands at which further batches are refused.
    pub queue_bytes: usize,
}

impl Default for DriverOptions {
    fn default() -> Self {
        Self { wear_budget: WearBudget::default(), queue_bytes: 4 << 20 }
    }
}

#[derive(Clone, Copy, Debug, PartialEq, Eq, thiserror::Error)]
#[error("the storage queue is full with {queued_bytes} bytes; submit again after the next event")]
pub struct QueueFull {
    pub queued_bytes: usize,
}

struct Context {
    shared: Arc<Shared>,
    queue: CommandQueue,
    callback: Mutex<Box<dyn FnMut(StorageEvent) + Send>>,
    /// How full the active log file is, in millionths, or 0 unless a checkpoint is due.
    log_fill_ppm: AtomicUsize,
    /// True once the commit thread has made its last commit.
    is_log_closed: AtomicBool,
    pending_load_count: Mutex<usize>,
    /// Notified when `pending_load_count` reaches 0.
    loads_finished: Condvar,
}

impl Context {
    fn emit_event(&self, event: StorageEvent) {
        lock_mutex(&self.callback)(event);
    }

    /// Wakes the commit thread after an error. Only that thread reports failures, in order.
    fn signal_failure<T>(&self, result: StorageResult<T>) -> Option<T> {
        result.inspect_err(|_| self.queue.wake_consumer()).ok()
    }
}

/// Dropping the driver syncs the submitted records, records the position and joins the threads.
pub struct Driver {
    context: Arc<Context>,
    /// `None` once the driver is dropped.
    page_sender: Option<mpsc::SyncSender<(u64, PageRead)>>,
    threads: Vec<JoinHandle<()>>,
}

impl Driver {
    /// Starts the threads. They call `callback`, which must not block.
    pub fn start(
        store: Store,
        options: DriverOptions,
        callback: impl FnMut(StorageEvent) + Send + 'static,
    ) -> io::Result<Self> {
        let Store { shared, writer, maintenance, .. } = store;
        let context = Arc::new(Context {
            shared,
            queue: CommandQueue::new(options.queue_bytes),
            callback: Mutex::new(Box::new(callback)),
            log_fill_ppm: AtomicUsize::new(0),
            pending_load_count: Mutex::new(0),
            loads_finished: Condvar::new(),
            is_log_closed: AtomicBool::new(false),
        });
        let (page_sender, page_reads) = mpsc::sync_channel(MAX_QUEUED_LOAD_COUNT);
        let mut driver =
            Self { context: context.clone(), page_sender: Some(page_sender), threads: Vec::new() };
        driver.spawn_thread("storage-pages", move |context| {
            page_read::run_page_reads(context, &page_reads)
        })?;
        let (load_sender, loads) = mpsc::sync_channel(MAX_QUEUED_LOAD_COUNT);
        driver.spawn_thread("storage-load", move |context| load::run_loads(context, &loads))?;
        let maintenance_thread = driver.spawn_thread("storage-maintain", |context| {
            maintenance::run_maintenance(context, maintenance);
        })?;
        let commit_loop =
            CommitLoop::new(context, writer, options.wear_budget, load_sender, maintenance_thread);
        driver.spawn_thread("storage-commit", |_| commit_loop.run())?;
        Ok(driver)
    }

    /// Moves all of `commands` to the queue without blocking, or only reads of pages if the queue is full.
    pub fn submit_commands(&self, commands: &mut Vec<Command>) -> Result<(), QueueFull> {
        let sender = self.page_sender.as_ref().expect("only `drop` takes the sender");
        commands.retain(|command| match *command {
            Command::ReadPages { read_id, read } => sender.try_send((read_id, read)).is_err(),
            _ => true,
        });
        self.context.queue.push_commands(commands)
    }

    /// Above the normal `level`, checkpoints start earlier, and fewer chunks stay in memory.
    pub fn set_memory_level(&self, level: MemoryLevel) {
        self.context.shared.memory_level.store(level as u8, std::sync::atomic::Ordering::Relaxed);
    }

    pub fn get_statistics(&self) -> StorageStatistics {
        *self.context.shared.directory.lock_statistics()
    }

    fn spawn_thread(
        &mut self,
        name: &str,
        run: impl FnOnce(&Context) + Send + 'static,
    ) -> io::Result<thread::Thread> {
        let context = self.context.clone();
        let handle = thread::Builder::new().name(name.into()).spawn(move || run(&context))?;
        let thread = handle.thread().clone();
        self.threads.push(handle);
        Ok(thread)
    }
}

impl Drop for Driver {
    fn drop(&mut self) {
        self.context.queue.close();
        self.page_sender = None;
        for thread in self.threads.drain(..) {
            if thread.join().is_err() {
                tracing::error!("a storage thread panicked");
            }
        }
    }
}
