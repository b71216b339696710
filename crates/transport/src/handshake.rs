//! How the two ends of a link prove to each other that they know the cluster's secret.
//!
//! ```text
//! endpoint   magic, version, purpose and protocol, nonce
//! agent      a CHALLENGE frame: nonce, proof       or a CLOSING frame that says what is wrong
//! endpoint   proof, and its first frames right behind it
//! ```
//!
//! A proof is a keyed hash of who gives it and all that went before. The secret never travels, but
//! what follows the handshake is neither encrypted nor signed, unless both ends use TLS. That starts
//! behind the endpoint's proof, so an unauthenticated connection never costs an agent a signature.
//!
//! The first two words, and the CLOSING frame that answers them, must stay as they are in every version. They
//! are how any two builds learn that they differ. So the reply to a hello is *bare*: it has no checksum.
//! Damage to a hello or a challenge spoils the proofs.

use farline_verbs::Fault;
use farline_verbs::VERSION;
use std::fmt;
use std::time::Duration;
use zerocopy::IntoBytes;

const MAGIC: u64 = u64::from_le_bytes(*b"farline\n");
/// Set beside the purpose by an endpoint that uses TLS.
const TLS_FLAG: u64 = 1 << 8;
/// The upper half of the purpose's word is the version of the protocol.
const PROTOCOL_SHIFT: u32 = 32;

pub const HELLO_WORDS: usize = 7;
pub const PROOF_WORDS: usize = 4;
/// An agent drops a connection that has not proved itself in this time.
pub const HANDSHAKE_LIMIT: Duration = Duration::from_secs(10);

pub type Proof = [u64; PROOF_WORDS];
type Nonce = [u64; 4];

/// What every member and client of one cluster knows, and nobody else.
#[derive(Clone)]
pub struct Secret {
    bytes: [u8; 32],
    pub(crate) uses_tls: bool,
    protocol: u32,
}

impl Secret {
    /// A new secret from the operating system's randomness.
    pub fn generate() -> Secret {
        Secret::from_bytes(zerocopy::transmute!(random_words::<4>()))
    }

    /// The secret that [`to_bytes`](Self::to_bytes) gave.
    pub fn from_bytes(bytes: [u8; 32]) -> Secret {
        Secret { bytes, uses_tls: false, protocol: 0 }
    }

    /// Says whether the links made with this secret use TLS. Both ends of a link must agree.
    #[must_use]
    pub fn with_tls(self, uses_tls: bool) -> Secret {
        Secret { uses_tls, ..self }
    }

    /// Gives the version of the protocol that is spoken over the links made with this secret. The fabric only
    /// sees to it that both ends agree.
    #[must_use]
    pub fn with_protocol(self, protocol: u32) -> Secret {
        Secret { protocol, ..self }
    }

    /// The secret, for storing where only its owner can read it.
    pub fn to_bytes(&self) -> [u8; 32] {
        self.bytes
    }

    fn prove(&self, prover: &str, hello: &Hello, nonce: &Nonce) -> Proof {
        let mut hasher = blake3::Hasher::new_keyed(&self.bytes);
        hasher.update(hello.0.as_bytes()).update(nonce.as_bytes()).update(prover.as_bytes());
        zerocopy::transmute!(*hasher.finalize().as_bytes())
    }
}

impl fmt::Debug for Secret {
    fn fmt(&self, formatter: &mut fmt::Formatter<'_>) -> fmt::Result {
        formatter.write_str("Secret(..)")
    }
}

pub fn random_words<const COUNT: usize>() -> [u64; COUNT] {
    let mut words = [0; COUNT];
    getrandom::fill(words.as_mut_bytes()).expect("the operating system supplies randomness");
    words
}

/// What an endpoint wants of the agent at the other end.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub enum Purpose {
    /// To carry out requests and take RPCs.
    Serve = 1,
    /// To forward requests to other agents.
    Relay = 2,
}

/// The first words on a link.
#[derive(Clone, Copy, Debug, Default)]
pub struct Hello(pub [u64; HELLO_WORDS]);

impl Hello {
    pub fn new(purpose: Purpose, secret: &Secret) -> Hello {
        let mut words = random_words();
        let flags = if secret.uses_tls { TLS_FLAG } else { 0 };
        let protocol = u64::from(secret.protocol) << PROTOCOL_SHIFT;
        words[..3].copy_from_slice(&[MAGIC, VERSION, purpose as u64 | flags | protocol]);
        Hello(words)
    }

    /// Refuses an unauthenticated connection as early as can be, since it may never send a whole hello.
    pub fn check_start(&self, arrived_bytes: usize, secret: &Secret) -> Result<(), Fault> {
        match self.0[..arrived_bytes / 8] {
            [magic, ..] if magic != MAGIC => {
                Err(Fault::Denied("the first 8 bytes are not those of farline's handshake".into()))
            }
            [_, version, ..] if version != VERSION => Err(Fault::Denied(format!(
                "wrong version: the endpoint speaks {version}, and the agent {VERSION}"
            ))),
            [_, _, third, ..] if third >> PROTOCOL_SHIFT != secret.protocol.into() => {
                Err(Fault::Denied(format!(
                    "wrong version: the endpoint speaks protocol {}, and the agent protocol {}",
                    third >> PROTOCOL_SHIFT,
                    secret.protocol
                )))
            }
            _ => Ok(()),
        }
    }

    /// Neither end ever falls back to the other's choice.
    pub fn check_tls(&self, secret: &Secret) -> Result<(), Fault> {
        let (with, without) = match (self.0[2] & TLS_FLAG != 0, secret.uses_tls) {
            (true, false) => ("endpoint", "agent"),
            (false, true) => ("agent", "endpoint"),
            _ => return Ok(()),
        };
        Err(Fault::Denied(format!(
            "the {with} uses TLS and the {without} does not: FARLINE_TLS must be the same for both"
        )))
    }

    pub fn purpose(&self) -> Purpose {
        if self.0[2] as u8 == Purpose::Relay as u8 { Purpose::Relay } else { Purpose::Serve }
    }

    /// The agent's challenge, and the proof that it must get back.
    pub fn challenge(&self, secret: &Secret) -> ([u64; 8], Proof) {
        let nonce = random_words();
        let challenge = zerocopy::transmute!([nonce, secret.prove("agent", self, &nonce)]);
        (challenge, secret.prove("endpoint", self, &nonce))
    }

    /// The endpoint's proof, if the agent's is right.
    pub fn respond(&self, secret: &Secret, challenge: &[u64]) -> Result<Proof, Fault> {
        let ([nonce, proof], []) = challenge.as_chunks() else {
            return Err(Fault::Denied("the agent's challenge is malformed".into()));
        };
        check_proof(proof, &secret.prove("agent", self, nonce))?;
        Ok(secret.prove("endpoint", self, nonce))
    }
}

pub fn check_proof(given: &Proof, expected: &Proof) -> Result<(), Fault> {
    // Hashes compare in constant time.
    let [given, expected] =
        [*given, *expected].map(|proof| blake3::Hash::from_bytes(zerocopy::transmute!(proof)));
    if given == expected {
        Ok(())
    } else {
        Err(Fault::Denied("wrong secret: the endpoint's and the agent's differ".into()))
    }
}
