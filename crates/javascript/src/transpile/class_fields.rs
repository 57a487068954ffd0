//! Finds field initializers that read a parameter property. tsc accepts them only if
//! `useDefineForClassFields` is false, because standard fields are initialized before the constructor runs.

use oxc::ast::ast::{
    ArrowFunctionExpression, Class, ClassElement, Expression, Function, MemberExpression, Program,
};
use oxc::ast_visit::{Visit, walk};
use oxc::semantic::ScopeFlags;
use oxc::span::GetSpan;

/// Returns the offset of one such read.
pub fn find_parameter_property_read(program: &Program) -> Option<u32> {
    let mut visitor = ClassVisitor { offset: None };
    visitor.visit_program(program);
    visitor.offset
}

struct ClassVisitor {
    offset: Option<u32>,
}

impl<'a> Visit<'a> for ClassVisitor {
    fn visit_class(&mut self, class: &Class<'a>) {
        let mut visitor = InitializerVisitor { property_names: Vec::new(), offset: self.offset };
        for element in &class.body.body {
            if let ClassElement::MethodDefinition(method) = element {
                let properties =
                    method.value.params.items.iter().filter(|item| item.has_modifier());
                let names = properties.filter_map(|item| item.pattern.get_identifier_name());
                visitor.property_names.extend(names.map(|name| name.as_str()));
            }
        }
        for element in &class.body.body {
            if let ClassElement::PropertyDefinition(field) = element
                && let Some(initializer) = field.value.as_ref().filter(|_| !field.r#static)
            {
                visitor.visit_expression(initializer);
            }
        }
        self.offset = visitor.offset;
        walk::walk_class(self, class);
    }
}

/// Skips functions and classes, whose bodies run later.
struct InitializerVisitor<'a> {
    property_names: Vec<&'a str>,
    offset: Option<u32>,
}

impl<'a> Visit<'a> for InitializerVisitor<'a> {
    fn visit_member_expression(&mut self, member: &MemberExpression<'a>) {
        if let Expression::ThisExpression(_) = member.object()
            && member.static_property_name().is_some_and(|name| self.property_names.contains(&name))
        {
            self.offset.get_or_insert(member.span().start);
        }
        walk::walk_member_expression(self, member);
    }

    fn visit_function(&mut self, _: &Function<'a>, _: ScopeFlags) {}

    fn visit_arrow_function_expression(&mut self, _: &ArrowFunctionExpression<'a>) {}

    fn visit_class(&mut self, _: &Class<'a>) {}
}
