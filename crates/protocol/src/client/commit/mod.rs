//! A writer: it locks, posts, says that it is ready, and waits for its cut to close.
//!
//! Updates go as a `column`, which `dividing` parts where its rows fare differently. It waits in a `queue` of the `queues`, until
//! `flow` admits it to `locking`. There it has `holds`, each with a `tally` of lock words and one of the `copies`. `waves` ask for
//! those, `reservations` make some ahead, and `releases` give them back. Once they are answered, `forming` puts each update in
//! a `batch` by its `decision`, or among the `losers`. `closing` ends a batch, through the `acknowledgement`, which is the exchange
//! with the sequencer and has the `pulse` in it. `petitioning` is a batch's part in bounded counters.
//!
//! `hot` says which locks are not worth trying, `stale` which may be freed, and `window` how much may be under way. `session` outlives evictions,
//! `scope` keeps it from drops, `deadlines` ends what is overdue, and `hidden` finds the pauses that only the nodes' clocks show.

mod acknowledgement;
mod batch;
mod closing;
mod column;
mod copies;
mod deadlines;
mod decision;
mod dividing;
mod flow;
mod forming;
mod hidden;
mod holds;
mod hot;
mod locking;
mod losers;
mod notices;
mod petitioning;
mod policy;
mod pulse;
mod queue;
mod queues;
mod releases;
mod request;
mod reservations;
mod rivals;
mod scope;
mod session;
mod stale;
mod step;
mod tally;
mod usual;
mod waves;
mod window;

pub use hidden::Finding;
pub use step::CommitStep;

use crate::Time;
use crate::client::context::{Shared, View, purpose};
use crate::client::lateness::Lateness;
use crate::client::operation::Token;
use crate::client::pauses::Pauses;
use crate::model::form::Rows;
use crate::model::ids::{BatchNumber, Epoch, Incarnation};
use crate::model::stages::{Census, Stage};
use crate::model::table::Place;
use crate::timing::{HEARTBEAT_INTERVAL, READY_AGE_MAX};
use crate::wire::delivery::Courier;
use crate::wire::forwarding::Errand;
use crate::wire::inbox::{Changes, Session};
use crate::wire::message::{ClientMetadata, SHARDS_ARE_CLOSED, why_no_updates};
use crate::wire::tags::Label;
use acknowledgement::Acknowledgements;
use batch::Batch;
use column::Terms;
use decision::Findings;
use farline_verbs::{Fault, Outbox};
use hidden::HiddenPauses;
use locking::Locking;
use queues::Queues;
use request::{Kind, Repeats, Sender};
use reservations::Reservations;
use stale::Stale;
use std::collections::VecDeque;
use std::ops::Range;
use usual::Usual;
use window::Window;

#[derive(Debug, Default)]
pub struct Writer {
    session: Option<Session>,
    /// Whether it wants a session even with no updates.
    pub keeps_session: bool,
    is_stewards: bool,
    /// The latest incarnation, and the one before it.
    incarnations: [Option<Incarnation>; 2],
    /// The epoch in which it last joined.
    epoch: Epoch,
    /// When that was, and how many members its map has.
    joined: Time,
    members: usize,
    stale: Stale,
    /// The RPC that is under way, when it was sent, and the metadata that it named.
    joining: Option<(u32, Time, ClientMetadata)>,
    next_join: Time,
    /// When it first asked for the session that it lacks.
    joining_since: Option<Time>,
    /// Whether the waiting updates have yet to be checked against the tables that there are.
    just_joined: bool,
    last_batch: BatchNumber,
    queues: Queues,
    locking: Locking,
    pub reservations: Reservations,
    /// When a wave last left, and when some updates were last decided.
    last_wave: Time,
    last_decided: Time,
    /// Whether the last batch left updates over because its ruling had no more room.
    was_ruling_full: bool,
    /// How often the tables had changed when it last joined.
    table_changes: u64,
    /// Whether some update waits for a session with another scope.
    has_outgrown_scope: bool,
    findings: Findings,
    /// Those of the batch that is being formed.
    changes: Changes,
    /// Oldest first. With no session, these wait to learn what became of them.
    batches: VecDeque<Batch>,
    /// The batches that have closed, and that it does not know to have settled, with the memory that they still take on nodes.
    unsettled: VecDeque<(BatchNumber, usize)>,
    spare_batches: Vec<Batch>,
    courier: Courier,
    /// From a batch's post to its report.
    usual_commit: Usual,
    repeats: Repeats,
    acknowledgements: Acknowledgements,
    pub hidden_pauses: HiddenPauses,
    window: Window,
    steps_begun: Vec<CommitStep>,
    /// Until then, there is no need to look at the updates' deadlines.
    next_look: Time,
    /// None of its updates was handed over before this.
    busy_since: Time,
    /// The unsent updates that were handed over before this moment have been ended.
    hopeless_before: Time,
}

impl Writer {
    #[inline]
    pub fn submit(
        &mut self,
        errand: Errand,
        tokens: &[Token],
        time: Range<Time>,
        rows: Rows,
        guard: Option<Place>,
    ) {
        self.next_look = self.next_look.min(time.end);
        self.busy_since = self.busy_since.min(time.start);
        self.enqueue(Terms::new(errand, time, guard), tokens, rows);
    }

    pub fn is_idle(&self) -> bool {
        self.queues.updates() == 0 && self.batches.is_empty() && self.locking.is_idle()
    }

    /// When it should next be driven while it is idle, or `None` while it expects an answer.
    pub fn idle_until(&self, now: Time) -> Option<Time> {
        let heartbeat = self.session.map_or(Some(Time::MAX), |_| self.acknowledgements.pulse.idle_until(now));
        Some(heartbeat?.min(self.hidden_pauses.idle_until(now)?))
    }

    /// Whether it has no updates, and only has to be driven for its last locks to be given back.
    pub fn is_giving_back(&self) -> bool {
        self.session.is_some() && self.updates() == 0 && !self.locking.is_idle()
    }

    /// How many updates have been submitted and not reported.
    pub fn updates(&self) -> usize {
        self.queues.updates()
            + self.locking.updates.updates()
            + self.batches.iter().map(Batch::updates).sum::<usize>()
    }

    pub fn count_stages(&self, census: &mut Census) {
        let forwarded = self.queues.forwarded.len();
        census[Stage::UpdateQueue as usize] = self.queues.updates() - forwarded;
        census[Stage::Combiner as usize] = forwarded;
        census[Stage::Lock as usize] = self.locking.updates.updates();
        for batch in &self.batches {
            let stage = if batch.is_ready { Stage::Commit } else { Stage::Post };
            census[stage as usize] += batch.updates();
        }
    }

    pub fn parked_updates(&self) -> usize {
        self.queues.parked.updates()
    }

    pub fn steps_begun(&mut self) -> impl Iterator<Item = CommitStep> {
        self.steps_begun.drain(..)
    }

    /// Why its updates cannot commit, if its heartbeats take so long that it keeps being evicted.
    pub fn obstacle(&self) -> Option<String> {
        let trip = self.acknowledgements.pulse.detour_trip?;
        (trip + HEARTBEAT_INTERVAL >= READY_AGE_MAX && !self.is_idle()).then(|| {
            format!("the link to the sequencer is too slow for updates: a heartbeat took {trip:.1?}")
        })
    }

    pub fn on_response(&mut self, shared: &mut Shared, label: Label, result: Result<&[u64], Fault>) {
        shared.counters.late_writes_rejected += u64::from(result == Err(Fault::KeyRejected));
        let goes_on = match label.purpose {
            purpose::BATCH => self.take_response(label.serial, Kind::of(label.part), result),
            purpose::ACKNOWLEDGEMENT if label.serial == self.acknowledgements.serial => {
                self.take_sequencers_response(shared, label.part, result)
            }
            _ => true,
        };
        // Whatever has gone wrong, being evicted settles it: nothing that this writer posted can land
        // afterwards, and it is told which batches happened.
        self.session = self.session.filter(|_| goes_on);
    }

    /// Returns whether the session can go on.
    fn take_response(&mut self, serial: u32, kind: Kind, result: Result<&[u64], Fault>) -> bool {
        let Locking { holds, waves, releases, news, .. } = &mut self.locking;
        let mut batches = self.batches.iter_mut().filter(|batch| batch.serial == serial);
        if let Kind::Post(parcel) = kind {
            self.courier.on_end(serial, parcel);
        }
        match (result, kind) {
            (result, Kind::Evicted) => self.stale.on_response(serial, result.unwrap_or_default()),
            (Ok(words), Kind::Lock(index)) => {
                *news += waves.on_response(holds, releases, (serial, index), words)
            }
            (Ok(words), Kind::Post(parcel)) => {
                batches.for_each(|batch| batch.on_response(&mut self.courier, parcel, words))
            }
            (Ok(words), Kind::Ruling) => {
                if !batches.all(|batch| batch.petitioning.on_response(words)) {
                    return false;
                }
            }
            (Ok(_), Kind::Release) => releases.on_response(serial),
            (Err(fault), _) => {
                let is_awaited = batches
                    .any(|batch| kind == Kind::Ruling || !batch.is_answered(&self.courier))
                    || waves.has(serial)
                    || releases.has(serial);
                return !is_awaited
                    || (matches!(fault, Fault::Broken(_)) && self.repeats.note_broken(serial, kind));
            }
        }
        self.repeats.note_answered(serial, kind);
        true
    }

    pub fn drive(
        &mut self,
        shared: &mut Shared,
        view: &View,
        outbox: &mut Outbox,
        pauses: &Pauses,
        lateness: &mut Lateness,
    ) {
        let is_busy = self.session.is_some() && (self.keeps_session || !self.is_idle());
        self.hidden_pauses.compare_clocks(shared, view, outbox, is_busy);
        self.fail_unusable(shared, view);
        self.leave_outgrown_scope();
        self.leave_a_turn_to_the_workers(shared.now);
        if !view.takes_updates {
            if !self.is_idle() {
                shared.trouble = why_no_updates(view.map());
                shared.is_view_stale = true;
            }
            return self.join(shared, view, outbox);
        }
        let Some(session) = self.session else { return self.join(shared, view, outbox) };
        // Only a session that still stands is sure to be of the epoch whose clock `lateness` knows.
        if let Some(moment) = self.acknowledgements.readable_until.take() {
            lateness.learn(moment);
            lateness.forget_if_outrun(shared.now);
        }
        self.take_acknowledgements(shared, lateness);
        let sender = &mut Sender { view, outbox, session };
        self.repeat_broken(shared, sender);
        self.batches.iter_mut().for_each(|batch| batch.deliver(shared, sender, &self.courier));
        self.ask_for_rulings(sender);
        self.stale.ask(shared, sender);
        self.locking.news += self.locking.waves.drive(shared, sender, &mut self.locking.holds);
        self.reservations.expire(shared, &mut self.locking.holds);
        if !self.hidden_pauses.is_in_doubt() {
            self.advance_updates(shared, sender, lateness);
        }
        if self.are_further_words_due(shared.now) {
            self.locking.waves.send_further(shared, sender, &mut self.locking.holds);
        }
        self.locking.tidy_up(shared, sender, &self.stale, &mut self.queues.hot);
        if view.has_closed_shards && !self.queues.parked.is_empty() && shared.trouble != SHARDS_ARE_CLOSED {
            shared.trouble = SHARDS_ARE_CLOSED.into();
        }
        self.declare_ready();
        self.talk_to_sequencer(shared, view, outbox, session, pauses);
    }

    fn advance_updates(&mut self, shared: &mut Shared, sender: &mut Sender, lateness: &mut Lateness) {
        self.queues.end_rests(shared);
        self.queues.hot.expire(shared.now);
        if self.is_admission_due() {
            self.admit(shared.now, sender);
        }
        // The updates that have their answers go first, or they would wait for the next wave too.
        if self.is_batch_due(shared) {
            self.form_batch(shared, sender, lateness);
        }
        let is_wave_due = self.is_wave_due(shared);
        let may_reserve = is_wave_due || self.reservations.have_gathered(shared);
        if (may_reserve && self.reserve(shared.now, sender)) || is_wave_due {
            self.last_wave = shared.now;
            self.reservations.note_wave(shared.now, self.locking.waves.usual_trip());
            // What is given back goes before the CASes that may want it.
            self.locking.tidy_up(shared, sender, &self.stale, &mut self.queues.hot);
            let users = self.locking.send_wave(shared, sender, lateness.until);
            self.steps_begun.extend((users > 0).then_some(CommitStep::Lock));
        }
        if self.is_admission_due() || self.is_batch_due(shared) {
            shared.wake = shared.now;
        }
        self.queues.ask_to_be_woken(shared);
    }

    fn repeat_broken(&mut self, shared: &mut Shared, sender: &mut Sender) {
        let now = shared.now;
        for (serial, kind) in self.repeats.take_due(shared, self.courier.has_partners()) {
            match kind {
                Kind::Lock(index) => self.locking.waves.repeat(sender, serial, index),
                Kind::Post(parcel) => {
                    let batches = self.batches.iter_mut().filter(|batch| batch.serial == serial);
                    batches.for_each(|batch| batch.repeat(now, sender, &self.courier, parcel));
                }
                Kind::Ruling => {
                    let batches = self.batches.iter_mut().filter(|batch| batch.serial == serial);
                    batches.for_each(|batch| batch.petitioning.ask_again());
                }
                Kind::Release => self.locking.releases.repeat(sender, serial),
                Kind::Evicted => {}
            }
        }
    }
}
