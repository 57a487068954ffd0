//! Keeps the engine's registry and the module files in step with the catalog.

use std::sync::Arc;
use std::time::Duration;

use cellswarm_types::{CellError, DeploymentNumber};

use super::ModuleId;
use crate::type_removal::get_removed_deployment;
use crate::{Catalog, Control, Deadline};

const CATALOG_READ_TIMEOUT: Duration = Duration::from_secs(5);
const RETRY_INTERVAL: Duration = Duration::from_secs(1);
/// More than the catalog can hold. The engine repeats a request that is dropped at this limit.
const MAX_PENDING_TYPES: usize = 4096;

impl Control {
    pub(super) async fn follow_deployments(self: Arc<Self>) {
        let mut catalogs = self.watch_catalog();
        catalogs.mark_changed();
        let mut previous = Arc::<Catalog>::default();
        while catalogs.changed().await.is_ok() {
            let catalog = catalogs.borrow().clone();
            if catalog.types == previous.types {
                continue;
            }
            for (type_name, current) in &catalog.types {
                if previous.types.get(type_name) != Some(current) {
                    self.schedule_installation(type_name, current.deployment, false);
                }
            }
            let mut retained: Vec<_> =
                catalog.types.values().map(ModuleId::from_deployment).collect();
            retained.extend(self.modules.prefetched.lock().iter());
            if let Err(error) = self.modules.files.remove_modules_except(retained).await {
                tracing::debug!(%error, "cannot remove unused modules");
            }
            previous = catalog;
        }
    }

    /// Starts a task that installs the type's current deployment, unless one is running.
    pub(super) fn schedule_installation(
        self: &Arc<Self>,
        type_name: &str,
        min_deployment: DeploymentNumber,
        is_urgent: bool,
    ) {
        let mut pending_types = self.modules.pending_types.lock();
        if pending_types.len() >= MAX_PENDING_TYPES
            || !pending_types.insert((type_name.to_owned(), is_urgent))
        {
            return;
        }
        let (control, type_name) = (self.clone(), type_name.to_owned());
        tokio::spawn(async move {
            while let Err(error) = control.install_type(&type_name, min_deployment, is_urgent).await
            {
                tracing::warn!(type_name, %error, "cannot load the code of a type; retrying");
                tokio::time::sleep(RETRY_INTERVAL).await;
            }
            control.modules.pending_types.lock().remove(&(type_name, is_urgent));
        });
    }

    async fn install_type(
        &self,
        type_name: &str,
        min_deployment: DeploymentNumber,
        is_urgent: bool,
    ) -> Result<(), CellError> {
        let _guard = if is_urgent { None } else { Some(self.modules.background_lock.lock().await) };
        let registry = self.node.get_type_registry();
        let get_current = || self.get_catalog().types.get(type_name).cloned();
        if get_current().is_none_or(|current| current.deployment < min_deployment) {
            self.refresh_catalog(Deadline::after(CATALOG_READ_TIMEOUT)).await?;
        }
        while let Some(current) = get_current() {
            registry.install(type_name, current.deployment, self.load_module(&current).await?);
            if get_current() == Some(current) {
                return Ok(());
            }
        }
        let removed_deployment = get_removed_deployment(&self.get_catalog().entries, type_name);
        registry.mark_unknown(type_name, removed_deployment);
        Ok(())
    }
}
