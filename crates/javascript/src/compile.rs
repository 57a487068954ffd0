//! Compiles source text to QuickJS bytecode, which a new runtime loads much faster than text.

use cellswarm_engine::script::protocol::{CompiledScript, create_module_error};
use cellswarm_types::{CalendarTime, CellError, codec};
use rquickjs::{Context, Module, WriteOptions};
use serde::{Deserialize, Serialize};

use crate::exception::{SCRIPT_NAME, describe_exception};
use crate::payload_type::PayloadTypes;
use crate::sandbox::{Sandbox, create_runtime};
use crate::transpile::{TranspiledSource, transpile_source};

/// In order of evaluation. The last module returns the `Cell`.
const PRELUDE_SOURCES: [(&str, &str); 4] = [
    ("options", include_str!("prelude/options.js")),
    ("date", include_str!("prelude/date.js")),
    ("web", include_str!("prelude/web.js")),
    ("api", include_str!("prelude/cell.js")),
];

/// The contents of [`CompiledScript::code`].
#[derive(Serialize, Deserialize)]
pub struct ScriptCode<'a> {
    pub bytecode: &'a [u8],
    /// An encoded `LineMap`, which is decoded only to report an exception.
    pub line_map: &'a [u8],
    pub payload_types: PayloadTypes,
}

/// The bytecode of each prelude module.
pub type Prelude = Vec<Vec<u8>>;

pub fn compile_prelude() -> Result<Prelude, String> {
    PRELUDE_SOURCES.iter().map(|(name, source)| compile_module(name, source, &[])).collect()
}

/// Compiles `source`, and evaluates it to list its exports.
pub fn compile_script(source: &str, prelude: &Prelude) -> Result<CompiledScript, CellError> {
    let TranspiledSource { javascript, line_map, payload_types } =
        transpile_source(source).map_err(create_module_error)?;
    let line_map = &codec::encode(&line_map);
    let bytecode =
        &compile_module(SCRIPT_NAME, &javascript, line_map).map_err(create_module_error)?;
    let code = codec::encode(&ScriptCode { bytecode, line_map, payload_types });
    let sandbox = Sandbox::load_module(prelude, &code, CalendarTime::default().zone)
        .map_err(|failure| create_module_error(failure.error.message))?;
    Ok(CompiledScript { code: code.into(), description: sandbox.describe_exports() })
}

fn compile_module(name: &str, javascript: &str, line_map: &[u8]) -> Result<Vec<u8>, String> {
    let context = create_runtime().and_then(|runtime| Context::full(&runtime));
    context.map_err(|error| error.to_string())?.with(|context| {
        Module::declare(context.clone(), name, javascript)
            .and_then(|module| {
                module.write(WriteOptions { strip_source: true, ..Default::default() })
            })
            .map_err(|error| describe_exception(&context, error, line_map).error.message)
    })
}
