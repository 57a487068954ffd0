//! Converts a JavaScript exception to an error that names its line in the original source.

use cellswarm_host::limits::MAX_MEMORY_BYTES;
use cellswarm_types::{CellError, ErrorCode, codec};
use rquickjs::{Coerced, Ctx, Value};

use crate::transpile::LineMap;

/// The file name of the user's module in stack traces.
pub const SCRIPT_NAME: &str = "cell.js";

pub struct Failure {
    pub error: CellError,
    pub is_out_of_memory: bool,
}

impl From<CellError> for Failure {
    fn from(error: CellError) -> Self {
        Self { error, is_out_of_memory: false }
    }
}

pub fn describe_exception(context: &Ctx, error: rquickjs::Error, line_map: &[u8]) -> Failure {
    let exception = context.catch();
    let text = match error {
        rquickjs::Error::Exception => format_exception(&exception),
        rquickjs::Error::WouldBlock => Some("a promise was never settled".to_owned()),
        other => Some(other.to_string()),
    };
    // QuickJS throws `null` if it cannot even allocate the error object.
    let Some(text) =
        text.filter(|text| !exception.is_null() && text != "InternalError: out of memory")
    else {
        let message = format!("the handler exceeded the memory limit of {MAX_MEMORY_BYTES} bytes");
        return Failure {
            error: ErrorCode::HandlerTrapped.with_message(message),
            is_out_of_memory: true,
        };
    };
    let code = match text.as_str() {
        "RangeError: Maximum call stack size exceeded" => ErrorCode::HandlerTrapped,
        _ => ErrorCode::HandlerError,
    };
    let position = find_source_line(&exception, line_map).map(|line| format!(" (line {line})"));
    code.with_message(format!("{text:.900}{}", position.unwrap_or_default())).into()
}

/// Returns `None` if the conversion itself fails, as it does when the heap is full.
fn format_exception(exception: &Value) -> Option<String> {
    if exception.is_object()
        && !exception.is_error()
        && let Ok(Some(json)) = exception.ctx().json_stringify(exception)
    {
        return json.to_string().ok();
    }
    exception.get::<Coerced<String>>().ok().map(|text| text.0)
}

/// Maps the innermost frame in the user's module, whose form is `cell.js:LINE:COLUMN`.
fn find_source_line(exception: &Value, line_map: &[u8]) -> Option<u32> {
    let stack = exception.as_exception()?.stack()?;
    let (_, position) = stack.split_once(&format!("{SCRIPT_NAME}:"))?;
    let mut numbers = position.split(|character: char| !character.is_ascii_digit());
    let (line, column) = (numbers.next()?.parse().ok()?, numbers.next()?.parse().ok()?);
    codec::decode::<LineMap>(line_map).ok()?.find_source_line(line, column)
}
