//! Indexes the top-level declarations of a script's files, and finds the signatures of its methods.

use std::collections::{BTreeMap, BTreeSet};

use oxc::ast::ast::{
    Declaration, Expression, FormalParameters, Function, ObjectPropertyKind, Statement,
    TSTypeParameterDeclaration, VariableDeclarationKind,
};
use oxc::parser::ParserReturn;
use oxc::syntax::module_record::ImportImportName;

use crate::bundle::SourceFile;

/// Limits chains of constants and spreads, which may be circular.
const MAX_INDIRECTION_COUNT: usize = 8;

/// The index of a file, and a name in it.
pub type Name<'a> = (usize, &'a str);
/// The index of a file, and an expression in it.
type FileExpression<'a> = (usize, &'a Expression<'a>);

/// What the names in a type annotation refer to.
#[derive(Clone, Copy, Default)]
pub struct Scope<'a> {
    pub file_index: usize,
    /// Those of the enclosing function, alias or interface. They hide top-level names.
    pub type_parameters: Option<&'a TSTypeParameterDeclaration<'a>>,
}

pub type Signature<'a> = (Scope<'a>, &'a FormalParameters<'a>);

#[derive(Default)]
pub struct Declarations<'a> {
    /// Aliases, interfaces and enums. TypeScript merges the declarations of one name.
    pub types: BTreeMap<Name<'a>, Vec<&'a Declaration<'a>>>,
    functions: BTreeMap<Name<'a>, &'a Function<'a>>,
    /// Includes the expression of `export default`, as `default`.
    constants: BTreeMap<Name<'a>, &'a Expression<'a>>,
    /// The target of each import and renamed export.
    aliases: BTreeMap<Name<'a>, Name<'a>>,
    /// The indexes of the two files of each `export * from`.
    star_exports: Vec<(usize, usize)>,
    exported_names: BTreeSet<Name<'a>>,
}

impl<'a> Declarations<'a> {
    pub fn add_file(&mut self, index: usize, file: &SourceFile, parsed: &'a ParserReturn<'a>) {
        let find_file = |specifier: &str| file.imports.get(specifier).copied();
        let names = parsed.module_record.exported_bindings.keys();
        self.exported_names.extend(names.map(|name| (index, name.as_str())));
        for entry in &parsed.module_record.import_entries {
            let name = match &entry.import_name {
                ImportImportName::Name(name) => name.name.as_str(),
                ImportImportName::Default(_) => "default",
                ImportImportName::NamespaceObject => continue,
            };
            let target = find_file(&entry.module_request.name).map(|target| (target, name));
            self.aliases.extend(Some((index, entry.local_name.name.as_str())).zip(target));
        }
        for statement in &parsed.program.body {
            match statement {
                Statement::ExportNamedDeclaration(export) => {
                    export.declaration.iter().for_each(|node| self.add_declaration(index, node));
                    let source = export.source.as_ref();
                    let target = source.map_or(Some(index), |source| find_file(&source.value));
                    self.aliases.extend(export.specifiers.iter().filter_map(|specifier| {
                        let target = (target?, specifier.local.name().as_str());
                        Some(((index, specifier.exported.name().as_str()), target))
                            .filter(|(name, _)| *name != target)
                    }));
                }
                Statement::ExportDefaultDeclaration(export) => {
                    self.constants
                        .extend(Some((index, "default")).zip(export.declaration.as_expression()));
                }
                Statement::ExportAllDeclaration(export) if export.exported.is_none() => {
                    self.star_exports.extend(Some(index).zip(find_file(&export.source.value)));
                }
                _ if let Some(node) = statement.as_declaration() => {
                    self.add_declaration(index, node)
                }
                _ => {}
            }
        }
    }

    /// Omits the methods whose function is computed, such as by a call.
    pub fn list_methods(&self) -> BTreeMap<String, Signature<'a>> {
        let mut methods = BTreeMap::new();
        if let Some(object) = self.find_constant((0, "default")) {
            self.collect_methods(object, 0, &mut methods);
        }
        methods
    }

    /// Follows imports and exports from `name` to an entry of `entries`.
    pub fn resolve_name<'b, T>(
        &self,
        name: Name<'a>,
        entries: &'b BTreeMap<Name<'a>, T>,
    ) -> Option<(Name<'a>, &'b T)> {
        let (mut pending_names, mut visited_names) = (vec![name], BTreeSet::new());
        while let Some(name) = pending_names.pop() {
            if !visited_names.insert(name) {
                continue;
            }
            match (entries.get(&name), self.aliases.get(&name)) {
                (Some(entry), None) => return Some((name, entry)),
                // The file declares this name, and exports something else under it.
                (Some(_), Some(_)) => return None,
                (None, Some(target)) => pending_names.push(*target),
                (None, None) => {
                    let exports = self.star_exports.iter().filter(|(index, _)| *index == name.0);
                    pending_names.extend(
                        exports
                            .map(|(_, index)| (*index, name.1))
                            .filter(|name| self.exported_names.contains(name)),
                    );
                }
            }
        }
        None
    }

    fn add_declaration(&mut self, index: usize, declaration: &'a Declaration<'a>) {
        if let Declaration::VariableDeclaration(variables) = declaration
            && variables.kind != VariableDeclarationKind::Let
        {
            self.constants.extend(variables.declarations.iter().filter_map(|variable| {
                Some((
                    (index, variable.id.get_identifier_name()?.as_str()),
                    variable.init.as_ref()?,
                ))
            }));
        }
        let Some(name) = declaration.id().map(|id| (index, id.name.as_str())) else { return };
        match declaration {
            Declaration::FunctionDeclaration(function) => _ = self.functions.insert(name, function),
            Declaration::TSTypeAliasDeclaration(_)
            | Declaration::TSInterfaceDeclaration(_)
            | Declaration::TSEnumDeclaration(_) => {
                self.types.entry(name).or_default().push(declaration);
            }
            _ => {}
        }
    }

    fn collect_methods(
        &self,
        object: FileExpression<'a>,
        depth: usize,
        methods: &mut BTreeMap<String, Signature<'a>>,
    ) {
        let (index, Expression::ObjectExpression(object)) = self.resolve_constant(object) else {
            return;
        };
        for property in &object.properties {
            match property {
                ObjectPropertyKind::SpreadProperty(spread) if depth < MAX_INDIRECTION_COUNT => {
                    self.collect_methods((index, &spread.argument), depth + 1, methods);
                }
                ObjectPropertyKind::ObjectProperty(property)
                    if let Some(name) = property.key.static_name() =>
                {
                    match self.find_signature((index, &property.value)) {
                        Some(signature) => methods.insert(name.into_owned(), signature),
                        None => methods.remove(&*name),
                    };
                }
                _ => {}
            }
        }
    }

    fn find_signature(&self, expression: FileExpression<'a>) -> Option<Signature<'a>> {
        let (file_index, type_parameters, parameters) = match self.resolve_constant(expression) {
            (index, Expression::FunctionExpression(node)) => {
                (index, &node.type_parameters, &node.params)
            }
            (index, Expression::ArrowFunctionExpression(node)) => {
                (index, &node.type_parameters, &node.params)
            }
            (index, Expression::Identifier(identifier)) => {
                let ((index, _), &node) =
                    self.resolve_name((index, identifier.name.as_str()), &self.functions)?;
                (index, &node.type_parameters, &node.params)
            }
            _ => return None,
        };
        Some((Scope { file_index, type_parameters: type_parameters.as_deref() }, parameters))
    }

    fn find_constant(&self, name: Name<'a>) -> Option<FileExpression<'a>> {
        self.resolve_name(name, &self.constants)
            .map(|((index, _), expression)| (index, *expression))
    }

    fn resolve_constant(&self, expression: FileExpression<'a>) -> FileExpression<'a> {
        let chain = std::iter::successors(Some(expression), |&(index, expression)| {
            self.find_constant((index, expression.get_identifier_reference()?.name.as_str()))
        });
        let (index, expression) = chain.take(MAX_INDIRECTION_COUNT).last().unwrap_or(expression);
        (index, expression.get_inner_expression())
    }
}
