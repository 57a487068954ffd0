//! The TypeScript annotations of a module's payloads, in a form that can be checked at run time.
//!
//! # Invariant
//!
//! A JSON value that TypeScript would accept for an annotation passes its check. Every annotation
//! that is not understood becomes [`Type::Unchecked`] or [`Type::Approximate`], and its method gets
//! a warning.

mod check;
mod convert;
mod declarations;

use std::collections::{BTreeMap, BTreeSet};

use serde::{Deserialize, Serialize};

pub use self::convert::extract_payload_types;
pub use self::declarations::list_type_specifiers;
use crate::image_hints::ImageHints;

/// The text of a type is truncated at this length.
const MAX_TYPE_TEXT_BYTES: usize = 400;

#[derive(Debug, Serialize, Deserialize)]
enum Type {
    /// Accepts every value. Holds the source text.
    Unchecked(String),
    /// Accepts the values of a wider type. Holds the source text.
    Approximate(String, Box<Type>),
    Undefined,
    Null,
    Boolean,
    Number,
    String,
    BooleanLiteral(bool),
    NumberLiteral(f64),
    StringLiteral(String),
    Union(Vec<Type>),
    Intersection(Vec<Type>),
    Array(Box<Type>),
    Tuple(Vec<Type>),
    Object {
        fields: Vec<Field>,
        /// The type of every field, from a string index signature or `Record`.
        value_type: Option<Box<Type>>,
    },
    Partial(Box<Type>),
    /// An index into [`PayloadTypes::definitions`].
    Reference(usize),
}

impl Type {
    /// Returns true for `any` and `unknown`, which need no check.
    fn is_top_type(&self) -> bool {
        matches!(self, Self::Unchecked(text) if text == "any" || text == "unknown")
    }

    /// Returns true for the payloads of `onReply` and `onError`, which the node itself builds.
    fn is_send_outcome(&self) -> bool {
        matches!(self, Self::Unchecked(text)
            if matches!(text.split('<').next(), Some("CellSendReply" | "CellSendError")))
    }
}

#[derive(Debug, Serialize, Deserialize)]
struct Field {
    name: String,
    is_optional: bool,
    value_type: Type,
}

#[derive(Debug, Default, Serialize, Deserialize)]
pub struct PayloadTypes {
    /// The payload type of each method that has an annotation.
    methods: BTreeMap<String, Type>,
    /// The name and type of each alias, interface and enum that `methods` uses.
    definitions: Vec<(String, Type)>,
}

impl PayloadTypes {
    /// Returns the payload type of `method` in TypeScript syntax, with its aliases expanded.
    pub fn format_method_type(&self, method: &str) -> Option<String> {
        self.methods.get(method).map(|payload_type| self.format_type(payload_type))
    }

    /// Returns the source text of each part of `root` that accepts every value.
    fn list_unchecked_types<'a>(&'a self, root: &'a Type) -> BTreeSet<&'a str> {
        let texts = self.list_parts(vec![root]).into_iter().filter_map(|part| match part {
            Type::Unchecked(text) if !part.is_top_type() => Some(text.as_str()),
            _ => None,
        });
        texts.collect()
    }

    /// Returns the source text of each part of `root` that is checked against a wider type.
    fn list_approximate_types<'a>(&'a self, root: &'a Type) -> BTreeSet<&'a str> {
        let texts = self.list_parts(vec![root]).into_iter().filter_map(|part| match part {
            Type::Approximate(text, _) => Some(text.as_str()),
            _ => None,
        });
        texts.collect()
    }

    /// Returns the members of `root`, after expanding its aliases, unions and intersections.
    fn list_alternatives<'a>(&'a self, root: &'a Type) -> Vec<&'a Type> {
        let (mut pending_types, mut visited_indexes) = (vec![root], BTreeSet::new());
        let mut alternatives = Vec::new();
        while let Some(part) = pending_types.pop() {
            match part {
                Type::Union(parts) | Type::Intersection(parts) => pending_types.extend(parts),
                Type::Approximate(_, inner) | Type::Partial(inner) => pending_types.push(inner),
                Type::Reference(index) if visited_indexes.insert(index) => {
                    pending_types.push(&self.definitions[*index].1);
                }
                Type::Reference(_) => {}
                _ => alternatives.push(part),
            }
        }
        alternatives
    }

    /// Senders usually write an object's fields in the order of their declaration.
    pub fn add_key_lists(&self, hints: &mut ImageHints) {
        for part in self.list_parts(self.methods.values().collect()) {
            if let Type::Object { fields, .. } = part {
                hints.add_key_list(fields.iter().map(|field| &field.name));
            }
        }
    }

    /// Returns `pending_types` and all the types that they contain.
    fn list_parts<'a>(&'a self, mut pending_types: Vec<&'a Type>) -> Vec<&'a Type> {
        let (mut visited_indexes, mut all_parts) = (BTreeSet::new(), Vec::new());
        while let Some(part) = pending_types.pop() {
            all_parts.push(part);
            match part {
                Type::Union(parts) | Type::Intersection(parts) | Type::Tuple(parts) => {
                    pending_types.extend(parts);
                }
                Type::Array(inner) | Type::Partial(inner) | Type::Approximate(_, inner) => {
                    pending_types.push(inner);
                }
                Type::Object { fields, value_type } => {
                    pending_types.extend(fields.iter().map(|field| &field.value_type));
                    pending_types.extend(value_type.as_deref());
                }
                Type::Reference(index) if visited_indexes.insert(index) => {
                    pending_types.push(&self.definitions[*index].1);
                }
                _ => {}
            }
        }
        all_parts
    }

    fn format_type(&self, payload_type: &Type) -> String {
        let mut writer = TypeWriter { types: self, text: String::new(), expanding: Vec::new() };
        writer.write_type(payload_type);
        let mut text = writer.text;
        if text.len() > MAX_TYPE_TEXT_BYTES {
            text.replace_range(text.floor_char_boundary(MAX_TYPE_TEXT_BYTES).., "...");
        }
        text
    }
}

struct TypeWriter<'a> {
    types: &'a PayloadTypes,
    text: String,
    /// The indexes of the definitions that enclose the current position.
    expanding: Vec<usize>,
}

impl TypeWriter<'_> {
    /// Returns true if the text needs parentheses as an operand.
    fn write_type(&mut self, payload_type: &Type) -> bool {
        if self.text.len() > MAX_TYPE_TEXT_BYTES {
            return false;
        }
        match payload_type {
            Type::Unchecked(source) => self.text += source,
            Type::Approximate(_, inner) => return self.write_type(inner),
            Type::Undefined => self.text += "undefined",
            Type::Null => self.text += "null",
            Type::Boolean => self.text += "boolean",
            Type::Number => self.text += "number",
            Type::String => self.text += "string",
            Type::BooleanLiteral(value) => self.text += &value.to_string(),
            Type::NumberLiteral(value) => self.text += &value.to_string(),
            Type::StringLiteral(value) => self.text += &format!("{value:?}"),
            Type::Union(members) => return self.write_list("", members, " | ", ""),
            Type::Intersection(members) => return self.write_list("", members, " & ", ""),
            Type::Tuple(elements) => _ = self.write_list("[", elements, ", ", "]"),
            Type::Array(element) => {
                self.write_operand(element);
                self.text += "[]";
            }
            Type::Object { fields, value_type } => self.write_object(fields, value_type.as_deref()),
            Type::Partial(inner) => {
                self.write_list("Partial<", std::slice::from_ref(inner), "", ">");
            }
            Type::Reference(index) => return self.write_definition(*index),
        }
        false
    }

    fn write_operand(&mut self, operand: &Type) {
        let start = self.text.len();
        if self.write_type(operand) {
            self.text.insert(start, '(');
            self.text += ")";
        }
    }

    fn write_list(&mut self, prefix: &str, types: &[Type], separator: &str, suffix: &str) -> bool {
        self.text += prefix;
        for (index, member) in types.iter().enumerate() {
            self.text += if index == 0 { "" } else { separator };
            if separator == " & " {
                self.write_operand(member);
            } else {
                self.write_type(member);
            }
        }
        self.text += suffix;
        types.len() > 1
    }

    fn write_object(&mut self, fields: &[Field], value_type: Option<&Type>) {
        let fields =
            fields.iter().map(|field| (&*field.name, field.is_optional, &field.value_type));
        let signature = value_type.map(|value_type| ("[key: string]", false, value_type));
        self.text += "{";
        for (index, (name, is_optional, value_type)) in fields.chain(signature).enumerate() {
            self.text += if index == 0 { " " } else { "; " };
            self.text += name;
            self.text += if is_optional { "?: " } else { ": " };
            self.write_type(value_type);
        }
        self.text += " }";
    }

    fn write_definition(&mut self, index: usize) -> bool {
        let (name, definition) = &self.types.definitions[index];
        if self.expanding.contains(&index) {
            self.text += name;
            return false;
        }
        self.expanding.push(index);
        let needs_parentheses = self.write_type(definition);
        self.expanding.pop();
        needs_parentheses
    }
}
