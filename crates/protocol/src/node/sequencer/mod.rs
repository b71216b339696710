//! The sequencer makes cuts out of the writers' ready lines. Where members may lag several are open at a time, at the pace that
//! `policy` sets. Otherwise each waits for the last to close.
//!
//! This file drafts a cut, opens, closes and settles it. `sessions` watches the writers and takes their batches, once `imaging` allows that.
//! `commands` carries out clients' orders, and `spreading` has the members store and apply a cut.
//! `receipts` adds those of the redo log. Its `legacy` may outlast the epoch.

mod commands;
mod draft;
mod imaging;
mod legacy;
mod policy;
mod receipts;
mod sessions;
mod spreading;

pub use commands::would_take_restore;
pub use legacy::Legacy;

use super::applier::Applier;
use super::arbiter::Arbiter;
use super::combiner::Combiner;
use crate::Time;
use crate::map::LEAP;
use crate::map::Opened;
use crate::model::activity::Activity;
use crate::model::ids::{BatchNumber, CutNumber};
use crate::model::limits::COMBINER_ID;
use crate::model::metadata::Metadata;
use crate::model::receipt::Issue;
use crate::node::context::{Role, RpcId, Settings, Shared, purpose};
use crate::timing::{IDLE_CUT_INTERVAL, SILENCE_LIMIT};
use crate::wire::inbox::Session;
use crate::wire::layout::control;
use crate::wire::message::{Command, Fence, Response};
use crate::wire::tags::Label;
use commands::Commands;
use draft::{Aside, Draft};
use farline_verbs::rules::Rule;
use farline_verbs::{Outbox, Region};
use policy::{ASIDE_MAX, OPEN_CUTS_MAX, least_cut_interval, overlap_interval};
use sessions::Sessions;
use spreading::Spreading;
use std::collections::VecDeque;
use std::sync::Arc;

#[derive(Debug)]
struct OpenCut {
    /// With the wait for the spares, and without.
    began: Time,
    made: Time,
    /// Whether the next may be made before it has closed.
    may_be_overlapped: bool,
    /// The combiner's last batch in it, or in an earlier one.
    combiners_batch: BatchNumber,
    /// What its callers are to be told, and whether only when it has settled (D8).
    owed: Vec<(RpcId, Response, bool)>,
}

#[derive(Debug)]
pub struct Sequencer {
    /// With the open cuts in it.
    metadata: Metadata,
    control: Arc<Region>,
    combiner: Combiner,
    arbiter: Arbiter,
    sessions: Sessions,
    commands: Commands,
    spreading: Spreading,
    open: VecDeque<OpenCut>,
    /// When the last cut closed by which the writers' shares were sized.
    timed_until: Time,
    /// D8: what callers are to be told when these cuts have settled.
    unsettled_responses: VecDeque<(CutNumber, RpcId, Response)>,
    /// The last cut that has settled, if that is of this epoch.
    settled: Option<CutNumber>,
    /// The receipt that the next cut is to carry.
    issued: Option<Issue>,
    /// P21: whether changes may begin, if the cluster has come back.
    pub is_mended: bool,
    /// No cut is drafted before this.
    next_draft: Time,
    /// The last draft, if that has been put aside, and until when it may be.
    aside: Option<(Aside, Time)>,
    overlap_interval: Time,
}

impl Sequencer {
    pub fn new(
        shared: &Shared,
        role: &Role,
        opened: &Opened,
        applier: &Applier,
        settings: &Settings,
        legacy: Option<Legacy>,
    ) -> Sequencer {
        applier.control.store(control::CLOSED, applier.metadata.cut.0);
        applier.control.store(control::READABLE_UNTIL, 0);
        Sequencer {
            metadata: applier.metadata.clone(),
            control: Arc::clone(&applier.control),
            combiner: Combiner::new(role),
            arbiter: legacy
                .and_then(|it| it.arbiter_for(opened))
                .unwrap_or_else(|| Arbiter::new(settings.bounded_values)),
            sessions: Sessions::new(shared.now, role, opened, applier, settings),
            commands: Commands::new(role, applier),
            spreading: Spreading::new(role),
            open: VecDeque::new(),
            timed_until: Time::ZERO,
            unsettled_responses: VecDeque::new(),
            settled: None,
            issued: None,
            is_mended: false,
            next_draft: Time::ZERO,
            aside: None,
            overlap_interval: overlap_interval(role.map.active().count()),
        }
    }

    /// `None` means that the answer comes later.
    pub fn command(
        &mut self,
        now: Time,
        rpc: RpcId,
        command: Command,
        fence: Option<Fence>,
    ) -> Option<Response> {
        self.commands.take(now, rpc, command, fence)
    }

    pub fn drop_abandoned(&mut self, shared: &mut Shared, is_abandoned: impl Fn(RpcId) -> bool) {
        self.commands.drop_abandoned(shared, is_abandoned);
    }

    /// What only the sequencer can tell operators.
    pub fn activity(&self, role: &Role) -> Activity {
        Activity {
            writers: Some(self.sessions.count() as u64),
            lags: self.spreading.lags(role),
            clients: self.sessions.totals(&role.map),
            ..Activity::default()
        }
    }

    /// The last cut that has settled, if that is of this epoch. Every serving replica has applied it.
    pub fn settled_in_epoch(&self) -> Option<CutNumber> {
        self.settled
            .map(|it| if Rule::D8.holds() { it } else { CutNumber(self.control.load(control::CLOSED)) })
    }

    /// The last cut that has closed, if that is of this epoch.
    pub fn closed_in_epoch(&self) -> Option<CutNumber> {
        self.settled.map(|_| CutNumber(self.control.load(control::CLOSED)))
    }

    /// The last cut that has closed, and the last that has settled.
    pub fn progress(&self, role: &Role) -> (CutNumber, CutNumber) {
        (self.spreading.last_closed(), self.settled.unwrap_or(role.map.began))
    }

    /// Has the next cut carry a receipt. The last one must have been applied here.
    pub fn issue(&mut self, issue: Issue) {
        self.issued = Some(issue);
    }

    pub fn publish_durable(&self, cut: CutNumber) {
        self.publish(control::DURABLE, cut.0);
    }

    /// Whether the configuration store is known to record that `cluster` is in use.
    pub fn is_in_use(&self, shared: &Shared, cluster: u64) -> bool {
        commands::is_in_use(shared, &self.metadata, cluster)
    }

    /// Why updates wait, if a cut has been open for longer than any should, or a spare has not answered for as long.
    pub fn stall(&self, now: Time) -> Option<String> {
        if self.sessions.imaging.awaited_since().is_some_and(|since| now > since + SILENCE_LIMIT) {
            return Some("a spare has yet to get the records that updates change".into());
        }
        self.open.front().filter(|open| now > open.made + SILENCE_LIMIT).and_then(|_| self.spreading.holdup())
    }

    /// Says whether some member's log is full. Dropping any of it could lose updates, so they wait instead.
    pub fn throttle(&mut self, is_full: bool) {
        self.sessions.throttle(is_full);
    }

    /// Ends with the epoch.
    pub fn resign(self, shared: &mut Shared, role: &Role) -> Legacy {
        // The next map may be of another history.
        self.control.store(control::DURABLE, 0);
        self.sessions.end();
        let owed = self.open.into_iter().flat_map(|open| open.owed).map(|(rpc, ..)| rpc);
        let unsettled = self.unsettled_responses.into_iter().map(|(_, rpc, _)| rpc);
        for rpc in unsettled.chain(owed).chain(self.commands.into_callers()) {
            shared.respond(rpc, &Response::NotNow("the map is changing".into()));
        }
        let cut = Some(self.metadata.cut).filter(|_| !self.combiner.has_decided_on_bounded());
        Legacy { arbiter: self.arbiter, map: Arc::clone(&role.map), cut }
    }

    pub fn on_response(&mut self, shared: &mut Shared, label: Label, words: Option<&[u64]>) {
        match label.purpose {
            purpose::POST | purpose::LOCK => self.combiner.on_response(shared, label, words),
            purpose::LOOKUP | purpose::STOCK => self.arbiter.on_response(shared, label, words),
            purpose::IMAGING => self.sessions.imaging.on_response(shared.now, label, words),
            purpose::ADDRESS_SPACE | purpose::CONFIRMATION => self.commands.on_response(shared, label, words),
            _ => self.spreading.on_response(shared, label, words),
        }
    }

    pub fn drive(&mut self, shared: &mut Shared, role: &Role, applier: &mut Applier, outbox: &mut Outbox) {
        self.publish(control::CLOCK, shared.now.as_millis() as u64);
        self.publish(control::WRITERS, self.sessions.writers_word(self.combiner.kept_writers()));
        if !applier.is_applying() {
            shared.cut_delays.gauges[role.me.index()].respond(shared.clock.now);
        }
        self.settle(shared, role);
        while self.close(shared, role, applier) {
            self.settle(shared, role);
        }
        self.combiner.pursue_images(|me, ready| self.sessions.imaging.pursue(me, ready));
        let is_due = self.draft_from(role, applier).is_some_and(|moment| shared.is_due(moment));
        if is_due {
            let opened = self.open_next(shared, role);
            self.open.extend(opened);
        }
        self.tell_listeners(shared, role, outbox, is_due);
        let readable_until =
            self.sessions.readable_until(shared.now).into_iter().chain(shared.leased_until).min();
        self.publish(control::READABLE_UNTIL, control::readable_until_word(readable_until, shared.now));
        self.spreading.drive(shared, role, applier, outbox);
        if let Some((open, cut)) = self.open.front().zip(self.spreading.being_applied())
            && self.is_before_first_cut(role)
        {
            self.commands.describe_meanwhile(shared, role, outbox, &self.metadata, cut, open.made);
        }
        self.commands.drive(shared, role, outbox);
        self.sessions.log_evictions_if_due(shared.now);
        let writers = (self.sessions.standing(), self.sessions.running());
        self.combiner.decide(shared, role, &self.metadata, &mut self.arbiter);
        self.combiner.drive(shared, role, outbox, writers, |it| self.spreading.closed_cuts_behind(role, it));
        // A cut that has just been made is sent first, and one that has been committed is applied first.
        if !(self.open.is_empty() || is_due || applier.is_applying()) {
            self.sessions.look_ahead(shared, &self.metadata, &mut self.arbiter);
        }
        self.arbiter.drive(shared, role, outbox, &self.metadata, self.settled);
        self.combiner.pursue_images(|me, ready| self.sessions.imaging.pursue(me, ready));
        self.sessions.imaging.drive(shared, role, outbox);
        let has_work =
            self.combiner.has_ready_batch() || (self.aside.is_some() && !self.combiner.expects_a_batch());
        if let Some(moment) = self.draft_from(role, applier).filter(|_| has_work) {
            shared.wake = shared.wake.min(moment.max(shared.now));
        }
    }

    /// From when on the next cut may be drafted, unless that waits for something.
    fn draft_from(&self, role: &Role, applier: &Applier) -> Option<Time> {
        let Some(last) = self.open.back() else { return Some(self.next_draft) };
        let may_overlap = last.may_be_overlapped
            && self.open.len() < OPEN_CUTS_MAX
            && !applier.is_applying()
            && self.spreading.has_room_for_another(role);
        may_overlap.then(|| self.next_draft.max(last.made + self.overlap_interval))
    }

    /// Sends the news of the cuts that have closed by itself, if a cut `was_due` and there is none, or if none is due for long.
    fn tell_listeners(&mut self, shared: &mut Shared, role: &Role, outbox: &mut Outbox, was_due: bool) {
        if let Some(since) = self.spreading.listeners.since().filter(|_| !self.spreading.is_storing())
            && (was_due || shared.is_due(since + 2 * self.overlap_interval))
        {
            let closed = self.spreading.last_closed();
            self.spreading.listeners.tell(role, outbox, closed);
        }
    }

    /// Every reader fetches that line, so it is left alone if nothing is new.
    fn publish(&self, offset: u64, word: u64) {
        if self.control.load(offset) != word {
            self.control.store(offset, word);
        }
    }

    /// Whether this epoch makes cuts, and has yet to close one.
    fn is_before_first_cut(&self, role: &Role) -> bool {
        self.settled.is_none() && role.map.makes_cuts()
    }

    /// Drafts the next cut, and opens it if there is any call for one.
    fn open_next(&mut self, shared: &mut Shared, role: &Role) -> Option<OpenCut> {
        let (aside, aside_until) = self.aside.take().unwrap_or((Aside::default(), shared.now + ASIDE_MAX));
        let mut draft =
            Draft::new(role, &mut self.metadata, &mut self.combiner, &mut self.arbiter, self.settled, aside);
        let is_first = draft.is_first;
        if is_first && let Some(leap) = draft.metadata.leap_to(role.map.epoch.0 / LEAP) {
            draft.record(leap);
        }
        let last_change = draft.metadata.last_change;
        self.sessions.take_batches(shared, &mut draft);
        draft.note_if_unchanged(role, last_change);
        let owed = self.commands.carry_out_waiting(shared, role, &mut draft, &mut self.sessions);
        self.sessions.end_draft(shared.now, &mut draft);
        receipts::add_to(&mut draft, &role.map, self.issued.take(), self.is_mended);
        if owed.is_empty()
            && draft.may_be_put_aside()
            && draft.combiner.expects_a_batch()
            && !shared.is_due(aside_until)
        {
            self.aside = Some((draft.put_aside(), aside_until));
            return None;
        }
        let cut = draft.finish();
        // The log of earlier epochs can go only when a cut has settled in this one.
        let has_work = is_first || !(cut.advances.is_empty() && cut.events.is_empty() && owed.is_empty());
        let idle_until = self.sessions.last_closed_at() + IDLE_CUT_INTERVAL;
        // An idle cut would only be in the way of the batches that a spare is about to answer for.
        let may_idle = self.open.is_empty()
            && self.sessions.count() > 0
            && self.sessions.imaging.awaited_since().is_none();
        (has_work || (may_idle && shared.is_due(idle_until))).then(|| {
            self.metadata.cut = cut.number;
            self.next_draft = shared.now + least_cut_interval(self.sessions.count(), role.map.members.len());
            let began = self.sessions.imaging.take_beginning(shared.now);
            if self.open.is_empty() {
                shared.strain.note_cut_made(began);
            }
            let may_be_overlapped =
                role.lagging_max > 0 && !is_first && (cut.may_leave_laggards() || !Rule::D1.holds());
            let pay = |(rpc, owed): (_, commands::Owed)| {
                let awaits_settling = owed.awaits_settling();
                (rpc, owed.pay(role, &self.metadata), awaits_settling)
            };
            let owed = owed.into_iter().map(pay).collect();
            self.sessions.cut_made();
            self.spreading.open(shared, role, cut);
            let combiners_batch = self.metadata.sessions[&COMBINER_ID].1.last_batch;
            OpenCut { began, made: shared.now, may_be_overlapped, combiners_batch, owed }
        })
    }

    /// Closes the first open cut, if it may. Its updates are then acknowledged, and reads return its state.
    fn close(&mut self, shared: &mut Shared, role: &Role, applier: &Applier) -> bool {
        let is_first = self.settled.is_none();
        let Some(cut) = self.spreading.close(role, applier, is_first) else { return false };
        let (number, listeners) = (cut.number, Vec::from_iter(self.sessions.listeners(cut)));
        self.spreading.listeners.add(shared.now, role, listeners.into_iter());
        let OpenCut { began, made, combiners_batch, owed, .. } =
            self.open.pop_front().expect("only an open cut closes");
        shared.totals.cuts.note(shared.now - made);
        shared.strain.note_cut_closed(shared.now);
        self.open.front().inspect(|next| shared.strain.note_cut_made(next.began));
        shared.cut_delays.charge(shared.clock.now);
        if is_first {
            // The first cut also waits for the replicas that are catching up.
            shared.cut_delays.forgive();
        }
        // Before any acknowledgement, so that a read that follows an acknowledgement sees the update.
        self.control.store(control::CLOSED, number.0);
        self.combiner.cut_closed(combiners_batch, self.sessions.running());
        // One hiccup makes all the open cuts long, and should count once.
        let is_timed = made >= self.timed_until;
        self.timed_until = if is_timed { shared.now } else { self.timed_until };
        self.sessions.cut_closed(shared.now, is_timed.then(|| shared.now - began));
        for (rpc, response, awaits_settling) in owed {
            if awaits_settling {
                self.unsettled_responses.push_back((number, rpc, response));
            } else {
                shared.respond(rpc, &response);
            }
        }
        if !Rule::D8.holds() {
            self.count_everywhere(shared, number);
        }
        true
    }

    /// Lets go of what the cuts needed that every active member has now applied.
    fn settle(&mut self, shared: &mut Shared, role: &Role) {
        while let Some(cut) = self.spreading.take_settled() {
            self.settled = Some(cut.number).filter(|_| role.map.makes_cuts());
            self.sessions.cut_settled(shared.now);
            shared.strain.note_cut_settled();
            self.count_everywhere(shared, cut.number);
            let combiners = cut.advances.iter().find(|advance| advance.writer_id == COMBINER_ID);
            self.combiner.cut_settled(combiners.map(|advance| advance.batch));
        }
    }

    /// D8: joins, evictions and pins count only when every active member has applied them.
    fn count_everywhere(&mut self, shared: &mut Shared, settled: CutNumber) {
        self.sessions.let_go(settled);
        while let Some((_, rpc, mut response)) = self.unsettled_responses.pop_front_if(|it| it.0 <= settled) {
            if let Response::Joined {
                writer_id,
                incarnation,
                ref mut oldest_standing,
                ref mut clock_ms,
                ..
            } = response
            {
                self.sessions.welcome(shared.now, Session { writer_id, incarnation });
                // Dropping a table leaves as many stale locks as a change of map does, which is too many for the combiner.
                *oldest_standing = self.sessions.standing().first().copied().unwrap_or(incarnation);
                *clock_ms = shared.now.as_millis() as u64 + 1;
            }
            shared.respond(rpc, &response);
        }
    }
}
