//! Reads. All that are waiting go in one round, which fetches each record once and never waits for a
//! writer. `intake` puts the reads in a `column`, this file queues those, `pace` holds a backlog back, and `round` fetches them.
//! `lateness` has them wait for an update that a fault has held up for too long, and `vigil` keeps them meanwhile.
//! `outages` keeps those that need a member which does not serve. `replicas` says where each shard is read, and `laggards`
//! where else. `pinning` keeps those whose state must be pinned. A round is made of its `contents`, its `state` and its `trip`.
//! `entrusted` keeps the columns that the machine's steward fetches instead.

mod added;
mod column;
mod contents;
mod entrusted;
mod excerpt;
mod intake;
mod laggards;
mod outages;
mod pace;
mod patience;
mod pinning;
mod policy;
mod queue;
mod replicas;
mod round;
mod spares;
mod state;
mod trip;
mod unsettled;
mod vigil;
mod witnesses;

use super::context::{Shared, View, purpose};
use super::lateness::{Assurance, Lateness};
use super::operation::{Done, Failure, Token};
use crate::Time;
use crate::client::rpcs;
use crate::model::ids::CutNumber;
use crate::model::stages::{Census, Stage};
use crate::model::table::Place;
use crate::timing::{CLIENT_RETRY_INTERVAL, VIEW_STALE_AFTER};
use crate::wire::message::{self, Request, Response};
use crate::wire::snapshot::Snapshot;
use crate::wire::tags::{self, Label};
use added::Added;
use column::{Column, Terms};
use entrusted::Entrusted;
use farline_verbs::{Fault, Outbox};
use outages::Outages;
use pace::Pace;
use pinning::Pinning;
use policy::{
    ALL_ROUNDS_IN_FLIGHT, CALM_AFTER_PAUSE, FAILING_ROUNDS_IN_FLIGHT, LINKS_WANTED_FOR, LONE_RECORDS_MAX,
    LONG_TRIP, PLENTY_PER_MEMBER, ROUND_RECORDS, ROUNDS_IN_FLIGHT, SHORT_READ_RECORDS, SHORT_READ_TRIES,
    SLOW_TRIP, SPARE_ROUND_RECORDS_MAX, STALLED_TRIP, pause_after,
};
use queue::Queue;
use replicas::Replicas;
use round::{Progress, Round};
use spares::Spares;
use vigil::Vigil;

#[derive(Debug, Default)]
pub struct Reader {
    waiting: Queue,
    pub entrusted: Entrusted,
    pinning: Vec<Pinning>,
    rounds: Vec<Round>,
    spare_rounds: Vec<Round>,
    spares: Spares,
    added: Added,
    replicas: Replicas,
    /// No later read can be of an earlier state than this.
    closed: CutNumber,
    /// The end of the last pause after a fault.
    paused_until: Time,
    /// Since when rounds have kept failing, under this map.
    failing_since: Time,
    /// By how many the rounds in flight are limited further, since rounds have failed.
    rounds_withheld: usize,
    pace: Pace,
    /// The writer shares it.
    pub lateness: Lateness,
    vigil: Vigil,
    outages: Outages,
    /// Whether a read of a chosen state has come since the engine was last driven.
    has_undated: bool,
    /// No read's deadline is earlier, so until then a long queue need not be looked through.
    first_deadline: Time,
    links_wanted_until: Time,
}

impl Reader {
    pub fn is_idle(&self) -> bool {
        self.waiting.is_empty()
            && self.rounds.is_empty()
            && self.entrusted.is_empty()
            && self.pinning.is_empty()
            && self.vigil.is_empty()
            && self.outages.is_empty()
    }

    pub fn count_stages(&self, census: &mut Census) {
        let pinning: usize = self.pinning.iter().map(|pinning| pinning.reads.reads()).sum();
        census[Stage::ReadQueue as usize] =
            self.waiting.reads() + pinning + self.vigil.reads() + self.outages.reads();
        self.rounds.iter().for_each(|round| census[round.stage() as usize] += round.contents.reads.reads());
    }

    pub fn expire(&mut self, shared: &mut Shared) {
        let (now, passed, trouble) = (shared.now, shared.passed, shared.trouble.clone());
        self.rounds.first().into_iter().for_each(|round| shared.note_wait(round.state.started));
        shared.is_view_stale |= self
            .pinning
            .iter()
            .any(|pinning| pinning.rpc.is_some() && now > pinning.next_try + VIEW_STALE_AFTER);
        self.entrusted.look(shared, &mut self.waiting);
        if self.first_deadline <= passed {
            let mut first = self.entrusted.first_deadline();
            self.fail(shared, |terms, _| {
                first = first.min(terms.deadline);
                (terms.deadline <= passed).then(|| Failure::TimedOut(trouble.clone()))
            });
            self.first_deadline = first;
        }
    }

    pub fn fail_unusable(&mut self, shared: &mut Shared, view: &View) {
        self.entrusted.take_all_back(&mut self.waiting);
        self.fail(shared, |_, places| view.unusable(places.iter().copied()));
    }

    fn fail(&mut self, shared: &mut Shared, mut failure: impl FnMut(&Terms, &[Place]) -> Option<Failure>) {
        let mut survives = |terms: &Terms, token: Token, places: &[Place]| {
            failure(terms, places)
                .map(|failure| shared.done.push_back(Done::Read(token, Err(failure))))
                .is_none()
        };
        self.waiting.retain(&mut survives);
        self.vigil.retain(&mut survives);
        self.outages.retain(&mut survives);
        self.pinning.iter_mut().for_each(|pinning| pinning.reads.retain(&mut survives));
        self.pinning.retain(|pinning| !pinning.reads.is_empty());
        self.rounds.iter_mut().for_each(|round| round.contents.reads.retain(&mut survives));
    }

    /// Starts everything again, under a new map.
    pub fn restart(&mut self) {
        while let Some(mut round) = self.rounds.pop() {
            self.queue_again(&mut round);
        }
        self.waiting.extend(self.pinning.extract_if(.., |it| it.is_shared).flat_map(|it| it.reads));
        self.pinning.iter_mut().for_each(|pinning| pinning.rpc = None);
        self.waiting.extend(self.vigil.end().chain(self.outages.end()));
        self.lateness.restart();
        self.replicas = Replicas::default();
        // The node at fault may have been dropped, so this pause ends, and the next is short again.
        self.paused_until = Time::ZERO;
        self.rounds_withheld = self.rounds_withheld.min(ALL_ROUNDS_IN_FLIGHT - ROUNDS_IN_FLIGHT);
    }

    fn pause_after_fault(&mut self, now: Time) {
        if now > self.paused_until + CALM_AFTER_PAUSE {
            self.failing_since = now;
        }
        self.paused_until = now + pause_after(now - self.failing_since);
        let allowed = ((ALL_ROUNDS_IN_FLIGHT - self.rounds_withheld) / 2).max(FAILING_ROUNDS_IN_FLIGHT);
        self.rounds_withheld = ALL_ROUNDS_IN_FLIGHT - allowed;
    }

    /// R13: while reads wait for a newer state, one that comes after them would fetch its records in vain too.
    fn keep_vigil(&mut self, shared: &mut Shared, view: &View, outbox: &mut Outbox) {
        if self.vigil.is_empty() {
            return;
        }
        self.vigil.release(shared.now, &self.lateness, &mut self.waiting);
        if self.vigil.has_late_reads() {
            let is_new = |column: &Column| column.terms.at.is_none() && column.terms.began.is_none();
            while let Some(column) = self.waiting.pop_front_if(is_new) {
                self.vigil.keep_late(shared.now, column);
            }
            shared.trouble = "reads wait for updates that have been under way for 2 s".into();
            self.lateness.compare_clocks(shared, view, outbox);
        }
        self.vigil.watch(shared, view, outbox);
    }

    fn queue_again(&mut self, round: &mut Round) {
        self.waiting.prepend(round.contents.reads.drain());
    }

    pub fn on_response(&mut self, shared: &mut Shared, label: Label, result: Result<&[u64], Fault>) {
        if label.purpose == purpose::ROUND {
            if let Some(round) = self.rounds.iter_mut().find(|round| round.trip.awaits(label)) {
                round.on_response(shared, &mut self.lateness, label.part, result);
            } else if result.is_ok() {
                self.replicas.on_late_response(tags::tag(label.purpose, label.serial, label.part));
            }
        } else if label.purpose == purpose::CLOCK {
            self.lateness.on_response(shared, label, result);
        } else if label.purpose == purpose::OUTAGE {
            self.outages.on_response(label, result.is_ok(), &mut self.waiting);
        } else if label.purpose == purpose::VIGIL {
            self.vigil.on_response(shared.now, &mut self.lateness, label, result);
        } else if let Some(index) = self.pinning.iter().position(|pinning| pinning.rpc == Some(label.serial))
        {
            self.pinning[index].rpc = None;
            if let Some(Response::Pinned(snapshot)) = rpcs::parse(shared, result) {
                self.waiting.extend(self.pinning.remove(index).into_reads_at(snapshot));
            }
        }
    }

    /// The steward has sent the records of some reads of a parcel.
    pub fn on_records(&mut self, shared: &mut Shared, of: (u32, Snapshot), tail: &[u64]) {
        self.entrusted.on_records(shared, &mut self.spares, of, tail);
    }

    pub fn on_declined(&mut self, parcel: u32) {
        self.entrusted.on_declined(parcel, &mut self.waiting);
    }

    pub fn on_pipe_closed(&mut self) {
        self.entrusted.on_closed(&mut self.waiting);
    }

    /// Sends the first waiting columns to the steward, as far as it should have them. Returns whether the pace holds others back.
    fn entrust(&mut self, shared: &mut Shared, view: &View, updates: usize) -> bool {
        let has_company = !self.rounds.is_empty() || self.waiting.reads() > 1 || updates > 0;
        while self.waiting.columns().next().is_some_and(|it| self.entrusted.takes(view, it, has_company)) {
            let Some(reads_max) = self.room(shared, updates) else { return true };
            let mut column = self.waiting.pop_front_if(|_| true).expect("it has just been looked at");
            self.waiting.prepend((reads_max < column.rows.len()).then(|| column.split_off(reads_max)));
            self.pace.note_round(shared.now, column.rows.len());
            self.entrusted.send(shared.now, view, column);
        }
        false
    }

    /// `updates` is how many the writer has under way or waiting, which set the pace of a backlog of reads.
    pub fn drive(&mut self, shared: &mut Shared, view: &View, outbox: &mut Outbox, updates: usize) {
        self.lateness.forget_if_outrun(shared.now);
        if std::mem::take(&mut self.has_undated) {
            let chosen = self.waiting.terms_mut().rev().filter(|terms| terms.chosen);
            chosen.take_while(|terms| terms.asked.is_none()).for_each(|terms| terms.asked = Some(shared.now));
        }
        self.replicas.choose(shared.now, view);
        let mut index = 0;
        while let Some(round) = self.rounds.get_mut(index) {
            let progress =
                round.advance(shared, &mut self.lateness, &mut self.replicas, &mut self.spares, view, outbox);
            round.contents.put_off.drain().for_each(|column| self.vigil.keep_late(shared.now, column));
            match progress {
                Progress::UnderWay => index += 1,
                end => {
                    let round = self.rounds.remove(index);
                    self.finish(shared, view, round, end);
                }
            }
        }
        let is_held_back = self.entrust(shared, view, updates);
        self.keep_vigil(shared, view, outbox);
        if view.map().reads_ask_store() {
            self.share_a_pin();
        }
        for pinning in self.pinning.iter_mut().filter(|pinning| pinning.rpc.is_none()) {
            if shared.is_due(pinning.next_try) {
                let serial = *pinning.rpc.insert(shared.serials.take(purpose::PIN));
                let request = message::encode(&Request::Command(pinning.command()));
                outbox.rpc(view.sequencer(), tags::tag(purpose::PIN, serial, 0), &request);
                pinning.next_try = shared.now + CLIENT_RETRY_INTERVAL;
            }
        }
        while !is_held_back
            && !self.waiting.is_empty()
            && self.may_start_round(shared, view)
            && shared.is_due(self.paused_until)
        {
            // C7: only the replicas that served in that epoch have saved the slots.
            let has_lapsed = |terms: &Terms| {
                terms.has_pinned_slots() && terms.at.is_some_and(|at| at.epoch < view.map().epoch)
            };
            if has_lapsed(self.waiting.head()) {
                let lapsed = self.waiting.terms_mut().filter(|terms| has_lapsed(terms));
                lapsed.for_each(|terms| (terms.at, terms.is_pinned) = (None, false));
            }
            if self.outages.keep_from(view.map(), &self.replicas, &mut self.waiting) {
                continue;
            }
            if self.waiting.head().at.is_some_and(|at| at.epoch > view.map().epoch) {
                // Another client took the snapshot, under a map that this one has yet to learn.
                shared.is_view_stale = true;
                break;
            }
            let Some(reads_max) = self.room(shared, updates) else { break };
            self.replicas.choose(shared.now, view);
            // R13: the round will need this, so the two travel together.
            if self.waiting.head().at.is_none() && !self.lateness.has_comparison() {
                self.lateness.compare_clocks(shared, view, outbox);
            }
            let mut round = self.gather(shared, view, reads_max);
            self.pace.note_round(shared.now, round.contents.reads.reads());
            match round.advance(
                shared,
                &mut self.lateness,
                &mut self.replicas,
                &mut self.spares,
                view,
                outbox,
            ) {
                Progress::UnderWay => self.rounds.push(round),
                end => self.finish(shared, view, round, end),
            }
        }
        self.outages.watch(shared, view, outbox);
    }

    /// C9: has the sequencer find the state for all waiting reads of the latest, since it asks the configuration store.
    /// They cannot join a request that is under way, whose state may be from before they began.
    fn share_a_pin(&mut self) {
        if self.waiting.terms().all(|terms| terms.at.is_some()) {
            return;
        }
        let latest = self.waiting.take(|terms| terms.at.is_none());
        match self.pinning.iter_mut().rfind(|pinning| pinning.is_shared) {
            Some(unsent @ Pinning { rpc: None, .. }) => unsent.reads.extend(latest),
            last => {
                let next_try = last.map_or(Time::ZERO, |last| last.next_try);
                self.pinning.push(Pinning { reads: latest, is_shared: true, rpc: None, next_try });
            }
        }
    }

    /// While a short round is on its first trip, new reads of its state gather, so that messages stay large.
    /// Only where trips are long is that wait worth a second round. It is worth more only if they stall, or if the messages are large already.
    fn may_start_round(&self, shared: &mut Shared, view: &View) -> bool {
        let mut short =
            self.rounds.iter().rev().filter(|round| round.is_short_first_trip_for(self.waiting.head()));
        let are_plenty = self.waiting.reads() >= PLENTY_PER_MEMBER * view.peers.len();
        self.rounds.len() + self.rounds_withheld < ALL_ROUNDS_IN_FLIGHT
            && self.rounds.iter().map(Round::halves).sum::<usize>() < 2 * ROUNDS_IN_FLIGHT
            && match (short.next(), short.next()) {
                (None, _) => true,
                (Some(latest), Some(_)) if !are_plenty => shared.is_due(latest.state.started + STALLED_TRIP),
                (Some(latest), _) => shared.is_due(latest.state.started + LONG_TRIP),
            }
    }

    /// How many reads a round may take now, if any. Those of a fixed state gain nothing by waiting.
    fn room(&self, shared: &mut Shared, updates: usize) -> Option<usize> {
        if updates == 0 || self.waiting.head().at.is_some() {
            return Some(usize::MAX);
        }
        let under_way: usize = self.rounds.iter().map(|round| round.contents.reads.reads()).sum();
        self.pace.room(
            shared,
            self.waiting.reads(),
            under_way + self.entrusted.reads() + shared.done.len() + updates,
        )
    }

    /// Takes the waiting reads that are of the same state as the first. If it took only those at the head of the queue, a backlog
    /// in which states alternate would cost a round for every read.
    fn gather(&mut self, shared: &mut Shared, view: &View, reads_max: usize) -> Round {
        let (mut round, head) = (self.spare_rounds.pop().unwrap_or_default(), self.waiting.head().clone());
        self.waiting.bring_forward(reads_max.min(ROUND_RECORDS));
        let mut buffer = self.spares.buffer();
        buffer.selection.clone_from(&head.selection);
        round.begin(
            shared,
            view,
            head.at,
            Assurance { closed: self.closed, until: self.lateness.until },
            buffer,
        );
        round.state.has_pinned_slots = head.has_pinned_slots();
        round.wants_links = shared.now < self.links_wanted_until;
        self.added.forget();
        let is_lone = self.waiting.reads() == 1 && head.at.is_none() && view.laggards_max > 0;
        if let Some(read) = self.waiting.pop_front_if(|it| is_lone && it.places.len() <= LONE_RECORDS_MAX) {
            round.add_lone(read, view, &self.replicas, &mut self.added);
        }
        while let Some(mut column) = self.waiting.pop_front_if(|column| column.terms.kind() == head.kind()) {
            let room = round.contents.room_for(&column).min(reads_max - round.contents.reads_taken);
            let is_last = room < column.rows.len();
            if room == 0 {
                self.waiting.prepend([column]);
                break;
            }
            self.waiting.prepend(is_last.then(|| column.split_off(room)));
            round.add(column, view.map(), &self.replicas, &mut self.added);
            if is_last {
                break;
            }
        }
        round.prepare();
        round
    }

    fn finish(&mut self, shared: &mut Shared, view: &View, mut round: Round, end: Progress) {
        let has_gone_far_back = round.has_gone_far_back();
        if has_gone_far_back && round.state.at.is_none() {
            self.links_wanted_until = shared.now + LINKS_WANTED_FOR;
        }
        match end {
            Progress::Complete(snapshot) => {
                self.closed = self.closed.max(snapshot.cut);
                self.rounds_withheld = self.rounds_withheld.saturating_sub(1);
                let is_worth_keeping = round.contents.records() <= SPARE_ROUND_RECORDS_MAX;
                round.deliver(shared, &mut self.spares, snapshot);
                if !is_worth_keeping {
                    return;
                }
            }
            Progress::TooOld => {
                let mut starved = Queue::default();
                // A pin of their slots costs little, and ends them in two trips however fast the records change.
                let is_pin_quicker = (has_gone_far_back || shared.now > round.state.started + SLOW_TRIP)
                    && round.contents.has_few_slots();
                for mut read in round.contents.reads.drain().flat_map(Column::into_singles) {
                    read.terms.overtaken = read.terms.overtaken.saturating_add(1);
                    let Terms { chosen, at, overtaken, .. } = read.terms;
                    shared.trouble = "the records changed faster than they could be read".into();
                    if chosen {
                        shared.done.push_back(Done::Read(read.rows[0].token, Err(Failure::SnapshotTooOld)));
                    } else if at.is_none() && is_pin_quicker {
                        starved.push_back(read);
                    } else if round.has_turned_back {
                        // The next try has the links.
                        self.waiting.push_back(read);
                    } else if at.is_some() || read.places.len() > SHORT_READ_RECORDS {
                        self.pinning.push(Pinning::of(read.into()));
                    } else if has_gone_far_back || overtaken >= SHORT_READ_TRIES {
                        starved.push_back(read);
                    } else {
                        self.vigil.keep_overtaken(shared.now, read, round.state.cut);
                    }
                }
                self.pinning.extend((!starved.is_empty()).then(|| Pinning::of(starved)));
            }
            Progress::UnderWay => unreachable!("a round is finished only when it is over"),
            Progress::Broken(member) => {
                self.queue_again(&mut round);
                self.outages.note(shared.now, member);
                // No request has this tag.
                self.replicas.avoid(member, tags::tag(purpose::OUTAGE, 0, 0), shared.now);
                self.replicas.choose(shared.now, view);
                self.outages.keep_from(view.map(), &self.replicas, &mut self.waiting);
                self.pause_after_fault(shared.now);
            }
        }
        self.spare_rounds.push(round);
    }
}
