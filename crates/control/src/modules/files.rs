//! This node's cache of modules: one file in the data directory for each, named by its hash.

use std::io;
use std::sync::Arc;
use std::time::Duration;

use bytes::Bytes;
use cellswarm_node::NodeHandle;
use cellswarm_storage::{NamedFiles, StorageResult};
use tokio::sync::{Mutex, Semaphore};

use super::ModuleId;

const FILE_NAME_PREFIX: &str = "module-";
/// A load has two reads and a write, which together must leave time for a call.
const DISK_TIMEOUT: Duration = Duration::from_secs(1);
/// Each queued write holds a module in memory.
const MAX_QUEUED_OPERATIONS: usize = 4;

fn format_file_name(id: ModuleId) -> String {
    format!("{FILE_NAME_PREFIX}{}", id.format_hash())
}

/// Runs disk operations in order, so that a stalled disk blocks one thread and not one for each type.
struct DiskQueue {
    node: NodeHandle,
    capacity: Arc<Semaphore>,
    lock: Arc<Mutex<()>>,
}

impl DiskQueue {
    fn new(node: NodeHandle) -> Self {
        Self { node, capacity: Semaphore::new(MAX_QUEUED_OPERATIONS).into(), lock: Arc::default() }
    }

    /// Fails after [`DISK_TIMEOUT`]. If `operation` has entered the queue by then, it still runs.
    async fn run_operation<T: Send + 'static>(
        &self,
        operation: impl FnOnce(&NamedFiles) -> StorageResult<T> + Send + 'static,
    ) -> io::Result<T> {
        let completion = async {
            let permit = self.capacity.clone().acquire_owned().await;
            let (node, lock) = (self.node.clone(), self.lock.clone());
            let task = tokio::spawn(async move {
                let _guards = (permit, lock.lock().await);
                node.access_files(operation).await
            });
            task.await?
        };
        tokio::time::timeout(DISK_TIMEOUT, completion).await?
    }
}

pub(super) struct ModuleFiles {
    reads: DiskQueue,
    writes: DiskQueue,
}

impl ModuleFiles {
    pub fn new(node: NodeHandle) -> Self {
        Self { reads: DiskQueue::new(node.clone()), writes: DiskQueue::new(node) }
    }

    /// Returns `None` if the file is absent, not readable in time, or does not match the hash.
    pub async fn read_module(&self, id: ModuleId) -> Option<Bytes> {
        let read = self.reads.run_operation(move |files| {
            let module = files.read_file(&format_file_name(id))?;
            Ok(module.filter(|module| ModuleId::compute(module) == id))
        });
        read.await.ok()?.map(Bytes::from)
    }

    /// A failure is only logged, because the module can be fetched again.
    pub async fn write_module(&self, id: ModuleId, module: Bytes) {
        let write = self
            .writes
            .run_operation(move |files| files.write_file(&format_file_name(id), &module));
        if let Err(error) = write.await {
            tracing::warn!(module = id.format_hash(), %error, "cannot store a module on disk");
        }
    }

    pub async fn remove_modules_except(&self, retained: Vec<ModuleId>) -> io::Result<()> {
        let retained: Vec<_> = retained.into_iter().map(format_file_name).collect();
        let is_unused =
            move |name: &String| name.starts_with(FILE_NAME_PREFIX) && !retained.contains(name);
        let removal = self.writes.run_operation(|files| {
            files
                .list_files()?
                .into_iter()
                .filter(is_unused)
                .try_for_each(|name| files.remove_file(&name))
        });
        removal.await
    }
}
