//! One batch, from its post to its report. Its updates have all been decided, but for their conditions on bounded counters.

use super::column::{self, Boxed, Column, Fate, Row};
use super::petitioning::Petitioning;
use super::policy::BULK_UPDATE_BYTES;
use super::queue::Queue;
use super::queues::Queues;
use super::request::{Kind, Sender};
use crate::Time;
use crate::client::context::{Shared, purpose};
use crate::client::lateness::Lateness;
use crate::client::operation::{Failure, PREFETCH_AHEAD, Token};
use crate::map::COPIES;
use crate::model::activity::Statistics;
use crate::model::bounded::Guard;
use crate::model::ids::{BatchNumber, CutNumber, MemberIndex, WaveNumber};
use crate::model::session_outcome::SessionOutcome;
use crate::model::table::Place;
use crate::model::update::Outcome;
use crate::wire::delivery::{Courier, Delivery, Parcel};
use crate::wire::inbox::{Changes, Enclosures};
use crate::wire::layout::{CONTROL, control};
use farline_verbs::WorkRequest;
use farline_verbs::rules::Rule;
use smallvec::SmallVec;

/// A witness that is asked whether the session still stands, and has yet to answer.
#[derive(Clone, Copy, Debug)]
struct Voucher {
    member: MemberIndex,
    is_sequencer: bool,
    /// Whether the batch has anything for its inbox.
    is_posted_to: bool,
}

#[derive(Debug, Default)]
pub struct Batch {
    pub number: BatchNumber,
    pub serial: u32,
    pub started: Time,
    pub load_bytes: usize,
    /// Whether the sequencer may have been told.
    pub is_ready: bool,
    /// Its updates that have yet to be reported, each with its fate.
    pub decided: Queue,
    /// How many of all its updates commit whatever the arbiter rules, and how many were refused.
    unguarded: u64,
    refused: u64,
    /// L5: the earliest cut on which a refusal rests that has yet to be reported.
    least_ground: CutNumber,
    vouchers: SmallVec<[Voucher; 5]>,
    /// E9: how many of them it can do without.
    spare_vouchers: usize,
    /// What the sequencer has said, as one of those.
    closed: Option<[u64; 2]>,
    /// The updates that it takes to the combiner.
    pub forwarding: Vec<u64>,
    pub petitioning: Petitioning,
    pub delivery: Delivery,
}

impl Batch {
    pub fn begin(&mut self, number: BatchNumber, unreported: usize) {
        assert!(self.decided.is_empty(), "a batch is reused only when all its updates have been reported");
        (self.number, self.is_ready, self.refused, self.closed) = (number, false, 0, None);
        (self.unguarded, self.least_ground) = (0, CutNumber::END);
        self.vouchers.clear();
        self.forwarding.clear();
        self.petitioning.begin(unreported);
    }

    /// Takes the fate of an update that is about to be added.
    #[inline]
    pub fn count(&mut self, fate: Fate) {
        match fate {
            Fate::Commits { guard, .. } => self.unguarded += u64::from(guard == Guard::NONE),
            Fate::Refused { ground, .. } => {
                (self.refused, self.least_ground) = (self.refused + 1, self.least_ground.min(ground))
            }
            Fate::Open | Fate::Gone => unreachable!("a batch has only updates that are decided"),
        }
    }

    #[inline]
    pub fn add(&mut self, mut decided: Boxed) {
        decided.holds.clear();
        self.decided.push_back(decided);
    }

    pub fn is_empty(&self) -> bool {
        self.decided.is_empty() && self.forwarding.is_empty()
    }

    pub fn updates(&self) -> usize {
        self.decided.updates()
    }

    /// The updates that happen if it is in a cut, unless the arbiter refuses them.
    pub fn committing(&self) -> impl Iterator<Item = (Token, Guard)> {
        let rows = self.decided.columns().iter().flat_map(|column| &column.rows);
        rows.filter_map(|row| match row.fate {
            Fate::Commits { guard, .. } => Some((row.token, guard)),
            _ => None,
        })
    }

    /// When each of its columns was handed over.
    pub fn handovers(&self) -> impl Iterator<Item = Time> {
        self.decided.columns().iter().map(|column| column.terms.handed_over)
    }

    /// The records whose locks it is to free, each with the wave that has most likely won it.
    pub fn locks(&self) -> impl Iterator<Item = (Place, WaveNumber)> {
        let committed = self.decided.columns().iter().flat_map(|column| {
            column.present().filter_map(|(number, row)| match row.fate {
                Fate::Commits { won_in, .. } => Some((column.filled(number), won_in)),
                _ => None,
            })
        });
        committed.flat_map(|(update, won_in)| update.locked().map(move |place| (place, won_in)))
    }

    /// R4 and E1: whether every member can come by its entries. Where none may lag, it waits for its vouchers too.
    pub fn is_answered(&self, courier: &Courier) -> bool {
        self.delivery.is_safe() && (courier.has_partners() || self.vouchers.is_empty())
    }

    /// WRITEs its `changes` to the inboxes. If it has refusals that need no cut, it also asks the witnesses to vouch for them.
    pub fn post(&mut self, shared: &mut Shared, sender: &mut Sender, courier: &Courier, changes: &Changes) {
        let map = sender.view.map();
        (self.serial, self.started) = (shared.serials.take(purpose::BATCH), shared.now);
        self.petitioning.local = sender.view.local_member;
        let enclosures = Enclosures {
            forwarding: &self.forwarding,
            petition: &self.petitioning.to_words(),
            ruling_words: self.petitioning.ruling_words(),
            also_told: self.petitioning.local,
        };
        self.delivery.posts.encode(map, sender.session.incarnation, self.number, changes, enclosures);
        self.delivery.is_bulk =
            self.load_bytes >= BULK_UPDATE_BYTES * self.updates().max(1) && self.forwarding.is_empty();
        self.delivery.begin(shared.now);
        if self.least_ground < CutNumber::END {
            self.vouchers.extend(map.witnesses().iter().map(|&member| Voucher {
                member,
                is_sequencer: member == map.sequencer(),
                is_posted_to: self.delivery.concerns(member),
            }));
            self.spare_vouchers = self.vouchers.len().saturating_sub(COPIES);
        }
        self.deliver(shared, sender, courier);
        for voucher in self.vouchers.iter().filter(|voucher| !voucher.is_posted_to) {
            self.ask_only_to_vouch(sender, voucher.member);
        }
    }

    /// Sends the posts and copies that are due.
    pub fn deliver(&mut self, shared: &mut Shared, sender: &mut Sender, courier: &Courier) {
        let Batch { delivery, vouchers, serial, number, .. } = self;
        let wake = delivery.drive(shared.now, courier, (sender.session, *number), |parcel, fill| {
            let request = &mut sender.request(parcel.to, *serial, Kind::Post(parcel));
            fill(request);
            if vouchers.iter().any(|voucher| Parcel::post(voucher.member) == parcel) {
                ask_to_vouch(request);
            }
        });
        shared.wake = shared.wake.min(wake);
    }

    fn ask_only_to_vouch(&self, sender: &mut Sender, member: MemberIndex) {
        ask_to_vouch(&mut sender.request(member, self.serial, Kind::Post(Parcel::post(member))));
    }

    /// The parcel's link has broken.
    pub fn repeat(&mut self, now: Time, sender: &mut Sender, courier: &Courier, parcel: Parcel) {
        if self.vouchers.iter().any(|it| Parcel::post(it.member) == parcel && !it.is_posted_to) {
            self.ask_only_to_vouch(sender, parcel.to);
        }
        self.delivery.on_break(courier, parcel, now);
    }

    pub fn on_response(&mut self, courier: &mut Courier, parcel: Parcel, words: &[u64]) {
        self.delivery.on_response(courier, self.serial, parcel);
        let position = self.vouchers.iter().position(|voucher| Parcel::post(voucher.member) == parcel);
        if position.is_some_and(|position| self.vouchers.remove(position).is_sequencer) {
            self.closed = words.last_chunk().copied();
        }
    }

    /// The sequencer is about to be told. E2: a node that lacks its post may still have an earlier batch's ruling in its place.
    pub fn declare_ready(&mut self) {
        self.is_ready = true;
        self.petitioning.local.take_if(|&mut local| !self.delivery.has_reached(local) && Rule::E2.holds());
    }

    /// L5: once, when the sequencer and two other witnesses have answered under the writer's key, a cut that has closed. The session and its epoch
    /// then still stood after the updates of this batch, and of all before it, had been decided. Like a read, it needs
    /// the witnesses' lease too (C12).
    pub fn take_vouched(&mut self, lateness: &mut Lateness) -> Option<CutNumber> {
        let is_vouched = |&mut [closed, readable_until]: &mut [u64; 2]| {
            let until = lateness.assure(self.started, CutNumber(closed), readable_until).until;
            (self.vouchers.len() <= self.spare_vouchers && (self.started < until || !Rule::C12.holds()))
                || !Rule::L5.holds()
        };
        self.closed.take_if(is_vouched).map(|[closed, _]| CutNumber(closed))
    }

    pub fn awaits_vouchers(&self) -> bool {
        !self.vouchers.is_empty()
    }

    /// Reports the refusals that rest on no later cut than `closed`, which has been vouched for.
    pub fn report_refusals(&mut self, shared: &mut Shared, closed: CutNumber) {
        let is_sure = |ground| ground < CutNumber::END && (ground <= closed || !Rule::L5.holds());
        if !is_sure(self.least_ground) {
            return;
        }
        self.least_ground = CutNumber::END;
        self.decided.retain(|column| {
            for number in 0..column.rows.len() {
                let Row { token, fate: Fate::Refused { condition, ground } } = column.rows[number] else {
                    continue;
                };
                if is_sure(ground) {
                    shared.see(ground);
                    column.report(shared, token, Outcome::Refused { condition: condition as usize });
                    column.drop_row(number);
                } else {
                    self.least_ground = self.least_ground.min(ground);
                }
            }
            true
        });
    }

    /// R5: all else is reported only once the batch's cut has closed.
    pub fn report(&mut self, shared: &mut Shared, queues: &mut Queues) {
        while let Some(column) = self.decided.pop_front() {
            column::prefetch(self.decided.columns().get(PREFETCH_AHEAD));
            for (number, &Row { token, fate }) in column.rows.iter().enumerate() {
                let outcome = match fate {
                    Fate::Commits { .. } if self.petitioning.ruling.is_none() => Outcome::Committed,
                    Fate::Commits { guard, .. } => self.petitioning.outcome(column.filled(number), guard),
                    Fate::Refused { condition, .. } => Outcome::Refused { condition: condition as usize },
                    Fate::Gone => continue,
                    Fate::Open => unreachable!("a batch has only updates that are decided"),
                };
                column.report(shared, token, outcome);
            }
            queues.boxes.keep(column);
        }
    }

    /// Ends it by the outcome of its session, which is `None` if the cluster has forgotten.
    pub fn settle(
        &mut self,
        shared: &mut Shared,
        queues: &mut Queues,
        session_outcome: Option<&SessionOutcome>,
    ) {
        let mut rulings = session_outcome.iter().flat_map(|it| &it.rulings);
        if let Some(ruling) = rulings.find(|ruling| ruling.batch == self.number) {
            self.petitioning.ruling = Some(ruling.clone());
        }
        match session_outcome.map(|session_outcome| self.number <= session_outcome.last_batch) {
            Some(true) if !self.petitioning.lacks_ruling() => self.report(shared, queues),
            Some(true) | None if self.is_ready => self.give_up(shared, queues),
            _ => self.undo(shared, queues),
        }
    }

    pub fn expire(&mut self, shared: &mut Shared, queues: &mut Queues) {
        let passed = shared.passed;
        let is_late = |column: &Column| column.terms.deadline <= passed && !column.terms.overdue;
        if !self.decided.columns().iter().any(|column| is_late(column)) {
            return;
        }
        self.decided.divide(&mut queues.boxes, |column, row| is_late(column) && is_posted(column, row));
        self.decided.retain(|column| match (is_late(column), is_posted(column, column.first())) {
            (false, _) => true,
            (true, true) => {
                column.give_up(shared);
                true
            }
            (true, false) => {
                column.fail(shared, Failure::TimedOut);
                false
            }
        });
    }

    /// Counts the updates that it has decided. The sequencer counts the guarded ones.
    pub fn add_statistics(&self, statistics: &mut Statistics) {
        statistics.committed += self.unguarded;
        statistics.refused += self.refused;
    }

    /// The batch is in no cut, and never will be.
    pub fn undo(&mut self, shared: &mut Shared, queues: &mut Queues) {
        self.decided.drain().rev().for_each(|column| queues.try_again(shared, column));
    }

    /// There is no way left to learn whether the batch was in a cut.
    pub fn give_up(&mut self, shared: &mut Shared, queues: &mut Queues) {
        self.decided.divide(&mut queues.boxes, is_posted);
        self.decided.retain(|column| {
            let are_posted = is_posted(column, column.first());
            if are_posted {
                column.give_up(shared);
            }
            !are_posted
        });
        self.undo(shared, queues);
    }
}

fn is_posted(column: &Column, row: usize) -> bool {
    matches!(column.rows[row].fate, Fate::Commits { .. })
}

fn ask_to_vouch(request: &mut WorkRequest) {
    const _: () = assert!(control::READABLE_UNTIL == control::CLOSED + 8);
    request.read(CONTROL, 2, [control::CLOSED]);
}
