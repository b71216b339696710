//! The updates of a load. Each overwrites the same fields of many records, and all but the last have the same form.

use crate::update::operand;
use crate::{Fields, Update};
use farline_protocol::model::form::{Filled, Form};
use farline_protocol::model::table::{Place, Shape};
use farline_protocol::model::update::Step;
use std::ops::Range;
use std::sync::Arc;

#[derive(Debug)]
pub(crate) struct Overwriting {
    shape: Shape,
    /// Those for one record, each with where a row has its operand.
    steps: Vec<(Step, Range<usize>)>,
    form: Arc<Form>,
    places: Vec<Place>,
    operands: Vec<u64>,
}

impl Overwriting {
    pub fn new(fields: &Fields) -> Overwriting {
        let (table, zeros, mut steps) = (fields.table(), vec![0; fields.row_bytes()], Vec::new());
        // An update's value begins so far into the record, and so far into a row.
        let mut take = |update: &Update, in_record: usize, in_row: usize| {
            for &step in &update.steps {
                let Range { start, end } = step.span.range();
                steps.push((step, in_row + start - in_record..in_row + end - in_record));
            }
        };
        if fields.parts.is_empty() {
            take(Update::new().set_record(table, 0, &zeros), 0, 0);
        }
        for &(field, in_row) in &fields.parts {
            take(Update::new().set(0, field, &zeros[..field.bytes.into()]), field.offset.into(), in_row);
        }
        let (form, places, operands) = Default::default();
        Overwriting { shape: table.shape().fully_grown(), steps, form, places, operands }
    }

    pub fn steps_per_record(&self) -> usize {
        self.steps.len()
    }

    /// The update that sets these rows, which must have the right size.
    pub fn fill<'a>(&mut self, rows: impl Iterator<Item = (u64, &'a [u8])>) -> Filled<'_> {
        self.places.clear();
        self.operands.clear();
        for (id, row) in rows {
            self.places.push(self.shape.place(id));
            self.operands.extend(self.steps.iter().map(|(_, range)| operand(&row[range.clone()])));
        }
        if self.form.records() != self.places.len() {
            let steps_at = |place| self.steps.iter().map(move |&(step, _)| Step { place, ..step });
            let places = (0..self.places.len() as u64).map(|id| self.shape.place(id));
            self.form = Arc::new(Form::of(&Vec::from_iter(places.flat_map(steps_at)), &mut Vec::new()));
        }
        Filled { form: &self.form, places: &self.places, operands: &self.operands, receipts: &[] }
    }
}
