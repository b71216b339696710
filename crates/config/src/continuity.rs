//! Finds out whether the configuration store has run without a break, and so cannot have gone back.
//!
//! Nothing in a store's data can show that, since a backup has it all. But etcd is restored only by starting its members
//! anew, and each tells in its metrics when its process began. A directory's head is one file for all its life.
//! To write an old value into a running etcd is a break too.

use std::collections::BTreeMap;
use std::sync::mpsc::channel;
use std::sync::{Mutex, MutexGuard};
use std::thread;
use std::time::{Duration, Instant};

use crate::members::Members;
use crate::{Backend, ConfigStore};

/// How long a member has to answer.
const ANSWER_WAIT: Duration = Duration::from_secs(3);
/// The same, once the answers of the others show no break.
const STRAGGLERS_WAIT: Duration = Duration::from_millis(100);
/// A member that does not tell when it began is taken to have run on between two answers that are so close together.
const UNTOLD_GAP_MAX: Duration = Duration::from_secs(3);

/// What has become of the store's parts, from best to worst.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, PartialOrd, Ord)]
pub enum Break {
    /// More of them have run on than have been started anew.
    #[default]
    None,
    /// None had been seen before.
    Unknown,
    /// Those that have been started anew could outvote the rest.
    Found,
}

/// One life of one part of the store: a process of a member of etcd, or a directory's head.
#[derive(Debug)]
pub(crate) struct Life {
    pub part: String,
    pub began: Option<String>,
}

#[derive(Debug, Default)]
struct Known {
    /// For each part: when it began, and when it was last seen.
    lives: BTreeMap<String, (Option<String>, Instant)>,
    /// That of the value in etcd.
    origin: Option<(u64, u64)>,
    /// The worst that has been found since the last [`Continuity::check`].
    unreported: Break,
}

impl Known {
    /// How many of these parts have run on, and how many have not. One that has joined since shows nothing either way.
    fn tally(&self, lives: &[Life]) -> (usize, usize) {
        let has_run_on = |life: &Life| {
            let (began, seen) = self.lives.get(&life.part)?;
            Some(*began == life.began && (began.is_some() || seen.elapsed() < UNTOLD_GAP_MAX))
        };
        let count = |answer| lives.iter().filter(|life| has_run_on(life) == Some(answer)).count();
        (count(true), count(false))
    }

    fn note(&mut self, lives: Vec<Life>, origin: Option<(u64, u64)>) {
        let is_rewritten = self.origin.zip(origin).is_some_and(|(old, new)| old != new);
        self.origin = origin.or(self.origin);
        let (same, other) = self.tally(&lives);
        let found = if self.lives.is_empty() {
            Break::Unknown
        } else if is_rewritten || same <= other {
            Break::Found
        } else {
            Break::None
        };
        // The parts of the old store may still run somewhere.
        if is_rewritten || same == 0 {
            self.lives.clear();
        }
        self.lives.extend(lives.into_iter().map(|life| (life.part, (life.began, Instant::now()))));
        self.unreported = self.unreported.max(found);
    }
}

/// What one process has seen of the lives of a store's parts. Its threads share it, and its calls block.
#[derive(Debug, Default)]
pub struct Continuity(Mutex<Known>);

impl Continuity {
    /// What has become of the `store` since the last check, unless none of its parts answers. It must just have been read.
    pub fn check(&self, store: &mut ConfigStore) -> Option<Break> {
        let mut known = self.ask(store, true)?;
        Some(std::mem::take(&mut known.unreported))
    }

    /// Keeps up with members that join, or are restarted in turn. Returns whether the next check has anything to report.
    pub fn follow(&self, store: &mut ConfigStore) -> bool {
        store.read().is_ok() && self.ask(store, false).is_some_and(|known| known.unreported != Break::None)
    }

    /// Whether there is anything to compare with.
    pub fn has_begun(&self) -> bool {
        !self.known().lives.is_empty()
    }

    fn known(&self) -> MutexGuard<'_, Known> {
        self.0.lock().expect("nothing panics under this lock")
    }

    fn ask(&self, store: &mut ConfigStore, is_urgent: bool) -> Option<MutexGuard<'_, Known>> {
        let (lives, origin) = match &mut store.0 {
            Backend::Directory(directory) => (Vec::from_iter(directory.life()), None),
            Backend::Etcd(etcd) => (self.ask_members(&mut etcd.members, is_urgent), etcd.origin),
        };
        let mut known = (!lives.is_empty()).then(|| self.known())?;
        known.note(lives, origin);
        Some(known)
    }

    fn ask_members(&self, members: &mut Members, is_urgent: bool) -> Vec<Life> {
        let (endpoints, (answer, answers)) = (members.endpoints(), channel());
        for endpoint in &endpoints {
            let (line, endpoint, answer) =
                (members.lines()(endpoint, ANSWER_WAIT), endpoint.clone(), answer.clone());
            let ask = move || line.metrics().map(|metrics| answer.send(life_in(&metrics, &endpoint)));
            let _or_it_counts_as_silent = thread::Builder::new().name("etcd".into()).spawn(ask);
        }
        drop(answer);
        let (mut lives, mut wait) = (Vec::<Life>::new(), ANSWER_WAIT);
        while let Ok(life) = answers.recv_timeout(wait) {
            lives.retain(|it| it.part != life.part);
            lives.push(life);
            let (same, other) = self.known().tally(&lives);
            if is_urgent && 2 * same > endpoints.len() {
                break;
            }
            wait =
                if is_urgent && (same > other || !self.has_begun()) { STRAGGLERS_WAIT } else { ANSWER_WAIT };
        }
        lives
    }
}

fn life_in(metrics: &str, endpoint: &str) -> Life {
    let line = |name| metrics.lines().find_map(|line| line.strip_prefix(name));
    Life {
        part: line("etcd_server_id{").unwrap_or(endpoint).into(),
        began: line("process_start_time_seconds ").map(Into::into),
    }
}
