//! The TCP connection under a request to etcd.
//!
//! A late request is not given up, so something else must end one whose machine has gone. The kernels do: a machine
//! acknowledges what it is sent, however busy its member is. The HTTP library's own sockets cannot be told to watch that.

use std::io::{self, ErrorKind, Read, Write};
use std::net::TcpStream;
use std::time::{Duration, Instant};

use rustix::io::Errno;
use rustix::net::{RecvFlags, recv, sockopt};
use ureq::unversioned::transport::{
    Buffers, ConnectionDetails, Connector, LazyBuffers, NextTimeout, Transport,
};

/// The kernel repeats a call after a second, and then ever more seldom. So a network that has healed is tried within that.
const CALLING_LIMIT: Duration = Duration::from_secs(2);
/// How often the kernel asks a quiet machine whether it is there.
const KEEPALIVE_INTERVAL: Duration = Duration::from_secs(1);
/// A connection ends when its machine has acknowledged nothing for so long, which outlasts one lost packet.
const MACHINE_SILENCE_LIMIT: Duration = Duration::from_secs(3);

#[derive(Debug)]
pub(crate) struct Dialler;

#[derive(Debug)]
pub(crate) struct Connection {
    stream: TcpStream,
    buffers: LazyBuffers,
}

impl Connector for Dialler {
    type Out = Connection;

    fn connect(&self, details: &ConnectionDetails, _: Option<()>) -> Result<Option<Connection>, ureq::Error> {
        let mut called = Err(ErrorKind::AddrNotAvailable.into());
        for address in &details.addrs {
            called = called.or_else(|_| TcpStream::connect_timeout(address, CALLING_LIMIT));
        }
        let stream = called.and_then(watched)?;
        let config = details.config;
        let buffers = LazyBuffers::new(config.input_buffer_size(), config.output_buffer_size());
        Ok(Some(Connection { stream, buffers }))
    }
}

fn watched(stream: TcpStream) -> io::Result<TcpStream> {
    stream.set_nodelay(true)?;
    sockopt::set_socket_keepalive(&stream, true)?;
    sockopt::set_tcp_keepidle(&stream, KEEPALIVE_INTERVAL)?;
    sockopt::set_tcp_keepintvl(&stream, KEEPALIVE_INTERVAL)?;
    sockopt::set_tcp_user_timeout(&stream, MACHINE_SILENCE_LIMIT.as_millis() as u32)?;
    Ok(stream)
}

impl Transport for Connection {
    fn buffers(&mut self) -> &mut dyn Buffers {
        &mut self.buffers
    }

    fn transmit_output(&mut self, amount: usize, timeout: NextTimeout) -> Result<(), ureq::Error> {
        self.stream.set_write_timeout(timeout.not_zero().map(|it| *it))?;
        self.stream.write_all(&self.buffers.output()[..amount]).map_err(|error| explained(error, timeout))
    }

    fn await_input(&mut self, timeout: NextTimeout) -> Result<bool, ureq::Error> {
        let began = Instant::now();
        loop {
            let left = timeout.not_zero().map(|it| it.saturating_sub(began.elapsed()));
            self.stream.set_read_timeout(left.map(|it| it.max(Duration::from_millis(1))))?;
            match self.stream.read(self.buffers.input_append_buf()) {
                Ok(amount) => {
                    self.buffers.input_appended(amount);
                    return Ok(amount > 0);
                }
                Err(error) if error.kind() == ErrorKind::Interrupted => {}
                Err(error) => return Err(explained(error, timeout)),
            }
        }
    }

    fn is_open(&mut self) -> bool {
        recv(&self.stream, &mut [0], RecvFlags::PEEK | RecvFlags::DONTWAIT).err() == Some(Errno::AGAIN)
    }
}

fn explained(error: io::Error, timeout: NextTimeout) -> ureq::Error {
    if error.kind() == ErrorKind::WouldBlock { ureq::Error::Timeout(timeout.reason) } else { error.into() }
}
