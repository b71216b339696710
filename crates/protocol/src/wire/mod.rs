//! What passes between processes: messages, and the layouts of registered memory.

pub mod forwarding;
pub mod layout;
pub mod log;
pub mod message;
pub(crate) mod occupancy;
pub mod remnants;
pub mod snapshot;
pub mod version;

pub(crate) mod checks;
pub(crate) mod edits;
pub(crate) mod fanout;
pub(crate) mod heartbeat;
pub mod imaging;
pub(crate) mod inbox;
pub(crate) mod petition;
pub(crate) mod tags;
