//! Depots: bytes that every member has left in the store for each partition, and that any member can read at any later time.
//!
//! They cross the network as often as those of an exchange, and a kept exchange's nearly twice as often. In return a member
//! must have all of its own at once. The table `depot/GENERATION.NUMBER` has first each member's *index*, which says
//! where each of its pieces starts and the last ends, and then the pieces.

use farline::{Client, Error, Result, Table};
use serde::{Deserialize, Serialize};

use crate::Group;
use crate::meeting::{Session, call};
use crate::pages::{self, PAGE_BYTES};
use crate::tables::{Tables, check_partition};

const PREFIX: &str = "depot/";
const OFFSET_BYTES: usize = size_of::<u64>();
/// About so much is written or read at a time.
const STEP_BYTES: usize = 16 << 20;
/// In the number of a depot whose pieces are not in the order of their partitions, but of the members that have those at first.
const BY_MEMBER: u64 = 1 << 63;

/// Names what one [`deposit`](Group::deposit) has left. Put it in the state that is committed.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct Depot {
    generation: u32,
    /// Among those of its generation.
    number: u64,
    senders: usize,
    partitions: usize,
}

impl Depot {
    fn name(self) -> String {
        format!("{}.{}", self.generation, self.number)
    }

    /// Which of a sender's pieces is this partition's. A member's lie side by side, so that they share their pages.
    fn place(self, partition: usize) -> usize {
        let step = if self.number & BY_MEMBER == 0 { 1 } else { self.senders };
        let member = partition % step;
        member * (self.partitions / step) + member.min(self.partitions % step) + partition / step
    }

    /// Where a sender's index starts.
    fn index(self, sender: usize) -> usize {
        sender * (OFFSET_BYTES * (self.partitions + 1)).next_multiple_of(PAGE_BYTES)
    }
}

impl Group {
    /// Leaves a piece for each of the first so many partitions. All members call it together, with as many pieces.
    ///
    /// Once it has found room beside them, it drops every earlier depot but those to `retain`, among which must be all that the committed state names.
    pub fn deposit(&mut self, client: &mut Client, pieces: Vec<Vec<u8>>, retain: &[Depot]) -> Result<Depot> {
        let tables = self.tables.clone();
        // A lack of room, of which all are told, leaves the generation whole.
        self.together(client, |session, client| session.deposit(client, &tables, pieces, retain))?
    }

    /// The pieces that all members have left for a partition, joined in the order of their ranks.
    pub fn withdraw(&mut self, client: &mut Client, depot: Depot, partition: usize) -> Result<Vec<u8>> {
        self.withdraw_each(client, depot, &[partition]).map(|mut all| all.swap_remove(0))
    }

    /// As [`withdraw`](Self::withdraw), for several partitions, which share their trips.
    pub fn withdraw_each(
        &mut self,
        client: &mut Client,
        depot: Depot,
        partitions: &[usize],
    ) -> Result<Vec<Vec<u8>>> {
        partitions.iter().try_for_each(|&it| check_partition(it, depot.partitions))?;
        let (tables, session) = (self.tables.clone(), self.session(client)?);
        let (table, guard) =
            (&session.find(client, &tables, depot)?, session.generation.record_of(session.rank));
        let starts = (0..depot.senders).flat_map(|sender| {
            partitions.iter().map(move |&it| depot.index(sender) + OFFSET_BYTES * depot.place(it))
        });
        let (ranges, mut pieces) =
            (Vec::from_iter(starts.map(|start| start..start + 2 * OFFSET_BYTES)), Vec::new());
        for ranges in ranges.chunks(STEP_BYTES / PAGE_BYTES) {
            let bounds = pages::glance(client, (guard, None), table, ranges)?;
            pieces.extend(bounds.iter().map(|it| pages::word(it)..pages::word(&it[OFFSET_BYTES..])));
        }

        let length = |first| pieces[first..].iter().step_by(partitions.len()).map(|piece| piece.len()).sum();
        let mut joined = Vec::from_iter((0..partitions.len()).map(length).map(Vec::with_capacity));
        let parts = pieces.iter().enumerate().flat_map(|(index, it)| {
            it.clone()
                .step_by(STEP_BYTES)
                .map(move |at| (index % partitions.len(), at..it.end.min(at + STEP_BYTES)))
        });
        let mut parts = parts.peekable();
        while parts.peek().is_some() {
            let (mut step, mut places, mut bytes) = (Vec::new(), Vec::new(), 0);
            while let Some((place, part)) = parts.next_if(|(_, part)| bytes + part.len() <= STEP_BYTES) {
                bytes += part.len();
                step.push((table, part));
                places.push(place);
            }
            pages::fetch_with(client, guard, &step, |part, bytes| {
                joined[places[part]].extend_from_slice(bytes)
            })?;
        }
        Ok(joined)
    }
}

impl Session {
    fn deposit(
        &mut self,
        client: &mut Client,
        tables: &Tables,
        pieces: Vec<Vec<u8>>,
        retain: &[Depot],
    ) -> Result<Result<Depot>> {
        let (generation, senders) = (self.generation.layout.generation, self.generation.size());
        let depot =
            Depot { generation, number: self.deposits | BY_MEMBER, senders, partitions: pieces.len() };
        self.deposits += 1;
        let own_bytes = pieces.iter().map(Vec::len).sum::<usize>().next_multiple_of(PAGE_BYTES);
        let sizes = self.gather(client, call("deposit", pieces.len()), own_bytes)?;
        let start_of = |rank: usize| depot.index(senders) + sizes[..rank].iter().sum::<usize>();
        let made = (self.rank == 0).then(|| self.make_room(client, tables, depot, start_of(senders), retain));
        let lack = match made {
            Some(Err(Error::TooLarge(reason))) => Some(reason),
            other => other.transpose().map(|_| None)?,
        };
        if let Some(reason) = self.gather(client, call("depot", ()), lack)?.swap_remove(0) {
            return Ok(Err(Error::TooLarge(reason)));
        }

        let (table, start) = (self.find(client, tables, depot)?, start_of(self.rank));
        tracing::trace!("found the depot");
        let (mut index, mut bytes) = (Vec::from((start as u64).to_le_bytes()), Vec::with_capacity(own_bytes));
        let mut pieces = Vec::from_iter(pieces.into_iter().enumerate());
        pieces.sort_unstable_by_key(|&(partition, _)| depot.place(partition));
        for (_, piece) in pieces {
            bytes.extend(piece);
            index.extend(((start + bytes.len()) as u64).to_le_bytes());
        }
        let mut all = Vec::new();
        for (start, bytes) in [(depot.index(self.rank), &mut index), (start, &mut bytes)] {
            bytes.resize(bytes.len().next_multiple_of(PAGE_BYTES), 0);
            all.extend(((start / PAGE_BYTES) as u64..).zip(bytes.chunks(PAGE_BYTES)));
        }
        for step in all.chunks(STEP_BYTES / PAGE_BYTES) {
            pages::load_scattered(client, &table, step)?;
        }
        tracing::trace!("loaded {own_bytes} bytes");
        self.barrier(client, call("deposited", ())).map(|()| Ok(depot))
    }

    fn make_room(
        &self,
        client: &mut Client,
        tables: &Tables,
        depot: Depot,
        bytes: usize,
        retain: &[Depot],
    ) -> Result<()> {
        let earlier = tables.list(client, &self.generation.guard, PREFIX)?;
        let (name, pages) = (format!("{PREFIX}{}", depot.name()), (bytes / PAGE_BYTES) as u64);
        // One that is refused for room must leave the others.
        tables.provide(client, &name, &pages::unlocked_schema(), pages)?;
        for (name, table) in earlier {
            if retain.iter().all(|it| it.name() != name) {
                client.drop_table(&table)?;
            }
        }
        Ok(())
    }

    fn find(&mut self, client: &mut Client, tables: &Tables, depot: Depot) -> Result<Table> {
        if let Some((_, table)) = self.last_depot.as_ref().filter(|(last, _)| *last == depot) {
            return Ok(table.clone());
        }
        let mut all = tables.list(client, &self.generation.guard, PREFIX)?.into_iter();
        let gone = || Error::NoSuchTable(tables.full_name(&format!("{PREFIX}{}", depot.name())));
        let (_, table) = all.find(|(name, _)| *name == depot.name()).ok_or_else(gone)?;
        Ok(self.last_depot.insert((depot, table)).1.clone())
    }
}
