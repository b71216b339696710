//! The audit of a cluster that goes round its slow machines, where an update is acknowledged before its holders all have
//! its records whole.
//!
//! From then until they do, each of its changes and their cut are on three machines, and whichever two machines crash, the
//! rest have all that it takes to put the record together. All of that is read in the nodes' tables, images, logs, inboxes,
//! partners' copies and tails. A node that has crashed is read as it was then, since its crash is one of the two. If it had
//! crashed before the update was sent, that excuses only the loss of all the record's other holders.

use super::cuts::{BatchId, Made};
use super::{Addition, image, replayed};
use crate::Violation;
use crate::host::Host;
use crate::network::paths::machine_of;
use crate::stage::{Machine, ProcessId};
use crate::world::World;
use farline_protocol::map::{COPIES, Map, Member};
use farline_protocol::model::table::Place;
use farline_protocol::node::Node;
use std::collections::BTreeSet;

/// An acknowledged change that fewer than three machines have in a whole record.
#[derive(Clone, Copy, Debug)]
pub struct Unsettled {
    addition: Addition,
    /// Its cut, by its place among all, and its batch. They are not known if no post of it was left to be found.
    origin: Option<(usize, BatchId)>,
}

type Machines = BTreeSet<Machine>;

/// Where a change is.
#[derive(Debug)]
struct Copies {
    /// In the whole record.
    whole: Machines,
    /// In a holder's own inbox, which is of use to nobody else.
    posted: Machines,
    /// In a partner's copy of a holder's post, which is of use to that holder alone. The partner comes first.
    backed: BTreeSet<(Machine, Machine)>,
    logged: Machines,
    /// Who keeps its cut, for as long as no later map says that the cut has happened.
    cut: Option<Machines>,
}

impl Copies {
    fn all(&self) -> Machines {
        [&self.whole, &self.posted, &self.partners(), &self.logged].into_iter().flatten().copied().collect()
    }

    fn partners(&self) -> Machines {
        self.backed.iter().map(|&(partner, _)| partner).collect()
    }

    /// Whether a `holder` that has the record can come by the change without the `crashed` machines.
    fn reach(&self, holder: Machine, crashed: [Machine; 2]) -> bool {
        let survives = |machines: &Machines| machines.iter().any(|it| !crashed.contains(it));
        let has_entries = self.posted.contains(&holder)
            || self.backed.iter().any(|(partner, it)| *it == holder && !crashed.contains(partner));
        self.whole.contains(&holder)
            || survives(&self.logged)
            || (has_entries && self.cut.as_ref().is_none_or(survives))
    }
}

impl World {
    /// Takes a change that has just been acknowledged, and is whole on too few machines. Returns whether an epoch that goes
    /// round may have taken it.
    pub(super) fn note_unsettled(&mut self, addition: Addition) -> bool {
        let first = self.cuts.made.partition_point(|it| it.at < addition.sent);
        let has_happened =
            |it: &Made| self.map_after(it.epoch).is_none_or(|next| it.cut.number <= next.began);
        let cuts = (first..).zip(&self.cuts.made[first..]).filter(|(_, it)| has_happened(it));
        let mut batches =
            cuts.flat_map(|(index, it)| it.batches.iter().map(move |&batch| (index, batch))).peekable();
        if batches.peek().is_none() {
            return false;
        }
        // A later batch may overwrite the cell with a value that has the bit too, so it is the first.
        let origin = batches.find(|&(_, batch)| {
            self.all_hosts().any(|host| {
                self.is_posted(host, batch, addition)
                    || !self.backed_holders(host, batch, addition).is_empty()
            })
        });
        self.stage.diary.count("audit: a change is acknowledged before it is whole on three machines");
        self.unsettled.push(Unsettled { addition, origin });
        self.watch.unsettled_changes += 1;
        true
    }

    /// Audits the records that have such changes, if they are `chosen`, and forgets the changes that are whole on three by now.
    pub fn audit_unsettled(&mut self, chosen: impl Fn(Place) -> bool) -> Result<(), Violation> {
        let mut rest = std::mem::take(&mut self.unsettled);
        while let Some(place) = rest.first().map(|it| it.addition.place) {
            let mut changes = Vec::from_iter(rest.extract_if(.., |it| it.addition.place == place));
            if chosen(place) {
                // Whether it was rightly given up is for the audit of the salvage to say.
                let is_salvaged = |it: &Unsettled| {
                    let mut maps = self.maps[it.addition.served..].iter().map(|(_, map)| &map.losses);
                    let before = maps.next();
                    maps.flatten().any(|loss| {
                        loss.from.shard == place.shard() && !before.is_some_and(|it| it.contains(loss))
                    })
                };
                changes.retain(|it| self.whole_copies(it.addition).len() < COPIES && !is_salvaged(it));
                self.audit_record(place, &changes)?;
            }
            self.unsettled.extend(changes);
        }
        Ok(())
    }

    fn audit_record(&mut self, place: Place, changes: &[Unsettled]) -> Result<(), Violation> {
        let Some(oldest) = changes.iter().map(|it| it.addition).min_by_key(|it| it.sent) else {
            return Ok(());
        };
        // A node that has confirmed posts which are not there has failed, so its machine is one of the two.
        let failed = self.machines(|host| self.network.has_lost_posts(host.id, oldest.sent));
        let copies = Vec::from_iter(changes.iter().map(|change| self.copies(change)));
        for (Unsettled { addition: Addition { update, cell, .. }, origin }, copies) in
            changes.iter().zip(&copies)
        {
            let is_backed_only = (&copies.whole | &copies.posted).len() < COPIES && !copies.backed.is_empty();
            self.stage.diary.add("audit: a change relies on its partners", is_backed_only.into());
            if (&copies.all() | &failed).len() < COPIES
                || copies.cut.as_ref().is_some_and(|it| it.len() < COPIES)
            {
                let origin = origin.map(|(cut, batch)| (self.cuts.made[cut].cut.number, batch));
                return Err(format!(
                    "{update:?} was acknowledged when {cell:?} had it only in {copies:?}, by {origin:?}"
                ));
            }
        }
        let holders =
            self.machines(|host| self.has_record(host, oldest) && !self.is_made_up_for(host, oldest));
        let living = self.machines(|host| self.has_record(host, oldest) && !self.had_crashed(host, oldest));
        let machines = Vec::from_iter(self.machines(|_| true));
        let pairs = machines
            .iter()
            .flat_map(|&one| machines.iter().filter(move |&&it| it > one).map(move |&it| [one, it]));
        for crashed in pairs.filter(|pair| failed.iter().all(|it| pair.contains(it))) {
            let is_any_living = living.iter().any(|it| !crashed.contains(it));
            let mut left = if is_any_living { &living } else { &holders }
                .iter()
                .chain(copies.iter().flat_map(|it| &it.whole))
                .filter(|it| !crashed.contains(it));
            if !left.any(|&holder| copies.iter().all(|it| it.reach(holder, crashed))) {
                let updates = Vec::from_iter(changes.iter().map(|it| it.addition.update));
                return Err(format!(
                    "{updates:?} was acknowledged when crashes of {crashed:?} would lose {place:?}: {holders:?} have the \
                     record, and its changes are in {copies:?}"
                ));
            }
        }
        Ok(())
    }

    fn machines(&self, chosen: impl Fn(&Host) -> bool) -> Machines {
        self.all_hosts().filter(|host| chosen(host)).map(|host| self.stage[host.id].machine).collect()
    }

    fn copies(&self, &Unsettled { addition, origin }: &Unsettled) -> Copies {
        let made =
            origin.map(|(cut, _)| &self.cuts.made[cut]).filter(|it| self.map_after(it.epoch).is_none());
        // What has been copied for a new map counts, but is watched until its node has made that its own.
        let has_copied = |host: &Host| {
            let slot = host.node.copied_image(addition.place);
            slot.is_some_and(|it| {
                self.is_in(addition, &replayed(addition.place, |slot| slot.copy_from_slice(&it)))
            })
        };
        let backed = |partner: &Host| {
            let holders =
                origin.into_iter().flat_map(|(_, batch)| self.backed_holders(partner, batch, addition));
            Vec::from_iter(holders.map(|holder| (self.stage[partner.id].machine, holder)))
        };
        Copies {
            whole: &self.whole_copies(addition) | &self.machines(has_copied),
            posted: self
                .machines(|host| origin.is_some_and(|(_, batch)| self.is_posted(host, batch, addition))),
            backed: self.all_hosts().flat_map(backed).collect(),
            logged: self.machines(|host| {
                self.gives(host, addition, Node::replay_logged)
                    || self.gives(host, addition, Node::replay_copied)
            }),
            cut: made.map(|it| self.keepers_of(it).map(|host| self.stage[host.id].machine).collect()),
        }
    }

    /// Whether a node has been a holder since the update was sent, and has the whole record as of some cut.
    fn has_record(
        &self,
        Host { node, member, id, .. }: &Host,
        Addition { place, served, .. }: Addition,
    ) -> bool {
        let mut maps = self.maps[served..].iter().map(|(_, map)| map);
        let has_held = maps.any(|map| {
            map.index_of(member.id).is_some_and(|it| map.placement(place.shard()).holders.contains(&it))
        });
        let serves = node.map().is_some_and(|map| super::holders(map, place.shard()).contains(&member.id));
        let has_replica =
            (serves || node.has_complete_copy(place)) && self.table_region(*id, place.table()).is_some();
        has_held && (has_replica || image(node, place).is_some())
    }

    /// Whether a node had crashed before the update was sent, and a map has opened without it since. The new holders must
    /// then have what it would have had (E6), so its crash is no longer one of the two.
    fn is_made_up_for(&self, host: &Host, addition: Addition) -> bool {
        let leaves_it_out = |map: &Map| map.index_of(host.member.id).is_none_or(|it| !map.is_active(it));
        self.had_crashed(host, addition)
            && self.maps[addition.served..].iter().any(|(_, map)| leaves_it_out(map))
    }

    fn had_crashed(&self, host: &Host, Addition { sent, .. }: Addition) -> bool {
        self.dead_hosts.iter().any(|(died, it)| it.id == host.id && *died < sent)
    }

    fn is_posted(&self, host: &Host, batch: BatchId, addition: Addition) -> bool {
        self.gives(host, addition, |node, place, slot| {
            node.post(batch).iter().for_each(|it| it.replay(place, &self.cuts.refusals(batch), slot))
        })
    }

    /// The holders for which a partner has a whole copy of the post, in a batch that makes the change.
    fn backed_holders(&self, partner: &Host, batch: BatchId, addition: Addition) -> Vec<Machine> {
        let Some(map) = partner.node.map() else { return Vec::new() };
        let holders = map.placement(addition.place.shard()).holders.iter().map(|it| &map.members[it.index()]);
        let is_backed = |holder: &&Member| {
            self.gives(partner, addition, |node, place, slot| {
                node.copy_of_post(batch, holder.id)
                    .iter()
                    .for_each(|it| it.replay(place, &self.cuts.refusals(batch), slot))
            })
        };
        holders.filter(is_backed).map(|holder| machine_of(holder.address)).collect()
    }

    /// Whether the edits that `replay` finds on a node make the change.
    fn gives(&self, host: &Host, addition: Addition, replay: impl Fn(&Node, Place, &mut [u64])) -> bool {
        self.is_in(addition, &replayed(addition.place, |slot| replay(&host.node, addition.place, slot)))
    }

    /// The nodes that are alive and have the unsettled change which is on fewest, those with the whole record first.
    pub fn keepers_of_unsettled(&self) -> Vec<ProcessId> {
        let alive = |machine| self.hosts.keys().copied().find(|&id| self.stage[id].machine == machine);
        let keepers = self.unsettled.iter().map(|it| self.copies(it)).map(|copies| {
            let others = &(&copies.partners() | &copies.posted) - &copies.whole;
            Vec::from_iter(copies.whole.into_iter().chain(others).filter_map(alive))
        });
        keepers.filter(|it| !it.is_empty()).min_by_key(Vec::len).unwrap_or_default()
    }
}
