//! A repair begins a history. Nothing that was named in the one which it abandons is taken for a part of the new one.

use super::forgetful_store::watch;
use super::unseen_restores::abandoned_after;
use super::*;
use farline_protocol::Time;
use farline_protocol::client::{ClientEngine, Done};
use farline_protocol::map::{Configuration, Map, Opened};
use farline_protocol::model::history::History;
use farline_protocol::model::ids::NodeId;
use farline_protocol::model::metadata::Pin;
use farline_protocol::wire::message::{Command, WENT_BACK};
use std::sync::Arc;

/// Takes the rig's client away, as one that has connected.
fn take_client(rig: &mut Rig) -> ClientEngine {
    rig.client.keep_to_history();
    std::mem::replace(&mut rig.client, ClientEngine::new(rig.now_ms))
}

fn bring_back(rig: &mut Rig, client: ClientEngine) {
    rig.run(100);
    rig.client = client;
    rig.client.introduce(vec![member(1).address]);
}

#[test]
fn no_snapshot_of_a_history_that_a_repair_has_abandoned_is_read_in_the_other() {
    let (mut rig, table, snapshot) = abandoned_after(|rig, _| rig.pin(Pin::ALL.lasting()));
    assert_eq!(rig.read_at(table, [0], Some(snapshot)), Err(Failure::SnapshotTooOld));
}

/// Both histories have given their next table the same id.
#[test]
fn a_client_of_that_history_neither_reads_nor_changes_nor_drops_a_table_of_the_other() {
    let attempts: [fn(&mut Rig, Shape); 3] = [
        |rig, table| rig.client.read(records::TOKEN, Time::MAX, &[table.place(0)], None),
        |rig, table| rig.begin_adding(table, 0..4),
        |rig, table| rig.begin_asking(None, &Request::Command(Command::Drop(table.table))),
    ];
    for attempt in attempts {
        let (mut rig, _, (abandoned, client)) = abandoned_after(|rig, _| (rig.create(4), take_client(rig)));
        let made = rig.create(4);
        assert_eq!(made, abandoned);
        let present = take_client(&mut rig);
        bring_back(&mut rig, client);
        // The first is under way when the client learns of the repair, and the second comes after that.
        for _ in 0..2 {
            attempt(&mut rig, abandoned);
            rig.run_until(2 * FAILOVER_MS, |rig| rig.client.has_done());
            let done = rig.client.next_done().expect("it is done");
            let (Done::Read(_, Err(failure)) | Done::Update(_, Err(failure)) | Done::Asked(_, Err(failure))) =
                done
            else {
                panic!("it ended as {done:?}")
            };
            let is_told =
                format!("{failure:?}").contains(WENT_BACK) || failure == Failure::WentBack { lost: true };
            assert!(is_told, "{failure:?}");
        }
        bring_back(&mut rig, present);
        rig.assert_reads(made, 0);
    }
}

/// The sequencer has stayed where it was, so the order reaches it before its client has heard of the repair.
#[test]
fn nor_is_an_order_carried_out_that_was_given_in_an_earlier_history() {
    let mut rig = Rig::new(3);
    let table = rig.create(4);
    rig.client.keep_to_history();
    rig.configuration = rig.configuration.parted(7);
    watch(&mut rig, 2);
    assert_eq!(rig.map().history.number(), 1);
    rig.begin_asking(None, &Request::Command(Command::Drop(table.table)));
    rig.run(FAILOVER_MS);
    assert!(matches!(rig.client.next_done(), Some(Done::Asked(_, Err(_)))));
    assert_eq!(rig.count_on(1, table), Some(0));
}

#[test]
fn no_checkpoint_of_the_kept_history_has_come_of_one_of_the_abandoned() {
    let present = |rig: &mut Rig, node| rig.host(node).node.present().expect("it is a member");
    let (mut rig, table, abandoned) = abandoned_after(|rig, _| present(rig, 3).state);
    let earlier = present(&mut rig, 1).state;
    while present(&mut rig, 1).state.cut <= abandoned.cut.max(earlier.cut) {
        rig.add(table);
    }
    assert_eq!(present(&mut rig, 1).ancestors(&[abandoned, earlier], &[]), [earlier]);
}

#[test]
fn a_doubt_that_the_members_end_by_themselves_begins_no_history() {
    let mut rig = Rig::new(3);
    let (table, epoch) = (rig.create(4), rig.map().epoch);
    rig.client.keep_to_history();
    rig.configuration = Configuration::default();
    watch(&mut rig, 2);
    assert!(rig.map().epoch > epoch && rig.map().history == History::FIRST);
    rig.add(table);
}

#[test]
fn a_choice_of_nodes_begins_one_only_if_a_loser_may_share_the_winners() {
    let rig = Rig::new(3);
    let kept = rig.configuration.opened.clone().expect("it has been founded");
    let rival = |cluster| {
        let mut map = Map { cluster, ..Map::clone(&kept.map) };
        map.members[0].id = NodeId(99);
        Arc::new(Opened::first(Arc::new(map)))
    };
    let (twin, stranger) = (rival(kept.map.cluster), rival(!kept.map.cluster));
    for (loser, number) in [(&stranger, 0), (&twin, 1)] {
        for (stored, displaced) in [(&kept, loser), (loser, &kept)] {
            let (opened, displaced) = (Some(Arc::clone(stored)), vec![Arc::clone(displaced)]);
            let chosen = Configuration { opened, displaced, ..Configuration::default() }.keeping(&kept, 7);
            assert_eq!((chosen.history.number(), &chosen.opened), (number, &Some(Arc::clone(&kept))));
            // The losers still run, and say so again. To clear that breaks no client.
            let again = Configuration { displaced: vec![Arc::clone(loser)], ..chosen.clone() };
            assert_eq!(again.keeping(&kept, 8), chosen);
        }
    }
}
