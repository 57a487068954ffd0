//! An address range that the images of many scripts occupy in turn.
//!
//! Every image starts from the same *reference*: QuickJS's built-ins and the prelude. It keeps only
//! its [`Difference`] from that. See journal/many-types.md.
//!
//! # Invariant
//!
//! Unless an [`ArenaEdit`] exists, the arena's original contents are the reference with the
//! difference `applied`.

use std::cell::{OnceCell, RefCell};
use std::rc::Rc;

use super::pool::PoolState;
use super::protection::ProtectedMemory;
use super::region::Region;

/// The built-ins, the prelude and a small script.
pub const ARENA_BYTES: usize = 448 << 10;
const WORDS_PER_CHUNK: usize = u32::BITS as usize;
const CHUNK_BYTES: usize = WORDS_PER_CHUNK * size_of::<u64>();

/// The exclusive or of an image and the reference, so applying it again reverts it. For each chunk
/// that differs, it has a word with the chunk's offset and a mask, and then the words in that mask.
pub struct Difference {
    /// Its own mapping leaves no free block that would count toward the data limit.
    words: Region,
    word_count: usize,
}

impl Difference {
    pub fn count_resident_bytes(&self) -> usize {
        self.words.length
    }
}

pub struct Arena {
    pub(super) memory: ProtectedMemory,
    /// The same pages as `memory`, always writable.
    alias: Region,
    applied: RefCell<Option<Rc<Difference>>>,
    /// The allocator's state in the reference.
    pub(super) pool: OnceCell<PoolState>,
}

impl Arena {
    pub fn new() -> Self {
        let [contents, alias] = Region::create_aliases(ARENA_BYTES);
        let memory = ProtectedMemory::new(contents);
        Self { memory, alias, applied: None.into(), pool: OnceCell::new() }
    }

    /// Makes the contents those of the image with `difference`, or those of the reference.
    pub(super) fn restore_image(&self, difference: Option<&Rc<Difference>>) {
        let mut applied = self.applied.borrow_mut();
        if applied.as_ref().map(Rc::as_ptr) != difference.map(Rc::as_ptr) {
            applied.iter().chain(difference).for_each(|other| self.apply_difference(other));
            *applied = difference.cloned();
        }
        self.memory.restore_pages();
    }

    fn apply_difference(&self, difference: &Difference) {
        // SAFETY: nothing writes to a difference.
        let mut words = unsafe { difference.words.get_words() }[..difference.word_count].iter();
        while let Some(&header) = words.next() {
            let (offset, mut mask) = ((header >> u32::BITS) as usize, header as u32);
            let is_dirty = self.memory.is_dirty(offset);
            let originals = if is_dirty { &self.memory.originals } else { &self.alias };
            while mask != 0 {
                let word = words.next().expect("each bit of the mask has a word");
                // SAFETY: the chunk is within the writable region, and no run is in progress.
                unsafe {
                    let chunk = originals.start.add(offset).cast::<u64>();
                    *chunk.add(mask.trailing_zeros() as usize) ^= word;
                }
                mask &= mask - 1;
            }
        }
    }
}

/// While it exists, the whole arena is writable. Its drop discards the changes.
pub struct ArenaEdit(pub &'static Arena);

impl ArenaEdit {
    /// Starts from the reference.
    pub fn new(arena: &'static Arena) -> Self {
        arena.restore_image(None);
        arena.memory.mark_all_dirty();
        Self(arena)
    }

    /// Compares the contents with the reference.
    pub fn compute_difference(&self) -> Difference {
        let ProtectedMemory { contents, originals, .. } = &self.0.memory;
        // SAFETY: nothing writes to the arena during this call.
        let [contents, reference] =
            [contents, originals].map(|region| unsafe { region.get_words() });
        let chunks = contents.chunks(WORDS_PER_CHUNK).zip(reference.chunks(WORDS_PER_CHUNK));
        let mut words = Vec::new();
        for (chunk_index, (chunk, reference)) in chunks.enumerate().filter(|(_, (a, b))| a != b) {
            let header_index = words.len();
            words.push(((chunk_index * CHUNK_BYTES) as u64) << u32::BITS);
            let changes = chunk.iter().zip(reference).map(|(word, original)| word ^ original);
            for (index, change) in changes.enumerate().filter(|&(_, change)| change != 0) {
                words[header_index] |= 1 << index;
                words.push(change);
            }
        }
        let region = Region::new(size_of_val(&words[..]).max(1));
        // SAFETY: the region is new, and has room for the words.
        unsafe { region.start.cast::<u64>().copy_from_nonoverlapping(words.as_ptr(), words.len()) };
        Difference { words: region, word_count: words.len() }
    }
}

impl Drop for ArenaEdit {
    fn drop(&mut self) {
        self.0.memory.restore_pages();
        self.0.memory.protect_pages();
    }
}
