//! Groups of workers on real clusters.

mod calls;
#[path = "../common/mod.rs"]
mod common;
mod entrusted;
mod faults;
mod fence;
mod job;
mod keyed;
mod listing;
mod loops;
mod membership;
mod ownership;
mod pools;
mod refusals;
mod released;
mod resumed;
mod shapes;

use std::process::{Child, Stdio};
use std::time::Duration;

use farline::{Client, Field, Schema, Table, Type, Update};
use farline_admin::local::LocalCluster;
use farline_group::{Group, Plan, View};

const CLUSTER: &str = "FARLINE_TEST_MEMBER";

/// A group that begins with so many members, and does not wait long for one that is silent.
fn plan(partitions: u32, min_members: u32) -> Plan {
    Plan { min_members, silence: Duration::from_secs(2), window_bytes: 4096, ..Plan::new(partitions) }
}

trait JoinBound {
    /// Joins, and leaves the client bound to the view.
    fn join_bound(&mut self, client: &mut Client) -> farline::Result<Option<View>>;
}

impl JoinBound for Group {
    fn join_bound(&mut self, client: &mut Client) -> farline::Result<Option<View>> {
        client.call_as(None);
        self.join(client).inspect(|view| _ = client.call_as(view.as_ref().map(|view| view.caller)))
    }
}

/// Runs `member` on a thread for each of the plan's first members, once it has joined. The results are by rank.
fn together<T: Send>(
    cluster: &LocalCluster,
    name: &str,
    plan: &Plan,
    member: impl Fn(&mut Group, &mut Client, View) -> T + Sync,
) -> Vec<T> {
    let (cluster, member) = (cluster.name(), &member);
    let start = |number| {
        let mut client = Client::connect(cluster).unwrap();
        Group::create(&mut client, name, "", plan).unwrap();
        let mut group = Group::open(&mut client, name, "", Some(number)).unwrap();
        let view = group.join_bound(&mut client).unwrap().unwrap();
        // The group outlasts the thread, since to leave would fail those who are still in their last call.
        (member(&mut group, &mut client, view), group)
    };
    std::thread::scope(|scope| {
        let threads = Vec::from_iter((0..plan.min_members).map(|number| scope.spawn(move || start(number))));
        let ends = Vec::from_iter(threads.into_iter().map(|thread| thread.join().unwrap()));
        ends.into_iter().map(|(result, _)| result).collect()
    })
}

fn counters(client: &mut Client, name: &str, count: u64) -> (Table, Field<u64>) {
    let table = client.create_table(name, &Schema::new().counter("count", Type::U64), count).unwrap();
    let field = table.field("count").unwrap();
    (table, field)
}

fn counts(client: &mut Client, table: &Table) -> Vec<u64> {
    common::export(client, table).as_chunks().0.iter().map(|&word| u64::from_le_bytes(word)).collect()
}

fn table_names(client: &mut Client, prefix: &str) -> Vec<String> {
    let names = client.tables().unwrap().into_iter().map(|table| table.name().to_owned());
    names.filter(|name| name.starts_with(prefix)).collect()
}

fn join(client: &mut Client, number: u32) -> (Group, View) {
    let mut group = Group::open(client, "group", "", Some(number)).unwrap();
    let view = group.join_bound(client).unwrap().unwrap();
    (group, view)
}

/// The only member of a new group, which no test outwaits.
fn join_alone(client: &mut Client) -> Group {
    Group::create(client, "group", "", &Plan { silence: common::PATIENCE, ..plan(1, 1) }).unwrap();
    join(client, 0).0
}

/// Runs an ignored test as a process of its own, which finds the cluster's name in [`CLUSTER`].
fn start_member(test: &str, cluster: &str) -> Child {
    common::run_again(test).arg("--ignored").env(CLUSTER, cluster).stdout(Stdio::null()).spawn().unwrap()
}

/// Ends the generation as the others would, with no word to any member's thread.
fn drop_guard(client: &mut Client) {
    let guard = client.tables().unwrap().into_iter().find(|table| table.name().starts_with("group/guard-"));
    client.drop_table(&guard.unwrap()).unwrap();
}

fn addition(id: u64, count: Field<u64>) -> Update {
    Update::new().add(id, count, 1).clone()
}
