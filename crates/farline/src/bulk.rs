//! Loading many records.

use crate::overwriting::Overwriting;
use crate::rpc::Rpc;
use crate::{Client, Deadline, Error, Fields, Handover, OtherSteps, Result, Table};
use farline_protocol::Time;
use farline_protocol::client::Token;
use farline_protocol::map::{Cause, Map};
use farline_protocol::timing::DELAY_LIMIT;
use std::collections::VecDeque;
use std::time::Duration;

/// About how much one update of a load carries.
const LOAD_STEP_BYTES: usize = 128 << 10;
/// Commits take longer in a larger cluster, so within these bounds a load may have so much in flight for each member.
const LOAD_BYTES_PER_MEMBER: usize = 32 << 10;
const LOAD_BYTES_MAX: usize = 2 << 20;
/// In a small cluster, it may have so many updates.
const LOADS_IN_FLIGHT: usize = 8;

/// How many updates a client's loads have in flight. What all loads have ends up queued before the slowest machine, which
/// must not be made late by that (journal/pacing-by-laggards.md). So this goes by the delay, as LEDBAT does.
#[derive(Debug, Default)]
pub(crate) struct LoadPace {
    /// How many there may be besides the first.
    further: usize,
    quickest: Option<Duration>,
}

impl LoadPace {
    /// No commit waits for a member that trails. If it were outrun, it would have to be replaced.
    fn allowed(&self, map: &Map) -> usize {
        let is_catching_up = |member| map.cause(member) == Some(Cause::Late);
        if map.crowd() > 0 && map.indexes().any(is_catching_up) { 1 } else { 1 + self.further }
    }

    fn note(&mut self, took: Duration, most: usize) {
        let quickest = *self.quickest.insert(self.quickest.map_or(took, |it| it.min(took)));
        let is_quick = took < quickest + DELAY_LIMIT;
        self.further = if is_quick { self.further + 1 } else { self.further.saturating_sub(1) }.min(most - 1);
    }
}

/// An update of a load that is in flight.
struct Sent<'a> {
    token: Token,
    rows: Vec<(u64, &'a [u8])>,
    /// Sorted, and empty if no id of the load repeats.
    ids: Vec<u64>,
    /// To send it again does not put this off.
    deadline: Deadline,
    began: Time,
}

impl Client {
    /// Overwrites consecutive records from `first_id` on with `bytes`, which holds them whole.
    ///
    /// Each record changes as one step, but the load as a whole does not. If it stops after a part of
    /// it may have happened, the error is [`Error::Partial`], and loading again does no harm. A long pause
    /// stops it with [`Error::Paused`]. What a shorter one has ended is sent again.
    ///
    /// If the cluster cannot be reached while a part is under way, the error is [`Error::Unknown`]. That part may then
    /// land over later updates, until [`outcome`](Self::outcome) has answered.
    pub fn load(&mut self, table: &Table, first_id: u64, bytes: &[u8]) -> Result<()> {
        let work = self.take_on();
        self.load_part(work.handover(), table, first_id, bytes)
    }

    /// As [`load`](Self::load), for a part of a longer load. A long pause at any time since `handover` stops it.
    pub fn load_part(
        &mut self,
        handover: Handover,
        table: &Table,
        first_id: u64,
        bytes: &[u8],
    ) -> Result<()> {
        let mut client = self.in_one_call();
        let (name, record_bytes) = (table.name(), table.record_bytes());
        let count = (bytes.len() / record_bytes) as u64;
        if !bytes.len().is_multiple_of(record_bytes) {
            let length = bytes.len();
            return Err(Error::Invalid(format!(
                "{length} bytes are not whole records of table {name:?}, which take {record_bytes} each"
            )));
        }
        let has_room = |limit: u64| first_id.checked_add(count).is_some_and(|end| end <= limit);
        let known = client.known_table(table)?.record_count();
        let limit = if has_room(known) { known } else { client.reopen_table(table)?.record_count() };
        if !has_room(limit) {
            return Err(Error::Invalid(format!(
                "{count} records from id {first_id} are out of range: table {name:?} has {limit}"
            )));
        }
        client.load_checked(
            handover,
            &table.all_fields(),
            (first_id..limit).zip(bytes.chunks(record_bytes)),
            false,
        )
    }

    /// As [`load`](Self::load), for records with any ids. It goes through them twice, first to check them.
    /// Of several records with one id, the last is kept.
    pub fn load_scattered<'a>(
        &mut self,
        table: &Table,
        records: impl IntoIterator<Item = (u64, &'a [u8]), IntoIter: Clone>,
    ) -> Result<()> {
        let work = self.take_on();
        self.load_fields(work.handover(), &table.all_fields(), records)
    }

    /// As [`load_scattered`](Self::load_scattered), with a row of some `fields` for each record. Its other fields stay as
    /// they are. A long pause at any time since `handover` stops it.
    pub fn load_fields<'a>(
        &mut self,
        handover: Handover,
        fields: &Fields,
        rows: impl IntoIterator<Item = (u64, &'a [u8]), IntoIter: Clone>,
    ) -> Result<()> {
        let mut client = self.in_one_call();
        let (table, records, record_bytes) = (fields.table(), rows.into_iter(), fields.row_bytes());
        client.id_of(table)?;
        // This may take longer than any timeout, so it comes before the question, which fixes the deadline.
        let (mut highest, mut may_repeat) = (None, false);
        for (id, record) in records.clone() {
            may_repeat |= Some(id) <= highest;
            highest = highest.max(Some(id));
            if record.len() != record_bytes {
                let (name, length) = (table.name(), record.len());
                return Err(Error::Invalid(format!(
                    "record {id} has {length} bytes, and those of table {name:?} take {record_bytes}"
                )));
            }
        }
        if let Some(id) = highest.filter(|&id| id >= table.record_count()) {
            client.check_place(table.record(id).0)?;
        }
        client.load_checked(handover, fields, records, may_repeat)
    }

    fn load_checked<'a>(
        &mut self,
        handover: Handover,
        fields: &Fields,
        records: impl Iterator<Item = (u64, &'a [u8])> + Clone,
        may_repeat: bool,
    ) -> Result<()> {
        let (mut undecided, mut step) = (Vec::new(), Overwriting::new(fields));
        let step_records =
            LOAD_STEP_BYTES / (8 * step.steps_per_record()).max(fields.table().record_bytes()).max(64);
        let ids = records.clone().map(|(id, _)| id);
        // A single update finds out by itself, and then changes nothing.
        if let Some(id) = ids.clone().nth(step_records) {
            self.learn_of_losses(fields.table(), id)?;
        }
        self.check_not_lost(fields.table(), ids)?;
        let most_bytes = (self.description().map.members.len() * LOAD_BYTES_PER_MEMBER).min(LOAD_BYTES_MAX);
        let step_bytes = step_records * (size_of::<u64>() + fields.table().record_bytes());
        let most_in_flight = (most_bytes / step_bytes).max(LOADS_IN_FLIGHT);
        let mut records = records.peekable();
        let (mut in_flight, mut failure) = (VecDeque::<Sent>::new(), None);
        let mut others = OtherSteps::default();
        loop {
            let allowed = self.load_pace.allowed(&self.description().map);
            while failure.is_none() && in_flight.len() < allowed && records.peek().is_some() {
                // Updates in flight together take effect in any order, so none may have an id of another.
                let mut ids = Vec::new();
                if may_repeat {
                    ids.extend(records.clone().take(step_records).map(|(id, _)| id));
                    ids.sort_unstable();
                }
                if in_flight.iter().any(|earlier| ids.iter().any(|id| earlier.ids.binary_search(id).is_ok()))
                {
                    break;
                }
                let (token, rows) =
                    (self.awaited_token(), Vec::from_iter(records.by_ref().take(step_records)));
                let (deadline, began) = (self.call_deadline(), self.connection.now());
                match self.start_filled(token, handover, step.fill(rows.iter().copied())) {
                    Ok(()) => in_flight.push_back(Sent { token, rows, ids, deadline, began }),
                    Err(error) => (failure, others.some_did_not) = (Some(error), true),
                }
            }
            let Some(mut sent) = in_flight.pop_front() else { break };
            let mut result = self.await_update(sent.token).map(drop);
            // The last update of a load may be small, and quicker than any other could be.
            if result.is_ok() && sent.rows.len() == step_records {
                self.load_pace.note(self.connection.now() - sent.began, most_in_flight);
            }
            if matches!(result, Err(Error::Paused)) && failure.is_none() {
                result = self.send_again(&mut sent, handover, &mut step);
                if result.is_ok() {
                    in_flight.push_back(sent);
                    continue;
                }
            }
            match result {
                Ok(()) => others.some_happened = true,
                Err(Error::Unknown { update: Some(id), .. }) => undecided.push(id),
                Err(_) => others.some_did_not = true,
            }
            failure = failure.or(result.err());
            self.renew_time();
        }
        let Some(mut error) = failure else { return Ok(()) };
        others.some_did_not |= records.peek().is_some();
        if let Some((&first, further)) = undecided.split_first() {
            if self.connection.settle_unknown_updates() {
                others.some_happened = true;
                if let Error::Unknown { update, .. } = &mut error {
                    *update = None;
                }
            } else {
                self.await_too(first, further);
                let reason = format!("{}; a part of the load may yet happen", error.into_reason());
                error = Error::Unknown { reason, update: Some(first) };
            }
        }
        Err(self.widen(error, others))
    }

    fn send_again(&mut self, sent: &mut Sent, handover: Handover, step: &mut Overwriting) -> Result<()> {
        let mut client = self.until(sent.deadline);
        client.connection.check_time_left().map_err(|_| Error::Paused)?;
        sent.token = client.awaited_token();
        client.start_filled(sent.token, handover, step.fill(sent.rows.iter().copied()))
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    /// So many loaders share a slowest machine that takes 125 µs over its part of each update.
    #[test]
    fn loads_keep_the_slowest_machine_busy_and_its_queue_short_however_far_away_they_are() {
        for (loaders, trips_ms) in [(512, 60), (512, 500), (1024, 60)] {
            let (mut pace, trips) = (LoadPace::default(), Duration::from_millis(trips_ms));
            let work = |in_flight: usize| Duration::from_micros(125) * loaders * in_flight as u32;
            for round in 0..100 {
                let took = trips.max(work(1 + pace.further));
                assert!(round < 20 || (work(1 + pace.further) >= trips && took < trips + 2 * DELAY_LIMIT));
                pace.note(took, 16);
            }
        }
    }
}
