//! Tables grow and are renamed while they are copied, while members trail, and after a salvage.

use super::records::in_each_ring;
use super::whole_records::crash_and_salvage;
use super::*;
use farline_protocol::wire::message::{Command, Rejection};

#[track_caller]
pub fn grow(rig: &mut Rig, table: Shape, record_count: u64) -> Shape {
    match rig.command(Command::Grow(table.table, record_count)) {
        Response::Described(description) => description.table(table.table).expect("it exists").shape,
        other => panic!("the response is {other:?}"),
    }
}

/// So many records with each count.
fn counts(runs: &[(usize, u64)]) -> Vec<u64> {
    runs.iter().flat_map(|&(records, count)| vec![count; records]).collect()
}

#[test]
fn a_copy_misses_nothing_of_the_tables_that_grow_behind_it_under_it_and_ahead_of_it() {
    let mut rig = Rig::with_settings(4, small_steps());
    let tables = [8, 64, 8].map(|records| rig.create(records));
    tables.into_iter().for_each(|table| rig.add(table));
    hold_copies_from(&mut rig, tables[1], 24);
    rig.crash(3);
    rig.run_until(2000, |rig| rig.is_holding());
    let grown = tables.map(|table| grow(&mut rig, table, table.record_count + 200));
    grown.into_iter().for_each(|table| rig.add(table));
    rig.release();
    rig.run_until_calm();
    [1, 2].into_iter().for_each(|node| rig.crash(node));
    for table in grown {
        let expected = counts(&[(table.record_count as usize - 200, 2), (200, 1)]);
        assert_eq!(rig.read_at(table, 0..table.record_count, None), Ok(expected));
    }
}

#[test]
fn a_member_that_trailed_during_a_growth_serves_the_new_records_and_the_snapshots_around_it() {
    in_each_ring(|pin| {
        let mut rig = Rig::with_settings(4, small_steps());
        let table = rig.create(10);
        rig.add(table);
        let before = rig.pin(pin);
        rig.freeze(3);
        rig.run_until(2000, |rig| !rig.serving().contains(&3));
        let table = grow(&mut rig, table, 75);
        rig.add(table);
        let after = rig.pin(pin);
        rig.add(table);
        rig.thaw(3);
        rig.run_until(20_000, |rig| rig.serving().contains(&3));
        rig.run_until_calm();
        [1, 2].into_iter().for_each(|node| rig.crash(node));
        for (at, new) in [(None, 2), (Some(after), 1), (Some(before), 0)] {
            assert_eq!(rig.read_at(table, 0..75, at), Ok(counts(&[(10, new + 1), (65, new)])));
        }
    });
}

#[test]
fn a_salvage_names_the_lost_records_of_a_grown_table_which_then_grows_no_more() {
    let mut rig = Rig::with_settings(4, small_steps());
    let table = rig.create(32);
    let table = grow(&mut rig, table, 120);
    rig.add(table);
    hold_copies_from(&mut rig, table, 24);
    rig.crash(3);
    rig.run_until(2000, |rig| rig.is_holding());
    rig.begin_adding(table, (24..40).chain([100]));
    rig.await_commit();
    crash_and_salvage(&mut rig, &[1, 2], 4);
    rig.release();
    assert_eq!(rig.read_at(table, (0..40).chain([100]), None), Ok(counts(&[(24, 1), (17, 2)])));
    let description = rig.describe();
    assert!(description.losses().lost_ids(table).eq((40..100).chain(101..120)));
    assert_eq!(description.losses().lost_count(table), 79);
    [5, 6].into_iter().for_each(|node| rig.start(node));
    rig.run_until_calm();
    assert!(matches!(
        rig.command(Command::Grow(table.table, 121)),
        Response::Rejected(Rejection::Invalid(_))
    ));
}

#[test]
fn growth_is_refused_beyond_the_nodes_memory_and_never_takes_records_away() {
    let mut rig = Rig::with_settings(3, small_steps());
    let table = rig.create(1000);
    let most = rig.map().members[0].memory_bytes / table.slot_bytes();
    for count in [most + 1, u64::MAX] {
        assert!(matches!(
            rig.command(Command::Grow(table.table, count)),
            Response::Rejected(Rejection::TooLarge(_))
        ));
    }
    assert_eq!(grow(&mut rig, table, 5), table);
    assert_eq!(grow(&mut rig, table, most).record_count, most);
}

#[test]
fn a_salvage_from_a_member_that_had_a_growth_only_from_the_log_is_refused() {
    let mut rig = Rig::with_settings(4, small_steps());
    let empty = rig.create(0);
    rig.freeze(3);
    rig.run_until(2000, |rig| !rig.serving().contains(&3));
    let table = grow(&mut rig, empty, 50);
    rig.add(table);
    rig.thaw(3);
    rig.run_until(2000, |rig| rig.count_on(3, empty.grown_to(1)) == Some(1));
    [1, 2, 4].into_iter().for_each(|node| rig.crash(node));
    rig.run(3000);
    [5, 6].into_iter().for_each(|node| rig.start(node));
    super::trailing_takes_over::assert_no_salvage(&mut rig, 3);
    super::unseen_restores::assert_no_read_ends(&mut rig, table);
}
