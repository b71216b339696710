//! Brings replicas up to date, in one way for all: a base, and then the log.
//!
//! A member that trails has its base already. A new replica gets one by `copying`, and some older versions by `carrying`.
//! Either then goes on by `replay` of the `log` that the shard's holders keep, until a map makes it a serving replica and it has
//! applied the last cut before that map.
//!
//! A spare has no base. So it keeps `images` of the records that change, which it finds by `foresight` and gets by `fetching`, and from which a
//! salvage can make a base, once they have been `handed` to a stand-in. A spare that is also the new replica keeps them
//! `in_place`.
//!
//! Where members may lag, a new holder first makes a `tail_copy` of the log that some old holder may lack.

mod carrying;
mod copying;
mod fetching;
mod follower;
pub mod foresight;
pub mod handed;
pub mod images;
mod in_place;
mod install;
pub mod log;
mod pace;
mod replay;
mod search;
pub mod tail_copy;

use crate::Time;
use crate::map::{Base, Inventory, StandIn};
use crate::model::ids::{CutNumber, MemberIndex, ShardId};
use crate::model::metadata::Metadata;
use crate::node::applier::Applier;
use crate::node::context::{Role, Settings, Shared, purpose};
use crate::node::store::Tables;
use crate::wire::tags::Label;
use copying::Copier;
use farline_verbs::Outbox;
use farline_verbs::rules::Rule;
use follower::{Follower, Followers};
use handed::Handed;
use in_place::InPlace;
use replay::Replayer;
use std::io;

#[derive(Debug)]
pub struct Recovery {
    /// The replicas on this node that are not in step with the cuts.
    followers: Followers,
    copier: Copier,
    replayer: Replayer,
}

/// What a node had when its last epoch ended.
#[derive(Clone, Copy, Debug)]
pub struct Past<'a> {
    pub role: Option<&'a Role>,
    /// The last cut that its serving replicas applied.
    pub applied: CutNumber,
}

impl Recovery {
    pub fn new(settings: &Settings) -> Recovery {
        Recovery { followers: Followers::new(), copier: Copier::new(settings), replayer: Replayer::default() }
    }

    /// Takes up this node's place in a new map. Copies and replay go on from where they were.
    pub fn begin(
        &mut self,
        shared: &mut Shared,
        role: &Role,
        past: Past,
        stand_ins: &[(ShardId, StandIn)],
        metadata: &Metadata,
        tables: &mut Tables,
    ) {
        self.copier.restart();
        self.replayer.restart();
        for shard in role.map.shard_ids() {
            let since = past.role.and_then(|old| old.map.placement(shard).since_of(old.me));
            let served = since.map(|since| Follower { since, ..Follower::complete(past.applied) });
            let had = self.followers.remove(&shard).or(served);
            if role.map.placement(shard).replicas().all(|member| member != role.me) {
                if had.is_some() {
                    tables.give_back(shard);
                }
                continue;
            }
            let follower = had.unwrap_or_else(|| {
                tables.take_shard(shard);
                // Such a stand-in may have been chosen though it has no room, and nothing touches its lost records.
                if !(role.duty(shard).serves && stand_ins.contains(&(shard, StandIn::Empty))) {
                    tables.prefault(shared, shard);
                }
                // R12: a new process has nothing, whatever an earlier one at its address had.
                if !Rule::R12.holds() && role.duty(shard).serves {
                    return Follower::complete(role.map.began);
                }
                Follower::empty(shard, metadata, tables)
            });
            self.followers.insert(shard, follower.in_new_epoch());
        }
        for (&shard, follower) in self.followers.iter_mut().filter(|(shard, _)| role.duty(**shard).serves) {
            match (stand_ins.iter().find(|it| it.0 == shard), follower.base, follower.old_base) {
                (Some((_, StandIn::Empty)), ..) => *follower = Follower::complete(role.map.began),
                (Some((_, StandIn::PartialCopy)), ..) => *follower = Follower::complete(follower.applied),
                (None, Base::Partial { .. }, Some(applied)) => *follower = Follower::complete(applied),
                (None, ..) => {}
            }
            // C7: images pass over versions, so the map must not vouch for any. No record changes until it has caught up.
            follower.search.takes_images =
                role.map.placement(shard).since_of(role.me) == Some(role.map.began);
        }
    }

    /// C8: gives a stand-in the images that it was handed.
    pub fn install(&mut self, role: &Role, tables: &Tables, handed: Handed) {
        handed.install(role, &mut self.followers, tables);
    }

    /// The shards of which it is a spare, and whose slots it may overwrite, since they vouch for no snapshot (C7).
    pub fn shards_for_images(&self, role: &Role) -> Vec<ShardId> {
        let new = self.followers.iter().filter(|(_, follower)| follower.since == CutNumber::END);
        new.map(|(&shard, _)| shard).filter(|&shard| role.duty(shard).is_spare()).collect()
    }

    /// C4: returns whether every replica that the map has serving here has applied all the cuts before this epoch.
    /// From then on the applier keeps them up to date.
    pub fn hand_over_serving_replicas(&mut self, role: &Role) -> bool {
        self.followers.retain(|&shard, follower| {
            let is_level = follower.base == Base::Complete && follower.applied >= role.map.began;
            !(role.duty(shard).serves && (is_level || !Rule::C4.holds()))
        });
        !self.followers.keys().any(|&shard| role.duty(shard).serves)
    }

    pub fn on_response(&mut self, now: Time, label: Label, words: Option<&[u64]>) {
        match label.purpose {
            purpose::COPY => self.copier.on_response(now, label, words),
            _ => self.replayer.on_response(label, words),
        }
    }

    /// A member that `is_sealed` has said what it has, and must not give any of it up.
    pub fn drive(
        &mut self,
        shared: &mut Shared,
        role: &Role,
        is_sealed: bool,
        applier: &mut Applier,
        in_place: &InPlace,
        outbox: &mut Outbox,
    ) -> io::Result<()> {
        if self.followers.is_empty() {
            return Ok(());
        }
        let Applier { metadata, tables, .. } = &*applier;
        for (&shard, follower) in &mut self.followers {
            // One that serves is not copied in this epoch. Its report has its member set aside for that.
            if follower.search.has_failed(role) && !is_sealed {
                tracing::info!(%shard, applied = %follower.applied, "copying a shard again, since nobody has the log that it needs");
                follower.copy_afresh(shard, metadata, tables);
            }
        }
        let awaited = self.awaited(shared, role, is_sealed);
        // Only an active member knows the tables as of a recent cut, which a copy must start from.
        if role.is_active && !is_sealed && awaited.is_empty() {
            self.copier.drive(shared, role, &mut self.followers, applier, in_place, outbox);
        }
        self.replayer.drive(shared, role, &mut self.followers, &awaited, applier, outbox)
    }

    /// The followers that every operation waits for, which therefore have the link to themselves. They are those that
    /// serve, or that will once the map for which this node has been sealed has opened.
    fn awaited(&self, shared: &Shared, role: &Role, is_sealed: bool) -> Vec<ShardId> {
        let is_gone = |member: &MemberIndex| shared.gone.contains(&role.map.members[member.index()].id);
        let will_serve =
            |shard| is_sealed && !role.is_active && role.map.placement(shard).serving().iter().all(is_gone);
        self.followers.keys().copied().filter(|&shard| role.duty(shard).serves || will_serve(shard)).collect()
    }

    /// Whether some follower has long waited for its slots or its log.
    pub fn is_stalled(&self, now: Time) -> bool {
        self.copier.is_stalled(now) || self.followers.values().any(|follower| follower.search.is_stalled(now))
    }

    /// Adds what it has to `inventory`.
    pub fn list(&self, inventory: &mut Inventory) {
        inventory.copies.extend(self.followers.iter().map(|(&shard, follower)| follower.report(shard)));
    }

    /// How much it has yet to copy.
    pub fn uncopied_bytes(&self, tables: &Tables) -> u64 {
        let parts = self.followers.values().flat_map(|follower| follower.uncopied(tables));
        parts.map(|(_, range)| range.end - range.start).sum()
    }
}
