//! Gives a session a scope once a drop has ended the last one in vain, and keeps the writer to it (R14).

use super::Writer;
use super::pending::{Boxed, Pending};
use crate::model::ids::TableId;
use crate::wire::scope::Scope;

fn tables(pending: &Pending) -> impl Iterator<Item = TableId> {
    pending.guard.iter().chain(&pending.places).map(|place| place.table)
}

impl Writer {
    /// The scope of all its updates. None may be under way.
    pub(super) fn narrowest_scope(&mut self) -> Option<Scope> {
        Scope::of(self.queues.all().flat_map(|pending| tables(pending)))
    }

    /// An update beyond the session's scope waits for the next session, and so do all that follow it.
    #[inline]
    pub(super) fn enqueue(&mut self, pending: Boxed) {
        if let Some(scope) = &self.acknowledgements.scope {
            self.has_outgrown_scope |= !tables(&pending).all(|table| scope.has(table));
        }
        if self.has_outgrown_scope { &mut self.queues.parked } else { &mut self.queues.waiting }
            .push_back(pending);
    }

    /// Ends the session when only such updates are left.
    pub(super) fn leave_outgrown_scope(&mut self) {
        if self.has_outgrown_scope && self.updates() == self.queues.parked.len() {
            self.end_session();
        }
    }
}
