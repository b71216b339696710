//! Many writers that are all evicted at once, each with as many outcomes to learn as a writer can have.

use std::sync::Barrier;
use std::sync::atomic::{AtomicU64, Ordering::SeqCst};
use std::thread;
use std::time::Duration;

use farline::{Client, Comparison, Completion, Error, Options, Outcome, Schema, Type, Update};
use farline_admin::Admin;
use farline_protocol::model::limits::FORWARDED_MAX;
use farline_transport::Disorder;

use crate::common::{cluster, connect, wait_until};
use crate::own_process::{has_run_alone, stop_for};

const WRITERS: usize = 160;
const MOST: u64 = WRITERS as u64 - 8;
/// Outcomes are pushed, so a few writers may have been sent all theirs by the stop, and never learn of their eviction.
const EVICTED_MIN: u64 = 120;

#[test]
fn every_one_of_many_writers_that_are_stopped_learns_its_outcomes() {
    if has_run_alone() {
        return;
    }
    let cluster = cluster(Disorder::Mild);
    let mut client = connect(&cluster);
    let table = client.create_table("hot", &Schema::new().plain("value", Type::U64), 1000).unwrap();
    let value = table.field::<u64>("value").unwrap();
    let [committed, unknown, stopped, evicted] = [0; 4].map(AtomicU64::new);
    let take_completions = |writer: &mut Client| {
        writer.poll(Duration::from_millis(5));
        while let Some(Completion::Update { result, .. }) = writer.next_completion() {
            committed.fetch_add(u64::from(matches!(result, Ok(Outcome::Committed))), SeqCst);
            unknown.fetch_add(u64::from(matches!(result, Err(Error::Unknown { .. }))), SeqCst);
        }
    };
    let all_have_stopped = Barrier::new(WRITERS);
    let write = || {
        // With a hook its updates move only in calls, so they are still under way when the last writer is ready.
        let options = Options { on_commit_step: Some(Box::new(drop)), ..Options::default() };
        let mut writer = Client::connect_with(cluster.name(), options).unwrap();
        // So that no outcome is unknown merely because this machine is slow.
        writer.set_timeout(Duration::from_secs(300));
        // The last writer may find the record no longer hot, and forward nothing.
        while writer.counters().forwarded < 2 * FORWARDED_MAX as u64 && stopped.load(SeqCst) < MOST {
            while writer.in_flight() < 2 * FORWARDED_MAX {
                let mut update = Update::new();
                update.require(0, value, Comparison::Less, u64::MAX).add(0, value, 1);
                writer.submit_update(0, update).unwrap();
            }
            take_completions(&mut writer);
        }
        stopped.fetch_add(1, SeqCst);
        if all_have_stopped.wait().is_leader() {
            stop_for(Duration::from_secs(2));
            let mut operator = connect(&cluster);
            wait_until("every writer has been evicted", || {
                operator.status().unwrap().nodes.iter().any(|node| node.activity.writers == Some(0))
            });
        }
        all_have_stopped.wait();
        while writer.in_flight() > 0 {
            take_completions(&mut writer);
        }
        evicted.fetch_add(writer.counters().evictions.min(1), SeqCst);
    };
    thread::scope(|scope| (0..WRITERS).for_each(|_| drop(scope.spawn(write))));
    assert_eq!(unknown.load(SeqCst), 0, "outcomes were forgotten");
    assert!(
        evicted.load(SeqCst) >= EVICTED_MIN,
        "only {evicted:?} writers were evicted with updates under way"
    );
    assert_eq!(client.read(&table, &[0]).unwrap().get(0, value), committed.load(SeqCst));
}
