//! READs the values that the arbiter lacks, each from the replica that responds to cuts soonest.
//!
//! One request has the values of many writers' batches. Where members may lag, nobody sets a slow one aside. So the values of
//! a request that is late are also read from the next replica, which has twice as long. The first answer counts.

use super::values::{Ticket, Values};
use crate::map::COPIES;
use crate::model::ids::{CutNumber, MemberIndex};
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
    pub ticket: Ticket,
    /// How many requests for it have been late, or have failed.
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
    /// By the serials of their requests, and with the moment at which each of those is late.
    sent: HashMap<u32, (Time, Vec<Lookup>)>,
    /// The requests that are late, and whose values have been asked for again.
    late: HashMap<u32, Vec<Lookup>>,
    fanout: Fanout,
}

pub fn quickest_first(shared: &Shared, replicas: &[MemberIndex]) -> SmallVec<[MemberIndex; COPIES]> {
    let mut replicas = SmallVec::from_slice(replicas);
    replicas.sort_by_key(|&member| response_time(shared, member));
    replicas
}

fn response_time(shared: &Shared, member: MemberIndex) -> Duration {
    shared.cut_delays.gauges[member.index()].response_time(shared.clock.now)
}

impl Lookups {
    pub fn drive(
        &mut self,
        shared: &mut Shared,
        role: &Role,
        outbox: &mut Outbox,
        values: &mut Values,
        settled: Option<CutNumber>,
    ) {
        while let Some((_, lookup)) =
            self.held.pop_front_if(|(cut, _)| *cut <= settled.unwrap_or(role.map.began))
        {
            self.unsent.push(lookup);
        }
        if !self.failed.is_empty() && shared.is_due(self.next_try) {
            self.unsent.extend(self.failed.drain(..).filter(|it| values.is_awaited(it.key, it.ticket)));
        }
        let mut late = Vec::from_iter(self.sent.extract_if(|_, (moment, _)| shared.is_due(*moment)));
        late.sort_unstable_by_key(|&(serial, _)| serial);
        let all_late = late.iter().flat_map(|(_, (_, lookups))| lookups);
        let repeated = all_late.filter(|it| values.is_awaited(it.key, it.ticket)).map(|it| it.again());
        let repeated = Vec::from_iter(repeated);
        self.late.extend(late.into_iter().map(|(serial, (_, lookups))| (serial, lookups)));
        // They have waited long enough, so they go at once. But they too put the next round off.
        if !repeated.is_empty() {
            self.send(shared, role, outbox, settled, &repeated);
        }
        if !self.unsent.is_empty() && shared.is_due(self.next_round) {
            let mut lookups = std::mem::take(&mut self.unsent);
            lookups.retain(|it| values.is_awaited(it.key, it.ticket));
            self.send(shared, role, outbox, settled, &lookups);
        }
    }

    fn send(
        &mut self,
        shared: &mut Shared,
        role: &Role,
        outbox: &mut Outbox,
        settled: Option<CutNumber>,
        lookups: &[Lookup],
    ) {
        let goes_round = role.lagging_max > 0 && settled.is_some();
        // By shard, each made when it is first needed.
        let mut rankings = vec![SmallVec::new(); role.map.shards.len()];
        self.fanout.clear();
        for (&Lookup { place, span, tries, .. }, item) in lookups.iter().zip(0..) {
            let offset = place.offset + 8 * slot::position(span.word()) as u64;
            let replicas = &mut rankings[place.shard.index()];
            if replicas.is_empty() {
                // Until a cut has settled in this epoch, only the primary is sure to have caught up.
                let serving = role.map.placement(place.shard).serving();
                *replicas = quickest_first(shared, &serving[..settled.map_or(1, |_| serving.len())]);
            }
            let rank = if goes_round { usize::from(tries) % replicas.len() } else { 0 };
            self.fanout.push(replicas[rank], place, offset, item);
        }
        let usual = shared.cut_delays.usual(shared.clock.now);
        for part in self.fanout.parts() {
            let serial = shared.serials.take(purpose::LOOKUP);
            outbox
                .request(role.peer(part.member), role.map.member_key(), tags::tag(purpose::LOOKUP, serial, 0))
                .read(layout::table_region(part.place.table), 1, part.offsets.iter().copied());
            let lookups = Vec::from_iter(part.items.iter().map(|&item| lookups[item as usize]));
            let tries = lookups.iter().map(|it| it.tries).max().unwrap_or(0);
            let patience = 2 * response_time(shared, part.member).min(usual) + MARGIN;
            let patience =
                patience.saturating_mul(2_u32.saturating_pow(tries.into())).min(LAG_MAX).max(patience);
            let late_at = if goes_round { shared.now + patience } else { Time::MAX };
            shared.is_due(late_at);
            self.sent.insert(serial, (late_at, lookups));
        }
        let requests = u32::from(role.is_large) * self.fanout.parts().len() as u32;
        self.next_round = self.next_round.max(shared.now) + INTERVAL_PER_REQUEST * requests;
    }

    pub fn give_all_up(&mut self) {
        self.late.clear();
        let mut sent = Vec::from_iter(self.sent.drain());
        sent.sort_unstable_by_key(|&(serial, _)| serial);
        self.unsent.extend(sent.into_iter().flat_map(|(_, (_, lookups))| lookups));
    }

    /// Those of a request that has ended. If it has failed, they are kept to be sent again, unless they have been already.
    pub fn take_answered(&mut self, now: Time, label: Label, is_answered: bool) -> Vec<Lookup> {
        if let Some(lookups) = self.late.remove(&label.serial) {
            return lookups;
        }
        let (_, mut lookups) = self.sent.remove(&label.serial).unwrap_or_default();
        if !is_answered {
            self.next_try = if self.failed.is_empty() { now + RETRY_INTERVAL } else { self.next_try };
            self.failed.extend(lookups.drain(..).map(Lookup::again));
        }
        lookups
    }
}
