//! A glance must show the last lighting that was acknowledged before it began, or a later one.
//!
//! Beacons are used only on one machine, so all these times are of one clock.

use super::{Report, Violation};
use crate::recording::{Event, MILLISECOND_NS, Recording, Role, Span};

pub fn check(recording: &Recording, report: &mut Report) {
    let events = recording.logs.iter().flat_map(|log| &log.events);
    let mut lightings: Vec<Span> =
        events.filter_map(|event| if let Event::Lit(span) = event { Some(*span) } else { None }).collect();
    // One follows another, so this sorts their ends too.
    lightings.sort_by_key(|lighting| lighting.from);
    for log in &recording.logs {
        let Role::Onlooker { machine, .. } = log.heading.role else { continue };
        let is_cut_off = |cut_off: &[u16]| machine.is_some_and(|machine| cut_off.contains(&machine));
        let cuts: Vec<Span> = recording
            .faults
            .iter()
            .filter(|fault| is_cut_off(&fault.cut_off))
            .map(|fault| fault.span)
            .collect();
        for event in &log.events {
            let &Event::Glance { id, span, lit } = event else { continue };
            let acknowledged = lightings.partition_point(|lighting| lighting.to < span.from);
            let due = lightings[..acknowledged].last().map_or(0, |lighting| lighting.from);
            if cuts.iter().any(|cut| cut.from < due && span.to < cut.to) {
                report.count("glances_from_behind_a_cut", 1);
            }
            let Some(lit) = lit else { continue };
            report.count("glances_answered", 1);
            let describe =
                |what: &str| format!("beacon {id} {what}, seen from machine {machine:?} in {span:?}");
            if lightings.binary_search_by_key(&lit, |lighting| lighting.from).is_err() {
                report
                    .violate(Violation::WrongContents, describe(&format!("held {lit}, which nobody wrote")));
            } else if lit < due {
                let behind = format!("was {} ms behind", (due - lit) / MILLISECOND_NS);
                report.violate(Violation::Stale, describe(&behind));
            } else if lit > span.to {
                report.violate(Violation::Early, describe("showed what was sent later"));
            }
        }
    }
}
