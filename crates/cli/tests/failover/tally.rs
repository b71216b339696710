//! A table of which the test knows every record, for the tests that lose complete replicas.

use std::collections::BTreeSet;
use std::sync::atomic::{AtomicBool, Ordering::SeqCst};
use std::sync::mpsc;
use std::thread;

use farline::{Client, Completion, Error, Field, Options, Outcome, Schema, Table, Type, Update};
use farline_admin::local::LocalCluster;

use crate::common::{PATIENCE, SetOnDrop, complete};

/// So that each of 64 shards takes four READs of a stream, and a second under the throttle.
pub const LARGE: u64 = 1 << 20;

/// For a test that submits updates, stages its faults without polling, and then requires that all happen.
pub fn patient_options() -> Options {
    Options { timeout: PATIENCE, resend_after_pause: true, ..Options::default() }
}

pub fn patient_client(cluster: &LocalCluster) -> Client {
    Client::connect_with(cluster.name(), patient_options()).unwrap()
}

/// A table of 96-byte records, and what each should hold. None is ever zero.
pub struct Tally {
    pub table: Table,
    pub label: Field<u64>,
    pub total: Field<u64>,
    pub totals: Vec<u64>,
}

impl Tally {
    pub fn create(client: &mut Client, records: u64) -> Tally {
        let schema = Schema::new().plain("label", Type::U64).plain("rest", Type::Bytes(80));
        let table = client.create_table("tally", &schema.counter("total", Type::U64), records).unwrap();
        let bytes: Vec<_> = (0..records).map(|id| (!id).to_le_bytes().repeat(12)).collect();
        client.load(&table, 0, &bytes.concat()).unwrap();
        let (label, total) = (table.field("label").unwrap(), table.field("total").unwrap());
        Tally { table, label, total, totals: (0..records).map(|id| !id).collect() }
    }

    /// The two records that the update with this number takes one from.
    pub fn pair(&self, number: u64) -> [u64; 2] {
        [
            number % self.table.record_count(),
            fastrand::Rng::with_seed(number).u64(..self.table.record_count()),
        ]
    }

    pub fn submit(&self, client: &mut Client, number: u64) {
        let mut update = Update::new();
        self.pair(number).iter().for_each(|&id| _ = update.add(id, self.total, 1u64.wrapping_neg()));
        client.submit_update(number, update).unwrap();
    }

    /// Waits for so many updates, and returns how many of them failed for a lost record.
    pub fn settle(&mut self, client: &mut Client, count: usize) -> usize {
        let mut failures = 0;
        for completion in complete(client, count) {
            match completion {
                Completion::Update { tag, result: Ok(Outcome::Committed) } => {
                    self.pair(tag).iter().for_each(|&id| self.totals[id as usize] -= 1)
                }
                Completion::Update { tag, result: Err(Error::Lost { id, .. }) }
                    if self.pair(tag).contains(&id) =>
                {
                    failures += 1
                }
                other => panic!("{other:?}"),
            }
        }
        failures
    }

    /// Keeps updates in flight from before `body` until after it, and returns how many failed for a lost record.
    pub fn under_load(&mut self, client: &mut Client, body: impl FnOnce()) -> usize {
        const WINDOW: usize = 512;
        let (is_over, (tell, has_begun)) = (&AtomicBool::new(false), mpsc::channel());
        let write = move || {
            let (mut numbers, mut failures, mut tell) = (0.., 0, Some(tell));
            while !is_over.load(SeqCst) {
                let room = WINDOW - client.in_flight();
                numbers.by_ref().take(room).for_each(|number| self.submit(client, number));
                failures += self.settle(client, 1);
                tell.take().inspect(|tell| tell.send(()).unwrap());
            }
            let left = client.in_flight();
            failures + self.settle(client, left)
        };
        thread::scope(|scope| {
            let (writer, end) = (scope.spawn(write), SetOnDrop(is_over));
            has_begun.recv().unwrap();
            body();
            drop(end);
            writer.join().unwrap()
        })
    }

    /// Reads every record, and returns the ids of those that are lost.
    #[track_caller]
    pub fn check(&self, client: &mut Client) -> BTreeSet<u64> {
        let lost: Vec<_> = client.lost_ids(&self.table).unwrap().collect();
        for ids in lost.chunks(1 << 14) {
            ids.iter().for_each(|&id| client.submit_read(id, [self.table.record(id)]).unwrap());
            for completion in complete(client, ids.len()) {
                let Completion::Read { tag, result: Err(Error::Lost { table, id }) } = completion else {
                    panic!("{completion:?}")
                };
                assert_eq!((table.as_str(), id), ("tally", tag));
            }
        }
        let kept: Vec<_> =
            (0..self.table.record_count()).filter(|id| lost.binary_search(id).is_err()).collect();
        for ids in kept.chunks(1 << 14) {
            let records = client.read(&self.table, ids).unwrap();
            for (index, &id) in ids.iter().enumerate() {
                let found = (records.get(index, self.label), records.get(index, self.total));
                assert_eq!(found, (!id, self.totals[id as usize]), "record {id}");
            }
        }
        lost.into_iter().collect()
    }
}
