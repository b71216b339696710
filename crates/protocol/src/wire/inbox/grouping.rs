//! Sorts the changes that were gathered record by record into columns.
//!
//! Their patterns are found here, and not taken from the updates' forms, since summing makes some that no form has.
//!
//! B7: guarded updates bring a record several times, and the applier takes a post group by group. So where the order of two
//! such entries matters, the later one is in a later *phase*, and the groups go out phase by phase.

use super::changes::{Changes, Touched};
use super::columns::{Columns, Kind, Row};
use crate::model::slot::Words;
use crate::model::update::Change;
use farline_verbs::rules::Rule;

#[derive(Debug, Default)]
pub struct Grouping {
    columns: Columns,
    /// For each record, its phase.
    phases: Vec<u32>,
}

impl Grouping {
    pub fn sort(&mut self, changes: &Changes) -> &Columns {
        let Grouping { columns, phases } = self;
        columns.clear();
        phases.clear();
        let pattern = |it: &Touched| changes.edits_of(it).iter().map(|edit| (edit.span, edit.change));
        for touched in &changes.records {
            let frees_locks = touched.freed != Words::NONE;
            let phase = phases.get(touched.earlier as usize).map_or(0, |&phase| {
                let earlier = &changes.records[touched.earlier as usize];
                let commute = pattern(earlier).chain(pattern(touched)).all(|it| it.1 == Change::AddInteger);
                let share_a_group = earlier.freed == touched.freed && pattern(earlier).eq(pattern(touched));
                phase + u32::from(!commute && !share_a_group && Rule::B7.holds())
            });
            phases.push(phase);
            let column =
                columns.find(Kind { table: touched.place.table, frees_locks, phase }, pattern(touched));
            let column = &mut columns.list[column];
            column.rows.push(Row::new(touched.place, touched.guard, touched.freed));
            column.operands.extend(changes.edits_of(touched).iter().map(|edit| edit.operand));
        }
        columns.list.sort_by_key(|column| column.kind.phase);
        columns
    }
}
