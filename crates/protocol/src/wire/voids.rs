//! How a writer tells the sequencer which of a batch's guarded updates are void (G2).
//!
//! ```text
//! names  check | how many there are | their guards, of 16 bits each
//! ```
//!
//! They go before the ready line, but a request that came by another way may overwrite them late. So every batch has them,
//! and the sequencer takes no batch whose names fail their check.

use crate::model::ids::BatchNumber;
use crate::wire::inbox::Session;
use crate::wire::layout::{self, INBOXES, VOIDS_BYTES};
use farline_verbs::{Region, WorkRequest};
use zerocopy::IntoBytes;

const HEADING_BYTES: u64 = 16;
/// The most guarded updates in a batch. Their guards count from 1.
pub const GUARDS_MAX: usize = (VOIDS_BYTES - HEADING_BYTES) as usize / 2;

fn check(writer: Session, batch: BatchNumber, guards: &[u16]) -> u64 {
    let seed = twox_hash::XxHash3_64::oneshot([writer.incarnation.0, batch.0].as_bytes());
    twox_hash::XxHash3_64::oneshot_with_seed(seed, guards.as_bytes())
}

pub fn write(request: &mut WorkRequest, writer: Session, batch: BatchNumber, guards: &[u16]) {
    let mut words = vec![0; 2 + guards.len().div_ceil(4)];
    words[..2].copy_from_slice(&[check(writer, batch, guards), guards.len() as u64]);
    words[2..].as_mut_bytes()[..size_of_val(guards)].copy_from_slice(guards.as_bytes());
    request.write(INBOXES, layout::voids_offset(writer.writer_id, batch), &words);
}

/// The guards in rising order, if they have come.
pub fn read(inboxes: &Region, writer: Session, batch: BatchNumber) -> Option<Vec<u16>> {
    let offset = layout::voids_offset(writer.writer_id, batch);
    let [expected, count, ..] = inboxes.read_line(offset);
    let count = GUARDS_MAX.min(count as usize);
    let words = inboxes.settled(offset + HEADING_BYTES, count.div_ceil(4));
    let mut guards =
        Vec::from_iter(words.flat_map(|word| [0, 16, 32, 48].map(|at| (word >> at) as u16)).take(count));
    let is_whole = check(writer, batch, &guards) == expected;
    guards.sort_unstable();
    is_whole.then_some(guards)
}
