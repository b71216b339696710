//! Receipts and `durable` (P5 to P8). The one shard is on nodes 1, 2 and 3, so the other nodes' disks have only the catalog.

use super::super::forgetful_store::watch;
use super::*;
use farline_protocol::model::durability::Durability;
use farline_protocol::model::receipt::Receipt;
use farline_protocol::redo::Label;
use farline_protocol::wire::layout::{CONTROL, control};
use farline_protocol::wire::message::{self, Command, Probe, Response, Status};
use std::cell::Cell;
use std::rc::Rc;
use std::sync::Arc;
use std::time::Duration;

/// Time enough for a change to become durable.
pub const SOON_MS: u64 = 1000;

stories! {
    P5: a_cut_is_durable_only_when_a_third_disk_has_each_shard,
    P6: disks_that_join_make_no_majority_until_most_of_the_former_ones_know_of_them,
    P7: a_receipt_counts_only_when_most_disks_have_synced_it,
    P7: two_disks_of_three_put_a_receipt_in_force_and_make_nothing_durable,
    P8: a_durable_that_is_stuck_keeps_its_cut_on_the_disks_and_fills_none,
}

impl Story {
    fn sequencer(&mut self) -> &mut rig::Host {
        let map = Arc::clone(self.rig.map());
        self.rig.host(map.members[map.sequencer().index()].address.port())
    }

    /// As a client would read it.
    pub fn durable(&mut self) -> CutNumber {
        CutNumber(self.sequencer().memory.registry().region(CONTROL).unwrap().load(control::DURABLE))
    }

    pub fn standing(&mut self) -> Durability {
        self.sequencer().node.durability().expect("the nodes keep logs")
    }

    pub fn troubles(&mut self) -> Vec<(u16, String)> {
        self.standing().troubled_disks.into_iter().map(|it| (it.address.port(), it.reason)).collect()
    }

    fn receipt(&mut self, node: u16) -> Arc<Receipt> {
        Label::read(&mut self.disk(node).after_power_cut()).unwrap().receipt.expect("it has one")
    }

    /// Makes an update, which must not become durable until the disks that hang have come back.
    #[track_caller]
    fn assert_held_back(&mut self, meanwhile: impl FnOnce(&mut Story)) {
        let cut = self.update(1);
        self.run(6 * SOON_MS);
        assert!(self.durable() < cut);
        meanwhile(self);
        self.hung.clear();
        self.run(2 * SOON_MS);
        assert!(self.durable() >= cut);
        let Durability { behind_seconds, holdup, troubled_disks, .. } = self.standing();
        assert_eq!((behind_seconds, holdup, troubled_disks), (0.0, None, Vec::new()));
    }
}

pub fn settled(nodes: u16, sizes: Sizes) -> Story {
    let mut story = Story::new(nodes, sizes);
    story.run(SOON_MS);
    assert!(story.durable() >= *story.additions.values().flatten().max().unwrap());
    story
}

fn a_cut_is_durable_only_when_a_third_disk_has_each_shard() {
    let mut story = settled(5, sizes());
    story.hung = vec![3];
    story.assert_held_back(|story| {
        let Durability { behind_seconds, holdup, .. } = story.standing();
        assert_eq!(holdup.unwrap(), "1 shards are on the disks of fewer than three machines");
        assert!((5.9..6.1).contains(&behind_seconds), "{behind_seconds}");
        assert_eq!(story.troubles(), [(3, "it is 5 s behind".into())]);
    });
}

fn a_receipt_counts_only_when_most_disks_have_synced_it() {
    let mut story = settled(6, sizes());
    story.hung = vec![4, 5, 6];
    story.assert_held_back(|story| {
        let holdup = story.standing().holdup.unwrap();
        assert!(holdup.starts_with("a receipt needs most of 6 disks, and 3 lack it"), "{holdup}");
        assert_eq!(Vec::from_iter(story.troubles().into_iter().map(|(node, _)| node)), [4, 5, 6]);
    });
}

fn disks_that_join_make_no_majority_until_most_of_the_former_ones_know_of_them() {
    let mut story = settled(6, sizes());
    story.hung = vec![4, 5, 6];
    story.rig.start(7);
    story.run(3 * SOON_MS);
    assert!(story.rig.is_active(7) && story.receipt(7).roll.disks().len() == 7);
    story.assert_held_back(|_| {});
    assert_eq!(story.receipt(4).former.disks().len(), 7);
}

fn two_disks_of_three_put_a_receipt_in_force_and_make_nothing_durable() {
    let mut story = settled(3, sizes());
    let cut = story.update(1);
    while !story.has(3, cut) {
        story.run(1);
    }
    story.hung = vec![3];
    story.run(SOON_MS);
    assert!(story.receipt(1).claim.cut >= Some(cut) && story.durable() < cut);
    story.hung.clear();
    story.run(SOON_MS);
    assert!(story.durable() >= cut);
}

fn a_durable_that_is_stuck_keeps_its_cut_on_the_disks_and_fills_none() {
    let mut story =
        settled(5, Sizes { renewal_bytes_min: 2000, floor_lag: Duration::from_secs(1), ..sizes() });
    story.hung = vec![3];
    let (cut, mut most_bytes) = (story.receipt(1).claim.cut.unwrap(), [0; 4]);
    for most in &mut most_bytes {
        for _ in 0..40 {
            story.update(5);
            story.run(50);
            *most = story.disk(1).log_bytes().max(*most);
        }
    }
    // In the first quarter, the floor has yet to leave the cut.
    assert!(most_bytes[3] < most_bytes[1] * 11 / 10, "{most_bytes:?}");
    let claim = story.receipt(1).claim;
    for node in [1, 2] {
        story.assert_true(node);
        assert!(
            story.has(node, cut) && story.has(node, claim.floor) && story.reaches(node, SHARD).len() == 2
        );
    }
    assert!(claim.cut == Some(cut) && claim.floor > cut);
    // The third disk now syncs cuts that the others have deleted, and no receipt may name those.
    story.hung.clear();
    for _ in 0..3 * SOON_MS {
        story.run(1);
        let named = story.receipt(1).claim.cut;
        assert!(named == Some(cut) || named >= Some(claim.floor));
    }
    assert!(story.durable() >= claim.floor && !story.has(1, cut));
}

#[test]
fn most_members_can_be_drained_at_once_since_they_stay_until_the_rolls_do_without_them() {
    let mut story = settled(7, sizes());
    for node in 4..=7 {
        story.rig.ask(Some(node), &Request::Drain);
    }
    story.await_that(10 * SOON_MS, |story| story.rig.map().members.len() == 3);
    let cut = story.update(1);
    story.run(2 * SOON_MS);
    assert!(story.durable() >= cut);
}

#[test]
fn an_idle_cluster_makes_no_receipts_and_writes_nothing_and_all_its_cuts_are_durable() {
    let mut story = settled(5, sizes());
    let files = |story: &Story| Vec::from_iter(story.disks.values().map(|disk| disk.files.clone()));
    let (before, closed) = (files(&story), story.standing().closed);
    for _ in 0..70 {
        story.rig.pin(farline_protocol::model::metadata::Pin::ALL);
        story.run(1000);
    }
    let after = story.standing();
    assert!(after.closed >= closed + 70 && after.durable == Some(after.closed), "{after:?}");
    story.run(5000);
    assert!(files(&story) == before && story.standing().closed <= after.closed + 10);
}

#[test]
fn a_change_of_the_tables_alone_is_not_taken_for_no_change() {
    let mut story = settled(5, sizes());
    story.hung = vec![3];
    let before = story.standing().closed;
    story.rig.ask(None, &Request::Command(Command::Rename(story.table.table, "other".into())));
    story.run(SOON_MS);
    assert!(story.standing().closed > before && story.durable().0 <= before);
}

#[test]
fn a_lost_member_of_an_idle_cluster_has_a_later_cut_covered_without_it() {
    let mut story = settled(5, sizes());
    let (durable, before) = (story.durable(), story.receipt(2));
    story.rig.crash(1);
    story.run(2 * SOON_MS);
    assert!(story.durable() >= durable, "the new sequencer goes on from what it was told");
    story.run(10 * SOON_MS);
    let after = story.receipt(2);
    assert_eq!((after.roll.disks().len(), &after.former), (4, &after.roll));
    let cut = after.claim.cut.filter(|_| after.claim.cut > before.claim.cut).unwrap();
    assert_eq!([2, 3, 4, 5].into_iter().filter(|&node| story.has(node, cut)).count(), 3);
}

#[test]
fn members_that_trail_are_sent_the_receipt_if_it_needs_their_disks() {
    let mut story = settled(5, sizes());
    story.rig.host(5).lag_ms = 250;
    story.run(3 * SOON_MS);
    let was_sent =
        |story: &Story| story.rig.delivered.iter().any(|(_, it)| matches!(it, Request::Receipt(..)));
    let cut = story.update(1);
    story.run(SOON_MS);
    assert!(!story.rig.is_active(5) && story.durable() >= cut && !was_sent(&story));
    let cut = story.update(1);
    while !story.has(3, cut) {
        story.run(1);
    }
    story.hung = vec![3, 4];
    story.run(3 * SOON_MS);
    assert!(!story.rig.is_active(5) && story.durable() >= cut && was_sent(&story));
}

#[test]
fn the_first_cut_after_a_repair_records_where_the_last_history_has_ended() {
    let mut story = settled(3, sizes());
    let before = story.receipt(1);
    story.hung = vec![3];
    story.rig.configuration = story.rig.configuration.parted(7);
    watch(&mut story.rig, 2);
    story.run(5 * SOON_MS);
    let (after, map) = (story.receipt(1), story.rig.map());
    let began = story.rig.maps.iter().find(|(_, it)| it.history == map.history).unwrap().1.began;
    assert!(after.number.history > before.number.history && after.origin == before.origin);
    assert_eq!(after.earlier, [(before.number.history, began)]);
    // The receipt's cut is still in the chains of the last history.
    assert_eq!(story.durable(), CutNumber(0));
    let origin = Origin { cluster: before.origin, history: before.number.history };
    let reaches = redo::survey(&mut story.disk(1).after_power_cut()).unwrap().reaches(origin);
    assert!(reaches.iter().any(|it| it.shard == SHARD && it.has(after.claim.cut.unwrap())), "{reaches:?}");
    story.hung.clear();
    story.run(2 * SOON_MS);
    assert!(story.durable() > began);
    assert_eq!(redo::survey(story.disk(1)).unwrap().reaches(origin), []);
}

#[test]
fn a_member_that_keeps_no_log_is_named_and_a_cluster_of_such_says_nothing() {
    let mut story = settled(4, sizes());
    let redo = story.rig.settings.redo.take();
    story.rig.start(5);
    (story.rig.settings.redo, story.hung) = (redo, vec![5]);
    story.run(3 * SOON_MS);
    assert_eq!(story.troubles(), [(5, "its node keeps no redo log".into())]);
    assert_eq!(story.receipt(1).roll.disks().len(), 4);
    let mut rig = Rig::new(3);
    rig.create(4);
    rig.run(SOON_MS);
    assert!(
        rig.host(1).node.durability().is_none() && rig.host(1).node.metadata().unwrap().receipt.is_none()
    );
}

/// The most that receipts add to a probe, to an answer and to a cut under load, in bytes.
fn added_bytes(machines: u16) -> [usize; 3] {
    let settings = Settings { redo: Some(Sizes::default()), ..Settings::default() };
    let mut story = Story::on(Rig::going_round(machines, settings));
    story.run(3 * SOON_MS);
    let most = Rc::new(Cell::new([0; 3]));
    let noted = Rc::clone(&most);
    story.rig.hold(move |sent| {
        let bytes = |request| 8 * message::encode(&request).len();
        let added = match &sent.body {
            Body::Rpc(request) => match &**request {
                Request::Probe(it) => [
                    bytes((**request).clone()) - bytes(Request::Probe(Probe { tidings: None, ..it.clone() })),
                    0,
                    0,
                ],
                Request::Apply(it) => [0, 0, 8 * message::encode(&it.cut.events).len()],
                _ => return false,
            },
            Body::Response(Ok(words)) => {
                let Ok(Response::Status(status)) = message::decode(words) else { return false };
                [
                    0,
                    8 * (words.len()
                        - message::encode(&Response::Status(Status { synced: None, ..status })).len()),
                    0,
                ]
            }
            _ => return false,
        };
        noted.set(std::array::from_fn(|index| added[index].max(noted.get()[index])));
        false
    });
    let first = story.update(1);
    for _ in 0..30 {
        story.update(1);
        story.run(50);
    }
    assert!(story.durable() > first);
    most.get()
}

#[test]
fn probes_answers_and_cuts_grow_by_little_among_64_machines() {
    let [probe, answer, cut] = added_bytes(64);
    assert!(probe <= 32 && answer <= 256 && cut <= 64, "{probe} {answer} {cut}");
}

/// Both clusters count their cuts from the start, and the nodes that come late have the new map before they have a part in it.
#[test]
fn a_node_reports_no_chain_or_receipt_of_a_cluster_that_has_been_given_up() {
    let mut story =
        Story::on(Rig::with_settings(5, Settings { redo: Some(sizes()), founders: 3, ..small_steps() }));
    story.run(SOON_MS);
    let (old, answers) = (story.receipt(1).origin, Rc::new(Cell::new(0)));
    let counted = Rc::clone(&answers);
    story.rig.hold(move |sent| {
        if let Body::Response(Ok(words)) = &sent.body
            && let Ok(Response::Status(Status { map: Some((cluster, _)), synced: Some(synced), .. })) =
                message::decode(words)
            && cluster != old
        {
            assert_eq!((synced.spans, synced.receipt), (Vec::new(), None));
            counted.set(counted.get() + u32::from(synced.disk.is_some()));
        }
        false
    });
    story.rig.configuration = story.rig.configuration.cleared();
    // The disks get no turn meanwhile.
    watch(&mut story.rig, 5);
    assert!(answers.get() > 0 && story.standing().durable.is_none());
    story.rig.release();
    story.run(2 * SOON_MS);
    assert!(story.standing().durable.is_some() && story.receipt(1).origin == story.rig.map().cluster);
}
