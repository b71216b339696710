//! A new replica that cannot reach those who have its records.

use super::*;
use farline_protocol::model::ids::MemberIndex;

/// A member that is no witness, and has a replica to copy from members that are none either.
fn lone_copier(rig: &Rig) -> Option<(u16, Vec<u16>)> {
    let map = rig.map();
    let number = |member: &MemberIndex| map.members[member.index()].address.port();
    map.shards.iter().find_map(|placement| {
        let follower = placement.followers.iter().find(|follower| map.is_active(follower.member))?;
        let is_unwatched = !placement.holders.iter().any(|holder| map.witnesses().contains(holder));
        is_unwatched.then(|| (number(&follower.member), placement.serving().iter().map(number).collect()))
    })
}

/// One of nine has crashed, and no slot has been copied yet.
fn rebuilding() -> (Rig, Shape, u16, Vec<u16>) {
    let mut rig = Rig::with_many_shards(9);
    let table = rig.create(1024);
    rig.add(table);
    rig.hold(|message| message.copied_offset().is_some());
    let victim = (1..=9).rev().find(|number| !rig.serving().contains(number)).expect("only three serve it");
    rig.crash(victim);
    rig.run_until(2000, |rig| lone_copier(rig).is_some());
    let (lone, sources) = lone_copier(&rig).expect("it has been found");
    (rig, table, lone, sources)
}

#[test]
fn a_copy_whose_sources_are_out_of_reach_goes_to_another_member() {
    let (mut rig, table, lone, sources) = rebuilding();
    let is_cut = move |near, far| near == lone && sources.contains(&far);
    rig.hold(move |message| is_cut(message.from, message.to) || is_cut(message.to, message.from));
    rig.run_until(10_000, |rig| rig.map().short_shards() == 0);
    rig.add(table);
    rig.assert_reads(table, 2);
}

#[test]
fn a_shard_that_cannot_be_copied_holds_up_no_other() {
    let mut rig = Rig::with_many_shards(4);
    let table = rig.create(1024);
    rig.add(table);
    rig.hold(|message| message.copied_offset().is_some());
    rig.crash(4);
    rig.run_until(2000, |rig| rig.wire.iter().any(|it| it.from == 1 && it.copied_offset().is_some()));
    let first = rig.wire.iter().filter(|it| it.from == 1).find_map(Message::copied_offset);
    let is_refused = move |message: &Message| message.from == 1 && message.copied_offset() == first;
    rig.hold(is_refused);
    for _ in 0..3000 {
        rig.reset(is_refused);
        rig.run(1);
    }
    assert_eq!(rig.activity(1).rebuild_left_bytes, table.shard_bytes());
    rig.release();
    rig.run_until_calm();
    rig.assert_reads(table, 1);
}
