//! Chooses the faults and carries them out, one burst at a time.
//!
//! A burst takes out at most two machines, and the next waits until there are three whole copies
//! again and no member trails. A node that only stalls for a moment is not among the two. So every promise applies throughout.

use crate::machines::Machines;
use crate::watcher::Spell;
use crate::{Burst, Settings, hiccups, now};
use anyhow::{Context, Result, anyhow, ensure};
use farline_admin::Admin;
use farline_lab::Path;
use farline_protocol::Time;
use farline_protocol::map::Map;
use fastrand::Rng;
use rustix::process::Signal;
use std::ops::Range;
use std::sync::atomic::Ordering;
use std::sync::mpsc::SyncSender;
use std::time::Duration;

const TICK: Duration = Duration::from_millis(5);
/// The longest that the cluster may take to change its map, or to get its copies back.
const RECOVERY_LIMIT: Duration = Duration::from_secs(60);
/// A map counts as final after this long, since a suspicion outlasts its cause.
const STEADY: Duration = Duration::from_secs(1);

/// What the conductor is told. A worker has the number of the machine that it is on.
#[derive(Debug)]
pub enum Notice {
    /// Something was done, of this kind, to these.
    Fault(&'static str, String),
    /// A burst that concerns more than workers is about to begin.
    Trouble,
    CutOff(usize),
    Healed(Time),
    /// There are three whole copies again.
    Calm(Time),
    /// A member has stopped trailing, or trails for another cause.
    Trailed(Spell),
    KillWorker(usize),
    PauseWorker(usize, Duration),
    /// No more faults will come. An error says how the cluster failed to recover.
    Over(Result<()>),
}

/// A node that is stopped and woken by turns.
struct Slowed {
    machine: usize,
    stopped: Duration,
    running: Duration,
}

pub struct Nemesis<'a> {
    machines: &'a mut Machines,
    random: Rng,
    notices: SyncSender<Notice>,
    /// The machines that the present burst has struck, and what is to be undone.
    struck: Vec<usize>,
    killed: Vec<usize>,
    paused: Vec<usize>,
    slowed: Vec<Slowed>,
}

impl Nemesis<'_> {
    pub fn new(machines: &mut Machines, random: Rng, notices: SyncSender<Notice>) -> Nemesis<'_> {
        let (struck, killed, paused, slowed) = Default::default();
        Nemesis { machines, random, notices, struck, killed, paused, slowed }
    }

    pub fn run(mut self, settings: &Settings, bursts: &[Burst]) {
        let result = self.strike_until(now() + settings.duration, settings, bursts);
        // After an error, nothing is left stopped or cut off.
        let undone = self.undo();
        let _ = self.tell(Notice::Over(result.and(undone)));
    }

    fn strike_until(&mut self, end: Time, settings: &Settings, bursts: &[Burst]) -> Result<()> {
        let mut deck = Vec::new();
        self.recover()?;
        while now() < end && !settings.interrupted.load(Ordering::Relaxed) {
            if deck.is_empty() {
                deck = bursts.to_vec();
                self.random.shuffle(&mut deck);
            }
            self.burst(deck.pop().context("there is no fault to choose")?)?;
            self.recover()?;
        }
        Ok(())
    }

    fn burst(&mut self, burst: Burst) -> Result<()> {
        if matches!(burst, Burst::KillWorker | Burst::PauseWorker) {
            let wait = self.strike_worker(burst == Burst::KillWorker)?;
            return self.hold(wait);
        }
        self.tell(Notice::Trouble)?;
        let before = self.machines.map()?;
        match burst {
            Burst::KillTwo => self.kill_two("")?,
            Burst::DuringFailover => {
                self.strike_any("")?;
                // About when it is set aside, or soon after it has been found silent.
                let delay = if self.random.bool() { self.draw(250..450) } else { self.draw(1400..1800) };
                self.hold(delay)?;
                self.strike_any(", during the failover")?;
            }
            Burst::DuringRebuild => {
                self.strike(Burst::Kill, "")?;
                // A member that is only late has nothing copied.
                let is_replaced = |map: &Map| map.short_shards() > 0 || map.members != before.members;
                self.wait_for("a rebuild", |_, map| is_replaced(map))?;
                self.strike_any(", during the rebuild")?;
            }
            Burst::WhileTrailing => {
                self.leave_behind()?;
                self.strike_any(", while a member trails")?;
            }
            Burst::KillTwoAtWaking => {
                self.leave_behind()?;
                self.undo()?;
                self.kill_two(", as a member wakes")?;
            }
            Burst::DuringReturn => self.disturb_return()?,
            Burst::Relapse => return self.relapse(),
            Burst::WakeWhenLost => {
                let victim = self.leave_behind()?;
                self.wait_for("a member to count as lost", |machines, map| !machines.is_late(map, victim))?;
                return self.undo();
            }
            Burst::Restart => {
                let (machine, name) = self.choose_victim()?;
                self.machines.kill(&[machine])?;
                self.machines.start_node(machine, true)?;
                return self.fault("restart at once", name);
            }
            Burst::Reset => return self.reset_links(),
            Burst::Stall => self.stall_links()?,
            Burst::AddAndDrain => return self.add_and_drain(),
            Burst::Hiccups => return self.hiccups(),
            Burst::KillTwoAhead => self.kill_two_ahead()?,
            single => _ = self.strike(single, "")?,
        }
        if self.random.u8(..4) == 0 {
            let kills = self.random.bool();
            self.strike_worker(kills)?;
        }
        // Either it heals in the middle of the failover, or it outlasts what an operation may wait.
        let lasts = if self.random.bool() { self.draw(100..2500) } else { self.draw(5500..6500) };
        self.hold(lasts)?;
        self.undo()
    }

    fn kill_two(&mut self, when: &str) -> Result<()> {
        let victims = [self.choose_victim()?, self.choose_victim()?];
        self.machines.kill(&victims.each_ref().map(|(machine, _)| *machine))?;
        self.killed.extend(victims.iter().map(|(machine, _)| machine));
        self.fault("two kills at once", format!("{} and {}{when}", victims[0].1, victims[1].1))
    }

    fn hiccups(&mut self) -> Result<()> {
        let nodes = self.machines.with_nodes().into_iter().map(|machine| self.machines.pid(machine));
        let (nodes, lasts) = (nodes.collect::<Result<Vec<_>>>()?, self.draw(2000..5000));
        self.fault("hiccups", format!("{} at a time, for {lasts:?}", hiccups::stalled_at_once(nodes.len())))?;
        hiccups::stall_in_turn(&nodes, &mut self.random, lasts);
        Ok(())
    }

    /// The sequencer goes on, so that there are updates for the others to lack.
    fn kill_two_ahead(&mut self) -> Result<()> {
        let (map, mut stalled) = (self.machines.map()?, self.machines.with_nodes());
        let count = self.random.usize(1..=hiccups::stalled_at_once(stalled.len()));
        stalled.retain(|&machine| Some(machine) != self.machines.sequencer(&map));
        self.random.shuffle(&mut stalled);
        stalled.truncate(count);
        for &machine in &stalled {
            self.machines.signal(machine, Signal::STOP)?;
            self.paused.push(machine);
            self.struck.push(machine);
        }
        self.fault("stall", format!("machines {stalled:?}"))?;
        let (lead, rest) = (self.draw(20..400), self.draw(0..200));
        self.hold(lead)?;
        self.kill_two(", while others stall")?;
        self.hold(rest)?;
        self.wake()
    }

    /// Stops a node or cuts it off, and returns its machine when it has trailed for a while.
    fn leave_behind(&mut self) -> Result<usize> {
        let cuts = self.machines.network.is_some() && self.random.bool();
        let victim = self.strike(if cuts { Burst::Cut } else { Burst::Pause }, ", until it trails")?;
        self.wait_for("a member to trail", |machines, map| !machines.is_active(map, victim))?;
        let lasts = self.draw(0..3000);
        self.hold(lasts).map(|()| victim)
    }

    fn disturb_return(&mut self) -> Result<()> {
        let victim = self.leave_behind()?;
        self.undo()?;
        if self.random.bool() {
            // While it replays the log, or as its probation ends.
            let delay = self.draw(0..700);
            self.hold(delay)?;
        } else {
            self.wait_for("a member to come back", |machines, map| machines.is_active(map, victim))?;
        }
        self.struck.clear();
        self.strike_any(", as a member comes back")
    }

    fn relapse(&mut self) -> Result<()> {
        let (victim, name) = self.choose_victim()?;
        let times = self.random.usize(2..=4);
        self.fault("relapses", format!("{name}, {times} times"))?;
        for _ in 0..times {
            self.machines.signal(victim, Signal::STOP)?;
            self.paused.push(victim);
            // It wakes before, during or after the change of map that sets it aside.
            let lasts = self.draw(180..500);
            self.hold(lasts)?;
            self.undo()?;
            self.wait_for("a member to come back", |machines, map| machines.is_active(map, victim))?;
        }
        Ok(())
    }

    fn strike_any(&mut self, when: &str) -> Result<()> {
        let has_network = self.machines.network.is_some();
        let kinds: Vec<_> =
            Burst::SINGLE.into_iter().filter(|kind| has_network || !kind.needs_network()).collect();
        let kind = kinds[self.random.usize(..kinds.len())];
        self.strike(kind, when).map(drop)
    }

    /// Returns the machine that was struck.
    fn strike(&mut self, burst: Burst, when: &str) -> Result<usize> {
        let (victim, mut name) = self.choose_victim()?;
        let others: Vec<_> = (0..self.machines.count()).filter(|&other| other != victim).collect();
        let kind = match burst {
            Burst::Kill | Burst::PowerOff => {
                if burst == Burst::PowerOff {
                    self.cut(&[victim], both_ways(&[victim], &others))?;
                }
                self.machines.kill(&[victim])?;
                self.killed.push(victim);
                if burst == Burst::Kill { "kill" } else { "power off" }
            }
            Burst::Pause => {
                self.machines.signal(victim, Signal::STOP)?;
                self.paused.push(victim);
                "pause"
            }
            Burst::Slow => {
                let (stopped, running) = (self.draw(30..700), self.draw(5..50));
                name += &format!(", stopped for {stopped:?} after every {running:?}");
                self.slowed.push(Slowed { machine: victim, stopped, running });
                "slow node"
            }
            Burst::OneWayCut => {
                let outgoing = self.random.bool();
                let path = |&other: &usize| if outgoing { (victim, other) } else { (other, victim) };
                self.cut(&[victim], others.iter().map(path).collect())?;
                name += if outgoing { ", outgoing" } else { ", incoming" };
                "one-way cut"
            }
            Burst::PartialCut => {
                let mut peers = Vec::new();
                for _ in 0..self.random.usize(1..=2) {
                    peers.push(self.choose_victim()?.0);
                }
                self.cut(&self.struck.clone(), both_ways(&[victim], &peers))?;
                name += &format!(", from {peers:?}");
                "partial cut"
            }
            Burst::Split => {
                let (second, second_name) = self.choose_victim()?;
                let rest: Vec<_> = others.into_iter().filter(|&other| other != second).collect();
                self.cut(&[victim, second], both_ways(&[victim, second], &rest))?;
                name += &format!(" and {second_name}");
                "two cut off together"
            }
            _ => {
                self.cut(&[victim], both_ways(&[victim], &others))?;
                "cut"
            }
        };
        self.fault(kind, name + when).map(|()| victim)
    }

    /// Returns how long it takes until the promise about that worker is due.
    fn strike_worker(&mut self, kills: bool) -> Result<Duration> {
        let (worker, lasts) = (self.random.usize(..self.machines.count()), self.draw(300..4000));
        self.tell(if kills { Notice::KillWorker(worker) } else { Notice::PauseWorker(worker, lasts) })?;
        Ok(if kills { Duration::from_secs(2) } else { lasts })
    }

    fn reset_links(&mut self) -> Result<()> {
        let network = self.machines.network.clone().context("there is no network")?;
        let (times, one_in) = (self.random.usize(1..=8), self.random.u8(1..=6));
        self.fault("link resets", format!("one link in {one_in}, {times} times"))?;
        let mut random = self.random.fork();
        for _ in 0..times {
            network.reset(|_| random.u8(..one_in) == 0);
            let gap = self.draw(5..400);
            self.hold(gap)?;
        }
        Ok(())
    }

    fn stall_links(&mut self) -> Result<()> {
        let network = self.machines.network.clone().context("there is no network")?;
        let one_in = self.random.u8(1..=12);
        self.fault("link stalls", format!("one link in {one_in}"))?;
        let mut random = self.random.fork();
        network.stall(|_| random.u8(..one_in) == 0);
        Ok(())
    }

    fn add_and_drain(&mut self) -> Result<()> {
        let taken = self.machines.with_nodes();
        let spare = (0..).find(|machine| !taken.contains(machine)).context("no machine is spare")?;
        self.machines.start_node(spare, false)?;
        self.fault("add", format!("machine {spare}"))?;
        self.wait_for("three whole copies", Machines::is_whole)?;
        let (leaver, name) = self.choose_victim()?;
        self.machines.client()?.drain(self.machines.address(leaver)?)?;
        self.fault("drain", name)?;
        if self.random.u8(..3) == 0 {
            self.strike(Burst::Kill, ", during the drain")?;
        }
        self.wait_for("the end of a drained node", |machines, _| !machines.is_running(leaver))?;
        self.machines.forget(leaver);
        self.undo()
    }

    /// A node that this burst has spared so far, and half of the time the sequencer.
    fn choose_victim(&mut self) -> Result<(usize, String)> {
        let map = self.machines.map()?;
        let mut spared = self.machines.with_nodes();
        spared.retain(|machine| !self.struck.contains(machine));
        let sequencer = self.machines.sequencer(&map).filter(|machine| spared.contains(machine));
        let (aims, any) = (self.random.bool(), self.random.choice(spared).context("no node is left")?);
        let victim = sequencer.filter(|_| aims).unwrap_or(any);
        self.struck.push(victim);
        let role = if sequencer == Some(victim) { " (the sequencer)" } else { "" };
        Ok((victim, format!("machine {victim}{role}")))
    }

    /// The workers that are `cut_off` are promised nothing but the truth until it heals.
    fn cut(&mut self, cut_off: &[usize], paths: Vec<Path>) -> Result<()> {
        cut_off.iter().try_for_each(|&machine| self.tell(Notice::CutOff(machine)))?;
        self.machines.network.as_ref().context("there is no network")?.cut(paths);
        Ok(())
    }

    fn undo(&mut self) -> Result<()> {
        self.slowed.clear();
        self.machines.network.iter().for_each(|network| network.heal());
        let woken = self.wake();
        let _ = self.tell(Notice::Healed(now()));
        for machine in std::mem::take(&mut self.killed) {
            let same = self.random.bool();
            self.machines.start_node(machine, same)?;
            let kind = if same { "restart at the same address" } else { "restart at a new address" };
            let _ = self.fault(kind, format!("machine {machine}"));
        }
        woken
    }

    /// Wakes every node that has been stopped, even if one of them has ended.
    fn wake(&mut self) -> Result<()> {
        let woken = self.paused.drain(..).map(|machine| self.machines.signal(machine, Signal::CONT));
        Vec::from_iter(woken).into_iter().collect()
    }

    fn recover(&mut self) -> Result<()> {
        let mut steady = None;
        self.wait_for("three whole copies on all nodes", |machines, map| {
            let kept = steady.filter(|&(epoch, _)| epoch == map.epoch);
            steady = machines.is_whole(map).then(|| kept.unwrap_or((map.epoch, now())));
            steady.is_some_and(|(_, since)| now() > since + STEADY) || machines.check_all_run().is_err()
        })?;
        self.machines.check_all_run()?;
        self.struck.clear();
        self.tell(Notice::Calm(now()))
    }

    fn wait_for(&mut self, what: &str, mut has_come: impl FnMut(&Machines, &Map) -> bool) -> Result<()> {
        let deadline = now() + RECOVERY_LIMIT;
        loop {
            let map = self.machines.map()?;
            if has_come(self.machines, &map) {
                return Ok(());
            }
            let (epoch, members, short) = (map.epoch, map.members.len(), map.short_shards());
            let active = map.active().count();
            ensure!(
                now() < deadline,
                "waited {RECOVERY_LIMIT:?} for {what}: epoch {epoch} has {members} members, {active} of them active, \
                 and {short} short shards"
            );
            std::thread::sleep(TICK);
        }
    }

    /// Lets time pass, and meanwhile keeps the slow nodes slow.
    fn hold(&self, lasts: Duration) -> Result<()> {
        let (end, machines) = (now() + lasts, &*self.machines);
        let pids: Vec<_> =
            self.slowed.iter().map(|slowed| machines.pid(slowed.machine)).collect::<Result<_>>()?;
        std::thread::scope(|scope| {
            for (slowed, pid) in self.slowed.iter().zip(pids) {
                scope.spawn(move || {
                    while now() < end {
                        for (signal, time) in [(Signal::STOP, slowed.stopped), (Signal::CONT, slowed.running)]
                        {
                            let _ended_nodes_are_found_later = rustix::process::kill_process(pid, signal);
                            std::thread::sleep(time.min(end.saturating_sub(now())));
                        }
                    }
                });
            }
            std::thread::sleep(lasts);
        });
        Ok(())
    }

    fn draw(&mut self, range_ms: Range<u64>) -> Duration {
        Duration::from_millis(self.random.u64(range_ms))
    }

    fn fault(&self, kind: &'static str, victims: String) -> Result<()> {
        self.tell(Notice::Fault(kind, victims))
    }

    fn tell(&self, notice: Notice) -> Result<()> {
        self.notices.send(notice).map_err(|_| anyhow!("the run is over"))
    }
}

fn both_ways(near: &[usize], far: &[usize]) -> Vec<Path> {
    near.iter().flat_map(|&near| far.iter().flat_map(move |&far| [(near, far), (far, near)])).collect()
}
