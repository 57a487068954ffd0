//! Notifies systemd of the node's state. Without `NOTIFY_SOCKET`, nothing is sent.
//!
//! # Invariant
//!
//! Each watchdog notification follows a response of the event loop, so systemd restarts a node
//! whose loop is blocked. A failed disk or a lost majority does not stop the notifications, because
//! a restart repairs neither.

use cellswarm_node::NodeHandle;
use sd_notify::NotifyState;

const NOTIFICATIONS_PER_TIMEOUT: u32 = 4;

/// Reports the start, and then resets the watchdog timer until the node has stopped.
pub async fn report_liveness(node: NodeHandle) {
    send_notification(NotifyState::Ready).await;
    let Some(watchdog_timeout) = sd_notify::watchdog_enabled() else { return };
    while node.get_statistics().await.is_ok() {
        send_notification(NotifyState::Watchdog).await;
        tokio::time::sleep(watchdog_timeout / NOTIFICATIONS_PER_TIMEOUT).await;
    }
}

pub async fn report_stopping() {
    send_notification(NotifyState::Stopping).await;
}

async fn send_notification(state: NotifyState<'static>) {
    // The call blocks while systemd's socket is full.
    if let Ok(Err(error)) = tokio::task::spawn_blocking(move || sd_notify::notify(&[state])).await {
        tracing::warn!(%error, "cannot send to NOTIFY_SOCKET");
    }
}
