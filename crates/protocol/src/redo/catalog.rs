//! The catalog: what the redo log holds besides the records. It counts as one more shard (P2).
//!
//! Its chunks are changes in JSON, so that a later build can add a field. Its base is the change from nothing.

use crate::map::{Loss, Map};
use crate::model::ids::{CutNumber, TableId};
use crate::model::job::StateId;
use crate::model::metadata::{Metadata, Restoration};
use crate::model::rescued::{Edition, Page, Rescued};
use crate::model::table::TableEntry;
use serde::{Deserialize, Serialize};
use std::collections::BTreeMap;
use std::sync::Arc;

/// The tables after one cut.
#[derive(Clone, Debug, Default, PartialEq, Eq)]
pub struct Catalog {
    /// Their entries.
    pub tables: BTreeMap<TableId, Arc<TableEntry>>,
    /// The records among the losses that were saved.
    pub rescued: Rescued,
    /// The rest.
    pub facts: Facts,
}

/// The small parts of a catalog. All but the first two are as the [`Metadata`] has them.
#[derive(Clone, Debug, Default, PartialEq, Eq, Serialize, Deserialize)]
#[allow(missing_docs)]
pub struct Facts {
    /// How many shards the cluster has.
    pub shards: u16,
    /// The records that an operator has given up.
    pub losses: Vec<Loss>,
    pub next_table: TableId,
    pub table_changes: u64,
    pub restored_from: Option<StateId>,
    pub last_restore: Option<Box<Restoration>>,
}

#[derive(Serialize, Deserialize)]
struct Change {
    /// Those that are new, or not as they were.
    tables: Vec<Arc<TableEntry>>,
    dropped: Vec<TableId>,
    /// If they are others.
    rescued: Option<(Edition, Vec<Page>)>,
    facts: Facts,
}

impl Catalog {
    /// That of an active member.
    pub fn of(map: &Map, metadata: &Metadata) -> Catalog {
        let facts = Facts {
            shards: map.shards.len() as u16,
            losses: map.losses.clone(),
            next_table: metadata.next_table,
            table_changes: metadata.table_changes,
            restored_from: metadata.restored_from,
            last_restore: metadata.last_restore.clone(),
        };
        Catalog { tables: metadata.tables.clone(), rescued: metadata.rescued.clone(), facts }
    }

    /// All of it, for another node. The schemas' limit counts them in this form, and in JSON they may not fit in a message.
    pub(crate) fn encode(&self) -> Vec<u8> {
        postcard::to_extend(&self.difference_from(&Catalog::default()), Vec::new()).expect("it is plain data")
    }

    pub(crate) fn decode(bytes: &[u8]) -> Option<Catalog> {
        let mut catalog = Catalog::default();
        catalog.make(postcard::from_bytes(bytes).ok()?).map(|()| catalog)
    }

    /// The metadata of a cluster that begins with it, after `cut`.
    pub(crate) fn into_metadata(self, cut: CutNumber) -> Metadata {
        let Facts { next_table, table_changes, restored_from, last_restore, .. } = self.facts;
        let (tables, rescued, blank) = (self.tables, self.rescued, Metadata::new(0));
        let last_change = cut;
        Metadata {
            cut,
            last_change,
            tables,
            rescued,
            next_table,
            table_changes,
            restored_from,
            last_restore,
            ..blank
        }
    }

    /// The change that leads to it from `old`.
    pub(super) fn change_from(&self, old: &Catalog) -> Vec<u8> {
        serde_json::to_vec(&self.difference_from(old)).expect("it is plain data")
    }

    fn difference_from(&self, old: &Catalog) -> Change {
        let is_new = |entry: &&Arc<TableEntry>| old.tables.get(&entry.shape.table) != Some(entry);
        let edition = Some(self.rescued.edition()).filter(|&it| it != old.rescued.edition());
        Change {
            tables: self.tables.values().filter(is_new).cloned().collect(),
            dropped: old.tables.keys().copied().filter(|table| !self.tables.contains_key(table)).collect(),
            rescued: edition.map(|edition| (edition, self.rescued.pages().to_vec())),
            facts: self.facts.clone(),
        }
    }

    /// Makes such a change, unless it is malformed.
    pub(super) fn apply(&mut self, change: &[u8]) -> Option<()> {
        self.make(serde_json::from_slice(change).ok()?)
    }

    fn make(&mut self, Change { tables, dropped, rescued, facts }: Change) -> Option<()> {
        dropped.iter().for_each(|table| _ = self.tables.remove(table));
        self.tables.extend(tables.into_iter().map(|entry| (entry.shape.table, entry)));
        self.facts = facts;
        if let Some((edition, pages)) = rescued {
            self.rescued = Rescued::awaiting(edition);
            self.rescued.gather(0, pages);
        }
        let fits = |entry: &Arc<TableEntry>| 1 << entry.shape.shard_bits == self.facts.shards;
        (self.rescued.is_complete() && self.tables.values().all(fits)).then_some(())
    }
}
