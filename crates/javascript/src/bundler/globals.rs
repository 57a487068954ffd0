//! Finds a file's uses of `require`, `module` and `process.env`, which only a bundler can provide.

use std::collections::{BTreeMap, BTreeSet};

use anyhow::{Result, bail};
use oxc::ast::ast::{
    CallExpression, Expression, ImportExpression, MemberExpression, Program,
    TSExternalModuleReference, UnaryExpression, UnaryOperator,
};
use oxc::ast_visit::{Visit, walk};
use oxc::semantic::{Scoping, SemanticBuilder};
use oxc::span::{GetSpan, Span};

use crate::transpile::{append_position, replace_spans};

pub struct GlobalUsage {
    scoping: Scoping,
    /// The constant arguments of `require`.
    pub required_specifiers: BTreeSet<String>,
    /// Each `process.env.NODE_ENV`.
    mode_spans: Vec<Span>,
    /// Each other `process.env`.
    environment_spans: Vec<Span>,
    /// The offset of the first use of `require`, `import()` and another environment variable.
    first_offsets: BTreeMap<&'static str, u32>,
    /// The globals that are operands of `typeof`.
    tested_names: BTreeSet<String>,
}

impl GlobalUsage {
    pub fn from_program(program: &Program) -> Self {
        let mut usage = Self {
            scoping: SemanticBuilder::new().build(program).semantic.into_scoping(),
            required_specifiers: BTreeSet::new(),
            mode_spans: Vec::new(),
            environment_spans: Vec::new(),
            first_offsets: BTreeMap::new(),
            tested_names: BTreeSet::new(),
        };
        usage.visit_program(program);
        usage
    }

    pub fn uses_commonjs(&self) -> bool {
        let mut names = self.scoping.root_unresolved_references().keys();
        names.any(|name| ["module", "exports", "require"].contains(&name.as_str()))
    }

    /// Returns `source` for an environment whose only variable is `NODE_ENV=production`.
    pub fn inline_environment(&self, source: &str) -> String {
        let modes = self.mode_spans.iter().map(|span| (*span, ".NODE_ENV"));
        let spans = modes.chain(self.environment_spans.iter().map(|span| (*span, "")));
        // An opening parenthesis would continue a previous line that has no semicolon.
        let edits = spans
            .map(|(span, member)| (span, format!("Object({{NODE_ENV:'production'}}){member}")));
        replace_spans(source, edits.collect())
    }

    /// Fails if `source`, an ES module of the project, uses a global that it lacks without a test.
    pub fn check_own_module(&self, source: &str) -> Result<()> {
        for (name, offset) in &self.first_offsets {
            let message = match *name {
                _ if self.tested_names.contains(*name) => continue,
                "process" => "a cell has no environment variables except process.env.NODE_ENV",
                _ => &format!("{name}() is not bundled in an ES module; use a static import"),
            };
            bail!(append_position(message, source, *offset));
        }
        Ok(())
    }

    fn is_global(&self, expression: &Expression, name: &str) -> bool {
        expression.get_identifier_reference().is_some_and(|identifier| {
            identifier.name == name && !self.scoping.has_binding(identifier.reference_id())
        })
    }

    fn is_environment(&self, member: &MemberExpression) -> bool {
        member.static_property_name() == Some("env") && self.is_global(member.object(), "process")
    }
}

impl<'a> Visit<'a> for GlobalUsage {
    fn visit_call_expression(&mut self, call: &CallExpression<'a>) {
        if self.is_global(&call.callee, "require") {
            self.first_offsets.entry("require").or_insert(call.span.start);
            let specifier = match call.arguments.first().and_then(|first| first.as_expression()) {
                Some(Expression::StringLiteral(literal)) => Some(literal.value),
                Some(Expression::TemplateLiteral(literal)) => literal.single_quasi(),
                _ => None,
            };
            self.required_specifiers.extend(specifier.map(|specifier| specifier.to_string()));
        }
        walk::walk_call_expression(self, call);
    }

    fn visit_ts_external_module_reference(&mut self, reference: &TSExternalModuleReference<'a>) {
        self.first_offsets.entry("require").or_insert(reference.span.start);
    }

    fn visit_import_expression(&mut self, import: &ImportExpression<'a>) {
        self.first_offsets.entry("import").or_insert(import.span.start);
    }

    fn visit_member_expression(&mut self, member: &MemberExpression<'a>) {
        let object = member.object().get_inner_expression().as_member_expression();
        if member.static_property_name() == Some("NODE_ENV")
            && object.is_some_and(|object| self.is_environment(object))
        {
            self.mode_spans.push(member.span());
        } else if self.is_environment(member) {
            self.environment_spans.push(member.span());
            self.first_offsets.entry("process").or_insert(member.span().start);
        } else {
            walk::walk_member_expression(self, member);
        }
    }

    fn visit_unary_expression(&mut self, expression: &UnaryExpression<'a>) {
        if expression.operator == UnaryOperator::Typeof {
            let operand = expression.argument.get_identifier_reference();
            self.tested_names.extend(operand.map(|identifier| identifier.name.to_string()));
        }
        walk::walk_unary_expression(self, expression);
    }
}
