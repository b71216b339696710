//! READs from their primaries the values that the arbiter lacks.

use crate::model::ids::CutNumber;
use crate::model::slot;
use crate::model::table::Place;
use crate::model::update::Span;
use crate::node::context::{Role, Shared, purpose};
use crate::timing::RETRY_INTERVAL;
use crate::wire::fanout::Fanout;
use crate::wire::layout;
use crate::wire::tags::{self, Label};
use crate::{HashMap, Time};
use farline_verbs::Outbox;
use std::collections::VecDeque;

#[derive(Clone, Copy, Debug)]
pub struct Lookup {
    pub key: u64,
    pub place: Place,
    pub span: Span,
}

#[derive(Debug, Default)]
pub struct Lookups {
    /// Each waits for this cut to settle.
    pub held: VecDeque<(CutNumber, Lookup)>,
    unsent: Vec<Lookup>,
    /// Those whose requests have failed, and when to send them again.
    failed: Vec<Lookup>,
    next_try: Time,
    /// By the serials of their requests.
    sent: HashMap<u32, Vec<Lookup>>,
    fanout: Fanout,
}

impl Lookups {
    pub fn drive(&mut self, shared: &mut Shared, role: &Role, outbox: &mut Outbox, settled: CutNumber) {
        while let Some((_, lookup)) = self.held.pop_front_if(|(cut, _)| *cut <= settled) {
            self.unsent.push(lookup);
        }
        if !self.failed.is_empty() && shared.is_due(self.next_try) {
            self.unsent.append(&mut self.failed);
        }
        self.fanout.clear();
        for (&Lookup { place, span, .. }, item) in self.unsent.iter().zip(0..) {
            let offset = place.offset + 8 * slot::position(span.word()) as u64;
            self.fanout.push(role.map.primary(place.shard), place, offset, item);
        }
        for part in self.fanout.parts() {
            let serial = shared.serials.take(purpose::LOOKUP);
            outbox
                .request(role.peer(part.member), role.map.member_key(), tags::tag(purpose::LOOKUP, serial, 0))
                .read(layout::table_region(part.place.table), 1, part.offsets.iter().copied());
            self.sent.insert(serial, part.items.iter().map(|&item| self.unsent[item as usize]).collect());
        }
        self.unsent.clear();
    }

    /// Tells each key, with its value.
    pub fn on_response(
        &mut self,
        now: Time,
        label: Label,
        words: Option<&[u64]>,
        mut tell: impl FnMut(u64, u64),
    ) {
        let Some(lookups) = self.sent.remove(&label.serial) else { return };
        if let Some(words) = words {
            lookups.iter().zip(words).for_each(|(lookup, &word)| tell(lookup.key, lookup.span.get_in(word)));
        } else {
            self.next_try = if self.failed.is_empty() { now + RETRY_INTERVAL } else { self.next_try };
            self.failed.extend(lookups);
        }
    }
}
