//! The row names of pandas and R, which are left out. Row N is record N, so numbers that say otherwise are refused.

use anyhow::{Result, ensure};

#[derive(Default)]
pub struct RowNames {
    previous: Option<i64>,
}

impl RowNames {
    /// Takes the next row's name, if it has one that is an integer.
    #[inline]
    pub fn take(&mut self, name: Option<i64>) -> Result<()> {
        if let (Some(previous), Some(name)) = (std::mem::replace(&mut self.previous, name), name) {
            ensure!(
                previous.checked_add(1) == Some(name),
                "the index goes from {previous} to {name}, so either it or the order of the rows may give the records' \
                 ids; put the rows in the order of the records, and write them without the index, or give --id-column"
            );
        }
        Ok(())
    }
}
