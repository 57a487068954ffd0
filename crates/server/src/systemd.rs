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

/// Reports a node that waits for `reason` as started, so that `systemctl restart` returns. It never
/// returns itself.
pub async fn report_waiting(reason: &'static str) {
    send_notification(NotifyState::Ready).await;
    send_notification(NotifyState::Status(reason)).await;
    reset_watchdog_periodically().await;
}

/// Covers a conversion after [`report_waiting`], which can take minutes. It never returns.
pub async fn report_converting() {
    send_notification(NotifyState::Status("")).await;
    reset_watchdog_periodically().await;
}

async fn reset_watchdog_periodically() {
    while let Some(watchdog_timeout) = sd_notify::watchdog_enabled() {
        send_notification(NotifyState::Watchdog).await;
        tokio::time::sleep(watchdog_timeout / NOTIFICATIONS_PER_TIMEOUT).await;
    }
    std::future::pending().await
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
