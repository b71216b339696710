//! Follows the nodes once their power has been cut, and requires that each recovery is one that the rules allow.
//!
//! The other audits know of one cluster only, and are over by then.

use super::clerk::Clerk;
use super::truth::places;
use crate::Violation;
use crate::audit::held;
use crate::stage::{Machine, ProcessId};
use crate::world::World;
use farline_protocol::map::{Map, Member};
use farline_protocol::model::ids::{CutNumber, MemberIndex};
use farline_protocol::model::metadata::Metadata;
use farline_protocol::model::receipt::Receipt;
use farline_protocol::model::rescued::Rescued;
use farline_protocol::model::table::Place;
use farline_protocol::wire::layout;
use std::collections::BTreeSet;
use std::sync::Arc;

/// Records, each with its words unless nobody knows them.
type Records = Vec<(Place, Option<Vec<u64>>)>;

#[derive(Debug, Default)]
pub struct Darkness {
    pub clerk: Option<Clerk>,
    /// Every cut up to this one must come back.
    pub owed: Option<CutNumber>,
    /// The machines whose disks may have lost something, or are away, since the last cut that became durable without them.
    pub struck: BTreeSet<Machine>,
    /// The highest cut when the last of those was struck.
    pub struck_at: CutNumber,
    /// Whether some process since the last recovery is on no label, through a fault of its disk.
    pub has_unrecorded: bool,
    /// The members that have outlived the last power cut.
    pub survivors: BTreeSet<ProcessId>,
    /// Whether the operator has given an order since the last recovery, and whether that may lose what was durable.
    pub order: Option<bool>,
    /// The first map of the last recovery, and each record that it has not lost.
    pub comeback: Option<(Arc<Map>, Records)>,
    /// The members whose memory has been compared with that.
    pub compared: BTreeSet<ProcessId>,
}

impl World {
    /// Follows each turn of a node, before the truth has had a look at it.
    pub(super) fn audit_comeback(&mut self, id: ProcessId) -> Result<(), Violation> {
        let node = &self.hosts[&id].node;
        let Some((map, metadata)) = node.map().zip(node.metadata()) else { return Ok(()) };
        // Founders with empty disks may draw a map, which does no harm until its cluster serves.
        let is_in_use = metadata.receipt.as_ref().is_some_and(|it| !it.foundings.is_empty())
            || self
                .config_store
                .value()
                .map()
                .is_some_and(|it| it.cluster == map.cluster && !self.config_store.value().is_unused);
        if is_in_use && self.maps.iter().all(|(_, known)| known.cluster != map.cluster) {
            self.note_comeback(Arc::new(map.clone()), &metadata.clone())?;
        }
        let (host, darkness) = (&self.hosts[&id], self.darkness.as_mut().expect("the power has been cut"));
        let Some((map, records)) = darkness.comeback.as_ref().filter(|(map, _)| host.node.map() == Some(map))
        else {
            return Ok(());
        };
        if !darkness.compared.insert(id) {
            return Ok(());
        }
        let me = map.index_of(host.member.id).expect("it has metadata");
        for (place, committed) in
            records.iter().filter(|it| map.placement(it.0.shard()).serving().contains(&me))
        {
            let region = self.stage[id].region(layout::table_region(place.table()));
            let region = region.ok_or("a member lacks a table that has come back")?;
            let (stamp, record) = held(&region, *place);
            if stamp.is_none_or(|it| it > map.began.0) || committed.as_ref().is_some_and(|it| *it != record) {
                return Err(format!(
                    "{id:?} has loaded {record:x?} with stamp {stamp:?} at {place:?}, and not {committed:x?}"
                ));
            }
            self.stage.diary.count("comeback: records loaded and compared");
        }
        Ok(())
    }

    /// A node has opened the first map of a recovery.
    fn note_comeback(&mut self, map: Arc<Map>, metadata: &Metadata) -> Result<(), Violation> {
        let (darkness, disks) =
            self.darkness.as_mut().zip(self.disks.as_mut()).expect("the power has been cut");
        let last = &self.maps.last().expect("one has opened").1;
        let lives = |member: &Member| {
            self.hosts
                .values()
                .any(|host| host.member.id == member.id && darkness.survivors.contains(&host.id))
        };
        let serves = |it: MemberIndex| {
            self.hosts
                .values()
                .any(|host| host.member.id == last.members[it.index()].id && host.serves(&self.stage, last))
        };
        if last.are_a_quorum(serves) {
            return Err("the old cluster still serves beside the new".into());
        } else if darkness.order.is_none() && last.members.iter().any(lives) {
            return Err("the cluster has gone back by itself, though a member lives".into());
        }
        let order = darkness.order.take();
        let is_recovered = |it: &&Receipt| it.made_in().cluster == map.cluster && !it.foundings.is_empty();
        let Some(receipt) = metadata.receipt.as_deref().filter(is_recovered) else {
            return match darkness.owed {
                Some(owed) => {
                    Err(format!("an empty cluster has been founded, though cut {owed} was durable"))
                }
                None => {
                    self.maps.push((self.stage.now, Arc::clone(&map)));
                    (darkness.survivors, darkness.has_unrecorded) = Default::default();
                    (darkness.comeback, disks.truth) = (Some((map, Vec::new())), Default::default());
                    Ok(())
                }
            };
        };
        let kept = receipt.earlier.last().expect("a history has ended").1;
        match order {
            Some(true) => darkness.owed = darkness.owed.min(Some(kept)),
            order if darkness.owed > Some(kept) => {
                return Err(format!(
                    "cut {:?} was durable, and the order {order:?} has kept only {kept}",
                    darkness.owed
                ));
            }
            order => self.stage.diary.count(if order.is_some() {
                "comeback: at an order"
            } else {
                "comeback: by itself"
            }),
        }
        self.stage.diary.add(
            "comeback: has lost updates that were not durable",
            (disks.truth.last_change(disks.truth.highest) > kept).into(),
        );
        self.stage.diary.add("comeback: has replicas to copy", map.is_rebuilding().into());
        // The truth begins again with each history that an operator has begun.
        let is_known = kept > disks.known_after && receipt.earlier.iter().any(|it| it.0 == disks.known_in);
        let tables = disks.truth.tables_after(kept).filter(|_| is_known);
        if tables.is_some_and(|tables| *tables != metadata.tables) {
            return Err(format!("cut {kept} has come back with {:?}, and not {tables:?}", metadata.tables));
        }
        self.stage.diary.add("comeback: its state is known", is_known.into());
        let losses = map.losses_but(&metadata.rescued);
        // The truth does not follow the records that a salvage has rescued.
        let is_followed = |place| is_known && !map.losses_but(&Rescued::default()).is_lost(place);
        let record = |place| (place, is_followed(place).then(|| disks.truth.record_after(kept, place).1));
        let records = places(&metadata.tables).filter(|&place| !losses.is_lost(place)).map(record).collect();
        if is_known {
            disks.truth.undo_after(kept);
        } else {
            (disks.truth, disks.known_in, disks.known_after) = (Default::default(), map.history, map.began);
        }
        disks.begin_cluster(&map);
        (darkness.survivors, darkness.has_unrecorded) = Default::default();
        self.maps.push((self.stage.now, Arc::clone(&map)));
        (darkness.comeback, darkness.compared) = (Some((map, records)), BTreeSet::new());
        Ok(())
    }

    /// Follows each change of the configuration store. The first map of a cluster is noted once a node has opened it.
    pub fn note_map_in_the_dark(&mut self) {
        let (Some(new), Some((_, last))) = (self.config_store.value().map(), self.maps.last()) else {
            return;
        };
        if new.cluster == last.cluster && new.epoch > last.epoch {
            self.maps.push((self.stage.now, Arc::clone(new)));
        }
    }
}
