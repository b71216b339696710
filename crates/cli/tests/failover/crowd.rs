//! Clients pile commands on a sequencer that cannot close a cut, and the cluster recovers all the same.

use std::net::SocketAddr;
use std::thread;
use std::time::Duration;

use farline_config::ClusterName;
use farline_protocol::map::{Configuration, Map};
use farline_protocol::wire::message::{self, Command, Request, Response};
use farline_protocol::wire::version::PROTOCOL;
use farline_transport::{Disorder, Endpoint, Secret};
use farline_verbs::{Outbox, Tag};
use rustix::process::Signal;

use crate::common::{self, cluster, connect, signal, stop, wait_until};
use crate::rig::{Numbers, kill, pids, wait_until_whole};

/// More than all the queues of a node hold together.
const COMMANDS: usize = 24_000;
const COMMANDS_PER_BURST: usize = 1000;
const ORDER: Tag = Tag(0);
const REQUEST: Tag = Tag(1);

/// Stands for many workers that keep trying, on one link to the sequencer.
pub struct Crowd {
    endpoint: Endpoint,
    outbox: Outbox,
    sequencer: SocketAddr,
    /// Commands that have had no response of any kind.
    waiting: usize,
}

impl Crowd {
    pub fn new(cluster: &ClusterName, map: &Map) -> Crowd {
        let sequencer = map.members[map.sequencer().index()].address;
        let secret = Secret::from_bytes(cluster.secret().unwrap()).with_cluster(cluster.name_on_links());
        let endpoint = Endpoint::new(secret.with_protocol(PROTOCOL).with_tls(cluster.uses_tls().unwrap()));
        Crowd { endpoint, outbox: Outbox::default(), sequencer, waiting: 0 }
    }

    /// Fills the sequencer's queue, and checks that it still answers what needs no cut.
    pub fn press(&mut self) {
        for _ in 0..COMMANDS / COMMANDS_PER_BURST {
            self.command(COMMANDS_PER_BURST);
        }
        assert!((1..COMMANDS).contains(&self.waiting), "{} commands wait", self.waiting);
        assert!(matches!(self.ask(&Request::Describe(None)), Response::Described(_) | Response::Blocked(_)));
    }

    /// Returns when the sequencer has seen them all.
    fn command(&mut self, count: usize) {
        let (peer, command) = (self.outbox.peer(self.sequencer), Request::Command(Command::Describe));
        (0..count).for_each(|_| self.outbox.rpc(peer, ORDER, &message::encode(&command)));
        self.waiting += count;
        assert!(matches!(self.ask(&Request::Report), Response::Reported(_)));
    }

    fn ask(&mut self, request: &Request) -> Response {
        let (peer, mut response) = (self.outbox.peer(self.sequencer), None);
        self.outbox.rpc(peer, REQUEST, &message::encode(request));
        wait_until("the sequencer answers", || {
            self.endpoint.poll(&mut self.outbox, Duration::from_millis(10), |tag, result| match tag {
                ORDER => self.waiting -= 1,
                _ => {
                    response = Some(message::decode(result.expect("the sequencer takes a request")).unwrap())
                }
            });
            response.is_some()
        });
        response.unwrap()
    }
}

#[test]
fn a_crowd_of_clients_does_not_keep_a_cluster_from_recovering_when_a_rack_comes_back_without_two_nodes() {
    let cluster = cluster(Disorder::Mild);
    let mut client = connect(&cluster);
    let numbers = Numbers::create(&mut client);
    let (map, name) = (wait_until_whole(cluster.name(), 5), cluster.name().parse::<ClusterName>());
    let (nodes, name) = (pids(&map), name.unwrap());
    // The sequencer must miss all three at once. If it missed one first it would seal itself, and queue no commands.
    nodes[..4].iter().copied().for_each(stop);
    signal(nodes[0], Signal::CONT);

    let mut first = Crowd::new(&name, &map);
    first.press();
    drop(first);
    let mut second = Crowd::new(&name, &map);
    wait_until("the commands of those who have gone make room", || {
        second.command(COMMANDS_PER_BURST);
        second.waiting >= 2 * COMMANDS_PER_BURST
    });
    second.press();
    let name = cluster.name();
    thread::scope(|scope| {
        let is_right = || farline_admin::shortfall(name).is_ok_and(|shortfall| shortfall.missing.len() == 3);
        let salvage =
            scope.spawn(move || wait_until("salvage misses only the nodes that are away", is_right));
        while !salvage.is_finished() {
            second.command(1);
            thread::sleep(Duration::from_millis(10));
        }
    });

    second.press();
    kill(&nodes[1..3]);
    signal(nodes[3], Signal::CONT);
    wait_until_whole(cluster.name(), 3);
    numbers.add_one(&mut client).unwrap();
    assert_eq!(numbers.read(&mut client).unwrap(), 2);
}

#[test]
fn a_crowd_of_clients_does_not_keep_a_sealed_sequencer_from_recovering() {
    let cluster = cluster(Disorder::Mild);
    let mut client = connect(&cluster);
    let numbers = Numbers::create(&mut client);
    let (map, name) = (wait_until_whole(cluster.name(), 5), cluster.name().parse::<ClusterName>());
    let (nodes, name) = (pids(&map), name.unwrap());
    nodes[1..4].iter().copied().for_each(stop);

    // One of those had proposed an epoch, and got as far as sealing the sequencer.
    let (mut store, mut epoch) = (name.config_store(), map.epoch);
    wait_until("the proposal is in the configuration store", || {
        let (version, bytes) = store.read().unwrap().unwrap();
        let old = Configuration::from_stored(&bytes).unwrap();
        epoch = old.proposed.next();
        let coordinator = map.members.iter().find(|member| member.pid == nodes[1]).unwrap().id;
        let new = Configuration { proposed: epoch, coordinator, ..old };
        store.swap(Some(version), &new.to_stored()).unwrap().is_some()
    });
    let (mut crowd, base) = (Crowd::new(&name, &map), common::map(cluster.name()).epoch);
    let node = map.members[map.sequencer().index()].id;
    let sealed = crowd.ask(&Request::Seal { node, cluster: map.cluster, base, epoch, known: map.began });
    assert!(matches!(sealed, Response::Sealed(_)), "{sealed:?}");

    (0..COMMANDS / COMMANDS_PER_BURST).for_each(|_| crowd.command(COMMANDS_PER_BURST));
    let response = crowd.ask(&Request::Describe(None));
    assert!(matches!(response, Response::NotNow(_) | Response::Blocked(_)), "{response:?}");
    kill(&nodes[1..3]);
    signal(nodes[3], Signal::CONT);
    thread::scope(|scope| {
        let name = cluster.name();
        let recovery = scope.spawn(move || wait_until_whole(name, 3));
        while !recovery.is_finished() {
            crowd.command(COMMANDS_PER_BURST);
            thread::sleep(Duration::from_millis(10));
        }
    });
    numbers.add_one(&mut client).unwrap();
    assert_eq!(numbers.read(&mut client).unwrap(), 2);
}
