//! The part of a node's interface that reads and raises its cluster version.

use std::time::Duration;

use cellswarm_types::version::{Versions, get_max_cluster_version};
use cellswarm_types::{CellError, ErrorCode};

use crate::NodeHandle;

const POLL_INTERVAL: Duration = Duration::from_millis(20);

impl NodeHandle {
    /// Returns the versions that are durable.
    pub async fn get_versions(&self) -> Result<Versions, CellError> {
        self.run_job(|event_loop| event_loop.runtime.get_versions()).await
    }

    /// Returns once `versions` or later ones are durable, which is never while the disk has failed.
    pub async fn raise_versions(&self, versions: Versions) -> Result<(), CellError> {
        while self.run_job(move |event_loop| event_loop.runtime.request_versions(versions)).await? {
            let durable = self.get_versions().await?;
            if durable.merge(versions) == durable {
                return Ok(());
            }
            tokio::time::sleep(POLL_INTERVAL).await;
        }
        Err(ErrorCode::Conflict.with_message(format!(
            "its release supports cluster version {}, not {}; install the new release on it",
            get_max_cluster_version(),
            versions.required
        )))
    }
}
