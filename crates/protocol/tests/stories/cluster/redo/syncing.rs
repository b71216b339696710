//! What `sync` is told (P9), and the faults of disks that could make that untrue, or make it wait for ever.

use super::receipts::{SOON_MS, settled};
use super::*;
use farline_protocol::client::Done;
use farline_protocol::timing::DESCRIPTION_HOLD;
use farline_protocol::wire::message::{Command, NO_REDO_LOG, Rejection, Response};

stories! {
    P9: an_idle_cluster_confirms_nothing_on_the_strength_of_a_disk_that_has_died,
    P9: nor_of_a_lost_machine,
    P9: an_idle_cluster_confirms_nothing_while_a_shard_is_on_two_of_its_disks,
}

impl Story {
    /// Does what `sync` does, for so long at most, and returns the last answer.
    pub fn sync(&mut self, milliseconds: u64) -> Response {
        let Response::Closed(cut) = self.rig.command(Command::NameCut) else { panic!("it names no cut") };
        let until = self.rig.now_ms + milliseconds;
        loop {
            self.rig.begin_asking(None, &Request::AwaitDurable(self.origin(), cut));
            while !self.rig.client.has_done() {
                self.run(1);
            }
            let Some(Done::Asked(_, Ok(response))) = self.rig.client.next_done() else { panic!("it failed") };
            if !matches!(*response, Response::NotDurable(_)) || self.rig.now_ms >= until {
                return *response;
            }
        }
    }

    #[track_caller]
    fn assert_waits_for(&mut self, milliseconds: u64, words: &str) {
        let response = self.sync(milliseconds);
        assert!(matches!(&response, Response::NotDurable(it) if it.contains(words)), "{response:?}");
    }

    #[track_caller]
    fn assert_on_three_disks(&mut self, cut: CutNumber) {
        let origin = self.origin();
        let has_it = |disk: &&Disk| {
            let reaches = redo::survey(&mut disk.after_power_cut()).unwrap().reaches(origin);
            reaches.iter().any(|it| it.shard == SHARD && it.last >= cut)
        };
        assert!(self.disks.values().filter(has_it).count() >= 3);
    }
}

#[test]
fn sync_names_the_disk_that_it_waits_for_and_returns_when_three_have_the_update() {
    let mut story = settled(5, sizes());
    story.hung = vec![3];
    let cut = story.update(1);
    story.assert_waits_for(SOON_MS, ":3 on ");
    story.hung.clear();
    assert_eq!(story.sync(SOON_MS), Response::Done);
    story.assert_on_three_disks(cut);
    assert_eq!(story.sync(SOON_MS), Response::Done, "with nothing new, it waits only for a receipt");
}

#[test]
fn a_cut_of_another_history_is_never_confirmed_and_a_cluster_without_a_log_says_so() {
    let mut story = settled(3, sizes());
    let other = Origin { history: story.origin().history.next(1), ..story.origin() };
    story.rig.begin_asking(None, &Request::AwaitDurable(other, CutNumber(1)));
    story.run(SOON_MS);
    assert!(!story.rig.client.has_done());

    let mut rig = Rig::new(3);
    rig.create(4);
    let origin = Origin { cluster: rig.map().cluster, history: rig.map().history };
    let asked_ms = rig.now_ms;
    let response = rig.ask(None, &Request::AwaitDurable(origin, CutNumber(1)));
    assert!(u128::from(rig.now_ms - asked_ms) < DESCRIPTION_HOLD.as_millis() / 2, "the answer was held");
    assert_eq!(response, Response::Rejected(Rejection::Invalid(NO_REDO_LOG.into())));
}

/// Nothing has changed, so only the call itself can show that.
fn an_idle_cluster_confirms_nothing_on_the_strength_of_a_disk_that_has_died() {
    let mut story = settled(5, sizes());
    assert_eq!(story.sync(SOON_MS), Response::Done);
    story.hung = vec![3];
    story.assert_waits_for(3 * SOON_MS, ":3 on ");
    story.hung.clear();
    assert_eq!(story.sync(SOON_MS), Response::Done);
}

/// The node that takes the shard over has a full disk, and the lost one's last answer names the cut.
fn nor_of_a_lost_machine() {
    let mut story = settled(4, sizes());
    let cut = story.update(1);
    assert_eq!(story.sync(SOON_MS), Response::Done);
    story.disk(4).is_full = true;
    story.rig.hold(|message| matches!(message.request(), Some(Request::Log(_))));
    story.rig.crash(3);
    story.disks.remove(&3);
    story.run(2 * SOON_MS);
    assert_eq!(story.rig.map().members.len(), 4);
    story.assert_waits_for(SOON_MS, "fewer than three machines");
    story.rig.release();
    story.disk(4).is_full = false;
    assert_eq!(story.sync(8 * SOON_MS), Response::Done);
    story.assert_on_three_disks(cut);
}

/// The node that takes the shard over has a full disk.
fn an_idle_cluster_confirms_nothing_while_a_shard_is_on_two_of_its_disks() {
    let mut story = settled(4, sizes());
    let cut = story.update(1);
    assert_eq!(story.sync(SOON_MS), Response::Done);
    story.disk(4).is_full = true;
    story.rig.ask(Some(3), &Request::Drain);
    story.run(5 * SOON_MS);
    assert_eq!(story.rig.map().members.len(), 3);
    story.disks.remove(&3);
    story.hung = vec![3];
    story.assert_waits_for(6 * SOON_MS, "cannot be written");
    assert!(story.standing().holdup.is_some() && story.standing().behind_seconds > 5.0);
    story.disk(4).is_full = false;
    assert_eq!(story.sync(3 * SOON_MS), Response::Done);
    story.assert_on_three_disks(cut);
}

#[test]
fn nothing_is_confirmed_on_the_strength_of_a_file_that_has_been_cut_short_or_deleted() {
    for (is_newest, is_deleted) in [(false, false), (false, true), (true, false), (true, true)] {
        let mut story = settled(3, sizes());
        let names = story.disk(2).log_files();
        let name = if is_newest { names.last() } else { names.first() }.unwrap();
        story.disk(2).files.get_mut(name).unwrap().truncate(50);
        story.disk(2).files.retain(|it, _| !(is_deleted && it == name));
        let cut = story.update(1);
        assert_eq!(story.sync(3 * SOON_MS), Response::Done);
        story.assert_on_three_disks(cut);
        story.assert_true(2);
    }
}

#[test]
fn a_label_that_is_deleted_is_written_again() {
    let mut story = settled(3, sizes());
    let label = story.disk(2).files.remove(redo::LABEL);
    story.run(SOON_MS);
    assert_eq!(story.disk(2).files.get(redo::LABEL), label.as_ref());
}

/// Each try gets as far as the catalog's base. At rest no floor passes that, so it must not be kept.
#[test]
fn disks_that_have_all_filled_say_that_they_are_too_small_and_catch_up_once_the_load_has_ended() {
    let mut story = settled(3, sizes());
    story.run(SOON_MS);
    let full = story.disk(1).log_bytes() + 4000;
    (1..=3).for_each(|node| story.disk(node).room_bytes = Some(full));
    story.update(200);
    story.assert_waits_for(0, "too small");
    // There is never room for a whole base, until there is room for just one.
    for more in (1000..=10_000).step_by(1000) {
        (1..=3).for_each(|node| story.disk(node).room_bytes = Some(full + more));
        story.run(SOON_MS + 300);
    }
    assert_eq!(story.sync(3 * SOON_MS), Response::Done);
    (1..=3).for_each(|node| story.assert_true(node));
}

/// No base is ever due, so the chain of the durable cut would grow until it had all the room.
#[test]
fn a_chain_never_takes_the_room_that_its_successor_needs() {
    let mut story = settled(3, Sizes { floor_lag: std::time::Duration::from_secs(1), ..sizes() });
    (1..=3).for_each(|node| story.disk(node).room_bytes = Some(36_000));
    for _ in 0..100 {
        story.update(5);
        story.run(100);
    }
    assert_eq!(story.sync(3 * SOON_MS), Response::Done);
    (1..=3).for_each(|node| story.assert_true(node));
}
