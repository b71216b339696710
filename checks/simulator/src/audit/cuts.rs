//! The cuts of the epochs that go round their slow machines, as the sequencers have made them, and who has each.

use crate::Violation;
use crate::host::Host;
use crate::plan::SIZEABLE_MIN;
use crate::stage::ProcessId;
use crate::world::World;
use farline_protocol::Time;
use farline_protocol::map::{COPIES, Map, Teams};
use farline_protocol::model::bounded::{Refusals, Ruling};
use farline_protocol::model::ids::{
    BatchNumber, CutNumber, Epoch, Incarnation, MemberIndex, NodeId, WriterId,
};
use farline_protocol::model::metadata::{Cut, Metadata};
use std::collections::{BTreeMap, BTreeSet};
use std::time::Duration;

/// What is counted when a cut is applied while some member is so far behind.
const LAGS: [(Duration, &str); 4] = [
    (Duration::ZERO, "lag: a cut has closed without a member"),
    (Duration::from_millis(50), "lag: cuts have closed without a member for 50 ms"),
    (Duration::from_millis(450), "lag: cuts have closed without a member for 450 ms"),
    (Duration::from_millis(900), "lag: cuts have closed without a member for 900 ms"),
];

pub type BatchId = (WriterId, Incarnation, BatchNumber);

/// One cut, which may yet be lost with its epoch.
#[derive(Debug)]
pub struct Made {
    pub at: Time,
    pub epoch: Epoch,
    pub cut: Cut,
    /// In the order in which they are applied.
    pub batches: Vec<BatchId>,
}

#[derive(Debug, Default)]
pub struct Cuts {
    /// In the order in which they were made.
    pub made: Vec<Made>,
    /// What each epoch's cuts add up to, which shows where a writer's batches in the next begin.
    sums: BTreeMap<Epoch, Metadata>,
    /// What the arbiter has refused of each batch.
    refusals: BTreeMap<BatchId, Refusals>,
    /// The last that any member has been seen to apply.
    applied: (Epoch, CutNumber),
}

impl Cuts {
    pub fn refusals(&self, batch: BatchId) -> Refusals {
        self.refusals.get(&batch).cloned().unwrap_or_default()
    }

    /// For a fleet, which keeps no cuts and no dead nodes. To be called after each turn of a node. If that has made a cut, each
    /// member has every post of it, or three of the writer's partners have.
    pub fn audit_posts(
        &mut self,
        now: Time,
        id: ProcessId,
        hosts: &BTreeMap<ProcessId, Host>,
    ) -> Result<(), Violation> {
        let Some(map) = hosts[&id].node.map().filter(|map| map.lagging_max() > 0) else { return Ok(()) };
        self.follow(now, &hosts[&id]);
        self.refusals.clear();
        for made in std::mem::take(&mut self.made) {
            let (teams, by_id) =
                (Teams::of(map), BTreeMap::from_iter(hosts.values().map(|it| (it.member.id, it))));
            let is_backed = |batch @ (writer_id, ..): BatchId, member| {
                let has_or_had = |partner: &MemberIndex| {
                    let host = by_id.get(&map.members[partner.index()].id);
                    host.is_none_or(|it| {
                        it.node.epoch() > Some(map.epoch) || it.node.copy_of_post(batch, member).is_some()
                    })
                };
                teams.partners(writer_id).into_iter().flatten().filter(has_or_had).count() >= COPIES
            };
            if let Some(host) = hosts.values().find(|host| lacks_posts(host, &made, is_backed)) {
                return Err(format!(
                    "cut {} was made when {:?} lacked a post that too few had",
                    made.cut.number, host.id
                ));
            }
        }
        Ok(())
    }

    /// Notes the cuts that a node has made since the last call, if it is the sequencer.
    fn follow(&mut self, now: Time, Host { node, member, .. }: &Host) {
        if let Some((map, applied)) = node.map().zip(node.metadata())
            && map.members[map.sequencer().index()].id == member.id
            && node.latest_cut() > self.sums.get(&map.epoch).map(|sum| sum.cut)
        {
            let cuts = node.held_cuts().filter(|cut| cut.number > map.began);
            cuts.for_each(|cut| self.note(now, map.epoch, applied, cut));
        }
    }

    fn note(&mut self, at: Time, epoch: Epoch, applied: &Metadata, cut: &Cut) {
        let sum = self.sums.entry(epoch).or_insert_with(|| applied.clone());
        if cut.number == sum.cut.next() {
            let batches = cut.advances.iter().flat_map(|advance| {
                let (writer, session) = &sum.sessions[&advance.writer_id];
                let numbers = session.last_batch.0 + 1..=advance.batch.0;
                numbers.map(|number| (advance.writer_id, *writer, BatchNumber(number)))
            });
            self.made.push(Made { at, epoch, cut: cut.clone(), batches: batches.collect() });
            for Ruling { writer_id, batch, refusals, .. } in &cut.rulings {
                self.refusals.insert((*writer_id, sum.sessions[writer_id].0, *batch), refusals.clone());
            }
            sum.take(cut);
        }
    }
}

/// Whether a member has yet to apply a cut of its epoch, and is short of posts for that even with those that it `can_fetch`.
fn lacks_posts(
    Host { node, member, .. }: &Host,
    made: &Made,
    can_fetch: impl Fn(BatchId, NodeId) -> bool,
) -> bool {
    let is_behind = node.metadata().is_some_and(|applied| applied.cut < made.cut.number);
    let index =
        node.map().filter(|map| map.epoch == made.epoch && is_behind).and_then(|map| map.index_of(member.id));
    index.is_some_and(|index| {
        let (wanted, batches) = (made.cut.posts.of(index) as usize, made.batches.iter().copied());
        let (own, missing): (Vec<_>, Vec<_>) = batches.partition(|&batch| node.post(batch).is_some());
        own.len() < wanted
            && own.len() + missing.iter().filter(|&&it| can_fetch(it, member.id)).count() < wanted
    })
}

impl World {
    /// Whether members may lag under a map. The map's own word for that is not taken.
    pub fn goes_round(&self, map: &Map) -> bool {
        self.plan.goes_round && map.machines_of(map.active()) >= SIZEABLE_MIN
    }

    /// The nodes that are alive, and those that have crashed, as they were then.
    pub fn all_hosts(&self) -> impl Iterator<Item = &Host> + Clone {
        self.hosts.values().chain(self.dead_hosts.iter().map(|(_, host)| host))
    }

    /// The map that has ended an epoch.
    pub fn map_after(&self, epoch: Epoch) -> Option<&Map> {
        self.maps.iter().map(|(_, map)| &**map).find(|map| map.epoch > epoch)
    }

    /// The nodes that keep this very cut.
    pub fn keepers_of(&self, made: &Made) -> impl Iterator<Item = &Host> {
        let keeps = |host: &&Host| {
            host.node.epoch() == Some(made.epoch) && host.node.held_cuts().any(|cut| *cut == made.cut)
        };
        self.all_hosts().filter(keeps)
    }

    /// To be called after each turn of a node. Nobody applies a cut before three machines have it, and each member
    /// has every post of it, or could fetch that from three others.
    pub fn audit_cuts(&mut self, id: ProcessId) -> Result<(), Violation> {
        let host @ Host { node, member, .. } = &self.hosts[&id];
        let Some((map, applied)) = node.map().zip(node.metadata()).filter(|_| self.plan.goes_round) else {
            return Ok(());
        };
        if map.members[map.sequencer().index()].id == member.id && self.goes_round(map) {
            let known = self.cuts.made.len();
            self.cuts.follow(self.stage.now, host);
            self.cuts.made[known..].iter().try_for_each(|made| self.audit_exclusion(map, made))?;
        }
        if (map.epoch, applied.cut) <= self.cuts.applied {
            return Ok(());
        }
        self.cuts.applied = (map.epoch, applied.cut);
        let lag = self.longest_lag();
        LAGS.iter().for_each(|&(least, what)| self.stage.diary.add(what, (lag > least).into()));
        let made = self.cuts.made.iter().rfind(|it| (it.epoch, it.cut.number) == self.cuts.applied);
        // Once the store has its number, nothing can take its place.
        let Some(made) = made.filter(|it| self.map_after(it.epoch).is_none()) else { return Ok(()) };
        let machines = BTreeSet::from_iter(self.keepers_of(made).map(|host| self.stage[host.id].machine));
        if machines.len() < COPIES {
            return Err(format!("{id:?} applied cut {} when only {machines:?} had it", applied.cut));
        }
        // A node whose posts vanish has failed, and counts as one that had them and has crashed.
        let has_failed = |host: &Host| self.network.has_lost_posts(host.id, Time::ZERO);
        let is_backed = |batch, member| {
            let partners =
                self.all_hosts().filter(|it| it.node.copy_of_post(batch, member).is_some() || has_failed(it));
            BTreeSet::from_iter(partners.map(|host| self.stage[host.id].machine)).len() >= COPIES
        };
        match self.all_hosts().find(|host| !has_failed(host) && lacks_posts(host, made, is_backed)) {
            Some(host) => Err(format!(
                "{id:?} applied cut {} when {:?} lacked a post that too few had",
                applied.cut, host.id
            )),
            None => Ok(()),
        }
    }

    /// For how long the cuts have gone on without some member that is alive, up to the last that has been applied.
    fn longest_lag(&self) -> Duration {
        let (epoch, latest) = self.cuts.applied;
        let members = self.hosts.values().filter(|host| {
            host.node.map().is_some_and(|map| {
                map.epoch == epoch && map.index_of(host.member.id).is_some_and(|it| map.is_active(it))
            })
        });
        let lowest = members.filter_map(|host| host.node.metadata()).map(|it| it.cut).fold(latest, Ord::min);
        // A cut is made only when the last has closed.
        let made =
            self.cuts.made.iter().rev().take_while(|it| it.epoch == epoch && it.cut.number > lowest.next());
        made.last().map_or(Duration::ZERO, |first| self.stage.now - first.at)
    }

    /// The nodes that are alive and can never apply some cut, since all who had one of its posts for them have crashed.
    pub fn stranded_nodes(&self) -> impl Iterator<Item = ProcessId> {
        let is_left =
            |batch, member| self.hosts.values().any(|it| it.node.copy_of_post(batch, member).is_some());
        let stranded = move |host: &&Host| self.cuts.made.iter().any(|made| lacks_posts(host, made, is_left));
        self.hosts.values().filter(stranded).map(|host| host.id)
    }
}
