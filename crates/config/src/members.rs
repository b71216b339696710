//! Puts one request to the members of etcd until one of them answers it.
//!
//! A failover has five seconds in all, and the machines that failed may have held members. So nobody waits
//! for a silent member: the next is asked as well, a moment later. The members are asked round after round,
//! since one that passed a request to a dead leader never answers it, but answers a copy sent after the election.
//! A swap is costly to repeat, so `scouting` decides when it is. Even a copy that has been given up costs etcd some time,
//! so only the few on which a failover waits keep up that pace. The others are *patient*.

use std::collections::BTreeMap;
use std::io::ErrorKind;
use std::sync::Arc;
use std::sync::mpsc::{Receiver, Sender, channel};
use std::thread;
use std::time::{Duration, Instant};

use serde_json::Value;
use ureq::http::StatusCode;

use crate::guarded::Follower;
use crate::scouting::Scouting;
use crate::{ClusterName, Error, tls};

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
    /// If they may change.
    follower: Option<Follower>,
    /// The member to ask next. After a response, it is the one that gave it.
    next: usize,
    /// The leader's term in the last response.
    term: u64,
    is_patient: bool,
    /// The limit for the next request of each kind. A slow disk makes swaps slow, and leaves reads fast.
    timeouts: BTreeMap<&'static str, Duration>,
}

/// The first response to a request.
pub(crate) struct Answer {
    pub body: Value,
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

struct Failure {
    reason: String,
    was_never_sent: bool,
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
            follower: Follower::of(cluster),
            next: 0,
            term: 0,
            is_patient: false,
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
        if let Some(endpoints) = self.follower.as_mut().and_then(Follower::news) {
            (self.next, self.endpoints) = (self.next % endpoints.len(), endpoints);
        }
        let scheme = if uses_tls { "https" } else { "http" };
        let (request, scout) = (Arc::new(request), scout.map(Arc::new));
        let ((reply_to, replies), stagger) = (channel(), ROUND / self.endpoints.len().max(1) as u32);
        let (mut failures, mut in_doubt) = (vec![None; self.endpoints.len()], 0);
        let (began, timeout) = (Instant::now(), self.timeouts.get(call).copied().unwrap_or(TIMEOUT));
        let (mut scouting, mut next_turn) = (None::<Scouting>, began);
        // A patient one that has lately waited long expects to do so again.
        let least_pause = if self.is_patient && timeout > TIMEOUT { timeout / 4 } else { stagger };
        let send = |this: &Self, member: usize, path: &str, body: &Arc<Value>, scouted_at| {
            let service = if path.contains('/') { "" } else { "kv/" };
            let url = format!("{scheme}://{}/v3/{service}{path}", this.endpoints[member]);
            this.send(member, url, Arc::clone(body), scouted_at, timeout, reply_to.clone())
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
                    let term = body["header"]["raft_term"].as_str().and_then(|text| text.parse().ok());
                    self.term = term.unwrap_or_default();
                    if let (Some(sent), Some(scouting)) = (scouted_at, &mut scouting) {
                        scouting.on_return(member, sent, self.term);
                        continue;
                    }
                    self.next = member;
                    self.timeouts.insert(call, (2 * began.elapsed()).clamp(TIMEOUT, TIMEOUT_MAX));
                    let other_copies = OtherCopies { replies, in_doubt: in_doubt - 1, patience: stagger };
                    return Ok(Answer { body, other_copies });
                }
                Err(failure) => {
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

    fn send(
        &self,
        member: usize,
        url: String,
        request: Arc<Value>,
        scouted_at: Option<Instant>,
        timeout: Duration,
        reply_to: Sender<Reply>,
    ) -> Result<(), Error> {
        let http = self.http.clone();
        let send = move || {
            let response = http.post(url).config().timeout_global(Some(timeout)).build().send_json(&*request);
            let result = match response.and_then(|mut it| Ok((it.status(), it.body_mut().read_to_vec()?))) {
                Ok((status, body)) => interpret(status, &body),
                Err(error) => {
                    Err(Failure { reason: error.to_string(), was_never_sent: was_never_sent(&error) })
                }
            };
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
            return Err(Failure { reason: "what answers there is not etcd".into(), was_never_sent: true });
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
    Err(Failure { reason, was_never_sent: false })
}

fn was_never_sent(error: &ureq::Error) -> bool {
    match error {
        ureq::Error::Io(cause) => cause.kind() == ErrorKind::ConnectionRefused,
        other => matches!(other, ureq::Error::HostNotFound),
    }
}
