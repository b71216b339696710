//! What goes in the next cut: ready batches, the combiner's verdicts, evictions, and clients' orders.

use super::{OpenCut, Owed, Sequencer, Watched, tables};
use crate::model::activity::{Eviction, Testimony, Totals};
use crate::model::ids::{BatchNumber, Incarnation, Seat};
use crate::model::ledger::{Advance, Cut, Event, Keep};
use crate::model::limits::{BATCHES_IN_FLIGHT, COMBINER_SEAT, SEATS};
use crate::model::update::Outcome;
use crate::node::context::{Role, Shared};
use crate::timing::{IDLE_CUT_INTERVAL, PATIENCE};
use crate::wire::inbox::{Posted, Stay};
use crate::wire::layout::board;
use crate::wire::message::{Answer, FOUNDED_ANEW, Order, TOO_FEW_MACHINES};
use farline_verbs::rules::Rule;
use std::sync::Arc;

/// Bounds the size of a cut, in which one order to create a table may take a MiB.
const ORDERS_PER_CUT: usize = 256;

impl Sequencer {
    pub(super) fn draft(&mut self, shared: &mut Shared, role: &Role) -> Option<OpenCut> {
        let mut cut = Cut { number: self.ledger.cut.next(), ..Cut::default() };
        if let Some((batch, decided)) = self.combiner.take_ready_batches() {
            self.advance(&mut cut, Advance { seat: COMBINER_SEAT, batch, verdicts_taken: 0 });
            for (Stay { seat, incarnation }, verdicts) in decided {
                let committed =
                    verdicts.iter().filter(|verdict| verdict.outcome == Outcome::Committed).count();
                shared.totals.updates_combined += verdicts.len() as u64;
                shared.totals.updates_committed += committed as u64;
                shared.totals.updates_refused += (verdicts.len() - committed) as u64;
                self.record(&mut cut, Event::Decided(seat, incarnation, verdicts));
            }
        }
        for seat in self.take_ready_lines(&mut shared.totals, &mut cut) {
            let awaited = self.combiner.holders_waited_for_since(Some(self.running));
            let has_lock = awaited.contains(&self.writers[&seat].incarnation);
            self.evict(
                shared,
                &mut cut,
                seat,
                if has_lock { Eviction::SilentWithLock } else { Eviction::Silent },
            );
        }
        for holder in self.combiner.holders_waited_for_since(self.running.checked_sub(PATIENCE)) {
            self.ledger
                .seat_of(holder)
                .into_iter()
                .for_each(|seat| self.evict(shared, &mut cut, seat, Eviction::SlowWithLock));
        }
        let mut owed = Vec::new();
        for _ in 0..self.orders.len() {
            let created = matches!(cut.events.last(), Some(Event::Create(_)));
            let Some((call, order)) = self.orders.pop_front_if(|_| owed.len() < ORDERS_PER_CUT && !created)
            else {
                break;
            };
            match self.carry_out(shared, role, &mut cut, &order) {
                Ok(Some(debt)) => owed.push((call, debt)),
                Ok(None) => self.orders.push_back((call, order)),
                Err(answer) => shared.answer(call, &answer),
            }
        }
        // R14: the members give a dropped table's memory back only in the cut after.
        let drops = cut.events.iter().any(|event| matches!(event, Event::Drop(_)));
        let has_work = std::mem::replace(&mut self.has_just_dropped, drops)
            || !(cut.advances.is_empty() && cut.events.is_empty() && owed.is_empty());
        (has_work
            || ((!self.writers.is_empty() || role.is_rebuilding)
                && shared.is_due(self.last_closed_at + IDLE_CUT_INTERVAL)))
        .then(|| self.open(shared, role, cut, owed))
    }

    fn advance(&mut self, cut: &mut Cut, advance: Advance) {
        self.ledger.advance(advance);
        cut.advances.push(advance);
    }

    fn record(&mut self, cut: &mut Cut, event: Event) {
        self.ledger.record(&event);
        cut.events.push(event);
    }

    /// Includes every batch that is ready, and returns the writers that have been silent for too long.
    fn take_ready_lines(&mut self, totals: &mut Totals, cut: &mut Cut) -> Vec<Seat> {
        let (mut silent, mut advances, mut learnt) = (Vec::new(), Vec::new(), Vec::new());
        for (&seat, watched) in &mut self.writers {
            let line @ [incarnation, ready, verdicts_taken, pulse, ..] =
                self.board.read_line(board::ready(seat));
            if incarnation != watched.incarnation.0 || pulse == watched.pulse {
                silent.extend((self.running >= watched.heard + PATIENCE).then_some(seat));
                continue;
            }
            (watched.pulse, watched.heard) = (pulse, self.running);
            // It knows its new incarnation only from the answer that brought the account of the last.
            learnt.extend(watched.previous.take());
            let (writer, account) =
                (Stay { seat, incarnation: watched.incarnation }, &self.ledger.seats[&seat].1);
            let batch = BatchNumber(
                ready.clamp(account.last_batch.0, account.last_batch.0 + BATCHES_IN_FLIGHT as u64),
            );
            if batch > account.last_batch {
                let testimony = Testimony::from_line(line);
                totals.hear(std::mem::replace(&mut watched.testimony, testimony), testimony);
            }
            if batch > account.last_batch || verdicts_taken > account.verdicts_taken {
                advances.push(Advance { seat, batch, verdicts_taken });
            }
            let batches = (account.last_batch.0 + 1..=batch.0).map(BatchNumber);
            for posted in batches.filter_map(|batch| Posted::find(&self.inboxes, writer, batch)) {
                self.combiner.take_parcel(writer, posted.parcel(&self.inboxes));
            }
        }
        advances.into_iter().for_each(|advance| self.advance(cut, advance));
        learnt.into_iter().for_each(|writer| self.record(cut, Event::Forget(writer)));
        silent
    }

    fn evict(&mut self, shared: &mut Shared, cut: &mut Cut, seat: Seat, reason: Eviction) {
        if let Some(Watched { incarnation, .. }) = self.writers.remove(&seat) {
            self.evictions.note(shared, incarnation, cut.number, reason);
            self.combiner.abandon(incarnation);
            self.record(cut, Event::Evict(seat));
            if !Rule::R8.holds() {
                self.standing.remove(&incarnation);
            }
        }
    }

    /// `Ok(None)` means that the order must wait for a later cut.
    fn carry_out(
        &mut self,
        shared: &mut Shared,
        role: &Role,
        cut: &mut Cut,
        order: &Order,
    ) -> Result<Option<Owed>, Box<Answer>> {
        match *order {
            Order::Describe => {}
            // Joining tells a writer the outcome of its last updates, which acknowledges them.
            Order::Create(_) | Order::Join { .. } if !role.takes_updates => {
                return Err(Answer::NotNow(TOO_FEW_MACHINES.into()).into());
            }
            Order::Join { cluster, .. } if cluster != role.map.cluster => {
                return Err(Answer::NotNow(FOUNDED_ANEW.into()).into());
            }
            Order::Keep(keep) => {
                let keep = if keep == Keep::ALL { Keep::Before(self.ledger.next_table) } else { keep };
                self.record(cut, Event::Keep(keep));
                return Ok(Some(Owed::Snapshot(keep)));
            }
            Order::Create(ref spec) => {
                if let Some(entry) =
                    tables::admit(&role.map, &self.ledger, spec.clone()).map_err(Answer::Rejected)?
                {
                    self.record(cut, Event::Create(Arc::new(entry)));
                }
            }
            Order::Drop(table) if self.ledger.tables.contains_key(&table) => {
                // An update that only adds to counters would never notice that its table is gone.
                while let Some((&seat, _)) = self.writers.first_key_value() {
                    self.evict(shared, cut, seat, Eviction::TableDropped);
                }
                if self.combiner.owes(|_| true) {
                    return Ok(None);
                }
                self.combiner.forget_table(table);
                self.record(cut, Event::Drop(table));
            }
            Order::Drop(_) => {}
            Order::Walk(walk) if walk.save && role.map.short_shards() > 0 => {
                return Err(
                    Answer::NotNow("a checkpoint needs three whole replicas of every shard".into()).into()
                );
            }
            Order::Walk(walk) => self.record(cut, Event::Walk(walk)),
            Order::Restored(state, ref names) => {
                tables::admit_names(&self.ledger, names).map_err(Answer::Rejected)?;
                self.record(cut, Event::Restored(state, names.clone()));
            }
            Order::Join { previous, forget, .. } => return self.join(shared, cut, previous, forget),
        }
        Ok(Some(Owed::Description))
    }

    /// Evicts the writer's `previous` incarnation, and gives it a seat as a new one.
    fn join(
        &mut self,
        shared: &mut Shared,
        cut: &mut Cut,
        previous: Option<Incarnation>,
        forget: Option<Incarnation>,
    ) -> Result<Option<Owed>, Box<Answer>> {
        if let Some(seat) = previous.and_then(|previous| self.ledger.seat_of(previous)) {
            self.evict(shared, cut, seat, Eviction::Rejoining);
        }
        // Its account is not final while the combiner has decisions on their way to a cut. And a
        // writer that joins before a table goes would only be evicted again.
        let dropping = self.orders.iter().any(|(_, order)| matches!(order, Order::Drop(_)));
        if self.combiner.owes(|writer| Some(writer) == previous) || dropping {
            return Ok(None);
        }
        let free = (0..SEATS as u16).map(Seat).find(|seat| !self.ledger.seats.contains_key(seat));
        let seat =
            free.ok_or_else(|| Answer::NotNow(format!("the cluster has {} writers already", SEATS - 1)))?;
        let incarnation = self.ledger.next_incarnation;
        if incarnation.next().is_combiner() {
            let reason = "the cluster has used up its incarnations, so restore a checkpoint into a new one";
            return Err(Answer::NotNow(reason.into()).into());
        }
        self.last_rejoin = previous.map(|_| shared.now).or(self.last_rejoin);
        forget.into_iter().for_each(|known| self.record(cut, Event::Forget(known)));
        self.record(cut, Event::Join(seat, incarnation));
        self.writers.insert(
            seat,
            Watched {
                incarnation,
                previous,
                pulse: 0,
                heard: self.running,
                verdicts_issued: 0,
                testimony: Testimony::default(),
            },
        );
        Ok(Some(Owed::Seat { stay: Stay { seat, incarnation }, previous }))
    }
}
