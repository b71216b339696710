//! The requests that follow a round's first: for records whose replica is late, torn slots, and older versions.

use super::{Progress, Round};
use crate::client::context::{Shared, View};
use crate::client::read::replicas::Replicas;
use crate::client::read::trip::Fetch;
use crate::client::read::unsettled::{Seen, Unsettled};
use crate::model::slot::{NO_LINK, Ring};
use crate::model::table::Place;
use crate::wire::fanout::Part;

impl Round {
    /// Gives up the last few of the round's first requests, if those are late and other replicas have their records. Returns
    /// whether it has.
    pub(super) fn leave_the_late(
        &mut self,
        shared: &mut Shared,
        replicas: &mut Replicas,
        view: &View,
    ) -> bool {
        let (map, most, trip) = (view.map(), self.laggards.most, &self.trip);
        let firsts =
            || trip.unanswered_requests().filter(|&request| trip.fetches[request] == Some(Fetch::First));
        let few = most.max(self.lap_end * most / view.peers.len()).min(self.lap_end - 1);
        if !(1..=few).contains(&firsts().count())
            || trip.posted < self.lap_end
            || !self.contents.is_usual_size()
            || self.awaits_witnesses(map)
            || !shared.is_due(self.laggards.late_at(trip.began..shared.now))
        {
            return false;
        }
        let requests = Vec::from_iter(firsts());
        let late = Vec::from_iter(requests.iter().map(|&request| trip.member(request)));
        let has_others = |part: &Part| {
            let shape = view.metadata.table(part.place.table).map(|entry| entry.shape);
            let has_other =
                |&offset| shape.and_then(|it| replicas.other(view, it.occupant(offset).0, &late)).is_some();
            part.offsets.iter().all(has_other)
        };
        if !requests.iter().filter_map(|&request| trip.part(request)).all(has_others) {
            return false;
        }
        for (request, member) in requests.into_iter().zip(late) {
            replicas.avoid(member, self.trip.tag(request), self.trip.began);
            self.trip.give_up(request);
            self.pass_over(request);
        }
        true
    }

    /// Has the records of a request fetched from other replicas.
    fn pass_over(&mut self, request: usize) {
        let Some(part) = self.trip.part(request) else { return };
        self.laggards.pass_over(part.member);
        self.unsettled.extend(part.items.iter().zip(&part.offsets).map(|(&start, &offset)| Unsettled {
            place: Place { offset, ..part.place },
            member: part.member,
            start,
            seen: Seen::Nothing,
        }));
    }

    /// C7: has each record whose chain has ended too soon fetched from its next replica, which may have brought more along.
    fn leave_short_chains(&mut self, view: &View) {
        let state = &self.state;
        for record in self.unsettled.iter_mut().filter(|it| it.need(state.cut) == Some(Fetch::Back)) {
            let ring = state.ring(record.place);
            if ring == Ring::Recent
                || !matches!(record.seen, Seen::Version { links: Some(links), .. } if ring.offset_in(links) == NO_LINK)
            {
                continue;
            }
            let offset = self.slots[&record.start];
            let next = view.metadata.table(record.place.table).and_then(|table| {
                let replicas = view.map().replicas_for(table.shape.occupant(offset).0, state.cut);
                replicas.into_iter().skip_while(|&member| member != record.member).nth(1)
            });
            match next {
                Some(next) => {
                    (record.member, record.place.offset, record.seen) = (next, offset, Seen::NoWayBack)
                }
                None => self.end = Some(Progress::TooOld),
            }
        }
    }

    /// Adds requests for the records that are known to need them.
    pub(super) fn follow_up(&mut self, replicas: &Replicas, view: &View) {
        if self.may_lack_versions {
            self.leave_short_chains(view);
        }
        let state = self.state.cut;
        for fetch in [Fetch::Elsewhere, Fetch::Again, Fetch::Back] {
            for Unsettled { mut place, mut member, start, seen, .. } in
                self.unsettled.extract_if(.., |record| record.need(state) == Some(fetch))
            {
                let mut offset = place.offset;
                match (seen, view.metadata.table(place.table)) {
                    (Seen::Version { links: Some(links), .. }, _) => {
                        offset = self.state.ring(place).offset_in(links)
                    }
                    (Seen::Nothing, Some(table)) => {
                        // A request has records of many shards, and keeps only their offsets.
                        place.shard = table.shape.occupant(offset).0;
                        member = self.laggards.next_replica(view, replicas, place.shard);
                    }
                    _ => {}
                }
                self.trip.fanout.push(member, place, offset, start);
            }
            self.trip.close_requests(fetch);
        }
    }
}
