//! Which links that are down stop every cut.
//!
//! A cluster keeps its last three machines however slow they are, since slow updates are better than none. But a cut
//! that waits for a link takes no update either, and holds the reads up besides (R13). One end then has to go.

use super::selection::View;
use crate::map::Base;
use crate::model::ids::{MemberIndex, ShardId};

impl View<'_> {
    /// Whether no cut could close while `node` is active in its present role, beside the others that are `chosen`.
    pub fn is_severed(&self, node: usize, chosen: &[bool]) -> bool {
        let (map, member) = (self.map(), MemberIndex(node as u16));
        let Some(standing) = map.standings.get(node) else { return false };
        let others = || map.indexes().filter(|&other| other != member && chosen[other.index()]);
        let cannot_fetch = |shard| self.is_cut_off_from(member, shard);
        if member == map.sequencer() {
            // It calls every active member. It comes back at once in another role, in which it may need no such link.
            others().any(|other| self.misses(member, other))
        } else if map.machines_of(others().filter(|&other| self.misses(other, member))) > 1 {
            // Another sequencer would not reach it either.
            true
        } else if standing.trailing.is_none() {
            map.shard_ids().any(|shard| cannot_fetch(shard) && self.must_fetch(member, shard))
        } else {
            // It may come back with all that it needs, so it is given one try.
            standing.has_relapsed && map.shard_ids().any(cannot_fetch)
        }
    }

    /// Whether the sequencer is silent to `me`, and no other machine that is `chosen` says the same. If one does, the
    /// clients may well not reach it either.
    pub fn alone_misses_the_sequencer(&self, me: MemberIndex, chosen: &[bool]) -> bool {
        let (map, sequencer) = (self.map(), &self.detector.nodes[self.map().sequencer().index()]);
        let agrees = |other: MemberIndex| {
            map.machines_of([me, other]) > 1
                && chosen[other.index()]
                && self.statuses[other.index()]
                    .is_some_and(|it| it.unreachable.contains(&sequencer.member.id))
        };
        sequencer.is_missing() && !map.indexes().any(agrees)
    }

    /// A cut waits for no client's link. The node may have a way, such as a ferry, that its clients lack.
    fn misses(&self, from: MemberIndex, to: MemberIndex) -> bool {
        let [caller, called] = [from, to].map(|member| &self.detector.nodes[member.index()]);
        self.detector.broken_links.contains(&(from, to))
            && caller.status.as_ref().is_some_and(|status| status.missed.contains(&called.member.id))
    }

    /// Whether `member` reaches none of the other serving replicas of a shard.
    fn is_cut_off_from(&self, member: MemberIndex, shard: ShardId) -> bool {
        let mut sources = self.map().placement(shard).serving().iter().filter(|&&it| it != member).peekable();
        sources.peek().is_some() && sources.all(|&source| self.misses(member, source))
    }

    /// Whether cuts wait for what `member` fetches of a shard: images if it is a spare, or the log if it is to serve.
    fn must_fetch(&self, member: MemberIndex, shard: ShardId) -> bool {
        let (map, Some(status)) = (self.map(), self.statuses[member.index()]) else { return false };
        let copy = status.inventory.copies.iter().find(|copy| copy.shard == shard);
        if map.placement(shard).serving().contains(&member) {
            return copy.is_some();
        }
        // A spare whose replica has missed nothing finds that in its own log, and serves from the next map on.
        let is_about_to_serve = copy.is_some_and(|it| it.base == Base::Complete && it.applied >= map.began)
            && !status.unreachable.contains(&status.member.id);
        map.placement(shard).spares().contains(&member) && !is_about_to_serve
    }
}
