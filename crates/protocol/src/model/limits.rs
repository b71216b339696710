//! How many there can be of each thing, and the ids that are set aside.

use crate::model::ids::{TableId, WriterId};

/// The most writers at one time, the combiner included. A client that only reads takes no writer id.
/// That is eight on each of the most members, and some to spare.
pub const WRITERS_MAX: usize = 8 * MEMBERS_MAX + 128;
/// The most members of a map.
pub const MEMBERS_MAX: usize = 1024;
/// The writer id of the combiner.
pub const COMBINER_ID: WriterId = WriterId(0);
/// The most batches of one writer whose cuts have yet to close.
pub const BATCHES_IN_FLIGHT: usize = 16;
/// D1: the most cuts that have closed, and that some active member has yet to apply. Even the quickest last a second.
pub const LAGGING_CUTS_MAX: usize = 4096;
/// And the most [entries](crate::model::metadata::Cut::entries) that they have in all, so that one message holds them.
pub const LAGGING_ENTRIES_MAX: usize = 512 << 10;
/// The most updates that one writer has with the combiner.
pub const FORWARDED_MAX: usize = 8192;
/// So many writer ids may have that many, and the others a sixteenth. Or their outcomes would not fit in one message.
const FULLY_FORWARDING_IDS: u16 = 1024;
/// A writer forwards no further update while those with the combiner have this many steps, of 24 bytes each.
pub const FORWARDED_STEPS_MAX: usize = 1 << 14;
/// Table ids start above the fixed regions.
pub const FIRST_TABLE: TableId = TableId(16);

/// The most load that all writers together have under way, for each active member. It bounds a node's inboxes and
/// the plan of a cut. [`load_bytes`](crate::model::update::load_bytes) says what counts.
const LOAD_PER_MEMBER_BYTES: usize = 96 << 20;

/// The most updates that the writer with this id has with the combiner.
pub const fn forwarded_max(writer_id: WriterId) -> usize {
    if writer_id.0 < FULLY_FORWARDING_IDS { FORWARDED_MAX } else { FORWARDED_MAX / 16 }
}

/// The load that a cluster with so many active members takes at a time.
pub fn cluster_load_bytes(members: usize) -> usize {
    members * LOAD_PER_MEMBER_BYTES
}

/// The part of that which one of so many writers may have under way.
pub fn share_bytes(members: usize, writers: usize) -> usize {
    cluster_load_bytes(members) / writers.clamp(1, WRITERS_MAX)
}

/// A steward also has the shares of its `workers`, which count among the `sharers` for a while whenever they have made updates
/// themselves. But it needs no more than its machine's part, which the `halvings` shrink as they do a share.
pub fn stewards_share_bytes(members: usize, sharers: usize, halvings: u32, workers: usize) -> usize {
    let share = share_bytes(members, sharers);
    (workers * share).min(LOAD_PER_MEMBER_BYTES.checked_shr(halvings).unwrap_or(0)).max(share)
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn a_steward_has_about_its_machines_part_however_many_workers_count_as_busy() {
        for (busy, halvings) in [64, 72, 130, 300, 576].into_iter().flat_map(|busy| [(busy, 0), (busy, 3)]) {
            let part = LOAD_PER_MEMBER_BYTES >> halvings;
            let share = stewards_share_bytes(64, busy << halvings, halvings, 8);
            assert!((part / 8 * 7..=part).contains(&share), "{busy} {halvings}");
            assert_eq!(stewards_share_bytes(64, busy, 0, 1), share_bytes(64, busy));
        }
    }
}
