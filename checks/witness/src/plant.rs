//! Shows that the checker is sharp: doctors a real recording in one way after another, and requires each
//! to be reported as the violation that it is.

use std::cell::LazyCell;

use anyhow::{Context, Result};

use crate::check::{Violation, check};
use crate::plan::{CELLS, GATES, Plan, WHOLE_BOOK, id_in, is_blocking, worker_of};
use crate::recording::{
    Answer, Attempt, Event, FOREVER, Fault, Harm, Log, MILLISECOND_NS, News, Read, Recording, Role,
    SECOND_NS, Salvage, Span, Waiter,
};
use crate::stops::{SLEEPERS_MARK, Stop, Told};

/// Changes a recording, or gives `None` if that has nothing to change in this way.
type Doctor = fn(&mut Recording) -> Option<()>;

const PLANTS: [(&str, Violation, Doctor); 31] = [
    ("one bit of a read is wrong", Violation::WrongContents, flip_a_bit),
    (
        "a read has the counts of one state and the records of another",
        Violation::WrongContents,
        mix_two_states,
    ),
    ("an update was counted without its other changes", Violation::WrongContents, count_one_more),
    ("a page shows an overwritten update", Violation::WrongAuthor, revive_an_author),
    ("two readers saw two updates in opposite orders", Violation::Forked, fork),
    ("an acknowledged update is missing at the end", Violation::Lost, acknowledge_one_more),
    ("a lost machine's acknowledgement is missing at the end", Violation::Lost, hear_one_more),
    ("an update that timed out happened", Violation::Phantom, deny_a_commit),
    ("a read returns an old state", Violation::Stale, repeat_an_old_read),
    ("a read misses an acknowledgement that was passed on", Violation::Stale, hear_too_soon),
    ("a read shows an update before it was sent", Violation::Early, send_later),
    ("an update committed against its condition", Violation::ConditionIgnored, lower_a_bound),
    ("two transactions committed on the same reading", Violation::ConditionIgnored, skew_writes),
    ("an update was refused for nothing", Violation::WronglyRefused, raise_a_bound),
    ("a snapshot shows two states", Violation::SnapshotMoved, join_two_snapshots),
    ("a dead writer's update appeared late", Violation::LateWrite, |recording| {
        die_earlier(recording, 2500).map(drop)
    }),
    ("a paused writer's update appeared when it woke", Violation::LateWrite, commit_on_waking),
    ("a dead writer held another up for 2.1 s", Violation::HeldUp, |recording| {
        stall(recording, Harm::Writer(u16::MAX), Waiter::Update, 2100)
    }),
    ("a failover took 5.1 s", Violation::Stalled, |recording| {
        stall(recording, Harm::Cluster, Waiter::Update, 5100)
    }),
    ("two nodes acknowledged an update", Violation::TooFewCopies, commit_on_two),
    ("an update ended as `Paused` with no pause", Violation::WronglyPaused, |recording| {
        end_as_paused(recording, &[])
    }),
    ("an update ended as `Paused` after two short pauses", Violation::WronglyPaused, |recording| {
        end_as_paused(recording, &[(0, 500), (100, 500), (1000, 1500)])
    }),
    (
        "an update ended as `Paused` after many pauses that add up to only 1 s",
        Violation::WronglyPaused,
        |recording| end_as_paused(recording, &Vec::from_iter((0..10).map(|it| (300 * it, 300 * it + 100)))),
    ),
    ("an update ended as `Paused` for pauses too brief to count", Violation::WronglyPaused, |recording| {
        let brief = (50..100).map(|it| (30 * it, 30 * it + 20));
        end_as_paused(recording, &Vec::from_iter(brief.chain([(0, 900)])))
    }),
    ("an update ended as `Paused` for a pause that came before it", Violation::WronglyPaused, |recording| {
        end_as_paused(recording, &[(-3000, 100)])
    }),
    ("a call gave an undocumented error", Violation::Unexpected, fail_oddly),
    ("a slow node or a stalled connection kept an update for 5.1 s", Violation::Stalled, |recording| {
        stall(recording, Harm::Lasting, Waiter::Update, 5100)
    }),
    ("a read waited for 5.1 s while most nodes were slow", Violation::Stalled, |recording| {
        stall(recording, Harm::MostSlow, Waiter::Read, 5100)
    }),
    ("a dead writer's update appeared after 2.5 s of slow nodes", Violation::LateWrite, |recording| {
        let from = die_earlier(recording, 2500)?;
        recording.faults.retain(|fault| matches!(fault.harm, Harm::Writer(_)));
        add_fault(recording, Harm::Lasting, from, FOREVER)
    }),
    ("a record that is left was said to be lost", Violation::WronglyLost, |recording| {
        let (id, at) = (id_in(audit(recording)?.book, GATES, 0), audit(recording)?.span.to);
        add_event(recording, Event::Lost { table: 1, id, at })
    }),
    ("an export passed over a lost record", Violation::LostServed, |recording| {
        add_event(recording, Event::LostServed("an export".into()))
    }),
];

/// These need the recording of a salvage in which records were lost.
const SALVAGE_PLANTS: [(&str, Violation, Doctor); 6] = [
    ("a worker read a lost record", Violation::LostServed, |recording| {
        audit(recording).map(|read| read.without_lost = false)
    }),
    ("a worker updated a lost record", Violation::LostServed, |recording| {
        workers(recording).flat_map(|(_, log)| commits(log)).for_each(|attempt| attempt.without_lost = false);
        Some(())
    }),
    ("a record that is left is wrong", Violation::WrongContents, |recording| {
        audit(recording).filter(|read| read.without_lost).map(|read| read.digest ^= 1)
    }),
    ("the salvage went back to an earlier state", Violation::Stale, go_back),
    ("records failed as lost before the order", Violation::WronglyLost, |recording| {
        salvage(recording).map(|salvage| salvage.ordered = FOREVER)
    }),
    ("a shard more was lost than the operator was told", Violation::WronglyLost, |recording| {
        let records = usize::from(recording.shape.books) * CELLS;
        salvage(recording).map(|salvage| {
            salvage.stranded_shards = (salvage.loss.ids[2].len() - 1) / records.div_ceil(salvage.shards);
        })
    }),
];

/// These need the recording of `stop-writers`.
const DRILL_PLANTS: [(&str, Violation, Doctor); 16] = [
    ("a sleeper held its rival up for over 2 s", Violation::HeldUp, |recording| {
        stop(recording, true).map(|stop| stop.rival.to = stop.stopped + 2 * SECOND_NS + 1)
    }),
    ("a sleeper and its rival both won", Violation::ConditionIgnored, |recording| {
        stop(recording, true).map(|stop| tell(stop, Some(true), 0))
    }),
    ("a sleeper's late write changed one line", Violation::WrongContents, |recording| {
        stop(recording, true)?.readings.last_mut().map(|(_, ends)| ends[5] += SLEEPERS_MARK)
    }),
    ("a sleeper was told `Paused` after 300 ms", Violation::WronglyPaused, |recording| {
        stop(recording, true).map(|stop| tell(stop, None, 0))
    }),
    ("a sleeper waited for over 2 s once it had woken", Violation::Stalled, |recording| {
        stop(recording, true).map(|stop| tell(stop, Some(false), 2001))
    }),
    ("a sleeper held a reader up for over 2 s", Violation::HeldUp, |recording| {
        stop(recording, true)?.readings.last_mut().map(|(span, _)| span.to += 2 * SECOND_NS)
    }),
    ("a worker had a read open for long when it was killed", Violation::Stalled, |recording| {
        let killed = recording.faults.iter().find(|fault| fault.span.to == FOREVER)?.clone();
        let (_, log) = workers(recording).find(|(lane, _)| killed.harm == Harm::Writer(*lane))?;
        log.events.retain(|event| !matches!(event, Event::Frozen(_)));
        log.events.push(Event::OldestWait(Some(killed.span.from - 2001 * MILLISECOND_NS)));
        Some(())
    }),
    (
        "a wait passed a drill's limit while only its own process stood still",
        Violation::Stalled,
        |recording| {
            let span = add_limit(recording)?;
            add_event(recording, Event::Stall { span, waiter: Waiter::Read })?;
            add_event(recording, Event::Frozen(span))
        },
    ),
    ("quick failures added up to more than a drill's limit", Violation::Stalled, |recording| {
        let whole = add_limit(recording)?;
        let (_, log) = workers(recording).find(|(lane, _)| worker_of(*lane) == 1)?;
        let model = commits(log).next()?.clone();
        for from in (whole.from..whole.to).step_by(100 * MILLISECOND_NS as usize) {
            let span = Span { from, to: from + 100 * MILLISECOND_NS };
            log.events.push(Event::Attempt(Attempt { answer: Answer::NeverHappened, span, ..model.clone() }));
        }
        Some(())
    }),
    ("an update that timed out happened, and its worker was killed later", Violation::Phantom, |recording| {
        let (_, log) = workers(recording).find(|(lane, _)| worker_of(*lane) == 4)?;
        log.events.retain(|event| !matches!(event, Event::Finished));
        commits(log).next_back().map(|attempt| attempt.answer = Answer::NeverHappened)
    }),
    ("a record of the ballast is wrong", Violation::WrongContents, |recording| {
        let mut events = recording.logs.iter_mut().flat_map(|log| &mut log.events);
        events
            .find_map(|event| if let Event::Review { wrong, .. } = event { Some(wrong) } else { None })?
            .push(0);
        Some(())
    }),
    ("a rival's update was lost", Violation::Stale, |recording| {
        stop(recording, true)?.readings.last_mut().map(|(_, ends)| *ends = [0; 6])
    }),
    ("a sleeper's update appeared late", Violation::LateWrite, |recording| {
        stop(recording, false)
            .map(|stop| stop.readings.iter_mut().rev().skip(1).for_each(|(_, ends)| *ends = [0; 6]))
    }),
    ("a wait passed a drill's limit, with a second fault in its middle", Violation::Stalled, |recording| {
        stall(recording, Harm::Cluster, Waiter::Read, 5001)?;
        let from = recording.faults.last()?.span.from;
        add_fault(recording, Harm::Cluster, from + 2 * SECOND_NS, FOREVER)?;
        add_event(recording, Event::Limit { span: Span { from, to: FOREVER }, milliseconds: 5000 })
    }),
    ("a worker had long been waiting when it was killed", Violation::Stalled, |recording| {
        let killed = recording.faults.iter_mut().find(|fault| fault.span.to == FOREVER)?;
        killed.span.from += 100 * SECOND_NS;
        Some(())
    }),
    ("an update failed although its worker had time", Violation::Unexpected, |recording| {
        let at = stop(recording, true)?.stopped;
        let (_, log) = workers(recording).find(|(lane, _)| worker_of(*lane) == 4)?;
        let failure = Attempt {
            answer: Answer::NeverHappened,
            span: Span { from: at, to: at },
            ..commits(log).next()?.clone()
        };
        log.events.retain(|event| !matches!(event, Event::Frozen(_)));
        log.events.push(Event::Attempt(failure));
        Some(())
    }),
];

/// Says whether all were caught. One book of the recording is enough for each: the first that has what its doctor needs.
pub fn run(mut recording: Recording, skew_ns: i64) -> Result<bool> {
    let salvage = recording.salvage().filter(|salvage| !salvage.loss.is_empty());
    let mut books =
        Vec::from_iter(salvage.iter().flat_map(|salvage| salvage.loss.books_left(&recording.shape)));
    if books.is_empty() {
        books.extend(0..recording.shape.books);
    }
    let plants = PLANTS.into_iter().chain(salvage.map(|_| SALVAGE_PLANTS).into_iter().flatten());
    let plants = plants.chain(stop(&mut recording, true).map(|_| DRILL_PLANTS).into_iter().flatten());
    let only = |chosen: u16| {
        let mut part = recording.clone();
        part.logs
            .iter_mut()
            .for_each(|log| log.events.retain(|event| event.book().is_none_or(|book| book == chosen)));
        part
    };
    let parts = Vec::from_iter(books.into_iter().map(|book| LazyCell::new(move || only(book))));
    let count = |recording: &Recording, violation| {
        check(recording, skew_ns).violations.get(&violation).map_or(0, |found| found.count)
    };
    let mut all_caught = true;
    for (name, violation, doctor) in plants {
        let planted = parts.iter().find_map(|part| {
            let mut doctored = Recording::clone(part);
            doctor(&mut doctored).map(|()| (part, doctored))
        });
        let (part, doctored) =
            planted.with_context(|| format!("the recording is too poor to plant this: {name}"))?;
        let caught = count(&doctored, violation) > count(part, violation);
        println!("{}: {name} ({violation:?})", if caught { "caught" } else { "MISSED" });
        all_caught &= caught;
    }
    Ok(all_caught)
}

fn reads(log: &mut Log) -> impl DoubleEndedIterator<Item = &mut Read> {
    log.events.iter_mut().filter_map(|event| if let Event::Read(read) = event { Some(read) } else { None })
}

fn attempts(log: &mut Log) -> impl DoubleEndedIterator<Item = &mut Attempt> {
    log.events
        .iter_mut()
        .filter_map(|event| if let Event::Attempt(attempt) = event { Some(attempt) } else { None })
}

fn commits(log: &mut Log) -> impl DoubleEndedIterator<Item = &mut Attempt> {
    attempts(log).filter(|attempt| attempt.answer == Answer::Committed)
}

fn workers(recording: &mut Recording) -> impl Iterator<Item = (u16, &mut Log)> {
    recording.logs.iter_mut().filter_map(|log| match log.heading.role {
        Role::Worker { lane, .. } => Some((lane, log)),
        _ => None,
    })
}

/// The worker that lived to the end and did most.
fn survivor(recording: &mut Recording) -> Option<(u16, &mut Log)> {
    workers(recording).filter(|(_, log)| log.is_finished()).max_by_key(|(_, log)| log.events.len())
}

/// The last read of the book.
fn audit(recording: &mut Recording) -> Option<&mut Read> {
    reads(recording.logs.iter_mut().find(|log| log.heading.role == Role::Audit)?).next()
}

fn add_fault(recording: &mut Recording, harm: Harm, from: i64, to: i64) -> Option<()> {
    recording.faults.push(Fault { name: "planted".into(), harm, span: Span { from, to }, cut_off: vec![] });
    Some(())
}

fn add_event(recording: &mut Recording, event: Event) -> Option<()> {
    survivor(recording).map(|(_, log)| log.events.push(event))
}

fn flip_a_bit(recording: &mut Recording) -> Option<()> {
    reads(survivor(recording)?.1).next().map(|read| read.digest ^= 1)
}

fn mix_two_states(recording: &mut Recording) -> Option<()> {
    let earlier = reads(survivor(recording)?.1).next()?.clone();
    let counts = audit(recording)?.counts.clone();
    let mixed = Read { counts, ..earlier };
    survivor(recording).map(|(_, log)| log.events.push(Event::Read(mixed)))
}

fn count_one_more(recording: &mut Recording) -> Option<()> {
    audit(recording)?.counts.first_mut().map(|(_, count)| *count += 1)
}

fn revive_an_author(recording: &mut Recording) -> Option<()> {
    let last = audit(recording)?.clone();
    let is_earlier = |read: &&mut Read| read.pick == WHOLE_BOOK && read.authors != last.authors;
    let authors = workers(recording).find_map(|(_, log)| reads(log).find(is_earlier))?.authors.clone();
    audit(recording).map(|read| read.authors = authors)
}

fn fork(recording: &mut Recording) -> Option<()> {
    let last = audit(recording)?.clone();
    let (_, log) = survivor(recording)?;
    for lane in 0..2 {
        let mut read = last.clone();
        read.counts.get_mut(lane)?.1 -= 1;
        log.events.push(Event::Read(read));
    }
    Some(())
}

fn acknowledge_one_more(recording: &mut Recording) -> Option<()> {
    let (_, log) = survivor(recording)?;
    let last = commits(log).next_back()?.clone();
    log.events.push(Event::Attempt(Attempt { number: last.number + 1, ..last }));
    Some(())
}

fn hear_one_more(recording: &mut Recording) -> Option<()> {
    let last = audit(recording)?.clone();
    let &(lane, count) = last.counts.first()?;
    let news = News { book: last.book, lane, number: count + 1 };
    survivor(recording).map(|(_, log)| log.events.push(Event::Heard { news, at: last.span.from }))
}

fn deny_a_commit(recording: &mut Recording) -> Option<()> {
    commits(survivor(recording)?.1).next_back().map(|attempt| attempt.answer = Answer::NeverHappened)
}

fn repeat_an_old_read(recording: &mut Recording) -> Option<()> {
    let span = audit(recording)?.span;
    reads(survivor(recording)?.1).next().map(|read| read.span = span)
}

/// By one nanosecond, which only causal evidence can tell.
fn hear_too_soon(recording: &mut Recording) -> Option<()> {
    let (lane, log) = survivor(recording)?;
    let at = reads(log).next()?.span.from - 1;
    let last = commits(log).next_back()?.clone();
    log.events.push(Event::Heard { news: News { book: last.book, lane, number: last.number }, at });
    Some(())
}

fn send_later(recording: &mut Recording) -> Option<()> {
    let later = audit(recording)?.span.to + SECOND_NS;
    commits(survivor(recording)?.1).next_back().map(|attempt| attempt.span = Span { from: later, to: later })
}

fn lower_a_bound(recording: &mut Recording) -> Option<()> {
    let (shape, (lane, log)) = (recording.shape, survivor(recording)?);
    let has_gates =
        |attempt: &&mut Attempt| !Plan::new(&shape, attempt.book, lane, attempt.number).gates.is_empty();
    commits(log).rfind(has_gates).map(|attempt| attempt.bounds[0] = 0)
}

/// A transaction's bounds are exact, so it now misses the last change to the gate that it only read.
fn skew_writes(recording: &mut Recording) -> Option<()> {
    let mut transactions = workers(recording)
        .filter(|(lane, _)| is_blocking(worker_of(*lane)))
        .flat_map(|(_, log)| commits(log));
    transactions.find(|attempt| attempt.bounds[1] > 0).map(|attempt| attempt.bounds[1] -= 1)
}

fn raise_a_bound(recording: &mut Recording) -> Option<()> {
    let mut all = workers(recording).flat_map(|(_, log)| attempts(log));
    all.find(|attempt| matches!(attempt.answer, Answer::Refused(_)))
        .map(|attempt| attempt.bounds = [u32::MAX; 2])
}

fn join_two_snapshots(recording: &mut Recording) -> Option<()> {
    let mut all = reads(survivor(recording)?.1);
    (all.next()?.snapshot, all.next_back()?.snapshot) = (Some(u32::MAX), Some(u32::MAX));
    Some(())
}

/// So long before the first read. Gives that time.
fn die_earlier(recording: &mut Recording, milliseconds: i64) -> Option<i64> {
    let (lane, log) = survivor(recording)?;
    let from = reads(log).next()?.span.from - milliseconds * MILLISECOND_NS;
    add_fault(recording, Harm::Writer(lane), from, FOREVER).map(|()| from)
}

/// Only one read falls in the pause, so the lane is not seen to change during it.
fn commit_on_waking(recording: &mut Recording) -> Option<()> {
    let first_read = recording.logs.iter_mut().flat_map(reads).min_by_key(|read| read.span.from)?;
    let at = first_read.span.from - 100 * SECOND_NS;
    first_read.span = Span { from: at, to: at };
    let from = at - 10 * SECOND_NS;
    let (lane, attempt) = workers(recording)
        .filter(|(lane, _)| !is_blocking(worker_of(*lane)))
        .find_map(|(lane, log)| Some((lane, commits(log).next_back()?)))?;
    attempt.span.from = from - 1;
    add_fault(recording, Harm::Writer(lane), from, at + 10 * SECOND_NS)
}

/// Long after the run, where no real fault excuses it.
fn stall(recording: &mut Recording, harm: Harm, waiter: Waiter, milliseconds: i64) -> Option<()> {
    let from = audit(recording)?.span.to + 100 * SECOND_NS;
    let span = Span { from, to: from + milliseconds * MILLISECOND_NS };
    survivor(recording)?.1.events.push(Event::Stall { span, waiter });
    // Dead writers stay, since without them a recording would have fewer violations to add this one to.
    recording.faults.retain(|fault| fault.span.to < FOREVER || matches!(fault.harm, Harm::Writer(_)));
    add_fault(recording, harm, from, FOREVER)
}

fn commit_on_two(recording: &mut Recording) -> Option<()> {
    let span = commits(survivor(recording)?.1).next()?.span;
    add_fault(recording, Harm::TooFew, span.from - SECOND_NS, span.to + SECOND_NS)
}

fn fail_oddly(recording: &mut Recording) -> Option<()> {
    add_event(recording, Event::Unexpected("no such table".into()))
}

fn stop(recording: &mut Recording, rival_won: bool) -> Option<&mut Stop> {
    let events = recording.logs.iter_mut().flat_map(|log| &mut log.events);
    let mut stops = events.filter_map(|event| if let Event::Stop(stop) = event { Some(stop) } else { None });
    stops.find(|stop| stop.rival_won == rival_won)
}

/// The sleeper is woken after 300 ms, and gets this answer so much later.
fn tell(stop: &mut Stop, won: Option<bool>, milliseconds: i64) {
    stop.woken = stop.stopped + 300 * MILLISECOND_NS;
    let span = Span { from: stop.stopped, to: stop.woken + milliseconds * MILLISECOND_NS };
    stop.told = Some(Told { span, won, late_writes_rejected: 0 });
}

/// Gives a span of 2.1 s, long after the run, for which the drill's limit is 2 s.
fn add_limit(recording: &mut Recording) -> Option<Span> {
    let from = audit(recording)?.span.to + 100 * SECOND_NS;
    let span = Span { from, to: from + 2100 * MILLISECOND_NS };
    let player = recording.logs.iter_mut().find(|log| matches!(log.heading.role, Role::Player { .. }))?;
    player.events.push(Event::Limit { span, milliseconds: 2000 });
    Some(span)
}

/// After 3 s, long after the run, where no real fault holds it up. The pauses are in milliseconds from the update's start.
fn end_as_paused(recording: &mut Recording, pauses: &[(i64, i64)]) -> Option<()> {
    let start = audit(recording)?.span.to + 100 * SECOND_NS;
    recording.faults.retain(|fault| fault.span.to < FOREVER || matches!(fault.harm, Harm::Writer(_)));
    let span = |(from, to)| Span { from: start + from * MILLISECOND_NS, to: start + to * MILLISECOND_NS };
    pauses.iter().try_for_each(|&pause| add_event(recording, Event::Frozen(span(pause))))?;
    add_event(recording, Event::Paused(span((0, 3000))))
}

fn salvage(recording: &mut Recording) -> Option<&mut Salvage> {
    let mut events = recording.logs.iter_mut().flat_map(|log| &mut log.events);
    events.find_map(|event| if let Event::Salvaged(salvage) = event { Some(salvage) } else { None })
}

/// The first read of the run is made again just after the order.
fn go_back(recording: &mut Recording) -> Option<()> {
    let ordered = recording.salvage()?.ordered;
    let first = workers(recording).flat_map(|(_, log)| reads(log)).min_by_key(|read| read.span.from)?;
    first.span = Span { from: ordered, to: ordered };
    Some(())
}
