//! The marks of a whole level, for a pass over its edges while nothing moves. No visit decides by them.
//!
//! Each owner has just read its own from the store. Where a level has few vertices beside one worker's edges, to pass those
//! round costs far less than a read for each edge.

use anyhow::Result;

use super::level::{Entry, Marks};
use super::owners::Owners;
use crate::crew::Crew;

/// With more vertices than this for each of a worker's edges, an atlas would take more bytes than those reads.
const VERTICES_PER_EDGE_MAX: u64 = 3;

pub struct Atlas {
    pub labels: Vec<u32>,
    /// Empty if they are the labels.
    groups: Vec<u32>,
}

impl Atlas {
    /// From this worker's `entries` of a level with so many `edges`, if that is worth it. All workers call this together.
    pub fn gather(crew: &mut Crew, owners: &Owners, edges: u64, entries: &[Entry]) -> Result<Option<Self>> {
        if u64::from(owners.shape.vertices) * crew.size as u64 > VERTICES_PER_EDGE_MAX * edges {
            return Ok(None);
        }
        let labels = Vec::from_iter(entries.iter().map(|entry| entry.label));
        let mut groups = Vec::from_iter(entries.iter().map(|entry| entry.group));
        if groups == labels {
            groups.clear();
        }
        let all = crew.gather((labels, groups))?;
        let labels = owners.join(all.iter().map(|(labels, _)| &labels[..]));
        let groups = match all.iter().all(|(_, groups)| groups.is_empty()) {
            true => Vec::new(),
            false => owners.join(all.iter().map(|(labels, it)| &if it.is_empty() { labels } else { it }[..])),
        };
        crew.lap("gathering the labels");
        Ok(Some(Self { labels, groups }))
    }

    pub fn look_up(&self, vertices: &[u32], marks: &mut Vec<Marks>) {
        let labels = vertices.iter().map(|&it| self.labels[it as usize]);
        match self.groups.is_empty() {
            true => marks.extend(labels.map(|label| Marks { label, group: label })),
            false => marks.extend(
                labels.zip(vertices).map(|(label, &it)| Marks { label, group: self.groups[it as usize] }),
            ),
        }
    }
}
