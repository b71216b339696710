//! The transport: a network card in software, which carries out the verbs of `farline-verbs` over TCP.
//!
//! A node starts an [`Agent`] on its [`Memory`]. Others fill an [`Outbox`], and an [`Endpoint`]
//! carries it out. All that one endpoint sends to one agent is a *queue*. A queue travels on a
//! *link* of its own, or shares one with the other endpoints of its machine through a *relay*. A link that is down
//! goes round by a *bridge* on another machine, or between two nodes by a client's [`Ferry`].

mod agent;
mod call_backs;
mod checksum;
mod connection;
mod controls;
mod crawl_detector;
mod denials;
mod disorder;
mod endpoint;
mod ferry;
#[cfg(test)]
mod fingerprint;
mod frame;
mod handshake;
mod link;
mod machine;
mod packing;
mod relay;
mod reserve;
mod scouts;
mod slow_ways;
pub mod stall_detector;
mod tls;
mod trial;
mod waker;

pub use agent::{Agent, AgentCounters, AgentOptions, Rpc};
pub use controls::Controls;
pub use denials::Denials;
pub use disorder::Disorder;
pub use endpoint::{Endpoint, FORMER_RELAY_SILENCE_LIMIT, RELAY_RETRY_AFTER, RelayHealth};
pub use farline_verbs::VERSION;
pub use ferry::Ferry;
pub use handshake::Secret;
pub use link::{SILENCE_LIMIT, WATCH_INTERVAL, set_source_address};
pub use machine::machine_back_off;
pub use relay::{ALIVE_INTERVAL, pacing};
pub use scouts::{BRIDGED_INTERVAL, DIRECT_INTERVAL, Neighbours};
pub use waker::Waker;
