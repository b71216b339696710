//! C12: an operator gives up witnesses that are only cut off.

use super::trailing_takes_over::assert_no_salvage;
use super::unseen_restores::stay_with;
use super::*;
use farline_protocol::Time;
use farline_protocol::client::{ClientEngine, Token};
use rig::CLIENT;

stories! {
    C12: witnesses_that_were_given_up_serve_no_read_once_the_others_have_gone_on,
}

fn witnesses_that_were_given_up_serve_no_read_once_the_others_have_gone_on() {
    let mut rig = Rig::new(6);
    let (table, witnesses) = (rig.create(4), rig.witnesses());
    let others = Vec::from_iter((1..=6).filter(|node| !witnesses.contains(node)));
    rig.cut_off_from_store = witnesses.clone();
    let place = (0..4).map(|id| table.place(id)).find(|it| it.shard() == rig.map().witness_shard).unwrap();
    rig.assert_reads(table, 0);

    let reader = std::mem::replace(&mut rig.client, ClientEngine::new(0));
    stay_with(&mut rig, &others);
    rig.run(2500);
    rig.run_until(FAILOVER_MS, |rig| {
        rig.give_up_the_missing(others[0]);
        rig.map().members.len() == others.len()
    });

    stay_with(&mut rig, &witnesses);
    rig.client = reader;
    // A client that asked for the map would hear that the cluster waits.
    let side = [&witnesses[..], &[CLIENT]].concat();
    rig.hold(move |it| {
        side.contains(&it.from) != side.contains(&it.to) || (it.from == CLIENT && it.request().is_some())
    });
    rig.client.read(Token { serial: 0, tag: 0 }, Time::MAX, &[place], None);
    rig.run(FAILOVER_MS);
    assert!(!rig.client.has_done(), "a read has ended");
}

/// A member that trails grants no lease, so nothing would stop their reads.
#[test]
fn a_member_that_trails_cannot_give_them_up() {
    let mut rig = Rig::new(4);
    let table = rig.create(4);
    stay_with(&mut rig, &[4]);
    rig.run_until(FAILOVER_MS, |rig| !rig.is_active(4));
    rig.cut_off_from_store = vec![1, 2, 3];
    rig.run(FAILOVER_MS);
    assert_no_salvage(&mut rig, 4);
    stay_with(&mut rig, &[1, 2, 3]);
    rig.describe();
    rig.add(table);
    rig.assert_reads(table, 1);
}
