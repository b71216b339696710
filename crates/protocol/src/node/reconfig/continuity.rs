//! C11: a store that has gone back to a node's very map shows it nothing wrong, though missing members may have gone on.
//!
//! A store cannot go back while it runs. So the host finds out whether it has run without a *break*. After one, a node
//! believes it again only on the members' answers. If it cannot wait for those, it puts the map in doubt (C10).
//!
//! The time before a node's first check is *unwatched*, and may hide a break. In a large cluster every new witness has such
//! a time, and to ask sealed members to vouch would send them all to the store for the next map. So it counts only the
//! answers of unsealed members, and takes that time for a break only once it needs the proof.

use super::selection::View;
use crate::Time;
use crate::map::{COPIES, Configuration, Map};
use crate::model::ids::{Epoch, MemberIndex};
use farline_verbs::rules::Rule;

/// What a host has found out about the configuration store, from its last check until after the present response.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub enum StoreCheck {
    /// It has run throughout, and so has forgotten nothing.
    Unbroken,
    /// The same, and the last break that it has reported was none. Parts that were silent then have shown that.
    Withdrawn,
    /// There has been no check before.
    First,
    /// So much of it has been started anew that it may have gone back. A reboot looks just like a boot from an old disk.
    Broken,
}

/// What a node has against the store, besides any doubt that the store itself shows.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq)]
enum Trust {
    /// It has not found its own map there and free of doubt, since it began or since a break.
    #[default]
    Lacking,
    Given,
    /// It was given until the last break.
    Suspended,
    /// That break has been withdrawn. So the store has forgotten nothing, and a doubt in it has no ground.
    Restored,
}

#[derive(Debug, Default)]
pub struct Continuity {
    /// The check that came with a response which has not been acted on.
    fresh: Option<StoreCheck>,
    /// Whether the last response came with one.
    is_checked: bool,
    /// Whether something waits for a response that does.
    pub is_check_due: bool,
    /// When this node learnt of a break that nothing has made up for, by the clock that counts its stops.
    broken_at: Option<Time>,
    /// When it made its first check, if nothing has made up for the time before that, and it is not taken for a break.
    unwatched_until: Option<Time>,
    trust: Trust,
    /// Whether the request under way puts the map in doubt.
    pub has_sent_doubt: bool,
    /// The epoch of a map that this node has sent to the store, and that leaves out members which could go on alone.
    venture: Option<Epoch>,
    /// Since when it has kept from opening that, since the store may have gone back before it took the map.
    withheld_since: Option<Time>,
    /// It has vouched for the first epoch while it was sealed for the second. The store may have forgotten maps up to that.
    renounced: (Epoch, Epoch),
    /// Whether the request under way was made before that.
    has_older_request: bool,
    /// The same for the request that was answered last.
    has_older_response: bool,
}

impl Continuity {
    pub fn on_check(&mut self, check: StoreCheck) {
        self.fresh = Some(check);
    }

    /// Takes the store's response, and returns whether there is known to have been a break before it.
    pub fn note_response(&mut self, now: Time, found: &Configuration, own: Option<&Map>) -> bool {
        let check = self.fresh.take();
        self.is_checked = check.is_some();
        self.has_older_response = std::mem::take(&mut self.has_older_request);
        self.is_check_due &= !self.is_checked;
        // If a break that comes with this response is withdrawn, the response has been as good as any.
        if !self.has_gap() && !found.is_in_doubt && own.is_some() && found.map().map(|it| &**it) == own {
            self.trust = Trust::Given;
        }
        let check = check.filter(|_| Rule::C10.holds() && Rule::C11.holds());
        if check == Some(StoreCheck::Broken) {
            let was_given = matches!(self.trust, Trust::Given | Trust::Restored);
            self.trust = if was_given { Trust::Suspended } else { Trust::Lacking };
            (self.broken_at, self.unwatched_until) = (Some(now), None);
        } else if let (Some(StoreCheck::First), Some(own)) = (check, own) {
            (self.unwatched_until, self.trust) = (Some(now), Trust::Lacking);
            if !own.is_large() || found.is_in_doubt {
                self.insist(now);
            }
        } else if check == Some(StoreCheck::Withdrawn) && self.trust == Trust::Suspended {
            (self.broken_at, self.withheld_since, self.trust) = (None, None, Trust::Restored);
        } else if found.is_in_doubt && self.has_sent_doubt {
            // Only fresh answers or an operator's word end that. A doubt that came with a backup could be ended by a
            // swap that has been on its way since then.
            self.broken_at = None;
        }
        self.has_sent_doubt = false;
        let has_venture = found.map().is_some_and(|map| Some(map.epoch) == self.venture);
        self.withheld_since =
            self.broken_at.or(self.withheld_since.filter(|_| found.is_in_doubt)).filter(|_| has_venture);
        check == Some(StoreCheck::Broken)
    }

    /// Something waits for the proof, so from now on any unwatched time counts as a break.
    pub fn insist(&mut self, now: Time) {
        self.broken_at = self.unwatched_until.take().map(|_| now).or(self.broken_at);
    }

    /// Whether the store may have gone back at some time that nothing has made up for.
    fn has_gap(&self) -> bool {
        self.is_broken() || self.unwatched_until.is_some()
    }

    /// C10: whether a doubt in the last response can only have come from a break that was none.
    pub fn refutes_doubt(&self) -> bool {
        self.trust == Trust::Restored && self.is_proven()
    }

    pub fn awaits_answers(&self) -> bool {
        self.has_gap() || self.withheld_since.is_some()
    }

    /// An answer counts from when its probe was sent, since it may have waited while this node was stopped.
    pub fn note_answers(&mut self, view: &View) {
        if self.broken_at.is_some_and(|moment| !view.since(moment).may_be_left_behind()) {
            self.broken_at = None;
        }
        self.unwatched_until.take_if(|moment| !view.since(*moment).unsealed().may_be_left_behind());
        let Some(since) = self.withheld_since else { return };
        let knows_no_other = |member: MemberIndex| {
            let observed = &view.detector.nodes[member.index()];
            let map =
                observed.status.as_ref().filter(|_| observed.status_asked_at >= since).and_then(|it| it.map);
            map.is_some_and(|(_, epoch)| epoch == view.map().epoch || Some(epoch) == self.venture)
        };
        if !view.map().have_every_shard(|member| !knows_no_other(member)) {
            (self.venture, self.withheld_since) = (None, None);
        }
    }

    pub fn note_map(&mut self) {
        (self.venture, self.withheld_since) = (None, None);
    }

    /// A node that is no member proposes nothing, and becomes one only through a coordinator that is sure of the store.
    pub fn forget_break(&mut self) {
        (self.broken_at, self.unwatched_until, self.trust) = (None, None, Trust::Lacking);
    }

    pub fn is_broken(&self) -> bool {
        self.broken_at.is_some()
    }

    /// Whether the last response is known to have come from a store that has forgotten nothing.
    pub fn is_proven(&self) -> bool {
        (self.is_checked && !self.has_gap()) || !Rule::C11.holds()
    }

    pub fn wants_check(&self) -> bool {
        self.is_check_due || self.venture.is_some() || self.trust == Trust::Restored
    }

    /// Returns whether the map `next` may be sent to the store now, in place of `old`.
    pub fn admit(&mut self, now: Time, old: &Map, next: &Map) -> bool {
        let is_left_out =
            |it: MemberIndex| next.index_of(old.members[it.index()].id).is_none_or(|it| !next.is_active(it));
        if !old.have_every_shard(is_left_out) {
            return true;
        }
        self.insist(now);
        self.venture = Some(next.epoch).filter(|_| self.is_proven()).or(self.venture);
        self.is_proven()
    }

    /// Whether this node has sent a map to replace what the store was `known` to hold, or withholds one.
    pub fn has_ventured_on(&self, known: &Configuration) -> bool {
        (self.venture == Some(known.proposed) && !known.is_in_doubt) || self.withheld_since.is_some()
    }

    /// Whether the map of this `epoch` is this node's own, and a store that had gone back may have taken it.
    fn withholds(&self, epoch: Epoch) -> bool {
        self.venture == Some(epoch) && self.withheld_since.is_some()
    }

    /// C10: from now on, only the store can have this node open a map after its `own`, up to the epoch of its seal.
    pub fn renounce(&mut self, own: Epoch, sealed: Epoch, is_store_asked: bool) {
        self.renounced = (own, sealed);
        self.has_older_request |= is_store_asked;
    }

    fn has_renounced(&self, epoch: Epoch) -> bool {
        self.renounced.0 < epoch && epoch <= self.renounced.1
    }

    /// Whether another node's word is ground enough to open the map of this `epoch`.
    pub fn takes_word_for(&self, epoch: Epoch) -> bool {
        !self.withholds(epoch) && !self.has_renounced(epoch)
    }

    /// Whether the last response is ground enough to open the map of this `epoch`.
    pub fn lets_open(&mut self, epoch: Epoch) -> bool {
        let lacks_check = self.venture == Some(epoch) && !self.is_checked;
        let may_be_forgotten = self.has_older_response && self.has_renounced(epoch);
        self.is_check_due |= lacks_check || may_be_forgotten;
        !lacks_check && !may_be_forgotten && !self.withholds(epoch)
    }
}

impl Map {
    /// Whether two of its active machines may have every shard, and the others too, however evenly the shards are spread.
    pub fn has_few_machines(&self) -> bool {
        self.machines_of(self.active()) <= 2 * (COPIES - 1)
    }
}

impl<'a> View<'a> {
    /// Whether the members that do not vouch for this map could have gone on without the others.
    pub fn may_be_left_behind(&self) -> bool {
        self.map().have_every_shard(|it| !self.vouches(it)) && self.may_be_outdated()
    }

    /// The same, once no more answers are to be expected.
    pub fn misses_those_who_may_have_gone_on(&self) -> bool {
        let is_missing = |it: MemberIndex| self.detector.nodes[it.index()].is_missing();
        self.map().have_every_shard(is_missing) && self.may_be_left_behind()
    }

    /// This view with only the answers to probes that were sent from that `moment` on.
    fn since(&self, moment: Time) -> View<'a> {
        let answers = self.statuses.iter().zip(&self.detector.nodes);
        let statuses = answers.map(|(status, it)| status.filter(|_| it.status_asked_at >= moment)).collect();
        View { statuses, ..*self }
    }

    /// This view with only the answers of members that were not sealed, and so had nothing to renounce.
    fn unsealed(&self) -> View<'a> {
        let statuses = self.statuses.iter().map(|it| it.filter(|it| it.sealed <= self.map().epoch)).collect();
        View { statuses, ..*self }
    }
}
