//! When a node turns to the disks, and what it does for the leader of a recovery. `comeback` has the rest.

use super::Reconfiguration;
use crate::model::ids::Epoch;
use crate::node::context::Shared;
use crate::node::replica::Replica;
use crate::redo::{Catalog, Errand, Feed};
use crate::timing::DISK_LAG_MAX;
use crate::wire::comeback::{Attendance, Life, Loading, Step, Summons};
use crate::wire::message::Response;
use farline_verbs::Outbox;
use farline_verbs::rules::Rule;
use std::io;

const KEPT_OUT: &str = "this node does not join, since its redo log has records that the cluster lacks \
                            which the configuration store names: empty the log's folder, or end that cluster";

impl Reconfiguration {
    /// P18: whether this node's disk may serve the stored map's cluster, or help to found the next. It cannot tell
    /// before it has read its label.
    fn is_released(&self, shared: &Shared) -> Option<bool> {
        shared.feed.as_ref().map_or(Some(true), |feed| Some(self.store.known.releases(feed.stakes()?)))
    }

    pub(super) fn may_found(&self, shared: &Shared) -> bool {
        self.is_released(shared) == Some(true) && self.store.known.other_build.is_none()
    }

    /// Whether this node must stay out of the stored map's cluster, for the sake of the log on its disk.
    fn is_stranger(&self, shared: &Shared) -> bool {
        let log = || shared.feed.as_ref().and_then(|feed| Some((feed.label()?.receipt?.0, feed.stakes()?)));
        let stored = &self.store.known;
        let is_ancestral = stored
            .forgotten
            .as_ref()
            .zip(log())
            .is_some_and(|(it, (origin, stakes))| it.spans(origin, stakes));
        stored.map().is_some() && self.is_released(shared) == Some(false) && !is_ancestral
    }

    /// A disk that hangs must stop nothing but its log. So a node that cannot tell still joins a cluster in use, if that
    /// needs it or the disk is late enough to be named. Its label then refuses whatever would cost records.
    pub(super) fn may_join(&mut self, shared: &Shared, replica: &Replica) -> bool {
        let since = *self.comeback.started_at.get_or_insert(shared.now);
        let is_needed = || replica.map().is_some_and(|map| !map.has_placed_every_replica());
        match self.is_released(shared) {
            Some(_) => !self.is_stranger(shared),
            None => !self.store.known.is_unused && (shared.now >= since + DISK_LAG_MAX || is_needed()),
        }
    }

    fn may_need_comeback(&self, shared: &Shared, replica: &Replica) -> bool {
        let stored = &self.store.known;
        let is_shut = stored.map().is_none() && !stored.is_open_to_founders();
        let has_no_way_in = || stored.map().is_some() || is_shut || !self.may_found(shared);
        // One that keeps no log can only begin anew for an operator, so it leads only if the cluster is stuck.
        let can_tell = |feed: &Feed| feed.stakes().is_some() || feed.trouble(shared.now).is_some();
        shared.feed.as_ref().map_or(self.obstacle.is_some() || is_shut, can_tell)
            && self.store.has_answered()
            && (self.obstacle.is_some()
                || (self.is_stranger(shared) && stored.is_unused)
                || (replica.map().is_none() && has_no_way_in()))
    }

    /// Why this node stays out of the cluster, if it does.
    pub(super) fn why_kept_out(&self) -> Option<String> {
        self.comeback.is_kept_out.then(|| KEPT_OUT.into())
    }

    /// Follows each tick.
    pub(super) fn drive_comeback(&mut self, shared: &mut Shared, replica: &Replica, outbox: &mut Outbox) {
        let is_needed = self.may_need_comeback(shared, replica);
        let is_kept_out = self.is_stranger(shared) && !self.store.known.is_unused && replica.life().is_none();
        if !std::mem::replace(&mut self.comeback.is_kept_out, is_kept_out) && is_kept_out {
            tracing::error!("{KEPT_OUT}");
        }
        self.comeback.drive(shared, is_needed, &mut self.store, outbox);
    }

    /// Answers a leader's call.
    pub fn summoned(
        &mut self,
        shared: &mut Shared,
        replica: &mut Replica,
        outbox: &mut Outbox,
        Summons { leader, prospect, step }: Summons,
    ) -> io::Result<Response> {
        self.comeback.hear(shared, leader, prospect);
        let is_disk_free = self.comeback.attending.hear_disk(shared);
        // A cluster that has never served holds nothing.
        let may_go_on = self.obstacle.is_none() && !self.store.known.is_unused;
        let result = match step {
            Some((node, epoch, _)) if node != shared.me.id || epoch < self.sealed_for(replica) => {
                return Ok(Response::NotNow(
                    "the node has restarted, or has gone on to a later epoch".into(),
                ));
            }
            Some((_, epoch, step)) => {
                self.take_step(shared, replica, outbox, epoch, step)?;
                self.comeback.attending.result.clone()
            }
            None => {
                // A node that is cut off must not keep the disks of a healthy cluster busy.
                let is_idle = is_disk_free && !(may_go_on && replica.life().is_some());
                shared.feed.iter_mut().filter(|_| is_idle).for_each(|feed| feed.send_on(Errand::Look));
                self.comeback.attending.last.as_ref().map(|(result, _)| result.clone())
            }
        };
        let (attending, status) = (&self.comeback.attending, self.status(shared, replica));
        let members =
            self.store.known.map().into_iter().flat_map(|map| map.members.iter().map(|it| (map.cluster, it)));
        let ended = members.filter(|&(cluster, it)| match it.id == shared.me.id {
            true => attending.ended_in == Some(cluster),
            false => status.succeeds(it),
        });
        Ok(Response::Attendance(Box::new(Attendance {
            member: shared.me.clone(),
            life: replica.life().map(|(map, last_change)| Life { map, last_change, may_go_on }),
            ended: ended.map(|(_, member)| member.id).collect(),
            sealed: self.sealed_for(replica),
            stock: attending.last.as_ref().and_then(|(_, stock)| stock.clone()),
            checkpoints: attending.checkpoints.clone(),
            result,
        })))
    }

    fn sealed_for(&self, replica: &Replica) -> Epoch {
        self.comeback.attending.step.0.max(replica.sealed)
    }

    /// Begins a step, unless it has done so already.
    fn take_step(
        &mut self,
        shared: &mut Shared,
        replica: &mut Replica,
        outbox: &mut Outbox,
        epoch: Epoch,
        step: Step,
    ) -> io::Result<()> {
        let place = match step {
            Step::Await => return Ok(()),
            Step::Seal(_) => 1,
            Step::Catalog(..) => 2,
            Step::Load(_) => 3,
            Step::Receive(..) => 4,
        };
        if (epoch, place) <= self.comeback.attending.step {
            return Ok(());
        }
        self.comeback.attending.step = (epoch, place);
        let errand = match step {
            Step::Await => Ok(None),
            Step::Seal(history) => {
                if let Some(((cluster, base), _)) = replica.life().filter(|_| Rule::P11.holds()) {
                    replica.seal(shared, cluster, base, epoch)?;
                    shared.feed.iter_mut().for_each(|feed| feed.end_all());
                }
                Ok(Some(Errand::Seal(history)))
            }
            Step::Catalog(origin, cut) => Ok(Some(Errand::Catalog(origin, cut))),
            Step::Load(loading) => self.make_room(shared, replica, outbox, epoch, *loading),
            Step::Receive(receipt, released) => Ok(Some(Errand::Receive(receipt, released))),
        };
        self.comeback.attending.begin(shared, errand);
        Ok(())
    }

    /// Gives up the old cluster, and makes the tables of the new. Returns what the disk is to fill those with.
    fn make_room(
        &mut self,
        shared: &mut Shared,
        replica: &mut Replica,
        outbox: &mut Outbox,
        epoch: Epoch,
        Loading { map, receipt, catalog, origin, shards }: Loading,
    ) -> Result<Option<Errand>, String> {
        let catalog = Catalog::decode(&catalog).ok_or("the list of tables is malformed")?;
        let mut metadata = catalog.into_metadata(map.began);
        metadata.is_mending = receipt.claim.cut.is_some() && Rule::P21.holds();
        metadata.receipt = Some(receipt).filter(|it| !it.is_blank());
        let me = map.index_of(shared.me.id).filter(|_| metadata.suits(&map)).ok_or("the map does not fit")?;
        if let Some(((cluster, _), _)) = replica.life() {
            (self.forgotten, self.comeback.attending.ended_in) = (Some(cluster), Some(cluster));
        }
        self.end_proposal();
        (self.detector, self.obstacle) = (None, None);
        let tables = replica.await_load(shared, outbox, epoch, (map, me), metadata);
        let tables = tables.map_err(|error| format!("it has no room for the tables: {error}"))?;
        Ok((!shards.is_empty()).then_some(Errand::Load { origin, tables, shards, lanes: replica.lanes() }))
    }
}
