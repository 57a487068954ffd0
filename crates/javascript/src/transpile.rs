//! Converts TypeScript to JavaScript with oxc. JavaScript is parsed as TypeScript too, because a
//! deployed module has no file name.

use std::collections::BTreeSet;
use std::path::Path;

use oxc::allocator::Allocator;
use oxc::ast::ast::{Program, Statement};
use oxc::codegen::{Codegen, CodegenOptions};
use oxc::diagnostics::{OxcDiagnostic, Severity};
use oxc::parser::{Parser, ParserReturn};
use oxc::semantic::SemanticBuilder;
use oxc::span::SourceType;
use oxc::transformer::{TransformOptions, Transformer};
use serde::{Deserialize, Serialize};

/// Pairs of a generated (line, column) and the source line that starts there, all 1-based, sorted.
#[derive(Default, Serialize, Deserialize)]
pub struct LineMap(Vec<((u32, u32), u32)>);

impl LineMap {
    pub fn find_source_line(&self, line: u32, column: u32) -> Option<u32> {
        let index = self.0.partition_point(|(position, _)| *position <= (line, column));
        Some(self.0.get(index.checked_sub(1)?)?.1)
    }
}

pub struct TranspiledSource {
    pub javascript: String,
    pub line_map: LineMap,
    /// The specifiers that remain after the imports of types are removed.
    pub imports: BTreeSet<String>,
}

pub fn parse_source<'a>(allocator: &'a Allocator, source: &'a str) -> ParserReturn<'a> {
    Parser::new(allocator, source, SourceType::ts().with_module(true)).parse()
}

/// The error is the first diagnostic, with its source position.
pub fn transpile_source(source: &str) -> Result<TranspiledSource, String> {
    let (allocator, path) = (Allocator::default(), Path::new("cell.ts"));
    let mut parsed = parse_source(&allocator, source);
    check_diagnostics(source, parsed.diagnostics)?;
    let builder =
        SemanticBuilder::new_compiler().with_enum_eval(true).with_check_syntax_error(true);
    let analyzed = builder.build(&parsed.program);
    check_diagnostics(source, analyzed.diagnostics)?;
    let transformed = Transformer::new(&allocator, path, &TransformOptions::default())
        .build_with_scoping(analyzed.semantic.into_scoping(), &mut parsed.program);
    check_diagnostics(source, transformed.diagnostics)?;

    let options = CodegenOptions {
        source_map_path: Some(path.into()),
        indent_width: 0,
        ..Default::default()
    };
    let generated = Codegen::new().with_options(options).build(&parsed.program);
    let tokens = generated.map.iter().flat_map(|map| map.get_tokens());
    let mut positions: Vec<_> = tokens
        .map(|token| {
            ((token.get_dst_line() + 1, token.get_dst_col() + 1), token.get_src_line() + 1)
        })
        .collect();
    positions.dedup_by_key(|(_, source_line)| *source_line);
    Ok(TranspiledSource {
        javascript: generated.code,
        line_map: LineMap(positions),
        imports: list_imports(&parsed.program),
    })
}

fn list_imports(program: &Program) -> BTreeSet<String> {
    let sources = program.body.iter().filter_map(|statement| match statement {
        Statement::ImportDeclaration(import) => Some(&import.source),
        Statement::ExportAllDeclaration(export) => Some(&export.source),
        Statement::ExportNamedDeclaration(export) => export.source.as_ref(),
        _ => None,
    });
    sources.map(|source| source.value.to_string()).collect()
}

pub fn check_diagnostics(
    source: &str,
    diagnostics: impl IntoIterator<Item = OxcDiagnostic>,
) -> Result<(), String> {
    let Some(error) = diagnostics.into_iter().find(|error| error.severity == Severity::Error)
    else {
        return Ok(());
    };
    let offset = error.labels.iter().map(|label| label.offset() as usize).max().unwrap_or(0);
    let prefix = &source[..source.floor_char_boundary(offset)];
    let line = prefix.matches('\n').count() + 1;
    let column = prefix.chars().rev().take_while(|character| *character != '\n').count() + 1;
    Err(format!("{:.500} (line {line}, column {column})", error.message))
}
