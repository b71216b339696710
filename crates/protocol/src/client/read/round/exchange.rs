//! The verbs of a round's requests, and what it makes of their responses.

use super::{Progress, Round};
use crate::Time;
use crate::client::context::{Shared, View};
use crate::client::lateness::Lateness;
use crate::client::read::excerpt::{Excerpt, Extras};
use crate::client::read::laggards::Doubted;
use crate::client::read::patience::is_too_far;
use crate::client::read::policy::{GATHERED_RECORDS_MIN, PAUSE_AFTER_FAULT, STALLED_TRIP};
use crate::client::read::trip::Fetch;
use crate::client::read::unsettled::{Seen, Unsettled};
use crate::model::ids::CutNumber;
use crate::model::slot::Ring;
use crate::model::table::Place;
use crate::timing::retry_interval;
use crate::wire::fanout::Part;
use crate::wire::layout::{self, CONTROL, HISTORY, control};
use farline_verbs::rules::Rule;
use farline_verbs::{Fault, Outbox};
use std::time::Duration;

/// How a request fetches its slots.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
enum Means {
    Read,
    Gather(Extras),
    /// A GATHER that follows the version chains back to the round's state.
    Follow,
}

impl Round {
    fn finds_state(&self, fetch: Fetch) -> bool {
        fetch == Fetch::First && self.state.at.is_none()
    }

    /// D2: any other request goes to a replica that has been seen to have the state.
    fn asks_how_far(&self, fetch: Fetch) -> bool {
        self.finds_state(fetch) || (self.laggards.may_lag && matches!(fetch, Fetch::First | Fetch::Elsewhere))
    }

    fn means(&self, fetch: Fetch, part: &Part) -> Means {
        // The first link into the lasting ring is not in the slot, and some replicas' links lead nowhere (C7).
        let has_links = self.state.ring(part.place) != Ring::Lasting && !self.may_lack_versions;
        let is_whole = self.contents.selection_of(part.place).is_none();
        match fetch {
            Fetch::Back => Means::Follow,
            _ if !has_links && is_whole => Means::Read,
            _ if !has_links => Means::Gather(Extras::Links),
            Fetch::Elsewhere | Fetch::Again => Means::Follow,
            Fetch::First if self.state.at.is_some() => Means::Follow,
            // The way back to the latest state is nearly always short enough for one request, which needs no link to start from.
            Fetch::First if !is_whole || part.items.len() >= GATHERED_RECORDS_MIN => {
                Means::Gather(if self.wants_links { Extras::Links } else { Extras::None })
            }
            Fetch::First => Means::Read,
        }
    }

    fn excerpt(&self, means: Means, place: Place) -> Excerpt {
        let extras = match means {
            Means::Read => Extras::All,
            Means::Gather(extras) => extras,
            Means::Follow => Extras::Links,
        };
        Excerpt::new(place.record_words(), self.contents.selection_of(place), extras)
    }

    #[inline]
    pub(super) fn request(&self, view: &View, outbox: &mut Outbox, index: usize) {
        let fetch = self.trip.fetches[index].expect("a request that has been answered is not posted");
        let peer = view.peer(self.trip.member(index));
        let mut request = outbox.request(peer, view.map().reader_key(), self.trip.tag(index));
        if self.trip.fanout.is_bulk {
            request.bulk();
        }
        if self.asks_how_far(fetch) {
            request.read(CONTROL, 3, [control::APPLIED]).fence();
        }
        let Some(part) = self.trip.part(index) else { return };
        let ring = self.state.ring(part.place);
        let region = if fetch == Fetch::Back { HISTORY } else { layout::table_region(part.place.table) };
        let (means, offsets) = (self.means(fetch, part), part.offsets.iter().copied());
        let chain = (means == Means::Follow).then(|| ring.chain(part.slot_words, HISTORY, self.state.cut));
        match means {
            Means::Read => request.read(region, part.slot_words, offsets.clone()),
            _ => request.gather(
                region,
                &self.excerpt(means, part.place).wanted,
                // An agent would go on past the end of a chain.
                chain.filter(|_| Rule::R6.holds() && !self.may_lack_versions),
                &part.offsets,
            ),
        };
        if chain.is_some() {
            // Read afterwards, the horizon shows that nothing was overwritten meanwhile.
            request.fence().read(CONTROL, 1, [control::horizon(ring)]);
        } else if ring == Ring::Lasting
            && let Some(table) = view.metadata.table(part.place.table)
        {
            // Read afterwards, each link is at least as new as its slot.
            request.fence().read(region, 1, offsets.map(|offset| table.shape.lasting_link(offset).0));
        }
    }

    pub fn on_response(
        &mut self,
        shared: &mut Shared,
        lateness: &mut Lateness,
        index: usize,
        words: Result<&[u64], Fault>,
    ) {
        let under_way = self.trip.fetches[..self.trip.posted].get(index).copied().flatten();
        let fetch = under_way.expect("a response came to a request that is not under way");
        let mut words = match words {
            Ok(words) => words,
            Err(fault) => return self.on_fault(shared.now, index, fetch, &fault),
        };
        self.trip.note_answer(index);
        self.has_news = true;
        let member = self.trip.member(index);
        if self.finds_state(fetch) {
            self.state.note_progress(shared.now, lateness, member, [words[0], words[1], words[2]]);
            self.witnesses.hear(member);
        }
        let (mut applied, undoubted) = (CutNumber::END, self.unsettled.len());
        if self.asks_how_far(fetch) {
            (applied, words) = (CutNumber(words[0]), &words[3..]);
        }
        if self.laggards.most > 0 && fetch == Fetch::First {
            self.laggards.untimed.push(member);
        }
        self.take_slots(shared, (index, fetch), words);
        if applied < self.state.cut && self.laggards.may_lag && Rule::D2.holds() {
            let unsettled = self.unsettled.split_off(undoubted);
            self.laggards.doubted.push(Doubted { request: index, applied, unsettled });
        }
    }

    fn on_fault(&mut self, now: Time, index: usize, fetch: Fetch, fault: &Fault) {
        let (is_back, age) = (fetch == Fetch::Back, now - self.state.started);
        // If it started again at every reset, a long version chain or a round of many requests might never end. But once
        // its other responses are old, a newer state is quicker to read than the version chains back to theirs.
        let has_fresh_company = self.trip.fetches.len() > 1 && age < STALLED_TRIP;
        let is_worth_repeating = !self.contents.reads.is_empty() && (is_back || has_fresh_company);
        let member = self.trip.member(index);
        match fault {
            _ if self.trip.part(index).is_none() && !self.witnesses.cannot_spare(member) => {
                self.witnesses.go_without(member);
                self.trip.note_answer(index);
            }
            Fault::Broken(_) if is_worth_repeating => {
                // A node that is down fails every repeat at once, so they thin out as the round ages.
                let least = if is_back { Duration::ZERO } else { age / 2 };
                self.trip.repeat(index, now + retry_interval(age, least.max(PAUSE_AFTER_FAULT)));
            }
            // The node has sealed, and only a pinned snapshot is sure to outlast the epoch. There is no use in waiting for it.
            Fault::KeyRejected
                if is_back
                    && !self.state.has_pinned_slots
                    && self.state.at.is_some_and(|at| at.pinned.is_none()) =>
            {
                self.end = Some(Progress::TooOld);
            }
            _ => self.end = Some(Progress::Broken(member)),
        }
    }

    /// Copies a response's records to the buffer, and notes those that may need another trip.
    fn take_slots(&mut self, shared: &mut Shared, (index, fetch): (usize, Fetch), words: &[u64]) {
        let Some(part) = self.trip.part(index) else { return };
        let (ring, means) = (self.state.ring(part.place), self.means(fetch, part));
        let excerpt = self.excerpt(means, part.place);
        let (slots, rest) = words.split_at(excerpt.words * part.items.len());
        let (hops, rest) = rest.split_at(usize::from(means != Means::Read));
        let is_back = fetch == Fetch::Back;
        let has_links_apart = !is_back && ring == Ring::Lasting;
        if means == Means::Follow {
            let (hops, horizon) = (hops[0], CutNumber(rest[0]));
            if (is_back || hops > 0) && horizon > self.state.cut {
                self.end = Some(Progress::TooOld);
                return;
            }
        } else if has_links_apart && rest.len() < part.items.len() {
            // The table has been dropped.
            self.end = Some(Progress::TooOld);
            return;
        }
        let (mut newest, floor) = (0, self.state.floor.0);
        let highest = excerpt.unpack(slots, &part.items, &mut self.contents.buffer, floor, |item, stamp| {
            if is_back && stamp.is_none() {
                // An older version is whole before anything links to it, so this was not one.
                self.end = Some(Progress::TooOld);
            }
            newest = newest.max(stamp.unwrap_or(0));
            shared.counters.torn_reads += u64::from(stamp.is_none());
            let (index, place) = (part.items[item], Place { offset: part.offsets[item], ..part.place });
            if (self.may_lack_versions || self.laggards.may_lag) && !is_back {
                self.slots.insert(index, place.offset);
            }
            let links = if has_links_apart {
                Some(rest[item] >> place.lasting_link_shift() << 32)
            } else {
                excerpt.links(&slots[item * excerpt.words..])
            };
            let seen = stamp.map_or(Seen::Torn, |stamp| Seen::Version { stamp, links });
            self.unsettled.push(Unsettled { place, member: part.member, index, seen });
        });
        shared.see(CutNumber(highest));
        if means == Means::Follow && hops[0] > 0 {
            self.weigh_the_way_back(
                newest.saturating_sub(self.state.cut.0),
                shared.now - self.trip.posted_at[index],
            );
        }
    }

    /// Gives up the latest state at once, if a request that took a `trip` has left too many `cuts` to go, and another try
    /// would do better without pinning a table.
    fn weigh_the_way_back(&mut self, cuts: u64, trip: Duration) {
        if self.state.at.is_none()
            && is_too_far(cuts, trip)
            && self.end.is_none()
            && ((!self.wants_links && self.contents.is_usual_size()) || self.contents.has_few_slots())
        {
            (self.end, self.has_turned_back) = (Some(Progress::TooOld), true);
        }
    }
}
