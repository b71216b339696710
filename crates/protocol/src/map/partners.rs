//! Each writer's *partners*: the members that keep its posts for those who are late in confirming them (E1).
//!
//! They follow from the map and the writer id alone, and a session never outlasts its map. The machines are divided into
//! *teams* of five, and the writer ids take turns among those. So a member that lacks a post of every writer has few to ask.

use super::arrangement::Map;
use crate::model::ids::{MemberIndex, WriterId};
use std::collections::BTreeSet;

/// How many partners a writer has, each on a machine of its own.
pub const PARTNERS: usize = 5;

/// The partners of all writers under one map. There are none where no member may lag.
#[derive(Clone, Debug, Default)]
pub struct Teams(Vec<[MemberIndex; PARTNERS]>);

impl Teams {
    /// The sequencer's machine is in no team, since everybody waits for that already.
    pub fn of(map: &Map) -> Teams {
        if map.lagging_max() == 0 {
            return Teams::default();
        }
        let mut machines = BTreeSet::from([&map.members[map.sequencer().index()].machine]);
        let able =
            Vec::from_iter(map.active().filter(|it| machines.insert(&map.members[it.index()].machine)));
        let team = |first| std::array::from_fn(|rank| able[(first + rank) % able.len()]);
        Teams((0..able.len()).step_by(PARTNERS).map(team).collect())
    }

    /// Every team.
    pub fn all(&self) -> &[[MemberIndex; PARTNERS]] {
        &self.0
    }

    /// Where a writer's team is among them.
    pub fn index_of(&self, writer_id: WriterId) -> Option<usize> {
        writer_id.index().checked_rem(self.0.len())
    }

    /// A writer's partners.
    pub fn partners(&self, writer_id: WriterId) -> Option<[MemberIndex; PARTNERS]> {
        self.index_of(writer_id).map(|index| self.0[index])
    }
}
