//! Logs each phase of a sample of the calls at the level `trace`. `docs/site-testbed.md` lists them.

use cellswarm_types::{Operation, Request, compute_trace_id};
use tracing::Level;

/// Costs one comparison at the other log levels.
#[inline]
pub(crate) fn trace_request(phase: &'static str, request: &Request) {
    if tracing::enabled!(Level::TRACE)
        && let Operation::Call { payload, is_read_only: false, .. } = &request.operation
        && let Some(trace_id) = compute_trace_id(request.cell.id(), payload)
    {
        tracing::trace!(phase, trace_id, "request");
    }
}
