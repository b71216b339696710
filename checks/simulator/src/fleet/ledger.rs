//! The records of `moves`, and the books against which every answer is checked as it comes.
//!
//! A history's check takes too long for millions of operations. Here each record counts its changes instead, so
//! that of two states of a record it is plain which is the later.
//!
//! ```text
//! line 0   label: moves, community | total       | arrivals and departures | the total again, if moves are bounded
//! line 1   label's check           | total's check
//! ```
//!
//! A record of zeros is whole, so nothing has to be loaded.

use crate::Violation;
use crate::dice::Dice;
use farline_protocol::model::ids::CutNumber;
use farline_protocol::model::schema::{Schema, Type};
use farline_protocol::model::table::{Shape, TableSpec};
use farline_protocol::model::update::{Action, Change, Collation, Comparison, Span, Step, Steps};
use std::collections::BTreeSet;

const WORDS: usize = 12;
const LABEL: usize = 0;
const TOTAL: usize = 1;
const TRAFFIC: usize = 2;
const BOUNDED_TOTAL: usize = 3;
const LABEL_CHECK: usize = 6;
const TOTAL_CHECK: usize = 7;
const COUNTERS: [usize; 3] = [TOTAL, TRAFFIC, TOTAL_CHECK];

const VERTEX_SKEW: f64 = 0.74;
const COMMUNITY_SKEW: f64 = 0.9;
/// A prime, which scatters ranks over ids.
const STRIDE: u64 = 2_654_435_761;

/// What is known of one record. Its *changes* are its moves, arrivals and departures.
#[derive(Clone, Copy, Debug, Default)]
#[repr(align(32))]
struct Account {
    /// The sums of the acknowledged moves.
    total: i32,
    traffic: u32,
    moves: u32,
    /// How many moves it must have had, for those that were refused.
    moves_claimed: u32,
    /// The changes of all the moves that were sent, less those that are known not to have happened.
    changes_possible: u32,
    /// The latest state in which it has been read, and its changes in that.
    seen_cut: u32,
    seen_changes: u32,
    community: u32,
}

/// A move, on condition that the vertex is as it was read.
#[derive(Clone, Copy, Debug, Default)]
pub struct Move {
    vertex: u32,
    label: u64,
    from: u32,
    to: u32,
}

#[derive(Debug)]
pub struct Ledger {
    pub shape: Shape,
    /// Whether each move has a bound, which is never false.
    pub is_bounded: bool,
    /// How many vertices the draws are from. Those for which the table has no room share records.
    vertices: u64,
    accounts: Vec<Account>,
    /// The records of the moves whose workers died before they had an answer.
    in_doubt: BTreeSet<u32>,
}

pub fn spec(record_count: u64) -> TableSpec {
    let schema = (0..WORDS).fold(Schema::new(), |schema, word| {
        let name = format!("word {word}");
        match word {
            BOUNDED_TOTAL => schema.bounded(name, Type::U64),
            _ if COUNTERS.contains(&word) => schema.counter(name, Type::U64),
            _ => schema.plain(name, Type::U64),
        }
    });
    TableSpec { name: "records".into(), schema, record_count, nonce: 0 }
}

/// A rank below `count` by Zipf's law, from a chance between 0 and 1.
fn zipf(count: u64, skew: f64, chance: f64) -> u64 {
    let [least, most] = [0.5, count as f64 + 0.5].map(|rank| rank.powf(1.0 - skew));
    ((least + chance * (most - least)).powf(1.0 / (1.0 - skew)) - 0.5) as u64
}

/// An odd number that differs from record to record, so that one record does not pass for another.
fn key(id: u32) -> u64 {
    u64::from(id).wrapping_mul(0x9e37_79b9_7f4a_7c16) | 1
}

fn total_check(id: u32, total: u64, traffic: u64) -> u64 {
    (total << 24).wrapping_add(traffic).wrapping_mul(key(id))
}

fn weight(vertex: u32) -> i32 {
    1 + vertex as i32 % 127
}

impl Ledger {
    pub fn new(shape: Shape, vertices: u64) -> Ledger {
        Ledger {
            shape,
            is_bounded: false,
            vertices,
            accounts: vec![Account::default(); shape.record_count as usize],
            in_doubt: BTreeSet::new(),
        }
    }

    /// The first half of the table has the most popular ranks, and all the others share the second.
    fn id_of(&self, rank: u64, shift: u64) -> u32 {
        let (count, half) = (self.shape.record_count, self.shape.record_count / 2);
        let folded = if rank < half { rank } else { half + (rank - half) % (count - half) };
        ((folded * STRIDE + shift) % count) as u32
    }

    pub fn draw_vertex(&self, dice: &mut Dice) -> u32 {
        self.id_of(zipf(self.vertices, VERTEX_SKEW, dice.f64()), 0)
    }

    pub fn draw_community(&self, dice: &mut Dice) -> u32 {
        self.id_of(
            zipf((self.vertices / 100).max(4), COMMUNITY_SKEW, dice.f64()),
            self.shape.record_count / 3,
        )
    }

    /// The fewest changes that a read which begins now may find.
    pub fn floor(&self, id: u32) -> u32 {
        let account = &self.accounts[id as usize];
        account.seen_changes.max(account.moves + account.traffic)
    }

    /// Checks a record that a read of the state after `cut` has returned. `floor` is from when that read began.
    pub fn check(&mut self, id: u32, words: &[u64], cut: CutNumber, floor: u32) -> Result<(), Violation> {
        let (account, cut) = (&mut self.accounts[id as usize], cut.0 as u32);
        let changes = ((words[LABEL] >> 32) + words[TRAFFIC]) as u32;
        let flaw = if words[LABEL_CHECK] != words[LABEL].wrapping_mul(key(id))
            || words[TOTAL_CHECK] != total_check(id, words[TOTAL], words[TRAFFIC])
            || words[BOUNDED_TOTAL] != words[TOTAL] * u64::from(self.is_bounded)
        {
            "is torn"
        } else if changes < floor {
            "is stale"
        } else if changes > account.changes_possible {
            "has a change that nobody made"
        } else if changes != account.seen_changes
            && changes.cmp(&account.seen_changes) != cut.cmp(&account.seen_cut)
        {
            "is not from the state that its read was of"
        } else {
            (account.seen_cut, account.seen_changes) =
                (account.seen_cut, account.seen_changes).max((cut, changes));
            return Ok(());
        };
        Err(format!(
            "record {id} {flaw}: {words:x?} after cut {cut}, with at least {floor} changes due; {account:?}"
        ))
    }

    /// Enters a move of a vertex that has been read as `words`, unless it is in that community already.
    pub fn propose(&mut self, vertex: u32, words: &[u64], to: u32) -> Option<(Move, Steps)> {
        let label = words[LABEL];
        let from = if label == 0 { self.draw_community(&mut Dice::new(key(vertex))) } else { label as u32 };
        if from == to {
            return None;
        }
        [vertex, from, to].into_iter().for_each(|id| self.accounts[id as usize].changes_possible += 1);
        let step = |id: u32, word: usize, action, operand| Step {
            place: self.shape.place(id.into()),
            operand,
            span: Span::new(8 * word, 8),
            action,
        };
        let mut steps = Steps::new();
        steps.push(step(vertex, LABEL, Action::Test(Comparison::Equal, Collation::Unsigned), label));
        for (id, total) in [(from, -weight(vertex) as u64), (to, weight(vertex) as u64)] {
            let additions = COUNTERS.into_iter().zip([total, 1, total_check(id, total, 1)]);
            steps.extend(additions.map(|(word, it)| step(id, word, Action::Counter(Change::AddInteger), it)));
            steps.extend(
                self.is_bounded.then(|| step(id, BOUNDED_TOTAL, Action::Bounded(Change::AddInteger), total)),
            );
        }
        let below = Action::Bound(Comparison::Less, Collation::Signed);
        steps.extend(self.is_bounded.then(|| step(to, BOUNDED_TOTAL, below, i32::MAX as u64)));
        let next = ((label >> 32) + 1) << 32 | u64::from(to);
        steps.push(step(vertex, LABEL, Action::Plain(Change::Set), next));
        steps.push(step(vertex, LABEL_CHECK, Action::Plain(Change::Set), next.wrapping_mul(key(vertex))));
        Some((Move { vertex, label, from, to }, steps))
    }

    /// If two moves from one label commit, the books get ahead of the record, and its next read is stale.
    pub fn commit(&mut self, Move { vertex, label, from, to }: Move) {
        for (id, total) in [(from, -weight(vertex)), (to, weight(vertex))] {
            let account = &mut self.accounts[id as usize];
            (account.total, account.traffic) = (account.total + total, account.traffic + 1);
        }
        let account = &mut self.accounts[vertex as usize];
        account.moves += 1;
        let moves = (label >> 32) as u32 + 1;
        if moves >= account.moves_claimed {
            (account.moves_claimed, account.community) = (moves, to);
        }
    }

    /// Enters that a move has not happened. If it was refused, another must have come first.
    pub fn cancel(&mut self, Move { vertex, label, from, to }: Move, was_refused: bool) {
        [vertex, from, to].into_iter().for_each(|id| self.accounts[id as usize].changes_possible -= 1);
        let claimed = &mut self.accounts[vertex as usize].moves_claimed;
        *claimed = (*claimed).max(if was_refused { (label >> 32) as u32 + 1 } else { 0 });
    }

    /// Such a move may or may not have happened, so its records are left out of the audit.
    pub fn leave_in_doubt(&mut self, Move { vertex, from, to, .. }: Move) {
        self.in_doubt.extend([vertex, from, to]);
    }

    /// The records that any move has been sent for, unless they are in doubt.
    pub fn touched(&self) -> impl Iterator<Item = u32> {
        (0..)
            .zip(&self.accounts)
            .filter(|(_, it)| it.changes_possible + it.moves_claimed > 0)
            .map(|(id, _)| id)
            .filter(|id| !self.in_doubt.contains(id))
    }

    /// Once every move has ended, a copy of a record must be just what the acknowledged ones have made of it.
    pub fn audit(&self, id: u32, words: &[u64]) -> Result<(), Violation> {
        let account = self.accounts[id as usize];
        let (label, total) =
            (u64::from(account.moves) << 32 | u64::from(account.community), account.total as u64);
        let mut due = [0; WORDS];
        (due[LABEL], due[TOTAL], due[TRAFFIC]) = (label, total, account.traffic.into());
        (due[LABEL_CHECK], due[TOTAL_CHECK]) =
            (label.wrapping_mul(key(id)), total_check(id, total, due[TRAFFIC]));
        due[BOUNDED_TOTAL] = total * u64::from(self.is_bounded);
        if account.moves_claimed > account.moves {
            return Err(format!(
                "a move of record {id} was refused, though no other came first: {account:?}"
            ));
        }
        (words == due)
            .then_some(())
            .ok_or_else(|| format!("record {id} has ended as {words:x?}, and not {due:x?}"))
    }
}

#[cfg(test)]
mod tests {
    use super::*;
    use farline_protocol::model::ids::TableId;

    const ZEROS: [u64; WORDS] = [0; WORDS];

    /// Vertex 5 has been sent to community 7, and would then be the record that is returned.
    fn with_a_move() -> (Ledger, Move, [u64; WORDS]) {
        let shape = Shape::new(TableId(16), 96, 4, 1000);
        let (mut ledger, mut moved) = (Ledger::new(shape, 1000), ZEROS);
        let (sent, steps) = ledger.propose(5, &ZEROS, 7).unwrap();
        (moved[LABEL], moved[LABEL_CHECK]) = (steps[7].operand, steps[8].operand);
        (ledger, sent, moved)
    }

    #[test]
    fn each_kind_of_wrong_read_is_found() {
        let (mut ledger, sent, moved) = with_a_move();
        let finds = |result: Result<(), Violation>, flaw| assert!(result.unwrap_err().contains(flaw));
        finds(ledger.check(5, &[&moved[..6], &ZEROS[6..]].concat(), CutNumber(9), 0), "torn");
        ledger.check(5, &ZEROS, CutNumber(8), 0).unwrap();
        finds(ledger.check(5, &moved, CutNumber(8), 0), "not from the state");
        ledger.check(5, &moved, CutNumber(9), 0).unwrap();
        ledger.check(5, &ZEROS, CutNumber(8), 0).unwrap();
        finds(ledger.check(5, &ZEROS, CutNumber(9), 0), "not from the state");
        finds(ledger.check(5, &ZEROS, CutNumber(8), ledger.floor(5)), "stale");
        ledger.cancel(sent, false);
        finds(ledger.check(5, &moved, CutNumber(9), 0), "nobody made");
    }

    #[test]
    fn the_audit_finds_a_lost_move_a_doubled_one_and_a_wrong_refusal() {
        let (mut ledger, sent, moved) = with_a_move();
        ledger.commit(sent);
        ledger.audit(5, &moved).unwrap();
        assert!(ledger.audit(5, &ZEROS).is_err() && ledger.audit(7, &ZEROS).is_err());
        ledger.commit(sent);
        assert!(ledger.audit(5, &moved).is_err());
        let (mut ledger, sent, _) = with_a_move();
        ledger.cancel(sent, true);
        assert!(ledger.audit(5, &ZEROS).is_err());
    }
}
