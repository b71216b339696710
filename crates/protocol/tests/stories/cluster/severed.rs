//! Some calls of one node get no answer, in a cluster that has no machine to spare.

use super::*;
use farline_protocol::Time;
use farline_protocol::client::{Done, Token};

/// Holds the calls from the first node of each link to the second, for good.
fn cut(rig: &mut Rig, links: &[(u16, u16)]) {
    let links = links.to_vec();
    rig.hold(move |it| !matches!(it.body, Body::Response(_)) && links.contains(&(it.from, it.to)));
}

/// Keeps an update under way, and checks that no read waits for long. Returns the number of maps and of committed
/// updates in the last 10 s of 20.
fn work(rig: &mut Rig, table: Shape) -> (usize, usize) {
    let (start_ms, mut maps, mut updates) = (rig.now_ms, 0, 0);
    let (mut is_updating, mut read_ms) = (false, None);
    while rig.now_ms < start_ms + 20_000 {
        if rig.now_ms == start_ms + 10_000 {
            (maps, updates) = (rig.maps.len(), 0);
        }
        if !std::mem::replace(&mut is_updating, true) {
            rig.begin_adding(table, 0..table.record_count);
        }
        let sent_ms = *read_ms.get_or_insert_with(|| {
            rig.client.read(Token { serial: 0, tag: 0 }, Time::MAX, &[table.place(0)], None);
            rig.now_ms
        });
        assert!(rig.now_ms < sent_ms + FAILOVER_MS, "a read has waited since {sent_ms} ms");
        rig.run(100);
        while let Some(done) = rig.client.next_done() {
            match done {
                Done::Read(_, read) => read_ms = read.map(|_| None).expect("no read fails"),
                Done::Update(_, ending) => {
                    (is_updating, updates) = (false, updates + usize::from(ending.is_ok()))
                }
                other => panic!("{other:?} was not asked for"),
            }
        }
    }
    (rig.maps.len() - maps, updates)
}

/// The same, in a cluster of three. Unless it `has_store`, the first link's caller cannot reach that either.
fn three_with(links: &[(u16, u16)], has_store: bool) -> (usize, usize) {
    let mut rig = Rig::new(3);
    let table = rig.create(4);
    rig.add(table);
    rig.cut_off_from_store = Vec::from_iter((!has_store).then_some(links[0].0));
    cut(&mut rig, links);
    let found = work(&mut rig, table);
    rig.release();
    rig.run_until_calm();
    found
}

#[test]
fn reads_go_on_when_the_third_machine_is_a_spare_that_cannot_call_anybody() {
    for has_store in [false, true] {
        let mut rig = Rig::new(4);
        let table = rig.create(4);
        rig.add(table);
        rig.cut_off_from_store = Vec::from_iter((!has_store).then_some(4));
        cut(&mut rig, &[(4, 1), (4, 2), (4, 3)]);
        rig.crash(1);
        assert_eq!(work(&mut rig, table), (0, 0));
        rig.release();
        rig.await_commit();
    }
}

#[test]
fn a_sequencer_that_reaches_only_the_store_does_not_take_turns_with_the_two_others() {
    let (maps, updates) = three_with(&[(1, 2), (1, 3)], true);
    assert!(maps == 0 && updates > 0, "{maps} maps and {updates} updates");
}

#[test]
fn a_member_that_nobody_reaches_does_not_keep_bringing_itself_back() {
    for links in [[(2, 1), (3, 1)], [(1, 2), (3, 2)], [(1, 3), (2, 3)]] {
        assert_eq!(three_with(&links, true).0, 0, "with {links:?}");
    }
}

/// It reaches the others, and so knows of nothing that is wrong.
#[test]
fn a_sequencer_that_not_even_the_client_reaches_is_set_aside() {
    for has_third in [true, false] {
        let mut rig = Rig::new(3);
        let table = rig.create(4);
        rig.add(table);
        if !has_third {
            rig.crash(3);
            rig.run(2000);
        }
        cut(&mut rig, &[(rig::CLIENT, 1), (2, 1), (3, 1)]);
        assert_eq!(work(&mut rig, table), (0, 0));
    }
}

#[test]
fn the_last_two_do_not_take_turns_when_one_cannot_call_the_other() {
    for link in [(1, 2), (2, 1)] {
        let mut rig = Rig::new(3);
        let table = rig.create(4);
        rig.add(table);
        rig.crash(3);
        rig.run(2000);
        cut(&mut rig, &[link]);
        assert_eq!(work(&mut rig, table), (0, 0), "with {link:?}");
    }
}

#[test]
fn three_machines_take_updates_though_any_one_link_is_down() {
    for (from, to) in [(1, 2), (2, 1), (1, 3), (3, 1), (2, 3), (3, 2)] {
        for links in [&[(from, to)][..], &[(from, to), (to, from)]] {
            let (maps, updates) = three_with(links, true);
            assert!(maps == 0 && updates > 0, "{maps} maps and {updates} updates with {links:?}");
        }
    }
}

/// With three links down or more, the maps may not come to rest.
#[test]
fn three_machines_serve_reads_whichever_links_are_down() {
    let all = [(1, 2), (2, 1), (1, 3), (3, 1), (2, 3), (3, 2)];
    for set in 1..1 << all.len() {
        let links = Vec::from_iter((0..all.len()).filter(|bit| set >> bit & 1 == 1).map(|bit| all[bit]));
        for has_store in [true, false] {
            let (maps, _) = three_with(&links, has_store);
            assert!(maps == 0 || links.len() > 2, "{maps} maps with {links:?}");
        }
    }
}

/// The nodes reach each other, as they may by a ferry, but the workers beside them have no such way.
#[test]
fn the_complaints_of_workers_do_not_take_away_the_third_machine() {
    for lonely in 1..=3 {
        let mut rig = Rig::new(3);
        let table = rig.create(4);
        rig.add(table);
        for _ in 0..50 {
            for other in (1..=3).filter(|&other| other != lonely) {
                for (beside, missed) in [(other, lonely), (lonely, other)] {
                    let complaint = Request::Unreachable(vec![rig.host(missed).id]);
                    rig.send_stray(beside, complaint);
                }
            }
            rig.run(100);
        }
        assert_eq!(rig.ever_trailed(), [0; 0], "with {lonely}");
        rig.add(table);
    }
}
