//! Each node adds itself to the configuration store, and the last one draws the first map.
//!
//! Only one swap can succeed at a time. So in a large cluster a node first asks the last founder to add it, with all the
//! others that ask. Failing that, the founders spread their tries out. They poll seldom, and are told of the first map by
//! the node that draws it.
//!
//! A founder stays in the store when its process
//! ends, so the first map may turn out to be of no use. The nodes then begin again. So that they can tell that from a
//! power cut, a cluster serves only once the store records that it is in use. That spends the store's permit to found one (P22).

use super::custody;
use super::store::ConfigStore;
use crate::Time;
use crate::map::{Configuration, Member};
use crate::model::ids::{CutNumber, Epoch, MemberIndex};
use crate::node::context::{Settings, Shared, purpose};
use crate::node::detector::FailureDetector;
use crate::node::replica::Replica;
use crate::node::sequencer::Sequencer;
use crate::timing::{BOOTSTRAP_SPACING, POLL_INTERVAL, PROBE_INTERVAL};
use crate::wire::message::{self, Request};
use crate::wire::tags;
use farline_verbs::Outbox;
use farline_verbs::sizes::crowd;
use std::io;
use std::time::Duration;

/// The longest that a founder keeps those who have asked it out of the store, while they are too few for a map.
const GATHERING_MAX: Duration = Duration::from_secs(3);

/// A wait that spreads the requests of so many nodes out.
fn stagger(shared: &mut Shared, nodes: usize) -> Duration {
    if nodes == 0 { Duration::ZERO } else { BOOTSTRAP_SPACING * shared.random.u32(..nodes as u32) }
}

/// Has the store record that the cluster is in use, when this node is its sequencer and a cut has closed.
pub fn record_use(shared: &mut Shared, replica: &mut Replica, store: &mut ConfigStore) {
    let Some(cluster) = replica.map().filter(|map| map.makes_cuts()).map(|map| map.cluster) else { return };
    let is_ready = |it: &mut Sequencer| it.settled_in_epoch().is_some() && !it.is_in_use(shared, cluster);
    if !replica.sequencer().is_some_and(is_ready) {
        return;
    }
    if store.known.map().is_none_or(|map| map.cluster != cluster) {
        store.poll(shared, POLL_INTERVAL);
    } else if store.can_swap(shared.now) {
        store.swap(shared, Configuration { is_unused: false, ..store.known.without_permit() });
    }
}

/// Clears a map that has held nothing and can never serve, since all the holders of some shard have gone.
pub fn give_up_stillborn_map(
    shared: &mut Shared,
    replica: &mut Replica,
    detector: &FailureDetector,
    store: &mut ConfigStore,
) -> io::Result<()> {
    let map = &detector.map;
    let Some(stored) = store.known.opened.as_ref().filter(|it| it.map == *map) else { return Ok(()) };
    // Founders that are out of each other's reach would only draw the same map again. A newcomer may do better.
    let is_newcomer = map.index_of(shared.me.id).is_none();
    let has_gone = |member: &MemberIndex| {
        let observed = &detector.nodes[member.index()];
        observed.seems_to_have_ended() || (is_newcomer && observed.is_lost)
    };
    // No cut closes without every member. So one that has applied at most the first, which a sequencer makes unasked,
    // needs no store to know that nothing is lost.
    let is_empty_member = stored.endings.is_empty()
        && replica.metadata().is_some_and(|it| it.cut <= CutNumber(1) && it.tables.is_empty());
    if (is_empty_member || store.known.is_unused)
        && !store.known.is_in_doubt
        && !custody::has_had_tables(replica)
        && store.can_swap(shared.now)
        && map.shards.iter().any(|placement| placement.holders.iter().all(has_gone))
    {
        tracing::warn!("the first map is of processes that have gone, so the nodes begin again");
        if is_empty_member {
            // Whatever has become of the others, no cut can close from now on.
            replica.seal(shared, map.cluster, map.epoch, map.epoch.next())?;
        }
        let cleared = store.known.cleared_as_unused();
        store.swap(shared, cleared);
    }
    Ok(())
}

#[derive(Debug)]
pub struct Bootstrap {
    /// How many nodes the first map waits for.
    founders: usize,
    may_have_forerunner: bool,
    /// Whether the store's next response is to this node's attempt to become a founder.
    is_enrolling: bool,
    /// The last epoch that had been proposed when it asked a founder to add it.
    has_asked: Option<Epoch>,
    /// Those who have asked this one, and since when the first has waited.
    entrants: Vec<Member>,
    gathering_since: Time,
}

impl Bootstrap {
    pub fn new(&Settings { founders, may_have_forerunner, .. }: &Settings) -> Bootstrap {
        Bootstrap {
            founders,
            may_have_forerunner,
            is_enrolling: false,
            has_asked: None,
            entrants: Vec::new(),
            gathering_since: Time::ZERO,
        }
    }

    fn crowd(&self) -> usize {
        crowd(self.founders)
    }

    pub fn await_first_map(&self, shared: &mut Shared, store: &mut ConfigStore) {
        store.crowd = if self.entrants.is_empty() { self.crowd() } else { 0 };
        let interval = PROBE_INTERVAL + stagger(shared, store.crowd);
        store.poll(shared, interval);
    }

    /// Takes the request of a node that has found no map in the store, and no epoch after `proposed` there or anywhere.
    pub fn take_entrant(&mut self, now: Time, store: &mut ConfigStore, entrant: Member, proposed: Epoch) {
        if store.known.map().is_none()
            && store.known.proposed == proposed
            && self.entrants.len() < self.founders
        {
            if self.entrants.is_empty() {
                (self.gathering_since, store.next_poll) = (now, now);
            }
            self.entrants.push(entrant);
        }
    }

    /// Returns whether it has asked a founder to add this node, which it tries once.
    fn ask_a_founder(&mut self, shared: &mut Shared, store: &mut ConfigStore, outbox: &mut Outbox) -> bool {
        let proposed = store.known.proposed;
        let may_ask = self.crowd() > 0 && self.has_asked != Some(proposed);
        let Some(founder) = store.known.founders.last().filter(|_| may_ask) else { return false };
        let request = Request::Enrol { node: founder.id, entrant: shared.me.clone(), proposed };
        let peer = outbox.peer(founder.address);
        outbox.priority_rpc(peer, tags::tag(purpose::ANNOUNCE, 0, 0), &message::encode(&request));
        self.has_asked = Some(proposed);
        store.next_poll = shared.now + GATHERING_MAX + POLL_INTERVAL + stagger(shared, self.crowd());
        true
    }

    /// The store holds no map. The first must have an epoch above `used`.
    pub fn enrol(&mut self, shared: &mut Shared, store: &mut ConfigStore, outbox: &mut Outbox, used: Epoch) {
        let has_just_tried = std::mem::take(&mut self.is_enrolling);
        let is_done_with = |node: &Member| store.known.founders.iter().any(|it| it.id == node.id);
        self.entrants.retain(|entrant| !is_done_with(entrant));
        let is_enrolled = is_done_with(&shared.me);
        if self.entrants.is_empty()
            && (is_enrolled || (used <= store.known.proposed && self.ask_a_founder(shared, store, outbox)))
        {
            return;
        }
        let rivals = self.crowd().saturating_sub(store.known.founders.len());
        if has_just_tried && rivals > 0 && self.entrants.is_empty() {
            store.next_poll = shared.now + stagger(shared, rivals);
            return;
        }
        let mut configuration =
            if is_enrolled { store.known.clone() } else { store.known.with_founder(&shared.me) };
        configuration.proposed = configuration.proposed.max(used);
        let needed = self.founders;
        for entrant in self.entrants.iter().take(needed.saturating_sub(configuration.founders.len()).max(1)) {
            configuration.add_founder(entrant);
        }
        if configuration.founders.len() >= needed && configuration.is_open_to_founders() {
            // C10: under a cluster that is running, the store may have been emptied, or gone back to when it was cleared.
            if self.may_have_forerunner && !store.has_settled() {
                return;
            }
            configuration.open_first_map(shared.random.u64(..));
        } else if is_enrolled && shared.now < self.gathering_since + GATHERING_MAX {
            return;
        }
        self.is_enrolling = true;
        store.swap(shared, configuration);
    }

    /// The store holds a map. Returns whether this node may be the one that drew it.
    pub fn end(&mut self) -> bool {
        self.entrants.clear();
        std::mem::take(&mut self.is_enrolling)
    }
}
