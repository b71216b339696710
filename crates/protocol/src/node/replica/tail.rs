//! A sealed member's part in ending an epoch in which members may lag: it stores the tail, applies it, and gives or takes
//! copies of its chunks (E6).

use super::{LOG_RESPONSE_BYTES, Membership, Replica, not_now};
use crate::map::{Base, CopyReport, Inventory};
use crate::model::ids::{CutNumber, Epoch};
use crate::model::metadata::Cut;
use crate::node::context::{RpcId, Shared};
use crate::node::recovery::tail_copy::{Source, TailCopies};
use crate::wire::message::Response;
use crate::wire::tail::{Errand, Mark, Reach, TailRequest, TailResponse};
use farline_verbs::Outbox;
use std::ops::Range;

impl Membership {
    fn reach(&self) -> Reach {
        let applied = self.applier.metadata.cut;
        Reach { stored: self.applier.tail.latest().map_or(applied, |cut| cut.number), applied }
    }

    /// Has its serving replicas count as having only what they have applied.
    pub(super) fn list_replicas_as_behind(&self, inventory: &mut Inventory) {
        let (map, applied) = (&self.role.map, self.applier.metadata.cut);
        for shard in map.shard_ids() {
            if let Some(since) = map.placement(shard).since_of(self.role.me)
                && let Err(place) = inventory.copies.binary_search_by_key(&shard, |copy| copy.shard)
            {
                let (base, is_caught_up, old_base) = (Base::Complete, false, None);
                inventory
                    .copies
                    .insert(place, CopyReport { shard, base, applied, since, is_caught_up, old_base });
            }
        }
    }
}

impl Replica {
    /// Whether it has been told to apply the tail, and has long lacked entries of its next cut.
    pub fn is_behind(&self) -> bool {
        self.levelling.is_behind
    }

    /// `None` means that the response comes later.
    pub fn respond_about_tail(
        &mut self,
        shared: &mut Shared,
        rpc: RpcId,
        request: TailRequest,
    ) -> Option<Response> {
        match request {
            TailRequest::Take { epoch, .. } | TailRequest::Copy { epoch, .. }
                if !self.is_sealed_for(epoch) =>
            {
                Some(not_now("a later step has come first"))
            }
            TailRequest::Take { cuts, committed, .. } => self.take_tail(shared, rpc, cuts, committed),
            TailRequest::Copy { unsettled, errands, .. } => self.copy_tail(shared, rpc, unsettled, errands),
            TailRequest::Give { map, unsettled, marks } => Some(self.give_tail(map, unsettled, &marks)),
        }
    }

    fn take_tail(
        &mut self,
        shared: &mut Shared,
        rpc: RpcId,
        cuts: Vec<Cut>,
        committed: Option<CutNumber>,
    ) -> Option<Response> {
        let may_lag = |it: &&mut Membership| it.role.is_active && it.role.lagging_max > 0;
        let Some(membership) = self.membership.as_mut().filter(may_lag) else {
            return Some(not_now("the node has no tail"));
        };
        if !cuts.into_iter().all(|cut| membership.applier.store(&membership.role, cut))
            || committed > Some(membership.reach().stored)
        {
            return Some(not_now("those cuts do not follow from what the node has"));
        }
        let Some(last) = committed else {
            return Some(Response::Tail(TailResponse::Reached(membership.reach())));
        };
        if last > membership.applier.metadata.cut.next() {
            tracing::debug!("applying a tail of several cuts");
        }
        membership.applier.commit(last);
        self.levelling.await_cut(shared, rpc, last);
        None
    }

    fn copy_tail(
        &mut self,
        shared: &mut Shared,
        rpc: RpcId,
        unsettled: Range<CutNumber>,
        errands: Vec<Errand>,
    ) -> Option<Response> {
        let is_sound = |members: usize, errand: &Errand| {
            !errand.sources.is_empty() && errand.sources.iter().all(|it| it.index() < members)
        };
        let Some(map) = self.map().filter(|map| errands.iter().all(|it| is_sound(map.members.len(), it)))
        else {
            return Some(not_now("the node does not know those members"));
        };
        let of = (map.epoch, unsettled);
        if let Some(mut outdated) = self.tail_copies.take_if(|copies| copies.of != of) {
            outdated.give_up(shared);
        }
        self.tail_copies.get_or_insert_with(|| TailCopies::new(of)).order(shared, rpc, errands);
        None
    }

    fn give_tail(
        &mut self,
        (cluster, epoch): (u64, Epoch),
        unsettled: Range<CutNumber>,
        marks: &[Mark],
    ) -> Response {
        let is_sealed = self.is_sealed();
        let is_level = |it: &&mut Membership| {
            is_sealed && it.applier.metadata.cut == unsettled.end && !it.applier.is_applying()
        };
        let Some(Membership { role, log, images, applier, .. }) = self.under(cluster, epoch).filter(is_level)
        else {
            return not_now("the node has not stopped at that cut");
        };
        let source = Source { role, log, images, tables: &applier.tables, unsettled };
        match source.give(marks, LOG_RESPONSE_BYTES as usize) {
            Some(parts) => Response::Tail(TailResponse::Given(parts)),
            None => not_now("the node has no such chunks"),
        }
    }

    pub(super) fn drive_tail(&mut self, shared: &mut Shared, outbox: &mut Outbox) {
        if let Some((copies, opened)) = self.tail_copies.as_mut().zip(self.opened.as_ref()) {
            copies.drive(shared, &opened.map, outbox);
        }
        if let Some(membership) = &self.membership {
            self.levelling.follow(shared, membership.reach(), membership.applier.lacks_posts());
        }
    }

    /// Ends all that an earlier proposal has had it begin. The copies that it has made stay.
    pub(super) fn leave_tail(&mut self, shared: &mut Shared) {
        std::mem::take(&mut self.levelling).give_up(shared);
        self.tail_copies.iter_mut().for_each(|copies| copies.give_up(shared));
    }
}
