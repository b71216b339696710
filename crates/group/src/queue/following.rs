//! Following a program through the turns of a stage: what it reads and changes between the group's calls, and what it
//! gives to `finish`. That yields the [bookmarks](super::bookmarks), and the [evidence](super::evidence) for a second try.

use std::collections::{BTreeMap, BTreeSet, VecDeque};

use farline::{Client, Result, Touched, Trace, Update};

use super::evidence::Evidence;
use super::resuming::other_turns;
use crate::Group;
use crate::meeting::{Session, call};
use crate::tables::Tables;

/// A loop may take a new name for every turn.
const GAPS_MAX: usize = 16;

/// A name that earlier tries at the stage have forgotten.
pub struct Retry {
    /// The last turn that they had begun.
    reached: u32,
    /// What this try has read before its first turn.
    reads: Touched,
    /// Whether its first changes between two turns have been compared with the bookmarks.
    has_compared: bool,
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
    /// For the latest names that are between two turns, what has been changed since the first of those.
    gaps: VecDeque<(String, Touched)>,
    /// The names that earlier tries at the stage have used, until all the members know that this one has come to any.
    pub unreached: BTreeSet<String>,
    has_reached: bool,
    /// Whether it has forgotten one of them.
    pub has_passed: bool,
}

impl Following {
    pub fn add_retry(&mut self, name: &str, reached: u32) {
        let (reads, has_compared, evidence) = Default::default();
        self.retries.insert(name.into(), Retry { reached, reads, has_compared, evidence });
    }

    pub fn next_trace(&self) -> Trace {
        let [reads, changes] =
            [self.retries.is_empty(), self.gaps.is_empty()].map(|it| (!it).then(Touched::default));
        Trace { reads, changes }
    }

    fn absorb(&mut self, trace: Trace) {
        let [reads, changes] = [trace.reads, trace.changes].map(Option::unwrap_or_default);
        self.gaps.iter_mut().for_each(|gap| gap.1.merge(&changes));
        for retry in self.retries.values_mut() {
            if retry.evidence.turns.is_empty() {
                retry.reads.merge(&reads);
            }
            retry.evidence.read.extend(reads.tables());
        }
    }

    pub fn note_apply(&mut self, update: &Update) {
        if self.next_trace().changes.is_some() {
            self.absorb(Trace::of(update));
        }
    }

    /// It must come before the update is sent.
    pub fn note_finish(
        &mut self,
        client: &mut Client,
        name: &str,
        (update, digest): (&Update, u64),
        past: Past,
    ) -> Result<()> {
        let Some(Retry { evidence, .. }) = self.retries.get_mut(name) else { return Ok(()) };
        let has_changes = evidence.turns.values_mut().next_back().expect("a task has been claimed");
        let is_left_out = matches!(past, Past::Finished(_));
        if (!*has_changes || is_left_out && !evidence.has_left_out_changes) && client.would_change(update)? {
            *has_changes = true;
            evidence.has_left_out_changes |= is_left_out;
        }
        if let Past::Finished(Some(former)) = past {
            evidence.has_differed |= digest != former;
        }
        let Trace { reads, changes } = Trace::of(update);
        evidence.read.extend(reads.iter().flat_map(Touched::tables));
        evidence.finished.extend(changes.iter().flat_map(Touched::tables));
        Ok(())
    }

    /// A turn that is done again has more tasks than before.
    pub fn note_more_tasks(&mut self, name: &str) {
        self.retries.get_mut(name).into_iter().for_each(|it| it.evidence.has_more_tasks = true);
    }

    pub fn note_drained(&mut self, name: &str) {
        if self.gaps.iter().all(|gap| gap.0 != name) {
            self.gaps.truncate(GAPS_MAX - 1);
            self.gaps.push_front((name.into(), Touched::default()));
        }
    }

    pub fn end_stage(&mut self) {
        self.gaps.clear();
        self.ended.append(&mut self.retries);
    }
}

impl Session {
    /// For this member's first `claim` of a turn.
    pub fn begin_turn(&mut self, client: &mut Client, tables: &Tables, name: &str, turn: u32) -> Result<()> {
        let Following { gaps, retries, .. } = &self.following;
        let retry = retries.get(name).filter(|it| it.reached > 0);
        let gap = gaps.iter().find(|gap| gap.0 == name && !gap.1.tables().is_empty());
        // A later try leaves the notes as the first has made them.
        let counting = gap.filter(|_| retry.is_none_or(|it| !it.has_compared)).map(|(_, changes)| {
            self.follow_bookmarks(
                client,
                tables,
                (name, turn),
                changes,
                retry.map(|it| (&it.reads, it.reached)),
            )
        });
        let counting = counting.transpose()?;
        self.following.gaps.retain(|gap| gap.0 != name);
        self.following.has_reached |= self.following.unreached.contains(name);
        if let Some(Retry { evidence, has_compared, .. }) = self.following.retries.get_mut(name) {
            evidence.turns.entry(turn).or_default();
            evidence.counting = evidence.counting.max(counting.flatten());
            *has_compared |= counting.is_some();
        }
        Ok(())
    }

    /// It comes first in every collective call, which may commit a stage.
    pub fn settle_turns(&mut self, client: &mut Client, tables: &Tables) -> Result<()> {
        let Following { unreached, has_reached, .. } = &self.following;
        if !unreached.is_empty()
            && self.meet(client, call("reached", ()), (*has_reached).into(), Update::new())? > 0
        {
            self.following.unreached.clear();
        }
        while let Some((name, Retry { reached, reads, evidence, .. })) = self.following.ended.pop_first() {
            let (own, commit) =
                (Evidence { read_first: reads.tables(), ..evidence }, std::mem::take(&mut self.pending));
            if self.reduce(client, call("evidence", &name), own, Evidence::merge)?.shows_other_work(reached) {
                return self.refuse(client, tables, &other_turns(&name));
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
        let trace = client.swap_trace(Trace::default());
        if let Some(session) = &mut self.session {
            session.following.absorb(trace);
        }
        let result = call(self, client);
        if let Some(session) = &self.session {
            client.swap_trace(session.following.next_trace());
        }
        result
    }
}
