//! The faults, and how each of them heals.

use super::diary::Detail;
use super::dice::millis;
use super::network::paths::{self, Barrier, REGISTER};
use super::stage::{Event, Health, Machine, ProcessId};
use super::world::World;
use farline_protocol::Time;
use farline_protocol::client::CommitStep;
use farline_protocol::layout::{BOARD, board};
use farline_protocol::map::COPIES;
use farline_protocol::message::Question;
use std::collections::BTreeSet;
use std::net::SocketAddr;
use std::time::Duration;

/// No fault lasts longer. It is well over the 5 s that a stall may take.
const FAULT_MAX: Duration = Duration::from_secs(12);

#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub enum Strike {
    PauseWorker,
    KillWorker,
    LagLink,
    ResetLink,
    /// Links are reset again and again.
    FlapLinks,
    CrashNode,
    /// All the processes of a machine, and its links fall silent instead of closing.
    CrashMachine,
    CrashTwo,
    PauseNode,
    StickNode,
    SlowNode,
    Isolate,
    CutOneWay,
    CutPartly,
    StopRegister,
    FlawRegister,
    AddNode,
    DrainNode,
    /// A node is slow by 80 to 300 ms, which may be too little for it to be dropped.
    HamperNode,
    /// Two machines lose each other for a second or two.
    StallPair,
    /// A machine loses many of its peers for a second or two.
    LosePeers,
    /// One of those two overlaps with the death of two machines, and all of it counts as one fault.
    StallAndCrashTwo,
    /// The workers' links are reset in bursts, and what they carried is slow to land.
    FrayLinks,
    /// A worker dies as it posts, and the agents get to that only when another writer has its seat.
    StrandPost,
    /// The sequencer dies as it sends a cut, so that only some members get it.
    CrashInMidCut,
    /// The sequencer's machine is cut off for long enough that the others go on without it.
    IsolateSequencer,
}

impl Strike {
    pub const ON_WORKERS: [Strike; 7] = [
        Strike::PauseWorker,
        Strike::PauseWorker,
        Strike::KillWorker,
        Strike::LagLink,
        Strike::ResetLink,
        Strike::FlapLinks,
        Strike::FlapLinks,
    ];
    pub const ON_THE_CLUSTER: [Strike; 14] = {
        use Strike::*;
        [
            CrashNode,
            CrashMachine,
            CrashTwo,
            PauseNode,
            StickNode,
            SlowNode,
            Isolate,
            Isolate,
            CutOneWay,
            CutPartly,
            StopRegister,
            FlawRegister,
            AddNode,
            DrainNode,
        ]
    };
    pub const ON_LARGE_CLUSTERS: [Strike; 4] =
        [Strike::StallPair, Strike::LosePeers, Strike::StallAndCrashTwo, Strike::StallAndCrashTwo];
    pub const ON_RARE_RACES: [Strike; 5] = [
        Strike::FrayLinks,
        Strike::FrayLinks,
        Strike::StrandPost,
        Strike::CrashInMidCut,
        Strike::IsolateSequencer,
    ];
}

/// How a fault ends.
#[derive(Clone, Copy, Debug)]
pub enum Remedy {
    Wake(ProcessId),
    ReplaceWorker,
    Restart(SocketAddr),
    Reconnect(u64),
    SteadyLinks,
    MendLinks,
    StartRegister,
    MendRegister,
    /// A lagging link has caught up by itself.
    None,
}

/// Stops a worker as it begins a step of a commit.
#[derive(Clone, Copy, Debug)]
pub struct Trap {
    pub worker: ProcessId,
    pub step: CommitStep,
    pub kills: bool,
}

impl World {
    pub fn strike(&mut self, strike: Strike) -> Result<(), String> {
        let until = self.stage.now + self.fault_duration();
        match strike {
            Strike::PauseWorker | Strike::KillWorker => self.set_trap(strike == Strike::KillWorker),
            Strike::LagLink | Strike::ResetLink => self.strike_link(strike, until),
            Strike::CrashNode | Strike::CrashMachine | Strike::CrashTwo => {
                for _ in 0..if strike == Strike::CrashTwo { 2 } else { 1 } {
                    let whole_machine = strike == Strike::CrashMachine
                        || (strike == Strike::CrashTwo && self.stage.dice.bool());
                    self.victim().into_iter().for_each(|node| self.crash(node, whole_machine));
                }
            }
            Strike::PauseNode | Strike::StickNode | Strike::SlowNode | Strike::HamperNode => {
                let Some(node) = self.victim() else { return Ok(()) };
                let (what, health) = match strike {
                    Strike::PauseNode => ("fault: node paused", Health::Paused),
                    Strike::StickNode => ("fault: node's thread stuck", Health::Stuck),
                    Strike::HamperNode => {
                        ("fault: node slow", Health::Slow(self.stage.dice.time(millis(80), millis(300))))
                    }
                    _ => ("fault: node slow", Health::Slow(self.stage.dice.time(millis(2), millis(1000)))),
                };
                self.hurt(what, self.stage[node].machine, format_args!("{node:?} {health:?}"));
                self.stage[node].health = health;
                if health == Health::Paused {
                    self.network.interrupt(&mut self.stage, node, until);
                }
                self.heal_at(until, Remedy::Wake(node));
            }
            Strike::Isolate | Strike::CutOneWay | Strike::CutPartly => self.partition(strike, until),
            Strike::FlapLinks => {
                self.disturb("fault: links flap", format_args!("until {until:?}"));
                self.network.flapping += 1;
                self.watch.links_failed = true;
                self.heal_at(until, Remedy::SteadyLinks);
            }
            Strike::FrayLinks => {
                self.disturb("fault: links fray", format_args!("until {until:?}"));
                self.network.fraying += 1;
                self.heal_at(until, Remedy::MendLinks);
            }
            Strike::StrandPost => return self.strand_post(),
            Strike::CrashInMidCut => return self.crash_in_mid_cut(),
            Strike::IsolateSequencer => {
                let Some(sequencer) = self.sequencer_to_strike() else { return Ok(()) };
                let until = self.stage.now + self.stage.dice.time(millis(2500), millis(6000));
                self.stage.diary.count("fault: the sequencer is cut off");
                self.cut_off(Strike::Isolate, &[self.stage[sequencer].machine], until);
            }
            Strike::StopRegister => {
                self.disturb("fault: register down", format_args!("until {until:?}"));
                self.register.outages += 1;
                self.heal_at(until, Remedy::StartRegister);
            }
            Strike::FlawRegister => {
                self.disturb("fault: register loses answers", format_args!("until {until:?}"));
                self.register.flaws += 1;
                self.heal_at(until, Remedy::MendRegister);
            }
            Strike::AddNode if self.hosts.len() + self.remedies_due < self.plan.nodes_max.into() => {
                let machine = Machine(self.stage.dice.u8(..self.plan.nodes_max));
                self.disturb("fault: node added", format_args!("on {machine:?}"));
                self.add_node(machine);
            }
            Strike::AddNode => {}
            Strike::DrainNode => self.drain(),
            Strike::StallPair | Strike::LosePeers => self.stall(strike),
            Strike::StallAndCrashTwo => return self.stall_and_crash_two(),
        }
        Ok(())
    }

    /// Some end before anybody notices, some just as others act, and some outlast every timeout.
    fn fault_duration(&mut self) -> Duration {
        let (least, most) =
            self.stage.dice.pick(&[(1, 400), (400, 2500), (2500, FAULT_MAX.as_millis() as u64)]);
        self.stage.dice.time(millis(least), millis(most))
    }

    fn heal_at(&mut self, moment: Time, remedy: Remedy) {
        self.watch.faults_in_force += usize::from(!self.concerns_only_a_worker(remedy));
        self.remedies_due += 1;
        self.stage.schedule(moment, Event::Heal(remedy));
    }

    fn concerns_only_a_worker(&self, remedy: Remedy) -> bool {
        matches!(remedy, Remedy::ReplaceWorker)
            || matches!(remedy, Remedy::Wake(id) if self.stage[id].memory.is_none())
    }

    pub fn heal(&mut self, remedy: Remedy) {
        self.stage.tell(Detail::Faults, format_args!("healing: {remedy:?}"));
        self.watch.faults_in_force -= usize::from(!self.concerns_only_a_worker(remedy));
        self.remedies_due -= 1;
        match remedy {
            Remedy::Wake(id) if self.stage[id].health != Health::Dead => {
                (self.stage[id].health, self.stage[id].woke) = (Health::Running, self.stage.now);
                self.stage.rouse(id);
            }
            Remedy::Wake(_) | Remedy::None => {}
            Remedy::ReplaceWorker => drop(self.add_worker()),
            Remedy::Restart(address) => {
                self.stage.diary.count("fault: node restarted");
                self.start_node(address);
            }
            Remedy::Reconnect(fault) => self.network.paths.lower(fault),
            Remedy::SteadyLinks => self.network.flapping -= 1,
            Remedy::MendLinks => self.network.fraying -= 1,
            Remedy::StartRegister => self.register.outages -= 1,
            Remedy::MendRegister => self.register.flaws -= 1,
        }
        self.network.try_parked(&mut self.stage);
        self.watch.reconsider();
        self.start_sprees(2);
    }

    /// Notes a fault that may hold operations up.
    fn disturb(&mut self, what: &'static str, detail: std::fmt::Arguments) {
        self.stage.tell(Detail::Faults, format_args!("{what}: {detail}"));
        self.stage.diary.count(what);
        self.watch.disturb(self.stage.now);
    }

    /// Notes a fault that counts among the two that the data must survive.
    fn hurt(&mut self, what: &'static str, machine: Machine, detail: std::fmt::Arguments) {
        self.disturb(what, detail);
        self.watch.hurt.insert(machine);
    }

    /// A node to strike, often the sequencer. Now and then it is one more than the data can survive.
    fn victim(&mut self) -> Option<ProcessId> {
        let spare = self.watch.hurt.len() < 2 || self.stage.dice.one_in(6);
        let fit = |&id: &ProcessId| {
            self.stage[id].health == Health::Running
                && (spare || self.watch.hurt.contains(&self.stage[id].machine))
        };
        let candidates: Vec<_> = self.hosts.keys().copied().filter(fit).collect();
        let map = self.register.holds.opened.as_ref()?;
        let sequencer =
            self.process_of(&map.members[map.sequencer().index()]).filter(|id| candidates.contains(id));
        let victim =
            sequencer.filter(|_| self.stage.dice.one_in(3)).or_else(|| self.stage.dice.choice(candidates))?;
        self.stage.diary.add("fault: struck the sequencer", (Some(victim) == sequencer).into());
        Some(victim)
    }

    /// The sequencer, if it is healthy and the data can survive its failure.
    fn sequencer_to_strike(&self) -> Option<ProcessId> {
        let map = self.register.holds.opened.as_ref().filter(|_| self.watch.hurt.len() < 2)?;
        self.process_of(&map.members[map.sequencer().index()])
            .filter(|&id| self.stage[id].health == Health::Running)
    }

    fn strand_post(&mut self) -> Result<(), String> {
        let posting = |world: &World| {
            let running = world.workers.values().filter(|worker| world.stage[worker.id].thread_runs());
            running
                .filter(|worker| worker.steps_begun.contains(&CommitStep::Post))
                .map(|worker| worker.id)
                .next()
        };
        self.run_until(millis(200), |world| posting(world).is_some())?;
        let Some(worker) = posting(self) else { return Ok(()) };
        self.stage.diary.count("fault: a dead worker's post lands late");
        let evicted_by = self.stage.now + millis(1200);
        self.network.strand(&mut self.stage, worker, evicted_by);
        // Its frames get to the agents first.
        self.run_for(2 * self.stage.weather.latency)?;
        self.stop_worker(worker, true);
        self.run_for(evicted_by - self.stage.now)?;
        self.start_sprees(1);
        Ok(())
    }

    fn crash_in_mid_cut(&mut self) -> Result<(), String> {
        let Some(sequencer) = self.sequencer_to_strike() else { return Ok(()) };
        let before = self.latest_cut(sequencer);
        if self.run_until(millis(200), |world| world.latest_cut(sequencer) != before)?
            && self.sequencer_to_strike() == Some(sequencer)
        {
            self.stage.diary.count("fault: the sequencer dies in mid-cut");
            self.crash(sequencer, false);
        }
        Ok(())
    }

    /// The number of the last cut that a node has made or been sent.
    fn latest_cut(&self, node: ProcessId) -> Option<u64> {
        Some(self.stage[node].memory.as_ref()?.registry().region(BOARD)?.load(board::CUT_HEADING))
    }

    fn crash(&mut self, node: ProcessId, whole_machine: bool) {
        let machine = self.stage[node].machine;
        let what = if whole_machine { "fault: machine crashed" } else { "fault: node crashed" };
        self.hurt(what, machine, format_args!("{node:?} on {machine:?}"));
        let processes = self.hosts.keys().chain(self.workers.keys()).copied();
        let doomed: Vec<_> = processes
            .filter(|&id| id == node || (whole_machine && self.stage[id].machine == machine))
            .collect();
        let until = self.stage.now + self.fault_duration();
        for id in doomed {
            self.kill(id, whole_machine, until);
        }
    }

    fn kill(&mut self, id: ProcessId, is_dark: bool, replace_at: Time) {
        self.network.bury(&mut self.stage, id, is_dark);
        if let Some(host) = self.hosts.remove(&id) {
            self.heal_at(replace_at, Remedy::Restart(host.member.address));
        } else if let Some(worker) = self.workers.remove(&id) {
            worker.account(&mut self.stage);
            self.watch.stopped(id, self.stage.now..Time::MAX);
            self.heal_at(replace_at, Remedy::ReplaceWorker);
        }
    }

    /// As the client library does, this leaves three machines.
    fn drain(&mut self) {
        let address = self.stage.dice.pick(&self.addresses);
        let staying: Vec<_> = self.addresses.iter().copied().filter(|&other| other != address).collect();
        let machines: BTreeSet<_> = staying.iter().copied().map(paths::machine_of).collect();
        if let Some(&worker) =
            self.stage.dice.choice(self.workers.keys()).filter(|_| machines.len() >= COPIES)
        {
            self.disturb("fault: node asked to drain", format_args!("at {address}"));
            self.addresses = staying;
            self.direct(worker, |worker| worker.ask(Some(address), Question::Drain));
        }
    }

    fn set_trap(&mut self, kills: bool) {
        let Some(&worker) = self.stage.dice.choice(self.workers.keys()) else { return };
        match self.stage.dice.one_in(5) {
            true => self.stop_worker(worker, kills),
            false => self.traps.push(Trap { worker, step: self.stage.dice.pick(&CommitStep::ALL), kills }),
        }
    }

    pub fn stop_worker(&mut self, worker: ProcessId, kills: bool) {
        if self.stage[worker].health != Health::Running {
            return;
        }
        let until = self.stage.now + self.fault_duration();
        let what = if kills { "fault: worker killed" } else { "fault: worker paused" };
        self.stage.tell(Detail::Faults, format_args!("{what}: {worker:?}"));
        self.stage.diary.count(what);
        if kills {
            return self.kill(worker, false, until);
        }
        self.stage[worker].health = Health::Paused;
        self.network.interrupt(&mut self.stage, worker, until);
        self.watch.stopped(worker, self.stage.now..until);
        self.heal_at(until, Remedy::Wake(worker));
    }

    fn strike_link(&mut self, strike: Strike, until: Time) {
        let Some(link) = self.network.busy_link(&mut self.stage) else { return };
        if strike == Strike::LagLink {
            self.disturb("fault: link lags", format_args!("link {link}"));
            self.network.lag(&mut self.stage, link, until);
            self.watch.links_failed = true;
            self.heal_at(until, Remedy::None);
        } else {
            self.disturb("fault: link reset", format_args!("link {link}"));
            self.network.reset(&mut self.stage, link);
        }
    }

    fn stall(&mut self, strike: Strike) {
        let Some(near) = self.victim().map(|node| self.stage[node].machine) else { return };
        let dice = &mut self.stage.dice;
        let mut others: Vec<_> = self.plan.nodes.iter().copied().filter(|&other| other != near).collect();
        dice.shuffle(&mut others);
        let (what, count) = match strike {
            Strike::StallPair => ("fault: two machines lose each other", 1),
            _ => ("fault: machine loses many peers", dice.usize(2..=others.len())),
        };
        others.truncate(count);
        let (until, fault) = (self.stage.now + dice.time(millis(1000), millis(2000)), self.stage.scheduled);
        self.disturb(what, format_args!("{near:?} and {others:?}, until {until:?}"));
        for barrier in
            others.iter().flat_map(|&far| [Barrier::Packets(near, far), Barrier::Packets(far, near)])
        {
            self.network.paths.raise(fault, barrier);
        }
        self.watch.links_failed = true;
        self.heal_at(until, Remedy::Reconnect(fault));
    }

    /// Waits are timed from the first of the two, since a large network is never without such stalls.
    fn stall_and_crash_two(&mut self) -> Result<(), String> {
        let mut both = [self.stage.dice.pick(&[Strike::StallPair, Strike::LosePeers]), Strike::CrashTwo];
        self.stage.dice.shuffle(&mut both);
        self.strike(both[0])?;
        let gap = self.stage.dice.up_to(millis(2000));
        self.run_for(gap)?;
        let struck = self.watch.struck;
        self.strike(both[1])?;
        self.watch.struck = struck;
        self.stage.diary.count("fault: a stall overlaps with two crashes");
        Ok(())
    }

    /// Cuts one or two machines off, with the workers on them.
    fn partition(&mut self, strike: Strike, until: Time) {
        let count = if strike == Strike::Isolate && self.stage.dice.one_in(3) { 2 } else { 1 };
        let victims: Vec<_> = (0..count).filter_map(|_| self.victim()).collect();
        let side: Vec<_> = victims.into_iter().map(|node| self.stage[node].machine).collect();
        self.cut_off(strike, &side, until);
    }

    fn cut_off(&mut self, strike: Strike, side: &[Machine], until: Time) {
        let dice = &mut self.stage.dice;
        let mut others: Vec<_> = (0..self.plan.nodes_max).map(Machine).chain([paths::WORKERS]).collect();
        others.extend(dice.bool().then_some(REGISTER));
        others.retain(|other| !side.contains(other) && (strike != Strike::CutPartly || dice.one_in(3)));
        let one_way = dice.u8(..4);
        let barriers = |near, far| match (strike, one_way) {
            (Strike::CutOneWay, 0) => [Barrier::Packets(near, far); 2],
            (Strike::CutOneWay, 1) => [Barrier::Packets(far, near); 2],
            (Strike::CutOneWay, 2) => [Barrier::Links(near, far); 2],
            (Strike::CutOneWay, _) => [Barrier::Links(far, near); 2],
            _ => [Barrier::Packets(near, far), Barrier::Packets(far, near)],
        };
        let what = match strike {
            Strike::CutOneWay => "fault: machine cut off one way",
            Strike::CutPartly => "fault: machine cut off from some",
            _ => "fault: machine cut off",
        };
        let fault = self.stage.scheduled;
        for &near in side {
            let mut raised: Vec<_> = others.iter().flat_map(|&far| barriers(near, far)).collect();
            raised.dedup();
            self.hurt(what, near, format_args!("{raised:?}"));
            raised.into_iter().for_each(|barrier| self.network.paths.raise(fault, barrier));
        }
        self.watch.links_failed = true;
        self.heal_at(until, Remedy::Reconnect(fault));
    }
}
