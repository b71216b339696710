//! One search for a better path to a peer: which candidates it probes, in what order, and how often.

use super::timing::{BRIDGED_INTERVAL, DIRECT_INTERVAL, SILENCE_LIMIT, SPRINT_LIMIT};
use super::{Neighbours, Path, Trial};
use std::net::SocketAddr;
use std::time::{Duration, Instant};

/// What is sought. If several searches have found a path, the first in this order wins.
#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord)]
pub enum Aim {
    /// The direct path, for a link that goes round.
    Direct,
    /// A fast one over an active neighbour, for a link that crawls.
    Faster,
    /// One over an active neighbour, for a link that works, but over a neighbour that trails.
    OverActive,
    /// Any, for a link that does not work.
    Any,
}

/// How a search probes.
pub struct Terms {
    pub interval: Duration,
    pub trial: Trial,
    /// A probe that has not passed in this time is dropped.
    pub patience: Duration,
}

impl Aim {
    /// A direct path that `was_slow` must show that it no longer is.
    pub fn terms(self, was_slow: bool) -> Terms {
        let (interval, trial, patience) = match self {
            Aim::Direct if was_slow => (DIRECT_INTERVAL, Trial::Sprint, SPRINT_LIMIT),
            Aim::Direct => (DIRECT_INTERVAL, Trial::Packet, DIRECT_INTERVAL),
            Aim::Any | Aim::OverActive => (BRIDGED_INTERVAL, Trial::Packet, SILENCE_LIMIT),
            Aim::Faster => (BRIDGED_INTERVAL, Trial::Sprint, SPRINT_LIMIT),
        };
        Terms { interval, trial, patience }
    }

    /// The paths to `peer` that would do. Ferries are not among them, since they come only when they are offered.
    pub fn candidates(self, peer: SocketAddr, neighbours: &Neighbours) -> Vec<Path> {
        if self == Aim::Direct {
            return vec![Path::Direct];
        }
        let fit = neighbours
            .iter()
            .filter(|&&(other, is_waited_for)| other != peer && (is_waited_for || self == Aim::Any));
        fit.map(|&(other, _)| Path::Bridge(other)).collect()
    }
}

#[derive(Debug)]
pub struct Search<Probe, Purpose> {
    pub aim: Aim,
    pub purpose: Purpose,
    pub wanted: Instant,
    pub last_sent: Instant,
    pub last_ferried: Instant,
    pub probes: Vec<Sent<Probe>>,
    /// The candidates that have had their turn.
    tried: Vec<Path>,
    rounds: u32,
}

/// A probe that is under way, or has been answered.
#[derive(Debug)]
pub struct Sent<Probe> {
    pub probe: Probe,
    pub path: Path,
    pub trial: Trial,
    pub sent: Instant,
    pub answered: Option<Instant>,
}

impl<Probe, Purpose> Search<Probe, Purpose> {
    pub fn begin(aim: Aim, purpose: Purpose, now: Instant) -> Self {
        let (probes, tried, rounds) = Default::default();
        Search { aim, purpose, wanted: now, last_sent: now, last_ferried: now, probes, tried, rounds }
    }

    pub fn answered(&self) -> Option<Instant> {
        self.probes.iter().filter_map(|probe| probe.answered).min()
    }

    /// Whether it has been wanted for `interval` since `last`, and has found nothing.
    pub fn is_due(&self, last: Instant, interval: Duration) -> bool {
        self.wanted >= last + interval && self.answered().is_none()
    }

    /// The candidate of the lowest `rank` among those that have not had their turn. When all have, it begins again with the
    /// bridges over which no probe is still under way.
    pub fn next_path<Rank: Ord>(
        &mut self,
        candidates: &[Path],
        mut rank: impl FnMut(Path) -> Rank,
    ) -> Option<Path> {
        self.rounds += 1;
        if candidates.iter().all(|path| self.tried.contains(path)) {
            self.tried =
                self.probes.iter().map(|probe| probe.path).filter(|&path| path != Path::Direct).collect();
        }
        let untried = candidates.iter().copied().filter(|path| !self.tried.contains(path));
        untried.min_by_key(|&path| rank(path)).inspect(|&path| self.tried.push(path))
    }

    /// Gives a candidate another turn in this round.
    pub fn renew(&mut self, path: Path) {
        self.tried.retain(|&it| it != path);
    }

    /// The bridge on this machine, if it is to be probed too. Another has the first try, unless it `is_alone`.
    pub fn local_path(&self, local_agent: Option<SocketAddr>, is_alone: bool) -> Option<Path> {
        let is_due = self.aim == Aim::Any && (is_alone || self.rounds > 1);
        local_agent.map(Path::Bridge).filter(|&path| is_due && self.probes.iter().all(|it| it.path != path))
    }

    /// The first probe to have been answered. A ferry comes last, since its client may end at any time.
    pub fn into_best(self) -> Option<Probe> {
        let answered = self.probes.into_iter().filter(|probe| probe.answered.is_some());
        Some(answered.min_by_key(|probe| (probe.path == Path::Ferry, probe.answered))?.probe)
    }
}
