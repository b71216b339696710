//! Following a program through a stage that is done again: what it reads and changes between the group's calls, and what
//! it gives to `finish`. That yields the [evidence](super::evidence) on which the stage is judged.

use std::collections::{BTreeMap, BTreeSet};

use farline::{Client, Result, Trace, Update};

use super::evidence::{Changes, Evidence, Turn};
use super::resuming::{other_turns, refuse};
use super::stored::Use;
use crate::Group;
use crate::meeting::{Session, call};
use crate::tables::Tables;

/// A name that earlier tries at the stage have used.
#[derive(Default)]
struct Retry {
    /// The last turn that they had begun.
    reached: u32,
    /// Whether they had finished the first turn, and not forgotten it. Then this try gets none of its tasks.
    is_skipped: bool,
    is_behind_turn: bool,
    /// What has been changed since the latest turn began. It belongs to the loop if another turn follows.
    since: Changes,
    evidence: Evidence,
}

/// What `finish` knows of the earlier tries at its task.
#[derive(Clone, Copy)]
pub enum Past {
    Unfinished,
    /// With the digest of the update, unless its table has gone.
    Finished(Option<u64>),
}

#[derive(Default)]
pub struct Following {
    retries: BTreeMap<String, Retry>,
    /// Those whose stage has ended. They are judged before it is committed.
    ended: BTreeMap<String, Retry>,
    /// The names that earlier tries at the stage have used, until all the members know that this one has come to any.
    pub unreached: BTreeSet<String>,
    has_reached: bool,
    /// Whether it has forgotten one of them.
    pub has_passed: bool,
    /// What this try has done outside the group's calls, as far as the members have told each other.
    plain: Trace,
    /// Whether the store is known to say that the stage has left out a change.
    pub has_noted_left_out: bool,
}

impl Retry {
    fn enter(&mut self, number: u32) {
        if self.evidence.last.as_ref().is_none_or(|it| it.number < number) {
            let since = std::mem::take(&mut self.since);
            if self.evidence.last.replace(Turn { number, ..Turn::default() }).is_some() {
                self.evidence.changed.merge(&since);
            }
            self.evidence.has_left_out |= self.is_skipped && number > 0;
            self.is_behind_turn = false;
        }
    }

    fn absorb(&mut self, Trace { reads, changes, .. }: &Trace, is_plain: bool) {
        let evidence = &mut self.evidence;
        evidence.read.merge(reads);
        self.since.others.merge(changes);
        let ended = evidence.last.as_ref().map_or(0, |it| it.number + u32::from(self.is_behind_turn));
        if is_plain && ended <= self.reached {
            evidence.overwritten.merge(changes);
        }
        match &mut evidence.last {
            None => evidence.read_first.merge(reads),
            Some(last) if self.is_behind_turn => {
                last.read_behind.merge(reads);
                if last.number == 0 {
                    evidence.read_second.merge(reads);
                }
            }
            Some(_) => {}
        }
    }
}

impl Following {
    /// `last` is the latest use of the name.
    pub fn add_retry(&mut self, last: &Use) {
        let reached = last.version.1;
        let was_forgotten = reached > 0 || last.has_been_forgotten();
        // A try that has left out changes in one of several turns may have ended before it was judged.
        let has_left_out = self.has_noted_left_out && reached > 0;
        let evidence = Evidence { has_left_out, has_forgotten: !was_forgotten, ..Evidence::default() };
        let is_skipped = !was_forgotten && last.is_finished;
        self.retries.insert(last.name.clone(), Retry { reached, is_skipped, evidence, ..Retry::default() });
    }

    pub fn is_tracing(&self) -> bool {
        !self.retries.is_empty()
    }

    pub fn is_retry(&self, name: &str) -> bool {
        self.retries.contains_key(name)
    }

    /// Whether this try has reset all that `update` changes, without reading it first. Then nothing is left of that
    /// update in any earlier try, and it is due whichever turn the loop means.
    pub fn has_reset(&self, update: &Update) -> bool {
        let changes = Trace::of(update).changes;
        !update.is_empty() && self.plain.sets.covers(&changes) && !self.plain.reads.meets(&changes)
    }

    pub fn note_apply(&mut self, update: &Update) {
        if self.is_tracing() {
            let trace = Trace::of(update);
            self.retries.values_mut().for_each(|retry| retry.absorb(&trace, false));
        }
    }

    /// It must come before the update is sent. It says whether the store has yet to learn that a change is left out.
    pub fn note_finish(
        &mut self,
        client: &mut Client,
        name: &str,
        (update, digest): (&Update, u64),
        past: Past,
    ) -> Result<bool> {
        if !self.is_tracing() {
            return Ok(false);
        }
        let Trace { reads, changes, .. } = Trace::of(update);
        self.retries.values_mut().for_each(|retry| retry.since.results.merge(&changes));
        let Some(Retry { evidence, .. }) = self.retries.get_mut(name) else { return Ok(false) };
        let turn = evidence.last.as_mut().expect("a task has been claimed");
        let is_left_out = matches!(past, Past::Finished(_));
        if (!turn.has_changes || is_left_out && !turn.has_left_out) && client.would_change(update)? {
            turn.has_changes = true;
            turn.has_left_out |= is_left_out;
        }
        if let Past::Finished(former) = past {
            evidence.has_differed |= former.is_some_and(|former| former != digest);
            evidence.left_out.merge(&changes);
        }
        evidence.has_left_out |= turn.has_left_out;
        evidence.read.merge(&reads);
        evidence.changed.results.merge(&changes);
        Ok(evidence.has_left_out && !self.has_noted_left_out)
    }

    /// For this member's first `claim` of a turn.
    pub fn begin_turn(&mut self, name: &str, turn: u32) {
        self.has_reached |= self.unreached.contains(name);
        self.retries.get_mut(name).into_iter().for_each(|retry| retry.enter(turn));
    }

    /// A turn that is done again has another count of tasks than before.
    pub fn note_other_count(&mut self, name: &str, has_grown: bool) {
        if let Some(Retry { evidence, .. }) = self.retries.get_mut(name) {
            evidence.has_differed = true;
            evidence.has_grown |= has_grown;
        }
    }

    /// For a refusal that comes before the further tasks happen, if this member can tell by itself.
    pub fn counts_its_results(&self, name: &str) -> bool {
        self.retries.get(name).is_some_and(|it| it.evidence.has_grown && !it.evidence.began_blind())
    }

    pub fn note_drained(&mut self, name: &str) {
        self.retries.get_mut(name).into_iter().for_each(|retry| retry.is_behind_turn = true);
    }

    /// For a `forget`, which ends this turn if that `is_used`.
    pub fn note_forget(&mut self, name: &str, turn: u32, is_used: bool) {
        self.has_passed |= self.unreached.contains(name);
        if let Some(retry) = self.retries.get_mut(name).filter(|_| is_used) {
            retry.enter(turn);
            (retry.is_behind_turn, retry.evidence.has_forgotten) = (true, true);
        }
    }

    pub fn end_stage(&mut self) {
        self.ended.append(&mut self.retries);
    }
}

impl Session {
    /// It comes first in every collective call, which may commit a stage.
    pub fn settle_turns(&mut self, client: &mut Client, tables: &Tables) -> Result<()> {
        let Following { unreached, has_reached, .. } = &self.following;
        if !unreached.is_empty()
            && self.meet(client, call("reached", ()), (*has_reached).into(), Update::new())? > 0
        {
            self.following.unreached.clear();
        }
        if self.following.is_tracing() {
            let own = std::mem::take(&mut self.following.plain);
            self.following.plain =
                self.reduce(client, call("plain", ()), own, |own, other| own.merge(&other))?;
        }
        while let Some((name, Retry { reached, mut evidence, since, .. })) = self.following.ended.pop_first()
        {
            evidence.changed_last = since.others;
            let commit = std::mem::take(&mut self.pending);
            if !self.reduce(client, call("evidence", &name), evidence, Evidence::merge)?.may_count(reached) {
                return refuse(client, tables, &other_turns(&name));
            }
            self.pending = commit;
        }
        Ok(())
    }
}

impl Group {
    /// Makes a call of the group, whose own reads and updates are none of the program's.
    pub(crate) fn untraced<T>(
        &mut self,
        client: &mut Client,
        call: impl FnOnce(&mut Group, &mut Client) -> T,
    ) -> T {
        if !self.has_joined_with(client) {
            return call(self, client);
        }
        if let (Some(trace), Some(session)) = (client.take_trace(false), &mut self.session) {
            let Following { retries, ended, plain, .. } = &mut session.following;
            retries.values_mut().chain(ended.values_mut()).for_each(|retry| retry.absorb(&trace, true));
            *plain = trace.merge(plain);
        }
        let result = call(self, client);
        client.take_trace(self.session.as_ref().is_some_and(|it| it.following.is_tracing()));
        result
    }
}
