//! Indexes the declarations of a script's files, and resolves the names in type annotations.

use std::collections::{BTreeMap, BTreeSet};

use oxc::allocator::Allocator;
use oxc::ast::AstKind;
use oxc::ast::ast::{
    ExportDefaultDeclarationKind, ExportNamedDeclaration, FormalParameters, Program, TSImportType,
    TSModuleReference,
};
use oxc::ast_visit::{Visit, walk};
use oxc::span::{GetSpan, Span};

use crate::bundle::SourceFile;
use crate::transpile::parse_source;

/// Limits a chain of imports and aliases, which may be circular.
const MAX_ALIAS_DEPTH: usize = 64;
/// The path of the scope that holds a file's exports.
const EXPORTS_PATH: &str = "exports";

/// The index of a file, and a path in it: the path of a scope, a dot and a name. The path of a
/// namespace is also that of the scope of its exports.
pub type Symbol = (usize, String);

/// A name that may be qualified, such as `types.Dose`, and the scope in which to start its lookup.
#[derive(Clone, Copy)]
pub enum Reference<'a> {
    Local {
        file_index: usize,
        span: Span,
    },
    /// An empty `name` refers to the module itself.
    Export {
        file_index: usize,
        name: &'a str,
    },
}

enum Binding<'a> {
    Alias(Reference<'a>),
    /// The aliases, interfaces and enums that TypeScript merges, or a type parameter. Empty for a
    /// namespace, a class or an import from outside the bundle.
    Declared(Vec<AstKind<'a>>),
}

pub struct Signature<'a> {
    pub parameters: &'a FormalParameters<'a>,
    /// True if another function creates this one.
    pub is_nested: bool,
    pub reads_arguments: bool,
}

#[derive(Default)]
pub struct Declarations<'a> {
    files: &'a [SourceFile],
    /// By file index and offset of the parameter list.
    pub signatures: BTreeMap<(usize, u32), Signature<'a>>,
    bindings: BTreeMap<Symbol, Binding<'a>>,
    /// The span and path of the scopes of each file. An inner scope precedes the outer one.
    scopes: BTreeMap<usize, Vec<(Span, String)>>,
    /// The indexes of the two files of each `export * from`.
    star_exports: Vec<(usize, usize)>,
}

impl<'a> Declarations<'a> {
    pub fn new(files: &'a [SourceFile]) -> Self {
        Self { files, ..Self::default() }
    }

    pub fn add_file(&mut self, file_index: usize, program: &'a Program<'a>) {
        let (ancestors, scopes) = Default::default();
        Indexer { output: self, file_index, ancestors, scopes }.visit_program(program);
    }

    /// Returns true if a declaration or import is in scope for the name at `span`.
    pub fn has_binding(&self, file_index: usize, span: Span) -> bool {
        let name = span.source_text(&self.files[file_index].source);
        self.find_local(file_index, span, name).is_some()
    }

    pub fn resolve_type(&self, reference: Reference) -> Option<(Symbol, &[AstKind<'a>])> {
        let symbol = self.resolve_reference(reference, 0)?;
        match self.bindings.get(&symbol)? {
            Binding::Declared(nodes) if !nodes.is_empty() => Some((symbol, nodes)),
            _ => None,
        }
    }

    fn resolve_reference(&self, reference: Reference, depth: usize) -> Option<Symbol> {
        let follow_alias = |symbol: Symbol| match self.bindings.get(&symbol)? {
            Binding::Alias(_) if depth == MAX_ALIAS_DEPTH => None,
            Binding::Alias(target) => self.resolve_reference(*target, depth + 1),
            Binding::Declared(_) => Some(symbol),
        };
        let (first, members) = match reference {
            Reference::Export { file_index, name } => ((file_index, EXPORTS_PATH.into()), name),
            Reference::Local { file_index, span } => {
                let text = span.source_text(&self.files[file_index].source);
                let (name, members) = text.split_once('.').unwrap_or((text, ""));
                (follow_alias(self.find_local(file_index, span, name.trim())?)?, members)
            }
        };
        let mut names = members.split_terminator('.');
        names.try_fold(first, |scope, name| follow_alias(self.find_member(scope, name.trim())?))
    }

    fn find_local(&self, file_index: usize, span: Span, name: &str) -> Option<Symbol> {
        let scopes = self.scopes.get(&file_index)?.iter();
        scopes
            .filter(|(scope, _)| scope.contains_inclusive(span))
            .map(|(_, path)| (file_index, format!("{path}.{name}")))
            .find(|symbol| self.bindings.contains_key(symbol))
    }

    fn find_member(&self, (file_index, path): Symbol, name: &str) -> Option<Symbol> {
        let (mut pending_indexes, mut visited_indexes) = (vec![file_index], BTreeSet::new());
        while let Some(index) = pending_indexes.pop() {
            let symbol = (index, format!("{path}.{name}"));
            if self.bindings.contains_key(&symbol) {
                return Some(symbol);
            }
            if path == EXPORTS_PATH && name != "default" && visited_indexes.insert(index) {
                let exports = self.star_exports.iter().filter(|(source, _)| *source == index);
                pending_indexes.extend(exports.map(|(_, target)| target));
            }
        }
        None
    }
}

/// Returns the specifier of each import and export of `file`, and of each type `import("...")`.
pub fn list_type_specifiers(file: &SourceFile) -> BTreeSet<String> {
    struct Specifiers(BTreeSet<String>);

    impl<'a> Visit<'a> for Specifiers {
        fn visit_ts_import_type(&mut self, node: &TSImportType<'a>) {
            self.0.insert(node.source.value.to_string());
            walk::walk_ts_import_type(self, node);
        }
    }

    let allocator = Allocator::default();
    let parsed = parse_source(&allocator, file);
    let requests = parsed.module_record.requested_modules.keys();
    let mut specifiers = Specifiers(requests.map(|key| key.to_string()).collect());
    specifiers.visit_program(&parsed.program);
    specifiers.0
}

struct OpenScope {
    /// The number of ancestors of the scope's node.
    depth: usize,
    path: String,
    /// The path of the namespace, if the scope is one of its blocks.
    namespace_path: Option<String>,
    has_bindings: bool,
}

struct Indexer<'a, 'b> {
    output: &'b mut Declarations<'a>,
    file_index: usize,
    ancestors: Vec<AstKind<'a>>,
    scopes: Vec<OpenScope>,
}

impl<'a> Indexer<'a, '_> {
    fn get_file(&self) -> &'a SourceFile {
        &self.output.files[self.file_index]
    }

    /// Binds `name` in the current scope, and returns its path.
    fn declare_name(&mut self, name: &str, binding: Binding<'a>) -> String {
        // An ambient namespace exports every member.
        let is_ambient =
            |node: &AstKind| node.as_ts_module_declaration().is_some_and(|node| node.declare);
        let is_exported = self.get_file().is_declaration_file()
            || self.ancestors.iter().any(is_ambient)
            || matches!(
                self.ancestors.last(),
                Some(AstKind::ExportNamedDeclaration(_) | AstKind::TSModuleDeclaration(_))
            );
        let scope = self.scopes.last_mut().expect("the program is a scope");
        scope.has_bindings = true;
        let scope_path =
            scope.namespace_path.as_ref().filter(|_| is_exported).unwrap_or(&scope.path);
        let path = format!("{scope_path}.{name}");
        let entry = self.output.bindings.entry((self.file_index, path.clone()));
        match (entry.or_insert(Binding::Declared(Vec::new())), binding) {
            (Binding::Declared(nodes), Binding::Declared(added_nodes)) => nodes.extend(added_nodes),
            (previous, binding) => *previous = binding,
        }
        path
    }

    /// Binds the name at `span`. A declaration file also exports its top-level names.
    fn declare_type(&mut self, span: Span, node: Option<AstKind<'a>>) -> String {
        let name = span.source_text(&self.get_file().source);
        if self.get_file().is_declaration_file() && self.scopes.len() == 1 {
            self.export_name(name, self.create_local_alias(span));
        }
        self.declare_name(name, Binding::Declared(node.into_iter().collect()))
    }

    fn declare_import(&mut self, local_name: &str, imported_name: &'a str) {
        if let Some(AstKind::ImportDeclaration(import)) = self.ancestors.last() {
            let binding = self.create_import_alias(&import.source.value, imported_name);
            self.declare_name(local_name, binding);
        }
    }

    fn export_name(&mut self, name: &str, binding: Binding<'a>) {
        self.output.bindings.insert((self.file_index, format!("{EXPORTS_PATH}.{name}")), binding);
    }

    fn create_local_alias(&self, span: Span) -> Binding<'a> {
        Binding::Alias(Reference::Local { file_index: self.file_index, span })
    }

    fn create_import_alias(&self, specifier: &str, name: &'a str) -> Binding<'a> {
        match self.get_file().imports.get(specifier) {
            Some(&file_index) => Binding::Alias(Reference::Export { file_index, name }),
            None => Binding::Declared(Vec::new()),
        }
    }

    fn add_named_exports(&mut self, export: &ExportNamedDeclaration<'a>) {
        if let Some(id) = export.declaration.as_ref().and_then(|declaration| declaration.id()) {
            self.export_name(&id.name, self.create_local_alias(id.span));
        }
        for item in &export.specifiers {
            let binding = match &export.source {
                Some(source) => self.create_import_alias(&source.value, item.local.name().as_str()),
                None => self.create_local_alias(item.local.span()),
            };
            self.export_name(&item.exported.name(), binding);
        }
    }

    fn add_exports(&mut self, statement: AstKind<'a>) {
        match statement {
            AstKind::ExportNamedDeclaration(export) => self.add_named_exports(export),
            AstKind::ExportDefaultDeclaration(export) => {
                let span = match &export.declaration {
                    ExportDefaultDeclarationKind::TSInterfaceDeclaration(node) => node.id.span,
                    expression => expression.span(),
                };
                self.export_name("default", self.create_local_alias(span));
            }
            AstKind::ExportAllDeclaration(export) if let Some(name) = &export.exported => {
                self.export_name(&name.name(), self.create_import_alias(&export.source.value, ""));
            }
            AstKind::ExportAllDeclaration(export) => {
                let target = self.get_file().imports.get(export.source.value.as_str());
                self.output.star_exports.extend(target.map(|target| (self.file_index, *target)));
            }
            _ => {}
        }
    }

    fn add_bindings(&mut self, node: AstKind<'a>) {
        match node {
            AstKind::TSTypeAliasDeclaration(item) => {
                _ = self.declare_type(item.id.span, Some(node))
            }
            AstKind::TSInterfaceDeclaration(item) => {
                _ = self.declare_type(item.id.span, Some(node))
            }
            AstKind::TSEnumDeclaration(item) => _ = self.declare_type(item.id.span, Some(node)),
            AstKind::TSTypeParameter(item) => _ = self.declare_type(item.name.span, Some(node)),
            AstKind::Class(class)
                if class.is_declaration()
                    && let Some(id) = &class.id =>
            {
                self.declare_type(id.span, None);
            }
            AstKind::ImportSpecifier(item) => {
                self.declare_import(&item.local.name, item.imported.name().as_str());
            }
            AstKind::ImportDefaultSpecifier(item) => {
                self.declare_import(&item.local.name, "default")
            }
            AstKind::ImportNamespaceSpecifier(item) => self.declare_import(&item.local.name, ""),
            AstKind::TSImportEqualsDeclaration(import) => {
                let binding = match &import.module_reference {
                    TSModuleReference::ExternalModuleReference(_) => Binding::Declared(Vec::new()),
                    name => self.create_local_alias(name.span()),
                };
                self.declare_name(&import.id.name, binding);
            }
            _ => {}
        }
    }

    fn add_signature(&mut self, node: AstKind<'a>) {
        match node {
            AstKind::FormalParameters(parameters) => {
                let functions = self.ancestors.iter().filter(|node| node.is_function_like());
                let signature = Signature {
                    parameters,
                    is_nested: functions.count() > 1,
                    reads_arguments: false,
                };
                self.output.signatures.insert((self.file_index, parameters.span.start), signature);
            }
            AstKind::IdentifierReference(identifier) if identifier.name == "arguments" => {
                let function = self.ancestors.iter().rev().find_map(|node| node.as_function());
                let key = function.map(|function| (self.file_index, function.params.span.start));
                if let Some(signature) = key.and_then(|key| self.output.signatures.get_mut(&key)) {
                    signature.reads_arguments = true;
                }
            }
            _ => {}
        }
    }
}

impl<'a> Visit<'a> for Indexer<'a, '_> {
    fn enter_node(&mut self, node: AstKind<'a>) {
        let depth = self.ancestors.len();
        if depth == 1 {
            self.add_exports(node);
        }
        self.add_bindings(node);
        self.add_signature(node);
        if is_scope(node) {
            let namespace = node.as_ts_module_declaration();
            let namespace_path = namespace.map(|block| self.declare_type(block.id.span(), None));
            let path = format!("{}:{depth}", node.span().start);
            self.scopes.push(OpenScope { depth, path, namespace_path, has_bindings: false });
        }
        self.ancestors.push(node);
    }

    fn leave_node(&mut self, node: AstKind<'a>) {
        self.ancestors.pop();
        if let Some(scope) = self.scopes.pop_if(|scope| scope.depth == self.ancestors.len()) {
            let paths = [scope.has_bindings.then_some(scope.path), scope.namespace_path];
            let scopes = self.output.scopes.entry(self.file_index).or_default();
            scopes.extend(paths.into_iter().flatten().map(|path| (node.span(), path)));
        }
    }
}

/// Returns true if `node` can contain declarations or type parameters.
fn is_scope(node: AstKind) -> bool {
    use AstKind::*;
    matches!(
        node,
        Program(_)
            | BlockStatement(_)
            | SwitchStatement(_)
            | StaticBlock(_)
            | FunctionBody(_)
            | Function(_)
            | ArrowFunctionExpression(_)
            | Class(_)
            | TSModuleDeclaration(_)
            | TSGlobalDeclaration(_)
            | TSTypeAliasDeclaration(_)
            | TSInterfaceDeclaration(_)
            | TSConditionalType(_)
            | TSFunctionType(_)
            | TSConstructorType(_)
            | TSMethodSignature(_)
            | TSCallSignatureDeclaration(_)
            | TSConstructSignatureDeclaration(_)
    )
}
