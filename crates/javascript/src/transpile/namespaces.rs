//! Qualifies references to the members of TypeScript namespaces, as tsc does.
//!
//! oxc compiles a member to a local variable, and copies it to the namespace once. That is wrong for
//! `export let`, and for a member that another block of the same namespace declares.

use std::collections::{BTreeMap, BTreeSet};

use oxc::ast::ast::{
    AssignmentTargetPropertyIdentifier, Declaration, IdentifierReference, ObjectProperty, Program,
    Statement, TSModuleDeclaration, TSModuleDeclarationBody,
};
use oxc::ast_visit::{Visit, walk};
use oxc::semantic::{ScopeId, Scoping};
use oxc::span::{GetSpan, Span};

use super::replace_spans;

/// Returns the source of `program` with a property access for each such reference, if it has any.
pub fn qualify_members(program: &Program, scoping: &Scoping) -> Option<String> {
    let mut namespaces = Namespaces::default();
    namespaces.add_statements(&program.body, "", "");
    let (edits, shorthand_span, qualified_scopes) = Default::default();
    let mut qualifier = Qualifier { scoping, namespaces, edits, shorthand_span, qualified_scopes };
    qualifier.visit_program(program);
    (!qualifier.edits.is_empty()).then(|| replace_spans(program.source_text, qualifier.edits))
}

/// Returns the variable that holds the namespace of the block `scope`, whose own name may be shadowed.
fn format_alias(scope: ScopeId) -> String {
    format!("$namespace{}", scope.index())
}

#[derive(Default)]
struct Namespaces {
    /// The path of each block's namespace. Blocks with equal paths are merged.
    blocks: BTreeMap<ScopeId, String>,
    /// The path of each exported value, and whether it is mutable.
    members: BTreeMap<String, bool>,
}

impl Namespaces {
    /// Exported declarations are added under `path`, and the other namespaces under `local_path`.
    fn add_statements(&mut self, statements: &[Statement], path: &str, local_path: &str) {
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

    fn add_member(&mut self, member: &Declaration, path: &str) {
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

    fn add_block(&mut self, block: &TSModuleDeclaration, parent_path: &str) {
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
        self.blocks.insert(block.scope_id(), path);
    }
}

struct Qualifier<'b> {
    scoping: &'b Scoping,
    namespaces: Namespaces,
    edits: Vec<(Span, String)>,
    /// The name in the latest property of the form `{ name }`.
    shorthand_span: Span,
    /// The blocks whose alias `edits` use.
    qualified_scopes: BTreeSet<ScopeId>,
}

impl<'a> Visit<'a> for Qualifier<'_> {
    fn visit_ts_module_declaration(&mut self, block: &TSModuleDeclaration<'a>) {
        if block.declare {
            return;
        }
        walk::walk_ts_module_declaration(self, block);
        if !self.qualified_scopes.contains(&block.scope_id()) {
            return;
        }
        // A block is compiled to a function whose argument is the namespace.
        let definition = format!("const {} = arguments[0];", format_alias(block.scope_id()));
        match &block.body {
            Some(TSModuleDeclarationBody::TSModuleBlock(body)) => {
                self.edits.push((Span::empty(body.span.start + 1), definition));
            }
            // `A.B {}` becomes `A { export namespace B {} }`.
            Some(TSModuleDeclarationBody::TSModuleDeclaration(inner)) => {
                let dot = Span::new(block.id.span().end, inner.id.span().start);
                self.edits.extend([
                    (dot, format!(" {{ {definition}")),
                    (Span::empty(dot.end), "export namespace ".into()),
                    (Span::empty(block.span.end), "}".into()),
                ]);
            }
            None => {}
        }
    }

    fn visit_identifier_reference(&mut self, identifier: &IdentifierReference<'a>) {
        let (scoping, IdentifierReference { name, span, .. }) = (self.scoping, identifier);
        let reference = identifier.reference_id.get().map(|id| scoping.get_reference(id));
        let Some(reference) = reference.filter(|reference| reference.is_value()) else { return };
        let declaring_scope = reference.symbol_id().map(|symbol| scoping.symbol_scope_id(symbol));
        for scope in scoping.scope_ancestors(reference.scope_id()) {
            let is_declared_here = declaring_scope == Some(scope);
            if let Some(path) = self.namespaces.blocks.get(&scope)
                && let Some(is_mutable) = self.namespaces.members.get(&format!("{path}.{name}"))
                && (*is_mutable || !is_declared_here)
            {
                self.qualified_scopes.insert(scope);
                let namespace = format_alias(scope);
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
