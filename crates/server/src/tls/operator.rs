//! Loads the operator's own certificate.

use std::path::Path;

use anyhow::{Context, Result, bail, ensure};
use rustls::pki_types::pem::PemObject;
use rustls::sign::CertifiedKey;

use crate::NodeSettings;

pub fn load_operator_certificate(settings: &NodeSettings) -> Result<Option<CertifiedKey>> {
    let (chain_path, key_path) = match (&settings.tls_cert_file, &settings.tls_key_file) {
        (None, None) => return Ok(None),
        (Some(chain_path), Some(key_path)) => (chain_path, key_path),
        _ => bail!("--tls-cert-file and --tls-key-file must be set together"),
    };
    let chain = read_pem_objects(chain_path, "certificate")
        .with_context(|| format!("cannot read --tls-cert-file {}", chain_path.display()))?;
    let mut keys = read_pem_objects(key_path, "unencrypted private key")
        .with_context(|| format!("cannot read --tls-key-file {}", key_path.display()))?;
    #[expect(deprecated, reason = "ring lacks post-quantum key exchange, but is small")]
    let provider = rustls::crypto::ring::default_provider();
    let certificate = CertifiedKey::from_der(chain, keys.remove(0), &provider);
    certificate
        .map(Some)
        .context("cannot use --tls-key-file with the first certificate of --tls-cert-file")
}

/// Returns at least one object. `kind` names it in the error message.
fn read_pem_objects<T: PemObject>(path: &Path, kind: &str) -> Result<Vec<T>> {
    // Concatenated files can each start with a byte order mark.
    let text = std::fs::read_to_string(path)?.replace('\u{feff}', "");
    let objects = T::pem_slice_iter(text.as_bytes()).collect::<Result<Vec<_>, _>>()?;
    ensure!(!objects.is_empty(), "it contains no {kind} in PEM format");
    Ok(objects)
}
