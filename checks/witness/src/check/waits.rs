//! The promises that speak of faults and time: 2 s for a writer, 5 s for a failover, and three machines.

use super::{Book, Report, Violation};
use crate::plan::{is_blocking, worker_of};
use crate::recording::{
    Answer, Event, Fault, Harm, MILLISECOND_NS, Recording, Role, SECOND_NS, Span, Waiter,
};

pub const WRITER_BOUND_NS: i64 = 2 * SECOND_NS;
pub const FAILOVER_BOUND_NS: i64 = 5 * SECOND_NS;

/// From 2 s after a writer stopped until it wakes, its lane must stand still, and show every earlier update
/// that will ever commit. No other fault is an excuse.
pub fn check_settling(book: &Book, faults: &[Fault], skew_ns: i64, report: &mut Report) {
    for fault in faults {
        let Harm::Writer(lane) = fault.harm else { continue };
        let meanwhile = (book.reads.iter().map(|(_, read)| read))
            .filter(|read| {
                read.span.from > fault.span.from + skew_ns && read.span.to < fault.span.to - skew_ns
            })
            .map(|read| (read.span.from - fault.span.from - skew_ns, read.count_of(lane)));
        let Some(settled) = meanwhile.clone().map(|(_, count)| count).max() else { continue };
        // A transaction may have been stopped in its own closure, before it had handed anything over.
        let handed_over = book.attempts.iter().filter(|&&(sender, _, attempt)| {
            sender == lane
                && !is_blocking(worker_of(lane))
                && attempt.answer == Answer::Committed
                && attempt.span.from < fault.span.from
        });
        let settled = handed_over.map(|(.., attempt)| attempt.number).fold(settled, u32::max);
        let unsettled =
            meanwhile.filter(|&(_, count)| count < settled).map(|(after, _)| after).max().unwrap_or(0);
        report.count("stopped_lanes_watched", 1);
        report.longest("until a stopped writer's update appeared", unsettled / MILLISECOND_NS);
        if unsettled > WRITER_BOUND_NS {
            let example = format!(
                "update {settled} was still missing {} ms after {fault:?}",
                unsettled / MILLISECOND_NS
            );
            report.violate(Violation::LateWrite, example);
        }
    }
}

/// While too few nodes run, nothing may be both sent and acknowledged.
pub fn check_copies(book: &Book, faults: &[Fault], skew_ns: i64, report: &mut Report) {
    for fault in faults.iter().filter(|fault| fault.harm == Harm::TooFew) {
        for (lane, _, attempt) in &book.attempts {
            let within =
                attempt.span.from > fault.span.from + skew_ns && attempt.span.to < fault.span.to - skew_ns;
            if within && attempt.answer == Answer::Committed {
                report.violate(Violation::TooFewCopies, format!("lane {lane}, {attempt:?}"));
            }
        }
    }
}

/// The longest part of `wait` that no excuse touches.
fn longest_unexcused(wait: Span, mut excuses: Vec<Span>) -> Span {
    excuses.sort_by_key(|excuse| excuse.from);
    excuses.push(Span { from: wait.to, to: wait.to });
    let (mut from, mut longest) = (wait.from, Span { from: wait.from, to: wait.from });
    for excuse in excuses {
        let to = excuse.from.min(wait.to);
        if to - from > longest.to - longest.from {
            longest = Span { from, to };
        }
        from = from.max(excuse.to);
    }
    longest
}

/// A wait counts from the latest fault. It does not count while the worker stood still or was cut off,
/// while etcd had no quorum or three machines were lost, or for an update while too few nodes ran or were prompt.
/// Mending is no fault.
fn excuse(fault: &Fault, machine: Option<u16>, waiter: Waiter) -> Option<Span> {
    match fault.harm {
        Harm::Writer(_) => None,
        Harm::NoRegister | Harm::Stranded => Some(fault.span),
        Harm::TooFew | Harm::MostSlow if waiter == Waiter::Update => Some(fault.span),
        _ if machine.is_some_and(|machine| fault.cut_off.contains(&machine)) => Some(fault.span),
        Harm::TooFew | Harm::Cluster | Harm::Lasting | Harm::MostSlow => {
            Some(Span { from: fault.span.from, to: fault.span.from })
        }
    }
}

/// Holds every long wait to 5 s, and to 2 s if only a writer had failed.
pub fn check_stalls(recording: &Recording, report: &mut Report) {
    let (of_writers, of_cluster): (Vec<&Fault>, Vec<&Fault>) =
        recording.faults.iter().partition(|fault| matches!(fault.harm, Harm::Writer(_)));
    for log in &recording.logs {
        let Role::Worker { machine, lane } = log.heading.role else { continue };
        let frozen: Vec<Span> = (log.events.iter())
            .filter_map(|event| if let Event::Frozen(span) = event { Some(*span) } else { None })
            .chain(of_writers.iter().filter(|fault| fault.harm == Harm::Writer(lane)).map(|fault| fault.span))
            .collect();
        for event in &log.events {
            let &Event::Stall { span, waiter } = event else { continue };
            let describe = |part: Span, cause: &str| {
                let (what, milliseconds) = (
                    if waiter == Waiter::Update { "an update" } else { "a read" },
                    (part.to - part.from) / MILLISECOND_NS,
                );
                format!(
                    "{what} of lane {lane} on machine {machine} waited {milliseconds} ms, {part:?}, after: {cause}"
                )
            };
            let excuses = of_cluster.iter().filter_map(|fault| excuse(fault, Some(machine), waiter));
            let part = longest_unexcused(span, excuses.chain(frozen.iter().copied()).collect());
            let is_near =
                |fault: &&&Fault| fault.span.from <= part.to && part.from < fault.span.to + FAILOVER_BOUND_NS;
            let failover = of_cluster.iter().rfind(is_near);
            let latest =
                of_cluster.iter().filter(is_near).rfind(|fault| fault.span.from <= part.from + SECOND_NS);
            let cause = latest.or(failover).map_or("no fault of the cluster", |fault| &fault.name);
            report.longest(&format!("wait after: {cause}"), (part.to - part.from) / MILLISECOND_NS);
            if part.to - part.from > FAILOVER_BOUND_NS {
                report.violate(Violation::Stalled, describe(part, cause));
            }

            let stops = of_writers.iter().map(|fault| Span { from: fault.span.from, to: fault.span.from });
            let stops: Vec<Span> =
                stops.filter(|stop| part.from - WRITER_BOUND_NS < stop.from && stop.from < part.to).collect();
            if failover.is_none() && !stops.is_empty() {
                let part = longest_unexcused(part, stops);
                report.longest("wait behind a stopped writer", (part.to - part.from) / MILLISECOND_NS);
                if part.to - part.from > WRITER_BOUND_NS {
                    report.violate(Violation::HeldUp, describe(part, "a writer stopped"));
                }
            }
        }
    }
}
