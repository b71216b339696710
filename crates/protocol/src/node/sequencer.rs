//! Makes cuts, one at a time, out of clients' orders and writers' silence.

use super::applier::{Applier, REPOST_INTERVAL};
use super::repair::Repair;
use super::{CallId, Post, Shared, orders};
use crate::Time;
use crate::ids::{Incarnation, MemberIndex, Seat};
use crate::layout::{BOARD, CUT, SEATS, board};
use crate::ledger::{Cut, Event, Ledger};
use crate::message::{self, Answer, Description, Order};
use crate::tags::{self, Label};
use farline_fabric::{Fault, Outbox, Region};
use std::collections::{BTreeMap, VecDeque};
use std::sync::Arc;
use std::time::Duration;

const SEND_CUT: u8 = 2;

/// A writer that starts no batch for so long is evicted. The promise is 2 s.
const SILENCE_LIMIT: Duration = Duration::from_secs(1);
const WATCH_INTERVAL: Duration = Duration::from_millis(100);
/// Bounds the size of a cut.
const ORDERS_PER_CUT: usize = 64;

/// What to tell a caller when the cut closes.
#[derive(Debug)]
enum Owed {
    Description,
    Seat { seat: Seat, incarnation: Incarnation, previous: Option<Incarnation> },
}

#[derive(Debug)]
struct OpenCut {
    body: Vec<u64>,
    owed: Vec<(CallId, Owed)>,
    /// The members to which it has yet to be posted, and when.
    unsent: Vec<(MemberIndex, Time)>,
}

#[derive(Debug)]
pub struct Sequencer {
    /// With the open cut in it.
    ledger: Ledger,
    board: Arc<Region>,
    open: Option<OpenCut>,
    orders: VecDeque<(CallId, Order)>,
    /// Each writer's batch number, and when it last changed.
    pulses: BTreeMap<Seat, (u64, Time)>,
    next_watch: Time,
    repairs: BTreeMap<Seat, Repair>,
}

impl Sequencer {
    pub fn new(applier: &Applier) -> Sequencer {
        Sequencer {
            ledger: applier.ledger.clone(),
            board: Arc::clone(&applier.board),
            open: None,
            orders: VecDeque::new(),
            pulses: BTreeMap::new(),
            next_watch: Time::ZERO,
            repairs: BTreeMap::new(),
        }
    }

    pub fn order(&mut self, call: CallId, order: Order) {
        self.orders.push_back((call, order));
    }

    pub fn answer(&mut self, shared: &Shared, label: Label, result: Result<&[u64], Fault>) {
        if label.purpose != SEND_CUT {
            if let Some(repair) = self.repairs.values_mut().find(|repair| repair.serial == label.serial) {
                repair.answer(label.part, result);
            }
        } else if let Some(open) = &mut self.open
            && result.is_err()
            && label.serial == self.ledger.cut.0 as u32
        {
            open.unsent.push((MemberIndex(label.part as u16), shared.now + REPOST_INTERVAL));
        }
    }

    pub fn drive(&mut self, shared: &mut Shared, post: &Post, outbox: &mut Outbox) {
        let applied = |member| self.board.load(board::applied(member)) == self.ledger.cut.0;
        if let Some(open) = self.open.take_if(|_| post.map.indexes().all(applied)) {
            self.close(shared, post, open);
        }
        for (&seat, repair) in &mut self.repairs {
            repair.drive(shared, post, outbox, seat, &self.ledger);
        }
        if self.open.is_none() {
            self.open = self.make_cut(shared, post);
        }
        let Some(OpenCut { body, unsent, .. }) = &mut self.open else { return };
        for (member, _) in unsent.extract_if(.., |&mut (_, moment)| shared.is_due(moment)) {
            let tag = tags::tag(SEND_CUT, self.ledger.cut.0 as u32, member.index());
            // WRITEs land in order, so a node that sees the heading has the whole body.
            outbox
                .request(post.peer(member), post.map.member_key(), tag)
                .write(CUT, 0, body)
                .write(BOARD, board::CUT_HEADING, &[self.ledger.cut.0, body.len() as u64])
                .flush(BOARD);
        }
    }

    fn close(&mut self, shared: &mut Shared, post: &Post, open: OpenCut) {
        for (call, owed) in open.owed {
            let description = Description::new(&post.map, &self.ledger);
            let answer = match owed {
                Owed::Description => Answer::Described(description),
                Owed::Seat { seat, incarnation, previous } => {
                    let departure =
                        previous.and_then(|previous| self.ledger.departed.get(&previous).cloned());
                    Answer::Joined { description, seat, incarnation, departure }
                }
            };
            shared.answer(call, &answer);
        }
        // Their keys are now revoked on every node, so their logs and locks no longer change.
        for (&seat, _) in self.ledger.seats.iter().filter(|(_, seated)| seated.evicted) {
            self.repairs.entry(seat).or_default();
        }
    }

    fn record(&mut self, cut: &mut Cut, event: Event) {
        self.ledger.record(&event);
        cut.events.push(event);
    }

    fn make_cut(&mut self, shared: &mut Shared, post: &Post) -> Option<OpenCut> {
        let mut cut = Cut { number: self.ledger.cut.next(), events: Vec::new() };
        let finished: Vec<_> = self.repairs.extract_if(.., |_, repair| repair.is_finished()).collect();
        for (seat, repair) in finished {
            self.record(&mut cut, Event::Repaired(seat, repair.committed()));
        }
        self.evict_the_silent(shared, &mut cut);
        let mut owed = Vec::new();
        for _ in 0..self.orders.len() {
            let Some((call, order)) = self.orders.pop_front_if(|_| owed.len() < ORDERS_PER_CUT) else {
                break;
            };
            match self.carry_out(shared, post, &mut cut, &order) {
                Ok(Some(debt)) => owed.push((call, debt)),
                Ok(None) => self.orders.push_back((call, order)),
                Err(answer) => shared.answer(call, &answer),
            }
        }
        if cut.events.is_empty() && owed.is_empty() {
            return None;
        }
        self.ledger.cut = cut.number;
        let unsent = post.map.indexes().map(|member| (member, shared.now)).collect();
        Some(OpenCut { body: message::encode(&cut), owed, unsent })
    }

    fn evict_the_silent(&mut self, shared: &mut Shared, cut: &mut Cut) {
        if self.pulses.is_empty() || !shared.is_due(self.next_watch) {
            return;
        }
        self.next_watch = shared.now + WATCH_INTERVAL;
        shared.is_due(self.next_watch);
        let mut silent = Vec::new();
        for (&seat, pulse) in &mut self.pulses {
            let [_, batch, ..] = self.board.read_line(board::ready(seat));
            if batch != pulse.0 {
                *pulse = (batch, shared.now);
            } else if shared.now >= pulse.1 + SILENCE_LIMIT {
                silent.push(seat);
            }
        }
        silent.into_iter().for_each(|seat| self.evict(cut, seat, "it has been silent"));
    }

    fn evict(&mut self, cut: &mut Cut, seat: Seat, reason: &str) {
        if self.pulses.remove(&seat).is_some() {
            tracing::debug!(writer = %self.ledger.seats[&seat].incarnation, reason, "evicting");
            self.record(cut, Event::Evict(seat));
        }
    }

    /// `Ok(None)` means that the order must wait for a later cut.
    fn carry_out(
        &mut self,
        shared: &Shared,
        post: &Post,
        cut: &mut Cut,
        order: &Order,
    ) -> Result<Option<Owed>, Box<Answer>> {
        match *order {
            Order::Describe => {}
            Order::Create(ref spec) => {
                if let Some(entry) =
                    orders::admit_table(&post.map, &self.ledger, spec.clone()).map_err(Answer::Rejected)?
                {
                    self.record(cut, Event::Create(Arc::new(entry)));
                }
            }
            Order::Drop(table) => self.record(cut, Event::Drop(table)),
            Order::Join { previous, forget } => {
                if let Some(seat) = previous.and_then(|previous| self.ledger.seat_of(previous)) {
                    self.evict(cut, seat, "it asked to join again");
                    return Ok(None);
                }
                let free = (0..SEATS as u16).map(Seat).find(|seat| !self.ledger.seats.contains_key(seat));
                let seat =
                    free.ok_or_else(|| Answer::NotNow(format!("the cluster has {SEATS} writers already")))?;
                let incarnation = self.ledger.next_incarnation;
                forget.into_iter().for_each(|known| self.record(cut, Event::Forget(known)));
                self.record(cut, Event::Join(seat, incarnation));
                self.pulses.insert(seat, (0, shared.now));
                return Ok(Some(Owed::Seat { seat, incarnation, previous }));
            }
        }
        Ok(Some(Owed::Description))
    }
}
