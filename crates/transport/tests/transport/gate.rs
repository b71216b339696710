//! A gate before an agent, by which a test makes one machine's way to it fail.
//!
//! All links come from one address here. So the machine that is cut off is the only one whose links say that they are
//! a node's, and a gate before an agent stops just those.

use crate::rig::{Client, Node, REGION, eventually, listener};
use farline_transport::{AgentOptions, Disorder, Endpoint, Secret};
use std::io::{self, Read, Write};
use std::net::{Shutdown, SocketAddr, TcpStream};
use std::sync::Arc;
use std::sync::atomic::Ordering::SeqCst;
use std::sync::atomic::{AtomicBool, AtomicUsize};
use std::time::Duration;

/// Where a hello has its flag for nodes.
const NODE_FLAG: (usize, u8) = (17, 2);
const LARGE_PACKET_BYTES: usize = 1000;

#[derive(Default)]
pub struct Gate {
    /// What the machine sends waits, and arrives once this is over.
    pub is_shut: AtomicBool,
    /// Its new links are closed at once.
    pub refuses: AtomicBool,
    /// So are those of all others.
    pub refuses_others: AtomicBool,
    /// Towards the agent and back: whether a link of the machine's stalls for good at its first large packet.
    pub loses_large_packets: [AtomicBool; 2],
    /// For the links of others and for the machine's: how many bytes pass in a second each way, unless it is zero.
    pub rates: [AtomicUsize; 2],
    /// How many of its links have been taken in.
    pub begun: AtomicUsize,
    /// How many of its links have ended, with all that they carried served.
    pub ended: AtomicUsize,
    /// How many links of others have come, and how many of those have ended.
    others: [AtomicUsize; 2],
}

impl Gate {
    /// Reads what may pass next in one direction, which is nothing once the link has ended.
    fn take(&self, mut from: &TcpStream, buffer: &mut [u8], is_cut_off: bool, is_homeward: bool) -> usize {
        let rate = || self.rates[usize::from(is_cut_off)].load(SeqCst);
        // The rate may be set while this waits.
        let _ = from.peek(&mut [0]);
        let room = if rate() == 0 { buffer.len() } else { buffer.len().min(rate() / 50) };
        let length = from.read(&mut buffer[..room]).unwrap_or(0);
        if is_cut_off
            && length > LARGE_PACKET_BYTES
            && self.loses_large_packets[usize::from(is_homeward)].load(SeqCst)
        {
            let _ = io::copy(&mut from, &mut io::sink());
            return 0;
        }
        std::thread::sleep(Duration::from_micros(
            (1_000_000 * length).checked_div(rate()).unwrap_or(0) as u64
        ));
        length
    }

    fn carry(&self, near: &TcpStream, agent: SocketAddr) -> io::Result<()> {
        let mut buffer = vec![0; 1 << 16];
        let mut length = NODE_FLAG.0 + 1;
        (&*near).read_exact(&mut buffer[..length])?;
        let is_cut_off = buffer[NODE_FLAG.0] & NODE_FLAG.1 != 0;
        let refuses = if is_cut_off { &self.refuses } else { &self.refuses_others };
        if refuses.load(SeqCst) {
            return Ok(());
        }
        if is_cut_off { &self.begun } else { &self.others[0] }.fetch_add(1, SeqCst);
        let far = &TcpStream::connect(agent)?;
        [near, far].iter().for_each(|socket| socket.set_nodelay(true).unwrap());
        std::thread::scope(|scope| {
            scope.spawn(|| {
                let mut buffer = vec![0; 1 << 16];
                while let length @ 1.. = self.take(far, &mut buffer, is_cut_off, true)
                    && (&*near).write_all(&buffer[..length]).is_ok()
                {}
                let _ = io::copy(&mut &*far, &mut io::sink());
            });
            while length > 0 {
                while is_cut_off && self.is_shut.load(SeqCst) {
                    std::thread::sleep(Duration::from_millis(5));
                }
                let passed = (&*far).write_all(&buffer[..length]);
                length = passed.map_or(0, |()| self.take(near, &mut buffer, is_cut_off, false));
            }
            let _ = far.shutdown(Shutdown::Write);
        });
        if is_cut_off { &self.ended } else { &self.others[1] }.fetch_add(1, SeqCst);
        Ok(())
    }
}

pub struct Gated {
    pub node: Node,
    pub address: SocketAddr,
    pub gate: Arc<Gate>,
}

impl Gated {
    pub fn start(secret: &Secret) -> Gated {
        let (front, gate) = (listener(), Arc::new(Gate::default()));
        let address = front.local_addr().unwrap();
        let options = AgentOptions {
            secret: secret.clone(),
            advertised: Some(address),
            threads: 1,
            disorder: Disorder::Mild,
        };
        let node = Node::start_with(listener(), options);
        let (agent, shared) = (node.address(), gate.clone());
        std::thread::spawn(move || {
            for near in front.incoming().flatten() {
                let gate = shared.clone();
                std::thread::spawn(move || gate.carry(&near, agent));
            }
        });
        Gated { node, address, gate }
    }

    pub fn shut(&self, is_shut: bool) {
        self.gate.is_shut.store(is_shut, SeqCst);
    }

    pub fn links_of_the_cut_off_machine(&self) -> usize {
        let ended = self.gate.ended.load(SeqCst);
        self.gate.begun.load(SeqCst) - ended
    }

    pub fn bridged_links(&self) -> usize {
        let ended = self.gate.others[1].load(SeqCst);
        self.gate.others[0].load(SeqCst) - ended
    }
}

/// A client of the first of `nodes`, on the machine that is cut off.
pub fn client(secret: &Secret, nodes: &[Gated]) -> Client {
    let mut client = Client::new(nodes[0].address);
    client.endpoint = Endpoint::new(secret.clone().for_node());
    client.endpoint.set_neighbours(nodes.iter().map(|node| (node.address, true)).collect());
    client
}

#[track_caller]
pub fn write_in_the_end(client: &mut Client, word: u64) {
    eventually("it is written", || client.ask(|it| it.write(REGION, 0, &[word]).flush(REGION)).is_ok());
}
