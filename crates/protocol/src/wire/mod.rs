//! What passes between processes: messages, and the layouts of registered memory.

pub mod comeback;
pub mod directions;
pub mod disks;
pub mod fetching;
pub mod forwarding;
pub mod layout;
pub mod listening;
pub mod log;
pub mod message;
pub(crate) mod occupancy;
pub mod passing;
pub mod remnants;
pub(crate) mod scope;
pub mod snapshot;
pub mod steward;
pub mod stocktaking;
pub mod tail;
pub mod version;

pub(crate) mod checks;
pub(crate) mod delivery;
pub(crate) mod edits;
pub(crate) mod fanout;
pub(crate) mod heartbeat;
pub mod imaging;
pub(crate) mod inbox;
pub(crate) mod petition;
pub(crate) mod tags;
