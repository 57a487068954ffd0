//! Converts a JavaScript exception to an error that names its stack in the original source.

use std::collections::BTreeMap;

pub use cellswarm_engine::script::protocol::Failure;
use cellswarm_handler_api::limits::MAX_MEMORY_BYTES;
use cellswarm_types::{CellError, ErrorCode, codec};
use rquickjs::{Coerced, Ctx, Object, Value};

use crate::json::format_value;
use crate::modules::parse_module_name;
use crate::raw::RawValue;
use crate::transpile::LineMap;

/// The path of each file, by index, and its line map unless it is a dependency.
pub type SourceMap = BTreeMap<usize, (String, Option<LineMap>)>;

/// Leaves room for the stack within the limit on an error message.
const MAX_MESSAGE_BYTES: usize = 700;
const MAX_FRAME_COUNT: usize = 6;

pub fn create_memory_failure() -> Failure {
    let message = format!("the handler exceeded the memory limit of {MAX_MEMORY_BYTES} bytes");
    Failure { error: ErrorCode::HandlerTrapped.with_message(message), is_exhausted: true }
}

/// With `is_run`, the caller detects a full heap itself, by the failure of an allocation.
pub fn describe_exception(
    context: &Ctx,
    error: rquickjs::Error,
    line_map: &[u8],
    is_run: bool,
) -> Failure {
    let exception = context.catch();
    let text = match error {
        rquickjs::Error::Exception => format_exception(&exception),
        rquickjs::Error::WouldBlock => Some("a promise was never settled".to_owned()),
        other => Some(other.to_string()),
    };
    // QuickJS throws `null` if it cannot even allocate the error object.
    let is_null_thrown = exception.is_null() || (text.is_none() && context.catch().is_null());
    let text = text.unwrap_or_else(|| "the conversion of an exception to text failed".into());
    if is_null_thrown && !is_run {
        let message = format!(
            "the code threw null, or exceeded the memory limit of {MAX_MEMORY_BYTES} bytes"
        );
        return Failure {
            error: ErrorCode::HandlerTrapped.with_message(message),
            is_exhausted: true,
        };
    }
    if text == "InternalError: out of memory" {
        return create_memory_failure();
    }
    let code = match text.as_str() {
        "RangeError: Maximum call stack size exceeded" => ErrorCode::HandlerTrapped,
        _ => ErrorCode::HandlerError,
    };
    let stack = exception.as_exception().and_then(|exception| exception.stack());
    let text = replace_module_name(&text, line_map).unwrap_or(text);
    append_stack(code.with_message(text), &stack.unwrap_or_default(), line_map).into()
}

/// Replaces the module's name in a link error of QuickJS, such as a missing export, with its path.
fn replace_module_name(text: &str, line_map: &[u8]) -> Option<String> {
    let name = text.split_once(" in module '")?.1.split('\'').next()?;
    let map: SourceMap = codec::decode(line_map).ok()?;
    Some(text.replace(name, &map.get(&parse_module_name(name)?)?.0))
}

/// Returns `None` if the conversion itself fails, as it does when the heap is full.
fn format_exception(exception: &Value) -> Option<String> {
    let lacks_stack = |object: &Object| !object.contains_key("stack").unwrap_or(true);
    if (exception.is_symbol() || exception.as_object().is_some_and(lacks_stack))
        && !exception.is_error()
        && let Ok(json) = format_value(exception)
    {
        return Some(json);
    }
    // A string may have a lone surrogate, such as half of an emoji.
    let Coerced(text) = exception.get::<Coerced<rquickjs::String>>().ok()?;
    RawValue::from_value(&text).read_text(|bytes| String::from_utf8_lossy(bytes).into_owned()).ok()
}

/// Appends the source line of the innermost frame in the user's own files. If they have several
/// frames in `stack`, also appends one line for each. If they have none, names the innermost file.
pub fn append_stack(mut error: CellError, stack: &str, line_map: &[u8]) -> CellError {
    let line_map = codec::decode(line_map).unwrap_or_default();
    let parse_frames = |omits_line| {
        let line_map = &line_map;
        stack.lines().filter_map(move |frame| parse_frame(frame, line_map, omits_line))
    };
    let mut frames: Vec<_> = parse_frames(false).take(MAX_FRAME_COUNT).collect();
    if frames.is_empty() {
        frames.extend(parse_frames(true).next());
    }
    frames.dedup();
    let message = &mut error.message;
    message.truncate(message.floor_char_boundary(MAX_MESSAGE_BYTES));
    message.extend(frames.first().map(|(_, position)| format!(" ({position})")));
    if frames.len() > 1 {
        message.extend(
            frames.iter().map(|(name, position)| format!("\n    at {name:.30} ({position})")),
        );
    }
    error
}

/// Returns the function name and source position of `at NAME (MODULE:LINE:COLUMN)`. With
/// `omits_line`, the position is only a path.
fn parse_frame<'a>(frame: &'a str, map: &SourceMap, omits_line: bool) -> Option<(&'a str, String)> {
    let (name, position) = frame.trim_start().strip_prefix("at ")?.rsplit_once(" (")?;
    let mut fields = position.strip_suffix(')')?.split(':');
    let (path, line_map) = map.get(&parse_module_name(fields.next()?)?)?;
    if omits_line {
        return (!path.is_empty()).then(|| (name, path.clone()));
    }
    let (line, column) = (fields.next()?.parse().ok()?, fields.next()?.parse().ok()?);
    let line = line_map.as_ref()?.find_source_line(line, column)?;
    Some((name, if path.is_empty() { format!("line {line}") } else { format!("{path}:{line}") }))
}
