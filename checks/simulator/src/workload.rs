//! What the workers do next. Every update adds bits that are its own, as the history's check requires.

use super::dice::Dice;
use super::tables::{Record, Tables};
use super::worker::fence::Fence;
use super::worker::trading::{Move, Trading};
use farline_history::{Cell, Condition, OperationId};
use farline_protocol::model::ids::TableId;
use farline_protocol::model::lines::Lines;
use farline_protocol::model::metadata::Pin;
use farline_protocol::model::table::{Place, Shape};
use farline_protocol::model::update::Span;
use farline_protocol::wire::message::ClientMetadata;
use farline_protocol::wire::snapshot::Snapshot;
use foldhash::HashMap;
use serde::{Deserialize, Serialize};
use std::collections::VecDeque;

const SNAPSHOTS_MAX: usize = 16;
/// That makes three extents. With more, a copy that takes one slot at a time would outlast the run.
const GROWN_RECORDS_MAX: u64 = 500;

/// One operation, before it is sent.
#[derive(Clone, Debug)]
pub enum Task {
    /// Of the state that an earlier operation found, or else of the latest.
    Read(Vec<Record>, Option<(OperationId, Snapshot)>),
    /// A read, and then an update on condition that what it saw still holds.
    Transact(Vec<Record>, Option<(OperationId, Snapshot)>),
    Update(Vec<Condition>, Vec<(Cell, u64)>),
    Pin(Pin),
    /// Create a table that holds no cells, or drop it if it is there.
    Churn,
    /// Read the communities, and then make some moves.
    Survey,
    Move(Move),
    /// Give a table so many records.
    Grow(TableId, u64),
    Rename(TableId, String),
}

/// What a new job is to be.
#[derive(Clone, Copy, Debug, PartialEq, Serialize, Deserialize)]
enum Kind {
    Read,
    ReadSnapshot,
    Transact,
    /// Adds to counters only, and so takes no lock.
    Count,
    /// Adds to any fields, with no condition.
    Add,
    Pin,
    /// Asks with a condition whether a field has been changed yet. Only scripts have it, so that seeds keep their runs.
    Ask,
}

/// Each run has only some of the kinds of operation.
#[derive(Clone, Debug, PartialEq, Serialize, Deserialize)]
pub struct Mix {
    /// A kind that is listed twice comes twice as often.
    kinds: Vec<Kind>,
    /// So many records draw half of all picks.
    hot_records: u32,
    /// One job in so many has dozens of records, and one in so many is [`Task::Churn`].
    wide_one_in: u32,
    churn_one_in: u32,
    /// Whether updates name the table of [`Task::Churn`] as their guard. Only scripts have it, so that seeds keep their runs.
    #[serde(default)]
    is_guarded: bool,
    /// Whether reads reserve locks: those that an update follows, and some others.
    #[serde(default)]
    pub reserves: bool,
    /// Whether most counters are bounded, and communities trade members beside the rest.
    #[serde(default)]
    pub is_bounded: bool,
    /// Whether the arbiter has room for all their values, so that it takes stock of them.
    #[serde(default)]
    pub keeps_values: bool,
    /// Whether tables grow and are renamed.
    #[serde(default)]
    pub grows: bool,
}

impl Mix {
    pub fn draw(dice: &mut Dice) -> Mix {
        use Kind::{Add, Count, Pin, Read, ReadSnapshot, Transact};
        let mut kinds = vec![Read, Transact, Add];
        let extras =
            [Read, Read, ReadSnapshot, ReadSnapshot, Transact, Transact, Transact, Count, Count, Add, Pin];
        kinds.extend((0..dice.usize(1..12)).map(|_| dice.pick(&extras)));
        Mix {
            kinds,
            hot_records: dice.pick(&[1, 2, 4, 16, 1000]),
            wide_one_in: dice.pick(&[0, 20, 100]),
            churn_one_in: dice.pick(&[0, 0, 0, 200]),
            is_guarded: false,
            reserves: false,
            is_bounded: false,
            keeps_values: false,
            grows: false,
        }
    }
}

#[derive(Debug)]
pub struct Workload {
    pub tables: Tables,
    /// In a guarded run.
    pub fence: Option<Fence>,
    /// In one with bounded counters.
    pub trading: Option<Trading>,
    mix: Mix,
    /// Where the hot records start.
    first_hot: u32,
    /// The bit that each cell's next update adds. The cell is full once that is its sole bit.
    next_bits: HashMap<Cell, u64>,
    /// Recent states, which any worker may read again.
    snapshots: VecDeque<(OperationId, Snapshot)>,
}

impl Workload {
    pub fn new(mix: Mix) -> Workload {
        let (tables, next_bits, snapshots) = Default::default();
        Workload {
            tables,
            fence: mix.is_guarded.then(Fence::default),
            trading: None,
            mix,
            first_hot: 0,
            next_bits,
            snapshots,
        }
    }

    pub fn trading(&mut self) -> &mut Trading {
        self.trading.as_mut().expect("only a run with bounded counters has such tasks")
    }

    pub fn next_job(&mut self, dice: &mut Dice) -> Task {
        if dice.one_in(self.mix.churn_one_in) {
            return Task::Churn;
        }
        if self.mix.is_bounded && dice.one_in(3) {
            let record = self.pick_record(dice);
            return if dice.one_in(5) { self.question(dice, record) } else { Task::Survey };
        }
        if self.mix.grows && dice.one_in(30) {
            let Shape { table, record_count, .. } = dice.pick(&self.tables.shapes);
            return if dice.one_in(5) {
                Task::Rename(table, format!("table {}", dice.u8(..5)))
            } else {
                Task::Grow(table, GROWN_RECORDS_MAX.min(record_count + dice.spread(1, 128)))
            };
        }
        let count = if dice.one_in(self.mix.wide_one_in) { dice.spread(8, 80) } else { dice.u64(1..=4) };
        let records: Vec<_> = (0..count).map(|_| self.pick_record(dice)).collect();
        let snapshot = dice.choice(&self.snapshots).copied();
        match dice.pick(&self.mix.kinds) {
            Kind::Read => Task::Read(records, None),
            Kind::ReadSnapshot => Task::Read(records, snapshot),
            Kind::Transact => Task::Transact(records, snapshot.filter(|_| dice.one_in(10))),
            Kind::Count => Task::Update(Vec::new(), self.additions(dice, &records, true)),
            Kind::Add => Task::Update(Vec::new(), self.additions(dice, &records, false)),
            Kind::Ask => self.question(dice, records[0]),
            Kind::Pin if dice.bool() => Task::Pin(Pin::ALL),
            Kind::Pin => Task::Pin(Pin::Table(dice.pick(&self.tables.shapes).table)),
        }
    }

    /// Goes on with the records that the tables have gained, which are the hot ones now.
    pub fn follow_growth(&mut self, known: &ClientMetadata) {
        let gained = known.tables.iter().filter_map(|entry| self.tables.follow(entry.shape));
        self.first_hot = gained.fold(self.first_hot, |_, first| first.0);
    }

    /// Whether a worker has heard of every record that a task names.
    pub fn is_known(&self, known: &ClientMetadata, task: &Task) -> bool {
        let exists = |record: Record| {
            let place = self.tables.place(record);
            known.table(place.table()).is_none_or(|entry| entry.shape.has_record_at(place))
        };
        match task {
            Task::Read(records, _) | Task::Transact(records, _) => records.iter().copied().all(exists),
            Task::Update(conditions, additions) => {
                let cells = conditions
                    .iter()
                    .map(
                        |&(Condition::Equal(cell, _)
                         | Condition::AtLeast(cell, _)
                         | Condition::Unequal(cell, _))| cell,
                    )
                    .chain(additions.iter().map(|it| it.0));
                cells.map(|cell| self.tables.record_of(cell)).all(exists)
            }
            _ => true,
        }
    }

    /// A read of a record that is `near`, unless there is hardly any.
    pub fn local_read(&self, dice: &mut Dice, near: impl Fn(Place) -> bool) -> Option<Task> {
        let record =
            (0..40).map(|_| self.pick_record(dice)).find(|&record| near(self.tables.place(record)))?;
        Some(Task::Read(vec![record], None))
    }

    /// What a worker reserves beside this task. Not all of it will be used, nor will it all be enough.
    pub fn reservations(&self, dice: &mut Dice, task: &Task) -> Vec<(Place, Lines)> {
        let records = match task {
            _ if !self.mix.reserves => return Vec::new(),
            Task::Transact(records, _) => records,
            Task::Read(records, _) if dice.one_in(8) => records,
            _ => return Vec::new(),
        };
        let mut first_line = Lines::default();
        first_line.add(Span::new(0, 1));
        let places = records.iter().take(4).map(|&record| self.tables.place(record));
        places.map(|place| (place, if dice.one_in(6) { first_line } else { Lines::all(place) })).collect()
    }

    /// An update that depends on some of the cells that were read, and changes those or others.
    pub fn update_after(&mut self, dice: &mut Dice, records: &[Record], seen: &[(Cell, u64)]) -> Task {
        let (mut conditions, mut additions) = (Vec::new(), Vec::new());
        let testable: Vec<_> =
            seen.iter().copied().filter(|&(cell, _)| self.tables.field(cell).can_be_tested()).collect();
        for _ in 0..dice.usize(1..=records.len() + 1) {
            let (cell, value) = dice.pick(&testable);
            conditions.push(if dice.one_in(4) {
                Condition::AtLeast(cell, value)
            } else {
                Condition::Equal(cell, value)
            });
            if !dice.one_in(3) {
                additions.extend(self.take_bit(dice, cell));
            }
        }
        let others: Vec<_> = (0..dice.usize(..3)).map(|_| self.pick_record(dice)).collect();
        let counters_only = dice.bool();
        additions.extend(self.additions(dice, &others, counters_only));
        Task::Update(conditions, additions)
    }

    /// An update that is refused if some field of the record is still zero.
    fn question(&self, dice: &mut Dice, record: Record) -> Task {
        let testable =
            Vec::from_iter(self.tables.cells(record).filter(|&cell| self.tables.field(cell).can_be_tested()));
        Task::Update(vec![Condition::Unequal(dice.pick(&testable), 0)], Vec::new())
    }

    /// An update that needs the lock of each of these records.
    pub fn lock_all(&self, records: &[Record]) -> Task {
        let first_cells = records.iter().flat_map(|&record| self.tables.cells(record).take(1));
        Task::Update(first_cells.map(|cell| Condition::AtLeast(cell, 0)).collect(), Vec::new())
    }

    /// Remembers every pinned snapshot, and some of the others.
    pub fn offer_snapshot(&mut self, dice: &mut Dice, read: OperationId, snapshot: Snapshot) {
        if snapshot.pinned.is_some() || dice.one_in(8) {
            if self.snapshots.len() == SNAPSHOTS_MAX {
                self.snapshots.remove(dice.usize(..SNAPSHOTS_MAX));
            }
            self.snapshots.push_back((read, snapshot));
        }
    }

    fn pick_record(&self, dice: &mut Dice) -> Record {
        let count = self.tables.records().len() as u32;
        Record(if dice.bool() {
            (self.first_hot + dice.u32(..self.mix.hot_records)) % count
        } else {
            dice.u32(..count)
        })
    }

    /// A bit in a cell or two of each record. Two cells in different lines show a torn record.
    fn additions(&mut self, dice: &mut Dice, records: &[Record], counters_only: bool) -> Vec<(Cell, u64)> {
        let mut additions = Vec::new();
        for &record in records {
            let fits = |&cell: &Cell| !counters_only || self.tables.field(cell).is_counter;
            let cells: Vec<_> = self.tables.cells(record).filter(fits).collect();
            for _ in 0..dice.usize(1..=2).min(cells.len()) {
                let cell = dice.pick(&cells);
                additions.extend(self.take_bit(dice, cell));
            }
        }
        additions
    }

    /// A bit that no other update has had for this cell, unless it is full.
    fn take_bit(&mut self, dice: &mut Dice, cell: Cell) -> Option<(Cell, u64)> {
        let (next, sole) = (self.next_bits.entry(cell).or_insert(1), self.tables.field(cell).sole_bit());
        if *next == sole {
            // A full cell takes no more updates, so the heat moves on.
            let is_hottest = self.tables.record_of(cell).0 == self.first_hot;
            self.first_hot = (self.first_hot + u32::from(is_hottest && dice.one_in(20)))
                % self.tables.records().len() as u32;
            return None;
        }
        let bit = if *next == 1 && dice.one_in(10) { sole } else { *next };
        *next = if bit == sole { sole } else { 2 * bit };
        Some((cell, bit))
    }
}
