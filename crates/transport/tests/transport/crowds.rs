//! What a machine's clients send to an agent that does not answer does not grow with their number.

use crate::rig::{Client, Node, REGION, eventually, listener};
use farline_transport::{AgentOptions, Disorder, Endpoint, Secret};
use std::net::{SocketAddr, TcpListener, TcpStream};
use std::process::{Command, Stdio};
use std::time::{Duration, Instant};
use std::{env, thread};

const CLIENTS: usize = 100;
const PROCESSES: usize = 4;
const ASKING: Duration = Duration::from_secs(3);
/// A burst of 32 and then at most 40 a second, and as many again over bridges, with room for the jitter.
const RETRIES_MAX: usize = 2 * (32 + 3 * 40) + 50;
/// For a process of clients: the secret, the address to call, and that of a node that works.
const ORDERS_VARIABLE: &str = "CROWD";

/// Clients that each have one request under way, and repeat it at once until it succeeds.
struct Crowd(Vec<Client>);

impl Crowd {
    fn new(secret: &Secret, target: SocketAddr, mut prepare: impl FnMut(&mut Endpoint)) -> Crowd {
        let client = |_| {
            let mut client = Client { endpoint: Endpoint::new(secret.clone()), ..Client::new(target) };
            prepare(&mut client.endpoint);
            client.post(0).flush(REGION);
            client
        };
        Crowd((0..CLIENTS).map(client).collect())
    }

    /// Says whether all have been served.
    fn turn(&mut self) -> bool {
        self.0.retain_mut(|client| {
            let mut outcome = None;
            client.endpoint.poll(&mut client.outbox, Duration::ZERO, |_, it| outcome = Some(it.is_ok()));
            if outcome == Some(false) {
                client.post(0).flush(REGION);
            }
            outcome != Some(true)
        });
        thread::sleep(Duration::from_millis(5));
        self.0.is_empty()
    }

    fn ask_in_vain(&mut self) {
        let started = Instant::now();
        while started.elapsed() < ASKING {
            assert!(!self.turn());
        }
    }
}

fn node_on(listener: TcpListener, secret: &Secret) -> Node {
    let options = AgentOptions {
        secret: secret.clone().for_node(),
        advertised: None,
        threads: 1,
        disorder: Disorder::Mild,
    };
    Node::start_with(listener, options)
}

/// Counts the calls that come while `work` runs, and gives each to `take`.
fn count_calls(listener: &TcpListener, mut take: impl FnMut(TcpStream), work: impl FnOnce() + Send) -> usize {
    rustix::net::listen(listener, 4096).unwrap();
    listener.set_nonblocking(true).unwrap();
    thread::scope(|scope| {
        let (worker, mut calls) = (scope.spawn(work), 0);
        while !worker.is_finished() {
            calls += listener.incoming().map_while(Result::ok).map(&mut take).count();
            thread::sleep(Duration::from_millis(1));
        }
        calls
    })
}

#[test]
fn clients_in_several_processes_call_and_probe_for_a_dead_agent_as_one() {
    if let Ok(orders) = env::var(ORDERS_VARIABLE) {
        let [byte, target, bridge] = Vec::from_iter(orders.split(' '))[..] else { panic!("{orders}") };
        let (secret, target) = (Secret::from_bytes([byte.parse().unwrap(); 32]), target.parse().unwrap());
        let neighbours = vec![(target, true), (bridge.parse().unwrap(), true)];
        return Crowd::new(&secret, target, |it| it.set_neighbours(neighbours.clone())).ask_in_vain();
    }
    let (dead, bridge) = (listener(), node_on(listener(), &Secret::from_bytes([7; 32])));
    let mut command = Command::new(env::current_exe().unwrap());
    command.args(["--exact", thread::current().name().unwrap()]).stdout(Stdio::null());
    command.env(ORDERS_VARIABLE, format!("7 {} {}", dead.local_addr().unwrap(), bridge.address()));
    let calls = count_calls(&dead, drop, || {
        let children = [(); PROCESSES].map(|()| command.spawn().unwrap());
        assert_eq!(children.map(|mut child| child.wait().unwrap().success()), [true; PROCESSES]);
    });
    let first_calls = PROCESSES * CLIENTS;
    assert!((first_calls + 32..first_calls + RETRIES_MAX).contains(&calls), "{calls} calls");
}

#[test]
fn clients_open_few_standbys_to_a_frozen_agent() {
    let (frozen, mut taken) = (listener(), Vec::new());
    let mut crowd = Crowd::new(&Secret::generate(), frozen.local_addr().unwrap(), |_| {});
    let calls = count_calls(
        &frozen,
        |stream| taken.push(stream),
        || {
            let started = Instant::now();
            while started.elapsed() < Duration::from_millis(900) {
                crowd.turn();
            }
        },
    );
    assert!((CLIENTS..CLIENTS + 70).contains(&calls), "{calls} calls");
}

#[test]
fn a_relay_calls_a_dead_agent_as_one_client_would_and_all_are_served_when_it_is_back() {
    let (secret, dead) = (Secret::generate(), listener());
    let relay = node_on(listener(), &secret);
    let mut crowd = Crowd::new(&secret, dead.local_addr().unwrap(), |it| it.set_relay(Some(relay.address())));
    let calls = count_calls(&dead, drop, || crowd.ask_in_vain());
    assert!((32..RETRIES_MAX / 2).contains(&calls), "{calls} calls");
    let _back = node_on(dead, &secret);
    eventually("all are served", || crowd.turn());
}

#[test]
fn a_crowd_that_has_backed_off_is_soon_through_when_its_agent_is_back() {
    let (secret, dead) = (Secret::generate(), listener());
    let mut crowd = Crowd::new(&secret, dead.local_addr().unwrap(), |_| {});
    count_calls(&dead, drop, || crowd.ask_in_vain());
    let (_back, started) = (node_on(dead, &secret), Instant::now());
    eventually("all are served", || crowd.turn());
    // One at a time, they would take ten seconds.
    assert!(started.elapsed() < Duration::from_secs(2), "it took {:?}", started.elapsed());
}

#[test]
fn clients_get_through_a_proxy_that_takes_calls_slowly() {
    let (secret, proxy) = (Secret::generate(), listener());
    let address = proxy.local_addr().unwrap();
    let options = AgentOptions {
        secret: secret.clone(),
        advertised: Some(address),
        threads: 1,
        disorder: Disorder::Mild,
    };
    let node = Node::start_with(listener(), options);
    let (agent, mut crowd) = (node.address(), Crowd::new(&secret, address, |_| {}));
    rustix::net::listen(&proxy, 4096).unwrap();
    let forward = |near: TcpStream| {
        let far = TcpStream::connect(agent).unwrap();
        for (mut from, mut to) in [(near.try_clone().unwrap(), far.try_clone().unwrap()), (far, near)] {
            thread::spawn(move || (std::io::copy(&mut from, &mut to), to.shutdown(std::net::Shutdown::Both)));
        }
        thread::sleep(Duration::from_millis(25));
    };
    // It takes none at first, so that all the first calls have been given up when their turn comes.
    crowd.ask_in_vain();
    crowd.ask_in_vain();
    count_calls(&proxy, forward, || eventually("all are served", || crowd.turn()));
}

#[test]
fn the_calls_to_a_lost_rack_do_not_grow_with_it_and_all_are_served_when_it_is_back() {
    let (secret, rack) = (Secret::generate(), [(); 40].map(|()| listener()));
    let (node, addresses) =
        (node_on(listener(), &secret), rack.each_ref().map(|it| it.local_addr().unwrap()));
    let client = |(target, relay)| {
        let mut client = Client { endpoint: Endpoint::new(secret.clone()), ..Client::new(target) };
        client.endpoint.set_relay(relay);
        client.post(0).flush(REGION);
        client
    };
    let ways = addresses.into_iter().flat_map(|it| [(it, None), (it, Some(node.address()))]);
    let (mut crowd, mut knocker) = (Crowd(ways.map(client).collect()), node.agent.knocker());
    rack.iter().for_each(|it| it.set_nonblocking(true).unwrap());
    let (started, mut calls) = (Instant::now(), 0);
    while started.elapsed() < 2 * ASKING {
        assert!(!crowd.turn() && knocker.take_answered().is_empty());
        addresses.into_iter().for_each(|it| knocker.knock(it));
        calls += rack.iter().map(|it| it.incoming().map_while(Result::ok).count()).sum::<usize>();
    }
    // The clients and the node each have nine calls to an agent before they miss it, and then a budget for all agents.
    assert!(calls < 2 * 9 * rack.len() + 2 * RETRIES_MAX, "{calls} calls");
    let _back = rack.map(|it| node_on(it, &secret));
    eventually("all are served", || crowd.turn());
}
