//! Whoever has waited longest goes next, however many younger updates keep coming.

use super::holds::{ADD, EQUALS, SET};
use super::turns::{ONE, OTHER};
use super::*;
use crate::CLUSTER;
use farline_protocol::Time;
use farline_protocol::client::{Done, Token};
use farline_protocol::model::schema::{Schema, Type};
use farline_protocol::model::table::TableSpec;
use farline_protocol::model::update::{Action, Outcome, Span, Step};
use farline_protocol::wire::message::Command;

const ADDITION: Token = Token { serial: 0, tag: 0 };
const MOVE: Token = Token { serial: 1, tag: 0 };

/// In a large cluster with many idle writers, two clients keep adding to one field of a record.
struct HotRecord {
    rig: Rig,
    table: Shape,
    /// How many additions each may have in hand, and how many it has.
    backlog: usize,
    additions: [usize; 2],
    moves: usize,
}

impl HotRecord {
    fn new(backlog: usize) -> HotRecord {
        let mut rig = Rig::new(17);
        let schema = Schema::new().plain("label", Type::U64).plain("weight", Type::U64);
        rig.command(Command::Create(TableSpec { name: "graph".into(), schema, record_count: 1, nonce: 0 }));
        let table = rig.describe().tables[0].shape;
        let mut story = HotRecord { rig, table, backlog, additions: [0; 2], moves: 0 };
        (0..300).for_each(|_| story.step());
        story
    }

    fn steps(&self, offset: usize, actions: &[Action]) -> Vec<Step> {
        let (place, span) = (self.table.place(0), Span::new(offset, 8));
        actions.iter().map(|&action| Step { place, operand: 0, span, action }).collect()
    }

    fn step(&mut self) {
        if self.rig.now_ms.is_multiple_of(4) {
            let join = Command::Join { cluster: CLUSTER, previous: None, forget: None, wants_turn: false };
            self.rig.send_stray(self.rig.witnesses()[0], Request::Command(join));
        }
        let (addition, now) = (self.steps(8, &[ADD]), self.rig.now());
        for (who, additions) in [ONE, OTHER].into_iter().zip(&mut self.additions) {
            let client = who(&mut self.rig);
            while let Some(done) = client.next_done() {
                match done {
                    Done::Update(ADDITION, Ok(Outcome::Committed)) => *additions -= 1,
                    Done::Update(MOVE, Ok(Outcome::Committed)) => self.moves -= 1,
                    other => panic!("it ended as {other:?}"),
                }
            }
            let further = (self.backlog - *additions).min(self.backlog / 20);
            (0..further).for_each(|_| client.update(ADDITION, now..Time::MAX, &addition));
            *additions += further;
        }
        self.rig.run(1);
    }

    /// One of them sets the other field so many times, each on a condition that stays true.
    #[track_caller]
    fn require_moves_within(&mut self, moves: usize, limit_ms: u64) {
        let (race, began) = (self.steps(0, &[EQUALS, SET]), self.rig.now());
        (0..moves).for_each(|_| self.rig.client.update(MOVE, began..Time::MAX, &race));
        self.moves = moves;
        while self.moves > 0 {
            assert!(
                self.rig.now() < began + Time::from_millis(limit_ms),
                "{} have not committed",
                self.moves
            );
            self.step();
        }
    }
}

#[test]
fn the_loser_of_a_race_gets_to_the_combiner_though_younger_updates_keep_its_writers_share_full() {
    let mut story = HotRecord::new(200);
    (0..3).for_each(|_| story.require_moves_within(1, 200));
}

/// The additions are more than the combiner takes from one writer, so the rest wait in the client.
#[test]
fn many_losers_go_a_share_at_a_time_and_before_the_younger_updates_that_wait() {
    HotRecord::new(20_000).require_moves_within(3000, 500);
}
