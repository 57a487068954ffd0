//! Deploy-time validation of a module, and the description of its methods.

use cellswarm_types::{CellError, ErrorCode, validate_identifier};
use serde::{Deserialize, Serialize};

use crate::script::compile_script;
use crate::script::protocol::BUNDLE_HEADER;
use crate::wasm::WasmModule;

pub const MAX_MODULE_BYTES: usize = 1 << 20;
/// Lower than [`MAX_MODULE_BYTES`], because a syntax tree is many times larger than its source.
const MAX_SCRIPT_BYTES: usize = 256 << 10;
const MAX_METHOD_COUNT: usize = 256;

#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
#[serde(rename_all = "lowercase")]
pub enum Language {
    Wasm,
    /// JavaScript or TypeScript source text.
    JavaScript,
}

impl Language {
    pub fn from_module(module: &[u8]) -> Self {
        if module.starts_with(b"\0asm") { Self::Wasm } else { Self::JavaScript }
    }

    pub fn as_str(self) -> &'static str {
        match self {
            Self::Wasm => "wasm",
            Self::JavaScript => "javascript",
        }
    }
}

#[derive(Clone, Debug, Default, PartialEq, Eq, PartialOrd, Ord, Serialize, Deserialize)]
pub struct Method {
    pub name: String,
    pub is_read_only: bool,
    /// True if only the timers, callbacks and sends of its own cell can run the method.
    pub is_private: bool,
    /// True if a call must carry its cause.
    pub tracks_causes: bool,
    /// True if a script lists the method in `textPayload`.
    pub has_text_payload: bool,
    /// The TypeScript annotation of the payload, with its aliases expanded.
    pub payload_type: Option<String>,
    /// Why a script's method can run with a payload that does not match its type.
    pub payload_warning: Option<String>,
}

#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct ModuleDescription {
    pub language: Language,
    /// In order of name.
    pub methods: Vec<Method>,
    pub has_migration: bool,
    pub state_version: Option<u32>,
}

/// Validates a Wasm module, or JavaScript or TypeScript source, and lists its methods.
///
/// Blocks while it compiles the module. The error is `invalid_request` or `too_large`, or
/// `unavailable` if no script process can be started.
pub fn inspect_module(module: &[u8]) -> Result<ModuleDescription, CellError> {
    let language = Language::from_module(module);
    let (limit, advice) = match language {
        Language::Wasm => (MAX_MODULE_BYTES, "build it with --release and strip = true"),
        Language::JavaScript if module.starts_with(BUNDLE_HEADER.as_bytes()) => {
            (MAX_MODULE_BYTES, "import less")
        }
        Language::JavaScript => (MAX_SCRIPT_BYTES, "minify it, or split it into several files"),
    };
    if module.len() > limit {
        return Err(ErrorCode::TooLarge.with_message(format!(
            "the {} module has {} bytes, above the limit of {limit}; {advice}",
            language.as_str(),
            module.len()
        )));
    }
    let mut description = match language {
        Language::Wasm => WasmModule::compile(module)?.describe_exports(),
        Language::JavaScript => compile_script(module)?.description,
    };
    description.methods.sort();
    validate_methods(&description.methods)?;
    Ok(description)
}

pub fn create_module_error(cause: impl std::fmt::Display) -> CellError {
    ErrorCode::InvalidRequest.with_message(format!("invalid module: {cause}"))
}

fn validate_methods(sorted_methods: &[Method]) -> Result<(), CellError> {
    let method_count = sorted_methods.len();
    if !(1..=MAX_METHOD_COUNT).contains(&method_count) {
        return Err(create_module_error(format!(
            "it exports {method_count} methods, expected 1 to {MAX_METHOD_COUNT}; list them in \
             `export_cell!` (Rust) or in the default export (JavaScript)"
        )));
    }
    if let Some(pair) = sorted_methods.windows(2).find(|pair| pair[0].name == pair[1].name) {
        return Err(create_module_error(format!("method {:.80} is exported twice", pair[0].name)));
    }
    sorted_methods.iter().try_for_each(|method| validate_identifier("method name", &method.name))
}
