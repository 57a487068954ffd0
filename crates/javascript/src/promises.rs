//! Settles a script's promises.

use std::cell::RefCell;

use rquickjs::{Ctx, Persistent, Promise, Runtime, Value, qjs};

use crate::exception::{Failure, describe_exception};

/// A promise that was rejected and has no handler, and its reason.
type Rejection = [Persistent<Value<'static>>; 2];

thread_local! {
    /// Empty outside [`fail_on_unhandled_rejection`], so that no value outlives its runtime.
    static REJECTIONS: RefCell<Vec<Rejection>> = const { RefCell::new(Vec::new()) };
}

pub fn track_rejections(runtime: &Runtime) {
    runtime.set_host_promise_rejection_tracker(Some(Box::new(
        |context, promise, reason, is_handled| {
            let rejection = [promise, reason].map(|value| Persistent::save(&context, value));
            REJECTIONS.with_borrow_mut(|rejections| {
                if is_handled {
                    rejections.retain(|[promise, _]| *promise != rejection[0]);
                } else {
                    rejections.push(rejection);
                }
            });
        },
    )));
}

/// Keeps a rejection of `promise` that has already happened from counting as unhandled.
pub fn mark_rejection_handled(promise: &Promise) {
    let handled = Persistent::save(promise.ctx(), promise.as_value().clone());
    REJECTIONS.with_borrow_mut(|rejections| rejections.retain(|[promise, _]| *promise != handled));
}

/// Runs `body`. An `async` function that throws partway would otherwise commit half of its effects
/// if nothing awaits it. All script code must run inside this function.
pub fn fail_on_unhandled_rejection<T>(
    context: &Ctx,
    line_map: &[u8],
    is_run: bool,
    body: impl FnOnce() -> rquickjs::Result<T>,
) -> Result<T, Failure> {
    let result = body().and_then(|output| match REJECTIONS.take().into_iter().next() {
        Some([_, reason]) => Err(context.throw(reason.restore(context)?)),
        None => Ok(output),
    });
    let result = result.map_err(|error| describe_exception(context, error, line_map, is_run));
    REJECTIONS.take();
    result
}

/// Runs all pending jobs, so that a call without `await` is not cut off partway. Returns `value`,
/// or its result if it is a promise.
pub fn settle_value(value: Value) -> rquickjs::Result<Value> {
    let mut context = value.ctx().as_raw().as_ptr();
    // SAFETY: `value` keeps its context and runtime alive.
    let runtime = unsafe { qjs::JS_GetRuntime(context) };
    loop {
        // SAFETY: `runtime` is alive, and `context` is valid for writes.
        match unsafe { qjs::JS_ExecutePendingJob(runtime, &mut context) } {
            ..0 => return Err(rquickjs::Error::Exception),
            0 => break,
            _ => {}
        }
    }
    match value.as_promise() {
        Some(promise) => promise.result().unwrap_or(Err(rquickjs::Error::WouldBlock)),
        None => Ok(value),
    }
}
