//! A distant client reads records that a client beside the nodes changes in every cut.

use super::*;
use farline_protocol::Time;
use farline_protocol::client::{Done, Token};
use farline_protocol::model::metadata::Pin;
use farline_protocol::model::update::{Action, Change, Span, Step};
use farline_protocol::wire::message::Command;

const TOKEN: Token = Token { serial: 1, tag: 0 };
const HOT: u64 = 40;

struct Story {
    rig: Rig,
    table: Shape,
    /// How many other records each update changes besides the hot ones.
    others: u64,
    acknowledged: u64,
    /// The way to one node opens only once in this time, so its records are too new when they are first fetched.
    turn_ms: u64,
}

impl Story {
    fn new(others: u64) -> Story {
        let mut rig = Rig::with_many_shards(4);
        let table = rig.create(40_000);
        rig.assert_reads(table, 0);
        let mut story = Story { rig, table, others, acknowledged: 0, turn_ms: 40 };
        story.update();
        story
    }

    fn update(&mut self) {
        let cold = self.table.record_count - HOT;
        let others = (0..self.others).map(|index| HOT + (self.acknowledged * self.others + index) % cold);
        let (span, action) = (Span::new(0, 8), Action::Counter(Change::AddInteger));
        let step = |id| Step { place: self.table.place(id), operand: 1, span, action };
        let (now, steps) = (self.rig.now(), Vec::from_iter((0..HOT).chain(others).map(step)));
        self.rig.neighbour().update(TOKEN, now..Time::MAX, &steps);
    }

    fn step(&mut self) {
        let is_shut = !self.rig.now_ms.is_multiple_of(self.turn_ms);
        self.rig.hold(move |message| is_shut && (message.from, message.to) == (rig::CLIENT, 1));
        self.rig.run(1);
        if let Some(done) = self.rig.neighbour().next_done() {
            assert!(matches!(done, Done::Update(_, Ok(_))), "it ended as {done:?}");
            self.acknowledged += 1;
            self.update();
        }
    }

    /// Reads so many records, the hot ones first, and returns how long that took.
    fn read(&mut self, records: u64, mut meanwhile: impl FnMut(&mut Rig)) -> u64 {
        while self.acknowledged == 0 || !self.rig.now_ms.is_multiple_of(self.turn_ms) {
            self.step();
        }
        let (began_ms, least) = (self.rig.now_ms, self.acknowledged);
        self.rig.client.read(
            TOKEN,
            Time::MAX,
            &Vec::from_iter((0..records).map(|id| self.table.place(id))),
            None,
        );
        while !self.rig.client.has_done() {
            assert!(self.rig.now_ms < began_ms + (20 * self.turn_ms).max(20_000), "the read starves");
            self.step();
            meanwhile(&mut self.rig);
        }
        let Some(Done::Read(_, Ok(read))) = self.rig.client.next_done() else { panic!("it has failed") };
        let counts = Vec::from_iter((0..HOT as usize).map(|index| read.words(index)[0]));
        assert_eq!(counts, [counts[0]; HOT as usize]);
        assert!((least..=self.acknowledged).contains(&counts[0]), "{} is not from {least} on", counts[0]);
        self.rig.now_ms - began_ms
    }
}

#[test]
fn a_first_read_of_hot_records_takes_a_few_trips_however_long_those_are() {
    // With many other records, the recent ring comes round within a trip.
    for (trip_ms, records, others) in [(1000, HOT, 0), (1000, 5000, 0), (600, HOT, 800), (600, 1000, 800)] {
        let mut story = Story::new(others);
        story.rig.client_lag_ms = trip_ms + 10;
        let took_ms = story.read(records, |_| {});
        assert!(took_ms < 5 * trip_ms, "{records} records beside {others} took {took_ms} ms");
    }
}

/// The table has 5 MB, all of which changes during each read, and the history holds 32 MB.
#[test]
fn an_export_outlasts_a_distant_clients_reads_of_hot_records() {
    let mut story = Story::new(800);
    let export = Some(story.rig.pin(Pin::ALL));
    (story.rig.client_lag_ms, story.turn_ms) = (600, 3000);
    (0..10).for_each(|_| _ = story.read(HOT, |_| {}));
    story.rig.release();
    assert_eq!(story.rig.read_at(story.table, 30_000..40_000, export), Ok(vec![0; 10_000]));
}

#[test]
fn a_read_whose_slots_were_pinned_under_an_earlier_map_begins_again() {
    let mut story = Story::new(0);
    story.rig.client_lag_ms = 1010;
    let (mut seen, mut crash_ms) = (0, None);
    story.read(HOT, |rig| {
        let is_pin = |(_, request): &(_, Request)| matches!(request, Request::Command(Command::PinSlots(_)));
        if rig.delivered[std::mem::replace(&mut seen, rig.delivered.len())..].iter().any(is_pin) {
            crash_ms.get_or_insert(rig.now_ms + 100);
        }
        if crash_ms == Some(rig.now_ms) {
            rig.crash(2);
        }
    });
    assert!(!story.rig.is_active(2), "no slots were pinned");
}
