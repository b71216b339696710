//! Reads that travel as columns. Each row must end once, with its own records, whatever trouble the others meet.

use super::records::TOKEN;
use super::*;
use farline_protocol::Time;
use farline_protocol::client::{Done, Failure, Fetched, Token};
use farline_protocol::model::schema::{Schema, Type};
use farline_protocol::model::table::{Place, TableSpec};
use farline_protocol::model::update::{Action, Change, Outcome, Span, Step};
use farline_protocol::wire::message::Command;
use std::collections::BTreeMap;

const RECORDS: u64 = 300;
/// Every update gives the first so many records of each table a new version.
const HOT: u64 = 3;
const WIDTHS: [usize; 3] = [12, 1, 17];

struct Story {
    rig: Rig,
    tables: Vec<Shape>,
    random: fastrand::Rng,
    /// By serial: each read's records, and the version that had been acknowledged when it began.
    open: BTreeMap<u64, (Vec<(usize, u64)>, u64)>,
    serials: u64,
    acknowledged: u64,
    is_updating: bool,
}

fn value(version: u64, (table, id): (usize, u64), word: usize) -> u64 {
    version << 32 | (table as u64) << 24 | id << 8 | word as u64
}

impl Story {
    fn new(mut rig: Rig, seed: u64) -> Story {
        let tables = Vec::from_iter(WIDTHS.map(|words| {
            let schema = Schema::new().plain("all", Type::Bytes((8 * words).try_into().unwrap()));
            let spec = TableSpec { name: format!("of-{words}"), schema, record_count: RECORDS, nonce: 0 };
            let Response::Described(it) = rig.command(Command::Create(spec)) else { panic!("it has failed") };
            it.tables.last().expect("it has been created").shape
        }));
        let (random, open) = (fastrand::Rng::with_seed(seed), BTreeMap::new());
        let mut story = Story { rig, tables, random, open, serials: 0, acknowledged: 0, is_updating: false };
        for first in (0..RECORDS).step_by(20) {
            story.begin_update(0, first..first + 20);
            story.rig.run_until(FAILOVER_MS, |rig| rig.neighbour().has_done());
            assert!(matches!(
                story.rig.neighbour().next_done(),
                Some(Done::Update(_, Ok(Outcome::Committed)))
            ));
        }
        story
    }

    fn begin_update(&mut self, version: u64, ids: std::ops::Range<u64>) {
        let records = (0..WIDTHS.len()).flat_map(|table| ids.clone().map(move |id| (table, id)));
        let words = records.flat_map(|record| (0..WIDTHS[record.0]).map(move |word| (record, word)));
        let steps = Vec::from_iter(words.map(|(record, word)| Step {
            place: self.place(record),
            operand: value(version, record, word),
            span: Span::new(8 * word, 8),
            action: Action::Plain(Change::Set),
        }));
        let now = self.rig.client_now();
        self.rig.neighbour().update(Token { serial: 0, tag: version }, now..Time::MAX, &steps);
    }

    fn place(&self, (table, id): (usize, u64)) -> Place {
        self.tables[table].place(id)
    }

    /// Hands over so many sets, of so many of the tables, in one call or one by one.
    fn begin_reads(&mut self, count: usize, tables: usize) {
        let (first, mut lengths, mut places) = (self.serials, Vec::new(), Vec::new());
        for _ in 0..count {
            let Story { random, .. } = self;
            let length = if random.u8(..50) == 0 { random.usize(..200) } else { random.usize(..8) };
            let mut draw = |_| {
                let ids = if random.u8(..20) == 0 { HOT } else { RECORDS };
                (random.usize(..tables), random.u64(..ids))
            };
            let set = Vec::from_iter((0..length).map(&mut draw));
            lengths.push(length as u32);
            places.extend(set.iter().map(|&record| self.place(record)));
            self.open.insert(self.serials, (set, self.acknowledged));
            self.serials += 1;
        }
        let token = |row: usize| Token { serial: first + row as u64, tag: !(first + row as u64) };
        if self.random.bool() {
            return self.rig.client.read_each(token, Time::MAX, &lengths, &places);
        }
        let mut rest = &places[..];
        for (row, length) in lengths.into_iter().enumerate() {
            self.rig.client.read(token(row), Time::MAX, rest.split_off(..length as usize).unwrap(), None);
        }
    }

    fn check(&mut self, token: Token, found: &Fetched) {
        let (set, acknowledged) = self.open.remove(&token.serial).expect("a read ends once");
        assert_eq!((found.len(), token.tag), (set.len(), !token.serial));
        let hot = set.iter().position(|&(_, id)| id < HOT).map(|index| found.words(index)[0] >> 32);
        assert!(hot.is_none_or(|version| version >= acknowledged), "it has missed version {acknowledged}");
        for (index, record) in set.into_iter().enumerate() {
            let version = hot.filter(|_| record.1 < HOT).unwrap_or(0);
            let expected = Vec::from_iter((0..WIDTHS[record.0]).map(|word| value(version, record, word)));
            assert_eq!(
                (found.table(index), found.words(index)),
                (self.tables[record.0].table, &expected[..])
            );
        }
    }

    /// A millisecond, in which the hot records go on changing.
    fn step(&mut self) {
        if !std::mem::replace(&mut self.is_updating, true) {
            self.begin_update(self.acknowledged + 1, 0..HOT);
        }
        self.rig.run(1);
        while let Some(done) = self.rig.client.next_done().or_else(|| self.rig.neighbour().next_done()) {
            match done {
                Done::Read(token, Ok(found)) => self.check(token, &found),
                Done::Update(token, Ok(Outcome::Committed)) => {
                    (self.acknowledged, self.is_updating) = (token.tag, false)
                }
                other => panic!("an operation ended as {other:?}"),
            }
        }
    }

    /// Has the client's requests reach some member late, so that they find newer versions than the others.
    fn delay_a_member(&mut self, members: u16) {
        let late = self.random.u16(1..=members + 2);
        self.rig.hold(move |it| (it.from, it.to) == (rig::CLIENT, late));
    }
}

#[test]
fn every_row_gets_its_own_records_of_one_state_while_members_are_late_and_one_crashes() {
    for (seed, members) in (0..).zip([4, 5, 5, 9]) {
        let mut story = Story::new(Rig::going_round(members, Settings::default()), seed);
        for turn in 0..100 {
            // The largest fill several rounds.
            let (count, tables) = ([1, 3, 40, 600, 7000][turn % 5], story.random.usize(1..=WIDTHS.len()));
            story.begin_reads(count, tables);
            story.delay_a_member(members);
            if turn == 84 {
                story.step();
                story.rig.crash(members);
            }
            (0..story.random.u8(..40)).for_each(|_| story.step());
        }
        story.rig.release();
        (0..FAILOVER_MS).for_each(|_| story.step());
        assert_eq!(story.open.len(), 0);
        let (versions, extra_trips) = (story.acknowledged, story.rig.client.counters().extra_trips);
        assert!(versions > 20 && extra_trips > 20, "{versions} versions, and {extra_trips} extra trips");
    }
}

#[test]
fn only_the_rows_that_name_a_dropped_table_fail() {
    for is_known_before in [false, true] {
        let mut story = Story::new(Rig::with_many_shards(4), 0);
        let dropped = story.tables[1].table;
        story.rig.hold(|it| it.from == rig::CLIENT && it.request().is_none());
        if !is_known_before {
            story.begin_reads(500, 2);
        }
        story.rig.client.ask(TOKEN, Time::MAX, None, &Request::Command(Command::Drop(dropped)));
        story.rig.run(200);
        if is_known_before {
            story.begin_reads(500, 2);
        }
        story.rig.release();
        story.rig.run(FAILOVER_MS);
        let mut failures = 0;
        while let Some(done) = story.rig.client.next_done() {
            let Done::Read(token, result) = done else { continue };
            let names_it = story.open[&token.serial].0.iter().any(|&(table, _)| table == 1);
            assert_eq!(result.as_ref().err(), names_it.then_some(&Failure::NoSuchTable(dropped)));
            failures += usize::from(names_it);
            result.inspect(|found| story.check(token, found)).ok();
        }
        assert!(story.open.len() == failures && (1..450).contains(&failures));
    }
}
