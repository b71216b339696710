//! Machines that are far from all the others.
//!
//! Where most machines are, no comparison of delays finds them out, and each of them takes the near ones for as far as
//! itself. But a node that probes can see that not one machine is near it. It says so. It then has no say in what is
//! usual, has the other members watch too, and leaves the changes of map to those that are near each other.

use super::{FailureDetector, Observed};
use crate::model::ids::MemberIndex;
use crate::node::context::Shared;
use crate::node::delays::Gauge;
use crate::timing::STEADY_MARGIN;
use crate::wire::message::Distance;

impl Observed {
    fn distance(&self) -> Distance {
        self.status.as_ref().filter(|_| !self.is_missing()).map_or(Distance::Unclear, |it| it.distance)
    }
}

impl FailureDetector {
    /// Those of the members on other machines that have responded.
    fn gauges_elsewhere(&self, shared: &Shared) -> impl Iterator<Item = &Gauge> {
        let members = self.nodes[..self.map.members.len()].iter().zip(&self.probes.gauges);
        let heard = members.filter(|(it, _)| it.status.is_some() && !it.is_refusing && !it.is_missing());
        heard.filter(|(it, _)| it.member.machine != shared.me.machine).map(|it| it.1)
    }

    /// Among more machines, the three that may be set aside are never most of them.
    pub(super) fn judge_distance(&mut self, shared: &Shared) {
        let is_near = |it: &Gauge| it.latest < STEADY_MARGIN / 2;
        self.distance = if self.can_move_roles {
            Distance::Unclear
        } else if self.gauges_elsewhere(shared).any(is_near) {
            Distance::Near
        } else if self.gauges_elsewhere(shared).map(Gauge::steady_part).min() > Some(STEADY_MARGIN) {
            Distance::Remote
        } else {
            Distance::Unclear
        };
        for member in self.map.indexes() {
            self.probes.gauges[member.index()].is_remote =
                self.distance != Distance::Remote && self.is_remote(member);
        }
    }

    /// Whether a member is far from all others, while some active one is not.
    pub fn is_remote(&self, member: MemberIndex) -> bool {
        self.nodes[member.index()].distance() == Distance::Remote
            && self.map.active().any(|other| self.nodes[other.index()].distance() == Distance::Near)
    }

    /// Whether this node is far from all others, and further still from some. Those may be like it, and the rest not.
    pub fn needs_other_judges(&self, shared: &Shared) -> bool {
        let times = || self.gauges_elsewhere(shared).map(|it| it.latest);
        self.distance == Distance::Remote && times().max() > times().min().map(|least| least + STEADY_MARGIN)
    }
}
