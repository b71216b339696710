//! What the store holds of one *use* of a queue's name, which lasts from the first `claim` until `forget`.
//!
//! The table is `queue/NAME/COMMITS.TURN.GENERATION`: it was made after so many commits, when the stage had forgotten so
//! many uses of that name. It counts only once a guarded update has opened it, since a member that wakes late can still
//! make tables. A checkpoint may also hold a table `queue/NAME`, which needs no opening. A join finds its stage.
//!
//! The record behind the tasks describes the use, in the fields of a ledger's entry.

use farline::Comparison::Equal;
use farline::{Client, Result, Table, Update};
use serde::{Deserialize, Serialize};

use super::TASKS_PER_READ;
use crate::ledger::{Key, Ledger};
use crate::meeting::Session;
use crate::pages;
use crate::tables::{Tables, insist, unless_dropped};

/// The states of a use.
pub const BLANK: u32 = 0;
pub const OPEN: u32 = 1;
/// It ends with its stage, unless a later try at that comes to it again.
pub const FORGOTTEN: u32 = 2;
/// A later try has come to it again.
pub const REOPENED: u32 = 3;
const DISCARDED: u32 = 4;

/// The program is known to forget this name right behind a commit.
pub const ALWAYS_LATE: u32 = 1;
/// A member has committed without asking for all the tasks of this use, so it may ask again.
pub const SPANNING: u32 = 2;
/// The program has tried to forget this very use.
pub const OVERDUE: u32 = 3;

/// The first two numbers in the name of a use's table.
pub type Version = (u64, u32);

/// The last time that `claim` has found all the tasks finished.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, Serialize, Deserialize)]
pub struct Drained {
    pub finding: Finding,
    pub commits: u64,
    pub generation: u32,
}

#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, Serialize, Deserialize)]
pub enum Finding {
    #[default]
    Never,
    /// No earlier stage had found so.
    First,
    /// An earlier stage of the same generation had, so the program keeps the use on purpose.
    Kept,
    /// An earlier generation had. Its `forget` would have come right behind its commit, if the change has skipped one.
    Doubtful,
    /// The same, but whole stages have gone by without a `forget`.
    Stale,
}

#[derive(Clone, Debug)]
pub struct Use {
    pub name: String,
    pub version: Version,
    pub ledger: Ledger,
    pub state: u32,
    /// The commits before the stage that has forgotten it.
    commits: u64,
    pub is_finished: bool,
    pub lateness: u32,
    pub drained: Drained,
}

fn key(drained: Drained) -> Result<Key> {
    let (bytes, mut key) = (pages::encode(&drained)?, Key::default());
    key[..bytes.len()].copy_from_slice(&bytes);
    Ok(key)
}

impl Use {
    pub fn count(&self) -> u64 {
        self.ledger.table.record_count() - 1
    }

    /// Whether the stage that follows so many `commits` may still come to it.
    pub fn lasts(&self, commits: u64) -> bool {
        self.version.0 <= commits
            && (matches!(self.state, OPEN | REOPENED) || self.state == FORGOTTEN && self.commits >= commits)
    }

    /// Whether one try at that stage has forgotten it, and a later one has come to it again.
    pub fn is_reopened(&self, commits: u64) -> bool {
        self.state == REOPENED && self.commits == commits
    }

    pub fn set_state(&self, client: &mut Client, state: u32, commits: u64) -> Result<()> {
        let (last, Ledger { claimed, fingerprint, .. }) = (self.count(), &self.ledger);
        insist(client, Update::new().set(last, *claimed, state).set(last, *fingerprint, commits)).map(drop)
    }

    pub fn set_drained(&self, client: &mut Client, drained: Drained) -> Result<()> {
        let (last, field, mut update) = (self.count(), self.ledger.key, Update::new());
        update.require(last, field, Equal, &key(self.drained)?).set(last, field, &key(drained)?);
        insist(client, &update).map(|_first_or_not| ())
    }

    pub fn raise_lateness(&self, client: &mut Client, lateness: u32) -> Result<()> {
        insist(client, Update::new().max(self.count(), self.ledger.pieces, lateness)).map(drop)
    }

    /// Has the blank ledger `next`, which has more tasks, take over those of this finished use.
    pub fn pass_on(&self, client: &mut Client, next: &Ledger) -> Result<()> {
        let last = next.table.record_count() - 1;
        let shared = self.count();
        let while_blank = || Update::new().require(last, next.claimed, Equal, BLANK).clone();
        for first in (0..shared).step_by(TASKS_PER_READ as usize) {
            let ids = first..shared.min(first + TASKS_PER_READ);
            let (records, mut update) = (client.read_range(&self.ledger.table, ids.clone())?, while_blank());
            ids.enumerate()
                .for_each(|(index, id)| _ = update.set_record(&next.table, id, records.bytes(index)));
            let _first_or_not = insist(client, &update)?;
            client.renew_time();
        }
        let mut opening = while_blank();
        opening.add(last, next.finished, shared).set(last, next.fingerprint, self.commits);
        insist(client, opening.set(last, next.claimed, REOPENED)).map(drop)
    }

    /// No guard stops a drop, so a guarded update first makes sure that no later generation takes the table up.
    pub fn discard(&self, client: &mut Client) -> Result<()> {
        unless_dropped(self.set_state(client, DISCARDED, self.commits))?;
        client.drop_table(&self.ledger.table)
    }
}

/// Of several members that try this at once, the first does it.
pub fn change_state(client: &mut Client, ledger: &Ledger, from: u32, to: u32) -> Result<()> {
    let (last, mut update) = (ledger.table.record_count() - 1, Update::new());
    update.require(last, ledger.claimed, Equal, from).set(last, ledger.claimed, to);
    insist(client, &update).map(|_first_or_not| ())
}

fn version(numbers: &str) -> Option<Version> {
    let mut numbers = numbers.split('.');
    Some((numbers.next()?.parse().ok()?, numbers.next()?.parse().ok()?))
}

impl Session {
    /// Gives a table `queue/NAME` to a stage, once: to the last that was committed if it is finished, or else to this one.
    pub fn adopt(&self, client: &mut Client, table: Table, commits: u64) -> Result<()> {
        let (last, ledger, mut update) = (table.record_count() - 1, Ledger::new(table)?, Update::new());
        let records = client.read_set([ledger.table.record(last), self.generation.record_of(self.rank)])?;
        update.require(last, ledger.claimed, Equal, BLANK).set(last, ledger.claimed, OPEN);
        match commits.checked_sub(1).filter(|_| records.get(0, ledger.finished) == last) {
            Some(commits) => update.set(
                last,
                ledger.key,
                &key(Drained { finding: Finding::First, commits, generation: 0 })?,
            ),
            None => update.set(last, ledger.fingerprint, commits),
        };
        insist(client, &update).map(|_first_or_not| ())
    }

    /// The uses of one name or of all, oldest first.
    pub fn uses(&self, client: &mut Client, tables: &Tables, wanted: Option<&str>) -> Result<Vec<Use>> {
        let mut all = Vec::new();
        for (rest, table) in tables.list(client, &self.generation.guard, "queue/")? {
            let (name, numbers) = rest.split_once('/').unwrap_or((&rest, ""));
            if wanted.is_some_and(|wanted| wanted != name) {
                continue;
            }
            let ids = [self.generation.record_of(self.rank), table.record(table.record_count() - 1)];
            let Some(records) = unless_dropped(client.read_set(ids))? else { continue };
            let ledger = Ledger::new(table)?;
            all.push(Use {
                name: name.into(),
                version: version(numbers).unwrap_or((records.get(1, ledger.fingerprint), 0)),
                state: records.get(1, ledger.claimed).max(if numbers.is_empty() { OPEN } else { BLANK }),
                commits: records.get(1, ledger.fingerprint),
                is_finished: records.get(1, ledger.finished) == ledger.table.record_count() - 1,
                lateness: records.get(1, ledger.pieces),
                drained: pages::decode(records.get(1, ledger.key))?,
                ledger,
            });
        }
        all.sort_by_key(|it| it.version);
        Ok(all)
    }
}
