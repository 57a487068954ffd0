//! Names and identifiers of cells, replicas and versions.

use std::fmt;
use std::str::FromStr;
use std::sync::Arc;

use serde::{Deserialize, Serialize};
use xxhash_rust::xxh3::xxh3_64;

use crate::{CellError, ErrorCode};

macro_rules! define_identifier {
    ($(#[$documentation:meta])* $name:ident) => {
        $(#[$documentation])*
        #[derive(Clone, Copy, Default, PartialEq, Eq, PartialOrd, Ord, Hash, Serialize, Deserialize)]
        pub struct $name(#[serde(with = "postcard::fixint::le")] pub u64);

        impl fmt::Display for $name {
            fn fmt(&self, formatter: &mut fmt::Formatter<'_>) -> fmt::Result {
                write!(formatter, "{:016x}", self.0)
            }
        }

        impl fmt::Debug for $name {
            fn fmt(&self, formatter: &mut fmt::Formatter<'_>) -> fmt::Result {
                write!(formatter, "{:x}", self.0)
            }
        }
    };
}

define_identifier! {
    /// The random identity of one data directory. It votes, and messages are addressed to it.
    ReplicaId
}
define_identifier! {
    /// The hash of a [`CellName`]. The directory refuses a second name with the same hash.
    CellId
}
define_identifier! {
    /// The hash of a sender's name.
    SenderId
}

impl CellId {
    /// Returns the index of the directory cell that lists this cell.
    pub fn get_directory_index(self, directory_count: u32) -> u32 {
        (self.0 % u64::from(directory_count)) as u32
    }
}

impl SenderId {
    pub fn from_name(name: &str) -> Self {
        Self(xxh3_64(name.as_bytes()))
    }
}

/// Rises with each change of a cell. The bits from [`GENERATION_SHIFT`] up hold the generation.
pub type Version = u64;
/// Rises with each change of a cell's replica set, and holds the generation as [`Version`] does.
pub type Epoch = u64;
/// Counts the deployments of one cell type, from 1. A rollback is a new deployment.
pub type DeploymentNumber = u32;

pub const GENERATION_SHIFT: u32 = 40;

/// Returns the generation of a [`Version`] or [`Epoch`]. `recover` and `restore` raise it.
pub const fn get_generation(version_or_epoch: u64) -> u64 {
    version_or_epoch >> GENERATION_SHIFT
}

/// Returns the lowest [`Version`] or [`Epoch`] of `generation`.
pub const fn get_generation_start(generation: u64) -> u64 {
    generation << GENERATION_SHIFT
}

/// The length limit of a type, method, event or timer name.
pub const MAX_IDENTIFIER_BYTES: usize = 64;
pub const MAX_INSTANCE_NAME_BYTES: usize = 200;
pub const SINK_PREFIX: &str = "$sink/";
const DIRECTORY_TYPE: &str = "$directory";
/// The type of the system cells that each hold a chunk of a module.
pub const MODULE_TYPE: &str = "$module";

/// Checks a type, method, event or timer name. `kind` names it in the error message.
pub fn validate_identifier(kind: &str, text: &str) -> Result<(), CellError> {
    let is_allowed = |byte: u8| byte.is_ascii_alphanumeric() || b"_-.".contains(&byte);
    let has_valid_length = (1..=MAX_IDENTIFIER_BYTES).contains(&text.len());
    if has_valid_length && text.bytes().all(is_allowed) && !text.starts_with('.') {
        return Ok(());
    }
    Err(ErrorCode::InvalidRequest.with_message(format!(
        "{kind} \"{text:.80}\" must be 1 to {MAX_IDENTIFIER_BYTES} ASCII letters, digits, '_', '-' \
         or '.', and must not start with '.'"
    )))
}

/// `TYPE/NAME`. Types that start with `$` are system cells, which users cannot address.
#[derive(Clone, Debug, PartialEq, Eq, PartialOrd, Ord, Hash, Serialize, Deserialize)]
pub struct CellName(Arc<str>);

impl CellName {
    /// Validates the name of a user's cell.
    pub fn new(type_name: &str, instance_name: &str) -> Result<Self, CellError> {
        Self::validate_parts(type_name, instance_name)?;
        Ok(Self([type_name, "/", instance_name].concat().into()))
    }

    fn validate_parts(type_name: &str, instance_name: &str) -> Result<(), CellError> {
        validate_identifier("type name", type_name)?;
        if !(1..=MAX_INSTANCE_NAME_BYTES).contains(&instance_name.len())
            || instance_name.chars().any(|character| character == '/' || character.is_control())
            || matches!(instance_name, "." | "..")
        {
            return Err(ErrorCode::InvalidRequest.with_message(format!(
                "cell name \"{instance_name:.80}\" must be 1 to {MAX_INSTANCE_NAME_BYTES} bytes \
                 without '/' or control characters, and must not be '.' or '..'"
            )));
        }
        Ok(())
    }

    /// Returns the system cell `$KIND/INSTANCE_NAME`.
    pub fn new_system(kind: &str, instance_name: &str) -> Self {
        Self(format!("${kind}/{instance_name}").into())
    }

    /// Returns the directory cell that lists the cells with `id % directory_count == index`.
    pub fn new_directory(index: u32) -> Self {
        Self(format!("{DIRECTORY_TYPE}/{index}").into())
    }

    /// Returns the directory cell that lists this cell.
    pub fn get_directory(&self, directory_count: u32) -> Self {
        Self::new_directory(self.id().get_directory_index(directory_count))
    }

    pub fn id(&self) -> CellId {
        Self::compute_id(&self.0)
    }

    /// Returns the ID of the cell `TYPE/NAME` in `text`, without validating it.
    pub fn compute_id(text: &str) -> CellId {
        CellId(xxh3_64(text.as_bytes()))
    }

    pub fn as_str(&self) -> &str {
        &self.0
    }

    pub fn type_name(&self) -> &str {
        self.0.split_once('/').map_or(&self.0, |(type_name, _)| type_name)
    }

    pub fn instance_name(&self) -> &str {
        self.0.split_once('/').map_or("", |(_, instance_name)| instance_name)
    }

    pub fn is_system(&self) -> bool {
        self.0.starts_with('$')
    }

    /// Returns the destination of the sends to the sink `name`. It is no cell.
    pub fn new_sink(name: &str) -> Result<Self, CellError> {
        validate_identifier("sink name", name)?;
        Ok(Self([SINK_PREFIX, name].concat().into()))
    }

    pub fn is_sink(&self) -> bool {
        self.0.starts_with(SINK_PREFIX)
    }

    pub fn is_directory(&self) -> bool {
        self.type_name() == DIRECTORY_TYPE
    }
}

impl FromStr for CellName {
    type Err = CellError;

    fn from_str(text: &str) -> Result<Self, CellError> {
        let (type_name, instance_name) = text.split_once('/').ok_or_else(|| {
            ErrorCode::InvalidRequest
                .with_message(format!("cell \"{text:.80}\" must have the form TYPE/NAME"))
        })?;
        Self::validate_parts(type_name, instance_name).map(|()| Self(text.into()))
    }
}

impl fmt::Display for CellName {
    fn fmt(&self, formatter: &mut fmt::Formatter<'_>) -> fmt::Result {
        formatter.pad(&self.0)
    }
}
