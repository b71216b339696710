//! An operator's question which members the cluster waits for, and the order to give those up.

use super::Reconfiguration;
use super::proposal::Proposal;
use super::selection::View;
use super::turns::can_coordinate;
use crate::model::ids::{Epoch, NodeId};
use crate::node::context::Shared;
use crate::node::replica::Replica;
use crate::wire::message::{LAST_CUT_IS_UNKNOWN, MAP_IS_CHANGING, Rejection, Response};

impl Reconfiguration {
    /// The one way past C4. It says which members this node waits for, and proposes an epoch without them if they
    /// are `given_up`. Nothing is remembered, so no proposal follows once the operator has stopped asking.
    pub fn salvage(
        &mut self,
        shared: &mut Shared,
        replica: &Replica,
        epoch: Epoch,
        given_up: Option<Vec<NodeId>>,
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
            return Response::Rejected(Rejection::TooLarge(LAST_CUT_IS_UNKNOWN.into()));
        }
        let stranded = view.survey(&present).stranded().collect();
        if given_up.as_ref() == Some(&missing) && !self.proposal.as_ref().is_some_and(Proposal::is_salvage) {
            self.end_proposal();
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
