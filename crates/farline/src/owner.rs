//! The mark on a table that farline has made for its own use, and may therefore drop. A name proves nothing, since users
//! may choose any.
//!
//! The mark is the table's nonce, so it comes to be in one step with the table, and checkpoints keep it. One half is a
//! number that the *owner* has chosen, and the other a hash of that and the name. A table that is renamed has no owner.
//!
//! A keyed table is a user's, and may be renamed, so it has [marks of its own](farline_protocol::model::keyed).

use crate::{Client, Result, Schema, Table};
use farline_protocol::model::table::TableSpec;
use twox_hash::XxHash3_64;

/// Checkpoints hold such nonces, so this must never change.
fn mark(owner: u32, name: &str) -> u64 {
    u64::from(owner) << 32 | XxHash3_64::oneshot_with_seed(owner.into(), name.as_bytes()) >> 32
}

/// The number that a table was [created for](Client::create_table_for), unless it is a user's.
#[doc(hidden)]
pub fn owner_of(table: &TableSpec) -> Option<u32> {
    Some((table.nonce >> 32) as u32).filter(|&owner| mark(owner, &table.name) == table.nonce)
}

/// Whether farline has made both tables for one owner, or for one run. A run's own table, `job-RUN/run`, has another owner
/// than its group, `job-RUN-NONCE`.
#[doc(hidden)]
pub fn go_together(one: &TableSpec, other: &TableSpec) -> bool {
    fn run_of(table: &TableSpec) -> Option<&str> {
        let (front, rest) = table.name.strip_prefix("job-")?.split_once('/')?;
        match front.split_once('-') {
            Some((run, nonce)) => {
                (nonce.len() == 16 && u64::from_str_radix(nonce, 16).is_ok()).then_some(run)
            }
            None => (rest == "run").then_some(front),
        }
    }
    owner_of(one).zip(owner_of(other)).is_some_and(|(first, second)| {
        first == second || run_of(one).is_some_and(|run| run_of(other) == Some(run))
    })
}

impl Table {
    /// See [`owner_of`].
    #[doc(hidden)]
    pub fn owner(&self) -> Option<u32> {
        owner_of(&self.0.spec)
    }

    /// The owner for tables that are to go with this one. That is its own, if it has any.
    #[doc(hidden)]
    pub fn as_owner(&self) -> u32 {
        (self.0.spec.nonce >> 32) as u32
    }
}

impl Client {
    /// As [`create_table`](Self::create_table), with the mark of `owner`. If that has just such a table, it is returned.
    #[doc(hidden)]
    pub fn create_table_for(
        &mut self,
        owner: u32,
        name: &str,
        schema: &Schema,
        record_count: u64,
    ) -> Result<Table> {
        self.create_with_nonce(mark(owner, name), name, schema, record_count)
    }
}

#[cfg(test)]
mod tests {
    #[test]
    fn the_mark_is_the_one_that_checkpoints_hold() {
        assert_eq!(super::mark(7, "job/board"), 33_560_744_832);
    }
}
