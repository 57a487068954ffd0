//! Compiles source text to QuickJS bytecode, which a new runtime loads much faster than text.

use cellswarm_engine::script::protocol::{CompiledScript, create_module_error};
use cellswarm_types::{CellError, codec};
use rquickjs::{Context, Module, WriteOptions};
use serde::{Deserialize, Serialize};

use crate::exception::{SCRIPT_NAME, describe_exception};
use crate::sandbox::{Sandbox, create_runtime};
use crate::transpile::transpile_source;

/// The contents of [`CompiledScript::code`].
#[derive(Serialize, Deserialize)]
pub struct ScriptCode<'a> {
    pub bytecode: &'a [u8],
    /// An encoded `LineMap`, which is decoded only to report an exception.
    pub line_map: &'a [u8],
}

pub fn compile_prelude() -> Result<Vec<u8>, String> {
    compile_module("prelude", include_str!("prelude.js"), &[])
}

/// Compiles `source`, and evaluates it in `sandbox` to list its exports.
pub fn compile_script(source: &str, sandbox: &Sandbox) -> Result<CompiledScript, CellError> {
    let (javascript, line_map) = transpile_source(source).map_err(create_module_error)?;
    let line_map = &codec::encode(&line_map);
    let bytecode =
        &compile_module(SCRIPT_NAME, &javascript, line_map).map_err(create_module_error)?;
    let code = ScriptCode { bytecode, line_map };
    let description = sandbox
        .describe_exports(&code)
        .map_err(|failure| create_module_error(failure.error.message))?;
    Ok(CompiledScript { code: codec::encode(&code).into(), description })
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
