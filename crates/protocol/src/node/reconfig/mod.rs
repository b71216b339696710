//! Reconfiguration: keeps the map true.
//!
//! The witnesses watch the cluster, and so does any member that no witness has probed for a while (`watching`, `deputies`). Such a
//! *monitor* asks `selection` who should be active, and `reasons` whether that takes a new map. It then waits for its turn
//! (`turns`), takes the next epoch in the configuration `store` (`proposing`), and takes the `proposal` through its steps,
//! which in a `salvage` include a `rescue`. Every node acts on the result in `opening`, and answers probes in `reports`.
//!
//! `casting` finds the steadiest members for the roles that everybody waits for. `bootstrap` draws the first map, `summons` and `comeback` that after a power cut, and `takeover` is about following one whose witnesses are all gone.
//! `custody` keeps the map when the store loses it, and `continuity` says when that could not have gone unseen.
//! `lease` ends the reads of witnesses that have been given up. A healthy cluster needs the store only for changes, and so serves without it.

mod bootstrap;
mod casting;
mod comeback;
mod continuity;
mod custody;
mod deputies;
mod draft;
mod footprint;
mod lease;
mod opening;
mod participant;
mod proposal;
mod proposing;
mod reasons;
mod reports;
mod rescue;
mod salvage;
mod selection;
mod severance;
mod stall;
mod store;
mod summons;
mod tail;
mod takeover;
mod turns;
mod watching;

use crate::Time;
use crate::map::{Configuration, Map, Member, Predecessor};
use crate::model::ids::{Epoch, NodeId, ShardId};
use crate::node::context::{Effect, Settings, Shared, purpose};
use crate::node::detector::FailureDetector;
use crate::node::durability::Receipts;
use crate::node::replica::Replica;
use crate::timing::{LONG_STORE_OUTAGE, POLL_INTERVAL, TICK};
use crate::wire::message::Response;
use crate::wire::tags::Label;
use bootstrap::Bootstrap;
use casting::Casting;
use continuity::Continuity;
pub use continuity::StoreCheck;
use custody::Custody;
use farline_verbs::{Fault, Outbox};
use lease::Lease;
use proposal::Proposal;
use reasons::Room;
use selection::View;
use stall::Stall;
use std::io;
use std::net::SocketAddr;
use store::ConfigStore;

#[derive(Debug)]
pub struct Reconfiguration {
    bootstrap: Bootstrap,
    store: ConfigStore,
    pub comeback: comeback::Comeback,
    custody: Custody,
    continuity: Continuity,
    predecessor: Option<Predecessor>,
    lease: Lease,
    casting: Casting,
    /// They travel with the probes.
    pub receipts: Receipts,
    /// The cluster whose records this node has last dropped. No map of that may count on them.
    forgotten: Option<u64>,
    /// Present when this node knows of a map.
    detector: Option<FailureDetector>,
    /// Whether it acts on what the detector finds.
    is_monitor: bool,
    /// Its [`deputies::rank`] in its map.
    rank: Option<u16>,
    /// The epoch that this node is asking the store for, and the members that an operator has given up.
    intent: Option<(Epoch, Vec<NodeId>)>,
    proposal: Option<Proposal>,
    /// The shards that the last order for a salvage has spared.
    spared: Vec<ShardId>,
    /// Whether anything has happened that may take the proposal further.
    has_news: bool,
    /// Whether the proposal is only waiting for nodes that respond.
    is_proposing: bool,
    /// Since when this node has wanted a new map.
    wanting_since: Option<Time>,
    /// Why no map can follow this one, as this node or a witness has found.
    obstacle: Option<String>,
    stall: Stall,
    /// When a witness last probed this node, by the clock that skips its own pauses.
    probed_at: Time,
    /// The same, if those count that may be unable to change the map, unless that is long ago.
    heard_witness_at: Option<Time>,
    /// By the same clock, until when it probes because its own work has been stalled.
    probes_until: Time,
    /// And until when it is a monitor because a witness is too far away to judge.
    judges_until: Time,
    room: Room,
    next_tick: Time,
    next_application: Time,
    /// Until when it applies only if its room is needed, since a crowd has dropped it for being too slow.
    stays_out_until: Time,
    exit_at: Option<Time>,
}

impl Reconfiguration {
    pub fn new(settings: &Settings) -> Reconfiguration {
        Reconfiguration {
            bootstrap: Bootstrap::new(settings),
            store: ConfigStore::default(),
            comeback: comeback::Comeback::default(),
            custody: Custody::default(),
            continuity: Continuity::default(),
            predecessor: settings.predecessor,
            lease: Lease::default(),
            casting: Casting::default(),
            receipts: Receipts::default(),
            forgotten: None,
            detector: None,
            is_monitor: false,
            rank: None,
            intent: None,
            proposal: None,
            has_news: false,
            is_proposing: false,
            spared: Vec::new(),
            wanting_since: None,
            obstacle: None,
            stall: Stall::default(),
            probed_at: Time::ZERO,
            heard_witness_at: None,
            probes_until: Time::ZERO,
            judges_until: Time::ZERO,
            room: Room::default(),
            next_tick: Time::ZERO,
            next_application: Time::ZERO,
            stays_out_until: Time::ZERO,
            exit_at: None,
        }
    }

    pub fn obstacle(&self) -> Option<String> {
        self.obstacle.clone()
    }

    pub fn stall(&self) -> Option<String> {
        self.stall.reason()
    }

    pub fn store_trouble(&self, now: Time) -> Option<String> {
        self.custody.reason(now).or_else(|| self.why_kept_out())
    }

    /// Whether the cluster, or this node's own work, waits for something that no map has cured.
    pub fn is_held_up(&self, now: Time) -> bool {
        self.obstacle.is_some() || self.stall.is_found() || now < self.probes_until
    }

    /// Whether a large cluster is changing its map, and this node can count on being told of the next.
    pub fn expects_map(&self, replica: &Replica, is_witness: bool) -> bool {
        replica.is_sealed()
            && (is_witness || !self.is_monitor || self.heard_witness_at.is_some() || self.proposal.is_some())
            && self.obstacle.is_none()
            && replica.map().is_some_and(|map| map.is_large())
    }

    pub fn is_in_crowd(&self) -> bool {
        self.store.crowd > 0 && self.proposal.is_none()
    }

    pub fn take_entrant(&mut self, now: Time, entrant: Member, proposed: Epoch) {
        self.bootstrap.take_entrant(now, &mut self.store, entrant, proposed);
    }

    pub fn shut_to(&self) -> &[SocketAddr] {
        self.detector.as_ref().map_or(&[], |detector| &detector.shut_to)
    }

    pub fn controls(&self, shared: &Shared) -> Vec<SocketAddr> {
        self.detector.as_ref().map_or_else(Vec::new, |detector| detector.controls(shared))
    }

    pub fn config_store_holds(&mut self, configuration: Option<Configuration>) {
        self.store.on_response(configuration);
    }

    pub fn config_store_checked(&mut self, check: StoreCheck) {
        self.continuity.on_check(check);
    }

    pub fn check_config_store(&mut self) {
        self.continuity.is_check_due = true;
    }

    /// A check takes time, so it is made only where a change of map or a read may come to wait for it.
    pub fn wants_store_check(&self, shared: &Shared, replica: &Replica) -> bool {
        let may_need_it = |detector: &FailureDetector| {
            let view = View::new(shared.clock.now, detector, replica.floor);
            ((self.intent.is_some() || self.proposal.is_some()) && detector.map.has_few_machines())
                || view.may_be_left_behind()
        };
        self.continuity.wants_check()
            || shared.vouchers.are_awaited()
            || (self.is_monitor && !self.is_in_crowd() && self.detector.as_ref().is_some_and(may_need_it))
    }

    pub fn read_config_store(&mut self, shared: &mut Shared, replica: &Replica) {
        self.store.poll_promptly(shared, POLL_INTERVAL);
        self.custody.note_request(&self.store, replica);
    }

    pub fn on_response(&mut self, shared: &Shared, label: Label, response: Result<Option<Response>, Fault>) {
        match (label.purpose, &mut self.detector, &mut self.proposal) {
            (purpose::COMEBACK, ..) => {
                self.comeback.on_response(shared.clock.now, label, response.ok().flatten())
            }
            (purpose::PROBE, Some(detector), _) => detector.on_response(shared, label, response),
            (purpose::PROPOSAL | purpose::RESCUE, _, Some(proposal)) => {
                proposal.on_response(label, response.ok().flatten());
                self.has_news = true;
            }
            _ => {}
        }
    }

    fn end_proposal(&mut self) {
        self.proposal = None;
        self.is_proposing = false;
    }

    pub fn drive(
        &mut self,
        shared: &mut Shared,
        replica: &mut Replica,
        outbox: &mut Outbox,
    ) -> io::Result<()> {
        self.lease.note_seal(shared.now, replica.sealed);
        if let Some(is_reached) = self.store.take_response(shared.now) {
            let intent = self.intent.take();
            if is_reached {
                let own = replica.map().map(|map| &**map);
                let had_break = self.continuity.note_response(shared.now, &self.store.known, own);
                if had_break {
                    // It may have forgotten a map of that very epoch.
                    self.end_proposal();
                    self.custody.note_doubt(shared.now, None);
                    self.store.outage = Some(LONG_STORE_OUTAGE);
                }
                self.learn(shared, replica, outbox, intent.filter(|_| !had_break))?;
                if replica.map().is_none_or(|map| map.index_of(shared.me.id).is_none()) {
                    self.continuity.forget_break();
                }
                let is_small = replica.map().is_some_and(|map| map.has_few_machines());
                if self.continuity.is_broken() && self.store.known.is_in_doubt && is_small {
                    self.put_in_doubt(shared, replica);
                }
                self.settle_doubt(shared, replica);
                let may_vouch = self.may_rely_on_store(shared, replica) && self.may_vouch(shared);
                self.store.vouch_for(shared, replica.map().filter(|_| may_vouch));
            } else {
                self.custody.note_failure();
                self.continuity.has_sent_doubt = false;
                self.stall.note_store_trouble("the configuration store cannot be used");
            }
            self.next_tick = Time::ZERO;
        }
        if self.exit_at.is_some_and(|moment| shared.is_due(moment)) {
            shared.effects.push_back(Effect::Exit);
        }
        if shared.is_due(self.next_tick) {
            self.next_tick = shared.now + TICK;
            shared.is_due(self.next_tick);
            if let Some(detector) = self.detector.as_ref().filter(|_| self.obstacle.is_some()) {
                bootstrap::give_up_stillborn_map(shared, replica, detector, &mut self.store)?;
            }
            self.tick(shared, replica, outbox);
            bootstrap::record_use(shared, replica, &mut self.store);
            self.drive_comeback(shared, replica, outbox);
            self.stall.tick(shared.clock.now);
            self.has_news = true;
        }
        if std::mem::take(&mut self.has_news) {
            self.pursue_proposal(shared, replica, outbox);
        }
        shared.leased_until = self.lease.readable_until(shared.now);
        // This comes last, so that however many reads wait for it, a swap gets its turn.
        self.store.read_if_needed(shared);
        self.custody.note_request(&self.store, replica);
        Ok(())
    }
}

/// Whether a node that was asked to drain may end. It stays while the map has an earlier process at its address,
/// since only its responses show that that one has ended.
fn has_left(me: &Member, map: &Map) -> bool {
    me.draining && map.members.iter().all(|member| member.address != me.address)
}
