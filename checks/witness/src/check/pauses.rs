//! An update may end as `Paused` only if its client had it in hand, and did not run or did not poll, for over a second in all.
//! The briefest absences do not count towards that, and one of them must have been long. After a long one, an update
//! that another fault holds up may also end so, once its 2 s from the first absence are nearly over.

use super::waits::{FAILOVER_BOUND_NS, WRITER_BOUND_NS};
use super::{Report, Violation};
use crate::recording::{
    ABSENCE_MIN_NS, Event, Fault, Harm, MILLISECOND_NS, Recording, Role, SECOND_NS, Span,
};

/// The guide says 1.1 s. The rest allows for measuring from outside.
pub const PAUSE_MIN_NS: i64 = SECOND_NS;
/// The guide says 0.25 s, from one turn of the client to the next. It sleeps for up to 20 ms of that.
const LONG_ABSENCE_NS: i64 = 220 * MILLISECOND_NS;
/// The guide says 1.5 s.
const SINCE_FIRST_NS: i64 = 1400 * MILLISECOND_NS;

pub fn check(recording: &Recording, report: &mut Report) {
    for log in &recording.logs {
        let role = log.heading.role;
        let stops = (recording.faults.iter())
            .filter(|fault| matches!(role, Role::Worker { lane, .. } if fault.harm == Harm::Writer(lane)));
        let (mut absences, mut updates) = (Vec::from_iter(stops.map(|fault| fault.span)), Vec::new());
        for event in &log.events {
            match *event {
                Event::Frozen(span) | Event::Away(span) => absences.push(span),
                Event::Paused(span) => updates.push(span),
                _ => {}
            }
        }
        absences.retain(|absence| absence.to - absence.from > ABSENCE_MIN_NS);
        absences.sort_by_key(|absence| absence.from);
        report.count("updates_ended_as_paused", updates.len());
        let is_held_up = |update| recording.faults.iter().any(|fault| may_hold_up(fault, role, update));
        for update in updates.into_iter().filter(|&update| !was_paused(update, &absences, is_held_up(update)))
        {
            report.violate(Violation::WronglyPaused, format!("{role:?} was not paused in {update:?}"));
        }
    }
}

/// A failover may outlast the fault that called for it. Another writer's locks are taken back within 2 s of its stop.
fn may_hold_up(fault: &Fault, role: Role, update: Span) -> bool {
    let until = match (fault.harm, role) {
        (Harm::Writer(stopped), Role::Worker { lane, .. }) if stopped == lane => return false,
        (Harm::Writer(_), _) => fault.span.to.min(fault.span.from + WRITER_BOUND_NS),
        _ => fault.span.to + FAILOVER_BOUND_NS,
    };
    fault.span.from < update.to && update.from < until
}

fn was_paused(update: Span, absences: &[Span], is_held_up: bool) -> bool {
    let is_long = |absence: &Span| absence.to - absence.from.max(update.from) > LONG_ABSENCE_NS;
    let meanwhile = |absence: &&Span| absence.to > update.from && absence.from < update.to;
    let first = absences.iter().find(meanwhile).map_or(update.to, |absence| absence.from.max(update.from));
    absences.iter().filter(meanwhile).any(is_long)
        && (covered_ns(update, absences) > PAUSE_MIN_NS || (is_held_up && update.to - first > SINCE_FIRST_NS))
}

/// How much of `span` the `absences` cover, which are sorted by their starts and may overlap.
fn covered_ns(span: Span, absences: &[Span]) -> i64 {
    let (mut covered, mut reached) = (0, span.from);
    for absence in absences {
        let end = absence.to.min(span.to);
        covered += (end - absence.from.max(reached)).max(0);
        reached = reached.max(end);
    }
    covered
}
