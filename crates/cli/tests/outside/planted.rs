//! Plants one fault at a time in a real history that has passed, and requires the checker to name it.

use crate::check::{FAILOVER_US, Promise, STOPPED_WRITER_US, check};
use crate::history::{Answer, History, LANES, Operation, Request, Row};
use crate::recorder::RECORDS;

type Plant = fn(&mut History);

const PLANTS: [(&str, Promise, Plant); 14] = [
    ("a torn record", Promise::OneState, |history| {
        rows(find(history, is_whole_read))[0].tallies[4..].fill(0);
    }),
    ("a set from two states", Promise::OneState, |history| {
        let newer = history.operations.last().unwrap().rows()[0].clone();
        rows(find(history, is_whole_read))[0] = newer;
    }),
    ("a stale read", Promise::Fresh, |history| {
        let older = find(history, is_whole_read).answer.clone();
        history.operations.iter_mut().rev().skip(1).find(|read| is_whole_read(read)).unwrap().answer = older;
    }),
    ("a snapshot that moves on", Promise::OneOrder, |history| {
        let newer = history.operations.last().unwrap().answer.clone();
        find(history, |read| matches!(read.request, Request::ReadAt(_))).answer = newer;
    }),
    ("a lost update", Promise::NothingLost, |history| repeat_in_final_state(history, -1)),
    ("an update that happens twice", Promise::NothingElse, |history| repeat_in_final_state(history, 1)),
    ("a failed update that happens", Promise::NothingElse, |history| {
        find(history, |update| matches!(update.answer, Answer::Committed)).answer = Answer::Failed;
    }),
    ("an ignored condition", Promise::Conditions, |history| {
        find(history, |update| matches!(update.answer, Answer::Refused(_))).answer = Answer::Committed;
    }),
    ("a refusal before the condition is false", Promise::OneOrder, |history| {
        let mut refusal = find(history, |update| matches!(update.answer, Answer::Refused(_))).clone();
        (refusal.id, refusal.start_us, refusal.end_us) = (1 << 40, 0, 1);
        history.operations.insert(0, refusal);
    }),
    ("two readers that disagree on the order of two updates", Promise::OneOrder, plant_fork),
    ("a long wait", Promise::Served, |history| {
        let wait_us = beyond(history, FAILOVER_US);
        let read = find(history, is_whole_read);
        read.end_us = read.start_us + wait_us;
    }),
    ("a long run of quick failures", Promise::Served, |history| {
        let wait_us = beyond(history, FAILOVER_US);
        let first = history.operations[0].clone();
        let (start_us, answer) = (first.start_us - wait_us, Answer::Failed);
        let failure = Operation { id: 1 << 40, start_us, end_us: start_us + 1, answer, ..first };
        history.operations.insert(0, failure);
    }),
    ("locks that are held too long", Promise::Settled, |history| {
        let (stop, wait_us) = (history.stops[0].clone(), beyond(history, STOPPED_WRITER_US));
        find(history, |update| update.id == stop.rival).end_us = stop.during_us.start + wait_us;
    }),
    ("a dead writer's update that appears late", Promise::Settled, |history| {
        // The first writer to be killed had taken no lock yet.
        let lane = history.stops.iter().find(|stop| stop.during_us.end == u64::MAX).unwrap().lane;
        let mut last = history.operations.last().unwrap().clone();
        (last.id, last.start_us, last.end_us) = (1 << 40, last.end_us + 1, last.end_us + 2);
        history.operations.push(last);
        let update = find(history, |update| update.lane == lane).clone();
        add_to_final_state(history, &update, 1);
    }),
];

pub fn require_all_caught(history: &History) {
    for (name, promise, plant) in PLANTS {
        let mut faulty = history.clone();
        plant(&mut faulty);
        let caught = check(&faulty, FAILOVER_US).iter().any(|finding| finding.promise == promise);
        assert!(caught, "the checker missed {name}");
    }
}

/// Just over `limit_us`, however the machine stalled.
fn beyond(history: &History, limit_us: u64) -> u64 {
    limit_us + 1 + history.machine_stalls.iter().map(|stall| stall.end - stall.start).sum::<u64>()
}

fn find(history: &mut History, fits: impl Fn(&Operation) -> bool) -> &mut Operation {
    history.operations.iter_mut().find(|operation| fits(operation)).unwrap()
}

/// Whether it read the whole table, once several lanes had changed the hottest record.
fn is_whole_read(read: &Operation) -> bool {
    read.rows().len() == RECORDS as usize && read.rows()[0].tallies[4..].iter().any(|&tally| tally > 0)
}

fn rows(read: &mut Operation) -> &mut Vec<Row> {
    let Answer::Rows(rows) = &mut read.answer else { panic!("not an answered read") };
    rows
}

fn repeat_in_final_state(history: &mut History, times: i64) {
    let update = find(history, |update| matches!(update.answer, Answer::Committed)).clone();
    add_to_final_state(history, &update, times);
}

fn add_to_final_state(history: &mut History, update: &Operation, times: i64) {
    let Request::Update { records, .. } = &update.request else { panic!("not an update") };
    for &record in records {
        let row = &mut rows(history.operations.last_mut().unwrap())[record as usize];
        row.tallies[update.lane] = row.tallies[update.lane].wrapping_add_signed(update.id as i64 * times);
        row.total = row.tallies.iter().sum();
    }
}

/// Two updates and two reads, all at once, where each read holds a different one. Either read alone is fine.
fn plant_fork(history: &mut History) {
    let operation = |lane: usize, request, answer, start_us| {
        let (id, end_us) = (lane as u64 + 1, start_us + 1);
        Operation { id, lane, request, answer, doubted: false, start_us, end_us }
    };
    let update = |lane| {
        let request = Request::Update { records: vec![0], holders: Vec::new() };
        operation(lane, request, Answer::Committed, 0)
    };
    let read = |lane, held: [u64; 2], start_us| {
        let mut tallies = held.to_vec();
        tallies.resize(LANES, 0);
        let row = Row { record: 0, holder: 0, total: held.iter().sum(), tallies };
        operation(LANES + lane, Request::Read, Answer::Rows(vec![row]), start_us)
    };
    let operations = vec![update(0), update(1), read(0, [1, 0], 0), read(1, [1, 2], 0), read(2, [1, 2], 5)];
    *history = History { operations, ..History::default() };
    assert!(check(history, FAILOVER_US).is_empty());
    history.operations[3] = read(1, [0, 2], 0);
}
