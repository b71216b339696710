//! Records that an operator has given up, in a salvage.

use crate::rpc::Rpc;
use crate::{Client, Error, Result, Table};
use farline_protocol::model::damaged;

impl Table {
    /// Whether a restore has brought it back in place of a table with this `name`, which had lost records.
    #[doc(hidden)]
    pub fn is_damaged_copy_of(&self, name: &str) -> bool {
        self.copied_names().any(|it| it == name)
    }

    /// The names that the table of which it is such a copy may have had. A copy is numbered if its name was taken.
    #[doc(hidden)]
    pub fn copied_names(&self) -> impl Iterator<Item = &str> {
        let rest = self.name().strip_prefix(damaged::PREFIX);
        let numbered = rest.and_then(|it| it.split_once('-')).filter(|it| it.0.parse::<u16>().is_ok());
        rest.into_iter().chain(numbered.map(|it| it.1))
    }
}

impl Client {
    /// The ids of the table's records that a salvage has given up, in rising order.
    pub fn lost_ids(&mut self, table: &Table) -> Result<impl Iterator<Item = u64> + use<>> {
        let table = self.reopen_table(table)?;
        Ok(self.description().losses().lost_ids(table.shape()))
    }

    /// A client that has been idle may have missed a salvage. No read succeeds under the map from before it, so reading any
    /// record `id` brings the news, and costs the sequencer nothing.
    pub(crate) fn learn_of_losses(&mut self, table: &Table, id: u64) -> Result<()> {
        self.begin_call().read(table, &[id]).map(drop)
    }

    /// Refuses work in many steps before the first, if one of them is known to need a lost record.
    pub fn check_not_lost(&self, table: &Table, mut ids: impl Iterator<Item = u64>) -> Result<()> {
        let (losses, entry) = (self.description().losses(), self.description().table(self.id_of(table)?));
        let Some(shape) = entry.map(|entry| entry.shape).filter(|&shape| losses.affect(shape)) else {
            return Ok(());
        };
        let lost = ids.find(|&id| id < shape.record_count && losses.is_lost(shape.place(id)));
        lost.map_or(Ok(()), |id| Err(Error::Lost { table: table.name().into(), id }))
    }
}
