//! The coordinator's part in ending an epoch in which members may lag. It first restores the state in which any other ends:
//! every member that stays has applied every cut, and each update is on three holders (E6).
//!
//! Three witnesses store the last cut, which commits it. The members then apply the tail, the map is drawn, and its new holders
//! copy what those that are left out should have had. Only then may it be recorded (E7).

use super::draft::{Draft, Last};
use super::participant::Participant;
use super::proposal::{Pass, Requests};
use crate::map::{COPIES, Map, Opened};
use crate::model::ids::{CutNumber, MemberIndex, NodeId};
use crate::node::detector::Verdict;
use crate::wire::message::Request;
use crate::wire::tail::{Errand, TailRequest};
use farline_verbs::rules::Rule;
use std::collections::BTreeMap;
use std::sync::Arc;

impl Pass<'_> {
    /// Whether a node applies the last cuts itself. Any other that is chosen is sent the metadata, and needs the log.
    pub(super) fn is_level(&self, node: usize) -> bool {
        self.chosen[node]
            && self.view.is_active(node)
            && self.participants[node].has_metadata()
            && !self.view.statuses[node].is_some_and(|status| status.is_behind)
    }

    /// E14: with fewer than three witnesses nothing can be committed, so a salvage ends with what somebody has applied. That is
    /// no less than what has closed, since more members are left than may lag.
    pub(super) fn highest_allowed(&self) -> CutNumber {
        if !self.view.may_lag || self.view.has_enough_witnesses(&self.chosen) || !Rule::E14.holds() {
            return CutNumber::END;
        }
        let active = self.chosen().filter(|&node| self.view.is_active(node));
        active.map(|node| self.participants[node].reach.applied).fold(self.base.map.began, Ord::max)
    }

    /// Whether every later coordinator will find this cut.
    fn is_committed(&self, cut: CutNumber) -> bool {
        let witnesses = || self.base.map.witnesses().iter().map(|witness| witness.index());
        let holding = witnesses().filter(|&node| self.participants[node].reach.stored >= cut).count();
        // A witness that lacks the metadata can store nothing, but then not even the epoch's first cut has closed.
        let able =
            witnesses().filter(|&node| self.chosen[node] && self.participants[node].has_metadata()).count();
        holding >= able.min(COPIES)
            || self
                .chosen()
                .any(|node| self.view.is_active(node) && self.participants[node].reach.applied >= cut)
            || !Rule::E6.holds()
    }

    /// Returns whether all who are to be level have applied the last cut.
    pub(super) fn level(&self, Last { cuts, metadata }: &Last, requests: &mut Requests) -> bool {
        let last = metadata.cut;
        let (committed, mut are_all_level) = (self.is_committed(last).then_some(last), true);
        for node in self.chosen().filter(|&node| self.view.is_active(node)) {
            let participant @ Participant { reach, levelling, .. } = self.participants[node];
            if reach.applied >= last || !participant.has_metadata() {
                continue;
            }
            are_all_level &= !self.is_level(node);
            let is_witness = self.base.map.witnesses().iter().any(|witness| witness.index() == node);
            if levelling.is_none() && (committed.is_some() || (is_witness && reach.stored < last)) {
                let cuts = cuts.iter().filter(|cut| cut.number > reach.stored).cloned().collect();
                requests
                    .push((node, Request::Tail(TailRequest::Take { epoch: self.epoch, cuts, committed })));
            }
        }
        are_all_level && committed.is_some()
    }

    fn nodes(&self) -> Vec<(NodeId, bool)> {
        self.chosen().map(|node| (self.view.detector.nodes[node].member.id, self.is_level(node))).collect()
    }

    pub(super) fn fits(&self, draft: &Draft) -> bool {
        draft.nodes == self.nodes()
    }

    /// Finds which copies the `next` map needs, and lists their keepers there.
    pub(super) fn plan_copies(&self, next: &mut Map, last: &Last) -> BTreeMap<NodeId, Vec<Errand>> {
        let (old, mut errands) = (&*self.base.map, BTreeMap::<_, Vec<_>>::new());
        if !self.view.may_lag || last.unsettled().is_none() || !Rule::E6.holds() {
            return errands;
        }
        let level = Vec::from_iter((0..old.members.len()).map(|node| self.is_level(node)));
        let mut loads = vec![0usize; level.len()];
        for mut copy in next.plan_tail_copies(old, &level) {
            let is_late = |it: &MemberIndex| self.view.detector.nodes[it.index()].verdict != Verdict::Prompt;
            copy.sources.sort_by_key(|it| (is_late(it), loads[it.index()]));
            loads[copy.sources[0].index()] += 1;
            let errand = Errand { shard: copy.shard, sources: copy.sources, wants_images: copy.is_spare };
            errands.entry(copy.to).or_default().push(errand);
        }
        errands
    }

    pub(super) fn draft(&self, opened: Opened, errands: BTreeMap<NodeId, Vec<Errand>>) -> Draft {
        Draft { nodes: self.nodes(), opened: Arc::new(opened), errands }
    }

    /// Returns whether every new holder has made its copies.
    pub(super) fn copy(&self, draft: &Draft, last: &Last, requests: &mut Requests) -> bool {
        let mut have_all_copied = true;
        for node in self.chosen() {
            let (participant, id) = (self.participants[node], self.view.detector.nodes[node].member.id);
            let Some((errands, unsettled)) = draft.errands.get(&id).zip(last.unsettled()) else { continue };
            if participant.copied != *errands {
                have_all_copied = false;
                let request = TailRequest::Copy { epoch: self.epoch, unsettled, errands: errands.clone() };
                requests.extend((!participant.is_copying(errands)).then_some((node, Request::Tail(request))));
            }
        }
        have_all_copied
    }
}
