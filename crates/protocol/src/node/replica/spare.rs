//! What a member is asked because it is a spare, or has been one, or is to stand in for a shard that is salvaged (C8).

use super::{Membership, Replica, not_now};
use crate::Time;
use crate::map::Position;
use crate::model::ids::{CutNumber, Epoch};
use crate::model::rescued::{Edition, Page, Rescued};
use crate::model::table::Place;
use crate::node::context::RpcId;
use crate::node::recovery::handed::Handed;
use crate::wire::imaging::ImageQuestion;
use crate::wire::log::Image;
use crate::wire::message::Response;

impl Replica {
    /// Gets an image of each record that some batches change. `None` means that the response comes then.
    pub fn fetch_images(&mut self, now: Time, rpc: RpcId, question: ImageQuestion) -> Option<Response> {
        let spare =
            self.under(question.cluster, question.epoch).filter(|it| it.role.spares.contains(&it.role.me));
        let Some(serving) = spare.and_then(|it| it.serving.as_mut()) else {
            return Some(not_now("the node is not serving as a spare in that epoch"));
        };
        serving.foresight.ask(now, rpc, question);
        None
    }

    pub fn image(&self, place: Place) -> Option<Vec<u64>> {
        let (Membership { images, applier, .. }, Place { shard, table, offset, .. }) =
            (self.membership.as_ref()?, place);
        Some(images.get(&applier.tables, Position { shard, table, offset })?.slot)
    }

    pub fn list_images(&self, epoch: Epoch, from: Position, since: CutNumber) -> Response {
        match self.membership.as_ref().filter(|_| self.is_sealed_for(epoch)) {
            Some(Membership { images, applier, .. }) => {
                Response::Images(images.list(&applier.tables, from, since))
            }
            None => not_now("a later step has come first"),
        }
    }

    /// Keeps images for the shards that it stands in for if `epoch` opens.
    pub fn take_images(&mut self, epoch: Epoch, images: Vec<Image>) -> Response {
        if !self.is_sealed_for(epoch) {
            return not_now("a later step has come first");
        }
        let in_place = self.membership.as_ref().map(|membership| &membership.images.in_place);
        self.handed.take_if(|(proposed, _)| *proposed != epoch);
        let (_, handed) = self.handed.get_or_insert_with(|| (epoch, Handed::default()));
        images.into_iter().for_each(|image| handed.take(in_place, image));
        Response::Done
    }

    /// Gathers the names of the records that count as rescued if `epoch` opens.
    pub fn take_rescued(&mut self, epoch: Epoch, edition: Edition, first: u64, pages: Vec<Page>) -> Response {
        // A salvage's own edition follows the one before, of which a page may come late.
        let has_later = self.rescued.edition().epoch == epoch && edition.epoch != epoch;
        if !self.is_sealed_for(epoch) || has_later {
            return not_now("a later step has come first");
        }
        if self.rescued.edition() != edition {
            self.rescued = Rescued::awaiting(edition);
        }
        if let Some(membership) = &self.membership {
            self.rescued.complete_from(&membership.applier.metadata.rescued);
        }
        self.rescued.gather(first, pages);
        Response::PagesHeld(edition, self.rescued.pages_held())
    }

    pub fn list_rescued(&self, edition: Edition, first: u64) -> Response {
        match self.metadata().filter(|metadata| metadata.rescued.edition() == edition) {
            Some(metadata) => Response::Pages(first, metadata.rescued.pages_from(first)),
            None => not_now("the node has other names of rescued records"),
        }
    }
}
