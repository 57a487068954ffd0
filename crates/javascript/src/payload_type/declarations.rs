//! Indexes a module's top-level declarations, and finds the signatures of its methods.

use std::collections::BTreeMap;

use oxc::ast::ast::{
    Declaration, Expression, FormalParameters, Function, ObjectPropertyKind, Program, Statement,
    TSTypeParameterDeclaration, VariableDeclarationKind,
};

/// Limits chains of constants and spreads, which may be circular.
const MAX_INDIRECTION_COUNT: usize = 8;

#[derive(Clone, Copy)]
pub struct Signature<'a> {
    pub parameters: &'a FormalParameters<'a>,
    pub type_parameters: Option<&'a TSTypeParameterDeclaration<'a>>,
}

impl<'a> From<&'a Function<'a>> for Signature<'a> {
    fn from(function: &'a Function<'a>) -> Self {
        Self { parameters: &function.params, type_parameters: function.type_parameters.as_deref() }
    }
}

#[derive(Default)]
pub struct Declarations<'a> {
    /// Aliases, interfaces and enums. TypeScript merges the declarations of one name.
    pub types: BTreeMap<&'a str, Vec<&'a Declaration<'a>>>,
    functions: BTreeMap<&'a str, Signature<'a>>,
    constants: BTreeMap<&'a str, &'a Expression<'a>>,
}

impl<'a> Declarations<'a> {
    pub fn new(program: &'a Program<'a>) -> Self {
        let mut declarations = Self::default();
        let top_level = program.body.iter().filter_map(|statement| match statement {
            Statement::ExportNamedDeclaration(export) => export.declaration.as_ref(),
            _ => statement.as_declaration(),
        });
        top_level.for_each(|declaration| declarations.add_declaration(declaration));
        declarations
    }

    /// Omits the methods whose function is computed, such as by a call.
    pub fn list_methods(&self, program: &'a Program<'a>) -> BTreeMap<String, Signature<'a>> {
        let default_export = program.body.iter().find_map(|statement| match statement {
            Statement::ExportDefaultDeclaration(export) => export.declaration.as_expression(),
            Statement::ExportNamedDeclaration(export) => {
                let mut specifiers = export.specifiers.iter();
                let specifier =
                    specifiers.find(|specifier| specifier.exported.name() == "default")?;
                self.constants.get(specifier.local.name().as_str()).copied()
            }
            _ => None,
        });
        let mut methods = BTreeMap::new();
        if let Some(object) = default_export {
            self.collect_methods(object, 0, &mut methods);
        }
        methods
    }

    fn add_declaration(&mut self, declaration: &'a Declaration<'a>) {
        if let Declaration::VariableDeclaration(variables) = declaration
            && variables.kind != VariableDeclarationKind::Let
        {
            self.constants.extend(variables.declarations.iter().filter_map(|variable| {
                Some((variable.id.get_identifier_name()?.as_str(), variable.init.as_ref()?))
            }));
        }
        let Some(name) = declaration.id().map(|id| id.name.as_str()) else { return };
        match declaration {
            Declaration::FunctionDeclaration(function) => {
                self.functions.insert(name, Signature::from(&**function));
            }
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
        object: &'a Expression<'a>,
        depth: usize,
        methods: &mut BTreeMap<String, Signature<'a>>,
    ) {
        let Expression::ObjectExpression(object) = self.resolve_constant(object) else { return };
        for property in &object.properties {
            match property {
                ObjectPropertyKind::SpreadProperty(spread) if depth < MAX_INDIRECTION_COUNT => {
                    self.collect_methods(&spread.argument, depth + 1, methods);
                }
                ObjectPropertyKind::ObjectProperty(property)
                    if let Some(name) = property.key.static_name() =>
                {
                    match self.find_signature(&property.value) {
                        Some(signature) => methods.insert(name.into_owned(), signature),
                        None => methods.remove(&*name),
                    };
                }
                _ => {}
            }
        }
    }

    fn find_signature(&self, expression: &'a Expression<'a>) -> Option<Signature<'a>> {
        match self.resolve_constant(expression) {
            Expression::FunctionExpression(function) => Some(Signature::from(&**function)),
            Expression::ArrowFunctionExpression(function) => Some(Signature {
                parameters: &function.params,
                type_parameters: function.type_parameters.as_deref(),
            }),
            Expression::Identifier(identifier) => {
                self.functions.get(identifier.name.as_str()).copied()
            }
            _ => None,
        }
    }

    fn resolve_constant(&self, expression: &'a Expression<'a>) -> &'a Expression<'a> {
        let chain = std::iter::successors(Some(expression), |expression| {
            self.constants.get(expression.get_identifier_reference()?.name.as_str()).copied()
        });
        chain.take(MAX_INDIRECTION_COUNT).last().unwrap_or(expression).get_inner_expression()
    }
}
