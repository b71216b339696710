//! Finds out whether the configuration store has run without a break, and so cannot have gone back.
//!
//! Nothing in a store's data can show that, since a backup has it all. But etcd is restored only by starting its members
//! anew, and each tells in its metrics when its process began. A directory's head is one file for all its life.
//! To write an old value into a running etcd is a break too, and so is an answer from another etcd.
//!
//! A verdict cannot wait for members that are silent. So a break that they could still outvote is reported, but stays under
//! *appeal*. It is withdrawn if most members turn out to have run on. Fewer may be what is left of a store that was replaced.

use std::collections::BTreeMap;
use std::sync::mpsc::channel;
use std::sync::{Mutex, MutexGuard};
use std::time::{Duration, Instant};

use crate::gateway::Gateway;
use crate::lines::Kind;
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
    /// The same, and the last break that was reported has turned out to be none.
    Withdrawn,
    /// None had been seen before.
    Unknown,
    /// Those that have been started anew could outvote the rest.
    Found,
}

/// One life of one part of the store: a process of a member of etcd, or a directory's head.
#[derive(Clone, Debug)]
pub(crate) struct Life {
    pub part: String,
    pub began: Option<String>,
}

/// For each part: when it began, and when it was last seen.
#[derive(Clone, Debug, Default)]
struct Lives(BTreeMap<String, (Option<String>, Instant)>);

impl Lives {
    /// How many of these parts have run on, and how many have not. One that has joined since shows nothing either way.
    fn tally<'a>(&self, lives: impl IntoIterator<Item = &'a Life>) -> (usize, usize) {
        let has_run_on = |life: &Life| {
            let (began, seen) = self.0.get(&life.part)?;
            Some(*began == life.began && (began.is_some() || seen.elapsed() < UNTOLD_GAP_MAX))
        };
        let answers = Vec::from_iter(lives.into_iter().filter_map(has_run_on));
        let same = answers.iter().filter(|&&it| it).count();
        (same, answers.len() - same)
    }
}

/// The last break, while silent parts could still show that it was none.
#[derive(Debug)]
struct Appeal {
    before: Lives,
    /// The latest answer of each part since.
    answers: BTreeMap<String, Life>,
}

impl Appeal {
    /// Whether a store of so many `parts` has run on after all, once that is decided.
    fn hear(&mut self, lives: &[Life], parts: usize) -> Option<bool> {
        self.answers.extend(lives.iter().map(|life| (life.part.clone(), life.clone())));
        let (same, other) = self.before.tally(self.answers.values());
        let has_run_on = same > other && 2 * same > parts;
        (has_run_on || self.before.0.len() <= 2 * other).then_some(has_run_on)
    }
}

#[derive(Debug, Default)]
struct Known {
    lives: Lives,
    /// That of the value in etcd.
    origin: Option<[u64; 3]>,
    /// The worst that has been found since the last [`Continuity::check`].
    unreported: Break,
    appeal: Option<Appeal>,
}

impl Known {
    fn note(&mut self, lives: Vec<Life>, parts: usize, origin: Option<[u64; 3]>) {
        let is_rewritten = self.origin.zip(origin).is_some_and(|(old, new)| old != new);
        self.origin = origin.or(self.origin);
        let (same, other) = self.lives.tally(&lives);
        if self.lives.0.is_empty() {
            self.unreported = self.unreported.max(Break::Unknown);
        } else if is_rewritten || same <= other {
            // To withdraw this break must not withdraw another that is reported with it.
            let may_appeal = !is_rewritten && self.unreported == Break::None;
            self.appeal = may_appeal.then(|| Appeal { before: self.lives.clone(), answers: BTreeMap::new() });
            self.unreported = Break::Found;
        }
        if let Some(has_run_on) = self.appeal.as_mut().and_then(|appeal| appeal.hear(&lives, parts)) {
            self.appeal = None;
            if has_run_on {
                self.unreported =
                    if self.unreported == Break::Found { Break::None } else { Break::Withdrawn };
            }
        }
        // The parts of the old store may still run somewhere.
        if is_rewritten || same == 0 {
            self.lives.0.clear();
        }
        self.lives.0.extend(lives.into_iter().map(|life| (life.part, (life.began, Instant::now()))));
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
        !self.known().lives.0.is_empty()
    }

    fn known(&self) -> MutexGuard<'_, Known> {
        self.0.lock().expect("nothing panics under this lock")
    }

    fn ask(&self, store: &mut ConfigStore, is_urgent: bool) -> Option<MutexGuard<'_, Known>> {
        let (lives, parts, origin) = match &mut store.0 {
            Backend::Directory(directory) => (Vec::from_iter(directory.life()), 1, None),
            Backend::Etcd(etcd) => {
                (self.ask_members(&mut etcd.members, is_urgent), etcd.members.endpoints().len(), etcd.origin)
            }
        };
        let mut known = (!lives.is_empty()).then(|| self.known())?;
        known.note(lives, parts, origin);
        Some(known)
    }

    fn ask_members(&self, members: &mut Members, is_urgent: bool) -> Vec<Life> {
        let (endpoints, (answer, answers)) = (members.endpoints(), channel());
        let ask = |endpoint: &String| {
            let (line, endpoint, answer) =
                (members.lines()(endpoint, ANSWER_WAIT), endpoint.clone(), answer.clone());
            let ask = move |gateway: &Gateway| {
                let _asker_may_be_gone = gateway.metrics().map(|it| answer.send(life_in(&it, &endpoint)));
            };
            line.send(Kind::Local, ask).ok()
        };
        let _tickets = Vec::from_iter(endpoints.iter().map(ask));
        drop(answer);
        let (mut lives, mut wait) = (Vec::<Life>::new(), ANSWER_WAIT);
        while let Ok(life) = answers.recv_timeout(wait) {
            lives.retain(|it| it.part != life.part);
            lives.push(life);
            let (same, other) = self.known().lives.tally(&lives);
            if is_urgent && 2 * same > endpoints.len() && self.known().appeal.is_none() {
                break;
            }
            wait =
                if is_urgent && (same > other || !self.has_begun()) { STRAGGLERS_WAIT } else { ANSWER_WAIT };
        }
        lives
    }
}

impl ConfigStore {
    /// When each part that answers has begun to run, as far as it tells.
    pub fn lives(&mut self) -> BTreeMap<String, String> {
        let (continuity, told) = (Continuity::default(), |(part, (began, _))| Some(part).zip(began));
        let known = continuity.ask(self, false).map(|mut it| std::mem::take(&mut it.lives.0));
        known.into_iter().flatten().filter_map(told).collect()
    }

    /// Whether it has run without a break since it had these [lives](Self::lives), unless none of its parts answers.
    pub fn has_run_since(&mut self, lives: &BTreeMap<String, String>) -> Option<bool> {
        let seen = |(part, began): (&String, &String)| (part.clone(), (Some(began.clone()), Instant::now()));
        let known = Known { lives: Lives(lives.iter().map(seen).collect()), ..Known::default() };
        Continuity(Mutex::new(known)).check(self).map(|found| found != Break::Found)
    }
}

fn life_in(metrics: &str, endpoint: &str) -> Life {
    let line = |name| metrics.lines().find_map(|line| line.strip_prefix(name));
    Life {
        part: line("etcd_server_id{").unwrap_or(endpoint).into(),
        began: line("process_start_time_seconds ").map(Into::into),
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    /// Each word is one look, with a digit for the life of each part that answers. At a `?` it is asked what it has found.
    fn findings(looks: &str) -> Vec<Break> {
        let (mut known, mut findings) = (Known::default(), Vec::new());
        for look in looks.split(' ') {
            let answers = look.char_indices().filter(|(_, life)| life.is_ascii_digit());
            let lives = answers.map(|(part, life)| Life { part: part.to_string(), began: Some(life.into()) });
            let parts = look.trim_end_matches(['!', '?']).len();
            known.note(lives.collect(), parts, Some([1, 1, look.contains('!').into()]));
            findings.extend(look.ends_with('?').then(|| std::mem::take(&mut known.unreported)));
        }
        findings.split_off(1)
    }

    #[test]
    fn a_break_is_withdrawn_only_if_the_late_answers_outvote_it() {
        use Break::{Found, None, Withdrawn};
        for (looks, expected) in [
            ("111? -21? -21? 121? 121?", &[Found, None, Withdrawn, None][..]),
            ("111? -21 121?", &[None]),
            ("11111? -2211? 12211?", &[Found, Withdrawn]),
            ("111? --2? 112?", &[Found, Withdrawn]),
            // Parts that have joined since, or too few that have run on, may be of two stores.
            ("111? ---11? 1--11?", &[Found, None]),
            ("11111? ----2? 11--2?", &[Found, None]),
            ("111? -21? 221? 221?", &[Found, None, None]),
            // A part that was started anew still counts when it has fallen silent.
            ("111? -21? --1? 2-1?", &[Found, None, Found]),
            // The value has been written by another (`!`).
            ("111? -21!? 121!?", &[Found, None]),
            ("111? -21? -21!? 121!?", &[Found, Found, None]),
            // A real break is waiting to be reported.
            ("111? 222 -32 232?", &[Found]),
        ] {
            assert_eq!(findings(looks), expected, "{looks}");
        }
    }
}
