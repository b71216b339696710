//! Which replica of each shard is read: the one on the client's own machine or else the primary, unless another has lately been much quicker.
//!
//! The primaries are spread evenly, and if all readers went to the very quickest machines, those would be so no longer.
//! The witnesses of a large cluster are read last of all, since every read and every cut waits for them.
//! No promise depends on any of this.

use super::policy::{
    CHOICE_INTERVAL, FORGETTING, QUICKER_BY, QUICKER_RATIO, RESPONSE_MEMORY, WITNESS_HANDICAP,
};
use crate::Time;
use crate::client::context::View;
use crate::model::ids::{MemberIndex, ShardId};
use crate::timing::SILENCE_LIMIT;
use farline_verbs::Tag;
use std::time::Duration;

#[derive(Clone, Copy, Debug, Default)]
struct Pace {
    /// The mean time that it has lately taken to respond.
    usual: Duration,
    /// Whether it has done so since the last choice.
    is_fresh: bool,
    /// A request that a round has stopped waiting for, and when it was sent.
    overdue: Option<(Tag, Time)>,
    /// By how much it counts as slower than it is.
    handicap: Duration,
}

impl Pace {
    fn cost(&self) -> Duration {
        self.usual + if self.overdue.is_some() { SILENCE_LIMIT } else { self.handicap }
    }
}

fn is_about(cost: Duration, least: Duration) -> bool {
    cost <= least + least / QUICKER_RATIO + QUICKER_BY
}

#[derive(Debug, Default)]
pub struct Replicas {
    /// By shard.
    chosen: Vec<MemberIndex>,
    /// By member.
    paces: Vec<Pace>,
    /// The members whose overdue requests have ended since it was last told the time.
    returned: Vec<MemberIndex>,
    next_choice: Time,
    has_news: bool,
}

impl Replicas {
    #[inline]
    pub fn of(&self, shard: ShardId) -> MemberIndex {
        self.chosen[shard.index()]
    }

    /// For a lone read, whose cost is its messages: a replica that is `asked` already, if one is about as quick as the usual.
    /// Otherwise that, which is asked from now on.
    pub fn among(&self, view: &View, shard: ShardId, asked: &mut Vec<MemberIndex>) -> MemberIndex {
        let (usual, serving) = (self.of(shard), view.map().placement(shard).serving());
        if asked.contains(&usual) {
            return usual;
        }
        let will_do = |member: &&MemberIndex| {
            serving.contains(member) && is_about(self.cost(**member), self.cost(usual))
        };
        // The sequencer comes first in `asked`, and has the most to do.
        asked.iter().rfind(will_do).copied().unwrap_or_else(|| {
            asked.push(usual);
            usual
        })
    }

    /// How long the member has lately taken to respond.
    pub fn usual(&self, member: MemberIndex) -> Duration {
        self.paces[member.index()].usual
    }

    /// The same, with what else speaks against it.
    pub fn cost(&self, member: MemberIndex) -> Duration {
        self.paces[member.index()].cost()
    }

    pub fn note(&mut self, member: MemberIndex, took: Duration) {
        let Pace { usual, is_fresh, .. } = &mut self.paces[member.index()];
        *usual =
            if usual.is_zero() { took } else { (*usual * (RESPONSE_MEMORY - 1) + took) / RESPONSE_MEMORY };
        *is_fresh = true;
    }

    /// Has the member left alone until the request with this tag has ended, or for a second.
    pub fn avoid(&mut self, member: MemberIndex, tag: Tag, sent: Time) {
        self.paces[member.index()].overdue.get_or_insert((tag, sent));
        self.has_news = true;
    }

    /// Takes the response to a request that no round waits for. A member that fails it is left alone for the whole second.
    pub fn on_late_response(&mut self, tag: Tag) {
        let is_awaited = |pace: &Pace| pace.overdue.is_some_and(|(overdue, _)| overdue == tag);
        self.returned.extend(self.paces.iter().position(is_awaited).map(|index| MemberIndex(index as u16)));
    }

    /// To be called in each turn, before anything is asked of it.
    pub fn choose(&mut self, now: Time, view: &View) {
        let map = view.map();
        if self.chosen.is_empty() {
            self.chosen.extend(map.shard_ids().map(|shard| map.primary(shard)));
            self.paces.resize(map.members.len(), Pace::default());
            if map.is_large() {
                let remote = map.witnesses().iter().filter(|&&member| Some(member) != view.local_member);
                remote.for_each(|member| self.paces[member.index()].handicap = WITNESS_HANDICAP);
            }
        }
        while let Some(member) = self.returned.pop() {
            let overdue = self.paces[member.index()].overdue.take();
            overdue.into_iter().for_each(|(_, sent)| self.note(member, now - sent));
            self.has_news = true;
        }
        if view.laggards_max == 0 || !(self.has_news || now >= self.next_choice) {
            return;
        }
        self.has_news = false;
        if now >= self.next_choice {
            self.next_choice = now + CHOICE_INTERVAL;
            for pace in &mut self.paces {
                pace.overdue.take_if(|(_, sent)| now >= *sent + SILENCE_LIMIT);
                // Or a member that nobody asks would never be found to have recovered.
                if !std::mem::take(&mut pace.is_fresh) {
                    pace.usual = pace.usual.mul_f64(FORGETTING);
                }
            }
        }
        let cost = |member: &MemberIndex| self.paces[member.index()].cost();
        for (chosen, placement) in self.chosen.iter_mut().zip(&map.shards) {
            let serving = placement.serving().iter();
            let least = serving.clone().map(cost).min().unwrap_or_default();
            let will_do = |member: &&MemberIndex| is_about(cost(member), least);
            let local = serving.clone().filter(|&&member| Some(member) == view.local_member);
            *chosen = *local.chain(serving).find(will_do).expect("the quickest will do");
        }
    }
}
