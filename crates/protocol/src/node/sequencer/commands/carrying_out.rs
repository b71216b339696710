//! Turns a command into the events of a cut, or says why it must wait or can never be carried out.

use super::address_space::Caller;
use super::queue::Waiter;
use super::{Commands, Owed, is_in_use, restore, tables, together};
use crate::model::activity::Eviction;
use crate::model::ids::Incarnation;
use crate::model::metadata::{Event, Pin};
use crate::node::context::{Role, Shared};
use crate::node::sequencer::draft::Draft;
use crate::node::sequencer::sessions::Sessions;
use crate::wire::message::{
    BOOTSTRAPPED_ANEW, Command, Fence, MAP_IS_CHANGING, MENDING, Rejection, Response, why_no_updates,
};
use std::slice;

const NOT_YET_IN_USE: &str = "the new cluster has yet to record in the configuration store that it serves";
/// Bounds the size of a cut. Further reads have their tables pinned.
const PINNED_SLOTS_PER_CUT: usize = 8192;

fn pin_tables(role: &Role, draft: &mut Draft, pin: Pin) -> Owed {
    let pin = pin.narrowed(draft.metadata.next_table);
    // An epoch that makes no cuts has pinned its one state already.
    if role.map.makes_cuts() {
        draft.record(Event::Pin(pin));
    }
    Owed::Snapshot(Some(pin))
}

impl Commands {
    /// As [`carry_out`](Self::carry_out), unless an earlier copy of the order has been, or its ticket has run out.
    pub(super) fn carry_out_once(
        &mut self,
        shared: &mut Shared,
        role: &Role,
        draft: &mut Draft,
        sessions: &mut Sessions,
        &(rpc, ref command, fence): &Waiter,
    ) -> Result<Option<Owed>, Box<Response>> {
        let caller = fence.map_or(Caller::Rpc(rpc), |(fence, _)| Caller::Order(fence.order));
        let Some((fence @ Fence { order, sent_after, .. }, until)) = fence else {
            return self.carry_out(shared, role, draft, sessions, caller, command);
        };
        if draft.metadata.orders.has(order, sent_after).ok_or(Response::Forgotten)? {
            return Ok(Some(Owed::ClientMetadata));
        }
        // It has waited here for so long that its client must show that it still runs.
        if shared.now >= until {
            return Err(self.issue_ticket(shared.now, fence).into());
        }
        let owed = self.carry_out(shared, role, draft, sessions, caller, command)?;
        Ok(owed.inspect(|_| draft.record(Event::Ordered(order))))
    }

    /// `Ok(None)` means that the order must wait for a later cut.
    fn carry_out(
        &mut self,
        shared: &mut Shared,
        role: &Role,
        draft: &mut Draft,
        sessions: &mut Sessions,
        caller: Caller,
        command: &Command,
    ) -> Result<Option<Owed>, Box<Response>> {
        // Until then any node may clear its map. Without cuts no table is made in any case.
        if role.map.makes_cuts() && !is_in_use(shared, draft.metadata, role.map.cluster) {
            return Err(Response::NotNow(NOT_YET_IN_USE.into()).into());
        }
        match *command {
            // The first cut may wait long for a replica that is catching up, and `descriptions` need not.
            Command::Describe if draft.is_first => return Ok(None),
            Command::Describe => {}
            Command::NameCut => return Ok(Some(Owed::Cut)),
            Command::DescribeWhole => {
                restore::require_whole(draft.metadata, shared.is_for_restore).map_err(Response::Rejected)?
            }
            Command::Stop(attempt, step) => {
                if !self
                    .stopping
                    .take_step(shared, role, draft, sessions, (attempt, step))
                    .map_err(Response::Rejected)?
                {
                    return Ok(None);
                }
            }
            _ if command.changes_tables() && draft.metadata.stop.is_some() => {
                return Err(Response::Rejected(Rejection::Stopping).into());
            }
            Command::Join { cluster, previous, .. }
                if !role.takes_updates
                    && cluster == role.map.cluster
                    && self.stopping.is_under_way(shared.now, draft) =>
            {
                return Ok(Some(Owed::Account(previous)));
            }
            Command::Recall { cluster, session }
                if !role.takes_updates
                    && cluster == role.map.cluster
                    && self.stopping.is_under_way(shared.now, draft) =>
            {
                return Ok(Some(Owed::Recalled(session)));
            }
            _ if (command.changes_tables() || matches!(command, Command::Join { .. }))
                && draft.metadata.is_mending
                && draft.metadata.stop.is_none() =>
            {
                return Err(Response::NotNow(MENDING.into()).into());
            }
            // Joining tells a writer the outcome of its last updates, which acknowledges them.
            Command::Create(_)
            | Command::CreateAll(_)
            | Command::Grow(..)
            | Command::GrowAll(_)
            | Command::Rename(..)
            | Command::Install { .. }
            | Command::Join { .. }
            | Command::Recall { .. }
                if !role.takes_updates =>
            {
                return Err(Response::NotNow(why_no_updates(&role.map)).into());
            }
            // It would drop the old tables, and then stop when the new ones have filled a spare's log.
            Command::Restore(_) if !role.map.has_placed_every_replica() => {
                return Err(Response::NotNow(why_no_updates(&role.map)).into());
            }
            Command::Drop(_) | Command::Restored(..) if !role.map.makes_cuts() => {
                return Err(Response::NotNow(why_no_updates(&role.map)).into());
            }
            Command::Join { cluster, .. } | Command::Recall { cluster, .. }
                if cluster != role.map.cluster =>
            {
                return Err(Response::NotNow(BOOTSTRAPPED_ANEW.into()).into());
            }
            // R13: these read the state after this cut.
            Command::Pin(_) | Command::PinSlots(_) | Command::Scan(_)
                if sessions.leaves_out_an_overdue_update(shared.now, draft) =>
            {
                return Ok(None);
            }
            Command::Pin(pin) => return Ok(Some(pin_tables(role, draft, pin))),
            Command::PinSlots(ref slots) => {
                let before: usize = draft.cut.events.iter().map(|event| event.pinned_slots().len()).sum();
                if !role.map.makes_cuts() || before + slots.len() > PINNED_SLOTS_PER_CUT {
                    return Ok(Some(pin_tables(role, draft, Pin::covering(slots.iter().map(|slot| slot.0)))));
                }
                draft.record(Event::PinSlots(slots.clone()));
                return Ok(Some(Owed::Snapshot(None)));
            }
            // The restore has yet to begin, or has stopped. The order is refused in the next cut.
            Command::Create(_) | Command::CreateAll(_)
                if shared.is_for_restore && draft.metadata.table_changes == 0 =>
            {
                let events = restore::stand_in(&role.map, draft.metadata).map_err(Response::Rejected)?;
                events.into_iter().for_each(|event| draft.record(event));
                return Ok(None);
            }
            Command::Create(ref spec) => {
                let events = together::create(&role.map, draft.metadata, slice::from_ref(spec));
                return self.take_room(shared, role, draft, caller, events);
            }
            Command::CreateAll(ref specs) => {
                let events = together::create(&role.map, draft.metadata, specs);
                return self.take_room(shared, role, draft, caller, events);
            }
            Command::Grow(table, record_count) => {
                let events = together::grow(&role.map, draft.metadata, table, record_count);
                return self.take_room(shared, role, draft, caller, events);
            }
            Command::GrowAll(ref sizes) => {
                let events = together::grow_each(&role.map, draft.metadata, sizes);
                return self.take_room(shared, role, draft, caller, events);
            }
            Command::Rename(table, ref name) => {
                let events = together::rename(draft.metadata, table, name).map_err(Response::Rejected)?;
                events.into_iter().for_each(|event| draft.record(event));
            }
            Command::Install { table, ref name, replaces, goes_back } => {
                if let Some(old) = tables::admit_replacement(draft.metadata, table, name, replaces)
                    .map_err(Response::Rejected)?
                {
                    if replaces.is_some()
                        && !self.drops.drop_tables(shared, draft, sessions, &mut self.waiting, old)
                    {
                        return Ok(None);
                    }
                    draft.record(Event::Installed(table, name.clone(), goes_back));
                }
            }
            Command::Drop(table) if draft.metadata.tables.contains_key(&table) => {
                let all = together::dropped_with(draft.metadata, table).map_err(Response::Rejected)?;
                if !self.drops.drop_tables(shared, draft, sessions, &mut self.waiting, all) {
                    return Ok(None);
                }
            }
            Command::Drop(_) => {}
            Command::Scan(scan) if draft.metadata.last_scan == Some(scan.job) => {}
            // Until a cut has closed, some replica may still be catching up.
            Command::Scan(_) if draft.is_first => return Ok(None),
            Command::Scan(scan) => draft.record(Event::Scan(scan)),
            Command::Restore(ref command) => {
                let begun = restore::begin(&role.map, draft.metadata, command).map_err(Response::Rejected)?;
                if let Some(events) = begun {
                    // The old tables' addresses do not count as free, since nodes give them back only later.
                    let created = events.iter().map(|event| match event {
                        Event::Create(entry) => entry.shape.reserved_bytes(),
                        _ => 0,
                    });
                    let old = draft.metadata.tables.keys().copied().collect();
                    if !self.has_addresses_for(shared, role, draft, caller, created.sum())?
                        || !self.drops.drop_tables(shared, draft, sessions, &mut self.waiting, old)
                    {
                        return Ok(None);
                    }
                    events.into_iter().for_each(|event| draft.record(event));
                }
            }
            Command::Restored(state, ref names) => {
                if restore::end(draft.metadata, names).map_err(Response::Rejected)? {
                    draft.record(Event::Restored(state, names.clone()));
                }
            }
            Command::Recall { session, .. } => {
                let is_final = evict(shared, draft, sessions, Some(session));
                return Ok(is_final.then_some(Owed::Recalled(session)));
            }
            Command::Join { previous, forget, wants_turn, .. } => {
                return self.join(shared, draft, sessions, previous, forget, wants_turn);
            }
        }
        Ok(Some(Owed::ClientMetadata))
    }

    /// Records the `events` that create or grow tables, once the members have addresses for them all.
    fn take_room(
        &mut self,
        shared: &mut Shared,
        role: &Role,
        draft: &mut Draft,
        caller: Caller,
        events: Result<Vec<Event>, Rejection>,
    ) -> Result<Option<Owed>, Box<Response>> {
        let (events, mut bytes) = (events.map_err(Response::Rejected)?, 0);
        for event in &events {
            if let Event::Create(entry) = event {
                bytes += entry.shape.reserved_bytes();
            } else if let &Event::Grow(table, record_count) = event {
                let shape = draft.metadata.tables[&table].shape;
                let grown = shape.grown_to(record_count);
                if role.map.losses_but(&draft.metadata.rescued).affect(grown) {
                    shared.growth_waits_in = Some(role.map.epoch);
                    return Err(Response::NotNow(MAP_IS_CHANGING.into()).into());
                }
                bytes += grown.reserved_bytes() - shape.reserved_bytes();
            }
        }
        if !self.has_addresses_for(shared, role, draft, caller, bytes)? {
            return Ok(None);
        }
        events.into_iter().for_each(|event| draft.record(event));
        Ok(Some(Owed::ClientMetadata))
    }

    fn has_addresses_for(
        &mut self,
        shared: &mut Shared,
        role: &Role,
        draft: &Draft,
        caller: Caller,
        bytes: u64,
    ) -> Result<bool, Box<Response>> {
        Ok(self
            .address_space
            .has_room(shared, role, draft.metadata, caller, bytes)
            .map_err(Response::Rejected)?)
    }

    /// Evicts the writer's `previous` incarnation, and gives it a writer id as a new one.
    fn join(
        &mut self,
        shared: &mut Shared,
        draft: &mut Draft,
        sessions: &mut Sessions,
        previous: Option<Incarnation>,
        forget: Option<Incarnation>,
        wants_turn: bool,
    ) -> Result<Option<Owed>, Box<Response>> {
        // A writer that joins before a table goes would only be evicted again.
        if !evict(shared, draft, sessions, previous) || self.drops.is_clearing() {
            return Ok(None);
        }
        if draft.metadata.stop.is_some() {
            return Ok(Some(Owed::Account(previous)));
        }
        let session =
            sessions.join(shared.now, draft, previous, forget, wants_turn).map_err(Response::NotNow)?;
        Ok(Some(Owed::WriterId { session, previous }))
    }
}

/// Ends a `session` if it still stands. Returns whether its account is final, which it is not while the combiner has decisions on
/// their way to a cut.
fn evict(
    shared: &mut Shared,
    draft: &mut Draft,
    sessions: &mut Sessions,
    session: Option<Incarnation>,
) -> bool {
    if let Some(writer_id) = session.and_then(|session| draft.metadata.writer_id_of(session)) {
        sessions.evict(shared, draft, writer_id, Eviction::Rejoining);
    }
    !draft.combiner.owes(|writer| Some(writer) == session)
}
