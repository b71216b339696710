//! The updates of a load. Each overwrites many whole records, and all but the last have the same form.

use crate::update::operand;
use crate::{Table, Update};
use farline_protocol::model::form::{Filled, Form};
use farline_protocol::model::table::Place;
use farline_protocol::model::update::Step;
use std::sync::Arc;

/// It serves one table.
#[derive(Debug, Default)]
pub(crate) struct Overwriting {
    form: Arc<Form>,
    places: Vec<Place>,
    operands: Vec<u64>,
}

impl Overwriting {
    /// The update that sets these records, which must have the table's size.
    pub fn fill<'a>(&mut self, table: &Table, records: impl Iterator<Item = (u64, &'a [u8])>) -> Filled<'_> {
        self.places.clear();
        self.operands.clear();
        let (shape, bounded) = (table.shape().fully_grown(), Vec::from_iter(table.bounded_ranges()));
        for (id, record) in records {
            self.places.push(shape.place(id));
            self.operands.extend(record.chunks(8).map(operand));
            self.operands.extend(bounded.iter().map(|range| operand(&record[range.clone()])));
        }
        if self.form.records() != self.places.len() {
            let mut one = Update::new();
            one.set_record(table, 0, &vec![0; table.record_bytes()]);
            let steps_at = |place| one.steps.iter().map(move |&step| Step { place, ..step });
            let steps =
                Vec::from_iter((0..self.places.len() as u64).map(|id| shape.place(id)).flat_map(steps_at));
            self.form = Arc::new(Form::of(&steps, &mut Vec::new()));
        }
        Filled { form: &self.form, places: &self.places, operands: &self.operands, receipts: &[] }
    }
}
