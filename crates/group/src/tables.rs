//! A group's tables, whose names begin with the group's and a slash.
//!
//! | name | holds | lasts |
//! | --- | --- | --- |
//! | `roster` | the plan, the inputs' digest, the phase, and a seat for each member | until the group is removed |
//! | `board` | the committed stage, and the latest generation's members and partitions | the same |
//! | `guard-GENERATION-NONCE` | a counter for each member, and those of the barrier | one generation |
//! | `mail-PAGES` | two windows for each member | until the group is closed |
//! | `keys-LEVEL`, `queue/NAME/...`, `kept/NAME/...`, `depot/...` | see `keys`, `queue`, `kept` and `depot` | the same, or until forgotten |
//!
//! No guard stops a member that wakes late from creating or dropping a table. So it drops only from a list which shows
//! that it is still entitled to, and after creating one it looks whether the group is still there.

use farline::{Client, Error, Outcome, Result, Schema, Table, Update};

use crate::generation::Layout;
use crate::ledger::digest;
use crate::ownership::{BOARD, Listing, ROSTER};
use crate::pages::{self, PAGE_BYTES};
use crate::plan::Plan;
use crate::roster::{Phase, Roster};
use crate::{CHANGED, STATE_BYTES_MAX};

const NAME_BYTES_MAX: usize = 100;

/// The board's pages.
pub const STAGE_PAGE: u64 = 0;
pub const LAYOUT_PAGE: u64 = (STATE_BYTES_MAX / PAGE_BYTES) as u64 + 1;

/// What every member knows of its group.
#[derive(Clone, Debug)]
pub struct Tables {
    pub name: String,
    pub plan: Plan,
    pub roster: Roster,
    pub board: Table,
}

pub fn check_name(what: &str, name: &str) -> Result<()> {
    if name.is_empty()
        || name.len() > NAME_BYTES_MAX
        || name.contains(|it: char| it == '/' || it.is_control())
    {
        let name = String::from_iter(name.chars().take(NAME_BYTES_MAX + 1));
        return Err(Error::Invalid(format!(
            "the name {name:?} of {what} must be 1 to {NAME_BYTES_MAX} bytes of printable text, with no slash"
        )));
    }
    Ok(())
}

pub fn check_partition(partition: usize, count: usize) -> Result<()> {
    let refusal = || Error::Invalid(format!("there is no partition {partition} among {count}"));
    (partition < count).then_some(()).ok_or_else(refusal)
}

/// Sends an update of the group's own records again if a pause has ended it. The guard or its conditions make up for its being late.
pub fn insist(client: &mut Client, update: &Update) -> Result<Outcome> {
    loop {
        match client.update(update.clone()) {
            // The next try must not count from when the caller began to wait for its client, or it meets the same pause.
            Err(Error::Paused) => client.count_calls_from(None),
            other => return other,
        }
    }
}

pub fn is_same(one: &Table, other: &Table) -> bool {
    one.record(0) == other.record(0)
}

/// `None` if somebody else has been quicker.
fn create(client: &mut Client, owner: u32, name: &str, schema: &Schema, size: u64) -> Result<Option<Table>> {
    match client.create_table_for(owner, name, schema, size) {
        Err(Error::TableExists(_)) => Ok(None),
        other => other.map(Some),
    }
}

/// `None` if a table has been dropped meanwhile.
pub fn unless_dropped<T>(result: Result<T>) -> Result<Option<T>> {
    match result {
        Err(Error::NoSuchTable(_)) => Ok(None),
        other => other.map(Some),
    }
}

/// Takes the next step towards a group that has its board and its roster, and returns the roster once it has.
fn provide_roster(client: &mut Client, name: &str, plan: &Plan) -> Result<Option<Table>> {
    let listing = Listing::take(client, name)?;
    let (board, roster) = (listing.find(BOARD)?, listing.find(ROSTER)?);
    if listing.drop_remains(client)? {
        return Ok(None);
    }
    let Some(board) = board else {
        let own = format!("{name}/{BOARD}");
        if let Some(copy) =
            client.tables()?.iter().find(|it| it.is_damaged_copy_of(&own) && *it.schema() == pages::schema())
        {
            return Err(Error::Invalid(format!(
                "a salvage has damaged group {name:?}, and a new one would do its work again from the start; \
                 once your records are ready for that, drop the table {:?}",
                copy.name()
            )));
        }
        let owner = getrandom::u32().map_err(|error| std::io::Error::other(error.to_string()))?;
        let layout_pages = (8 * plan.seats() as usize + 3 * plan.partitions as usize) / PAGE_BYTES + 2;
        create(client, owner, &own, &pages::schema(), LAYOUT_PAGE + layout_pages as u64)?;
        return Ok(None);
    };
    if roster.is_none() {
        let own = format!("{name}/{ROSTER}");
        if unless_dropped(pages::read_value::<Layout>(client, &board, LAYOUT_PAGE))?.flatten().is_none() {
            create(client, board.as_owner(), &own, &Roster::schema(), Roster::size(plan))?;
        } else if Listing::take(client, name)?.find(ROSTER)?.is_none() {
            // The group had begun, so an operator has dropped its roster.
            client.drop_table(&board)?;
        }
    }
    Ok(roster)
}

/// Checks `inputs`, and the `wanted` plan if there is one, against the group's, and returns its plan. What the group lacks is written down.
fn agree(
    client: &mut Client,
    name: &str,
    roster: &Roster,
    inputs: &[u8],
    wanted: Option<&Plan>,
) -> Result<Plan> {
    let inputs = digest(inputs);
    for _ in 0..2 {
        let (plan, known) = match (roster.charter(client)?, wanted) {
            (Some((held, _)), Some(plan)) if held != *plan => {
                return Err(Error::Invalid(format!(
                    "group {name:?} was made with {held:?}, not {plan:?}; use the same settings, or remove the group first"
                )));
            }
            (Some(charter), _) => charter,
            (None, Some(plan)) => (plan.clone(), None),
            (None, None) => return Err(Error::NoSuchTable(roster.table.name().into())),
        };
        match known {
            None => roster.settle(client, &plan, inputs)?,
            Some(known) if known == inputs => return Ok(plan),
            Some(_) => {
                return Err(Error::Invalid(format!(
                    "group {name:?} was made for other inputs; give the same ones to go on with its work, \
                     or remove the group and its results to begin afresh, or take another name"
                )));
            }
        }
    }
    Err(Error::Invalid(format!("{} is damaged", roster.table.name())))
}

/// The roster and the board.
fn find_both(listing: &Listing, name: &str) -> Result<(Roster, Table)> {
    let gone = || Error::NoSuchTable(format!("{name}/{ROSTER}"));
    let find = |purpose| listing.find(purpose).ok().flatten().ok_or_else(gone);
    Ok((Roster::new(find(ROSTER)?)?, find(BOARD)?))
}

impl Tables {
    /// Makes what the group lacks, and then takes the call's `last` step.
    pub fn create<T>(
        client: &mut Client,
        name: &str,
        inputs: &[u8],
        plan: &Plan,
        last: impl FnOnce(&mut Client) -> Result<T>,
    ) -> Result<T> {
        check_name("a group", name)?;
        plan.check()?;
        let mut has_begun = false;
        let ending = (|| {
            let roster = loop {
                match provide_roster(client, name, plan)? {
                    Some(roster) => break roster,
                    None => has_begun = true,
                }
            };
            agree(client, name, &Roster::new(roster)?, inputs, Some(plan))?;
            last(client)
        })();
        ending.map_err(|error| match error {
            // These say that the group is another's or has been removed, so that the same call would not complete it.
            Error::Invalid(_) | Error::NoSuchTable(_) => error,
            _ if has_begun => error.into_partial(),
            _ => error,
        })
    }

    pub fn open(client: &mut Client, name: &str, inputs: &[u8]) -> Result<Tables> {
        check_name("a group", name)?;
        let (roster, board) = find_both(&Listing::take(client, name)?, name)?;
        Ok(Tables { name: name.into(), plan: agree(client, name, &roster, inputs, None)?, roster, board })
    }

    /// For one who only looks on, and knows no inputs.
    pub fn among(client: &mut Client, all: &[Table], name: &str) -> Result<Tables> {
        let (roster, board) = find_both(&Listing::among(all, name), name)?;
        let (plan, _) =
            roster.charter(client)?.ok_or_else(|| Error::NoSuchTable(roster.table.name().into()))?;
        Ok(Tables { name: name.into(), plan, roster, board })
    }

    pub fn names(client: &mut Client) -> Result<Vec<String>> {
        let suffix = format!("/{ROSTER}");
        let all = client.tables()?;
        let names = all.iter().filter_map(|table| table.name().strip_suffix(&suffix));
        let is_group = |name: &&str| {
            !name.contains('/') && matches!(Listing::among(&all, name).find(ROSTER), Ok(Some(_)))
        };
        Ok(names.filter(is_group).map(str::to_owned).collect())
    }

    pub fn remove(client: &mut Client, name: &str) -> Result<()> {
        check_name("a group", name)?;
        let listing = Listing::take(client, name)?;
        let Ok(Some(board)) = listing.find(BOARD) else { return listing.drop_remains(client).map(drop) };
        client
            .drop_table(&board)
            .map_err(|error| if error.may_have_happened() { error.into_partial() } else { error })?;
        Listing::take(client, name)
            .and_then(|rest| rest.drop_remains(client))
            .map(drop)
            .map_err(Error::into_partial)
    }

    /// It fails unless this is still the group of its name.
    fn listing(&self, client: &mut Client) -> Result<Listing> {
        let listing = Listing::take(client, &self.name)?;
        match listing.find(ROSTER) {
            Ok(Some(roster)) if is_same(&roster, &self.roster.table) => Ok(listing),
            _ => Err(Error::NoSuchTable(self.roster.table.name().into())),
        }
    }

    /// This group's tables whose names go on with `prefix`, each with the rest of its name. They are from a moment at which `witness` existed.
    pub fn list(&self, client: &mut Client, witness: &Table, prefix: &str) -> Result<Vec<(String, Table)>> {
        let listing = match self.listing(client) {
            Err(Error::NoSuchTable(_)) if !is_same(witness, &self.roster.table) => return Err(CHANGED),
            other => other?,
        };
        if !listing.own().any(|(_, table)| is_same(table, witness)) {
            return Err(CHANGED);
        }
        Ok(listing
            .own()
            .filter_map(|it| Some((it.0.strip_prefix(prefix)?.to_owned(), it.1.clone())))
            .collect())
    }

    pub fn full_name(&self, purpose: &str) -> String {
        format!("{}/{purpose}", self.name)
    }

    /// Opens or creates a table that is to last no longer than until the group is closed.
    pub fn provide(
        &self,
        client: &mut Client,
        purpose: &str,
        schema: &Schema,
        record_count: u64,
    ) -> Result<Table> {
        let table = loop {
            let listing = self.listing(client)?;
            if let Some(table) = listing.find(purpose)? {
                return Ok(table);
            }
            listing.drop_remains(client)?;
            if let Some(table) =
                create(client, self.board.as_owner(), &self.full_name(purpose), schema, record_count)?
            {
                break table;
            }
        };
        match client.read(&self.board, &[STAGE_PAGE]).and_then(|_| self.roster.head(client)) {
            Ok(head) if head.phase == Phase::Closed => client.drop_table(&table).and(Err(CHANGED)),
            // After a restore, the table may be in use by the group that has come back.
            Err(gone @ (Error::NoSuchTable(_) | Error::GroupChanged { .. })) => {
                Listing::take(client, &self.name)?.drop_remains(client).and(Err(gone))
            }
            other => other.map(|_| table),
        }
    }

    /// Drops all but the roster and the board of a group that is closed.
    pub fn sweep(&self, client: &mut Client) -> Result<()> {
        let own = self.list(client, &self.roster.table, "")?;
        own.iter().filter(|it| ![ROSTER, BOARD].contains(&&*it.0)).try_for_each(|it| client.drop_table(&it.1))
    }
}
