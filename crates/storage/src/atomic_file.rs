//! Small files that are replaced atomically: `content, format version: u32, checksum: u32`.
//!
//! Every format version keeps this trailer, so that another version is distinct from damage.

use std::sync::atomic::Ordering::Relaxed;

use cellswarm_types::version::{get_max_cluster_version, next};

use crate::directory::{DataFile, Directory};
use crate::{StorageError, StorageResult};

/// The first format that is a cluster version. A directory of an earlier one needs a conversion.
pub(crate) const FORMAT_VERSION: u32 = 6;
pub(crate) const TRAILER_BYTES: usize = 8;
pub(crate) const TEMPORARY_SUFFIX: &str = ".cellswarm-tmp";

/// Durably replaces `name` with the bytes that `create_content` returns for the new file.
pub(crate) fn write_atomically(
    directory: &Directory,
    name: &str,
    create_content: impl FnOnce(&DataFile) -> Vec<u8>,
) -> StorageResult<()> {
    let temporary_name = format!("{name}{TEMPORARY_SUFFIX}");
    let file = directory.create_file(&temporary_name)?;
    write_content(directory, &file, create_content(&file))?;
    directory.rename_file(&temporary_name, name)?;
    directory.sync_entries()
}

/// Writes `bytes` and the trailer at the start of `file`, and syncs it.
pub(crate) fn write_content(
    directory: &Directory,
    file: &DataFile,
    mut bytes: Vec<u8>,
) -> StorageResult<()> {
    let version = directory.version.load(Relaxed);
    next::transform_file(version, &mut bytes);
    bytes.extend(u32::from(version).to_le_bytes());
    bytes.extend(crc32fast::hash(&bytes).to_le_bytes());
    file.write_all_at(&bytes, 0)?;
    file.sync_data()
}

/// Returns the verified content of `file`, and its format version.
pub(crate) fn read_content(
    directory: &Directory,
    file: &DataFile,
) -> StorageResult<(Vec<u8>, u32)> {
    let mut bytes = vec![0; file.get_length()? as usize];
    file.read_exact_at(&mut bytes, 0)?;
    let is_intact = pop_integer(&mut bytes) == Some(crc32fast::hash(&bytes));
    let supported = get_max_cluster_version().into();
    match pop_integer(&mut bytes).filter(|_| is_intact) {
        Some(version) if (1..=supported).contains(&version) => {
            next::transform_file(version as u16, &mut bytes);
            Ok((bytes, version))
        }
        Some(found) => {
            Err(StorageError::UnsupportedFormat { path: directory.get_path(), found, supported })
        }
        None => Err(file.create_corruption_error("the content fails its checksum")),
    }
}

fn pop_integer(bytes: &mut Vec<u8>) -> Option<u32> {
    let integer = u32::from_le_bytes(*bytes.last_chunk()?);
    bytes.truncate(bytes.len() - size_of::<u32>());
    Some(integer)
}
