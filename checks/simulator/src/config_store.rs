//! The simulated register, with each process's thread that talks to it.

use super::dice::{micros, millis};
use super::network::paths::{Paths, REGISTER};
use super::stage::{Event, Input, Machine, ProcessId, Stage};
use farline_protocol::map::Configuration;
use foldhash::HashMap;
use std::collections::BTreeMap;
use std::time::Duration;

/// A change of map may take four answers, so with slower ones no store could keep the 5 s.
const LAG_MAX: Duration = Duration::from_millis(500);

/// A request to the configuration store, or its answer on the way back.
#[derive(Debug)]
pub enum Visit {
    /// With a value to swap in, if any.
    Arriving(ProcessId, Option<Box<Configuration>>),
    /// With the version and its value, and the count of restarts, unless there is no answer.
    Returning(ProcessId, Option<(u64, Box<Configuration>, u32)>),
}

#[derive(Debug, Default)]
pub struct ConfigStore {
    /// Its last value that had the last map. That is what it holds, unless it has gone back.
    pub holds: Configuration,
    /// What it holds then.
    stale: Option<Configuration>,
    /// All that it has held before.
    backups: Vec<Configuration>,
    pub has_gone_back: bool,
    /// How often it has been started anew, as it must be to go back.
    pub restarts: u32,
    pub version: u64,
    /// How many faults keep it down, and how many make it lose answers.
    pub outages: usize,
    pub flaws: usize,
    /// How much longer than usual its answers take.
    pub lag: Duration,
    /// The version that each process was last given.
    known: HashMap<ProcessId, u64>,
}

impl ConfigStore {
    /// As `farline secret` leaves it. To go back beyond that is to be emptied.
    ///
    /// Unless its permit `lapses`, it is like the etcd of `farline start`, and only the nodes' logs can object to a second cluster.
    pub fn for_founding(lapses: bool) -> ConfigStore {
        let mut store = ConfigStore { backups: vec![Configuration::default()], ..ConfigStore::default() };
        let permitted_in = if lapses { store.lives() } else { BTreeMap::new() };
        store.holds = Configuration { permitted_in, ..Configuration::for_founding() };
        store
    }

    fn lives(&self) -> BTreeMap<String, String> {
        [("the register".into(), self.restarts.to_string())].into()
    }

    pub fn is_reached(&self, paths: &Paths, from: Machine) -> bool {
        self.outages == 0 && paths.reach(from, REGISTER)
    }

    /// Whether a failover can count on it.
    pub fn works(&self) -> bool {
        self.outages == 0 && self.flaws == 0 && self.lag <= LAG_MAX && self.is_in_order()
    }

    pub fn value(&self) -> &Configuration {
        self.stale.as_ref().unwrap_or(&self.holds)
    }

    pub fn is_in_order(&self) -> bool {
        self.stale.is_none() && self.holds.trouble().is_none()
    }

    pub fn go_back(&mut self, changes: usize) {
        (self.has_gone_back, self.restarts) = (true, self.restarts + 1);
        if let Some(backup) = self.backups.get(self.backups.len().saturating_sub(changes)) {
            self.replace(backup.clone());
        }
    }

    /// Undoes any going back, as a perfect backup would.
    pub fn recover(&mut self) {
        self.version += u64::from(self.stale.take().is_some());
    }

    /// Takes an operator's `value`, whose map is the last from now on.
    pub fn overrule(&mut self, value: Configuration) {
        self.replace(value.clone());
        (self.holds, self.stale) = (value, None);
    }

    /// Returns what `holds` was, if that has changed.
    pub fn replace(&mut self, value: Configuration) -> Option<Configuration> {
        self.version += 1;
        self.backups.push(self.value().clone());
        let is_old = value.map() != self.holds.map() && self.backups.iter().any(|it| it.map() == value.map());
        if self.has_gone_back && is_old {
            self.stale = Some(value);
            return None;
        }
        self.stale = None;
        Some(std::mem::replace(&mut self.holds, value))
    }

    /// Whether it has told anybody what it now holds. A swap whose answer is lost leaves that a secret.
    pub fn is_known(&self) -> bool {
        self.known.values().any(|&version| version == self.version)
    }

    /// Returns what the configuration store held before, if that has changed.
    pub fn handle(&mut self, stage: &mut Stage, paths: &Paths, visit: Visit) -> Option<Configuration> {
        let mut before = None;
        match visit {
            Visit::Arriving(process, value) => {
                let is_reached = self.is_reached(paths, stage[process].machine);
                let is_current = self.known.get(&process).copied().unwrap_or(0) == self.version;
                let is_lost = self.flaws > 0 && stage.dice.one_in(3);
                match value.filter(|_| is_reached) {
                    Some(value) if is_current => {
                        stage.diary.add("register: swap made and its answer lost", is_lost.into());
                        // As a node's thread for the store does, just before it swaps.
                        let has_lapsed =
                            self.value().lives_needed_for(&value).is_some_and(|it| *it != self.lives());
                        before =
                            self.replace(if has_lapsed { self.value().without_permit() } else { *value });
                    }
                    Some(_) => stage.diary.count("register: swap lost to a rival"),
                    None => {}
                }
                if is_reached && !is_lost {
                    travel(
                        stage,
                        self.lag,
                        Visit::Returning(
                            process,
                            Some((self.version, Box::new(self.value().clone()), self.restarts)),
                        ),
                    );
                } else {
                    let timeout = stage.now + stage.dice.time(millis(1), millis(1000));
                    stage.schedule(timeout, Event::ConfigStore(Box::new(Visit::Returning(process, None))));
                }
            }
            Visit::Returning(process, response) => {
                self.known.extend(response.as_ref().map(|&(version, ..)| (process, version)));
                stage.give(
                    process,
                    Input::ConfigStore(response.map(|(_, value, restarts)| (value, restarts))),
                );
            }
        }
        before
    }
}

/// Sends a request: to swap `value` in, or else only to read.
pub fn ask(stage: &mut Stage, process: ProcessId, value: Option<Box<Configuration>>) {
    travel(stage, Duration::ZERO, Visit::Arriving(process, value));
}

fn travel(stage: &mut Stage, lag: Duration, visit: Visit) {
    let arrival = stage.now + lag + stage.dice.time(micros(200), millis(15)) + stage.hiccup();
    stage.schedule(arrival, Event::ConfigStore(Box::new(visit)));
}
