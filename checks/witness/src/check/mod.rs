//! The checker. It judges each book by itself, and then the waits of all.
//!
//! `replay` finds a book's sequence of states and checks the contents of its reads, `order` holds that sequence
//! against the clock, `waits` and `limits` check the bounds on time, `pauses` the error of that name, `salvage` what was given up, and
//! `annals`, `beacons`, `duels` and `stops` the records of those names.

mod annals;
mod beacons;
mod duels;
mod limits;
mod order;
mod pauses;
mod replay;
mod report;
mod salvage;
mod stops;
mod waits;

use std::collections::HashMap;
use std::sync::Mutex;

pub use pauses::PAUSE_MIN_NS;
pub use report::{Report, Violation};

use crate::loss::{Loss, NO_LOSS};
use crate::plan::{Shape, is_blocking, worker_of};
use crate::recording::{Answer, Attempt, Clock, Event, Heading, News, Read, Recording, Role};

/// All that the recording has about one book.
struct Book<'a> {
    shape: Shape,
    number: u16,
    /// Of all books.
    loss: &'a Loss,
    reads: Vec<(&'a Heading, &'a Read)>,
    /// Each with its lane.
    attempts: Vec<(u16, Clock, &'a Attempt)>,
    /// Each acknowledgement that a worker heard of, and when.
    heard: Vec<(Clock, News, i64)>,
}

/// `skew_ns` is how far the clocks of two machines may be apart.
pub fn check(recording: &Recording, skew_ns: i64) -> Report {
    let mut report = Report::default();
    let mut books = sort_into_books(recording, &mut report);
    // An excerpt has only one book.
    books.retain(|book| !book.reads.is_empty() || !book.attempts.is_empty());
    report.count("books", books.len());
    // By lane: whether all its updates were recorded.
    let complete: HashMap<u16, bool> = (recording.logs.iter())
        .filter_map(|log| match log.heading.role {
            Role::Worker { lane, .. } => Some((lane, log.is_complete())),
            _ => None,
        })
        .collect();
    let (books, report) = (Mutex::new(books), Mutex::new(report));
    let next_book = || books.lock().unwrap().pop();
    std::thread::scope(|scope| {
        for _ in 0..std::thread::available_parallelism().map_or(1, usize::from).min(6) {
            scope.spawn(|| {
                while let Some(book) = next_book() {
                    let mut found = Report::default();
                    // A retired book has no final state to hold the acknowledgements against.
                    if let Some(sequence) = replay::check(&book, &mut found).filter(|_| !book.is_retired()) {
                        order::check(&book, &sequence, &complete, skew_ns, &mut found);
                    }
                    waits::check_settling(&book, &recording.faults, skew_ns, &mut found);
                    waits::check_copies(&book, &recording.faults, skew_ns, &mut found);
                    if let Some(salvage) = recording.salvage() {
                        salvage::check_book(&book, salvage, &mut found);
                    }
                    report.lock().unwrap().absorb(book.number, found);
                }
            });
        }
    });
    let mut report = report.into_inner().unwrap();
    waits::check_stalls(recording, &mut report);
    salvage::check_loss(recording, &mut report);
    annals::check(recording, &mut report);
    beacons::check(recording, &mut report);
    duels::check(recording, &mut report);
    stops::check(recording, &mut report);
    limits::check(recording, &mut report);
    pauses::check(recording, &mut report);
    for fault in &recording.faults {
        *report.faults.entry(fault.name.clone()).or_default() += 1;
    }
    report
}

fn sort_into_books<'a>(recording: &'a Recording, report: &mut Report) -> Vec<Book<'a>> {
    let shape = recording.shape;
    let loss = recording.salvage().map_or(&NO_LOSS, |salvage| &salvage.loss);
    let empty = |number| Book { shape, number, loss, reads: vec![], attempts: vec![], heard: vec![] };
    let mut books: Vec<Book> = (0..shape.books).map(empty).collect();
    for log in &recording.logs {
        let Heading { role, clock, .. } = log.heading;
        let mut unanswered = HashMap::new();
        for event in &log.events {
            match (event, role) {
                (Event::Sent(attempt), Role::Worker { lane, .. }) => {
                    unanswered.insert(attempt.book, (lane, clock, attempt));
                }
                (Event::Read(read), _) => {
                    report.count(if read.snapshot.is_some() { "reads_at_snapshots" } else { "reads" }, 1);
                    books[usize::from(read.book)].reads.push((&log.heading, read));
                }
                (Event::Attempt(attempt), Role::Worker { lane, .. }) => {
                    unanswered.remove(&attempt.book);
                    let what = match attempt.answer {
                        Answer::Committed if is_blocking(worker_of(lane)) => "transactions_committed",
                        Answer::Committed => "updates_committed",
                        Answer::Refused(_) => "updates_refused",
                        Answer::NeverHappened => "updates_that_never_happened",
                        Answer::InDoubt => "updates_left_in_doubt",
                    };
                    report.count(what, 1);
                    report.count("outcomes_asked_later", attempt.asked_later.into());
                    books[usize::from(attempt.book)].attempts.push((lane, clock, attempt));
                }
                (Event::Heard { news, at }, _) => {
                    report.count("acknowledgements_passed", 1);
                    books[usize::from(news.book)].heard.push((clock, *news, *at));
                }
                (Event::Transfers(count), _) => report.count("transfers_committed", *count),
                (Event::SnapshotTooOld, _) => report.count("snapshots_too_old", 1),
                (Event::Unexpected(what), _) => {
                    report.violate(Violation::Unexpected, format!("{role:?}: {what}"))
                }
                _ => {}
            }
        }
        unanswered.into_iter().for_each(|(book, open)| books[usize::from(book)].attempts.push(open));
    }
    books
}

impl Book<'_> {
    fn is_retired(&self) -> bool {
        self.loss.retires(&self.shape, self.number)
    }
}

impl Read {
    fn count_of(&self, lane: u16) -> u32 {
        self.counts.binary_search_by_key(&lane, |&(lane, _)| lane).map_or(0, |index| self.counts[index].1)
    }

    fn total(&self) -> u64 {
        self.counts.iter().map(|&(_, count)| u64::from(count)).sum()
    }

    /// Whether its state has every update that `other`'s has.
    fn includes(&self, other: &Read) -> bool {
        other.counts.iter().all(|&(lane, count)| self.count_of(lane) >= count)
    }
}
