//! The coordinator's part in a change of map: it has every member seal, then settle, and draws the map.
//!
//! It may fail at any step, and be overtaken at any step. Nothing is discarded before the configuration store
//! records the map as opened, so another claim simply starts again, perhaps with other members.

use super::salvage;
use crate::Time;
use crate::map::{COPIES, Map, Member, Remains, Succession, machines};
use crate::model::ids::{Epoch, MemberIndex, NodeId};
use crate::model::metadata::Cut;
use crate::node::context::{Shared, purpose};
use crate::node::detector::{FailureDetector, announce};
use crate::node::replica::Replica;
use crate::timing::{ENLISTING_LIMIT, QUIET_LIMIT, RETRY_INTERVAL, STEP_LIMIT, STRAGGLER_LIMIT};
use crate::wire::message::{self, Request, Response, Sealed};
use crate::wire::tags::{self, Label};
use farline_verbs::Outbox;
use farline_verbs::rules::Rule;
use std::io;
use std::sync::Arc;
use std::time::Duration;

pub enum Progress<'a> {
    UnderWay,
    /// This map can be opened.
    Settled(&'a Map),
    /// These newcomers do not answer. No member has been disturbed.
    Unreachable(Vec<NodeId>),
    Failed,
}

#[derive(Debug)]
enum Step {
    /// Newcomers seal first, so that one that cannot be reached stops nobody.
    Enlisting,
    /// The sequencer lets its last cut close, so that the rebuilding replicas have all its images.
    Quieting,
    Sealing,
    Settling,
    Settled(Map),
}

/// A call that one member has yet to answer well.
#[derive(Debug)]
struct Asking {
    member: usize,
    message: Arc<[u64]>,
    /// `None` unless the call is under way.
    serial: Option<u32>,
    next_try: Time,
}

#[derive(Debug)]
pub struct Proposal {
    pub epoch: Epoch,
    /// The last map that was opened.
    base: Arc<Map>,
    members: Vec<Member>,
    salvages: bool,
    step: Step,
    step_began: Time,
    asking: Vec<Asking>,
    reports: Vec<Option<Sealed>>,
}

impl Proposal {
    pub fn new(
        shared: &Shared,
        epoch: Epoch,
        base: Arc<Map>,
        members: Vec<Member>,
        salvages: bool,
    ) -> Proposal {
        let reports = vec![None; members.len()];
        let mut proposal = Proposal {
            epoch,
            base,
            members,
            salvages,
            step: Step::Enlisting,
            step_began: shared.now,
            asking: Vec::new(),
            reports,
        };
        proposal.ask_to_seal(true);
        proposal
    }

    /// How many members it keeps, if it is waiting for them.
    pub fn awaited_members(&self) -> Option<usize> {
        matches!(self.step, Step::Sealing | Step::Settling).then_some(self.members.len())
    }

    fn ask_to_seal(&mut self, newcomers: bool) {
        for (index, member) in self.members.iter().enumerate() {
            if self.base.index_of(member.id).is_none() == newcomers {
                let request =
                    Request::Seal { node: member.id, epoch: self.epoch, base: Arc::clone(&self.base) };
                self.asking.push(Asking {
                    member: index,
                    message: message::encode(&request).into(),
                    serial: None,
                    next_try: Time::ZERO,
                });
            }
        }
    }

    pub fn on_response(&mut self, label: Label, response: Option<Response>) {
        let Some(index) = self.asking.iter().position(|asking| asking.serial == Some(label.serial)) else {
            return;
        };
        match response {
            Some(Response::Sealed(report)) => {
                self.reports[self.asking.swap_remove(index).member] = Some(report)
            }
            Some(Response::Done) => drop(self.asking.swap_remove(index)),
            _ => self.asking[index].serial = None,
        }
    }

    pub fn drive(
        &mut self,
        shared: &mut Shared,
        replica: &mut Replica,
        outbox: &mut Outbox,
        detector: &FailureDetector,
    ) -> io::Result<Progress<'_>> {
        if self.salvages && salvage::has_one_returned(detector, &self.members) {
            return Ok(Progress::Failed);
        }
        while self.asking.is_empty() {
            let next = match self.step {
                Step::Enlisting => Step::Quieting,
                Step::Quieting => {
                    let has_all =
                        self.base.members.iter().all(|old| self.members.iter().any(|kept| kept.id == old.id));
                    let is_quiet = replica
                        .sequencer()
                        .filter(|_| has_all)
                        .is_none_or(|sequencer| sequencer.set_paused(true));
                    if !is_quiet && !shared.is_due(self.step_began + QUIET_LIMIT) {
                        shared.is_due(shared.now + Duration::from_millis(1));
                        return Ok(Progress::UnderWay);
                    }
                    self.ask_to_seal(false);
                    Step::Sealing
                }
                Step::Sealing => {
                    if !self.has_every_shard() || !self.ask_to_settle(shared, replica)? {
                        return Ok(Progress::Failed);
                    }
                    Step::Settling
                }
                Step::Settling => Step::Settled(self.draw_map(replica)),
                // The configuration store may have been away for long, and a node that this map drops may by now
                // have the last copy of a shard.
                Step::Settled(ref map) if detector.suspects().any(|id| map.index_of(id).is_some()) => {
                    return Ok(Progress::Failed);
                }
                Step::Settled(ref map) => return Ok(Progress::Settled(map)),
            };
            (self.step, self.step_began) = (next, shared.now);
        }
        if matches!(self.step, Step::Enlisting) && shared.is_due(self.step_began + self.enlisting_limit()) {
            return Ok(Progress::Unreachable(
                self.asking.iter().map(|asking| self.members[asking.member].id).collect(),
            ));
        }
        let is_awaited = |suspect| self.asking.iter().any(|asking| self.members[asking.member].id == suspect);
        if shared.is_due(self.step_began + STEP_LIMIT)
            || detector.suspects().any(is_awaited)
            || replica.sealed > self.epoch
        {
            return Ok(Progress::Failed);
        }
        for asking in self.asking.iter_mut().filter(|asking| asking.serial.is_none()) {
            if shared.is_due(asking.next_try) {
                let (serial, peer) = (
                    *asking.serial.insert(shared.serials.take(purpose::PROPOSAL)),
                    outbox.peer(self.members[asking.member].address),
                );
                outbox.priority_rpc(peer, tags::tag(purpose::PROPOSAL, serial, 0), &asking.message);
                asking.next_try = shared.now + 2 * RETRY_INTERVAL;
            }
        }
        Ok(Progress::UnderWay)
    }

    fn enlisting_limit(&self) -> Duration {
        let is_present = |index: &usize| self.asking.iter().all(|asking| asking.member != *index);
        let present = (0..self.members.len()).filter(is_present).map(|index| &self.members[index]);
        let are_enough = machines(&self.base.members) < COPIES && machines(present) >= COPIES;
        if are_enough { STRAGGLER_LIMIT } else { ENLISTING_LIMIT }
    }

    /// The old map, with each heir counted as whole for the shards that it has completed (R14).
    fn completed(&self) -> Map {
        let reports = self.members.iter().zip(&self.reports);
        self.base.with_completed(
            reports.filter_map(|(member, report)| Some((member.id, &report.as_ref()?.completed[..]))),
        )
    }

    /// R9: the claim was made on what the heirs said in probes, which may have been of an older map.
    fn has_every_shard(&self) -> bool {
        let is_kept =
            |old: MemberIndex| self.members.iter().any(|kept| kept.is(&self.base.members[old.index()]));
        self.salvages || !Rule::R9.holds() || self.completed().shards_without(is_kept).next().is_none()
    }

    /// R11: the highest cut reported is the last of the old epoch.
    fn last_cut(&self) -> Cut {
        self.reports
            .iter()
            .flatten()
            .flat_map(|report| &report.last)
            .max_by_key(|cut| cut.number)
            .cloned()
            .unwrap_or_default()
    }

    /// Settles this node first, since newcomers get its metadata. Returns whether that worked.
    fn ask_to_settle(&mut self, shared: &mut Shared, replica: &mut Replica) -> io::Result<bool> {
        let (epoch, last) = (self.epoch, self.last_cut());
        if replica.settle(shared, epoch, last.clone(), None)? != Response::Done {
            return Ok(false);
        }
        let encode =
            |metadata| Arc::from(message::encode(&Request::Settle { epoch, last: last.clone(), metadata }));
        let has_newcomer =
            self.reports.iter().any(|report| report.as_ref().is_none_or(|it| it.last.is_none()));
        let mut metadata = replica.metadata().filter(|_| has_newcomer).cloned();
        if let Some(metadata) = &mut metadata {
            metadata.evict_all();
        }
        let (plain, with_metadata) = (encode(None), encode(metadata));
        for (member, report) in self.reports.iter().enumerate() {
            let is_newcomer = report.as_ref().is_none_or(|report| report.last.is_none());
            let message = Arc::clone(if is_newcomer { &with_metadata } else { &plain });
            self.asking.push(Asking { member, message, serial: None, next_try: Time::ZERO });
        }
        Ok(true)
    }

    fn draw_map(&self, replica: &Replica) -> Map {
        // R13: a replica becomes whole only with the images of every cut, which closing the last one shows.
        let last = &self.last_cut();
        let has_all_images = self.reports.iter().flatten().any(|report| report.closed == Some(last.number));
        let is_rebuilt =
            |report: &Option<Sealed>| has_all_images && report.as_ref().is_some_and(|report| report.rebuilt);
        let completed = self.completed();
        let salvaged = replica.metadata().filter(|_| self.salvages).map(|metadata| {
            let streams = self.reports.iter().map(|report| report.as_ref()?.streamed);
            let members = self.members.iter().zip(streams).collect();
            completed.salvaged(&Remains { members, last, last_has_closed: has_all_images, metadata })
        });
        let mut map = salvaged.as_ref().unwrap_or(&completed).next(Succession {
            epoch: self.epoch,
            members: self.members.clone(),
            rebuilt: self
                .members
                .iter()
                .zip(&self.reports)
                .filter(|(_, report)| is_rebuilt(report))
                .map(|(member, _)| member.id)
                .collect(),
            shard_bytes: replica.metadata().map_or(0, |metadata| metadata.shard_bytes()),
        });
        map.lineage = self.base.lineage_of(&map, &self.members, last);
        replica.metadata().into_iter().for_each(|metadata| map.forget_idle_losses(metadata));
        map
    }

    /// The configuration store shows that this claim has opened, or never will. A member that misses the news
    /// finds it there.
    pub fn end(self, replica: &mut Replica, outbox: &mut Outbox, opened: &Arc<Map>) {
        if let Some(sequencer) = replica.sequencer() {
            sequencer.set_paused(false);
        }
        if opened.epoch == self.epoch {
            announce(outbox, opened, self.members.iter().map(|member| member.address));
        }
    }
}
