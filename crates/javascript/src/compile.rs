//! Compiles source text to QuickJS bytecode, which a new runtime loads much faster than text.

use std::collections::BTreeMap;

use cellswarm_engine::Method;
use cellswarm_engine::script::protocol::{CompiledScript, create_module_error};
use cellswarm_types::{CalendarTime, CellError, codec};
use rquickjs::{Context, Module, WriteOptions};
use serde::{Deserialize, Serialize};

use crate::bundle::{SourceFile, decode_bundle};
use crate::exception::{SourceMap, describe_exception};
use crate::exports::FunctionPosition;
use crate::image_hints::ImageHints;
use crate::modules::{CompiledFile, EmptyImports, format_module_name};
use crate::payload_type::{PayloadTypes, extract_payload_types};
use crate::sandbox::{Sandbox, create_runtime};
use crate::shared_runtime::SharedRuntime;
use crate::transpile::{FunctionMap, TranspiledSource, normalize_source, transpile_source};

/// In order of evaluation. The last module returns the `Cell`.
const PRELUDE_SOURCES: [(&str, &str); 6] = [
    ("warm-up", include_str!("prelude/warm-up.js")),
    ("loading", include_str!("prelude/loading.js")),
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
    pub hints: ImageHints,
    /// The default of the export `tracksCauses`.
    pub reads_message: bool,
}

pub struct Prelude {
    /// The bytecode of each module.
    pub modules: Vec<Vec<u8>>,
    /// As [`ImageHints::member_names`].
    pub member_names: Vec<String>,
}

pub fn compile_prelude() -> Result<Prelude, String> {
    let mut hints = ImageHints::default();
    let modules = PRELUDE_SOURCES.iter().map(|(name, source)| {
        hints.add_member_names(source);
        compile_module(name, source, &SourceMap::new())
    });
    let modules = modules.collect::<Result<_, _>>()?;
    Ok(Prelude { modules, member_names: hints.member_names.into_iter().collect() })
}

/// Compiles `source`, and evaluates it to list its exports.
pub fn compile_script(
    source: &str,
    runtime: &'static SharedRuntime,
) -> Result<CompiledScript, CellError> {
    let mut files = decode_bundle(source).map_err(create_module_error)?;
    files.iter_mut().for_each(normalize_source);
    let mut code = compile_files(&files).map_err(create_module_error)?;
    let (mut description, positions) =
        Sandbox::load_module(runtime, &codec::encode(&code), CalendarTime::default().zone)
            .map_err(|failure| create_module_error(failure.error.message))?
            .describe_exports();
    code.payload_types = describe_payloads(&files, &mut description.methods, &positions);
    code.payload_types.add_key_lists(&mut code.hints);
    Ok(CompiledScript { code: codec::encode(&code).into(), description })
}

/// Sets the payload type and warning of each of `methods`, whose functions are at `positions`.
fn describe_payloads(
    files: &[SourceFile],
    methods: &mut [Method],
    positions: &[Option<FunctionPosition>],
) -> PayloadTypes {
    let mut function_maps = BTreeMap::new();
    let mut find_parameters = |FunctionPosition { file_index, line, column }| {
        let map = function_maps.entry(file_index).or_insert_with(|| {
            let file = files.get(file_index).filter(|file| !file.is_dependency)?;
            let source = transpile_source(file).ok()?;
            Some(FunctionMap::new(&source.javascript, &source.functions))
        });
        Some((file_index, map.as_ref()?.find_parameters(line, column)?))
    };
    let signatures = methods
        .iter()
        .zip(positions)
        .map(|(method, position)| (method.name.clone(), position.and_then(&mut find_parameters)));
    let (types, mut warnings) = extract_payload_types(files, signatures.collect());
    for method in methods {
        method.payload_type = types.format_method_type(&method.name);
        let is_plain_text = method.has_text_payload && method.payload_type.is_none();
        method.payload_warning = warnings.remove(&method.name).filter(|_| !is_plain_text);
    }
    types
}

/// Compiles the first of `files`, and those from which it imports values, directly or not. The
/// result has no payload types.
pub fn compile_files(files: &[SourceFile]) -> Result<ScriptCode, String> {
    compile_files_from(files, 0)
}

pub fn compile_files_from(files: &[SourceFile], entry_index: usize) -> Result<ScriptCode, String> {
    let mut compiled_files: Vec<_> = files.iter().map(|_| CompiledFile::default()).collect();
    let (mut map, mut pending_indexes) = (SourceMap::new(), vec![entry_index]);
    let (mut hints, mut has_message_read) = (ImageHints::default(), false);
    while let Some(index) = pending_indexes.pop() {
        if map.contains_key(&index) {
            continue;
        }
        let (file, compiled) = (&files[index], &mut compiled_files[index]);
        let TranspiledSource { javascript, line_map, imports, key_lists, reads_message, .. } =
            if file.is_dependency {
                wrap_dependency(file)
            } else {
                transpile_source(file).map_err(|error| file.describe_error(error))?
            };
        hints.add_member_names(&javascript);
        has_message_read |= reads_message;
        key_lists.into_iter().for_each(|keys| hints.add_key_list(keys.into_iter()));
        for specifier in imports {
            let target = *file.imports.get(&specifier).ok_or_else(|| {
                file.describe_error(format!(
                    "cannot import \"{specifier:.200}\"; `cellswarm deploy` bundles imports"
                ))
            })?;
            pending_indexes.push(target);
            compiled.imports.insert(specifier, target);
        }
        compiled.is_required = file.is_required;
        map.insert(index, (file.path.clone(), (!file.is_dependency).then_some(line_map)));
        let bytecode = compile_module(&format_module_name(index), &javascript, &map);
        compiled.bytecode = bytecode.map_err(|error| file.describe_error(error))?.into();
    }
    let (line_map, payload_types) = (codec::encode(&map).into(), PayloadTypes::default());
    Ok(ScriptCode {
        files: compiled_files,
        line_map,
        payload_types,
        hints,
        reads_message: has_message_read,
    })
}

/// Marks the top-level code of `file`, which is JavaScript, for prelude/loading.js.
fn wrap_dependency(file: &SourceFile) -> TranspiledSource {
    let source = &file.source;
    let comment = if source.starts_with("#!") { "//" } else { "" };
    TranspiledSource {
        javascript: format!("$isPackageLoading=true;{comment}{source}\n;$isPackageLoading=false"),
        imports: file.imports.keys().cloned().collect(),
        ..TranspiledSource::default()
    }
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
            .map_err(|error| {
                describe_exception(&context, error, &codec::encode(map), false).error.message
            })
    })
}
