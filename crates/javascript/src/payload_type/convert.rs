//! Converts the syntax tree of type annotations to [`Type`].

use std::collections::{BTreeMap, BTreeSet};

use oxc::allocator::Allocator;
use oxc::ast::AstKind;
use oxc::ast::ast::{
    BinaryOperator, Expression, TSEnumDeclaration, TSInterfaceDeclaration, TSIntersectionType,
    TSLiteral, TSSignature, TSTupleElement, TSType, TSTypeOperatorOperator,
    TSTypeParameterInstantiation, UnaryExpression, UnaryOperator,
};
use oxc::span::{GetSpan, Span};

use super::declarations::{Declarations, Reference, Signature, Symbol};
use super::{Field, PayloadTypes, Type};
use crate::bundle::SourceFile;
use crate::transpile::parse_source;

/// Reads the annotation of the second parameter of each method. `methods` has each name, with the
/// file index and offset of its parameter list, if that is in the project's own files.
///
/// Also returns, by method name, why a payload is not completely checked.
pub fn extract_payload_types(
    files: &[SourceFile],
    methods: Vec<(String, Option<(usize, u32)>)>,
) -> (PayloadTypes, BTreeMap<String, String>) {
    let allocator = Allocator::default();
    let own_files = files.iter().enumerate().filter(|(_, file)| !file.is_dependency);
    let programs: Vec<_> =
        own_files.map(|(index, file)| (index, parse_source(&allocator, file).program)).collect();
    let mut declarations = Declarations::new(files);
    programs.iter().for_each(|(index, program)| declarations.add_file(*index, program));
    let (file_index, defined_symbols, output) = Default::default();
    let mut converter =
        Converter { files, declarations: &declarations, file_index, defined_symbols, output };
    let mut warnings = BTreeMap::new();
    for (name, position) in methods {
        let warning = match position.and_then(|key| declarations.signatures.get_key_value(&key)) {
            Some(((file_index, _), signature)) => {
                converter.add_method(&name, *file_index, signature)
            }
            None => {
                Some("its function is bound, or is defined in a package or CommonJS file".into())
            }
        };
        warnings.extend(Some(name).zip(warning));
    }
    (converter.output, warnings)
}

struct Converter<'a, 'b> {
    files: &'a [SourceFile],
    declarations: &'b Declarations<'a>,
    /// The file of the annotation that is being converted.
    file_index: usize,
    /// The declaration of each of `output.definitions`.
    defined_symbols: Vec<Symbol>,
    output: PayloadTypes,
}

impl<'a> Converter<'a, '_> {
    /// Returns the reason if the payload is not completely checked.
    fn add_method(
        &mut self,
        name: &str,
        file_index: usize,
        signature: &Signature<'a>,
    ) -> Option<String> {
        let parameter = signature.parameters.items.get(1);
        let annotation = parameter.and_then(|parameter| parameter.type_annotation.as_ref());
        let Some((parameter, annotation)) = parameter.zip(annotation) else {
            let reads_payload = parameter.is_some()
                || signature.parameters.rest.is_some()
                || signature.reads_arguments;
            return reads_payload.then(|| "its second parameter has no type annotation".into());
        };
        self.file_index = file_index;
        let mut payload_type = self.convert_type(&annotation.type_annotation);
        let warning = if signature.is_nested && payload_type.is_top_type() {
            Some("its function is a wrapper that accepts any payload".into())
        } else if payload_type.is_send_outcome() {
            None
        } else {
            let format_reason = |prefix: &str, texts: BTreeSet<&str>| {
                let list = Vec::from_iter(texts).join("`, `");
                (!list.is_empty()).then(|| format!("{prefix} `{list:.200}`"))
            };
            let reasons = [
                format_reason(
                    "any value is accepted for",
                    self.output.list_unchecked_types(&payload_type),
                ),
                format_reason(
                    "only the JSON type is checked for",
                    self.output.list_approximate_types(&payload_type),
                ),
            ];
            reasons.into_iter().flatten().reduce(|first, second| format!("{first}, and {second}"))
        };
        if parameter.optional || parameter.initializer.is_some() {
            payload_type = Type::Union(vec![payload_type, Type::Undefined]);
        }
        self.output.methods.insert(name.to_owned(), payload_type);
        warning
    }

    fn get_source_text(&self, span: Span) -> &'a str {
        span.source_text(&self.files[self.file_index].source)
    }

    fn format_source_line(&self, span: Span) -> String {
        Vec::from_iter(self.get_source_text(span).split_whitespace()).join(" ")
    }

    fn create_unchecked_type(&self, span: Span) -> Type {
        Type::Unchecked(self.format_source_line(span))
    }

    fn create_approximate_type(&self, span: Span, wider_type: Type) -> Type {
        Type::Approximate(self.format_source_line(span), wider_type.into())
    }

    fn convert_type(&mut self, node: &TSType<'a>) -> Type {
        self.try_convert_type(node).unwrap_or_else(|| self.create_unchecked_type(node.span()))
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
            TSType::TSStringKeyword(_) => Type::String,
            TSType::TSTemplateLiteralType(node) => {
                self.create_approximate_type(node.span, Type::String)
            }
            TSType::TSLiteralType(node) => convert_literal(&node.literal)?,
            TSType::TSUnionType(node) => Type::Union(self.convert_types(&node.types)),
            TSType::TSIntersectionType(node) => self.convert_intersection(node)?,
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
            TSType::TSTypeReference(node) => {
                self.convert_reference(node.type_name.span(), node.type_arguments.as_deref())?
            }
            TSType::TSImportType(node) => self.define_type(Reference::Export {
                file_index: *self.files[self.file_index].imports.get(node.source.value.as_str())?,
                name: self.get_source_text(node.qualifier.as_ref()?.span()),
            })?,
            _ => return None,
        })
    }

    /// In `number & { brand: "ph" }`, the object type is a brand, which exists only at compile time.
    fn convert_intersection(&mut self, node: &TSIntersectionType<'a>) -> Option<Type> {
        let members = self.convert_types(&node.types);
        let is_object = |part: &&Type| matches!(part, Type::Object { .. });
        let is_brandable = |part: &&Type| {
            !is_object(part) && !matches!(part, Type::Unchecked(_) | Type::Null | Type::Undefined)
        };
        let alternatives: Vec<_> =
            members.iter().map(|member| self.output.list_alternatives(member)).collect();
        if !alternatives.iter().flatten().any(is_brandable) {
            let is_generic = node.types.iter().any(|member| self.is_type_parameter(member));
            return (!is_generic).then_some(Type::Intersection(members));
        }
        let are_brands: Vec<_> = std::iter::zip(&node.types, &alternatives)
            .map(|(node, parts)| {
                matches!(node, TSType::TSTypeLiteral(_)) || parts.iter().all(is_object)
            })
            .collect();
        // A brand would apply to only some members of a union such as `string | { id: number }`.
        let is_branded =
            alternatives.iter().any(|parts| !parts.is_empty() && parts.iter().all(is_brandable));
        if !is_branded && are_brands.contains(&true) {
            return None;
        }
        // Strings and arrays do have this field.
        let limits_length = alternatives.iter().flatten().any(|part| {
            matches!(part, Type::Object { fields, .. } if fields.iter().any(|field| field.name == "length"))
        });
        let mut members: Vec<_> = std::iter::zip(members, are_brands)
            .filter_map(|(member, is_brand)| (!is_brand).then_some(member))
            .collect();
        let result =
            if members.len() == 1 { members.remove(0) } else { Type::Intersection(members) };
        Some(if limits_length { self.create_approximate_type(node.span, result) } else { result })
    }

    /// A computed member is approximate, because combinations of flags are valid values too.
    fn convert_enum(&self, declaration: &TSEnumDeclaration) -> Vec<Type> {
        let mut variants = Vec::new();
        for member in &declaration.body.members {
            let initializer = member.initializer.as_ref().map(Expression::without_parentheses);
            let variant = match (initializer, variants.last()) {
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
            let wider_type = match initializer {
                None | Some(Expression::UnaryExpression(_)) => Type::Number,
                Some(Expression::BinaryExpression(node))
                    if node.operator != BinaryOperator::Addition =>
                {
                    Type::Number
                }
                _ => Type::Union(vec![Type::Number, Type::String]),
            };
            variants.push(
                variant.unwrap_or_else(|| {
                    self.create_approximate_type(declaration.id.span, wider_type)
                }),
            );
        }
        variants
    }

    fn is_type_parameter(&self, member: &TSType) -> bool {
        let reference = Reference::Local { file_index: self.file_index, span: member.span() };
        matches!(
            self.declarations.resolve_type(reference),
            Some((_, [AstKind::TSTypeParameter(_)]))
        )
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
        let (mut fields, mut value_type, mut parts) = (Vec::new(), None, Vec::new());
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
                _ => parts.push(self.create_unchecked_type(member.span())),
            }
        }
        if fields.is_empty() && value_type.is_none() {
            return None;
        }
        parts.insert(0, Type::Object { fields, value_type });
        Some(if parts.len() == 1 { parts.remove(0) } else { Type::Intersection(parts) })
    }

    /// `span` is that of the type's name.
    fn convert_reference(
        &mut self,
        span: Span,
        arguments: Option<&TSTypeParameterInstantiation<'a>>,
    ) -> Option<Type> {
        let name = self.get_source_text(span);
        if name.contains('.') || self.declarations.has_binding(self.file_index, span) {
            return self.define_type(Reference::Local { file_index: self.file_index, span });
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

    /// Returns a reference to the definition, which is reserved first to end recursion.
    fn define_type(&mut self, reference: Reference) -> Option<Type> {
        let (symbol, declarations) = self.declarations.resolve_type(reference)?;
        if let Some(index) = self.defined_symbols.iter().position(|defined| *defined == symbol) {
            return Some(Type::Reference(index));
        }
        let (index, name) = (self.defined_symbols.len(), symbol.1.rsplit('.').next()?);
        self.output.definitions.push((name.to_owned(), Type::Unchecked(name.to_owned())));
        let outer_file_index = std::mem::replace(&mut self.file_index, symbol.0);
        self.defined_symbols.push(symbol);
        let (mut parts, mut variants) = (Vec::new(), Vec::new());
        for declaration in declarations {
            match declaration {
                AstKind::TSTypeAliasDeclaration(alias) => {
                    parts.push(self.convert_type(&alias.type_annotation));
                }
                AstKind::TSInterfaceDeclaration(node) => self.convert_interface(node, &mut parts),
                AstKind::TSEnumDeclaration(node) => variants.extend(self.convert_enum(node)),
                _ => {}
            }
        }
        self.file_index = outer_file_index;
        self.output.definitions[index].1 = match parts.len() {
            0 if variants.is_empty() => return Some(Type::Reference(index)),
            0 => Type::Union(variants),
            1 => parts.remove(0),
            _ => Type::Intersection(parts),
        };
        Some(Type::Reference(index))
    }

    /// Appends the bases and the body of `interface` to `parts`.
    fn convert_interface(&mut self, interface: &TSInterfaceDeclaration<'a>, parts: &mut Vec<Type>) {
        for base in &interface.extends {
            let part =
                self.convert_reference(base.expression.span(), base.type_arguments.as_deref());
            parts.push(part.unwrap_or_else(|| self.create_unchecked_type(base.span)));
        }
        if !interface.body.body.is_empty() {
            let part = self.convert_members(&interface.body.body);
            parts.push(part.unwrap_or_else(|| self.create_unchecked_type(interface.body.span)));
        }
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
