//! READs the values that the arbiter lacks, each from the replica that responds to cuts soonest.
//!
//! One request has the values of many writers' batches. Where members may lag, nobody sets a slow one aside. So a request
//! that is late is given up, and its values are read from the next replica, which has twice as long.

use crate::map::COPIES;
use crate::model::ids::CutNumber;
use crate::model::slot;
use crate::model::table::Place;
use crate::model::update::Span;
use crate::node::context::{Role, Shared, purpose};
use crate::timing::{LAG_MAX, MARGIN, RETRY_INTERVAL};
use crate::wire::fanout::Fanout;
use crate::wire::layout;
use crate::wire::tags::{self, Label};
use crate::{HashMap, Time};
use farline_verbs::Outbox;
use smallvec::SmallVec;
use std::collections::VecDeque;
use std::time::Duration;

/// In a large cluster, each request puts the next ones off by so long, and values gather meanwhile. The sequencer's machine is short
/// of packets there (journal/looking-ahead.md).
const INTERVAL_PER_REQUEST: Duration = Duration::from_micros(500);

#[derive(Clone, Copy, Debug)]
pub struct Lookup {
    pub key: u64,
    pub place: Place,
    pub span: Span,
    /// How many requests for it have been given up, or have failed.
    pub tries: u8,
}

impl Lookup {
    fn again(self) -> Lookup {
        Lookup { tries: self.tries.wrapping_add(1), ..self }
    }
}

#[derive(Debug, Default)]
pub struct Lookups {
    /// Each waits for this cut to settle.
    pub held: VecDeque<(CutNumber, Lookup)>,
    unsent: Vec<Lookup>,
    /// Those whose requests have failed, and when to send them again.
    failed: Vec<Lookup>,
    next_try: Time,
    next_round: Time,
    /// By the serials of their requests, and with the moment at which each of those is given up.
    sent: HashMap<u32, (Time, Vec<Lookup>)>,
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
        let goes_round = role.lagging_max > 0 && settled.is_some();
        if goes_round {
            let mut late = Vec::from_iter(self.sent.extract_if(|_, (moment, _)| shared.is_due(*moment)));
            late.sort_unstable_by_key(|&(serial, _)| serial);
            self.unsent.extend(late.into_iter().flat_map(|(_, (_, lookups))| lookups).map(Lookup::again));
        }
        if self.unsent.is_empty() || !shared.is_due(self.next_round) {
            return;
        }
        let patience = 2 * shared.cut_delays.usual(shared.clock.now) + MARGIN;
        self.fanout.clear();
        for (&Lookup { place, span, tries, .. }, item) in self.unsent.iter().zip(0..) {
            let offset = place.offset + 8 * slot::position(span.word()) as u64;
            // Until a cut has settled in this epoch, only the primary is sure to have caught up.
            let serving = role.map.placement(place.shard).serving();
            let mut replicas =
                SmallVec::<[_; COPIES]>::from_slice(&serving[..settled.map_or(1, |_| serving.len())]);
            replicas.sort_by_key(|it| shared.cut_delays.gauges[it.index()].response_time(shared.clock.now));
            let rank = if goes_round { usize::from(tries) % replicas.len() } else { 0 };
            self.fanout.push(replicas[rank], place, offset, item);
        }
        for part in self.fanout.parts() {
            let serial = shared.serials.take(purpose::LOOKUP);
            outbox
                .request(role.peer(part.member), role.map.member_key(), tags::tag(purpose::LOOKUP, serial, 0))
                .read(layout::table_region(part.place.table), 1, part.offsets.iter().copied());
            let lookups = Vec::from_iter(part.items.iter().map(|&item| self.unsent[item as usize]));
            let tries = lookups.iter().map(|it| it.tries).max().unwrap_or(0);
            let late_at = shared.now
                + patience.saturating_mul(2_u32.saturating_pow(tries.into())).min(LAG_MAX).max(patience);
            if goes_round {
                shared.is_due(late_at);
            }
            self.sent.insert(serial, (late_at, lookups));
        }
        self.unsent.clear();
        self.next_round =
            shared.now + INTERVAL_PER_REQUEST * (u32::from(role.is_large) * self.fanout.parts().len() as u32);
    }

    pub fn give_all_up(&mut self) {
        let mut sent = Vec::from_iter(self.sent.drain());
        sent.sort_unstable_by_key(|&(serial, _)| serial);
        self.unsent.extend(sent.into_iter().flat_map(|(_, (_, lookups))| lookups));
    }

    /// Those of a request that has ended. If it has failed, they are kept to be sent again.
    pub fn take_answered(&mut self, now: Time, label: Label, is_answered: bool) -> Vec<Lookup> {
        let (_, mut lookups) = self.sent.remove(&label.serial).unwrap_or_default();
        if !is_answered {
            self.next_try = if self.failed.is_empty() { now + RETRY_INTERVAL } else { self.next_try };
            self.failed.extend(lookups.drain(..).map(Lookup::again));
        }
        lookups
    }
}
