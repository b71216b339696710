//! The handshake as one who has the secret can make it, written apart from the transport's own.

use crate::rig::secret;
use std::net::SocketAddr;
use zerocopy::IntoBytes;

pub const HELLO_BYTES: usize = 56;
pub const PROOF_BYTES: usize = 32;
/// A header, the agent's statement, and its proof.
pub const CHALLENGE_BYTES: usize = 88;

pub fn prove(prover: &str, hello: &[u8], challenge: &[u8], agent: SocketAddr) -> [u8; PROOF_BYTES] {
    let rest = format!("{prover} {} {} ", agent.ip(), agent.port());
    blake3::keyed_hash(&secret().to_bytes(), &[hello, &challenge[24..56], rest.as_bytes()].concat()).into()
}

/// Makes a challenge that of an agent which has long been listening at `address`.
pub fn readdress(hello: &[u8], challenge: &mut [u8], address: SocketAddr) {
    challenge[40..48].copy_from_slice(u64::MAX.as_bytes());
    let proof = prove("agent", hello, challenge, address);
    challenge[56..].copy_from_slice(&proof);
}

/// The places of the first frame from the endpoint, and of the first from the agent.
pub fn first_places(hello: &[u8]) -> [u32; 2] {
    [48, 52].map(|start| u32::from_le_bytes(hello[start..start + 4].try_into().unwrap()))
}
