//! Which tables are a group's. Users may choose any name, so each table has its owner's mark (see `farline/owner.rs`).
//!
//! A group is known by its board, which is made first and dropped first. All its other tables have the board's mark, so
//! once the board has gone, they are *remains*. Anybody may drop those, and no later group takes them for its own.
//!
//! A checkpoint may hold a group from before there were marks. Its tables are known by their names and schemas together.
//! Its roster is the proof that there is such a group, and so it is dropped last.

use farline::{Client, Error, Result, Table};

use crate::generation::Generation;
use crate::ledger::Ledger;
use crate::roster::Roster;
use crate::{kept, pages};

pub const ROSTER: &str = "roster";
pub const BOARD: &str = "board";
/// Other parts of farline mark their tables too.
const KINDS: [&str; 9] = [ROSTER, BOARD, "guard", "mail", "keys", "queue", "kept", "depot", "own"];

/// The tables whose names begin with a group's at one moment, each with the rest of its name.
pub struct Listing {
    group: String,
    tables: Vec<(String, Table)>,
}

impl Listing {
    pub fn take(client: &mut Client, group: &str) -> Result<Listing> {
        Ok(Listing::among(&client.whole_tables()?, group))
    }

    pub fn among(all: &[Table], group: &str) -> Listing {
        let prefix = format!("{group}/");
        let named = |table: &Table| Some((table.name().strip_prefix(&prefix)?.to_owned(), table.clone()));
        Listing { group: group.into(), tables: all.iter().filter_map(named).collect() }
    }

    fn named(&self, purpose: &str) -> Option<&Table> {
        self.tables.iter().find(|it| it.0 == purpose).map(|it| &it.1)
    }

    /// Whether a table is the group's, or that of an earlier one with its name.
    fn is_any_groups(&self, purpose: &str, table: &Table) -> bool {
        let is_unmarked_group = || {
            self.named(ROSTER).is_some_and(|roster| is_unmarked(ROSTER, roster))
                && self.named(BOARD).is_none_or(|board| is_unmarked(BOARD, board))
        };
        match table.owner() {
            Some(_) => KINDS.contains(&kind(purpose)),
            None => is_unmarked_group() && is_unmarked(purpose, table),
        }
    }

    fn is_own(&self, purpose: &str, table: &Table) -> bool {
        let board = self.named(BOARD).filter(|board| self.is_any_groups(BOARD, board));
        self.is_any_groups(purpose, table)
            && board.is_some_and(|board| table.owner().is_none_or(|owner| owner == board.as_owner()))
    }

    pub fn own(&self) -> impl Iterator<Item = &(String, Table)> {
        self.tables.iter().filter(|(purpose, table)| self.is_own(purpose, table))
    }

    /// The group's table for this purpose. It fails if a user's table has the name.
    pub fn find(&self, purpose: &str) -> Result<Option<Table>> {
        match self.named(purpose) {
            Some(table) if !self.is_any_groups(purpose, table) => Err(Error::Invalid(format!(
                "group {:?} needs the name {:?}, and has not made the table that has it; \
                 rename or drop that table, or give the group another name",
                self.group,
                table.name()
            ))),
            found => Ok(found.filter(|table| self.is_own(purpose, table)).cloned()),
        }
    }

    /// Drops what is left of earlier groups with this name, and says whether there was anything.
    pub fn drop_remains(&self, client: &mut Client) -> Result<bool> {
        let remains =
            self.tables.iter().filter(|it| self.is_any_groups(&it.0, &it.1) && !self.is_own(&it.0, &it.1));
        let mut remains = Vec::from_iter(remains);
        remains.sort_by_key(|(purpose, _)| (purpose == ROSTER, kind(purpose) != "guard"));
        for (index, (_, table)) in remains.iter().enumerate() {
            client.drop_table(table).map_err(|error| {
                if index > 0 || error.may_have_happened() { error.into_partial() } else { error }
            })?;
        }
        Ok(!remains.is_empty())
    }
}

/// The first word of a purpose.
fn kind(purpose: &str) -> &str {
    purpose.split(['-', '/']).next().unwrap_or(purpose)
}

/// Whether a table has no mark, and is just what a group would make under its name.
pub fn is_unmarked(purpose: &str, table: &Table) -> bool {
    let schema = || match (kind(purpose), &purpose[kind(purpose).len()..]) {
        (ROSTER, "") => Some(Roster::schema()),
        ("guard", _) => Some(Generation::guard_schema()),
        ("mail" | "depot", _) => Some(pages::unlocked_schema()),
        ("keys" | "queue", _) => Some(Ledger::schema()),
        ("kept", rest) if rest.ends_with(kept::INDEX) => Some(kept::index_schema()),
        (BOARD, "") | ("kept", _) => Some(pages::schema()),
        ("own", rest) if rest.starts_with('/') => Some(table.schema().clone()),
        _ => None,
    };
    table.owner().is_none() && schema().as_ref() == Some(table.schema())
}
