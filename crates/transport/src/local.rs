//! *Local* links, by which an endpoint reaches a relay on its own machine.
//!
//! The relay listens on a Unix socket beside its port. What is sent there passes only the kernel, so it needs no TLS.
//! Long writes do not even pass that: they go through [rings](crate::connection::Ring) in memory that both ends map,
//! which the endpoint sends along with its hello.

use crate::Secret;
use crate::connection::Ring;
use crate::handshake::Hello;
use crate::socket::{Socket, source_address};
use farline_verbs::Region;
use rustix::fs::{MemfdFlags, SealFlags};
use rustix::net::{
    AddressFamily, RecvAncillaryBuffer, RecvAncillaryMessage, RecvFlags, SendAncillaryBuffer,
    SendAncillaryMessage, SendFlags, SocketAddrUnix, SocketFlags, SocketType,
};
use rustix::process::{Resource, getrlimit};
use std::fs::File;
use std::io::{self, IoSlice, IoSliceMut, Read};
use std::mem::MaybeUninit;
use std::net::SocketAddr;
use std::os::fd::{AsFd, OwnedFd};
use std::os::unix::fs::MetadataExt;
use std::sync::Arc;
use zerocopy::IntoBytes;

const FLAGS: SocketFlags = SocketFlags::NONBLOCK.union(SocketFlags::CLOEXEC);

/// The secret of a local link. Its proofs hold only on this machine, or whoever had taken a socket's name here could
/// pass a call on to another machine, and read it.
pub fn secret(of_cluster: &Secret) -> io::Result<Secret> {
    let boot = std::fs::read_to_string("/proc/sys/kernel/random/boot_id")?;
    let network = std::fs::metadata("/proc/thread-self/ns/net")?.ino();
    Ok(of_cluster.clone().with_tls(false).confined_to(&format!("{boot} {network}")))
}

fn name(secret: &Secret, agent: SocketAddr) -> io::Result<SocketAddrUnix> {
    let name = format!("farline-relay-{:016x}", secret.scope(&agent.to_string()));
    Ok(SocketAddrUnix::new_abstract_name(name.as_bytes())?)
}

fn socket() -> io::Result<OwnedFd> {
    Ok(rustix::net::socket_with(AddressFamily::UNIX, SocketType::STREAM, FLAGS, None)?)
}

/// Where an agent takes local links.
pub struct Listener {
    pub socket: OwnedFd,
    pub secret: Secret,
}

impl Listener {
    /// There is none for an agent that is reached at another address than it `listens` at, since whatever stands between
    /// the two is there for a reason.
    pub fn open(
        of_cluster: &Secret,
        listens: SocketAddr,
        advertised: SocketAddr,
        backlog: i32,
    ) -> Option<Listener> {
        let is_same_host = listens.ip() == advertised.ip() || listens.ip().is_unspecified();
        let open = || {
            let (socket, secret) = (socket()?, secret(of_cluster)?);
            rustix::net::bind(&socket, &name(&secret, advertised)?)?;
            rustix::net::listen(&socket, backlog)?;
            io::Result::Ok(Listener { socket, secret })
        };
        (is_same_host && listens.port() == advertised.port())
            .then(open)?
            .inspect_err(|error| {
                tracing::warn!("this machine's clients must reach its relay by TCP: {error}")
            })
            .ok()
    }

    pub fn accept(&self) -> io::Result<Socket> {
        Ok(Socket::new(rustix::net::accept_with(&self.socket, FLAGS)?))
    }
}

/// Calls `agent`, and says `hello`. Returns the socket, and the rings that lead out and in.
pub fn call(secret: &Secret, agent: SocketAddr, hello: &Hello) -> io::Result<(Socket, [Ring; 2])> {
    // The first asks for a way through the network, and with the second, sizing the rings would end this process.
    if source_address().is_some()
        || getrlimit(Resource::Fsize).current.is_some_and(|it| it < Ring::PAIR_BYTES)
    {
        return Err(io::ErrorKind::Unsupported.into());
    }
    let socket = socket()?;
    rustix::net::connect(&socket, &name(secret, agent)?)?;
    let file = File::from(rustix::fs::memfd_create(
        "farline-rings",
        MemfdFlags::CLOEXEC | MemfdFlags::ALLOW_SEALING,
    )?);
    file.set_len(Ring::PAIR_BYTES)?;
    rustix::fs::fcntl_add_seals(&file, SealFlags::SHRINK)?;
    let rings = map(&file)?;

    let (mut room, files) = ([MaybeUninit::uninit(); rustix::cmsg_space!(ScmRights(1))], [file.as_fd()]);
    let mut enclosed = SendAncillaryBuffer::new(&mut room);
    enclosed.push(SendAncillaryMessage::ScmRights(&files));
    // A socket that has just connected takes so few bytes whole.
    rustix::net::sendmsg(&socket, &[IoSlice::new(hello.0.as_bytes())], &mut enclosed, SendFlags::NOSIGNAL)?;
    Ok((Socket::new(socket), rings))
}

/// The rings in `file`: the one from the endpoint, and the one to it.
pub fn map(file: &File) -> io::Result<[Ring; 2]> {
    // Whoever can shorten the file can end this process.
    if !rustix::fs::fcntl_get_seals(file)?.contains(SealFlags::SHRINK)
        || file.metadata()?.len() < Ring::PAIR_BYTES
    {
        return Err(io::Error::other("the memory that came with the hello may end too soon"));
    }
    Ok(Ring::pair(Arc::new(Region::of_file(file, Ring::PAIR_BYTES)?)))
}

/// Reads a socket, and keeps the file that may come along.
pub struct Opener<'a>(pub &'a Socket, pub &'a mut Option<File>);

impl Read for Opener<'_> {
    fn read(&mut self, bytes: &mut [u8]) -> io::Result<usize> {
        let mut room = [MaybeUninit::uninit(); rustix::cmsg_space!(ScmRights(1))];
        let mut enclosed = RecvAncillaryBuffer::new(&mut room);
        let came = rustix::net::recvmsg(
            self.0,
            &mut [IoSliceMut::new(bytes)],
            &mut enclosed,
            RecvFlags::CMSG_CLOEXEC,
        )?;
        for message in enclosed.drain() {
            if let RecvAncillaryMessage::ScmRights(files) = message {
                *self.1 = files.last().map(File::from);
            }
        }
        Ok(came.bytes)
    }
}

#[cfg(test)]
mod tests {
    use super::*;
    use crate::handshake::Purpose;
    use crate::link::Link;
    use crate::waker::wait_for;
    use crate::{Agent, AgentOptions, Disorder, WATCH_INTERVAL, Waker, frame};
    use farline_verbs::Memory;
    use std::net::TcpListener;

    fn start(secret: &Secret, listener: TcpListener) -> Agent {
        let options =
            AgentOptions { secret: secret.clone(), advertised: None, threads: 1, disorder: Disorder::Mild };
        Agent::start(listener, options, Memory::default(), Waker::new().unwrap()).unwrap()
    }

    /// Has a megabyte echoed, and returns how many bytes passed the socket.
    fn echo(link: &mut Link) -> u64 {
        let (words, mut has_come) = (Vec::from_iter(0..1 << 17), false);
        link.outbound().push(frame::header(frame::ECHO, 0, 0), &words);
        while !has_come {
            link.send();
            let readiness = wait_for([link.interest()].into_iter(), WATCH_INTERVAL).next().unwrap();
            let on_frame = |header: farline_verbs::outbox::Header, body: &[u64]| {
                has_come |= header.kind == frame::ECHO && body == words;
                Ok(())
            };
            link.turn(readiness, on_frame).unwrap();
        }
        link.take_wire_bytes()
    }

    #[test]
    fn long_frames_to_a_relay_on_this_machine_pass_neither_tls_nor_the_socket() {
        let secret = Secret::generate().with_tls(true);
        let agent = start(&secret, TcpListener::bind("127.0.0.1:0").unwrap());
        let mut link = Link::open_to_relay(agent.address(), &secret).unwrap();
        assert!((0..20).all(|_| echo(&mut link) < 1000) && link.connection().tls.is_none());
    }

    #[test]
    fn a_stranger_who_has_taken_the_name_gets_no_frame_and_the_link_goes_by_tcp() {
        let (secret, listener) =
            (Secret::generate().with_tls(true), TcpListener::bind("127.0.0.1:0").unwrap());
        let address = listener.local_addr().unwrap();
        let stranger = Listener::open(&secret, address, address, 1).unwrap();
        let _agent = start(&secret, listener);
        let mut link = Link::open_to_relay(address, &secret).unwrap();
        let (taken, mut hello) = (stranger.accept().unwrap(), Hello::default());
        (&taken).read_exact(hello.0.as_mut_bytes()).unwrap();
        // The proof of the agent with that address, had it been on another machine.
        let elsewhere = secret.clone().with_tls(false).confined_to("another boot");
        let (challenge, _) = hello.challenge(&elsewhere, address, std::time::Duration::from_secs(3600));
        let mut taken = crate::connection::Connection::new(taken);
        taken.outbound.push_bare(frame::header(frame::CHALLENGE, 0, 0), &challenge);
        taken.send().unwrap();
        assert!(echo(&mut link) > 2 << 20 && link.connection().tls.is_some());
        assert_eq!((&taken.socket).read(&mut [0]).unwrap(), 0);
    }

    #[test]
    fn memory_that_could_be_shortened_is_refused() {
        let file = File::from(rustix::fs::memfd_create("test", MemfdFlags::ALLOW_SEALING).unwrap());
        file.set_len(Ring::PAIR_BYTES).unwrap();
        assert!(map(&file).is_err());
        file.set_len(Ring::PAIR_BYTES / 2).unwrap();
        rustix::fs::fcntl_add_seals(&file, SealFlags::SHRINK).unwrap();
        assert!(map(&file).is_err());
        file.set_len(Ring::PAIR_BYTES).unwrap();
        assert!(map(&file).is_ok());
    }

    #[test]
    fn only_a_relay_is_reached_so() {
        let secret = Secret::generate().with_tls(true);
        let agent = start(&secret, TcpListener::bind("127.0.0.1:0").unwrap());
        let local = super::secret(&secret).unwrap();
        let (socket, _) = call(&local, agent.address(), &Hello::new(Purpose::Serve, &local)).unwrap();
        let mut connection = crate::connection::Connection::new(socket);
        wait_for([connection.interest()].into_iter(), std::time::Duration::from_secs(60));
        connection.receive().unwrap();
        assert_eq!(connection.inbound.next_bare_frame().unwrap().unwrap().0.kind, frame::CLOSING);
    }
}
