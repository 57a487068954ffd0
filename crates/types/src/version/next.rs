//! A cluster version that exists only to test upgrades. It changes every kind of format.
//!
//! Only a build with the Cargo feature `next-version` supports it. Any other build contains none of
//! this, and cannot read what it writes, like an earlier release.
//!
//! Each `encode` function takes the version to write. Each `decode` function reads both versions,
//! which it tells apart by a tag and never by a failed attempt.

use std::borrow::Cow;

use super::{ClusterVersion, MAX_CLUSTER_VERSION};
use crate::CellId;

/// Starts no message of the previous version.
const MESSAGE_TAG: &[u8] = &[0x80];
/// Is no valid varint, so the previous version panics at such an entry.
const ENTRY_TAG: &[u8] = &[0xff; 11];

#[cfg(all(feature = "next-version", not(debug_assertions)))]
compile_error!("the feature `next-version` is only for tests, and needs debug assertions");

#[inline(always)]
pub const fn is_enabled() -> bool {
    cfg!(feature = "next-version")
}

#[inline(always)]
fn is_next(version: ClusterVersion) -> bool {
    is_enabled() && version > MAX_CLUSTER_VERSION
}

#[inline(always)]
fn add_tag<'a>(version: ClusterVersion, tag: &[u8], bytes: &'a [u8]) -> Cow<'a, [u8]> {
    if is_next(version) { [tag, bytes].concat().into() } else { bytes.into() }
}

#[inline(always)]
fn remove_tag<'a>(tag: &[u8], bytes: &'a [u8]) -> &'a [u8] {
    if is_enabled() { bytes.strip_prefix(tag).unwrap_or(bytes) } else { bytes }
}

/// `version` is that of the session, because a packet has no tag.
#[inline(always)]
pub fn get_nonce_prefix(version: ClusterVersion) -> u8 {
    is_next(version).into()
}

#[inline(always)]
pub fn encode_message(version: ClusterVersion, message: &[u8]) -> Cow<'_, [u8]> {
    add_tag(version, MESSAGE_TAG, message)
}

#[inline(always)]
pub fn decode_message(message: &[u8]) -> &[u8] {
    remove_tag(MESSAGE_TAG, message)
}

/// Returns the bytes that precede a metadata entry of a cell's value.
#[inline(always)]
pub fn get_entry_prefix(version: ClusterVersion) -> Option<[u8; ENTRY_TAG.len()]> {
    is_next(version).then_some([ENTRY_TAG[0]; ENTRY_TAG.len()])
}

#[inline(always)]
pub fn decode_entry(entry: &[u8]) -> &[u8] {
    remove_tag(ENTRY_TAG, entry)
}

/// Encodes or decodes the content of a file whose trailer has `version`.
#[inline(always)]
pub fn transform_file(version: ClusterVersion, content: &mut [u8]) {
    if is_next(version) {
        content.iter_mut().for_each(|byte| *byte = !*byte);
    }
}

/// Returns what placement hashes for `cell`. The next version moves a quarter of the cells.
#[inline(always)]
pub fn get_placement_key(version: ClusterVersion, cell: CellId) -> CellId {
    if is_next(version) && cell.0.is_multiple_of(4) { CellId(!cell.0) } else { cell }
}
