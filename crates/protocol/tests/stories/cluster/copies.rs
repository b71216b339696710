//! A new replica copies its base while the records change (C6).

use super::*;
use farline_protocol::map::{Base, Floors};
use farline_protocol::model::slot::{self, STAMP_WORD};
use farline_protocol::wire::message::Probe;

const RECORDS: u64 = 64;

/// Node 3 has crashed, and node 4 has copied half of the table.
fn half_copied() -> (Rig, Shape) {
    let mut rig = Rig::with_settings(4, small_steps());
    let table = rig.create(RECORDS);
    rig.add(table);
    hold_copies_from(&mut rig, table, RECORDS / 2);
    rig.crash(3);
    rig.run_until(2000, |rig| rig.is_holding());
    (rig, table)
}

#[test]
fn a_copy_goes_on_across_a_change_of_map_and_fetches_a_torn_slot_again() {
    let (mut rig, table) = half_copied();
    rig.add(table);
    rig.start(5);
    rig.run_until(2000, |rig| rig.is_active(5));
    rig.add(table);

    // The second line of one slot is fetched before a cut, and the first after it.
    let has_slots = |message: &Message| {
        message.to == 4
            && matches!(&message.body, Body::Response(Ok(words)) if words.len() == 1 + 8 * slot::words(12))
    };
    rig.hold(has_slots);
    rig.run_until(100, |rig| rig.is_holding());
    for message in rig.wire.iter_mut().filter(|message| has_slots(message)) {
        let Body::Response(Ok(words)) = &mut message.body else { unreachable!() };
        words[1 + 8 + STAMP_WORD] -= 1;
        words[1 + slot::position(11)] -= 1;
    }
    rig.add(table);
    rig.release();
    rig.run_until_calm();
    assert_eq!((rig.serving(), rig.count_on(4, table)), (vec![1, 2, 4], Some(4)));
    assert_eq!(rig.activity(4).totals.bytes_copied, (RECORDS + 1) * table.slot_bytes());
}

#[test]
fn a_follower_whose_log_is_gone_copies_again_but_never_while_it_is_sealed() {
    for is_sealed in [false, true] {
        let (mut rig, table) = half_copied();
        rig.add(table);
        let (cluster, epoch) = (rig.map().cluster, rig.map().epoch);
        let probe = |floors| {
            Request::Probe(Probe {
                map: (cluster, epoch),
                is_witness: true,
                rank: None,
                has_just_woken: false,
                needs_other_judges: false,
                spread_us: 0,
                floors,
                tidings: None,
                obstacle: None,
                stall: None,
                store_trouble: None,
                asks_to_vouch: false,
            })
        };
        let closed = rig.host(1).node.latest_cut().expect("it is a member");
        for node in [1, 2, 4] {
            rig.ask(Some(node), &probe(Some(Floors { closed, shards: Vec::new(), condensable: Vec::new() })));
        }
        rig.hold(|message| matches!(message.request(), Some(Request::Log(_))));
        rig.run_until(100, |rig| rig.is_holding());
        if is_sealed {
            rig.cut_off_from_store = vec![1, 2, 4];
            let node = rig.host(4).id;
            rig.ask(
                Some(4),
                &Request::Seal { node, cluster, base: epoch, epoch: epoch.next(), known: Default::default() },
            );
            rig.release();
            rig.run(500);
            let Response::Status(status) = rig.ask(Some(4), &probe(None)) else { panic!("it responds") };
            assert_eq!(status.inventory.copies[0].base, Base::Complete, "it has given up what it reported");
            assert_eq!(rig.count_on(4, table), None, "it has replayed a log that nobody has");
            rig.cut_off_from_store.clear();
        }
        rig.release();
        rig.run_until_calm();
        assert_eq!(rig.count_on(4, table), Some(2));
        assert_eq!(rig.activity(4).totals.bytes_copied, 2 * RECORDS * table.slot_bytes());
    }
}

/// On a real link, the cuts and probes wait behind the copy's READs.
#[test]
fn a_member_is_not_set_aside_for_the_delay_that_its_own_copy_causes_but_is_for_more() {
    for (lag_ms, set_aside) in [(10, &[][..]), (120, &[4])] {
        let mut rig = Rig::with_settings(4, small_steps());
        let table = rig.create(2048);
        rig.ask(Some(3), &Request::Drain);
        rig.run_until(1000, |rig| rig.map().is_rebuilding());
        rig.host(4).lag_ms = lag_ms;
        while !rig.serving().contains(&4) && rig.is_active(4) {
            rig.begin_adding(table, [0]);
            rig.await_commit();
        }
        assert_eq!(Vec::from_iter(rig.ever_trailed().into_iter().filter(|&node| node != 3)), set_aside);
    }
}
