//! Passes acknowledgements from worker to worker, by datagram. They must not travel through the
//! store: one that served every reader the same old state would then never be caught.

use std::io;
use std::net::{SocketAddr, UdpSocket};

use zerocopy::IntoBytes;

/// A worker was told that its beacon holds at least `balance`.
#[derive(Clone, Copy)]
pub struct Acknowledgement {
    pub worker: usize,
    pub balance: u64,
}

/// Opens a socket on the interface that leads to a node: loopback, for a local cluster.
pub fn open_socket(node: SocketAddr) -> io::Result<UdpSocket> {
    // Connecting a datagram socket sends nothing; it only chooses the route.
    let route = UdpSocket::bind(if node.is_ipv4() { "0.0.0.0:0" } else { "[::]:0" })?;
    route.connect(node)?;
    let socket = UdpSocket::bind((route.local_addr()?.ip(), 0))?;
    socket.set_nonblocking(true)?;
    Ok(socket)
}

pub struct Grapevine {
    socket: UdpSocket,
    /// Every worker's address, over all parts.
    workers: Vec<SocketAddr>,
    turn: usize,
}

impl Grapevine {
    pub fn new(socket: UdpSocket, workers: Vec<SocketAddr>) -> Self {
        Self { socket, workers, turn: 0 }
    }

    /// Tells each of the other workers in turn; a worker with no others tells itself.
    pub fn tell(&mut self, acknowledgement: Acknowledgement) {
        self.turn = self.turn % (self.workers.len() - 1).max(1) + 1;
        let listener = self.workers[(acknowledgement.worker + self.turn) % self.workers.len()];
        // A datagram that is lost costs one check, and the report says how many were made.
        let _ = self
            .socket
            .send_to([acknowledgement.worker as u64, acknowledgement.balance].as_bytes(), listener);
    }

    /// The latest acknowledgement that has come, which is the one most likely to be missed.
    pub fn hear(&self) -> Option<Acknowledgement> {
        let mut latest = None;
        let mut message = [0u64; 2];
        while let Ok((length, sender)) = self.socket.recv_from(message.as_mut_bytes()) {
            let worker = message[0] as usize;
            if length == size_of_val(&message) && self.workers.get(worker) == Some(&sender) {
                latest = Some(Acknowledgement { worker, balance: message[1] });
            }
        }
        latest
    }
}
