//! A link is down in a cluster that can spare neither end. A third machine carries its traffic.

use std::net::{IpAddr, Ipv4Addr, SocketAddr};
use std::path::Path;
use std::sync::{Arc, Mutex};
use std::thread;
use std::time::{Duration, Instant};

use farline::{Outcome, Schema, Type, Update};
use farline_admin::local::{LocalCluster, Plan, Site};
use farline_lab::{Reception, Road, Streams, Way, Wire};
use farline_protocol::model::ids::MemberIndex;

use crate::common::{FARLINE, connect, map};
use crate::proxy;
use crate::rig::{assert_replicas_agree, farline, finish_load, kill, start_load, wait_until_whole};

/// Where the links of workers leave from.
const WORKERS: IpAddr = IpAddr::V4(Ipv4Addr::LOCALHOST);

/// Pairs of a caller and a node, by their machines. Nothing that the first sends reaches the second.
type Cuts = Arc<Mutex<Vec<(IpAddr, IpAddr)>>>;

/// As the caller of a cut, this stands for all new connections. They are never answered, and those that are open go on.
const NEWCOMERS: IpAddr = IpAddr::V4(Ipv4Addr::UNSPECIFIED);

struct RoadTo {
    cuts: Cuts,
    node: IpAddr,
}

impl Road for RoadTo {
    type Wire = Link;

    fn receive(&self, _: IpAddr) -> Reception {
        let is_answered = !self.cuts.lock().unwrap().contains(&(NEWCOMERS, self.node));
        if is_answered { Reception::Now } else { Reception::Never }
    }

    fn wire(&self, caller: IpAddr, _: &Streams) -> Option<Link> {
        Some(Link { cuts: self.cuts.clone(), ends: (caller, self.node) })
    }
}

struct Link {
    cuts: Cuts,
    ends: (IpAddr, IpAddr),
}

impl Wire for Link {
    fn is_held(&self, way: Way) -> bool {
        way == Way::ToNode && self.cuts.lock().unwrap().contains(&self.ends)
    }
}

/// A machine with an address of its own, which others reach through `cuts`.
fn site(cuts: &Cuts) -> Site {
    let site = proxy::site(|node| RoadTo { cuts: cuts.clone(), node });
    let Some(SocketAddr::V4(address)) = site.listen else { unreachable!() };
    Site { source: Some(*address.ip()), ..site }
}

fn start(nodes: usize, cuts: &Cuts) -> LocalCluster {
    let mut cluster =
        LocalCluster::without_nodes(Path::new(FARLINE), Plan { nodes, ..Plan::default() }).unwrap();
    (0..nodes).for_each(|_| _ = cluster.add_node_at(site(cuts)).unwrap());
    cluster.wait_until_serving().unwrap();
    cluster
}

/// `choose` is given the machines, the sequencer's first. Its cuts last for longer than anything may wait.
fn serves_through(route: &str, choose: impl Fn([IpAddr; 3]) -> Vec<(IpAddr, IpAddr)>) {
    let cuts = Cuts::default();
    let cluster = start(3, &cuts);
    let mut command = farline(&cluster);
    command.env("FARLINE_ROUTE", route);
    let load = start_load(command, 9);
    let map = Some(map(cluster.name())).filter(|map| map.makes_cuts());
    let map = map.unwrap_or_else(|| wait_until_whole(cluster.name(), 3));
    *cuts.lock().unwrap() =
        choose([0, 1, 2].map(|rank| map.members[map.witnesses()[rank].index()].address.ip()));
    thread::sleep(Duration::from_secs(7));
    cuts.lock().unwrap().clear();
    finish_load(load);
    wait_until_whole(cluster.name(), 3);
    assert_replicas_agree(&mut connect(&cluster));
}

#[test]
fn workers_that_reach_only_one_node_are_served() {
    serves_through("direct", |[sequencer, second, _]| vec![(WORKERS, sequencer), (WORKERS, second)]);
}

#[test]
fn three_nodes_take_updates_while_the_link_between_two_is_down() {
    serves_through("shared", |[sequencer, second, _]| vec![(sequencer, second), (second, sequencer)]);
}

/// The map still counts five machines. Only that witness can end its epoch, and only with the member that it misses.
#[test]
fn the_last_witness_reaches_the_last_replica_of_a_shard_over_another_node() {
    let cuts = Cuts::default();
    let cluster = start(5, &cuts);
    let mut client = connect(&cluster);
    let table = client.create_table("t", &Schema::new().counter("count", Type::I64), 1000).unwrap();
    let (count, ids) = (table.field::<i64>("count").unwrap(), Vec::from_iter(0..1000));
    let map = wait_until_whole(cluster.name(), 5);
    let is_witness = |member: &MemberIndex| map.witnesses().contains(member);
    let mut holders = map.shards.iter().map(|placement| &placement.holders);
    let holders = holders.find(|holders| holders.iter().filter(|it| is_witness(it)).count() == 2).unwrap();
    let ends = [
        map.witnesses().iter().find(|witness| !holders.contains(witness)),
        holders.iter().find(|holder| !is_witness(holder)),
    ];
    let [witness, replica] = ends.map(|end| map.members[end.unwrap().index()].address.ip());
    *cuts.lock().unwrap() = vec![(witness, replica), (replica, witness)];
    kill(&Vec::from_iter(holders.iter().filter(|it| is_witness(it)).map(|it| map.members[it.index()].pid)));

    let mut update = Update::new();
    ids.iter().for_each(|&id| _ = update.add(id, count, 1));
    assert_eq!(client.update(update).unwrap(), Outcome::Committed);
    let records = client.read(&table, &ids).unwrap();
    assert!((0..ids.len()).all(|index| records.get(index, count) == 1));
    // The witness can copy that shard only from there.
    wait_until_whole(cluster.name(), 3);
}

/// Each survivor reaches only its neighbours in a row, and no client is there to be a ferry.
#[test]
#[ignore = "a known issue: a link is carried by one other machine, and never by two"]
fn the_last_replica_of_a_shard_is_copied_though_the_survivors_form_a_chain() {
    let cuts = Cuts::default();
    let cluster = start(6, &cuts);
    connect(&cluster).create_table("t", &Schema::new().counter("count", Type::I64), 1000).unwrap();
    let map = wait_until_whole(cluster.name(), 6);
    let is_witness = |member: &MemberIndex| map.witnesses().contains(member);
    let mut holders = map.shards.iter().map(|placement| &placement.holders);
    let holders = holders.find(|holders| holders.iter().filter(|it| is_witness(it)).count() == 2).unwrap();
    let mut chain = Vec::from_iter(map.indexes().filter(|it| !(holders.contains(it) && is_witness(it))));
    chain.sort_by_key(|member| (is_witness(member), !holders.contains(member)));
    let machine = |place: usize| map.members[chain[place].index()].address.ip();
    let apart = [(0, 2), (0, 3), (1, 3)].map(|(one, other)| (machine(one), machine(other)));
    *cuts.lock().unwrap() = apart.into_iter().flat_map(|(one, other)| [(one, other), (other, one)]).collect();
    let dead =
        Vec::from_iter(holders.iter().filter(|it| is_witness(it)).map(|it| map.members[it.index()].pid));
    kill(&dead);
    crate::common::wait_until("every shard has three copies again", || {
        let now = crate::common::map(cluster.name());
        let is_alive = |member: MemberIndex| !dead.contains(&now.members[member.index()].pid);
        now.short_shards() == 0 && now.shard_ids().all(|shard| now.complete_replicas(shard).all(is_alive))
    });
}

#[track_caller]
fn within_5_s<T>(call: impl FnOnce() -> T) -> T {
    let began = Instant::now();
    let result = call();
    assert!(began.elapsed() <= Duration::from_secs(5), "it took {:?}", began.elapsed());
    result
}

/// No bridge leads to that member, and only it has the shard. The first client has its view already, and the second is
/// new. The links that the first has carried end with it.
#[test]
fn clients_carry_the_links_of_a_last_replica_that_reaches_no_other_node() {
    let cuts = Cuts::default();
    let cluster = start(5, &cuts);
    let mut client = connect(&cluster);
    let table = client.create_table("t", &Schema::new().counter("count", Type::I64), 1000).unwrap();
    let (count, ids) = (table.field::<i64>("count").unwrap(), Vec::from_iter(0..1000));
    let add = |client: &mut farline::Client| {
        let mut update = Update::new();
        ids.iter().for_each(|&id| _ = update.add(id, count, 1));
        assert_eq!(client.update(update).unwrap(), Outcome::Committed);
    };
    add(&mut client);
    let map = wait_until_whole(cluster.name(), 5);
    let is_witness = |member: &&MemberIndex| map.witnesses().contains(member);
    let mut holders = map.shards.iter().map(|placement| &placement.holders);
    let holders = holders.find(|holders| holders.iter().filter(is_witness).count() == 2).unwrap();
    let machine = |member: MemberIndex| map.members[member.index()].address.ip();
    let lonely = machine(*holders.iter().find(|holder| !is_witness(holder)).unwrap());
    let others = map.indexes().filter(|member| !holders.contains(member)).map(machine);
    *cuts.lock().unwrap() = others.flat_map(|other| [(lonely, other), (other, lonely)]).collect();
    kill(&Vec::from_iter(holders.iter().filter(is_witness).map(|it| map.members[it.index()].pid)));

    for expected in [1, 2] {
        let records = within_5_s(|| client.read(&table, &ids).unwrap());
        assert!((0..ids.len()).all(|index| records.get(index, count) == expected));
        within_5_s(|| add(&mut client));
        drop(client);
        thread::sleep(Duration::from_secs(2));
        client = connect(&cluster);
    }
}

/// `choose` is given the machines, the sequencer's first. Those that it returns take no new connections from then on.
fn a_new_client_is_served(nodes: usize, choose: impl Fn(&[IpAddr]) -> Vec<IpAddr>) {
    let cuts = Cuts::default();
    let cluster = start(nodes, &cuts);
    connect(&cluster).create_table("t", &Schema::new().counter("count", Type::I64), 1000).unwrap();
    let map = wait_until_whole(cluster.name(), nodes);
    let others = map.indexes().filter(|member| !map.witnesses().contains(member));
    let ranks = map.witnesses().iter().copied().chain(others);
    let shut = choose(&Vec::from_iter(ranks.map(|member| map.members[member.index()].address.ip())));
    *cuts.lock().unwrap() = shut.into_iter().map(|machine| (NEWCOMERS, machine)).collect();

    for expected in [1, 2] {
        let mut client = connect(&cluster);
        let table = client.open_table("t").unwrap();
        let (count, ids) = (table.field::<i64>("count").unwrap(), Vec::from_iter(0..1000));
        let mut update = Update::new();
        ids.iter().for_each(|&id| _ = update.add(id, count, 1));
        assert_eq!(client.update(update).unwrap(), Outcome::Committed);
        let records = client.read(&table, &ids).unwrap();
        assert!((0..ids.len()).all(|index| records.get(index, count) == expected));
    }
}

#[test]
fn a_new_client_is_served_while_a_member_takes_no_new_connections() {
    a_new_client_is_served(5, |machines| vec![machines[4]]);
}

#[test]
fn a_new_client_is_served_while_the_sequencer_and_a_witness_take_no_new_connections() {
    a_new_client_is_served(5, |machines| machines[..2].to_vec());
}

#[test]
fn a_new_client_is_served_while_two_of_three_nodes_take_no_new_connections() {
    a_new_client_is_served(3, |machines| machines[..2].to_vec());
}
