//! A stretch of network that a test can delay, cut and forge.
//!
//! A proof is good for one address only. So that a test can reach an agent both ways, this has the secret, and makes
//! each proof anew for the address that the other end expects.

use crate::handshake::{self, CHALLENGE_BYTES, HELLO_BYTES, PROOF_BYTES};
use crate::rig::{checked, listener};
use farline_verbs::outbox::Header;
use std::io::{Read, Write};
use std::net::{Shutdown, SocketAddr, TcpStream};
use std::sync::{Arc, Mutex};

pub struct Proxy {
    pub address: SocketAddr,
    state: Arc<Mutex<State>>,
}

#[derive(Default)]
struct State {
    /// Each connection's two sockets: towards the endpoint, and towards the agent.
    pipes: Vec<[Arc<TcpStream>; 2]>,
    /// All that has been passed on the first connection, towards the endpoint and towards the agent.
    passed: Arc<Mutex<[Vec<u8>; 2]>>,
    /// While this is set, what endpoints send ends up here.
    captured: Option<Vec<u8>>,
    /// Whether only the first connection is captured.
    spares_later: bool,
    /// Whether the next connection is closed at once.
    refuses_next: bool,
}

impl State {
    fn send(&self, end: usize, bytes: &[u8]) {
        self.passed.lock().unwrap()[end].extend(bytes);
        (&*self.pipes[0][end]).write_all(bytes).unwrap();
    }

    /// Sends a frame that is right for its place on the first connection.
    fn forge(&self, end: usize, header: Header, body: &[u64]) {
        let passed = self.passed.lock().unwrap().clone();
        let mut place = handshake::first_places(&passed[1])[1 - end];
        let mut frames = &passed[end][[CHALLENGE_BYTES, HELLO_BYTES + PROOF_BYTES][end]..];
        while let Some(body_words) = frames.first_chunk().copied().map(u32::from_le_bytes) {
            frames = &frames[32 + 8 * body_words as usize..];
            place = place.wrapping_add(1);
        }
        self.send(end, &checked(header, body, place));
    }

    /// Says whether it took the bytes.
    fn capture(&mut self, near: &TcpStream, bytes: &[u8]) -> bool {
        let is_spared = self.spares_later && !std::ptr::eq(near, &*self.pipes[0][0]);
        self.captured
            .as_mut()
            .filter(|_| !is_spared)
            .map(|captured| captured.extend_from_slice(bytes))
            .is_some()
    }
}

impl Proxy {
    pub fn start(agent: SocketAddr) -> Proxy {
        let listener = listener();
        let proxy = Proxy { address: listener.local_addr().unwrap(), state: Arc::default() };
        let (state, address) = (proxy.state.clone(), proxy.address);
        std::thread::spawn(move || {
            for near in listener.incoming() {
                if std::mem::take(&mut state.lock().unwrap().refuses_next) {
                    continue;
                }
                let pipe = [near.unwrap(), TcpStream::connect(agent).unwrap()].map(Arc::new);
                pipe.iter().for_each(|socket| socket.set_nodelay(true).unwrap());
                let passed = {
                    let mut state = state.lock().unwrap();
                    state.pipes.push(pipe.clone());
                    if state.pipes.len() == 1 { state.passed.clone() } else { Arc::default() }
                };
                let (pipe, state) =
                    (Arc::new(Pipe { ends: pipe, passed, proof: Mutex::default() }), state.clone());
                let home = pipe.clone();
                std::thread::spawn(move || pipe.carry_out(&state));
                std::thread::spawn(move || home.carry_home(address, agent));
            }
        });
        proxy
    }

    pub fn start_capturing(&self) {
        self.state.lock().unwrap().captured = Some(Vec::new());
    }

    /// Captures on the first connection, and lets later ones through.
    pub fn stall(&self) {
        self.state.lock().unwrap().spares_later = true;
        self.start_capturing();
    }

    pub fn refuse_next(&self) {
        self.state.lock().unwrap().refuses_next = true;
    }

    /// Until the result is dropped, nothing reaches the agent on any connection, as though it stood still.
    pub fn freeze(&self) -> impl Sized {
        self.state.lock().unwrap()
    }

    pub fn has_captured(&self) -> bool {
        self.state.lock().unwrap().captured.as_ref().is_some_and(|bytes| !bytes.is_empty())
    }

    pub fn stop_capturing(&self) -> Vec<u8> {
        self.state.lock().unwrap().captured.take().unwrap()
    }

    /// Stops capturing, and passes what was captured on to the first connection's agent, ahead of anything later.
    pub fn release(&self) {
        let mut state = self.state.lock().unwrap();
        let bytes = state.captured.take().unwrap();
        state.send(1, &bytes);
    }

    /// Ends the first connection for the endpoint. The agent is not told.
    pub fn cut(&self) {
        self.state.lock().unwrap().pipes[0][0].shutdown(Shutdown::Both).unwrap();
    }

    pub fn send_to_agent(&self, bytes: &[u8]) {
        self.state.lock().unwrap().send(1, bytes);
    }

    pub fn forge_for_endpoint(&self, header: Header, body: &[u64]) {
        self.state.lock().unwrap().forge(0, header, body);
    }

    pub fn forge_for_agent(&self, header: Header, body: &[u64]) {
        self.state.lock().unwrap().forge(1, header, body);
    }
}

struct Pipe {
    ends: [Arc<TcpStream>; 2],
    passed: Arc<Mutex<[Vec<u8>; 2]>>,
    /// What the agent expects, once it has sent its challenge.
    proof: Mutex<[u8; PROOF_BYTES]>,
}

impl Pipe {
    fn pass(&self, end: usize, bytes: &[u8]) -> std::io::Result<()> {
        self.passed.lock().unwrap()[end].extend(bytes);
        (&*self.ends[end]).write_all(bytes)
    }

    fn carry_out(&self, state: &Mutex<State>) -> std::io::Result<()> {
        let (mut near, mut buffer, mut position) = (&*self.ends[0], [0; 4096], 0);
        while let length @ 1.. = near.read(&mut buffer)? {
            for (byte, position) in buffer[..length].iter_mut().zip(position..HELLO_BYTES + PROOF_BYTES) {
                if position >= HELLO_BYTES {
                    *byte = self.proof.lock().unwrap()[position - HELLO_BYTES];
                }
            }
            position += length;
            if !state.lock().unwrap().capture(near, &buffer[..length]) {
                self.pass(1, &buffer[..length])?;
            }
        }
        Ok(())
    }

    fn carry_home(&self, own: SocketAddr, agent: SocketAddr) -> std::io::Result<()> {
        let (mut far, mut challenge, mut buffer) = (&*self.ends[1], [0; CHALLENGE_BYTES], [0; 8192]);
        far.read_exact(&mut challenge)?;
        let hello = self.passed.lock().unwrap()[1][..HELLO_BYTES].to_vec();
        let advertised = if challenge.ends_with(&handshake::prove("agent", &hello, &challenge, own)) {
            own
        } else {
            agent
        };
        *self.proof.lock().unwrap() = handshake::prove("endpoint", &hello, &challenge, advertised);
        handshake::readdress(&hello, &mut challenge, own);
        self.pass(0, &challenge)?;
        while let length @ 1.. = far.read(&mut buffer)? {
            self.pass(0, &buffer[..length])?;
        }
        Ok(())
    }
}
