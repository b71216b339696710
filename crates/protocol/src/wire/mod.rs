//! What passes between processes: messages, and the layouts of registered memory.

pub mod excerpt;
pub mod forwarding;
pub mod layout;
pub mod message;
pub mod rescue;
pub mod snapshot;
pub mod version;

pub(crate) mod checks;
pub(crate) mod fanout;
pub(crate) mod inbox;
pub(crate) mod tags;
