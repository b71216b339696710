//! READs the values that the arbiter lacks, each from the replica that responds to cuts soonest.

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
    pub fn drive(
        &mut self,
        shared: &mut Shared,
        role: &Role,
        outbox: &mut Outbox,
        settled: Option<CutNumber>,
    ) {
        while let Some((_, lookup)) =
            self.held.pop_front_if(|(cut, _)| *cut <= settled.unwrap_or(role.map.began))
        {
            self.unsent.push(lookup);
        }
        if !self.failed.is_empty() && shared.is_due(self.next_try) {
            self.unsent.append(&mut self.failed);
        }
        self.fanout.clear();
        for (&Lookup { place, span, .. }, item) in self.unsent.iter().zip(0..) {
            let offset = place.offset + 8 * slot::position(span.word()) as u64;
            // Until a cut has settled in this epoch, only the primary is sure to have caught up.
            let replicas = role.map.placement(place.shard).serving().iter().filter(|_| settled.is_some());
            let quickest = replicas
                .min_by_key(|it| shared.cut_delays.gauges[it.index()].response_time(shared.clock.now));
            self.fanout.push(quickest.copied().unwrap_or(role.map.primary(place.shard)), place, offset, item);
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

    /// Those of a request that has ended. If it has failed, they are kept to be sent again.
    pub fn take_answered(&mut self, now: Time, label: Label, is_answered: bool) -> Vec<Lookup> {
        let mut lookups = self.sent.remove(&label.serial).unwrap_or_default();
        if !is_answered {
            self.next_try = if self.failed.is_empty() { now + RETRY_INTERVAL } else { self.next_try };
            self.failed.append(&mut lookups);
        }
        lookups
    }
}
