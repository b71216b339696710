//! Updates that compete for locks: none starves, and a paused holder delays only those that need it.

use std::sync::mpsc::Sender;
use std::thread::{self, JoinHandle};
use std::time::{Duration, Instant};

use farline::{Client, Comparison, Completion, Field, Options, Outcome, Schema, Table, Type, Update};
use farline_admin::local::LocalCluster;
use farline_protocol::model::limits::FORWARDED_MAX;
use farline_protocol::timing;
use farline_transport::Disorder;

use crate::common::bank::Bank;
use crate::common::{
    cluster, complete, connect, has_stepped_aside_since, map, pausing_with_locks, wait_until,
};

/// The load stops only when the wide updates are through, so a starved one times out.
#[test]
fn an_update_of_500_hot_records_is_not_starved() {
    const ACCOUNTS: u64 = 500;
    const WIDE_UPDATES: u64 = 20;
    let cluster = cluster(Disorder::Harsh);
    let mut client = connect(&cluster);
    let bank = Bank::open(&mut client, "accounts", ACCOUNTS);
    let mut wide_updates = 0;
    bank.under_load(&cluster, 6, |_| {
        wait_until("enough wide updates have lost to the load", || {
            let mut interest = Update::new();
            for id in 0..ACCOUNTS {
                interest.require(id, bank.balance, Comparison::GreaterOrEqual, 0).add(id, bank.balance, 1);
            }
            assert_eq!(client.update(interest).unwrap(), Outcome::Committed);
            wide_updates += 1;
            client.counters().forwarded >= WIDE_UPDATES
        })
    });
    let balances = bank.balances(&mut client, None, 0..ACCOUNTS).unwrap();
    assert_eq!(balances.iter().sum::<i64>(), ACCOUNTS as i64 * (Bank::OPENING_BALANCE + wide_updates));
}

const HELD: u64 = 0;
const SHARED: u64 = 1;
const COLD: u64 = 2;

/// A table whose record [`HELD`] is locked by a writer that stands still.
struct Scene {
    table: Table,
    plain: Field<u64>,
    wake: Sender<()>,
    /// It ends with how often it was evicted.
    holder: JoinHandle<u64>,
}

impl Scene {
    fn new(cluster: &LocalCluster, client: &mut Client) -> Scene {
        let schema = Schema::new().plain("plain", Type::U64).counter("counter", Type::U64);
        let table = client.create_table(&format!("scene-{}", fastrand::u64(..)), &schema, 3).unwrap();
        let plain = table.field("plain").unwrap();
        let (options, has_locked, wake) = pausing_with_locks();
        let name = cluster.name().to_owned();
        let holder = thread::spawn(move || {
            let mut holder = Client::connect_with(&name, options).unwrap();
            assert_eq!(holder.update(raise(plain, &[HELD])).unwrap(), Outcome::Committed);
            holder.counters().evictions
        });
        has_locked.recv().unwrap();
        Scene { table, plain, wake, holder }
    }

    /// Submits updates that need the held lock and [`SHARED`], and returns those that end before
    /// `forwarded` of them are with the combiner.
    fn queue_up(&self, client: &mut Client, count: usize, forwarded: usize) -> Vec<Completion> {
        let (goal, mut early) = (client.counters().forwarded + forwarded as u64, Vec::new());
        (0..count as u64)
            .for_each(|tag| client.submit_update(tag, raise(self.plain, &[HELD, SHARED])).unwrap());
        while client.counters().forwarded < goal && early.is_empty() {
            client.poll(Duration::from_millis(1));
            early.extend(client.next_completion());
        }
        early
    }

    /// Wakes the holder, and checks that its update, the `count` that were queued up and `others` on
    /// [`SHARED`] each happen once. Returns how often the holder was evicted.
    fn finish(self, client: &mut Client, mut ended: Vec<Completion>, count: usize, others: u64) -> u64 {
        drop(self.wake);
        ended.extend(complete(client, count - ended.len()));
        assert!(
            ended.iter().all(|end| matches!(end, Completion::Update { result: Ok(Outcome::Committed), .. }))
        );
        let evictions = self.holder.join().unwrap();
        let records = client.read(&self.table, &[HELD, SHARED]).unwrap();
        assert_eq!(
            [0, 1].map(|index| records.get(index, self.plain)),
            [count as u64 + 1, count as u64 + others]
        );
        evictions
    }
}

/// Adds 1 to `field` in each of the records.
fn raise(field: Field<u64>, ids: &[u64]) -> Update {
    let mut update = Update::new();
    ids.iter().for_each(|&id| _ = update.add(id, field, 1));
    update
}

/// If any bystander had to wait for the holder, it would get through only by the holder's eviction. A
/// busy machine can cause that too, so the scene is played until they are all through without one.
#[test]
fn a_paused_holder_delays_no_read_and_only_the_updates_that_need_its_lock() {
    let cluster = cluster(Disorder::Harsh);
    let (mut client, mut stranger) = (connect(&cluster), connect(&cluster));
    wait_until("the bystanders are through while the holder still has its lock", || {
        let scene = Scene::new(&cluster, &mut client);
        let mut ended = scene.queue_up(&mut client, 1, 1);
        let (counter, mut on_shared, mut all_forwarded) = (scene.table.field("counter").unwrap(), 0, true);
        for bystander in [&mut client, &mut stranger] {
            // The combiner holds the shared record for the update that waits, so these go to it as well.
            let forwarded = bystander.counters().forwarded;
            for _ in 0..4 {
                assert_eq!(bystander.update(raise(scene.plain, &[SHARED])).unwrap(), Outcome::Committed);
                on_shared += 1;
            }
            all_forwarded &= bystander.counters().forwarded > forwarded;
            for update in [raise(scene.plain, &[COLD]), raise(counter, &[HELD])] {
                assert_eq!(bystander.update(update).unwrap(), Outcome::Committed);
            }
        }
        let records = stranger.read(&scene.table, &[HELD, SHARED, COLD]).unwrap();
        let [held, shared, cold] = [0, 1, 2].map(|index| records.get(index, scene.plain));
        assert_eq!((shared - held, cold, records.get(0, counter)), (on_shared, 2, 2));
        ended.extend(client.next_completion());
        let overtook_the_holder = held > 0 || !ended.is_empty();
        let evicted = scene.finish(&mut client, ended, 1, on_shared) > 0;
        assert!(evicted || !overtook_the_holder, "an update ran without its lock");
        all_forwarded && !evicted
    });
}

#[test]
fn updates_beyond_a_writers_share_of_the_combiner_wait_their_turn() {
    const COUNT: usize = 3 * FORWARDED_MAX;
    let cluster = cluster(Disorder::Mild);
    let mut client = connect(&cluster);
    wait_until("the writer's share was full behind the holder", || {
        let scene = Scene::new(&cluster, &mut client);
        let early = scene.queue_up(&mut client, COUNT, FORWARDED_MAX);
        let was_full = early.is_empty();
        scene.finish(&mut client, early, COUNT, 0);
        was_full
    });
}

/// The first drop of an epoch evicts every writer at once, so the holder's lock is not freed first. A later one would wait
/// for the updates, so each scene has a cluster of its own. Only a new map, or the holder's own eviction, can spoil one.
#[test]
fn updates_that_wait_in_the_combiner_when_their_writer_is_evicted_happen_once() {
    const COUNT: usize = 100;
    wait_until("the combiner has dropped an evicted writer's updates", || {
        let cluster = cluster(Disorder::Harsh);
        // With an observer it moves only in calls, and so sends nothing again before the dropper has looked.
        let options = Options { on_commit_step: Some(Box::new(|_| ())), ..Options::default() };
        let (mut client, mut dropper) =
            (Client::connect_with(cluster.name(), options).unwrap(), connect(&cluster));
        let spare = dropper.create_table("spare", &Schema::new().plain("value", Type::U8), 1).unwrap();
        let (before, began) = (map(cluster.name()), Instant::now());
        let scene = Scene::new(&cluster, &mut client);
        let early = scene.queue_up(&mut client, COUNT, COUNT);
        // Its batches close in order, so after this the combiner has the others.
        assert_eq!(client.update(raise(scene.plain, &[COLD])).unwrap(), Outcome::Committed);
        dropper.drop_table(&spare).unwrap();
        let took_too_long = began.elapsed() >= timing::PATIENCE;
        // This takes the holder's stale lock, and would be behind them had they stayed in the combiner.
        let mut behind = Update::new();
        behind.add(HELD, scene.plain, 0);
        assert_eq!(dropper.update(behind).unwrap(), Outcome::Committed);
        let abandoned = dropper.read(&scene.table, &[SHARED]).unwrap().get(0, scene.plain) == 0;
        scene.finish(&mut client, early, COUNT, 0);
        assert!(
            abandoned || took_too_long || has_stepped_aside_since(cluster.name(), &before),
            "the combiner has kept an evicted writer's updates"
        );
        abandoned
    });
}
