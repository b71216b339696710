//! The calling end of a link: it connects, shakes hands and notices silence and stalls, and never blocks.

use crate::connection::{Connection, Outbound, unless_blocked};
use crate::handshake::{HANDSHAKE_LIMIT, Hello, PROOF_WORDS, Purpose, Reply};
use crate::machine::{Call, CallPacer};
use crate::paths::crawl_detector::CrawlDetector;
use crate::paths::stall_detector::{StallDetector, Step};
use crate::paths::timing::SILENCE_LIMIT;
use crate::paths::{Path, Trial};
use crate::tls::Tls;
use crate::waker::{Readiness, wait_for};
use crate::{Secret, frame};
use farline_verbs::Fault;
use farline_verbs::outbox::Header;
use rustix::event::PollFd;
use rustix::net::{AddressFamily, SocketFlags, SocketType};
use std::fmt::Display;
use std::io::{self, Write};
use std::net::{Ipv4Addr, SocketAddr, TcpStream};
use std::os::fd::OwnedFd;
use std::sync::OnceLock;
use std::time::{Duration, Instant};
use zerocopy::IntoBytes;

/// Keeps one busy link from holding up the others.
const READS_PER_TURN_MAX: usize = 16;

/// How often a link that carries only small frames is made to [prove](Link::prove_now_and_then) that it could carry more.
const PROOF_INTERVAL: Duration = Duration::from_secs(1);

static SOURCE: OnceLock<Ipv4Addr> = OnceLock::new();

#[derive(Debug)]
pub struct Link {
    address: SocketAddr,
    /// The agent over which it goes, if it is not direct. The connection and the handshake are with that one.
    bridge: Option<SocketAddr>,
    /// Whether its connection goes by a client's [ferry](crate::ferry), or is a call back. The handshake is with the agent all the same.
    is_ferried: bool,
    secret: Secret,
    purpose: Purpose,
    opened: Instant,
    connection: Connection,
    handshake: Option<Handshake>,
    /// Says when it may call, or open a standby, and is told when the agent answers.
    pacer: CallPacer,
    /// Whether it waits for its turn to call. Its socket is not connected meanwhile, and nobody waits on that.
    is_held: bool,
    /// Since when the next move has been the other side's.
    silent_since: Option<Instant>,
    /// Ends with any byte that moves, though a pong breaks no silence: it says nothing of the node.
    stall_detector: Option<StallDetector>,
    standby: Option<Box<Link>>,
    crawl_detector: CrawlDetector,
    /// Whether it has passed its [`Trial`].
    has_echoed: bool,
    proved: Option<Instant>,
    /// While this is set, the response to an RPC breaks no silence: the RPC may be far older than the
    /// requests, and so says nothing of the way out.
    pub awaits_requests: bool,
    /// Reported only once all has been read, because the other side may have said why it closed.
    send_error: Option<io::Error>,
}

#[derive(Debug)]
struct Handshake {
    hello: Hello,
    hello_sent: bool,
    /// No later than the connection began.
    started: Instant,
}

impl Handshake {
    fn new(purpose: Purpose, secret: &Secret) -> Handshake {
        Handshake { hello: Hello::new(purpose, secret), hello_sent: false, started: Instant::now() }
    }
}

impl Link {
    /// Starts to connect. Frames can be queued at once.
    pub fn open(address: SocketAddr, secret: &Secret, purpose: Purpose) -> Result<Link, Fault> {
        let handshake = Handshake::new(purpose, secret);
        Ok(Link::on(connect(address)?, handshake, address, secret))
    }

    /// The same, but it connects only when its [pacer](Self::paced_by) lets it. To its owner it
    /// is a link that is slow to open, so whatever would be sent again after each failure waits here instead.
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

    fn call_if_due(&mut self) -> Result<(), Fault> {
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

    pub fn address(&self) -> SocketAddr {
        self.address
    }

    pub fn path(&self) -> Path {
        self.bridge.map_or(if self.is_ferried { Path::Ferry } else { Path::Direct }, Path::Bridge)
    }

    pub fn into_stream(self) -> TcpStream {
        self.connection.stream
    }

    pub fn purpose(&self) -> Purpose {
        self.purpose
    }

    /// Whether the other machine has taken the connection.
    pub fn is_connected(&self) -> bool {
        self.handshake.as_ref().is_none_or(|handshake| handshake.hello_sent)
    }

    /// Whether the agent that it has called has proved itself.
    pub fn is_established(&self) -> bool {
        self.handshake.is_none() && !self.connection.is_shaking_hands()
    }

    pub fn begin_trial(&mut self) {
        Trial::begin(&mut self.connection);
        self.send();
    }

    /// As [`turn`](Self::turn), for a link that is on trial.
    pub fn turn_on_trial(&mut self, trial: Trial, readiness: Readiness) -> Result<(), Fault> {
        let mut echoed_bytes = None;
        self.turn(readiness, |header, body| {
            match header.kind {
                frame::ECHO => echoed_bytes = Some(size_of_val(body)),
                frame::ALIVE => {}
                _ => return Err(frame::unexpected(header)),
            }
            Ok(())
        })?;
        self.has_echoed |= echoed_bytes.is_some_and(|bytes| trial.go_on(&mut self.connection, bytes));
        self.send();
        Ok(())
    }

    /// Puts the echo of a full packet ahead of the next frame, if one is due. So on a way that loses such packets,
    /// even a small frame gets no answer.
    pub fn prove_now_and_then(&mut self) {
        if self.proved.is_none_or(|proved| proved.elapsed() >= PROOF_INTERVAL) {
            self.proved = Some(Instant::now());
            Trial::begin(&mut self.connection);
        }
    }

    pub fn has_echoed(&self) -> bool {
        self.has_echoed
    }

    /// Whom its connection goes to, and for what.
    fn called(&self) -> (SocketAddr, Purpose) {
        self.bridge.map_or((self.address, self.purpose), |bridge| (bridge, Purpose::Relay))
    }

    pub fn outbound(&mut self) -> &mut Outbound {
        &mut self.connection.outbound
    }

    pub fn connection(&self) -> &Connection {
        &self.connection
    }

    pub fn interest(&self) -> PollFd<'_> {
        self.connection.interest()
    }

    /// The same for a link that may be [held](Self::hold).
    pub fn interest_unless_held(&self) -> Option<PollFd<'_>> {
        (!self.is_held).then(|| self.interest())
    }

    /// What a wait found for that.
    pub fn readiness(&self, next: impl FnOnce() -> Readiness) -> Readiness {
        if self.is_held { Readiness::default() } else { next() }
    }

    pub fn take_wire_bytes(&mut self) -> u64 {
        self.connection.take_wire_bytes()
    }

    /// Whether [`send`](Self::send) would write anything.
    pub fn can_send(&self) -> bool {
        let has_more = match &self.handshake {
            Some(handshake) => !handshake.hello_sent,
            None => self.connection.outbound.unsent_bytes() > 0 && !self.connection.is_shaking_hands(),
        };
        has_more && !self.is_held && !self.connection.blocked && self.send_error.is_none()
    }

    /// Sends all that is queued in one write, as far as the socket takes it.
    pub fn send(&mut self) {
        if self.can_send() {
            self.write();
        }
    }

    /// Says whether the socket took anything.
    fn write(&mut self) -> bool {
        let written = match &mut self.handshake {
            None => self
                .connection
                .send()
                .inspect(|&bytes| self.crawl_detector.count(bytes))
                .map(|bytes| bytes > 0),
            // A socket that has just connected takes so few bytes whole.
            Some(handshake) => unless_blocked(|| self.connection.stream.write(handshake.hello.0.as_bytes()))
                .map(|bytes| bytes.is_some())
                .inspect(|&sent| (handshake.hello_sent, self.connection.blocked) = (sent, !sent)),
        };
        written.unwrap_or_else(|error| {
            self.send_error.get_or_insert(error);
            false
        })
    }

    /// Acts on what a wait found, and passes on every frame that has arrived.
    pub fn turn(
        &mut self,
        readiness: Readiness,
        mut on_frame: impl FnMut(Header, &[u64]) -> Result<(), Fault>,
    ) -> Result<(), Fault> {
        if self.is_held {
            return self.call_if_due();
        }
        if self.handshake.as_ref().is_some_and(|it| it.started.elapsed() > HANDSHAKE_LIMIT - SILENCE_LIMIT) {
            // This process was away, and the agent may have given up on it.
            return self.call_again();
        }
        if readiness.writable && self.write() {
            // The other side made room, and may be waiting for the rest of a frame.
            self.silent_since = None;
            self.end_stall_detection();
        }
        if readiness.readable {
            for _ in 0..READS_PER_TURN_MAX {
                if !self.receive(&mut on_frame).inspect_err(|_| self.report_damage())? {
                    break;
                }
            }
        }
        Ok(())
    }

    /// Starts the handshake again on a new connection. No frame has left yet, so none is lost.
    fn call_again(&mut self) -> Result<(), Fault> {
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

    fn start_again(&mut self, stream: TcpStream, handshake: Handshake, is_ferried: bool) {
        (self.connection.stream, self.handshake) = (stream, Some(handshake));
        (self.connection.blocked, self.is_ferried) = (false, is_ferried);
        self.connection.take_wire_bytes();
        (self.connection.inbound, self.silent_since, self.send_error) = Default::default();
        self.end_stall_detection();
        // Its owner has sent all that it had, and may not send again.
        self.write();
    }

    /// The agent counts damage in both directions, since a client has no metrics.
    fn report_damage(&mut self) {
        if self.connection.log_damage() {
            // What has not left yet never will, since its link is broken.
            self.connection.outbound.forget_fresh();
            self.connection.outbound.push(frame::header(frame::DAMAGED, 0, 0), &[]);
            self.write();
        }
    }

    /// Reads once, and says whether there may be more.
    fn receive(
        &mut self,
        on_frame: &mut impl FnMut(Header, &[u64]) -> Result<(), Fault>,
    ) -> Result<bool, Fault> {
        let address = self.address;
        let wire_bytes = self.connection.wire_bytes();
        let more = self
            .connection
            .receive()
            .map_err(|error| broken(address, self.send_error.take().unwrap_or(error)))?;
        let (mut breaks_silence, mut has_pong, awaits_requests) = (None, false, self.awaits_requests);
        let mut on_frame = |header: Header, body: &[u64]| {
            let is_pong = header.kind == frame::PONG;
            has_pong |= is_pong;
            *breaks_silence.get_or_insert(false) |= !(is_pong
                || header.kind == frame::ECHO
                || (awaits_requests && header.kind == frame::RPC_RESPONSE));
            if is_pong { Ok(()) } else { on_frame(header, body) }
        };
        let come_bytes = (self.connection.wire_bytes() - wire_bytes) as usize;
        self.take_frames(&mut on_frame).map_err(|fault| match fault {
            Fault::Denied(why) => Fault::Denied(format!("{address}: {why}")),
            Fault::Broken(why) | Fault::Busy(why) => broken(address, why),
            // Other requests on the link may have been carried out, which only `Broken` allows for.
            other => broken(address, other),
        })?;
        self.crawl_detector.count(come_bytes);
        if has_pong {
            self.crawl_detector.reset();
        }
        // Whoever has yet to prove itself gains no time by dribbling.
        if come_bytes > 0 && self.handshake.is_none() {
            self.silent_since.take_if(|_| breaks_silence != Some(false));
            self.end_stall_detection();
        }
        Ok(more && self.handshake.is_none())
    }

    fn take_frames(
        &mut self,
        on_frame: &mut impl FnMut(Header, &[u64]) -> Result<(), Fault>,
    ) -> Result<(), Fault> {
        if let Some(handshake) = &self.handshake {
            let (called, _) = self.called();
            let (reply, proof) = match self.connection.inbound.next_bare_frame() {
                Ok(None) => return Ok(()),
                Ok(Some((header, body))) if header.kind == frame::CHALLENGE => {
                    handshake.hello.respond(&self.secret, (called, handshake.started.elapsed()), body)?
                }
                Ok(Some((header, body))) if header.kind == frame::CLOSING => {
                    return Err(frame::decode_fault(header, body));
                }
                _ => return Err(Fault::Denied("what listens there is not a farline agent".into())),
            };
            if reply == Reply::Withdrawal {
                // It only keeps the agent from counting a denial.
                let _ = self.connection.stream.write(proof.as_bytes());
                return self.call_again();
            }
            let [outbound, inbound] = handshake.hello.first_places();
            self.connection.count_from(outbound, inbound);
            if !self.secret.uses_tls {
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
        }
        while let Some((header, body)) = self.connection.inbound.next_frame()? {
            if header.kind == frame::CLOSING {
                return Err(frame::decode_fault(header, body));
            }
            on_frame(header, body)?;
        }
        Ok(())
    }

    /// Fails if the link has been silent for over `limit`, or has [stalled](crate::stall_detector). `looked` is
    /// a time before the socket was last found empty, so a process that was itself paused does not blame the link.
    pub fn watch(&mut self, limit: Duration, owes_response: bool, looked: Instant) -> Result<(), Fault> {
        self.time_silence(limit, owes_response, looked)?;
        if !owes_response {
            self.end_stall_detection();
            self.crawl_detector.reset();
            return Ok(());
        }
        let is_crawling = self.crawl_detector.needs_ping(looked);
        self.step_stall_detection(looked, is_crawling)
    }

    /// Fails only if the link has stalled. On its own, this watches a link that is sent nothing but pings.
    pub fn detect_stalls(&mut self, looked: Instant) -> Result<(), Fault> {
        self.step_stall_detection(looked, false)
    }

    /// If it `needs_ping` for another reason too, one does for both.
    fn step_stall_detection(&mut self, looked: Instant, mut needs_ping: bool) -> Result<(), Fault> {
        self.turn_standby();
        let looked = looked.saturating_duration_since(self.opened);
        // Starting from `looked` may ping early, but saves every busy link a look at the clock.
        match self.stall_detector.get_or_insert(StallDetector::begin(looked)).step(looked) {
            None => {}
            Some(Step::Ping) => needs_ping = true,
            Some(Step::Standby) => {
                if !self.is_held && self.pacer.take_turn(Call::Direct(self.address)) {
                    let standby = Link::open(self.address, &self.secret, self.purpose);
                    self.standby = standby.ok().map(|standby| Box::new(standby.paced_by(&self.pacer)));
                }
                self.standby.iter_mut().for_each(|standby| standby.begin_trial());
                self.turn_standby();
            }
            Some(Step::Replace) => {
                return Err(broken(self.address, "stalled, while a new link was answered"));
            }
        }
        if needs_ping {
            self.ping();
        }
        Ok(())
    }

    /// The link to go on with after this one has failed, if a standby has found the agent well.
    pub fn into_successor(self) -> Option<Link> {
        self.standby.filter(|standby| standby.has_echoed).map(|standby| *standby)
    }

    /// For how long it had owed a response at `looked`, with no byte moving.
    pub fn quiet_for(&self, looked: Instant) -> Duration {
        self.stall_detector.map_or(Duration::ZERO, |stall_detector| {
            stall_detector.quiet_for(looked.saturating_duration_since(self.opened))
        })
    }

    /// For how long it had been [crawling](crate::paths::crawl_detector) at `looked`.
    pub fn crawling_for(&self, looked: Instant) -> Duration {
        self.crawl_detector.crawling_for(looked)
    }

    pub fn ping(&mut self) {
        self.connection.outbound.push(frame::header(frame::PING, 0, 0), &[]);
    }

    fn end_stall_detection(&mut self) {
        self.stall_detector = None;
        self.standby = None;
    }

    /// Nobody waits on a standby's socket. It moves on whenever the link is watched.
    fn turn_standby(&mut self) {
        let Some(stall_detector) =
            self.stall_detector.as_mut().filter(|stall_detector| stall_detector.has_standby())
        else {
            return;
        };
        self.standby.take_if(|standby| {
            let readiness =
                wait_for([standby.interest()].into_iter(), Duration::ZERO).next().unwrap_or_default();
            standby.turn_on_trial(Trial::Packet, readiness).is_err()
        });
        match &self.standby {
            None => stall_detector.lose_standby(self.opened.elapsed()),
            Some(standby) if standby.has_echoed => stall_detector.hear_standby(self.opened.elapsed()),
            Some(_) => {}
        }
    }

    fn time_silence(&mut self, limit: Duration, owes_response: bool, looked: Instant) -> Result<(), Fault> {
        match self.silent_since {
            _ if !owes_response => self.silent_since = None,
            None if !self.can_send() => self.silent_since = Some(Instant::now()),
            Some(since) if looked.saturating_duration_since(since) > limit => {
                return Err(broken(self.address, format_args!("silent for {limit:?}")));
            }
            _ => {}
        }
        Ok(())
    }
}

/// Makes every link that this process opens from now on leave from `source`, one of this machine's
/// addresses. Only the first call counts.
pub fn set_source_address(source: Ipv4Addr) {
    SOURCE.get_or_init(|| source);
}

pub fn source_address() -> Option<Ipv4Addr> {
    SOURCE.get().copied()
}

fn unconnected() -> io::Result<OwnedFd> {
    let flags = SocketFlags::NONBLOCK | SocketFlags::CLOEXEC;
    Ok(rustix::net::socket_with(AddressFamily::INET, SocketType::STREAM, flags, None)?)
}

fn connect_from(source: Ipv4Addr, address: SocketAddr) -> io::Result<TcpStream> {
    let socket = unconnected()?;
    rustix::net::bind(&socket, &SocketAddr::from((source, 0)))?;
    match rustix::net::connect(&socket, &address) {
        Ok(()) | Err(rustix::io::Errno::INPROGRESS) => Ok(socket.into()),
        Err(error) => Err(error.into()),
    }
}

pub fn connect(address: SocketAddr) -> Result<TcpStream, Fault> {
    let connecting = match SOURCE.get() {
        Some(&source) => connect_from(source, address),
        None => mio::net::TcpStream::connect(address).map(TcpStream::from),
    };
    connecting
        .and_then(|stream| stream.set_nodelay(true).map(|()| stream))
        .map_err(|error| broken(address, error))
}

pub fn broken(address: SocketAddr, why: impl Display) -> Fault {
    Fault::Broken(format!("{address}: {why}"))
}

#[cfg(test)]
mod tests {
    use super::*;
    use crate::WATCH_INTERVAL;
    use crate::{Agent, AgentOptions, Disorder, Waker};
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
        let first_socket = link.connection.stream.local_addr().unwrap();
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
        assert_ne!(link.connection.stream.local_addr().unwrap(), first_socket);
    }
}
