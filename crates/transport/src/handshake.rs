//! How the two ends of a link prove to each other that they know the cluster's secret.
//!
//! ```text
//! endpoint   magic, version, purpose and protocol, nonce
//! agent      a CHALLENGE frame: nonce, age, hints, proof       or a CLOSING frame that says what is wrong
//! endpoint   proof, and its first frames right behind it
//! ```
//!
//! A proof is a keyed hash of who gives it, all that went before, the cluster's name and the agent's address. So
//! whoever listens where a node used to cannot pass a call on to another node. Nor can it keep the call until a
//! node has started at that very address, since an endpoint proves nothing to an agent that is younger than its call.
//!
//! The secret never travels, but what follows the handshake is neither encrypted nor signed, unless both ends use
//! TLS. That starts behind the endpoint's proof, so an unauthenticated connection never costs an agent a signature.
//!
//! The first two words, and the CLOSING frame that answers them, must stay as they are in every version. They
//! are how any two builds learn that they differ. So the reply to a hello is *bare*: it has no checksum.
//! Damage to a hello or a challenge spoils the proofs.

use crate::checksum::Place;
use farline_verbs::Fault;
use farline_verbs::VERSION;
use std::fmt;
use std::net::SocketAddr;
use std::sync::atomic::{AtomicBool, Ordering::Relaxed};
use std::time::Duration;
use zerocopy::IntoBytes;

const MAGIC: u64 = u64::from_le_bytes(*b"farline\n");
/// Set beside the purpose by an endpoint that uses TLS.
const TLS_FLAG: u64 = 1 << 8;
/// Set there by an endpoint that is a node's.
const NODE_FLAG: u64 = 1 << 9;
/// The upper half of the purpose's word is the version of the protocol.
const PROTOCOL_SHIFT: u32 = 32;

const WRONG_SECRET: &str = "wrong secret: the endpoint's and the agent's differ";

pub const HELLO_WORDS: usize = 7;
pub const PROOF_WORDS: usize = 4;
/// An agent drops a connection that has not proved itself in this time.
pub const HANDSHAKE_LIMIT: Duration = Duration::from_secs(10);

pub type Proof = [u64; PROOF_WORDS];
/// What an agent says before its proof: two random words, its age in microseconds, and its hints.
type Statement = [u64; 4];

static IS_IN_NODE: AtomicBool = AtomicBool::new(false);

/// Says that this process is a node, so every secret that it makes from now on is [a node's](Secret::for_node). That
/// covers the clients with which it takes and restores checkpoints.
pub fn act_as_node() {
    IS_IN_NODE.store(true, Relaxed);
}

/// What every member and client of one cluster knows, and nobody else.
#[derive(Clone)]
pub struct Secret {
    bytes: [u8; 32],
    pub(crate) uses_tls: bool,
    pub(crate) is_for_node: bool,
    protocol: u32,
    cluster: String,
}

impl Secret {
    /// A new secret from the operating system's randomness.
    pub fn generate() -> Secret {
        Secret::from_bytes(zerocopy::transmute!(random_words::<4>()))
    }

    /// The secret that [`to_bytes`](Self::to_bytes) gave.
    pub fn from_bytes(bytes: [u8; 32]) -> Secret {
        Secret {
            bytes,
            uses_tls: false,
            is_for_node: IS_IN_NODE.load(Relaxed),
            protocol: 0,
            cluster: String::new(),
        }
    }

    /// Says whether the links made with this secret use TLS. Both ends of a link must agree.
    #[must_use]
    pub fn with_tls(self, uses_tls: bool) -> Secret {
        Secret { uses_tls, ..self }
    }

    /// Says that the links opened with this secret are a node's. An agent admits those when it has no room for clients.
    #[must_use]
    pub fn for_node(self) -> Secret {
        Secret { is_for_node: true, ..self }
    }

    /// Gives the version of the protocol that is spoken over the links made with this secret. The fabric only
    /// sees to it that both ends agree.
    #[must_use]
    pub fn with_protocol(self, protocol: u32) -> Secret {
        Secret { protocol, ..self }
    }

    /// Names the cluster, since two may have been given one secret. Both ends of a link must agree.
    #[must_use]
    pub fn with_cluster(self, name: &str) -> Secret {
        Secret { cluster: name.into(), ..self }
    }

    /// The same for links that must not leave the machine which has this `identity`.
    pub(crate) fn confined_to(self, identity: &str) -> Secret {
        Secret { cluster: format!("{} on {identity}", self.cluster), ..self }
    }

    /// The secret, for storing where only its owner can read it.
    pub fn to_bytes(&self) -> [u8; 32] {
        self.bytes
    }

    /// A number that is the same for all who have this secret and cluster and give these `words`, and tells nothing of them.
    pub(crate) fn scope(&self, words: &str) -> u64 {
        self.sign(words)[0]
    }

    /// The same, but long enough to prove that one has the secret.
    pub fn sign(&self, words: &str) -> [u64; 4] {
        let hash = blake3::keyed_hash(&self.bytes, format!("scope {words} {}", self.cluster).as_bytes());
        zerocopy::transmute!(*hash.as_bytes())
    }

    fn prove(&self, prover: &str, hello: &Hello, statement: &Statement, agent: SocketAddr) -> Proof {
        let mut hasher = blake3::Hasher::new_keyed(&self.bytes);
        hasher.update(hello.0.as_bytes()).update(statement.as_bytes());
        hasher.update(format!("{prover} {} {} {}", agent.ip(), agent.port(), self.cluster).as_bytes());
        zerocopy::transmute!(*hasher.finalize().as_bytes())
    }

    /// For the fingerprint, so that a change to what a proof covers takes a new version.
    #[cfg(test)]
    pub(crate) fn sample_proof(&self) -> Proof {
        self.prove("agent", &Hello::default(), &[1, 2, 3, 4], SocketAddr::from(([127, 0, 0, 1], 5)))
    }

    /// 16 bits each that depend on the secret, on the cluster's name and on the agent's address. They decide nothing,
    /// but let an endpoint say why a proof is wrong.
    fn hints(&self, agent: SocketAddr) -> [u16; 4] {
        let hint = |of: &str| {
            let hash = blake3::keyed_hash(&self.bytes, format!("hint {of}").as_bytes());
            u16::from_le_bytes([hash.as_bytes()[0], hash.as_bytes()[1]])
        };
        [hint(""), hint(&self.cluster), hint(&format!("{} {}", agent.ip(), agent.port())), 0]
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
#[derive(Clone, Copy, Debug, PartialEq, Eq, Hash)]
pub enum Purpose {
    /// To carry out requests and take RPCs.
    Serve = 1,
    /// To forward requests to other agents.
    Relay = 2,
    /// To keep the connection, for a link of its node that finds no other way.
    Ferry = 3,
    /// To keep the connection, for a bridge to the caller.
    Reverse = 4,
}

/// The first words on a link.
#[derive(Clone, Copy, Debug, Default)]
pub struct Hello(pub [u64; HELLO_WORDS]);

impl Hello {
    pub fn new(purpose: Purpose, secret: &Secret) -> Hello {
        let mut words = random_words();
        let flags =
            if secret.uses_tls { TLS_FLAG } else { 0 } | if secret.is_for_node { NODE_FLAG } else { 0 };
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

    /// Whether the link is to have TLS at an agent with this secret. An offer or a call back only carries another link.
    pub fn needs_tls(&self, secret: &Secret) -> bool {
        secret.uses_tls && !matches!(self.purpose(), Purpose::Ferry | Purpose::Reverse)
    }

    /// Neither end ever falls back to the other's choice.
    pub fn check_tls(&self, secret: &Secret) -> Result<(), Fault> {
        let (with, without) = match (self.0[2] & TLS_FLAG != 0, self.needs_tls(secret)) {
            (true, false) => ("endpoint", "agent"),
            (false, true) => ("agent", "endpoint"),
            _ => return Ok(()),
        };
        Err(Fault::Denied(format!(
            "the {with} uses TLS and the {without} does not: FARLINE_TLS must be the same for both"
        )))
    }

    pub fn is_from_node(&self) -> bool {
        self.0[2] & NODE_FLAG != 0
    }

    pub fn purpose(&self) -> Purpose {
        let is_named = |&purpose: &Purpose| purpose as u8 == self.0[2] as u8;
        [Purpose::Relay, Purpose::Ferry, Purpose::Reverse]
            .into_iter()
            .find(is_named)
            .unwrap_or(Purpose::Serve)
    }

    /// Where the count of the link's frames starts: those from the endpoint, and those from the agent.
    pub fn first_places(&self) -> [Place; 2] {
        let random = self.0[HELLO_WORDS - 1];
        [Place(random as u32), Place((random >> 32) as u32)]
    }

    /// The challenge of the agent that has been listening at `agent` for `age`, and what it may get back.
    pub fn challenge(&self, secret: &Secret, agent: SocketAddr, age: Duration) -> ([u64; 8], Replies) {
        let [first, second] = random_words();
        let statement = [first, second, age.as_micros() as u64, zerocopy::transmute!(secret.hints(agent))];
        let [own, proof, withdrawal] =
            ["agent", "endpoint", "withdrawal"].map(|prover| secret.prove(prover, self, &statement, agent));
        (zerocopy::transmute!([statement, own]), Replies { proof, withdrawal })
    }

    /// The reply of an endpoint that began to call `agent` so long ago, if the agent's proof is right. A call of
    /// the greatest age is always withdrawn.
    pub fn respond(
        &self,
        secret: &Secret,
        (agent, call_age): (SocketAddr, Duration),
        challenge: &[u64],
    ) -> Result<(Reply, Proof), Fault> {
        let ([statement @ [_, _, age, hints], proof], []) = challenge.as_chunks() else {
            return Err(Fault::Denied("the agent's challenge is malformed".into()));
        };
        let prove = |prover| secret.prove(prover, self, statement, agent);
        if !are_equal(proof, &prove("agent")) {
            let (theirs, ours): ([u16; 4], _) = (zerocopy::transmute!(*hints), secret.hints(agent));
            let why = match (0..3).find(|&index| theirs[index] != ours[index]) {
                Some(0) => WRONG_SECRET,
                Some(1) => "wrong cluster: the agent has the same secret, but its cluster has another name",
                Some(_) => "wrong address: the agent that answers here advertises another",
                None => "the handshake was damaged on its way",
            };
            return Err(Fault::Denied(why.into()));
        }
        Ok(if Duration::from_micros(*age) < call_age {
            (Reply::Withdrawal, prove("withdrawal"))
        } else {
            (Reply::Proof, prove("endpoint"))
        })
    }
}

/// What an endpoint that knows the secret says to a challenge.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub enum Reply {
    /// The link is open.
    Proof,
    /// Somebody else may have had the agent's address when the call began, so the endpoint calls again.
    Withdrawal,
}

/// The words by which an agent knows each [`Reply`].
pub struct Replies {
    proof: Proof,
    withdrawal: Proof,
}

impl Replies {
    pub fn recognise(&self, given: &Proof) -> Result<Reply, Fault> {
        if are_equal(given, &self.proof) {
            Ok(Reply::Proof)
        } else if are_equal(given, &self.withdrawal) {
            Ok(Reply::Withdrawal)
        } else {
            Err(Fault::Denied(WRONG_SECRET.into()))
        }
    }
}

/// Hashes compare in constant time.
fn are_equal(given: &Proof, expected: &Proof) -> bool {
    let hash = |proof: &Proof| blake3::Hash::from_bytes(zerocopy::transmute!(*proof));
    hash(given) == hash(expected)
}
