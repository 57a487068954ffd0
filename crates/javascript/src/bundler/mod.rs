//! Collects a script and the files that it imports into one deployable module.

mod commonjs;
mod resolve;

use std::collections::BTreeMap;
use std::fs::File;
use std::io::Read;
use std::path::{Path, PathBuf};

use anyhow::{Context, Result, anyhow, ensure};
use cellswarm_engine::script::protocol::BUNDLE_HEADER;
use cellswarm_engine::{Language, MAX_MODULE_BYTES};
use oxc::allocator::Allocator;
use oxc::codegen::{Codegen, CodegenOptions};
use oxc::parser::Parser;
use oxc::span::SourceType;
use oxc::syntax::module_record::ModuleRecord;

use self::resolve::{PACKAGES_DIRECTORY, resolve_import};
use crate::bundle::{SourceFile, encode_bundle};
use crate::transpile::{check_diagnostics, parse_source, transpile_source};

/// A package's file may be larger than a module before its comments and whitespace are removed.
const MAX_FILE_BYTES: usize = 4 * MAX_MODULE_BYTES;
/// The parser is recursive. Only the part of the stack that it uses becomes resident.
const STACK_BYTES: usize = 256 << 20;

/// Returns the module to deploy for `path`: the file itself if it is Wasm or imports nothing, and
/// otherwise a bundle. Equal projects give equal bundles, whatever directory they are in.
pub fn read_module(path: &Path) -> Result<Vec<u8>> {
    let mut module = read_file(path)?;
    if Language::from_module(&module) == Language::JavaScript
        && str::from_utf8(&module).is_ok_and(|text| !text.starts_with(BUNDLE_HEADER))
        && let files @ [_, _, ..] = &collect_files(path, &[])?[..]
    {
        module = encode_bundle(files).into();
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
    let root = path.parent().unwrap_or(&path);
    let mut bundler = Bundler {
        root,
        virtual_files,
        files: Vec::new(),
        indexes: BTreeMap::new(),
        commonjs_exports: BTreeMap::new(),
    };
    std::thread::scope(|scope| {
        let builder = std::thread::Builder::new().stack_size(STACK_BYTES);
        let thread = builder.spawn_scoped(scope, || bundler.add_path(&path))?;
        thread.join().map_err(|_| anyhow!("the parser panicked"))?
    })?;
    Ok(bundler.files)
}

fn read_file(path: &Path) -> Result<Vec<u8>> {
    let mut content = Vec::new();
    File::open(path)?.take(MAX_FILE_BYTES as u64 + 1).read_to_end(&mut content)?;
    ensure!(content.len() <= MAX_FILE_BYTES, "it exceeds the limit of {MAX_MODULE_BYTES} bytes");
    Ok(content)
}

fn is_in_package(path: &Path) -> bool {
    path.iter().any(|component| component == PACKAGES_DIRECTORY)
}

struct Bundler<'a> {
    /// The directory of the entry point.
    root: &'a Path,
    virtual_files: &'a [(&'a str, &'a str)],
    files: Vec<SourceFile>,
    indexes: BTreeMap<PathBuf, usize>,
    /// The names that each CommonJS file assigns to `exports`, by file index.
    commonjs_exports: BTreeMap<usize, Vec<String>>,
}

impl Bundler<'_> {
    /// Adds the file at the canonical `path` and its imports, and returns its index.
    fn add_path(&mut self, path: &Path) -> Result<usize> {
        if let Some(index) = self.indexes.get(path) {
            return Ok(*index);
        }
        let index = self.add_generated_file(self.format_relative_path(path), String::new());
        self.indexes.insert(path.to_owned(), index);
        let source =
            self.convert_file(index, path).with_context(|| self.files[index].path.clone())?;
        self.files[index].source = source;
        Ok(index)
    }

    fn add_generated_file(&mut self, path: String, source: String) -> usize {
        self.files.push(SourceFile { path, is_dependency: true, imports: BTreeMap::new(), source });
        self.files.len() - 1
    }

    fn format_relative_path(&self, path: &Path) -> String {
        let mut ancestors = self.root.ancestors().enumerate();
        let relative_path = ancestors.find_map(|(depth, ancestor)| {
            Some("../".repeat(depth) + &path.strip_prefix(ancestor).ok()?.to_string_lossy())
        });
        relative_path.unwrap_or_else(|| path.display().to_string())
    }

    /// Returns the file as an ES module, and adds its imports.
    fn convert_file(&mut self, index: usize, path: &Path) -> Result<String> {
        if let Some((_, source)) =
            self.virtual_files.iter().find(|(name, _)| path == Path::new(name))
        {
            return Ok((*source).to_owned());
        }
        let source = String::from_utf8(read_file(path)?).context("it is not UTF-8")?;
        let extension = path.extension().unwrap_or_default();
        if extension == "json" {
            let json = source.trim_start_matches('\u{feff}');
            serde_json::from_str::<serde::de::IgnoredAny>(json)?;
            return Ok(format!("export default JSON.parse({});", serde_json::json!(json)));
        }
        if extension == "cjs" || (is_in_package(path) && extension != "ts") {
            return self.convert_dependency(index, path, &source);
        }
        let value_imports = transpile_source(&source).map_err(anyhow::Error::msg)?.imports;
        let allocator = Allocator::default();
        let record = parse_source(&allocator, &source).module_record;
        self.add_imports(index, path, &record, |specifier| value_imports.contains(specifier))?;
        self.files[index].is_dependency = false;
        Ok(source)
    }

    /// Removes comments and whitespace.
    fn convert_dependency(&mut self, index: usize, path: &Path, source: &str) -> Result<String> {
        let allocator = Allocator::default();
        let parsed = Parser::new(&allocator, source, SourceType::unambiguous()).parse();
        check_diagnostics(source, parsed.diagnostics).map_err(anyhow::Error::msg)?;
        let code =
            Codegen::new().with_options(CodegenOptions::minify()).build(&parsed.program).code;
        if parsed.module_record.has_module_syntax {
            self.add_imports(index, path, &parsed.module_record, |_| true)?;
            return Ok(code);
        }
        let usage = commonjs::find_usage(&parsed.program);
        self.commonjs_exports.insert(index, usage.export_names);
        for specifier in usage.specifiers {
            // Packages try optional modules, so a failure is left to `require` to throw.
            if let Ok(target) = resolve_import(path, &specifier, "require") {
                let target_index = self.add_path(&target)?;
                self.files[index].imports.insert(specifier, target_index);
            }
        }
        Ok(commonjs::wrap_code(&code, self.files[index].imports.keys()))
    }

    fn add_imports(
        &mut self,
        index: usize,
        path: &Path,
        record: &ModuleRecord,
        is_value_import: impl Fn(&str) -> bool,
    ) -> Result<()> {
        let mut specifiers: Vec<_> =
            record.requested_modules.keys().map(|key| key.as_str()).collect();
        specifiers.sort_unstable();
        for specifier in specifiers {
            let target = match resolve_import(path, specifier, "import") {
                _ if self.virtual_files.iter().any(|(name, _)| *name == specifier) => {
                    specifier.into()
                }
                result if is_value_import(specifier) => {
                    result.with_context(|| format!("cannot import \"{specifier}\""))?
                }
                // The project's own types are needed to check payloads.
                Ok(target) if !is_in_package(&target) => target,
                _ => continue,
            };
            let mut target_index = self.add_path(&target)?;
            if let Some(names) = self.commonjs_exports.get(&target_index) {
                let source = commonjs::create_adapter(record, specifier, names);
                let adapter_index = self.add_generated_file(specifier.to_owned(), source);
                self.files[adapter_index].imports.insert(specifier.to_owned(), target_index);
                target_index = adapter_index;
            }
            self.files[index].imports.insert(specifier.to_owned(), target_index);
        }
        Ok(())
    }
}
