//! The four tables of a run, and the translation of plans and selections into the client's terms.

use farline::{Bytes, Client, Field, RecordId, Records, Result, Schema, Table, Transaction, Type, Update};

use crate::plan::{
    CELLS, GATES, LIVES, PAGE_WORDS, PAGES, Plan, Selection, Shape, fold, lane_of, page_words, worker_of,
};
use crate::recording::{Read, Span};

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
}

fn table_name(shape: &Shape, role: &str) -> String {
    format!("witness-{}-{role}", shape.seed)
}

fn id_in(book: u16, per_book: usize, index: usize) -> u64 {
    (usize::from(book) * per_book + index) as u64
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
        for (role, schema, per_book) in [
            ("counts", counts, shape.workers().into()),
            ("gates", gates, GATES),
            ("cells", cells, CELLS),
            ("pages", pages, PAGES),
        ] {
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
        })
    }

    /// Adds a plan's changes. None of them guards against happening twice, so that would show.
    pub fn change(&self, changes: &mut impl Changes, book: u16, lane: u16, plan: &Plan) {
        let counts = id_in(book, self.shape.workers().into(), worker_of(lane).into());
        changes.add_count(counts, self.count[usize::from(lane % LIVES)]);
        if let Some(&gate) = plan.gates.first() {
            changes.add_word(gate_id(book, gate), self.gate, 1);
        }
        let [first, second] = if plan.locked { self.locked } else { self.free };
        for cell in plan.cells.indices() {
            changes.add_word(id_in(book, CELLS, cell), first, plan.amount);
            changes.add_word(id_in(book, CELLS, cell), second, plan.amount.wrapping_neg());
        }
        for page in plan.pages.indices() {
            let body: Vec<u8> = page_words(plan.author).flat_map(u64::to_le_bytes).collect();
            changes.add_word(id_in(book, PAGES, page), self.version, 1);
            changes.set_bytes(id_in(book, PAGES, page), self.body, &body);
        }
    }

    /// The records of a read: counts, gates, cells and pages, in that order.
    pub fn select(&self, book: u16, pick: u16) -> Vec<RecordId> {
        let (selection, workers) = (Selection::new(pick), usize::from(self.shape.workers()));
        let counts = (0..workers).map(|worker| self.counts.record(id_in(book, workers, worker)));
        let gates = (0..GATES).map(|gate| self.gates.record(gate_id(book, gate)));
        let cells = selection.cells.indices().map(|cell| self.cells.record(id_in(book, CELLS, cell)));
        let pages = selection.pages.indices().map(|page| self.pages.record(id_in(book, PAGES, page)));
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
        let first_page = records.len() - Selection::new(pick).pages.count;
        let authors = (first_page..records.len()).map(|index| records.words(index)[1]).collect();
        let digest =
            (workers.into()..records.len()).flat_map(|index| records.words(index)).copied().fold(0, fold);
        Read { book, pick, span, snapshot: None, counts, authors, digest }
    }
}
