//! The worker that makes the load: one update in flight in every book, and reads beside them.
//! In every other book its updates go as columns, and half of the reads before an update have its locks reserved.

use std::collections::{HashMap, VecDeque};
use std::time::Duration;

use anyhow::Result;
use farline::{Client, Comparison, Completion, Records, Update, UpdateId};

use super::{Worker, rest_if_told};
use crate::plan::{GATES, Plan};
use crate::recording::{ABSENCE_MIN_NS, Answer, Attempt, Event, MILLISECOND_NS, Waiter};
use crate::rows::Rows;
use crate::tables::gate_id;

const READ_EVERY_NS: i64 = 2 * MILLISECOND_NS;
const TELL_EVERY_NS: i64 = 5 * MILLISECOND_NS;
const READS_MAX: usize = 64;

/// How far this worker is in one book.
#[derive(Clone, Default)]
struct Progress {
    committed: u32,
    /// How often the next update has been refused.
    refusals: u32,
    /// The gates are known to hold at least this much.
    gates: [u64; GATES],
    bounds: [u32; 2],
    /// Just before the update was handed over, and just after.
    offered: i64,
    sent: i64,
    without_lost: bool,
    waiting_since: Option<i64>,
}

#[derive(Clone, Copy)]
struct PendingRead {
    book: u16,
    pick: u16,
    sent: i64,
    waiting_since: i64,
    then_update: bool,
}

struct Pipeline<'a> {
    worker: &'a mut Worker,
    books: Vec<Progress>,
    reads: HashMap<u64, PendingRead>,
    /// The updates that are to be handed over together, before the next poll.
    rows: Rows,
    /// The books whose update ended as `Unknown`.
    doubts: VecDeque<(u16, UpdateId)>,
    last_tag: u64,
    last_told: i64,
    last_polled: i64,
    oldest_wait: Option<i64>,
}

pub fn run(worker: &mut Worker) -> Result<()> {
    let book_count = worker.crew.shape.books;
    let books = vec![Progress::default(); book_count.into()];
    let mut pipeline = Pipeline {
        last_polled: worker.clock.now(),
        worker,
        books,
        reads: HashMap::new(),
        rows: Rows::default(),
        doubts: VecDeque::new(),
        last_tag: 0,
        last_told: 0,
        oldest_wait: None,
    };
    (0..book_count).try_for_each(|book| pipeline.begin(book))?;
    pipeline.submit_rows()?;
    let mut last_read = 0;
    while pipeline.worker.client.in_flight() + pipeline.doubts.len() > 0 && !pipeline.worker.must_give_up() {
        rest_if_told();
        while let Some(news) = pipeline.worker.hear() {
            pipeline.read_if_room(news.book)?;
        }
        let now = pipeline.worker.clock.now();
        if now - last_read > READ_EVERY_NS {
            last_read = now;
            pipeline.read_if_room(fastrand::u16(..book_count))?;
        }
        pipeline.note_oldest_wait();
        pipeline.attend(|worker| worker.client.poll(Duration::from_millis(1)));
        while let Some(completion) = pipeline.worker.client.next_completion() {
            match completion {
                Completion::Read { tag, result } => pipeline.finish_read(tag, result)?,
                Completion::Update { tag, result } => {
                    let book = u16::try_from(tag)?;
                    match pipeline.worker.interpret(result, pipeline.books[usize::from(book)].offered) {
                        Ok(answer) => pipeline.finish_update(book, answer, false)?,
                        Err(update) => pipeline.doubts.push_back((book, update)),
                    }
                }
            }
        }
        pipeline.clear_doubts()?;
        pipeline.submit_rows()?;
    }
    pipeline.abandon_the_rest();
    Ok(())
}

impl Pipeline<'_> {
    /// Makes a call that polls the client, and notes a long time without one. Waiting inside the call is no pause.
    fn attend<T>(&mut self, call: impl FnOnce(&mut Worker) -> T) -> T {
        if self.worker.crew.hasty {
            self.worker.recorder.flush();
        }
        let away = self.worker.clock.since(self.last_polled);
        let result = call(self.worker);
        self.last_polled = self.worker.clock.now();
        if away.to - away.from > ABSENCE_MIN_NS {
            self.worker.recorder.note(&Event::Away(away));
        }
        result
    }

    fn note_oldest_wait(&mut self) {
        let updates = self.books.iter().filter_map(|progress| progress.waiting_since);
        let oldest = self.reads.values().map(|read| read.waiting_since).chain(updates).min();
        if std::mem::replace(&mut self.oldest_wait, oldest) != oldest {
            self.worker.recorder.note(&Event::OldestWait(oldest));
        }
    }

    fn plan(&self, book: u16) -> Plan {
        let number = self.books[usize::from(book)].committed + 1;
        Plan::new(&self.worker.crew.shape, book, self.worker.lane, number)
    }

    fn begin(&mut self, book: u16) -> Result<()> {
        match (self.worker.is_ending(), self.plan(book).race) {
            (true, _) => Ok(()),
            (false, true) => self.read(book, true, None),
            (false, false) => self.update(book),
        }
    }

    /// Each refusal loosens the conditions, so that hot gates refuse often and starve nobody.
    fn update(&mut self, book: u16) -> Result<()> {
        let (plan, worker) = (self.plan(book), &mut *self.worker);
        let progress = &mut self.books[usize::from(book)];
        if worker.tables.is_retired(book) {
            progress
                .waiting_since
                .take()
                .into_iter()
                .for_each(|since| worker.note_wait(since, Waiter::Update));
            return Ok(());
        }
        let (comparison, slack) = match progress.refusals {
            0 if plan.race => (Comparison::Equal, 0),
            refusals => (Comparison::LessOrEqual, fastrand::u64(..4 << (2 * refusals).min(20))),
        };
        for (bound, &gate) in progress.bounds.iter_mut().zip(&plan.gates) {
            *bound = (progress.gates[gate] + slack).try_into()?;
        }
        let conditions =
            plan.gates.iter().map(|&gate| gate_id(book, gate)).zip(progress.bounds.map(u64::from));
        progress.without_lost = !worker.tables.loss.is_empty();
        if book % 2 == 1 {
            self.rows.books.push(book);
            conditions.for_each(|(id, bound)| self.rows.require(id, worker.tables.gate, comparison, bound));
            worker.tables.change(&mut self.rows, book, worker.lane, &plan);
            return Ok(());
        }
        let mut update = Update::new();
        conditions.for_each(|(id, bound)| _ = update.require(id, worker.tables.gate, comparison, bound));
        worker.tables.change(&mut update, book, worker.lane, &plan);
        self.submit(&[book], |client| client.submit_update(book.into(), update))
    }

    fn submit_rows(&mut self) -> Result<()> {
        let rows = std::mem::take(&mut self.rows);
        if rows.books.is_empty() {
            return Ok(());
        }
        let (tags, updates) = (rows.books.iter().map(|&book| book.into()), rows.updates());
        self.submit(&rows.books, |client| client.submit_update_each(tags, &updates))
    }

    fn submit(&mut self, books: &[u16], call: impl FnOnce(&mut Client) -> farline::Result<()>) -> Result<()> {
        self.worker.draw_timeout();
        let offered = self.worker.clock.now();
        call(&mut self.worker.client)?;
        // Nothing leaves before the next poll, and by now the updates have surely been handed over.
        let sent = self.worker.clock.now();
        for &book in books {
            let progress = &mut self.books[usize::from(book)];
            (progress.offered, progress.sent) = (offered, sent);
            progress.waiting_since.get_or_insert(sent);
            if self.worker.crew.hasty {
                self.worker.recorder.note(&Event::Sent(self.attempt(book, Answer::InDoubt, false)));
            }
        }
        Ok(())
    }

    fn attempt(&self, book: u16, answer: Answer, asked_later: bool) -> Attempt {
        let Progress { committed, bounds, sent, without_lost, .. } = self.books[usize::from(book)];
        let span = self.worker.clock.since(sent);
        Attempt { book, number: committed + 1, bounds, span, answer, asked_later, without_lost }
    }

    fn note_attempt(&self, book: u16, answer: Answer, asked_later: bool) {
        self.worker.recorder.note(&Event::Attempt(self.attempt(book, answer, asked_later)));
    }

    fn clear_doubts(&mut self) -> Result<()> {
        while let Some((book, update)) = self.doubts.pop_front() {
            let Some(answer) = self.attend(|worker| worker.ask(update)) else {
                self.doubts.push_back((book, update));
                break;
            };
            self.finish_update(book, answer, true)?;
        }
        Ok(())
    }

    fn finish_update(&mut self, book: u16, answer: Answer, asked_later: bool) -> Result<()> {
        self.note_attempt(book, answer, asked_later);
        if answer == Answer::NeverHappened {
            return self.update(book);
        }
        let progress = &mut self.books[usize::from(book)];
        if let Some(since) = progress.waiting_since.take() {
            self.worker.note_wait(since, Waiter::Update);
        }
        match answer {
            Answer::Committed => {
                (progress.committed, progress.refusals) = (progress.committed + 1, 0);
                let now = self.worker.clock.now();
                if now - self.last_told > TELL_EVERY_NS {
                    self.last_told = now;
                    self.worker.tell(book, progress.committed);
                }
                self.begin(book)
            }
            Answer::Refused(_) => {
                progress.refusals += 1;
                self.update(book)
            }
            Answer::NeverHappened | Answer::InDoubt => Ok(()),
        }
    }

    fn read_if_room(&mut self, book: u16) -> Result<()> {
        if self.reads.len() < READS_MAX && !self.worker.is_ending() {
            self.read(book, false, None)?;
        }
        Ok(())
    }

    fn read(&mut self, book: u16, then_update: bool, waiting_since: Option<i64>) -> Result<()> {
        let (pick, sent) = (fastrand::u16(..), self.worker.clock.now());
        let waiting_since = waiting_since.unwrap_or(sent);
        if self.worker.tables.is_retired(book) {
            self.worker.note_wait(waiting_since, Waiter::Read);
            return Ok(());
        }
        self.last_tag += 1;
        self.worker.draw_timeout();
        self.reads.insert(self.last_tag, PendingRead { book, pick, sent, waiting_since, then_update });
        let records = self.worker.tables.select(book, pick);
        if fastrand::bool() {
            self.worker.client.submit_read(self.last_tag, records)?;
        } else {
            self.worker.client.submit_read_each([(self.last_tag, records)])?;
        }
        // Now and then no update follows.
        if fastrand::u8(..if then_update { 2 } else { 64 }) == 0 {
            self.worker.client.reserve(self.worker.tables.some_locked(book, &self.plan(book)))?;
        }
        Ok(())
    }

    fn finish_read(&mut self, tag: u64, result: farline::Result<Records>) -> Result<()> {
        let Some(PendingRead { book, pick, sent, waiting_since, then_update }) = self.reads.remove(&tag)
        else {
            self.worker.recorder.note(&Event::Unexpected(format!("read {tag} completed twice")));
            return Ok(());
        };
        let records = match result {
            Ok(records) => records,
            Err(error) => {
                self.worker.note_error(&error);
                return self.read(book, then_update, Some(waiting_since));
            }
        };
        let worker = &*self.worker;
        let read = worker.tables.summarise(book, pick, worker.clock.since(sent), &records);
        worker.recorder.note(&Event::Read(read));
        worker.note_wait(waiting_since, Waiter::Read);
        self.books[usize::from(book)].gates = worker.tables.gates_in(&records);
        if then_update { self.update(book) } else { Ok(()) }
    }

    /// What never ended counts with its whole wait.
    fn abandon_the_rest(&self) {
        self.reads.values().for_each(|read| self.worker.note_wait(read.waiting_since, Waiter::Read));
        for (book, progress) in (0..).zip(&self.books) {
            if let Some(since) = progress.waiting_since {
                self.note_attempt(book, Answer::InDoubt, false);
                self.worker.note_wait(since, Waiter::Update);
            }
        }
    }
}
