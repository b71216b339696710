//! What the reviews of the annals found: every record must hold exactly the acknowledged entries.

use super::{Report, Violation};
use crate::recording::{Event, Recording};

pub fn check(recording: &Recording, report: &mut Report) {
    for event in recording.logs.iter().flat_map(|log| &log.events) {
        match event {
            Event::Entry => report.count("entries_committed", 1),
            Event::Review { table, records, wrong } => {
                report.count("records_reviewed", *records);
                if let Some(first) = wrong.first() {
                    let example = format!("{} records of {table}, from {first} on", wrong.len());
                    report.violate(Violation::WrongContents, example);
                }
            }
            _ => {}
        }
    }
}
