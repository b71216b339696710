//! Which fields of which records the rows of a load go to.

use anyhow::{Result, ensure};
use farline::{Fields, Schema, Type};

use crate::files::{Column, Wanted, is_signed, widen};

pub struct Target {
    pub fields: Fields,
    pub wanted: Wanted,
    /// With none, the rows are consecutive.
    id_column: Option<Column>,
    first_id: u64,
    /// Where a row has the fields.
    start: usize,
}

impl Target {
    pub fn new(
        fields: Fields,
        is_a_choice: bool,
        id_column: Option<String>,
        first_id: u64,
    ) -> Result<Target> {
        let (mut schema, mut start) = (fields.schema().clone(), 0);
        let id_column = id_column.map(|title| {
            let name = Column::find(fields.schema(), &title).unwrap_or_else(|| {
                // No field is aligned to more than the id is, so the others lie behind it just as they are.
                let others = fields.schema().fields().map(|(field, _)| field.clone());
                (schema, start) = (others.fold(Schema::new().plain(&title, Type::U64), Schema::with), 8);
                &title
            });
            Column::all(&schema).into_iter().find(|column| column.name == name).expect("it has that field")
        });
        if let Some(Column { name, kind, .. }) = &id_column {
            ensure!(is_signed(*kind).is_some(), "field {name:?} is {kind}, so it cannot give the ids");
        }
        let may_name_ids = Column::find(fields.table().schema(), "id").is_none();
        let wanted = Wanted { schema, is_a_choice, has_ids: id_column.is_some(), may_name_ids };
        Ok(Target { fields, wanted, id_column, first_id, start })
    }

    /// The id and the fields of each row of a `piece`, which follows so many `earlier` rows.
    pub fn rows<'a>(
        &'a self,
        earlier: u64,
        piece: &'a [u8],
    ) -> impl ExactSizeIterator<Item = (u64, &'a [u8])> + Clone {
        piece.chunks(self.wanted.schema.record_bytes()).enumerate().map(move |(number, row)| {
            let id = match &self.id_column {
                Some(Column { kind, range, .. }) => widen(*kind, &row[range.clone()]) as u64,
                None => self.first_id.saturating_add(earlier + number as u64),
            };
            (id, &row[self.start..][..self.fields.row_bytes()])
        })
    }
}
