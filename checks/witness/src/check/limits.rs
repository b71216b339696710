//! The limit that a drill sets on every wait as a whole. A further fault does not start the wait again. Only the
//! time in which the client itself stood still or was cut off is taken out.

use super::{Report, Violation};
use crate::plan::{is_blocking, worker_of};
use crate::recording::{Answer, Event, FOREVER, Harm, Log, MILLISECOND_NS, Recording, Role, Span};
use crate::worker::is_impatient;

pub fn check(recording: &Recording, report: &mut Report) {
    let limits = recording.logs.iter().flat_map(|log| &log.events).filter_map(|event| match *event {
        Event::Limit { span, milliseconds } => Some((span, milliseconds)),
        _ => None,
    });
    for (during, limit_ms) in limits {
        for log in &recording.logs {
            check_client(recording, log, during, limit_ms, report);
        }
    }
}

fn check_client(recording: &Recording, log: &Log, during: Span, limit_ms: i64, report: &mut Report) {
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
    let (mut answered, mut failures) = (vec![None; recording.shape.books.into()], Vec::new());
    for event in &log.events {
        match event {
            Event::Frozen(span) => absences.push(*span),
            Event::Stall { span, .. } => waits.push(*span),
            Event::Attempt(attempt) if attempt.answer == Answer::NeverHappened => failures.push(attempt),
            Event::Attempt(attempt) => answered[usize::from(attempt.book)] = Some(attempt.span.to),
            _ => {}
        }
    }
    absences.sort_by_key(|absence| absence.from);

    if let Some(worker) = lane.map(worker_of).filter(|&worker| !is_blocking(worker)) {
        // It always waits for something in every book, and could not record the waits that its death cut short.
        waits.extend(answered.into_iter().filter_map(|from| Some(Span { from: from?, to: killed? })));
        for attempt in failures.into_iter().filter(|_| !is_impatient(worker)) {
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
