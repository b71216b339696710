//! The roster: the group's *head*, its plan, and the seats. Every change to it is conditional, so anybody may try any.

use std::fmt;

use farline::Comparison::{Equal, Unequal};
use farline::{Client, Error, Field, Outcome, Records, Result, Schema, Table, Type, Update};
use serde::{Deserialize, Serialize};

use crate::ledger::Key;
use crate::pages;
use crate::plan::Plan;
use crate::tables::insist;

const HEAD: u64 = 0;
const PLAN: u64 = 1;
/// The head's token, once the plan and the inputs are there. With 1, an earlier version has left only the plan.
const SETTLED: u32 = 2;
const FIRST_SEAT: u64 = 4;
/// A newcomer tries so many seats by chance, before it looks at all.
const RANDOM_TRIES: usize = 32;

/// A seat and its holder. The token is drawn anew each time, and is never zero.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Hash, Serialize, Deserialize)]
pub struct Seat {
    pub number: u32,
    pub token: u32,
}

#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub enum Phase {
    /// The latest generation is to end, and the next to be opened. A group starts so, with generation 0.
    Changing,
    Running,
    Closed,
}

/// Why a member is no longer in its group.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub enum Cause {
    /// It has left by itself.
    Left = 1,
    /// It has not run for as long as [`Plan::silence`].
    Silent,
    /// Another process came with its number, and found it silent for a few seconds.
    Restarted,
}

impl fmt::Display for Cause {
    fn fmt(&self, formatter: &mut fmt::Formatter) -> fmt::Result {
        formatter.write_str(match self {
            Cause::Left => "has left",
            Cause::Silent => "has gone silent",
            Cause::Restarted => "was lost and started again",
        })
    }
}

/// The loss that ended a generation.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub struct Loss {
    /// The member's number.
    pub member: u32,
    /// What became of it.
    pub cause: Cause,
}

#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub struct Head {
    pub generation: u32,
    pub phase: Phase,
    /// How many have set about opening the next generation.
    pub claims: u32,
    /// How often seats have been given up.
    pub departures: u32,
    /// How many seats are taken.
    pub seated: u32,
    pub last_loss: Option<Loss>,
}

#[derive(Clone, Debug)]
pub struct Roster {
    pub table: Table,
    /// Of a seat. In the head, it says that the plan is there.
    token: Field<u32>,
    generation: Field<u32>,
    claims: Field<u32>,
    departures: Field<u32>,
    lost: Field<u32>,
    cause: Field<u8>,
    phase: Field<u8>,
    /// In a seat, the signs of life of a member that waits for the group to begin.
    seated: Field<u32>,
}

impl Roster {
    pub fn schema() -> Schema {
        let words = ["token", "generation", "claims", "departures", "lost"].into_iter();
        let schema = words.fold(Schema::new(), |schema, name| schema.plain(name, Type::U32));
        schema.plain("cause", Type::U8).plain("phase", Type::U8).counter("seated", Type::U32)
    }

    pub fn size(plan: &Plan) -> u64 {
        FIRST_SEAT + u64::from(plan.seats())
    }

    pub fn new(table: Table) -> Result<Roster> {
        Ok(Roster {
            token: table.field("token")?,
            generation: table.field("generation")?,
            claims: table.field("claims")?,
            departures: table.field("departures")?,
            lost: table.field("lost")?,
            cause: table.field("cause")?,
            phase: table.field("phase")?,
            seated: table.field("seated")?,
            table,
        })
    }

    /// The plan, and the digest of the inputs if the group knows them.
    pub fn charter(&self, client: &mut Client) -> Result<Option<(Plan, Option<Key>)>> {
        let Some(mut bytes) = pages::read_encoded(client, &self.table, PLAN)? else { return Ok(None) };
        // Behind a plan that stands alone, this is read as `None`.
        bytes.push(0);
        pages::decode(&bytes).map(Some)
    }

    /// Writes these down, unless somebody else has come first.
    pub fn settle(&self, client: &mut Client, plan: &Plan, inputs: Key) -> Result<()> {
        let mut update = Update::new();
        update.require(HEAD, self.token, Unequal, SETTLED).set(HEAD, self.token, SETTLED);
        pages::set_value(&mut update, &self.table, PLAN, &(plan, Some(inputs)))?;
        // The caller's client may still have the guard of an earlier group.
        match insist(&mut Client::connect(&client.cluster())?, &update) {
            // The caller's client could not answer for that id.
            Err(Error::Unknown { reason, .. }) => Err(Error::Unknown { reason, update: None }),
            // The new client may be of a later cluster than the caller's, and than this table.
            Err(error) => self.head(client).and(Err(error)),
            Ok(_) => Ok(()),
        }
    }

    pub fn head(&self, client: &mut Client) -> Result<Head> {
        Ok(self.decode_head(&client.read(&self.table, &[HEAD])?))
    }

    /// The head, and those of these seats that are taken, from one committed state.
    pub fn read(
        &self,
        client: &mut Client,
        seats: impl Iterator<Item = u32> + Clone,
    ) -> Result<(Head, Vec<Seat>)> {
        let ids = std::iter::once(HEAD).chain(seats.clone().map(id));
        let records = client.read_set(ids.map(|id| self.table.record(id)))?;
        let seats =
            seats.zip(1..).map(|(number, index)| Seat { number, token: records.get(index, self.token) });
        Ok((self.decode_head(&records), seats.filter(|seat| seat.token != 0).collect()))
    }

    fn decode_head(&self, records: &Records) -> Head {
        let mut causes = [Cause::Left, Cause::Silent, Cause::Restarted].into_iter();
        let cause = causes.find(|&cause| cause as u8 == records.get(0, self.cause));
        let mut phases = [Phase::Running, Phase::Closed].into_iter();
        Head {
            generation: records.get(0, self.generation),
            phase: phases.find(|&phase| phase as u8 == records.get(0, self.phase)).unwrap_or(Phase::Changing),
            claims: records.get(0, self.claims),
            departures: records.get(0, self.departures),
            seated: records.get(0, self.seated),
            last_loss: cause.map(|cause| Loss { member: records.get(0, self.lost), cause }),
        }
    }

    /// The number of a seat that was free just now.
    pub fn find_free(
        &self,
        client: &mut Client,
        seats: u32,
        random: &mut fastrand::Rng,
    ) -> Result<Option<u32>> {
        let some = Vec::from_iter((0..RANDOM_TRIES).map(|_| random.u32(..seats)));
        for numbers in [some, (0..seats).collect()] {
            let (_, taken) = self.read(client, numbers.iter().copied())?;
            let taken = std::collections::HashSet::<u32>::from_iter(taken.iter().map(|seat| seat.number));
            if let Some(free) = numbers.into_iter().find(|number| !taken.contains(number)) {
                return Ok(Some(free));
            }
        }
        Ok(None)
    }

    pub fn take(&self, client: &mut Client, seat: Seat) -> Result<bool> {
        let mut update = Update::new();
        update.require(id(seat.number), self.token, Equal, 0).set(id(seat.number), self.token, seat.token);
        commits(client, update.add(HEAD, self.seated, 1))
    }

    /// With a `count` of zero it changes nothing, and takes as long as a beat would.
    pub fn beat(&self, client: &mut Client, seat: u32, count: u32) -> Result<()> {
        insist(client, Update::new().add(id(seat), self.seated, count)).map(drop)
    }

    /// The signs of life in these seats, unless one of them has been given up, or the group has begun.
    pub fn beats(&self, client: &mut Client, seats: &[Seat]) -> Result<Option<Vec<u32>>> {
        let ids = std::iter::once(HEAD).chain(seats.iter().map(|seat| id(seat.number)));
        let records = client.read_set(ids.map(|id| self.table.record(id)))?;
        let is_waiting = self.decode_head(&records).generation == 0;
        let beats = |(seat, index): (&Seat, usize)| {
            (is_waiting && records.get(index, self.token) == seat.token)
                .then(|| records.get(index, self.seated))
        };
        Ok(seats.iter().zip(1..).map(beats).collect())
    }

    /// Frees seats, unless `generation` is past. With a cause they are its members', and it ends.
    pub fn vacate(
        &self,
        client: &mut Client,
        generation: u32,
        seats: &[Seat],
        cause: Option<Cause>,
    ) -> Result<bool> {
        let mut update = self.during(generation);
        for seat in seats {
            update.require(id(seat.number), self.token, Equal, seat.token).set(
                id(seat.number),
                self.token,
                0,
            );
        }
        update.add(HEAD, self.departures, 1).add(HEAD, self.seated, (seats.len() as u32).wrapping_neg());
        if let Some(cause) = cause {
            // One of them may have claimed the change, and nobody need wait for it.
            update.set(HEAD, self.phase, Phase::Changing as u8).set(HEAD, self.claims, 0);
            update.set(HEAD, self.lost, seats[0].number).set(HEAD, self.cause, cause as u8);
        }
        commits(client, &update)
    }

    /// Ends the head's generation, and takes on the opening of the next. Of those who saw this head, one gets it.
    pub fn claim(&self, client: &mut Client, head: &Head) -> Result<bool> {
        let mut update = self.during(head.generation);
        update.require(HEAD, self.claims, Equal, head.claims).set(HEAD, self.claims, head.claims + 1);
        commits(client, update.set(HEAD, self.phase, Phase::Changing as u8))
    }

    /// Opens the next generation together with `update`, unless a seat has been given up since `head`.
    pub fn open_next(&self, client: &mut Client, head: &Head, update: &Update) -> Result<bool> {
        let mut opening = self.during(head.generation);
        opening.require(HEAD, self.departures, Equal, head.departures);
        opening.set(HEAD, self.generation, head.generation + 1).set(HEAD, self.claims, 0);
        commits(client, opening.set(HEAD, self.phase, Phase::Running as u8).append(update))
    }

    pub fn close(&self, client: &mut Client, generation: u32) -> Result<bool> {
        commits(client, self.during(generation).set(HEAD, self.phase, Phase::Closed as u8))
    }

    fn during(&self, generation: u32) -> Update {
        let mut update = Update::new();
        update.require(HEAD, self.generation, Equal, generation);
        update.require(HEAD, self.phase, Unequal, Phase::Closed as u8);
        update
    }
}

fn id(seat: u32) -> u64 {
    FIRST_SEAT + u64::from(seat)
}

fn commits(client: &mut Client, update: &Update) -> Result<bool> {
    Ok(insist(client, update)? == Outcome::Committed)
}
