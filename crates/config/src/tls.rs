//! Whether links use TLS, and the certificates with which etcd is reached. Both come from the environment, unless
//! that etcd is [guarded](crate::guarded) by the secret.

use std::path::PathBuf;
use std::sync::Arc;
use std::{env, fs};

use ureq::tls::{Certificate, ClientCert, PemItem, PrivateKey, RootCerts, TlsConfig, parse_pem};

use crate::{ClusterName, Error};

// TLS keeps whoever can tap the network from reading or changing records, and costs processor time (journal/tls.md).
// A cluster in a directory has no network to tap. Turn it off elsewhere only if the network is trusted.
/// The environment variable that switches TLS on links `on` or `off`. By default only a cluster on one machine has none.
pub const TLS_VARIABLE: &str = "FARLINE_TLS";
// It keeps the network from reading or forging the map. It is unset because it needs an etcd with certificates. Set
// it wherever others can reach etcd's network. Its cost was not measured (journal/tls.md).
/// The PEM file of the authorities that vouch for etcd. With it, etcd is reached by HTTPS.
const AUTHORITY_VARIABLE: &str = "FARLINE_ETCD_CA";
// They let etcd refuse everybody else, who could otherwise change the map. They are unset because somebody must
// issue them. Set them when etcd runs with `--client-cert-auth`, as it should on shared machines. Their cost was not
// measured (journal/tls.md).
/// The PEM files with which this process proves itself to etcd.
const CERTIFICATE_VARIABLE: &str = "FARLINE_ETCD_CERT";
const KEY_VARIABLE: &str = "FARLINE_ETCD_KEY";

impl ClusterName {
    /// Whether this process's links use TLS. It fails, too, if the files named for etcd are unusable,
    /// which would otherwise look like an etcd that is down.
    pub fn uses_tls(&self) -> Result<bool, Error> {
        if matches!(self, Self::Etcd { is_guarded: false, .. }) {
            etcd_config(self).map_err(Error::Tls)?;
        }
        match env::var_os(TLS_VARIABLE) {
            None => Ok(matches!(self, Self::Etcd { .. })),
            Some(value) if value == "on" || value == "off" => Ok(value == "on"),
            Some(value) => Err(Error::Tls(format!("{TLS_VARIABLE} must be on or off, not {value:?}"))),
        }
    }
}

/// Whom a connection to etcd trusts, and how it proves itself.
#[derive(Clone)]
pub(crate) struct EtcdTls {
    pub config: TlsConfig,
    /// It is the same for two that may share connections.
    pub fingerprint: blake3::Hash,
}

/// `None` if etcd is to be reached by plain HTTP.
pub(crate) fn etcd_config(cluster: &ClusterName) -> Result<Option<EtcdTls>, String> {
    let [authorities, chain, key] = if cluster.is_guarded() {
        let own = cluster.credentials(Vec::new()).map_err(|error| error.to_string())?;
        let issued =
            |text: String| PemFile { variable: "the secret", path: PathBuf::new(), bytes: text.into() };
        [own.authority, own.certificate, own.key].map(issued).map(Some)
    } else {
        [
            PemFile::read(AUTHORITY_VARIABLE)?,
            PemFile::read(CERTIFICATE_VARIABLE)?,
            PemFile::read(KEY_VARIABLE)?,
        ]
    };
    // The certificates that a guarded cluster's machines issue to themselves all have the same rights.
    let shown = chain.iter().filter(|_| !cluster.is_guarded());
    let files = Vec::from_iter(authorities.iter().chain(shown).map(|it| &it.bytes[..]));
    let fingerprint = blake3::hash(&files.join(&0));
    let identity = match (chain, key) {
        (None, None) => None,
        (Some(chain), Some(key)) if authorities.is_some() => Some(identity(&chain, &key)?),
        _ => {
            return Err(format!(
                "{CERTIFICATE_VARIABLE} and {KEY_VARIABLE} need each other, and {AUTHORITY_VARIABLE}"
            ));
        }
    };
    let Some(authorities) = authorities else { return Ok(None) };
    let config = TlsConfig::builder()
        .unversioned_rustls_crypto_provider(provider())
        .root_certs(RootCerts::new_with_certs(&authorities.certificates()?))
        .client_cert(identity);
    Ok(Some(EtcdTls { config: config.build(), fingerprint }))
}

/// What a failure to reach etcd should add, since neither side can say that the other speaks differently.
pub(crate) fn hint(uses_tls: bool, is_guarded: bool) -> String {
    if is_guarded {
        "`farline start` runs it, for those who have the same secret".into()
    } else if uses_tls {
        format!("asked by HTTPS, since {AUTHORITY_VARIABLE} is set")
    } else {
        format!("asked by plain HTTP, since {AUTHORITY_VARIABLE} is not set")
    }
}

fn identity(chain: &PemFile, key: &PemFile) -> Result<ClientCert, String> {
    use rustls::pki_types::{PrivateKeyDer, pem::PemObject};

    // ureq panics on a key that does not fit its certificate, so rustls is asked first.
    let certificates = chain.certificates()?;
    let shown = certificates.iter().map(|certificate| certificate.der().to_vec().into()).collect();
    let private = PrivateKeyDer::from_pem_slice(&key.bytes).map_err(|error| key.complain(error))?;
    rustls::sign::CertifiedKey::from_der(shown, private, &provider())
        .map_err(|error| key.complain(format!("it is not the key of {CERTIFICATE_VARIABLE}: {error}")))?;
    let private = PrivateKey::from_pem(&key.bytes).map_err(|error| key.complain(error))?;
    Ok(ClientCert::new_with_certs(&certificates, private))
}

#[expect(deprecated, reason = "ring has no post-quantum key exchange, but is small and quick to build")]
fn provider() -> Arc<rustls::crypto::CryptoProvider> {
    Arc::new(rustls::crypto::ring::default_provider())
}

struct PemFile {
    variable: &'static str,
    path: PathBuf,
    bytes: Vec<u8>,
}

impl PemFile {
    fn read(variable: &'static str) -> Result<Option<Self>, String> {
        let Some(path) = env::var_os(variable) else { return Ok(None) };
        let mut file = Self { variable, path: path.into(), bytes: Vec::new() };
        file.bytes = fs::read(&file.path).map_err(|error| file.complain(error))?;
        Ok(Some(file))
    }

    fn certificates(&self) -> Result<Vec<Certificate<'static>>, String> {
        let mut certificates = Vec::new();
        for item in parse_pem(&self.bytes) {
            if let PemItem::Certificate(certificate) = item.map_err(|error| self.complain(error))? {
                certificates.push(certificate);
            }
        }
        if certificates.is_empty() {
            Err(self.complain("it holds no PEM certificate"))
        } else {
            Ok(certificates)
        }
    }

    fn complain(&self, why: impl std::fmt::Display) -> String {
        format!("{} names {}: {why}", self.variable, self.path.display())
    }
}
