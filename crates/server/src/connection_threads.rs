//! Threads that serve client connections, so that HTTP, TLS and MQTT use a gateway's other cores.
//!
//! A request on such a thread costs two more thread wake-ups. The first connections therefore stay
//! on the event loop's thread, and a node with few clients starts no thread. See
//! journal/connection-threads.md.

use std::num::NonZeroUsize;
use std::sync::OnceLock;

use tokio::runtime::{Builder, Handle, Runtime};

/// A new connection goes to the threads if more than this many are open.
const MAX_EVENT_LOOP_CONNECTIONS: usize = 16;

pub struct ConnectionThreads {
    thread_count: usize,
    /// Holds `None` if the threads could not be started.
    runtime: OnceLock<Option<Runtime>>,
}

impl ConnectionThreads {
    /// Without a `thread_count`, a machine with several cores gets one thread. A second one would
    /// mostly wait for the event loop.
    pub fn new(thread_count: Option<u8>) -> Self {
        let core_count = std::thread::available_parallelism().map_or(1, NonZeroUsize::get);
        let thread_count = thread_count.map_or(usize::from(core_count > 1), usize::from);
        Self { thread_count, runtime: OnceLock::new() }
    }

    /// Returns the runtime for a new connection. `connection_count` includes that connection.
    pub fn select_runtime(&self, connection_count: usize) -> Handle {
        if self.thread_count > 0
            && connection_count > MAX_EVENT_LOOP_CONNECTIONS
            && let Some(runtime) = self.runtime.get_or_init(|| self.start_runtime())
        {
            return runtime.handle().clone();
        }
        Handle::current()
    }

    fn start_runtime(&self) -> Option<Runtime> {
        Builder::new_multi_thread()
            .worker_threads(self.thread_count)
            .thread_name("connections")
            .enable_all()
            .build()
            .inspect_err(|error| tracing::warn!(%error, "cannot start the connection threads"))
            .ok()
    }
}

impl Drop for ConnectionThreads {
    /// Dropping the runtime would block, which tokio forbids inside a task.
    fn drop(&mut self) {
        if let Some(runtime) = self.runtime.take().flatten() {
            runtime.shutdown_background();
        }
    }
}
