//! The memory of QuickJS. A script is loaded once into a [`HeapImage`]. A run allocates from a
//! scratch region, and the pages of the image that it changed are restored before the next use.
//!
//! # Invariant
//!
//! All state of a QuickJS runtime is in memory from [`PoolAllocator`]. Rust code holds no value
//! across runs except those that it held when the image was completed. So a restored image is exactly
//! the runtime that was loaded, and nothing refers to the scratch region.
//!
//! The process has one thread that uses this module.

mod arena;
mod image;
mod pool;
mod protection;
mod region;

pub use self::arena::{ARENA_BYTES, Arena};
pub use self::image::{HeapImage, ImageBuilder};
pub use self::pool::{PoolAllocator, has_allocation_failed};
