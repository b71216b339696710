//! The transport: a network card in software, which carries out the verbs of `farline-verbs` over TCP.
//!
//! A node starts an [`Agent`] on its [`Memory`]. Others fill an [`Outbox`], and an [`Endpoint`]
//! carries it out. All that one endpoint sends to one agent is a *queue*. A queue travels on a
//! *link* of its own, or shares one with the other endpoints of its machine through a *relay*. A link that is down
//! goes round by a *bridge* on another machine, or between two nodes by a client's [`Ferry`]. [`paths`] decides which.

mod agent;
mod bulk;
mod checksum;
mod connection;
mod denials;
mod disorder;
mod endpoint;
mod ferry;
#[cfg(test)]
mod fingerprint;
mod frame;
mod glossary;
mod handshake;
mod idle_sockets;
mod knocker;
mod link;
mod local;
mod machine;
mod packing;
mod path_finder;
pub mod paths;
mod poller;
mod relay;
mod reserve;
mod reverse_connections;
mod socket;
mod tls;
mod waker;

pub use agent::{Agent, AgentCounters, AgentOptions, Rpc};
pub use denials::Denials;
pub use disorder::Disorder;
pub use endpoint::{Endpoint, FORMER_RELAY_SILENCE_LIMIT, RELAY_RETRY_AFTER};
pub use farline_verbs::VERSION;
pub use ferry::Ferry;
pub use handshake::{Secret, act_as_node};
pub use knocker::Knocker;
pub use machine::machine_back_off;
pub use packing::prepare_for_forks;
pub use paths::timing::{BRIDGED_INTERVAL, DIRECT_INTERVAL, SILENCE_LIMIT, WATCH_INTERVAL};
pub use paths::{Neighbours, RelayHealth, stall_detector};
pub use relay::{ALIVE_INTERVAL, cadence, grid, pacing};
pub use socket::set_source_address;
pub use waker::Waker;
