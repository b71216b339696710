//! All that can call for a new map.

use super::casting::Casting;
use super::selection::{Fitness, View};
use crate::map::Cause;
use crate::model::ids::MemberIndex;
use crate::model::metadata::Metadata;
use std::collections::BTreeSet;

/// Why there should be a new map. The first that holds is given.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
enum Reason {
    MembersGo,
    HalfChanged,
    MemberReturns,
    NodeJoins,
    TrailerIsReplaced,
    UnsealedHaveStopped,
    OnlyLateReplicas,
    SequencerIsLate,
    ReplicasHaveCaughtUp,
    MemberIsUnneeded,
    DrainBegins,
    LogFillsOrEmpties,
    DrainEnds,
    RoomForReplicas,
    GrowthWaits,
    OthersAreSteadier,
}

impl Reason {
    const ALL: [(Reason, &str); 16] = [
        (Reason::MembersGo, "members are late or gone"),
        (Reason::HalfChanged, "the last change was left half done"),
        (Reason::MemberReturns, "a member is coming back"),
        (Reason::NodeJoins, "a node is joining"),
        (Reason::TrailerIsReplaced, "a member that trails is to be replaced"),
        (Reason::UnsealedHaveStopped, "the witnesses of an earlier map have stopped"),
        (Reason::OnlyLateReplicas, "a shard has only late replicas"),
        (Reason::SequencerIsLate, "the sequencer is late"),
        (Reason::ReplicasHaveCaughtUp, "replicas have caught up"),
        (Reason::MemberIsUnneeded, "a member is no longer needed"),
        (Reason::DrainBegins, "a node is draining"),
        (Reason::LogFillsOrEmpties, "a log has filled with images, or has room again"),
        (Reason::DrainEnds, "a node has been drained"),
        (Reason::RoomForReplicas, "there is room for more replicas"),
        (Reason::GrowthWaits, "old losses keep a table from growing"),
        (Reason::OthersAreSteadier, "steadier machines are to be the witnesses and primaries"),
    ];
}

/// What a monitor knows of the tables.
#[derive(Clone, Copy, Debug)]
pub struct Tables {
    /// The memory that one replica of one shard takes.
    pub shard_bytes: u64,
    /// Whether they have shrunk under this map, so that a replica which lacked room would find some.
    pub have_made_room: bool,
    /// Whether one waits to grow until the map has forgotten its idle losses.
    pub growth_waits: bool,
}

/// Finds out whether changes to the tables have made room under one map. Only then are they worth a new one, which
/// evicts every writer.
#[derive(Clone, Copy, Debug, Default)]
pub struct Room {
    /// The count of changes to tables when the map opened.
    table_changes: u64,
    /// A replica of this size has been found not to fit.
    too_large_bytes: Option<u64>,
}

impl Room {
    pub fn at_opening(metadata: Option<&Metadata>) -> Room {
        Room { table_changes: metadata.map_or(0, |it| it.table_changes), too_large_bytes: None }
    }

    pub fn has_been_made(&mut self, view: &View, metadata: &Metadata) -> bool {
        let (map, shard_bytes) = (view.map(), metadata.shard_bytes());
        let is_news = metadata.table_changes != self.table_changes
            && self.too_large_bytes.is_none_or(|it| shard_bytes < it);
        if !is_news || !map.makes_cuts() || (map.has_placed_every_replica() && !view.waits_for_room()) {
            return false;
        }
        let fits = map.has_room_for_a_copy(shard_bytes);
        if !fits {
            self.too_large_bytes = Some(shard_bytes);
        }
        fits
    }
}

impl View<'_> {
    /// Why there should be a new map with the `chosen` nodes active, if there should, in the words of the log.
    pub fn reason(&self, chosen: &[bool], tables: Tables, casting: &Casting) -> Option<&'static str> {
        if self.can_wait(chosen) {
            return None;
        }
        Reason::ALL
            .into_iter()
            .find(|&(reason, _)| self.holds(reason, chosen, tables, casting))
            .map(|(_, words)| words)
    }

    fn holds(&self, reason: Reason, chosen: &[bool], tables: Tables, casting: &Casting) -> bool {
        let map = self.map();
        let (mut members, mut trailing) = (map.indexes(), map.indexes().filter(|&it| !map.is_active(it)));
        match reason {
            Reason::MembersGo => map.active().any(|it| !chosen[it.index()]),
            Reason::HalfChanged => self.is_half_changed(),
            Reason::MemberReturns => trailing.any(|it| chosen[it.index()]),
            Reason::NodeJoins => chosen[map.members.len()..].contains(&true),
            Reason::TrailerIsReplaced => {
                let hopeless = self.hopeless();
                trailing.any(|it| Some(self.cause(it.index(), hopeless)) != map.cause(it))
            }
            Reason::UnsealedHaveStopped => self.still_unsealed() != map.unsealed,
            Reason::OnlyLateReplicas => map.can_relieve(&self.late(chosen), tables.shard_bytes),
            Reason::SequencerIsLate => {
                self.can_spare_take_the_cuts() || self.can_near_witness_take_the_cuts()
            }
            Reason::ReplicasHaveCaughtUp => self.have_replicas_caught_up(),
            Reason::MemberIsUnneeded => members.any(|it| {
                // The map that ends the copies will drop it too, and each change stops all the writers of a crowd.
                let can_wait = map.crowd() > 0 && map.cause(it) == Some(Cause::Lost) && map.is_rebuilding();
                self.has_ended(it.index())
                    || (map.can_let_go(it, self.floor)
                        && !can_wait
                        && !self.may_wake(it)
                        && !self.is_disk_needed(it))
            }),
            Reason::DrainBegins => map
                .members
                .iter()
                .zip(&self.detector.nodes)
                .any(|(it, seen)| it.draining != seen.member.draining),
            Reason::LogFillsOrEmpties => {
                members.any(|it| self.is_full(it.index()) != map.standings[it.index()].is_full)
            }
            Reason::DrainEnds => self.floor >= map.began && map.active().any(|it| map.is_drained(it)),
            Reason::RoomForReplicas => tables.have_made_room,
            Reason::GrowthWaits => tables.growth_waits,
            // A crowd's rebuild takes minutes, and one that goes round waits for little but its sequencer.
            Reason::OthersAreSteadier => {
                casting.is_due() && (!map.is_rebuilding() || (map.crowd() > 0 && map.may_lag()))
            }
        }
    }

    /// Whether a map of the `chosen` nodes should wait until the last has settled. Until then the map changes only for
    /// what stops the clients or slows their every step, or to begin a rebuild. But if a late member has to stay, each change
    /// takes several trips to it, and two in a row would use up the 5 s. Then a rebuild waits too.
    fn can_wait(&self, chosen: &[bool]) -> bool {
        let is_only_late =
            |node| self.fitness(node) == Fitness::LateMember && self.detector.broken_links.is_empty();
        let is_slow = !self.late(chosen).is_empty();
        let is_pressing = |node: usize| {
            let is_newly_lost = self.detector.nodes[node].is_lost
                && (self.is_active(node) || !is_slow)
                && self.map().cause(MemberIndex(node as u16)) != Some(Cause::Lost);
            is_newly_lost || (self.is_active(node) && !chosen[node] && !is_only_late(node))
        };
        let sequencer = self.statuses[self.map().sequencer().index()];
        sequencer.map_or(is_slow, |it| it.is_settling)
            && self.map().takes_updates()
            && self.log_percent() < 100
            && self.hopeless().is_none()
            && !self.is_half_changed()
            && !self.can_spare_take_the_cuts()
            && !(0..self.map().members.len()).any(is_pressing)
    }

    /// Whether the sequencer is remote, and some witness is prompt. Distance does not pass on with the cuts, as overload does.
    fn can_near_witness_take_the_cuts(&self) -> bool {
        let (map, is_prompt) = (self.map(), |it: &MemberIndex| self.fitness(it.index()) == Fitness::Wanted);
        map.makes_cuts()
            && self.detector.is_remote(map.sequencer())
            && !is_prompt(&map.sequencer())
            && map.witnesses().iter().any(is_prompt)
    }

    /// The others' new replicas may be what lets a late member step aside, so they do not wait for its own.
    fn have_replicas_caught_up(&self) -> bool {
        let followers = self.map().shards.iter().flat_map(|it| &it.followers).map(|it| it.member);
        let is_prompt = |member: &MemberIndex| self.fitness(member.index()) == Fitness::Wanted;
        let (prompt, late): (BTreeSet<_>, _) =
            followers.filter(|&it| self.map().is_active(it)).partition(is_prompt);
        let awaited = if prompt.is_empty() { late } else { prompt };
        let has_caught_up = |member: MemberIndex| {
            self.statuses[member.index()]
                .is_some_and(|it| it.inventory.copies.iter().all(|copy| copy.is_caught_up))
        };
        !awaited.is_empty() && awaited.into_iter().all(has_caught_up)
    }

    /// Whether a member that is to go has shards, and nothing is being copied.
    fn waits_for_room(&self) -> bool {
        let map = self.map();
        // One that is being replaced stays listed for a shard that has its three others, while one of those trails.
        let is_to_go = |member: MemberIndex| {
            map.members[member.index()].draining
                || (map.cause(member).is_some_and(|cause| cause != Cause::Late)
                    && map.is_irreplaceable(member))
        };
        !map.is_rebuilding()
            && map.indexes().any(|member| is_to_go(member) && map.shards_of(member).next().is_some())
    }
}
