//! What a proposal has found and keeps to: how the old epoch ends, and the map that is to follow.

use crate::map::Opened;
use crate::model::ids::{CutNumber, NodeId};
use crate::model::metadata::{Cut, Metadata};
use crate::wire::tail::Errand;
use std::collections::BTreeMap;
use std::ops::Range;
use std::sync::Arc;

/// How the old epoch ends.
#[derive(Debug)]
pub struct Last {
    /// Its cuts up to the last, from the first that some member may lack.
    pub cuts: Vec<Cut>,
    /// As it is after those.
    pub metadata: Metadata,
}

impl Last {
    /// From the last cut that is known to have settled, to the last of all, if any record may have changed in between.
    pub fn unsettled(&self) -> Option<Range<CutNumber>> {
        let cut = self.cuts.last().filter(|cut| self.metadata.last_change > cut.settled)?;
        Some(cut.settled..cut.number)
    }
}

/// A map that waits for its copies. It stands for as long as the same nodes take part, and the same of them are level.
#[derive(Debug)]
pub struct Draft {
    pub nodes: Vec<(NodeId, bool)>,
    pub opened: Arc<Opened>,
    pub errands: BTreeMap<NodeId, Vec<Errand>>,
}
