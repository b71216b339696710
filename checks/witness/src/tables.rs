//! The four tables of a run, and the translation of plans and selections into the client's terms.

use farline::{
    Bytes, Client, Error, Field, Fields, RecordId, Records, Result, Schema, Table, Transaction, Type, Update,
};

use crate::loss::{Loss, ROLES, records_per_book};
use crate::plan::{
    CELLS, GATES, LIVES, PAGE_WORDS, PAGES, Plan, Selection, Shape, fold, id_in, lane_of, page_words,
    worker_of,
};
use crate::recording::{Event, Read, Span};

/// What updates and transactions have in common.
pub trait Changes {
    fn add_count(&mut self, id: u64, field: Field<u32>);
    fn add_word(&mut self, id: u64, field: Field<u64>, amount: u64);
    fn set_bytes(&mut self, id: u64, field: Field<Bytes>, bytes: &[u8]);
}

macro_rules! changes_by {
    ($target:ty) => {
        impl Changes for $target {
            fn add_count(&mut self, id: u64, field: Field<u32>) {
                self.add(id, field, 1);
            }
            fn add_word(&mut self, id: u64, field: Field<u64>, amount: u64) {
                self.add(id, field, amount);
            }
            fn set_bytes(&mut self, id: u64, field: Field<Bytes>, bytes: &[u8]) {
                self.set(id, field, bytes);
            }
        }
    };
}
changes_by!(Update);
changes_by!(Transaction<'_>);

pub struct Tables {
    shape: Shape,
    counts: Table,
    gates: Table,
    cells: Table,
    pages: Table,
    count: Vec<Field<u32>>,
    pub gate: Field<u64>,
    /// A cell's fields in its first line and in its second.
    locked: [Field<u64>; 2],
    free: [Field<u64>; 2],
    version: Field<u64>,
    body: Field<Bytes>,
    /// What this client knows to be lost, and so leaves out.
    pub loss: Loss,
}

pub fn table_name(shape: &Shape, role: &str) -> String {
    format!("witness-{}-{role}", shape.seed)
}

pub fn gate_id(book: u16, gate: usize) -> u64 {
    id_in(book, GATES, gate)
}

impl Tables {
    pub fn create(client: &mut Client, shape: &Shape) -> Result<()> {
        let counts =
            (0..LIVES).fold(Schema::new(), |all, life| all.counter(format!("life{life}"), Type::U32));
        let gates = Schema::new().plain("value", Type::U64);
        let cells = Schema::new().plain("locked", Type::U64).counter("free", Type::U64);
        let cells = cells.plain("gap", Type::Bytes(64)).plain("locked_negated", Type::U64);
        let cells = cells.counter("free_negated", Type::U64);
        let pages =
            Schema::new().plain("version", Type::U64).plain("body", Type::Bytes(8 * PAGE_WORDS as u16));
        for ((role, schema), per_book) in
            ROLES.into_iter().zip([counts, gates, cells, pages]).zip(records_per_book(shape))
        {
            client.create_table(&table_name(shape, role), &schema, id_in(shape.books, per_book, 0))?;
        }
        Ok(())
    }

    pub fn open(client: &mut Client, shape: &Shape) -> Result<Tables> {
        let mut open = |role| client.open_table(&table_name(shape, role));
        let (counts, gates, cells, pages) = (open("counts")?, open("gates")?, open("cells")?, open("pages")?);
        Ok(Tables {
            shape: *shape,
            count: (0..LIVES).map(|life| counts.field(&format!("life{life}"))).collect::<Result<_>>()?,
            gate: gates.field("value")?,
            locked: [cells.field("locked")?, cells.field("locked_negated")?],
            free: [cells.field("free")?, cells.field("free_negated")?],
            version: pages.field("version")?,
            body: pages.field("body")?,
            counts,
            gates,
            cells,
            pages,
            loss: Loss::default(),
        })
    }

    /// In the order of `ROLES`.
    pub fn all(&self) -> [&Table; 4] {
        [&self.counts, &self.gates, &self.cells, &self.pages]
    }

    pub fn learn_loss(&mut self, client: &mut Client) -> Result<()> {
        let mut loss = Loss::default();
        for (ids, table) in loss.ids.iter_mut().zip(self.all()) {
            ids.extend(client.lost_ids(table)?);
        }
        self.loss = loss;
        Ok(())
    }

    pub fn is_retired(&self, book: u16) -> bool {
        self.loss.retires(&self.shape, book)
    }

    /// What to record, if the error says that a record of these tables is lost.
    pub fn loss_in(&self, error: &Error, at: i64) -> Option<Event> {
        let Error::Lost { table, id } = error else { return None };
        Some(Event::Lost { table: self.all().iter().position(|known| known.name() == table)?, id: *id, at })
    }

    /// An update of a lost record that also spoils a cell which is left, so that any part of it would show.
    pub fn spoil(&self, table: usize, id: u64) -> Update {
        let mut update = Update::new();
        let book = self.loss.books_left(&self.shape).next().unwrap_or(0);
        for cell in self.loss.cells(book, Selection::new(id as u16).cells).take(1) {
            update.add_word(id_in(book, CELLS, cell), self.free[0], 1);
        }
        match table {
            0 => update.add_count(id, self.count[0]),
            1 => update.add_word(id, self.gate, 1),
            2 => update.add_word(id, if id.is_multiple_of(2) { self.locked[0] } else { self.free[0] }, 1),
            _ => update.add_word(id, self.version, 1),
        }
        update
    }

    /// Adds a plan's changes. None of them guards against happening twice, so that would show.
    pub fn change(&self, changes: &mut impl Changes, book: u16, lane: u16, plan: &Plan) {
        let counts = id_in(book, self.shape.workers().into(), worker_of(lane).into());
        changes.add_count(counts, self.count[usize::from(lane % LIVES)]);
        if let Some(&gate) = plan.gates.first() {
            changes.add_word(gate_id(book, gate), self.gate, 1);
        }
        let [first, second] = if plan.locked { self.locked } else { self.free };
        for cell in self.loss.cells(book, plan.cells) {
            changes.add_word(id_in(book, CELLS, cell), first, plan.amount);
            changes.add_word(id_in(book, CELLS, cell), second, plan.amount.wrapping_neg());
        }
        for page in self.loss.pages(book, plan.pages) {
            let body: Vec<u8> = page_words(plan.author).flat_map(u64::to_le_bytes).collect();
            changes.add_word(id_in(book, PAGES, page), self.version, 1);
            changes.set_bytes(id_in(book, PAGES, page), self.body, &body);
        }
    }

    /// A plan's gates, and the first of the other records that it locks.
    pub fn some_locked(&self, book: u16, plan: &Plan) -> Vec<RecordId> {
        let gates = plan.gates.iter().map(|&gate| self.gates.record(gate_id(book, gate)));
        let cells = self.loss.cells(book, plan.cells).take(if plan.locked { 8 } else { 0 });
        gates.chain(cells.map(|cell| self.cells.record(id_in(book, CELLS, cell)))).collect()
    }

    /// Some of a cell's fields in any order, and the cells among the records that `select` gives.
    pub fn select_fields(&self, book: u16, pick: u16) -> Result<(Fields, Vec<u64>)> {
        let mut names = ["locked", "free", "gap", "locked_negated", "free_negated"];
        fastrand::shuffle(&mut names);
        let ids = self.loss.cells(book, Selection::new(pick).cells).map(|cell| id_in(book, CELLS, cell));
        Ok((self.cells.select(&names[..fastrand::usize(1..names.len())])?, ids.collect()))
    }

    /// Whether a read of those fields has what the answer to `select` has.
    pub fn agree(&self, fields: &Fields, part: &Records, whole: &Records) -> Result<bool> {
        let (first, mut found, mut expected) = (usize::from(self.shape.workers()) + GATES, vec![], vec![]);
        fields.append_rows(part, 0..part.len(), &mut found)?;
        fields.append_rows(whole, first..first + part.len(), &mut expected)?;
        Ok(found == expected)
    }

    /// The records of a read: counts, gates, cells and pages, in that order.
    pub fn select(&self, book: u16, pick: u16) -> Vec<RecordId> {
        let (selection, workers) = (Selection::new(pick), usize::from(self.shape.workers()));
        let counts = (0..workers).map(|worker| self.counts.record(id_in(book, workers, worker)));
        let gates = (0..GATES).map(|gate| self.gates.record(gate_id(book, gate)));
        let cells =
            self.loss.cells(book, selection.cells).map(|cell| self.cells.record(id_in(book, CELLS, cell)));
        let pages =
            self.loss.pages(book, selection.pages).map(|page| self.pages.record(id_in(book, PAGES, page)));
        counts.chain(gates).chain(cells).chain(pages).collect()
    }

    pub fn gates_in(&self, records: &Records) -> [u64; GATES] {
        std::array::from_fn(|gate| records.get(usize::from(self.shape.workers()) + gate, self.gate))
    }

    /// Boils the answer to `select` down to what the checker needs. Every word of it counts.
    pub fn summarise(&self, book: u16, pick: u16, span: Span, records: &Records) -> Read {
        let workers = self.shape.workers();
        let counts = (0..workers)
            .flat_map(|worker| (0..LIVES).map(move |life| (worker, life)))
            .map(|(worker, life)| {
                (lane_of(worker, life), records.get(worker.into(), self.count[usize::from(life)]))
            })
            .filter(|&(_, count)| count > 0)
            .collect();
        let Selection { cells, pages } = Selection::new(pick);
        let without_lost = records.len() < usize::from(workers) + GATES + cells.count + pages.count;
        let last = records.len().saturating_sub(pages.count)..records.len();
        let authors = last
            .filter(|&index| records.has_field(index, self.version))
            .map(|index| records.words(index)[1])
            .collect();
        let digest =
            (workers.into()..records.len()).flat_map(|index| records.words(index)).copied().fold(0, fold);
        Read { book, pick, span, snapshot: None, counts, authors, digest, without_lost }
    }
}
