//! The worker that makes blocking calls: transactions, and reads at snapshots that it keeps for long.
//!
//! A transaction reads two gates and raises one, so two that commit on the same reading are write skew.

use anyhow::{Context, Result};
use farline::{Error, Outcome, Snapshot, UpdateId};

use super::{Worker, rest_if_told};
use crate::plan::{Plan, WHOLE_BOOK};
use crate::recording::{Answer, Attempt, Event, Read, SECOND_NS, Span, Waiter};
use crate::tables::gate_id;

/// Transactions keep to so few books that they meet.
const BOOKS: usize = 2;
const KEEP_FOR_NS: i64 = 15 * SECOND_NS;

/// A snapshot, with its number in the recording and the time of the call that gave it.
#[derive(Clone, Copy)]
struct Held {
    snapshot: Snapshot,
    number: u32,
    taken: Span,
}

pub fn run(worker: &mut Worker) -> Result<()> {
    let shape = worker.crew.shape;
    let mut committed = vec![0; shape.books.into()];
    let mut kept: Option<Held> = None;
    // A round numbers three snapshots: that of its read, perhaps a kept one, and that of a read of some fields.
    for round in (0..).step_by(3) {
        rest_if_told();
        let books: Vec<u16> = worker.tables.loss.books_left(&shape).collect();
        let &book = fastrand::choice(&books[..BOOKS.min(books.len())]).context("every book is retired")?;
        if worker.is_ending() || !transact(worker, book, &mut committed[usize::from(book)]) {
            break;
        }
        if let Some(free) = read_latest(worker, book, round) {
            read_at(worker, free, book);
        }
        read_fields(worker, book, round + 2);
        kept = kept.filter(|held| worker.clock.now() - held.taken.to < KEEP_FOR_NS).or_else(|| {
            let (snapshot, taken) = persist(worker, Waiter::Update, None, |worker| worker.client.snapshot())?;
            Some(Held { snapshot, number: round + 1, taken })
        });
        kept = kept.filter(|&held| read_at(worker, held, books[fastrand::usize(..books.len())]));
    }
    Ok(())
}

/// Repeats a call that times out, unless its book is retired. Gives its result, and the time of the try that worked.
fn persist<T>(
    worker: &mut Worker,
    waiter: Waiter,
    book: Option<u16>,
    mut call: impl FnMut(&mut Worker) -> farline::Result<T>,
) -> Option<(T, Span)> {
    let began = worker.clock.now();
    let result = loop {
        let sent = worker.clock.now();
        worker.draw_timeout();
        match call(worker) {
            Ok(value) => break Some((value, worker.clock.since(sent))),
            // Asking for a snapshot is a change too, if a harmless one.
            Err(Error::Unknown { .. }) if waiter == Waiter::Update => {}
            Err(error) => worker.note_error(&error),
        }
        if worker.must_give_up() || book.is_some_and(|book| worker.tables.is_retired(book)) {
            break None;
        }
    };
    worker.note_wait(began, waiter);
    result
}

fn read_latest(worker: &mut Worker, book: u16, number: u32) -> Option<Held> {
    let pick = fastrand::u16(..);
    let (records, taken) = persist(worker, Waiter::Read, Some(book), |worker| {
        worker.client.read_set(worker.tables.select(book, pick))
    })?;
    let read = worker.tables.summarise(book, pick, taken, &records);
    worker.recorder.note(&Event::Read(Read { snapshot: Some(number), ..read }));
    Some(Held { snapshot: records.snapshot(), number, taken })
}

/// Reads some fields of the latest state, and the same again at its snapshot. Both must agree with the whole records there,
/// and those are judged as a read at the time of the first.
fn read_fields(worker: &mut Worker, book: u16, number: u32) {
    let pick = fastrand::u16(..);
    let call = |Worker { client, tables, clock, recorder, .. }: &mut Worker| {
        let ((fields, ids), sent) = (tables.select_fields(book, pick)?, clock.now());
        let latest = client.read_fields(&fields, None, ids.iter().copied())?;
        let taken = clock.since(sent);
        if latest.is_empty() {
            return Ok(());
        }
        let whole = client.read_at(latest.snapshot(), tables.select(book, pick))?;
        let again = client.read_fields(&fields, Some(latest.snapshot()), ids)?;
        let read = tables.summarise(book, pick, taken, &whole);
        recorder.note(&Event::Read(Read { snapshot: Some(number), ..read }));
        if !(tables.agree(&fields, &latest, &whole)? && tables.agree(&fields, &again, &whole)?) {
            recorder.note(&Event::Unexpected("a read of some fields differs from the whole records".into()));
        }
        Ok(())
    };
    persist(worker, Waiter::Read, Some(book), |worker| match call(worker) {
        Err(Error::SnapshotTooOld) => Ok(()),
        result => result,
    });
}

/// Whether the snapshot still served.
fn read_at(worker: &mut Worker, held: Held, book: u16) -> bool {
    let pick = if fastrand::u8(..8) == 0 { WHOLE_BOOK } else { fastrand::u16(..) };
    let call = |worker: &mut Worker| {
        let client = worker.guest.as_mut().filter(|_| fastrand::bool()).unwrap_or(&mut worker.client);
        match client.read_at(held.snapshot, worker.tables.select(book, pick)) {
            // No other call may give this answer.
            Err(Error::SnapshotTooOld) => Ok(None),
            result => result.map(Some),
        }
    };
    let Some((records, _)) = persist(worker, Waiter::Read, Some(book), call) else { return false };
    let Some(records) = records else {
        worker.recorder.note(&Event::SnapshotTooOld);
        return false;
    };
    let read = worker.tables.summarise(book, pick, held.taken, &records);
    worker.recorder.note(&Event::Read(Read { snapshot: Some(held.number), ..read }));
    true
}

/// Commits the lane's next update, unless the book is retired. It is false if that stays in doubt, which ends the lane.
fn transact(worker: &mut Worker, book: u16, committed: &mut u32) -> bool {
    let (number, lane) = (*committed + 1, worker.lane);
    let plan = Plan::new(&worker.crew.shape, book, lane, number);
    let mut waiting_since = worker.clock.now();
    loop {
        // A hasty timeout may be too short for any transaction, so no two tries share one.
        worker.draw_timeout();
        let (sent, mut bounds, mut last_seen) = (worker.clock.now(), [0; 2], None);
        let Worker { client, tables, recorder, clock, .. } = &mut *worker;
        let (mut waits, without_lost) = (Vec::new(), !tables.loss.is_empty());
        let result = client.transact(|transaction| {
            for (bound, &gate) in bounds.iter_mut().zip(&plan.gates) {
                *bound = transaction.get(gate_id(book, gate), tables.gate)? as u32;
            }
            // Losing to another transaction is an answer, so the wait starts again.
            if last_seen.replace(bounds).is_some_and(|earlier| earlier != bounds) {
                waits.push(clock.since(std::mem::replace(&mut waiting_since, clock.now())));
            }
            tables.change(transaction, book, lane, &plan);
            if transaction.get(gate_id(book, plan.gates[0]), tables.gate)? != u64::from(bounds[0]) + 1 {
                recorder.note(&Event::Unexpected("a transaction does not see its own change".into()));
            }
            Ok(Outcome::Committed)
        });
        waits.into_iter().for_each(|span| worker.note_span(span, Waiter::Update));
        let (answer, asked_later) = match worker.interpret(result, sent) {
            Ok(answer) => (answer, false),
            Err(update) => (await_outcome(worker, update), true),
        };
        // The order of a transaction's conditions is the client's own affair.
        let answer = if matches!(answer, Answer::Refused(_)) { Answer::NeverHappened } else { answer };
        let attempt = Attempt {
            book,
            number,
            bounds,
            span: worker.clock.since(sent),
            answer,
            asked_later,
            without_lost,
        };
        worker.recorder.note(&Event::Attempt(attempt));
        if answer == Answer::NeverHappened && worker.tables.is_retired(book) {
            worker.note_wait(waiting_since, Waiter::Update);
            return true;
        }
        if answer != Answer::NeverHappened || worker.must_give_up() {
            worker.note_wait(waiting_since, Waiter::Update);
            if answer == Answer::Committed {
                *committed = number;
                worker.tell(book, number);
            }
            return answer == Answer::Committed;
        }
    }
}

fn await_outcome(worker: &mut Worker, update: UpdateId) -> Answer {
    while !worker.must_give_up() {
        if let Some(answer) = worker.ask(update) {
            return answer;
        }
    }
    Answer::InDoubt
}
