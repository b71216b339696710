//! The coordinator's part in a change of map: it seals the members, settles those that lack something, and draws
//! the map. If members may lag in the old epoch, they first apply and copy its `tail`.
//!
//! It has no timeouts of its own. It keeps asking who should be active, and is done when all those have responded.
//! So a member that fails meanwhile is left to trail, and the proposal goes on.

use super::casting::Casting;
use super::draft::{Draft, Last};
use super::participant::Participant;
use super::rescue::Rescue;
use super::selection::View;
use crate::Time;
use crate::map::{Ending, Inventory, Map, Member, Opened, Remains, Succession, Survey};
use crate::model::history::History;
use crate::model::ids::{CutNumber, Epoch, MemberIndex, NodeId};
use crate::model::metadata::{Cut, Metadata};
use crate::node::context::{Shared, purpose};
use crate::node::detector::{FailureDetector, Verdict};
use crate::node::replica::Replica;
use crate::wire::message::{self, CutMessage, Request, Response};
use crate::wire::tags::{self, Label};
use farline_verbs::Outbox;
use std::collections::BTreeMap;
use std::ops::ControlFlow::{self, Break, Continue};
use std::sync::Arc;

/// How a proposal stands.
#[derive(Debug)]
pub enum Stage {
    /// It waits for nodes that are responding.
    Waiting,
    /// No map can follow, for this reason, until somebody comes back.
    Blocked(String),
    /// This node cannot finish it.
    Failed,
    /// This can be recorded.
    Drawn(Arc<Opened>),
}

#[derive(Debug)]
pub struct Proposal {
    /// That of the map which it is to open.
    history: History,
    pub epoch: Epoch,
    base: Arc<Opened>,
    /// The members that an operator has given up, and with them the last replica of some shard.
    given_up: Vec<NodeId>,
    participants: BTreeMap<NodeId, Participant>,
    /// Once found, it stays.
    last: Option<Last>,
    rescue: Option<Rescue>,
    draft: Option<Draft>,
    /// E6: the nodes that get nothing from sources which answer this one promptly.
    unable: Vec<NodeId>,
    /// The members without which a map has been drawn. To take one after all would undo the copies, and wait for its tail.
    passed_over: Vec<NodeId>,
    /// By then, any witness that is running has seen this proposal in the configuration store, and could object.
    unopposed_at: Time,
}

impl Proposal {
    pub fn new(
        history: History,
        epoch: Epoch,
        base: Arc<Opened>,
        given_up: Vec<NodeId>,
        unopposed_at: Time,
    ) -> Proposal {
        let (participants, last, rescue, draft, unable, passed_over) = Default::default();
        Proposal {
            history,
            epoch,
            base,
            given_up,
            participants,
            last,
            rescue,
            draft,
            unable,
            passed_over,
            unopposed_at,
        }
    }

    pub fn is_salvage(&self) -> bool {
        !self.given_up.is_empty()
    }

    /// Whether a member of the last map is known to hold whatever cut the next map records as its epoch's last.
    pub fn has_tail(&self, node: NodeId) -> bool {
        let Some((Participant { sealed: Some(report), is_settled, .. }, last)) =
            self.participants.get(&node).zip(self.last.as_ref())
        else {
            return false;
        };
        let was_active = self.base.map.index_of(node).is_some_and(|it| self.base.map.is_active(it));
        let end = last.cuts.last().map(|cut| cut.number);
        self.base.map.may_lag()
            || report.last == end
            || (report.last < end && *is_settled && was_active && report.status.has_metadata)
    }

    /// Why this salvage cannot keep the records that the spares have.
    pub fn shortage(&self) -> Option<String> {
        self.rescue.as_ref()?.shortage.clone()
    }

    pub fn on_response(&mut self, label: Label, response: Option<Response>) {
        if label.purpose == purpose::RESCUE {
            return self.rescue.as_mut().map_or((), |rescue| rescue.on_response(label, response));
        }
        let asked = self
            .participants
            .iter_mut()
            .find_map(|(&node, it)| it.end_call(label.serial).then_some((node, it)));
        if let Some(((node, participant), response)) = asked.zip(response) {
            participant.hear(node, &self.base.map, self.epoch, response);
        }
    }

    pub fn drive(
        &mut self,
        shared: &mut Shared,
        detector: &FailureDetector,
        casting: &Casting,
        replica: &Replica,
        outbox: &mut Outbox,
    ) -> Stage {
        let is_prompt =
            |it: &MemberIndex| detector.nodes.get(it.index()).is_some_and(|it| it.verdict == Verdict::Prompt);
        for (&node, participant) in &mut self.participants {
            if std::mem::take(&mut participant.unanswered).iter().any(is_prompt)
                && !self.unable.contains(&node)
            {
                tracing::warn!(%node, "leaving a node out, since it cannot copy the tail");
                self.unable.push(node);
            }
        }
        let (view, passed_over) =
            (View::new(shared.clock.now, detector, replica.floor), self.passed_over.clone());
        let mut view =
            View { given_up: &self.given_up, unable: &self.unable, passed_over: &passed_over, ..view };
        let unasked = Participant::default();
        let participants =
            detector.nodes.iter().map(|it| self.participants.get(&it.member.id).unwrap_or(&unasked));
        let participants = Vec::from_iter(participants);
        for (status, participant) in view.statuses.iter_mut().zip(&participants) {
            // A follower goes on replaying after its seal, and a member that is not sealed yet goes on dropping log.
            let probed = status.filter(|status| status.sealed == self.epoch);
            *status = probed.or(participant.sealed.as_ref().map(|sealed| &sealed.status)).or(*status);
        }
        // A member that is heard again may have the last copy of a shard, and so may one that has gone missing since.
        if self.is_salvage() && !view.missing().map(|member| &member.id).eq(&self.given_up) {
            return Stage::Failed;
        }
        let chosen = match view.choose() {
            Ok(chosen) => chosen,
            Err(obstacle) => return Stage::Blocked(obstacle),
        };
        if view.must_await_objection(&chosen) && !shared.is_due(self.unopposed_at) {
            return Stage::Waiting;
        }
        let (epoch, base, mut requests) = (self.epoch, &*self.base, Vec::new());
        let pass = Pass { history: self.history, epoch, base, replica, casting, view, chosen, participants };
        let mut stage = Stage::Waiting;
        if pass.seal(&mut self.last, &mut requests) {
            self.last = self.last.take().or_else(|| pass.last_reported());
            let Some(last) = &self.last else { return Stage::Failed };
            let are_level = !pass.view.may_lag || pass.level(last, &mut requests);
            if pass.settle(last, &mut requests) && are_level {
                self.draft.take_if(|draft| !pass.view.may_lag || !pass.fits(draft));
                if self.draft.is_none() {
                    match pass.finish(shared, outbox, last, &mut self.rescue, &mut requests) {
                        Continue(draft) => self.draft = draft,
                        Break(reached) => return reached,
                    }
                    let left_out =
                        base.map.active().filter(|it| pass.view.may_lag && !pass.chosen[it.index()]);
                    self.passed_over = left_out.map(|it| base.map.members[it.index()].id).collect();
                }
                if let Some(draft) = self.draft.as_ref().filter(|draft| pass.copy(draft, last, &mut requests))
                {
                    stage = Stage::Drawn(Arc::clone(&draft.opened));
                }
            }
        }
        for (node, request) in requests {
            let member = &detector.nodes[node].member;
            if !self.participants.contains_key(&member.id) {
                self.offer_stored_cut(replica, outbox, member);
            }
            self.participants.entry(member.id).or_default().ask(
                shared,
                outbox,
                &self.base,
                member.address,
                &request,
            );
        }
        stage
    }

    /// Sends a member the cut that the witnesses were storing, ahead of its seal. It then need not be settled, which would
    /// be one more wait for the slowest.
    fn offer_stored_cut(&self, replica: &Replica, outbox: &mut Outbox, member: &Member) {
        let applied = replica.metadata().map(|metadata| metadata.cut);
        let map = &self.base.map;
        if let Some(cut) =
            replica.held_cut().filter(|cut| Some(cut.number) > applied && map.is_large() && !map.may_lag())
        {
            let request = Request::Store(CutMessage::new(map, cut.clone(), cut.settled));
            let peer = outbox.peer(member.address);
            outbox.priority_rpc(peer, tags::tag(purpose::ANNOUNCE, 0, 0), &message::encode(&request));
        }
    }
}

/// What is to be asked of which nodes.
pub(super) type Requests = Vec<(usize, Request)>;

/// One pass through the phases of a proposal. Nodes go by their position in the view.
pub(super) struct Pass<'a> {
    history: History,
    pub epoch: Epoch,
    pub base: &'a Opened,
    replica: &'a Replica,
    casting: &'a Casting,
    pub view: View<'a>,
    pub chosen: Vec<bool>,
    pub participants: Vec<&'a Participant>,
}

impl Pass<'_> {
    pub fn chosen(&self) -> impl Iterator<Item = usize> {
        (0..self.chosen.len()).filter(|&node| self.chosen[node])
    }

    fn is_sealed(&self, node: usize) -> bool {
        self.participants[node].sealed.is_some()
    }

    fn request_to_seal(&self, node: usize) -> (usize, Request) {
        let (cluster, base, epoch) = (self.base.map.cluster, self.base.map.epoch, self.epoch);
        let known = self.replica.held_cut().map_or(self.base.map.began, |cut| cut.number);
        // The witnesses have every cut that anybody has applied (C2). So the others first say only how far they are.
        let is_brief = self.base.map.is_large()
            && !self.is_sealed(node)
            && self.base.map.witnesses().iter().all(|witness| witness.index() != node);
        let known = if is_brief { CutNumber::END } else { known };
        (node, Request::Seal { node: self.view.detector.nodes[node].member.id, cluster, base, epoch, known })
    }

    /// The first phase. Returns whether all who are chosen have been sealed.
    fn seal(&self, last: &mut Option<Last>, requests: &mut Requests) -> bool {
        let Pass { view, participants, .. } = self;
        let are_all_sealed = self.chosen().all(|node| self.is_sealed(node));
        // Sealing an active member stops the cuts, so the others come first: one of them may be slow to respond, and may
        // have to be sent the names of the rescued records.
        let rescued = self.replica.metadata().map(|metadata| metadata.rescued.clone()).unwrap_or_default();
        let is_ready = |node: usize| self.is_sealed(node) && participants[node].can_settle(&rescued);
        let outsiders =
            Vec::from_iter(self.chosen().filter(|&node| !view.is_active(node) && !is_ready(node)));
        for &node in &outsiders {
            if !self.is_sealed(node) {
                requests.push(self.request_to_seal(node));
            } else if !are_all_sealed {
                requests.extend(participants[node].tell(self.epoch, &rescued).map(|it| (node, it)));
            }
        }
        // But if the cuts have stopped anyway, and wait for members that are late, each trip to those counts.
        let is_hurried =
            view.waits_for_late(&outsiders) && rescued.edition().pages == 0 && view.given_up.is_empty();
        let unsealed_active =
            || (0..self.chosen.len()).filter(|&node| view.is_active(node) && !self.is_sealed(node));
        if outsiders.is_empty() || is_hurried {
            requests.extend(unsealed_active().map(|node| self.request_to_seal(node)));
        }
        // Only active members report a cut. So the others can be sent the metadata right behind their seals.
        if is_hurried && unsealed_active().all(|node| !self.chosen[node]) && self.member_ahead().is_none() {
            *last = last.take().or_else(|| self.last_reported());
            for &node in &outsiders {
                if let (Some(last), Participant { sealing: Some(_), serial: None, .. }) =
                    (&*last, participants[node])
                {
                    requests.push((node, self.request_to_take(&last.metadata)));
                }
            }
        }
        let ahead = self.member_ahead().filter(|_| are_all_sealed && last.is_none());
        requests.extend(ahead.map(|node| self.request_to_seal(node)));
        are_all_sealed && ahead.is_none()
    }

    /// The chosen member that has come furthest, if it has yet to send the cut which nobody else has.
    fn member_ahead(&self) -> Option<usize> {
        let lasts =
            self.chosen().filter_map(|node| Some((self.participants[node].sealed.as_ref()?.last?, node)));
        lasts
            .max()
            .filter(|&(last, _)| self.cuts_in_hand().all(|cut| cut.number < last))
            .map(|(_, node)| node)
    }

    fn cuts_in_hand(&self) -> impl Iterator<Item = &Cut> {
        let reported = self.participants.iter().flat_map(|it| &it.sealed).flat_map(|sealed| &sealed.cuts);
        self.replica.held_cuts().chain(reported)
    }

    fn request_to_take(&self, metadata: &Metadata) -> Request {
        Request::Settle { epoch: self.epoch, cut: None, metadata: Some(metadata.clone().into()) }
    }

    /// By C2 a cut that anybody has applied is stored on three witnesses. One that has settled is on every active member.
    fn last_reported(&self) -> Option<Last> {
        let began = self.base.map.began;
        let last =
            self.cuts_in_hand().map(|cut| cut.number).fold(began, Ord::max).min(self.highest_allowed());
        let cuts = self.cuts_in_hand().filter(|cut| began < cut.number && cut.number <= last);
        let cuts =
            Vec::from_iter(BTreeMap::from_iter(cuts.map(|cut| (cut.number, cut))).into_values().cloned());
        self.replica
            .metadata_after(&cuts)
            .filter(|metadata| metadata.cut == last)
            .map(|metadata| Last { cuts, metadata })
    }

    /// The second phase. Returns whether all who are chosen have the last cut, or else the metadata after it.
    fn settle(&self, Last { cuts, metadata }: &Last, requests: &mut Requests) -> bool {
        let (epoch, cut) = (self.epoch, cuts.last());
        let mut are_all_settled = true;
        for node in self.chosen() {
            let participant = self.participants[node];
            let report = participant.sealed.as_ref().expect("all that are chosen have been sealed");
            let has_metadata = self.is_level(node);
            let has_cut = self.view.may_lag || report.last >= cut.map(|cut| cut.number);
            if participant.is_settled || (has_metadata && has_cut) {
                continue;
            }
            are_all_settled = false;
            if !has_metadata && !participant.can_settle(&metadata.rescued) {
                requests.extend(participant.tell(epoch, &metadata.rescued).map(|it| (node, it)));
            } else if participant.serial.is_none() && has_metadata {
                requests.push((node, Request::Settle { epoch, cut: cut.cloned(), metadata: None }));
            } else if participant.serial.is_none() {
                requests.push((node, self.request_to_take(metadata)));
            }
        }
        are_all_settled
    }

    /// The last phase: the rescue, in a salvage, and then the map. It breaks off while the rescue has the word, or has failed.
    fn finish(
        &self,
        shared: &mut Shared,
        outbox: &mut Outbox,
        last: &Last,
        rescue: &mut Option<Rescue>,
        requests: &mut Requests,
    ) -> ControlFlow<Stage, Option<Draft>> {
        let (view, metadata) = (&self.view, &last.metadata);
        let survey =
            Survey { last: metadata.cut, last_change: metadata.last_change, ..view.survey(&self.chosen) };
        let newcomers = self.chosen().filter(|&node| node >= survey.map.members.len());
        let newcomers = Vec::from_iter(newcomers.map(|node| &view.detector.nodes[node].member));
        let (mut salvaged, remains) = survey.salvage(metadata, &newcomers);
        if remains.is_empty() {
            // Some nodes may have been told of rescued records, which mean nothing without their losses.
            if rescue.is_some() {
                return Break(Stage::Failed);
            }
            salvaged.forget_idle_losses(metadata, &metadata.rescued);
        } else {
            assert!(!view.given_up.is_empty(), "C4: only an operator gives records up");
            let rescue = rescue.get_or_insert_with(|| Rescue::new(remains.clone(), &survey));
            if rescue.remains != remains {
                return Break(Stage::Failed);
            }
            let Some(rescued) =
                rescue.drive(shared, (survey.map, metadata, self.epoch), &mut salvaged, outbox)
            else {
                return Break(rescue.shortage.clone().map_or(Stage::Waiting, Stage::Blocked));
            };
            let untold = Vec::from_iter(self.chosen().filter(|&node| !self.participants[node].has(rescued)));
            for &node in &untold {
                requests.extend(self.participants[node].tell(self.epoch, rescued).map(|it| (node, it)));
            }
            if !untold.is_empty() {
                return Continue(None);
            }
        }
        Continue(Some(self.draw(&shared.me.machine, survey, (salvaged, &remains), last)))
    }

    fn draw(
        &self,
        here: &str,
        survey: Survey,
        (salvaged, remains): (Map, &[Remains]),
        last @ Last { cuts, metadata }: &Last,
    ) -> Draft {
        let Pass { view, chosen, .. } = self;
        let is_left = |member: &MemberIndex| chosen[member.index()];
        let shards =
            survey.map.shards.iter().filter(|placement| !placement.serving().iter().any(is_left)).count();
        if shards > 0 && view.given_up.is_empty() {
            tracing::warn!(shards, "a replica that trailed takes over, since no other is left");
        }
        let stand_ins: Vec<_> = remains.iter().map(|it| (it.loss.from.shard, it.stand_in)).collect();
        // A stand-in counts as in step, whatever it has said of that shard.
        let revised = |(member, inventory): (_, &Option<&Inventory>)| {
            let mut inventory = (*inventory)?.clone();
            let stands_in = |shard| stand_ins.iter().any(|&(salvaged, _)| salvaged == shard);
            inventory
                .copies
                .retain(|copy| !(stands_in(copy.shard) && salvaged.primary(copy.shard) == member));
            Some(inventory)
        };
        let mut inventories: Vec<_> = salvaged.indexes().zip(&survey.inventories).map(revised).collect();
        // The rest are newcomers that stand in.
        inventories.resize(salvaged.members.len(), Some(Inventory::default()));
        let cast = self.casting.better(view, chosen).filter(|_| view.given_up.is_empty());
        let stays = |&it: &MemberIndex| view.may_wake(it) || (!chosen[it.index()] && view.is_disk_needed(it));
        let staying = survey.map.indexes().filter(stays).map(|it| survey.map.members[it.index()].id);
        let late = view.late(chosen).into_iter().chain(staying).collect();
        let mut succession = Succession {
            epoch: self.epoch,
            survey: Survey {
                map: &salvaged,
                inventories: inventories.iter().map(Option::as_ref).collect(),
                ..survey
            },
            previous_epoch: self.base.previous_epoch(),
            members: Vec::new(),
            late,
            steadiest: view.detector.steadiest(here),
            shard_bytes: metadata.shard_bytes(),
            saved_shard_bytes: metadata.saved_shard_bytes,
            floor: view.floor,
            unsealed: view.unsealed_after(chosen),
            witnesses: cast.as_ref().map(|cast| cast.witnesses),
        };
        if view.is_takeover(chosen) {
            let reason =
                if succession.unsealed.is_empty() { "their reads stop" } else { "they may still serve" };
            tracing::warn!(reason, "taking over from witnesses that made no cuts, and cannot be sealed");
        }
        succession.members = view.members(chosen, |cause| succession.trailing(cause));
        if let Some(cast) = cast {
            succession
                .members
                .iter_mut()
                .for_each(|(member, it)| it.lateness_ms = cast.lateness_ms(member.id));
        }
        let mut map = Map { history: self.history, ..succession.draw() };
        let errands = self.plan_copies(&mut map, last);
        // E7: after an epoch in which members may lag, nobody applies a cut from its inboxes.
        let cut = cuts.last().filter(|_| !view.may_lag).cloned();
        let ending =
            Ending { stand_ins, ..Ending::new(self.base.map.epoch, cut, metadata.last_change, &map) };
        self.draft(self.base.followed_by(map, ending), errands)
    }
}
