//! C11: the configuration store goes back to the very map of members that were left behind.

use super::*;
use farline_protocol::Time;
use farline_protocol::client::{ClientEngine, Token};
use farline_protocol::map::{Configuration, Predecessor};
use farline_protocol::model::ids::NodeId;
use farline_protocol::model::metadata::Pin;
use farline_protocol::node::StoreCheck;
use farline_protocol::wire::message::Command;
use rig::CLIENT;

stories! {
    C11: one_of_three_that_was_left_behind_waits_for_the_others,
    C11: so_do_two_of_three,
    C11: so_do_two_of_four,
    C11: so_does_either_side_of_five_if_both_have_every_shard,
    C11: nor_do_they_go_on_beside_a_map_that_is_only_read,
    C11: a_map_that_the_store_takes_only_after_going_back_is_not_served,
}

/// A cluster with one update, and a backup of its store.
fn backed_up(mut rig: Rig) -> (Rig, Shape, Configuration) {
    let table = rig.create(4);
    rig.add(table);
    rig.run(1000);
    let backup = rig.configuration.clone();
    (rig, table, backup)
}

fn restore(rig: &mut Rig, backup: Configuration) {
    (rig.configuration, rig.store_restarts) = (backup, rig.store_restarts + 1);
}

/// Parts the nodes on this `side` from all others, and gives it a new client.
pub fn stay_with(rig: &mut Rig, side: &[u16]) {
    rig.wire.retain(|message| ![message.from, message.to].contains(&CLIENT));
    rig.client = ClientEngine::new(rig.now_ms);
    rig.client.introduce(side.iter().map(|&node| member(node).address).collect());
    let side = [side, &[CLIENT]].concat();
    rig.hold(move |message| side.contains(&message.from) != side.contains(&message.to));
}

fn give_the_store_to(rig: &mut Rig, side: &[u16]) {
    rig.cut_off_from_store = (1..10).filter(|node| !side.contains(node)).collect();
}

fn start_the_new(rig: &mut Rig, side: &[u16]) {
    for &node in side {
        if !rig.hosts.contains_key(&node) {
            rig.start(node);
        }
    }
}

#[track_caller]
pub fn assert_no_read_ends(rig: &mut Rig, table: Shape) {
    rig.begin_asking(None, &Request::Command(Command::Describe));
    rig.run(500);
    rig.client.next_done();
    rig.client.read(Token { serial: 0, tag: 0 }, Time::MAX, &[table.place(0)], None);
    rig.run(FAILOVER_MS);
    assert!(!rig.client.has_done(), "a read has ended");
    rig.begin_asking(None, &Request::Command(Command::Pin(Pin::ALL)));
    rig.run(1000);
    assert!(!rig.client.has_done(), "a snapshot has been taken");
}

fn go_on_with(rig: &mut Rig, table: Shape, side: &[u16]) {
    stay_with(rig, side);
    give_the_store_to(rig, side);
    start_the_new(rig, side);
    rig.run_until(FAILOVER_MS, |rig| (1..10).all(|node| rig.is_active(node) == side.contains(&node)));
    rig.describe();
    rig.add(table);
}

/// The side `ahead` takes an update. The store then goes back at once, and only the side `behind` reaches it.
fn leave_behind(rig: Rig, behind: &[u16], ahead: &[u16], is_stopped: bool) {
    let (mut rig, table, backup) = backed_up(rig);
    let stopped =
        Vec::from_iter(behind.iter().copied().filter(|it| is_stopped && rig.hosts.contains_key(it)));
    stopped.iter().for_each(|&node| rig.freeze(node));
    go_on_with(&mut rig, table, ahead);

    let maps = rig.maps.len();
    restore(&mut rig, backup);
    stay_with(&mut rig, behind);
    give_the_store_to(&mut rig, behind);
    stopped.iter().for_each(|&node| rig.thaw(node));
    start_the_new(&mut rig, behind);
    rig.run(2 * FAILOVER_MS);
    assert_no_read_ends(&mut rig, table);
    assert_eq!(rig.maps.len(), maps, "they have gone on from their old map");

    stay_with(&mut rig, &[behind, ahead].concat());
    rig.cut_off_from_store.clear();
    rig.run_until(3 * FAILOVER_MS, |rig| rig.maps.len() > maps && rig.is_active(behind[0]));
    rig.describe();
    rig.assert_reads(table, 2);
    forgetful_store::assert_no_epoch_has_two_maps(&rig);
}

fn one_of_three_that_was_left_behind_waits_for_the_others() {
    for (left, is_stopped) in [(1, true), (2, true), (1, false), (2, false)] {
        leave_behind(Rig::with_many_shards(3), &[left], &[3 - left, 3, 4], is_stopped);
    }
}

fn so_do_two_of_three() {
    for is_stopped in [true, false] {
        leave_behind(Rig::with_many_shards(3), &[1, 2, 6], &[3, 4, 5], is_stopped);
    }
}

fn so_do_two_of_four() {
    for is_stopped in [true, false] {
        leave_behind(Rig::with_many_shards(4), &[1, 2, 5], &[3, 4, 6], is_stopped);
    }
}

fn so_does_either_side_of_five_if_both_have_every_shard() {
    for is_stopped in [true, false] {
        leave_behind(Rig::new(5), &[1, 4], &[2, 3, 5], is_stopped);
        leave_behind(Rig::new(5), &[1, 4, 5], &[2, 3, 6], is_stopped);
    }
}

/// The map of the others serves reads without the store, so these must take no update.
fn nor_do_they_go_on_beside_a_map_that_is_only_read() {
    let (mut rig, table, backup) = backed_up(Rig::with_many_shards(4));
    stay_with(&mut rig, &[3, 4]);
    give_the_store_to(&mut rig, &[3, 4]);
    rig.run_until(FAILOVER_MS, |rig| !rig.is_active(1) && !rig.is_active(2));
    rig.describe();
    rig.assert_reads(table, 1);
    restore(&mut rig, backup);
    stay_with(&mut rig, &[1, 2, 5]);
    give_the_store_to(&mut rig, &[1, 2, 5]);
    rig.start(5);
    rig.run(4 * FAILOVER_MS);
    assert!(!rig.is_active(5));
}

/// The backup has the very proposal of a coordinator whose map is still on its way to the store.
fn a_map_that_the_store_takes_only_after_going_back_is_not_served() {
    let (mut rig, table, _) = backed_up(Rig::with_many_shards(3));
    stay_with(&mut rig, &[2, 3, 4]);
    give_the_store_to(&mut rig, &[1]);
    rig.store_lag_ms = 5;
    rig.run_until(FAILOVER_MS, |rig| rig.host(1).drawn_map().is_some());
    let backup = rig.configuration.clone();
    give_the_store_to(&mut rig, &[2, 3, 4]);
    rig.start(4);
    rig.run_until(FAILOVER_MS, |rig| rig.is_active(4));
    rig.describe();
    rig.add(table);
    restore(&mut rig, backup);
    stay_with(&mut rig, &[1]);
    give_the_store_to(&mut rig, &[1]);
    rig.run(1000);
    assert!(!rig.is_active(2), "the store has not taken the map");
    assert_no_read_ends(&mut rig, table);
    assert!(rig.configuration.is_in_doubt);
}

/// Node 3 is sealed for a map of node 4, hears of it only after it has vouched for the old one, and changes sides then.
#[test]
fn a_sealed_member_that_has_vouched_does_not_open_the_map_that_the_store_has_forgotten() {
    let (mut rig, table, backup) = backed_up(Rig::with_many_shards(4));
    stay_with(&mut rig, &[3, 4, 5]);
    give_the_store_to(&mut rig, &[4, 5]);
    rig.start(5);
    rig.run_until(FAILOVER_MS, |rig| rig.map().epoch > backup.proposed);
    assert!(rig.map().makes_cuts() && !rig.is_active(1) && !rig.is_active(2));
    stay_with(&mut rig, &[1, 2, 3]);
    restore(&mut rig, backup);
    give_the_store_to(&mut rig, &[1, 2]);
    let (maps, before) = (rig.maps.len(), rig.configuration.proposed);
    rig.run_until(2 * FAILOVER_MS, |rig| {
        rig.wire.iter().any(|it| {
            it.from <= 2 && matches!(it.request(), Some(Request::Seal { epoch, .. }) if *epoch > before)
        })
    });
    stay_with(&mut rig, &[1, 2, 6]);
    give_the_store_to(&mut rig, &[1, 2, 6]);
    rig.start(6);
    rig.run_until(2 * FAILOVER_MS, |rig| rig.maps.len() > maps && rig.is_active(6));
    rig.describe();
    rig.add(table);
    stay_with(&mut rig, &[3, 4, 5]);
    assert_no_read_ends(&mut rig, table);
}

/// Node 1 is sealed for a map whose witnesses are node 4 and two new nodes, and never hears of it.
#[test]
fn nor_do_new_witnesses_serve_reads_under_that_map() {
    let (mut rig, table, backup) = backed_up(Rig::with_many_shards(4));
    stay_with(&mut rig, &[1, 4, 5, 6]);
    give_the_store_to(&mut rig, &[5, 6]);
    start_the_new(&mut rig, &[5, 6]);
    rig.run(1500);
    give_the_store_to(&mut rig, &[4, 5, 6]);
    rig.run_until(FAILOVER_MS, |rig| rig.map().epoch > backup.proposed);
    assert!(rig.is_active(1) && rig.witnesses().iter().all(|&node| node >= 4));
    stay_with(&mut rig, &[1, 2, 3]);
    rig.run(10);
    restore(&mut rig, backup);
    give_the_store_to(&mut rig, &[1, 2, 3]);
    rig.describe();
    rig.add(table);
    stay_with(&mut rig, &[4, 5, 6]);
    rig.describe();
    let map = std::sync::Arc::clone(&rig.client.description().unwrap().map);
    let is_on_four =
        |&id: &u64| map.members[map.primary(table.place(id).shard()).index()].address.port() == 4;
    let id = (0..4).find(is_on_four).unwrap();
    rig.client.read(Token { serial: 0, tag: 0 }, Time::MAX, &[table.place(id)], None);
    rig.run(FAILOVER_MS);
    assert!(!rig.client.has_done(), "a read has ended");
}

/// These nodes crash while the store is out of reach for long. It comes back with its own data.
fn crash_with_the_store(nodes: u16, crashed: &[u16], found: StoreCheck) -> (Rig, Shape) {
    let (mut rig, table, _) = backed_up(Rig::with_many_shards(nodes));
    give_the_store_to(&mut rig, &[]);
    crashed.iter().for_each(|&node| rig.crash(node));
    rig.run(3 * FAILOVER_MS);
    (rig.store_restarts, rig.store_break) = (1, found);
    rig.cut_off_from_store.clear();
    (rig, table)
}

fn pairs(nodes: u16) -> impl Iterator<Item = [u16; 2]> {
    (1..=nodes).flat_map(|second| (1..second).map(move |first| [first, second]))
}

#[test]
fn five_machines_survive_any_two_crashes_together_with_a_break_of_the_store() {
    for crashed in pairs(5) {
        let (mut rig, table) = crash_with_the_store(5, &crashed, StoreCheck::Broken);
        rig.add(table);
        rig.assert_reads(table, 2);
    }
}

#[test]
fn fewer_serve_reads_after_any_two_crashes_however_long_a_store_that_has_run_on_was_out_of_reach() {
    for (nodes, crashed) in [3, 4].into_iter().flat_map(|nodes| pairs(nodes).map(move |it| (nodes, it))) {
        let (mut rig, table) = crash_with_the_store(nodes, &crashed, StoreCheck::Unbroken);
        rig.assert_reads(table, 1);
    }
}

#[test]
fn so_they_do_after_a_break_that_they_have_noticed_before_the_crashes() {
    for (nodes, crashed) in [3, 4].into_iter().flat_map(|nodes| pairs(nodes).map(move |it| (nodes, it))) {
        let (mut rig, table, _) = backed_up(Rig::with_many_shards(nodes));
        rig.store_restarts += 1;
        rig.hosts.values_mut().for_each(|host| host.node.check_config_store());
        rig.run(500);
        crashed.iter().for_each(|&node| rig.crash(node));
        rig.assert_reads(table, 1);
    }
}

#[test]
fn after_a_break_and_a_crash_they_say_that_they_wait_for_a_restart_or_an_operator() {
    for is_restarted in [true, false] {
        let (mut rig, table) = crash_with_the_store(3, &[3], StoreCheck::Broken);
        rig.run(FAILOVER_MS);
        assert!(rig.is_active(3));
        assert!(rig.activity(1).store_trouble.is_some_and(|it| it.contains("repair --confirm-ended")));
        if !is_restarted {
            rig.configuration = rig.configuration.confirmed(0);
        }
        rig.start(if is_restarted { 3 } else { 4 });
        rig.assert_reads(table, 1);
        rig.add(table);
    }
}

/// Node 3 goes on with two new nodes, and `meanwhile` is done there. Those three are lost, and an operator says so.
pub fn abandoned_after<T>(meanwhile: impl FnOnce(&mut Rig, Shape) -> T) -> (Rig, Shape, T) {
    let (mut rig, table, backup) = backed_up(Rig::with_many_shards(3));
    go_on_with(&mut rig, table, &[3, 4, 5]);
    let held = meanwhile(&mut rig, table);
    [3, 4, 5].into_iter().for_each(|node| rig.crash(node));
    restore(&mut rig, backup);
    stay_with(&mut rig, &[1, 2, 6]);
    give_the_store_to(&mut rig, &[1, 2, 6]);
    rig.run_until(2 * FAILOVER_MS, |rig| rig.configuration.is_in_doubt);
    rig.configuration = rig.configuration.confirmed(0);
    rig.run(FAILOVER_MS);
    rig.start(6);
    rig.run_until(FAILOVER_MS, |rig| rig.is_active(6));
    rig.run_until_calm();
    rig.describe();
    (rig, table, held)
}

#[test]
fn two_machines_of_three_that_are_rebooted_with_their_parts_of_the_store_need_one_command() {
    for crashed in pairs(3) {
        let (mut rig, table) = crash_with_the_store(3, &crashed, StoreCheck::Broken);
        rig.run(FAILOVER_MS);
        assert!(rig.configuration.is_in_doubt);
        crashed.iter().for_each(|&node| rig.start_as(node, |it| it.network = 2));
        rig.run(2 * FAILOVER_MS);
        let left = (1..=3).find(|node| !crashed.contains(node)).unwrap();
        assert!(rig.activity(left).store_trouble.is_some_and(|it| it.contains("repair --confirm-ended")));
        rig.configuration = rig.configuration.confirmed(0);
        rig.assert_reads(table, 1);
        rig.add(table);
    }
}

#[test]
fn a_successor_does_not_speak_for_a_member_that_had_handed_over_to_new_nodes() {
    restart_after_a_handover(|rig, _| rig.start(3));
}

#[test]
fn nor_does_a_successor_that_has_lost_its_disk() {
    restart_after_a_handover(|rig, _| {
        rig.last_words.clear();
        rig.start(3);
    });
}

#[test]
fn nor_does_one_that_has_booted_from_an_old_image_of_its_disk() {
    restart_after_a_handover(|rig, old_word| {
        rig.last_words.insert(3, old_word);
        rig.start_as(3, |it| it.network = 2);
    });
}

/// They take most of the store back with them, and its member on the third machine runs on.
#[test]
fn nor_do_two_that_have_booted_from_old_images_beside_a_member_of_the_store_that_has_run_on() {
    let (mut rig, table, backup) = backed_up(Rig::with_many_shards(3));
    let old_words = [2, 3].map(|node| (node, Predecessor::under(rig.map(), rig.hosts[&node].id).unwrap()));
    go_on_with(&mut rig, table, &[2, 3, 4]);
    [2, 3].into_iter().for_each(|node| rig.crash(node));
    restore(&mut rig, backup);
    stay_with(&mut rig, &[1, 2, 3]);
    give_the_store_to(&mut rig, &[1, 2, 3]);
    rig.last_words.extend(old_words);
    [2, 3].into_iter().for_each(|node| rig.start_as(node, |it| it.network = 2));
    rig.run(FAILOVER_MS);
    assert_no_read_ends(&mut rig, table);
}

#[test]
fn nor_does_one_that_has_the_word_of_an_earlier_process() {
    restart_after_a_handover(|rig, old_word| {
        rig.last_words.insert(3, Predecessor { node: NodeId(33), has_ended: true, ..old_word });
        rig.start(3);
    });
}

/// `restart` is given what node 3 had noted before it went on.
fn restart_after_a_handover(restart: impl FnOnce(&mut Rig, Predecessor)) {
    let (mut rig, table, backup) = backed_up(Rig::with_many_shards(3));
    let old_word = Predecessor::under(rig.map(), rig.hosts[&3].id).unwrap();
    go_on_with(&mut rig, table, &[3, 4, 5]);
    restore(&mut rig, backup);
    stay_with(&mut rig, &[1, 2, 3]);
    give_the_store_to(&mut rig, &[1, 2, 3]);
    rig.crash(3);
    restart(&mut rig, old_word);
    rig.run(FAILOVER_MS);
    assert_no_read_ends(&mut rig, table);
}

#[test]
fn machines_that_were_shut_down_in_good_order_need_no_operator_though_all_of_the_store_was() {
    for rebooted in [&[3][..], &[1, 2]] {
        let (mut rig, table, _) = backed_up(Rig::with_many_shards(3));
        rig.store_restarts += 1;
        rebooted.iter().for_each(|&node| rig.terminate(node));
        rig.run(FAILOVER_MS);
        assert!(rig.configuration.is_in_doubt);
        rebooted.iter().for_each(|&node| rig.start_as(node, |it| it.network = 2));
        rig.assert_reads(table, 1);
        rig.add(table);
    }
}

#[test]
fn two_machines_that_have_joined_together_may_crash_during_a_break_of_the_store() {
    for founders in [3, 4] {
        let (mut rig, table, _) = backed_up(Rig::with_many_shards(founders));
        let newcomers = [founders + 1, founders + 2];
        newcomers.into_iter().for_each(|node| rig.start(node));
        rig.run(FAILOVER_MS);
        rig.run_until_calm();
        rig.store_restarts += 1;
        newcomers.into_iter().for_each(|node| rig.crash(node));
        rig.add(table);
    }
}

#[test]
fn so_may_any_two_once_five_machines_have_come_to_rest() {
    for crashed in pairs(5) {
        let (mut rig, table, _) = backed_up(Rig::with_many_shards(3));
        [4, 5].into_iter().for_each(|node| rig.start(node));
        rig.run(FAILOVER_MS);
        rig.run_until_calm();
        rig.store_restarts += 1;
        crashed.into_iter().for_each(|node| rig.crash(node));
        rig.add(table);
    }
}

#[test]
#[ignore = "it is a known issue: two machines that have every shard could have gone on alone"]
fn two_of_five_may_crash_during_a_break_though_one_machine_has_no_shards() {
    let (mut rig, table, _) = backed_up(Rig::with_many_shards(4));
    rig.start_as(5, |it| it.memory_bytes = 0);
    rig.run_until(FAILOVER_MS, |rig| rig.is_active(5));
    rig.run_until_calm();
    rig.store_restarts += 1;
    [1, 2].into_iter().for_each(|node| rig.crash(node));
    rig.add(table);
}

/// Every read of the store outlasts a round of probes, and those keep asking the members to vouch.
#[test]
fn a_sealed_member_opens_the_map_that_a_slow_store_holds_in_doubt_and_so_ends_the_doubt() {
    let (mut rig, table, backup) = backed_up(Rig::new(3));
    rig.cut_off_from_store = [3].into();
    rig.hold(|message| message.to == 3 && matches!(message.request(), Some(Request::Open(_))));
    rig.start(4);
    rig.run_until(FAILOVER_MS, |rig| rig.configuration.map() != backup.map());
    let proposed = rig.configuration.proposed.next();
    rig.configuration = Configuration { proposed, is_in_doubt: true, ..rig.configuration.clone() };
    rig.store_lag_ms = 120;
    for _ in 0..10 {
        (1..=4).for_each(|node| rig.host(node).node.read_config_store());
        rig.run(200);
    }
    assert!(rig.configuration.is_in_doubt);
    rig.release();
    rig.cut_off_from_store.clear();
    rig.run_until(FAILOVER_MS, |rig| !rig.configuration.is_in_doubt);
    rig.add(table);
    rig.assert_reads(table, 2);
}
