//! Joins, and after an eviction sorts out which updates happened.

use super::Writer;
use super::batch::Batch;
use super::column::Column;
use super::stale::Stale;
use crate::Time;
use crate::client::context::{Shared, View, purpose};
use crate::client::operation::Failure;
use crate::client::rpcs;
use crate::map::COPIES;
use crate::model::ids::{BatchNumber, Epoch};
use crate::model::limits::forwarded_max;
use crate::model::session_outcome::SessionOutcome;
use crate::model::slot::{Lock, Words};
use crate::model::table::Place;
use crate::timing::{
    CLIENT_RETRY_INTERVAL, HEARTBEAT_INTERVAL, PATIENCE, RETRY_INTERVAL_MAX, retry_interval,
};
use crate::wire::delivery::Courier;
use crate::wire::inbox::Session;
use crate::wire::layout::control;
use crate::wire::message::{ClientMetadata, Response};
use crate::wire::passing::Call;
use crate::wire::tags::{self, Label};
use farline_verbs::{Fault, Outbox};

impl Writer {
    /// Joining again evicts it, and tells it what has happened.
    pub fn end_session(&mut self) {
        self.session = None;
    }

    pub fn needs_session(&self) -> bool {
        self.session.is_none() && !self.is_idle()
    }

    /// A new epoch has evicted every writer that did not join in it.
    pub fn restart(&mut self, epoch: Epoch) {
        if !self.has_outgrown_scope {
            self.queues.unpark();
        }
        if self.epoch < epoch {
            self.session = None;
            (self.joining, self.next_join) = (None, Time::ZERO);
        }
    }

    /// All of a writer's batches wait behind a petition that a turn keeps. So a steward ends its session, which hands every update
    /// back. Only the workers that change the turn's counters then wait.
    pub(super) fn leave_a_turn_to_the_workers(&mut self, now: Time) {
        let is_kept = |session: &mut Session| {
            let waits = |it: &Batch| {
                it.is_ready && !it.petitioning.is_empty() && now >= it.started + HEARTBEAT_INTERVAL
            };
            self.is_stewards
                && self.acknowledgements.pulse.kept & control::writer_bit(session.writer_id) != 0
                && self.batches.front().is_some_and(waits)
        };
        self.session.take_if(is_kept);
    }

    pub(super) fn join(&mut self, shared: &mut Shared, view: &View, outbox: &mut Outbox) {
        if (self.keeps_session || !self.is_idle()) && self.joining.is_none() && shared.is_due(self.next_join)
        {
            let [previous, forget] = self.incarnations;
            let serial = shared.serials.take(purpose::JOIN);
            self.joining = Some((serial, shared.now, view.metadata.clone()));
            // A steward hands its updates back, and a worker that joins ahead may get none.
            let wants_turn = previous.is_some() && !self.is_idle() && !self.is_stewards;
            let call = Call::Join { held: view.metadata.metadata_version(), previous, forget, wants_turn };
            shared.call(view, outbox, view.map().sequencer(), tags::tag(purpose::JOIN, serial, 0), call);
            let waited = shared.now - *self.joining_since.get_or_insert(shared.now);
            self.next_join = shared.now + retry_interval(waited, CLIENT_RETRY_INTERVAL);
            if !view.takes_updates {
                // It asks only in order to learn of a stop.
                (self.next_join, self.joining_since) = (shared.now + RETRY_INTERVAL_MAX, None);
            }
        }
    }

    pub fn on_join_response(
        &mut self,
        shared: &mut Shared,
        label: Label,
        result: Result<&[u64], Fault>,
    ) -> Option<ClientMetadata> {
        let (_, asked, held) = self.joining.take_if(|(serial, ..)| *serial == label.serial)?;
        let response = rpcs::parse(shared, result)?.in_full(held);
        let may_acknowledge = matches!(response, Response::Stopping(_));
        if let Response::Stopping(session_outcome) | Response::StoppingShort(session_outcome) = response {
            if may_acknowledge || session_outcome.as_ref().is_some_and(|it| self.has_nothing_in(it)) {
                self.settle(shared, session_outcome);
            }
            self.queues.retain_unsent(|column| {
                column.fail(shared, |_| Failure::Stopping);
                false
            });
            return None;
        }
        let Response::Joined {
            description: metadata,
            writer_id,
            incarnation,
            oldest_standing,
            session_outcome,
            clock_ms,
        } = response
        else {
            return None;
        };
        let sequencer = metadata.map.members[metadata.map.sequencer().index()].id;
        self.hidden_pauses.note_join(sequencer, asked, Time::from_millis(clock_ms));
        self.window.note_loss(shared.now, self.under_way_bytes(), metadata.map.epoch > self.epoch);
        let ((_, epoch), table_changes) = metadata.version;
        let have_tables_changed = std::mem::replace(&mut self.table_changes, table_changes) < table_changes;
        let was_in_vain = self.under_way_bytes() > 0
            && session_outcome.as_ref().is_some_and(|it| it.last_batch == BatchNumber(0));
        let needs_scope = was_in_vain && have_tables_changed && epoch == self.epoch;
        let left_behind = self.locks_left_behind(session_outcome.as_ref());
        let unsent = self.queues.waiting.columns().len();
        self.settle(shared, session_outcome);
        if epoch == self.epoch {
            // Those that were under way have been put before the others.
            for terms in self.queues.waiting.terms_mut().rev().skip(unsent) {
                terms.are_too_slow_for_locks |= shared.now >= terms.tried + PATIENCE;
            }
        }
        left_behind
            .into_iter()
            .for_each(|(place, lock)| self.locking.releases.add(place, Words::first(COPIES), lock));
        self.session = Some(Session { writer_id, incarnation });
        (self.stale, self.joined) = (Stale::new(metadata.map.epoch, oldest_standing), shared.now);
        self.incarnations = [Some(incarnation), self.incarnations[0]];
        self.queues.forwarded_max = forwarded_max(writer_id);
        (self.last_batch, self.courier) = (BatchNumber(0), Courier::new(&metadata.map, writer_id));
        self.members = metadata.map.members.len();
        self.unsettled.clear();
        self.just_joined = true;
        (self.next_join, self.joining_since) = (Time::ZERO, None);
        self.acknowledgements = self.acknowledgements.renewed(shared);
        self.acknowledgements.scope = needs_scope.then(|| self.narrowest_scope()).flatten();
        if std::mem::take(&mut self.has_outgrown_scope) {
            self.queues.unpark();
        }
        self.epoch = metadata.map.epoch;
        Some(metadata)
    }

    /// Whether none of the updates under way has been in a cut.
    fn has_nothing_in(&self, session_outcome: &SessionOutcome) -> bool {
        self.batches.iter().all(|batch| batch.number > session_outcome.last_batch)
            && (self.queues.forwarded.is_empty() || session_outcome.outcomes.is_empty())
    }

    /// The locks that the last incarnation may have. They are stale once the next has joined (R8), and are given back ahead
    /// of its first wave. Or every update under way would first miss its own lock, and others would keep meeting the rest.
    fn locks_left_behind(&self, session_outcome: Option<&SessionOutcome>) -> Vec<(Place, Lock)> {
        let Some(last) = self.incarnations[0] else { return Vec::new() };
        let undone =
            self.batches.iter().filter(|batch| session_outcome.is_none_or(|it| batch.number > it.last_batch));
        let locks = self.locking.holds.maybe_won().chain(undone.flat_map(Batch::locks));
        locks.map(|(place, wave)| (place, Lock::held_by(last, wave))).collect()
    }

    /// Reports what the last incarnation did, and queues the rest afresh unless they have lapsed, so that no
    /// update happens twice. `session_outcome` is `None` if the cluster has forgotten.
    fn settle(&mut self, shared: &mut Shared, session_outcome: Option<SessionOutcome>) {
        let was_under_way =
            !self.locking.updates.is_empty() || !self.batches.is_empty() || !self.queues.forwarded.is_empty();
        shared.counters.evictions += u64::from(was_under_way);
        session_outcome.iter().filter(|_| was_under_way).for_each(|it| shared.see(it.last_change));
        if session_outcome.is_none() && was_under_way {
            shared.trouble = "this client was away for so long that the cluster has forgotten it".into();
        }
        self.reservations.forget_sent();
        self.repeats = Default::default();
        self.locking.abandon().drain().rev().for_each(|column| self.queues.try_again(shared, column));
        for mut batch in self.batches.drain(..).rev() {
            batch.settle(shared, &mut self.queues, session_outcome.as_ref());
        }
        session_outcome
            .iter()
            .flat_map(|session_outcome| &session_outcome.outcomes)
            .for_each(|&request_outcome| self.queues.take_outcome(shared, request_outcome));
        for mut update in self.queues.take_forwarded() {
            if session_outcome.is_some() {
                self.queues.try_again(shared, update)
            } else {
                update.give_up(shared)
            }
        }
    }

    pub(super) fn fail_unusable(&mut self, shared: &mut Shared, view: &View) {
        if std::mem::take(&mut self.just_joined) {
            // Dropping a table or losing records evicts every writer, so this is the only moment to look.
            self.locking.releases.retain_unsent(|place| view.unusable(std::iter::once(place)).is_none());
            let failure = |column: &Column, row| {
                let guard = column.terms.guard.filter(|_| farline_verbs::rules::Rule::G2.holds());
                view.unusable(guard.into_iter().chain(column.filled(row).places.iter().copied()))
            };
            self.queues.divide(failure);
            self.queues
                .retain_unsent(|column| failure(column, 0).map(|it| column.fail(shared, |_| it)).is_none());
        }
    }
}
