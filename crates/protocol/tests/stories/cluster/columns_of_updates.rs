//! Updates that travel as columns. Each row must end once, and happen just if it says so, whatever trouble the others meet.

use super::holds::{ADD, EQUALS};
use super::records::TOKEN;
use super::*;
use farline_protocol::Time;
use farline_protocol::client::{Done, Failure, Token};
use farline_protocol::model::bounded::Receipt;
use farline_protocol::model::form::{Form, Rows};
use farline_protocol::model::update::{Action, Change, Outcome, Span, Step};
use farline_protocol::wire::message::Command;
use std::collections::BTreeSet;
use std::sync::Arc;

const ROWS_MAX: u64 = 20_000;
/// Every row adds to a plain word of one of so many records, and half of them to one of the first few.
const CONTESTED: u64 = 2000;
const HOT: u64 = 4;

#[derive(Clone, Copy, Debug, PartialEq, Eq)]
enum State {
    UnderWay,
    Unknown,
    Happened,
    DidNot,
}

struct Row {
    contested: u64,
    is_doomed: bool,
    receipt: Option<Receipt>,
    state: State,
}

struct Story {
    rig: Rig,
    /// A record for each row, and the contested ones.
    own: Shape,
    contested: Shape,
    random: fastrand::Rng,
    /// By serial.
    rows: Vec<Row>,
    /// What the neighbour has added to the first contested record, and whether it is doing so.
    rivals: (u64, bool),
    unknown: usize,
}

impl Story {
    fn new(members: u16, seed: u64) -> Story {
        let mut rig = Rig::going_round(members, Settings::default());
        let (own, contested) = (rig.create(ROWS_MAX), rig.create(CONTESTED));
        let random = fastrand::Rng::with_seed(seed);
        Story { rig, own, contested, random, rows: Vec::new(), rivals: (0, false), unknown: 0 }
    }

    fn steps(&self, serial: usize) -> Vec<Step> {
        let step = |place, word: usize, action, operand| Step {
            place,
            operand,
            span: Span::new(8 * word, 8),
            action,
        };
        let (row, own) = (&self.rows[serial], self.own.place(serial as u64));
        let mut steps = vec![
            step(own, 1, EQUALS, row.is_doomed.into()),
            step(self.contested.place(row.contested), 1, ADD, 1),
            step(own, 0, Action::Counter(Change::AddInteger), 1),
        ];
        let fetch = step(self.own.place(ROWS_MAX - 1), 11, Action::Fetch(Change::AddInteger), 1);
        steps.extend(row.receipt.as_ref().map(|_| fetch));
        steps
    }

    /// Hands over so many rows, in one call or one by one.
    fn begin(&mut self, count: usize, lifetime: Time) {
        let (serials, fetches) = (self.rows.len()..self.rows.len() + count, self.random.u8(..3) == 0);
        for _ in 0..count {
            let records = if self.random.bool() { HOT } else { CONTESTED };
            let (contested, is_doomed) = (self.random.u64(..records), self.random.u8(..8) == 0);
            let receipt = fetches.then(|| Receipt::first_of(1));
            self.rows.push(Row { contested, is_doomed, receipt, state: State::UnderWay });
        }
        let time = self.rig.client_now()..self.rig.client_now().saturating_add(lifetime);
        let tokens = Vec::from_iter(serials.clone().map(|serial| Token { serial: serial as u64, tag: 1 }));
        let receipts =
            Vec::from_iter(self.rows[serials.clone()].iter().filter_map(|row| row.receipt.clone()));
        let all = Vec::from_iter(serials.map(|serial| self.steps(serial)));
        if self.random.bool() {
            let (mut places, mut own) = (Vec::new(), Vec::new());
            for steps in &all {
                Form::of(steps, &mut own);
                places.extend_from_slice(&own);
            }
            let form = &Arc::new(Form::of(&all[0], &mut own));
            let operands = Vec::from_iter(all.iter().flatten().map(|step| step.operand));
            let rows = Rows { form, count, places: &places, operands: &operands, receipts: &receipts };
            return self.rig.client.update_each(&tokens, time, rows, None);
        }
        for (row, steps) in all.iter().enumerate() {
            let receipts = receipts.get(row..=row).unwrap_or_default();
            self.rig.client.update_fetching(tokens[row], time.clone(), steps, None, receipts);
        }
    }

    /// A millisecond, in which a rival goes on changing a hot record if it `contests`.
    fn step(&mut self, contests: bool) {
        if contests && !std::mem::replace(&mut self.rivals.1, true) {
            let step =
                Step { place: self.contested.place(0), operand: 1, span: Span::new(8, 8), action: ADD };
            let now = self.rig.now();
            self.rig.neighbour().update(TOKEN, now..Time::MAX, &[step]);
        }
        self.rig.run(1);
        if let Some(done) = self.rig.neighbour().next_done() {
            assert!(matches!(done, Done::Update(_, Ok(Outcome::Committed))), "it ended as {done:?}");
            self.rivals = (self.rivals.0 + 1, false);
        }
        while let Some(done) = self.rig.client.next_done() {
            self.take(done);
        }
    }

    fn take(&mut self, done: Done) {
        let (token, before, outcome) = match done {
            Done::Update(token, Ok(outcome)) => (token, State::UnderWay, Some(outcome)),
            Done::Update(token, Err(Failure::TimedOut(_))) => (token, State::UnderWay, None),
            Done::Late(token, outcome) => (token, State::Unknown, outcome),
            Done::Update(token, Err(Failure::Unknown(_))) => {
                self.unknown += 1;
                let state = &mut self.rows[token.serial as usize].state;
                return assert_eq!(std::mem::replace(state, State::Unknown), State::UnderWay);
            }
            other => panic!("an operation ended as {other:?}"),
        };
        let row = &mut self.rows[token.serial as usize];
        let expected = if row.is_doomed { Outcome::Refused { condition: 0 } } else { Outcome::Committed };
        assert_eq!((row.state, outcome.unwrap_or(expected)), (before, expected));
        row.state = if outcome == Some(Outcome::Committed) { State::Happened } else { State::DidNot };
    }

    fn words(&mut self, table: Shape, count: u64, word: usize) -> Vec<u64> {
        let places = Vec::from_iter((0..count).map(|id| table.place(id)));
        self.rig.client.read(TOKEN, Time::MAX, &places, None);
        self.rig.run_until(FAILOVER_MS, |rig| rig.client.has_done());
        let Some(Done::Read(_, Ok(read))) = self.rig.client.next_done() else {
            panic!("the read has failed")
        };
        (0..places.len()).map(|index| read.words(index)[word]).collect()
    }

    /// Waits for every row, and holds the tables against what they have said.
    fn check(&mut self) {
        let is_open = |row: &Row| matches!(row.state, State::UnderWay | State::Unknown);
        for waited_ms in 0.. {
            assert!(waited_ms < 4 * FAILOVER_MS, "some rows never end");
            if !self.rivals.1 && !self.rows.iter().any(is_open) {
                break;
            }
            self.step(false);
        }
        let happened = Vec::from_iter(self.rows.iter().map(|row| u64::from(row.state == State::Happened)));
        assert!(self.words(self.own, happened.len() as u64, 0) == happened);
        let (mut sums, mut fetched) = (vec![0; CONTESTED as usize], Vec::new());
        sums[0] = self.rivals.0;
        for row in self.rows.iter().filter(|row| row.state == State::Happened) {
            sums[row.contested as usize] += 1;
            fetched.extend(row.receipt.iter().map(|receipt| receipt.get().expect("it has fetched")));
        }
        assert!(self.words(self.contested, CONTESTED, 1) == sums);
        assert!(BTreeSet::from_iter(fetched.iter().copied()).into_iter().eq(0..fetched.len() as u64));
    }
}

#[test]
fn every_row_happens_just_if_it_says_so_through_interruptions_deadlines_evictions_and_a_crash() {
    for (seed, members) in (0..).zip([4, 5, 9, 9]) {
        let mut story = Story::new(members, seed);
        for turn in 0..40 {
            // The largest fill several columns.
            let lifetime = if turn % 3 == 0 { Time::from_millis(story.random.u64(..40)) } else { Time::MAX };
            story.begin([1, 3, 40, 200, 2200][turn % 5], lifetime);
            let late = story.random.u16(1..=2 * members);
            story.rig.hold(move |it| (it.from, it.to) == (rig::CLIENT, late));
            (0..story.random.u8(..12)).for_each(|_| story.step(true));
            match story.random.u8(..4) {
                _ if turn == 34 => story.rig.crash(members),
                0 => story.rig.client.interrupt_updates(|token| token.serial % 7 == turn as u64 % 7),
                1 => story.rig.client.settle_unknown_updates(),
                _ => {}
            }
            (0..story.random.u8(..30)).for_each(|_| story.step(true));
        }
        story.rig.release();
        story.check();
        let (counters, count) = (story.rig.client.counters(), |state| {
            story.rows.iter().filter(move |it| it.state == state).count()
        });
        let met = [
            counters.forwarded as usize,
            counters.lock_conflicts as usize,
            story.unknown,
            count(State::Happened),
        ];
        assert!(counters.evictions > 0 && met.iter().all(|&times| times > 20), "{counters:?}, {met:?}");
    }
}

#[test]
fn only_the_rows_that_were_chosen_are_interrupted() {
    for running_ms in 0..12 {
        let mut story = Story::new(5, running_ms);
        story.begin(1, Time::MAX);
        story.check();
        story.begin(300, Time::MAX);
        (0..running_ms).for_each(|_| story.step(false));
        story.rig.client.interrupt_updates(|token| token.serial % 3 == 0);
        story.step(false);
        assert!(story.rows.iter().step_by(3).all(|row| row.state != State::UnderWay));
        story.check();
        let mut others = story.rows.iter().enumerate().filter(|(serial, _)| serial % 3 > 0);
        assert!(others.all(|(_, row)| row.is_doomed || row.state == State::Happened));
    }
}

#[test]
fn every_row_of_a_column_fails_if_its_table_is_dropped() {
    let mut story = Story::new(4, 0);
    story.rig.hold(|it| it.from == rig::CLIENT && it.request().is_none());
    story.begin(500, Time::MAX);
    story.rig.client.ask(TOKEN, Time::MAX, None, &Request::Command(Command::Drop(story.own.table)));
    story.rig.run(200);
    story.begin(500, Time::MAX);
    story.rig.release();
    story.rig.run(FAILOVER_MS);
    let failed = std::iter::from_fn(|| story.rig.client.next_done()).filter_map(|done| match done {
        Done::Update(token, Err(Failure::NoSuchTable(_))) => Some(token.serial),
        _ => None,
    });
    let mut failed = Vec::from_iter(failed);
    failed.sort_unstable();
    assert!(failed.into_iter().eq(0..1000));
}
