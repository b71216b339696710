//! Cuts processes off with no special rights. Each node advertises a proxy's address, and a proxy holds back
//! all bytes between the two sides of a cut, as a network that drops packets would. It can also flip a bit.

use std::collections::HashSet;
use std::io::{Read, Write};
use std::net::{Shutdown, SocketAddr, TcpListener, TcpStream};
use std::sync::atomic::{AtomicBool, Ordering::Relaxed};
use std::sync::{Arc, Condvar, Mutex};
use std::{fs, thread};

/// The ports at the near and far ends of a connection.
type Ports = (u16, u16);

#[derive(Default)]
struct Cut {
    nodes: Vec<usize>,
    pids: Vec<u32>,
    /// The connections that those processes made.
    connections: HashSet<Ports>,
}

#[derive(Default)]
pub struct Proxies {
    cut: Mutex<Cut>,
    healed: Condvar,
    flips_next: AtomicBool,
}

impl Proxies {
    /// Starts the proxy of a node, and returns its address.
    pub fn open(self: &Arc<Self>, node: usize, target: SocketAddr) -> SocketAddr {
        let listener = TcpListener::bind((target.ip(), 0)).unwrap();
        let (address, proxies) = (listener.local_addr().unwrap(), self.clone());
        thread::spawn(move || {
            while let Ok((near, source)) = listener.accept() {
                let Ok(far) = TcpStream::connect(target) else { continue };
                let pids = proxies.cut.lock().unwrap().pids.clone();
                let connections = connections_of(&pids);
                proxies.cut.lock().unwrap().connections.extend(connections);
                for (from, to) in [(near.try_clone().unwrap(), far.try_clone().unwrap()), (far, near)] {
                    let proxies = proxies.clone();
                    thread::spawn(move || proxies.carry(node, (source.port(), address.port()), from, to));
                }
            }
        });
        address
    }

    /// Parts `nodes`, and the processes `pids` among which theirs must be, from all others.
    pub fn cut(&self, nodes: Vec<usize>, pids: Vec<u32>) {
        let mut cut = self.cut.lock().unwrap();
        *cut = Cut { connections: connections_of(&pids), nodes, pids };
    }

    pub fn heal(&self) {
        *self.cut.lock().unwrap() = Cut::default();
        self.healed.notify_all();
    }

    /// Flips one bit in the next bytes that any proxy carries and that are enough to hold records.
    pub fn flip_a_bit(&self) {
        self.flips_next.store(true, Relaxed);
    }

    fn carry(&self, node: usize, ports: Ports, mut from: TcpStream, mut to: TcpStream) {
        let _ = to.set_nodelay(true);
        let mut buffer = vec![0; 1 << 16];
        let parted = |cut: &mut Cut| {
            !cut.nodes.is_empty() && cut.nodes.contains(&node) != cut.connections.contains(&ports)
        };
        loop {
            let length = from.read(&mut buffer).unwrap_or(0);
            drop(self.healed.wait_while(self.cut.lock().unwrap(), parted));
            if length >= 256 && self.flips_next.swap(false, Relaxed) {
                buffer[fastrand::usize(..length)] ^= 1 << fastrand::u8(..8);
            }
            if length == 0 || to.write_all(&buffer[..length]).is_err() {
                let _ = to.shutdown(Shutdown::Both);
                return;
            }
        }
    }
}

fn connections_of(pids: &[u32]) -> HashSet<Ports> {
    if pids.is_empty() {
        return HashSet::new();
    }
    let files = pids.iter().flat_map(|pid| fs::read_dir(format!("/proc/{pid}/fd"))).flatten().flatten();
    let links: HashSet<_> = files.flat_map(|file| fs::read_link(file.path())).collect();
    let port = |address: &str| u16::from_str_radix(&address[address.len() - 4..], 16).unwrap();
    // The kernel may skip a line while other sockets come and go, so the list is read twice.
    let lists = [(); 2].map(|()| fs::read_to_string("/proc/net/tcp").unwrap());
    let lines = lists.iter().flat_map(|list| list.lines().skip(1));
    lines
        .map(|line| line.split_whitespace().collect::<Vec<_>>())
        .filter(|columns| links.contains(std::path::Path::new(&format!("socket:[{}]", columns[9]))))
        .map(|columns| (port(columns[1]), port(columns[2])))
        .collect()
}
