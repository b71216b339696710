//! TLS 1.3 on a link, with keys that are derived from the cluster's secret, so that there are no
//! certificates to make or renew.
//!
//! Each end proves that it holds a raw public key (RFC 7250) which the other has derived too. An
//! agent's key depends on its address, so the network cannot pass one agent off as another. The keys
//! only sign: the traffic's own keys are fresh for each link.

use crate::Secret;
use crate::connection::{Inbound, Outbound};
use crate::socket::{Socket, read_some, unless_blocked};
use rustls::client::danger::{HandshakeSignatureValid, ServerCertVerified, ServerCertVerifier};
use rustls::client::{AlwaysResolvesClientRawPublicKeys, Resumption};
use rustls::crypto::{CryptoProvider, ring, verify_tls13_signature_with_raw_key};
use rustls::pki_types::{CertificateDer, PrivatePkcs8KeyDer, ServerName, UnixTime};
use rustls::server::AlwaysResolvesServerRawPublicKeys;
use rustls::server::danger::{ClientCertVerified, ClientCertVerifier};
use rustls::sign::CertifiedKey;
use rustls::version::TLS13;
use rustls::{
    ClientConfig, ClientConnection, DigitallySignedStruct, DistinguishedName, Error, ServerConfig,
    ServerConnection, SignatureScheme,
};
use std::io::{self, Write};
use std::net::SocketAddr;
use std::sync::Arc;

/// The most that one system call carries. It bounds what a link holds beside its frames.
const PIECE_BYTES: usize = 128 << 10;
/// What stands before the 32 bytes of an Ed25519 key in PKCS #8 (RFC 8410).
const KEY_PREFIX: &[u8] = b"\x30\x2e\x02\x01\x00\x30\x05\x06\x03\x2b\x65\x70\x04\x22\x04\x20";

/// The provider's first choice of key exchange is P-384, with which a handshake takes several times the processor's time.
/// A failover makes thousands of them at once.
#[expect(deprecated, reason = "ring has no post-quantum key exchange, but is small and quick to build")]
fn provider() -> Arc<CryptoProvider> {
    Arc::new(CryptoProvider { kx_groups: vec![ring::kx_group::X25519], ..ring::default_provider() })
}

/// One end of a link's TLS session.
#[derive(Debug)]
pub struct Tls {
    session: rustls::Connection,
    received: Box<[u8]>,
    /// What is ready for the socket.
    sealed: Vec<u8>,
}

impl Tls {
    /// The end of an endpoint that has called the agent at `agent`. `preamble` leaves first, as it is.
    pub fn for_endpoint(secret: &Secret, agent: SocketAddr, preamble: &[u8]) -> Tls {
        let mut config = ClientConfig::builder_with_provider(provider())
            .with_protocol_versions(&[&TLS13])
            .expect("the provider has TLS 1.3")
            .dangerous()
            .with_custom_certificate_verifier(Arc::new(Expected(agent_key(secret, agent))))
            .with_client_cert_resolver(Arc::new(AlwaysResolvesClientRawPublicKeys::new(endpoint_key(
                secret,
            ))));
        config.resumption = Resumption::disabled();
        let session = ClientConnection::new(Arc::new(config), agent.ip().into());
        Tls::new(session.expect("the configuration is whole").into(), preamble)
    }

    /// The end of the agent that others reach at `agent`.
    pub fn for_agent(secret: &Secret, agent: SocketAddr) -> Tls {
        let mut config = ServerConfig::builder_with_provider(provider())
            .with_protocol_versions(&[&TLS13])
            .expect("the provider has TLS 1.3")
            .with_client_cert_verifier(Arc::new(Expected(endpoint_key(secret))))
            .with_cert_resolver(Arc::new(AlwaysResolvesServerRawPublicKeys::new(agent_key(secret, agent))));
        config.send_tls13_tickets = 0;
        Tls::new(ServerConnection::new(Arc::new(config)).expect("the configuration is whole").into(), &[])
    }

    fn new(mut session: rustls::Connection, preamble: &[u8]) -> Tls {
        // `send` hands it one piece at a time.
        session.set_buffer_limit(None);
        Tls { session, received: vec![0; PIECE_BYTES].into(), sealed: preamble.to_vec() }
    }

    pub fn is_shaking_hands(&self) -> bool {
        self.session.is_handshaking()
    }

    pub fn has_unsent(&self) -> bool {
        !self.sealed.is_empty() || self.session.wants_write()
    }

    /// Reads once. Returns how many bytes came, and whether the socket may hold more. All that can be
    /// decrypted goes to `inbound`, since no event would announce what was left here.
    pub fn receive(&mut self, socket: &Socket, inbound: &mut Inbound) -> io::Result<(usize, bool)> {
        let bytes = read_some(socket, &mut self.received)?;
        let mut rest = &self.received[..bytes];
        while !rest.is_empty() {
            if self.session.read_tls(&mut rest)? == 0 {
                return Err(io::Error::other("TLS: closed by the other side"));
            }
            let state = self.session.process_new_packets().map_err(|error| match error {
                Error::DecryptError | Error::InvalidMessage(_) => io::Error::other(
                    inbound.damage.insert(format!("TLS: a record arrived damaged: {error}")).clone(),
                ),
                Error::General(why) => io::Error::other(format!("TLS: {why}")),
                other => io::Error::other(format!("TLS: {other}")),
            })?;
            let mut waiting_bytes = state.plaintext_bytes_to_read();
            while waiting_bytes > 0 {
                waiting_bytes -= inbound.fill(self.session.reader())?.0;
            }
        }
        Ok((bytes, bytes == PIECE_BYTES))
    }

    /// Writes until the socket is full or all that may leave has left, and returns how many bytes it took.
    pub fn send(&mut self, mut socket: &Socket, outbound: &mut Outbound) -> io::Result<usize> {
        let mut sent_bytes = 0;
        loop {
            if self.sealed.len() < PIECE_BYTES && !self.is_shaking_hands() {
                let piece = &outbound.unsent()[..outbound.unsent_bytes().min(PIECE_BYTES)];
                outbound.advance(self.session.writer().write(piece)?);
            }
            while self.session.wants_write() {
                self.session.write_tls(&mut self.sealed)?;
            }
            if self.sealed.is_empty() {
                return Ok(sent_bytes);
            }
            let bytes = unless_blocked(|| socket.write(&self.sealed))?.unwrap_or(0);
            self.sealed.drain(..bytes);
            sent_bytes += bytes;
            if !self.sealed.is_empty() {
                return Ok(sent_bytes);
            }
        }
    }
}

fn endpoint_key(secret: &Secret) -> Arc<CertifiedKey> {
    derive_key(secret, "endpoint")
}

fn agent_key(secret: &Secret, address: SocketAddr) -> Arc<CertifiedKey> {
    derive_key(secret, &format!("agent {} {}", address.ip(), address.port()))
}

fn derive_key(secret: &Secret, holder: &str) -> Arc<CertifiedKey> {
    let mut hasher = blake3::Hasher::new_derive_key("farline 2027-01-04 TLS signing key");
    let seed = hasher.update(&secret.to_bytes()).update(holder.as_bytes()).finalize();
    let private = PrivatePkcs8KeyDer::from([KEY_PREFIX, seed.as_bytes()].concat());
    let private = ring::sign::any_eddsa_type(&private).expect("any 32 bytes are an Ed25519 key");
    let public = private.public_key().expect("an Ed25519 key has a public half").to_vec();
    Arc::new(CertifiedKey::new(vec![public.into()], private))
}

/// Accepts only the holder of this key.
#[derive(Debug)]
struct Expected(Arc<CertifiedKey>);

impl Expected {
    fn check(&self, shown: &CertificateDer) -> Result<(), Error> {
        if *shown == self.0.cert[0] {
            return Ok(());
        }
        Err(Error::General(
            "the other side has the wrong key: is a node reached at an address that it does not advertise?"
                .into(),
        ))
    }
}

/// The methods that rustls asks of both kinds of verifier.
macro_rules! signature_checks {
    () => {
        fn verify_tls12_signature(
            &self,
            _: &[u8],
            _: &CertificateDer,
            _: &DigitallySignedStruct,
        ) -> Result<HandshakeSignatureValid, Error> {
            Err(Error::General("only TLS 1.3 is spoken".into()))
        }

        fn verify_tls13_signature(
            &self,
            message: &[u8],
            key: &CertificateDer,
            signature: &DigitallySignedStruct,
        ) -> Result<HandshakeSignatureValid, Error> {
            let algorithms = &provider().signature_verification_algorithms;
            verify_tls13_signature_with_raw_key(message, &key.as_ref().into(), signature, algorithms)
        }

        fn supported_verify_schemes(&self) -> Vec<SignatureScheme> {
            vec![SignatureScheme::ED25519]
        }

        fn requires_raw_public_keys(&self) -> bool {
            true
        }
    };
}

impl ServerCertVerifier for Expected {
    fn verify_server_cert(
        &self,
        shown: &CertificateDer,
        _: &[CertificateDer],
        _: &ServerName,
        _: &[u8],
        _: UnixTime,
    ) -> Result<ServerCertVerified, Error> {
        self.check(shown).map(|()| ServerCertVerified::assertion())
    }

    signature_checks!();
}

impl ClientCertVerifier for Expected {
    fn root_hint_subjects(&self) -> &[DistinguishedName] {
        &[]
    }

    fn verify_client_cert(
        &self,
        shown: &CertificateDer,
        _: &[CertificateDer],
        _: UnixTime,
    ) -> Result<ClientCertVerified, Error> {
        self.check(shown).map(|()| ClientCertVerified::assertion())
    }

    signature_checks!();
}

#[cfg(test)]
mod tests {
    use super::*;

    /// Has `from` say all that it has to say, and `to` take it in.
    fn pass(from: &mut Tls, to: &mut Tls) -> Result<(), Error> {
        let mut bytes = Vec::new();
        while from.session.wants_write() {
            from.session.write_tls(&mut bytes).unwrap();
        }
        to.session.read_tls(&mut &bytes[..]).unwrap();
        to.session.process_new_packets().map(drop)
    }

    #[test]
    fn keys_are_exchanged_by_x25519_in_one_round_trip() {
        let (secret, address) = (Secret::generate(), SocketAddr::from(([127, 0, 0, 1], 1)));
        let mut endpoint = Tls::for_endpoint(&secret, address, &[]);
        let mut agent = Tls::for_agent(&secret, address);
        pass(&mut endpoint, &mut agent).unwrap();
        pass(&mut agent, &mut endpoint).unwrap();
        assert!(!endpoint.is_shaking_hands());
        let group = endpoint.session.negotiated_key_exchange_group().unwrap();
        assert_eq!(group.name(), rustls::NamedGroup::X25519);
    }

    /// Someone who sits between two members can pass their proofs of the secret on, and then speak TLS.
    #[test]
    fn an_agent_accepts_only_an_endpoint_with_the_derived_key() {
        let (secret, address) = (Secret::generate(), SocketAddr::from(([127, 0, 0, 1], 1)));
        let shake_hands = |own_secret: &Secret| {
            let own_key = AlwaysResolvesClientRawPublicKeys::new(endpoint_key(own_secret));
            let config = ClientConfig::builder_with_provider(provider())
                .with_protocol_versions(&[&TLS13])?
                .dangerous()
                .with_custom_certificate_verifier(Arc::new(Expected(agent_key(&secret, address))))
                .with_client_cert_resolver(Arc::new(own_key));
            let mut endpoint =
                Tls::new(ClientConnection::new(Arc::new(config), address.ip().into())?.into(), &[]);
            let mut agent = Tls::for_agent(&secret, address);
            pass(&mut endpoint, &mut agent)?;
            pass(&mut agent, &mut endpoint)?;
            pass(&mut endpoint, &mut agent).map(|()| agent.is_shaking_hands())
        };
        assert_eq!(shake_hands(&secret), Ok(false));
        assert!(shake_hands(&Secret::generate()).unwrap_err().to_string().contains("wrong key"));
    }
}
