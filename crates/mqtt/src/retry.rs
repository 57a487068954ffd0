//! The timeouts and delays of operations on cells.

use std::time::Duration;

use cellswarm_api::headers::DEFAULT_TIMEOUT_MS;
use cellswarm_types::{CellError, ErrorCode};

/// Includes the time for a failover.
pub const OPERATION_TIMEOUT: Duration = Duration::from_millis(DEFAULT_TIMEOUT_MS);
const INITIAL_RETRY_DELAY: Duration = Duration::from_millis(50);
const MAX_DOUBLING_COUNT: u32 = 4;
/// A cell's first calls after an outage end within this time.
pub const RECOVERY_DURATION: Duration = Duration::from_secs(3);

/// Returns the delay of work on a session record that nothing waits for. After an outage, that work of
/// all nodes would otherwise saturate the few hosts of the records while their other cells recover.
pub fn draw_recovery_delay() -> Duration {
    RECOVERY_DURATION.mul_f64(rand::random_range(1.0..2.0))
}

/// Returns the randomized, exponentially growing delay after `retry_count` earlier retries.
pub fn compute_retry_delay(retry_count: u32) -> Duration {
    let delay = INITIAL_RETRY_DELAY * (1 << retry_count.min(MAX_DOUBLING_COUNT));
    delay.mul_f64(rand::random_range(0.5..1.5))
}

/// True if a publish or a will must be repeated after `error`. A device cannot do that itself, so
/// this includes a node that has no room for a new cell.
pub fn is_temporary_failure(error: &CellError) -> bool {
    error.code.is_transient() || error.code == ErrorCode::NodeFull
}

/// Repeats `attempt`, which must be idempotent, until its result is not a transient error.
pub async fn retry_transient<T, F: Future<Output = Result<T, CellError>>>(
    mut attempt: impl FnMut() -> F,
) -> Result<T, CellError> {
    let mut retry_count = 0;
    loop {
        match attempt().await {
            Err(error) if error.code.is_transient() => {}
            result => return result,
        }
        Box::pin(tokio::time::sleep(compute_retry_delay(retry_count))).await;
        retry_count += 1;
    }
}
