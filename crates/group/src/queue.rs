//! Queues of numbered tasks. A task's entry says in which generation it was claimed, so every change reopens what is unfinished.
//!
//! Each member works through a stretch of its own, and then goes once round the others', a bounded read at a time.
//! So members seldom want the same task. After that, it reads only the count of tasks that are done.

use farline::Comparison::Unequal;
use farline::{Client, Error, Outcome, Result, Update};

use crate::Group;
use crate::ledger::{Applied, Entry, Key, Ledger};
use crate::patience::Patience;
use crate::tables::{check_name, insist};

const TASKS_PER_READ: u64 = 256;

pub fn purpose(name: &str) -> String {
    format!("queue/{name}")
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

impl Group {
    /// Takes one of the tasks from 0 to below `count` of this queue, which no other member has and none has finished.
    ///
    /// If all are taken it waits, since a member may be lost. It returns `None` once all are finished. A member holds one task of a queue at a time.
    pub fn claim(&mut self, client: &mut Client, queue: &str, count: u64) -> Result<Option<u64>> {
        check_name("a queue", queue)?;
        if !self.session()?.queues.contains_key(queue) {
            let table =
                self.tables.provide(client, &purpose(queue), &Ledger::schema(), count.saturating_add(1))?;
            let (session, count) = (self.session()?, table.record_count() - 1);
            let start =
                |rank: usize| (u128::from(count) * rank as u128 / session.generation.size() as u128) as u64;
            let (first, own_count) = (start(session.rank), start(session.rank + 1) - start(session.rank));
            let known = Queue {
                ledger: Ledger::new(table)?,
                count,
                first,
                own_count,
                passed: 0,
                candidates: Vec::new(),
                held: None,
            };
            session.queues.insert(queue.into(), known);
        }
        let session = self.session()?;
        let (generation, known) =
            (&session.generation, session.queues.get_mut(queue).expect("it has been entered"));
        if known.count != count {
            return Err(Error::Invalid(format!("queue {queue:?} has {} tasks, not {count}", known.count)));
        }
        if let Some(held) = known.held {
            return Err(Error::Invalid(format!(
                "finish task {} of queue {queue:?} before claiming another",
                held.id
            )));
        }
        let claimed = known.claim(
            client,
            generation.layout.generation,
            generation.size(),
            generation.record_of(session.rank),
        );
        // A claim in doubt would be nobody's task until the next generation.
        claimed.inspect_err(|error| {
            if error.may_have_happened() {
                self.abandon();
            }
        })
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
        let session = self.session()?;
        let guard = session.generation.record_of(session.rank);
        let known = session.queues.get_mut(queue);
        let Some(Queue { ledger, count, held, .. }) =
            known.filter(|known| known.held.is_some_and(|held| held.id == task))
        else {
            return Err(Error::Invalid(format!("this member does not hold task {task} of queue {queue:?}")));
        };
        let mut finally = Update::new();
        finally.add(*count, ledger.finished, 1);
        loop {
            match ledger.carry_out(client, held.expect("it is held"), Key::default(), update, &finally)? {
                Some(refused @ Applied::Refused { .. }) => return Ok(refused),
                Some(applied) => {
                    *held = None;
                    return Ok(applied);
                }
                None => {
                    *held = Some(ledger.entry(&client.read_set([guard, ledger.table.record(task)])?, 1, task))
                }
            }
        }
    }
}
