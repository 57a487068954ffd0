//! Small files that are replaced atomically: `content, format version: u32, checksum: u32`.
//!
//! Every format version keeps this trailer, so that another version is distinct from damage.

use crate::directory::{DataFile, Directory};
use crate::{StorageError, StorageResult};

/// Covers every file in the data directory, and the encoding of the records in them.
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
    write_content(&file, create_content(&file))?;
    directory.rename_file(&temporary_name, name)?;
    directory.sync_entries()
}

/// Writes `bytes` and the trailer at the start of `file`, and syncs it.
pub(crate) fn write_content(file: &DataFile, mut bytes: Vec<u8>) -> StorageResult<()> {
    bytes.extend(FORMAT_VERSION.to_le_bytes());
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
    match pop_integer(&mut bytes).filter(|_| is_intact) {
        Some(version @ 1..=FORMAT_VERSION) => Ok((bytes, version)),
        Some(found) => Err(StorageError::UnsupportedFormat {
            path: directory.get_path(),
            found,
            supported: FORMAT_VERSION,
        }),
        None => Err(file.create_corruption_error("the content fails its checksum")),
    }
}

fn pop_integer(bytes: &mut Vec<u8>) -> Option<u32> {
    let integer = u32::from_le_bytes(*bytes.last_chunk()?);
    bytes.truncate(bytes.len() - size_of::<u32>());
    Some(integer)
}
