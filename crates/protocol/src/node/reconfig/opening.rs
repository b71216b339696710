//! Acting on a new map, whether the configuration store shows it or another node sends it.

use super::participant::{announce, tell};
use super::proposal::Proposal;
use super::reasons::Room;
use super::{Reconfiguration, deputies, has_left};
use crate::Time;
use crate::map::{Cause, Configuration, Difference, Map, Opened};
use crate::model::ids::{Epoch, NodeId};
use crate::node::context::Shared;
use crate::node::detector::FailureDetector;
use crate::node::replica::Replica;
use crate::timing::{ABSENCE_WHEN_TOO_SLOW, FAREWELL, OBJECTION_TIME, POLL_INTERVAL};
use crate::wire::message::Request;
use farline_verbs::Outbox;
use farline_verbs::rules::Rule;
use std::io;
use std::net::SocketAddr;
use std::sync::Arc;

impl Reconfiguration {
    /// Acts on a map that another node has sent. Only its own store can move a node to another cluster: the sender may
    /// be left over from one that had the same name and addresses. A first map shows whose it is by naming this node.
    pub fn announced(
        &mut self,
        shared: &mut Shared,
        replica: &mut Replica,
        outbox: &mut Outbox,
        opened: Arc<Opened>,
    ) -> io::Result<()> {
        let names_this_node = opened.map.index_of(shared.me.id).is_some();
        let is_of_one_history = |own: &Arc<Map>| {
            own.cluster == opened.map.cluster && (opened.map.epoch <= own.epoch || opened.descends_from(own))
        };
        if replica.map().map_or(names_this_node, is_of_one_history)
            && self.continuity.takes_word_for(opened.map.epoch)
        {
            // Another node may have seen this one's map in the store before the swap has returned.
            if self.proposal.as_ref().is_some_and(|it| it.epoch == opened.map.epoch) {
                self.spread(outbox, replica.map().map(|old| &**old), &opened);
            }
            return self.opened(shared, replica, outbox, opened);
        }
        self.store.poll(shared, POLL_INTERVAL);
        Ok(())
    }

    /// Acts on what the store has been found to hold.
    pub(super) fn learn(
        &mut self,
        shared: &mut Shared,
        replica: &mut Replica,
        outbox: &mut Outbox,
        intent: Option<(Epoch, Vec<NodeId>)>,
    ) -> io::Result<()> {
        let Configuration { proposed, coordinator, is_unused, is_for_restore, is_in_doubt, .. } =
            self.store.known;
        let may_act = self.custody.review(shared, replica, &mut self.store);
        // A store that has gone back may give the same epoch to another.
        let holds = |epoch| (proposed, coordinator, is_in_doubt) == (epoch, shared.me.id, false) && may_act;
        let intent = intent.filter(|(epoch, _)| holds(*epoch));
        let has_lost_proposal = self.proposal.as_ref().is_some_and(|proposal| !holds(proposal.epoch));
        if !may_act {
            self.end_proposal();
            return Ok(());
        }
        shared.cluster_in_use = self.store.known.map().filter(|_| !is_unused).map(|map| map.cluster);
        shared.is_for_restore = is_for_restore;
        let Some(opened) = self.store.known.opened.clone() else {
            // An operator who clears the store, to restore a checkpoint, brings every node back here.
            let used = self.custody.used(replica);
            self.forgotten = replica.map().map(|map| map.cluster).or(self.forgotten);
            replica.wipe(shared, used)?;
            self.end_proposal();
            self.detector = None;
            self.obstacle = None;
            if self.may_found(shared) {
                self.bootstrap.enrol(shared, &mut self.store, outbox, used);
            }
            return Ok(());
        };
        let (map, old) = (&opened.map, replica.map().cloned());
        if !self.continuity.lets_open(map.epoch) {
            self.end_proposal();
            if self.continuity.is_broken() {
                self.put_in_doubt(shared, replica);
            }
            return Ok(());
        }
        let is_own = self.bootstrap.end() || self.proposal.as_ref().is_some_and(|it| it.epoch == map.epoch);
        let witnesses = map.witnesses().iter().map(|witness| &map.members[witness.index()]);
        if is_own {
            self.spread(outbox, old.as_deref(), &opened);
        } else if old.is_some_and(|old| old.epoch < map.epoch && old.index_of(shared.me.id).is_some()) {
            // Its coordinator may have died before telling anybody. The witnesses pass the news on as they probe.
            announce(outbox, &opened, witnesses.map(|member| member.address));
        }
        self.opened(shared, replica, outbox, Arc::clone(&opened))?;
        if has_lost_proposal {
            self.end_proposal();
        }
        let is_current = replica
            .map()
            .is_some_and(|map| (map.cluster, map.epoch) == (opened.map.cluster, opened.map.epoch));
        if let Some((epoch, given_up)) = intent
            && is_current
        {
            // A witness may have to finish one read, make another, and then swap.
            let unopposed_at = shared.now + OBJECTION_TIME + 3 * self.store.response_time;
            let mut history = self.store.known.history.max(opened.map.history);
            // P14: a salvage changes records without a cut, and may give an undone cut's number to another.
            if !given_up.is_empty()
                && replica.metadata().is_some_and(|it| it.receipt.is_some())
                && Rule::P14.holds()
            {
                history = history.next(shared.random.u64(..));
            }
            self.proposal = Some(Proposal::new(history, epoch, opened, given_up, unopposed_at));
        }
        Ok(())
    }

    /// Tells the members of this node's own map, and those that it leaves out of the `old` one.
    fn spread(&self, outbox: &mut Outbox, old: Option<&Map>, opened: &Arc<Opened>) {
        let map = &opened.map;
        let left_out = old.iter().flat_map(|old| &old.members).filter(|it| map.index_of(it.id).is_none());
        let difference = old.filter(|old| old.is_large()).and_then(|old| Difference::between(old, opened));
        let proposal = self.proposal.as_ref().filter(|_| difference.is_some());
        let (abreast, others): (Vec<_>, Vec<_>) = map
            .members
            .iter()
            .chain(left_out)
            .partition(|it| proposal.is_some_and(|proposal| proposal.has_tail(it.id)));
        if let Some(difference) = difference {
            tell(
                outbox,
                &Request::OpenNext(Box::new(difference)),
                abreast.iter().map(|member| member.address),
            );
        }
        announce(outbox, opened, others.iter().map(|member| member.address));
    }

    /// Acts on a map that the store has recorded.
    fn opened(
        &mut self,
        shared: &mut Shared,
        replica: &mut Replica,
        outbox: &mut Outbox,
        opened: Arc<Opened>,
    ) -> io::Result<()> {
        let (old, map) = (replica.map().cloned(), Arc::clone(&opened.map));
        let counts_on_what_is_gone =
            self.forgotten == Some(map.cluster) && map.index_of(shared.me.id).is_some();
        if counts_on_what_is_gone || !replica.open(shared, outbox, opened)? {
            return Ok(());
        }
        self.forgotten =
            old.as_ref().map(|old| old.cluster).filter(|&it| it != map.cluster).or(self.forgotten);
        self.comeback.end(&self.store.known, outbox);
        self.store.outage = None;
        self.continuity.note_map();
        self.predecessor.take_if(|_| map.index_of(shared.me.id).is_some());
        self.lease.note_map(shared.now, old.as_deref(), &map);
        self.rank = deputies::rank(&map, shared.me.id);
        self.store.crowd = self.rank.map_or(0, |_| map.crowd());
        log_opening(shared, old.as_deref(), &map);
        let was_behind =
            |old: &Arc<Map>| old.index_of(shared.me.id).and_then(|me| old.cause(me)) == Some(Cause::Behind);
        if old.as_ref().is_some_and(was_behind) && map.index_of(shared.me.id).is_none() && map.crowd() > 0 {
            tracing::warn!(wait = ?ABSENCE_WHEN_TOO_SLOW, "this node was too slow, and waits before it joins again");
            self.stays_out_until = shared.now + ABSENCE_WHEN_TOO_SLOW;
        }
        // A drain is only a wish until a map shows it, and those of others may have come first.
        shared.me.draining &= map.refuses_drain(shared.me.id).is_none();
        shared.me.draining |= map.members.iter().any(|member| member.id == shared.me.id && member.draining);
        // An application that was still on its way may have brought a drained node back.
        self.exit_at = has_left(&shared.me, &map).then(|| self.exit_at.unwrap_or(shared.now + FAREWELL));
        self.room = Room::at_opening(replica.metadata());
        // While bootstrapping a large cluster, the next poll may have been put off for long.
        self.store.next_poll = self.store.next_poll.min(shared.now + POLL_INTERVAL);
        let known = self.detector.take().filter(|detector| detector.map.cluster == map.cluster);
        let detector = self.detector.insert(FailureDetector::new(shared.clock.now, map, known));
        self.casting.follow(shared.clock.now, old.as_deref(), detector);
        self.end_proposal();
        self.wanting_since = None;
        self.obstacle = None;
        self.stall.end();
        shared.strain = shared.strain.next(shared.now, old.is_some());
        self.probed_at = shared.clock.now;
        self.next_application = Time::ZERO;
        Ok(())
    }
}

fn log_opening(shared: &Shared, old: Option<&Map>, map: &Map) {
    let only_in = |map: &Map, other: &Map| -> Vec<SocketAddr> {
        map.members
            .iter()
            .filter(|member| other.index_of(member.id).is_none())
            .map(|member| member.address)
            .collect()
    };
    let cause = |map: &Map| map.index_of(shared.me.id).map(|me| map.cause(me));
    match (old.and_then(cause), cause(map)) {
        (Some(_), None) => {
            tracing::warn!(epoch = %map.epoch, draining = shared.me.draining, "this node has been left out of the map")
        }
        (Some(None), Some(Some(cause))) => {
            tracing::warn!(epoch = %map.epoch, reason = cause.name(), "this node trails")
        }
        (Some(Some(_)), Some(None)) => tracing::info!(epoch = %map.epoch, "this node is active again"),
        _ => {}
    }
    let (gone, joined) = old.map(|old| (only_in(old, map), only_in(map, old))).unwrap_or_default();
    let trailing =
        map.indexes().filter_map(|it| Some((map.members[it.index()].address, map.cause(it)?.name())));
    let (trailing, members, under_replicated) =
        (trailing.collect::<Vec<_>>(), map.members.len(), map.short_shards());
    let (rebuilding, may_lag) = (map.is_rebuilding(), map.lagging_max());
    tracing::info!(epoch = %map.epoch, members, ?trailing, ?gone, ?joined, under_replicated, rebuilding, may_lag, "a map has opened");
    if old.is_none() && shared.me.waits_for_all && !map.waits_for_all {
        tracing::warn!("--wait-for-all has no effect, since this cluster was founded without it");
    }
}
