//! Accepts connections, and passes on only those that prove that they know the secret, and finish TLS if that is on.

use super::Shared;
use crate::connection::Connection;
use crate::ferry::Manifest;
use crate::handshake::{HANDSHAKE_LIMIT, Hello, Proof, Purpose, Replies, Reply};
use crate::idle_sockets::IdleSockets;
use crate::reserve::{Reserve, give_up_spare_for};
use crate::reverse_connections::ReverseConnections;
use crate::socket::{Socket, read_some, unless_blocked};
use crate::tls::Tls;
use crate::waker::{lock, wait_for};
use crate::{Denials, Secret, frame, local};
use farline_verbs::Fault;
use farline_verbs::outbox::Header;
use rustix::event::{PollFd, PollFlags};
use rustix::net::sockopt;
use std::io;
use std::net::{IpAddr, Ipv4Addr, SocketAddr, TcpListener, TcpStream};
use std::os::fd::{AsFd, BorrowedFd};
use std::sync::Arc;
use std::time::{Duration, Instant};
use zerocopy::IntoBytes;

/// Few enough that a crowd of real endpoints finishes its handshakes before it is pushed out.
const ACCEPTS_PER_TURN_MAX: usize = 16;
/// All the workers of a large cluster may connect at once.
const LISTEN_BACKLOG: i32 = 4096;
const EXPIRY_INTERVAL: Duration = Duration::from_secs(1);
const ACCEPT_RETRY_AFTER: Duration = Duration::from_millis(10);
/// When the kernel starts to ask whether an idle link's machine still exists.
const KEEPALIVE_AFTER: Duration = Duration::from_secs(60);
const TOO_MANY: &str = "too many connections are shaking hands";

pub struct Acceptor {
    listener: TcpListener,
    local_listener: Option<local::Listener>,
    shared: Arc<Shared>,
    advertised: SocketAddr,
    /// No earlier than the listener took its address.
    started: Instant,
    /// Numbered as they came.
    unauthenticated: IdleSockets<Unauthenticated>,
    taken_in: u64,
    reverse_connections: ReverseConnections,
    reserve: Reserve,
    denials: Denials,
}

/// A connection that has not finished its handshakes.
struct Unauthenticated {
    connection: Connection,
    /// None if it is local.
    machine: Option<IpAddr>,
    accepted: Instant,
    hello: Hello,
    /// Known once the hello is whole.
    replies: Option<Replies>,
    proof: Proof,
    /// How much of the hello, or after it of the proof, is here.
    arrived_bytes: usize,
    /// Of a ferry that has proved itself.
    manifest: Option<Manifest>,
}

impl Acceptor {
    pub fn new(listener: TcpListener, shared: Arc<Shared>) -> io::Result<Acceptor> {
        listener.set_nonblocking(true)?;
        rustix::net::listen(&listener, LISTEN_BACKLOG)?;
        let advertised = shared.options.advertised.unwrap_or(listener.local_addr()?);
        let (started, reserve) = (Instant::now(), Reserve::of_this_process());
        reserve.stock_spares();
        Ok(Acceptor {
            reverse_connections: ReverseConnections::new(shared.options.secret.clone(), advertised),
            local_listener: local::Listener::open(
                &shared.options.secret,
                listener.local_addr()?,
                advertised,
                LISTEN_BACKLOG,
            ),
            listener,
            shared,
            advertised,
            started,
            unauthenticated: IdleSockets::new()?,
            taken_in: 0,
            reserve,
            denials: Denials::default(),
        })
    }

    pub fn run(mut self) {
        loop {
            let own = [
                self.shared.acceptor_mailbox.waker.interest(),
                PollFd::new(&self.listener, PollFlags::IN),
                self.unauthenticated.interest(),
            ];
            let due =
                self.reverse_connections.next_due().map(|due| due.saturating_duration_since(Instant::now()));
            let local = self.local_listener.as_ref().map(|it| PollFd::new(&it.socket, PollFlags::IN));
            let all = own.into_iter().chain(local).chain(self.reverse_connections.interests());
            let mut found = wait_for(all, due.unwrap_or(Duration::MAX).min(EXPIRY_INTERVAL));
            let mut next = || found.next().unwrap_or_default();
            let (has_mail, someone_knocks) = (next().readable, next().readable);
            let (someone_speaks, knocks_locally) =
                (next().readable, self.local_listener.is_some() && next().readable);
            if someone_speaks {
                for (number, unauthenticated) in self.unauthenticated.take_readable() {
                    self.turn(number, unauthenticated);
                }
            }
            while let Some(late) =
                self.unauthenticated.remove_first_if(|it| it.accepted.elapsed() >= HANDSHAKE_LIMIT)
            {
                self.deny(late, &Fault::Broken("the handshake took too long".into()));
            }
            for (stream, member) in self.reverse_connections.turn(&mut next) {
                // If that fails, the bridge finds its link broken.
                let _ = Unauthenticated::by_tcp(stream, member).map(|it| self.take_in(it));
            }
            if has_mail {
                let Some(letters) = self.shared.acceptor_mailbox.take() else { return };
                letters.last().inspect(|members| self.reverse_connections.set_members(members));
            }
            if !someone_knocks && !knocks_locally {
                self.reserve.stock_spares();
            }
            for is_local in
                [someone_knocks.then_some(false), knocks_locally.then_some(true)].into_iter().flatten()
            {
                if self.accept(is_local).is_err_and(|error| !give_up_spare_for(&error)) {
                    // Most likely the process is out of descriptors, and the listener stays readable.
                    std::thread::sleep(ACCEPT_RETRY_AFTER);
                }
            }
        }
    }

    fn accept(&mut self, is_local: bool) -> io::Result<()> {
        for taken in 0..ACCEPTS_PER_TURN_MAX {
            let accept = || match self.local_listener.as_ref().filter(|_| is_local) {
                Some(listener) => listener.accept().map(|socket| Unauthenticated::new(socket, None)),
                None => self
                    .listener
                    .accept()
                    .and_then(|(stream, address)| Unauthenticated::by_tcp(stream, address)),
            };
            match unless_blocked(accept) {
                Ok(Some(newcomer)) => self.take_in(newcomer),
                // With no descriptor it fails even if nobody is waiting, and only the first is known to be.
                Err(error) if taken == 0 => return Err(error),
                _ => break,
            }
        }
        Ok(())
    }

    fn take_in(&mut self, newcomer: Unauthenticated) {
        // A failover needs the nodes' links. But anybody can claim to be a node, so that spares only half of all.
        let is_from_node = |it: &Unauthenticated| it.replies.is_some() && it.hello.is_from_node();
        if self.unauthenticated.count() == self.reserve.unauthenticated_max
            && let Some(early) = self.unauthenticated.remove_early_one(is_from_node)
        {
            let whose = if is_from_node(&early) { "a node's link" } else { "a link" };
            self.denials.log(whose, &Fault::Busy(TOO_MANY.into()));
            self.deny(early, &Fault::Broken(TOO_MANY.into()));
        }
        self.taken_in += 1;
        self.unauthenticated.insert(self.taken_in, newcomer);
    }

    fn turn(&mut self, number: u64, mut unauthenticated: Unauthenticated) {
        let local = self.local_listener.as_ref().filter(|_| unauthenticated.machine.is_none());
        let secret = local.map_or(&self.shared.options.secret, |it| &it.secret);
        match unauthenticated.advance(secret, self.reserve, self.advertised, self.started) {
            Ok(Some(Reply::Proof)) => self.admit(unauthenticated),
            Ok(Some(Reply::Withdrawal)) => {}
            Ok(None) => self.unauthenticated.insert(number, unauthenticated),
            Err(fault) => self.deny(unauthenticated, &fault),
        }
    }

    fn admit(&self, Unauthenticated { mut connection, hello, manifest, .. }: Unauthenticated) {
        // The handshake does not count as served.
        connection.take_wire_bytes();
        lock(&self.shared.counters).links_accepted += 1;
        match hello.purpose() {
            Purpose::Relay => self.shared.relay_mailbox.send(connection),
            Purpose::Ferry => {
                self.shared.offers.add(connection.socket.into(), manifest.expect("it has been read"))
            }
            Purpose::Reverse => {
                self.shared.reverse_connections.add(connection.socket.into());
                self.shared.relay_mailbox.waker.wake();
            }
            Purpose::Serve => {
                let idlest = self.shared.servers.iter().min_by_key(|server| server.load());
                idlest.expect("an agent has a serving thread").adopt(connection);
            }
        }
    }

    fn deny(&mut self, mut unauthenticated: Unauthenticated, fault: &Fault) {
        lock(&self.shared.counters).links_denied += 1;
        let machine = unauthenticated.machine.unwrap_or(Ipv4Addr::LOCALHOST.into());
        self.denials.log(format_args!("a link from {machine}"), fault);
        if unauthenticated.replies.is_some() {
            // A caller begins TLS as soon as it has the challenge, and would take anything in the clear for damage.
            let Unauthenticated { mut connection, machine, hello, .. } = unauthenticated;
            if machine.is_none() || !hello.needs_tls(&self.shared.options.secret) || connection.tls.is_some()
            {
                connection.send_closing(fault);
            }
            return;
        }
        let (status, text) = frame::encode_fault(fault);
        unauthenticated
            .connection
            .outbound
            .push_bare(Header { key: status, ..frame::header(frame::CLOSING, 0, 0) }, &text);
        let _ = unauthenticated.connection.send();
    }
}

impl AsFd for Unauthenticated {
    fn as_fd(&self) -> BorrowedFd<'_> {
        self.connection.socket.as_fd()
    }
}

impl Unauthenticated {
    fn by_tcp(stream: TcpStream, address: SocketAddr) -> io::Result<Unauthenticated> {
        stream.set_nonblocking(true)?;
        stream.set_nodelay(true)?;
        sockopt::set_socket_keepalive(&stream, true)?;
        sockopt::set_tcp_keepidle(&stream, KEEPALIVE_AFTER)?;
        Ok(Unauthenticated::new(stream.into(), Some(address.ip())))
    }

    fn new(socket: Socket, machine: Option<IpAddr>) -> Unauthenticated {
        Unauthenticated {
            connection: Connection::new(socket),
            machine,
            accepted: Instant::now(),
            hello: Hello::default(),
            replies: None,
            proof: Proof::default(),
            arrived_bytes: 0,
            manifest: None,
        }
    }

    /// Takes the next step, and returns the endpoint's reply once there is nothing more to wait for. Without TLS it
    /// never reads past the proof, so the frames behind that stay in the socket for the thread that serves them.
    fn advance(
        &mut self,
        secret: &Secret,
        reserve: Reserve,
        agent: SocketAddr,
        started: Instant,
    ) -> Result<Option<Reply>, Fault> {
        let broken = |error: io::Error| Fault::Broken(error.to_string());
        if self.connection.is_shaking_hands() {
            self.connection.receive().map_err(broken)?;
            return Ok((!self.connection.is_shaking_hands()).then_some(Reply::Proof));
        }
        if let Some(manifest) = &mut self.manifest {
            return Ok(manifest.receive(&self.connection.socket).map_err(broken)?.then_some(Reply::Proof));
        }
        let awaited = match self.replies {
            None => self.hello.0.as_mut_bytes(),
            Some(_) => self.proof.as_mut_bytes(),
        };
        let mut rings = None;
        let source = local::Opener(&self.connection.socket, &mut rings);
        self.arrived_bytes += read_some(source, &mut awaited[self.arrived_bytes..]).map_err(broken)?;
        let is_whole = self.arrived_bytes == awaited.len();
        if let Some(replies) = &self.replies {
            let reply = is_whole.then(|| replies.recognise(&self.proof)).transpose()?;
            if reply == Some(Reply::Proof) && self.hello.needs_tls(secret) {
                self.connection.tls = Some(Box::new(Tls::for_agent(secret, agent)));
                return Ok(None);
            }
            if reply == Some(Reply::Proof) && self.hello.purpose() == Purpose::Ferry {
                self.manifest = Some(Manifest::default());
                return Ok(None);
            }
            return Ok(reply);
        }
        self.hello.check_start(self.arrived_bytes, secret)?;
        if is_whole {
            self.hello.check_tls(secret)?;
            if self.machine.is_none() {
                // It is mapped at once, so that no connection holds two descriptors. Nothing of it is touched before the proof.
                let file = rings.filter(|_| self.hello.purpose() == Purpose::Relay);
                let file =
                    file.ok_or_else(|| Fault::Denied("a local link is to a relay, and has rings".into()))?;
                let [inward, outward] = local::map(&file).map_err(broken)?;
                self.connection.set_rings(Some([outward, inward]));
            }
            reserve.admit(&self.connection.socket, self.hello.is_from_node())?;
            let (challenge, replies) = self.hello.challenge(secret, agent, started.elapsed());
            self.replies = Some(replies);
            self.arrived_bytes = 0;
            let [inbound, outbound] = self.hello.first_places();
            self.connection.count_from(outbound, inbound);
            self.connection.outbound.push_bare(frame::header(frame::CHALLENGE, 0, 0), &challenge);
            self.connection.send().map_err(broken)?;
        }
        Ok(None)
    }
}
