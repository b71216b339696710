//! Who is set aside, and when it comes back.

use super::*;
use farline_protocol::model::ids::{MemberIndex, ShardId};

/// Runs for so long with one update after another.
fn work(rig: &mut Rig, table: Shape, milliseconds: u64) {
    let end_ms = rig.now_ms + milliseconds;
    while rig.now_ms < end_ms {
        rig.add(table);
    }
}

#[test]
fn a_frozen_member_trails_within_half_a_second_and_is_replaced_only_after_five() {
    for frozen in [1, 2, 5] {
        let mut rig = Rig::with_many_shards(5);
        rig.create(256);
        rig.freeze(frozen);
        let waited_ms = rig.run_until(500, |rig| rig.cause(frozen) == Some(Cause::Late));
        assert!(waited_ms >= 200, "{waited_ms} ms");
        rig.run(4900 - waited_ms);
        assert!(rig.maps.len() == 2 && !rig.map().is_rebuilding() && rig.map().short_shards() == 0);
        rig.run_until(1000, |rig| rig.cause(frozen) == Some(Cause::Lost));
        rig.run_until_calm();
        assert_eq!((rig.map().members.len(), rig.ever_trailed()), (4, vec![frozen]));
    }
}

#[test]
fn a_member_that_is_replaced_for_being_steadily_late_is_not_taken_back_until_it_is_prompt_again() {
    let mut rig = Rig::new(5);
    let table = rig.create(4);
    rig.host(3).lag_ms = 400;
    work(&mut rig, table, 1500);
    assert_eq!(rig.cause(3), Some(Cause::Late));
    work(&mut rig, table, 10_000);
    assert!(rig.maps[1..].iter().all(|(_, map)| map.active().count() == 4));
    assert_eq!((rig.maps.len(), rig.map().members.len()), (4, 4));
    rig.host(3).lag_ms = 0;
    work(&mut rig, table, 1500);
    assert!(rig.is_active(3) && rig.ever_trailed() == [3]);
}

#[test]
fn a_member_that_is_steadily_late_trails_until_it_is_prompt_again() {
    for (late, lag_ms) in [(5, 20), (2, 60), (1, 60), (3, 280)] {
        let mut rig = Rig::new(5);
        let table = rig.create(4);
        rig.host(late).lag_ms = lag_ms;
        work(&mut rig, table, 1500);
        assert_eq!(rig.cause(late), Some(Cause::Late), "{lag_ms} ms");
        work(&mut rig, table, 10_000);
        assert_eq!(rig.maps.len(), 2, "it was taken back while it was {lag_ms} ms late");
        rig.host(late).lag_ms = 0;
        work(&mut rig, table, 1500);
        assert!(rig.is_active(late) && rig.ever_trailed() == [late]);
    }
}

#[test]
fn a_member_that_keeps_pausing_trails_and_one_that_pauses_now_and_then_does_not() {
    for (pause_ms, period_ms, trails) in [(100, 200, true), (150, 5000, false), (10, 500, false)] {
        let mut rig = Rig::new(5);
        while rig.now_ms < 15_000 {
            rig.freeze(4);
            rig.run(pause_ms);
            rig.thaw(4);
            rig.run(period_ms - pause_ms);
        }
        assert_eq!(rig.maps.len(), 1 + usize::from(trails), "{pause_ms} ms of every {period_ms}");
        assert_eq!(rig.is_active(4), !trails);
    }
}

#[test]
fn nobody_trails_when_all_are_slow_alike() {
    for lag_ms in [10, 100, 300] {
        let mut rig = Rig::new(5);
        let table = rig.create(4);
        rig.hosts.values_mut().for_each(|host| host.lag_ms = lag_ms);
        work(&mut rig, table, 15_000);
        assert_eq!(rig.ever_trailed(), [0u16; 0], "with {lag_ms} ms");
    }
}

/// As on a host that keeps taking the cores away.
#[test]
fn where_every_machine_is_erratic_a_short_pause_is_no_evidence_but_a_long_one_is() {
    let (mut rig, mut random) = (Rig::new(5), fastrand::Rng::with_seed(1));
    let mut run_erratically = |rig: &mut Rig, milliseconds: u64| {
        for _ in 0..milliseconds / 50 {
            (1..=5).for_each(|node| rig.host(node).lag_ms = random.u64(..60));
            rig.run(50);
        }
    };
    for paused in (1..=5).cycle().take(10) {
        run_erratically(&mut rig, 1500);
        rig.freeze(paused);
        run_erratically(&mut rig, 350);
        rig.thaw(paused);
    }
    assert_eq!(rig.ever_trailed(), [0u16; 0]);
    rig.freeze(3);
    run_erratically(&mut rig, 1300);
    assert_eq!(rig.ever_trailed(), [3]);
}

#[test]
fn two_slow_machines_of_five_trail_and_no_more_if_three_are_slow() {
    for slow in [&[2, 5][..], &[3, 4, 5]] {
        let mut rig = Rig::new(5);
        let table = rig.create(4);
        slow.iter().for_each(|&node| rig.host(node).lag_ms = 60);
        work(&mut rig, table, 10_000);
        let trailing = rig.ever_trailed();
        assert!(trailing.len() == 2 && trailing.iter().all(|it| slow.contains(it)), "{trailing:?} trailed");
        assert_eq!(rig.map().active().count(), 3);
    }
}

#[test]
fn two_slow_machines_of_the_last_three_are_compared_with_those_that_trail() {
    let mut rig = Rig::new(5);
    for _ in 0..2 {
        rig.run_until_calm();
        [4, 5].into_iter().for_each(|node| rig.freeze(node));
        rig.run_until(500, |rig| !rig.is_active(4) && !rig.is_active(5));
        [4, 5].into_iter().for_each(|node| rig.thaw(node));
    }
    [2, 3].into_iter().for_each(|node| rig.host(node).lag_ms = 400);
    rig.run_until(3000, |rig| !rig.is_active(2) && !rig.is_active(3));
}

#[test]
fn a_shard_whose_replicas_are_all_late_gets_another_so_that_all_three_can_trail() {
    let mut rig = Rig::with_many_shards(7);
    let table = rig.create(512);
    let number = |member: &MemberIndex| rig.map().members[member.index()].address.port();
    let late: Vec<_> = rig.map().placement(ShardId(1)).holders.iter().map(number).collect();
    let shared =
        rig.map().shards.iter().filter(|it| it.holders.iter().all(|it| late.contains(&number(it)))).count();
    late.iter().for_each(|&node| rig.host(node).lag_ms = 60);
    work(&mut rig, table, 4000);
    assert!(late.iter().all(|&node| rig.cause(node) == Some(Cause::Late)));
    let replicas = |rig: &Rig| rig.map().shards.iter().flat_map(|it| it.replicas()).count();
    assert_eq!(replicas(&rig), 3 * rig.map().shards.len() + shared, "no other shard is copied");

    late.iter().for_each(|&node| rig.host(node).lag_ms = 0);
    rig.run_until_calm();
    assert_eq!(replicas(&rig), 3 * rig.map().shards.len());
}

#[test]
fn only_a_few_machines_trail_for_being_late_but_a_silent_one_always_does() {
    let mut rig = Rig::new(12);
    let table = rig.create(4);
    for late in 7..=11 {
        rig.host(late).lag_ms = 60;
        work(&mut rig, table, 5000);
    }
    assert_eq!(rig.ever_trailed(), [7, 8, 9]);
    rig.freeze(12);
    rig.run_until(1500, |rig| !rig.is_active(12));
}

#[test]
fn a_slowness_that_goes_with_being_the_sequencer_seldom_changes_the_map() {
    let mut rig = Rig::new(6);
    while rig.now_ms < 30_000 {
        let sequencer = rig.map().members[rig.map().sequencer().index()].address.port();
        (1..=6).for_each(|node| rig.host(node).lag_ms = if node == sequencer { 100 } else { 0 });
        rig.run(10);
    }
    assert!((2..=14).contains(&rig.maps.len()), "{} maps", rig.maps.len());
}

#[test]
fn slowness_never_takes_the_cluster_below_three_machines_and_a_slow_sequencer_that_stays_is_not_overtaken() {
    for (count, slow) in [(3, &[3][..]), (3, &[1]), (4, &[3, 4]), (4, &[1, 2])] {
        let mut rig = Rig::new(count);
        let table = rig.create(4);
        slow.iter().for_each(|&node| rig.host(node).lag_ms = 200);
        rig.run(10_000);
        let proposed = rig.configuration.proposed;
        work(&mut rig, table, 15_000);
        assert!(rig.maps.iter().all(|(_, map)| map.takes_updates()), "{slow:?} of {count}");
        assert_eq!(rig.configuration.proposed, proposed, "{slow:?} of {count}");
    }
}

#[test]
fn silence_does_and_then_reads_go_on_while_updates_wait() {
    let mut rig = Rig::new(3);
    let table = rig.create(4);
    rig.freeze(1);
    assert!(rig.run_until(1500, |rig| !rig.is_active(1)) >= 1000);
    rig.begin_adding(table, 0..4);
    rig.run(1000);
    rig.assert_reads(table, 0);
    rig.thaw(1);
    rig.await_commit();
}

#[test]
fn the_other_witnesses_judge_the_sequencer_and_one_link_that_is_down_does_not_keep_changing_the_map() {
    for unheard in [1, 5] {
        let mut rig = Rig::new(5);
        let table = rig.create(4);
        rig.hold(move |message| {
            (message.from, message.to) == (3, unheard) && matches!(message.request(), Some(Request::Probe(_)))
        });
        work(&mut rig, table, 20_000);
        assert!(rig.ever_trailed() == [unheard] && !rig.is_active(unheard));
        assert!(rig.maps.iter().all(|&(at_ms, _)| at_ms < 3000));
    }
}

#[test]
fn a_new_witness_does_not_blame_the_sequencer_for_missing_two_members_that_it_has_yet_to_miss_itself() {
    let mut rig = Rig::new(7);
    rig.freeze(6);
    rig.freeze(7);
    rig.run(1500);
    rig.freeze(3);
    rig.run(2000);
    assert_eq!(rig.ever_trailed(), [3, 6, 7]);
}

#[test]
fn probation_is_long_after_a_quick_relapse_and_short_again_after_a_calm_while() {
    let mut rig = Rig::new(4);
    for (calm_ms, probation_ms) in [(0, 500), (0, 7000), (0, 7000), (9000, 7000), (10_000, 500), (0, 7000)] {
        rig.run(calm_ms + 10);
        rig.freeze(3);
        rig.run_until(500, |rig| !rig.is_active(3));
        rig.thaw(3);
        let waited_ms = rig.run_until(probation_ms + 200, |rig| rig.is_active(3));
        assert!(waited_ms >= probation_ms, "{waited_ms} ms, and not {probation_ms}");
    }
}

#[test]
fn a_member_that_is_frozen_for_three_seconds_again_and_again_is_always_back_within_five() {
    let mut rig = Rig::new(5);
    for _ in 0..6 {
        rig.freeze(4);
        rig.run(3000);
        assert!(!rig.is_active(4));
        rig.thaw(4);
        rig.run_until(5000, |rig| rig.is_active(4));
    }
}

#[test]
fn a_long_probation_is_cut_short_only_to_replace_a_member_that_stalls() {
    for (lag_ms, is_replaced) in [(60, false), (400, true)] {
        let mut rig = Rig::new(4);
        for _ in 0..2 {
            rig.run_until_calm();
            rig.freeze(4);
            rig.run_until(500, |rig| !rig.is_active(4));
            rig.thaw(4);
        }
        rig.host(3).lag_ms = lag_ms;
        rig.run(2000);
        assert_eq!((rig.is_active(3), rig.is_active(4)), (!is_replaced, is_replaced), "{lag_ms} ms");
    }
}

#[test]
fn a_member_that_pauses_once_a_second_is_tried_only_once_more() {
    let mut rig = Rig::new(5);
    for _ in 0..30 {
        rig.freeze(4);
        rig.run(200);
        rig.thaw(4);
        rig.run(800);
    }
    assert!(rig.maps.len() <= 4 && !rig.is_active(4), "{} maps", rig.maps.len());
}

#[test]
fn a_monitor_blames_nobody_else_for_its_own_pause() {
    for (paused, pause_ms) in [(&[1][..], 3000), (&[2], 3000), (&[1, 2, 3], 800), (&[1, 2, 3, 4, 5], 10_000)]
    {
        let mut rig = Rig::new(5);
        // Its probes are under way, and the responses of one node reach it only after it has looked at its clock.
        let has_probe = |message: &Message| matches!(message.request(), Some(Request::Probe(_)));
        rig.run_until(100, |rig| rig.wire.iter().any(|it| it.from == paused[0] && has_probe(it)));
        paused.iter().for_each(|&node| rig.freeze(node));
        let first = paused[0];
        rig.hold(move |message| (message.from, message.to) == (5, first));
        rig.run(pause_ms);
        paused.iter().for_each(|&node| rig.thaw(node));
        rig.run(30);
        rig.release();
        rig.run(3000);
        assert_eq!(rig.ever_trailed(), if paused.len() == 1 { paused } else { &[] });
        assert_eq!(rig.map().active().count(), 5);
    }
}

/// It is slow while it is active, and replays only once it is `behind`, when it looks well. Its successors need 40 s.
#[test]
fn a_member_that_is_behind_again_after_a_relapse_does_not_come_back_to_undo_its_successors_copies() {
    let mut rig = Rig::with_many_shards(6);
    let table = rig.create(256);
    let mut cause = Some(Cause::Lost);
    while rig.now_ms < 40_000 {
        rig.begin_adding(table, 0..256);
        rig.run_until(FAILOVER_MS, |rig| {
            if std::mem::replace(&mut cause, rig.cause(3)) != rig.cause(3) {
                let is_late = cause == Some(Cause::Late);
                rig.host(3).lag_ms = if cause.is_none() { 400 } else { 0 };
                rig.hold(move |it| {
                    let is_replay = it.from == 3 && matches!(it.request(), Some(Request::Log(_)));
                    (is_late && is_replay) || (it.from != 3 && it.copied_offset().is_some())
                });
            }
            rig.client.has_done()
        });
        rig.await_commit();
        rig.run(20);
    }
    let causes = Vec::from_iter(rig.maps.iter().map(|(_, map)| map.cause(MemberIndex(2))));
    let one_try = [None, Some(Cause::Late), Some(Cause::Behind)];
    assert_eq!(causes, one_try.repeat(2));
    rig.release();
    rig.run_until(FAILOVER_MS, |rig| rig.map().short_shards() == 0 && rig.map().members.len() == 5);
}

#[test]
fn a_member_that_keeps_standing_still_is_not_called_back_again_and_again() {
    let mut rig = Rig::going_round(12, Settings::default());
    rig.create(4);
    let member = (1..=12).rev().find(|it| !rig.witnesses().contains(it)).unwrap();
    rig.freeze(member);
    rig.run_until(FAILOVER_MS, |rig| !rig.is_active(member));
    let maps = rig.maps.len();
    for _ in 0..12 {
        rig.thaw(member);
        rig.run(400);
        rig.freeze(member);
        rig.run(700);
    }
    assert!(rig.maps.len() <= maps + 2, "{} maps", rig.maps.len() - maps);
    rig.thaw(member);
    rig.run_until(FAILOVER_MS, |rig| rig.is_active(member));
}
