//! Which fields of which records the rows of a load go to.

use farline::Fields;

use crate::files::{Ids, Wanted};

pub struct Target {
    pub fields: Fields,
    pub wanted: Wanted,
}

impl Target {
    pub fn new(fields: Fields, is_a_choice: bool, ids: Ids) -> Target {
        let (table, chosen) = (fields.table().schema().clone(), fields.schema().clone());
        Target { fields, wanted: Wanted { table, chosen, is_a_choice, ids, has_names: false } }
    }

    /// The id and the fields of each row of a `piece`, which follows so many `earlier` rows.
    pub fn rows<'a>(
        &'a self,
        earlier: u64,
        piece: &'a [u8],
    ) -> impl ExactSizeIterator<Item = (u64, &'a [u8])> + Clone {
        piece.chunks(self.wanted.row_bytes()).enumerate().map(move |(number, row)| match self.wanted.ids {
            Ids::From(first) => (first.saturating_add(earlier + number as u64), row),
            _ => {
                let (id, fields) = row.split_first_chunk().expect("a row begins with its id");
                (u64::from_le_bytes(*id), fields)
            }
        })
    }
}
