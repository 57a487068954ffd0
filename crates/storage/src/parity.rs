//! One parity page for each log file, from which an open rebuilds one damaged page.
//!
//! # Invariant
//!
//! A page is rewritten only if all covered pages then have their recorded checksum, and recovery
//! still verifies every entry afterwards. A repair therefore never hides the loss of a record.

use serde::{Deserialize, Serialize};
use xxhash_rust::xxh3::xxh3_64_with_seed;

use crate::StorageResult;
use crate::directory::DataFile;

/// Indexed like [`crate::segment::LogFiles`].
pub(crate) type LogParities = [LogParity; 2];

/// Covers the first `page_count` pages of a log file, which are synced.
#[derive(Clone, Debug, Default, Serialize, Deserialize)]
pub(crate) struct LogParity {
    page_count: u64,
    /// The XOR of the pages' hashes, each seeded with its index. It locates a damaged page.
    checksum: u64,
    /// The XOR of the pages, or empty if there are none.
    page: Vec<u8>,
}

fn xor_into(target: &mut [u8], source: &[u8]) {
    target.iter_mut().zip(source).for_each(|(target, source)| *target ^= source);
}

/// Fills `page` from `file`, and with zeros beyond `file_length`.
fn read_page(file: &DataFile, file_length: u64, index: u64, page: &mut [u8]) -> StorageResult<()> {
    let offset = index * page.len() as u64;
    let length = file_length.saturating_sub(offset).min(page.len() as u64) as usize;
    page[length..].fill(0);
    if length == 0 { Ok(()) } else { file.read_exact_at(&mut page[..length], offset) }
}

impl LogParity {
    pub fn read_file(file: &DataFile, page_count: u64, page_bytes: u64) -> StorageResult<Self> {
        let (mut parity, mut page) = (Self::default(), vec![0; page_bytes as usize]);
        let file_length = file.get_length()?;
        for index in 0..page_count {
            read_page(file, file_length, index, &mut page)?;
            parity.add_pages(&page, page_bytes);
        }
        Ok(parity)
    }

    /// The length of `pages` must be a multiple of `page_bytes`.
    pub fn add_pages(&mut self, pages: &[u8], page_bytes: u64) {
        self.page.resize(page_bytes as usize, 0);
        for page in pages.chunks_exact(page_bytes as usize) {
            xor_into(&mut self.page, page);
            self.checksum ^= xxh3_64_with_seed(page, self.page_count);
            self.page_count += 1;
        }
    }

    /// If exactly one covered page of `file` is damaged, rewrites it and returns its offset.
    pub fn repair_file(&self, file: &DataFile) -> StorageResult<Option<u64>> {
        let (page_bytes, file_length) = (self.page.len() as u64, file.get_length()?);
        let Self { checksum, page: mut difference, .. } =
            Self::read_file(file, self.page_count, page_bytes)?;
        if checksum == self.checksum {
            return Ok(None);
        }
        xor_into(&mut difference, &self.page);
        let mut page = vec![0; self.page.len()];
        for index in 0..self.page_count {
            read_page(file, file_length, index, &mut page)?;
            let checksum_of_others = checksum ^ xxh3_64_with_seed(&page, index);
            xor_into(&mut page, &difference);
            if checksum_of_others ^ xxh3_64_with_seed(&page, index) == self.checksum {
                file.write_all_at(&page, index * page_bytes)?;
                file.sync_data()?;
                return Ok(Some(index * page_bytes));
            }
        }
        Ok(None)
    }
}
