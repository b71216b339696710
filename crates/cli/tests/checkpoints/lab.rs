//! A cluster that can lose its power, with two tables whose totals show any mix of two states.

use std::fmt::Debug;
use std::fs;
use std::panic::{self, AssertUnwindSafe};
use std::path::PathBuf;
use std::sync::atomic::{AtomicBool, AtomicU64, Ordering::SeqCst};
use std::thread;
use std::time::Duration;

use farline::{Client, Completion, Outcome, Schema, Table, Type, Update};
use farline_admin::Progress;
use farline_config::ClusterName;
use farline_protocol::map::{Configuration, Map};
use rustix::process::Signal;
use serde_json::Value;

use crate::common::{
    self, Sandbox, SetOnDrop, calm_map, export, has_stepped_aside_since, json, signal, succeed, wait_until,
};

/// Neither fills its last row of shards, and the first takes several steps of a scan in each.
const WIDE_RECORDS: u64 = 200_003;
const NARROW_RECORDS: u64 = 5_001;
const IN_FLIGHT: usize = 500;

/// The cluster is the directory `lab` in the sandbox.
pub struct Lab {
    pub sandbox: Sandbox,
}

/// Counts transfers.
#[derive(Default)]
pub struct Traffic {
    pub submitted: AtomicU64,
    pub acknowledged: AtomicU64,
    is_over: AtomicBool,
}

impl Traffic {
    /// Returns once more transfers have been acknowledged than were under way.
    pub fn await_more(&self) {
        let submitted = self.submitted.load(SeqCst);
        wait_until("transfers are acknowledged", || self.acknowledged.load(SeqCst) > submitted);
    }
}

/// In both, a record starts with a balance and a count of transfers.
pub fn create_tables(client: &mut Client) {
    let narrow = Schema::new().counter("balance", Type::I64).counter("transfers", Type::U64);
    let wide = narrow.clone().plain("filling", Type::Bytes(80));
    client.create_table("narrow", &narrow, NARROW_RECORDS).unwrap();
    let wide = client.create_table("wide", &wide, WIDE_RECORDS).unwrap();
    let mut bytes = vec![0; 96 * WIDE_RECORDS as usize];
    let mut random = fastrand::Rng::with_seed(1);
    bytes.chunks_mut(96).for_each(|record| random.fill(&mut record[16..]));
    client.load(&wide, 0, &bytes).unwrap();
}

/// Whether the report of a checkpoint or a verification has every member, and three replicas of every shard.
pub fn is_full(report: &Value) -> bool {
    report["short_shards"] == 0 && report["absent"].as_array().unwrap().is_empty()
}

/// Runs `work`, and ends it as a signal would once it has reached `stage`.
#[track_caller]
pub fn interrupt<T: Debug>(stage: &str, work: impl FnOnce(&mut dyn FnMut(Progress)) -> T) {
    let ended = panic::catch_unwind(AssertUnwindSafe(|| {
        work(&mut |progress| {
            if progress.stage == stage {
                panic::resume_unwind(Box::new("interrupted"));
            }
        })
    }));
    assert!(ended.is_err(), "it never got as far as {stage}: {ended:?}");
}

fn tables(client: &mut Client) -> [Table; 2] {
    ["narrow", "wide"].map(|name| client.open_table(name).unwrap())
}

impl Lab {
    pub fn new(nodes: usize) -> Lab {
        Lab::in_sandbox(Sandbox::new(), nodes)
    }

    /// For what is different if only checkpoints outlast the nodes.
    pub fn unlogged(nodes: usize) -> Lab {
        Lab::in_sandbox(Sandbox::without_log(), nodes)
    }

    fn in_sandbox(sandbox: Sandbox, nodes: usize) -> Lab {
        let lab = Lab { sandbox };
        lab.up(nodes);
        create_tables(&mut lab.client());
        lab
    }

    pub fn name(&self) -> String {
        self.sandbox.path("lab").to_str().unwrap().to_owned()
    }

    pub fn farline(&self, arguments: &str) -> std::process::Command {
        self.sandbox.farline(&format!("{arguments} --cluster lab"))
    }

    pub fn client(&self) -> Client {
        Client::connect(&self.name()).unwrap()
    }

    pub fn map(&self) -> Map {
        common::map(&self.name())
    }

    pub fn has_map(&self) -> bool {
        let (_, bytes) = self.name().parse::<ClusterName>().unwrap().config_store().read().unwrap().unwrap();
        Configuration::from_stored(&bytes).unwrap().map().is_some()
    }

    /// Runs a checkpoint or a verification until its report `is_full`. One that is not fails the test, unless it
    /// has the excuse that a member stepped aside meanwhile.
    #[track_caller]
    pub fn with_every_member<T: Debug>(
        &self,
        mut step: impl FnMut() -> T,
        is_full: impl Fn(&T) -> bool,
    ) -> T {
        let (first, mut full) = (self.map(), None);
        wait_until("every member has taken part", || {
            let (before, report) = (calm_map(&self.name()), step());
            assert_eq!(before.members, first.members, "the members have changed");
            assert!(
                is_full(&report) || has_stepped_aside_since(&self.name(), &before),
                "nobody trailed: {report:?}"
            );
            full = Some(report).filter(&is_full);
            full.is_some()
        });
        full.unwrap()
    }

    /// Takes a checkpoint of three copies by the command, to replace all that it may, and returns its name.
    #[track_caller]
    pub fn full_checkpoint(&self) -> String {
        let report = self.with_every_member(|| json(&mut self.farline("checkpoint --keep 1")), is_full);
        report["name"].as_str().unwrap().to_owned()
    }

    pub fn up(&self, nodes: usize) -> String {
        succeed(&mut self.farline(&format!("up --nodes {nodes} --disorder harsh")))
    }

    /// Kills every node at once, and returns when all have gone. Only checkpoints are left: the redo logs are removed, and the
    /// store's map says that none were kept.
    pub fn cut_power(&self) {
        let pids = self.sandbox.processes();
        pids.iter().for_each(|&pid| signal(pid, Signal::KILL));
        self.sandbox.await_end_of(&pids);
        let disks = fs::read_dir(self.sandbox.path("lab/data")).into_iter().flatten().flatten();
        disks.for_each(|disk| _ = fs::remove_dir_all(disk.path().join("redo")));
        let mut store = self.name().parse::<ClusterName>().unwrap().config_store();
        if let Ok(Some((version, bytes))) = store.read() {
            let unlogged =
                String::from_utf8(bytes).unwrap().replace(r#""keeps_log":true"#, r#""keeps_log":false"#);
            store.swap(Some(version), unlogged.as_bytes()).unwrap().expect("no node is left to change it");
        }
    }

    /// What a restore is given for the last confirmed checkpoint.
    pub fn last(&self) -> Option<String> {
        Some(common::last_checkpoint(&self.sandbox.path("")))
    }

    pub fn disk(&self, node: usize) -> PathBuf {
        self.sandbox.path(&format!("lab/data/node-{node}"))
    }

    /// The checkpoints of which a node has a folder.
    pub fn folders(&self, node: usize) -> Vec<String> {
        let names = fs::read_dir(self.disk(node)).unwrap().map(|entry| entry.unwrap().file_name());
        let names = names.filter(|name| name != "redo");
        names.map(|name| name.to_str().unwrap().strip_prefix("checkpoint-").unwrap().to_owned()).collect()
    }

    pub fn file(&self, node: usize, checkpoint: &str, name: &str) -> PathBuf {
        self.disk(node).join(format!("checkpoint-{checkpoint}/{name}"))
    }

    /// Every byte of both tables.
    pub fn contents(&self) -> [Vec<u8>; 2] {
        let mut client = self.client();
        assert_eq!(client.tables().unwrap().len(), 2);
        tables(&mut client).map(|table| export(&mut client, &table))
    }

    /// How many transfers the tables hold. Fails the test unless each is there whole.
    pub fn transfers(&self) -> u64 {
        let sum = |bytes: &[u8], record_bytes: usize, offset: usize| {
            let field = |record: &[u8]| i64::from_le_bytes(record[offset..][..8].try_into().unwrap());
            bytes.chunks(record_bytes).map(field).sum::<i64>()
        };
        let [narrow, wide] = self.contents();
        assert_eq!(sum(&narrow, 16, 0) + sum(&wide, 96, 0), 0, "the balances do not add up");
        assert_eq!(sum(&narrow, 16, 8), sum(&wide, 96, 8), "the tables are from different states");
        sum(&wide, 96, 8) as u64
    }

    /// Lets some transfers happen, so that the tables differ from every earlier state.
    pub fn change_tables(&self) {
        self.under_load(|_| {});
    }

    /// Runs `test` while transfers go from one table to the other.
    pub fn under_load<T>(&self, test: impl FnOnce(&Traffic) -> T) -> T {
        let traffic = Traffic::default();
        thread::scope(|scope| {
            let _end = SetOnDrop(&traffic.is_over);
            scope.spawn(|| transfer(&mut self.client(), &traffic));
            traffic.await_more();
            test(&traffic)
        })
    }
}

fn transfer(client: &mut Client, traffic: &Traffic) {
    let (tables, mut random) = (tables(client), fastrand::Rng::with_seed(2));
    let fields = tables.map(|table| {
        (
            table.record_count(),
            table.field::<i64>("balance").unwrap(),
            table.field::<u64>("transfers").unwrap(),
        )
    });
    while client.in_flight() > 0 || !traffic.is_over.load(SeqCst) {
        while client.in_flight() < IN_FLIGHT && !traffic.is_over.load(SeqCst) {
            let (mut update, amount) = (Update::new(), random.i64(1..1000));
            for ((count, balance, transfers), amount) in fields.into_iter().zip([amount, -amount]) {
                update.add(random.u64(..count), balance, amount).add(random.u64(..count), transfers, 1);
            }
            traffic.submitted.fetch_add(1, SeqCst);
            client.submit_update(0, update).unwrap();
        }
        client.poll(Duration::from_millis(10));
        while let Some(completion) = client.next_completion() {
            assert!(
                matches!(completion, Completion::Update { result: Ok(Outcome::Committed), .. }),
                "{completion:?}"
            );
            traffic.acknowledged.fetch_add(1, SeqCst);
        }
    }
}
