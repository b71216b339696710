//! Runs an engine on real sockets and a real clock.

use crate::clock::Clock;
use crate::handover::{Attendance, Queueing};
use crate::interrupt::{INTERRUPT_INTERVAL, Interrupt};
use crate::lookup::{Found, Lookup};
use crate::own_work::{self, OwnWork};
use crate::route::Route;
use crate::{CommitStep, Error, Handover, Result, random};
use farline_config::{ClusterName, host_name};
use farline_protocol::Time;
use farline_protocol::client::ClientEngine;
use farline_protocol::model::ids::Epoch;
use farline_protocol::timing::GAP_MIN;
use farline_protocol::wire::version::PROTOCOL;
use farline_transport::{Endpoint, Ferry, Secret, machine_back_off};
use farline_verbs::Outbox;
use std::net::SocketAddr;
use std::time::Duration;

// It is a name and no switch: it only saves naming the cluster in each command, and is unset because there is no
// cluster to assume (journal/local-clusters.md).
/// The environment variable that names a cluster.
pub const CLUSTER_VARIABLE: &str = "FARLINE_CLUSTER";

/// How long a new client that remembers the nodes waits for the configuration store, which knows better.
const CONFIG_STORE_PATIENCE: Duration = Duration::from_millis(300);
/// How often a new client asks the configuration store, while that names no cluster.
const LOOKUP_INTERVAL: Duration = Duration::from_millis(20);

/// How long past its deadline or an interruption a load waits for its last steps to be settled.
const SETTLING_PATIENCE: Duration = Duration::from_millis(250);

/// A client that waits for something runs more often than this, so any more is taken for a stop.
const STOP_MIN: Duration = Duration::from_secs(2);

/// How to connect.
pub struct Options {
    /// How long any call may take. The default is 30 seconds.
    pub timeout: Duration,
    // `ROUTE_VARIABLE` in route.rs says what the others gain and when to choose them (journal/fabric.md).
    /// How requests reach the nodes.
    pub route: Route,
    // It saves the caller from handling a pause. It is off because it gives up the 2 s of promise 4: when this was
    // the rule, 36 of 48 writers that had been paused for 3 or 10 s had their updates take effect on waking
    // (journal/paused-writers.md). Turn it on when nobody acts on an update's absence, as in Louvain.
    /// Whether an update is sent again after a long pause, where it would end with [`Error::Paused`]. It still
    /// happens at most once, but may do so any time before its deadline. The default is `false`.
    pub resend_after_pause: bool,
    // It lets a job that was suspended go on. It is off because a caller may rely on a deadline by the clock, after which
    // nothing is sent again. It has no gain to measure (journal/bugs/bug-new-suspended-run-fails.md).
    /// Whether a time of over 2 s for which the client does not run is left out of the timeouts of the reads and updates
    /// that are under way. The default is `false`.
    pub timeout_skips_stops: bool,
    // It lets a test stop a writer at an exact step (journal/paused-writers.md). It is unset because it runs inside
    // each commit, at a cost that was not measured. Set it only to trace or to test.
    /// For tracing and fault tests: called as each step of a commit is about to be sent.
    pub on_commit_step: Option<Box<dyn FnMut(CommitStep) + Send>>,
    // It lets Ctrl-C end a wait: in Python that took 23 ms in the median and 48 ms at most, with all nodes stopped
    // (journal/python.md). It is unset because a library cannot know which signals are the program's. Set it in a
    // program that catches signals.
    /// Asked about 20 times a second while the client waits, on the caller's thread. While it says yes,
    /// every operation, submitted ones included, ends at once as though its deadline had passed.
    pub is_interrupted: Option<Box<dyn FnMut() -> bool + Send>>,
}

impl Default for Options {
    fn default() -> Options {
        Options {
            timeout: Duration::from_secs(30),
            route: Route::default(),
            resend_after_pause: false,
            timeout_skips_stops: false,
            on_commit_step: None,
            is_interrupted: None,
        }
    }
}

pub(crate) struct Connection {
    pub engine: ClientEngine,
    pub endpoint: Endpoint,
    pub options: Options,
    pub name: ClusterName,
    pub attendance: Attendance,
    /// How the present call has waited for its turn.
    pub queueing: Queueing,
    /// How much of the timeout the wait for the configuration store has used.
    pub opening_took: Duration,
    /// Where the nodes were said to be when this was opened.
    pub first_addresses: Vec<SocketAddr>,
    /// Why the nodes were looked for where they had last been seen, if they were.
    pub config_store_failure: Option<String>,
    /// Whether the caller has yet to get its client, and so is bound to no cluster.
    pub is_connecting: bool,
    /// Whether a read may be in flight that is long work for the engine.
    pub has_long_read: bool,
    /// A request to the configuration store that has yet to be answered.
    lookup: Option<Lookup>,
    ferry: Ferry,
    interrupt: Option<Interrupt>,
    outbox: Outbox,
    pub clock: Clock,
    /// The map for which the relay was chosen.
    routed_epoch: Option<Epoch>,
    /// Whether this machine had a member when the relay was chosen.
    had_local_node: bool,
}

impl Connection {
    /// Waits until the configuration store names the cluster's nodes. If it is down or slow, those that it last named will do.
    pub fn open(cluster: &str, mut options: Options) -> Result<Connection> {
        options.route = options.route.overridden()?;
        let fail = |reason: &dyn std::fmt::Display| Error::Connect {
            cluster: cluster.into(),
            reason: reason.to_string(),
        };
        let name: ClusterName = cluster.parse().map_err(|error| fail(&error))?;
        let secret = Secret::from_bytes(name.secret().map_err(|error| fail(&error))?)
            .with_protocol(PROTOCOL)
            .with_cluster(name.name_on_links())
            .with_tls(name.uses_tls().map_err(|error| fail(&error))?);
        let (clock, lookup) = (Clock::start(), Lookup::start(&name).map_err(|error| fail(&error))?);
        let (remembered, mut interrupt) =
            (name.remembered_addresses(), options.is_interrupted.take().map(Interrupt::new));
        let (mut reason, mut asked) = ("the configuration store has not answered".to_owned(), clock.now());
        let mut engine = ClientEngine::new(random::draw())
            .on_machine(host_name())
            .backing_off_with(machine_back_off(&secret).counting_from(clock.origin()))
            .resending_after_pause(options.resend_after_pause);
        let (mut opening_took, mut last_turn) = (Duration::ZERO, Time::ZERO);
        let mut attendance = Attendance::default();
        let turn_max = if options.timeout_skips_stops { STOP_MIN } else { Duration::MAX };
        let (addresses, config_store_failure, lookup) = loop {
            let (found, now) = (lookup.on_response(Queueing::LOOK_INTERVAL), clock.now());
            // This wait is no pause for work that has been handed over already.
            engine.attend(now);
            attendance.note(now);
            opening_took += (now - std::mem::replace(&mut last_turn, now)).min(turn_max);
            let is_answered = found.is_some();
            match found {
                Some(Found::Members { cluster, addresses }) => {
                    engine.expect_cluster(cluster);
                    break (addresses, None, None);
                }
                Some(Found::Founders(0)) => reason = "none of its nodes has started".into(),
                Some(Found::Founders(count)) => reason = format!("only {count} of its nodes have started"),
                Some(Found::Garbage(error)) => return Err(fail(&error)),
                Some(Found::Unreadable(error)) if remembered.is_empty() => reason = error,
                Some(Found::Unreadable(error)) => break (remembered, Some(error), None),
                None if remembered.is_empty() || clock.now() < asked + CONFIG_STORE_PATIENCE => {}
                None => break (remembered, Some(reason), Some(lookup)),
            }
            if opening_took >= options.timeout || interrupt.as_mut().is_some_and(Interrupt::has_come) {
                return Err(fail(&reason));
            }
            if is_answered {
                std::thread::sleep(LOOKUP_INTERVAL);
                lookup.repeat();
                asked = clock.now();
            }
        };
        engine.introduce(addresses.clone());
        let ferry = Ferry::new(secret.clone());
        let (endpoint, outbox) = (Endpoint::new(secret), Outbox::default());
        Ok(Connection {
            engine,
            endpoint,
            options,
            name,
            queueing: Queueing::default(),
            attendance,
            opening_took,
            first_addresses: addresses,
            config_store_failure,
            is_connecting: false,
            has_long_read: false,
            lookup,
            ferry,
            interrupt,
            outbox,
            clock,
            routed_epoch: None,
            had_local_node: false,
        })
    }

    pub fn now(&self) -> Time {
        self.clock.now()
    }

    /// The deadline for an operation that starts now.
    pub fn deadline(&self) -> Time {
        self.now().saturating_add(self.options.timeout)
    }

    /// The time to within a few milliseconds, at a fraction of the cost.
    #[inline]
    pub fn roughly_now(&self) -> Time {
        self.clock.roughly_now()
    }

    /// Notes that the client runs, so that the time since it last did is all that can count as a pause.
    #[inline]
    pub fn attend(&mut self, now: Time) -> Handover {
        if now > self.attendance.last_seen + GAP_MIN {
            self.attend_own_work(now);
            if self.options.timeout_skips_stops {
                self.engine.postpone_deadlines(now.saturating_sub(self.attendance.last_seen + STOP_MIN));
            }
        }
        self.engine.attend(now);
        self.attendance.note(now)
    }

    /// As [`attend`](Self::attend), for the work that the present call brings.
    #[inline]
    pub fn hand_over(&mut self, now: Time) -> Handover {
        let now = self.attend(now);
        self.attendance.backdate(now, self.queueing.began(self.clock.origin()))
    }

    /// When the present call was first stopped, if that was before it reached this client.
    #[inline]
    pub fn stop_in_queue(&self) -> Option<Time> {
        self.queueing.first_stop(self.clock.origin())
    }

    /// Fills a gap that ends `now`, as far as this thread has spent it on the library's work.
    #[cold]
    fn attend_own_work(&mut self, now: Time) {
        let origin = self.clock.origin();
        own_work::sightings_after(origin + self.attendance.last_seen, |since_boot| {
            let moment = since_boot.saturating_sub(origin).min(now);
            self.engine.attend(moment);
            self.attendance.note(moment);
        });
    }

    pub fn is_interrupted(&mut self) -> bool {
        self.interrupt.as_mut().is_some_and(Interrupt::has_come)
    }

    /// Sends and receives until something is done, or for `wait`.
    pub fn poll(&mut self, wait: Duration) {
        self.has_long_read = self.has_long_read && self.engine.is_reading();
        let _work = self.has_long_read.then(OwnWork::begin);
        if self.is_interrupted() {
            return self.engine.interrupt();
        }
        let mut now = self.now();
        let until = now.saturating_add(wait);
        let mut wake = self.drive(now);
        let longest = if self.interrupt.is_some() { INTERRUPT_INTERVAL } else { Duration::from_secs(1) };
        loop {
            let limit =
                if self.engine.has_done() { Duration::ZERO } else { wake.min(until).saturating_sub(now) };
            self.exchange(limit.min(longest.max(self.engine.rest())));
            now = self.now();
            wake = self.drive(now);
            if self.engine.has_done() || now >= until {
                break;
            }
            if self.is_interrupted() {
                self.engine.interrupt();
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

    /// Ends the session, and waits a little for the next, even if the caller has interrupted. Nothing that ended as
    /// unknown can happen after that.
    pub fn settle_unknown_updates(&mut self) {
        self.engine.settle_unknown_updates();
        let until = self.now() + SETTLING_PATIENCE;
        loop {
            let now = self.now();
            let wake = self.drive(now);
            let is_over = !self.engine.is_settling() || now >= until;
            self.exchange(if is_over { Duration::ZERO } else { wake.min(until).saturating_sub(now) });
            if is_over {
                break;
            }
        }
    }

    /// Every node that this client knew may have been replaced. Until the configuration store says, the old addresses
    /// are as good as any.
    fn find_nodes_again(&mut self) {
        if self.engine.needs_introduction() {
            self.lookup = self.lookup.take().or_else(|| Lookup::start(&self.name).ok());
            // This keeps the addresses, and has the engine try them for another while before it asks again.
            self.engine.introduce(Vec::new());
        }
        let Some(found) = self.lookup.as_ref().and_then(|lookup| lookup.on_response(Duration::ZERO)) else {
            return;
        };
        self.lookup = None;
        self.config_store_failure = match found {
            Found::Members { cluster, addresses } => {
                if self.is_connecting && self.engine.description().is_some_and(|it| it.map.cluster != cluster)
                {
                    self.engine.forget_cluster();
                }
                self.engine.expect_cluster(cluster);
                self.engine.introduce(addresses);
                None
            }
            Found::Founders(_) => None,
            Found::Garbage(reason) | Found::Unreadable(reason) => Some(reason),
        };
    }

    fn drive(&mut self, now: Time) -> Time {
        self.attend(now);
        self.find_nodes_again();
        let wake = self.engine.drive(now, &mut self.outbox);
        self.engine.hidden_pause_found_at().into_iter().for_each(|at| self.attendance.note_hidden_pause(at));
        self.engine.nodes_that_miss_each_other().inspect(|nodes| self.ferry.offer(nodes));
        if let Some(map) = self.engine.description().map(|description| &description.map)
            && self.routed_epoch.replace(map.epoch) != Some(map.epoch)
        {
            let machine = host_name();
            self.endpoint.set_neighbours(map.neighbours_of(&machine));
            let active: Vec<_> = map.active().map(|member| map.members[member.index()].clone()).collect();
            let local_node = active.iter().find(|member| member.machine == machine);
            self.endpoint.set_local_agent(local_node.map(|member| member.address));
            let has_local_node = local_node.is_some();
            // A node that trails or is left out usually lives on, and comes back. Its machine is in trouble already,
            // and would only get worse if each client there opened links of its own.
            if has_local_node || !self.had_local_node || !self.endpoint.keep_relay_on_trial() {
                match self.options.route.relay(&active, &machine) {
                    Some(relay) if !has_local_node => self.endpoint.borrow_relay(relay),
                    relay => self.endpoint.set_relay(relay),
                }
                self.had_local_node = has_local_node;
            }
        }
        for step in self.engine.steps_begun() {
            self.options.on_commit_step.iter_mut().for_each(|observer| observer(step));
        }
        wake
    }

    /// Returns whether anything was answered.
    fn exchange(&mut self, wait: Duration) -> bool {
        let mut answered = false;
        self.endpoint.poll(&mut self.outbox, wait, |tag, result| {
            answered = true;
            self.engine.on_response(tag, result);
        });
        answered
    }
}
