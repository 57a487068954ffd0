//! Makes each use of an import from CommonJS read the current value of that export, as esbuild does.
//!
//! An adapter can only export a copy. So each use `name` becomes `$readBindingN(name)`, whose function
//! is in one generated module. Re-exports and namespaces are followed to their adapter.

use std::collections::{BTreeMap, BTreeSet};

use oxc::allocator::Allocator;
use oxc::ast::ast::{
    Expression, NewExpression, ObjectProperty, TSEnumDeclaration, TSInterfaceDeclaration, TSType,
};
use oxc::ast_visit::{Visit, walk};
use oxc::semantic::{Scoping, SemanticBuilder, SymbolFlags};
use oxc::span::{GetSpan, Span};
use oxc::syntax::module_record::{
    ExportExportName, ExportImportName, ExportLocalName, ImportImportName, ModuleRecord, NameSpan,
};
use serde_json::json;

use super::commonjs::{ADAPTED_SPECIFIER, Adapter};
use super::graph::parse_javascript;
use crate::bundle::SourceFile;
use crate::required_modules::format_loader_name;
use crate::transpile::{parse_source, replace_spans};

/// The import specifier of the generated module.
const READER_SPECIFIER: &str = "cellswarm:bindings";

/// What an imported name refers to.
#[derive(Clone, PartialEq, Eq, PartialOrd, Ord)]
struct Binding {
    file_index: usize,
    /// `None` for the file's namespace.
    export_name: Option<String>,
}

/// The imports and exports of one ES module.
#[derive(Default)]
struct ModuleBindings {
    /// By local name.
    imports: BTreeMap<String, Binding>,
    /// By exported name. `None` for a value of the module itself.
    exports: BTreeMap<String, Option<Binding>>,
    star_export_indexes: Vec<usize>,
    uses: ImportUses,
}

#[derive(Default)]
struct ImportUses {
    spans: Vec<Span>,
    /// The offsets of shorthand properties, as in `{ name }`.
    shorthand_offsets: BTreeSet<u32>,
    /// The offsets of the operands of `new`.
    constructor_offsets: BTreeSet<u32>,
}

impl ModuleBindings {
    fn from_file(file: &SourceFile) -> Self {
        let allocator = Allocator::default();
        let parsed = if file.is_dependency {
            parse_javascript(&allocator, &file.source)
        } else {
            parse_source(&allocator, file)
        };
        let scoping = SemanticBuilder::new().build(&parsed.program).semantic.into_scoping();
        let mut visitor = UseVisitor { scoping, ..UseVisitor::default() };
        visitor.visit_program(&parsed.program);
        let mut bindings = Self { uses: visitor.uses, ..Self::default() };
        bindings.add_entries(file, &parsed.module_record);
        bindings
    }

    fn add_entries(&mut self, file: &SourceFile, record: &ModuleRecord) {
        let find_index = |request: &NameSpan| file.imports.get(request.name.as_str()).copied();
        for entry in &record.import_entries {
            let Some(file_index) = find_index(&entry.module_request) else { continue };
            let export_name = match &entry.import_name {
                ImportImportName::Name(name) => Some(name.name.to_string()),
                ImportImportName::Default(_) => Some("default".into()),
                ImportImportName::NamespaceObject => None,
            };
            self.imports
                .insert(entry.local_name.name.to_string(), Binding { file_index, export_name });
        }
        let entries = record.local_export_entries.iter().chain(&record.indirect_export_entries);
        for entry in entries.chain(&record.star_export_entries).filter(|entry| !entry.is_type) {
            let file_index = entry.module_request.as_ref().and_then(find_index);
            let create_binding =
                |export_name| file_index.map(|file_index| Binding { file_index, export_name });
            let find_import = |name: &NameSpan| self.imports.get(name.name.as_str()).cloned();
            let is_local_name = |name: &NameSpan| {
                record.import_entries.iter().any(|import| import.local_name.span == name.span)
            };
            let binding = match (&entry.import_name, &entry.local_name) {
                // oxc records the local name for a default import that is exported again.
                (ExportImportName::Name(name), _) if is_local_name(name) => find_import(name),
                (ExportImportName::Name(name), _) => create_binding(Some(name.name.to_string())),
                (ExportImportName::All, _) => create_binding(None),
                (_, ExportLocalName::Name(name)) => find_import(name),
                _ => None,
            };
            match &entry.export_name {
                ExportExportName::Name(name) => {
                    _ = self.exports.insert(name.name.to_string(), binding)
                }
                ExportExportName::Null => self.star_export_indexes.extend(file_index),
                ExportExportName::Default(_) => {}
            }
        }
    }
}

#[derive(Default)]
struct UseVisitor {
    scoping: Scoping,
    /// The members of each enum, by its name. `scoping` does not resolve those of an earlier block.
    enum_members: BTreeMap<String, BTreeSet<String>>,
    enclosing_enums: Vec<String>,
    uses: ImportUses,
}

impl UseVisitor {
    fn is_enum_member(&self, name: &str) -> bool {
        self.enclosing_enums.iter().any(|enum_name| self.enum_members[enum_name].contains(name))
    }
}

impl<'a> Visit<'a> for UseVisitor {
    fn visit_expression(&mut self, expression: &Expression<'a>) {
        if let Expression::Identifier(identifier) = expression
            && let Some(reference) = identifier.reference_id.get()
            && let Some(symbol) = self.scoping.get_reference(reference).symbol_id()
            && self.scoping.symbol_flags(symbol).is_import()
            // TypeScript lets a variable have the name of an imported type.
            && !self.scoping.symbol_flags(symbol).intersects(SymbolFlags::Value)
&& !self.is_enum_member(&identifier.name)
        {
            self.uses.spans.push(identifier.span);
        }
        walk::walk_expression(self, expression);
    }

    fn visit_object_property(&mut self, property: &ObjectProperty<'a>) {
        self.uses.shorthand_offsets.extend(property.shorthand.then_some(property.span.start));
        walk::walk_object_property(self, property);
    }

    fn visit_new_expression(&mut self, expression: &NewExpression<'a>) {
        self.uses.constructor_offsets.insert(expression.callee.span().start);
        walk::walk_new_expression(self, expression);
    }

    fn visit_ts_enum_declaration(&mut self, declaration: &TSEnumDeclaration<'a>) {
        let name = declaration.id.name.to_string();
        let members =
            declaration.body.members.iter().map(|member| member.id.static_name().to_string());
        self.enum_members.entry(name.clone()).or_default().extend(members);
        self.enclosing_enums.push(name);
        walk::walk_ts_enum_declaration(self, declaration);
        self.enclosing_enums.pop();
    }

    fn visit_ts_type(&mut self, _: &TSType<'a>) {}

    fn visit_ts_interface_declaration(&mut self, _: &TSInterfaceDeclaration<'a>) {}
}

/// For each file, the exports that are not live by themselves. Each refers to the export of an
/// adapter, or to a namespace that has such exports.
struct StaleExports(Vec<BTreeMap<String, Binding>>);

impl StaleExports {
    fn resolve_binding(&self, binding: &Binding) -> Option<Binding> {
        let exports = &self.0[binding.file_index];
        match &binding.export_name {
            Some(name) => exports.get(name).cloned(),
            None => (!exports.is_empty()).then(|| binding.clone()),
        }
    }

    /// Adds the exports that `module`, the file `index`, takes from others. Returns their number.
    fn add_reexports(&mut self, index: usize, module: &ModuleBindings) -> usize {
        let named_exports = module.exports.iter().filter_map(|(name, binding)| {
            Some((name.clone(), self.resolve_binding(binding.as_ref()?)?))
        });
        let star_exports =
            module.star_export_indexes.iter().flat_map(|&target| self.0[target].clone());
        let star_exports = star_exports
            .filter(|(name, _)| name != "default" && !module.exports.contains_key(name));
        let exports = named_exports.chain(star_exports);
        let added = Vec::from_iter(exports.filter(|(name, _)| !self.0[index].contains_key(name)));
        let added_count = added.len();
        self.0[index].extend(added);
        added_count
    }
}

/// The generated module. Its functions are hoisted, so it need not be evaluated before their calls.
struct ReaderModule {
    stale_exports: StaleExports,
    function_names: BTreeMap<Binding, String>,
    used_adapter_indexes: BTreeSet<usize>,
    source: String,
}

impl ReaderModule {
    /// Returns the name of the function that takes the imported value, and returns the current one.
    fn add_reader(&mut self, binding: Binding) -> String {
        if let Some(name) = self.function_names.get(&binding) {
            return name.clone();
        }
        let name = format!("$readBinding{}", self.function_names.len());
        self.function_names.insert(binding.clone(), name.clone());
        let result = match binding.export_name {
            Some(_) => self.generate_read(binding),
            None => format!("{name}.proxy??={}", self.generate_proxy(binding.file_index)),
        };
        self.source += &format!("export function {name}(value){{return {result}}}");
        name
    }

    fn generate_proxy(&mut self, file_index: usize) -> String {
        let mut cases = String::new();
        for (name, binding) in self.stale_exports.0[file_index].clone() {
            cases += &format!("case{}:return {};", json!(name), self.generate_read(binding));
        }
        format!(
            "new Proxy(value,{{get(all,key){{const value=all[key];\
             if(key in all)switch(key){{{cases}}}return value}}}})"
        )
    }

    /// Returns an expression for the current value of `binding`, whose imported one is `value`.
    fn generate_read(&mut self, binding: Binding) -> String {
        let Binding { file_index, export_name: Some(name) } = binding else {
            return format!("{}(value)", self.add_reader(binding));
        };
        self.used_adapter_indexes.insert(file_index);
        let exports = format!("${file_index}[{file_index}]");
        match name.as_str() {
            "default" => format!("{exports}?.__esModule?{exports}.default:value"),
            _ => format!("{exports}[{}]", json!(name)),
        }
    }

    /// Rewrites the ES module `file`, and returns the names of the readers that it then calls.
    fn rewrite_imports(
        &mut self,
        file: &mut SourceFile,
        module: &ModuleBindings,
    ) -> BTreeSet<String> {
        let (mut readers, mut edits) = (BTreeSet::new(), Vec::new());
        for &span in &module.uses.spans {
            let name = span.source_text(&file.source);
            let import = module.imports.get(name);
            let Some(binding) =
                import.and_then(|import| self.stale_exports.resolve_binding(import))
            else {
                continue;
            };
            let reader = self.add_reader(binding);
            let text = if module.uses.shorthand_offsets.contains(&span.start) {
                format!("{name}:{reader}({name})")
            } else if module.uses.constructor_offsets.contains(&span.start) {
                format!("({reader}({name}))")
            } else {
                format!("{reader}({name})")
            };
            edits.push((span, text));
            readers.insert(reader);
        }
        file.source = replace_spans(&file.source, edits);
        readers
    }

    /// Like [`Self::rewrite_imports`], for the namespaces that the CommonJS `file` requires.
    fn shadow_loaders(&mut self, file: &mut SourceFile) -> BTreeSet<String> {
        let mut readers = BTreeSet::new();
        for &file_index in BTreeSet::from_iter(file.imports.values()) {
            let namespace = Binding { file_index, export_name: None };
            let Some(binding) = self.stale_exports.resolve_binding(&namespace) else { continue };
            let (reader, loader) = (self.add_reader(binding), format_loader_name(file_index));
            file.source +=
                &format!("function {loader}(){{return {reader}(globalThis.{loader}())}}");
            readers.insert(reader);
        }
        readers
    }
}

/// Rewrites the users of `adapters` among `files`, and appends the module that they then import.
pub fn add_live_bindings(
    files: &mut Vec<SourceFile>,
    module_indexes: &BTreeSet<usize>,
    commonjs_indexes: &BTreeSet<usize>,
    adapters: &BTreeMap<usize, Adapter>,
) {
    if adapters.is_empty() {
        return;
    }
    let modules: BTreeMap<_, _> = module_indexes
        .iter()
        .map(|&index| (index, ModuleBindings::from_file(&files[index])))
        .collect();
    let mut reader_module = ReaderModule {
        stale_exports: find_stale_exports(files.len(), &modules, adapters),
        function_names: BTreeMap::new(),
        used_adapter_indexes: BTreeSet::new(),
        source: String::new(),
    };
    let reader_index = files.len();
    for &index in module_indexes.union(commonjs_indexes) {
        let file = &mut files[index];
        let readers = match modules.get(&index) {
            Some(module) => reader_module.rewrite_imports(file, module),
            None => reader_module.shadow_loaders(file),
        };
        if !readers.is_empty() {
            let names = Vec::from_iter(readers).join(",");
            file.source += &format!("\n;import{{{names}}}from'{READER_SPECIFIER}';");
            file.imports.insert(READER_SPECIFIER.into(), reader_index);
        }
    }
    let mut file =
        SourceFile { source: reader_module.source, is_dependency: true, ..SourceFile::default() };
    for index in reader_module.used_adapter_indexes {
        file.source += &format!("import{{$load as ${index}}}from'{index}';");
        file.imports.insert(index.to_string(), files[index].imports[ADAPTED_SPECIFIER]);
    }
    files.push(file);
}

fn find_stale_exports(
    file_count: usize,
    modules: &BTreeMap<usize, ModuleBindings>,
    adapters: &BTreeMap<usize, Adapter>,
) -> StaleExports {
    let mut exports = StaleExports(vec![BTreeMap::new(); file_count]);
    for (&file_index, adapter) in adapters {
        let names =
            adapter.export_names.iter().map(String::as_str).filter(|name| *name != "default");
        for name in names.chain((!adapter.ignores_module_flag).then_some("default")) {
            let binding = Binding { file_index, export_name: Some(name.into()) };
            exports.0[file_index].insert(name.into(), binding);
        }
    }
    // Re-exports can be circular, so this repeats until nothing is added.
    loop {
        let counts =
            modules.iter().rev().map(|(&index, module)| exports.add_reexports(index, module));
        if counts.sum::<usize>() == 0 {
            return exports;
        }
    }
}
