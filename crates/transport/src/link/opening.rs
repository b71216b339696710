//! How a link connects and shakes hands, and starts again if it must.

use super::{Link, broken};
use crate::connection::Connection;
use crate::handshake::{Hello, PROOF_WORDS, Purpose, Reply};
use crate::machine::{Call, CallPacer};
use crate::paths::Path;
use crate::paths::crawl_detector::CrawlDetector;
use crate::socket::{self, Socket, unconnected};
use crate::tls::Tls;
use crate::{Secret, frame, local};
use farline_verbs::Fault;
use farline_verbs::outbox::Header;
use std::io::Write;
use std::net::{SocketAddr, TcpStream};
use std::time::{Duration, Instant};
use zerocopy::IntoBytes;

#[derive(Debug)]
pub struct Handshake {
    pub hello: Hello,
    pub hello_sent: bool,
    /// No later than the connection began.
    pub started: Instant,
    /// Whether the call is to end once the agent has proved itself.
    is_knock: bool,
    /// On a local link, the secret that takes the cluster's place.
    pub local_secret: Option<Secret>,
}

impl Handshake {
    fn new(purpose: Purpose, secret: &Secret) -> Handshake {
        Handshake {
            hello: Hello::new(purpose, secret),
            hello_sent: false,
            started: Instant::now(),
            is_knock: false,
            local_secret: None,
        }
    }
}

impl Link {
    /// Starts to connect. Frames can be queued at once.
    pub fn open(address: SocketAddr, secret: &Secret, purpose: Purpose) -> Result<Link, Fault> {
        let handshake = Handshake::new(purpose, secret);
        Ok(Link::on(connect(address)?, handshake, address, secret))
    }

    /// The same for an endpoint's link to its relay, which is [local] if it can be.
    pub fn open_to_relay(address: SocketAddr, secret: &Secret) -> Result<Link, Fault> {
        let mut link = Link { is_held: false, ..Link::hold(address, secret, Purpose::Relay)? };
        link.call_locally().or_else(|_| link.call_by_tcp())?;
        Ok(link)
    }

    fn call_locally(&mut self) -> std::io::Result<()> {
        let secret = local::secret(&self.secret)?;
        let handshake = Handshake::new(self.purpose, &secret);
        let (socket, rings) = local::call(&secret, self.address, &handshake.hello)?;
        self.start_again(
            socket,
            Handshake { hello_sent: true, local_secret: Some(secret), ..handshake },
            false,
        );
        self.connection.set_rings(Some(rings));
        Ok(())
    }

    /// As [`open`](Self::open), for a link that is to carry nothing. It counts as established without the cost of TLS.
    pub fn knock(address: SocketAddr, secret: &Secret) -> Result<Link, Fault> {
        let handshake = Handshake { is_knock: true, ..Handshake::new(Purpose::Serve, secret) };
        Ok(Link::on(connect(address)?, handshake, address, secret))
    }

    /// As [`open`](Self::open), but it connects only when its [pacer](Self::paced_by) lets it. To its owner it is a link
    /// that is slow to open, so whatever would be sent again after each failure waits here instead.
    pub fn hold(address: SocketAddr, secret: &Secret, purpose: Purpose) -> Result<Link, Fault> {
        let stream = unconnected().map_err(|error| broken(address, error))?.into();
        Ok(Link { is_held: true, ..Link::on(stream, Handshake::new(purpose, secret), address, secret) })
    }

    #[must_use]
    pub fn paced_by(self, pacer: &CallPacer) -> Link {
        Link { pacer: pacer.clone(), ..self }
    }

    pub fn is_held(&self) -> bool {
        self.is_held
    }

    pub(super) fn call_if_due(&mut self) -> Result<(), Fault> {
        if self.is_held && self.pacer.take_turn(Call::Direct(self.address)) {
            self.is_held = false;
            self.call_again()?;
        }
        Ok(())
    }

    /// The same on a connection that a ferry is taking to `address`, or on which that has called back.
    pub fn open_ferried(stream: TcpStream, address: SocketAddr, secret: &Secret, purpose: Purpose) -> Link {
        Link { is_ferried: true, ..Link::on(stream, Handshake::new(purpose, secret), address, secret) }
    }

    fn on(stream: TcpStream, handshake: Handshake, address: SocketAddr, secret: &Secret) -> Link {
        let mut connection = Connection::new(stream);
        // The proof goes here, to leave in the same write as the first frames.
        connection.outbound.push_preamble(&[0; PROOF_WORDS]);
        Link {
            address,
            bridge: None,
            is_ferried: false,
            secret: secret.clone(),
            purpose: handshake.hello.purpose(),
            opened: Instant::now(),
            connection,
            handshake: Some(handshake),
            pacer: CallPacer::default(),
            is_held: false,
            silent_since: None,
            stall_detector: None,
            standby: None,
            crawl_detector: CrawlDetector::default(),
            has_echoed: false,
            proved: None,
            hasty_from: None,
            awaits_requests: false,
            send_error: None,
        }
    }

    /// The same over the relay at `bridge`.
    pub fn open_over(
        bridge: SocketAddr,
        address: SocketAddr,
        secret: &Secret,
        purpose: Purpose,
    ) -> Result<Link, Fault> {
        let mut link =
            Link { address, bridge: Some(bridge), purpose, ..Link::open(bridge, secret, Purpose::Relay)? };
        let header =
            Header { key: purpose as u64, ..frame::header(frame::BRIDGE, 0, secret.is_for_node.into()) };
        link.outbound().push(header, &frame::encode_text(&address.to_string()));
        Ok(link)
    }

    /// Whether the other machine has taken the connection.
    pub fn is_connected(&self) -> bool {
        self.handshake.as_ref().is_none_or(|handshake| handshake.hello_sent)
    }

    /// Since when it has been calling, if that machine has yet to take the connection.
    pub fn calling_since(&self) -> Option<Instant> {
        self.handshake.as_ref().filter(|it| !it.hello_sent && !self.is_held).map(|it| it.started)
    }

    /// Whether the agent that it has called has proved itself.
    pub fn is_established(&self) -> bool {
        self.handshake.is_none() && !self.connection.is_shaking_hands()
    }

    /// Whom its connection goes to, and for what.
    fn called(&self) -> (SocketAddr, Purpose) {
        self.bridge.map_or((self.address, self.purpose), |bridge| (bridge, Purpose::Relay))
    }

    /// Starts the handshake again on a new connection. No frame has left yet, so none is lost.
    pub fn call_again(&mut self) -> Result<(), Fault> {
        if self.is_calling_locally() && self.call_locally().is_ok() {
            return Ok(());
        }
        self.call_by_tcp()
    }

    pub(super) fn is_calling_locally(&self) -> bool {
        self.handshake.as_ref().is_some_and(|it| it.local_secret.is_some())
    }

    pub(super) fn call_by_tcp(&mut self) -> Result<(), Fault> {
        let (called, purpose) = self.called();
        let handshake = Handshake::new(purpose, &self.secret);
        self.start_again(connect(called)?, handshake, false);
        Ok(())
    }

    /// The same on a connection that `take` may have, if its own call has had no answer yet.
    pub fn take_reverse_connection(&mut self, take: impl FnOnce(&Secret) -> Option<TcpStream>) {
        if self.handshake.is_some()
            && !self.is_ferried
            && let Some(stream) = take(&self.secret)
        {
            self.start_again(stream, Handshake::new(self.purpose, &self.secret), true);
        }
    }

    fn start_again(&mut self, stream: impl Into<Socket>, handshake: Handshake, is_ferried: bool) {
        (self.connection.socket, self.handshake) = (stream.into(), Some(handshake));
        (self.connection.blocked, self.is_ferried) = (false, is_ferried);
        self.connection.take_wire_bytes();
        (self.connection.inbound, self.silent_since, self.send_error) = Default::default();
        self.connection.set_rings(None);
        self.end_stall_detection();
        // Its owner has sent all that it had, and may not send again.
        self.send();
    }

    /// Answers the agent's challenge, if that is awaited and has arrived.
    pub(super) fn take_challenge(&mut self) -> Result<(), Fault> {
        let Some(handshake) = &self.handshake else { return Ok(()) };
        let ((called, _), secret) = (self.called(), handshake.local_secret.as_ref().unwrap_or(&self.secret));
        let (reply, proof) = match self.connection.inbound.next_bare_frame() {
            Ok(None) => return Ok(()),
            Ok(Some((header, body))) if header.kind == frame::CHALLENGE => {
                let age = if handshake.is_knock { Duration::MAX } else { handshake.started.elapsed() };
                handshake.hello.respond(secret, (called, age), body)?
            }
            Ok(Some((header, body))) if header.kind == frame::CLOSING => {
                return Err(frame::decode_fault(header, body));
            }
            _ => return Err(Fault::Denied("what listens there is not a farline agent".into())),
        };
        // A knock too may yet be sent the reason for a refusal.
        if reply == Reply::Proof || handshake.is_knock {
            let [outbound, inbound] = handshake.hello.first_places();
            self.connection.count_from(outbound, inbound);
        }
        if reply == Reply::Withdrawal {
            // It only keeps the agent from counting a denial.
            let _ = (&self.connection.socket).write(proof.as_bytes());
            return if self.handshake.take_if(|it| it.is_knock).is_some() {
                Ok(())
            } else {
                self.call_again()
            };
        }
        if !secret.uses_tls {
            self.connection.outbound.replace_preamble(&proof);
        } else if self.connection.inbound.waiting_bytes() > 0 {
            // They would pass for frames that had come through TLS.
            return Err(Fault::Broken("bytes came between the challenge and TLS".into()));
        } else {
            self.connection.outbound.advance(size_of_val(&proof));
            let tls = Tls::for_endpoint(&self.secret, called, proof.as_bytes());
            self.connection.tls = Some(Box::new(tls));
        }
        if self.path() == Path::Direct {
            self.pacer.succeed(Call::Direct(self.address), handshake.started.elapsed());
        }
        self.handshake = None;
        self.write();
        Ok(())
    }
}

pub fn connect(address: SocketAddr) -> Result<TcpStream, Fault> {
    socket::connect(address).map_err(|error| broken(address, error))
}

#[cfg(test)]
mod tests {
    use super::*;
    use crate::handshake::HANDSHAKE_LIMIT;
    use crate::waker::wait_for;
    use crate::{Agent, AgentOptions, Disorder, Waker};
    use crate::{SILENCE_LIMIT, WATCH_INTERVAL};
    use farline_verbs::Memory;

    #[test]
    fn a_handshake_left_too_long_starts_again_and_loses_no_frame() {
        let options = AgentOptions {
            secret: Secret::generate(),
            advertised: None,
            threads: 1,
            disorder: Disorder::Mild,
        };
        let listener = std::net::TcpListener::bind("127.0.0.1:0").unwrap();
        let agent =
            Agent::start(listener, options.clone(), Memory::default(), Waker::new().unwrap()).unwrap();
        let mut link = Link::open(agent.address(), &options.secret, Purpose::Serve).unwrap();
        link.outbound().push(frame::header(Header::REQUEST, 0, 5), &[]);
        link.send();
        let first_socket = link.connection.socket.ends();
        link.handshake.as_mut().unwrap().started -= HANDSHAKE_LIMIT;

        let mut answered = None;
        while answered.is_none() {
            let looked = Instant::now();
            let readiness = wait_for([link.interest()].into_iter(), WATCH_INTERVAL).next().unwrap();
            let on_frame = |header: Header, _: &[u64]| {
                answered = Some(header.tag);
                Ok(())
            };
            link.turn(readiness, on_frame).and_then(|()| link.watch(SILENCE_LIMIT, true, looked)).unwrap();
            link.send();
        }
        assert_eq!(answered, Some(5));
        assert_ne!(link.connection.socket.ends(), first_socket);
    }
}
