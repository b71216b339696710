//! What a writer posts to a node: its batch's changes, and updates for the combiner.
//!
//! ```text
//! heading    see `heading`
//! ruling     zeros, over which the node writes its length in words and the ruling; on the sequencer and the writer's local node
//! groups     see `entries`
//! forwarded  see `forwarding`; only on the sequencer
//! petition   see `petition`; only on the sequencer
//! ```
//!
//! Each batch that has yet to settle has a place of its own in the inbox, with the heading at its start. A node
//! that a batch does not concern finds an older heading there. So does one whose post is missing, and only the cut's
//! count of the `recipients` tells the two apart. The heading's checksum shows a post that is torn or overwritten.
//! A partner's `copies` of other members' posts lie at the end of the same place.

mod changes;
mod columns;
mod commuting;
mod copies;
mod entries;
mod grouping;
mod heading;
mod posted;
mod posts;
mod recipients;
#[cfg(test)]
mod tests;
mod updates;

pub use changes::Changes;
pub use copies::Copy;
pub use entries::{Entry, Group, groups};
pub use posted::{Posted, Session};
pub use posts::{Enclosures, Posts};
pub use recipients::Recipients;
pub use updates::Updates;
