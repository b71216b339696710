//! An agent with one region, and a blocking way to talk to it.

use farline_transport::{Agent, AgentOptions, Disorder, Endpoint, Secret, Waker};
use farline_verbs::outbox::Header;
use farline_verbs::{Fault, Key, Memory, Outbox, Region, RegionId, Tag, WorkRequest};
use std::net::{SocketAddr, TcpListener};
use std::sync::Arc;
use std::sync::atomic::AtomicBool;
use std::sync::atomic::Ordering::Relaxed;
use std::time::{Duration, Instant};
use zerocopy::IntoBytes;

pub const REGION: RegionId = RegionId(7);
pub const REGION_BYTES: u64 = 1 << 20;
pub const KEY: Key = Key(11);
/// Of the handshake.
pub use farline_transport::VERSION;
/// How long a test waits for what must happen. Only a failing test waits it out.
pub const PATIENCE: Duration = Duration::from_secs(60);

pub type Outcome = Result<Vec<u64>, Fault>;

pub fn secret() -> Secret {
    Secret::from_bytes([42; 32])
}

pub fn listener() -> TcpListener {
    TcpListener::bind("127.0.0.1:0").unwrap()
}

/// A frame as it goes on a link at `place`, with the right checksum for `header` and `body` whatever they say.
pub fn checked(header: Header, body: &[u64], place: u32) -> Vec<u8> {
    let checksum = [header.as_bytes(), body.as_bytes()].map(|bytes| {
        let mut hasher = crc32fast::Hasher::new_with_initial(place);
        hasher.update(bytes);
        hasher.finalize()
    });
    [header.as_bytes(), checksum.as_bytes(), body.as_bytes()].concat()
}

pub struct Node {
    pub agent: Agent,
    pub memory: Memory,
    pub region: Arc<Region>,
    pub waker: Waker,
}

impl Node {
    pub fn start(disorder: Disorder) -> Node {
        Node::start_with(
            listener(),
            AgentOptions { secret: secret(), advertised: None, threads: 2, disorder },
        )
    }

    pub fn start_with(listener: TcpListener, options: AgentOptions) -> Node {
        let (memory, waker) = (Memory::default(), Waker::new().unwrap());
        let region = Arc::new(Region::new(REGION_BYTES).unwrap());
        memory.register(REGION, region.clone());
        memory.grant(KEY);
        let agent = Agent::start(listener, options, memory.clone(), waker.clone()).unwrap();
        Node { agent, memory, region, waker }
    }

    pub fn address(&self) -> SocketAddr {
        self.agent.address()
    }

    pub fn client(&self) -> Client {
        Client::new(self.address())
    }

    /// A client of `target` whose relay is this node.
    pub fn client_of(&self, target: SocketAddr) -> Client {
        let mut client = Client::new(target);
        client.endpoint.set_relay(Some(self.address()));
        client
    }
}

pub struct Client {
    pub endpoint: Endpoint,
    pub outbox: Outbox,
    /// Where the next request or RPC goes.
    pub target: SocketAddr,
    pub key: Key,
    pub responses: Vec<(Tag, Outcome)>,
}

impl Client {
    pub fn new(target: SocketAddr) -> Client {
        Client {
            endpoint: Endpoint::new(secret()),
            outbox: Outbox::default(),
            target,
            key: KEY,
            responses: Vec::new(),
        }
    }

    pub fn post(&mut self, tag: u64) -> WorkRequest<'_> {
        let peer = self.outbox.peer(self.target);
        self.outbox.request(peer, self.key, Tag(tag))
    }

    pub fn rpc(&mut self, tag: u64, message: &[u64]) {
        let peer = self.outbox.peer(self.target);
        self.outbox.rpc(peer, Tag(tag), message);
    }

    pub fn poll(&mut self) {
        self.endpoint.poll(&mut self.outbox, Duration::from_millis(1), |tag, outcome| {
            self.responses.push((tag, outcome.map(<[u64]>::to_vec)));
        });
    }

    pub fn poll_until(&mut self, what: &str, mut done: impl FnMut(&Client) -> bool) {
        eventually(what, || {
            self.poll();
            done(self)
        });
    }

    /// Waits for exactly `count` answers.
    pub fn collect(&mut self, count: usize) -> Vec<(Tag, Outcome)> {
        self.poll_until("the answers arrive", |client| client.responses.len() >= count);
        assert_eq!(self.responses.len(), count);
        std::mem::take(&mut self.responses)
    }

    pub fn outcome(&mut self) -> Outcome {
        self.collect(1).remove(0).1
    }

    pub fn ask(
        &mut self,
        verbs: impl for<'a, 'b> FnOnce(&'a mut WorkRequest<'b>) -> &'a mut WorkRequest<'b>,
    ) -> Outcome {
        verbs(&mut self.post(0));
        self.outcome()
    }

    pub fn flush(&mut self) -> Outcome {
        self.ask(|request| request.flush(REGION))
    }
}

/// Repeats `attempt` until it succeeds.
#[track_caller]
pub fn eventually(what: &str, attempt: impl FnMut() -> bool) {
    assert!(happens_within(PATIENCE, attempt), "waited in vain until {what}");
}

pub fn happens_within(limit: Duration, mut attempt: impl FnMut() -> bool) -> bool {
    let started = Instant::now();
    while !attempt() {
        if started.elapsed() > limit {
            return false;
        }
        std::thread::yield_now();
    }
    true
}

/// Runs `body` while another thread repeats `step`, with a number that counts up from 1.
pub fn meanwhile<T>(mut step: impl FnMut(u64) + Send, body: impl FnOnce() -> T) -> T {
    struct StopOnDrop<'a>(&'a AtomicBool);
    impl Drop for StopOnDrop<'_> {
        fn drop(&mut self) {
            self.0.store(true, Relaxed);
        }
    }
    let stop = AtomicBool::new(false);
    std::thread::scope(|scope| {
        let _stop = StopOnDrop(&stop);
        scope.spawn(|| (1..).take_while(|_| !stop.load(Relaxed)).for_each(&mut step));
        body()
    })
}

/// Asserts that `outcome` is a fault whose text has `words` in it.
#[track_caller]
pub fn assert_fault(outcome: &Outcome, words: &str) {
    let text = outcome.as_ref().map(Vec::len).expect_err(words).to_string();
    assert!(text.contains(words), "`{text}` does not say `{words}`");
}

/// Runs `body` with `rule` out on every thread, by running the calling test in a process of its own.
#[cfg(feature = "sabotage")]
pub fn without(rule: farline_verbs::rules::Rule, body: impl FnOnce()) {
    if !rule.holds() {
        return body();
    }
    let output = std::process::Command::new(std::env::current_exe().unwrap())
        .args(["--exact", std::thread::current().name().unwrap()])
        .env("FARLINE_WITHOUT", format!("{rule:?}"))
        .output()
        .unwrap();
    let report = String::from_utf8_lossy(&output.stdout);
    assert!(output.status.success() && report.contains("1 passed"), "{report}");
}
