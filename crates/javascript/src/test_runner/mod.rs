//! Runs one file of cell tests. The tests run in this process, and their cells in the real engine.

mod cells;

use std::cell::RefCell;
use std::path::Path;
use std::time::{Duration, Instant};

use anyhow::Result;
use rquickjs::convert::List;
use rquickjs::function::Rest;
use rquickjs::{Array, Context, Ctx, Exception, Function, Object, Value};

use self::cells::TestCells;
use crate::bundler::collect_files;
use crate::compile::compile_files;
use crate::json::{EncodeError, encode_value, format_value};
use crate::modules::install_files;
use crate::promises::{fail_on_unhandled_rejection, settle_value};
use crate::raw::RawValue;
use crate::sandbox::create_runtime;

const FILE_TIMEOUT: Duration = Duration::from_secs(120);
const MAX_MEMORY_BYTES: usize = 256 << 20;

pub struct TestResult {
    pub name: String,
    /// `None` if the test passed.
    pub error: Option<String>,
}

/// Returns the result of each test in `path`. Fails if the file cannot be loaded.
pub fn run_test_file(path: &Path) -> Result<Vec<TestResult>> {
    let files = collect_files(path, &[("cellswarm:test", include_str!("api.js"))])?;
    let code = compile_files(&files).map_err(anyhow::Error::msg)?;
    let runtime = create_runtime()?;
    runtime.set_memory_limit(MAX_MEMORY_BYTES);
    let deadline = Instant::now() + FILE_TIMEOUT;
    runtime.set_interrupt_handler(Some(Box::new(move || Instant::now() > deadline)));
    let entry_point = install_files(&runtime, code.files, 0);
    Context::full(&runtime)?.with(|context| {
        let host = define_globals(&context, TestCells::new(path.with_file_name("")))?;
        let load_tests = || {
            entry_point.evaluate_script(&context)?;
            let tests: Vec<List<(String, Function)>> = host.get("tests")?;
            host.remove("tests").map(|()| tests)
        };
        let tests = fail_on_unhandled_rejection(&context, &code.line_map, false, load_tests)
            .map_err(|failure| anyhow::Error::msg(failure.error.message))?;
        let results = tests.into_iter().map(|List((name, body))| {
            let result = fail_on_unhandled_rejection(&context, &code.line_map, false, || {
                settle_value(body.call(())?)
            });
            TestResult { name, error: result.err().map(|failure| failure.error.message) }
        });
        Ok(results.collect())
    })
}

/// Defines `console`, and defines and returns the `testHost` of host.d.ts.
fn define_globals<'js>(context: &Ctx<'js>, cells: TestCells) -> rquickjs::Result<Object<'js>> {
    let cells = RefCell::new(cells);
    let execute_request = move |request: Value<'js>| {
        let throw_error = |message: String| Exception::throw_message(request.ctx(), &message);
        let json =
            encode_value(&RawValue::from_value(&request), MAX_MEMORY_BYTES).map_err(|error| {
                match error {
                    EncodeError::Engine(error) => error,
                    EncodeError::Lost(lost_value) => {
                        throw_error(lost_value.format_message("request"))
                    }
                    EncodeError::TooLong => throw_error("an argument is too long".into()),
                }
            })?;
        let request = serde_json::from_slice(&json)
            .map_err(|error| throw_error(format!("invalid argument: {error}")))?;
        let response = cells.borrow_mut().execute_request(request);
        response
            .map(|response| response.to_string())
            .map_err(|error| throw_error(format!("{error:#}")))
    };
    let write_log = |Rest(values): Rest<Value<'js>>| {
        let words = values.iter().map(|value| value.get().or_else(|_| format_value(value)));
        words
            .collect::<rquickjs::Result<Vec<String>>>()
            .map(|words| eprintln!("{}", words.join(" ")))
    };
    let (host, console) = (Object::new(context.clone())?, Object::new(context.clone())?);
    host.set("tests", Array::new(context.clone())?)?;
    host.set("executeRequest", Function::new(context.clone(), execute_request)?)?;
    host.set("formatValue", Function::new(context.clone(), |value: Value| format_value(&value))?)?;
    console.set("log", Function::new(context.clone(), write_log)?)?;
    context.globals().set("console", console)?;
    context.globals().set("testHost", host.clone())?;
    Ok(host)
}
