//! The steward of updates. Its engine puts those of all its workers in the same waves and batches, under one session.

use super::checks;
use super::workers::{InHand, Worker, WorkerId, Workers, row_of, token_of};
use crate::Time;
use crate::client::{ClientEngine, Token};
use crate::model::form::Rows;
use crate::model::forms::Forms;
use crate::model::history::History;
use crate::model::ids::{BatchNumber, CutNumber, Incarnation};
use crate::model::lines::Lines;
use crate::model::table::Place;
use crate::model::update::{Action, Outcome, Step};
use crate::timing::{ENTRUSTED_MAX, GAP_MIN, HEARTBEAT_INTERVAL, IDLE_SESSION, PATIENCE, UNVOUCHED_MAX};
use crate::wire::forwarding;
use crate::wire::steward::{self, ALL_STEPS_MAX, Row, STEPS_MAX, Status, Terms, ToWorker, Way};
use farline_verbs::rules::Rule;
use std::collections::BTreeSet;
use std::sync::Arc;

/// The heading of a parcel of updates.
pub struct Heading {
    pub parcel: u32,
    pub history: (u64, History),
    pub rows: usize,
    pub terms: Terms,
}

#[derive(Debug, Default)]
pub struct Updates {
    /// S1: the session that all the updates in the engine were entrusted to. With none, they are all to be handed back or reported.
    offer: Option<Incarnation>,
    /// Its last batch that the workers have been told of.
    noticed: BatchNumber,
    /// The last session that it has had, and whether that has been given any updates.
    latest: Option<Incarnation>,
    has_carried: bool,
    /// Until when it keeps a session, even with no updates.
    wanted_until: Time,
    /// The parcels whose workers no longer wait for all of them.
    pub unwanted: BTreeSet<(WorkerId, u32)>,
    forms: Forms,
    /// These are kept for their capacity.
    steps: Vec<Step>,
    places: Vec<Place>,
    tokens: Vec<Token>,
}

impl Updates {
    /// A worker has updates, so it keeps a session for as long as that worker would keep its own.
    pub fn want(&mut self, engine: &ClientEngine, now: Time) {
        let may_lag = engine.view.as_ref().is_some_and(|view| view.lagging_max > 0);
        self.wanted_until = now + if may_lag { IDLE_SESSION } else { PATIENCE };
    }

    /// Starts the updates of a parcel. With `None` they are all to be handed back.
    pub fn take(
        &mut self,
        engine: &mut ClientEngine,
        now: Time,
        (id, worker): (WorkerId, &mut Worker),
        Heading { parcel, history, rows, terms }: Heading,
        tail: &[u64],
    ) -> Option<()> {
        self.want(engine, now);
        self.offer.filter(|&offer| offer == terms.session || !Rule::S1.holds())?;
        let (.., step_words) = forwarding::first_update(tail)?;
        self.steps.clear();
        self.steps.extend(forwarding::steps(step_words));
        let is_sound = |step: &Step| {
            !matches!(step.action, Action::Fetch(_)) && step.span.lies_within(step.place.record_words())
        };
        if !(1..=STEPS_MAX).contains(&self.steps.len()) || !self.steps.iter().all(is_sound) {
            return None;
        }
        let (form, records) = self.forms.with(&self.steps, |it| (Arc::clone(it.form), it.places.to_vec()));
        let (places, operands) = tail[1 + step_words.len()..].split_at_checked(2 * rows * records.len())?;
        let view = engine.view.as_ref().filter(|view| checks::is_of(view, history));
        let places = places.as_chunks().0.iter().copied().chain(terms.guard.map(steward::place_to_words));
        if !view.is_some_and(|view| checks::take_places(view, places, &mut self.places)) {
            // The table may be new, or may have grown.
            engine.shared.is_view_stale = true;
            return None;
        }
        let kind = |place: &Place| (place.table, place.record_bytes);
        let places = &self.places[..rows * records.len()];
        if rows == 0
            || operands.len() != rows * self.steps.len()
            || worker.words + operands.len() > ALL_STEPS_MAX
            || !places.chunks(records.len()).all(|row| row.iter().map(kind).eq(records.iter().map(kind)))
        {
            return None;
        }
        let handed_over = terms.handed_over.min(now);
        worker.admit(parcel, InHand { left: rows, words: operands.len(), handed_over, is_withdrawn: false });
        self.has_carried = true;
        self.tokens.clear();
        self.tokens.extend((0..rows).map(|index| token_of(id, parcel, index)));
        let rows = Rows { form: &form, count: rows, places, operands, receipts: &[] };
        engine.update_each(&self.tokens, handed_over..handed_over + ENTRUSTED_MAX, rows, terms.guard);
        Some(())
    }

    /// `tail` has the place and the lines of each lock.
    pub fn reserve(&mut self, engine: &mut ClientEngine, tail: &[u64]) {
        let pairs = tail.as_chunks::<2>().0.as_chunks::<2>().0;
        let view = engine.view.as_ref().filter(|_| self.offer.is_some());
        if view.is_some_and(|view| checks::take_places(view, pairs.iter().map(|it| it[0]), &mut self.places))
        {
            self.places
                .iter()
                .zip(pairs)
                .for_each(|(&place, it)| engine.reserve(place, Lines::from_words(it[1])));
        }
    }

    /// Passes on how an update has ended. With no outcome, it is handed back.
    #[inline]
    pub fn answer(&self, workers: &mut Workers, token: Token, outcome: Option<Outcome>, seen: CutNumber) {
        let (id, row) = row_of(token);
        if let Some(worker) = workers.get_mut(&id)
            && worker.count_off(row.parcel)
        {
            worker.tail(ToWorker::Over(seen)).append(&[row.to_word(outcome)]);
            worker.has_vital_mail |= self.offer.is_some();
        }
    }

    /// Takes out of the engine what must no longer be sent, and tells the workers of what has been posted.
    pub fn review(&mut self, engine: &mut ClientEngine, now: Time, workers: &mut Workers) {
        let is_idle = engine.writer.is_idle() && workers.values().all(|worker| worker.parcels.is_empty());
        if self.offer.is_some()
            && (self.offer != engine.writer.incarnation() || (is_idle && now >= self.wanted_until))
        {
            // A session that nobody uses would only be evicted again, and would keep the next drop of a table waiting.
            self.wanted_until = if is_idle { Time::ZERO } else { self.wanted_until };
            self.withdraw_offer(engine);
        }
        engine.writer.stand_for(workers.len());
        engine.offers_session = now < self.wanted_until;
        if self.offer.is_some() {
            self.noticed = engine.writer.notices(self.noticed, |token, way| notice(workers, token, way));
        }
        let mut withdrawn = std::mem::take(&mut self.unwanted);
        for (&id, worker) in workers.iter_mut() {
            let (vouched, is_gone) = (worker.vouched, worker.is_gone);
            for (&parcel, in_hand) in worker.parcels.iter_mut().filter(|(_, it)| !it.is_withdrawn) {
                in_hand.is_withdrawn = is_gone || now > vouched.max(in_hand.handed_over) + UNVOUCHED_MAX;
                withdrawn.extend(in_hand.is_withdrawn.then_some((id, parcel)));
            }
        }
        if !withdrawn.is_empty() {
            engine.interrupt_updates(|token| withdrawn.contains(&(row_of(token).0, row_of(token).1.parcel)));
        }
    }

    /// S2: a worker must be able to learn what became of its updates, even if the steward stops now. So the session ends if some news of
    /// it `is_held_up` in a full pipe. The bounds on a worker's updates leave room there, unless it is broken.
    pub fn heed_pipes(&mut self, engine: &mut ClientEngine, is_held_up: bool, has_unwritten: bool) {
        let session = engine.writer.incarnation();
        let is_new = session.is_some() && std::mem::replace(&mut self.latest, session) != session;
        // A session's first ready line has the cluster forget the one before, and so does the join after it.
        let would_forget = is_new && std::mem::take(&mut self.has_carried) && has_unwritten;
        if has_unwritten {
            engine.writer.leave_outcome();
        }
        if (is_held_up || would_forget) && Rule::S2.holds() {
            engine.writer.end_session();
            self.withdraw_offer(engine);
        } else {
            engine.writer.note_passed_on();
        }
    }

    /// S1: no update is carried on to the next session. Those in batches are reported or handed back when that begins.
    fn withdraw_offer(&mut self, engine: &mut ClientEngine) {
        if self.offer.take().is_some_and(|offer| Some(offer) == engine.writer.incarnation()) {
            engine.writer.end_session();
        }
        if Rule::S1.holds() {
            engine.writer.lapse(&mut engine.shared, Time::MAX);
        }
    }

    /// To be called when all that is over has been passed on. It offers a new session, and dates the engine's ready lines.
    pub fn go_on(&mut self, engine: &mut ClientEngine, now: Time, workers: &mut Workers) {
        let serves = engine.view.as_ref().is_some_and(|view| view.takes_updates && !view.has_closed_shards);
        if self.offer.is_none() && serves && !engine.writer.hidden_pauses.is_in_doubt() {
            (self.offer, self.noticed) = (engine.writer.incarnation(), BatchNumber(0));
            // What is left, the cluster has forgotten. Its workers find that out when they recall it.
            for worker in workers.values_mut().filter(|_| self.offer.is_some() && Rule::S1.holds()) {
                (worker.parcels, worker.words) = Default::default();
            }
        }
        // S3: to the engine, the worker that has vouched for least has been stopped ever since. The steward's own stops are nobody's.
        let dates =
            workers.values().flat_map(|worker| worker.parcels.values().map(|it| worker.counts_from(it)));
        let stop = dates.min().filter(|_| Rule::S3.holds()).map(|moment| moment..now + 2 * GAP_MIN);
        engine.attend_throughout(now);
        engine.set_stops(Vec::from_iter(stop));
        let (reading, hidden_pause_found_at) = (engine.writer.reading(), engine.hidden_pause_found_at());
        let status = Status { offer: self.offer, clock: now, reading, hidden_pause_found_at };
        for worker in workers.values_mut().filter(|worker| worker.has_spoken) {
            let is_due = worker.told.is_none_or(|(offer, told)| {
                offer != self.offer || (!worker.parcels.is_empty() && now >= told + HEARTBEAT_INTERVAL)
            });
            if is_due {
                worker.tail(ToWorker::Status(status));
                (worker.told, worker.has_spoken) = (Some((self.offer, now)), false);
            }
        }
    }

    /// Whether it has to be driven even though the engine has nothing to do.
    pub fn is_wanted(&self, now: Time) -> bool {
        self.offer.is_some() || now < self.wanted_until
    }
}

#[inline]
fn notice(workers: &mut Workers, token: Token, way: Way) {
    let (id, row): (_, Row) = row_of(token);
    let Some(worker) = workers.get_mut(&id) else { return };
    match way {
        Way::InBatch(batch, guard) => {
            worker.tail(ToWorker::InBatch(batch)).append(&[row.to_guarded_word(guard)])
        }
        Way::Forwarded(id) => worker.tail(ToWorker::Forwarded).append(&[row.to_word(None), id.0.into()]),
    };
    worker.has_vital_mail = true;
}
