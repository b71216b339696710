//! Shares a machine's memory out between a node's tables, its history and its log, so that the defaults fit in it even
//! when all three are full. Otherwise the kernel would kill every node alike.

use crate::machine;
use anyhow::{Result, ensure};
use farline_protocol::node::Settings;
use farline_protocol::redo::Sizes;

/// Left for batches in transit, the workers beside the node, and the system.
const RESERVE_BYTES: u64 = 1280 << 20;
/// Updates wait while the log is full, so a size that has lost its unit must not be taken at its word.
const LOG_BYTES_MIN: u64 = 1 << 20;
/// The redo log's queue must hold a few frames, however small the log is made.
const QUEUE_BYTES_MIN: u64 = 16 << 20;

/// What one node may spend. With `Option<u64>` it is what the operator has asked for.
#[derive(Clone, Copy, Debug, Default, PartialEq)]
pub struct Budget<T = u64> {
    /// For tables.
    pub memory_bytes: T,
    /// For the versions that snapshots read.
    pub history_bytes: T,
    /// For the log.
    pub log_bytes: T,
}

impl Budget {
    /// Gives the redo log's queue a quarter of the room for the log, since both hold chunks. The tables then have as much
    /// memory with a redo log as without, and so fit when that is turned on.
    pub(crate) fn take_queue(&mut self) -> Sizes {
        let bytes = (self.log_bytes / 4).min(Sizes::default().queue_bytes as u64);
        self.log_bytes -= bytes;
        Sizes::with_queue(bytes.max(QUEUE_BYTES_MIN) as usize)
    }
}

impl Budget<Option<u64>> {
    /// Fills in the defaults for each of `nodes` on this machine.
    pub fn complete(self, nodes: u64) -> Result<Budget> {
        self.within(machine::memory_bytes(), nodes)
    }

    fn within(self, total: u64, nodes: u64) -> Result<Budget> {
        let (least, most) = Settings::HISTORY_BYTES.into_inner();
        if let Some(bytes) = self.history_bytes {
            let range = format!("from {} KiB to {} GiB", least >> 10, most >> 30);
            ensure!((least..=most).contains(&bytes), "a node's history takes {range}, not {bytes} bytes");
        }
        if let Some(bytes) = self.log_bytes {
            let least = LOG_BYTES_MIN >> 20;
            ensure!(bytes >= LOG_BYTES_MIN, "a node's log takes at least {least} MiB, not {bytes} bytes");
        }
        let usual = Settings::default();
        let rings =
            |history: u64, log: u64| log.saturating_add(2 * history + history / 4).saturating_mul(nodes);
        // Under a snapshot, a slot of 64 bytes may have a link of 4 beside it.
        let links = total / 17;
        // The defaults shrink alike, until they fit beside the tables or take a quarter of the memory.
        let unasked = self.memory_bytes.map_or(0, |bytes| total.saturating_sub(bytes.saturating_mul(nodes)));
        let wanted = rings(usual.pinned_history_bytes, usual.log_bytes) + RESERVE_BYTES;
        let room = wanted.min(unasked.max(total / 4) - links);
        let shrink = |bytes: u64| (u128::from(bytes) * u128::from(room) / u128::from(wanted)) as u64;

        let history_bytes =
            self.history_bytes.unwrap_or(shrink(usual.pinned_history_bytes).max(least) / least * least);
        let log_bytes = self.log_bytes.unwrap_or(shrink(usual.log_bytes).max(LOG_BYTES_MIN));
        let left = (total - links - shrink(RESERVE_BYTES)).saturating_sub(rings(history_bytes, log_bytes));
        ensure!(
            left > 0 || self.memory_bytes.is_some(),
            "--history and --log leave nothing of {} MiB for tables: lower them, or give --memory",
            total >> 20
        );
        Ok(Budget { memory_bytes: self.memory_bytes.unwrap_or(left / nodes), history_bytes, log_bytes })
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn all_that_the_defaults_allow_fits_in_the_memory() {
        for (total, nodes) in [(1 << 29, 1), (4 << 30, 1), (16 << 30, 5), (128 << 30, 130)] {
            for log_bytes in [None, Some(total / nodes / 2)] {
                let it = Budget { log_bytes, ..Budget::default() }.within(total, nodes).unwrap();
                let each = it.memory_bytes * 17 / 16 + it.history_bytes * 9 / 4 + it.log_bytes;
                assert!(each * nodes < total, "{it:?} for {nodes} in {total}");
                assert!(log_bytes.is_some() || it.memory_bytes >= total / 4 * 3 / nodes, "{it:?}");
            }
        }
    }

    #[test]
    fn a_redo_logs_queue_comes_out_of_the_room_for_the_log() {
        for total in [4 << 30, 128 << 30] {
            let whole = Budget::default().within(total, 1).unwrap();
            let mut left = whole;
            let queue_bytes = left.take_queue().queue_bytes as u64;
            assert_eq!(Budget { log_bytes: left.log_bytes + queue_bytes, ..left }, whole);
        }
    }

    #[test]
    fn the_history_and_the_log_shrink_only_where_they_must() {
        for (total, memory_bytes) in [(32 << 30, None), (8 << 30, Some(1 << 30))] {
            let it = Budget { memory_bytes, ..Budget::default() }.within(total, 1).unwrap();
            assert_eq!((it.history_bytes, it.log_bytes), (512 << 20, 1 << 30));
        }
        assert!(Budget { log_bytes: Some(u64::MAX), ..Budget::default() }.within(8 << 30, 3).is_err());
    }
}
