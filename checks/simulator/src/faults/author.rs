//! Writes the script of a seed. It never sees a run, and so only estimates who is down at each step.

mod lagging;
mod sizeable;

use super::hiccups::STALLS;
use super::menu::{self, Kind};
use super::races::AMBUSH_MAX;
use super::script::{
    Caller, Extent, Fault, Illness, LinkPart, Moment, Others, Script, Span, Step, Stop, Traffic, Victim, When,
};
use crate::dice::{Dice, micros, millis};
use crate::network::paths::{REGISTER, WORKERS};
use crate::plan::{BLACKOUT_SEEDS, CRASHING_SEEDS, DISK_SEEDS, Plan, has_hiccups};
use crate::stage::Machine;
use farline_protocol::map::COPIES;
use std::collections::BTreeSet;
use std::time::Duration;

/// So long after its last fault has ended, a cluster is taken to be whole again.
const WHOLE_AFTER: Duration = millis(2500);

impl Script {
    /// The script that a seed stands for.
    pub fn draw(seed: u64) -> Script {
        if DISK_SEEDS.contains(&seed) {
            return Script::draw_with_disks(seed);
        } else if BLACKOUT_SEEDS.contains(&seed) {
            return Script::draw_with_blackout(seed);
        }
        Script::draw_for(seed, |plan| plan)
    }

    /// A script with the faults of the seed's range, for a cluster that is large enough to go round its slow machines.
    pub fn draw_going_round(seed: u64) -> Script {
        Script::draw_for(seed, Plan::going_round)
    }

    fn draw_for(seed: u64, change: fn(Plan) -> Plan) -> Script {
        let mut dice = Dice::new(seed);
        let plan = change(Plan::draw(seed, &mut dice));
        let menu = menu::draw(seed, &mut dice);
        let mut author = Author {
            dice,
            plan: &plan,
            steps: Vec::new(),
            nodes: plan.nodes.iter().copied().map(Some).collect(),
            now: Duration::ZERO,
            hurt: Vec::new(),
            crashes: 0,
        };
        // An episode that ends in a salvage is long, and leaves fewer records to the next.
        let episodes_max = if CRASHING_SEEDS.contains(&seed) { 2 } else { 6 };
        for _ in 0..author.dice.usize(1..=episodes_max) {
            author.episode(&menu);
        }
        if has_hiccups(seed) {
            let (gap, lasts) =
                (Span(millis(author.dice.pick(&[100, 300, 1000]))), Span::rounded(author.now + WHOLE_AFTER));
            author.steps.insert(0, Step::Strike(Fault::Hiccups { gap, lasts }));
        }
        Script { seed, steps: author.steps, plan }
    }

    /// The same, where reads reserve locks.
    #[must_use]
    pub fn reserving(mut self) -> Script {
        self.plan.mix.reserves = true;
        self
    }

    /// The same, with each worker beside a node, and the relays in a grid.
    #[must_use]
    pub fn in_a_grid(mut self) -> Script {
        (self.plan.uses_relays, self.plan.has_grid) = (true, true);
        for (habits, &machine) in self.plan.workers.iter_mut().zip(self.plan.nodes.iter().cycle()) {
            habits.machine = machine;
        }
        self
    }

    /// The same, with the workers beside two nodes, whose stewards they use.
    #[must_use]
    pub fn with_stewards(mut self) -> Script {
        (self.plan.uses_relays, self.plan.has_stewards) = (true, true);
        let machines = self.plan.nodes.iter().cycle().skip(self.seed as usize % self.plan.nodes.len());
        for (habits, &machine) in self.plan.workers.iter_mut().zip(machines.take(2).cycle()) {
            habits.machine = machine;
        }
        self
    }

    /// The same, in a cluster that is founded to wait for all.
    #[must_use]
    pub fn waiting_for_all(mut self) -> Script {
        self.plan.goes_round = false;
        self
    }

    /// The same, with bounded counters.
    #[must_use]
    pub fn bounded(mut self) -> Script {
        self.plan.mix.is_bounded = true;
        self
    }

    /// The same, and the arbiter has room for every value.
    #[must_use]
    pub fn keeping_values(mut self) -> Script {
        self.plan.mix.keeps_values = true;
        self.bounded()
    }
}

struct Author<'a> {
    dice: Dice,
    plan: &'a Plan,
    steps: Vec<Step>,
    /// The machine of each node, unless it has been drained.
    nodes: Vec<Option<Machine>>,
    /// The sum of the waits so far. The run is no earlier.
    now: Duration,
    /// Who has been struck since the cluster was last whole, and until when.
    hurt: Vec<(Victim, Duration)>,
    /// How many of them crashed.
    crashes: usize,
}

impl Author<'_> {
    /// Starts load, strikes in the middle of it, and lets some time pass.
    fn episode(&mut self, menu: &[Kind]) {
        self.steps.push(Step::Load);
        let lead = self.dice.up_to(40 * self.plan.weather.latency);
        self.wait(lead, lead);
        loop {
            let kind = self.dice.pick(menu);
            self.write(kind);
            if !self.dice.one_in(3) {
                break;
            }
            let changes = Moment::ConfigurationChanges(self.dice.u64(1..=2));
            self.steps.push(Step::Await(changes, Span(millis(2500))));
            self.wait(micros(10), millis(100));
        }
        let (least, most) = self.dice.pick(&[(1, 300), (300, 2500), (5200, 7000)]);
        self.wait(millis(least), millis(most));
    }

    fn wait(&mut self, least: Duration, most: Duration) {
        let span = if least == most { Span::rounded(most) } else { self.span(least, most) };
        self.steps.push(Step::Wait(span));
        self.now += span.0;
        if self.hurt.iter().all(|&(_, until)| until + WHOLE_AFTER < self.now) {
            (self.hurt, self.crashes) = (Vec::new(), 0);
        }
    }

    fn span(&mut self, least: Duration, most: Duration) -> Span {
        Span::rounded(self.dice.time(least, most))
    }

    /// Some end before anybody notices, some just as others act, and some outlast every timeout and the
    /// 5 s that a stall may take.
    fn duration(&mut self) -> Span {
        let (least, most) = self.dice.pick(&[(1, 400), (400, 2500), (2500, 12_000)]);
        self.span(millis(least), millis(most))
    }

    /// Writes nothing if there is nobody fit to strike.
    fn write(&mut self, kind: Kind) {
        let fault = self.compose(kind);
        self.steps.extend(fault.map(Step::Strike));
    }

    /// A kind that has several steps writes them itself.
    fn compose(&mut self, kind: Kind) -> Option<Fault> {
        let lasts = self.duration();
        Some(match kind {
            Kind::PauseWorker | Kind::KillWorker => Fault::StopWorker {
                worker: self.dice.usize(..self.plan.workers.len()),
                stop: if kind == Kind::PauseWorker { Stop::Pause } else { Stop::Kill },
                at: self.dice.pick(&[When::Once, When::Lock, When::Post, When::Ready, When::Wait]),
                lasts,
            },
            Kind::LagLink => {
                let part = self.dice.pick(&[LinkPart::Requests, LinkPart::Agent, LinkPart::Answers]);
                Fault::LagLink { from: self.caller()?, to: self.some_node()?, part, lasts }
            }
            Kind::ResetLink => Fault::ResetLink { from: self.caller()?, to: self.some_node()? },
            Kind::FlapLinks => Fault::FlapLinks { lasts },
            Kind::FrayLinks => Fault::FrayLinks { lasts },
            Kind::CrashNode => self.crash(Extent::Node, lasts)?,
            Kind::CrashMachine => self.crash(Extent::Machine, lasts)?,
            Kind::CrashTwo => {
                for _ in 0..2 {
                    let kind = self.dice.pick(&[Kind::CrashNode, Kind::CrashMachine]);
                    self.write(kind);
                }
                return None;
            }
            Kind::PauseNode => Fault::Sicken { node: self.victim(lasts)?, illness: Illness::Paused, lasts },
            Kind::StickNode => Fault::Sicken { node: self.victim(lasts)?, illness: Illness::Stuck, lasts },
            Kind::SlowNode => Fault::Sicken { node: self.victim(lasts)?, illness: self.slow(2, 1000), lasts },
            Kind::HamperNode => {
                Fault::Sicken { node: self.victim(lasts)?, illness: self.slow(80, 300), lasts }
            }
            Kind::HamperSeveral => return self.hamper_several(),
            Kind::Isolate => {
                let count = self.dice.pick(&[1, 1, 2]);
                let nodes: Vec<_> = (0..count).filter_map(|_| self.victim(lasts)).collect();
                nodes.first()?;
                self.isolate(nodes, lasts)
            }
            Kind::CutOneWay => {
                let ways = [Traffic::PacketsOut, Traffic::PacketsIn, Traffic::LinksOut, Traffic::LinksIn];
                let (from, stops) = (self.all_others(), self.dice.pick(&ways));
                Fault::CutOff { nodes: vec![self.victim(lasts)?], from, stops, lasts }
            }
            Kind::CutPartly => {
                let mut others: Vec<_> =
                    (0..self.plan.nodes_max).map(Machine::numbered).chain([WORKERS]).collect();
                others.extend(self.dice.bool().then_some(REGISTER));
                others.retain(|_| self.dice.one_in(3));
                let nodes = vec![self.victim(lasts)?];
                Fault::CutOff { nodes, from: Others::Only(others), stops: Traffic::Everything, lasts }
            }
            Kind::Overload => Fault::Overload {
                window: self.dice.spread(50, 400) as usize,
                lasts: self.span(millis(1000), millis(8000)),
            },
            Kind::StopRegister => Fault::StopRegister { lasts },
            Kind::FlawRegister => Fault::FlawRegister { lasts },
            Kind::RestoreRegister => self.restore_register(),
            Kind::AddNode => self.add_node()?,
            Kind::DrainNode => self.drain()?,
            Kind::LoseOnePeer => self.lose_peers(1..=1)?,
            Kind::LoseManyPeers => self.lose_peers(2..=self.plan.nodes.len() - 1)?,
            Kind::LosePeersAndCrashTwo => return self.lose_peers_and_crash_two(),
            Kind::StrandPost => Fault::StrandPost { lasts },
            Kind::CrashInMidCut => {
                self.sequencer(lasts)?;
                self.crashes += 1;
                Fault::CrashInMidCut { lasts }
            }
            Kind::IsolateSequencer => {
                let lasts = self.span(millis(2500), millis(6000));
                let sequencer = self.sequencer(lasts)?;
                self.isolate(vec![sequencer], lasts)
            }
            Kind::ReturnAndCrashTwo => return self.return_and_crash_two(),
            Kind::DropAndCrashTwo => return self.drop_and_crash_two(),
            Kind::CrashWheneverWhole => return self.crash_whenever_whole(),
            Kind::CrashHoldersOfUpdate => return self.crash_holders_of_update(),
            Kind::StallAndCrash => return self.stall_and_crash(),
            Kind::SpoilPosts => return self.spoil_posts(),
            Kind::LoseConfirmedPosts => return self.lose_confirmed_posts(),
            Kind::CrashDuringChange => self.crash_during_change()?,
            Kind::CrossEight => return self.cross_eight(),
            Kind::Lag => return self.lag(),
            Kind::CrashOverTail => return self.crash_over_tail(),
            Kind::LagAndCrashTwo => return self.lag_and_crash_two(),
            Kind::LagAndCrashMany => return self.lag_and_crash_many(),
        })
    }

    /// Whether the data must survive the failure of yet another machine.
    fn can_spare_a_machine(&self) -> bool {
        self.hurt.len() + 1 < COPIES
    }

    fn is_down(&self, victim: Victim) -> bool {
        self.hurt.iter().any(|&(hurt, until)| hurt == victim && until >= self.now)
    }

    fn note_hurt(&mut self, victim: Victim, lasts: Span) -> Victim {
        // A role may have passed to another node.
        self.hurt.retain(|&(hurt, _)| hurt != victim || !matches!(victim, Victim::Node(_)));
        self.hurt.push((victim, self.now + lasts.0));
        victim
    }

    fn well_nodes(&self) -> Vec<usize> {
        let is_well = |&node: &usize| self.nodes[node].is_some() && !self.is_down(Victim::Node(node));
        (0..self.nodes.len()).filter(is_well).collect()
    }

    fn some_node(&mut self) -> Option<usize> {
        let well = self.well_nodes();
        self.dice.choice(well)
    }

    fn caller(&mut self) -> Option<Caller> {
        if self.dice.bool() {
            self.some_node().map(Caller::Node)
        } else {
            Some(Caller::Worker(self.dice.usize(..self.plan.workers.len())))
        }
    }

    /// A node to strike, often the sequencer. Now and then it is one more than the data can survive.
    fn victim(&mut self, lasts: Span) -> Option<Victim> {
        let may_be_any = self.can_spare_a_machine() || self.dice.one_in(6);
        let mut fit: Vec<_> = self.well_nodes().into_iter().map(Victim::Node).collect();
        fit.retain(|&node| may_be_any || self.hurt.iter().any(|&(hurt, _)| hurt == node));
        let is_sequencer = may_be_any && !self.is_down(Victim::Sequencer) && self.dice.one_in(3);
        let victim = if is_sequencer { Victim::Sequencer } else { self.dice.choice(fit)? };
        Some(self.note_hurt(victim, lasts))
    }

    fn sequencer(&mut self, lasts: Span) -> Option<Victim> {
        self.can_spare_a_machine().then(|| self.note_hurt(Victim::Sequencer, lasts))
    }

    fn crash(&mut self, extent: Extent, lasts: Span) -> Option<Fault> {
        let node = self.victim(lasts)?;
        self.crashes += 1;
        Some(Fault::Crash { node, extent, lasts })
    }

    fn slow(&mut self, least_ms: u64, most_ms: u64) -> Illness {
        Illness::Slow(self.span(millis(least_ms), millis(most_ms)))
    }

    /// Half the time a machine that is cut off keeps the configuration store.
    fn all_others(&mut self) -> Others {
        if self.dice.bool() { Others::All } else { Others::AllButRegister }
    }

    fn isolate(&mut self, nodes: Vec<Victim>, lasts: Span) -> Fault {
        Fault::CutOff { nodes, from: self.all_others(), stops: Traffic::Everything, lasts }
    }

    fn add_node(&mut self) -> Option<Fault> {
        let machine = Machine::numbered(self.dice.u8(..self.plan.nodes_max));
        self.add_node_on(machine)
    }

    fn add_node_on(&mut self, machine: Machine) -> Option<Fault> {
        (self.nodes.len() < self.plan.nodes_max.into()).then(|| {
            self.nodes.push(Some(machine));
            Fault::AddNode(machine)
        })
    }

    /// As the client library does, this leaves three machines.
    fn drain(&mut self) -> Option<Fault> {
        let node = self.some_node()?;
        let staying = self.nodes.iter().enumerate().filter(|&(other, _)| other != node);
        let machines: BTreeSet<_> = staying.filter_map(|(_, &machine)| machine).collect();
        (machines.len() >= COPIES).then(|| {
            self.nodes[node] = None;
            Fault::Drain(node)
        })
    }

    fn lose_peers(&mut self, how_many: std::ops::RangeInclusive<usize>) -> Option<Fault> {
        let node = if self.dice.one_in(3) { Victim::Sequencer } else { Victim::Node(self.some_node()?) };
        let mut peers = self.plan.nodes.clone();
        self.dice.shuffle(&mut peers);
        peers.truncate(self.dice.usize(how_many));
        Some(Fault::LosePeers { node, peers, lasts: self.span(millis(1000), millis(2000)) })
    }

    fn hamper_several(&mut self) -> Option<Fault> {
        for _ in 0..self.dice.usize(1..=3).min(COPIES.saturating_sub(self.hurt.len())) {
            let (node, lasts) = (Victim::Node(self.some_node()?), self.span(millis(5000), millis(12_000)));
            let fault =
                Fault::Sicken { node: self.note_hurt(node, lasts), illness: self.slow(80, 400), lasts };
            self.steps.push(Step::Strike(fault));
        }
        None
    }

    /// Waits are timed from the first of the two, since a large network is always losing some peers.
    fn lose_peers_and_crash_two(&mut self) -> Option<Fault> {
        let mut both = [self.dice.pick(&[Kind::LoseOnePeer, Kind::LoseManyPeers]), Kind::CrashTwo];
        self.dice.shuffle(&mut both);
        self.write(both[0]);
        let gap = self.dice.up_to(millis(2000));
        self.wait(gap, gap);
        let second = self.steps.len();
        self.write(both[1]);
        for step in &mut self.steps[second..] {
            if let Step::Strike(fault) = step {
                *step = Step::StrikeToo(fault.clone());
            }
        }
        None
    }

    /// Live nodes get themselves dropped, and two others crash before the copies have been restored.
    fn drop_and_crash_two(&mut self) -> Option<Fault> {
        let await_a_map = Step::Await(Moment::MapOpens, Span(millis(3500)));
        for _ in 0..self.dice.pick(&[1, 1, 2, 3]) {
            // It strikes just as the node comes by a cut, which may then be the only one that ever hears of it.
            let node = if self.dice.bool() { Victim::Sequencer } else { Victim::Node(self.some_node()?) };
            self.steps.push(Step::Load);
            let cuts = self.dice.usize(1..=6);
            self.steps.extend(vec![Step::Await(Moment::CutReaches(node), Span(AMBUSH_MAX)); cuts]);
            let lasts = self.span(millis(2000), millis(7000));
            self.note_hurt(node, lasts);
            let fault = match self.dice.u8(..4) {
                0 => Fault::Sicken { node, illness: Illness::Paused, lasts },
                1 => Fault::Sicken { node, illness: Illness::Slow(Span(millis(400))), lasts },
                _ => self.isolate(vec![node], lasts),
            };
            self.steps.extend([Step::Strike(fault), await_a_map.clone()]);
            self.work_a_little();
        }
        self.crash_two(&[Victim::LastHolder])
    }

    /// Every step of stepping aside and of coming back begins with a change in the configuration store. So the crashes
    /// come a moment after one of those changes, before or after the node has woken.
    fn return_and_crash_two(&mut self) -> Option<Fault> {
        let node = if self.dice.one_in(3) { Victim::Sequencer } else { Victim::Node(self.some_node()?) };
        let longest = self.dice.pick(&[1000, 3000, 7000]);
        let lasts = self.span(millis(300), millis(longest));
        self.note_hurt(node, lasts);
        let fault = match self.dice.u8(..3) {
            0 => self.isolate(vec![node], lasts),
            _ => Fault::Sicken { node, illness: Illness::Paused, lasts },
        };
        self.steps.extend([
            Step::Load,
            Step::Await(Moment::CutReaches(node), Span(AMBUSH_MAX)),
            Step::Strike(fault),
        ]);
        if !self.dice.one_in(3) {
            for _ in 0..4 {
                self.steps.push(Step::Load);
                self.wait(lasts.0 / 4, lasts.0 / 4);
            }
        }
        for _ in 0..self.dice.usize(0..=3) {
            self.steps.extend([Step::Load, Step::Await(Moment::ConfigurationChanges(1), Span(millis(1500)))]);
        }
        self.wait(micros(10), 20 * self.plan.weather.latency);
        let any = Victim::Node(self.some_node()?);
        self.crash_two(&[Victim::LastHolder, Victim::LastHolder, Victim::Sequencer, any])
    }

    /// The other fault may be over by then, or its change of map under way, or it may strike while the store is down.
    fn restore_register(&mut self) -> Fault {
        use Kind::*;
        let other =
            self.dice.pick(&[PauseNode, Isolate, IsolateSequencer, CrashNode, CrashTwo, AddNode, DrainNode]);
        self.write(other);
        let changes = Moment::ConfigurationChanges(self.dice.u64(0..=4));
        self.steps.extend([Step::Await(changes, Span(millis(2500))), Step::Load]);
        let loses = self.dice.pick(&[1, 2, 2, 3, 4, 6, 1000]);
        Fault::RestoreRegister { loses, lasts: self.duration() }
    }

    /// A node stays away for long, so that its log is still needed when the others crash.
    fn crash_whenever_whole(&mut self) -> Option<Fault> {
        let (node, lasts) = (Victim::Node(self.some_node()?), self.span(millis(2000), millis(8000)));
        let illness = if self.dice.bool() { Illness::Paused } else { self.slow(200, 1000) };
        self.note_hurt(node, lasts);
        self.steps.push(Step::Strike(Fault::Sicken { node, illness, lasts }));
        self.await_update_on_a_spare();
        self.crash_anyway(Victim::SpareOfUpdate);
        for _ in 0..self.dice.usize(1..=3) {
            self.steps.extend([Step::Load, Step::Await(Moment::NoShardIsShort, Span(millis(15_000)))]);
            let any = Victim::Node(self.some_node()?);
            for _ in 0..2 {
                let victim = self.dice.pick(&[
                    Victim::LastHolder,
                    Victim::HolderOfUpdate,
                    Victim::HolderOfUpdate,
                    any,
                ]);
                self.crash_anyway(victim);
            }
        }
        self.mend()
    }

    /// The spare may have been replaced by then, or may trail itself.
    fn crash_holders_of_update(&mut self) -> Option<Fault> {
        for _ in 0..self.dice.pick(&[1, 1, 2]) {
            self.crash_anyway(Victim::HolderOfUpdate);
        }
        for _ in 0..self.dice.usize(1..=3) {
            self.await_update_on_a_spare();
            if self.dice.one_in(4) {
                let (node, lasts) = (Victim::SpareOfUpdate, self.span(millis(300), millis(3000)));
                self.steps.push(Step::Strike(Fault::Sicken { node, illness: Illness::Paused, lasts }));
            }
        }
        if self.dice.one_in(3) {
            self.work_a_little();
        }
        let second = self.dice.pick(&[Victim::HolderOfUpdate, Victim::HolderOfUpdate, Victim::SpareOfUpdate]);
        [Victim::HolderOfUpdate, second].into_iter().for_each(|victim| self.crash_anyway(victim));
        self.mend()
    }

    /// Those that stall are behind when the others crash, by a part of a cut or by many.
    fn stall_and_crash(&mut self) -> Option<Fault> {
        self.steps.extend([Step::Load, Step::Await(Moment::CutReaches(Victim::Sequencer), Span(AMBUSH_MAX))]);
        let longest = self.span(STALLS[0], STALLS[1]);
        for _ in 0..self.dice.pick(&[1, 1, 1, 2, 3]) {
            let node = Victim::Node(self.some_node()?);
            self.steps.push(Step::Strike(Fault::Stall { node, lasts: longest }));
        }
        let lead = self.dice.up_to(longest.0);
        self.wait(lead, lead);
        for _ in 0..self.dice.usize(1..=2) {
            let (extent, lasts) = (self.dice.pick(&[Extent::Node, Extent::Machine]), self.duration());
            let any = Victim::Node(self.some_node()?);
            let victim = self.dice.pick(&[Victim::Sequencer, Victim::HolderOfUpdate, any]);
            if self.can_spare_a_machine() {
                let node = self.note_hurt(victim, lasts);
                self.crashes += 1;
                self.steps.push(Step::Strike(Fault::Crash { node, extent, lasts }));
            }
        }
        None
    }

    fn mend(&mut self) -> Option<Fault> {
        self.steps.push(Step::Mend);
        (self.hurt, self.crashes) = (Vec::new(), 0);
        None
    }

    fn await_update_on_a_spare(&mut self) {
        self.steps.extend([Step::Load, Step::Await(Moment::SpareHoldsUpdate, Span(millis(3500)))]);
    }

    /// However many have crashed already.
    fn crash_anyway(&mut self, node: Victim) {
        let (extent, lasts) = (self.dice.pick(&[Extent::Node, Extent::Machine]), self.duration());
        self.note_hurt(node, lasts);
        self.crashes += 1;
        self.steps.push(Step::Strike(Fault::Crash { node, extent, lasts }));
    }

    fn crash_two(&mut self, victims: &[Victim]) -> Option<Fault> {
        let await_a_map = Step::Await(Moment::MapOpens, Span(millis(3500)));
        while self.crashes + 1 < COPIES {
            let (extent, lasts) = (self.dice.pick(&[Extent::Node, Extent::Machine]), self.duration());
            let victim = if let [only] = victims { *only } else { self.dice.pick(victims) };
            let node = self.note_hurt(victim, lasts);
            self.crashes += 1;
            self.steps.push(Step::Strike(Fault::Crash { node, extent, lasts }));
            if self.dice.one_in(3) {
                self.steps.push(await_a_map.clone());
                self.work_a_little();
            }
        }
        None
    }

    /// From too little for any cut to close, to about as long as a rebuild takes.
    fn work_a_little(&mut self) {
        self.steps.push(Step::Load);
        let (least, most) = self.dice.pick(&[(micros(10), millis(30)), (millis(30), millis(400))]);
        self.wait(least, most);
    }
}
