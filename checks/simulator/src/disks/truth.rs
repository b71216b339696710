//! Every committed state of a run, as the serving replicas have held it in memory. No log has any part in this.

use crate::audit::held;
use crate::stage::Process;
use farline_protocol::model::ids::{CutNumber, TableId};
use farline_protocol::model::table::{Place, TableEntry};
use farline_protocol::node::Node;
use farline_protocol::wire::layout;
use std::collections::{BTreeMap, BTreeSet};
use std::sync::Arc;

pub type Tables = BTreeMap<TableId, Arc<TableEntry>>;

#[derive(Debug, Default)]
pub struct Truth {
    /// Each record's versions by their stamps, which are the cuts that made them.
    versions: BTreeMap<(TableId, u64), BTreeMap<CutNumber, Vec<u64>>>,
    /// The tables after some of the cuts. Between two that agree they have not changed.
    tables: BTreeMap<CutNumber, Tables>,
    /// The cuts that have changed a record or the tables.
    changes: BTreeSet<CutNumber>,
    /// The highest cut that any node has begun to apply.
    pub highest: CutNumber,
}

pub fn places(tables: &Tables) -> impl Iterator<Item = Place> {
    tables.values().flat_map(|entry| (0..entry.shape.record_count).map(|id| entry.shape.place(id)))
}

impl Truth {
    /// Looks at the tables that a node knows of, and at its records if it `has_written` any.
    pub fn observe(
        &mut self,
        node: &Node,
        process: &Process,
        is_served: impl Fn(Place) -> bool,
        has_written: bool,
    ) {
        let Some(metadata) = node.metadata() else { return };
        self.highest = self.highest.max(metadata.cut);
        if !self.tables.contains_key(&metadata.cut) {
            let before = self.tables.get(&CutNumber(metadata.cut.0.saturating_sub(1)));
            self.changes.extend(before.is_some_and(|it| *it != metadata.tables).then_some(metadata.cut));
            self.tables.insert(metadata.cut, metadata.tables.clone());
        }
        for entry in metadata.tables.values().filter(|_| has_written) {
            let Some(region) = process.region(layout::table_region(entry.shape.table)) else { continue };
            for place in
                (0..entry.shape.record_count).map(|id| entry.shape.place(id)).filter(|&it| is_served(it))
            {
                let (Some(stamp), record) = held(&region, place) else { continue };
                let (cut, versions) =
                    (CutNumber(stamp), self.versions.entry((place.table(), place.offset())).or_default());
                if !versions.contains_key(&cut) {
                    // A replica may stamp a record that it only unlocks.
                    let before = versions.range(..cut).next_back().map(|(_, before)| before);
                    let is_change = before.map_or(record.iter().any(|&word| word != 0), |it| *it != record);
                    self.changes.extend(is_change.then_some(cut));
                    self.highest = self.highest.max(cut);
                    versions.insert(cut, record);
                }
            }
        }
    }

    /// Forgets the cuts that a salvage or a recovery has undone.
    pub fn undo_after(&mut self, kept: CutNumber) {
        let next = kept.next();
        self.versions.values_mut().for_each(|versions| drop(versions.split_off(&next)));
        drop((self.tables.split_off(&next), self.changes.split_off(&next)));
    }

    /// The first cut whose state is that of `cut`.
    pub fn last_change(&self, cut: CutNumber) -> CutNumber {
        self.changes.range(..=cut).next_back().copied().unwrap_or_default()
    }

    pub fn tables_after(&self, cut: CutNumber) -> Option<&Tables> {
        let (before, after) = (self.tables.range(..=cut).next_back()?.1, self.tables.range(cut..).next()?.1);
        (before == after).then_some(before)
    }

    /// A record after `cut`, and its stamp.
    pub fn record_after(&self, cut: CutNumber, place: Place) -> (CutNumber, Vec<u64>) {
        let versions = self.versions.get(&(place.table(), place.offset()));
        let version = versions.and_then(|versions| versions.range(..=cut).next_back());
        version
            .map_or_else(|| (CutNumber(0), vec![0; place.record_words()]), |(&stamp, it)| (stamp, it.clone()))
    }
}
