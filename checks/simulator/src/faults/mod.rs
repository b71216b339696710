//! The kinds of fault, and what they all have in common.
//!
//! `workers`, `nodes` and `links` strike at random, and `races` and `drops` at chosen moments. `healing` ends them.

mod drops;
mod healing;
mod links;
mod nodes;
mod races;
mod workers;

pub use healing::Remedy;
pub use workers::Trap;

use super::Violation;
use super::diary::Detail;
use super::dice::millis;
use super::stage::{Health, Machine, ProcessId};
use super::world::World;
use farline_protocol::map::COPIES;
use links::Severance;
use nodes::Extent;
use std::fmt::Arguments;
use std::time::Duration;
use workers::Stop;

/// A kind of fault.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub enum Strike {
    PauseWorker,
    KillWorker,
    /// One link is held up, and loses nothing.
    LagLink,
    ResetLink,
    /// Links are reset again and again.
    FlapLinks,
    CrashNode,
    /// All the processes of a machine, and its links fall silent instead of closing.
    CrashMachine,
    /// Each of the two is a node or a machine.
    CrashTwo,
    PauseNode,
    /// Its own thread stops, and its agent does not.
    StickNode,
    /// By anything from 2 ms to a second.
    SlowNode,
    /// By 80 to 300 ms, which may be too little for it to be dropped.
    HamperNode,
    /// One to three nodes, by 80 to 400 ms, and for at least 5 s.
    HamperSeveral,
    /// One or two machines are cut off, with the workers on them.
    Isolate,
    CutOneWay,
    /// A machine is cut off from about a third of the others.
    CutPartly,
    StopRegister,
    /// The configuration store loses some of its answers.
    FlawRegister,
    AddNode,
    DrainNode,
    /// Two machines lose each other for a second or two.
    LoseOnePeer,
    /// A machine loses many of its peers for a second or two.
    LoseManyPeers,
    /// One of those two overlaps with [`Strike::CrashTwo`], and all of it counts as one fault.
    LosePeersAndCrashTwo,
    /// The workers' links are reset in bursts, and what they carried is slow to land.
    FrayLinks,
    /// A worker dies as it posts, and the agents get to that only when another writer has its writer id.
    StrandPost,
    /// The sequencer dies as it sends a cut, so that only some members get it.
    CrashInMidCut,
    /// The sequencer's machine is cut off for long enough that the others go on without it.
    IsolateSequencer,
    /// Up to three live nodes are dropped in turn, and then the complete replicas of an under-replicated shard crash.
    DropAndCrashTwo,
}

/// The menus that a plan draws from. A kind that is listed twice comes twice as often. Any change to a
/// menu changes what its seeds do, so a new kind belongs in a new range of seeds.
impl Strike {
    pub const ON_WORKERS: &[Strike] = {
        use Strike::*;
        &[PauseWorker, PauseWorker, KillWorker, LagLink, ResetLink, FlapLinks, FlapLinks]
    };
    pub const ON_THE_CLUSTER: &[Strike] = {
        use Strike::*;
        &[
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
    pub const ON_LARGE_CLUSTERS: &[Strike] = {
        use Strike::*;
        &[LoseOnePeer, LoseManyPeers, LosePeersAndCrashTwo, LosePeersAndCrashTwo]
    };
    pub const ON_RARE_RACES: &[Strike] = {
        use Strike::*;
        &[FrayLinks, FrayLinks, StrandPost, CrashInMidCut, IsolateSequencer]
    };
}

impl World {
    /// Does nothing if there is nobody fit to strike. Some kinds let time pass, and so may find a violation.
    pub fn strike(&mut self, strike: Strike) -> Result<(), Violation> {
        // That kind draws a time for each of its nodes.
        let lasts = if strike == Strike::HamperSeveral { Duration::ZERO } else { self.fault_duration() };
        let until = self.stage.now + lasts;
        match strike {
            Strike::PauseWorker => self.stop_some_worker(Stop::Pause),
            Strike::KillWorker => self.stop_some_worker(Stop::Kill),
            Strike::LagLink => self.lag_link(until),
            Strike::ResetLink => self.reset_link(),
            Strike::FlapLinks => self.flap_links(until),
            Strike::CrashNode => self.crash_victim(Extent::Node),
            Strike::CrashMachine => self.crash_victim(Extent::Machine),
            Strike::CrashTwo => self.crash_two(),
            Strike::PauseNode => self.sicken("fault: node paused", until, |_| Health::Paused),
            Strike::StickNode => self.sicken("fault: node's thread stuck", until, |_| Health::Stuck),
            Strike::SlowNode => self.slow_down(millis(2), millis(1000), until),
            Strike::HamperNode => self.slow_down(millis(80), millis(300), until),
            Strike::HamperSeveral => self.hamper_several(),
            Strike::Isolate => self.cut_off_victims(Severance::Whole, until),
            Strike::CutOneWay => self.cut_off_victims(Severance::OneWay, until),
            Strike::CutPartly => self.cut_off_victims(Severance::FromSome, until),
            Strike::StopRegister => {
                self.disturb("fault: register down", format_args!("until {until:?}"));
                self.config_store.outages += 1;
                self.heal_at(until, Remedy::StartRegister);
            }
            Strike::FlawRegister => {
                self.disturb("fault: register loses answers", format_args!("until {until:?}"));
                self.config_store.flaws += 1;
                self.heal_at(until, Remedy::MendRegister);
            }
            Strike::AddNode => self.add_node_if_room(),
            Strike::DrainNode => self.drain(),
            Strike::LoseOnePeer => self.lose_peers("fault: two machines lose each other", |_, _| 1),
            Strike::LoseManyPeers => {
                self.lose_peers("fault: machine loses many peers", |dice, peers| dice.usize(2..=peers))
            }
            Strike::LosePeersAndCrashTwo => self.lose_peers_and_crash_two()?,
            Strike::FrayLinks => self.fray_links(until),
            Strike::StrandPost => self.strand_post()?,
            Strike::CrashInMidCut => self.crash_in_mid_cut()?,
            Strike::IsolateSequencer => self.isolate_sequencer(),
            Strike::DropAndCrashTwo => self.drop_and_crash_two()?,
        }
        Ok(())
    }

    /// Some end before anybody notices, some just as others act, and some outlast every timeout and the
    /// 5 s that a stall may take.
    fn fault_duration(&mut self) -> Duration {
        let (least, most) = self.stage.dice.pick(&[(1, 400), (400, 2500), (2500, 12_000)]);
        self.stage.dice.time(millis(least), millis(most))
    }

    fn note(&mut self, what: &'static str, detail: Arguments) {
        self.stage.tell(Detail::Faults, format_args!("{what}: {detail}"));
        self.stage.diary.count(what);
    }

    /// Notes a fault that may hold operations up.
    fn disturb(&mut self, what: &'static str, detail: Arguments) {
        self.note(what, detail);
        self.watch.disturb(self.stage.now);
    }

    /// Notes a fault that counts among the two that the data must survive.
    fn hurt(&mut self, what: &'static str, machine: Machine, detail: Arguments) {
        self.disturb(what, detail);
        self.watch.hurt.insert(machine);
    }

    /// Whether the data must survive the failure of yet another machine.
    fn can_spare_a_machine(&self) -> bool {
        self.watch.hurt.len() + 1 < COPIES
    }

    /// A node to strike, often the sequencer. Now and then it is one more than the data can survive.
    fn victim(&mut self) -> Option<ProcessId> {
        let may_be_any = self.can_spare_a_machine() || self.stage.dice.one_in(6);
        let fit = |&id: &ProcessId| {
            self.stage[id].health == Health::Running
                && (may_be_any || self.watch.hurt.contains(&self.stage[id].machine))
        };
        let candidates: Vec<_> = self.hosts.keys().copied().filter(fit).collect();
        let sequencer = self.sequencer().filter(|id| candidates.contains(id));
        let victim =
            sequencer.filter(|_| self.stage.dice.one_in(3)).or_else(|| self.stage.dice.choice(candidates))?;
        self.stage.diary.add("fault: struck the sequencer", (Some(victim) == sequencer).into());
        Some(victim)
    }

    /// By the last map that opened. It may be dead.
    fn sequencer(&self) -> Option<ProcessId> {
        let map = self.config_store.holds.opened.as_ref()?;
        self.process_of(&map.members[map.sequencer().index()])
    }
}
