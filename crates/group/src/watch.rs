//! How the loss of a member is found. Each member has a counter in the guard table, and watches those of the next few.
//!
//! Guarded updates add to the counter now and then, so a busy member needs no beats, nor a second writer's session for them.
//! Silence counts only while the watcher runs and its own counter moves. So a failover, or a stop of the whole
//! group, loses nobody, and no two clocks are compared.

use std::collections::HashMap;
use std::sync::Arc;
use std::time::{Duration, Instant};

use farline::{Client, Result, Update};

use crate::generation::{Generation, VISITOR};
use crate::plan::Plan;
use crate::roster::{Roster, Seat};
use crate::tables::insist;

/// A member that has missed so many beats may have taken its neighbours with it, and more of those are watched.
const SUSPECT_BEATS: u32 = 3;
/// So many are watched, and as many more for each suspect. So a machine's members are found together.
const REACH: usize = 8;
/// For how many beats a visitor listens.
pub const CENSUS_BEATS: u32 = 6;

#[derive(Default)]
pub struct Watch {
    generation: u32,
    /// Each watched member's count, and for how long it has stood. That carries over to the next generation.
    heard: HashMap<Seat, (u64, Duration)>,
    suspects: usize,
    own_count: u64,
    has_beaten: bool,
    looked: Option<Instant>,
}

impl Watch {
    /// Beats if need be, and returns the members that have been silent for too long.
    pub fn look(
        &mut self,
        client: &mut Client,
        plan: &Plan,
        generation: &Arc<Generation>,
        rank: usize,
    ) -> Result<Vec<Seat>> {
        if std::mem::replace(&mut self.generation, generation.layout.generation) != self.generation {
            self.heard.values_mut().for_each(|heard| heard.0 = 0);
            (self.own_count, self.has_beaten) = (0, false);
        }
        let reach = (REACH * (1 + self.suspects)).min(generation.size() - 1);
        let ranks = (0..=reach).map(|step| (rank + step) % generation.size());
        let records = client.read_set(ranks.clone().map(|rank| generation.record_of(rank)))?;

        let moved = records.get(0, generation.count).wrapping_sub(self.own_count);
        self.own_count = records.get(0, generation.count);
        let since = self.looked.replace(Instant::now()).map_or(Duration::ZERO, |looked| looked.elapsed());
        let passed = if moved > 0 { since.min(2 * plan.beat()) } else { Duration::ZERO };
        let watched = Vec::from_iter(ranks.enumerate().skip(1).map(|(index, rank)| {
            let (seat, count) = (generation.layout.members[rank], records.get(index, generation.count));
            let before = self.heard.get(&seat).filter(|heard| heard.0 == count);
            (seat, (count, before.map_or(Duration::ZERO, |heard| heard.1 + passed)))
        }));
        self.suspects =
            watched.iter().take_while(|(_, heard)| heard.1 >= SUSPECT_BEATS * plan.beat()).count();
        let lost =
            watched.iter().filter(|(_, heard)| heard.1 >= plan.silence).map(|&(seat, _)| seat).collect();
        self.heard = watched.into_iter().collect();

        self.has_beaten = moved <= u64::from(self.has_beaten);
        if self.has_beaten {
            beat(client, generation, Generation::id_of(rank))?;
        }
        Ok(lost)
    }
}

fn beat(client: &mut Client, generation: &Generation, id: u64) -> Result<()> {
    insist(client, Update::new().add(id, generation.count, 1)).map(drop)
}

/// Which of these ranks show life within a few beats. It is for a process that is no member.
pub fn census(
    client: &mut Client,
    plan: &Plan,
    generation: &Generation,
    ranks: &[usize],
) -> Result<Vec<usize>> {
    let counts = |client: &mut Client| -> Result<Vec<u64>> {
        let records = client.read_set(ranks.iter().map(|&rank| generation.record_of(rank)))?;
        Ok((0..ranks.len()).map(|index| records.get(index, generation.count)).collect())
    };
    let (before, mut living) = (counts(client)?, Vec::new());
    for _ in 0..CENSUS_BEATS {
        std::thread::sleep(plan.beat());
        // This waits for as long as a member's beat would.
        beat(client, generation, VISITOR)?;
        let moved = counts(client)?.into_iter().zip(&before).map(|(now, before)| now != *before);
        living = ranks.iter().zip(moved).filter_map(|(&rank, moved)| moved.then_some(rank)).collect();
        if living.len() == ranks.len() {
            break;
        }
    }
    Ok(living)
}

/// Before the group has begun: whether the holders of all these `seats` show life within so many `beats`. Those that do
/// not lose their seats. It also returns false as soon as one has lost it anyway, or the group has begun.
pub fn call_roll(
    client: &mut Client,
    roster: &Roster,
    own: Option<Seat>,
    seats: &[Seat],
    beat: Duration,
    beats: u32,
) -> Result<bool> {
    let seats = Vec::from_iter(seats.iter().copied().filter(|&seat| Some(seat) != own));
    let Some(before) = roster.beats(client, &seats)? else { return Ok(false) };
    let mut silent = seats.clone();
    for _ in 0..beats {
        let Some(awaited) = silent.first() else { break };
        std::thread::sleep(beat);
        roster.beat(client, own.unwrap_or(*awaited).number, own.is_some().into())?;
        let Some(now) = roster.beats(client, &seats)? else { return Ok(false) };
        silent =
            (0..seats.len()).filter(|&index| now[index] == before[index]).map(|index| seats[index]).collect();
    }
    if silent.is_empty() {
        Ok(true)
    } else {
        roster.vacate(client, 0, &silent, None).map(|_first_or_not| false)
    }
}
