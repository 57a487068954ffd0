//! The cryptographic hash that identifies modules and tokens.

pub(crate) type Digest = [u8; 32];

/// Returns the SHA-256 of `input`.
pub(crate) fn compute_digest(input: &[u8]) -> Digest {
    let digest = ring::digest::digest(&ring::digest::SHA256, input);
    digest.as_ref().try_into().expect("SHA-256 yields 32 bytes")
}
