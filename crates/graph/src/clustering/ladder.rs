//! The rows that a worker holds of each level up to the present one. It reads those that it lacks from the level's depot.

use anyhow::Result;
use farline_group::Depot;

use super::dealing::Packing;
use super::owners::Owners;
use super::share::{Scale, Share};
use super::state::State;
use crate::crew::Crew;

/// From the lowest level up, though some may be missing. Each share has the depot of its level.
#[derive(Default)]
pub struct Ladder(Vec<(Depot, Share)>);

impl Ladder {
    /// The present level's.
    pub fn top(&self) -> &Share {
        &self.0.last().expect("the ladder has been mended").1
    }

    /// Frees the rows of the levels that the run has left.
    pub fn prune(&mut self, state: &State) {
        self.0.retain(|(depot, _)| state.levels.iter().any(|level| level.depot == *depot));
    }

    /// Leaves this worker with the rows of its partitions of the present level.
    pub fn mend(&mut self, crew: &mut Crew, state: &State, scale: Scale) -> Result<()> {
        self.prune(state);
        let (top, below) = state.levels.split_last().expect("there is a level");
        let owners = Owners::new(top.shape, &crew.holders, crew.rank);
        let mut held = self.0.last_mut().filter(|(depot, _)| *depot == top.depot).map(|(_, share)| share);
        if let Some(share) = held.as_mut().filter(|share| share.owners.own == owners.own) {
            share.owners = owners;
            return Ok(());
        }
        crew.lap("meeting");
        let packing = Packing::new(top.shape, !below.is_empty() || state.graph.is_weighted);
        let is_lacking = |it: &usize| held.as_ref().is_none_or(|share| !share.owners.own.contains(it));
        let lacking = Vec::from_iter(owners.own.iter().copied().filter(is_lacking));
        let mut all = crew.group.withdraw_each(crew.client, top.depot, &lacking)?.into_iter();
        crew.lap("withdrawing");
        let share = Share::assemble(owners, scale, held.as_deref(), |partition| {
            Ok(packing.pile(partition, all.next().expect("it has been withdrawn")))
        })?;
        crew.lap("building rows");
        match held {
            Some(held) => *held = share,
            None => self.0.push((top.depot, share)),
        }
        Ok(())
    }
}
