//! Collects a script and the files that it imports into one deployable module.

mod commonjs;
mod globals;
mod graph;
mod live_bindings;
mod resolve;

use std::fs::File;
use std::io::Read;
use std::path::Path;

use anyhow::{Result, anyhow, ensure};
use cellswarm_engine::script::protocol::BUNDLE_HEADER;
use cellswarm_engine::{Language, MAX_MODULE_BYTES};

use crate::bundle::{SourceFile, encode_bundle};

/// A package's file may be larger than a module before its comments and whitespace are removed.
const MAX_FILE_BYTES: usize = 4 * MAX_MODULE_BYTES;
/// The parser is recursive. Only the part of the stack that it uses becomes resident.
const STACK_BYTES: usize = 256 << 20;

/// Returns the module to deploy for `path`: Wasm, the source of a script that needs no other file,
/// or a bundle. Equal projects give equal bundles, whatever directory they are in.
pub fn read_module(path: &Path) -> Result<Vec<u8>> {
    let mut module = read_file(path)?;
    if Language::from_module(&module) == Language::JavaScript
        && str::from_utf8(&module).is_ok_and(|text| !text.starts_with(BUNDLE_HEADER))
    {
        module = match &collect_files(path, &[])?[..] {
            [file] if !file.assigns_class_fields => file.source.clone().into(),
            files => encode_bundle(files).into(),
        };
    }
    ensure!(
        module.len() <= MAX_MODULE_BYTES,
        "it exceeds the limit of {MAX_MODULE_BYTES} bytes; build Wasm with --release and strip it, or import less"
    );
    Ok(module)
}

/// `virtual_files` has pairs of an import specifier and the source that it refers to.
pub(crate) fn collect_files(
    path: &Path,
    virtual_files: &[(&str, &str)],
) -> Result<Vec<SourceFile>> {
    let path = path.canonicalize()?;
    std::thread::scope(|scope| {
        let builder = std::thread::Builder::new().stack_size(STACK_BYTES);
        let thread = builder.spawn_scoped(scope, || graph::build_graph(&path, virtual_files))?;
        thread.join().map_err(|_| anyhow!("the parser panicked"))?
    })
}

fn read_file(path: &Path) -> Result<Vec<u8>> {
    let mut content = Vec::new();
    File::open(path)?.take(MAX_FILE_BYTES as u64 + 1).read_to_end(&mut content)?;
    ensure!(content.len() <= MAX_FILE_BYTES, "it exceeds the limit of {MAX_MODULE_BYTES} bytes");
    Ok(content)
}
