//! Runs a session on real sockets and a real clock.

use crate::route::{self, Route};
use crate::{CommitStep, Error, Result};
use farline_fabric::{Endpoint, Outbox, Secret};
use farline_protocol::Time;
use farline_protocol::client::Session;
use farline_protocol::ids::Epoch;
use farline_protocol::map::Registered;
use farline_register::ClusterName;
use std::time::{Duration, Instant};

/// The environment variable that names a cluster.
pub const CLUSTER_VARIABLE: &str = "FARLINE_CLUSTER";

/// How to connect.
pub struct Options {
    /// How long any call may take. The default is 30 seconds.
    pub timeout: Duration,
    /// How requests reach the nodes.
    pub route: Route,
    /// For tracing and fault tests: called as each step of a commit is about to be sent.
    pub on_commit_step: Option<Box<dyn FnMut(CommitStep) + Send>>,
}

impl Default for Options {
    fn default() -> Options {
        Options { timeout: Duration::from_secs(30), route: Route::default(), on_commit_step: None }
    }
}

pub(crate) struct Connection {
    pub session: Session,
    pub endpoint: Endpoint,
    pub options: Options,
    pub name: ClusterName,
    outbox: Outbox,
    origin: Instant,
    /// The map for which the relay was chosen.
    routed_epoch: Option<Epoch>,
}

impl Connection {
    /// Waits until the register names the cluster's nodes.
    pub fn open(cluster: &str, mut options: Options) -> Result<Connection> {
        options.route = options.route.overridden()?;
        let fail = |reason: &dyn std::fmt::Display| Error::Connect {
            cluster: cluster.into(),
            reason: reason.to_string(),
        };
        let name: ClusterName = cluster.parse().map_err(|error| fail(&error))?;
        let secret = Secret::from_bytes(name.secret().map_err(|error| fail(&error))?);
        let (origin, mut register) = (Instant::now(), name.register());
        let addresses = loop {
            let reason = match register.read() {
                Ok(Some((_, bytes))) => {
                    let registered: Registered =
                        serde_json::from_slice(&bytes).map_err(|error| fail(&error))?;
                    if registered.opened.is_some() {
                        break registered.addresses();
                    }
                    format!("only {} of its nodes have started", registered.founders.len())
                }
                Ok(None) => "none of its nodes has started".into(),
                Err(error) => error.to_string(),
            };
            if origin.elapsed() >= options.timeout {
                return Err(fail(&reason));
            }
            std::thread::sleep(Duration::from_millis(20));
        };
        let mut session = Session::new(fastrand::u64(..));
        session.introduce(addresses);
        let (endpoint, outbox) = (Endpoint::new(secret), Outbox::default());
        Ok(Connection { session, endpoint, options, name, outbox, origin, routed_epoch: None })
    }

    pub fn now(&self) -> Time {
        self.origin.elapsed()
    }

    /// The deadline for an operation that is submitted now.
    #[inline]
    pub fn deadline(&self) -> Time {
        self.now().saturating_add(self.options.timeout)
    }

    /// Sends and receives until something is done, or for `wait`.
    pub fn poll(&mut self, wait: Duration) {
        let mut now = self.now();
        let until = now.saturating_add(wait);
        let mut wake = self.drive(now);
        loop {
            let limit =
                if self.session.has_done() { Duration::ZERO } else { wake.min(until).saturating_sub(now) };
            self.exchange(limit.min(Duration::from_secs(1)));
            now = self.now();
            wake = self.drive(now);
            if self.session.has_done() || now >= until {
                break;
            }
        }
        // The caller may be away for a while, and the next steps should not wait for it.
        while !self.outbox.is_empty() {
            if self.exchange(Duration::ZERO) {
                self.drive(self.now());
            }
        }
    }

    fn drive(&mut self, now: Time) -> Time {
        let wake = self.session.drive(now, &mut self.outbox);
        if let Some(map) = self.session.description().map(|description| &description.map)
            && self.routed_epoch.replace(map.epoch) != Some(map.epoch)
        {
            self.endpoint.set_relay(self.options.route.relay(&map.members, &route::host_name()));
        }
        for step in self.session.steps_begun() {
            self.options.on_commit_step.iter_mut().for_each(|observer| observer(step));
        }
        wake
    }

    /// Returns whether anything was answered.
    fn exchange(&mut self, wait: Duration) -> bool {
        let mut answered = false;
        self.endpoint.poll(&mut self.outbox, wait, |tag, result| {
            answered = true;
            self.session.answer(tag, result);
        });
        answered
    }
}
