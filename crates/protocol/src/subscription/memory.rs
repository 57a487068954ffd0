//! Counts the memory of values that several queues share.

use std::sync::Arc;
use std::sync::atomic::{AtomicUsize, Ordering};

#[derive(Default)]
pub(super) struct MemoryCounter(Arc<AtomicUsize>);

impl MemoryCounter {
    pub fn get_byte_count(&self) -> usize {
        self.0.load(Ordering::Relaxed)
    }

    /// Counts `value` and its `heap_bytes` until the result is dropped.
    pub fn track_value<T>(&self, value: T, heap_bytes: usize) -> Tracked<T> {
        let byte_count = size_of::<Tracked<T>>() + heap_bytes;
        self.0.fetch_add(byte_count, Ordering::Relaxed);
        Tracked { value, byte_count, counter: self.0.clone() }
    }
}

pub(super) struct Tracked<T> {
    pub value: T,
    byte_count: usize,
    counter: Arc<AtomicUsize>,
}

impl<T> Drop for Tracked<T> {
    fn drop(&mut self) {
        self.counter.fetch_sub(self.byte_count, Ordering::Relaxed);
    }
}

impl AsRef<[u8]> for Tracked<Vec<u8>> {
    fn as_ref(&self) -> &[u8] {
        &self.value
    }
}
