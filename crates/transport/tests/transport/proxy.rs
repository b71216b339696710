//! A stretch of network that a test can delay, cut and forge.

use crate::rig::listener;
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
    /// While this is set, what endpoints send ends up here.
    captured: Option<Vec<u8>>,
    /// Whether only the first connection is captured.
    spares_later: bool,
    /// Whether the next connection is closed at once.
    refuses_next: bool,
}

impl State {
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
        let state = proxy.state.clone();
        std::thread::spawn(move || {
            for near in listener.incoming() {
                if std::mem::take(&mut state.lock().unwrap().refuses_next) {
                    continue;
                }
                let pipe = [near.unwrap(), TcpStream::connect(agent).unwrap()].map(Arc::new);
                pipe.iter().for_each(|socket| socket.set_nodelay(true).unwrap());
                state.lock().unwrap().pipes.push(pipe.clone());
                let ([near, far], state) = (pipe.clone(), state.clone());
                std::thread::spawn(move || forward(&near, &far, &state));
                std::thread::spawn(move || std::io::copy(&mut &*pipe[1], &mut &*pipe[0]));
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
        (&*state.pipes[0][1]).write_all(&bytes).unwrap();
    }

    /// Ends the first connection for the endpoint. The agent is not told.
    pub fn cut(&self) {
        self.state.lock().unwrap().pipes[0][0].shutdown(Shutdown::Both).unwrap();
    }

    pub fn send_to_endpoint(&self, bytes: &[u8]) {
        (&*self.state.lock().unwrap().pipes[0][0]).write_all(bytes).unwrap();
    }

    pub fn send_to_agent(&self, bytes: &[u8]) {
        (&*self.state.lock().unwrap().pipes[0][1]).write_all(bytes).unwrap();
    }
}

fn forward(mut near: &TcpStream, mut far: &TcpStream, state: &Mutex<State>) {
    let mut buffer = [0; 4096];
    while let Ok(length @ 1..) = near.read(&mut buffer) {
        if state.lock().unwrap().capture(near, &buffer[..length]) {
            continue;
        }
        if far.write_all(&buffer[..length]).is_err() {
            return;
        }
    }
}
