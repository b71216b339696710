//! The combiner: one writer, beside the sequencer, that runs the updates which others could not lock.
//!
//! It takes lock words by CAS and posts batches like any writer. But it alone may wait for a lock
//! while it holds others, so there is no deadlock and nothing starves; and it keeps a hot record's lock
//! from batch to batch, so that any number of writers' updates share one hold.
//!
//! This file posts its batches. `backlog` decides the updates, one by one in `making`, and `admission` lets the large ones in
//! by and by. One that must wait is `blocked`. `turns` keeps records for transactions, and `holdings` is its locks, which
//! the `directory` finds. Each member has a `pursuit` of their words, which goes by the cuts that have `closed`. `pace` spaces the work.

mod admission;
mod backlog;
mod blocked;
mod closed;
mod directory;
mod holdings;
mod making;
mod pace;
mod pursuit;
mod turns;

use crate::Time;
use crate::model::ids::{BatchNumber, Incarnation, MemberIndex, TableId};
use crate::model::limits::{BATCHES_IN_FLIGHT, COMBINER_ID};
use crate::model::metadata::Metadata;
use crate::model::tally::Tallying;
use crate::node::arbiter::Arbiter;
use crate::node::context::{Role, Shared, purpose};
use crate::timing::{PATIENCE, RETRY_INTERVAL};
use crate::wire::delivery::{Courier, Delivery, Parcel};
use crate::wire::inbox::{Changes, Enclosures, Session};
use crate::wire::layout::Row;
use crate::wire::occupancy::Occupancy;
use crate::wire::petition::Petition;
use crate::wire::tags::{self, Label};
use backlog::{Backlog, Decided};
use closed::Closed;
use farline_verbs::Outbox;
use holdings::Holdings;
use making::{Making, Rest};
use pursuit::Writers;
use std::collections::{BTreeSet, VecDeque};
use std::time::Duration;

/// Petitions that have waited for a batch of the combiner's then have the bounded counters for so many times as long.
const PETITIONS_SHARE: u32 = 3;
/// A writer's small updates never come to so much.
const LARGE_FORWARDING_WORDS: usize = 1 << 16;

/// A batch that is in no cut yet.
#[derive(Debug)]
struct Posting {
    number: BatchNumber,
    serial: u32,
    delivery: Delivery,
    decided: Decided,
    has_bounded: bool,
    has_edits: bool,
}

impl Posting {
    fn is_ready(&self) -> bool {
        self.delivery.is_safe()
    }
}

#[derive(Debug)]
pub struct Combiner {
    me: Incarnation,
    backlog: Backlog,
    holdings: Holdings,
    changes: Changes,
    posting: VecDeque<Posting>,
    /// What is left to do before the last of those can be posted, and the row of its places.
    unfinished: Option<(Rest, Row)>,
    /// Whether the cut that is being drafted has brought it a large update.
    has_taken_large: bool,
    courier: Courier,
    last_batch: BatchNumber,
    closed: Closed,
    /// The last batch that may go in a cut.
    imaged: BatchNumber,
    occupancy: Occupancy,
    /// When it made its last batch.
    last_begun: Time,
    /// Whether the last batch left updates over that could have run.
    is_behind: bool,
    decides_until: Time,
    next_batch: Time,
    /// Whether its next batch may have updates of bounded counters.
    has_turn: bool,
    /// When it made its last such batch, and whether a petition has had to wait for that.
    last_turn: Time,
    has_held_up: bool,
    next_turn: Time,
}

impl Combiner {
    pub fn new(role: &Role) -> Combiner {
        let me = Incarnation::combiner(role.map.epoch);
        Combiner {
            me,
            backlog: Backlog::default(),
            holdings: Holdings::new(me, role),
            changes: Changes::default(),
            posting: VecDeque::new(),
            unfinished: None,
            has_taken_large: false,
            courier: Courier::new(&role.map, COMBINER_ID),
            last_batch: BatchNumber(0),
            closed: Closed::default(),
            imaged: BatchNumber(0),
            occupancy: Occupancy::default(),
            last_begun: Time::ZERO,
            is_behind: false,
            decides_until: Time::MAX,
            next_batch: Time::ZERO,
            has_turn: false,
            last_turn: Time::ZERO,
            has_held_up: false,
            next_turn: Time::ZERO,
        }
    }

    /// Whether it takes so many forwarded words now. To check and copy several large updates would hold the cut up.
    pub fn has_room_for(&self, words: usize) -> bool {
        words < LARGE_FORWARDING_WORDS || !self.has_taken_large
    }

    /// Takes the updates that a writer forwarded in a batch.
    pub fn take_forwarding(&mut self, writer: Session, forwarding: Vec<u64>) {
        self.has_taken_large |= forwarding.len() >= LARGE_FORWARDING_WORDS;
        self.backlog.push(writer, forwarding);
    }

    /// Drops what an evicted writer forwarded and is not decided, so that it never happens.
    pub fn abandon(&mut self, writer: Incarnation) {
        self.backlog.abandon(writer, &mut self.holdings);
    }

    pub fn has_undecided(&self, writer: Incarnation) -> bool {
        self.backlog.writers().any(|session| session.incarnation == writer)
    }

    /// The place in its order of arrival of whatever comes next.
    pub fn next_arrival(&self) -> u64 {
        self.backlog.arrivals
    }

    /// Whether an update or a turn that came before that place is not over yet.
    pub fn has_work_before(&self, arrival: u64) -> bool {
        self.backlog.has_any_of_the_first(arrival)
    }

    /// R13: decides nothing from the moment at which some waiting update would be overdue. Its records may be unlocked,
    /// so others could be told that it is missing. To be called for each cut, which has dropped those that are too old.
    pub fn limit_decisions(&mut self, overdue_at: impl Fn(Session) -> Time) {
        self.decides_until = self.backlog.writers().map(overdue_at).min().unwrap_or(Time::MAX);
    }

    /// Whether the arbiter has decided an update for it that is in no cut yet.
    pub fn has_decided_on_bounded(&self) -> bool {
        self.posting.iter().any(|batch| batch.has_bounded)
    }

    /// The same, for a petition that would otherwise be heard.
    pub fn holds_up_a_petition(&mut self) -> bool {
        self.has_held_up |= self.has_decided_on_bounded();
        self.has_decided_on_bounded()
    }

    /// Whether a petition must wait, because it would change a counter in another writer's turn.
    pub fn keeps_for_a_turn(&mut self, writer: Session, petition: &Petition) -> bool {
        self.backlog.turns.keep_waiting(writer, petition)
    }

    /// The bits of the writers for which that has been so in the last draft of a cut.
    pub fn kept_writers(&self) -> u16 {
        self.backlog.turns.kept_writers
    }

    /// To be called before a cut's petitions are heard.
    pub fn begin_cut(&mut self) {
        self.backlog.turns.kept_writers = 0;
        self.has_taken_large = false;
    }

    /// Lets it make one batch of such updates. Among few machines that is usually ready for the next cut, and so holds no petition up.
    pub fn offer_turn(&mut self, now: Time) {
        if std::mem::take(&mut self.has_held_up) {
            self.next_turn = now + (PETITIONS_SHARE * (now - self.last_turn)).min(PATIENCE / 2);
        }
        self.has_turn |= now >= self.next_turn;
    }

    pub fn has_any_undecided(&self) -> bool {
        !self.backlog.is_empty()
    }

    /// The last of its batches that is in a closed cut, and the last that it has made.
    pub fn progress(&self) -> (BatchNumber, BatchNumber) {
        (self.closed.batch, self.last_batch)
    }

    /// Whether outcomes for any such writer are still on their way to a cut.
    pub fn owes(&self, chosen: impl Fn(Incarnation) -> bool) -> bool {
        self.posting.iter().flat_map(|batch| batch.decided.keys()).any(|writer| chosen(writer.incarnation))
    }

    /// Called when no update is waiting.
    pub fn forget_table(&mut self, table: TableId) {
        self.holdings.forget_table(table);
    }

    pub fn holders_waited_for(&self, long: Duration) -> Vec<Incarnation> {
        self.holdings.holders_waited_for(long)
    }

    /// C8: tells `pursue` its last batch that is in memory everywhere, and learns the last that may go in a cut.
    pub fn pursue_images(&mut self, pursue: impl FnOnce(Session, BatchNumber) -> BatchNumber) {
        if let Some(last) = self.posting.iter().take_while(|batch| batch.is_ready()).last() {
            self.imaged = pursue(Session { writer_id: COMBINER_ID, incarnation: self.me }, last.number);
        }
    }

    /// Whether it may well have a batch ready within a trip or two.
    pub fn expects_a_batch(&self) -> bool {
        !self.posting.is_empty() || self.backlog.has_news() || self.backlog.turns.writers().next().is_some()
    }

    pub fn has_ready_batch(&self) -> bool {
        self.posting.front().is_some_and(|batch| batch.number <= self.imaged)
    }

    /// The last batch that is in memory on every replica with all before it (R4), their outcomes, and whether they
    /// change a record.
    pub fn take_ready_batches(&mut self, posts: &mut Tallying) -> Option<(BatchNumber, Decided, bool)> {
        let mut taken = self.posting.pop_front_if(|batch| batch.number <= self.imaged)?;
        posts.add(taken.delivery.posts.recipients.bits());
        while let Some(next) = self.posting.pop_front_if(|batch| batch.number <= self.imaged) {
            assert_eq!(next.number, taken.number.next(), "the combiner's batches become ready in order");
            posts.add(next.delivery.posts.recipients.bits());
            taken.number = next.number;
            taken.has_edits |= next.has_edits;
            next.decided
                .into_iter()
                .for_each(|(writer, outcomes)| taken.decided.entry(writer).or_default().extend(outcomes));
        }
        Some((taken.number, taken.decided, taken.has_edits))
    }

    /// `running` is the clock that times the writers.
    pub fn cut_closed(&mut self, last_batch: BatchNumber, running: Duration) {
        assert!(last_batch >= self.closed.batch, "the combiner's last closed batch never goes back");
        assert!(last_batch <= self.last_batch, "a cut has a batch that the combiner never made");
        assert!(
            self.posting.front().is_none_or(|batch| batch.number > last_batch),
            "a cut has a batch that is still being posted"
        );
        self.closed.close(last_batch, running);
    }

    /// Takes its last batch in that cut, if it has any.
    pub fn cut_settled(&mut self, last_batch: Option<BatchNumber>) {
        last_batch.inspect(|&last_batch| self.occupancy.settle(last_batch));
        self.closed.settle();
    }

    pub fn on_response(&mut self, shared: &Shared, label: Label, words: Option<&[u64]>) {
        if label.purpose == purpose::LOCK {
            self.backlog.lock_won |= self.holdings.on_response(shared.now, label, words);
            return;
        }
        let parcel = Parcel::at(label.part);
        self.courier.on_end(label.serial, parcel);
        if let Some(Posting { delivery, .. }) =
            self.posting.iter_mut().find(|batch| batch.serial == label.serial)
        {
            match words {
                Some(_) => delivery.on_response(&mut self.courier, label.serial, parcel),
                None => delivery.on_break(&self.courier, parcel, shared.now + RETRY_INTERVAL),
            }
        }
    }

    /// Makes a batch, if one is due. [`drive`](Self::drive) then posts it.
    pub fn decide(&mut self, shared: &mut Shared, role: &Role, metadata: &Metadata, arbiter: &mut Arbiter) {
        self.backlog.turns.expire(shared, &mut self.holdings);
        if let Some((rest, row)) = self.unfinished.take() {
            let mut making = Making::new(
                self.last_batch,
                shared.now,
                metadata,
                &mut self.holdings,
                &mut self.changes,
                None,
            );
            making.go_on(rest);
            self.unfinished = making.rest.map(|rest| (rest, row));
            return self.post_if_finished(shared, role, row);
        }
        // While one batch is being posted, updates gather for the next, unless that is full already.
        if (self.is_behind || self.posting.back().is_none_or(Posting::is_ready))
            && self.last_batch.0 - self.closed.batch.0 < BATCHES_IN_FLIGHT as u64
            && let Some(row) = self.occupancy.row_for(self.last_batch.next(), self.closed.batch)
            && shared.is_due(self.last_begun + self.occupancy.spacing(self.last_batch.next()))
            && shared.now < self.decides_until
            && (self.is_behind || shared.is_due(self.next_batch))
        {
            self.start_batch(shared, role, metadata, arbiter, row);
            self.is_behind = self.backlog.has_news();
        }
    }

    /// `standing` are the writers whose locks are not stale, and `running` is the clock that times them. `behind` says how
    /// many of the closed cuts a member has yet to apply.
    pub fn drive(
        &mut self,
        shared: &mut Shared,
        role: &Role,
        outbox: &mut Outbox,
        (standing, running): (&BTreeSet<Incarnation>, Duration),
        behind: impl Fn(MemberIndex) -> usize,
    ) {
        let reached = |member| self.closed.reached(behind(member));
        self.holdings.pursue(shared, role, outbox, Writers { standing, running }, reached);
        let me = Session { writer_id: COMBINER_ID, incarnation: self.me };
        let finished = self.posting.len() - usize::from(self.unfinished.is_some());
        for Posting { delivery, number, serial, .. } in self.posting.range_mut(..finished) {
            let wake = delivery.drive(shared.now, &self.courier, (me, *number), |parcel, fill| {
                let tag = tags::tag(purpose::POST, *serial, parcel.index());
                fill(&mut outbox.request(role.peer(parcel.to), role.map.member_key(), tag));
            });
            shared.wake = shared.wake.min(wake);
        }
    }

    fn start_batch(
        &mut self,
        shared: &mut Shared,
        role: &Role,
        metadata: &Metadata,
        arbiter: &mut Arbiter,
        row: Row,
    ) {
        assert!(
            self.posting.len() < BATCHES_IN_FLIGHT,
            "a batch would overwrite an earlier one in the inbox"
        );
        let number = self.last_batch.next();
        self.changes.clear();
        let mut making = Making::new(
            number,
            shared.now,
            metadata,
            &mut self.holdings,
            &mut self.changes,
            std::mem::take(&mut self.has_turn).then_some(arbiter),
        );
        let (decided, has_bounded) = (self.backlog.decide(&mut making), making.has_bounded);
        self.unfinished = making.rest.map(|rest| (rest, row));
        self.last_turn = if has_bounded { shared.now } else { self.last_turn };
        let sample = self.backlog.sampled.drain(..).map(|place| (place.table, place.offset));
        shared.most_contended.note(shared.now, sample);
        self.holdings.let_go(shared, number, &mut self.changes);
        if decided.is_empty() && self.changes.is_empty() {
            // A whole batch of updates may have been set aside, and then no response leads to the rest.
            shared.wake = if self.backlog.has_news() { shared.now } else { shared.wake };
            return;
        }
        self.last_batch = number;
        let (serial, delivery) = (shared.serials.take(purpose::POST), Delivery::default());
        self.posting.push_back(Posting { number, serial, delivery, decided, has_bounded, has_edits: false });
        self.post_if_finished(shared, role, row);
    }

    fn post_if_finished(&mut self, shared: &mut Shared, role: &Role, row: Row) {
        if self.unfinished.is_some() {
            shared.wake = shared.now;
            return;
        }
        let Posting { number, delivery, has_edits, .. } = self.posting.back_mut().expect("it is being made");
        let posts = &mut delivery.posts;
        posts.encode(&role.map, self.me, *number, &self.changes, Enclosures::default());
        (posts.row, self.last_begun, *has_edits) = (row, shared.now, self.changes.has_unguarded_edits());
        self.occupancy.note(*number, posts);
        self.next_batch = pace::next_batch(shared.now, role, posts.members().count());
        delivery.begin(shared.now);
    }
}
