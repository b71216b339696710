//! The confirmed checkpoints on a node's disk, as a recovery must know them (P16).
//!
//! The jobs' threads keep this up to date, since the node's own must not wait for the disk.

use super::folders::{candidates, is_confirmed, is_directory};
use super::format::Manifest;
use super::mark::Mark;
use anyhow::Result;
use farline_protocol::model::job::{Marked, StateId};
use std::collections::BTreeMap;
use std::path::Path;

pub struct MarkedCheckpoints {
    all: BTreeMap<StateId, Marked>,
    has_changed: bool,
}

pub fn describe(state: StateId, folder: &Path) -> Marked {
    let Mark { last_change, earlier_origins: mut origins, .. } = Mark::read(state, folder);
    origins.extend(Manifest::read(folder).ok().and_then(|manifest| manifest.restored_from));
    Marked { state, last_change, origins }
}

impl MarkedCheckpoints {
    /// A folder that cannot be looked at counts as confirmed.
    pub fn read(directory: &Path) -> Result<MarkedCheckpoints> {
        let mut found = candidates(directory)?;
        found.retain(|(_, folder)| is_directory(folder).map_or(true, |is| is && is_confirmed(folder)));
        let all = found.into_iter().map(|(state, folder)| (state, describe(state, &folder))).collect();
        Ok(MarkedCheckpoints { all, has_changed: true })
    }

    pub fn insert(&mut self, marked: Marked) {
        self.all.insert(marked.state, marked);
        self.has_changed = true;
    }

    pub fn remove(&mut self, state: StateId) {
        self.has_changed |= self.all.remove(&state).is_some();
    }

    /// All of them, unless they are as at the last call.
    pub fn take_if_changed(&mut self) -> Option<Vec<Marked>> {
        std::mem::take(&mut self.has_changed).then(|| self.all.values().cloned().collect())
    }
}
