//! A group's tables, whose names begin with the group's and a slash.
//!
//! | name | holds | lasts |
//! | --- | --- | --- |
//! | `roster` | the plan, the phase, and a seat for each member | until the group is removed |
//! | `board` | the committed stage, and the latest generation's members and partitions | the same |
//! | `guard-GENERATION-NONCE` | a counter for each member, and those of the barrier | one generation |
//! | `mail-PAGES` | two windows for each member | until the group is closed |
//! | `keys-LEVEL`, `queue/NAME`, `kept/NAME/...`, `depot/...` | see `keys`, `queue`, `kept` and `depot` | the same, or until forgotten |
//!
//! No guard stops a member that wakes late from creating or dropping a table. So it drops only from a list which shows
//! that it is still entitled to, and after creating one it looks whether the group is still there.

use farline::{Client, Error, Outcome, Result, Schema, Table, Update};

use crate::pages::{self, PAGE_BYTES};
use crate::plan::Plan;
use crate::roster::{Phase, Roster};
use crate::{CHANGED, STATE_BYTES_MAX};

const ROSTER: &str = "roster";
const BOARD: &str = "board";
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

/// Sends an update again if a pause has ended it. The guard or its conditions make up for its being late.
pub fn insist(client: &mut Client, update: &Update) -> Result<Outcome> {
    loop {
        match client.update(update.clone()) {
            Err(Error::Paused) => {}
            other => return other,
        }
    }
}

pub fn is_same(one: &Table, other: &Table) -> bool {
    one.record(0) == other.record(0)
}

fn open_or_create(client: &mut Client, name: &str, schema: &Schema, record_count: u64) -> Result<Table> {
    match client.open_table(name) {
        Err(Error::NoSuchTable(_)) => match client.create_table(name, schema, record_count) {
            Err(Error::TableExists(_)) => client.open_table(name),
            other => other,
        },
        other => other,
    }
}

impl Tables {
    pub fn create(client: &mut Client, name: &str, plan: &Plan) -> Result<()> {
        check_name("a group", name)?;
        plan.check()?;
        let layout_pages = (8 * plan.seats() as usize + 3 * plan.partitions as usize) / PAGE_BYTES + 2;
        open_or_create(
            client,
            &format!("{name}/{BOARD}"),
            &pages::schema(),
            LAYOUT_PAGE + layout_pages as u64,
        )?;
        let roster =
            open_or_create(client, &format!("{name}/{ROSTER}"), &Roster::schema(), Roster::size(plan))?;
        match Roster::new(roster)?.settle_plan(client, plan)? {
            held if held == *plan => Ok(()),
            held => Err(Error::Invalid(format!(
                "group {name:?} was made with {held:?}, not {plan:?}; use the same settings, or remove the group first"
            ))),
        }
    }

    pub fn open(client: &mut Client, name: &str) -> Result<Tables> {
        check_name("a group", name)?;
        let roster = Roster::new(client.open_table(&format!("{name}/{ROSTER}"))?)?;
        let plan = roster.plan(client)?.ok_or_else(|| Error::NoSuchTable(roster.table.name().into()))?;
        Ok(Tables { name: name.into(), plan, roster, board: client.open_table(&format!("{name}/{BOARD}"))? })
    }

    pub fn names(client: &mut Client) -> Result<Vec<String>> {
        let suffix = format!("/{ROSTER}");
        let all = client.tables()?;
        let names = all.iter().filter_map(|table| table.name().strip_suffix(&suffix));
        Ok(names.filter(|name| !name.contains('/')).map(str::to_owned).collect())
    }

    /// The roster goes first, which stops the members from making more.
    pub fn remove(client: &mut Client, name: &str) -> Result<()> {
        check_name("a group", name)?;
        for prefix in [format!("{name}/{ROSTER}"), format!("{name}/")] {
            let all = client.tables()?;
            all.iter()
                .filter(|it| it.name().starts_with(&prefix))
                .try_for_each(|it| client.drop_table(it))?;
        }
        Ok(())
    }

    /// This group's tables whose names go on with `prefix`, each with the rest of its name. They are from a moment at which `witness` existed.
    pub fn list(&self, client: &mut Client, witness: &Table, prefix: &str) -> Result<Vec<(String, Table)>> {
        let (all, prefix) = (client.tables()?, self.full_name(prefix));
        if !all.iter().any(|table| is_same(table, witness)) {
            let is_roster = is_same(witness, &self.roster.table);
            return Err(if is_roster { Error::NoSuchTable(witness.name().into()) } else { CHANGED });
        }
        Ok(all.into_iter().filter_map(|it| Some((it.name().strip_prefix(&prefix)?.to_owned(), it))).collect())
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
        let name = self.full_name(purpose);
        if let Some((_, table)) =
            self.list(client, &self.roster.table, purpose)?.into_iter().find(|it| it.0.is_empty())
        {
            return Ok(table);
        }
        let table = match client.create_table(&name, schema, record_count) {
            Err(Error::TableExists(_)) => return client.open_table(&name),
            other => other?,
        };
        match self.roster.head(client) {
            Ok(head) if head.phase == Phase::Closed => client.drop_table(&table).and(Err(CHANGED)),
            Err(gone @ (Error::NoSuchTable(_) | Error::GroupChanged { .. })) => {
                client.drop_table(&table).and(Err(gone))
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
