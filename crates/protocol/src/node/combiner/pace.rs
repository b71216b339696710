//! How often the combiner may call many members. No promise depends on it.
//!
//! Its requests pass no relay, and each round of them follows the last at once. Among hundreds of members that would take
//! all the packets that the sequencer's machine has to spare. The cuts would then be slow, which sends it more updates.

use crate::Time;
use crate::node::context::Role;
use crate::timing::PATIENCE;
use farline_verbs::sizes::{GRID_MIN, SMALL_MAX};
use std::time::Duration;

const PER_REQUEST: Duration = Duration::from_millis(1);

/// When a round of so many `requests`, which leaves `now`, may be followed by the next. A writer that has let a lock go
/// must be seen to, long before it could be evicted for keeping it.
pub fn next_round(now: Time, role: &Role, requests: usize) -> Time {
    let paced = if role.map.members.len() >= GRID_MIN { requests.saturating_sub(SMALL_MAX) } else { 0 };
    now + (PER_REQUEST * paced as u32).min(PATIENCE / 4)
}
