//! The redo log on one disk (P2 to P4), and its `receipts` (P5 to P8). Each node of a `Story` writes to a `disk` in memory.
//!
//! Whatever a disk says that it reaches is replayed from what a power cut would leave, and compared with the updates.

mod chains;
mod coming_back;
mod disk;
mod endings;
mod giving_up;
mod holders;
mod mending;
mod receipts;
mod room;
mod sample;
mod syncing;
mod verdicts;

use super::whole_records::add_to;
use super::*;
use disk::Disk;
use farline_protocol::model::ids::{CutNumber, ShardId, TableId};
use farline_protocol::model::reach::{CATALOG, Origin, Reach};
use farline_protocol::model::receipt::DiskId;
use farline_protocol::node::Scan;
use farline_protocol::redo::{self, Catalog, Feed, Sizes, Writer};
use farline_protocol::wire::layout;
use std::collections::BTreeMap;

const RECORDS: u64 = 64;
const SHARD: ShardId = ShardId(0);

/// A base takes 32 pieces, and a file a few syncs.
fn sizes() -> Sizes {
    Sizes {
        queue_bytes: 30_000,
        frame_bytes: 300,
        file_bytes: 2000,
        piece_bytes: 256,
        renewal_bytes_min: u64::MAX,
        ..Sizes::default()
    }
}

struct Story {
    rig: Rig,
    table: Shape,
    disks: BTreeMap<u16, Disk>,
    writers: BTreeMap<u16, Writer>,
    /// The nodes whose writers wait for their disks.
    hung: Vec<u16>,
    /// The cuts that have added one to each record.
    additions: BTreeMap<(TableId, u64), Vec<CutNumber>>,
    updates: u64,
}

impl Story {
    /// Every record is at 1, and that is on the disks of nodes 1, 2 and 3.
    fn new(nodes: u16, sizes: Sizes) -> Story {
        Story::on(Rig::with_settings(nodes, Settings { redo: Some(sizes), ..small_steps() }))
    }

    fn on(mut rig: Rig) -> Story {
        let table = rig.create(RECORDS);
        let (disks, writers, hung, additions) = Default::default();
        let mut story = Story { rig, table, disks, writers, hung, additions, updates: 0 };
        story.add(table, 0..RECORDS);
        story.run(500);
        story
    }

    fn feed(&mut self, node: u16) -> &mut Feed {
        self.rig.host(node).node.feed().expect("it keeps a redo log")
    }

    fn disk(&mut self, node: u16) -> &mut Disk {
        self.disks.entry(node).or_default()
    }

    fn trouble(&mut self, node: u16) -> Option<String> {
        let now = self.rig.now();
        self.feed(node).trouble(now)
    }

    fn origin(&self) -> Origin {
        Origin { cluster: self.rig.map().cluster, history: self.rig.map().history }
    }

    /// The disks have their turns only here, and not while the rig runs by itself.
    fn run(&mut self, milliseconds: u64) {
        for _ in 0..milliseconds {
            self.rig.run(1);
            let (now, sizes) = (self.rig.now(), self.rig.settings.redo.expect("it keeps redo logs"));
            for (&node, host) in self.rig.hosts.iter_mut().filter(|(node, _)| !self.hung.contains(node)) {
                let writer =
                    self.writers.entry(node).or_insert_with(|| Writer::new(sizes, DiskId(host.id.0)));
                let feed = host.node.feed().expect("it keeps a redo log");
                std::iter::from_fn(|| feed.next_parcel()).for_each(|parcel| writer.take(parcel));
                writer.step(now, self.disks.entry(node).or_default());
                feed.hear(writer.report());
            }
        }
    }

    /// Adds one to these records, and returns the cut that has done so.
    fn add(&mut self, table: Shape, ids: impl Iterator<Item = u64> + Clone) -> CutNumber {
        add_to(&mut self.rig, table, ids.clone());
        let offset = table.place(ids.clone().next().expect("it has a record")).offset();
        let stamps = self.rig.hosts.values().filter_map(|host| {
            host.memory.registry().region(layout::table_region(table.table)).map(|region| region.load(offset))
        });
        let cut = CutNumber(stamps.max().expect("some node has it"));
        ids.for_each(|id| self.additions.entry((table.table, id)).or_default().push(cut));
        cut
    }

    /// Each update is spread over the table, so it meets slots that a base has passed and slots that it has not.
    fn update(&mut self, times: u64) -> CutNumber {
        let mut last = CutNumber(0);
        for _ in 0..times {
            self.updates += 1;
            last = self.add(self.table, (self.updates % 7..RECORDS).step_by(7));
            self.run(2);
        }
        last
    }

    /// What a node says that its disk reaches of a shard.
    fn reaches(&mut self, node: u16, shard: ShardId) -> Vec<Reach> {
        self.feed(node).reaches().iter().copied().filter(|reach| reach.shard == shard).collect()
    }

    fn has(&mut self, node: u16, cut: CutNumber) -> bool {
        self.reaches(node, SHARD).iter().any(|reach| reach.has(cut))
    }

    /// From whichever disk has it.
    fn catalog(&self, cut: CutNumber) -> Option<Catalog> {
        self.disks.values().find_map(|disk| {
            let mut disk = disk.after_power_cut();
            let survey = redo::survey(&mut disk).unwrap();
            redo::replay_catalog(&survey, (self.origin(), cut)).ok()
        })
    }

    /// Replays a disk at some of the cuts of each reach that is found on it, and returns those reaches.
    #[track_caller]
    fn assert_sound(&self, disk: &mut Disk) -> Vec<Reach> {
        let survey = redo::survey(disk).unwrap();
        let reaches = survey.reaches(self.origin());
        for &Reach { shard, first, last } in reaches.iter().filter(|reach| reach.shard != CATALOG) {
            let cuts = (first.0..last.0).step_by(1 + (last.0 - first.0) as usize / 6).map(CutNumber);
            for (cut, catalog) in cuts.chain([last]).filter_map(|cut| Some((cut, self.catalog(cut)?))) {
                let replayed = redo::replay(disk, &survey, (self.origin(), cut), catalog, &[shard]).unwrap();
                let mut scan = Scan::of_replayed(&replayed);
                let tables = Vec::from_iter(scan.tables.iter().map(|entry| entry.shape.table));
                let (mut found, mut expected) = (Vec::new(), Vec::new());
                let mut visit = |it: farline_protocol::node::Visited| {
                    let cuts = self.additions.get(&(tables[it.table], it.id)).map_or(&[][..], Vec::as_slice);
                    expected.push([cuts.partition_point(|&added| added <= cut) as u64; 2]);
                    found.push([it.record[0], it.record[11]]);
                };
                while scan.step(&mut visit).unwrap() {}
                assert_eq!(found, expected, "after cut {cut}");
                if replayed.catalog.facts.losses.is_empty() {
                    let count =
                        |it: Shape| (0..it.record_count).filter(|&id| it.place(id).shard() == shard).count();
                    assert_eq!(
                        found.len(),
                        scan.tables.iter().map(|entry| count(entry.shape)).sum::<usize>()
                    );
                }
            }
        }
        reaches
    }

    /// Checks that a power cut now would leave all that the node says of its disk.
    #[track_caller]
    fn assert_true(&mut self, node: u16) {
        let mut disk = self.disk(node).after_power_cut();
        let found = self.assert_sound(&mut disk);
        for said in self.feed(node).reaches() {
            let has_it = |it: &Reach| it.shard == said.shard && it.has(said.first) && it.has(said.last);
            assert!(found.iter().any(has_it), "node {node} says {said:?}, and its disk has {found:?}");
        }
    }
}
