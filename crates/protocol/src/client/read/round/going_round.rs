//! How a round goes round the members that are late, and the replicas that lag (D2).

use super::Round;
use crate::Time;
use crate::client::context::{Shared, View};
use crate::client::read::laggards::{Doubted, late_at};
use crate::client::read::replicas::Replicas;
use crate::client::read::trip::Fetch;
use crate::client::read::unsettled::{Seen, Unsettled};
use crate::model::ids::MemberIndex;
use crate::model::table::Place;

impl Round {
    /// Gives up the requests that are late, if other replicas have their records. Returns whether there were any.
    pub(super) fn leave_the_late(
        &mut self,
        shared: &mut Shared,
        replicas: &mut Replicas,
        view: &View,
    ) -> bool {
        if self.laggards.most == 0 || self.witnesses.are_awaited() || !self.contents.is_usual_size() {
            return false;
        }
        let mut requests = self.last_of_the_first(shared, view);
        if requests.is_empty() && self.laggards.may_lag {
            requests = self.late_by_themselves(shared, replicas);
        }
        let late = Vec::from_iter(requests.iter().map(|&request| self.trip.member(request)));
        if self.laggards.may_lag {
            requests.retain(|&request| self.has_others(view, request, &late));
        } else if !requests.iter().all(|&request| self.has_others(view, request, &late)) {
            return false;
        }
        for &request in &requests {
            replicas.avoid(self.trip.member(request), self.trip.tag(request), self.trip.posted_at[request]);
            self.pass_over(request, self.trip.fetches[request] == Some(Fetch::Back));
            self.trip.give_up(request);
        }
        !requests.is_empty()
    }

    /// The last few of the round's first requests, once they have taken much longer than the rest.
    fn last_of_the_first(&mut self, shared: &mut Shared, view: &View) -> Vec<usize> {
        let (most, trip) = (self.laggards.most, &self.trip);
        let few = most.max(self.lap_end * most / view.peers.len()).min(self.lap_end - 1);
        let are_late = (1..=few).contains(&trip.unanswered_firsts().count())
            && trip.posted >= self.lap_end
            && shared.is_due(self.laggards.late_at(trip.began, shared.now));
        if are_late { trip.unanswered_firsts().collect() } else { Vec::new() }
    }

    /// A small request may have no company to be measured by. It should take no longer than the round had so far, so a replica
    /// that is slow, but alone has the state, gets more time at each try.
    fn late_by_themselves(&self, shared: &mut Shared, replicas: &Replicas) -> Vec<usize> {
        let trip = &self.trip;
        let is_small = |&request: &usize| trip.fetches[request] != Some(Fetch::First) || self.is_light();
        let is_late = |&request: &usize| {
            let (posted, usual) = (trip.posted_at[request], replicas.usual(trip.member(request)));
            shared.is_due(late_at(posted, usual.max(posted - self.state.started)))
        };
        trip.unanswered_requests()
            .take_while(|&it| it < trip.posted)
            .filter(is_small)
            .filter(is_late)
            .collect()
    }

    /// Whether each record of a request has a serving replica that is not `late`.
    fn has_others(&self, view: &View, request: usize, late: &[MemberIndex]) -> bool {
        let has_other = |(_, place): (u32, Place)| {
            view.metadata.table(place.table).is_some_and(|table| {
                let serving = view.map().placement(table.shape.occupant(place.offset).0).serving();
                serving.iter().any(|member| !late.contains(member))
            })
        };
        self.records_of(request, self.trip.fetches[request] == Some(Fetch::Back)).all(has_other)
    }

    /// The indexes of a request's records, and their slots. If it `is_back`, its own offsets are those of older versions.
    fn records_of(&self, request: usize, is_back: bool) -> impl Iterator<Item = (u32, Place)> {
        self.trip.part(request).into_iter().flat_map(move |part| {
            part.items.iter().zip(&part.offsets).map(move |(&index, &offset)| {
                (index, Place { offset: if is_back { self.slots[&index] } else { offset }, ..part.place })
            })
        })
    }

    /// Has the records of a request fetched from other replicas.
    fn pass_over(&mut self, request: usize, is_back: bool) {
        let (member, mut unsettled) = (self.trip.member(request), std::mem::take(&mut self.unsettled));
        let records = self.records_of(request, is_back);
        unsettled.extend(records.map(|(index, place)| Unsettled {
            place,
            member,
            index,
            seen: Seen::Nothing,
        }));
        self.unsettled = unsettled;
        self.laggards.pass_over(member);
    }

    /// E9: stops waiting for the witnesses that were asked for nothing else, once enough have answered.
    pub(super) fn leave_spare_witnesses(&mut self) {
        if !self.witnesses.are_awaited() {
            for request in 0..self.trip.probes.len().min(self.trip.posted) {
                if self.trip.fetches[request].is_some() {
                    self.trip.give_up(request);
                }
            }
        }
    }

    /// D2: accepts the doubted answers to which the state has fallen, and passes over the others once it can fall no further.
    pub(super) fn judge_doubted(&mut self, now: Time, replicas: &mut Replicas) {
        if self.laggards.doubted.is_empty() {
            return;
        }
        let is_final = self.state.at.is_some() || self.trip.unanswered_firsts().next().is_none();
        for Doubted { request, applied, unsettled } in std::mem::take(&mut self.laggards.doubted) {
            if applied >= self.state.cut {
                self.unsettled.extend(unsettled);
            } else if is_final {
                // It has cost its records a second trip.
                replicas.note(self.trip.member(request), 2 * (now - self.trip.posted_at[request]));
                self.pass_over(request, false);
            } else {
                self.laggards.doubted.push(Doubted { request, applied, unsettled });
            }
        }
    }
}
