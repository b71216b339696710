//! A network on loopback that can be cut, and needs no privilege.
//!
//! Each machine has an address of its own in 127/8, which its processes' links leave from. Each node
//! advertises a *gate*, a proxy that passes real connections on to it. So a gate knows both ends of
//! every connection. Across a cut no byte moves and no end is told, and when the cut heals the bytes that
//! were held arrive late, as TCP's would. A gate can also flip a bit.

use rustix::net::sockopt::set_socket_linger;
use std::collections::BTreeSet;
use std::io::{self, Read, Write};
use std::net::{IpAddr, Ipv4Addr, Shutdown, SocketAddr, TcpListener, TcpStream};
use std::sync::atomic::AtomicBool;
use std::sync::atomic::Ordering::Relaxed;
use std::sync::{Arc, Condvar, Mutex, MutexGuard, Weak};
use std::thread;
use std::time::Duration;

const BUFFER_BYTES: usize = 64 << 10;
/// Fewer bytes than this hold no records.
const FLIPPED_BYTES_MIN: usize = 256;
/// Beyond this, a gate turns connections away.
const CONNECTIONS_MAX: usize = 2048;
/// The same as a node's. With less, a gate would drop calls that the node takes, and long after a cut has healed.
const LISTEN_BACKLOG: i32 = 4096;

/// From one machine to another.
pub type Path = (usize, usize);

/// The cuts in force, and the connections through all gates.
#[derive(Debug)]
pub struct Network {
    /// Drawn at random, so that several runs can share a computer.
    subnet: [u8; 2],
    state: Mutex<State>,
    healed: Condvar,
    flips_next: AtomicBool,
}

#[derive(Debug, Default)]
struct State {
    cuts: BTreeSet<Path>,
    connections: Vec<Weak<Connection>>,
}

impl State {
    fn connections(&self) -> impl Iterator<Item = Arc<Connection>> {
        self.connections.iter().filter_map(Weak::upgrade)
    }
}

#[derive(Debug)]
struct Connection {
    path: Path,
    /// To the caller, and to the node.
    streams: [TcpStream; 2],
    /// Changed only under the network's lock.
    is_stalled: AtomicBool,
}

/// A node's public address. Connections to it are refused once this is dropped.
#[derive(Debug)]
pub struct Gate {
    /// What the node is to advertise.
    pub outside: SocketAddr,
    /// Where the node is to listen.
    pub inside: SocketAddr,
    listener: Arc<TcpListener>,
}

impl Drop for Gate {
    fn drop(&mut self) {
        let _ = rustix::net::shutdown(&*self.listener, rustix::net::Shutdown::Read);
    }
}

impl Network {
    /// With no gates and no cuts.
    pub fn new() -> Arc<Network> {
        let subnet = [fastrand::u8(1..255), fastrand::u8(..)];
        Arc::new(Network {
            subnet,
            state: Mutex::default(),
            healed: Condvar::new(),
            flips_next: AtomicBool::new(false),
        })
    }

    /// Where that machine's links must leave from.
    pub fn address_of(&self, machine: usize) -> Ipv4Addr {
        Ipv4Addr::new(127, self.subnet[0], self.subnet[1], 1 + machine as u8)
    }

    /// Anybody else is on a machine that no cut names.
    fn machine_at(&self, address: IpAddr) -> usize {
        (0..127).find(|&machine| address == self.address_of(machine)).unwrap_or(usize::MAX)
    }

    /// Starts the proxy for that machine's node.
    pub fn open_gate(self: &Arc<Self>, machine: usize) -> io::Result<Gate> {
        let listener = Arc::new(TcpListener::bind((self.address_of(machine), 0))?);
        rustix::net::listen(&*listener, LISTEN_BACKLOG)?;
        let outside = listener.local_addr()?;
        // No link leaves from this address, so the port is free there too.
        let inside = SocketAddr::from((self.address_of(127 + machine), outside.port()));
        let (network, gate) = (Arc::clone(self), Gate { outside, inside, listener: Arc::clone(&listener) });
        thread::Builder::new().name("gate".into()).spawn(move || {
            while let Ok((caller, address)) = listener.accept() {
                let (path, network) = ((network.machine_at(address.ip()), machine), Arc::clone(&network));
                let _ = thread::Builder::new().spawn(move || network.carry(path, caller, inside));
            }
        })?;
        Ok(gate)
    }

    /// Holds all bytes on these paths, until the network heals.
    pub fn cut(&self, paths: impl IntoIterator<Item = Path>) {
        self.state().cuts.extend(paths);
    }

    /// Ends all cuts and stalls.
    pub fn heal(&self) {
        let mut state = self.state();
        state.cuts.clear();
        state.connections().for_each(|connection| connection.is_stalled.store(false, Relaxed));
        self.healed.notify_all();
    }

    /// Holds the bytes of the chosen connections, both ways, until the network heals.
    pub fn stall(&self, mut is_chosen: impl FnMut(Path) -> bool) {
        let state = self.state();
        let chosen = state.connections().filter(|connection| is_chosen(connection.path));
        chosen.for_each(|connection| connection.is_stalled.store(true, Relaxed));
    }

    /// Resets the chosen connections, and loses what is on its way through them.
    pub fn reset(&self, mut is_chosen: impl FnMut(Path) -> bool) {
        let state = self.state();
        for connection in state.connections().filter(|connection| is_chosen(connection.path)) {
            for stream in &connection.streams {
                let _ = set_socket_linger(stream, Some(Duration::ZERO));
                let _ = stream.shutdown(Shutdown::Read);
            }
        }
    }

    /// Flips one bit in the next bytes that any gate carries and that are enough to hold records.
    pub fn flip_a_bit(&self) {
        self.flips_next.store(true, Relaxed);
    }

    fn state(&self) -> MutexGuard<'_, State> {
        self.state.lock().expect("nothing panics under this lock")
    }

    fn wait_until_clear(&self, path: Path, is_stalled: &AtomicBool) {
        drop(
            self.healed
                .wait_while(self.state(), |state| state.cuts.contains(&path) || is_stalled.load(Relaxed)),
        );
    }

    fn carry(&self, (from, to): Path, caller: TcpStream, node: SocketAddr) -> io::Result<()> {
        // Even a refusal takes a packet each way.
        let is_stalled = AtomicBool::new(false);
        self.wait_until_clear((from, to), &is_stalled);
        self.wait_until_clear((to, from), &is_stalled);
        let connection = Arc::new(Connection {
            path: (from, to),
            streams: [caller, TcpStream::connect(node)?],
            is_stalled,
        });
        {
            let connections = &mut self.state().connections;
            connections.retain(|connection| connection.strong_count() > 0);
            if connections.len() == CONNECTIONS_MAX {
                return Ok(());
            }
            connections.push(Arc::downgrade(&connection));
        }
        let [caller, node] = &connection.streams;
        caller.set_nodelay(true).and(node.set_nodelay(true))?;
        thread::scope(|scope| {
            thread::Builder::new()
                .spawn_scoped(scope, || self.pump((to, from), node, caller, &connection.is_stalled))?;
            self.pump((from, to), caller, node, &connection.is_stalled);
            Ok(())
        })
    }

    fn pump(&self, path: Path, mut source: &TcpStream, mut sink: &TcpStream, is_stalled: &AtomicBool) {
        let mut buffer = vec![0; BUFFER_BYTES];
        loop {
            let bytes = source.read(&mut buffer).unwrap_or(0);
            self.wait_until_clear(path, is_stalled);
            if bytes == 0 {
                let _ = sink.shutdown(Shutdown::Both);
                return;
            }
            if bytes >= FLIPPED_BYTES_MIN && self.flips_next.swap(false, Relaxed) {
                buffer[fastrand::usize(..bytes)] ^= 1 << fastrand::u8(..8);
            }
            // If the sink has gone, the other direction finds that out and tells the source.
            let _ = sink.write_all(&buffer[..bytes]);
        }
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn a_cut_holds_one_direction_until_it_heals_and_a_reset_ends_both() {
        let network = Network::new();
        let gate = network.open_gate(0).unwrap();
        let listener = TcpListener::bind(gate.inside).unwrap();
        let mut caller = TcpStream::connect(gate.outside).unwrap();
        let (mut node, mut byte) = (listener.accept().unwrap().0, [0]);

        network.cut([(usize::MAX, 0)]);
        caller.write_all(b"a").unwrap();
        node.write_all(b"b").unwrap();
        caller.read_exact(&mut byte).unwrap();
        node.set_read_timeout(Some(Duration::from_millis(200))).unwrap();
        assert_eq!(node.read(&mut byte).unwrap_err().kind(), io::ErrorKind::WouldBlock);

        network.heal();
        node.set_read_timeout(None).unwrap();
        node.read_exact(&mut byte).unwrap();
        assert_eq!(&byte, b"a");

        network.reset(|_| true);
        assert!(node.read_exact(&mut byte).is_err() && caller.read_exact(&mut byte).is_err());
    }

    #[test]
    fn a_stall_holds_the_connections_that_there_are_and_no_later_one() {
        let network = Network::new();
        let gate = network.open_gate(0).unwrap();
        let listener = TcpListener::bind(gate.inside).unwrap();
        let connect = || {
            let mut ends = (TcpStream::connect(gate.outside).unwrap(), listener.accept().unwrap().0);
            ends.0.write_all(b"a").and_then(|()| ends.1.read_exact(&mut [0])).unwrap();
            ends
        };
        let (mut caller, mut node) = connect();

        network.stall(|_| true);
        caller.write_all(b"b").unwrap();
        connect();
        node.set_read_timeout(Some(Duration::from_millis(200))).unwrap();
        assert_eq!(node.read(&mut [0]).unwrap_err().kind(), io::ErrorKind::WouldBlock);

        network.heal();
        node.set_read_timeout(None).unwrap();
        node.read_exact(&mut [0]).unwrap();
    }
}
