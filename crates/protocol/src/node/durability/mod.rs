//! Finds the cut that is `durable`, by rules P5 to P9 of `docs/design/redo-log.md`. Updates wait for it only just after a recovery (P21).
//!
//! Every node notes its `changes`, hands its disk the newest receipt, and says in its answers what that has synced.
//! The sequencer makes a `survey` of those answers and finds their `coverage`, its `issuer` puts receipts in cuts, and
//! its probes say which is in force. `troubles` has what an operator is told.
//! `waiters` are the clients in `sync`, and `kept` answers those of an earlier cluster.

mod changes;
mod coverage;
mod issuer;
mod kept;
mod survey;
mod troubles;
mod waiters;

pub use kept::tell_kept;

use crate::Time;
use crate::map::Map;
use crate::model::durability::Durability;
use crate::model::ids::{CutNumber, Epoch, NodeId};
use crate::model::reach::{Keep, Origin};
use crate::model::receipt::{Claim, Receipt, Stake};
use crate::node::context::{Shared, purpose};
use crate::node::detector::{Observed, Verdict};
use crate::node::replica::Replica;
use crate::timing::{DISK_LAG_MAX, FLOOR_LAG};
use crate::wire::disks::{Span, Synced, Tidings};
use crate::wire::message::{
    self, MAP_IS_CHANGING, NO_REDO_LOG, Rejection, Request, Response, why_no_updates,
};
use crate::wire::tags;
use changes::Changes;
use farline_verbs::Outbox;
use issuer::Issuer;
use std::sync::Arc;
use survey::Survey;
use waiters::Waiters;

/// What a node knows of the receipts of one cluster.
#[derive(Debug, Default)]
pub struct Receipts {
    origin: Origin,
    changes: Changes,
    /// The newest that it has had, in a cut or from the sequencer.
    receipt: Option<Arc<Receipt>>,
    /// The last epoch in whose metadata it has looked for one.
    looked_in: Option<Epoch>,
    /// What it was last told, or has found as the sequencer. So `durable` does not begin again at each failover.
    tidings: Tidings,
    issuer: Option<Issuer>,
    pub waiters: Waiters,
}

fn origin_of(map: &Map) -> Origin {
    Origin { cluster: map.cluster, history: map.history }
}

impl Receipts {
    /// Forgets what it knew of another cluster or history than that of `map`.
    fn follow(&mut self, map: &Map) {
        let origin = origin_of(map);
        if origin != self.origin {
            *self = Receipts { origin, waiters: std::mem::take(&mut self.waiters), ..Receipts::default() };
        }
    }

    /// Takes a receipt that the sequencer of `map` has made or inherited.
    pub fn take(&mut self, map: &Map, receipt: &Arc<Receipt>) {
        self.follow(map);
        if self.receipt.as_ref().is_none_or(|known| known.number < receipt.number) {
            self.receipt = Some(Arc::clone(receipt));
        }
    }

    /// Takes the word of the sequencer of `map`. A claim that is out of date only keeps more.
    pub fn hear(&mut self, map: &Map, Tidings { claim, durable, wanted }: Tidings) {
        self.follow(map);
        let known = self.tidings;
        self.tidings = Tidings {
            claim: claim.or(known.claim),
            durable: durable.max(known.durable),
            wanted: wanted.max(known.wanted),
        };
    }

    /// What its probes are to say, if it is the sequencer.
    pub fn tidings(&self) -> Option<Tidings> {
        self.issuer.as_ref().map(|_| self.tidings)
    }

    /// What its answer to a probe says, if it keeps a log. It answers under its own `map`, and in full only to the sequencer.
    pub fn answer(&self, shared: &Shared, map: Option<&Map>, is_in_full: bool) -> Option<Synced> {
        let feed = shared.feed.as_ref()?;
        let released = map.map_or(Vec::new(), |map| self.released(map));
        let Some(origin) = map.filter(|_| is_in_full).map(origin_of) else {
            return Some(Synced { released, ..Synced::default() });
        };
        let known = Some(self).filter(|_| self.origin == origin);
        let is_ours =
            |&(first, _): &_| known.and_then(|it| it.receipt.as_ref()).is_some_and(|it| it.origin == first);
        let in_force = known.and_then(|it| it.tidings.claim?.cut).unwrap_or_default();
        Some(Synced {
            history: origin.history,
            disk: feed.label().map(|it| it.disk),
            receipt: feed.label().and_then(|it| it.receipt).filter(is_ours).map(|(_, number)| number),
            spans: Span::list(feed.reaches().iter().filter(|_| feed.origin() == origin), in_force),
            floor: feed.wanted_floor().filter(|_| feed.origin() == origin),
            trouble: feed.trouble(shared.now),
            released,
        })
    }

    /// P6: a node that has just joined has no receipt yet, which does not mean that nobody is enrolled.
    fn released(&self, map: &Map) -> Vec<NodeId> {
        if (self.origin, self.looked_in) != (origin_of(map), Some(map.epoch)) {
            return Vec::new();
        }
        let rolls = || self.receipt.iter().flat_map(|it| [&it.roll, &it.former]);
        let is_enrolled = |address| rolls().flat_map(|roll| roll.disks()).any(|it| it.address == address);
        map.members.iter().filter(|it| it.draining && !is_enrolled(it.address)).map(|it| it.id).collect()
    }

    /// `nodes` are those that it has probed. The cluster has `released` so much of others (P18).
    pub fn tick(
        &mut self,
        shared: &mut Shared,
        replica: &mut Replica,
        nodes: &[Observed],
        released: impl Iterator<Item = Stake>,
        outbox: &mut Outbox,
    ) {
        let Some(map) = replica.map().cloned() else { return };
        self.follow(&map);
        if let Some(metadata) = replica.metadata() {
            self.changes.note(shared.now, &map, metadata);
            metadata.receipt.iter().for_each(|receipt| self.take(&map, receipt));
            self.looked_in = replica.has_metadata().then_some(map.epoch);
        }
        let floor_lag = shared.feed.as_ref().map_or(FLOOR_LAG, |feed| feed.floor_lag());
        self.changes.age(shared.now.saturating_sub(floor_lag), self.tidings.durable);
        // P18: a receipt makes the disks stand for a cluster, so one that may yet be cleared as unused has none.
        let sequencer = replica.sequencer().filter(|it| it.is_in_use(shared, map.cluster));
        let closed = sequencer.and_then(|sequencer| sequencer.closed_in_epoch());
        self.issuer.take_if(|issuer| issuer.epoch != map.epoch || closed.is_none());
        if let Some(closed) = closed {
            self.lead(shared.now, floor_lag, replica, &Survey { map: &map, nodes, closed }, outbox);
        }
        let (mut waiters, now) = (std::mem::take(&mut self.waiters), shared.now);
        waiters.give_up_if(|| closed.is_some_and(|closed| Survey { map: &map, nodes, closed }.has_no_log()));
        waiters.answer(shared, (self.origin, self.issuer.as_ref().and_then(|it| it.proven)), |cut| {
            match closed {
                Some(closed) => self.explain(now, &Survey { map: &map, nodes, closed }, cut),
                None if map.makes_cuts() => Response::NotNow(MAP_IS_CHANGING.into()),
                None => Response::NotNow(why_no_updates(&map)),
            }
        });
        self.waiters = waiters;
        if let Some(feed) = &mut shared.feed {
            feed.want(self.tidings.wanted);
            feed.instruct(self.receipt.as_ref(), released, self.keep());
        }
    }

    /// P8: what the disk must go on reaching, if that is known.
    fn keep(&self) -> Option<Keep> {
        let (Claim { cut, floor }, origin) = (self.tidings.claim?, self.origin);
        let receipt = self.receipt.as_ref().filter(|it| it.made_in() == origin)?;
        let kept =
            receipt.earlier.last().map(|&(_, kept)| kept).filter(|&kept| cut.is_some_and(|cut| cut <= kept));
        Some(Keep { origin, cut, floor, inherited: kept.map(|kept| (receipt.origin_of_cut(kept), kept)) })
    }

    /// The sequencer's part.
    fn lead(
        &mut self,
        now: Time,
        floor_lag: Time,
        replica: &mut Replica,
        survey: &Survey,
        outbox: &mut Outbox,
    ) {
        let issuer = self.issuer.get_or_insert_with(|| Issuer::new(survey.map.epoch));
        let (last, tidings) = (replica.metadata().and_then(|it| it.receipt.clone()), &mut self.tidings);
        issuer.asked = issuer.asked.max(self.waiters.last(self.origin).map(|cut| cut.min(survey.closed)));
        if let Some(last) = &last {
            issuer.confirm(now, survey, last, tidings);
            issuer.prove(survey, last, &self.changes, tidings.claim);
            if issuer.take_turn_to_send(now) {
                send(survey, last, outbox);
            }
        }
        // P7: later cuts that have changed nothing are as safe as the receipt's, while the members' disks still have that.
        // No disk has been asked, so `sync` does not go by this.
        let unchanged = replica.metadata().map(|it| it.cut.min(survey.closed));
        let claimed = tidings.claim.and_then(|it| it.cut).filter(|&cut| Some(cut) <= tidings.durable);
        if tidings.durable < unchanged
            && claimed.is_some_and(|cut| cut >= self.changes.latest && survey.coverage(None).covers(cut))
        {
            tidings.durable = unchanged;
        }
        tidings.wanted = tidings.wanted.max(self.changes.latest);
        let issue =
            issuer.issue((now, floor_lag), survey, last.as_deref(), &self.changes, &mut tidings.wanted);
        let is_mending = replica.metadata().is_some_and(|it| it.is_mending);
        let sequencer = replica.sequencer().expect("only the sequencer leads");
        // P21: the copies are waited for as long as they are being made. The disks are waited for unless they cannot
        // succeed, because one is bad, or because a copy has no room.
        let is_vain = || survey.has_bad_disk() || issuer.waited(now) >= DISK_LAG_MAX;
        sequencer.is_mended = is_mending
            && match survey.map.short_shards() {
                0 => tidings.durable.is_some() || is_vain(),
                _ => !survey.map.is_rebuilding(),
            };
        tidings.durable.into_iter().for_each(|durable| sequencer.publish_durable(durable));
        issue.into_iter().for_each(|issue| sequencer.issue(issue));
    }

    /// The receipt, if it has long been waiting to come into force.
    fn awaited(&self, now: Time) -> Option<&Receipt> {
        self.receipt
            .as_deref()
            .filter(|_| self.issuer.as_ref().is_some_and(|it| it.waited(now) >= DISK_LAG_MAX))
    }

    /// What a client is told while its `cut` is not durable.
    fn explain(&self, now: Time, survey: &Survey, cut: CutNumber) -> Response {
        if survey.has_no_log() {
            return Response::Rejected(Rejection::Invalid(NO_REDO_LOG.into()));
        }
        let fresh = self.issuer.as_ref().and_then(|it| it.proving).map(|(number, _)| number);
        Response::NotDurable(survey.wait(cut.min(self.changes.latest), self.awaited(now), fresh))
    }

    /// How the disks stand, if it is the sequencer and any member keeps a log.
    pub fn standing(&self, now: Time, replica: &mut Replica, nodes: &[Observed]) -> Option<Durability> {
        let (issuer, closed) = (self.issuer.as_ref()?, replica.sequencer()?.closed_in_epoch()?);
        let (survey, durable) = (Survey { map: replica.map()?, nodes, closed }, self.tidings.durable);
        survey.members().find_map(|(_, node)| survey.synced(node))?;
        let (due, awaited) =
            (self.changes.latest_before(now.saturating_sub(DISK_LAG_MAX)), self.awaited(now));
        // A disk that has gone or lost its chains leaves `durable` behind, though nothing may have changed.
        let exposed = issuer.uncovered_for(now);
        let is_held_up = due > durable || exposed >= DISK_LAG_MAX;
        Some(Durability {
            closed: closed.0,
            durable: durable.map(|cut| cut.0),
            has_saved: self.receipt.as_ref().is_some_and(|it| it.claim.cut.is_some()),
            behind_seconds: self.changes.age_after(now, durable).max(exposed).as_secs_f64(),
            holdup: due.filter(|_| is_held_up).map(|due| survey.holdup(due, awaited, None)),
            troubled_disks: survey.troubled_disks(due, awaited.map(|it| it.number)),
        })
    }
}

/// Sends a receipt to the nodes that respond and lack it. Their answers to probes will show what has come of that.
fn send(survey: &Survey, receipt: &Arc<Receipt>, outbox: &mut Outbox) {
    let message = message::encode(&Request::Receipt(survey.map.cluster, Arc::clone(receipt)));
    for node in survey.nodes.iter().filter(|node| node.verdict < Verdict::Silent) {
        if survey.synced(node).is_some_and(|it| it.receipt < Some(receipt.number)) {
            let peer = outbox.peer(node.member.address);
            outbox.priority_rpc(peer, tags::tag(purpose::ANNOUNCE, 0, 0), &message);
        }
    }
}
