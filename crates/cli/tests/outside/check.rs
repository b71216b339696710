//! Judges a history against the promises. The time bounds are here, and the rest is in `order`.

use std::collections::HashMap;
use std::ops::Range;

use crate::history::{Answer, History, Operation, Request, SECOND_US, Stop};
use crate::order::Order;

pub const FAILOVER_US: u64 = 5 * SECOND_US;
pub const STOPPED_WRITER_US: u64 = 2 * SECOND_US;

#[derive(Clone, Copy, Debug, PartialEq)]
pub enum Promise {
    /// No record is torn, and no set holds part of an update.
    OneState,
    /// A read sees what was acknowledged before it began.
    Fresh,
    /// Every acknowledged update is in the final state.
    NothingLost,
    /// Nothing happens twice, or after a refusal or an error that says that nothing changed.
    NothingElse,
    /// An update commits only if its conditions hold, and is refused only if one does not.
    Conditions,
    /// All clients and snapshots see the same sequence of states, in step with the clock.
    OneOrder,
    /// No client waits or fails for longer than the limit.
    Served,
    /// Two seconds after a writer stops, its records are free and its update is in or out.
    Settled,
}

pub struct Finding {
    pub promise: Promise,
    pub detail: String,
}

pub fn check(history: &History, limit_us: u64) -> Vec<Finding> {
    let mut findings = Order::check(&history.operations);
    for (operation, wait) in waits(history) {
        let own_us = charged_us(history, Some(operation.client()), &wait);
        if own_us > limit_us {
            let detail = format!("lane {} was not served for {own_us} µs in {wait:?}", operation.lane);
            findings.push(Finding { promise: Promise::Served, detail });
        }
    }
    for stop in &history.stops {
        if let Some(what) = unsettled(history, stop) {
            findings.push(Finding { promise: Promise::Settled, detail: format!("{what}: {stop:?}") });
        }
    }
    findings
}

/// Each operation's wait, counted from the first of the failures that came just before it in its lane.
fn waits(history: &History) -> impl Iterator<Item = (&Operation, Range<u64>)> {
    let mut failing_since = HashMap::new();
    history.operations.iter().map(move |operation| {
        let start_us = failing_since.remove(&operation.lane).unwrap_or(operation.start_us);
        if matches!(operation.answer, Answer::Failed) {
            failing_since.insert(operation.lane, start_us);
        }
        (operation, start_us..operation.end_us)
    })
}

/// How much of `wait` is neither a stall of the machine nor the absence of `client`.
fn charged_us(history: &History, client: Option<u64>, wait: &Range<u64>) -> u64 {
    let absences = history.absences.iter().filter(|absence| Some(absence.0) == client);
    let mut excuses: Vec<_> = absences.map(|absence| &absence.1).chain(&history.machine_stalls).collect();
    excuses.sort_by_key(|excuse| excuse.start);
    let (mut charged_us, mut from_us) = (0, wait.start);
    for excuse in excuses {
        charged_us += excuse.start.min(wait.end).saturating_sub(from_us);
        from_us = from_us.max(excuse.end);
    }
    charged_us + wait.end.saturating_sub(from_us)
}

fn rival<'a>(history: &'a History, stop: &Stop) -> &'a Operation {
    history.operations.iter().find(|operation| operation.id == stop.rival).unwrap()
}

/// How the promise about a stopped writer was broken, if it was.
fn unsettled(history: &History, stop: &Stop) -> Option<&'static str> {
    let late = |at_us| charged_us(history, None, &(stop.during_us.start..at_us)) > STOPPED_WRITER_US;
    if late(rival(history, stop).end_us) {
        return Some("the writer held up its rival");
    }
    let update = history.operations.iter().find(|operation| operation.lane == stop.lane).unwrap();
    let Request::Update { records, .. } = &update.request else { unreachable!("a victim only updates") };
    let (mut out_when_due, mut in_at_last) = (false, false);
    for read in history.operations.iter().filter(|operation| matches!(operation.request, Request::Read)) {
        for row in read.rows().iter().filter(|row| records.contains(&row.record)) {
            out_when_due |= row.tallies[stop.lane] == 0 && late(read.start_us);
            in_at_last |= row.tallies[stop.lane] != 0;
        }
    }
    (out_when_due && in_at_last).then_some("the update appeared late")
}

pub fn count(history: &History, counts: impl Fn(&Operation) -> bool) -> usize {
    history.operations.iter().filter(|operation| counts(operation)).count()
}

pub fn summary(history: &History) -> String {
    let answers = |counts: fn(&Answer) -> bool| count(history, |operation| counts(&operation.answer));
    let waits_us =
        waits(history).map(|(operation, wait)| charged_us(history, Some(operation.client()), &wait));
    let rivals_us = history.stops.iter().map(|stop| rival(history, stop).end_us - stop.during_us.start);
    format!(
        "{} reads ({} at snapshots, {} more too old), {} committed, {} refused, {} failed, {} unknown at first, \
         {} never answered; longest wait {} ms, after a stopped writer {} ms; the machine stalled for {} ms",
        answers(|answer| matches!(answer, Answer::Rows(_))),
        count(history, |read| matches!(read.request, Request::ReadAt(_)) && !read.rows().is_empty()),
        answers(|answer| matches!(answer, Answer::TooOld)),
        answers(|answer| matches!(answer, Answer::Committed)),
        answers(|answer| matches!(answer, Answer::Refused(_))),
        answers(|answer| matches!(answer, Answer::Failed)),
        count(history, |operation| operation.doubted),
        answers(|answer| matches!(answer, Answer::Missing)),
        waits_us.max().unwrap_or(0) / 1000,
        rivals_us.max().unwrap_or(0) / 1000,
        history.machine_stalls.iter().map(|stall| stall.end - stall.start).sum::<u64>() / 1000,
    )
}
