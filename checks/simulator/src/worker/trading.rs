//! In a run with bounded counters: a few small communities that trade members, in a table of their own.
//!
//! Every record is a member, with a plain label. The first few also hold a community's size, and the last the next ticket.

use crate::Violation;
use crate::dice::Dice;
use farline_history::Reply;
use farline_history::communities::{COMMUNITIES, SIZE_LIMIT, State, Trades};
use farline_protocol::Time;
use farline_protocol::client::Fetched;
use farline_protocol::model::schema::{Schema, Type};
use farline_protocol::model::table::{Place, Shape, TableSpec};
use farline_protocol::model::update::{Action, Change, Collation, Comparison, Span, Step, Steps};
use std::ops::Range;

const MEMBERS: u64 = 10;
/// The words of a record.
const LABEL: usize = 0;
const TICKET: usize = 1;
const SIZE: usize = 2;
/// Of a move's two conditions, the one on its target's size.
const FOR_ROOM: usize = 1;

#[derive(Clone, Copy, Debug)]
pub struct Move {
    member: u64,
    /// The communities that it leaves and joins.
    ends: [usize; 2],
}

#[derive(Debug)]
pub struct Trading {
    pub shape: Shape,
    pub trades: Trades,
}

impl Trading {
    pub fn spec() -> TableSpec {
        let schema =
            Schema::new().plain("label", Type::U64).bounded("ticket", Type::U64).bounded("size", Type::I16);
        TableSpec { name: "communities".into(), schema, record_count: MEMBERS, nonce: 1 }
    }

    pub fn places(&self) -> Vec<Place> {
        (0..MEMBERS).map(|id| self.shape.place(id)).collect()
    }

    /// Takes a read of all those, and picks some moves to follow it.
    pub fn survey(
        &mut self,
        dice: &mut Dice,
        during: Range<Time>,
        fetched: &Fetched,
    ) -> Result<Vec<Move>, Violation> {
        let labels = Vec::from_iter((0..fetched.len()).map(|index| fetched.words(index)[LABEL] as usize));
        let sizes = std::array::from_fn(|community| i64::from(fetched.words(community)[SIZE] as i16));
        if (1..COMMUNITIES).any(|it| labels.iter().filter(|&&label| label == it).count() as i64 != sizes[it])
        {
            return Err(format!("no serial order explains the sizes {sizes:?} beside the labels {labels:?}"));
        }
        self.trades.saw(during, State { moves: fetched.words(fetched.len() - 1)[TICKET], sizes })?;
        let moves = (0..dice.usize(1..=3)).map(|_| {
            let member = dice.u64(..MEMBERS);
            let from = labels[member as usize];
            Move { member, ends: [from, (from + dice.usize(1..COMMUNITIES)) % COMMUNITIES] }
        });
        Ok(moves.collect())
    }

    pub fn begin(&mut self, Move { member, ends: [from, to] }: Move) -> Steps {
        self.trades.begin_move();
        let step = |id, word, action, operand: i64| {
            let bytes = if word == SIZE { 2 } else { 8 };
            let operand = operand as u64 & u64::MAX >> (64 - 8 * bytes);
            Step { place: self.shape.place(id), operand, span: Span::new(8 * word, bytes), action }
        };
        let (limit, fetch) = (if to == 0 { 1 } else { SIZE_LIMIT }, Action::Fetch(Change::AddInteger));
        let first = [
            step(member, LABEL, Action::Test(Comparison::Equal, Collation::Unsigned), from as i64),
            step(to as u64, SIZE, Action::Bound(Comparison::Less, Collation::Signed), limit),
            step(member, LABEL, Action::Plain(Change::Set), to as i64),
            step(MEMBERS - 1, TICKET, fetch, 1),
        ];
        let sizes = (0..COMMUNITIES)
            .map(|it| step(it as u64, SIZE, fetch, i64::from(it == to) - i64::from(it == from)));
        first.into_iter().chain(sizes).collect()
    }

    /// Takes the reply to a move, with the values that it fetched. Returns what to call that.
    pub fn end(
        &mut self,
        during: Range<Time>,
        Move { ends, .. }: Move,
        reply: &Reply,
        values: &[u64],
    ) -> Result<&'static str, Violation> {
        self.trades.end_move();
        match reply {
            Reply::Committed => {
                let sizes = std::array::from_fn(|community| i64::from(values[1 + community] as i16));
                self.trades.moved(during, State { moves: values[0], sizes }, ends).map(|()| "move: committed")
            }
            Reply::Refused(FOR_ROOM) => {
                self.trades.refused(during, ends[1]);
                Ok("move: refused for want of room")
            }
            _ => Ok("move: came to nothing"),
        }
    }
}
