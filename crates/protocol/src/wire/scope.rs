//! A session's *scope*: the only tables that its updates name, by its writer's promise. R14 lets the drop of any other
//! table spare that session.
//!
//! ```text
//! line   incarnation | up to 14 table ids, of half a word each
//! ```

use crate::model::ids::{Incarnation, TableId};
use farline_verbs::{LINE_WORDS, Line};

/// No table has this id.
const UNUSED: u32 = 0;

#[derive(Clone, Copy, Debug)]
pub struct Scope([u32; 2 * (LINE_WORDS - 1)]);

impl Scope {
    /// That of these tables, unless they are too many.
    pub fn of(tables: impl Iterator<Item = TableId>) -> Option<Scope> {
        let mut scope = Scope([UNUSED; _]);
        for table in tables {
            *scope.0.iter_mut().find(|id| [table.0, UNUSED].contains(id))? = table.0;
        }
        Some(scope)
    }

    pub fn has(&self, table: TableId) -> bool {
        self.0.contains(&table.0)
    }

    pub fn to_line(self, writer: Incarnation) -> Line {
        let (mut line, ids): (Line, [u64; LINE_WORDS - 1]) = ([writer.0; _], zerocopy::transmute!(self.0));
        line[1..].copy_from_slice(&ids);
        line
    }

    /// The reverse, unless this writer has promised nothing.
    pub fn from_line([incarnation, ids @ ..]: Line, writer: Incarnation) -> Option<Scope> {
        (incarnation == writer.0).then(|| Scope(zerocopy::transmute!(ids)))
    }
}
