//! A loop may keep its place in a record, which it changes between its turns and reads before its first. That is a
//! *bookmark*. A stage that is done again goes on at the turn which the bookmarks that it has read stand for.
//!
//! As a member begins a turn, it notes the values of the few fields that it has changed since the last one. If one of them
//! still has that value after a change of the group, it stands for that turn, and otherwise for the next.

use std::collections::BTreeMap;

use farline::Comparison::Unequal;
use farline::{Client, RecordId, Records, Result, Schema, Spot, Table, Touched, Type, Update};
use serde::{Deserialize, Serialize};

use super::stored::Use;
use crate::meeting::{Session, call};
use crate::pages;
use crate::tables::{Tables, insist, unless_dropped};

const PURPOSE: &str = "queue-bookmarks";
/// A note's hash picks its record. One that another has displaced is not followed, so its stage may be refused.
const NOTES: u64 = 1024;
const NOTE_BYTES: usize = 80;

#[derive(Clone, Copy, Serialize, Deserialize)]
struct Note {
    /// See [`Session::subject`].
    subject: u64,
    spot: Spot,
    turn: u32,
    value: u64,
    /// The value that was noted first.
    first: u64,
}

#[derive(Clone, Copy)]
struct Bookmark {
    note: Note,
    record: RecordId,
    /// At the join.
    value: u64,
}

/// Those of one name.
pub struct Bookmarks {
    table: Table,
    /// The record in which the members agree on a turn.
    ballot: u64,
    all: Vec<Bookmark>,
}

fn provide(client: &mut Client, tables: &Tables) -> Result<Table> {
    let schema = Schema::new().plain("note", Type::Bytes(NOTE_BYTES as _)).plain("afresh", Type::U64);
    tables.provide(client, PURPOSE, &schema.plain("decided", Type::U32).plain("turn", Type::U32), NOTES)
}

impl Note {
    fn id(subject: u64, spot: Spot) -> u64 {
        call("note", (subject, spot)) % NOTES
    }
}

impl Bookmark {
    fn turn(&self) -> u32 {
        self.note.turn + u32::from(self.value != self.note.value)
    }
}

impl Bookmarks {
    /// The turn that those which are among the `reads` stand for, if they agree.
    pub fn turn_after(&self, reads: &Touched) -> Option<u32> {
        let mut turns = self.all.iter().filter(|it| reads.singles_out(it.record)).map(Bookmark::turn);
        turns.next().filter(|&first| turns.all(|turn| turn == first))
    }

    /// The turn that was proposed first in this generation. One member may have read the place for all.
    pub fn agree(&self, client: &mut Client, generation: u32, proposal: u32) -> Result<u32> {
        let (id, mut update) = (self.ballot, Update::new());
        let (decided, turn) = (self.table.field::<u32>("decided")?, self.table.field::<u32>("turn")?);
        update.require(id, decided, Unequal, generation).set(id, decided, generation).set(id, turn, proposal);
        if proposal == 0 {
            // The turns are counted afresh, so the notes no longer stand for them.
            let field = self.table.field::<farline::Bytes>("note")?;
            for Bookmark { note, .. } in &self.all {
                update.set(Note::id(note.subject, note.spot), field, &[0; NOTE_BYTES]);
            }
        }
        let _first_or_not = insist(client, &update)?;
        Ok(client.read(&self.table, &[id])?.get(0, turn))
    }
}

impl Session {
    /// Stands for a name in the present stage.
    fn subject(&self, name: &str) -> u64 {
        call(name, self.commits)
    }

    /// A later try at the stage counts the turns of this name from the first.
    pub fn note_fresh_start(&self, client: &mut Client, tables: &Tables, name: &str) -> Result<()> {
        let field = provide(client, tables)?.field::<u64>("afresh")?;
        insist(client, Update::new().set(self.subject(name) % NOTES, field, self.commits + 1)).map(drop)
    }

    /// Whether any try has done so.
    pub fn has_started_afresh(&self, client: &mut Client, tables: &Tables, name: &str) -> Result<bool> {
        let Some(table) = self.find_table(client, tables)? else { return Ok(false) };
        let records = client
            .read_set([table.record(self.subject(name) % NOTES), self.generation.record_of(self.rank)])?;
        Ok(records.get(0, table.field::<u64>("afresh")?) > self.commits)
    }

    fn find_table(&self, client: &mut Client, tables: &Tables) -> Result<Option<Table>> {
        Ok(tables.list(client, &self.generation.guard, PURPOSE)?.pop().map(|it| it.1))
    }

    /// For a member that begins the turn of `queue`, and has made these `changes` since the last. It says whether they have moved
    /// one of the `known` bookmarks on, which those of a loop that has begun afresh do not.
    pub fn note_bookmarks(
        &self,
        client: &mut Client,
        tables: &Tables,
        queue: &Use,
        changes: &Touched,
        known: Option<&Bookmarks>,
    ) -> Result<bool> {
        let (subject, turn, spots) = (self.subject(&queue.name), queue.version.1, client.spots(changes));
        if spots.is_empty() {
            return Ok(false);
        }
        let table = provide(client, tables)?;
        let ids = spots.iter().flat_map(|&(spot, record)| [record, table.record(Note::id(subject, spot))]);
        let records = unless_dropped(client.read_set(ids.chain([queue.ledger.table.record(queue.count())])))?;
        // Members that have been through the turn already may have moved on.
        let is_timely = |it: &Records| it.get(2 * spots.len(), queue.ledger.finished) < queue.count().max(1);
        let Some(records) = records else { return Ok(false) };
        let (field, mut update, mut has_moved) =
            (table.field::<farline::Bytes>("note")?, Update::new(), false);
        for (index, &(spot, _)) in spots.iter().enumerate() {
            let value = spot.value(records.bytes(2 * index));
            let before = pages::decode::<Note>(records.get(2 * index + 1, field))?;
            let first = if (before.subject, before.spot) == (subject, spot) { before.first } else { value };
            let mut bytes = pages::encode(&Note { subject, spot, turn, value, first })?;
            bytes.resize(NOTE_BYTES, 0);
            update.set(Note::id(subject, spot), field, &bytes);
            let mut known = known.iter().flat_map(|it| &it.all);
            has_moved |= known.any(|it| it.note.spot == spot && ![it.value, it.note.first].contains(&value));
        }
        if is_timely(&records) {
            let _unconditional = insist(client, &update)?;
        }
        Ok(has_moved)
    }

    /// For a join. The earlier tries at the stage have begun the turn `last`, and left `next` as the first unfinished one.
    pub fn find_bookmarks(
        &self,
        client: &mut Client,
        tables: &Tables,
        name: &str,
        [last, next]: [u32; 2],
    ) -> Result<Option<Bookmarks>> {
        let Some(table) = self.find_table(client, tables)? else { return Ok(None) };
        let ids = (0..NOTES).map(|id| table.record(id)).chain([self.generation.record_of(self.rank)]);
        let (field, stored) = (table.field::<farline::Bytes>("note")?, client.read_set(ids)?);
        let (subject, all_tables, mut notes) = (self.subject(name), client.tables()?, BTreeMap::new());
        for id in 0..NOTES {
            let note = pages::decode::<Note>(stored.get(id as usize, field))?;
            // A field that is given the same value each time, as a count that is cleared, marks no place.
            let moves = if note.turn == 1 { note.value != 0 } else { note.value != note.first };
            if note.subject == subject && moves && note.turn + 1 >= last {
                notes.extend(
                    all_tables.iter().find_map(|it| it.record_with(note.spot)).map(|it| (id, (note, it))),
                );
            }
        }
        let Some(&ballot) = notes.keys().next() else { return Ok(None) };
        let records = client.read_set(notes.values().map(|it| it.1))?;
        let all = notes.values().enumerate().map(|(index, &(note, record))| Bookmark {
            note,
            record,
            value: note.spot.value(records.bytes(index)),
        });
        Ok(Some(Bookmarks { table, ballot, all: all.filter(|it| it.turn() <= next).collect() }))
    }
}
