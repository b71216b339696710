//! Runs an engine on real sockets and a real clock, a turn at a time, on whichever thread [has it](crate::shared).

use crate::attendance::Attendance;
use crate::attendant::Attendant;
use crate::clock::Clock;
use crate::lookup::{Found, Lookup};
use crate::opening::Opening;
use crate::results::Results;
use crate::steward::{Neighbour, Pipes};
use crate::{CommitStep, Handover, Options, Route, random};
use farline_config::ClusterName;
use farline_protocol::Time;
use farline_protocol::client::ClientEngine;
use farline_protocol::model::ids::Epoch;
use farline_transport::{Endpoint, Ferry, Secret};
use farline_verbs::{BackOff, Outbox};
use rustix::event::PollFd;
use std::net::SocketAddr;
use std::sync::Arc;
use std::time::Duration;

/// A client that waits for something runs more often than this, so any more is taken for a stop.
pub(crate) const STOP_MIN: Duration = Duration::from_secs(2);

pub(crate) struct Driver {
    pub engine: ClientEngine,
    pub endpoint: Endpoint,
    pub pipes: Pipes,
    pub results: Results,
    pub name: ClusterName,
    pub clock: Clock,
    /// Why the nodes were looked for where they had last been seen, if they were.
    pub config_store_failure: Option<String>,
    /// Whether the caller has yet to get its client, and so is bound to no cluster.
    pub is_connecting: bool,
    /// Whether the attendant has been told that operations are under way.
    pub is_watched: bool,
    /// Set for the length of the attendant's turn, and so for good if that has panicked.
    pub is_with_attendant: bool,
    attendant: Arc<Attendant>,
    attendance: Attendance,
    route: Route,
    machine: String,
    timeout_skips_stops: bool,
    on_commit_step: Option<Box<dyn FnMut(CommitStep) + Send>>,
    /// A request to the configuration store that has yet to be answered.
    lookup: Option<Lookup>,
    ferry: Ferry,
    outbox: Outbox,
    /// When a turn of the attendant's last sent anything, or had it answered.
    last_traffic: Time,
    /// The map for which the relay was chosen.
    routed_epoch: Option<Epoch>,
    /// Whether this machine had a member when the relay was chosen.
    had_local_node: bool,
    /// The node of that relay.
    neighbour: Option<(SocketAddr, Neighbour)>,
}

impl Driver {
    pub fn new(
        name: ClusterName,
        secret: Secret,
        back_off: BackOff,
        opening: Opening,
        options: &mut Options,
        attendant: Arc<Attendant>,
    ) -> Driver {
        let mut engine = ClientEngine::new(random::draw())
            .on_machine(opening.nodes.machine.clone())
            .backing_off_with(back_off)
            .resending_after_pause(options.resend_after_pause);
        opening.cluster.into_iter().for_each(|cluster| engine.expect_cluster(cluster));
        engine.introduce(opening.nodes.addresses);
        opening.nodes.own.into_iter().for_each(|address| engine.introduce_own_node(address));
        Driver {
            engine,
            ferry: Ferry::new(secret.clone()),
            endpoint: Endpoint::new(secret),
            pipes: Pipes::default(),
            results: Results::default(),
            name,
            clock: attendant.clock(),
            config_store_failure: opening.config_store_failure,
            is_connecting: false,
            is_watched: false,
            is_with_attendant: false,
            attendant,
            attendance: Attendance::default(),
            route: options.route,
            machine: opening.nodes.machine,
            timeout_skips_stops: options.timeout_skips_stops,
            on_commit_step: options.on_commit_step.take(),
            lookup: opening.lookup,
            outbox: Outbox::default(),
            last_traffic: Time::ZERO,
            routed_epoch: None,
            had_local_node: false,
            neighbour: None,
        }
    }

    /// Notes that the client runs, and tells the engine of the stops since it last did.
    #[inline]
    pub fn attend(&mut self, now: Time) {
        if self.timeout_skips_stops && now > self.attendance.last_seen + STOP_MIN {
            self.engine.postpone_deadlines(now - self.attendance.last_seen - STOP_MIN);
        }
        self.attendance.note(now, self.attendant.stops(), &mut self.engine);
    }

    /// Whether work may go on after the stops since its `handover`.
    #[inline]
    pub fn admits(&self, handover: Handover) -> bool {
        self.attendance.admits(handover, &self.engine)
    }

    /// Does all that needs no waiting. Returns for how long nothing has been sent or answered.
    pub fn take_turn(&mut self) -> Duration {
        let now = self.clock.now();
        if self.on_commit_step.is_some() && self.engine.has_updates() {
            self.attend(now);
            return Duration::MAX;
        }
        self.drive(now);
        let has_sent = self.has_unsent();
        if self.exchange(Duration::ZERO) || has_sent {
            self.last_traffic = now;
        }
        self.drive(self.clock.now());
        self.flush();
        now - self.last_traffic
    }

    /// Sends all that is ready, so that the next steps do not wait for the next turn.
    pub fn flush(&mut self) {
        while self.has_unsent() {
            if self.exchange(Duration::ZERO) {
                self.drive(self.clock.now());
            }
        }
    }

    fn has_unsent(&mut self) -> bool {
        !self.outbox.is_empty() || self.pipes.has_mail(&mut self.engine)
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
        self.config_store_failure = match found {
            Found::Hearsay(_) => return,
            Found::Members(cluster, nodes) => {
                if self.is_connecting && self.engine.description().is_some_and(|it| it.map.cluster != cluster)
                {
                    self.engine.forget_cluster();
                }
                self.engine.expect_cluster(cluster);
                self.engine.introduce(nodes.addresses);
                None
            }
            Found::Founders(_) => None,
            Found::Garbage(reason) | Found::Unreadable(reason) => Some(reason),
        };
        self.lookup = None;
    }

    /// Returns when the engine wants to be driven again.
    pub fn drive(&mut self, now: Time) -> Time {
        self.attend(now);
        self.find_nodes_again();
        // Whatever makes a client leave a relay holds for the stewards in the same process.
        let neighbour = self.neighbour.filter(|(address, _)| Some(*address) == self.endpoint.relay_in_use());
        self.pipes.prepare(&mut self.engine, now, neighbour.map(|(_, neighbour)| neighbour));
        let wake = self.engine.drive(now, &mut self.outbox);
        if let Some(nodes) = self.engine.nodes_that_miss_each_other() {
            self.ferry.is_beside_a_bridge = self.engine.has_own_node();
            self.ferry.offer(nodes);
        }
        if let Some(map) = self.engine.description().map(|description| &description.map)
            && self.routed_epoch.replace(map.epoch) != Some(map.epoch)
        {
            let machine = self.machine.clone();
            self.endpoint.set_neighbours(map.neighbours_of(&machine));
            let active: Vec<_> = map.active().map(|member| map.members[member.index()].clone()).collect();
            let local_node = active.iter().find(|member| member.machine == machine);
            self.endpoint.set_local_agent(local_node.map(|member| member.address));
            let has_local_node = local_node.is_some();
            // A node that trails or is left out usually lives on, and comes back. Its machine is in trouble already,
            // and would only get worse if each client there opened links of its own.
            if has_local_node || !self.had_local_node || !self.endpoint.keep_relay_on_trial() {
                let relay = self.route.relay(&active, &machine);
                self.neighbour = active.iter().find(|member| Some(member.address) == relay).map(|member| {
                    (
                        member.address,
                        Neighbour { node: member.id, is_local: has_local_node, members: map.members.len() },
                    )
                });
                match relay {
                    Some(relay) if !has_local_node => self.endpoint.borrow_relay(relay),
                    relay => self.endpoint.set_relay(relay),
                }
                self.had_local_node = has_local_node;
            }
        }
        for step in self.engine.steps_begun() {
            self.on_commit_step.iter_mut().for_each(|observer| observer(step));
        }
        wake
    }

    /// Returns whether anything was answered.
    pub fn exchange(&mut self, wait: Duration) -> bool {
        self.exchange_beside(&[], wait)
    }

    /// The same, but it also stops waiting when one of the `others` is ready.
    pub fn exchange_beside(&mut self, others: &[PollFd], wait: Duration) -> bool {
        self.pipes.send(&mut self.engine);
        let (mut answered, mut interests) = (false, self.pipes.interests());
        interests.extend_from_slice(others);
        self.endpoint.poll_beside(&interests, &mut self.outbox, wait, |tag, result| {
            answered = true;
            self.engine.on_response(tag, result);
        });
        // S4: this comes last, so that the engine has all that a steward wrote before its session was recalled.
        let has_heard = self.pipes.receive(&mut self.engine);
        if has_heard {
            self.endpoint.hear_of_relay();
        }
        answered || has_heard
    }
}
