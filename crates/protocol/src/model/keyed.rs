//! Which four tables make up a keyed table. The sequencer, the checkpoints and the clients all go by this.
//!
//! The *head* has a random seed in the name of its first field. Its nonce and those of its three *parts* are hashes of that
//! seed, which no user's table has, whatever it is called. The tables of a damaged copy, and those from before there were such
//! marks, have other nonces. There the oldest head with a seed, and the oldest tables whose names end in it, belong together.
//!
//! docs/design/keyed-tables.md describes the format, which every later release must open.

use crate::model::damaged;
use crate::model::schema::Schema;
use crate::model::table::TableSpec;
use twox_hash::XxHash3_64;

/// The name of a head's first field is this, the format, and what that format adds.
const HEADING: &str = "keyed table of format ";
const FORMAT_1: &str = "1 with seed ";
/// So much of a keyed table's name goes into those of its parts, which must fit in 255 bytes too, as a damaged copy's must.
const STEM_BYTES_MAX: usize = 200;

/// What one of the four tables is for.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
#[allow(missing_docs)]
pub enum Piece {
    Head,
    Records,
    Keys,
    Index,
}

impl Piece {
    /// In the order of their creation.
    pub const ALL: [Piece; 4] = [Piece::Head, Piece::Records, Piece::Keys, Piece::Index];

    fn word(self) -> &'static str {
        match self {
            Piece::Head => "head",
            Piece::Records => "records",
            Piece::Keys => "keys",
            Piece::Index => "index",
        }
    }

    /// Its nonce in the keyed table with this `seed`.
    pub fn mark(self, seed: u64) -> u64 {
        XxHash3_64::oneshot_with_seed(seed, self.word().as_bytes())
    }

    /// Its name in the keyed table with this name and `seed`.
    pub fn name(self, keyed: &str, seed: u64) -> String {
        match self {
            Piece::Head => keyed.into(),
            part => {
                format!("{}/{}@{seed:016x}", &keyed[..keyed.floor_char_boundary(STEM_BYTES_MAX)], part.word())
            }
        }
    }

    fn is_like(self, table: &TableSpec, seed: u64) -> bool {
        match self {
            Piece::Head => seed_of(&table.schema) == Some(seed),
            part => table.name.rsplit_once('@').is_some_and(|(_, digits)| {
                u64::from_str_radix(digits, 16) == Ok(seed) && table.name.ends_with(&part.name("", seed))
            }),
        }
    }
}

/// The name of the first field of a head with this `seed`.
pub fn heading(seed: u64) -> String {
    format!("{HEADING}{FORMAT_1}{seed:016x}")
}

/// The format and what that adds, if `schema` is that of a head of any format.
pub fn format_of(schema: &Schema) -> Option<&str> {
    schema.fields().next()?.0.name.strip_prefix(HEADING)
}

fn seed_of(schema: &Schema) -> Option<u64> {
    u64::from_str_radix(format_of(schema)?.strip_prefix(FORMAT_1)?, 16).ok()
}

/// Fails unless a keyed table may be given this name.
pub fn check_name(name: &str) -> Result<(), String> {
    match damaged::is_copy(name) {
        true => Err(format!("a keyed table called {name:?} would pass for what a salvage has left of one")),
        false => Ok(()),
    }
}

/// The tables of one keyed table.
#[derive(Debug)]
pub struct Makeup<'a, T> {
    /// It goes into the hashes of the keys too.
    pub seed: u64,
    /// The table that bears the name.
    pub head: &'a T,
    /// In the order of [`Piece::ALL`]. Only a table without marks can lack a part.
    pieces: [Option<&'a T>; 4],
}

impl<'a, T: AsRef<TableSpec>> Makeup<'a, T> {
    /// The keyed table to which the table with this `name` belongs, and what that is to it. `tables` are all there are,
    /// oldest first.
    pub fn of(tables: impl IntoIterator<Item = &'a T, IntoIter: Clone>, name: &str) -> Option<(Self, Piece)> {
        let tables = tables.into_iter();
        let table = tables.clone().map(T::as_ref).find(|table| table.name == name)?;
        let mut seeds = tables.clone().filter_map(|head| seed_of(&head.as_ref().schema));
        seeds.find_map(|seed| {
            let piece =
                Piece::ALL.into_iter().find(|it| table.nonce == it.mark(seed) || it.is_like(table, seed))?;
            let pieces = Piece::ALL.map(|piece| {
                let mark = piece.mark(seed);
                let marked = tables.clone().find(|it| it.as_ref().nonce == mark);
                marked.or_else(|| tables.clone().find(|it| piece.is_like(it.as_ref(), seed)))
            });
            let makeup = Makeup { seed, head: pieces[0]?, pieces };
            (makeup.get(piece)?.as_ref().name == name).then_some((makeup, piece))
        })
    }

    /// The table for one purpose.
    pub fn get(&self, piece: Piece) -> Option<&'a T> {
        self.pieces[piece as usize]
    }

    /// All that it has.
    pub fn pieces(&self) -> impl Iterator<Item = (Piece, &'a T)> + use<'a, T> {
        Piece::ALL.into_iter().zip(self.pieces).filter_map(|(piece, table)| Some((piece, table?)))
    }

    /// The keyed table's name.
    pub fn name(&self) -> &'a str {
        &self.head.as_ref().name
    }

    /// Whether its four tables were created in one step.
    pub fn is_marked(&self) -> bool {
        self.head.as_ref().nonce == Piece::Head.mark(self.seed)
    }

    /// Whether a restore has brought it back with zeros for lost records. Its index then misleads.
    pub fn is_damaged_copy(&self) -> bool {
        self.pieces().any(|(_, table)| damaged::is_copy(&table.as_ref().name))
    }

    /// Why such a copy is neither opened nor renamed.
    pub fn damage(&self) -> String {
        format!(
            "keyed table {:?} is what a salvage has left of one, so keys are missing from it: get the others with \
             `farline export --surviving`, load them into a new table, and drop this one",
            self.name()
        )
    }

    /// Why nothing is done to one `piece` alone.
    pub fn refusal(&self, piece: Piece) -> String {
        let name = self.name();
        match self.get(piece).filter(|_| piece != Piece::Head) {
            Some(part) => format!(
                "table {:?} is a part of keyed table {name:?}, and cannot be changed alone: name that table instead",
                part.as_ref().name
            ),
            None => format!("keyed table {name:?} grows by itself"),
        }
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn the_marks_are_those_that_checkpoints_hold() {
        assert_eq!(
            Piece::ALL.map(|piece| piece.mark(7)),
            [0x36b7703c56f05567, 0x8e17753fa28c4ee8, 0x91620023eac89a67, 0x7e9dc331ab013aee]
        );
    }
}
