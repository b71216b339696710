//! What is promised of a salvage: the lost records, and only they, fail as `Lost`.
//!
//! That the others are exactly right is judged as in any run.

use super::{Book, Report, Violation};
use crate::loss::{ROLES, records_per_book};
use crate::plan::{Plan, Selection};
use crate::recording::{Answer, Event, Recording, Salvage};

/// No more is lost than the shards that the operator was told of, and no other record is said to be.
pub fn check_loss(recording: &Recording, report: &mut Report) {
    let salvage = recording.salvage();
    if let Some(salvage) = salvage {
        for ((role, ids), per_book) in
            ROLES.iter().zip(&salvage.loss.ids).zip(records_per_book(&recording.shape))
        {
            let per_shard = (per_book * usize::from(recording.shape.books)).div_ceil(salvage.shards);
            report.count("records_lost", ids.len());
            if ids.len() > per_shard * salvage.stranded_shards {
                let example =
                    format!("{} {role}, in {} shards of {per_shard}", ids.len(), salvage.stranded_shards);
                report.violate(Violation::WronglyLost, example);
            }
        }
    }
    for log in &recording.logs {
        for event in &log.events {
            match event {
                &Event::Lost { table, id, at } => {
                    report.count("calls_that_failed_as_lost", 1);
                    if !salvage.is_some_and(|salvage| at > salvage.ordered && salvage.loss.has(table, id)) {
                        let example =
                            format!("{:?} was refused {id} of {} at {at}", log.heading.role, ROLES[table]);
                        report.violate(Violation::WronglyLost, example);
                    }
                }
                Event::LostServed(what) => report.violate(Violation::LostServed, what.clone()),
                _ => {}
            }
        }
    }
}

/// Nothing that began after the last whole replica had gone may have reached a lost record.
pub fn check_book(book: &Book, salvage: &Salvage, report: &mut Report) {
    let names_lost = |without_lost: bool, cells, pages| {
        book.is_retired() || !without_lost && salvage.loss.touches(book.number, cells, pages)
    };
    report.count("books_retired", book.is_retired().into());
    for (heading, read) in book.reads.iter().filter(|(_, read)| read.span.from > salvage.stranded) {
        let Selection { cells, pages } = Selection::new(read.pick);
        report.count("reads_after_salvage", 1);
        if names_lost(read.without_lost, cells, pages) {
            report.violate(Violation::LostServed, format!("{:?} read {read:?}", heading.role));
        }
    }
    for &(lane, _, attempt) in &book.attempts {
        if attempt.answer != Answer::Committed || attempt.span.to < salvage.ordered {
            continue;
        }
        if attempt.span.from <= salvage.stranded {
            report.count("updates_committed_across_salvage", 1);
            continue;
        }
        let Plan { cells, pages, .. } = Plan::new(&book.shape, book.number, lane, attempt.number);
        report.count("updates_committed_after_salvage", 1);
        // Even in a retired book, a lane's own count and gates may be left.
        if !attempt.without_lost && salvage.loss.touches(book.number, cells, pages) {
            report.violate(Violation::LostServed, format!("lane {lane}, {attempt:?}"));
        }
    }
}
