//! A network on loopback that can be cut, and needs no privilege.
//!
//! Each machine has an address of its own in 127/8, which its processes' links leave from. Each node
//! advertises a [`Gate`], a proxy that passes real connections on to it. So a gate knows both ends of
//! every connection. Across a cut no byte moves and no end is told, and when the cut heals the bytes that
//! were held arrive late, as TCP's would. A gate can also flip a bit.

use crate::flow::{Delay, Way, Wire};
use crate::gate::{Gate, Reception, Road, Streams};
use rustix::net::sockopt::set_socket_linger;
use std::collections::BTreeSet;
use std::io;
use std::net::{IpAddr, Ipv4Addr, Shutdown, SocketAddr};
use std::sync::atomic::AtomicBool;
use std::sync::atomic::Ordering::Relaxed;
use std::sync::{Arc, Mutex, MutexGuard, RwLock, Weak};
use std::time::Duration;

/// Fewer bytes than this hold no records.
const FLIPPED_BYTES_MIN: usize = 256;
/// Beyond this, a gate turns connections away.
const CONNECTIONS_MAX: usize = 2048;
const NO_PANIC: &str = "nothing panics under this lock";

/// From one machine to another.
pub type Path = (usize, usize);

/// The cuts in force, and the connections through all gates.
#[derive(Debug)]
pub struct Network {
    /// Drawn at random, so that several runs can share a computer.
    subnet: [u8; 2],
    /// Apart from the rest, since all gates look at it all the time.
    cuts: RwLock<BTreeSet<Path>>,
    connections: Mutex<Vec<Weak<Connection>>>,
    flips_next: AtomicBool,
}

/// The way to one machine's node.
struct RoadTo {
    network: Arc<Network>,
    machine: usize,
}

struct Connection {
    network: Arc<Network>,
    path: Path,
    streams: Streams,
    /// Changed only under the network's lock.
    is_stalled: AtomicBool,
}

impl Road for RoadTo {
    type Wire = Arc<Connection>;
    const THREADS: usize = 4;

    fn receive(&self, caller: IpAddr) -> Reception {
        let (from, to) = (self.network.machine_at(caller), self.machine);
        // Even a refusal takes a packet each way.
        let is_cut = self.network.is_cut((from, to)) || self.network.is_cut((to, from));
        if is_cut { Reception::Later } else { Reception::Now }
    }

    /// Lists the connection for as long as it is kept, so that it can be stalled or reset.
    fn wire(&self, caller: IpAddr, streams: &Streams) -> Option<Arc<Connection>> {
        let connection = Arc::new(Connection {
            network: Arc::clone(&self.network),
            path: (self.network.machine_at(caller), self.machine),
            streams: Arc::clone(streams),
            is_stalled: AtomicBool::new(false),
        });
        let mut connections = self.network.connections();
        connections.retain(|connection| connection.strong_count() > 0);
        (connections.len() < CONNECTIONS_MAX).then(|| {
            connections.push(Arc::downgrade(&connection));
            connection
        })
    }
}

impl Wire for Arc<Connection> {
    fn is_held(&self, way: Way) -> bool {
        let (caller, node) = self.path;
        let path = if way == Way::ToNode { (caller, node) } else { (node, caller) };
        self.network.is_cut(path) || self.is_stalled.load(Relaxed)
    }

    fn carry(&self, _: Way, piece: &mut [u8]) -> Option<Delay> {
        if piece.len() >= FLIPPED_BYTES_MIN && self.network.flips_next.swap(false, Relaxed) {
            piece[fastrand::usize(..piece.len())] ^= 1 << fastrand::u8(..8);
        }
        Some(Delay::default())
    }
}

impl Network {
    /// With no gates and no cuts.
    pub fn new() -> Arc<Network> {
        let subnet = [fastrand::u8(1..255), fastrand::u8(..)];
        Arc::new(Network {
            subnet,
            cuts: RwLock::default(),
            connections: Mutex::default(),
            flips_next: AtomicBool::new(false),
        })
    }

    /// Starts the proxy for that machine's node.
    pub fn open_gate(self: &Arc<Self>, machine: usize) -> io::Result<Gate> {
        // No link leaves from this address, so the port is free there too.
        let inside = |outside: SocketAddr| (self.address_of(127 + machine), outside.port()).into();
        Gate::open(
            (self.address_of(machine), 0).into(),
            inside,
            RoadTo { network: Arc::clone(self), machine },
        )
    }

    /// Where that machine's links must leave from.
    pub fn address_of(&self, machine: usize) -> Ipv4Addr {
        Ipv4Addr::new(127, self.subnet[0], self.subnet[1], 1 + machine as u8)
    }

    /// Anybody else is on a machine that no cut names.
    fn machine_at(&self, address: IpAddr) -> usize {
        (0..127).find(|&machine| address == self.address_of(machine)).unwrap_or(usize::MAX)
    }

    /// Holds all bytes on these paths, until the network heals.
    pub fn cut(&self, paths: impl IntoIterator<Item = Path>) {
        self.cuts.write().expect(NO_PANIC).extend(paths);
    }

    /// Ends all cuts and stalls.
    pub fn heal(&self) {
        self.cuts.write().expect(NO_PANIC).clear();
        self.for_chosen(|_| true, |connection| connection.is_stalled.store(false, Relaxed));
    }

    /// Holds the bytes of the chosen connections, both ways, until the network heals.
    pub fn stall(&self, is_chosen: impl FnMut(Path) -> bool) {
        self.for_chosen(is_chosen, |connection| connection.is_stalled.store(true, Relaxed));
    }

    /// Resets the chosen connections, and loses what is on its way through them.
    pub fn reset(&self, is_chosen: impl FnMut(Path) -> bool) {
        self.for_chosen(is_chosen, |connection| {
            for stream in &*connection.streams {
                let _ = set_socket_linger(stream, Some(Duration::ZERO));
                let _ = stream.shutdown(Shutdown::Read);
            }
        });
    }

    /// Flips one bit in the next bytes that any gate carries and that are enough to hold records.
    pub fn flip_a_bit(&self) {
        self.flips_next.store(true, Relaxed);
    }

    fn connections(&self) -> MutexGuard<'_, Vec<Weak<Connection>>> {
        self.connections.lock().expect(NO_PANIC)
    }

    fn for_chosen(&self, mut is_chosen: impl FnMut(Path) -> bool, act: impl Fn(Arc<Connection>)) {
        let connections = self.connections();
        connections
            .iter()
            .filter_map(Weak::upgrade)
            .filter(|connection| is_chosen(connection.path))
            .for_each(act);
    }

    fn is_cut(&self, path: Path) -> bool {
        self.cuts.read().expect(NO_PANIC).contains(&path)
    }
}

#[cfg(test)]
mod tests {
    use super::*;
    use std::io::{Read, Write};
    use std::net::{TcpListener, TcpStream};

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

    #[test]
    fn calls_wait_out_a_cut_and_cost_no_threads() {
        const CALLS: usize = 100;
        let network = Network::new();
        let gate = network.open_gate(0).unwrap();
        let listener = TcpListener::bind(gate.inside).unwrap();

        network.cut([(0, usize::MAX)]);
        let callers = [(); CALLS].map(|()| TcpStream::connect(gate.outside).unwrap());
        callers.iter().for_each(|mut caller| caller.write_all(b"a").unwrap());
        std::thread::sleep(Duration::from_millis(200));
        listener.set_nonblocking(true).unwrap();
        assert_eq!(listener.accept().unwrap_err().kind(), io::ErrorKind::WouldBlock);

        network.heal();
        listener.set_nonblocking(false).unwrap();
        let ends = [(); CALLS].map(|()| listener.accept().unwrap().0);
        ends.iter().for_each(|mut end| end.read_exact(&mut [0]).unwrap());
        // A thread takes the name of the one that starts it. Other tests may have a few gates too.
        let name = |thread: std::fs::DirEntry| std::fs::read_to_string(thread.path().join("comm")).ok();
        let names = std::fs::read_dir("/proc/self/task").unwrap().flatten().filter_map(name);
        let threads = names.filter(|name| name == "gate\n").count();
        assert!(threads < CALLS, "{threads} threads");
    }

    #[test]
    fn more_than_the_sockets_hold_arrives_whole_but_for_one_bit_and_then_its_end() {
        let network = Network::new();
        let gate = network.open_gate(0).unwrap();
        let listener = TcpListener::bind(gate.inside).unwrap();
        let mut caller = TcpStream::connect(gate.outside).unwrap();
        let (sent, mut received) = (Vec::from_iter((0..32 << 20).map(|at| (at % 251) as u8)), Vec::new());

        network.flip_a_bit();
        std::thread::scope(|scope| {
            scope.spawn(|| caller.write_all(&sent).and_then(|()| caller.shutdown(Shutdown::Write)).unwrap());
            std::thread::sleep(Duration::from_millis(200));
            listener.accept().unwrap().0.read_to_end(&mut received).unwrap();
        });
        let flipped: u32 = sent.iter().zip(&received).map(|(one, other)| (one ^ other).count_ones()).sum();
        assert_eq!((received.len(), flipped), (sent.len(), 1));
    }

    #[test]
    fn a_caller_learns_that_no_node_listens_and_that_a_gate_has_gone() {
        let gate = Network::new().open_gate(0).unwrap();
        let outside = gate.outside;
        assert!(TcpStream::connect(outside).and_then(|mut caller| caller.read_exact(&mut [0])).is_err());
        drop(gate);
        assert_eq!(TcpStream::connect(outside).unwrap_err().kind(), io::ErrorKind::ConnectionRefused);
    }
}
