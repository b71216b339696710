//! The limit that a drill sets on every wait as a whole. A further fault does not start the wait again. Only the
//! time is taken out in which the client was stopped or cut off, or in which both it and the drill's own process stood still.

use super::{Report, Violation};
use crate::plan::{is_blocking, worker_of};
use crate::recording::{Answer, Event, FOREVER, Harm, Log, MILLISECOND_NS, Recording, Role, Span};
use crate::worker::is_impatient;

pub fn check(recording: &Recording, report: &mut Report) {
    for player in &recording.logs {
        let machine_stalls: Vec<Span> = frozen(player).collect();
        for event in &player.events {
            let &Event::Limit { span, milliseconds } = event else { continue };
            for log in &recording.logs {
                check_client(recording, log, span, milliseconds, &machine_stalls, report);
            }
        }
    }
}

fn frozen(log: &Log) -> impl Iterator<Item = Span> {
    log.events.iter().filter_map(|event| if let Event::Frozen(span) = *event { Some(span) } else { None })
}

fn check_client(
    recording: &Recording,
    log: &Log,
    during: Span,
    limit_ms: i64,
    machine_stalls: &[Span],
    report: &mut Report,
) {
    let role = log.heading.role;
    let (machine, lane) = match role {
        Role::Worker { machine, lane } => (Some(machine), Some(lane)),
        Role::Onlooker { machine, .. } => (machine, None),
        _ => (None, None),
    };
    let (mut absences, mut waits, mut killed) = (Vec::new(), Vec::new(), None);
    for fault in &recording.faults {
        let is_stopped = lane.is_some_and(|lane| fault.harm == Harm::Writer(lane));
        if is_stopped || machine.is_some_and(|machine| fault.cut_off.contains(&machine)) {
            absences.push(fault.span);
        }
        if is_stopped && fault.span.to == FOREVER {
            killed = Some(fault.span.from);
        }
    }
    for own in frozen(log).filter(|_| lane.is_some()) {
        let shared = machine_stalls.iter().filter(|&&stall| overlap(stall, own));
        absences
            .extend(shared.map(|stall| Span { from: stall.from.max(own.from), to: stall.to.min(own.to) }));
    }
    let (mut attempts, mut oldest_wait) = (Vec::new(), None);
    for event in &log.events {
        match event {
            Event::Stall { span, .. } => waits.push(*span),
            Event::Attempt(attempt) => attempts.push(attempt),
            Event::OldestWait(since) => oldest_wait = *since,
            _ => {}
        }
    }
    absences.sort_by_key(|absence| absence.from);

    if let Some(worker) = lane.map(worker_of).filter(|&worker| !is_blocking(worker)) {
        waits.extend(oldest_wait.zip(killed).map(|(from, to)| Span { from, to }));
        let books = usize::from(recording.shape.books);
        let (mut answered, mut failing_since) = (vec![None; books], vec![None; books]);
        for attempt in &attempts {
            let book = usize::from(attempt.book);
            let from = failing_since[book].take().unwrap_or(attempt.span.from);
            waits.push(Span { from, to: attempt.span.to });
            if attempt.answer == Answer::NeverHappened {
                failing_since[book] = Some(from);
            } else {
                answered[book] = Some(attempt.span.to);
            }
        }
        // It always waits for something in every book, and could not record the waits that its death cut short.
        waits.extend(answered.into_iter().filter_map(|from| Some(Span { from: from?, to: killed? })));
        let failures = attempts.into_iter().filter(|attempt| attempt.answer == Answer::NeverHappened);
        for attempt in failures.filter(|_| !is_impatient(worker)) {
            if overlap(attempt.span, during) && !absences.iter().any(|&away| overlap(attempt.span, away)) {
                report.violate(Violation::Unexpected, format!("{role:?} had time, and failed: {attempt:?}"));
            }
        }
    }
    for wait in waits.into_iter().filter(|&wait| overlap(wait, during)) {
        let milliseconds = present_ns(wait, &absences) / MILLISECOND_NS;
        report.longest(&format!("whole wait, where the limit is {limit_ms}"), milliseconds);
        if milliseconds > limit_ms {
            report.violate(Violation::Stalled, format!("{role:?} waited {milliseconds} ms in all, {wait:?}"));
        }
    }
}

fn overlap(one: Span, other: Span) -> bool {
    one.from <= other.to && other.from <= one.to
}

/// How much of `wait` lies in none of the `absences`, which are sorted by their starts.
fn present_ns(wait: Span, absences: &[Span]) -> i64 {
    let (mut sum, mut from) = (0, wait.from);
    for absence in absences {
        sum += (absence.from.min(wait.to) - from).max(0);
        from = from.max(absence.to);
    }
    sum + (wait.to - from).max(0)
}
