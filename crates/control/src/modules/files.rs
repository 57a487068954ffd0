//! This node's cache of modules: one file in the data directory for each, named by its hash.

use std::io;

use bytes::Bytes;
use cellswarm_node::NodeHandle;
use tokio::sync::Mutex;

use super::ModuleId;

const FILE_NAME_PREFIX: &str = "module-";

fn format_file_name(id: ModuleId) -> String {
    format!("{FILE_NAME_PREFIX}{}", id.format_hash())
}

pub(super) struct ModuleFiles {
    node: NodeHandle,
    /// Locked during a read, so that a stalled disk blocks one thread and not one for each type.
    read_lock: Mutex<()>,
}

impl ModuleFiles {
    pub fn new(node: NodeHandle) -> Self {
        Self { node, read_lock: Mutex::default() }
    }

    /// Returns `None` if the file is absent, unreadable or does not match the hash.
    pub async fn read_module(&self, id: ModuleId) -> Option<Bytes> {
        let _guard = self.read_lock.lock().await;
        let read = self.node.access_files(move |files| {
            let module = files.read_file(&format_file_name(id))?;
            Ok(module.filter(|module| ModuleId::compute(module) == id))
        });
        read.await.ok()?.map(Bytes::from)
    }

    /// A failure is only logged, because the module can be fetched again.
    pub async fn write_module(&self, id: ModuleId, module: Bytes) {
        if let Err(error) = self.node.write_file(&format_file_name(id), module).await {
            tracing::warn!(module = id.format_hash(), %error, "cannot store a module on disk");
        }
    }

    pub async fn remove_modules_except(&self, retained: Vec<ModuleId>) -> io::Result<()> {
        let retained: Vec<_> = retained.into_iter().map(format_file_name).collect();
        let is_unused =
            move |name: &String| name.starts_with(FILE_NAME_PREFIX) && !retained.contains(name);
        let removal = self.node.access_files(|files| {
            files
                .list_files()?
                .into_iter()
                .filter(is_unused)
                .try_for_each(|name| files.remove_file(&name))
        });
        removal.await
    }
}
