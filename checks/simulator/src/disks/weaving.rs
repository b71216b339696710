//! Writes the script of a seed with disks: that of a seed of some other range, with disk faults woven in.

use super::script::{Blackout, DiskFault, DiskPlan, Fate};
use crate::dice::{Dice, millis};
use crate::faults::script::{Extent, Fault, Script, Span, Step, Victim};
use crate::plan::{
    CRASHING_SEEDS, DROPPING_SEEDS, FORGETFUL_SEEDS, GROWING_SEEDS_FROM, HICCUPING_SEEDS, LAGGING_SEEDS,
    LARGE_SEEDS, SIZEABLE_SEEDS, TRAILING_SEEDS,
};

/// Where those other ranges begin. One that is listed twice comes twice as often.
const RANGES: [u64; 14] = [
    0,
    0,
    0,
    0,
    TRAILING_SEEDS.start,
    TRAILING_SEEDS.start,
    DROPPING_SEEDS.start,
    CRASHING_SEEDS.start,
    FORGETFUL_SEEDS.start,
    HICCUPING_SEEDS.start,
    SIZEABLE_SEEDS.start,
    SIZEABLE_SEEDS.start,
    LAGGING_SEEDS.start,
    LARGE_SEEDS.start,
];

/// Who a fault crashes, if it names anybody.
fn crashed(step: &Step) -> Option<Victim> {
    let (Step::Strike(Fault::Crash { node, .. }) | Step::StrikeToo(Fault::Crash { node, .. })) = step else {
        return None;
    };
    Some(*node)
}

/// One or two nodes crash under load, and most come back with a disk that is not as they left it.
fn restarts(dice: &mut Dice, node_count: usize) -> Vec<Step> {
    let mut steps = vec![Step::Wait(Span::rounded(dice.time(millis(1), millis(500))))];
    for _ in 0..dice.u8(1..=2) {
        let (node, extent) =
            (Victim::Node(dice.usize(..node_count)), dice.pick(&[Extent::Node, Extent::Machine]));
        let fate = (!dice.one_in(4)).then(|| DiskFault::Return(dice.pick(&Fate::ALL)));
        steps.extend(fate.map(|fault| Step::Strike(Fault::Disk { node, fault })));
        steps.push(Step::Strike(Fault::Crash {
            node,
            extent,
            lasts: Span::rounded(dice.time(millis(10), millis(7000))),
        }));
    }
    steps.extend([Step::Load, Step::Mend, Step::Load]);
    steps
}

impl Script {
    /// That of a seed with disks, cut short at any step by a blackout.
    pub(crate) fn draw_with_blackout(seed: u64) -> Script {
        let (dice, mut script) = (&mut Dice::for_purpose(seed, "blackout"), Script::draw_with_disks(seed));
        script.steps.truncate(dice.usize(..=script.steps.len().min(40)));
        let pause = Step::Wait(Span::rounded(dice.time(millis(10), millis(1500))));
        script.steps.extend([
            Step::Load,
            pause.clone(),
            Step::Load,
            pause,
            Step::Blackout(Blackout::draw(dice)),
        ]);
        script
    }

    pub(crate) fn draw_with_disks(seed: u64) -> Script {
        let dice = &mut Dice::for_purpose(seed, "disk faults");
        let Script { mut plan, steps: others, .. } =
            Script::draw(dice.pick(&RANGES) + dice.u64(..2 * GROWING_SEEDS_FROM));
        plan.disks = Some(DiskPlan::draw(dice));
        let (node_count, one_in, mut steps) = (plan.nodes.len(), dice.pick(&[1, 2, 4]), Vec::new());
        // Without the other faults, the workers' waits have no excuse at all, unless nodes are restarted in their place.
        let (has_others, has_restarts) = (!dice.one_in(3), dice.bool());
        for step in others {
            if let Some(node) = crashed(&step).filter(|_| has_others && dice.bool()) {
                steps.push(Step::Strike(Fault::Disk {
                    node,
                    fault: DiskFault::Return(dice.pick(&Fate::ALL)),
                }));
            }
            let is_load = step == Step::Load;
            if has_others || matches!(step, Step::Load | Step::Wait(_)) {
                steps.push(step);
            }
            for _ in 0..if is_load && dice.one_in(one_in) { dice.pick(&[1, 1, 2, 4]) } else { 0 } {
                let node =
                    if dice.one_in(4) { Victim::Sequencer } else { Victim::Node(dice.usize(..node_count)) };
                steps.push(Step::Strike(Fault::Disk { node, fault: DiskFault::draw(dice) }));
            }
            if is_load && !has_others && has_restarts && dice.one_in(one_in) {
                steps.extend(restarts(dice, node_count));
            }
            // Sprees are short, and a log is renewed and trimmed only under a load that goes on.
            if is_load && dice.one_in(3) {
                let pause = Span::rounded(dice.time(millis(50), millis(500)));
                steps.extend((0..dice.u8(2..10)).flat_map(|_| [Step::Wait(pause), Step::Load]));
            }
        }
        Script { seed, plan, steps }
    }
}
