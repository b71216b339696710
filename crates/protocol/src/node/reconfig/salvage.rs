//! An operator's question which members the cluster waits for, and the order to give those up.

use super::Reconfiguration;
use super::proposal::Proposal;
use super::selection::View;
use super::turns::can_coordinate;
use crate::map::Opened;
use crate::model::ids::{Epoch, NodeId, ShardId};
use crate::node::context::Shared;
use crate::node::replica::Replica;
use crate::wire::message::{
    LAST_CUT_IS_UNKNOWN, MAP_IS_CHANGING, MORE_IS_AT_STAKE, Rejection, Response, SURVIVORS_MAY_LAG,
};
use farline_verbs::rules::Rule;

impl Reconfiguration {
    /// E14: whether a map would give up records of a shard that the operator's order has spared.
    pub(super) fn exceeds_order(&self, opened: &Opened) -> bool {
        let mut salvaged = opened.endings.last().into_iter().flat_map(|ending| &ending.stand_ins);
        salvaged.any(|(shard, _)| self.spared.contains(shard)) && Rule::E14.holds()
    }

    /// The one way past C4. It says which members this node waits for, and proposes an epoch without them if they
    /// are `given_up`. Nothing is remembered, so no proposal follows once the operator has stopped asking.
    pub fn salvage(
        &mut self,
        shared: &mut Shared,
        replica: &Replica,
        epoch: Epoch,
        given_up: Option<Vec<NodeId>>,
        spared: Vec<ShardId>,
    ) -> Response {
        let refuse = |reason: &str| Response::Rejected(Rejection::Invalid(reason.into()));
        if let Some(reason) =
            self.proposal.as_ref().and_then(Proposal::shortage).filter(|_| given_up.is_some())
        {
            self.end_proposal();
            return Response::Rejected(Rejection::TooLarge(reason));
        }
        if let Some(trouble) =
            self.store.known.trouble().filter(|_| given_up.is_some() && self.store.known.is_in_doubt)
        {
            return Response::Rejected(Rejection::TooLarge(trouble));
        }
        let Some(detector) = self.detector.as_ref().filter(|detector| detector.map.epoch == epoch) else {
            return refuse(MAP_IS_CHANGING);
        };
        let is_waiting = self.obstacle.is_some() || !detector.map.unsealed.is_empty();
        if !is_waiting && !self.proposal.as_ref().is_some_and(Proposal::is_salvage) {
            return refuse("it can reach a complete replica of every shard");
        }
        let view = View::new(shared.clock.now, detector, replica.floor);
        let missing: Vec<_> = view.missing().map(|member| member.id).collect();
        let present: Vec<_> = detector.nodes.iter().map(|observed| !observed.is_missing()).collect();
        let knows_last_cut = view.knows_last_cut(&present);
        // If only members that trail are left, any of them can say so.
        let is_as_good_as_any = replica.metadata().is_some() && !knows_last_cut;
        if !self.is_monitor || !(can_coordinate(&detector.map, shared.me.id, replica) || is_as_good_as_any) {
            return Response::NoNews;
        }
        // A member that has just woken has yet to say what it has, and its records would be reported as lost.
        if (0..detector.map.members.len()).any(|node| present[node] && view.statuses[node].is_none()) {
            return refuse(MAP_IS_CHANGING);
        }
        if given_up.is_some() && !knows_last_cut {
            let reason = if view.knows_tables(&present) { SURVIVORS_MAY_LAG } else { LAST_CUT_IS_UNKNOWN };
            return Response::Rejected(Rejection::TooLarge(reason.into()));
        }
        let stranded = match knows_last_cut {
            true => Vec::from_iter(view.survey(&present).stranded()),
            false => Vec::from_iter(detector.map.shard_ids()),
        };
        // E14: only the salvage itself has the members try the tail, and so finds those that cannot apply it.
        if stranded.iter().any(|shard| spared.contains(shard)) && Rule::E14.holds() {
            self.end_proposal();
            self.obstacle.get_or_insert_with(|| MORE_IS_AT_STAKE.into());
            return Response::Rejected(Rejection::TooLarge(MORE_IS_AT_STAKE.into()));
        }
        if given_up.as_ref() == Some(&missing) && !self.proposal.as_ref().is_some_and(Proposal::is_salvage) {
            self.end_proposal();
            self.spared = spared;
            self.propose(
                shared,
                replica,
                "an operator has given up the missing members",
                0,
                Vec::new(),
                missing.clone(),
            );
        }
        Response::Missing { members: missing, stranded, knows_last_cut }
    }
}
