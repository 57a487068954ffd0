//! Follows the imports of an entry point, and converts each file to an ES module.

use std::collections::{BTreeMap, BTreeSet};
use std::path::{Path, PathBuf};

use anyhow::{Context, Error, Result, bail};
use oxc::allocator::Allocator;
use oxc::codegen::{Codegen, CodegenOptions};
use oxc::parser::{ParseOptions, Parser, ParserReturn};
use oxc::span::SourceType;
use oxc::syntax::module_record::ModuleRecord;

use super::commonjs::{ADAPTED_SPECIFIER, Adapter, RequiredFile, list_export_names, wrap_code};
use super::globals::GlobalUsage;
use super::live_bindings::add_live_bindings;
use super::read_file;
use super::resolve::{
    ImportKind, ImportResolver, defines_class_fields, has_extension, is_in_package, is_node_module,
};
use crate::bundle::{SourceFile, is_declaration_path};
use crate::payload_type::list_type_specifiers;
use crate::transpile::{
    append_position, check_diagnostics, find_parameter_property_read, normalize_source,
    parse_source, transpile_source,
};

/// The name of the module that replaces those which a `browser` map disables.
const EMPTY_MODULE_PATH: &str = "(empty)";
const TYPESCRIPT_EXTENSIONS: &[&str] = &["ts", "tsx", "mts", "cts"];

/// Returns the file at the canonical `path`, followed by those that it needs.
pub fn build_graph(path: &Path, virtual_files: &[(&str, &str)]) -> Result<Vec<SourceFile>> {
    let collect_values = |required_paths| {
        let root = path.with_file_name("");
        let mut graph = Graph { root, virtual_files, required_paths, ..Graph::default() };
        graph.add_path(path).map(|_| graph)
    };
    let mut graph = collect_values(BTreeSet::new())?;
    if !graph.required_paths.is_disjoint(&graph.bypassed_main_paths) {
        graph = collect_values(graph.required_paths)?;
    }
    graph.add_type_files()?;
    for (&index, adapter) in
        graph.adapters.iter_mut().filter(|(_, adapter)| adapter.needs_all_names)
    {
        let names = list_export_names(&mut graph.files, index);
        adapter.export_names.extend(names.with_context(|| graph.files[index].path.clone())?);
        graph.files[index].source = adapter.generate_source(index);
    }
    graph
        .adapters
        .retain(|&index, _| !has_extension(Path::new(&graph.files[index].path), &["json"]));
    add_live_bindings(
        &mut graph.files,
        &graph.module_indexes,
        &graph.commonjs_indexes,
        &graph.adapters,
    );
    Ok(graph.files)
}

#[derive(Default)]
struct Graph<'a> {
    /// The directory of the entry point.
    root: PathBuf,
    virtual_files: &'a [(&'a str, &'a str)],
    resolver: ImportResolver,
    files: Vec<SourceFile>,
    indexes: BTreeMap<PathBuf, usize>,
    commonjs_indexes: BTreeSet<usize>,
    /// The ES modules from which values are imported, without generated ones.
    module_indexes: BTreeSet<usize>,
    /// By file index. Dependencies come first.
    adapters: BTreeMap<usize, Adapter>,
    /// The targets of `require` calls.
    required_paths: BTreeSet<PathBuf>,
    /// The `main` file of each package whose `module` file was imported.
    bypassed_main_paths: BTreeSet<PathBuf>,
}

impl Graph<'_> {
    /// Adds the file at the canonical `path` and the values that it imports, and returns its index.
    fn add_path(&mut self, path: &Path) -> Result<usize> {
        if let Some(index) = self.indexes.get(path) {
            return Ok(*index);
        }
        let index = self.reserve_file(path);
        self.indexes.insert(path.to_owned(), index);
        let source =
            self.convert_file(index, path).with_context(|| self.files[index].path.clone())?;
        self.files[index].source = source;
        Ok(index)
    }

    fn reserve_file(&mut self, path: &Path) -> usize {
        let mut ancestors = self.root.ancestors().enumerate();
        let relative_path = ancestors.find_map(|(depth, ancestor)| {
            Some("../".repeat(depth) + &path.strip_prefix(ancestor).ok()?.to_string_lossy())
        });
        let path = relative_path.unwrap_or_else(|| path.display().to_string());
        self.files.push(SourceFile { path, is_dependency: true, ..SourceFile::default() });
        self.files.len() - 1
    }

    fn find_virtual_file(&self, path: &Path) -> Option<&str> {
        let entry = self.virtual_files.iter().find(|(name, _)| path == Path::new(name));
        entry.map(|(_, source)| *source)
    }

    /// Returns the file as an ES module, and adds its imports.
    fn convert_file(&mut self, index: usize, path: &Path) -> Result<String> {
        if let Some(source) = self.find_virtual_file(path) {
            return Ok(source.to_owned());
        }
        if path == Path::new(EMPTY_MODULE_PATH) {
            return self.convert_dependency(index, path, "");
        }
        let source = read_source(path)?;
        if has_extension(path, &["json"]) {
            let json = source.trim_start_matches('\u{feff}');
            serde_json::from_str::<serde::de::IgnoredAny>(json)?;
            let code = format!("module.exports=JSON.parse({})", serde_json::json!(json));
            return self.convert_dependency(index, path, &code);
        }
        if !has_extension(path, TYPESCRIPT_EXTENSIONS)
            && (is_in_package(path) || has_extension(path, &["cjs"]) || is_commonjs(&source))
        {
            return self.convert_dependency(index, path, &source);
        }
        self.convert_own_file(index, path, source)
    }

    /// Keeps the types and line numbers.
    fn convert_own_file(&mut self, index: usize, path: &Path, source: String) -> Result<String> {
        let options = self.resolver.find_compiler_options(path)?.unwrap_or_default();
        let is_javascript = has_extension(path, &["js", "mjs"]);
        let defines_fields = defines_class_fields(&options).filter(|_| !is_javascript);
        let entry = &mut self.files[index];
        entry.is_dependency = false;
        entry.assigns_class_fields = defines_fields == Some(false);
        entry.keeps_unused_imports = is_javascript || options.verbatim_module_syntax == Some(true);
        let mut file = SourceFile { source, ..entry.clone() };
        normalize_source(&mut file);
        let specifiers = transpile_source(&file).map_err(Error::msg)?.imports;
        let allocator = Allocator::default();
        let parsed = parse_source(&allocator, &file);
        if defines_fields == Some(true)
            && let Some(offset) = find_parameter_property_read(&parsed.program)
        {
            let message = "a field initializer reads a parameter property before it is set; initialize \
                the field in the constructor, or set useDefineForClassFields to false in tsconfig.json";
            bail!(append_position(message, &file.source, offset));
        }
        let usage = GlobalUsage::from_program(&parsed.program);
        usage.check_own_module(&file.source)?;
        self.add_imports(index, path, &parsed.module_record, specifiers)?;
        Ok(usage.inline_environment(&file.source))
    }

    /// Removes comments and whitespace.
    fn convert_dependency(&mut self, index: usize, path: &Path, source: &str) -> Result<String> {
        let allocator = Allocator::default();
        let parsed = parse_javascript(&allocator, source);
        check_diagnostics(source, parsed.diagnostics).map_err(Error::msg)?;
        let (usage, record) = (GlobalUsage::from_program(&parsed.program), parsed.module_record);
        let source = usage.inline_environment(source);
        let mut program = parse_javascript(&allocator, &source).program;
        program.hashbang = None;
        let code = Codegen::new().with_options(CodegenOptions::minify()).build(&program).code;
        if record.has_module_syntax {
            let specifiers = record.requested_modules.keys().map(|key| key.to_string()).collect();
            self.add_imports(index, path, &record, specifiers)?;
            return Ok(code);
        }
        self.commonjs_indexes.insert(index);
        let mut requests = Vec::new();
        for specifier in usage.required_specifiers {
            // Packages try optional modules, so a failure is left to `require` to throw.
            if let Ok(target) = self.resolve_path(path, &specifier, ImportKind::Require) {
                let target_index = self.add_path(&target)?;
                self.required_paths.insert(target);
                self.files[index].imports.insert(specifier.clone(), target_index);
                if self.commonjs_indexes.contains(&target_index) {
                    requests.push((specifier, RequiredFile::CommonJs));
                } else {
                    self.files[target_index].is_required = true;
                    requests.push((specifier, RequiredFile::Module { file_index: target_index }));
                }
            }
        }
        Ok(wrap_code(&code, &requests, is_in_package(path)))
    }

    fn add_imports(
        &mut self,
        index: usize,
        path: &Path,
        record: &ModuleRecord,
        specifiers: BTreeSet<String>,
    ) -> Result<()> {
        self.module_indexes.insert(index);
        for specifier in specifiers {
            let target = self
                .resolve_value_import(path, &specifier)
                .with_context(|| format!("cannot import \"{specifier}\""))?;
            let mut target_index = self.add_path(&target)?;
            if self.commonjs_indexes.contains(&target_index) {
                let ignores_module_flag = is_node_module(path) || has_extension(&target, &["json"]);
                let adapter = Adapter::new(record, &specifier, ignores_module_flag);
                target_index = self.add_adapter(&target, adapter);
            }
            self.files[index].imports.insert(specifier, target_index);
        }
        Ok(())
    }

    fn add_adapter(&mut self, target: &Path, adapter: Adapter) -> usize {
        let index = self.reserve_file(target);
        self.files[index].imports.insert(ADAPTED_SPECIFIER.into(), self.indexes[target]);
        self.files[index].source = adapter.generate_source(index);
        self.adapters.insert(index, adapter);
        index
    }

    fn resolve_path(&self, importer: &Path, specifier: &str, kind: ImportKind) -> Result<PathBuf> {
        let target = self.resolver.resolve_import(importer, specifier, kind)?;
        Ok(target.unwrap_or_else(|| EMPTY_MODULE_PATH.into()))
    }

    fn resolve_value_import(&mut self, importer: &Path, specifier: &str) -> Result<PathBuf> {
        if self.find_virtual_file(Path::new(specifier)).is_some() {
            return Ok(specifier.into());
        }
        let target =
            self.resolve_path(importer, specifier, ImportKind::Import).or_else(|error| {
                // `export * from` may name a declaration file, which is an empty module at run time.
                let target = self.resolve_type_import(importer, specifier);
                target.filter(|target| is_declaration_path(&target.to_string_lossy())).ok_or(error)
            })?;
        // A package that is both imported and required must have one instance.
        match self.resolve_path(importer, specifier, ImportKind::ImportMain) {
            Ok(main) if self.required_paths.contains(&main) => return Ok(main),
            Ok(main) if main != target => _ = self.bypassed_main_paths.insert(main),
            _ => {}
        }
        Ok(target)
    }

    /// Omits the types of packages, which are often larger than the limit on a module.
    fn resolve_type_import(&self, importer: &Path, specifier: &str) -> Option<PathBuf> {
        let target = self.resolver.resolve_import(importer, specifier, ImportKind::Type).ok()??;
        (has_extension(&target, TYPESCRIPT_EXTENSIONS) && !is_in_package(&target)).then_some(target)
    }

    /// Adds the project's files from which only types are imported. Payload checks need them.
    fn add_type_files(&mut self) -> Result<()> {
        let own_files = self.indexes.iter().filter(|(_, index)| !self.files[**index].is_dependency);
        let mut pending_files: BTreeMap<_, _> =
            own_files.map(|(path, index)| (*index, path.clone())).collect();
        while let Some((index, path)) = pending_files.pop_first() {
            for specifier in list_type_specifiers(&self.files[index]) {
                if !self.files[index].imports.contains_key(&specifier)
                    && let Some(target) = self.resolve_type_import(&path, &specifier)
                {
                    if !self.indexes.contains_key(&target) {
                        let target_index = self.reserve_file(&target);
                        let file = &mut self.files[target_index];
                        file.source = read_source(&target).with_context(|| file.path.clone())?;
                        file.is_dependency = false;
                        self.indexes.insert(target.clone(), target_index);
                        pending_files.insert(target_index, target.clone());
                    }
                    self.files[index].imports.insert(specifier, self.indexes[&target]);
                }
            }
        }
        Ok(())
    }
}

fn read_source(path: &Path) -> Result<String> {
    String::from_utf8(read_file(path)?).context("it is not UTF-8")
}

pub fn parse_javascript<'a>(allocator: &'a Allocator, source: &'a str) -> ParserReturn<'a> {
    let options = ParseOptions { allow_return_outside_function: true, ..ParseOptions::default() };
    Parser::new(allocator, source, SourceType::unambiguous()).with_options(options).parse()
}

fn is_commonjs(source: &str) -> bool {
    let allocator = Allocator::default();
    let parsed = parse_javascript(&allocator, source);
    !parsed.module_record.has_module_syntax
        && GlobalUsage::from_program(&parsed.program).uses_commonjs()
}
