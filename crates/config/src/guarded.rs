//! The etcd that `farline start` runs, which only holders of the cluster's secret can use, and whose members may change.
//!
//! Its authority's key is derived from the secret. So whoever has the secret issues a certificate to itself, and none is
//! ever copied. Each such etcd has a secret of its own, so whatever answers under that authority is the same etcd, or
//! a member that has been started from an old copy of its data.

use std::sync::Arc;
use std::sync::mpsc::{Receiver, channel};
use std::time::{Duration, Instant};

use rcgen::{BasicConstraints, CertificateParams, DnType, IsCa, Issuer, KeyPair};

use crate::{ClusterName, Error, Past};

/// What comes before the seed of an Ed25519 key, in PKCS #8 (RFC 8410).
const KEY_HEADING: [u8; 16] = *b"\x30\x2e\x02\x01\x00\x30\x05\x06\x03\x2b\x65\x70\x04\x22\x04\x20";
/// Members keep their data through an upgrade, so this never changes.
const KEY_CONTEXT: &str = "farline etcd authority 1";
const REREADING_INTERVAL: Duration = Duration::from_secs(1);
const READING_WAIT: Duration = Duration::from_millis(50);

/// What a member or a client of a guarded etcd shows and trusts, in PEM. Nothing in it expires, so no clock matters.
pub struct Credentials {
    /// The certificate of the authority.
    pub authority: String,
    /// One that it has signed.
    pub certificate: String,
    /// The key of that one.
    pub key: String,
}

impl ClusterName {
    /// Makes new ones, with which a server can be called by any of these `hosts`.
    pub fn credentials(&self, hosts: Vec<String>) -> Result<Credentials, Error> {
        issue(&self.secret()?, hosts)
            .map_err(|error| Error::Tls(format!("cannot make a certificate: {error}")))
    }
}

fn issue(secret: &[u8], hosts: Vec<String>) -> Result<Credentials, rcgen::Error> {
    let key_of = |seed: [u8; 32]| KeyPair::try_from([&KEY_HEADING[..], &seed].concat());
    let mut seed = [0; 32];
    getrandom::fill(&mut seed).map_err(|_| rcgen::Error::KeyGenerationUnavailable)?;
    let (signing_key, key) = (key_of(blake3::derive_key(KEY_CONTEXT, secret))?, key_of(seed)?);
    let (mut authority, mut holder) = (CertificateParams::default(), CertificateParams::new(hosts)?);
    authority.distinguished_name.push(DnType::CommonName, "farline authority");
    // A machine whose clock has lost its battery begins there.
    let first_day = rcgen::date_time_ymd(1970, 1, 1);
    (authority.not_before, holder.not_before) = (first_day, first_day);
    authority.is_ca = IsCa::Ca(BasicConstraints::Constrained(0));
    holder.distinguished_name.push(DnType::CommonName, "farline");
    Ok(Credentials {
        authority: authority.self_signed(&signing_key)?.pem(),
        certificate: holder.signed_by(&key, &Issuer::new(authority, signing_key))?.pem(),
        key: key.serialize_pem(),
    })
}

/// Follows the members that this machine remembers. A thread reads them, since a failover must not wait for a home
/// directory whose server may be the machine that has failed.
#[derive(Debug)]
pub(crate) struct Follower {
    cluster: ClusterName,
    read: Instant,
    reading: Option<Receiver<(Vec<String>, Arc<Past>)>>,
}

impl Follower {
    pub(crate) fn of(cluster: &ClusterName) -> Option<Follower> {
        cluster.is_guarded().then(|| Follower {
            cluster: cluster.clone(),
            read: Instant::now(),
            reading: None,
        })
    }

    /// The endpoints, and etcd's past, if those have been read since the last call.
    pub(crate) fn news(&mut self) -> Option<(Vec<String>, Arc<Past>)> {
        let mut wait = Duration::ZERO;
        if self.reading.is_none() && self.read.elapsed() > REREADING_INTERVAL {
            let (cluster, (sender, reading)) = (self.cluster.clone(), channel());
            std::thread::Builder::new()
                .name("etcd".into())
                .spawn(move || sender.send((cluster.endpoints(), cluster.past())))
                .ok()?;
            (self.read, self.reading, wait) = (Instant::now(), Some(reading), READING_WAIT);
        }
        self.reading.as_ref()?.recv_timeout(wait).ok().inspect(|_| self.reading = None)
    }
}
