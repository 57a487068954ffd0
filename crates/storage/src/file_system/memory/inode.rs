//! The content of one in-memory file: what reads return, and what survives a power loss.

use std::io;
use std::ops::Range;
use std::time::Duration;

use rand::{Rng, RngExt};

#[derive(Default)]
pub(super) struct Inode {
    pub birth_time: Duration,
    cached: Vec<u8>,
    pub durable: Vec<u8>,
    dirty_ranges: Vec<Range<usize>>,
}

/// Copies `bytes` to `offset`, and extends `content` with zeros as needed.
fn copy_into(content: &mut Vec<u8>, bytes: &[u8], offset: usize) {
    let end = offset + bytes.len();
    content.resize(content.len().max(end), 0);
    content[offset..end].copy_from_slice(bytes);
}

impl Inode {
    pub fn new(birth_time: Duration) -> Self {
        Self { birth_time, ..Self::default() }
    }

    pub fn clone_durable(&self) -> Self {
        let durable = self.durable.clone();
        Self { cached: durable.clone(), durable, ..Self::new(self.birth_time) }
    }

    pub fn get_length(&self) -> u64 {
        self.cached.len() as u64
    }

    pub fn read_bytes(&self, buffer: &mut [u8], offset: usize) -> io::Result<()> {
        let bytes = self.cached.get(offset..offset + buffer.len());
        buffer.copy_from_slice(bytes.ok_or(io::ErrorKind::UnexpectedEof)?);
        Ok(())
    }

    pub fn write_bytes(&mut self, bytes: &[u8], offset: usize) {
        if !bytes.is_empty() {
            copy_into(&mut self.cached, bytes, offset);
            self.dirty_ranges.push(offset..offset + bytes.len());
        }
    }

    pub fn sync_data(&mut self) {
        for range in self.dirty_ranges.drain(..) {
            copy_into(&mut self.durable, &self.cached[range.clone()], range.start);
        }
    }

    pub fn mark_clean(&mut self) {
        self.dirty_ranges.clear();
    }

    pub fn evict_cache(&mut self) {
        let previous = std::mem::replace(&mut self.cached, self.durable.clone());
        for range in &self.dirty_ranges {
            copy_into(&mut self.cached, &previous[range.clone()], range.start);
        }
    }

    /// A torn page can lose bytes outside the written range too, as on flash memory.
    pub fn lose_power(&mut self, random: &mut impl Rng, page_bytes: usize) {
        let survival_probability = [0.0, 0.5, 0.9, 1.0][random.random_range(0..4)];
        for range in self.dirty_ranges.drain(..) {
            for start in (range.start / page_bytes * page_bytes..range.end).step_by(page_bytes) {
                let mut page =
                    self.cached[start..self.cached.len().min(start + page_bytes)].to_vec();
                if !random.random_bool(survival_probability) {
                    match random.random_range(0..4) {
                        0 => page.truncate(random.random_range(0..page.len())),
                        1 => random.fill_bytes(&mut page),
                        _ => continue,
                    }
                }
                copy_into(&mut self.durable, &page, start);
            }
        }
        self.evict_cache();
    }
}
