//! The room that checkpoints and the redo log leave on a disk. Others write there too, and etcd ends if it cannot.

use rustix::fs::StatVfs;

/// They leave so much of a disk, or this part of a small one.
const RESERVE_BYTES_MAX: u64 = 256 << 20;
const RESERVE_DIVISOR: u64 = 16;

/// What a disk has beyond the reserve, if it says.
pub fn spare_bytes(disk: &StatVfs) -> Option<i64> {
    let [free, whole] = [disk.f_bavail, disk.f_blocks].map(|blocks| blocks.saturating_mul(disk.f_frsize));
    free.checked_signed_diff(RESERVE_BYTES_MAX.min(whole / RESERVE_DIVISOR)).filter(|_| whole > 0)
}
