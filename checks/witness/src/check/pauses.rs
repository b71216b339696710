//! An update may end as `Paused` only if its client had it in hand, and did not run or did not poll, for over a second in all.
//! The briefest absences do not count towards that. An update that another fault holds up may also end so, once its first
//! absence is over a second ago.

use super::waits::{FAILOVER_BOUND_NS, WRITER_BOUND_NS};
use super::{Report, Violation};
use crate::recording::{ABSENCE_MIN_NS, Event, Fault, Harm, Recording, Role, SECOND_NS, Span};

/// The design says 1.1 s. The rest allows for measuring from outside.
pub const PAUSE_MIN_NS: i64 = SECOND_NS;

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
    let meanwhile = |absence: &&Span| absence.to > update.from && absence.from < update.to;
    let first = absences.iter().find(meanwhile).map_or(update.to, |absence| absence.from.max(update.from));
    covered_ns(update, absences) > PAUSE_MIN_NS || (is_held_up && update.to - first > PAUSE_MIN_NS)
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
