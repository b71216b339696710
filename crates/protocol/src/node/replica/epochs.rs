//! A member's part in a change of map: Seal, Settle and Open.
//!
//! Nothing is applied that could still be lost (C2), and nothing is given up, before the configuration store has recorded the
//! new map. So a proposal may fail at any step. A member that was away finds in that record how the epochs which it missed have ended.

use super::{Membership, Replica, not_now};
use crate::map::{Ending, Map, Opened};
use crate::model::ids::{CutNumber, Epoch};
use crate::model::metadata::{Cut, Metadata};
use crate::model::rescued::Rescued;
use crate::node::applier::Applier;
use crate::node::context::{Role, Shared};
use crate::node::recovery::images::Images;
use crate::node::recovery::log::Log;
use crate::node::recovery::{Past, Recovery};
use crate::wire::layout::{CONTROL, HISTORY, INBOXES, OUTCOMES};
use crate::wire::message::{Response, Sealed, Status};
use farline_verbs::Outbox;
use farline_verbs::rules::Rule;
use std::io;
use std::sync::Arc;

impl Membership {
    fn finish_cuts(&mut self, shared: &mut Shared) -> io::Result<()> {
        while self.applier.is_applying() {
            if !self.step(shared)? && self.applier.lacks_posts() {
                break;
            }
        }
        Ok(())
    }

    /// Applies and logs the last cut of its epoch from its inboxes (C5), and returns the last cut that its replicas have had.
    fn end_epoch(&mut self, shared: &mut Shared, ending: Option<&Ending>) -> io::Result<CutNumber> {
        let mut without_events = None;
        if let Some(Ending { last: Some(cut), is_abridged, .. }) = ending.filter(|_| self.role.is_active) {
            if self.applier.tail.latest().is_none_or(|had| had.number < cut.number)
                && cut.number > self.applier.metadata.cut
            {
                tracing::info!(cut = %cut.number, "applying the last cut of an epoch that ended without this node");
                let previewed = self.previewed.take_if(|previewed| previewed.number == cut.number);
                if *is_abridged && previewed.is_none() {
                    without_events = Some(self.applier.metadata.clone());
                }
                self.applier.store(&self.role, previewed.unwrap_or_else(|| cut.clone()));
            }
            self.applier.commit(cut.number);
            self.finish_cuts(shared)?;
        }
        // R4: without a post, its replicas stay where they are. They then need the log, or to be copied again.
        let applied = self.applier.metadata.cut;
        self.applier.end_epoch();
        self.images.release_all();
        // It would be wrong to pass that off as the metadata after the last cut.
        if let Some(before) = without_events {
            self.applier.metadata = before;
        }
        Ok(applied)
    }
}

impl Replica {
    /// R10: revokes every key, stops the sequencer, and finishes the cut that it is applying.
    fn stop(&mut self, shared: &mut Shared) -> io::Result<()> {
        if Rule::R10.holds() {
            self.memory.revoke_all();
        }
        self.leave_tail(shared);
        let Some(membership) = &mut self.membership else { return Ok(()) };
        if let Some(serving) = membership.serving.take() {
            let callers = serving.foresight.into_callers().chain(serving.acknowledgements.into_callers());
            for rpc in serving.awaiting.into_iter().map(|(rpc, _)| rpc).chain(callers) {
                shared.respond(rpc, &not_now("the node has been sealed"));
            }
            if let Some(sequencer) = serving.sequencer {
                self.legacy = Some(sequencer.resign(shared, &membership.role));
                shared.time_cuts_under(&membership.role.map);
            }
        }
        membership.applier.grants_keys = false;
        membership.applier.tail.stop_after_this_cut();
        membership.finish_cuts(shared)?;
        if membership.role.lagging_max > 0 {
            // E14: what it reports as applied must stand, even if the entries of its next cut come after all.
            membership.applier.tail.stop_before_this_cut();
        }
        membership.images.date_reserved(membership.role.map.began, membership.applier.metadata.cut);
        Ok(())
    }

    /// Stops taking part in the epoch `base`, for the sake of a later one.
    pub fn seal(&mut self, shared: &mut Shared, cluster: u64, base: Epoch, epoch: Epoch) -> io::Result<()> {
        if self.map().is_some_and(|map| (map.cluster, map.epoch) == (cluster, base)) && epoch > self.sealed {
            tracing::info!(%epoch, "sealed");
            shared.strain.note_seal(shared.now);
            self.sealed = epoch;
            self.stop(shared)?;
        }
        Ok(())
    }

    /// Its response to a seal, for a coordinator that has the cuts up to the one that is `known`.
    pub fn report(&self, status: Status, known: CutNumber) -> Sealed {
        let last = self.held_cut().map(|cut| cut.number);
        Sealed {
            status,
            last,
            applied: self.metadata().map_or(CutNumber(0), |metadata| metadata.cut),
            cuts: self.held_cuts().filter(|cut| cut.number > known).cloned().collect(),
        }
    }

    /// Takes what it lacks in order to be active in `epoch`: the last `cut` of the old one, or else the `metadata`.
    pub fn settle(&mut self, epoch: Epoch, cut: Option<Cut>, metadata: Option<Metadata>) -> Response {
        if !self.is_sealed_for(epoch) {
            return not_now("a later step has come first");
        }
        if let Some(mut metadata) = metadata.filter(|it| self.map().is_some_and(|map| it.suits(map))) {
            if !metadata.rescued.complete_from(&self.rescued) {
                return not_now("the node lacks the names of the rescued records");
            }
            self.settled = Some((epoch, metadata));
            return Response::Done;
        }
        let active = self.membership.as_mut().filter(|membership| membership.role.is_active);
        match active.zip(cut).map(|(it, cut)| it.applier.store(&it.role, cut)) {
            Some(true) => Response::Done,
            _ => not_now("that cut does not follow from what the node has applied"),
        }
    }

    /// Acts on a map that the configuration store has recorded, and returns whether it was news.
    pub fn open(
        &mut self,
        shared: &mut Shared,
        outbox: &mut Outbox,
        opened: Arc<Opened>,
    ) -> io::Result<bool> {
        let (map, old) = (&opened.map, self.map());
        let is_same_cluster = old.is_none_or(|old| old.cluster == map.cluster);
        let fits = |old: &Arc<Map>| !is_same_cluster || old.shards.len() == map.shards.len();
        if map.epoch <= self.wiped
            || old.is_some_and(|old| old.epoch >= map.epoch || !fits(old))
            || !opened.is_sound()
        {
            return Ok(false);
        }
        self.stop(shared)?;
        // It was meant for a proposal that failed, and whose last cut has been lost.
        self.settled.take_if(|(_, metadata)| metadata.cut > map.began);
        let me = map.index_of(shared.me.id);
        let has_applied_more = self.metadata().is_some_and(|metadata| metadata.cut > map.began);
        if has_applied_more && is_same_cluster && me.is_some() && Rule::C2.holds() {
            // By C2 no true map says so. The node stays as it is, sealed, and serves nothing.
            tracing::error!(epoch = %map.epoch, "refusing a map that leaves out a cut which this node has applied");
            self.sealed = self.sealed.max(map.epoch);
            return Ok(false);
        }
        self.legacy.take_if(|_| me != Some(map.sequencer()));
        if me.is_none() || !is_same_cluster {
            self.give_up_everything(shared);
        }
        let has_adopted = self.adopt_loaded(shared, outbox, map)?;
        if let Some(me) = me.filter(|_| !has_adopted) {
            self.adopt(shared, Role::new(Arc::clone(map), me, outbox), &opened.endings)?;
        }
        (self.settled, self.tail_copies, self.rescued) = (None, None, Rescued::default());
        self.sealed = self.sealed.max(map.epoch);
        self.opened = Some(opened);
        self.serve_if_ready(shared)?;
        Ok(true)
    }

    pub(super) fn adopt(&mut self, shared: &mut Shared, role: Role, endings: &[Ending]) -> io::Result<()> {
        let (old_role, applied, mut applier, mut log, mut images, mut recovery) = match self.membership.take()
        {
            Some(mut old) => {
                let applied =
                    old.end_epoch(shared, endings.iter().find(|it| it.epoch == old.role.map.epoch))?;
                old.note_resting(self.settings.log_bytes);
                (Some(old.role), applied, old.applier, old.log, old.images, old.recovery)
            }
            None => {
                let applier = Applier::new(&self.memory, &self.settings, role.map.cluster)?;
                (
                    None,
                    CutNumber(0),
                    applier,
                    Log::default(),
                    Images::default(),
                    Recovery::new(&self.settings),
                )
            }
        };
        let loaded =
            self.loaded.take().map(|it| (applier.metadata, applier.tables) = (it.metadata, it.tables));
        let missed =
            endings.iter().filter(|ending| old_role.as_ref().is_none_or(|old| ending.epoch > old.map.epoch));
        for ending in missed {
            self.begin_metadata(&mut applier.metadata, ending.epoch);
            // No writer could join without this node, so that cut has only events.
            if let Some(cut) = ending.empty_cut()
                && !ending.is_abridged
                && applier.metadata.can_take(cut, &role.map)
            {
                applier.metadata.take(cut);
            }
        }
        self.begin_metadata(&mut applier.metadata, role.map.epoch);
        if loaded.is_none() && begins_history(old_role.as_ref(), &role.map, endings) {
            // No checkpoint of the new history takes the place of one from before it.
            applier.metadata.restored_from = None;
        }
        if !role.map.makes_cuts() {
            // No cut can pin this state, and nothing changes it in this epoch.
            applier.metadata.pin_all();
        }
        endings.iter().for_each(|ending| log.note_unchanged(&ending.unchanged));
        applier.tables.follow_metadata(shared, &role, &applier.metadata)?;
        // A replica that has yet to replay some cuts is not read before it has, and saves no recent versions of them.
        let was_read =
            |shard| applied >= role.map.began && old_role.as_ref().is_some_and(|old| old.duty(shard).is_read);
        if role.map.shard_ids().any(|shard| role.duty(shard).is_read && !was_read(shard)) && Rule::C7.holds()
        {
            applier.forget_recent_versions(role.map.began);
        }
        let is_new = |loss| old_role.as_ref().is_some_and(|old| !old.map.losses.contains(loss));
        let handed = self.handed.take().filter(|(proposed, _)| *proposed == role.map.epoch);
        let has_lost = role.map.losses.iter().any(is_new)
            || handed.is_some()
            || applier.metadata.rescued.edition().epoch == role.map.epoch;
        if let Some(scan) = applier.tables.handover().filter(|_| has_lost) {
            // What is copied over a lost record may bear any stamp, and would pass for the scan's state.
            scan.end("an operator has given records up");
        }
        let stand_ins = endings.last().map_or(&[][..], |ending| &ending.stand_ins);
        // P13: its disk has filled the replicas that it is to serve.
        let past = loaded.map_or(Past { role: old_role.as_ref(), applied }, |()| Past {
            role: Some(&role),
            applied: role.map.began,
        });
        recovery.begin(shared, &role, past, stand_ins, &applier.metadata, &mut applier.tables);
        handed.into_iter().for_each(|(_, handed)| recovery.install(&role, &applier.tables, handed));
        images.in_place.begin(role.map.began, &recovery.shards_for_images(&role));
        if let Some(copies) = self.tail_copies.take() {
            copies.keep(endings, &applier.tables, &mut log, &mut images);
        }
        log.begin(&role);
        shared.time_cuts_under(&role.map);
        let settled = role.map.began;
        self.membership = Some(Membership {
            role,
            applier,
            log,
            images,
            recovery,
            serving: None,
            settled,
            previewed: None,
        });
        Ok(())
    }

    /// An epoch that has opened begins with the metadata that this node was sent for it, if any, and with no writers.
    fn begin_metadata(&mut self, metadata: &mut Metadata, epoch: Epoch) {
        if let Some((_, settled)) = self.settled.take_if(|(proposed, _)| *proposed == epoch) {
            *metadata = settled;
        }
        if self.rescued.edition().epoch == epoch && self.rescued.is_complete() {
            metadata.rescued = std::mem::take(&mut self.rescued);
        }
        metadata.begin(epoch);
    }

    /// Forgets a cluster that is gone, and that got no further than the epoch `last`.
    pub fn wipe(&mut self, shared: &mut Shared, last: Epoch) -> io::Result<()> {
        self.wiped = last.max(self.wiped);
        self.stop(shared)?;
        self.give_up_everything(shared);
        self.opened = None;
        Ok(())
    }

    /// C5: a map leaves a live member out only when nobody needs what it has, or at an operator's word.
    fn give_up_everything(&mut self, shared: &mut Shared) {
        if let Some(membership) = self.membership.take() {
            membership.applier.tables.release(shared);
        }
        // Or it would need their addresses twice over when it joins again, as all nodes do after a restore.
        [CONTROL, INBOXES, HISTORY, OUTCOMES].into_iter().for_each(|region| self.memory.unregister(region));
        (self.settled, self.handed, self.rescued) = (None, None, Rescued::default());
        (self.floor, self.tail_copies, self.legacy) = (CutNumber(0), None, None);
    }
}

/// Whether `map` is the first that a member has of its history. A newcomer can tell only by the leap of a repair's epoch.
fn begins_history(old: Option<&Role>, map: &Map, endings: &[Ending]) -> bool {
    let has_leapt = || endings.last().is_some_and(|it| map.epoch.0 >= it.epoch.0 + crate::map::LEAP);
    old.map_or_else(has_leapt, |old| old.map.history != map.history)
}
