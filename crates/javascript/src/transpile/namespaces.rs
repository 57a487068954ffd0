//! Qualifies references to the members of TypeScript namespaces, as tsc does.
//!
//! oxc compiles a member to a local variable, and copies it to the namespace once. That is wrong for
//! `export let`, and for a member that another block of the same namespace declares.

use std::collections::BTreeMap;

use oxc::ast::ast::{
    AssignmentTargetPropertyIdentifier, Declaration, IdentifierReference, ObjectProperty, Program,
    Statement, TSModuleDeclaration, TSModuleDeclarationBody,
};
use oxc::ast_visit::{Visit, walk};
use oxc::semantic::{ScopeId, Scoping};
use oxc::span::Span;

use super::{append_position, replace_spans};

/// Returns the source of `program` with `NAMESPACE.member` for each such reference, if it has any.
pub fn qualify_members(program: &Program, scoping: &Scoping) -> Result<Option<String>, String> {
    let mut namespaces = Namespaces::default();
    namespaces.add_statements(&program.body, "", "");
    if namespaces.members.is_empty() {
        return Ok(None);
    }
    let (edits, shorthand_span, shadowed_name) = Default::default();
    let mut qualifier = Qualifier { scoping, namespaces, edits, shorthand_span, shadowed_name };
    qualifier.visit_program(program);
    if let Some((name, offset)) = qualifier.shadowed_name {
        let message = format!("a local {name} shadows the namespace of this member; rename it");
        return Err(append_position(&message, program.source_text, offset));
    }
    Ok((!qualifier.edits.is_empty()).then(|| replace_spans(program.source_text, qualifier.edits)))
}

#[derive(Default)]
struct Namespaces<'a> {
    /// The name and path of each block's namespace. Blocks with equal paths are merged.
    blocks: BTreeMap<ScopeId, (&'a str, String)>,
    /// The path of each exported value, and whether it is mutable.
    members: BTreeMap<String, bool>,
}

impl<'a> Namespaces<'a> {
    /// Exported declarations are added under `path`, and the other namespaces under `local_path`.
    fn add_statements(&mut self, statements: &[Statement<'a>], path: &str, local_path: &str) {
        for statement in statements {
            match statement {
                Statement::TSModuleDeclaration(block) => self.add_block(block, local_path),
                Statement::ExportNamedDeclaration(export) => {
                    export.declaration.iter().for_each(|member| self.add_member(member, path));
                }
                _ => {}
            }
        }
    }

    fn add_member(&mut self, member: &Declaration<'a>, path: &str) {
        match member {
            Declaration::TSModuleDeclaration(block) => self.add_block(block, path),
            _ if path.is_empty() || member.is_type() => {}
            Declaration::VariableDeclaration(list) => {
                let ids =
                    list.declarations.iter().flat_map(|item| item.id.get_binding_identifiers());
                let is_mutable = !list.kind.is_const();
                self.members.extend(ids.map(|id| (format!("{path}.{}", id.name), is_mutable)));
            }
            _ => self.members.extend(member.id().map(|id| (format!("{path}.{}", id.name), false))),
        }
    }

    fn add_block(&mut self, block: &TSModuleDeclaration<'a>, parent_path: &str) {
        let (name, member_count) = (block.id.name().as_str(), self.members.len());
        let path = format!("{parent_path}.{name}");
        match &block.body {
            Some(TSModuleDeclarationBody::TSModuleDeclaration(inner)) => {
                self.add_block(inner, &path)
            }
            Some(TSModuleDeclarationBody::TSModuleBlock(body)) => {
                self.add_statements(&body.body, &path, &body.span.start.to_string());
            }
            None => {}
        }
        if self.members.len() > member_count {
            self.members.insert(path.clone(), false);
        }
        self.blocks.insert(block.scope_id(), (name, path));
    }
}

struct Qualifier<'a, 'b> {
    scoping: &'b Scoping,
    namespaces: Namespaces<'a>,
    edits: Vec<(Span, String)>,
    /// The name in the latest property of the form `{ name }`.
    shorthand_span: Span,
    /// The name of a namespace, and the offset of a reference at which it is shadowed.
    shadowed_name: Option<(&'a str, u32)>,
}

impl<'a> Visit<'a> for Qualifier<'a, '_> {
    fn visit_identifier_reference(&mut self, identifier: &IdentifierReference<'a>) {
        let (scoping, IdentifierReference { name, span, .. }) = (self.scoping, identifier);
        let reference = identifier.reference_id.get().map(|id| scoping.get_reference(id));
        let Some(reference) = reference.filter(|reference| reference.is_value()) else { return };
        let declaring_scope = reference.symbol_id().map(|symbol| scoping.symbol_scope_id(symbol));
        let list_scopes = || scoping.scope_ancestors(reference.scope_id());
        for (depth, scope) in list_scopes().enumerate() {
            let is_declared_here = declaring_scope == Some(scope);
            if let Some((namespace, path)) = self.namespaces.blocks.get(&scope)
                && let Some(is_mutable) = self.namespaces.members.get(&format!("{path}.{name}"))
                && (*is_mutable || !is_declared_here)
            {
                let mut inner_scopes = list_scopes().take(depth + 1);
                if inner_scopes.any(|id| scoping.get_binding(id, (*namespace).into()).is_some()) {
                    self.shadowed_name = Some((namespace, span.start));
                }
                let key = if *span == self.shorthand_span { &format!("{name}: ") } else { "" };
                return self.edits.push((*span, format!("{key}{namespace}.{name}")));
            }
            if is_declared_here {
                return;
            }
        }
    }

    fn visit_object_property(&mut self, property: &ObjectProperty<'a>) {
        if property.shorthand {
            self.shorthand_span = property.span;
        }
        walk::walk_object_property(self, property);
    }

    fn visit_assignment_target_property_identifier(
        &mut self,
        property: &AssignmentTargetPropertyIdentifier<'a>,
    ) {
        self.shorthand_span = property.binding.span;
        walk::walk_assignment_target_property_identifier(self, property);
    }
}
