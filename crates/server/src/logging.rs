//! Writes the node's structured log to stderr.
//!
//! A separate thread does the writing and excess lines are dropped, so that a full pipe or a slow
//! disk cannot block the event loop.

use tracing_appender::non_blocking::{NonBlockingBuilder, WorkerGuard};

use crate::NodeSettings;
use crate::settings::LogFormat;

const MAX_QUEUED_LINES: usize = 2048;

/// Dropping the result flushes the log.
pub fn start_logging(settings: &NodeSettings) -> WorkerGuard {
    let queue = NonBlockingBuilder::default().buffered_lines_limit(MAX_QUEUED_LINES);
    let (writer, guard) = queue.finish(std::io::stderr());
    let subscriber = tracing_subscriber::fmt().with_max_level(settings.log_level);
    let subscriber = subscriber.with_writer(writer).with_ansi(false).with_target(false);
    match settings.log_format {
        LogFormat::Text => subscriber.init(),
        LogFormat::Json => subscriber.json().flatten_event(true).init(),
    }
    guard
}
