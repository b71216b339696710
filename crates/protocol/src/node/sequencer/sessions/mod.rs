//! The writers that have a session: who joins, whose batches go in a cut, and who is evicted.
//!
//! `ready_lines` reads what they have to say, `petitions` takes their batches after `looking_ahead`, `room` bounds the load of a cut,
//! and `settling` keeps R13.

mod evictions;
mod looking_ahead;
mod petitions;
mod ready_lines;
mod room;
mod settling;
mod watched;

use super::draft::Draft;
use super::imaging::Imaging;
use crate::Time;
use crate::map::Opened;
use crate::model::activity::{ClientTotals, Eviction};
use crate::model::ids::{BatchNumber, CutNumber, Incarnation, MemberIndex, TableId, WriterId};
use crate::model::limits::{COMBINER_ID, WRITERS_MAX};
use crate::model::metadata::{Advance, Cut, Event, Metadata};
use crate::model::update::Outcome;
use crate::node::applier::Applier;
use crate::node::arbiter::Arbiter;
use crate::node::context::{Role, Settings, Shared};
use crate::timing::{CUT_TIME_MAX, PATIENCE, UNSEEN_MAX};
use crate::wire::forwarding::NOTED;
use crate::wire::inbox::Session;
use crate::wire::layout::control;
use crate::wire::scope::Scope;
use evictions::Evictions;
use farline_verbs::Region;
use farline_verbs::rules::Rule;
use looking_ahead::LookingAhead;
use room::Room;
use settling::Settling;
use std::collections::{BTreeMap, BTreeSet, VecDeque};
use std::sync::Arc;
use std::time::Duration;
use watched::Watched;

#[derive(Debug)]
pub struct Sessions {
    control: Arc<Region>,
    inboxes: Arc<Region>,
    writers: BTreeMap<WriterId, Watched>,
    /// The ids that have been given back. All others up to the highest in use are taken.
    free_ids: BTreeSet<WriterId>,
    pub imaging: Imaging,
    room: Room,
    settling: Settling,
    evictions: Evictions,
    /// R8: the writers whose locks stand. One leaves only when the cut that evicts it has settled, since until then a
    /// member may have yet to apply its last batches.
    standing: BTreeSet<Incarnation>,
    /// The evicted ones among those, each with that cut.
    leaving: VecDeque<(CutNumber, Incarnation)>,
    /// A clock that runs only while cuts settle. A writer is not to blame for a lock that a laggard has yet to free.
    running: Duration,
    last_closed_at: Time,
    last_settled_at: Time,
    /// Whether some member's log is full, so that no further batch is taken.
    is_throttled: bool,
    looking_ahead: LookingAhead,
}

impl Sessions {
    pub fn new(now: Time, role: &Role, opened: &Opened, applier: &Applier, settings: &Settings) -> Sessions {
        Sessions {
            control: Arc::clone(&applier.control),
            inboxes: Arc::clone(&applier.inboxes),
            writers: BTreeMap::new(),
            free_ids: BTreeSet::new(),
            imaging: Imaging::new(role, &applier.control),
            room: Room::new(role.map.active().count(), opened.room_for_a_cut(), role.lagging_max > 0),
            settling: Settling::default(),
            evictions: Evictions::default(),
            standing: BTreeSet::new(),
            leaving: VecDeque::new(),
            running: Duration::ZERO,
            last_closed_at: now,
            last_settled_at: now,
            is_throttled: false,
            looking_ahead: LookingAhead::new(settings),
        }
    }

    pub fn count(&self) -> usize {
        self.writers.len()
    }

    pub fn totals(&self, map: &crate::map::Map) -> Vec<ClientTotals> {
        self.writers.values().map(|watched| watched.totals(map)).collect()
    }

    /// How many writers they are told that there are, and which of them a turn has `kept`.
    pub fn writers_word(&self, kept: u16) -> u64 {
        let writers = self.writers.len();
        crate::wire::layout::control::writers_word(
            writers,
            self.room.sharers(writers),
            self.room.halvings,
            kept,
        )
    }

    /// The members at which the writers listen for which a cut has news.
    pub fn listeners(&self, cut: &Cut) -> impl Iterator<Item = MemberIndex> {
        let decided =
            |it: &Event| if let Event::Decided(writer_id, ..) = *it { Some(writer_id) } else { None };
        let concerned =
            cut.advances.iter().map(|it| it.writer_id).chain(cut.events.iter().filter_map(decided));
        concerned.filter_map(|writer_id| self.writers.get(&writer_id)?.listens_at)
    }

    pub fn standing(&self) -> &BTreeSet<Incarnation> {
        &self.standing
    }

    pub fn running(&self) -> Duration {
        self.running
    }

    pub fn last_closed_at(&self) -> Time {
        self.last_closed_at
    }

    pub fn throttle(&mut self, is_full: bool) {
        if is_full && !self.is_throttled {
            tracing::warn!("updates wait, since a member's log is full");
        }
        self.is_throttled = is_full;
    }

    /// R13: until when the last closed cut will do for the latest state.
    pub fn readable_until(&self, now: Time) -> Option<Time> {
        self.settling.readable_until(now).filter(|_| Rule::R13.holds())
    }

    /// Whether the combiner has decided an update too long ago, and has yet to get it into this cut or an earlier one.
    pub fn leaves_out_an_overdue_update(&self, now: Time, draft: &Draft) -> bool {
        self.settling.is_overdue(now, draft.metadata.sessions[&COMBINER_ID].1.last_batch)
    }

    /// R14: the writers that must be evicted if `tables` go. One that waits for its turn is spared if its scope has none of
    /// them, unless the arbiter or the combiner has some of its work, since those forget tables only when they are idle.
    pub fn concerned_by_drop(&self, draft: &Draft, tables: &[TableId]) -> Vec<WriterId> {
        let is_spared = |writer_id, it: &Watched| {
            let scope = Scope::from_line(self.control.read_line(control::scope(writer_id)), it.incarnation);
            scope.is_some_and(|scope| !tables.iter().any(|&table| scope.has(table)))
                && it.waits_for_its_turn()
                && !it.docket.is_waiting()
                && !draft.combiner.has_undecided(it.incarnation)
        };
        self.writers
            .iter()
            .filter(|&(&writer_id, it)| !is_spared(writer_id, it))
            .map(|(&writer_id, _)| writer_id)
            .collect()
    }

    /// Whether a writer had joined again `before` this one, and has yet to have an update decided.
    pub fn waits_for_its_turn(&self, writer_id: WriterId, before: Incarnation) -> bool {
        self.writers.get(&writer_id).is_some_and(|it| it.incarnation < before && it.waits_for_its_turn())
    }

    pub fn look_ahead(&mut self, shared: &mut Shared, metadata: &Metadata, arbiter: &mut Arbiter) {
        self.looking_ahead.drive(shared, (metadata, arbiter), &self.inboxes, &mut self.writers, false);
    }

    /// Begins a cut with the batches that are ready, and evicts the writers that keep others waiting.
    pub fn take_batches(&mut self, shared: &mut Shared, draft: &mut Draft) {
        self.looking_ahead.drive(
            shared,
            (draft.metadata, draft.arbiter),
            &self.inboxes,
            &mut self.writers,
            true,
        );
        let (closed_batch, last_batch) = draft.combiner.progress();
        self.settling.begin_cut(closed_batch, last_batch);
        draft.combiner.begin_cut();
        if let Some((batch, decided, has_edits)) = draft.combiner.take_ready_batches(&mut draft.posts) {
            draft.has_edits |= has_edits;
            draft.advance(Advance { writer_id: COMBINER_ID, batch, outcomes_taken: 0 });
            for (Session { writer_id, incarnation }, outcomes) in decided {
                let ended =
                    outcomes.iter().filter(|it| it.answer != NOTED).filter_map(|it| it.answer.outcome());
                let (combined, committed) =
                    (ended.clone().count(), ended.filter(|&it| it == Outcome::Committed).count());
                shared.totals.updates_combined += combined as u64;
                shared.totals.updates_committed += committed as u64;
                shared.totals.updates_refused += (combined - committed) as u64;
                let watched = self.writers.get_mut(&writer_id).filter(|it| it.incarnation == incarnation);
                watched.into_iter().for_each(|watched| watched.has_outcomes = true);
                draft.record(Event::Decided(writer_id, incarnation, outcomes));
            }
        }
        let is_arbiter_free = !draft.combiner.has_decided_on_bounded() && !draft.arbiter.is_behind();
        if is_arbiter_free {
            draft.arbiter.note_progress(draft.cut.number, draft.cut.settled);
        }
        let silent = self.take_ready_lines(shared, draft);
        // B5: the combiner has a turn at the bounded counters when every writer has had one.
        if is_arbiter_free && self.room.rulings.has_gone_round() {
            draft.combiner.offer_turn(shared.now);
        }
        for writer_id in silent {
            let awaited = draft.combiner.holders_waited_for(Duration::ZERO);
            let has_lock = awaited.contains(&self.writers[&writer_id].incarnation);
            self.evict(
                shared,
                draft,
                writer_id,
                if has_lock { Eviction::SilentWithLock } else { Eviction::Silent },
            );
        }
        for holder in draft.combiner.holders_waited_for(PATIENCE) {
            // A writer whose petition waits here is not the one who is slow.
            draft
                .metadata
                .writer_id_of(holder)
                .filter(|writer_id| self.writers.get(writer_id).is_some_and(|it| !it.docket.is_waiting()))
                .into_iter()
                .for_each(|writer_id| self.evict(shared, draft, writer_id, Eviction::SlowWithLock));
        }
    }

    /// R13: notes what may yet appear, now that the cut has all its evictions.
    pub fn end_draft(&mut self, now: Time, draft: &mut Draft) {
        self.settling.writers = self.writers.values().map(Watched::counted_from).min();
        // A writer whose line is too old has just been evicted, and its undecided updates dropped.
        if draft.combiner.has_any_undecided() {
            self.settling.note_all_writers(now);
        }
        if Rule::R13.holds() {
            draft
                .combiner
                .limit_decisions(|writer| self.writers[&writer.writer_id].counted_from() + UNSEEN_MAX);
        }
    }

    /// The draft has become a cut.
    pub fn cut_made(&mut self) {
        self.settling.open_cut();
    }

    /// The oldest open cut has closed. Of those that were open together, one says how long it `took`.
    pub fn cut_closed(&mut self, now: Time, took: Option<Duration>) {
        self.settling.close_cut();
        took.into_iter().for_each(|took| self.room.note_cut(took));
        self.last_closed_at = now;
    }

    pub fn cut_settled(&mut self, now: Time) {
        // No writer is to blame for its locks while a spare holds its batches up.
        let until = self.imaging.awaited_since().map_or(now, |since| now.min(since + CUT_TIME_MAX));
        self.running += until.saturating_sub(self.last_settled_at).min(CUT_TIME_MAX);
        self.last_settled_at = now;
    }

    /// R8: the locks of the writers that were evicted up to this cut are stale from now on.
    pub fn let_go(&mut self, cut: CutNumber) {
        while let Some((_, evicted)) = self.leaving.pop_front_if(|(evicted_in, _)| *evicted_in <= cut) {
            self.standing.remove(&evicted);
            self.control.store(control::evicted(evicted), evicted.0);
        }
    }

    /// A writer is being told that it has joined, unless it has been evicted meanwhile.
    pub fn welcome(&mut self, now: Time, Session { writer_id, incarnation }: Session) {
        if let Some(watched) = self.writers.get_mut(&writer_id).filter(|it| it.incarnation == incarnation) {
            watched.welcome(now, self.running);
        }
    }

    /// Gives a new incarnation a writer id, or says why not. It has `previous` for its last, which has been evicted.
    pub fn join(
        &mut self,
        now: Time,
        draft: &mut Draft,
        previous: Option<Incarnation>,
        forget: Option<Incarnation>,
        wants_turn: bool,
    ) -> Result<Session, String> {
        let writer_id = self.free_ids.first().copied().unwrap_or(WriterId(self.writers.len() as u16 + 1));
        if writer_id.index() == WRITERS_MAX {
            return Err(format!("the cluster has {} writers already", WRITERS_MAX - 1));
        }
        let incarnation = draft.metadata.next_incarnation;
        if incarnation.next().is_combiner() {
            return Err(
                "the cluster has used up its incarnations, so restore a checkpoint into a new one".into()
            );
        }
        forget.into_iter().for_each(|known| draft.record(Event::Forget(known)));
        draft.record(Event::Join(writer_id, incarnation));
        self.standing.insert(incarnation);
        self.free_ids.remove(&writer_id);
        let last = previous.and_then(|previous| draft.metadata.departed.last_batch(previous));
        let mut watched = Watched::new(now, self.running, incarnation, previous);
        watched.wants_turn = wants_turn;
        watched.may_be_far = last == Some(BatchNumber(0));
        self.writers.insert(writer_id, watched);
        Ok(Session { writer_id, incarnation })
    }

    pub fn evict(&mut self, shared: &mut Shared, draft: &mut Draft, writer_id: WriterId, reason: Eviction) {
        if let Some(Watched { incarnation, .. }) = self.writers.remove(&writer_id) {
            self.free_ids.insert(writer_id);
            self.evictions.note(shared, incarnation, draft.cut.number, reason);
            self.imaging.forget(writer_id);
            draft.combiner.abandon(incarnation);
            draft.record(Event::Evict(writer_id));
            self.leaving.push_back((draft.cut.number, incarnation));
            if !Rule::R8.holds() {
                self.standing.remove(&incarnation);
            }
        }
    }

    pub fn evict_all(&mut self, shared: &mut Shared, draft: &mut Draft, reason: Eviction) {
        while let Some((&writer_id, _)) = self.writers.first_key_value() {
            self.evict(shared, draft, writer_id, reason);
        }
    }

    pub fn log_evictions_if_due(&mut self, now: Time) {
        self.evictions.log_if_due(now);
    }

    /// Ends with the epoch.
    pub fn end(mut self) {
        self.evictions.log();
    }
}
