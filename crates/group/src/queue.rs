//! Queues of numbered tasks. A task's entry says in which generation it was claimed, so every change reopens what is unfinished.
//!
//! Each member works through a stretch of its own, and then goes once round the others', a bounded read at a time.
//! So members seldom want the same task. After that, it reads only the count of tasks that are done.
//!
//! The table is `queue/NAME/COMMITS.HIDDEN.GENERATION`: it was made after so many commits, when the stage had forgotten so
//! many queues of that name. It counts only once a guarded update has opened it, since a member that wakes late can still
//! make tables. A checkpoint may also hold a table `queue/NAME`, which is older than all those, and needs no opening.

use farline::Comparison::{Equal, Unequal};
use farline::{Client, Error, Outcome, Result, Table, Update};

use crate::Group;
use crate::ledger::{Applied, Entry, Key, Ledger, Once};
use crate::meeting::Session;
use crate::patience::Patience;
use crate::tables::{Tables, check_name, insist, unless_dropped};

const TASKS_PER_READ: u64 = 256;
/// What the field `claimed` of a queue's last record says.
const BLANK: u32 = 0;
const OPEN: u32 = 1;
const FORGOTTEN: u32 = 2;

/// The first two numbers in the name of a queue's table, if it has any.
type Version = Option<(u64, u32)>;

fn version(rest: &str) -> Option<Version> {
    if rest.is_empty() {
        return Some(None);
    }
    let mut numbers = rest.strip_prefix('/')?.split('.');
    Some(Some((numbers.next()?.parse().ok()?, numbers.next()?.parse().ok()?)))
}

/// What a member knows of a queue in one generation.
pub struct Queue {
    ledger: Ledger,
    count: u64,
    /// Its own stretch.
    first: u64,
    own_count: u64,
    /// For how many tasks from `first` on it knows that none is open.
    passed: u64,
    /// Open tasks from its last read. It tries the last first.
    candidates: Vec<Entry>,
    held: Option<Entry>,
    /// Whether the last `finish` has ended with an error.
    has_failed: bool,
}

impl Queue {
    fn claim(
        &mut self,
        client: &mut Client,
        generation: u32,
        size: usize,
        guard: farline::RecordId,
    ) -> Result<Option<u64>> {
        let patience = Patience::among(size);
        loop {
            if let Some(entry) = self.candidates.pop() {
                let mut update = Update::new();
                update.require(entry.id, self.ledger.claimed, Unequal, generation).set(
                    entry.id,
                    self.ledger.claimed,
                    generation,
                );
                if insist(client, &update)? == Outcome::Committed {
                    self.held = Some(entry);
                    return Ok(Some(entry.id));
                }
                self.candidates.clear();
            }
            let is_own = self.passed < self.own_count;
            let end = (self.passed + TASKS_PER_READ).min(if is_own { self.own_count } else { self.count });
            let ids = Vec::from_iter((self.passed..end).map(|step| (self.first + step) % self.count));
            let entries = ids.iter().chain([&self.count]).map(|&id| self.ledger.table.record(id));
            let records = client.read_set(std::iter::once(guard).chain(entries))?;
            if records.get(1 + ids.len(), self.ledger.finished) == self.count {
                return Ok(None);
            }
            let entries = ids.iter().zip(1..).map(|(&id, index)| self.ledger.entry(&records, index, id));
            self.candidates =
                entries.filter(|entry| !entry.is_done() && entry.claimed != generation).collect();
            match is_own {
                true => self.candidates.reverse(),
                false => fastrand::shuffle(&mut self.candidates),
            }
            if self.candidates.is_empty() {
                self.passed = end;
                if !is_own {
                    patience.wait(client);
                }
            }
        }
    }
}

impl Session {
    /// The tables of all queues with this name, oldest first.
    fn queue_tables(
        &self,
        client: &mut Client,
        tables: &Tables,
        name: &str,
    ) -> Result<Vec<(Version, Table)>> {
        let listed = tables.list(client, &self.generation.guard, &format!("queue/{name}"))?;
        let mut all =
            Vec::from_iter(listed.into_iter().filter_map(|(rest, table)| Some((version(&rest)?, table))));
        all.sort_by_key(|&(version, _)| version);
        Ok(all)
    }

    /// Finds the queue that has this name at this point of the stage, or else makes it.
    fn open_queue(&mut self, client: &mut Client, tables: &Tables, name: &str, count: u64) -> Result<Ledger> {
        let (commits, hidden) = (self.commits, self.forgetting.usage(name).hidden_queues);
        for (version, table) in self.queue_tables(client, tables, name)? {
            if version < self.forgetting.floors.get(name).copied() {
                continue;
            }
            let (last, ledger) = (table.record_count() - 1, Ledger::new(table)?);
            let state =
                unless_dropped(client.read(&ledger.table, &[last]))?.map(|it| it.get(0, ledger.claimed));
            if state == Some(if version.is_some() { OPEN } else { BLANK }) {
                return Ok(ledger);
            }
        }
        let purpose = format!("queue/{name}/{commits}.{hidden}.{}", self.generation.layout.generation);
        let ledger =
            Ledger::new(tables.provide(client, &purpose, &Ledger::schema(), count.saturating_add(1))?)?;
        let (last, mut opening) = (ledger.table.record_count() - 1, Update::new());
        opening.require(last, ledger.claimed, Equal, BLANK).set(last, ledger.claimed, OPEN);
        insist(client, &opening).map(|_first_or_not| ledger)
    }

    /// `is_used` says whether any member has claimed from it in this stage.
    pub fn forget_queue(
        &mut self,
        client: &mut Client,
        tables: &Tables,
        name: &str,
        is_used: bool,
    ) -> Result<()> {
        self.queues.remove(name);
        let usage = self.forgetting.usage(name);
        usage.hidden_queues += u32::from(is_used);
        let hidden = usage.hidden_queues;
        self.forgetting.floors.insert(name.into(), (self.commits, hidden));
        if self.rank > 0 {
            return Ok(());
        }
        // Any later ones come from an earlier try at this stage, which will want them next.
        for (version, table) in self.queue_tables(client, tables, name)? {
            if version >= Some((self.commits, hidden)) {
                break;
            } else if hidden == 0 {
                client.drop_table(&table)?;
            } else if !self.forgetting.is_hidden(&table) {
                let (last, ledger, mut mark) = (table.record_count() - 1, Ledger::new(table)?, Update::new());
                mark.set(last, ledger.claimed, FORGOTTEN);
                self.forgetting.hide(ledger.table, mark);
            }
        }
        Ok(())
    }
}

impl Group {
    /// Takes one of the tasks from 0 to below `count` of this queue, which no other member has and none has finished.
    ///
    /// If all are taken it waits, since a member may be lost. It returns `None` once all are finished. A member holds one task of a queue at a time.
    /// After an error of [`finish`](Self::finish), it is given that task again, unless that has been finished after all.
    pub fn claim(&mut self, client: &mut Client, queue: &str, count: u64) -> Result<Option<u64>> {
        check_name("a queue", queue)?;
        // A claim in doubt would be nobody's task until the next generation.
        self.try_claim(client, queue, count)
            .map_err(|error| if error.may_have_happened() { self.give_up(error) } else { error })
    }

    fn try_claim(&mut self, client: &mut Client, queue: &str, count: u64) -> Result<Option<u64>> {
        let (tables, session) = (self.tables.clone(), self.session(client)?);
        session.forgetting.usage(queue).has_claimed = true;
        if !session.queues.contains_key(queue) {
            let ledger = session.open_queue(client, &tables, queue, count)?;
            let count = ledger.table.record_count() - 1;
            let start =
                |rank: usize| (u128::from(count) * rank as u128 / session.generation.size() as u128) as u64;
            let (first, own_count) = (start(session.rank), start(session.rank + 1) - start(session.rank));
            let known = Queue {
                ledger,
                count,
                first,
                own_count,
                passed: 0,
                candidates: Vec::new(),
                held: None,
                has_failed: false,
            };
            session.queues.insert(queue.into(), known);
        }
        let (generation, known) =
            (&session.generation, session.queues.get_mut(queue).expect("it has been entered"));
        if known.count != count {
            return Err(Error::Invalid(format!("queue {queue:?} has {} tasks, not {count}", known.count)));
        }
        let guard = generation.record_of(session.rank);
        if let Some(held) = known.held {
            if !known.has_failed {
                return Err(Error::Invalid(format!(
                    "finish task {} of queue {queue:?} before claiming another",
                    held.id
                )));
            }
            if !known.ledger.read(client, guard, held.id)?.is_done() {
                known.has_failed = false;
                return Ok(Some(held.id));
            }
        }
        (known.held, known.has_failed) = (None, false);
        known.claim(client, generation.layout.generation, generation.size(), guard)
    }

    /// Marks this member's task as done, together with its result. `update` may be of any size, as in [`apply`](Self::apply).
    ///
    /// If one of its conditions is refused, the member still holds the task.
    pub fn finish(
        &mut self,
        client: &mut Client,
        queue: &str,
        task: u64,
        update: &Update,
    ) -> Result<Applied> {
        update.blank_receipts();
        let (work, session) = (client.take_on(), self.session(client)?);
        let guard = session.generation.record_of(session.rank);
        let known = session.queues.get_mut(queue);
        let Some(Queue { ledger, count, held, has_failed, .. }) =
            known.filter(|known| known.held.is_some_and(|held| held.id == task))
        else {
            return Err(Error::Invalid(format!("this member does not hold task {task} of queue {queue:?}")));
        };
        let mut finally = Update::new();
        finally.add(*count, ledger.finished, 1);
        let once = Once { handover: work.handover(), guard, key: Key::default(), update, finally: &finally };
        let applied = ledger.carry_out(client, held.as_mut().expect("it is held"), &once);
        *has_failed = applied.is_err();
        let applied = applied?.expect("a task has no key");
        if !matches!(applied, Applied::Refused { .. }) {
            *held = None;
        }
        Ok(applied)
    }
}
