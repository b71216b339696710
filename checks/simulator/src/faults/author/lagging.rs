//! The faults that are aimed at a cluster which goes on without its laggards.

use super::Author;
use crate::dice::{micros, millis};
use crate::faults::script::{ChangeStep, Extent, Fault, Illness, Mishap, Moment, Span, Step, Victim};
use farline_protocol::map::COPIES;
use std::time::Duration;

/// The least lag, and the most. A member that is silent for longer may be taken for lost.
const LAGS: [Duration; 2] = [millis(50), millis(1300)];

impl Author<'_> {
    /// The laggards catch up, or are set aside, while the load goes on.
    pub(super) fn lag(&mut self) -> Option<Fault> {
        let longest = self.fall_behind()?;
        for _ in 0..4 {
            self.steps.push(Step::Load);
            self.wait(longest / 4, longest / 4);
        }
        None
    }

    pub(super) fn lag_and_crash_two(&mut self) -> Option<Fault> {
        self.await_unsettled_change()?;
        let (extent, lasts) = (self.dice.pick(&[Extent::Node, Extent::Machine]), self.duration());
        for is_second in [false, true] {
            if !self.can_spare_a_machine() {
                break;
            }
            let victim = self.well_informed();
            let node = self.note_hurt(victim, lasts);
            self.crashes += 1;
            self.steps.push(Step::Strike(if is_second && self.dice.bool() {
                Fault::CrashDuringChange {
                    step: self.dice.pick(&ChangeStep::ALL),
                    nodes: vec![node],
                    extent,
                    lasts,
                }
            } else {
                Fault::Crash { node, extent, lasts }
            }));
        }
        None
    }

    /// The member that is left out only stands still, so two others may crash.
    pub(super) fn crash_over_tail(&mut self) -> Option<Fault> {
        let (node, lasts) = (Victim::Node(self.some_node()?), self.span(millis(1200), millis(3000)));
        let illness = self.dice.pick(&[Illness::Paused, Illness::Stuck]);
        let mut crashes = if self.crashes == 0 { self.dice.usize(1..COPIES) } else { 0 };
        if !self.can_spare_a_machine() {
            return None;
        }
        let node = self.note_hurt(node, lasts);
        self.steps.extend([Step::Load, Step::Strike(Fault::Sicken { node, illness, lasts }), Step::Load]);
        if self.dice.bool() {
            // Others then lag when it is found late.
            self.wait(millis(700), millis(950));
            self.fall_behind()?;
            self.steps.push(Step::Load);
        }
        let (extent, lasts) = (self.dice.pick(&[Extent::Node, Extent::Machine]), self.duration());
        while crashes > 0 {
            use Victim::{Coordinator, CopierOfTail, KeeperOfUnsettled, SourceOfTail};
            let count = self.dice.usize(1..=crashes);
            let mut victim = || self.dice.pick(&[Coordinator, CopierOfTail, SourceOfTail, KeeperOfUnsettled]);
            let nodes = Vec::from_iter((0..count).map(|_| victim()));
            nodes.iter().for_each(|&node| _ = self.note_hurt(node, lasts));
            (crashes, self.crashes) = (crashes - count, self.crashes + count);
            let step = self.dice.pick(&ChangeStep::OVER_A_TAIL);
            self.steps.push(Step::Strike(Fault::CrashDuringChange { step, nodes, extent, lasts }));
        }
        None
    }

    /// Updates are acknowledged between some of the crashes.
    pub(super) fn lag_and_crash_many(&mut self) -> Option<Fault> {
        self.await_unsettled_change()?;
        let most = self.dice.pick(&[3, 4, self.machines() - 1]).max(3);
        for _ in 0..self.dice.usize(3..=most) {
            let any = self.some_node().map(Victim::Node)?;
            let choices =
                [self.well_informed(), Victim::HolderOfUpdate, if most > 4 { any } else { Victim::Witness }];
            let victim = self.dice.pick(&choices);
            self.crash_anyway(victim);
            if self.dice.one_in(4) {
                self.work_a_little();
            }
        }
        self.mend()
    }

    fn well_informed(&mut self) -> Victim {
        use Victim::{BackerOfUnsettled, KeeperOfUnsettled, Sequencer, Witness};
        self.dice.pick(&[
            KeeperOfUnsettled,
            KeeperOfUnsettled,
            KeeperOfUnsettled,
            BackerOfUnsettled,
            Sequencer,
            Witness,
        ])
    }

    fn await_unsettled_change(&mut self) -> Option<()> {
        let longest = self.fall_behind()?;
        self.wait(micros(10), longest / 2);
        self.steps.extend([Step::Load, Step::Await(Moment::ChangeIsUnsettled, Span::rounded(longest / 2))]);
        Some(())
    }

    /// Up to a third of the members stall or get their posts late, and now and then one more. They count as healthy, unless
    /// one is made slow. Returns for how long at most.
    fn fall_behind(&mut self) -> Option<Duration> {
        let (longest, most) = (self.dice.time(LAGS[0], LAGS[1]), self.machines() / 3);
        self.steps.push(Step::Load);
        for index in 0..self.dice.usize(1..=most.max(1)) + usize::from(self.dice.one_in(8)) {
            let node = Victim::Node(self.some_node()?);
            let lasts = Span::rounded(if index == 0 { longest } else { self.dice.time(LAGS[0], longest) });
            let fault = match self.dice.u8(..8) {
                0 | 1 => Fault::SpoilPosts { node, mishap: Mishap::Late(lasts), one_in: 1, lasts },
                2 if self.hurt.is_empty() => {
                    let choices = [Illness::Stuck, self.slow(20, 200)];
                    Fault::Sicken {
                        node: self.note_hurt(node, lasts),
                        illness: self.dice.pick(&choices),
                        lasts,
                    }
                }
                _ => Fault::Stall { node, lasts },
            };
            self.steps.push(Step::Strike(fault));
        }
        Some(longest)
    }
}
