//! Puts one request to the members of etcd until one of them answers it.
//!
//! A failover has five seconds in all, and the machines that failed may have held members. So nobody waits
//! for a silent member: the next is asked as well, a moment later. One that has failed is asked again in the next
//! round. One that is silent keeps its copy, and gets no other (`lines`). But a swap that a member has passed to a dead leader
//! is lost, and `scouting` decides when to repeat that. Only the few on which a failover waits go round at this pace. The
//! others are *patient*.

use std::collections::BTreeMap;
use std::sync::Arc;
use std::sync::mpsc::{Receiver, Sender, channel};
use std::thread;
use std::time::{Duration, Instant};

use serde_json::Value;

use crate::gateway::{Failure, Gateway};
use crate::guarded::Follower;
use crate::lines::{Kind, Line, Lines, Ticket};
use crate::scouting::Scouting;
use crate::{ClusterName, Error, Past, identity, tls};

/// While none answers, every member is asked once in this time.
const ROUND: Duration = Duration::from_millis(500);
/// How long an answer is waited for. A copy may first have waited as long for its turn.
const TIMEOUT: Duration = Duration::from_millis(1500);
/// An etcd that is slow must still be usable. So the limit doubles while requests run into it, up to this.
const TIMEOUT_MAX: Duration = Duration::from_secs(6);

#[derive(Debug)]
pub(crate) struct Members {
    lines: Lines,
    /// Or what is wrong with the certificates.
    uses_tls: Result<bool, String>,
    endpoints: Vec<String>,
    /// The voters, as etcd itself has last listed them. This machine may remember others, or none.
    listed: Vec<String>,
    /// A guarded cluster's name, until it is known to mean the cluster of this machine's secret.
    unidentified: Option<ClusterName>,
    /// It shows which members have been started from old copies of their data.
    past: Arc<Past>,
    /// If they may change.
    follower: Option<Follower>,
    /// The member to ask next. After a response, it is the one that gave it.
    next: usize,
    /// The leader's term in the last response.
    term: u64,
    is_patient: bool,
    /// Whether a failover may be waiting, so that its requests go before the others of this process.
    is_urgent: bool,
    /// The limit for the next request of each kind. A slow disk makes swaps slow, and leaves reads fast.
    timeouts: BTreeMap<&'static str, Duration>,
}

/// The first response to a request.
pub(crate) struct Answer {
    pub body: Value,
    /// That of the member which gave it.
    pub endpoint: String,
    pub other_copies: OtherCopies,
}

/// The other copies of an answered request, any of which may have been carried out.
pub(crate) struct OtherCopies {
    replies: Receiver<Reply>,
    /// How many may have reached a member, and have not been answered.
    in_doubt: usize,
    patience: Duration,
}

struct Reply {
    member: usize,
    /// When it was sent, if it was a scout.
    scouted_at: Option<Instant>,
    result: Result<Value, Failure>,
}

/// A copy of a request, or a scout.
struct Errand {
    is_scout: bool,
    ticket: Ticket,
}

/// Does `work` for all `items` at once, so that silent members cost one wait together.
pub(crate) fn at_once<T: Sync, R: Send>(items: &[T], work: impl Fn(&T) -> R + Sync) -> Vec<R> {
    thread::scope(|scope| {
        let (work, builder) = (&work, || thread::Builder::new().name("etcd".into()));
        let threads = Vec::from_iter(items.iter().map(|it| builder().spawn_scoped(scope, move || work(it))));
        let results = threads.into_iter().zip(items).map(|(thread, item)| match thread {
            Ok(thread) => thread.join().unwrap_or_else(|panic| std::panic::resume_unwind(panic)),
            Err(_) => work(item),
        });
        results.collect()
    })
}

/// The gateway writes 64-bit numbers as strings.
pub(crate) fn number(text: &Value) -> Option<u64> {
    text.as_str()?.parse().ok()
}

impl Members {
    pub(crate) fn new(cluster: &ClusterName) -> Self {
        let tls = tls::etcd_config(cluster);
        let uses_tls = tls.clone().map(|config| config.is_some());
        Self {
            lines: Lines::shared(tls.ok().flatten()),
            uses_tls,
            endpoints: cluster.endpoints(),
            listed: Vec::new(),
            unidentified: (!cluster.is_identified()).then(|| cluster.clone()),
            past: cluster.past(),
            follower: Follower::of(cluster),
            next: 0,
            term: 0,
            is_patient: false,
            is_urgent: false,
            timeouts: BTreeMap::new(),
        }
    }

    pub(crate) fn set_patient(&mut self, is_patient: bool) {
        (self.is_patient, self.is_urgent) = (is_patient, !is_patient);
        if is_patient && self.timeouts.is_empty() {
            self.next = getrandom::u32().unwrap_or_default() as usize % self.endpoints.len().max(1);
        }
    }

    /// Gives up when every member has failed, or time is up. A request that is costly to repeat has a `scout`.
    pub(crate) fn ask(
        &mut self,
        call: &'static str,
        request: Value,
        scout: Option<Value>,
    ) -> Result<Answer, Error> {
        let uses_tls = self.uses_tls.clone().map_err(Error::Tls)?;
        self.follow()?;
        let (request, scout) = (Arc::new(request), scout.map(Arc::new));
        let ((reply_to, replies), stagger) = (channel(), ROUND / self.endpoints.len().max(1) as u32);
        let (mut failures, mut in_doubt) = (vec![None; self.endpoints.len()], 0);
        let (began, timeout) = (Instant::now(), self.timeouts.get(call).copied().unwrap_or(TIMEOUT));
        let (mut scouting, mut next_turn) = (None::<Scouting>, began);
        // A patient one that has lately waited long expects to do so again.
        let least_pause = if self.is_patient && timeout > TIMEOUT { timeout / 4 } else { stagger };
        let (mut errands, mut is_owing) = (Vec::<Errand>::new(), vec![false; self.endpoints.len()]);
        let deadline = |errands: &[Errand]| {
            let queued = errands.iter().filter_map(|it| it.ticket.time_queued()).max().unwrap_or_default();
            began + timeout + queued.min(timeout)
        };
        while failures.contains(&None) && Instant::now() < deadline(&errands) {
            let now = Instant::now();
            let next_copy = scouting.as_ref().and_then(|it| it.next_copy);
            if let Some((member, _)) = next_copy.filter(|&(_, due)| now >= due) {
                (self.next, next_turn, scouting) = (member, now, None);
            }
            if now >= next_turn {
                if let (Some(scout), Some(scouting), 1..) = (&scout, &mut scouting, in_doubt) {
                    for member in scouting.members_to_ask(self.next) {
                        errands.push(self.send(member, "range", scout, Some(now), &reply_to)?);
                    }
                } else if scout.is_some() || !std::mem::replace(&mut is_owing[self.next], true) {
                    errands.push(self.send(self.next, call, &request, None, &reply_to)?);
                    (scouting, in_doubt) = (Some(Scouting::of_copy(self.next, now, self.term)), in_doubt + 1);
                }
                let pause = least_pause + if self.is_patient { now - began } else { Duration::ZERO };
                (self.next, next_turn) = ((self.next + 1) % self.endpoints.len(), now + pause);
            }
            let wake = next_copy.map_or(next_turn, |(_, due)| due.min(next_turn)).min(deadline(&errands));
            let Ok(Reply { member, scouted_at, result }) =
                replies.recv_timeout(wake.saturating_duration_since(now))
            else {
                continue;
            };
            match result {
                Ok(body) => {
                    self.term = number(&body["header"]["raft_term"]).unwrap_or_default();
                    if let (Some(sent), Some(scouting)) = (scouted_at, &mut scouting) {
                        scouting.on_return(member, sent, self.term);
                        continue;
                    }
                    self.next = member;
                    self.timeouts.insert(call, (2 * began.elapsed()).clamp(TIMEOUT, TIMEOUT_MAX));
                    in_doubt -= 1 + errands.iter().filter(|it| it.ticket.withdraw() && !it.is_scout).count();
                    let other_copies = OtherCopies { replies, in_doubt, patience: stagger };
                    return Ok(Answer { body, endpoint: self.endpoints[member].clone(), other_copies });
                }
                Err(failure) => {
                    is_owing[member] = false;
                    in_doubt -= usize::from(failure.was_never_sent && scouted_at.is_none());
                    scouting.iter_mut().for_each(|scouting| scouting.on_failure(member));
                    (failures[member], next_turn) = (Some(failure.reason), now);
                }
            }
        }
        self.timeouts.insert(call, (2 * began.elapsed()).clamp(timeout, TIMEOUT_MAX));
        let describe = |(endpoint, failure): (&String, Option<String>)| {
            format!("{endpoint}: {}", failure.unwrap_or_else(|| format!("silent for {timeout:?}")))
        };
        let failures: Vec<_> = self.endpoints.iter().zip(failures).map(describe).collect();
        Err(Error::Etcd(format!(
            "{} ({})",
            failures.join("; "),
            tls::hint(uses_tls, self.follower.is_some())
        )))
    }

    /// Takes up what this machine has come to know of the members.
    fn follow(&mut self) -> Result<(), Error> {
        let mut news = self.follower.as_mut().and_then(Follower::news);
        let identified = self.unidentified.as_ref().map(ClusterName::identified).transpose()?;
        if let Some(cluster) = identified.filter(|it| it.mark().is_some()) {
            (self.unidentified, self.follower) = (None, Follower::of(&cluster));
            news = Some((cluster.endpoints(), cluster.past()));
        }
        if let Some((endpoints, past)) = news {
            self.endpoints = endpoints;
            if past.has_grown || !self.past.has_grown {
                self.past = past;
            }
        }
        let further = Vec::from_iter(self.listed.iter().filter(|it| !self.endpoints.contains(it)).cloned());
        self.endpoints.extend(further);
        self.next %= self.endpoints.len().max(1);
        Ok(())
    }

    /// Those of all the members that it would ask.
    pub(crate) fn endpoints(&mut self) -> Vec<String> {
        self.follow().map_or_else(|_| Vec::new(), |()| self.endpoints.clone())
    }

    /// Asks these too from now on.
    pub(crate) fn learn(&mut self, voters: Vec<String>) {
        self.listed = voters;
    }

    /// Gives the way to the one member at an endpoint, with the time for which each answer is awaited.
    pub(crate) fn lines(&self) -> impl Fn(&str, Duration) -> Line + Sync + use<> {
        let (lines, is_urgent) = (self.lines.clone(), self.is_urgent);
        let scheme = if self.uses_tls == Ok(false) { "http" } else { "https" };
        move |endpoint, wait| Line {
            lines: lines.clone(),
            url: format!("{scheme}://{endpoint}"),
            wait,
            is_urgent,
        }
    }

    fn send(
        &self,
        member: usize,
        call: &'static str,
        request: &Arc<Value>,
        scouted_at: Option<Instant>,
        reply_to: &Sender<Reply>,
    ) -> Result<Errand, Error> {
        let (kind, request, past, reply_to) =
            (Kind::of(call, request), Arc::clone(request), Arc::clone(&self.past), reply_to.clone());
        let ask = move |gateway: &Gateway| {
            let result = gateway.ask(call, &request).and_then(|body| {
                // Only the first member has ever been alone, so the others are spared the question.
                if past.disowns(&body)
                    || (past.has_grown && identity::is_from_first_member(&body) && gateway.is_alone()?)
                {
                    return Err(Failure::astray("it has been started from an old copy of its data"));
                }
                Ok(body)
            });
            let _asker_may_be_gone = reply_to.send(Reply { member, scouted_at, result });
        };
        let ticket = self.lines()(&self.endpoints[member], TIMEOUT).send(kind, ask);
        Ok(Errand { is_scout: scouted_at.is_some(), ticket: ticket.map_err(|it| Error::Etcd(it.reason))? })
    }
}

impl OtherCopies {
    /// The next response that one of them gets, unless none is in doubt or that takes long.
    pub(crate) fn next_answer(&mut self) -> Option<Value> {
        while self.in_doubt > 0 {
            let Reply { scouted_at, result, .. } = self.replies.recv_timeout(self.patience).ok()?;
            match result {
                _ if scouted_at.is_some() => {}
                Ok(body) => {
                    self.in_doubt -= 1;
                    return Some(body);
                }
                Err(failure) => self.in_doubt -= usize::from(failure.was_never_sent),
            }
        }
        None
    }

    pub(crate) fn are_accounted_for(&self) -> bool {
        self.in_doubt == 0
    }
}
