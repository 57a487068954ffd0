//! Logs each phase of a sample of the calls at the level `debug`. `docs/site-testbed.md` lists them.

use cellswarm_types::{Operation, Request, compute_trace_id};
use tracing::Level;

/// Costs one comparison at the other log levels.
#[inline]
pub(crate) fn trace_request(phase: &'static str, request: &Request) {
    if tracing::enabled!(Level::DEBUG)
        && let Operation::Call { payload, is_read_only: false, .. } = &request.operation
        && let Some(trace_id) = compute_trace_id(request.cell.id(), payload)
    {
        tracing::debug!(phase, trace_id, "request");
    }
}
