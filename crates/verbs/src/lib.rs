//! The verbs of the fabric, with no sockets: regions, keys, and the [`Outbox`] in which work is posted.
//!
//! The protocol is written against this crate alone, and `farline-transport` or the simulator carries
//! the work out. All of the project's unsafe code outside the C binding is in `region.rs`.
//!
//! The fabric serves READ, WRITE and CAS on registered memory under revocable keys, and knows nothing of
//! records, locks or updates. It promises no more than hardware does:
//!
//! - An aligned 64-byte line is read or written whole (R2). CAS on an aligned word is atomic.
//! - The lines of one READ are fetched in any order, and other operations land between them. The
//!   lines of one WRITE land in any order too.
//! - A WRITE may be held back. It is in memory once a later READ or CAS on the same queue has
//!   completed, which is called a *flush*.
//! - On one queue, WRITEs and CASes land in the order posted, and a READ sees those posted before
//!   it. A READ may be overtaken by any later operation that does not carry the *fence* flag.
//! - A [GATHER](gather) is a READ in all of this. It is the one verb that an ordinary card lacks.
//! - A key is checked when memory is touched, not when the request arrives (R1).
//! - A frame that is damaged on its way breaks its link, and nothing of it is used.

mod back_off;
pub mod gather;
mod memory;
pub mod outbox;
mod peers;
mod region;
pub mod rules;
mod scattered;
pub mod shortage;
pub mod sizes;

pub use back_off::BackOff;
pub use memory::{Key, Memory, RegionId, Registry};
pub use outbox::{BODY_WORDS_MAX, Fault, Outbox, Peer, Tag, WorkRequest};
pub use peers::Destination;
pub use region::{BURST, Intent, LINE_BYTES, LINE_WORDS, Line, Region, prefetch_all, prefetch_burst};
pub use scattered::{HUGE_PAGE_BYTES, Scattered};

/// How long the fabric's timers keep a queue on a path that is down, stalls or crawls, while another works.
pub const PATH_CHANGE_MAX: std::time::Duration = std::time::Duration::from_millis(1600);

/// The version of the verbs, and of the handshake and the frames in which the transport carries them.
pub const VERSION: u64 = 20;
