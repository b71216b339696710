//! What every update does and every read asks for, as functions of the seed.
//!
//! The records are divided into *books*. In each book, each life of each worker is a *lane*, which
//! commits updates 1, 2, 3 and so on, one at a time, and counts them in the store as part of each.
//! Every read fetches all the counts of its book, and they fix what the other records must hold.

use fastrand::Rng;
use serde::{Deserialize, Serialize};

/// Records of 96 bytes in a book, which wide updates add to.
pub const CELLS: usize = 4096;
/// Records of 4,096 bytes in a book.
pub const PAGES: usize = 16;
/// Hot records in a book, which only grow and which conditions test. The last two are for transactions.
pub const GATES: usize = 4;
/// How often one worker can be started.
pub const LIVES: u16 = 24;
/// The words of a page after its version: the author, and a body that follows from it.
pub const PAGE_WORDS: u64 = 511;

/// What all the processes of a run must agree on.
#[derive(clap::Args, Clone, Copy, Debug, Deserialize, PartialEq, Serialize)]
pub struct Shape {
    /// What all updates follow from; it also names the tables
    #[arg(long)]
    pub seed: u64,
    /// How many machines have workers
    #[arg(long, default_value_t = 5)]
    pub machines: u16,
    /// Workers on each machine; every third of all runs transactions and snapshots
    #[arg(long, default_value_t = 1)]
    pub workers_each: u16,
    /// Sets of records; a worker keeps one update in flight in each, so this is the load
    #[arg(long, default_value_t = 32)]
    pub books: u16,
}

impl Shape {
    pub fn workers(&self) -> u16 {
        self.machines * self.workers_each
    }

    pub fn lanes(&self) -> usize {
        usize::from(self.workers() * LIVES)
    }
}

pub fn lane_of(worker: u16, life: u16) -> u16 {
    worker * LIVES + life
}

pub fn id_in(book: u16, per_book: usize, index: usize) -> u64 {
    (usize::from(book) * per_book + index) as u64
}

pub fn worker_of(lane: u16) -> u16 {
    lane / LIVES
}

/// Whether a worker makes blocking calls, as opposed to keeping a pipeline full.
pub fn is_blocking(worker: u16) -> bool {
    worker % 3 == 2
}

/// Folds a word into a running hash.
pub fn fold(hash: u64, word: u64) -> u64 {
    let mixed = (hash ^ word).wrapping_add(0x9e37_79b9_7f4a_7c15).wrapping_mul(0xbf58_476d_1ce4_e5b9);
    mixed ^ (mixed >> 29)
}

/// The words of a page that `author` wrote. One that nobody wrote is zeros.
pub fn page_words(author: u64) -> impl Iterator<Item = u64> {
    (0..PAGE_WORDS).map(move |index| author.wrapping_mul(index.wrapping_mul(0x9e37_79b9_7f4a_7c16) + 1))
}

/// Distinct records, scattered over a book's cells or pages.
#[derive(Clone, Copy)]
pub struct Scatter {
    first: usize,
    stride: usize,
    among: usize,
    pub count: usize,
}

impl Scatter {
    fn draw(random: &mut Rng, among: usize, count: usize) -> Scatter {
        Scatter { first: random.usize(..among), stride: random.usize(..among) | 1, among, count }
    }

    pub fn indices(self) -> impl Iterator<Item = usize> {
        (0..self.count).map(move |index| (self.first + index * self.stride) % self.among)
    }
}

/// From `least` up to all the cells, each doubling being half as likely.
fn draw_width(random: &mut Rng, least: usize) -> usize {
    let floor = least << random.u32(..).trailing_zeros().min(9);
    random.usize(floor..2 * floor).min(CELLS)
}

/// The changes of one update.
pub struct Plan {
    /// Names the update in the pages that it writes.
    pub author: u64,
    pub cells: Scatter,
    /// Whether it adds to the cells' plain fields, under their locks, or to their counters.
    pub locked: bool,
    pub amount: u64,
    pub pages: Scatter,
    /// The gates that it tests. It adds one to the first.
    pub gates: Vec<usize>,
    /// Whether it first tries on condition that the gates are exactly as just read.
    pub race: bool,
}

impl Plan {
    pub fn new(shape: &Shape, book: u16, lane: u16, number: u32) -> Plan {
        let author = u64::from(lane) << 32 | u64::from(number);
        let random = &mut Rng::with_seed(fold(fold(shape.seed, book.into()), author));
        let (gate, few) = (random.usize(..2), random.usize(2..12));
        let (width, locked, pages, gates, race) = match random.u8(..20) {
            _ if is_blocking(worker_of(lane)) => {
                (few, true, random.usize(..2), vec![2 + gate, 3 - gate], true)
            }
            0..7 => (draw_width(random, 10), false, 0, vec![], false),
            7..10 => (draw_width(random, 10), true, 0, vec![], false),
            10..12 => (few, false, random.usize(1..5), vec![], false),
            12..14 => (few, random.bool(), 0, vec![gate, 1 - gate], true),
            14 => (draw_width(random, 10), true, 1, vec![gate, random.usize(2..GATES)], false),
            _ => (few, false, 0, vec![gate], false),
        };
        let (cells, pages) = (Scatter::draw(random, CELLS, width), Scatter::draw(random, PAGES, pages));
        Plan { author, cells, locked, amount: random.u64(..), pages, gates, race }
    }
}

/// What a read asks for, beside its book's counts and gates. It follows from one number, the *pick*.
pub struct Selection {
    pub cells: Scatter,
    pub pages: Scatter,
}

/// The pick that selects a whole book.
pub const WHOLE_BOOK: u16 = 0;

impl Selection {
    pub fn new(pick: u16) -> Selection {
        let random = &mut Rng::with_seed(fold(1, pick.into()));
        let (cells, pages) =
            if pick == WHOLE_BOOK { (CELLS, PAGES) } else { (draw_width(random, 16), random.usize(..3)) };
        Selection { cells: Scatter::draw(random, CELLS, cells), pages: Scatter::draw(random, PAGES, pages) }
    }
}

/// The twelve words of a cell whose plain fields and counters have been added these sums.
pub fn cell_words(locked: u64, free: u64) -> [u64; 12] {
    [locked, free, 0, 0, 0, 0, 0, 0, 0, 0, locked.wrapping_neg(), free.wrapping_neg()]
}
