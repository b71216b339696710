//! What a node does with its tables when a map leaves it out, and how heirs and operators come by them (R14).

use super::{Replica, not_now};
use crate::map::Map;
use crate::model::ids::{CutNumber, Epoch, ShardId};
use crate::node::applier::{Applier, Relic};
use crate::node::context::Shared;
use crate::node::recovery::rebuild;
use crate::wire::excerpt::Passage;
use crate::wire::message::Response;
use crate::wire::rescue::{Holding, Step};
use std::io;

impl Replica {
    /// R12: it comes back as a new member. R14: what it held is kept for heirs. It must have stopped.
    pub(super) fn retire(&mut self, shared: &mut Shared, map: &Map) -> io::Result<()> {
        let held = self.role.iter().flat_map(|role| role.map.shards_of(role.me));
        let backed = held.chain(self.applier.iter().flat_map(Applier::unheld_shards));
        if let Some(listed @ (parting, holder)) = self.relics.part(shared.me.id, map, backed) {
            self.install_backlog();
            let relic = match self.applier.take() {
                Some(applier) => applier.into_relic(shared, self.role.as_ref(), listed)?,
                // A founder that never heard of the first map, so that no cut has closed.
                None => (parting.cut <= CutNumber(1)).then(|| Relic::new(parting, holder)),
            };
            relic.into_iter().for_each(|relic| self.relics.keep(relic));
        }
        self.applier.take().into_iter().for_each(|applier| applier.abandon(shared));
        self.relics.review(shared, map);
        if self.relics.newest().is_none() {
            self.relics.forget_memory();
        }
        self.empty(shared);
        Ok(())
    }

    /// Installs the images that wait for their memory, since its tables are about to be relied on.
    pub(super) fn install_backlog(&mut self) {
        let (Some(role), Some(applier)) = (&self.role, &mut self.applier) else { return };
        self.backlog.drain(..).for_each(|images| rebuild::install(role, applier, &images));
        self.serving.iter_mut().for_each(|serving| serving.rebuild.install_backlog(role, applier, 0));
    }

    /// The epoch of the last map that it has acted on.
    pub fn latest_map(&self) -> Epoch {
        self.role.as_ref().map_or(self.relics.left_out, |role| role.map.epoch)
    }

    pub fn excerpt(&mut self, parting: Epoch, passage: Passage) -> Response {
        let excerpt =
            self.relics.get_mut(parting).and_then(|relic| relic.excerpt(passage, self.applier.as_ref()));
        excerpt.map_or_else(|| not_now("the node does not have that"), Response::Excerpt)
    }

    /// Takes a step of an operator's rescue under the map of `epoch`.
    pub fn rescue(&mut self, shared: &mut Shared, epoch: Epoch, holding: Holding, step: Step) -> Response {
        if self.latest_map() != epoch || self.role.as_ref().is_some_and(|role| role.takes_updates) {
            return not_now("the node is not at rest in that epoch");
        }
        self.install_backlog();
        match (holding, &self.role, &mut self.applier) {
            (Holding::Relic(parting), ..) if let Some(relic) = self.relics.get_mut(parting) => {
                relic.rescue(shared, step)
            }
            (Holding::Member, Some(role), Some(applier)) => {
                let has_all = |shard: &ShardId| {
                    role.map.complete_replicas(*shard).contains(&role.me) || self.completed.contains(shard)
                };
                applier.rescue(shared, role.map.shard_ids().filter(has_all).collect(), step)
            }
            _ => not_now("the node does not have that"),
        }
    }
}
