//! The secret that all nodes of a swarm share.

use std::fmt;
use std::str::FromStr;

use ring::digest::{SHA256, digest};
use ring::hmac;
use ring::rand::{SecureRandom, SystemRandom};

/// The Noise pre-shared key. `Debug` prints only its fingerprint.
#[derive(Clone, PartialEq, Eq)]
pub struct SwarmKey([u8; 32]);

/// Never contains the rejected text, which may be most of a secret.
#[derive(Clone, Copy, Debug, PartialEq, Eq, thiserror::Error)]
#[error(
    "a swarm key must be exactly 64 hexadecimal digits, and this text of {character_count} \
     characters is not; create a key with `cellswarm keygen`"
)]
pub struct InvalidSwarmKey {
    character_count: usize,
}

impl SwarmKey {
    /// Returns a new key from the operating system's random number generator.
    pub fn generate() -> Self {
        let mut bytes = [0; 32];
        SystemRandom::new().fill(&mut bytes).expect("the OS random number generator failed");
        Self(bytes)
    }

    pub const fn from_bytes(bytes: [u8; 32]) -> Self {
        Self(bytes)
    }

    pub const fn as_bytes(&self) -> &[u8; 32] {
        &self.0
    }

    /// Returns the secret in the format of a key file, without a line ending.
    pub fn to_text(&self) -> String {
        hex::encode(self.0)
    }

    /// Returns a secret for `purpose`, from which the key cannot be computed.
    pub fn derive_secret(&self, purpose: &str) -> [u8; 32] {
        let tag = hmac::sign(&hmac::Key::new(hmac::HMAC_SHA256, &self.0), purpose.as_bytes());
        tag.as_ref().try_into().expect("HMAC-SHA-256 yields 32 bytes")
    }

    /// Returns an identifier of the key that is safe to log.
    pub fn compute_fingerprint(&self) -> u64 {
        let hash = digest(&SHA256, &[b"cellswarm key fingerprint", &self.0[..]].concat());
        u64::from_be_bytes(*hash.as_ref().first_chunk().expect("SHA-256 has 32 bytes"))
    }
}

impl FromStr for SwarmKey {
    type Err = InvalidSwarmKey;

    /// Ignores letter case, a byte order mark and surrounding whitespace.
    fn from_str(text: &str) -> Result<Self, InvalidSwarmKey> {
        let digits = text.trim_start_matches('\u{feff}').trim();
        let mut bytes = [0; 32];
        hex::decode_to_slice(digits, &mut bytes)
            .map_err(|_| InvalidSwarmKey { character_count: digits.chars().count() })?;
        Ok(Self(bytes))
    }
}

impl fmt::Debug for SwarmKey {
    fn fmt(&self, formatter: &mut fmt::Formatter<'_>) -> fmt::Result {
        write!(formatter, "SwarmKey(fingerprint {:016x})", self.compute_fingerprint())
    }
}
