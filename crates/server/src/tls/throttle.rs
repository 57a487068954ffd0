//! Limits the share of the event loop that TLS handshakes use together.
//!
//! Hundreds of clients reconnect at once after a failure, and their handshakes would otherwise
//! delay this node's votes. The limit is on measured time, because the cost of a handshake depends
//! on the board. It applies to each step, because the client decides when the expensive one runs.

use std::future::poll_fn;
use std::pin::{Pin, pin};
use std::task::Poll;
use std::time::Duration;

use cellswarm_types::{Quota, RateBucket, Timestamp};
use parking_lot::Mutex;
use tokio::sync::Notify;
use tokio::time::{Instant, sleep};

/// Handshakes get one part in this many of the event loop's time.
const TIME_SHARE_DIVISOR: u32 = 4;
/// After an idle period, handshakes may compute for this long without a delay.
const BURST_DURATION: Duration = Duration::from_millis(10);
/// A step takes longer only if the process was suspended during it.
const MAX_CHARGED_STEP_DURATION: Duration = Duration::from_millis(50);
const MIN_BACKLOG_STEPS: usize = 16;

pub struct HandshakeThrottle {
    start_time: Instant,
    bucket: Mutex<RateBucket>,
    /// Has one permit, which goes to the newest waiting step. In order of arrival, each client of a
    /// long queue would time out before its turn. The connection limit bounds that queue.
    turn: Notify,
    waiting_steps: Quota,
}

struct TurnGuard<'a>(&'a Notify);

impl Drop for TurnGuard<'_> {
    fn drop(&mut self) {
        self.0.notify_last();
    }
}

impl Default for HandshakeThrottle {
    fn default() -> Self {
        let turn = Notify::new();
        turn.notify_last();
        Self {
            start_time: Instant::now(),
            bucket: Mutex::default(),
            turn,
            waiting_steps: Quota::default(),
        }
    }
}

impl HandshakeThrottle {
    pub fn has_backlog(&self) -> bool {
        self.waiting_steps.get_usage() >= MIN_BACKLOG_STEPS
    }

    /// Runs `handshake`. While it waits for its client, it does not delay other handshakes.
    pub async fn run_handshake<F: Future>(&self, handshake: F) -> F::Output {
        let mut handshake = pin!(handshake);
        loop {
            match self.run_step(handshake.as_mut()).await {
                Poll::Ready(output) => return output,
                Poll::Pending => wait_for_wakeup().await,
            }
        }
    }

    async fn run_step<F: Future>(&self, mut handshake: Pin<&mut F>) -> Poll<F::Output> {
        let _charge = self.waiting_steps.charge_amount(1);
        self.turn.notified().await;
        let _turn = TurnGuard(&self.turn);
        let to_timestamp = |time| Timestamp(0) + (time - self.start_time);
        let debt = self.bucket.lock().get_debt(to_timestamp(Instant::now()));
        if let Some(delay) = debt.checked_sub(BURST_DURATION * TIME_SHARE_DIVISOR) {
            sleep(delay).await;
        }
        let start_time = Instant::now();
        let result = poll_fn(|context| Poll::Ready(handshake.as_mut().poll(context))).await;
        let step_duration = start_time.elapsed().min(MAX_CHARGED_STEP_DURATION);
        self.bucket
            .lock()
            .charge_cost(to_timestamp(start_time), step_duration * TIME_SHARE_DIVISOR);
        result
    }
}

/// Suspends the task until the waker that the last step registered is called.
async fn wait_for_wakeup() {
    let mut result = Poll::Pending;
    poll_fn(|_| std::mem::replace(&mut result, Poll::Ready(()))).await;
}

#[cfg(test)]
mod tests {
    use futures_util::future::join_all;
    use tokio::sync::oneshot;
    use tokio::time::timeout;

    use super::*;

    #[tokio::test]
    async fn limits_the_time_share_of_steps_after_the_first() {
        let (throttle, start_time) = (HandshakeThrottle::default(), Instant::now());
        let (handshake_count, step_duration) = (30, Duration::from_millis(2));
        join_all((0..handshake_count).map(|_| {
            throttle.run_handshake(async {
                tokio::task::yield_now().await;
                std::thread::sleep(step_duration);
            })
        }))
        .await;
        let throttled_duration = step_duration * (handshake_count - 1) - BURST_DURATION;
        assert!(start_time.elapsed() >= throttled_duration * TIME_SHARE_DIVISOR);
    }

    #[tokio::test]
    async fn newest_waiting_handshake_goes_first() {
        let (throttle, order) = (&HandshakeThrottle::default(), &Mutex::new(Vec::new()));
        join_all((0..5).map(|index| {
            throttle.run_handshake(async move {
                order.lock().push(index);
                std::thread::sleep(MAX_CHARGED_STEP_DURATION * u32::from(index == 0));
            })
        }))
        .await;
        assert_eq!(*order.lock(), [0, 1, 4, 3, 2]);
    }

    #[tokio::test]
    async fn waiting_handshake_does_not_block_another() {
        let throttle = HandshakeThrottle::default();
        let (sender, receiver) = oneshot::channel();
        let handshakes = futures_util::future::join(
            throttle.run_handshake(receiver),
            throttle.run_handshake(async { sender.send(7) }),
        );
        assert_eq!(timeout(Duration::from_secs(60), handshakes).await, Ok((Ok(7), Ok(()))));
    }
}
