//! The swarm's certificate authority, whose key derives from the swarm key.
//!
//! Every node derives the same authority without communication, before `init` too. After a key
//! rotation each former authority signs its successor, so clients that pinned it keep working.
//! Certificates are valid from 1970 to 9999, because boards and devices have no reliable clock.

use anyhow::{Context, Result};
use cellswarm_control::AuthoritySeed;
use rcgen::{
    BasicConstraints, CertificateParams, DnType, ExtendedKeyUsagePurpose, IsCa, Issuer, KeyPair,
    KeyUsagePurpose, date_time_ymd,
};
use ring::digest::{SHA256, digest};
use rustls::pki_types::CertificateDer;

use super::keys::EcdsaKey;

/// rustls clients accept at most six intermediate certificates.
const MAX_CROSS_CERTIFICATES: usize = 6;
const SERIAL_NUMBER_BYTES: usize = 16;

struct Authority {
    parameters: CertificateParams,
    key: EcdsaKey,
}

impl Authority {
    fn derive(seed: &AuthoritySeed) -> Result<Self> {
        let key = EcdsaKey::from_seed(seed)?;
        let name = format!("cellswarm CA {}", hex::encode(&key.pair.public_key_raw()[1..9]));
        let mut parameters = create_parameters(&name, Vec::new())?;
        parameters.is_ca = IsCa::Ca(BasicConstraints::Unconstrained);
        parameters.key_usages = vec![KeyUsagePurpose::KeyCertSign];
        Ok(Self { parameters, key })
    }

    fn sign_certificate(
        &self,
        parameters: &CertificateParams,
        key: &KeyPair,
    ) -> Result<CertificateDer<'static>> {
        Ok(parameters.signed_by(key, &Issuer::from_params(&self.parameters, &self.key))?.into())
    }
}

fn create_parameters(
    common_name: &str,
    alternative_names: Vec<String>,
) -> Result<CertificateParams> {
    let mut parameters = CertificateParams::new(alternative_names)?;
    parameters.distinguished_name.push(DnType::CommonName, common_name);
    parameters.not_before = date_time_ymd(1970, 1, 1);
    parameters.not_after = date_time_ymd(9999, 12, 31);
    parameters.use_authority_key_identifier_extension = true;
    Ok(parameters)
}

/// Returns, in PEM, the certificate that clients pin.
pub fn export_authority_certificate(seed: &AuthoritySeed) -> Result<String> {
    let authority = Authority::derive(seed)?;
    Ok(authority.parameters.self_signed(&authority.key)?.pem())
}

/// Returns the certificate chain of a server's `key`. `seeds` is in order of age, newest first.
pub fn issue_certificate(
    seeds: &[AuthoritySeed],
    key: &KeyPair,
    names: Vec<String>,
) -> Result<Vec<CertificateDer<'static>>> {
    let seeds = seeds.iter().take(1 + MAX_CROSS_CERTIFICATES);
    let authorities = seeds.map(Authority::derive).collect::<Result<Vec<_>>>()?;
    let common_name = names.first().context("a certificate needs a name")?.clone();
    // Firefox refuses two certificates of one authority with the same serial number.
    let hash = digest(&SHA256, &[key.public_key_raw(), names.join(",").as_bytes()].concat());
    let mut parameters = create_parameters(&common_name, names)?;
    parameters.serial_number = Some(hash.as_ref()[..SERIAL_NUMBER_BYTES].to_vec().into());
    parameters.extended_key_usages = vec![ExtendedKeyUsagePurpose::ServerAuth];

    let mut chain = Vec::new();
    let mut subject = (&parameters, key);
    for authority in &authorities {
        chain.push(authority.sign_certificate(subject.0, subject.1)?);
        subject = (&authority.parameters, &authority.key.pair);
    }
    Ok(chain)
}

#[cfg(test)]
mod tests {
    use std::time::Duration;

    use rustls::RootCertStore;
    use rustls::client::WebPkiServerVerifier;
    use rustls::client::danger::ServerCertVerifier;
    use rustls::pki_types::UnixTime;
    use rustls::pki_types::pem::PemObject;

    use super::*;
    use crate::tls::keys::{derive_ecdsa_server_key, derive_rsa_server_key};

    /// Verifies the certificate of 10.0.0.7, whose authority has the seed 0 and the predecessors 1 to 7.
    fn is_trusted(pinned_seed: u8, server_name: &str, unix_seconds: u64) -> bool {
        let create_seed = |index: u8| [index + 1; 32];
        let seeds: Vec<_> = (0..=7).map(create_seed).collect();
        let key = derive_ecdsa_server_key(&seeds[0]).unwrap();
        let chain = issue_certificate(&seeds, &key, vec!["10.0.0.7".into()]).unwrap();
        let pinned = export_authority_certificate(&create_seed(pinned_seed)).unwrap();
        let mut roots = RootCertStore::empty();
        roots.add(CertificateDer::from_pem_slice(pinned.as_bytes()).unwrap()).unwrap();
        #[expect(deprecated, reason = "ring lacks post-quantum key exchange")]
        let verifier = WebPkiServerVerifier::builder(roots.into()).build().unwrap();
        let now = UnixTime::since_unix_epoch(Duration::from_secs(unix_seconds));
        verifier
            .verify_server_cert(&chain[0], &chain[1..], &server_name.try_into().unwrap(), &[], now)
            .is_ok()
    }

    #[test]
    fn trusts_a_pinned_authority_for_six_rotations() {
        let trusted: Vec<_> =
            (0..=8).filter(|&seed| is_trusted(seed, "10.0.0.7", 1 << 30)).collect();
        assert_eq!(trusted, [0, 1, 2, 3, 4, 5, 6]);
    }

    /// Devices pin these bytes, so no change of this crate or a library may alter them.
    #[test]
    fn issues_the_same_certificates_in_every_release() {
        let seed = [1; 32];
        let fingerprints = [derive_ecdsa_server_key, derive_rsa_server_key].map(|derive_key| {
            let chain =
                issue_certificate(&[seed], &derive_key(&seed).unwrap(), vec!["10.0.0.7".into()]);
            hex::encode(&digest(&SHA256, &chain.unwrap()[0]).as_ref()[..8])
        });
        assert_eq!(fingerprints, ["cb9a9304e4e6665e", "a896414e7a1cbdaa"]);
    }

    #[test]
    fn checks_the_address_but_not_the_clock() {
        assert!(is_trusted(0, "10.0.0.7", 0));
        assert!(is_trusted(0, "10.0.0.7", 1 << 36));
        assert!(!is_trusted(0, "10.0.0.8", 0));
    }
}
