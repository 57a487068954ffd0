//! Prepares a module for instance reuse: exports every global, so that a reset can restore it, and
//! detects the instructions whose effects a reset cannot undo.

use wasm_encoder::{ExportKind, ExportSection, RawSection};
use wasmparser::{BinaryReaderError, FunctionBody, Operator, Parser, Payload};

#[derive(Default)]
pub(super) struct CodeProperties {
    /// True if the code can change a table or drop a segment.
    pub has_irreversible_instruction: bool,
    pub max_local_count: u64,
}

/// Returns the rewritten form of the valid module `bytes`, and the properties of its code.
pub(super) fn rewrite_module(bytes: &[u8]) -> Result<(Vec<u8>, CodeProperties), BinaryReaderError> {
    let mut output = wasm_encoder::Module::new();
    let mut properties = CodeProperties::default();
    // The linker defines no globals to import, so the module's own are numbered from 0.
    let mut global_count = 0;
    for payload in Parser::new(0).parse_all(bytes) {
        let payload = payload?;
        match &payload {
            Payload::GlobalSection(globals) => global_count = globals.count(),
            Payload::CodeSectionEntry(body) => analyze_function(body, &mut properties)?,
            Payload::ExportSection(exports) => {
                output.section(&extend_exports(exports.clone(), global_count)?);
                continue;
            }
            Payload::CustomSection(_) => continue,
            _ => {}
        }
        if let Some((id, range)) = payload.as_section() {
            output.section(&RawSection { id, data: &bytes[range] });
        }
    }
    Ok((output.finish(), properties))
}

fn extend_exports(
    exports: wasmparser::ExportSectionReader,
    global_count: u32,
) -> Result<ExportSection, BinaryReaderError> {
    let mut section = ExportSection::new();
    for export in exports {
        let export = export?;
        section.export(export.name, export.kind.into(), export.index);
    }
    for index in 0..global_count {
        section.export(&format!("cellswarm-global:{index}"), ExportKind::Global, index);
    }
    Ok(section)
}

fn analyze_function(
    body: &FunctionBody,
    properties: &mut CodeProperties,
) -> Result<(), BinaryReaderError> {
    let mut local_count = 0;
    for group in body.get_locals_reader()? {
        local_count += u64::from(group?.0);
    }
    properties.max_local_count = properties.max_local_count.max(local_count);
    for operator in body.get_operators_reader()? {
        properties.has_irreversible_instruction |= matches!(
            operator?,
            Operator::TableSet { .. }
                | Operator::TableGrow { .. }
                | Operator::TableFill { .. }
                | Operator::TableCopy { .. }
                | Operator::TableInit { .. }
                | Operator::ElemDrop { .. }
                | Operator::DataDrop { .. }
        );
    }
    Ok(())
}
