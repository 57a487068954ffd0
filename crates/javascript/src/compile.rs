//! Compiles source text to QuickJS bytecode, which a new runtime loads much faster than text.

use cellswarm_engine::script::protocol::{CompiledScript, create_module_error};
use cellswarm_types::{CalendarTime, CellError, codec};
use rquickjs::{Context, Module, WriteOptions};
use serde::{Deserialize, Serialize};

use crate::bundle::{SourceFile, decode_bundle};
use crate::exception::{SourceMap, describe_exception};
use crate::modules::{CompiledFile, EmptyImports, format_module_name};
use crate::payload_type::{PayloadTypes, extract_payload_types};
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
pub struct ScriptCode {
    pub files: Vec<CompiledFile>,
    /// An encoded [`SourceMap`], which is decoded only to report an exception.
    pub line_map: bytes::Bytes,
    pub payload_types: PayloadTypes,
}

/// The bytecode of each prelude module.
pub type Prelude = Vec<Vec<u8>>;

pub fn compile_prelude() -> Result<Prelude, String> {
    PRELUDE_SOURCES
        .iter()
        .map(|(name, source)| compile_module(name, source, &SourceMap::new()))
        .collect()
}

/// Compiles `source`, and evaluates it to list its exports.
pub fn compile_script(source: &str, prelude: &Prelude) -> Result<CompiledScript, CellError> {
    let code = decode_bundle(source).and_then(|files| compile_files(&files));
    let code = codec::encode(&code.map_err(create_module_error)?);
    let sandbox = Sandbox::load_module(prelude, &code, CalendarTime::default().zone)
        .map_err(|failure| create_module_error(failure.error.message))?;
    Ok(CompiledScript { code: code.into(), description: sandbox.describe_exports() })
}

/// Compiles the first of `files`, and those from which it imports values, directly or not.
pub fn compile_files(files: &[SourceFile]) -> Result<ScriptCode, String> {
    let mut compiled_files: Vec<_> = files.iter().map(|_| CompiledFile::default()).collect();
    let (mut map, mut pending_indexes) = (SourceMap::new(), vec![0]);
    while let Some(index) = pending_indexes.pop() {
        if map.contains_key(&index) {
            continue;
        }
        let (file, compiled) = (&files[index], &mut compiled_files[index]);
        let TranspiledSource { javascript, line_map, imports } =
            transpile_source(&file.source).map_err(|error| file.describe_error(error))?;
        for specifier in imports {
            let target = *file.imports.get(&specifier).ok_or_else(|| {
                file.describe_error(format!(
                    "cannot import \"{specifier:.200}\"; `cellswarm deploy` bundles imports"
                ))
            })?;
            pending_indexes.push(target);
            compiled.imports.insert(specifier, target);
        }
        map.insert(index, (file.path.clone(), (!file.is_dependency).then_some(line_map)));
        let bytecode = compile_module(&format_module_name(index), &javascript, &map);
        compiled.bytecode = bytecode.map_err(|error| file.describe_error(error))?.into();
    }
    let (line_map, payload_types) = (codec::encode(&map).into(), extract_payload_types(files));
    Ok(ScriptCode { files: compiled_files, line_map, payload_types })
}

fn compile_module(name: &str, javascript: &str, map: &SourceMap) -> Result<Vec<u8>, String> {
    let context = create_runtime().and_then(|runtime| {
        runtime.set_loader(EmptyImports, EmptyImports);
        Context::full(&runtime)
    });
    context.map_err(|error| error.to_string())?.with(|context| {
        Module::declare(context.clone(), name, javascript)
            .and_then(|module| {
                module.write(WriteOptions { strip_source: true, ..Default::default() })
            })
            .map_err(|error| describe_exception(&context, error, &codec::encode(map)).error.message)
    })
}
