//! The faults that are written only for clusters of 8 to 16 machines.

use super::Author;
use crate::dice::{micros, millis};
use crate::faults::script::{ChangeStep, Extent, Fault, Illness, Mishap, Moment, Span, Step, Victim};
use crate::plan::SIZEABLE_MIN;
use crate::stage::Machine;
use farline_protocol::map::COPIES;

impl Author<'_> {
    /// Up to a third of the nodes are spoilt at once, each in its own way.
    pub(super) fn spoil_posts(&mut self) -> Option<Fault> {
        let most = (self.machines() / 3).max(1);
        for _ in 0..self.dice.usize(1..=most) {
            let late = Mishap::Late(self.span(millis(5), millis(1500)));
            let mishap = self.dice.pick(&[late, Mishap::Torn, Mishap::Dropped]);
            let (node, one_in) = (self.any_node()?, self.dice.pick(&[1, 2, 5]));
            let lasts = self.span(millis(100), millis(2500));
            self.steps.push(Step::Strike(Fault::SpoilPosts { node, mishap, one_in, lasts }));
        }
        self.work_a_little();
        None
    }

    /// It costs the node its replicas, and only a calm cluster is sure to replace a member that is still alive.
    pub(super) fn lose_confirmed_posts(&mut self) -> Option<Fault> {
        self.mend();
        let (node, lasts) = (self.any_node()?, self.span(millis(50), millis(500)));
        self.steps.extend([
            Step::Load,
            Step::Strike(Fault::SpoilPosts { node, mishap: Mishap::Vanished, one_in: 1, lasts }),
        ]);
        self.wait(millis(3000), millis(3000));
        self.mend()
    }

    /// Something calls for a new map, and one or two nodes crash when that has come to a certain step.
    pub(super) fn crash_during_change(&mut self) -> Option<Fault> {
        let step = self.dice.pick(&ChangeStep::ALL);
        // Only a node that lacks something has to be settled, and a newcomer always does.
        let cause = match if step == ChangeStep::Settling { 0 } else { self.dice.u8(..4) } {
            0 => self.add_machine(),
            1 => self.drain(),
            2 => self.crash(Extent::Node, Span(millis(3000))),
            _ => {
                let lasts = self.span(millis(1500), millis(5000));
                Some(Fault::Sicken { node: self.victim(lasts)?, illness: Illness::Paused, lasts })
            }
        };
        self.steps.extend([Step::Load, Step::Strike(cause?)]);
        let (extent, lasts) = (self.dice.pick(&[Extent::Node, Extent::Machine]), self.duration());
        let mut nodes = Vec::new();
        for _ in 0..self.dice.usize(1..COPIES) {
            let any = Victim::Node(self.some_node()?);
            let victim =
                self.dice.pick(&[Victim::Coordinator, Victim::Sequencer, Victim::HolderOfUpdate, any]);
            if self.can_spare_a_machine() {
                nodes.push(self.note_hurt(victim, lasts));
                self.crashes += 1;
            }
        }
        (!nodes.is_empty()).then_some(Fault::CrashDuringChange { step, nodes, extent, lasts })
    }

    /// Drains machines until seven are left, or adds some until there are eight, and often goes back again.
    pub(super) fn cross_eight(&mut self) -> Option<Fault> {
        for _ in 0..self.dice.usize(1..=2) {
            let (is_sizeable, one_by_one) = (self.machines() >= SIZEABLE_MIN, self.dice.bool());
            while (self.machines() >= SIZEABLE_MIN) == is_sizeable {
                let fault = if is_sizeable { self.drain() } else { self.add_machine() }?;
                self.steps.extend([Step::Load, Step::Strike(fault)]);
                if one_by_one {
                    self.steps.push(Step::Await(Moment::MapOpens, Span(millis(2500))));
                }
            }
            for _ in 0..self.dice.usize(1..=4) {
                self.steps.extend([Step::Load, Step::Await(Moment::MapOpens, Span(millis(1500)))]);
                self.wait(micros(10), millis(100));
            }
        }
        None
    }

    /// Each of these clusters' machines has one node, unless one has been added at random.
    pub(super) fn machines(&self) -> usize {
        std::collections::BTreeSet::from_iter(self.nodes.iter().flatten()).len()
    }

    fn any_node(&mut self) -> Option<Victim> {
        if self.dice.one_in(4) { Some(Victim::Sequencer) } else { self.some_node().map(Victim::Node) }
    }

    fn add_machine(&mut self) -> Option<Fault> {
        let mut machines = (0..self.plan.nodes_max).map(Machine::numbered);
        let machine = machines.find(|&it| !self.nodes.contains(&Some(it)))?;
        self.add_node_on(machine)
    }
}
