//! A column of reads: any number that are made on the same terms, from when the caller hands them over until they are delivered.
//!
//! Each read is a row. It is parted from the others only if it meets some trouble that they do not.

use super::replicas::Replicas;
use super::witnesses::Witnesses;
use crate::Time;
use crate::client::done::Row;
use crate::client::selection::Selection;
use crate::map::Map;
use crate::model::ids::MemberIndex;
use crate::model::table::Place;
use crate::wire::snapshot::Snapshot;

/// What the reads of a column have in common.
#[derive(Clone, Debug, Default, PartialEq)]
pub struct Terms {
    pub deadline: Time,
    pub selection: Option<Selection>,
    /// The state to read, once it is fixed.
    pub at: Option<Snapshot>,
    /// Whether the caller chose the state. If not, a newer one will do when it grows too old.
    pub chosen: bool,
    /// Whether that state is pinned for all their records. If so, they share no round with a read for which it is not,
    /// since a round fails as a whole.
    pub is_pinned: bool,
    /// When the engine was first driven after the caller chose a state.
    pub asked: Option<Time>,
    /// When their first round started, if they have been put off since (R13).
    pub began: Option<Time>,
    /// How often their state has grown too old before they had their records.
    pub overtaken: u8,
    /// Whether they have been with the steward in vain.
    pub is_taken_back: bool,
}

impl Terms {
    /// Reads may share a round if they agree in this.
    pub fn kind(&self) -> (Option<Snapshot>, bool, Option<&Selection>) {
        (self.at, self.is_pinned, self.selection.as_ref())
    }

    /// Whether their state is pinned for their own slots, and for no table.
    pub fn has_pinned_slots(&self) -> bool {
        self.is_pinned && self.at.is_some_and(|at| at.pinned.is_none())
    }

    /// Whether a round must ask this member for a read of these `places`.
    pub fn need(&self, map: &Map, replicas: &Replicas, member: MemberIndex, places: &[Place]) -> bool {
        let source = |place: &Place| {
            if self.at.is_none_or(|at| at.pinned.is_none()) {
                return replicas.of(place.shard);
            }
            let pinned = self.at.filter(|at| at.pinned.is_some_and(|pin| pin.covers(place.table)));
            pinned.map_or(map.primary(place.shard), |at| map.replica_for(place.shard, at.cut))
        };
        (self.at.is_none() && Witnesses::of(map).cannot_spare(member))
            || places.iter().any(|it| source(it) == member)
    }
}

#[derive(Debug, Default)]
pub struct Column {
    pub terms: Terms,
    pub rows: Vec<Row>,
    /// Those of each row in turn.
    pub places: Vec<Place>,
}

impl Column {
    /// Each row, with its places.
    pub fn reads(&self) -> impl Iterator<Item = (Row, &[Place])> {
        let mut rest = &self.places[..];
        self.rows.iter().map(move |&row| {
            let places;
            (places, rest) = rest.split_at(row.records as usize);
            (row, places)
        })
    }

    /// Another column, with these reads on the same terms.
    pub fn with<'a>(&self, reads: impl IntoIterator<Item = (Row, &'a [Place])>) -> Column {
        let mut column = Column { terms: self.terms.clone(), ..Column::default() };
        for (row, places) in reads {
            column.rows.push(row);
            column.places.extend_from_slice(places);
        }
        column
    }

    /// Takes the `chosen` reads out, as a column that may be empty.
    pub fn take(&mut self, mut chosen: impl FnMut(Row, &[Place]) -> bool) -> Column {
        let (mut taken, mut start, mut kept) = (self.with([]), 0, 0);
        let Column { rows, places, .. } = self;
        rows.retain(|&row| {
            let own = start..start + row.records as usize;
            start = own.end;
            if chosen(row, &places[own.clone()]) {
                taken.rows.push(row);
                taken.places.extend_from_slice(&places[own]);
                return false;
            }
            if kept < own.start {
                places.copy_within(own, kept);
            }
            kept += row.records as usize;
            true
        });
        places.truncate(kept);
        taken
    }

    /// Takes the reads after the first so many `rows` out.
    pub fn split_off(&mut self, rows: usize) -> Column {
        let records = self.rows[..rows].iter().map(|row| row.records as usize).sum();
        Column {
            terms: self.terms.clone(),
            rows: self.rows.split_off(rows),
            places: self.places.split_off(records),
        }
    }

    /// A column for each of its reads.
    pub fn into_singles(self) -> Vec<Column> {
        if self.rows.len() == 1 { vec![self] } else { self.reads().map(|read| self.with([read])).collect() }
    }
}

/// How many of the first reads, with these numbers of records, have no more than `room` in all. And how many they have.
#[inline]
pub fn fitting(lengths: impl Iterator<Item = u32>, room: usize) -> (usize, usize) {
    let mut fit = (0, 0);
    for length in lengths {
        if fit.1 + length as usize > room {
            break;
        }
        fit = (fit.0 + 1, fit.1 + length as usize);
    }
    fit
}
