//! A worker of the fleet. It keeps a window of visits under way, each a read and then a move, as `bench moves` does.

use super::errand::{self, Errand};
use super::ledger::{Ledger, Move};
use crate::Violation;
use crate::stage::{Input, ProcessId, Stage};
use farline_protocol::Time;
use farline_protocol::client::{ClientEngine, Done, Failure, Fetched, Token};
use farline_protocol::model::lines::Lines;
use farline_protocol::model::update::{Outcome, Step};
use farline_verbs::{BackOff, Outbox};
use hdrhistogram::Histogram;
use std::time::Duration;

/// The library's default.
const TIMEOUT: Duration = Duration::from_secs(30);
/// Reads take these sizes in turn, for a mean of 40/6.
const READ_SIZES: [usize; 3] = [6, 7, 7];

/// The operations that have ended since it was last taken. Waits are in microseconds.
#[derive(Clone, Debug)]
pub struct Tally {
    pub read_waits: Histogram<u64>,
    /// Those of refused moves too.
    pub move_waits: Histogram<u64>,
    pub committed: u64,
    pub failed: u64,
    /// What the last operation to fail was told.
    pub failure: Option<Failure>,
}

impl Default for Tally {
    fn default() -> Tally {
        let waits = Histogram::new(3).expect("three digits are allowed");
        Tally { read_waits: waits.clone(), move_waits: waits, committed: 0, failed: 0, failure: None }
    }
}

impl Tally {
    pub fn add(&mut self, other: Tally) {
        self.read_waits += other.read_waits;
        self.move_waits += other.move_waits;
        self.committed += other.committed;
        self.failed += other.failed;
        self.failure = other.failure.or(self.failure.take());
    }

    fn fail(&mut self, failure: Failure) {
        (self.failed, self.failure) = (self.failed + 1, Some(failure));
    }
}

#[derive(Clone, Copy, Debug, Default)]
struct Visit {
    /// The vertex, the target community and the others, each with its floor in the ledger.
    records: [(u32, u32); 7],
    size: usize,
    /// Once its read has returned.
    sent: Option<Move>,
    /// When its read, or else its move, was handed over.
    began: Time,
    read_began: Time,
    is_under_way: bool,
}

/// The visits of one blocking call. Their moves leave when all their reads have returned, and all of them end together.
#[derive(Clone, Debug, Default)]
struct Call {
    unanswered: usize,
    moves: Vec<(usize, Vec<Step>)>,
    ended: Vec<usize>,
}

#[derive(Debug)]
pub struct Mover {
    pub id: ProcessId,
    pub engine: ClientEngine,
    pub outbox: Outbox,
    /// How many visits it keeps under way, and the least time from one to the next.
    pub window: usize,
    pub interval: Duration,
    pub next_visit: Time,
    /// Whether a read reserves the lock for its move.
    pub reserves: bool,
    /// So many neighbouring tags make a call.
    pub visits_per_call: usize,
    calls: Vec<Call>,
    pub errand: Option<Errand>,
    /// Whether its waits count, and whether it is waiting for the configuration store.
    pub is_timed: bool,
    pub is_looking_up: bool,
    born: Time,
    /// By the tags of their tokens.
    visits: Vec<Visit>,
    free_tags: Vec<usize>,
    last_serial: u64,
}

impl Mover {
    /// `back_off` is that of its machine.
    pub fn new(stage: &mut Stage, id: ProcessId, back_off: &BackOff) -> Mover {
        let engine = ClientEngine::new(stage.dice.u64(..))
            .on_machine(format!("{:?}", stage[id].machine))
            .backing_off_with(back_off.clone().counting_from(stage.now));
        let (outbox, visits, free_tags) = Default::default();
        Mover {
            id,
            engine,
            outbox,
            window: 0,
            interval: Duration::ZERO,
            next_visit: Time::ZERO,
            reserves: true,
            visits_per_call: 1,
            calls: Vec::new(),
            errand: None,
            is_timed: true,
            is_looking_up: false,
            born: stage.now,
            visits,
            free_tags,
            last_serial: 0,
        }
    }

    pub fn under_way(&self) -> usize {
        self.visits.len() - self.free_tags.len()
    }

    pub fn moves_under_way(&self) -> impl Iterator<Item = Move> {
        self.visits.iter().filter(|it| it.is_under_way).filter_map(|it| it.sent)
    }

    /// How long its oldest read or move has waited at this moment of its clock.
    pub fn longest_wait(&self, now: Time) -> Duration {
        self.visits.iter().filter(|it| it.is_under_way).map(|it| now - it.began).max().unwrap_or_default()
    }

    /// Whether it has the map, has no errand and no question for the store, and any visits that began before this moment of the stage's clock are over.
    pub fn has_caught_up_with(&self, moment: Time) -> bool {
        let moment = moment - self.born;
        let are_visits_over = self.next_visit > moment + self.interval
            && self.visits.iter().all(|it| !it.is_under_way || it.read_began > moment);
        self.engine.description().is_some()
            && !self.is_looking_up
            && self.errand.is_none()
            && (self.window == 0 || are_visits_over)
    }

    /// Takes one turn. What it has to send is left in its outbox.
    pub fn run(
        &mut self,
        stage: &mut Stage,
        mut ledger: Option<&mut Ledger>,
        tally: &mut Tally,
    ) -> Result<(), Violation> {
        while let Some(input) = stage[self.id].inputs.pop_front() {
            let Input::Response(tag, result) = input else { unreachable!("only nodes are sent {input:?}") };
            self.engine.on_response(tag, result.as_deref().map_err(Clone::clone));
        }
        let now = stage.clock(self.id);
        loop {
            let (mut wake, serial) = (self.engine.drive(now, &mut self.outbox), self.last_serial);
            self.engine.steps_begun().for_each(drop);
            if let Some(ledger) = ledger.as_deref_mut() {
                while let Some(done) = self.engine.next_done() {
                    self.finish(now, ledger, tally, done)?;
                }
                let knows_table =
                    self.engine.description().is_some_and(|it| it.table(ledger.shape.table).is_some());
                while knows_table && self.under_way() < self.window {
                    if self.next_visit > now {
                        wake = wake.min(self.next_visit);
                        break;
                    }
                    self.next_visit = now + self.interval;
                    self.begin_visit(stage, ledger);
                }
                self.errand.take_if(|errand| errand.is_over());
                if let Some(errand) = &mut self.errand {
                    wake =
                        wake.min(errand.drive(now..now + TIMEOUT, &mut self.engine, &mut self.last_serial));
                }
            }
            if serial == self.last_serial {
                stage.set_alarm(self.id, wake);
                return Ok(());
            }
        }
    }

    /// Takes the end of a visit's read or move, and the `steps` of the move that follows, if any does.
    fn count_off(&mut self, now: Time, tag: usize, steps: Option<Vec<Step>>) {
        let number = tag / self.visits_per_call;
        let call = &mut self.calls[number];
        self.visits[tag].is_under_way = steps.is_some();
        match steps {
            Some(steps) => call.moves.push((tag, steps)),
            None => call.ended.push(tag),
        }
        call.unanswered -= 1;
        if call.unanswered > 0 {
            return;
        }
        call.unanswered = call.moves.len();
        if call.moves.is_empty() {
            self.free_tags.append(&mut call.ended);
        }
        for (tag, steps) in std::mem::take(&mut call.moves) {
            let token = self.token(tag);
            self.visits[tag].began = now;
            self.engine.update(token, now..now + TIMEOUT, &steps);
        }
    }

    fn token(&mut self, tag: usize) -> Token {
        self.last_serial += 1;
        Token { serial: self.last_serial, tag: tag as u64 }
    }

    fn begin_visit(&mut self, stage: &mut Stage, ledger: &Ledger) {
        let tag = self.free_tags.pop().unwrap_or_else(|| {
            self.visits.push(Visit::default());
            self.visits.len() - 1
        });
        self.calls.resize(self.visits.len().div_ceil(self.visits_per_call), Call::default());
        self.calls[tag / self.visits_per_call].unanswered += 1;
        let (token, now, dice) = (self.token(tag), stage.clock(self.id), &mut stage.dice);
        let ids: [u32; 7] =
            std::array::from_fn(
                |it| if it == 1 { ledger.draw_community(dice) } else { ledger.draw_vertex(dice) },
            );
        let size = dice.pick(&READ_SIZES);
        self.visits[tag] = Visit {
            records: ids.map(|id| (id, ledger.floor(id))),
            size,
            began: now,
            read_began: now,
            is_under_way: true,
            sent: None,
        };
        self.engine.read(token, now + TIMEOUT, &ids.map(|id| ledger.shape.place(id.into()))[..size], None);
        if self.reserves {
            let vertex = ledger.shape.place(ids[0].into());
            self.engine.reserve(vertex, Lines::all(vertex));
        }
    }

    /// Checks what a visit has read, and returns the steps of the move that follows, if any does.
    fn go_on(
        &mut self,
        ledger: &mut Ledger,
        tag: usize,
        fetched: &Fetched,
    ) -> Result<Option<Vec<Step>>, Violation> {
        let Visit { records, size, .. } = self.visits[tag];
        for (index, &(id, floor)) in records[..size].iter().enumerate() {
            ledger.check(id, fetched.words(index), fetched.snapshot().cut, floor)?;
        }
        let Some((sent, steps)) = ledger.propose(records[0].0, fetched.words(0), records[1].0) else {
            return Ok(None);
        };
        self.visits[tag].sent = Some(sent);
        Ok(Some(steps.to_vec()))
    }

    fn finish(
        &mut self,
        now: Time,
        ledger: &mut Ledger,
        tally: &mut Tally,
        done: Done,
    ) -> Result<(), Violation> {
        let (Done::Read(token, _) | Done::Update(token, _) | Done::Late(token, _) | Done::Asked(token, _)) =
            done;
        if token.tag >= errand::FIRST_TAG {
            self.errand.iter_mut().for_each(|errand| errand.finish(now, token, &done));
            return Ok(());
        }
        let (tag, result) = match done {
            Done::Read(token, result) => {
                let tag = token.tag as usize;
                tally.read_waits += (now - self.visits[tag].began).as_micros() as u64;
                let fetched = result.map_err(|failure| tally.fail(failure));
                let steps = fetched.map_or(Ok(None), |fetched| self.go_on(ledger, tag, &fetched))?;
                self.count_off(now, tag, steps);
                return Ok(());
            }
            // Its outcome comes late.
            Done::Update(_, Err(Failure::Unknown(_))) | Done::Asked(..) => return Ok(()),
            Done::Update(token, result) => (token.tag as usize, result),
            Done::Late(token, outcome) => {
                (token.tag as usize, outcome.ok_or(Failure::TimedOut(String::new())))
            }
        };
        let Visit { sent: Some(sent), began, .. } = self.visits[tag] else {
            unreachable!("a move has ended")
        };
        tally.move_waits += (now - began).as_micros() as u64;
        match result {
            Ok(Outcome::Committed) => {
                tally.committed += 1;
                ledger.commit(sent);
            }
            Ok(Outcome::Refused { .. }) => ledger.cancel(sent, true),
            Err(failure) => {
                tally.fail(failure);
                ledger.cancel(sent, false);
            }
        }
        self.count_off(now, tag, None);
        Ok(())
    }
}
