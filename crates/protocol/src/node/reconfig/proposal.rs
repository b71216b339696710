//! The coordinator's part in a change of map: it seals the members, settles those that lack something, and draws
//! the map.
//!
//! It has no timeouts of its own. It keeps asking who should be active, and is done when all those have responded.
//! So a member that fails meanwhile is left to trail, and the proposal goes on.

use super::rescue::Rescue;
use super::selection::View;
use crate::Time;
use crate::map::{Ending, Inventory, Map, Opened, Remains, Succession, Survey};
use crate::model::ids::{CutNumber, Epoch, MemberIndex, NodeId};
use crate::model::metadata::{Cut, Metadata};
use crate::model::rescued::{Edition, Rescued};
use crate::node::context::{Shared, purpose};
use crate::node::detector::FailureDetector;
use crate::node::replica::Replica;
use crate::timing::RETRY_INTERVAL;
use crate::wire::message::{self, Request, Response, Sealed};
use crate::wire::tags::{self, Label};
use farline_verbs::Outbox;
use std::collections::BTreeMap;
use std::net::SocketAddr;
use std::sync::Arc;

/// Tells `nodes` of a map that the configuration store has recorded. Nobody waits for their responses.
pub fn announce(outbox: &mut Outbox, opened: &Arc<Opened>, nodes: impl IntoIterator<Item = SocketAddr>) {
    let mut message = None;
    for address in nodes {
        let message = message.get_or_insert_with(|| message::encode(&Request::Open(Arc::clone(opened))));
        let peer = outbox.peer(address);
        outbox.priority_rpc(peer, tags::tag(purpose::ANNOUNCE, 0, 0), message);
    }
}

/// D6: the last of the `cuts` after `began`, and those before it that had yet to settle when it was made. By C2 a cut that
/// anybody has applied is stored on every witness, and one of those has reported.
fn find_tail<'a>(began: CutNumber, cuts: impl Iterator<Item = &'a Cut>) -> Vec<Cut> {
    let cuts: BTreeMap<_, _> = cuts.map(|cut| (cut.number, cut)).collect();
    let settled = cuts.last_key_value().map_or(began, |(_, last)| last.settled.max(began));
    cuts.into_values().filter(|cut| cut.number > settled).cloned().collect()
}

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

/// One node's progress.
#[derive(Debug, Default)]
struct Participant {
    sealed: Option<Sealed>,
    is_settled: bool,
    /// The seal that is under way, and any other RPC.
    sealing: Option<u32>,
    serial: Option<u32>,
    next_try: Time,
    /// Whether it could not be sealed because it had yet to hear of the last map.
    needs_news: bool,
    /// How many pages it has of the names of rescued records, by its last word.
    pages_held: Option<(Edition, u64)>,
}

impl Participant {
    fn has(&self, rescued: &Rescued) -> bool {
        self.pages_held == Some((rescued.edition(), rescued.edition().pages))
    }

    /// Whether it could take metadata that has these rescued records.
    fn can_settle(&self, rescued: &Rescued) -> bool {
        self.is_settled || rescued.edition().pages == 0 || self.has(rescued)
    }

    /// What brings it the next of their names, unless it has yet to respond.
    fn tell(&self, epoch: Epoch, rescued: &Rescued) -> Option<Request> {
        let edition = rescued.edition();
        let first = self.pages_held.filter(|(held, _)| *held == edition).map_or(edition.pages, |it| it.1);
        let request = || Request::TakeRescued { epoch, edition, first, pages: rescued.pages_from(first) };
        self.serial.is_none().then(request)
    }
}

#[derive(Debug)]
pub struct Proposal {
    pub epoch: Epoch,
    base: Arc<Opened>,
    /// The members that an operator has given up, and with them the last replica of some shard.
    given_up: Vec<NodeId>,
    participants: BTreeMap<NodeId, Participant>,
    /// The old epoch's tail, and the metadata after it. Once found, they stay.
    ending: Option<(Vec<Cut>, Metadata)>,
    /// See [`Ending::leaps`].
    leaps: bool,
    rescue: Option<Rescue>,
    /// By then, any witness that is running has seen this proposal in the configuration store, and could object.
    unopposed_at: Time,
}

impl Proposal {
    pub fn new(epoch: Epoch, base: Arc<Opened>, given_up: Vec<NodeId>, unopposed_at: Time) -> Proposal {
        let participants = BTreeMap::new();
        Proposal {
            epoch,
            base,
            given_up,
            participants,
            ending: None,
            leaps: false,
            rescue: None,
            unopposed_at,
        }
    }

    pub fn is_salvage(&self) -> bool {
        !self.given_up.is_empty()
    }

    /// Why this salvage cannot keep the records that the spares have.
    pub fn shortage(&self) -> Option<String> {
        self.rescue.as_ref()?.shortage.clone()
    }

    pub fn on_response(&mut self, label: Label, response: Option<Response>) {
        if label.purpose == purpose::RESCUE {
            return self.rescue.as_mut().map_or((), |rescue| rescue.on_response(label, response));
        }
        let is_asked =
            |(_, it): &(_, &mut Participant)| [it.sealing, it.serial].contains(&Some(label.serial));
        let Some((&node, participant)) = self.participants.iter_mut().find(is_asked) else { return };
        participant.sealing.take_if(|serial| *serial == label.serial);
        participant.serial.take_if(|serial| *serial == label.serial);
        match response {
            Some(Response::Sealed(sealed)) if sealed.status.member.id == node => {
                let has_base = sealed.status.map == Some((self.base.map.cluster, self.base.map.epoch));
                participant.needs_news = !has_base;
                participant.sealed = (has_base && sealed.status.sealed == self.epoch).then_some(*sealed);
            }
            Some(Response::Done) => participant.is_settled = participant.sealed.is_some(),
            Some(Response::PagesHeld(edition, pages)) => participant.pages_held = Some((edition, pages)),
            _ => return,
        }
        if participant.sealed.is_some() {
            participant.next_try = Time::ZERO;
        }
    }

    pub fn drive(
        &mut self,
        shared: &mut Shared,
        detector: &FailureDetector,
        replica: &Replica,
        outbox: &mut Outbox,
    ) -> Stage {
        let mut view =
            View { given_up: &self.given_up, ..View::new(shared.clock.now, detector, replica.floor) };
        let sealed = |node: usize| self.participants.get(&detector.nodes[node].member.id)?.sealed.as_ref();
        let reports: Vec<_> = (0..detector.nodes.len()).map(sealed).collect();
        for (status, report) in view.statuses.iter_mut().zip(&reports) {
            // A follower goes on replaying after its seal, and a member that is not sealed yet goes on dropping log.
            let probed = status.filter(|status| status.sealed == self.epoch);
            *status = probed.or(report.map(|sealed| &sealed.status)).or(*status);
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
        let nodes = || 0..chosen.len();
        let is_unsealed = |&node: &usize| reports[node].is_none();
        let participant = |node: usize| &self.participants[&detector.nodes[node].member.id];
        let are_all_sealed = nodes().filter(is_unsealed).all(|node| !chosen[node]);
        let (cluster, base, epoch) = (self.base.map.cluster, self.base.map.epoch, self.epoch);
        let known = replica.tail().last().map_or(self.base.map.began, |cut| cut.number);
        let seal = |node: usize| {
            (node, Request::Seal { node: detector.nodes[node].member.id, cluster, base, epoch, known })
        };
        // Sealing an active member stops the cuts, so the others come first: one of them may be slow to respond, and may
        // have to be sent the names of the rescued records.
        let rescued = replica.metadata().map(|metadata| metadata.rescued.clone()).unwrap_or_default();
        let is_unready = |&node: &usize| is_unsealed(&node) || !participant(node).can_settle(&rescued);
        let outsiders: Vec<_> =
            nodes().filter(|&node| chosen[node] && !view.is_active(node)).filter(is_unready).collect();
        let prepare = |&node: &usize| match reports[node] {
            None => Some(seal(node)),
            Some(_) => Some((node, participant(node).tell(epoch, &rescued).filter(|_| !are_all_sealed)?)),
        };
        // But if the cuts have stopped anyway, and wait for members that are late, each trip to those counts.
        let is_hurried =
            view.waits_for_late(&outsiders) && rescued.edition().pages == 0 && !self.is_salvage();
        let mut requests: Vec<_> = outsiders.iter().filter_map(prepare).collect();
        let unsealed_active = || nodes().filter(|&node| view.is_active(node)).filter(is_unsealed);
        if outsiders.is_empty() || is_hurried {
            requests.extend(unsealed_active().map(seal));
        }
        let find_ending = || {
            let reported = reports.iter().flatten().flat_map(|sealed| &sealed.cuts);
            let tail = find_tail(self.base.map.began, replica.tail().chain(reported));
            replica.metadata_after(&tail).map(|metadata| (tail, metadata))
        };
        // Only active members report a cut. So the others can be sent the metadata right behind their seals.
        if is_hurried && unsealed_active().all(|node| !chosen[node]) {
            self.ending = self.ending.take().or_else(find_ending);
            for &node in &outsiders {
                let participant = self.participants.get(&detector.nodes[node].member.id);
                if let Some((_, metadata)) = &self.ending
                    && participant.is_some_and(|it| it.sealing.is_some() && it.serial.is_none())
                {
                    let metadata = Some(metadata.clone().into());
                    requests.push((node, Request::Settle { epoch, cuts: Vec::new(), metadata }));
                }
            }
        }
        let mut stage = Stage::Waiting;
        if are_all_sealed {
            if self.ending.is_none() && !view.knows_tables(&chosen) {
                // Only a salvage gets here. No replica can reach such a cut, so every record is given up.
                let metadata = replica
                    .metadata()
                    .and_then(|old| old.after_unknown_cuts(self.base.map.began, self.base.map.shard_bits()));
                self.ending = metadata.map(|metadata| (Vec::new(), metadata));
            } else if self.ending.is_none() {
                self.ending = find_ending();
                self.leaps = view.may_have_missed_cuts(&chosen);
                self.ending.iter_mut().filter(|_| self.leaps).for_each(|(_, metadata)| metadata.leap());
            }
            let Some((tail, metadata)) = &self.ending else { return Stage::Failed };
            let (last, knows_tables) = (tail.last(), view.knows_tables(&chosen));
            let mut are_all_settled = true;
            for node in nodes().filter(|&node| chosen[node]) {
                let participant = participant(node);
                let report = reports[node].expect("all that are chosen have been sealed");
                let has_metadata = view.is_active(node) && report.status.has_metadata && knows_tables;
                if participant.is_settled || (has_metadata && report.last >= last.map(|cut| cut.number)) {
                    continue;
                }
                are_all_settled = false;
                if !has_metadata && !participant.can_settle(&metadata.rescued) {
                    requests.extend(participant.tell(epoch, &metadata.rescued).map(|it| (node, it)));
                } else if participant.serial.is_none() {
                    let (cuts, metadata) = if has_metadata {
                        (tail.iter().filter(|cut| Some(cut.number) > report.last).cloned().collect(), None)
                    } else {
                        (Vec::new(), Some(metadata.clone().into()))
                    };
                    requests.push((node, Request::Settle { epoch, cuts, metadata }));
                }
            }
            if are_all_settled {
                let is_last_empty = !self.leaps && last.is_some_and(|cut| cut.advances.is_empty());
                let survey = Survey { last: metadata.cut, is_last_empty, ..view.survey(&chosen) };
                let newcomers = (survey.map.members.len()..chosen.len()).filter(|&node| chosen[node]);
                let newcomers = Vec::from_iter(newcomers.map(|node| &detector.nodes[node].member));
                let (mut salvaged, remains) = survey.salvage(metadata, &newcomers);
                let mut are_all_told = true;
                if remains.is_empty() && !self.leaps {
                    // Some nodes may have been told of rescued records, which mean nothing without their losses.
                    if self.rescue.is_some() {
                        return Stage::Failed;
                    }
                    salvaged.forget_idle_losses(metadata, &metadata.rescued);
                } else {
                    assert!(!self.given_up.is_empty(), "C4: only an operator gives records up");
                    let rescue =
                        self.rescue.get_or_insert_with(|| Rescue::new(remains.clone(), &survey, self.leaps));
                    if rescue.remains != remains {
                        return Stage::Failed;
                    }
                    let Some(rescued) =
                        rescue.drive(shared, (survey.map, metadata, epoch), &mut salvaged, outbox)
                    else {
                        return rescue.shortage.clone().map_or(Stage::Waiting, Stage::Blocked);
                    };
                    for node in nodes().filter(|&node| chosen[node] && !participant(node).has(rescued)) {
                        are_all_told = false;
                        requests.extend(participant(node).tell(epoch, rescued).map(|it| (node, it)));
                    }
                }
                if are_all_told {
                    let opened =
                        self.draw(&view, &chosen, survey, (salvaged, &remains), tail.clone(), metadata);
                    stage = Stage::Drawn(Arc::new(opened));
                }
            }
        }
        for (node, request) in requests {
            let member = &detector.nodes[node].member;
            let participant = self.participants.entry(member.id).or_default();
            let is_seal = matches!(request, Request::Seal { .. });
            let under_way = if is_seal { &mut participant.sealing } else { &mut participant.serial };
            if under_way.is_none() && shared.is_due(participant.next_try) {
                announce(
                    outbox,
                    &self.base,
                    std::mem::take(&mut participant.needs_news).then_some(member.address),
                );
                let serial = *under_way.insert(shared.serials.take(purpose::PROPOSAL));
                let peer = outbox.peer(member.address);
                outbox.priority_rpc(
                    peer,
                    tags::tag(purpose::PROPOSAL, serial, 0),
                    &message::encode(&request),
                );
                participant.next_try = shared.now + RETRY_INTERVAL;
            }
        }
        stage
    }

    fn draw(
        &self,
        view: &View,
        chosen: &[bool],
        survey: Survey,
        (salvaged, remains): (Map, &[Remains]),
        tail: Vec<Cut>,
        metadata: &Metadata,
    ) -> Opened {
        let is_left = |member: &MemberIndex| chosen[member.index()];
        let shards =
            survey.map.shards.iter().filter(|placement| !placement.serving().iter().any(is_left)).count();
        if shards > 0 && self.given_up.is_empty() {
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
        let mut succession = Succession {
            epoch: self.epoch,
            survey: Survey {
                map: &salvaged,
                inventories: inventories.iter().map(Option::as_ref).collect(),
                ..survey
            },
            previous_epoch: self.base.previous_epoch(),
            members: Vec::new(),
            late: view.late(chosen),
            shard_bytes: metadata.shard_bytes(),
            floor: view.floor,
            unsealed: view.unsealed_after(chosen),
        };
        if view.is_takeover(chosen) {
            let reason =
                if succession.unsealed.is_empty() { "their reads stop" } else { "they may still serve" };
            tracing::warn!(reason, "taking over from witnesses that made no cuts, and cannot be sealed");
        }
        succession.members = view.members(chosen, |cause| succession.trailing(cause));
        let map = succession.draw();
        let ending = Ending { stand_ins, leaps: self.leaps, ..Ending::new(self.base.map.epoch, tail, &map) };
        self.base.followed_by(map, ending)
    }
}
