//! Finds out from a script's source whether it reads `cell.message`, so that only such types pay for it.
//!
//! A read that this misses fails its run with advice, and an extra one costs only bytes.

use std::collections::BTreeSet;

use oxc::ast::AstKind;
use oxc::ast::ast::{BindingPattern, Expression, Program};
use oxc::ast_visit::Visit;

const PROPERTY: &str = "message";
/// The usual first parameters of `catch` callbacks.
const ERROR_NAMES: [&str; 3] = ["e", "err", "error"];

/// The cell is whatever is named `cell`, and the first parameter of any function.
#[derive(Default)]
struct MessageUse {
    first_parameters: BTreeSet<String>,
    /// The variables and properties whose `message` is read.
    owners: BTreeSet<String>,
    is_in_first_parameter: bool,
}

pub fn reads_cell_message(program: &Program) -> bool {
    let mut found = MessageUse::default();
    found.visit_program(program);
    let is_cell = |name: &String| {
        name == "cell" || found.first_parameters.contains(name) && !ERROR_NAMES.contains(&&**name)
    };
    found.is_in_first_parameter || found.owners.iter().any(is_cell)
}

fn destructures_message(pattern: &BindingPattern) -> bool {
    matches!(pattern, BindingPattern::ObjectPattern(object)
        if object.properties.iter().any(|property| property.key.is_specific_static_name(PROPERTY)))
}

impl MessageUse {
    fn add_owner(&mut self, owner: &Expression) {
        let name = match owner.get_inner_expression() {
            Expression::Identifier(identifier) => Some(identifier.name.as_str()),
            Expression::PrivateFieldExpression(member) => Some(member.field.name.as_str()),
            other => other.as_member_expression().and_then(|member| member.static_property_name()),
        };
        self.owners.extend(name.map(str::to_owned));
    }
}

impl<'a> Visit<'a> for MessageUse {
    fn enter_node(&mut self, node: AstKind<'a>) {
        match node {
            AstKind::FormalParameters(parameters) if let Some(first) = parameters.items.first() => {
                self.is_in_first_parameter |= destructures_message(&first.pattern);
                let name = first.pattern.get_identifier_name();
                self.first_parameters.extend(name.map(|name| name.to_string()));
            }
            AstKind::StaticMemberExpression(member) if member.property.name == PROPERTY => {
                self.add_owner(&member.object)
            }
            AstKind::ComputedMemberExpression(member)
                if member.expression.is_specific_string_literal(PROPERTY) =>
            {
                self.add_owner(&member.object)
            }
            AstKind::VariableDeclarator(declarator) if destructures_message(&declarator.id) => {
                declarator.init.iter().for_each(|owner| self.add_owner(owner))
            }
            _ => {}
        }
    }
}
