//! The deployed form of a script with several files: a header line, and then JSON. Files stay
//! separate, so the compiler holds one syntax tree at a time, and a stack names the original lines.

use std::collections::BTreeMap;

use cellswarm_engine::script::protocol::BUNDLE_HEADER;
use serde::{Deserialize, Serialize};

#[derive(Clone, Default, Serialize, Deserialize)]
pub struct SourceFile {
    /// For messages. Empty for a script of one file.
    pub path: String,
    /// True for a file of an npm package, or a generated one. It has no types and no useful lines.
    pub is_dependency: bool,
    /// The index of the file that each import specifier refers to.
    pub imports: BTreeMap<String, usize>,
    pub source: String,
    /// True if `useDefineForClassFields` is false.
    #[serde(default, skip_serializing_if = "std::ops::Not::not")]
    pub assigns_class_fields: bool,
    /// True for JavaScript, and with `verbatimModuleSyntax`.
    #[serde(default, skip_serializing_if = "std::ops::Not::not")]
    pub keeps_unused_imports: bool,
    /// True for an ES module that is evaluated by a `require` call, unless an import precedes that.
    #[serde(default, skip_serializing_if = "std::ops::Not::not")]
    pub is_required: bool,
}

pub fn is_declaration_path(path: &str) -> bool {
    [".d.ts", ".d.mts", ".d.cts"].iter().any(|suffix| path.ends_with(suffix))
}

impl SourceFile {
    pub fn is_declaration_file(&self) -> bool {
        is_declaration_path(&self.path)
    }

    /// Prefixes `message` with the path, if there is one.
    pub fn describe_error(&self, message: impl std::fmt::Display) -> String {
        if self.path.is_empty() { message.to_string() } else { format!("{}: {message}", self.path) }
    }
}

/// The first of `files` is the entry point.
pub fn encode_bundle(files: &[SourceFile]) -> String {
    BUNDLE_HEADER.to_owned() + &serde_json::to_string(files).expect("all keys are strings")
}

/// Returns at least one file, and only valid indexes. Text without the header is a single file.
pub fn decode_bundle(text: &str) -> Result<Vec<SourceFile>, String> {
    let Some(json) = text.strip_prefix(BUNDLE_HEADER) else {
        return Ok(vec![SourceFile { source: text.to_owned(), ..SourceFile::default() }]);
    };
    let files: Vec<SourceFile> =
        serde_json::from_str(json).map_err(|error| format!("malformed bundle: {error}"))?;
    let indexes = files.iter().flat_map(|file| file.imports.values().copied());
    match indexes.max().unwrap_or(0) {
        index if index < files.len() => Ok(files),
        index => Err(format!("malformed bundle: it has no file {index}")),
    }
}
