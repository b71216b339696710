//! The images that a member is handed in a salvage, with which it stands in for some shards if the map opens (C8).

use super::follower::Followers;
use super::in_place::InPlace;
use super::install::install;
use crate::map::Position;
use crate::model::ids::{CutNumber, ShardId};
use crate::model::slot::STAMP_WORD;
use crate::node::context::Role;
use crate::node::store::Tables;
use crate::wire::log::Image;
use std::collections::BTreeMap;

#[derive(Debug, Default)]
pub struct Handed {
    /// The latest of each record, unless the table has one as late. No budget has room for these.
    images: BTreeMap<Position, Image>,
    /// For each shard, the earliest cut of those that the table has.
    earliest_in_place: BTreeMap<ShardId, CutNumber>,
}

impl Handed {
    /// A node that is no member yet has nothing `in_place`.
    pub fn take(&mut self, in_place: Option<&InPlace>, image: Image) {
        if let Some(as_of) = in_place.and_then(|it| it.as_of(image.at)).filter(|&as_of| as_of >= image.as_of)
        {
            let earliest = self.earliest_in_place.entry(image.at.shard).or_insert(as_of);
            *earliest = as_of.min(*earliest);
        } else if self.images.get(&image.at).is_none_or(|had| had.as_of < image.as_of) {
            self.images.insert(image.at, image);
        }
    }

    /// Writes them into the tables. Like copied slots they are from different cuts, so the stand-in replays the log from
    /// the earliest.
    pub(super) fn install(self, role: &Role, followers: &mut Followers, tables: &Tables) {
        let mut go_back = |shard, cut: CutNumber| {
            let follower = followers.get_mut(&shard).filter(|_| role.duty(shard).serves);
            follower.map(|follower| follower.applied = follower.applied.min(cut))
        };
        self.earliest_in_place.into_iter().for_each(|(shard, cut)| _ = go_back(shard, cut));
        for (Position { shard, table, offset }, mut image) in self.images {
            if let Some(store) = tables.get(table).filter(|store| image.fits(store.shape))
                && go_back(shard, image.as_of).is_some()
            {
                install(tables, store, offset, image.slot[STAMP_WORD], &mut image.slot);
            }
        }
    }
}
