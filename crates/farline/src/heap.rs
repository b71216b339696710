//! Grows the heap of a client's thread before a failover needs it.
//!
//! glibc grows each thread's heap by `mprotect`, a few pages at a time, under one lock for the whole process. In a failover all
//! clients want a little more memory at once, for new links and the new map. On full cores each then waits for that lock behind
//! others that wait for a core, which has taken 4 s. A heap that has once been larger grows again without the lock
//! (journal/a-second-look-costs-a-failover.md).

use std::hint::black_box;

/// glibc would map a piece of 128 KiB by itself, outside the heap.
const PIECE_BYTES: usize = 120 << 10;
/// Several threads may share a heap.
const PIECES: usize = 16;

/// It costs addresses, and no memory.
pub(crate) fn grow_ahead() {
    black_box([(); PIECES].map(|()| Vec::<u8>::with_capacity(PIECE_BYTES)));
}
