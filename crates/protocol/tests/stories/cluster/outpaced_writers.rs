//! A writer whose commit takes longer than the combiner will wait for a lock, beside a quick one that wants that lock.

use super::*;
use farline_protocol::Time;
use farline_protocol::client::{Done, Token};
use farline_protocol::model::update::{Action, Change, Outcome, Span, Step};

const TOKEN: Token = Token { serial: 1, tag: 0 };

fn add(table: Shape, id: u64) -> Step {
    Step {
        place: table.place(id),
        operand: 1,
        span: Span::new(8, 8),
        action: Action::Plain(Change::AddInteger),
    }
}

/// The slow writer is 0.5 s away, and sends so many `updates` of so many `records` each. Returns how long they took.
fn outpace(mut rig: Rig, updates: u64, records: u64) -> u64 {
    let table = rig.create(updates * records);
    rig.neighbour();
    rig.add(table);
    rig.client_lag_ms = 500;
    for first in (0..updates).map(|index| index * records) {
        let steps = Vec::from_iter((first..first + records).map(|id| add(table, id)));
        rig.client.update(TOKEN, rig.client_now()..Time::MAX, &steps);
    }
    let (mut slow_left, mut quick_sent, mut quick_done) = (updates, 0, 0);
    let count = |done: Done| assert!(matches!(done, Done::Update(_, Ok(Outcome::Committed))), "{done:?}");
    let took_ms = rig.run_until(60_000, |rig| {
        if slow_left > 0 && quick_done == quick_sent && rig.now_ms.is_multiple_of(100) {
            let now = rig.now();
            rig.neighbour().update(TOKEN, now..Time::MAX, &[add(table, 0)]);
            quick_sent += 1;
        }
        quick_done += std::iter::from_fn(|| rig.neighbour().next_done()).map(count).count() as u64;
        slow_left -= std::iter::from_fn(|| rig.client.next_done()).map(count).count() as u64;
        slow_left == 0 && quick_done == quick_sent
    });
    rig.client_lag_ms = 0;
    rig.client.read(
        TOKEN,
        Time::MAX,
        &Vec::from_iter((0..updates * records).map(|id| table.place(id))),
        None,
    );
    rig.run_until(FAILOVER_MS, |rig| rig.client.has_done());
    let Some(Done::Read(_, Ok(read))) = rig.client.next_done() else { panic!("the read has failed") };
    assert_eq!(read.words(0)[1], 1 + quick_sent);
    assert!((1..read.len()).all(|index| read.words(index)[1] == 1), "some update has not happened just once");
    took_ms
}

#[test]
fn an_update_of_many_records_commits_though_it_cannot_keep_their_locks_for_long_enough() {
    let took_ms = outpace(Rig::with_many_shards(3), 1, 100);
    assert!(took_ms < FAILOVER_MS, "it took {took_ms} ms");
}

#[test]
fn so_does_a_small_one_in_a_large_cluster() {
    let took_ms = outpace(Rig::with_many_shards(17), 1, 2);
    assert!(took_ms < FAILOVER_MS, "it took {took_ms} ms");
}

#[test]
fn so_does_a_backlog_that_is_too_long_to_be_forwarded_as_a_whole() {
    let took_ms = outpace(Rig::with_many_shards(3), 20_000, 1);
    assert!(took_ms < 2 * FAILOVER_MS, "it took {took_ms} ms");
}
