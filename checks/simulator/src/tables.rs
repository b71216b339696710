//! The tables of a run, and the way between the history's cells and the protocol's places and steps.

use super::dice::Dice;
use farline_history::{Cell, Condition};
use farline_protocol::client::Fetched;
use farline_protocol::model::schema::{Schema, Type};
use farline_protocol::model::table::{Place, Shape, TableSpec};
use farline_protocol::model::update::{Action, Change, Collation, Comparison, Span, Step, Steps};

const CELLS_PER_RECORD_MAX: u32 = 10;
const RECORDS_PER_GROWTH: usize = 3;

/// A record of any table, counting from 0.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub struct Record(pub u32);

/// Where a cell is in its record.
#[derive(Clone, Copy, Debug)]
pub struct Field {
    offset: usize,
    bytes: usize,
    pub is_counter: bool,
    is_bounded: bool,
}

impl Field {
    /// The highest bit. A cell that gets it never gets another, so it can be overwritten blindly.
    pub fn sole_bit(self) -> u64 {
        1 << (8 * self.bytes - 1)
    }

    pub fn can_be_tested(self) -> bool {
        !self.is_counter || self.is_bounded
    }

    /// Whether the update that adds this bit fetches the value before.
    pub fn is_fetched_by(self, bit: u64) -> bool {
        self.is_bounded && bit.ilog2() % 3 == 1
    }

    /// Its value in a record.
    pub fn get(self, record: &[u64]) -> u64 {
        record[self.offset / 8] >> (8 * (self.offset % 8)) & u64::MAX >> (64 - 8 * self.bytes)
    }
}

#[derive(Debug, Default)]
pub struct Tables {
    pub shapes: Vec<Shape>,
    /// The fields of each table that are cells. The first is plain.
    fields: Vec<Vec<Field>>,
    /// Each record's place, and the position of its table.
    records: Vec<(Place, usize)>,
}

/// A table whose records take from one line to many, with cells scattered over them.
pub fn draw_spec(dice: &mut Dice, name: String) -> TableSpec {
    let filler_bytes = dice.pick(&[0, 0, 16, 90]);
    let mut schema = Schema::new();
    for index in 0..dice.u32(3..=CELLS_PER_RECORD_MAX) {
        let (name, kind) =
            (format!("cell {index}"), dice.pick(&[Type::U64, Type::U64, Type::U64, Type::U32, Type::U16]));
        schema = if index > 0 && dice.bool() { schema.counter(name, kind) } else { schema.plain(name, kind) };
        if let filler @ 1.. = dice.u16(..=filler_bytes) {
            schema = schema.plain(format!("filler {index}"), Type::Bytes(filler));
        }
    }
    TableSpec { name, schema, record_count: dice.spread(6, 100), nonce: dice.u64(..) }
}

/// The same table, with two counters in three bounded.
pub fn with_bounded_counters(spec: TableSpec) -> TableSpec {
    let fields = spec.schema.fields().map(|(field, _)| field.clone()).enumerate();
    let schema = fields.fold(Schema::new(), |schema, (index, field)| {
        let is_bounded = field.counter && index % 3 > 0;
        schema.with_any(field, is_bounded)
    });
    TableSpec { schema, ..spec }
}

impl Tables {
    pub fn add(&mut self, spec: &TableSpec, shape: Shape) {
        let cells = spec.schema.fields().filter(|(field, _)| !matches!(field.kind, Type::Bytes(_)));
        let fields = cells.map(|(field, offset)| Field {
            offset,
            bytes: field.kind.bytes(),
            is_counter: field.counter,
            is_bounded: spec.schema.is_bounded(&field.name),
        });
        self.records.extend((0..shape.record_count).map(|id| (shape.place(id), self.shapes.len())));
        self.fields.push(fields.collect());
        self.shapes.push(shape);
    }

    /// Takes in the last few of the records that a table has gained, if it has, and returns the first of those.
    pub fn follow(&mut self, shape: Shape) -> Option<Record> {
        let index = self
            .shapes
            .iter()
            .position(|it| it.table == shape.table && it.record_count < shape.record_count)?;
        let (first, had) =
            (Record(self.records.len() as u32), std::mem::replace(&mut self.shapes[index], shape));
        let ids = (had.record_count..shape.record_count).rev().take(RECORDS_PER_GROWTH);
        self.records.extend(ids.map(|id| (shape.place(id), index)));
        Some(first)
    }

    pub fn records(&self) -> impl ExactSizeIterator<Item = Record> + use<> {
        (0..self.records.len() as u32).map(Record)
    }

    pub fn place(&self, record: Record) -> Place {
        self.records[record.0 as usize].0
    }

    pub fn cells(&self, record: Record) -> impl ExactSizeIterator<Item = Cell> + use<> {
        let count = self.fields[self.records[record.0 as usize].1].len() as u32;
        (0..count).map(move |index| Cell(record.0 * CELLS_PER_RECORD_MAX + index))
    }

    pub fn record_of(&self, Cell(cell): Cell) -> Record {
        Record(cell / CELLS_PER_RECORD_MAX)
    }

    pub fn field(&self, cell: Cell) -> Field {
        self.fields[self.records[self.record_of(cell).0 as usize].1][(cell.0 % CELLS_PER_RECORD_MAX) as usize]
    }

    /// Every cell of the records that were read.
    pub fn values(&self, records: &[Record], fetched: &Fetched) -> Vec<(Cell, u64)> {
        assert_eq!(fetched.len(), records.len(), "a read returns the records that it asked for");
        let of_record = |(index, &record)| {
            self.cells(record).map(move |cell| (cell, self.field(cell).get(fetched.words(index))))
        };
        records.iter().enumerate().flat_map(of_record).collect()
    }

    /// An update in the protocol's terms. It overwrites where it can, so both kinds of change run.
    pub fn steps(&self, conditions: &[Condition], additions: &[(Cell, u64)]) -> Steps {
        let step = |cell, action, operand| {
            let Field { offset, bytes, .. } = self.field(cell);
            Step { place: self.place(self.record_of(cell)), operand, span: Span::new(offset, bytes), action }
        };
        let test = |cell, comparison, value| {
            let action = if self.field(cell).is_bounded { Action::Bound } else { Action::Test };
            step(cell, action(comparison, Collation::Unsigned), value)
        };
        let tests = conditions.iter().map(|&condition| match condition {
            Condition::Equal(cell, value) => test(cell, Comparison::Equal, value),
            Condition::AtLeast(cell, value) => test(cell, Comparison::GreaterOrEqual, value),
            Condition::Unequal(cell, value) => test(cell, Comparison::Unequal, value),
        });
        let changes = additions.iter().enumerate().map(|(index, &(cell, bit))| {
            let is_first = additions[..index].iter().all(|earlier| earlier.0 != cell);
            // Where a condition pins the old value, overwriting it comes to the same as adding.
            let pinned = conditions.iter().find_map(|&condition| match condition {
                Condition::Equal(tested, value) if tested == cell && is_first => Some(value),
                _ => None,
            });
            let field = self.field(cell);
            let change =
                if pinned.is_some() || bit == field.sole_bit() { Change::Set } else { Change::AddInteger };
            let action = match field {
                _ if field.is_fetched_by(bit) => Action::Fetch(change),
                Field { is_bounded: true, .. } => Action::Bounded(change),
                Field { is_counter: true, .. } => Action::Counter(change),
                _ => Action::Plain(change),
            };
            step(cell, action, pinned.unwrap_or(0) | bit)
        });
        tests.chain(changes).collect()
    }
}
