//! What goes in the next cut: ready batches, the combiner's outcomes, evictions, and clients' orders.

use super::{Dropping, OpenCut, Owed, Sequencer, Watched, restore, tables};
use crate::Time;
use crate::model::activity::{Eviction, Statistics, Totals};
use crate::model::ids::{BatchNumber, Incarnation, WriterId};
use crate::model::limits::{BATCHES_IN_FLIGHT, COMBINER_ID, WRITERS_MAX};
use crate::model::metadata::{Advance, Cut, Event};
use crate::model::update::Outcome;
use crate::node::context::{Role, Shared};
use crate::timing::{IDLE_CUT_INTERVAL, PATIENCE, READY_AGE_MAX, UNSEEN_MAX};
use crate::wire::heartbeat::Heartbeat;
use crate::wire::inbox::{Posted, Session};
use crate::wire::layout::control;
use crate::wire::message::{BOOTSTRAPPED_ANEW, Command, Fence, Response, why_no_updates};
use farline_verbs::rules::Rule;
use std::sync::Arc;
use std::time::Duration;

/// Bounds the size of a cut, together with this: an order that brings schemas or names, which may take MiBs, is its last.
const COMMANDS_PER_CUT: usize = 256;
const NOT_YET_IN_USE: &str = "the new cluster has yet to record in the configuration store that it serves";

impl Sequencer {
    pub(super) fn draft(&mut self, shared: &mut Shared, role: &Role) -> Option<OpenCut> {
        // With fewer than three witnesses the last cut is only repeated, which shows that this epoch still stands.
        let number = if role.map.makes_cuts() { self.metadata.cut.next() } else { self.metadata.cut };
        let mut cut = Cut { number, ..Cut::default() };
        let (closed_batch, last_batch) = self.combiner.progress();
        self.settling.begin_cut(closed_batch, last_batch);
        if let Some((batch, decided)) = self.combiner.take_ready_batches() {
            self.advance(&mut cut, Advance { writer_id: COMBINER_ID, batch, outcomes_taken: 0 });
            for (Session { writer_id, incarnation }, outcomes) in decided {
                let committed = outcomes
                    .iter()
                    .filter(|request_outcome| request_outcome.outcome == Outcome::Committed)
                    .count();
                shared.totals.updates_combined += outcomes.len() as u64;
                shared.totals.updates_committed += committed as u64;
                shared.totals.updates_refused += (outcomes.len() - committed) as u64;
                self.record(&mut cut, Event::Decided(writer_id, incarnation, outcomes));
            }
        }
        for writer_id in self.take_ready_lines(shared.now, &mut shared.totals, &mut cut) {
            let awaited = self.combiner.holders_waited_for_since(Some(self.running));
            let has_lock = awaited.contains(&self.writers[&writer_id].incarnation);
            self.evict(
                shared,
                &mut cut,
                writer_id,
                if has_lock { Eviction::SilentWithLock } else { Eviction::Silent },
            );
        }
        for holder in self.combiner.holders_waited_for_since(self.running.checked_sub(PATIENCE)) {
            self.metadata
                .writer_id_of(holder)
                .into_iter()
                .for_each(|writer_id| self.evict(shared, &mut cut, writer_id, Eviction::SlowWithLock));
        }
        self.forget_abandoned_drops();
        let mut owed = Vec::new();
        for _ in 0..self.commands.len() {
            let last_change = cut.events.iter().rfind(|event| !matches!(event, Event::Ordered(_)));
            let is_full = matches!(last_change, Some(Event::Create(_) | Event::Restored(..)));
            let Some((rpc, command, fence)) =
                self.commands.pop_front_if(|_| owed.len() < COMMANDS_PER_CUT && !is_full)
            else {
                break;
            };
            match self.carry_out_once(shared, role, &mut cut, &command, fence) {
                Ok(Some(debt)) => owed.push((rpc, debt)),
                Ok(None) => self.commands.push_back((rpc, command, fence)),
                Err(response) => shared.respond(rpc, &response),
            }
        }
        self.settling.writers = self.writers.values().map(Watched::counted_from).min();
        // A writer whose line is too old has just been evicted, and its undecided updates dropped.
        if self.combiner.has_any_undecided() {
            self.settling.note_all_writers(shared.now);
        }
        if Rule::R13.holds() {
            self.combiner
                .limit_decisions(|writer| self.writers[&writer.writer_id].counted_from() + UNSEEN_MAX);
        }
        // The log of earlier epochs can go only when a cut has closed in this one.
        let is_first = self.closed.is_none() && role.map.makes_cuts();
        let has_work = is_first || !(cut.advances.is_empty() && cut.events.is_empty() && owed.is_empty());
        (has_work || (!self.writers.is_empty() && shared.is_due(self.last_closed_at + IDLE_CUT_INTERVAL)))
            .then(|| self.open(shared, role, cut, owed))
    }

    /// Whether the combiner has decided an update too long ago, and has yet to get it into this cut or an earlier one.
    fn leaves_out_an_overdue_update(&self, now: Time) -> bool {
        self.settling.is_overdue(now, self.metadata.sessions[&COMBINER_ID].1.last_batch)
    }

    fn advance(&mut self, cut: &mut Cut, advance: Advance) {
        self.metadata.advance(advance);
        cut.advances.push(advance);
    }

    pub(super) fn record(&mut self, cut: &mut Cut, event: Event) {
        self.metadata.record(&event);
        cut.events.push(event);
    }

    /// Includes every batch that is ready, and returns the writers that have been silent for too long.
    fn take_ready_lines(&mut self, now: Time, totals: &mut Totals, cut: &mut Cut) -> Vec<WriterId> {
        let (mut silent, mut advances, mut learnt) = (Vec::new(), Vec::new(), Vec::new());
        self.room.begin_cut(self.writers.len());
        // R13: no lock keeps a change of a counter from overtaking the combiner's.
        let would_overtake = self.leaves_out_an_overdue_update(now) && Rule::R13.holds();
        for (&writer_id, watched) in &mut self.writers {
            let line @ [incarnation, ready, outcomes_taken, heartbeat, ..] =
                self.control.read_line(control::ready(writer_id));
            let told @ Heartbeat { ready_bytes, .. } = Heartbeat::from_line(line);
            let is_own = incarnation == watched.incarnation.0;
            if is_own {
                watched.hear(now, told);
            }
            // Its writer may have stopped long ago. If not, the next line will say the same, with a newer reading.
            let is_old = now > watched.counted_from() + READY_AGE_MAX;
            let is_news = is_own && !is_old && heartbeat != watched.heartbeat;
            if is_news {
                (watched.heartbeat, watched.heard) = (heartbeat, self.running);
            }
            if self.running >= watched.heard + PATIENCE
                || (is_old && self.combiner.has_undecided(watched.incarnation))
            {
                silent.push(writer_id);
                continue;
            }
            if !(is_news || (watched.is_put_off && !is_old)) {
                continue;
            }
            // It knows its new incarnation only from the answer that brought the account of the last.
            learnt.extend(watched.previous.take());
            let (writer, session_outcome) = (
                Session { writer_id, incarnation: watched.incarnation },
                &self.metadata.sessions[&writer_id].1,
            );
            watched.is_put_off = ready > session_outcome.last_batch.0
                && (would_overtake || !self.room.take(writer_id, ready_bytes));
            let most = if self.is_throttled || watched.is_put_off { 0 } else { BATCHES_IN_FLIGHT as u64 };
            let batch =
                BatchNumber(ready.clamp(session_outcome.last_batch.0, session_outcome.last_batch.0 + most));
            if batch > session_outcome.last_batch {
                self.settling.note(watched.counted_from());
                let statistics = Statistics::from_line(line);
                totals.hear(std::mem::replace(&mut watched.statistics, statistics), statistics);
            }
            if batch > session_outcome.last_batch || outcomes_taken > session_outcome.outcomes_taken {
                advances.push(Advance { writer_id, batch, outcomes_taken });
            }
            let batches = (session_outcome.last_batch.0 + 1..=batch.0).map(BatchNumber);
            for posted in batches.filter_map(|batch| Posted::find(&self.inboxes, writer, batch)) {
                self.combiner.take_forwarding(writer, posted.forwarding(&self.inboxes));
            }
        }
        advances.into_iter().for_each(|advance| self.advance(cut, advance));
        learnt.into_iter().for_each(|writer| self.record(cut, Event::Forget(writer)));
        silent
    }

    pub(super) fn evict(
        &mut self,
        shared: &mut Shared,
        cut: &mut Cut,
        writer_id: WriterId,
        reason: Eviction,
    ) {
        if let Some(Watched { incarnation, .. }) = self.writers.remove(&writer_id) {
            self.evictions.note(shared, incarnation, cut.number, reason);
            self.combiner.abandon(incarnation);
            self.record(cut, Event::Evict(writer_id));
            if !Rule::R8.holds() {
                self.standing.remove(&incarnation);
            }
        }
    }

    /// As [`carry_out`](Self::carry_out), unless an earlier copy of the order has been, or its ticket has run out.
    fn carry_out_once(
        &mut self,
        shared: &mut Shared,
        role: &Role,
        cut: &mut Cut,
        command: &Command,
        fence: Option<(Fence, Time)>,
    ) -> Result<Option<Owed>, Box<Response>> {
        let Some((fence @ Fence { order, sent_after, .. }, until)) = fence else {
            return self.carry_out(shared, role, cut, command);
        };
        if self.metadata.orders.has(order, sent_after).ok_or(Response::Forgotten)? {
            return Ok(Some(Owed::ClientMetadata));
        }
        // It has waited here for so long that its client must show that it still runs.
        if shared.now >= until {
            return Err(self.issue_ticket(shared.now, fence).into());
        }
        let owed = self.carry_out(shared, role, cut, command)?;
        Ok(owed.inspect(|_| self.record(cut, Event::Ordered(order))))
    }

    /// `Ok(None)` means that the order must wait for a later cut.
    fn carry_out(
        &mut self,
        shared: &mut Shared,
        role: &Role,
        cut: &mut Cut,
        command: &Command,
    ) -> Result<Option<Owed>, Box<Response>> {
        // Until then any node may clear its map. Without cuts no table is made in any case.
        if role.map.makes_cuts() && !self.is_in_use(shared, role.map.cluster) {
            return Err(Response::NotNow(NOT_YET_IN_USE.into()).into());
        }
        match *command {
            // The first cut may wait long for a replica that is catching up, and `descriptions` need not.
            Command::Describe if self.closed.is_none() && role.map.makes_cuts() => return Ok(None),
            Command::Describe => {}
            // Joining tells a writer the outcome of its last updates, which acknowledges them.
            Command::Create(_) | Command::Join { .. } if !role.takes_updates => {
                return Err(Response::NotNow(why_no_updates(&role.map)).into());
            }
            // It would drop the old tables, and then stop when the new ones have filled a spare's log.
            Command::Restore(_) if !role.map.has_placed_every_replica() => {
                return Err(Response::NotNow(why_no_updates(&role.map)).into());
            }
            Command::Drop(_) | Command::Restored(..) if !role.map.makes_cuts() => {
                return Err(Response::NotNow(why_no_updates(&role.map)).into());
            }
            Command::Join { cluster, .. } if cluster != role.map.cluster => {
                return Err(Response::NotNow(BOOTSTRAPPED_ANEW.into()).into());
            }
            // R13: these read the state after this cut.
            Command::Pin(_) | Command::Scan(_) if self.leaves_out_an_overdue_update(shared.now) => {
                return Ok(None);
            }
            Command::Pin(pin) => {
                let pin = pin.narrowed(self.metadata.next_table);
                // An epoch that makes no cuts has pinned its one state already.
                if role.map.makes_cuts() {
                    self.record(cut, Event::Pin(pin));
                }
                return Ok(Some(Owed::Snapshot(pin)));
            }
            // The restore has yet to begin, or has stopped. The order is refused in the next cut.
            Command::Create(_) if shared.is_for_restore && self.metadata.table_changes == 0 => {
                let events = restore::stand_in(&role.map, &self.metadata).map_err(Response::Rejected)?;
                events.into_iter().for_each(|event| self.record(cut, event));
                return Ok(None);
            }
            Command::Create(ref spec) => {
                if let Some(entry) =
                    tables::admit(&role.map, &self.metadata, spec.clone()).map_err(Response::Rejected)?
                {
                    if !self.has_addresses_for(shared, role, entry.shape.reserved_bytes())? {
                        return Ok(None);
                    }
                    self.record(cut, Event::Create(Arc::new(entry)));
                }
            }
            Command::Drop(table) if self.metadata.tables.contains_key(&table) => {
                if !self.drop_tables(shared, cut, vec![table]) {
                    return Ok(None);
                }
            }
            Command::Drop(_) => {}
            Command::Scan(scan) if self.metadata.last_scan == Some(scan.job) => {}
            // Until a cut has closed, some replica may still be catching up.
            Command::Scan(_) if self.closed.is_none() && role.map.makes_cuts() => return Ok(None),
            Command::Scan(scan) => self.record(cut, Event::Scan(scan)),
            Command::Restore(ref command) => {
                let begun = restore::begin(&role.map, &self.metadata, command).map_err(Response::Rejected)?;
                if let Some(events) = begun {
                    // The old tables' addresses do not count as free, since nodes give them back only later.
                    let created = events.iter().map(|event| match event {
                        Event::Create(entry) => entry.shape.reserved_bytes(),
                        _ => 0,
                    });
                    if !self.has_addresses_for(shared, role, created.sum())?
                        || !self.drop_tables(shared, cut, self.metadata.tables.keys().copied().collect())
                    {
                        return Ok(None);
                    }
                    events.into_iter().for_each(|event| self.record(cut, event));
                }
            }
            Command::Restored(state, ref names) => {
                if restore::end(&self.metadata, names).map_err(Response::Rejected)? {
                    self.record(cut, Event::Restored(state, names.clone()));
                }
            }
            Command::Join { previous, forget, .. } => return self.join(shared, cut, previous, forget),
        }
        Ok(Some(Owed::ClientMetadata))
    }

    fn has_addresses_for(
        &mut self,
        shared: &mut Shared,
        role: &Role,
        bytes: u64,
    ) -> Result<bool, Box<Response>> {
        Ok(self.address_space.has_room(shared, role, &self.metadata, bytes).map_err(Response::Rejected)?)
    }

    /// Evicts the writer's `previous` incarnation, and gives it a writer id as a new one.
    fn join(
        &mut self,
        shared: &mut Shared,
        cut: &mut Cut,
        previous: Option<Incarnation>,
        forget: Option<Incarnation>,
    ) -> Result<Option<Owed>, Box<Response>> {
        if let Some(writer_id) = previous.and_then(|previous| self.metadata.writer_id_of(previous)) {
            self.evict(shared, cut, writer_id, Eviction::Rejoining);
        }
        // Its account is not final while the combiner has decisions on their way to a cut. And a
        // writer that joins before a table goes would only be evicted again.
        if self.combiner.owes(|writer| Some(writer) == previous) || self.dropping == Dropping::Clearing {
            return Ok(None);
        }
        let free = (0..WRITERS_MAX as u16)
            .map(WriterId)
            .find(|writer_id| !self.metadata.sessions.contains_key(writer_id));
        let writer_id = free.ok_or_else(|| {
            Response::NotNow(format!("the cluster has {} writers already", WRITERS_MAX - 1))
        })?;
        let incarnation = self.metadata.next_incarnation;
        if incarnation.next().is_combiner() {
            let reason = "the cluster has used up its incarnations, so restore a checkpoint into a new one";
            return Err(Response::NotNow(reason.into()).into());
        }
        forget.into_iter().for_each(|known| self.record(cut, Event::Forget(known)));
        self.record(cut, Event::Join(writer_id, incarnation));
        self.writers.insert(
            writer_id,
            Watched {
                incarnation,
                previous,
                has_rejoined: previous.is_some(),
                heartbeat: 0,
                heard: self.running,
                joined_at: shared.now,
                alive_at: shared.now,
                backdating: Duration::ZERO,
                is_put_off: false,
                outcomes_issued: 0,
                statistics: Statistics::default(),
            },
        );
        Ok(Some(Owed::WriterId { session: Session { writer_id, incarnation }, previous }))
    }
}
