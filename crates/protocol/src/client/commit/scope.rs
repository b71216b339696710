//! Gives a session a scope once a drop has ended the last one in vain, and keeps the writer to it (R14).

use super::Writer;
use super::column::Terms;
use crate::client::operation::Token;
use crate::model::form::{Form, Rows};
use crate::model::ids::TableId;
use crate::wire::scope::Scope;

fn tables(terms: &Terms, form: &Form) -> impl Iterator<Item = TableId> {
    terms.guard.iter().map(|place| place.table).chain((0..form.records()).map(|record| form.table(record)))
}

impl Writer {
    /// The scope of all its updates. None may be under way.
    pub(super) fn narrowest_scope(&self) -> Option<Scope> {
        Scope::of(self.queues.all().flat_map(|column| tables(&column.terms, &column.form)))
    }

    /// An update beyond the session's scope waits for the next session, and so do all that follow it.
    #[inline]
    pub(super) fn enqueue(&mut self, terms: Terms, tokens: &[Token], rows: Rows) {
        if let Some(scope) = &self.acknowledgements.scope {
            self.has_outgrown_scope |= !tables(&terms, rows.form).all(|table| scope.has(table));
        }
        let queue = if self.has_outgrown_scope { &mut self.queues.parked } else { &mut self.queues.waiting };
        queue.add(&mut self.queues.boxes, terms, tokens, rows);
    }

    /// Ends the session when only such updates are left.
    pub(super) fn leave_outgrown_scope(&mut self) {
        if self.has_outgrown_scope && self.updates() == self.queues.parked.updates() {
            self.end_session();
        }
    }
}
