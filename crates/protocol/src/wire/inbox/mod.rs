//! What a writer posts to a node: its batch's changes, and updates for the combiner.
//!
//! ```text
//! heading   incarnation, batch, bytes of entries, words of forwarded updates                    (4 words)
//! groups    see `entries`
//! forwarded see `forwarding`; only on the sequencer
//! ```
//!
//! Each batch that has yet to settle has a place of its own in the inbox, with the heading at its start. A node
//! that a batch does not concern finds an older heading there, and old entries are never read as one.

mod changes;
mod entries;
mod grouping;
mod posted;
mod posts;
#[cfg(test)]
mod tests;

pub use changes::Changes;
pub use entries::{Entry, Group, groups};
pub use posted::{Posted, Session};
pub use posts::Posts;
