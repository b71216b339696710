//! An epoch ends while members lag. Those that stay apply its tail, and new holders copy it, before the next map opens.

mod salvage;

use super::lagging::holders;
use super::*;
use farline_protocol::map::Map;
use farline_protocol::model::ids::{BatchNumber, WriterId};
use farline_protocol::model::slot;
use farline_protocol::wire::layout::{self, INBOXES};
use farline_protocol::wire::tail::TailRequest;

const RECORDS: u64 = 512;

stories! {
    E5: what_a_member_has_missed_survives_the_crash_of_both_other_replicas,
    E6: what_a_member_has_missed_survives_though_the_next_map_is_small,
    E6: a_new_spare_has_the_records_whole_as_its_map_opens,
    E6: nobody_applies_a_cut_that_only_the_sequencer_has,
    E6: a_follower_that_comes_back_copies_the_tail_too,
    E7: a_spare_that_misses_its_map_keeps_its_copy_under_the_next,
    E7: a_member_that_cannot_apply_the_tail_gets_it_from_the_log,
}

struct Story {
    rig: Rig,
    table: Shape,
    /// A member that is no witness, and has applied only the first of three updates of every record.
    laggard: u16,
    /// A record that it holds, and the two other holders.
    id: u64,
    others: [u16; 2],
}

/// Whether this brings a cut from the sequencer.
fn is_cut(message: &Message) -> bool {
    matches!(message.request(), Some(Request::Store(_) | Request::Apply(_)))
}

fn about_tail(message: &Message) -> Option<&TailRequest> {
    let Request::Tail(request) = message.request()? else { return None };
    Some(request)
}

/// Every record has had one update, which has settled.
fn calm(nodes: u16, records: u64) -> Story {
    let mut rig = Rig::going_round(nodes, Settings::default());
    let table = rig.create(records);
    rig.add(table);
    rig.run(10);
    let laggard = (1..=nodes).rfind(|node| !rig.witnesses().contains(node)).unwrap();
    let id = (0..records).find(|&id| holders(&rig, table, id).contains(&laggard)).unwrap();
    let others = Vec::from_iter(holders(&rig, table, id).into_iter().filter(|&node| node != laggard));
    Story { rig, table, laggard, id, others: others.try_into().unwrap() }
}

impl Story {
    /// Two more updates are acknowledged, whose cuts do not reach the laggard.
    fn lag(mut self) -> Story {
        let laggard = self.laggard;
        self.rig.hold(move |message| message.to == laggard && is_cut(message));
        (0..2).for_each(|_| self.rig.add(self.table));
        assert_eq!(self.count_on(laggard), 1);
        self
    }

    /// What the record is in a node's table.
    fn count_on(&self, node: u16) -> u64 {
        let registry = self.rig.hosts[&node].memory.registry();
        let region = registry.region(layout::table_region(self.table.table)).unwrap();
        region.load(self.table.place(self.id).offset() + 8 * slot::position(0) as u64)
    }

    /// The laggard's post of the update with this number is gone, though it was confirmed.
    fn lose_post(&self, batch: u64) {
        let registry = self.rig.hosts[&self.laggard].memory.registry();
        let cell = layout::Row::Usual.cell_offset(WriterId(1), BatchNumber(batch));
        registry.region(INBOXES).unwrap().write(cell, &[0; 8]);
    }

    /// The laggard stands still and loses the cuts that were on their way, until a map leaves it out.
    fn set_aside(&mut self) {
        let laggard = self.laggard;
        self.rig.freeze(laggard);
        self.rig.run_until(FAILOVER_MS, |rig| !rig.is_active(laggard));
        self.rig.break_links(laggard);
    }

    /// The holder of the record that is new to it.
    fn new_holder(&self) -> u16 {
        holders(&self.rig, self.table, self.id).into_iter().find(|node| !self.others.contains(node)).unwrap()
    }

    /// Only the laggard's replica is left, with whatever log others have for it.
    fn survive_two_crashes(mut self) {
        self.others.into_iter().for_each(|node| self.rig.crash(node));
        self.rig.release();
        self.rig.thaw(self.laggard);
        self.rig.assert_reads(self.table, 3);
        self.rig.add(self.table);
        self.rig.assert_reads(self.table, 4);
    }

    /// Has the map change for another reason than the laggard.
    fn call_for_a_map(&mut self) {
        let is_bystander = |node: &u16| *node != self.laggard && !self.others.contains(node);
        let bystander = self.rig.hosts.keys().copied().rfind(is_bystander).unwrap();
        self.rig.send_stray(bystander, Request::Drain);
    }
}

fn what_a_member_has_missed_survives_the_crash_of_both_other_replicas() {
    for nodes in [9, 17] {
        let mut story = calm(nodes, RECORDS).lag();
        story.set_aside();
        assert!(story.rig.configuration.opened.as_ref().unwrap().endings.iter().all(|it| it.last.is_none()));
        story.survive_two_crashes();
    }
}

fn what_a_member_has_missed_survives_though_the_next_map_is_small() {
    let mut story = calm(8, RECORDS).lag();
    story.set_aside();
    assert_eq!(story.rig.map().lagging_max(), 0);
    story.survive_two_crashes();
}

fn a_new_spare_has_the_records_whole_as_its_map_opens() {
    let mut story = calm(9, RECORDS).lag();
    story.set_aside();
    story.rig.run(2);
    let (Story { rig, table, laggard, .. }, mut images) = (&story, 0);
    let (old, new) = (&rig.maps[0].1, rig.map());
    for place in (0..RECORDS).map(|id| table.place(id)) {
        let was_laggards = old.placement(place.shard()).holders.iter().any(|it| number(old, it) == *laggard);
        for spare in new.placement(place.shard()).spares().iter().filter(|_| was_laggards) {
            let image = rig.hosts[&number(new, spare)].node.image(place).expect("it has an image");
            assert_eq!([0, 11].map(|word| image[slot::position(word)]), [3; 2]);
            images += 1;
        }
    }
    assert!(images > RECORDS / 4);
}

fn number(map: &Map, member: &farline_protocol::model::ids::MemberIndex) -> u16 {
    map.members[member.index()].address.port()
}

#[test]
fn a_member_that_stays_has_applied_the_tail_before_the_map_is_recorded() {
    let mut story = calm(9, RECORDS).lag();
    let laggard = story.laggard;
    story
        .rig
        .hold(move |message| message.to == laggard && (is_cut(message) || about_tail(message).is_some()));
    story.call_for_a_map();
    story.rig.run_until(FAILOVER_MS, |rig| rig.wire.iter().any(|it| about_tail(it).is_some()));
    story.rig.run(100);
    assert_eq!((story.rig.maps.len(), story.count_on(laggard)), (1, 1));
    story.rig.hold(move |message| message.to == laggard && is_cut(message));
    story.rig.run_until(20, |rig| rig.maps.len() > 1);
    assert!(story.rig.is_active(laggard) && story.count_on(laggard) == 3);
    assert!(!story.rig.delivered.iter().any(|(_, it)| matches!(it, Request::Tail(TailRequest::Copy { .. }))));
    story.rig.break_links(laggard);
    story.rig.release();
    story.rig.assert_reads(story.table, 3);
}

/// If it were applied, and the sequencer then crashed, the next coordinator could end the epoch without it.
fn nobody_applies_a_cut_that_only_the_sequencer_has() {
    let mut story = calm(9, RECORDS);
    let (witnesses, table) = (story.rig.witnesses(), story.table);
    let is_to_others = move |message: &Message| witnesses[1..].contains(&message.to);
    story.rig.hold(move |message| match (message.request(), about_tail(message)) {
        (Some(Request::Store(it)), _) => !it.cut.advances.is_empty(),
        (_, request) => request.is_some() && is_to_others(message),
    });
    story.rig.begin_adding(table, 0..RECORDS);
    story.rig.run_until(100, |rig| rig.is_holding());
    story.call_for_a_map();
    story.rig.run_until(FAILOVER_MS, |rig| rig.wire.iter().any(|it| about_tail(it).is_some()));
    story.rig.run(20);
    let sequencer = story.rig.witnesses()[0];
    assert!(story.rig.hosts.values().all(|host| host.node.totals().slots_applied <= RECORDS));
    assert_eq!(story.count_on(story.laggard), 1);
    story.rig.crash(sequencer);
    story.rig.release();
    story.rig.await_commit();
    story.rig.assert_reads(table, 2);
}

/// It takes the place of a spare that lags, so no spare is new.
fn a_follower_that_comes_back_copies_the_tail_too() {
    let mut story = calm(10, RECORDS);
    let follower = story.laggard;
    story.set_aside();
    story.rig.release();
    story.rig.assert_reads(story.table, 1);
    story.rig.add(story.table);
    story.rig.run(10);
    let spare = story.new_holder();
    story.rig.cut_off_from_store = (1..=10).collect();
    story.rig.thaw(follower);
    story.rig.run(1500);
    story.rig.add(story.table);
    story.rig.run(10);
    story.rig.hold(move |message| message.to == spare && is_cut(message));
    story.rig.add(story.table);
    story.rig.freeze(spare);
    story.rig.run(400);
    story.rig.cut_off_from_store.clear();
    story.rig.run_until(FAILOVER_MS, |rig| rig.is_active(follower));
    assert!(!story.rig.is_active(spare));
    story.rig.run(2);
    let mut logged = vec![0; story.table.slot_bytes() as usize / 8];
    story.rig.hosts[&follower].node.replay_logged(story.table.place(story.id), &mut logged);
    assert!(logged[slot::position(0)] > 0, "the last update is on two machines");
}

fn a_spare_that_misses_its_map_keeps_its_copy_under_the_next() {
    let mut story = calm(10, RECORDS).lag();
    story.set_aside();
    let spare = story.new_holder();
    story.rig.freeze(spare);
    story.rig.run_until(FAILOVER_MS, |rig| !rig.is_active(spare));
    story.rig.break_links(spare);
    story.rig.thaw(spare);
    let epochs = Vec::from_iter(story.rig.maps.iter().map(|(_, map)| map.epoch));
    story.rig.run_until(FAILOVER_MS, |rig| rig.hosts[&spare].node.epoch() != Some(epochs[0]));
    assert!(story.rig.hosts[&spare].node.epoch() > Some(epochs[1]));
    story.survive_two_crashes();
}

fn a_member_that_cannot_apply_the_tail_gets_it_from_the_log() {
    let mut story = calm(9, RECORDS).lag();
    let laggard = story.laggard;
    story.lose_post(3);
    story.call_for_a_map();
    story.rig.run_until(FAILOVER_MS, |rig| rig.maps.len() > 1);
    assert_eq!(story.count_on(laggard), 2);
    let map = story.rig.map();
    let placement = map.placement(story.table.place(story.id).shard());
    assert!(
        story.rig.is_active(laggard)
            && placement.followers.iter().any(|it| number(map, &it.member) == laggard)
    );
    story.rig.break_links(laggard);
    story.survive_two_crashes();
}

#[test]
fn a_new_holder_turns_to_the_other_source_and_is_left_out_if_it_reaches_neither() {
    for silent_sources in [1, 2] {
        let mut story = calm(12, RECORDS).lag();
        let (laggard, is_give) =
            (story.laggard, |it: &Message| matches!(about_tail(it), Some(TailRequest::Give { .. })));
        story.rig.freeze(laggard);
        story.rig.run_until(FAILOVER_MS, |rig| rig.wire.iter().any(is_give));
        let &Message { from: copier, to: source, .. } = story.rig.wire.iter().find(|it| is_give(it)).unwrap();
        story
            .rig
            .hold(move |it| is_give(it) && it.from == copier && (it.to == source || silent_sources == 2));
        story.set_aside();
        assert_eq!(story.rig.is_active(copier), silent_sources == 1);
        story.survive_two_crashes();
    }
}

#[test]
fn a_member_that_wakes_while_the_tail_is_copied_for_its_absence_stays_out_of_that_map() {
    let mut story = calm(12, RECORDS).lag();
    let is_give = |it: &Message| matches!(about_tail(it), Some(TailRequest::Give { .. }));
    story.rig.hold(is_give);
    story.rig.freeze(story.laggard);
    story.rig.run_until(FAILOVER_MS, |rig| rig.wire.iter().any(is_give));
    story.rig.thaw(story.laggard);
    story.rig.run(800);
    assert_eq!(story.rig.maps.len(), 1);
    story.rig.release();
    story.rig.run_until(100, |rig| rig.maps.len() == 2);
    assert!(!story.rig.is_active(story.laggard));
    story.rig.run_until_calm();
    story.rig.assert_reads(story.table, 3);
}

/// The member has that epoch's last cut only in its inboxes, since no log was kept.
#[test]
fn the_ending_of_a_small_epoch_outlasts_large_maps() {
    let mut story = calm(7, RECORDS);
    let laggard = story.laggard;
    story.rig.add(story.table);
    story.rig.hold(move |message| message.to == laggard && is_cut(message));
    story.rig.begin_adding(story.table, 0..RECORDS);
    story.rig.run_until(100, |rig| rig.is_holding());
    story.set_aside();
    story.rig.await_commit();
    for newcomer in 8..=10 {
        story.rig.start(newcomer);
        story.rig.run_until(FAILOVER_MS, |rig| rig.is_active(newcomer));
    }
    assert!(story.rig.maps.iter().filter(|(_, map)| map.lagging_max() > 0).count() > 1);
    story.survive_two_crashes();
}

/// One shard's records take several responses, and so does one chunk with its images.
#[test]
fn a_long_tail_is_copied_in_parts() {
    const MANY: u64 = 12_000;
    let mut story = calm(9, RECORDS);
    let table = story.rig.create(256 * MANY);
    let shard = table.place(0).shard();
    let ids = Vec::from_iter((0..table.record_count).filter(|&id| table.place(id).shard() == shard));
    let laggard =
        holders(&story.rig, table, 0).into_iter().find(|&it| it != story.rig.witnesses()[0]).unwrap();
    story.rig.hold(move |message| message.to == laggard && is_cut(message));
    ids.chunks(1000).for_each(|ids| story.rig.begin_adding(table, ids.iter().copied()));
    ids.chunks(1000).for_each(|_| story.rig.await_commit());
    story.laggard = laggard;
    story.set_aside();
    story.rig.run(2);
    let resumes = |(_, request): &(u16, Request)| matches!(request, Request::Tail(TailRequest::Give { marks, .. }) if marks.iter().any(|it| it.entries > Some(0)));
    assert!(story.rig.delivered.iter().any(resumes));
    let spare = &story.rig.hosts[&holders(&story.rig, table, 0)[2]].node;
    for place in ids.iter().map(|&id| table.place(id)) {
        assert_eq!(spare.image(place).map(|image| image[slot::position(11)]), Some(1));
    }
    for place in ids.iter().step_by(97).map(|&id| table.place(id)) {
        let mut logged = vec![0; table.slot_bytes() as usize / 8];
        spare.replay_logged(place, &mut logged);
        assert_eq!(logged[slot::position(11)], 1);
    }
}

#[test]
fn a_member_that_is_paused_while_it_waits_for_a_post_keeps_serving() {
    let mut story = calm(9, RECORDS).lag();
    let (laggard, cell) = (story.laggard, layout::Row::Usual.cell_offset(WriterId(1), BatchNumber(3)));
    let inboxes = story.rig.hosts[&laggard].memory.registry().region(INBOXES).unwrap().clone();
    let heading = inboxes.read_line(cell);
    story.lose_post(3);
    story.call_for_a_map();
    while story.count_on(laggard) < 2 {
        assert_eq!(story.rig.maps.len(), 1);
        story.rig.run(1);
    }
    story.rig.run(5);
    story.rig.freeze(laggard);
    story.rig.run(300);
    story.rig.thaw(laggard);
    story.rig.run(120);
    inboxes.write(cell, &heading);
    story.rig.run_until(100, |rig| rig.maps.len() > 1);
    let (map, shard) = (story.rig.map(), story.table.place(story.id).shard());
    assert!(map.placement(shard).serving().iter().any(|it| number(map, it) == laggard));
}
