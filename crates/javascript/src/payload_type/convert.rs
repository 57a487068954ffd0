//! Converts the syntax tree of type annotations to [`Type`].

use oxc::allocator::Allocator;
use oxc::ast::ast::{
    Declaration, Expression, TSEnumDeclaration, TSInterfaceDeclaration, TSLiteral, TSSignature,
    TSTupleElement, TSType, TSTypeName, TSTypeOperatorOperator, TSTypeParameterInstantiation,
    UnaryExpression, UnaryOperator,
};
use oxc::span::GetSpan;

use super::declarations::{Declarations, Name, Scope};
use super::{Field, PayloadTypes, Type};
use crate::bundle::SourceFile;
use crate::transpile::parse_source;

/// Reads the annotation of the second parameter of each method that the first of `files` exports.
pub fn extract_payload_types(files: &[SourceFile]) -> PayloadTypes {
    let allocator = Allocator::default();
    let own_files = files.iter().enumerate().filter(|(_, file)| !file.is_dependency);
    let trees: Vec<_> =
        own_files.map(|(index, file)| (index, parse_source(&allocator, &file.source))).collect();
    let mut declarations = Declarations::default();
    trees.iter().for_each(|(index, parsed)| declarations.add_file(*index, &files[*index], parsed));
    let (scope, defined_names, output) = Default::default();
    let mut converter =
        Converter { files, declarations: &declarations, scope, defined_names, output };
    for (name, (scope, parameters)) in declarations.list_methods() {
        let Some(parameter) = parameters.items.get(1) else { continue };
        let Some(annotation) = &parameter.type_annotation else { continue };
        converter.scope = scope;
        let mut payload_type = converter.convert_type(&annotation.type_annotation);
        if parameter.optional || parameter.initializer.is_some() {
            payload_type = Type::Union(vec![payload_type, Type::Undefined]);
        }
        converter.output.methods.insert(name, payload_type);
    }
    converter.output
}

struct Converter<'a> {
    files: &'a [SourceFile],
    declarations: &'a Declarations<'a>,
    scope: Scope<'a>,
    /// The declaration of each of `output.definitions`.
    defined_names: Vec<Name<'a>>,
    output: PayloadTypes,
}

impl<'a> Converter<'a> {
    fn convert_type(&mut self, node: &TSType<'a>) -> Type {
        self.try_convert_type(node).unwrap_or_else(|| {
            let words: Vec<_> = node
                .span()
                .source_text(&self.files[self.scope.file_index].source)
                .split_whitespace()
                .collect();
            Type::Unchecked(words.join(" "))
        })
    }

    fn convert_types(&mut self, nodes: &[TSType<'a>]) -> Vec<Type> {
        nodes.iter().map(|node| self.convert_type(node)).collect()
    }

    fn try_convert_type(&mut self, node: &TSType<'a>) -> Option<Type> {
        Some(match node {
            TSType::TSUndefinedKeyword(_) | TSType::TSVoidKeyword(_) => Type::Undefined,
            TSType::TSNullKeyword(_) => Type::Null,
            TSType::TSBooleanKeyword(_) => Type::Boolean,
            TSType::TSNumberKeyword(_) => Type::Number,
            TSType::TSStringKeyword(_) | TSType::TSTemplateLiteralType(_) => Type::String,
            TSType::TSLiteralType(node) => convert_literal(&node.literal)?,
            TSType::TSUnionType(node) => Type::Union(self.convert_types(&node.types)),
            TSType::TSIntersectionType(node) => {
                // In `number & { brand: "ph" }`, the object type exists only at compile time.
                let mut members = self.convert_types(&node.types);
                match members.iter().position(|member| self.is_primitive(member)) {
                    Some(index) => members.swap_remove(index),
                    None if members.iter().any(|member| self.is_type_parameter(member)) => {
                        return None;
                    }
                    None => Type::Intersection(members),
                }
            }
            TSType::TSArrayType(node) => Type::Array(self.convert_type(&node.element_type).into()),
            TSType::TSTupleType(node) => {
                let elements = node.element_types.iter();
                Type::Tuple(elements.map(|node| self.convert_element(node)).collect::<Option<_>>()?)
            }
            TSType::TSTypeLiteral(node) => self.convert_members(&node.members)?,
            TSType::TSParenthesizedType(node) => self.convert_type(&node.type_annotation),
            TSType::TSTypeOperatorType(node)
                if node.operator == TSTypeOperatorOperator::Readonly =>
            {
                self.convert_type(&node.type_annotation)
            }
            TSType::TSTypeReference(node)
                if let TSTypeName::IdentifierReference(identifier) = &node.type_name =>
            {
                self.convert_reference(identifier.name.as_str(), node.type_arguments.as_deref())?
            }
            _ => return None,
        })
    }

    fn is_primitive(&self, member: &Type) -> bool {
        let definitions = &self.output.definitions;
        let aliases = std::iter::successors(Some(member), |member| match member {
            Type::Reference(index) => Some(&definitions[*index].1),
            _ => None,
        });
        aliases
            .take(definitions.len() + 1)
            .any(|member| matches!(member, Type::Number | Type::String))
    }

    fn is_type_parameter(&self, member: &Type) -> bool {
        matches!(member, Type::Unchecked(name) if self.has_type_parameter(name))
    }

    fn has_type_parameter(&self, name: &str) -> bool {
        let mut parameters = self.scope.type_parameters.iter().flat_map(|list| &list.params);
        parameters.any(|parameter| parameter.name.name == name)
    }

    /// Returns `None` for an optional or rest element.
    fn convert_element(&mut self, element: &TSTupleElement<'a>) -> Option<Type> {
        match element.as_ts_type()? {
            TSType::TSNamedTupleMember(member) if member.optional => None,
            TSType::TSNamedTupleMember(member) => self.convert_element(&member.element_type),
            node => Some(self.convert_type(node)),
        }
    }

    /// Returns `None` for `{}`, which in TypeScript also accepts primitives.
    fn convert_members(&mut self, members: &[TSSignature<'a>]) -> Option<Type> {
        let (mut fields, mut value_type) = (Vec::new(), None);
        for member in members {
            match member {
                TSSignature::TSPropertySignature(property)
                    if let Some(name) = property.key.static_name()
                        && let Some(annotation) = &property.type_annotation =>
                {
                    fields.push(Field {
                        name: name.into_owned(),
                        is_optional: property.optional,
                        value_type: self.convert_type(&annotation.type_annotation),
                    });
                }
                TSSignature::TSIndexSignature(signature)
                    if let [key] = &signature.parameters[..]
                        && let TSType::TSStringKeyword(_) = key.type_annotation.type_annotation =>
                {
                    let annotation = &signature.type_annotation.type_annotation;
                    value_type = Some(self.convert_type(annotation).into());
                }
                _ => {}
            }
        }
        (!fields.is_empty() || value_type.is_some()).then_some(Type::Object { fields, value_type })
    }

    fn convert_reference(
        &mut self,
        name: &'a str,
        arguments: Option<&TSTypeParameterInstantiation<'a>>,
    ) -> Option<Type> {
        if self.has_type_parameter(name) {
            return None;
        }
        if let Some((name, declarations)) =
            self.declarations.resolve_name((self.scope.file_index, name), &self.declarations.types)
        {
            return Some(Type::Reference(self.define_type(name, declarations)));
        }
        Some(match (name, &arguments?.params[..]) {
            ("Array" | "ReadonlyArray", [element]) => {
                Type::Array(self.convert_type(element).into())
            }
            ("Readonly", [inner]) => self.convert_type(inner),
            ("Partial", [inner]) => Type::Partial(self.convert_type(inner).into()),
            ("Record", [TSType::TSStringKeyword(_), value]) => Type::Object {
                fields: Vec::new(),
                value_type: Some(self.convert_type(value).into()),
            },
            _ => return None,
        })
    }

    /// Returns the index of the definition of `name`, which is reserved first to end recursion.
    fn define_type(&mut self, name: Name<'a>, declarations: &[&'a Declaration<'a>]) -> usize {
        if let Some(index) =
            self.defined_names.iter().position(|defined_name| *defined_name == name)
        {
            return index;
        }
        let index = self.defined_names.len();
        self.defined_names.push(name);
        self.output.definitions.push((name.1.to_owned(), Type::Unchecked(name.1.to_owned())));
        let outer_scope = self.scope;
        self.scope.file_index = name.0;
        let (mut parts, mut variants) = (Vec::new(), Vec::new());
        for declaration in declarations {
            match declaration {
                Declaration::TSTypeAliasDeclaration(alias) => {
                    self.scope.type_parameters = alias.type_parameters.as_deref();
                    parts.push(self.convert_type(&alias.type_annotation));
                }
                Declaration::TSInterfaceDeclaration(node) => {
                    self.convert_interface(node, &mut parts)
                }
                Declaration::TSEnumDeclaration(node) => variants.extend(convert_enum(node)),
                _ => {}
            }
        }
        self.scope = outer_scope;
        self.output.definitions[index].1 = match parts.len() {
            0 if variants.is_empty() => return index,
            0 => Type::Union(variants),
            1 => parts.remove(0),
            _ => Type::Intersection(parts),
        };
        index
    }

    /// Appends the bases and the body of `interface` to `parts`.
    fn convert_interface(
        &mut self,
        interface: &'a TSInterfaceDeclaration<'a>,
        parts: &mut Vec<Type>,
    ) {
        self.scope.type_parameters = interface.type_parameters.as_deref();
        parts.extend(interface.extends.iter().filter_map(|base| {
            let name = base.expression.get_identifier_reference()?.name.as_str();
            self.convert_reference(name, base.type_arguments.as_deref())
        }));
        parts.extend(self.convert_members(&interface.body.body));
    }
}

fn convert_literal(literal: &TSLiteral) -> Option<Type> {
    match literal {
        TSLiteral::BooleanLiteral(literal) => Some(Type::BooleanLiteral(literal.value)),
        TSLiteral::NumericLiteral(literal) => Some(Type::NumberLiteral(literal.value)),
        TSLiteral::StringLiteral(literal) => Some(Type::StringLiteral(literal.value.to_string())),
        TSLiteral::UnaryExpression(expression) => convert_negative_number(expression),
        _ => None,
    }
}

fn convert_negative_number(expression: &UnaryExpression) -> Option<Type> {
    let Expression::NumericLiteral(literal) = &expression.argument else { return None };
    (expression.operator == UnaryOperator::UnaryNegation)
        .then_some(Type::NumberLiteral(-literal.value))
}

fn convert_enum(declaration: &TSEnumDeclaration) -> Vec<Type> {
    let mut variants = Vec::new();
    for member in &declaration.body.members {
        let variant = match (&member.initializer, variants.last()) {
            (None, None) => Some(Type::NumberLiteral(0.0)),
            (None, Some(Type::NumberLiteral(previous))) => {
                Some(Type::NumberLiteral(previous + 1.0))
            }
            (Some(Expression::NumericLiteral(literal)), _) => {
                Some(Type::NumberLiteral(literal.value))
            }
            (Some(Expression::StringLiteral(literal)), _) => {
                Some(Type::StringLiteral(literal.value.to_string()))
            }
            (Some(Expression::UnaryExpression(expression)), _) => {
                convert_negative_number(expression)
            }
            _ => None,
        };
        variants.push(variant.unwrap_or(Type::Union(vec![Type::Number, Type::String])));
    }
    variants
}
