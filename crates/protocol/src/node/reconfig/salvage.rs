//! The one way past R9: an operator gives up the members that the cluster is waiting for.
//!
//! An order starts one claim at most, and only for the very members that it names. Nothing is remembered,
//! so no claim follows from it once the operator has stopped asking.

use super::Reconfiguration;
use crate::map::Member;
use crate::model::ids::{Epoch, NodeId};
use crate::node::context::Shared;
use crate::node::detector::FailureDetector;
use crate::node::replica::Replica;
use crate::wire::message::{Rejection, Response};

fn refuse(reason: &str) -> Response {
    Response::Rejected(Rejection::Invalid(reason.into()))
}

/// Whether a member that a claim gives up is being heard again. It may have the last copy of a shard.
pub fn has_one_returned(detector: &FailureDetector, kept: &[Member]) -> bool {
    let is_given_up = |member: &&Member| kept.iter().all(|kept| kept.id != member.id);
    detector.map.members.iter().filter(is_given_up).any(|member| !detector.is_suspect(member.id))
}

impl Reconfiguration {
    /// Says which members this one waits for, and claims an epoch without them if they are `given_up`.
    pub fn salvage(
        &mut self,
        shared: &mut Shared,
        replica: &Replica,
        epoch: Epoch,
        given_up: Option<Vec<NodeId>>,
    ) -> Response {
        let Some(detector) = self.detector.as_ref().filter(|detector| detector.map.epoch == epoch) else {
            return refuse("the map is changing");
        };
        let (map, missing) = (&detector.effective_map, detector.suspects().collect::<Vec<_>>());
        let is_left = |member: &Member| !missing.contains(&member.id);
        let is_stranded = map.shards_without(|member| is_left(&map.members[member.index()])).next().is_some();
        if !is_stranded || map.index_of(shared.me.id).is_none() {
            return refuse("it can reach a complete replica of every shard");
        }
        if replica.inheritance.is_advancing(shared.now) {
            return refuse(
                "it is fetching shards from nodes that were left out, so less may be lost, or nothing",
            );
        }
        if given_up.as_ref() == Some(&missing) && self.intent.is_none() {
            let members = map.members.iter().filter(|member| is_left(member)).cloned().collect();
            self.start_proposal(shared, members, "an operator has given up the missing members");
            self.intent.iter_mut().for_each(|intent| intent.salvages = true);
        }
        Response::Missing(missing)
    }
}
