//! The requests that follow a round's first: for records whose replica lags or is late, torn slots, and older versions.

use super::{Progress, Round};
use crate::client::context::View;
use crate::client::read::replicas::Replicas;
use crate::client::read::trip::Fetch;
use crate::client::read::unsettled::{Seen, Unsettled};
use crate::model::slot::{NO_LINK, Ring};

impl Round {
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
            let offset = self.slots[&record.index];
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
            for Unsettled { mut place, mut member, index, seen, .. } in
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
                self.trip.fanout.push(member, place, offset, index);
            }
            self.trip.close_requests(fetch);
        }
    }
}
