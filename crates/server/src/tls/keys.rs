//! Derives the private keys of the authority and the servers from an authority's seed.
//!
//! # Invariant
//!
//! Each key and signature is a function of its inputs alone, on every node and in every release.
//! Otherwise the devices that pin a fingerprint would be locked out.

use std::num::NonZeroU32;

use anyhow::{Context, Result};
use cellswarm_control::AuthoritySeed;
use crypto_primes::hazmat::SmallFactorsSieve;
use crypto_primes::{Flavor, is_prime};
use p256::ecdsa::DerSignature;
use p256::ecdsa::signature::Signer;
use p256::pkcs8::EncodePrivateKey;
use rcgen::{KeyPair, PublicKeyData, SignatureAlgorithm, SigningKey};
use ring::hmac;
use rsa::BoxedUint;

/// Tasmota on an ESP8266 accepts a modulus of at most 2,048 bits.
const RSA_PRIME_BITS: NonZeroU32 = NonZeroU32::new(1024).unwrap();
const RSA_PUBLIC_EXPONENT: u32 = 65_537;

/// A P-256 key that signs deterministically (RFC 6979).
pub struct EcdsaKey {
    pub pair: KeyPair,
    signer: p256::ecdsa::SigningKey,
}

impl EcdsaKey {
    pub fn from_seed(seed: &[u8]) -> Result<Self> {
        let mut scalar = seed.to_vec();
        // A P-256 private key must be below the group order, which is above 2^255.
        scalar[0] &= 0x7f;
        let secret = p256::SecretKey::from_slice(&scalar)?;
        Ok(Self {
            pair: KeyPair::try_from(secret.to_pkcs8_der()?.as_bytes())?,
            signer: secret.into(),
        })
    }
}

impl PublicKeyData for EcdsaKey {
    fn der_bytes(&self) -> &[u8] {
        self.pair.der_bytes()
    }

    fn algorithm(&self) -> &'static SignatureAlgorithm {
        self.pair.algorithm()
    }
}

impl SigningKey for EcdsaKey {
    fn sign(&self, message: &[u8]) -> Result<Vec<u8>, rcgen::Error> {
        let signature: DerSignature = self.signer.sign(message);
        Ok(signature.as_bytes().to_vec())
    }
}

fn derive_secret(seed: &AuthoritySeed, label: &str) -> Vec<u8> {
    hmac::sign(&hmac::Key::new(hmac::HMAC_SHA256, seed), label.as_bytes()).as_ref().to_vec()
}

pub fn derive_ecdsa_server_key(seed: &AuthoritySeed) -> Result<KeyPair> {
    Ok(EcdsaKey::from_seed(&derive_secret(seed, "P-256 server key"))?.pair)
}

/// Searches for two primes, so it must not run on the event loop.
pub fn derive_rsa_server_key(seed: &AuthoritySeed) -> Result<KeyPair> {
    // One pair of primes in 32,768 has no inverse of the public exponent.
    let key = (0..8).find_map(|attempt| {
        let (first, second) =
            (derive_prime(seed, 2 * attempt)?, derive_prime(seed, 2 * attempt + 1)?);
        rsa::PrivateKey::from_p_q(first, second, RSA_PUBLIC_EXPONENT.into()).ok()
    });
    Ok(KeyPair::try_from(key.context("cannot derive the RSA key")?.to_pkcs8_der()?.as_bytes())?)
}

/// Returns the lowest prime from a derived number. That does not depend on a library's version.
fn derive_prime(seed: &AuthoritySeed, index: u8) -> Option<BoxedUint> {
    let derive_block = |block| derive_secret(seed, &format!("RSA prime {index} block {block}"));
    let mut bytes: Vec<u8> = (0..RSA_PRIME_BITS.get() / 256).flat_map(derive_block).collect();
    // With the two highest bits set, the product of two primes has the full length.
    bytes[0] |= 0xc0;
    let start = BoxedUint::from_be_slice(&bytes, RSA_PRIME_BITS.get()).ok()?;
    let mut candidates = SmallFactorsSieve::new(start, RSA_PRIME_BITS, false).ok()?;
    candidates.find(|candidate| is_prime(Flavor::Any, candidate))
}
