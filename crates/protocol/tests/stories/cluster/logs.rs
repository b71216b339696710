//! The log: where it comes from, and its size in one response and on one node.

use super::*;
use farline_protocol::wire::message::{self, Status};

#[test]
fn a_holder_that_does_not_respond_keeps_no_follower_from_its_log() {
    for (holder, says_that_it_has_it) in [1, 2, 4].into_iter().flat_map(|it| [(it, false), (it, true)]) {
        let mut rig = Rig::new(4);
        let table = rig.create(100);
        rig.freeze(3);
        rig.run_until(1000, |rig| !rig.is_active(3));
        (0..2).for_each(|_| rig.add(table));
        let log_bytes = rig.activity(1).log_bytes;
        rig.hold(move |message| {
            let Some(Request::Log(log)) = message.request() else { return false };
            message.to == holder && !(says_that_it_has_it && log.cursors.is_empty())
        });
        rig.thaw(3);
        rig.run_until(1000, |rig| rig.is_active(3));
        rig.run_until_calm();
        assert_eq!(rig.count_on(3, table), Some(2));
        assert!((1..=log_bytes).contains(&rig.activity(3).totals.bytes_replayed), "the log comes once");
    }
}

#[test]
fn one_cuts_log_that_is_larger_than_a_response_comes_in_several() {
    let mut rig = Rig::new(4);
    let table = rig.create(60_000);
    rig.freeze(3);
    rig.run_until(1000, |rig| !rig.is_active(3));
    (0..2).for_each(|_| rig.add(table));
    // A member that trails is given only the cuts that are known to have settled, and it takes both to fill a response.
    rig.run(100);
    rig.thaw(3);
    rig.run_until_calm();
    let goes_on_within_a_cut = |(_, request): &(_, Request)| matches!(request, Request::Log(log) if log.cursors.iter().any(|it| it.chunks > 0));
    assert!(rig.delivered.iter().any(goes_on_within_a_cut));
    assert_eq!((rig.count_on(3, table), rig.activity(3).totals.bytes_copied), (Some(2), 0));
    rig.run_until(500, |rig| (1..=4).all(|node| rig.activity(node).log_bytes == 0));
}

#[test]
fn half_a_log_has_the_laggard_replaced_and_a_full_one_makes_updates_wait() {
    const BUDGET: u64 = 20_000;
    let mut rig = Rig::with_settings(4, Settings { log_bytes: BUDGET, ..Settings::default() });
    let table = rig.create(4);
    hold_copies_from(&mut rig, table, 0);
    rig.freeze(3);
    let mut commits = 0;
    // The spare has the longest log, since its images count too.
    while rig.activity(4).log_bytes < BUDGET / 2 {
        rig.add(table);
        commits += 1;
        assert_eq!(rig.cause(3), Some(Cause::Late));
    }
    rig.run_until(200, |rig| rig.cause(3) == Some(Cause::Behind));

    // Its successor cannot copy, so the log goes on growing.
    loop {
        rig.begin_adding(table, 0..4);
        commits += 1;
        let limit_ms = rig.now_ms + 1500;
        rig.run_until(1500, |rig| rig.client.has_done() || rig.now_ms == limit_ms);
        assert!(rig.activity(1).log_bytes < BUDGET + BUDGET / 4, "nothing holds the writer back");
        if !rig.client.has_done() {
            break;
        }
        rig.await_commit();
    }
    assert!(rig.activity(1).log_bytes >= BUDGET);
    rig.assert_reads(table, commits - 1);

    rig.release();
    rig.await_commit();
    rig.run_until_calm();
    assert_eq!((rig.map().members.len(), rig.count_on(4, table)), (3, Some(commits)));
    assert_eq!(rig.activity(1).log_bytes, 0);
}

/// Nobody hears it say that it has room again, and it is lost already, so no new map comes to outdate its report.
#[test]
fn a_full_log_on_a_member_that_has_fallen_silent_keeps_no_update_waiting() {
    let mut rig = Rig::new(4);
    let table = rig.create(4);
    hold_copies_from(&mut rig, table, 0);
    rig.freeze(3);
    rig.run_until(7000, |rig| rig.cause(3) == Some(Cause::Lost));
    rig.thaw(3);
    rig.host(3).lag_ms = 300;
    for _ in 0..2000 {
        rig.run(1);
        for message in rig.wire.iter_mut().filter(|message| message.from == 3) {
            if let Body::Response(Ok(words)) = &mut message.body
                && let Ok(Response::Status(status)) = message::decode(words)
            {
                *words = message::encode(&Response::Status(Status { log_percent: 100, ..status }));
            }
        }
    }
    rig.freeze(3);
    rig.begin_adding(table, 0..4);
    rig.run_until(FAILOVER_MS, |rig| rig.client.has_done());
    rig.await_commit();
    rig.run(1000);
    assert_eq!(rig.activity(1).stall, None);
}

#[test]
fn where_members_may_lag_every_holder_logs_a_calm_clusters_changes_until_they_have_settled() {
    for (mut rig, holders) in [(Rig::going_round(8, Settings::default()), 3), (Rig::with_many_shards(8), 0)] {
        let table = rig.create(1);
        // The floors come with the probes.
        rig.hold(|message| matches!(message.request(), Some(Request::Probe(_))));
        rig.add(table);
        assert_eq!((1..=8).filter(|&node| rig.activity(node).log_bytes > 0).count(), holders);
        rig.release();
        rig.run_until(500, |rig| (1..=8).all(|node| rig.activity(node).log_bytes == 0));
    }
}
