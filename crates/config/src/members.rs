//! Puts one request to the members of etcd until one of them answers it.
//!
//! A failover has five seconds in all, and the machines that failed may have held members. So nobody waits
//! for a silent member: the next is asked as well, a moment later. The members are asked round after round,
//! since one that passed a request to a dead leader never answers it, but answers a copy sent after the election.
//! A swap is costly to repeat, so `scouting` decides when it is. Even a copy that has been given up costs etcd some time,
//! so only the few on which a failover waits keep up that pace. The others are *patient*.
//!
//! A copy that is given up also costs its connection, and the next a handshake. Those alone can keep an etcd that is short of
//! cores from ever answering. So when it has been silent for longer than an election takes, all slow down until it is prompt.

use std::collections::BTreeMap;
use std::io::ErrorKind;
use std::sync::Arc;
use std::sync::mpsc::{Receiver, Sender, channel};
use std::thread;
use std::time::{Duration, Instant};

use serde_json::{Value, json};
use ureq::http::StatusCode;

use crate::guarded::Follower;
use crate::scouting::Scouting;
use crate::{ClusterName, Error, Past, identity, tls};

/// While none answers, every member is asked once in this time.
const ROUND: Duration = Duration::from_millis(500);
/// The limit for a request, and for each copy of it. A copy has a thread and a connection while it lasts,
/// so this and `ROUND` bound those too.
const TIMEOUT: Duration = Duration::from_millis(1500);
/// An etcd that is slow must still be usable. So the limit doubles while requests run into it, up to this.
const TIMEOUT_MAX: Duration = Duration::from_secs(6);
/// A proxy may refuse with a whole page.
const REASON_CHARACTERS_MAX: usize = 300;

#[derive(Debug)]
pub(crate) struct Members {
    http: ureq::Agent,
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
    /// Whether the last request has been so slow. A member that refuses shows that etcd is not merely busy.
    is_swamped: bool,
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

/// The way to one member.
pub(crate) struct Line {
    http: ureq::Agent,
    url: String,
    timeout: Duration,
}

pub(crate) struct Failure {
    pub reason: String,
    was_never_sent: bool,
    /// Whether what answers there has its certificate from another authority.
    pub is_foreign: bool,
}

impl Failure {
    fn in_doubt(reason: String) -> Failure {
        Failure { reason, was_never_sent: false, is_foreign: false }
    }

    /// The request has reached something else than this etcd.
    fn astray(reason: &str) -> Failure {
        Failure { was_never_sent: true, ..Failure::in_doubt(reason.into()) }
    }
}

impl Line {
    pub(crate) fn ask(&self, call: &str, request: &Value) -> Result<Value, Failure> {
        let url = format!("{}/v3/{}{call}", self.url, if call.contains('/') { "" } else { "kv/" });
        let response =
            self.http.post(url).config().timeout_global(Some(self.timeout)).build().send_json(request);
        match response.and_then(|mut it| Ok((it.status(), it.body_mut().read_to_vec()?))) {
            Ok((status, body)) => interpret(status, &body),
            Err(error) => Err(Failure {
                reason: error.to_string(),
                was_never_sent: was_never_sent(&error) || is_foreign(&error),
                is_foreign: is_foreign(&error),
            }),
        }
    }

    /// The smallest read that a member answers only while it is in touch with a quorum.
    pub(crate) fn read(&self) -> Result<Value, Failure> {
        self.ask("range", &json!({ "key": "AA==", "count_only": true }))
    }

    /// The same from its own data, which needs no other member.
    pub(crate) fn read_locally(&self) -> Result<Value, Failure> {
        self.ask("range", &json!({ "key": "AA==", "count_only": true, "serializable": true }))
    }

    /// Its page of metrics, which is empty if a proxy does not pass that on.
    pub(crate) fn metrics(&self) -> Option<String> {
        let request = self.http.get(format!("{}/metrics", self.url));
        let mut response = request.config().timeout_global(Some(self.timeout)).build().call().ok()?;
        match response.status() {
            status if status.is_success() => response.body_mut().read_to_string().ok(),
            status => (!status.is_server_error() || status == StatusCode::NOT_IMPLEMENTED).then(String::new),
        }
    }

    /// The version that its cluster has agreed on, as in `3.5.0`.
    pub(crate) fn cluster_version(&self) -> Option<String> {
        let request = self.http.get(format!("{}/version", self.url));
        let mut response = request.config().timeout_global(Some(self.timeout)).build().call().ok()?;
        response.body_mut().read_json::<Value>().ok()?["etcdcluster"].as_str().map(String::from)
    }

    /// The members that it knows of.
    pub(crate) fn list(&self) -> Result<Value, Failure> {
        self.ask("cluster/member/list", &json!({}))
    }

    /// Whether it knows of no other.
    pub(crate) fn is_alone(&self) -> Result<bool, Failure> {
        Ok(self.list()?["members"].get(1).is_none())
    }
}

/// Has the HTTP library make what it would otherwise make under a lock, in its first request. This one names no host.
pub fn prepare_for_forks() {
    let _refused_before_it_is_sent =
        ureq::Agent::from(ureq::Agent::config_builder().proxy(None).build()).get("/").call();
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
        let http = ureq::Agent::config_builder()
            .proxy(None)
            .max_redirects(0)
            .http_status_as_error(false)
            .tls_config(tls.ok().flatten().unwrap_or_default())
            .build()
            .into();
        Self {
            http,
            uses_tls,
            endpoints: cluster.endpoints(),
            listed: Vec::new(),
            unidentified: (!cluster.is_identified()).then(|| cluster.clone()),
            past: cluster.past(),
            follower: Follower::of(cluster),
            next: 0,
            term: 0,
            is_patient: false,
            is_swamped: false,
            timeouts: BTreeMap::new(),
        }
    }

    pub(crate) fn set_patient(&mut self, is_patient: bool) {
        self.is_patient = is_patient;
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
        let (was_swamped, mut was_refused) = (self.is_swamped, false);
        let seems_swamped =
            |was_refused: bool| timeout > TIMEOUT && began.elapsed() > TIMEOUT && !was_refused;
        let send = |this: &Self, member: usize, path: &'static str, body: &Arc<Value>, scouted_at| {
            this.send(member, path, Arc::clone(body), scouted_at, timeout, reply_to.clone())
        };
        while failures.contains(&None) && began.elapsed() < timeout {
            let now = Instant::now();
            let next_copy = scouting.as_ref().and_then(|it| it.next_copy);
            if let Some((member, _)) = next_copy.filter(|&(_, due)| now >= due) {
                (self.next, next_turn, scouting) = (member, now, None);
            }
            if now >= next_turn {
                if let (Some(scout), Some(scouting), 1..) = (&scout, &mut scouting, in_doubt) {
                    let members = scouting.members_to_ask(self.next);
                    members.into_iter().try_for_each(|it| send(self, it, "range", scout, Some(now)))?;
                } else {
                    send(self, self.next, call, &request, None)?;
                    (scouting, in_doubt) = (Some(Scouting::of_copy(self.next, now, self.term)), in_doubt + 1);
                }
                let is_slowed = seems_swamped(was_refused) || (was_swamped && !was_refused);
                let least_pause = if is_slowed { least_pause.max(ROUND) } else { least_pause };
                let pause = least_pause + if self.is_patient { now - began } else { Duration::ZERO };
                (self.next, next_turn) =
                    ((self.next + 1) % self.endpoints.len(), (now + pause).min(began + timeout));
            }
            let wake = next_copy.map_or(next_turn, |(_, due)| due.min(next_turn));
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
                    (self.next, self.is_swamped) = (member, seems_swamped(was_refused));
                    self.timeouts.insert(call, (2 * began.elapsed()).clamp(TIMEOUT, TIMEOUT_MAX));
                    let other_copies = OtherCopies { replies, in_doubt: in_doubt - 1, patience: stagger };
                    return Ok(Answer { body, endpoint: self.endpoints[member].clone(), other_copies });
                }
                Err(failure) => {
                    was_refused |= failure.was_never_sent;
                    in_doubt -= usize::from(failure.was_never_sent && scouted_at.is_none());
                    scouting.iter_mut().for_each(|scouting| scouting.on_failure(member));
                    (failures[member], next_turn) = (Some(failure.reason), now);
                }
            }
        }
        self.is_swamped = seems_swamped(was_refused);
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

    /// Gives the way to the one member at an endpoint, with a limit for each request.
    pub(crate) fn lines(&self) -> impl Fn(&str, Duration) -> Line + Sync + use<> {
        let (http, scheme) = (self.http.clone(), if self.uses_tls == Ok(false) { "http" } else { "https" });
        move |endpoint, timeout| Line { http: http.clone(), url: format!("{scheme}://{endpoint}"), timeout }
    }

    fn send(
        &self,
        member: usize,
        call: &'static str,
        request: Arc<Value>,
        scouted_at: Option<Instant>,
        timeout: Duration,
        reply_to: Sender<Reply>,
    ) -> Result<(), Error> {
        let (line, past) = (self.lines()(&self.endpoints[member], timeout), Arc::clone(&self.past));
        let send = move || {
            let result = line.ask(call, &request).and_then(|body| {
                // Only the first member has ever been alone, so the others are spared the question.
                if past.disowns(&body)
                    || (past.has_grown && identity::is_from_first_member(&body) && line.is_alone()?)
                {
                    return Err(Failure::astray("it has been started from an old copy of its data"));
                }
                Ok(body)
            });
            let _asker_may_be_gone = reply_to.send(Reply { member, scouted_at, result });
        };
        let spawned = thread::Builder::new().name("etcd".into()).spawn(send);
        spawned.map(drop).map_err(|error| Error::Etcd(format!("cannot start a thread to ask it: {error}")))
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

/// etcd's answer, or else what it gave as its reason.
fn interpret(status: StatusCode, body: &[u8]) -> Result<Value, Failure> {
    let json = serde_json::from_slice::<Value>(body);
    let reason = match json {
        Ok(answer) if status.is_success() && answer.get("header").is_some() => return Ok(answer),
        Ok(_) if status.is_success() => {
            return Err(Failure::astray("what answers there is not etcd"));
        }
        Err(error) if status.is_success() => format!("its answer is malformed: {error}"),
        _ if status == StatusCode::NOT_FOUND => format!(
            "{status}, so it is no etcd of version 3.4 or later, or its JSON gateway is off (enable-grpc-gateway)"
        ),
        _ => {
            let message =
                json.ok().and_then(|it| Some(it["message"].as_str().or(it["error"].as_str())?.to_owned()));
            let text = message.unwrap_or_else(|| String::from_utf8_lossy(body).into_owned());
            let words: String =
                text.trim().chars().filter(|it| !it.is_control()).take(REASON_CHARACTERS_MAX).collect();
            format!("it refuses, with {status}: {words}")
        }
    };
    Err(Failure::in_doubt(reason))
}

fn was_never_sent(error: &ureq::Error) -> bool {
    match error {
        ureq::Error::Io(cause) => cause.kind() == ErrorKind::ConnectionRefused,
        other => matches!(other, ureq::Error::HostNotFound),
    }
}

fn is_foreign(error: &ureq::Error) -> bool {
    use rustls::CertificateError::{BadSignature, UnknownIssuer};

    let cause = match error {
        ureq::Error::Rustls(cause) => Some(cause),
        ureq::Error::Io(cause) => cause.get_ref().and_then(|it| it.downcast_ref()),
        _ => None,
    };
    matches!(cause, Some(rustls::Error::InvalidCertificate(BadSignature | UnknownIssuer)))
}
