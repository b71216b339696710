//! What the failover tests share.

use std::process::Command;

use farline::{Client, Field, Outcome, Result, Schema, Table, Type, Update};
use farline_admin::Admin;
use farline_admin::local::{LocalCluster, Site};
use farline_protocol::map::{Cause, Map, Member};
use farline_protocol::model::ids::ShardId;
use rustix::process::{Pid, Signal};
use serde_json::Value;

use crate::common::bench::{Run, number};
use crate::common::{FARLINE, map, signal, stop, wait_until};

/// The fifth promise.
const STALL_MAX_MS: f64 = 5000.0;
/// Enough for every shard to have some.
pub const RECORDS: u64 = 1024;

pub fn farline(cluster: &LocalCluster) -> Command {
    let mut command = Command::new(FARLINE);
    command.env("FARLINE_CLUSTER", cluster.name());
    command
}

/// Returns when `moves` is under way.
pub fn start_load(command: Command, seconds: u32) -> Run {
    let arguments =
        format!("moves --records 100000 --workers 3 --window 64 --warm-up 0.2 --seconds {seconds}");
    let mut run = Run::start(command, &arguments);
    run.await_measuring();
    run
}

/// Every result was right, the audit found nothing lost, and nothing waited longer than is promised.
#[track_caller]
pub fn finish_load(run: Run) -> Value {
    let report = run.finish_clean();
    assert!(number(&report, "moves_per_s") > 0.0);
    assert!(number(&report, "longest_stall_ms") <= STALL_MAX_MS, "{report}");
    report
}

/// The members' processes, the sequencer first.
pub fn pids(map: &Map) -> Vec<u32> {
    let mut pids: Vec<_> = map.members.iter().map(|member| member.pid).collect();
    pids.swap(0, map.sequencer().index());
    pids
}

pub fn active_pids(map: &Map) -> Vec<u32> {
    map.active().map(|member| map.members[member.index()].pid).collect()
}

/// The processes of a shard's serving replicas, the primary first.
pub fn serving_pids(map: &Map, shard: ShardId) -> Vec<u32> {
    map.placement(shard).serving().iter().map(|member| map.members[member.index()].pid).collect()
}

/// Why that process trails, if it is a member and does.
pub fn cause(map: &Map, pid: u32) -> Option<Cause> {
    map.cause(map.indexes().find(|member| map.members[member.index()].pid == pid)?)
}

#[track_caller]
pub fn wait_until_trails(cluster: &str, pid: u32) {
    wait_until("it trails", || cause(&map(cluster), pid).is_some());
}

/// Starts a node at the address of one that has been killed.
pub fn restart(cluster: &mut LocalCluster, victim: &Member) -> u32 {
    let pid = Pid::from_raw(victim.pid as i32).unwrap();
    wait_until("its address is free", || !cluster.directory().has_node(pid));
    cluster.add_node_at(Site { listen: Some(victim.address), ..Site::default() }).unwrap()
}

#[track_caller]
pub fn assert_replicas_agree(client: &mut Client) {
    assert_eq!(client.verify(|_| {}).unwrap().differences, []);
}

pub fn kill(pids: &[u32]) {
    pids.iter().for_each(|&pid| signal(pid, Signal::KILL));
}

pub fn is_whole(map: &Map, members: usize) -> bool {
    let are_all_active = map.members.len() == members && map.active().count() == members;
    are_all_active && map.short_shards() == 0 && !map.is_rebuilding()
}

/// Returns the map that was whole. In the next, a member may have stepped aside.
#[track_caller]
pub fn wait_until_whole(cluster: &str, members: usize) -> Map {
    let mut seen = map(cluster);
    wait_until(&format!("{members} members hold three whole copies"), || {
        seen = map(cluster);
        is_whole(&seen, members)
    });
    seen
}

/// Stops the three replicas of a shard in a whole cluster, and returns the map in which that has caught it.
pub fn stop_every_replica(cluster: &str, members: usize, shard: ShardId) -> Map {
    let mut caught = None;
    wait_until("they have stopped before the map has changed", || {
        let whole = wait_until_whole(cluster, members);
        let victims = serving_pids(&whole, shard);
        victims.iter().copied().for_each(stop);
        caught = Some(map(cluster)).filter(|map| *map == whole);
        if caught.is_none() {
            victims.iter().for_each(|&pid| signal(pid, Signal::CONT));
        }
        caught.is_some()
    });
    caught.unwrap()
}

/// A table in which all records have the same number, which is never zero.
#[derive(Clone)]
pub struct Numbers {
    pub table: Table,
    pub field: Field<u64>,
}

impl Numbers {
    /// They start at 1.
    pub fn create(client: &mut Client) -> Numbers {
        let table =
            client.create_table("numbers", &Schema::new().plain("number", Type::U64), RECORDS).unwrap();
        let numbers = Numbers { field: table.field("number").unwrap(), table };
        numbers.add_one(client).unwrap();
        numbers
    }

    pub fn add_one(&self, client: &mut Client) -> Result<()> {
        let mut update = Update::new();
        (0..RECORDS).for_each(|id| _ = update.add(id, self.field, 1));
        client.update(update).map(|outcome| assert_eq!(outcome, Outcome::Committed))
    }

    #[track_caller]
    pub fn read(&self, client: &mut Client) -> Result<u64> {
        let records = client.read(&self.table, &Vec::from_iter(0..RECORDS))?;
        let numbers: Vec<_> = (0..records.len()).map(|index| records.get(index, self.field)).collect();
        assert!(numbers.iter().all(|&number| number == numbers[0]), "not one state: {numbers:?}");
        Ok(numbers[0])
    }
}
