//! A loop may keep its place in a field, which it steps on between its turns and reads before its first. That is a
//! *bookmark*. A note of progress looks the same at first, but only a bookmark counts on when the stage is done again.
//!
//! As a member begins a turn, it notes the values of the few fields that it has changed since the last one.

use farline::{Bytes, Client, Result, Schema, Spot, Touched, Type, Update};
use serde::{Deserialize, Serialize};

use crate::meeting::{Session, call};
use crate::pages;
use crate::tables::{Tables, insist, unless_dropped};

/// A note's hash picks its record.
const NOTES: u64 = 1024;
const NOTE_BYTES: usize = 80;
/// A greater number is more likely a time than a round.
const ROUNDS_MAX: u64 = 1 << 24;

#[derive(Clone, Copy, Serialize, Deserialize)]
struct Note {
    /// Stands for a name in one stage.
    subject: u64,
    spot: Spot,
    turn: u32,
    value: u64,
    /// By how much it has last moved, or from zero.
    step: u64,
}

/// How a field has gone on from where an earlier try had left it.
#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord, Serialize, Deserialize)]
pub enum Counting {
    /// In its former steps, as an offset does, but also a sum of rounds that are alike.
    Evenly,
    Rounds,
}

impl Note {
    /// For a `value` that comes at most so many `turns` later.
    fn counting(&self, value: u64, turns: u64) -> Option<Counting> {
        let is_reached =
            |step: u64| (1..=turns).any(|it| self.value.wrapping_add(step.wrapping_mul(it)) == value);
        if self.step == 1 && value < ROUNDS_MAX && is_reached(1) {
            return Some(Counting::Rounds);
        }
        (self.step != 0 && is_reached(self.step) || self.step == self.value && is_reached(1))
            .then_some(Counting::Evenly)
    }
}

impl Session {
    /// For a member that begins a turn, and has made these `changes` since the last. A first try notes them. A later one
    /// gives what it has read before its first turn and how many turns had been begun, and learns whether any counts on.
    pub fn follow_bookmarks(
        &self,
        client: &mut Client,
        tables: &Tables,
        (name, turn): (&str, u32),
        changes: &Touched,
        retry: Option<(&Touched, u32)>,
    ) -> Result<Option<Counting>> {
        let (subject, spots) = (call(name, self.commits), client.spots(changes));
        if spots.is_empty() {
            return Ok(None);
        }
        let schema = Schema::new().plain("note", Type::Bytes(NOTE_BYTES as _));
        let table = tables.provide(client, "queue-bookmarks", &schema, NOTES)?;
        let id = |spot| call("note", (subject, spot)) % NOTES;
        let ids = spots.iter().flat_map(|&(spot, record)| [record, table.record(id(spot))]);
        let Some(records) = unless_dropped(client.read_set(ids))? else { return Ok(None) };
        let (field, mut update, mut counting) = (table.field::<Bytes>("note")?, Update::new(), None);
        for (index, &(spot, record)) in spots.iter().enumerate() {
            let value = spot.value(records.bytes(2 * index));
            let before = pages::decode::<Note>(records.get(2 * index + 1, field))?;
            let before = Some(before).filter(|it| (it.subject, it.spot) == (subject, spot));
            match (before, retry) {
                (Some(before), Some((reads, turns))) if reads.may_include(record) => {
                    counting = counting.max(before.counting(value, u64::from(turns) + 2));
                }
                // The member that has noted it first may have moved it on already.
                (Some(before), _) if retry.is_some() || before.turn >= turn => {}
                _ => {
                    let step = value.wrapping_sub(before.map_or(0, |it| it.value));
                    let mut bytes = pages::encode(&Note { subject, spot, turn, value, step })?;
                    bytes.resize(NOTE_BYTES, 0);
                    update.set(id(spot), field, &bytes);
                }
            }
        }
        if update.is_empty() { Ok(counting) } else { insist(client, &update).map(|_| counting) }
    }
}
