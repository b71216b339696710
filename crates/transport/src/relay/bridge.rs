//! A bridge: carries one link to an agent that its caller cannot reach, frame for frame, RPCs and pings included.
//!
//! It has a link of its own to that agent, which ends with the caller's. So the agent sees a direct link like any other,
//! and a bridge needs to know nothing of queues or of their order. Each of the two links has its own handshake,
//! checksums and TLS.
//!
//! The agent may take no new link. If the relay has an uplink to it, the caller then becomes one of the relay's
//! [clients](super::clients), and shares that.

use super::uplinks::Uplinks;
use super::{UNSENT_BYTES_MAX, goes_on};
use crate::connection::Connection;
use crate::handshake::Purpose;
use crate::link::{Link, broken};
use crate::paths::timing::{HEAD_START, SILENCE_LIMIT};
use crate::poller::Poller;
use crate::reserve::Reserve;
use crate::reverse_connections::Waiting;
use crate::{AgentCounters, Secret, frame};
use farline_verbs::Fault;
use farline_verbs::outbox::Header;
use std::net::SocketAddr;
use std::time::Instant;

/// One side is not read while the other has this much unsent. So the slower hop sets the pace, as on a direct link.
const AHEAD_BYTES_MAX: usize = 1 << 20;

/// All those of one relay.
pub struct Bridges {
    open: Vec<Bridge>,
    secret: Secret,
    reserve: Reserve,
    reverse_connections: Waiting,
}

impl Bridges {
    pub fn new(secret: Secret, reverse_connections: Waiting) -> Bridges {
        Bridges { open: Vec::new(), secret, reserve: Reserve::of_this_process(), reverse_connections }
    }

    /// Opens the link that a [`frame::BRIDGE`] asks for.
    pub fn open_onward(&self, header: Header, body: &[u64]) -> Result<Link, Fault> {
        let purpose = if header.key == Purpose::Relay as u64 { Purpose::Relay } else { Purpose::Serve };
        let mut secret = self.secret.clone();
        // A client must not get the descriptors that the agent keeps for nodes by coming over a bridge.
        secret.is_for_node &= header.tag != 0;
        let address = frame::decode_address(header, body)?;
        let onward = match self.reverse_connections.take(address) {
            Some(stream) => Link::open_ferried(stream, address, &secret, purpose),
            None => Link::open(address, &secret, purpose)?,
        };
        // Nor those that are kept here.
        self.reserve.admit(&onward.connection().socket, secret.is_for_node)?;
        Ok(onward)
    }

    pub fn add(&mut self, caller: Connection, onward: Link) {
        self.open.push(Bridge { caller, onward, asked: Instant::now() });
    }

    pub fn register(&self, poller: &mut Poller) {
        self.open.iter().for_each(|bridge| bridge.register(poller));
    }

    /// Whether all have their links to the other side.
    pub fn are_open(&self) -> bool {
        self.open.iter().all(|bridge| bridge.onward.is_established())
    }

    /// Returns the callers that are to share an uplink instead, each with its agent. `looked` is a time before the wait.
    pub fn turn(
        &mut self,
        poller: &Poller,
        looked: Instant,
        uplinks: &Uplinks,
        counters: &mut AgentCounters,
    ) -> Vec<(Connection, SocketAddr)> {
        let mut sharers = Vec::new();
        for mut bridge in std::mem::take(&mut self.open) {
            let turned = bridge.turn(poller, looked);
            let onward = &bridge.onward;
            let is_in_vain =
                !onward.is_established() && (turned.is_err() || looked >= bridge.asked + HEAD_START);
            if is_in_vain && onward.purpose() == Purpose::Serve && uplinks.can_share(onward.address()) {
                sharers.push((bridge.caller, onward.address()));
            } else if goes_on(&mut bridge.caller, turned, counters) {
                self.open.push(bridge);
            }
        }
        self.open
            .iter_mut()
            .for_each(|it| it.take_reverse_connection(&self.reverse_connections, self.reserve));
        sharers
    }
}

struct Bridge {
    caller: Connection,
    onward: Link,
    asked: Instant,
}

impl Bridge {
    /// A caller does not ask the same bridge again for seconds, so one that is waiting must not miss a later call.
    fn take_reverse_connection(&mut self, reverse_connections: &Waiting, reserve: Reserve) {
        let address = self.onward.address();
        self.onward.take_reverse_connection(|secret| {
            reverse_connections
                .take(address)
                .filter(|stream| reserve.admit(stream, secret.is_for_node).is_ok())
        });
    }

    fn register(&self, poller: &mut Poller) {
        let (caller, onward) = (&self.caller, self.onward.connection());
        let has_room = |connection: &Connection| connection.outbound.unsent_bytes() < AHEAD_BYTES_MAX;
        poller.watch_if_reading(caller, has_room(onward) && self.onward.is_established());
        poller.watch_if_reading(onward, has_room(caller));
    }

    /// Passes on what has come from either side. An error ends the bridge. Silence does not: the caller times that.
    fn turn(&mut self, poller: &Poller, looked: Instant) -> Result<(), Fault> {
        let Bridge { caller, onward, .. } = self;
        let (from_caller, from_agent) = (poller.found(caller), poller.found(onward.connection()));
        let lost = |error: std::io::Error| Fault::Broken(error.to_string());
        let was_established = onward.is_established();
        let mut owes_word = from_agent.readable && was_established;
        onward.turn(from_agent, |header, body| {
            owes_word = false;
            caller.outbound.push(header, body);
            Ok(())
        })?;
        // The caller's frames wait where they are, since they may yet go by an uplink. So only its failure is found.
        if !onward.is_established() {
            onward.send();
            let is_given_up =
                (from_caller.readable && looked > self.asked) || looked > self.asked + SILENCE_LIMIT;
            return if is_given_up { Err(broken(onward.address(), "it takes no new link")) } else { Ok(()) };
        }
        // What came was a part of a long frame, or else a pong. The caller would have seen either on a direct link.
        if owes_word && onward.connection().inbound.waiting_bytes() > 0 {
            caller.outbound.push_alive();
        } else if owes_word {
            caller.outbound.push_pong();
        }
        if from_caller.readable && was_established {
            caller.receive_as_called().map_err(lost)?;
        }
        while let Some((header, body)) = caller.inbound.next_frame()? {
            onward.outbound().push(header, body);
        }
        onward.send();
        if from_caller.writable || !caller.blocked {
            caller.send().map_err(lost)?;
        }
        if caller.outbound.unsent_bytes().max(onward.outbound().unsent_bytes()) > UNSENT_BYTES_MAX {
            return Err(broken(
                onward.address(),
                format_args!("over {UNSENT_BYTES_MAX} bytes were not taken"),
            ));
        }
        Ok(())
    }
}

#[cfg(test)]
mod tests {
    use super::*;
    use crate::handshake::Hello;
    use crate::paths::Trial;
    use crate::paths::timing::WATCH_INTERVAL;
    use crate::waker::wait_for;
    use crate::{Agent, AgentOptions, Disorder, Waker};
    use farline_verbs::Memory;
    use std::io::Read;
    use zerocopy::IntoBytes;

    #[test]
    fn a_client_does_not_pass_for_a_node_by_coming_over_one() {
        let listener = std::net::TcpListener::bind("127.0.0.1:0").unwrap();
        let body = frame::encode_text(&listener.local_addr().unwrap().to_string());
        let secret = Secret::generate().for_node();
        for is_node in [false, true] {
            let header = frame::header(frame::BRIDGE, 0, is_node.into());
            let mut link =
                Bridges::new(secret.clone(), Waiting::default()).open_onward(header, &body).unwrap();
            let (mut stream, mut hello) = (listener.accept().unwrap().0, Hello::default());
            link.send();
            let readiness = wait_for([link.interest()].into_iter(), WATCH_INTERVAL).next().unwrap();
            link.turn(readiness, |_, _| Ok(())).unwrap();
            stream.read_exact(hello.0.as_mut_bytes()).unwrap();
            assert_eq!(hello.is_from_node(), is_node);
        }
    }

    fn try_out(link: &mut Link) -> Result<(), Fault> {
        link.begin_trial();
        while !link.has_echoed() {
            let readiness = wait_for([link.interest()].into_iter(), WATCH_INTERVAL).next().unwrap();
            link.turn_on_trial(Trial::Packet, readiness)?;
        }
        Ok(())
    }

    /// A caller is admitted while there is room, and asks for its bridge when there is none.
    #[test]
    fn the_bridges_of_clients_leave_the_descriptors_that_are_kept_for_nodes() {
        if std::env::var_os("HAS_FEW_DESCRIPTORS").is_none() {
            let mut limited = std::process::Command::new("prlimit");
            limited.arg("--nofile=128").arg(std::env::current_exe().unwrap()).env("HAS_FEW_DESCRIPTORS", "1");
            let output = limited.args(["--exact", std::thread::current().name().unwrap()]).output().unwrap();
            let report = String::from_utf8_lossy(&output.stdout);
            return assert!(report.contains("1 passed"), "{report}");
        }
        let secret = Secret::generate();
        let options =
            AgentOptions { secret: secret.clone(), advertised: None, threads: 1, disorder: Disorder::Mild };
        let listen = || std::net::TcpListener::bind("127.0.0.1:0").unwrap();
        let agent = Agent::start(listen(), options, Memory::default(), Waker::new().unwrap()).unwrap();
        let target = listen();
        let call = || {
            let mut link = Link::open(agent.address(), &secret, Purpose::Relay).unwrap();
            try_out(&mut link).is_ok().then_some(link)
        };
        let mut callers: Vec<_> = std::iter::from_fn(call).collect();
        // These fill the gap that the call which was turned away has left.
        let _fillers = [(); 4].map(|()| listen());
        let (caller, address) = (&mut callers[0], target.local_addr().unwrap().to_string());
        caller.outbound().push(frame::header(frame::BRIDGE, 0, 0), &frame::encode_text(&address));
        caller.send();
        let patience = std::time::Duration::from_secs(60);
        let readiness = wait_for([caller.interest()].into_iter(), patience).next().unwrap();
        let fault = caller.turn_on_trial(Trial::Packet, readiness).err().map(|fault| fault.to_string());
        assert!(fault.as_ref().is_some_and(|it| it.contains("no descriptors left")), "{fault:?}");
    }
}
