//! The cluster comes back from its disks (P10 to P14).

mod reading;

use super::super::whole_records::crash_and_salvage;
use super::*;
use farline_protocol::client::ClientEngine;
use farline_protocol::map::{Configuration, Map};
use farline_protocol::model::stop::Bequest;
use farline_protocol::redo::Label;
use farline_protocol::wire::comeback::{Order, Phase, Prospect, Step};
use farline_protocol::wire::layout::{CONTROL, control};
use farline_protocol::wire::message::Request;
use std::sync::Arc;

pub const ALL: [u16; 5] = [1, 2, 3, 4, 5];

impl Story {
    pub fn with_five() -> Story {
        let mut story =
            Story::on(Rig::with_many_shards_and(5, Settings { redo: Some(roomy()), ..small_steps() }));
        story.update(5);
        story.await_all_durable();
        story
    }

    #[track_caller]
    pub fn await_that(&mut self, limit_ms: u64, mut is_so: impl FnMut(&mut Story) -> bool) {
        assert!(
            (0..limit_ms).any(|_| is_so(self) || (self.run(1), false).1),
            "it is not so after {limit_ms} ms"
        );
    }

    #[track_caller]
    pub fn await_all_durable(&mut self) {
        let last = self.additions.values().flatten().copied().max().max(Some(self.rig.map().began));
        self.await_that(8000, |story| {
            let sequencer = story.rig.witnesses()[0];
            let words = story.rig.host(sequencer).memory.registry().region(CONTROL).cloned();
            words.map(|words| CutNumber(words.load(control::DURABLE))) >= last
        });
    }

    pub fn cut_power_of(&mut self, nodes: &[u16]) {
        for &node in nodes {
            self.rig.crash(node);
            self.writers.remove(&node);
            *self.disk(node) = self.disk(node).after_power_cut();
        }
        self.rig.last_words.clear();
    }

    /// Only its disk can show that the last process at its address has ended.
    pub fn reboot(&mut self, nodes: &[u16]) {
        let network = self.rig.now_ms;
        nodes.iter().for_each(|&node| self.rig.start_as(node, |member| member.network = network));
    }

    /// Whether the sequencer has yet to let changes in.
    pub fn is_mending(&mut self) -> bool {
        let sequencer = self.rig.witnesses()[0];
        self.rig.host(sequencer).node.metadata().is_none_or(|it| it.is_mending)
    }

    pub fn prospect(&mut self) -> Option<Prospect> {
        self.rig.hosts.values().find_map(|host| host.node.prospect().cloned())
    }

    /// The cluster must stay as it is, and say why.
    #[track_caller]
    pub fn await_operator(&mut self) -> Prospect {
        let before = self.rig.configuration.map().cloned();
        self.run(9000);
        assert_eq!(self.rig.configuration.map().map(|it| it.cluster), before.map(|it| it.cluster));
        self.prospect().filter(|it| it.phase == Phase::Waiting).expect("it says what it waits for")
    }

    pub fn order(&mut self, without: &[u16], order: Order) {
        let without = without.iter().map(|&node| crate::member(node).address).collect();
        let order = Order { outage: self.rig.configuration.outage(), without, ..order };
        for node in Vec::from_iter(self.rig.hosts.keys().copied()) {
            self.rig.send_stray(node, Request::Recover(Some(order.clone())));
        }
    }

    #[track_caller]
    pub fn refusal_of(&mut self, without: &[u16]) -> String {
        self.order(without, Order::default());
        self.run(700);
        self.prospect().and_then(|it| it.refusal).expect("it is refused")
    }

    /// Waits for a new cluster, and returns R.
    #[track_caller]
    pub fn await_new_cluster(&mut self) -> CutNumber {
        let old = self.rig.maps.last().map(|(_, map)| map.cluster);
        self.await_that(15_000, |story| {
            story.rig.configuration.map().is_some_and(|it| Some(it.cluster) != old)
        });
        self.run(100);
        self.rig.client = ClientEngine::new(self.rig.now_ms);
        self.rig.client.introduce(self.rig.configuration.addresses());
        self.rig.describe();
        let sequencer = self.rig.witnesses()[0];
        let receipt = self.rig.host(sequencer).node.metadata().and_then(|it| it.receipt.clone());
        let (_, kept) = *receipt.expect("it has a receipt").earlier.last().expect("a history has ended");
        self.additions.values_mut().for_each(|cuts| cuts.retain(|&cut| cut <= kept));
        kept
    }

    /// The same. Every record must be as it was after R, and must take updates.
    #[track_caller]
    pub fn await_comeback(&mut self) -> CutNumber {
        let (kept, sequencer) = (self.await_new_cluster(), self.rig.witnesses()[0]);
        if self.rig.host(sequencer).node.metadata().is_some_and(|it| !it.tables.is_empty()) {
            self.assert_records();
            self.await_that(8000, |story| !story.is_mending());
            self.update(3);
            self.assert_records();
        }
        kept
    }

    #[track_caller]
    pub fn assert_records(&mut self) {
        let expected = (0..RECORDS).map(|id| self.additions[&(self.table.table, id)].len() as u64);
        assert_eq!(self.rig.read_at(self.table, 0..RECORDS, None), Ok(Vec::from_iter(expected)));
    }

    pub fn label(&mut self, node: u16) -> Label {
        Label::read(&mut self.disk(node).after_power_cut()).expect("it has a label")
    }

    /// Lets a recovery come as far as this step, which reaches no node.
    pub fn hold_at(&mut self, is_step: fn(&Step) -> bool) {
        self.rig.hold(move |message| {
            matches!(message.request(), Some(Request::Summons(it)) if it.step.as_ref().is_some_and(|it| is_step(&it.2)))
        });
    }
}

pub fn roomy() -> Sizes {
    Sizes { queue_bytes: 1 << 20, file_bytes: 20_000, ..sizes() }
}

stories! {
    P18: the_roll_stands_for_a_map_that_the_store_has_lost,
    P10: it_never_goes_back_by_itself_while_a_member_lives,
    P18: a_node_keeps_its_log_out_of_a_cluster_that_knows_nothing_of_it,
    P10: a_store_that_has_gone_back_to_an_earlier_stop_costs_no_log,
    P11: the_disks_and_the_living_members_are_sealed_before_a_cut_is_chosen,
    P12: a_minority_of_the_disks_proves_nothing,
    P12: three_old_disks_take_it_behind_its_receipt_only_by_force,
    P12: a_cut_that_one_recovery_has_left_out_never_comes_back,
    P13: every_recovery_leaves_a_receipt_before_it_serves,
    P14: a_salvage_begins_a_history_whose_receipts_do_without_the_disks_that_are_gone,
}

#[test]
fn after_a_power_cut_it_comes_back_by_itself_with_all_that_was_durable_and_does_so_again() {
    let mut story = Story::with_five();
    for _ in 0..3 {
        let durable = story.update(5);
        story.await_all_durable();
        let last = story.update(40);
        story.cut_power_of(&ALL);
        story.reboot(&ALL);
        assert!((durable..last).contains(&story.await_comeback()));
        assert!(story.rig.map().began > last);
    }
    story.await_all_durable();
    story.rig.run_until_calm();
    story.assert_records();
}

#[test]
fn an_idle_cluster_comes_back_with_nothing_to_copy() {
    let mut story = Story::with_five();
    // A disk that syncs for any reason says how far the empty cuts have come.
    story.add(story.table, 0..1);
    story.await_all_durable();
    story.cut_power_of(&ALL);
    story.reboot(&ALL);
    story.await_comeback();
    let first: &Arc<Map> =
        &story.rig.maps.iter().find(|(_, it)| it.cluster == story.rig.map().cluster).unwrap().1;
    assert!(first.short_shards() == 0 && !first.is_rebuilding());
}

/// It has been emptied, or has gone back to before the cluster was founded.
fn the_roll_stands_for_a_map_that_the_store_has_lost() {
    for store in [Configuration::default(), Configuration::for_founding()] {
        let mut story = Story::with_five();
        story.cut_power_of(&ALL);
        story.rig.configuration = store;
        story.disks =
            std::mem::take(&mut story.disks).into_iter().map(|(node, disk)| (node + 10, disk)).collect();
        story.reboot(&[11, 12, 13, 14, 15]);
        story.await_comeback();
        story.await_all_durable();
    }
}

fn a_store_that_has_gone_back_to_an_earlier_stop_costs_no_log() {
    let mut story = Story::with_five();
    let durable = story.update(1);
    story.await_all_durable();
    story.cut_power_of(&ALL);
    let bequest = Bequest {
        checkpoint: Some("earlier".into()),
        nodes: 5,
        shards: None,
        is_in_log: false,
        cluster: None,
    };
    story.rig.configuration =
        Configuration { stopped: Some(bequest), is_for_restore: true, ..story.rig.configuration.cleared() };
    story.rig.configuration.given_up.clear();
    story.reboot(&ALL);
    let prospect = story.await_operator();
    assert!(prospect.reason.contains("may have gone on without") && prospect.options == ["--force"]);
    assert!(prospect.is_last_resort, "the logs look just like another cluster's beside the last stop");
    story.order(&[], Order { is_forced: true, ..Order::default() });
    assert!(story.await_comeback() >= durable);
    story.update(1);
    story.await_all_durable();
}

fn it_never_goes_back_by_itself_while_a_member_lives() {
    let mut story = Story::with_five();
    let durable = story.update(1);
    story.await_all_durable();
    story.cut_power_of(&[1, 2, 3]);
    story.reboot(&[1, 2, 3]);
    let prospect = story.await_operator();
    assert!(
        prospect.salvage_loses.is_some() && prospect.recovery_loses.is_some() && prospect.options.is_empty()
    );
    story.order(&[], Order::default());
    assert!(story.await_comeback() >= durable);
    assert_eq!(story.rig.map().members.len(), 5);
}

#[test]
fn it_waits_for_absent_disks_and_goes_on_without_two_at_an_operators_word() {
    let mut story = Story::with_five();
    let durable = story.update(1);
    story.await_all_durable();
    story.cut_power_of(&ALL);
    story.reboot(&[2, 3, 5]);
    assert_eq!(story.await_operator().missing, [1, 4].map(|node| crate::member(node).address));
    story.order(&[1, 4], Order::default());
    assert!(story.await_comeback() >= durable);
    story.await_all_durable();
    story.cut_power_of(&[2, 3, 5]);
    story.reboot(&[2, 3, 5]);
    story.await_comeback();
}

#[test]
fn an_operator_can_do_without_a_disk_that_hangs_after_it_has_been_read() {
    let mut story = Story::with_five();
    let durable = story.update(1);
    story.await_all_durable();
    story.cut_power_of(&[1, 2, 3, 4]);
    story.reboot(&[1, 2, 3, 4]);
    story.await_operator();
    story.hung = vec![2];
    story.order(&[2], Order::default());
    assert!(story.await_comeback() >= durable);
}

fn a_minority_of_the_disks_proves_nothing() {
    let mut story = Story::with_five();
    let old = story.disks.clone();
    story.update(5);
    story.await_all_durable();
    story.cut_power_of(&ALL);
    // The two that are left agree on an old state, and need not have had every shard to do harm.
    story.disks = [4, 5].map(|node| (node, old[&node].after_power_cut())).into();
    ALL.into_iter().for_each(|node| story.rig.start(node));
    story.await_operator();
    assert!(story.refusal_of(&[]).contains("too few disks"));
    story.order(&[1, 2, 3], Order { is_empty: true, ..Order::default() });
    story.await_comeback();
    story.rig.create(1);
}

fn three_old_disks_take_it_behind_its_receipt_only_by_force() {
    let mut story = Story::with_five();
    let old = story.disks.clone();
    let durable = story.update(5);
    story.await_all_durable();
    story.cut_power_of(&ALL);
    story.disks.extend([1, 2, 3].map(|node| (node, old[&node].after_power_cut())));
    story.reboot(&ALL);
    assert_eq!(story.await_operator().options, ["--force"]);
    assert!(story.await_operator().is_last_resort);
    assert!(story.refusal_of(&[]).contains("lack updates which were durable"));
    story.order(&[], Order { is_forced: true, ..Order::default() });
    assert!(story.await_comeback() < durable);
    story.await_all_durable();
}

fn the_disks_and_the_living_members_are_sealed_before_a_cut_is_chosen() {
    let mut story = Story::with_five();
    let before = story.rig.map().history;
    story.cut_power_of(&[1, 2, 3]);
    story.reboot(&[1, 2, 3]);
    story.await_operator();
    story.hold_at(|step| matches!(step, Step::Catalog(..)));
    story.order(&[], Order::default());
    story.await_that(3000, |story| story.rig.is_holding());
    let key = story.rig.map().reader_key();
    assert!(
        ALL.iter()
            .all(|&node| story.label(node).seal > before
                && !story.rig.host(node).memory.registry().admits(key))
    );
    story.rig.release();
    story.await_comeback();
}

/// The first recovery misses the only disks that have the last update, and they are back for the second.
fn a_cut_that_one_recovery_has_left_out_never_comes_back() {
    let mut story = Story::new(3, roomy());
    story.await_all_durable();
    story.hung = vec![2, 3];
    let void = story.update(1);
    story.run(300);
    story.cut_power_of(&[1, 2, 3]);
    let away = story.disks.remove(&1).expect("it has a disk");
    story.hung.clear();
    [1, 2, 3].into_iter().for_each(|node| story.rig.start(node));
    let old = story.rig.map().cluster;
    story.await_operator();
    story.order(&[], Order::default());
    story.await_that(15_000, |story| story.rig.map().cluster != old);
    story.cut_power_of(&[1, 2, 3]);
    story.disks.insert(1, away);
    [1, 2, 3].into_iter().for_each(|node| story.rig.start(node));
    assert!(story.await_comeback() < void);
}

/// Without that, the same story brings the void cut back.
fn every_recovery_leaves_a_receipt_before_it_serves() {
    a_cut_that_one_recovery_has_left_out_never_comes_back();
}

#[test]
fn a_power_cut_at_any_step_of_a_recovery_does_no_harm() {
    let mut story = Story::with_five();
    let durable = story.update(1);
    story.await_all_durable();
    let steps: [fn(&Step) -> bool; 4] = [
        |step| matches!(step, Step::Seal(_)),
        |step| matches!(step, Step::Catalog(..)),
        |step| matches!(step, Step::Load(_)),
        |step| matches!(step, Step::Receive(..)),
    ];
    for is_step in steps {
        story.cut_power_of(&ALL);
        story.reboot(&ALL);
        story.hold_at(is_step);
        story.await_that(8000, |story| story.rig.is_holding());
    }
    story.rig.release();
    story.await_that(100, |story| story.label(1).receipt.is_some_and(|it| !it.earlier.is_empty()));
    story.cut_power_of(&ALL);
    story.reboot(&ALL);
    assert!(story.await_comeback() >= durable);
}

#[test]
fn damage_that_shows_only_in_the_load_starts_the_recovery_again() {
    let mut story = Story::with_five();
    let durable = story.update(1);
    story.await_all_durable();
    story.cut_power_of(&ALL);
    story.reboot(&ALL);
    story.hold_at(|step| matches!(step, Step::Load(_)));
    story.await_that(8000, |story| story.rig.is_holding());
    let name = story.disk(2).log_files().remove(0);
    story.disk(2).file(&name).unwrap()[200] ^= 1;
    story.rig.release();
    assert!(story.await_comeback() >= durable);
}

/// Three of the five disks are gone for good, so the last roll has no majority left.
fn a_salvage_begins_a_history_whose_receipts_do_without_the_disks_that_are_gone() {
    let mut story = Story::with_five();
    let (before, last_change) = (story.rig.map().history, story.update(1));
    let (survivor, gone) = (
        story.rig.witnesses()[0],
        Vec::from_iter(ALL.into_iter().filter(|it| *it != story.rig.witnesses()[0]).take(3)),
    );
    crash_and_salvage(&mut story.rig, &gone, survivor);
    story.disks.retain(|node, _| !gone.contains(node));
    story.rig.start(6);
    story.await_that(5000, |story| story.rig.map().takes_updates() && story.rig.map().short_shards() == 0);
    story.await_all_durable();
    let receipt = story.label(survivor).receipt.expect("it has one");
    assert!(matches!(receipt.earlier[..], [(history, kept)] if history == before && kept >= last_change));

    let (left, losses) = (Vec::from_iter(story.rig.hosts.keys().copied()), story.rig.map().losses.clone());
    story.cut_power_of(&left);
    story.reboot(&left);
    let old = story.rig.map().cluster;
    story.await_that(15_000, |story| story.rig.map().cluster != old);
    assert!(!losses.is_empty() && story.rig.map().losses == losses);
}

/// The store has been emptied, and nodes with empty disks have founded a cluster before the others are back.
fn a_node_keeps_its_log_out_of_a_cluster_that_knows_nothing_of_it() {
    let mut story = Story::with_five();
    story.cut_power_of(&ALL);
    story.rig.configuration = Configuration::for_founding();
    let (strangers, label) = ([11, 12, 13, 14, 15], story.label(1));
    story.reboot(&strangers);
    story.await_that(5000, |story| {
        story.rig.configuration.map().is_some() && !story.rig.configuration.is_unused
    });
    story.reboot(&ALL);
    story.run(3000);
    assert_eq!((story.rig.map().members.len(), story.label(1).receipt), (5, label.receipt));
    assert!(story.rig.activity(1).store_trouble.is_some_and(|it| it.contains("does not join")));

    story.cut_power_of(&[&ALL[..], &strangers].concat());
    story.rig.configuration = Configuration::default();
    story.reboot(&ALL);
    story.await_comeback();
}

#[test]
fn a_founder_with_an_empty_disk_does_not_take_the_place_of_the_cluster() {
    let mut story = Story::with_five();
    story.cut_power_of(&ALL);
    let founders = story.rig.map().members[1..].to_vec();
    story.rig.configuration = Configuration { founders, ..Configuration::for_founding() };
    story.reboot(&[6]);
    story.await_that(5000, |story| story.rig.configuration.map().is_some());
    story.reboot(&ALL);
    story.await_comeback();
    assert!(story.rig.describe().tables.len() == 1);
}
