//! The rows that a worker holds of each level up to the present one, and how it comes by those that it lacks.
//!
//! The store has only the graph's own edges. The rows of a lost partition of level 0 are dealt again from those, and the
//! rows of any higher one are contracted again from the level below, whose table says which vertices belong to it.

use anyhow::Result;

use super::dealing::Hand;
use super::level::{Level, Role};
use super::owners::Owners;
use super::share::{Scale, Share};
use super::state::{Outline, State};
use super::{contracting, grouping};
use crate::crew::Crew;
use crate::edges::Edges;

/// By depth. Each share has the origin of its level.
#[derive(Default)]
pub struct Ladder(Vec<((u32, u64), Share)>);

impl Ladder {
    /// The present level's.
    pub fn top(&self) -> &Share {
        &self.0.last().expect("the ladder has been mended").1
    }

    /// Frees the rows of all but the lowest `levels`.
    pub fn truncate(&mut self, levels: usize) {
        self.0.truncate(levels);
    }

    /// Adds a new level, of which each worker brings any edges.
    pub fn extend(&mut self, crew: &mut Crew, outline: Outline, edges: Edges) -> Result<()> {
        let mut hand = Hand::new(outline.shape, true);
        hand.deal(crew, edges, &vec![true; outline.shape.partitions()])?;
        let owners = Owners::new(outline.shape, &crew.holders, crew.rank);
        self.0.push((outline.origin, Share::assemble(owners, self.top().scale, None, hand)));
        Ok(())
    }

    /// Leaves every worker with the rows of its partitions, on each level. If any are missing on level 0,
    /// every worker's `input` must give its share of the graph's edges.
    pub fn mend(
        &mut self,
        crew: &mut Crew,
        state: &State,
        scale: Scale,
        mut input: impl FnMut(&mut Crew) -> Result<Edges>,
    ) -> Result<()> {
        let valid = self.0.iter().zip(&state.levels).take_while(|(held, outline)| held.0 == outline.origin);
        self.truncate(valid.count());
        for (depth, &Outline { shape, origin, .. }) in state.levels.iter().enumerate() {
            let owners = Owners::new(shape, &crew.holders, crew.rank);
            let held = self.0.get(depth).map_or(&[][..], |(_, share)| &share.owners.own);
            let missing = Vec::from_iter(owners.own.iter().copied().filter(|it| !held.contains(it)));
            let mut wanted = vec![false; shape.partitions()];
            crew.gather(missing)?.into_iter().flatten().for_each(|partition| wanted[partition] = true);

            let mut hand = Hand::new(shape, depth > 0 || state.graph.is_weighted);
            if wanted.contains(&true) {
                let edges = match depth.checked_sub(1) {
                    None => input(crew)?,
                    Some(below) => {
                        let share = &self.0[below].1;
                        let level = Level::open(crew, Role::Communities, below, share.owners.shape)?;
                        let coarse = grouping::coarse_vertices_of(crew, &level, share.owners.vertices())?;
                        contracting::contract(crew, &level, share, &coarse, Some((shape, &wanted)))?.edges
                    }
                };
                hand.deal(crew, edges, &wanted)?;
            }
            let before = (depth < self.0.len()).then(|| self.0.remove(depth).1);
            self.0.insert(depth, (origin, Share::assemble(owners, scale, before, hand)));
        }
        Ok(())
    }
}
