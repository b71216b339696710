//! The scenes for C1, C4 and C5: live nodes are made to trail, and two others are killed before they are back or replaced.
//!
//! A try counts only if some shard is shown to have had no serving replica left.

use std::fs;
use std::sync::atomic::{AtomicBool, Ordering::Relaxed};
use std::time::{Duration, Instant};

use anyhow::{Context, Result, bail};
use rustix::process::Signal;

use super::absence::{Absences, Way};
use super::cluster::Program::Node;
use super::scenes::{LONG_MS, Scene, Stage, rest};
use crate::annals::Annals;
use crate::recording::{Harm, Heading, Recorder, Role, Span};

/// The rebuild may end too soon, or the nodes may have no shard in common.
const TRIES_MAX: u32 = 8;
/// What a node logs when a shard has to be brought up to date from the log.
const TAKEN_OVER: &str = "a replica that trailed takes over";

/// How a try shows that it reached its case.
pub enum Proof {
    /// It cannot have missed.
    Certain,
    Seen {
        /// The shards that the cluster said it was waiting for. If the trailing nodes answer at once, it says nothing.
        stranded: usize,
        /// How many takeovers had been logged by the last kills, if only those can have caused more.
        logged_before: Option<usize>,
    },
}

impl Stage<'_> {
    /// Has the scribe write while `meanwhile` runs.
    pub(super) fn with_scribe<T>(&mut self, meanwhile: impl FnOnce(&mut Self) -> Result<T>) -> Result<T> {
        let mut annals = match self.annals.take() {
            Some(annals) => annals,
            None => {
                let role = Role::Player { since: self.clock.now() };
                let heading = Heading { shape: self.shape, role, clock: self.clock };
                let recorder = Recorder::create(self.recording, heading)?;
                Annals::create(&self.cluster.name, self.annals_records, recorder, self.clock)?
            }
        };
        let (turns_leaves, is_over) = (self.random.u8(..3) > 0, AtomicBool::new(false));
        let done = std::thread::scope(|scope| {
            let scribe = scope.spawn(|| annals.write(turns_leaves, &is_over));
            rest(self.random.u64(500..1500));
            let done = meanwhile(self);
            is_over.store(true, Relaxed);
            let written = scribe.join().expect("the scribe panicked");
            done.and_then(|value| written.context("making entries").map(|()| value))
        });
        *self.annals = Some(annals);
        done
    }

    pub(super) fn trail(&mut self, scene: Scene) -> Result<()> {
        for misses in 0..TRIES_MAX {
            let (mut machines, sequencer) = self.draw_machines()?;
            let mut gap_max_ms = (self.gap_max_ms >> misses).max(1);
            if scene == Scene::TrailMuted {
                machines.sort_by_key(|&machine| machine != sequencer);
                // Later updates would cover what that cut changed.
                gap_max_ms = 1;
            }
            eprintln!("  try {misses}: machines {machines:?}, sequencer {sequencer}");
            let from = self.clock.now();
            let proof = self.with_scribe(|stage| {
                let proof = match scene {
                    Scene::TrailBack => stage.take_back_and_kill(&machines, gap_max_ms)?,
                    Scene::TrailNewcomers => stage.replace_and_kill(&machines, gap_max_ms)?,
                    _ => stage.set_aside_and_kill(scene, &machines, gap_max_ms)?,
                };
                stage.cluster.start_all(Node)?;
                stage.cluster.await_health()?;
                Ok(proof)
            })?;
            self.annals.as_mut().context("there are no annals")?.review()?;
            if self.accepts(proof)? {
                return self.mark(&format!("{scene:?}: a shard had no serving replica"), from);
            }
            self.mark(&format!("{scene:?}: a try missed its case"), from)?;
        }
        bail!("in {TRIES_MAX} tries of {scene:?}, every shard kept a serving replica")
    }

    fn accepts(&self, proof: Proof) -> Result<bool> {
        let Proof::Seen { stranded, logged_before } = proof else { return Ok(true) };
        let logged = self.takeovers_logged()?;
        let takeovers = logged_before.map_or(0, |before| logged - before);
        eprintln!("  {stranded} shards were seen stranded, and {takeovers} takeovers were logged");
        Ok(stranded + takeovers > 0)
    }

    /// Has the report count something. It bears a time at which nothing was wrong, so it excuses no wait.
    fn mark(&self, name: &str, at: i64) -> Result<()> {
        self.note_span(name, Harm::Cluster, &[], Span { from: at, to: at })
    }

    fn takeovers_logged(&self) -> Result<usize> {
        let count = |machine| {
            let log = fs::read_to_string(self.cluster.log(Node, machine))?;
            Ok(log.matches(TAKEN_OVER).count())
        };
        (0..self.cluster.machines()).map(count).sum()
    }

    /// From no time up to `most_ms`. Half the time each doubling is as likely, which favours the shortest.
    pub(super) fn rest_up_to(&mut self, most_ms: u64) {
        rest(self.draw_rest(most_ms));
    }

    /// The same while too few nodes are active. Gives the last moment at which none of those `away` had been taken back.
    pub(super) fn rest_without(&mut self, away: &[usize], most_ms: u64) -> Result<i64> {
        let gap_ms = self.draw_rest(most_ms);
        self.until_taken_back(away, 1, || rest(gap_ms))
    }

    fn draw_rest(&mut self, most_ms: u64) -> u64 {
        let short_ms = (most_ms as f64).powf(self.random.f64()) as u64 - 1;
        let gap_ms = if self.random.bool() { short_ms } else { self.random.u64(..most_ms) };
        eprintln!("  {gap_ms} ms pass");
        gap_ms
    }

    pub(super) fn kill(&mut self, machines: &[usize]) -> Result<()> {
        self.cluster.signal(Node, machines, Signal::KILL)?;
        eprintln!("  {} nodes {machines:?} are killed", self.clock.now());
        self.note("nodes killed after one was set aside", Harm::Cluster, &[], self.clock.now())
    }

    /// Kills the two together, or in turn.
    pub(super) fn kill_two(&mut self, pair: &[usize], gap_max_ms: u64) -> Result<()> {
        if self.random.bool() {
            return self.kill(pair);
        }
        self.kill(&pair[..1])?;
        self.rest_up_to(gap_max_ms.min(700));
        self.kill(&pair[1..])
    }

    fn set_aside_and_kill(&mut self, scene: Scene, machines: &[usize], gap_max_ms: u64) -> Result<Proof> {
        let room = machines.len() - 3;
        let count = match scene {
            Scene::TrailOne | Scene::TrailMuted => 1,
            Scene::TrailChain => room.min(3),
            _ => self.random.usize(1..=room.min(3)),
        };
        let (away, others) = machines.split_at(count);
        let mut absences = Absences::default();
        let (mut doomed, mut third_fault) = (others[..2].to_vec(), None);
        let (mut faults, mut do_all_trail) = (0, true);
        if scene == Scene::TrailBetween {
            let first = doomed.remove(0);
            self.kill(&[first])?;
            self.await_trailing(first)?;
            self.rest_up_to(gap_max_ms);
            faults += 1;
        }
        for &machine in away {
            let way = match scene {
                Scene::TrailMuted => Way::Muted,
                _ => self.draw_way(&absences, machines.len() - faults > 3),
            };
            faults += 1;
            if faults == 3 {
                third_fault = Some(self.clock.now());
            }
            self.send_away(&mut absences, machine, way)?;
            let trails = self.await_trailing(machine)?;
            eprintln!("  {} it {}", self.clock.now(), if trails { "trails" } else { "is kept" });
            do_all_trail &= trails;
            self.rest_up_to(gap_max_ms);
        }
        // Until three nodes are out, every shard has a serving replica, and the bounds on waits hold.
        let from = third_fault.unwrap_or(self.clock.now());
        let is_back_first = scene == Scene::TrailEarly && self.random.bool();
        if is_back_first {
            self.bring_back(&mut absences)?;
            // They are well again, though they still trail, so the two kills excuse no wait.
            third_fault.map_or(Ok(()), |from| self.note("three nodes away", Harm::Stranded, &[], from))?;
        }
        let is_telling = do_all_trail && scene != Scene::TrailShaken;
        let (mut stranded, logged_before) = (0, is_telling.then_some(self.takeovers_logged()?));
        if doomed.len() == 2 {
            self.kill_two(&doomed, gap_max_ms)?
        } else {
            self.kill(&doomed)?
        }

        if scene == Scene::TrailEarly {
            self.rest_up_to(500);
        } else {
            let all_killed = self.clock.now();
            let (rest_ms, slow) = (self.random.u64(..3000), absences.count(Way::Slow));
            let needed = 3usize.saturating_sub(machines.len() - 2 - count + slow);
            let out = Vec::from_iter(absences.away.iter().filter(|it| it.1 != Way::Slow).map(|it| it.0));
            let to = self.until_taken_back(&out, needed, || {
                stranded = self.count_stranded(&machines[..count + 2]);
                rest(rest_ms);
            })?;
            if needed > 0 {
                let span = crate::recording::Span { from: all_killed, to };
                self.note_span("fewer than three nodes within reach", Harm::TooFew, &[], span)?;
            }
        }
        let proof = Proof::Seen { stranded, logged_before };
        let are_replaced_first = self.random.bool();
        if are_replaced_first {
            eprintln!("  new nodes are started first");
            self.cluster.start_all(Node)?;
            self.rest_up_to(1500);
        }
        self.bring_back(&mut absences)?;
        if !is_back_first {
            self.note("trailing nodes away, and two killed", Harm::Stranded, &[], from)?;
        }
        if scene == Scene::TrailShaken {
            return self.shake(machines, &others[..2]).map(|()| proof);
        }
        // The three that are left must go on without help.
        let wait_ms = if are_replaced_first { 0 } else { LONG_MS };
        self.hold("trailing nodes back", Harm::Cluster, &[], wait_ms)?;
        Ok(proof)
    }

    /// Waits for the cluster to say which shards it lacks, while it misses no member but the harmed ones.
    pub(super) fn count_stranded(&self, harmed: &[usize]) -> usize {
        let harmed: Vec<String> = harmed.iter().map(|&machine| self.cluster.address(machine)).collect();
        let end = Instant::now() + Duration::from_secs(3);
        while Instant::now() < end {
            rest(250);
            let Ok(shortfall) = farline_admin::shortfall(&self.cluster.name) else { continue };
            if shortfall.missing.iter().all(|node| harmed.contains(&node.to_string())) {
                return shortfall.shards.len();
            }
        }
        0
    }

    /// Pauses living nodes, one after another, while the trailing ones catch up.
    fn shake(&mut self, machines: &[usize], killed: &[usize]) -> Result<()> {
        let living: Vec<usize> =
            machines.iter().copied().filter(|machine| !killed.contains(machine)).collect();
        let (from, mut absences) = (self.clock.now(), Absences::default());
        for _ in 0..3 {
            self.rest_up_to(1000);
            let machine = living[self.random.usize(..living.len())];
            self.send_away(&mut absences, machine, Way::Paused)?;
            rest(self.random.u64(1000..3500));
            self.bring_back(&mut absences)?;
        }
        self.note("nodes paused while others catch up", Harm::Stranded, &[], from)?;
        self.hold("trailing nodes back", Harm::Cluster, &[], LONG_MS)
    }
}
