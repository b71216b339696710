//! Following a program through the turns of a stage: what it reads and changes between the group's calls, and what it
//! gives to `finish`. That yields the [bookmarks](super::bookmarks), and the [evidence](super::evidence) for a second try.

use std::collections::{BTreeMap, BTreeSet, VecDeque};

use farline::{Client, Result, Touched, Trace, Update};

use super::bookmarks::Bookmarks;
use super::evidence::{Evidence, Former};
use super::resuming::other_turns;
use super::stored::Use;
use crate::Group;
use crate::meeting::{Session, call};
use crate::tables::Tables;

/// A loop may take a new name for every turn.
const GAPS_MAX: usize = 16;

/// A name that an earlier try at the stage has used.
pub struct Retry {
    former: Former,
    /// Whether one of those tries was a later one itself, and began afresh.
    is_unproven: bool,
    bookmarks: Option<Bookmarks>,
    /// The turn at which this try begins, once that is known.
    start: Option<u32>,
    /// What was read before the first turn, and between that and the second.
    reads: [Touched; 2],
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
    /// Whether the program has touched no record since the join. It is known only if a queue was left from before.
    pub is_idle: bool,
    /// The names that earlier tries at the stage have used, until all the members know that this one has come to any.
    pub unreached: BTreeSet<String>,
    has_reached: bool,
}

impl Following {
    pub fn add_retry(&mut self, name: &str, former: Former, is_unproven: bool, bookmarks: Option<Bookmarks>) {
        let (start, reads, evidence) = Default::default();
        self.retries.insert(name.into(), Retry { former, is_unproven, bookmarks, start, reads, evidence });
    }

    pub fn next_trace(&self) -> Trace {
        let wants_all = self.is_idle || !self.retries.is_empty();
        let [reads, changes] =
            [wants_all, wants_all || !self.gaps.is_empty()].map(|it| it.then(Touched::default));
        Trace { reads, changes }
    }

    fn absorb(&mut self, trace: Trace) {
        let [reads, changes] = [trace.reads, trace.changes].map(Option::unwrap_or_default);
        let (read, changed) = (reads.tables(), changes.tables());
        self.is_idle &= read.is_empty() && changed.is_empty();
        self.gaps.iter_mut().for_each(|gap| gap.1.merge(&changes));
        for (name, retry) in self.retries.iter_mut().chain(&mut self.ended) {
            match retry.evidence.turns.len() {
                0 => retry.reads[0].merge(&reads),
                1 if self.gaps.iter().any(|gap| gap.0 == *name) => retry.reads[1].merge(&reads),
                _ => {}
            }
            retry.evidence.read.extend(&read);
            retry.evidence.changed.extend(&changed);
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
        self.is_idle = false;
        let Some(Retry { evidence, .. }) = self.retries.get_mut(name) else { return Ok(()) };
        let given = evidence.turns.values_mut().next_back().expect("a task has been claimed");
        let is_left_out = matches!(past, Past::Finished(_));
        if (!given.has_changes || is_left_out && !evidence.has_left_out_changes)
            && client.would_change(update)?
        {
            given.has_changes = true;
            evidence.has_left_out_changes |= is_left_out;
        }
        given.digest = given.digest.wrapping_add(digest);
        if let Past::Finished(Some(former)) = past {
            evidence.has_differed |= digest != former;
            evidence.has_matched |= digest == former && digest != 0;
        }
        let Trace { reads, changes } = Trace::of(update);
        evidence.read.extend(reads.iter().flat_map(Touched::tables));
        evidence.finished.extend(changes.iter().flat_map(Touched::tables));
        Ok(())
    }

    /// A turn that is done again has another number of tasks than before.
    pub fn note_other_count(&mut self, name: &str) {
        self.retries.get_mut(name).into_iter().for_each(|it| it.evidence.has_other_count = true);
    }

    pub fn note_drained(&mut self, name: &str) {
        if self.gaps.iter().all(|gap| gap.0 != name) {
            self.gaps.truncate(GAPS_MAX - 1);
            self.gaps.push_front((name.into(), Touched::default()));
        }
    }

    pub fn note_first_forget(&mut self, name: &str) {
        if let Some(Retry { evidence, .. }) = self.retries.get_mut(name) {
            evidence.changed_first = evidence.changed.clone();
        }
    }

    pub fn end_stage(&mut self, skips_stages: bool) {
        self.retries.values_mut().for_each(|it| it.evidence.skips_stages = skips_stages);
        self.gaps.clear();
        self.ended.append(&mut self.retries);
        self.is_idle = false;
    }
}

impl Session {
    /// The turn at which this try at the stage begins with a name.
    pub fn first_turn(&mut self, client: &mut Client, name: &str) -> Result<u32> {
        let Some(retry) = self.following.retries.get_mut(name) else { return Ok(0) };
        if let (None, Some(bookmarks)) = (retry.start, &retry.bookmarks) {
            let proposal = bookmarks.turn_after(&retry.reads[0]).unwrap_or(0);
            retry.start = Some(bookmarks.agree(client, self.generation.layout.generation, proposal)?);
        }
        Ok(*retry.start.get_or_insert(0))
    }

    /// For this member's first `claim` of a turn.
    pub fn begin_turn(&mut self, client: &mut Client, tables: &Tables, queue: &Use, turn: u32) -> Result<()> {
        let name = queue.name.as_str();
        let (gap, retry) =
            (self.following.gaps.iter().find(|gap| gap.0 == name), self.following.retries.get(name));
        // A try that has begun afresh may have the wrong turns, and no later one must take them for the right ones.
        let has_moved = match gap.filter(|_| turn > 0 && retry.is_none_or(|it| it.start != Some(0))) {
            Some((_, changes)) => {
                let known =
                    retry.and_then(|it| it.bookmarks.as_ref().filter(|_| it.start == turn.checked_sub(1)));
                self.note_bookmarks(client, tables, queue, changes, known)?
            }
            None => false,
        };
        if retry
            .is_some_and(|it| it.start == Some(0) && turn == u32::from(matches!(it.former, Former::Drained)))
        {
            self.note_fresh_start(client, tables, name)?;
        }
        self.following.gaps.retain(|gap| gap.0 != name);
        self.following.has_reached |= self.following.unreached.contains(name);
        if let Some(Retry { evidence, .. }) = self.following.retries.get_mut(name) {
            evidence.turns.entry(turn).or_default();
            evidence.has_moved_bookmark |= has_moved;
        }
        Ok(())
    }

    /// It comes first in every collective call, which may pass a place on to the others, or commit a stage.
    pub fn settle_turns(&mut self, client: &mut Client, tables: &Tables) -> Result<()> {
        let Following { unreached, has_reached, .. } = &self.following;
        if !unreached.is_empty()
            && self.meet(client, call("reached", ()), (*has_reached).into(), Update::new())? > 0
        {
            self.following.unreached.clear();
        }
        let has_read =
            |it: &Retry| it.bookmarks.as_ref().is_some_and(|all| all.turn_after(&it.reads[0]).is_some());
        let read = self.following.retries.iter().filter(|it| it.1.start.is_none() && has_read(it.1));
        for name in Vec::from_iter(read.map(|it| it.0.clone())) {
            self.first_turn(client, &name)?;
        }
        while let Some((name, retry)) = self.following.ended.pop_first() {
            let Retry { former, is_unproven, reads: [first, second], evidence, .. } = retry;
            let own = Evidence {
                read_first: first.tables(),
                read_only_first: first.tables_unlike(&second),
                ..evidence
            };
            let commit = std::mem::take(&mut self.pending);
            let all = self.reduce(client, call("evidence", &name), own, Evidence::merge)?;
            // A try that takes no turn shows nothing of what the one before it has left out.
            if !all.is_convincing(former) || all.turns.is_empty() && is_unproven {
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
