//! A stream socket that never blocks, and how one is opened.

use crate::poller::Registration;
use once_cell::race::OnceBox;
use rustix::net::{AddressFamily, RecvFlags, SendFlags, SocketAddrAny, SocketFlags, SocketType, sockopt};
use std::cell::Cell;
use std::io::{self, ErrorKind, Read, Write};
use std::net::{Ipv4Addr, SocketAddr, TcpStream};
use std::os::fd::{AsFd, BorrowedFd, OwnedFd};

static SOURCE: OnceBox<Ipv4Addr> = OnceBox::new();

/// It may be of any family.
#[derive(Debug)]
pub struct Socket {
    descriptor: OwnedFd,
    /// What a [poller](crate::poller) knows of it. That ends when it is closed.
    pub registration: Cell<Option<Registration>>,
}

impl Socket {
    pub fn new(descriptor: OwnedFd) -> Socket {
        Socket { descriptor, registration: Cell::new(None) }
    }

    /// The addresses of this end and of the other, for a log.
    pub fn ends(&self) -> [String; 2] {
        let name = |end: Option<SocketAddrAny>| {
            end.and_then(|it| SocketAddr::try_from(it).ok()).map_or("unknown".into(), |it| it.to_string())
        };
        [rustix::net::getsockname(self).ok(), rustix::net::getpeername(self).ok().flatten()].map(name)
    }

    /// The largest packet that this machine would send on it, as far as that is known.
    pub fn packet_bytes(&self) -> Option<usize> {
        sockopt::ip_mtu(self).or_else(|_| sockopt::ipv6_mtu(self)).ok().map(|it| it as usize)
    }

    /// Linux may queue an ICMP error and go on connecting. A read leaves that, and it would end every wait.
    pub fn discard_queued_error(&self) {
        let _ = rustix::net::recv(self, &mut [0u8; 0], RecvFlags::ERRQUEUE | RecvFlags::DONTWAIT);
    }
}

impl AsFd for Socket {
    fn as_fd(&self) -> BorrowedFd<'_> {
        self.descriptor.as_fd()
    }
}

impl From<TcpStream> for Socket {
    fn from(stream: TcpStream) -> Socket {
        Socket::new(stream.into())
    }
}

impl From<Socket> for TcpStream {
    fn from(socket: Socket) -> TcpStream {
        socket.descriptor.into()
    }
}

impl Read for &Socket {
    fn read(&mut self, room: &mut [u8]) -> io::Result<usize> {
        Ok(rustix::net::recv(self, room, RecvFlags::empty())?.0)
    }
}

impl Write for &Socket {
    fn write(&mut self, bytes: &[u8]) -> io::Result<usize> {
        Ok(rustix::net::send(self, bytes, SendFlags::NOSIGNAL)?)
    }

    fn flush(&mut self) -> io::Result<()> {
        Ok(())
    }
}

/// The result of a system call, or `None` if it would have blocked.
pub fn unless_blocked<T>(mut call: impl FnMut() -> io::Result<T>) -> io::Result<Option<T>> {
    loop {
        match call() {
            Err(error) if error.kind() == ErrorKind::Interrupted => {}
            Err(error) if error.kind() == ErrorKind::WouldBlock => return Ok(None),
            result => return result.map(Some),
        }
    }
}

/// Reads what is there, which may be nothing. The end of the stream is an error.
pub fn read_some(mut source: impl Read, room: &mut [u8]) -> io::Result<usize> {
    match unless_blocked(|| source.read(room))? {
        Some(0) => Err(io::Error::new(ErrorKind::UnexpectedEof, "closed by the other side")),
        bytes => Ok(bytes.unwrap_or(0)),
    }
}

/// Makes every link that this process opens from now on leave from `source`, one of this machine's
/// addresses. Only the first call counts.
pub fn set_source_address(source: Ipv4Addr) {
    SOURCE.get_or_init(|| Box::new(source));
}

pub fn source_address() -> Option<Ipv4Addr> {
    SOURCE.get().copied()
}

pub fn unconnected() -> io::Result<OwnedFd> {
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

/// Starts to connect over TCP.
pub fn connect(address: SocketAddr) -> io::Result<TcpStream> {
    let stream = match SOURCE.get() {
        Some(&source) => connect_from(source, address)?,
        None => mio::net::TcpStream::connect(address)?.into(),
    };
    stream.set_nodelay(true)?;
    Ok(stream)
}
