//! Reads. All that are waiting go in one round, which fetches each record once and never waits for a
//! writer. This file queues the reads, `pace` holds a backlog of them back, and `round` fetches them.
//! `lateness` has them wait for an update that a fault has held up for too long, and `vigil` keeps them meanwhile.
//! `outages` keeps those that need a member which does not serve. `replicas` says where each shard is read, and `laggards`
//! where else. `pinning` keeps those whose state must be pinned. A round is made of its `contents`, its `state` and its `trip`.

mod added;
mod contents;
mod excerpt;
mod laggards;
mod outages;
mod pace;
mod patience;
mod pinning;
mod policy;
mod replicas;
mod request;
mod round;
mod state;
mod trip;
mod unsettled;
mod vigil;
mod witnesses;

use super::context::{Shared, View, purpose};
use super::fetched::Buffer;
use super::lateness::{Assurance, Lateness};
use super::operation::{Done, Failure, ReadOptions, Token};
use crate::Time;
use crate::client::rpcs;
use crate::model::ids::CutNumber;
use crate::model::stages::{Census, Stage};
use crate::model::table::Place;
use crate::timing::{CLIENT_RETRY_INTERVAL, VIEW_STALE_AFTER};
use crate::wire::message::{self, Request, Response};
use crate::wire::tags::{self, Label};
use added::Added;
use farline_verbs::{Fault, Outbox};
use outages::Outages;
use pace::Pace;
use pinning::Pinning;
use policy::{
    ALL_ROUNDS_IN_FLIGHT, CALM_AFTER_PAUSE, FAILING_ROUNDS_IN_FLIGHT, LINKS_WANTED_FOR, LONG_READ_WORDS,
    LONG_TRIP, ROUND_RECORDS, ROUNDS_IN_FLIGHT, SHORT_READ_RECORDS, SHORT_READ_TRIES, SLOW_TRIP,
    STALLED_TRIP, pause_after,
};
use replicas::Replicas;
use request::Read;
use round::{Progress, Round};
use smallvec::SmallVec;
use std::collections::VecDeque;
use vigil::Vigil;

#[derive(Debug, Default)]
pub struct Reader {
    waiting: VecDeque<Read>,
    pinning: Vec<Pinning>,
    rounds: Vec<Round>,
    spare_rounds: Vec<Round>,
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
    #[inline]
    pub fn submit(
        &mut self,
        token: Token,
        deadline: Time,
        places: &[Place],
        ReadOptions { at, selection }: ReadOptions,
    ) {
        let read = Read {
            token,
            deadline,
            places: SmallVec::from_slice(places),
            selection: selection.cloned(),
            at,
            chosen: at.is_some(),
            is_pinned: at
                .and_then(|at| at.pinned)
                .is_some_and(|pin| places.iter().all(|it| pin.covers(it.table))),
            asked: None,
            began: None,
            overtaken: 0,
        };
        self.has_undated |= read.chosen;
        self.first_deadline = self.first_deadline.min(deadline);
        if at.is_none()
            && places.len() > SHORT_READ_RECORDS
            && places.iter().map(|place| place.slot_words()).sum::<usize>() > LONG_READ_WORDS
        {
            self.pinning.push(Pinning::of(vec![read]));
        } else {
            self.waiting.push_back(read);
        }
    }

    pub fn is_idle(&self) -> bool {
        self.waiting.is_empty()
            && self.rounds.is_empty()
            && self.pinning.is_empty()
            && self.vigil.is_empty()
            && self.outages.is_empty()
    }

    pub fn count_stages(&self, census: &mut Census) {
        let pinning: usize = self.pinning.iter().map(|pinning| pinning.reads.len()).sum();
        census[Stage::ReadQueue as usize] =
            self.waiting.len() + pinning + self.vigil.reads() + self.outages.reads();
        self.rounds.iter().for_each(|round| census[round.stage() as usize] += round.contents.reads.len());
    }

    pub fn expire(&mut self, shared: &mut Shared) {
        let (now, passed, trouble) = (shared.now, shared.passed, shared.trouble.clone());
        self.rounds.first().into_iter().for_each(|round| shared.note_wait(round.state.started));
        shared.is_view_stale |= self
            .pinning
            .iter()
            .any(|pinning| pinning.rpc.is_some() && now > pinning.next_try + VIEW_STALE_AFTER);
        if self.first_deadline <= passed {
            let mut first = Time::MAX;
            self.fail(shared, |read| {
                first = first.min(read.deadline);
                (read.deadline <= passed).then(|| Failure::TimedOut(trouble.clone()))
            });
            self.first_deadline = first;
        }
    }

    pub fn fail_unusable(&mut self, shared: &mut Shared, view: &View) {
        self.fail(shared, |read| view.unusable(read.places.iter().copied()));
    }

    fn fail(&mut self, shared: &mut Shared, mut failure: impl FnMut(&Read) -> Option<Failure>) {
        let mut survives = |read: &Read| {
            failure(read).map(|failure| shared.done.push_back(Done::Read(read.token, Err(failure)))).is_none()
        };
        self.waiting.retain(&mut survives);
        self.vigil.retain(&mut survives);
        self.outages.retain(&mut survives);
        self.pinning.iter_mut().for_each(|pinning| pinning.reads.retain(&mut survives));
        self.pinning.retain(|pinning| !pinning.reads.is_empty());
        self.rounds.iter_mut().for_each(|round| round.contents.reads.retain(|(read, _)| survives(read)));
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
            let is_new = |read: &mut Read| read.at.is_none() && read.began.is_none();
            while let Some(read) = self.waiting.pop_front_if(is_new) {
                self.vigil.keep_late(shared.now, read);
            }
            shared.trouble = "reads wait for updates that have been under way for 2 s".into();
            self.lateness.compare_clocks(shared, view, outbox);
        }
        self.vigil.watch(shared, view, outbox);
    }

    fn queue_again(&mut self, round: &mut Round) {
        round.contents.reads.drain(..).rev().for_each(|(read, _)| self.waiting.push_front(read));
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

    /// `updates` is how many the writer has under way or waiting, which set the pace of a backlog of reads.
    pub fn drive(&mut self, shared: &mut Shared, view: &View, outbox: &mut Outbox, updates: usize) {
        self.lateness.forget_if_outrun(shared.now);
        if std::mem::take(&mut self.has_undated) {
            let chosen = self.waiting.iter_mut().rev().filter(|read| read.chosen);
            chosen.take_while(|read| read.asked.is_none()).for_each(|read| read.asked = Some(shared.now));
        }
        self.replicas.choose(shared.now, view);
        let mut index = 0;
        while let Some(round) = self.rounds.get_mut(index) {
            let progress = round.advance(shared, &mut self.lateness, &mut self.replicas, view, outbox);
            round.contents.put_off.drain(..).for_each(|read| self.vigil.keep_late(shared.now, read));
            match progress {
                Progress::UnderWay => index += 1,
                end => {
                    let round = self.rounds.remove(index);
                    self.finish(shared, view, round, end);
                }
            }
        }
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
        while !self.waiting.is_empty() && self.may_start_round(shared) && shared.is_due(self.paused_until) {
            // C7: only the replicas that served in that epoch have saved the slots.
            let has_lapsed = |read: &Read| {
                read.has_pinned_slots() && read.at.is_some_and(|at| at.epoch < view.map().epoch)
            };
            if has_lapsed(&self.waiting[0]) {
                let lapsed = self.waiting.iter_mut().filter(|read| has_lapsed(read));
                lapsed.for_each(|read| (read.at, read.is_pinned) = (None, false));
            }
            if self.outages.keep_from(view.map(), &self.replicas, &mut self.waiting) {
                continue;
            }
            if self.waiting[0].at.is_some_and(|at| at.epoch > view.map().epoch) {
                // Another client took the snapshot, under a map that this one has yet to learn.
                shared.is_view_stale = true;
                break;
            }
            let Some(reads_max) = self.room(shared, updates) else { break };
            self.replicas.choose(shared.now, view);
            // R13: the round will need this, so the two travel together.
            if self.waiting[0].at.is_none() && !self.lateness.has_comparison() {
                self.lateness.compare_clocks(shared, view, outbox);
            }
            let mut round = self.gather(shared, view, reads_max);
            self.pace.note_round(shared.now, round.contents.reads.len());
            match round.advance(shared, &mut self.lateness, &mut self.replicas, view, outbox) {
                Progress::UnderWay => self.rounds.push(round),
                end => self.finish(shared, view, round, end),
            }
        }
        self.outages.watch(shared, view, outbox);
    }

    /// C9: has the sequencer find the state for all waiting reads of the latest, since it asks the configuration store.
    /// They cannot join a request that is under way, whose state may be from before they began.
    fn share_a_pin(&mut self) {
        if self.waiting.iter().all(|read| read.at.is_some()) {
            return;
        }
        let (latest, fixed): (VecDeque<_>, _) = self.waiting.drain(..).partition(|read| read.at.is_none());
        self.waiting = fixed;
        match self.pinning.iter_mut().rfind(|pinning| pinning.is_shared) {
            Some(unsent @ Pinning { rpc: None, .. }) => unsent.reads.extend(latest),
            last => {
                let next_try = last.map_or(Time::ZERO, |last| last.next_try);
                self.pinning.push(Pinning { reads: latest.into(), is_shared: true, rpc: None, next_try });
            }
        }
    }

    /// While a short round is on its first trip, new reads of its state gather, so that messages stay large.
    /// Only where trips are long is that wait worth a second round, and only where they stall is it worth more.
    fn may_start_round(&self, shared: &mut Shared) -> bool {
        let mut short =
            self.rounds.iter().rev().filter(|round| round.is_short_first_trip_for(&self.waiting[0]));
        self.rounds.len() + self.rounds_withheld < ALL_ROUNDS_IN_FLIGHT
            && self.rounds.iter().filter(|round| !round.is_light()).count() < ROUNDS_IN_FLIGHT
            && match (short.next(), short.next()) {
                (None, _) => true,
                (Some(round), None) => shared.is_due(round.state.started + LONG_TRIP),
                (Some(latest), Some(_)) => shared.is_due(latest.state.started + STALLED_TRIP),
            }
    }

    /// How many reads a round may take now, if any. Those of a fixed state gain nothing by waiting.
    fn room(&self, shared: &mut Shared, updates: usize) -> Option<usize> {
        if updates == 0 || self.waiting[0].at.is_some() {
            return Some(usize::MAX);
        }
        let under_way: usize = self.rounds.iter().map(|round| round.contents.reads.len()).sum();
        self.pace.room(shared, self.waiting.len(), under_way + shared.done.len() + updates)
    }

    /// Moves the waiting reads of the first one's state up behind it. Otherwise a backlog in which
    /// states alternate would cost a round for every read. It looks no further than one round could take.
    fn bring_forward(&mut self, reads_max: usize) {
        let (at, is_pinned, selection) = self.waiting[0].kind();
        let selection = selection.cloned();
        let is_other = |read: &Read| read.kind() != (at, is_pinned, selection.as_ref());
        let near = self.waiting.len().min(reads_max).min(ROUND_RECORDS);
        if self.waiting.range(..near).any(is_other) {
            self.waiting.make_contiguous()[..near].sort_by_key(is_other);
        }
    }

    /// Takes the reads at the head of the queue that are of the same state.
    fn gather(&mut self, shared: &mut Shared, view: &View, reads_max: usize) -> Round {
        let mut round = self.spare_rounds.pop().unwrap_or_default();
        self.bring_forward(reads_max);
        let kind @ (at, _, selection) = self.waiting[0].kind();
        let buffer = Buffer { selection: selection.cloned(), ..shared.spare_buffers.take() };
        round.begin(shared, view, at, Assurance { closed: self.closed, until: self.lateness.until }, buffer);
        round.state.has_pinned_slots = self.waiting[0].has_pinned_slots();
        round.wants_links = shared.now < self.links_wanted_until;
        self.added.forget();
        let fits = |read: &&Read| {
            read.kind() == kind && round.add(read, view.map(), &self.replicas, &mut self.added)
        };
        let count = self.waiting.iter().take(reads_max).take_while(fits).count();
        round.contents.take_reads(self.waiting.drain(..count));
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
                let buffer = round.deliver(shared, snapshot);
                if !shared.spare_buffers.keep(buffer) {
                    return;
                }
            }
            Progress::TooOld => {
                let mut starved = Vec::new();
                // A pin of their slots costs little, and ends them in two trips however fast the records change.
                let is_pin_quicker = (has_gone_far_back || shared.now > round.state.started + SLOW_TRIP)
                    && round.contents.has_few_slots();
                for (mut read, _) in round.contents.reads.drain(..) {
                    read.overtaken = read.overtaken.saturating_add(1);
                    shared.trouble = "the records changed faster than they could be read".into();
                    if read.chosen {
                        shared.done.push_back(Done::Read(read.token, Err(Failure::SnapshotTooOld)));
                    } else if read.at.is_none() && is_pin_quicker {
                        starved.push(read);
                    } else if round.has_turned_back {
                        // The next try has the links.
                        self.waiting.push_back(read);
                    } else if read.at.is_some() || read.places.len() > SHORT_READ_RECORDS {
                        self.pinning.push(Pinning::of(vec![read]));
                    } else if has_gone_far_back || read.overtaken >= SHORT_READ_TRIES {
                        starved.push(read);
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
