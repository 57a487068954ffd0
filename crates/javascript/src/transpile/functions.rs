//! Maps a function of the generated JavaScript, by the position that QuickJS reports for it, to its
//! declaration in the source.

use oxc::allocator::Allocator;
use oxc::ast::AstKind;
use oxc::ast::ast::Program;
use oxc::ast_visit::Visit;
use oxc::parser::Parser;
use oxc::span::{GetSpan, SourceType};

pub struct FunctionOffsets {
    /// The start of the function, which for a method includes its name.
    start: u32,
    parameters: u32,
}

/// Lists functions in the order of the syntax tree, which code generation preserves.
pub fn list_functions(program: &Program) -> Vec<FunctionOffsets> {
    let mut visitor = FunctionVisitor::default();
    visitor.visit_program(program);
    visitor.functions
}

/// The generated line and byte column of each function, both 1-based, and the source offset of its
/// parameter list.
pub struct FunctionMap(Vec<(u32, u32, u32)>);

impl FunctionMap {
    /// `source_functions` are those of the tree from which `javascript` was generated.
    pub fn new(javascript: &str, source_functions: &[FunctionOffsets]) -> Self {
        let allocator = Allocator::default();
        let parsed = Parser::new(&allocator, javascript, SourceType::mjs()).parse();
        let mut line_starts = vec![0];
        line_starts.extend(javascript.match_indices('\n').map(|(offset, _)| offset as u32 + 1));
        let pairs = list_functions(&parsed.program).into_iter().zip(source_functions);
        let entries = pairs.map(|(generated, source)| {
            let line = line_starts.partition_point(|start| *start <= generated.start);
            (line as u32, generated.start - line_starts[line - 1] + 1, source.parameters)
        });
        Self(entries.collect())
    }

    /// Returns the source offset of the parameter list of the function nearest to `column` in `line`.
    pub fn find_parameters(&self, line: u32, column: u32) -> Option<u32> {
        let entries = self.0.iter().filter(|entry| entry.0 == line);
        entries.min_by_key(|entry| entry.1.abs_diff(column)).map(|entry| entry.2)
    }
}

#[derive(Default)]
struct FunctionVisitor {
    functions: Vec<FunctionOffsets>,
    /// The start of the latest method, and that of its function node.
    method_starts: (u32, u32),
}

impl<'a> Visit<'a> for FunctionVisitor {
    fn enter_node(&mut self, node: AstKind<'a>) {
        let (span, parameters) = match node {
            AstKind::ObjectProperty(method) if method.method => {
                self.method_starts = (method.span.start, method.value.span().start);
                return;
            }
            AstKind::MethodDefinition(method) => {
                self.method_starts = (method.span.start, method.value.span.start);
                return;
            }
            AstKind::Function(function) => (function.span, &function.params),
            AstKind::ArrowFunctionExpression(function) => (function.span, &function.params),
            _ => return,
        };
        let (method_start, function_start) = self.method_starts;
        let start = if span.start == function_start { method_start } else { span.start };
        self.functions.push(FunctionOffsets { start, parameters: parameters.span.start });
    }
}
