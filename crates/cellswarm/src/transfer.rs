//! The flags, the retries and the pacing that `backup` and `restore` share.

use std::num::NonZeroU32;
use std::path::PathBuf;
use std::time::Duration;

use anyhow::{Error, Result};
use cellswarm_client::{Client, ClientConfig, ClientError};
use tokio::sync::Mutex;
use tokio::time::{Instant, sleep_until};

use crate::connection::ConnectionArguments;
use crate::output::OutputArguments;

pub const MAX_CONCURRENT_CELLS: usize = 16;
/// The headers and votes that the transfer of one cell adds to its value.
const CELL_OVERHEAD_BYTES: usize = 512;
/// The unused time that later transfers may consume.
const MAX_BURST_DURATION: Duration = Duration::from_millis(50);
/// The largest module or value needs several seconds on each 10 Mbit/s link that it crosses.
const TIMEOUT_FACTOR: u32 = 3;
const MAX_RETRY_COUNT: usize = 2;

#[derive(clap::Args)]
pub struct TransferArguments {
    /// Path of the backup file
    pub file: PathBuf,
    /// Limit of the transfer rate; the default is a fifth of a 10 Mbit/s link
    #[arg(long, value_name = "KIB_PER_SECOND", default_value = "256")]
    max_rate: NonZeroU32,
    #[command(flatten)]
    connection: ConnectionArguments,
    #[command(flatten)]
    pub output: OutputArguments,
}

impl TransferArguments {
    /// Returns a client without hedging, which would send each slow transfer twice.
    pub fn create_client(&self) -> Result<Client> {
        let config = self.connection.resolve_config()?;
        let timeout = TIMEOUT_FACTOR * config.timeout;
        Ok(Client::new(ClientConfig {
            timeout,
            use_hedging: false,
            use_direct_routing: false,
            ..config
        })?)
    }

    pub fn create_pacer(&self) -> Pacer {
        Pacer {
            bytes_per_second: 1024.0 * f64::from(self.max_rate.get()),
            next_time: Mutex::new(Instant::now()),
        }
    }
}

/// Repeats an idempotent `request` after a timeout, so that a node's failure does not end a transfer.
pub async fn retry_request<T, E: Into<Error>, F: Future<Output = Result<T, E>>>(
    request: impl Fn() -> F,
) -> Result<T> {
    let is_transient = |error: &ClientError| error.get_code().is_transient();
    for _ in 0..MAX_RETRY_COUNT {
        match request().await.map_err(E::into) {
            Err(error) if error.downcast_ref().is_some_and(is_transient) => {}
            result => return result,
        }
    }
    request().await.map_err(E::into)
}

pub struct Pacer {
    bytes_per_second: f64,
    next_time: Mutex<Instant>,
}

impl Pacer {
    /// Waits until the rate limit covers one more value of `value_bytes`.
    pub async fn charge_value(&self, value_bytes: usize) {
        let duration = Duration::from_secs_f64(
            (value_bytes + CELL_OVERHEAD_BYTES) as f64 / self.bytes_per_second,
        );
        let mut next_time = self.next_time.lock().await;
        *next_time = (Instant::now() - MAX_BURST_DURATION).max(*next_time) + duration;
        sleep_until(*next_time).await;
    }
}
