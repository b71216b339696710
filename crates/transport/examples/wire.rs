//! Measures the fabric alone on loopback: slots a second from one serving thread, and the idle
//! round trip. Run it with `cargo run --release -p farline-transport --example wire [mild|harsh] [tls]`.

use farline_transport::{Agent, AgentOptions, Disorder, Endpoint, Secret, Waker};
use farline_verbs::{Key, Memory, Outbox, Region, RegionId, Tag};
use std::error::Error;
use std::net::{SocketAddr, TcpListener};
use std::sync::Arc;
use std::time::{Duration, Instant};

const SLOT_WORDS: usize = 16;
const SLOT_BYTES: u64 = 8 * SLOT_WORDS as u64;
const SLOT_COUNT: u64 = 8 << 20;
const REGION: RegionId = RegionId(1);
const KEY: Key = Key(1);
const RUN_TIME: Duration = Duration::from_secs(2);
/// Enough to keep the one serving thread busy.
const ENDPOINT_COUNT: usize = 4;

fn main() -> Result<(), Box<dyn Error>> {
    let disorder: Disorder = std::env::args().nth(1).map_or(Ok(Disorder::Mild), |text| text.parse())?;
    let secret = Secret::generate().with_tls(std::env::args().nth(2).is_some_and(|word| word == "tls"));
    let region = Region::new(SLOT_COUNT * SLOT_BYTES)?;
    region.touch(0..region.bytes());
    let memory = Memory::default();
    memory.register(REGION, Arc::new(region));
    memory.grant(KEY);
    let options = AgentOptions { secret: secret.clone(), advertised: None, threads: 1, disorder };
    let agent = Agent::start(TcpListener::bind("127.0.0.1:0")?, options, memory, Waker::new()?)?;

    for (name, relay) in [("direct", None), ("relayed", Some(agent.address()))] {
        let mut rounds = run_rounds(&secret, agent.address(), relay, 1);
        rounds.sort_unstable();
        println!("idle round trip, {name}: median {:?}", rounds[rounds.len() / 2]);
    }
    for slots in [16, 128, 1024] {
        let rounds: usize = std::thread::scope(|scope| {
            let spawn = |_| scope.spawn(|| run_rounds(&secret, agent.address(), None, slots).len());
            let threads: [_; ENDPOINT_COUNT] = std::array::from_fn(spawn);
            threads.into_iter().map(|thread| thread.join().expect("an endpoint failed")).sum()
        });
        let millions = (rounds * slots) as f64 / RUN_TIME.as_secs_f64() / 1e6;
        println!("{slots:>4} slots a request: {millions:.2} M slots/s");
    }
    Ok(())
}

/// Reads `slots` random slots over and over, one request at a time, and returns how long each took.
fn run_rounds(secret: &Secret, agent: SocketAddr, relay: Option<SocketAddr>, slots: usize) -> Vec<Duration> {
    let (mut endpoint, mut outbox) = (Endpoint::new(secret.clone()), Outbox::default());
    endpoint.set_relay(relay);
    let peer = outbox.peer(agent);
    let mut random = fastrand::Rng::new();
    let (mut rounds, end) = (Vec::new(), Instant::now() + RUN_TIME);
    while let started = Instant::now()
        && started < end
    {
        let offsets = (0..slots).map(|_| random.u64(..SLOT_COUNT) * SLOT_BYTES);
        outbox.request(peer, KEY, Tag(0)).read(REGION, SLOT_WORDS, offsets);
        endpoint.poll(&mut outbox, Duration::MAX, |_, response| {
            response.expect("a read failed");
        });
        rounds.push(started.elapsed());
    }
    rounds
}
