//! Converts TypeScript to JavaScript with oxc. JavaScript is parsed as TypeScript too, because a
//! deployed module has no file name.

mod class_fields;
mod functions;
mod namespaces;

use std::collections::BTreeSet;
use std::path::Path;

use oxc::allocator::Allocator;
use oxc::ast::ast::{Program, Statement};
use oxc::codegen::{Codegen, CodegenOptions};
use oxc::diagnostics::{OxcDiagnostic, Severity};
use oxc::parser::{Parser, ParserReturn};
use oxc::semantic::SemanticBuilder;
use oxc::span::{SourceType, Span};
use oxc::transformer::{TransformOptions, Transformer};
use serde::{Deserialize, Serialize};

pub use self::class_fields::find_parameter_property_read;
pub use self::functions::FunctionMap;
use self::functions::{FunctionOffsets, list_functions};
use crate::bundle::SourceFile;
use crate::image_hints::list_object_literals;
use crate::message_use::reads_cell_message;

/// Pairs of a generated (line, column) and the source line that starts there, all 1-based, sorted.
#[derive(Default, Serialize, Deserialize)]
pub struct LineMap(Vec<((u32, u32), u32)>);

impl LineMap {
    pub fn find_source_line(&self, line: u32, column: u32) -> Option<u32> {
        let index = self.0.partition_point(|(position, _)| *position <= (line, column));
        Some(self.0.get(index.checked_sub(1)?)?.1)
    }
}

#[derive(Default)]
pub struct TranspiledSource {
    pub javascript: String,
    pub line_map: LineMap,
    /// The specifiers that remain after the imports of types are removed.
    pub imports: BTreeSet<String>,
    pub functions: Vec<FunctionOffsets>,
    /// The keys of its first object literals.
    pub key_lists: BTreeSet<Vec<String>>,
    pub reads_message: bool,
}

pub fn parse_source<'a>(allocator: &'a Allocator, file: &'a SourceFile) -> ParserReturn<'a> {
    let source_type =
        if file.is_declaration_file() { SourceType::d_ts() } else { SourceType::ts() };
    Parser::new(allocator, &file.source, source_type.with_module(true)).parse()
}

/// Rewrites the parts of `file` that oxc would compile incorrectly. Line numbers are preserved.
pub fn normalize_source(file: &mut SourceFile) {
    if file.is_dependency
        || file.is_declaration_file()
        || !["namespace", "module"].iter().any(|word| file.source.contains(word))
    {
        return;
    }
    let allocator = Allocator::default();
    let program = parse_source(&allocator, file).program;
    let scoping = SemanticBuilder::new().build(&program).semantic.into_scoping();
    if let Some(source) = namespaces::qualify_members(&program, &scoping) {
        file.source = source;
    }
}

/// `file` must be normalized. The error is the first diagnostic, with its source position.
pub fn transpile_source(file: &SourceFile) -> Result<TranspiledSource, String> {
    let (allocator, path, source) = (Allocator::default(), Path::new("cell.ts"), &file.source);
    let mut parsed = parse_source(&allocator, file);
    check_diagnostics(source, parsed.diagnostics)?;
    if file.is_declaration_file() {
        return Ok(TranspiledSource::default());
    }
    let builder =
        SemanticBuilder::new_compiler().with_enum_eval(true).with_check_syntax_error(true);
    let analyzed = builder.build(&parsed.program);
    check_diagnostics(source, analyzed.diagnostics)?;
    // A file that is deployed without its tsconfig.json gets the only setting with which it is valid.
    let assigns_class_fields =
        file.assigns_class_fields || find_parameter_property_read(&parsed.program).is_some();
    let mut options = TransformOptions::default();
    options.assumptions.set_public_class_fields = assigns_class_fields;
    options.typescript.remove_class_fields_without_initializer = assigns_class_fields;
    options.typescript.only_remove_type_imports = file.keeps_unused_imports;
    let transformed = Transformer::new(&allocator, path, &options)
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
        functions: list_functions(&parsed.program),
        key_lists: list_object_literals(&parsed.program),
        reads_message: reads_cell_message(&parsed.program),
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
    let offset = error.labels.iter().map(|label| label.offset()).max().unwrap_or(0);
    Err(append_position(&error.message, source, offset))
}

/// Appends the line and column of `offset` in `source` to `message`.
pub fn append_position(message: &str, source: &str, offset: u32) -> String {
    let prefix = &source[..source.floor_char_boundary(offset as usize)];
    let line = prefix.matches('\n').count() + 1;
    let column = prefix.chars().rev().take_while(|character| *character != '\n').count() + 1;
    format!("{message:.500} (line {line}, column {column})")
}

/// Applies `edits`, whose spans must not overlap, and keeps the line breaks that they cover.
pub fn replace_spans(source: &str, mut edits: Vec<(Span, String)>) -> String {
    edits.sort_unstable_by_key(|(span, _)| (span.start, span.end));
    let (mut output, mut offset) = (String::new(), 0);
    for (span, text) in edits {
        output.extend([&source[offset..span.start as usize], &text]);
        output.extend(span.source_text(source).matches('\n'));
        offset = span.end as usize;
    }
    output + &source[offset..]
}
