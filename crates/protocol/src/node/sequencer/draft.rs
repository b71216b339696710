//! What goes in the next cut: ready batches, the combiner's verdicts, evictions, and clients' orders.

use super::{OpenCut, Owed, Sequencer, Watched, tables};
use crate::ids::{BatchNumber, Seat};
use crate::inbox::{Posted, Stay};
use crate::layout::{BATCHES_IN_FLIGHT, COMBINER_SEAT, SEATS, board};
use crate::ledger::{Advance, Cut, Event, Keep};
use crate::message::{Answer, FOUNDED_ANEW, Order, TOO_FEW_MACHINES};
use crate::node::{Post, Shared};
use farline_fabric::rules::Rule;
use std::sync::Arc;
use std::time::Duration;

/// A writer that is silent for so long, or keeps the combiner waiting for so long, is evicted. That is
/// always safe. The limit leaves a pause of 300 ms alone, and half of the promised 2 s as slack.
const PATIENCE: Duration = Duration::from_millis(800);
/// While there are writers to time or replicas to rebuild, an idle cluster still makes a cut this often.
const IDLE_CUT_INTERVAL: Duration = Duration::from_millis(100);
/// Bounds the size of a cut, in which one order to create a table may take a MiB.
const ORDERS_PER_CUT: usize = 256;

impl Sequencer {
    pub(super) fn draft(&mut self, shared: &mut Shared, post: &Post) -> Option<OpenCut> {
        let mut cut = Cut { number: self.ledger.cut.next(), ..Cut::default() };
        if let Some((batch, decided)) = self.combiner.take_ready_batches() {
            self.advance(&mut cut, Advance { seat: COMBINER_SEAT, batch, verdicts_taken: 0 });
            for (Stay { seat, incarnation }, verdicts) in decided {
                self.record(&mut cut, Event::Decided(seat, incarnation, verdicts));
            }
        }
        for seat in self.take_ready_lines(&mut cut) {
            self.evict(&mut cut, seat, "it has been silent");
        }
        for holder in self.combiner.holders_waited_for_since(self.running.checked_sub(PATIENCE)) {
            self.ledger
                .seat_of(holder)
                .into_iter()
                .for_each(|seat| self.evict(&mut cut, seat, "it has held a lock for too long"));
        }
        let mut owed = Vec::new();
        for _ in 0..self.orders.len() {
            let created = matches!(cut.events.last(), Some(Event::Create(_)));
            let Some((call, order)) = self.orders.pop_front_if(|_| owed.len() < ORDERS_PER_CUT && !created)
            else {
                break;
            };
            match self.carry_out(post, &mut cut, &order) {
                Ok(Some(debt)) => owed.push((call, debt)),
                Ok(None) => self.orders.push_back((call, order)),
                Err(answer) => shared.answer(call, &answer),
            }
        }
        let has_work = !(cut.advances.is_empty() && cut.events.is_empty() && owed.is_empty());
        (has_work
            || ((!self.writers.is_empty() || post.is_rebuilding)
                && shared.is_due(self.last_closed_at + IDLE_CUT_INTERVAL)))
        .then(|| self.open(shared, post, cut, owed))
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
    fn take_ready_lines(&mut self, cut: &mut Cut) -> Vec<Seat> {
        let (mut silent, mut advances) = (Vec::new(), Vec::new());
        for (&seat, watched) in &mut self.writers {
            let [incarnation, ready, verdicts_taken, pulse, turns_asked, turns_finished, ..] =
                self.board.read_line(board::ready(seat));
            if incarnation != watched.incarnation.0 || pulse == watched.pulse {
                silent.extend((self.running >= watched.heard + PATIENCE).then_some(seat));
                continue;
            }
            (watched.pulse, watched.heard) = (pulse, self.running);
            self.turns.hear(seat, turns_asked, turns_finished);
            let (writer, account) =
                (Stay { seat, incarnation: watched.incarnation }, &self.ledger.seats[&seat].1);
            let batch = BatchNumber(
                ready.clamp(account.last_batch.0, account.last_batch.0 + BATCHES_IN_FLIGHT as u64),
            );
            if batch > account.last_batch || verdicts_taken > account.verdicts_taken {
                advances.push(Advance { seat, batch, verdicts_taken });
            }
            let batches = (account.last_batch.0 + 1..=batch.0).map(BatchNumber);
            for posted in batches.filter_map(|batch| Posted::find(&self.inboxes, writer, batch)) {
                self.combiner.take_parcel(writer, posted.parcel(&self.inboxes));
            }
        }
        advances.into_iter().for_each(|advance| self.advance(cut, advance));
        silent
    }

    fn evict(&mut self, cut: &mut Cut, seat: Seat, reason: &str) {
        if let Some(Watched { incarnation, .. }) = self.writers.remove(&seat) {
            tracing::info!(writer = %incarnation, cut = %cut.number, reason, "evicting a writer");
            self.combiner.abandon(incarnation);
            self.turns.evict(seat);
            self.record(cut, Event::Evict(seat));
            if !Rule::R8.holds() {
                self.standing.remove(&incarnation);
            }
        }
    }

    /// `Ok(None)` means that the order must wait for a later cut.
    fn carry_out(&mut self, post: &Post, cut: &mut Cut, order: &Order) -> Result<Option<Owed>, Box<Answer>> {
        match *order {
            Order::Describe => {}
            // Joining tells a writer the outcome of its last updates, which acknowledges them.
            Order::Create(_) | Order::Join { .. } if !post.takes_updates => {
                return Err(Answer::NotNow(TOO_FEW_MACHINES.into()).into());
            }
            Order::Join { cluster, .. } if cluster != post.map.cluster => {
                return Err(Answer::NotNow(FOUNDED_ANEW.into()).into());
            }
            Order::Keep(keep) => {
                let keep = if keep == Keep::ALL { Keep::Before(self.ledger.next_table) } else { keep };
                self.record(cut, Event::Keep(keep));
                return Ok(Some(Owed::Snapshot(keep)));
            }
            Order::Create(ref spec) => {
                if let Some(entry) =
                    tables::admit(&post.map, &self.ledger, spec.clone()).map_err(Answer::Rejected)?
                {
                    self.record(cut, Event::Create(Arc::new(entry)));
                }
            }
            Order::Drop(table) if self.ledger.tables.contains_key(&table) => {
                // An update that only adds to counters would never notice that its table is gone.
                while let Some((&seat, _)) = self.writers.first_key_value() {
                    self.evict(cut, seat, "a table is being dropped");
                }
                if self.combiner.owes(|_| true) {
                    return Ok(None);
                }
                self.combiner.forget_table(table);
                self.record(cut, Event::Drop(table));
            }
            Order::Drop(_) => {}
            Order::Join { previous, forget, .. } => {
                if let Some(seat) = previous.and_then(|previous| self.ledger.seat_of(previous)) {
                    self.evict(cut, seat, "it asked to join again");
                }
                // Its account is not final while the combiner has decisions on their way to a cut. And a
                // writer that joins before a table goes would only be evicted again.
                let dropping = self.orders.iter().any(|(_, order)| matches!(order, Order::Drop(_)));
                if self.combiner.owes(|writer| Some(writer) == previous) || dropping {
                    return Ok(None);
                }
                let free = (0..SEATS as u16).map(Seat).find(|seat| !self.ledger.seats.contains_key(seat));
                let seat = free.ok_or_else(|| {
                    Answer::NotNow(format!("the cluster has {} writers already", SEATS - 1))
                })?;
                let incarnation = self.ledger.next_incarnation;
                forget.into_iter().for_each(|known| self.record(cut, Event::Forget(known)));
                self.record(cut, Event::Join(seat, incarnation));
                self.writers
                    .insert(seat, Watched { incarnation, pulse: 0, heard: self.running, verdicts_issued: 0 });
                return Ok(Some(Owed::Seat { stay: Stay { seat, incarnation }, previous }));
            }
        }
        Ok(Some(Owed::Description))
    }
}
