//! Keeps the engine's registry and the module files in step with the catalog.

use std::sync::Arc;
use std::time::Duration;

use cellswarm_types::{CellError, DeploymentNumber};

use crate::deployments::removal::get_removed_deployment;
use crate::{Catalog, Deadline, ModuleStore};

const CATALOG_READ_TIMEOUT: Duration = Duration::from_secs(5);
const RETRY_INTERVAL: Duration = Duration::from_secs(1);
/// More than the catalog can hold. The engine repeats a request that is dropped at this limit.
const MAX_PENDING_TYPES: usize = 4096;

impl ModuleStore {
    pub(super) async fn follow_deployments(self: Arc<Self>) {
        let mut catalogs = self.catalog.watch_catalog();
        catalogs.mark_changed();
        let mut previous = Arc::<Catalog>::default();
        while catalogs.changed().await.is_ok() {
            let catalog = catalogs.borrow().clone();
            if catalog.list_active_deployments().eq(previous.list_active_deployments()) {
                continue;
            }
            for name in catalog.types.keys() {
                if catalog.list_type_deployments(name).ne(previous.list_type_deployments(name)) {
                    self.schedule_installation(name, 0, false);
                }
            }
            self.remove_unused_files().await;
            previous = catalog;
        }
    }

    /// Starts a task that installs the type's current deployment and canary, unless one is running.
    pub(super) fn schedule_installation(
        self: &Arc<Self>,
        type_name: &str,
        min_deployment: DeploymentNumber,
        is_urgent: bool,
    ) {
        let mut pending_types = self.pending_types.lock();
        if pending_types.len() >= MAX_PENDING_TYPES
            || !pending_types.insert((type_name.to_owned(), is_urgent))
        {
            return;
        }
        let (store, type_name) = (self.clone(), type_name.to_owned());
        tokio::spawn(async move {
            while let Err(error) = store.install_type(&type_name, min_deployment, is_urgent).await {
                tracing::warn!(type_name, %error, "cannot load the code of a type; retrying");
                tokio::time::sleep(RETRY_INTERVAL).await;
            }
            store.pending_types.lock().remove(&(type_name, is_urgent));
        });
    }

    async fn install_type(
        &self,
        type_name: &str,
        min_deployment: DeploymentNumber,
        is_urgent: bool,
    ) -> Result<(), CellError> {
        let _guard = if is_urgent { None } else { Some(self.background_lock.lock().await) };
        let registry = self.swarm.node.get_type_registry();
        let list_current =
            |catalog: &Catalog| Vec::from_iter(catalog.list_type_deployments(type_name).cloned());
        let current = list_current(&self.catalog.get_catalog());
        if current.last().is_none_or(|latest| latest.deployment < min_deployment) {
            self.catalog.refresh_catalog(Deadline::after(CATALOG_READ_TIMEOUT)).await?;
        }
        loop {
            let catalog = self.catalog.get_catalog();
            // The task that has adopted this catalog may not have reported it yet.
            self.catalog.report_rollouts(&catalog);
            let (current, mut result) = (list_current(&catalog), Ok(()));
            if current.is_empty() {
                break;
            }
            // One module that cannot be fetched must not stop the cells of the other.
            for info in &current {
                if !registry.is_installed(type_name, info.deployment) {
                    let module = self.load_module(info).await;
                    result =
                        result
                            .and(module.map(|module| {
                                registry.install(type_name, info.deployment, module)
                            }));
                }
            }
            if list_current(&self.catalog.get_catalog()) == current {
                return result;
            }
        }
        let removed_deployment =
            get_removed_deployment(&self.catalog.get_catalog().entries, type_name);
        registry.mark_unknown(type_name, removed_deployment);
        Ok(())
    }
}
