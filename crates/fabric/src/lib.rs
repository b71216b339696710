//! The fabric: a network card in software.
//!
//! It serves READ, WRITE and CAS on registered memory under revocable keys, and knows nothing of
//! records, locks or updates. It promises no more than hardware does:
//!
//! - An aligned 64-byte line is read or written whole (R2). CAS on an aligned word is atomic.
//! - The lines of one READ are fetched in any order, and other operations land between them. The
//!   lines of one WRITE land in any order too.
//! - A WRITE may be held back. It is in memory once a later READ or CAS on the same queue has
//!   completed, which is called a *flush*.
//! - On one queue, WRITEs and CASes land in the order posted, and a READ sees those posted before
//!   it. A READ may be overtaken by any later operation that does not carry the *fence* flag.
//! - A key is checked when memory is touched, not when the request arrives (R1).
//! - A frame that is damaged on its way breaks its link, and nothing of it is used.
//!
//! A node starts an [`Agent`] on its [`Memory`]. Others fill an [`Outbox`], and an [`Endpoint`]
//! carries it out. All that one endpoint sends to one agent is a *queue*. A queue travels on a
//! *link* of its own, or shares one with the other endpoints of its machine through a *relay*.

mod agent;
mod checksum;
mod connection;
mod denials;
mod disorder;
mod endpoint;
#[cfg(test)]
mod fingerprint;
mod frame;
mod handshake;
mod link;
mod memory;
mod packing;
mod region;
mod relay;
pub mod rules;
mod tls;
pub mod verbs;
pub mod vigil;
mod waker;

pub use agent::{Agent, AgentCounters, AgentOptions, Call};
pub use denials::Denials;
pub use disorder::Disorder;
pub use endpoint::Endpoint;
pub use handshake::{Secret, VERSION};
pub use link::{SILENCE_LIMIT, WATCH_INTERVAL, set_source_address};
pub use memory::{Key, Memory, RegionId, Registry};
pub use region::{LINE_BYTES, LINE_WORDS, Line, Region, prefetch_all};
pub use verbs::{BODY_WORDS_MAX, Fault, Outbox, Peer, Request, Tag};
pub use waker::Waker;
