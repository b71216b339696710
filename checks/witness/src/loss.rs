//! The records that a salvage has given up, and what that leaves of each book.
//!
//! Nothing depends on a lost cell or page, so updates and reads just leave those out, and the model still fixes
//! all the rest. A book that has lost a count or a gate can no longer say what state it is in, and is *retired*.

use serde::{Deserialize, Serialize};

use crate::plan::{CELLS, GATES, PAGES, Scatter, Shape, id_in};

/// The names of the four tables, in the order of `Loss::ids`.
pub const ROLES: [&str; 4] = ["counts", "gates", "cells", "pages"];

#[derive(Clone, Debug, Default, Deserialize, PartialEq, Serialize)]
pub struct Loss {
    /// For each table, in rising order.
    pub ids: [Vec<u64>; 4],
}

pub static NO_LOSS: Loss = Loss { ids: [const { Vec::new() }; 4] };

/// How many records of each table a book has.
pub fn records_per_book(shape: &Shape) -> [usize; 4] {
    [shape.workers().into(), GATES, CELLS, PAGES]
}

impl Loss {
    pub fn is_empty(&self) -> bool {
        self.ids.iter().all(Vec::is_empty)
    }

    pub fn has(&self, table: usize, id: u64) -> bool {
        self.ids[table].binary_search(&id).is_ok()
    }

    pub fn retires(&self, shape: &Shape, book: u16) -> bool {
        let mut tables = records_per_book(shape).into_iter().enumerate().take(2);
        tables
            .any(|(table, per_book)| (0..per_book).any(|index| self.has(table, id_in(book, per_book, index))))
    }

    /// The books that are not retired.
    pub fn books_left(&self, shape: &Shape) -> impl Iterator<Item = u16> {
        (0..shape.books).filter(|&book| !self.retires(shape, book))
    }

    /// Those of `cells` that are left.
    pub fn cells(&self, book: u16, cells: Scatter) -> impl Iterator<Item = usize> {
        cells.indices().filter(move |&cell| !self.has(2, id_in(book, CELLS, cell)))
    }

    /// Those of `pages` that are left.
    pub fn pages(&self, book: u16, pages: Scatter) -> impl Iterator<Item = usize> {
        pages.indices().filter(move |&page| !self.has(3, id_in(book, PAGES, page)))
    }

    pub fn touches(&self, book: u16, cells: Scatter, pages: Scatter) -> bool {
        self.cells(book, cells).count() < cells.count || self.pages(book, pages).count() < pages.count
    }
}
