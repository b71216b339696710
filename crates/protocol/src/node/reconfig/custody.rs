//! C10: keeps the map when the configuration store goes back or is emptied.
//!
//! Any node that finds the store behind its own map puts that back at once, *in doubt*. That stops every proposal, and
//! keeps new nodes from founding a second cluster. A later map replaces it in the same way. The doubt ends when the
//! members' answers show that no later map can have served, when the break that led to it turns out to be none, or at an
//! operator's word. The epochs then leap.

use super::selection::View;
use super::store::ConfigStore;
use crate::Time;
use crate::map::{Bearing, COPIES, Opened};
use crate::model::ids::{Epoch, MemberIndex};
use crate::node::context::Shared;
use crate::node::replica::Replica;
use crate::timing::{LONG_STORE_OUTAGE, PROBATION, PUTTING_BACK_TIME};
use crate::wire::message::Status;
use std::sync::Arc;

const LOST: &str = "the configuration store has lost the last map";

pub fn has_had_tables(replica: &Replica) -> bool {
    replica.metadata().is_some_and(|metadata| metadata.table_changes > 0)
}

#[derive(Debug, Default)]
struct Knowledge {
    opened: Option<Arc<Opened>>,
    used: Epoch,
    had_tables: bool,
}

#[derive(Debug, Default)]
pub struct Custody {
    /// The highest epoch that the store has ever shown.
    seen: Epoch,
    /// What this node knew when it made the request under way. The response may be older than what it has learnt since.
    asked_with: Option<Knowledge>,
    /// Since when the store has been found to hold this node's map in doubt, and the epoch of that.
    doubt: Option<(Time, Epoch)>,
    /// What this node has found wrong with the store.
    pub trouble: Option<String>,
    /// What a witness has, and when it said so.
    hearsay: Option<(String, Time)>,
}

impl Custody {
    /// The highest epoch that this node knows to have been taken.
    pub fn used(&self, replica: &Replica) -> Epoch {
        self.seen.max(replica.sealed)
    }

    /// Is called before a request to the store leaves, and at any time after that.
    pub fn note_request(&mut self, store: &ConfigStore, replica: &Replica) {
        if store.is_asked() && self.asked_with.is_none() {
            self.asked_with = Some(Knowledge {
                opened: replica.opened.clone(),
                used: self.used(replica),
                had_tables: has_had_tables(replica),
            });
        }
    }

    /// Whether the store has gone back, and this node has yet to succeed in saying so there.
    pub fn owes_map(&self) -> bool {
        self.trouble.as_deref() == Some(LOST)
    }

    pub fn note_failure(&mut self) {
        (self.asked_with, self.doubt) = (None, None);
    }

    pub fn hear(&mut self, now: Time, trouble: Option<String>) {
        self.hearsay = trouble.map(|it| (it, now)).or(self.hearsay.take());
    }

    pub fn reason(&self, now: Time) -> Option<String> {
        let hearsay = self.hearsay.as_ref().filter(|(_, moment)| now <= *moment + PROBATION);
        self.trouble.clone().or_else(|| Some(hearsay?.0.clone()))
    }

    /// Compares the store's response with this node's map, and writes to the store what that lacks. Returns whether the
    /// node may act on the response.
    pub fn review(&mut self, shared: &mut Shared, replica: &Replica, store: &mut ConfigStore) -> bool {
        let then = self.asked_with.take().unwrap_or_default();
        self.seen = self.seen.max(store.known.proposed);
        let known = &store.known;
        let Some(own) = &replica.opened else {
            self.set_trouble(known.trouble());
            return true;
        };
        let bearing = known.bearing_on(own, has_had_tables(replica));
        let is_member = |opened: &Opened| opened.map.index_of(shared.me.id).is_some();
        let has_forgotten = known.proposed < then.used || (known.is_unused && then.had_tables);
        let (amended, trouble) = match bearing {
            // The response may have been overtaken by the node's map.
            Bearing::Lacks | Bearing::Rivals if then.opened.as_ref() != Some(own) => return false,
            Bearing::Lacks => (Some(known.put_back(own, self.used(replica))), Some(LOST.into())),
            Bearing::Follows if has_forgotten => {
                (known.opened.as_ref().map(|it| known.put_back(it, self.used(replica))), Some(LOST.into()))
            }
            Bearing::Rivals if is_member(own) => {
                let noted = known.displacing(own);
                let trouble = noted.trouble();
                (Some(noted).filter(|it| it.displaced != known.displaced), trouble)
            }
            // It holds nothing, and may as well wait for the others' cluster, unless that counts on what it once held.
            Bearing::Rivals if known.opened.as_deref().is_some_and(|it| !is_member(it)) => {
                self.set_trouble(known.trouble());
                return true;
            }
            _ => (None, known.trouble()),
        };
        self.set_trouble(trouble);
        if let Some(amended) = amended.filter(|_| store.can_swap(shared.now)) {
            store.swap(shared, amended);
        }
        matches!(bearing, Bearing::Follows | Bearing::GivesUp)
    }

    fn set_trouble(&mut self, trouble: Option<String>) {
        match &trouble {
            _ if trouble == self.trouble => {}
            Some(trouble) => tracing::warn!("{trouble}"),
            None => tracing::info!("the configuration store is in order again"),
        }
        self.trouble = trouble;
    }

    /// Is told of the epoch of this node's map if the store holds that in doubt, and returns whether that is news.
    pub fn note_doubt(&mut self, now: Time, epoch: Option<Epoch>) -> bool {
        let is_news = epoch != self.doubt.map(|(_, epoch)| epoch);
        if is_news {
            self.doubt = epoch.map(|epoch| (now, epoch));
        }
        is_news && epoch.is_some()
    }

    /// Whether the doubt is over, by a `view` that has been taken since it began, or since its cause `is_refuted` (C11).
    pub fn can_end_doubt(&self, now: Time, view: &View, is_refuted: bool) -> bool {
        let Some((since, _)) = self.doubt else { return false };
        let is_whole = view.map().indexes().all(|member| view.vouches(member));
        let is_last = is_refuted || !view.may_be_outdated();
        !view.shows_later_map() && (is_whole || (now >= since + PUTTING_BACK_TIME && is_last))
    }
}

impl View<'_> {
    /// Whether any node has spoken of a later map.
    pub fn shows_later_map(&self) -> bool {
        let maps = self.detector.nodes.iter().filter_map(|observed| observed.status.as_ref()?.map);
        maps.into_iter().any(|(_, epoch)| epoch > self.map().epoch)
    }

    /// Whether a member has served under no later map. If it has been restarted, its successor may have its word for that.
    /// That counts only if it proves the member's end. Any other process may run on an old image of the member's disk.
    pub fn vouches(&self, member: MemberIndex) -> bool {
        let (map, observed) = (self.map(), &self.detector.nodes[member.index()]);
        let answer = |node: usize| self.statuses[node].filter(|_| self.is_heard(node));
        let has_its_word = |status: &Status| {
            status.predecessor.is_some_and(|it| it.vouches_for(observed.member.id, map))
                && status.succeeds(&observed.member)
        };
        answer(member.index()).is_some_and(|it| !it.cannot_vouch)
            || (map.members.len()..self.statuses.len()).filter_map(answer).any(has_its_word)
    }

    /// Whether a later map may have served without those who vouch for this one. It has sealed one of any quorum of witnesses, unless this
    /// one made no cuts (C2, C9), and a replica of every shard (C4). Its reads need its witnesses to have opened it,
    /// and its cuts all its active members. So a member that may be sealed counts only if too few others are left to be
    /// its witnesses.
    pub fn may_be_outdated(&self) -> bool {
        let map = self.map();
        let are_few_missed = map.machines_of(map.indexes().filter(|&it| !self.vouches(it))) < COPIES;
        let may_be_sealed = |it: MemberIndex| {
            !self.is_heard(it.index()) || self.statuses[it.index()].is_some_and(|it| it.sealed > map.epoch)
        };
        let took_no_part = |it: MemberIndex| self.vouches(it) && (are_few_missed || !may_be_sealed(it));
        let witnesses_vouch = map.makes_cuts() && map.are_a_quorum(took_no_part);
        !witnesses_vouch && !map.shards.iter().any(|placement| placement.replicas().all(took_no_part))
    }

    /// Whether the store may have gone back to this very map while it was out of reach, which nothing in it would show.
    /// The members that are missed may then have gone on, by themselves or, given the time, through a salvage.
    pub fn suspects(&self, store: &ConfigStore) -> bool {
        let is_any_missed = || !self.map().indexes().all(|member| self.vouches(member));
        store.outage.is_some_and(|it| self.may_be_outdated() || (it >= LONG_STORE_OUTAGE && is_any_missed()))
    }
}
