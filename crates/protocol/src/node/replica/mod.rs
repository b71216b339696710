//! A member's part in a change of map: Seal, Settle and Open (R10 to R12).
//!
//! Between Seal and Open it admits no key, so nothing of an earlier epoch touches its memory and no
//! client hears from it.

mod former;

use super::applier::Applier;
use super::sequencer::Sequencer;
use crate::map::{Map, Streamed};
use crate::model::activity::Activity;
use crate::model::ids::{CutNumber, Epoch, NodeId, ShardId};
use crate::model::metadata::{Cut, Metadata};
use crate::node::context::{Role, RpcId, Settings, Shared, purpose};
use crate::node::recovery::inheritance::Inheritance;
use crate::node::recovery::rebuild::{Backlog, Rebuild};
use crate::node::recovery::relics::Relics;
use crate::wire::message::{ClientMetadata, Command, Response, Sealed, Version};
use crate::wire::tags::Label;
use farline_verbs::rules::Rule;
use farline_verbs::{Memory, Outbox};
use std::collections::BTreeSet;
use std::io;
use std::sync::Arc;

/// What runs only between an Open and the next Seal.
#[derive(Debug)]
struct Serving {
    sequencer: Option<Sequencer>,
    rebuild: Rebuild,
    /// The sequencer's calls, each of which is answered when its cut counts as applied.
    awaiting: Vec<(RpcId, CutNumber)>,
}

#[derive(Debug)]
pub struct Replica {
    memory: Memory,
    settings: Settings,
    /// R10: it ignores every step of an earlier epoch than this.
    pub sealed: Epoch,
    /// The node's records. A newcomer gets one at Settle.
    applier: Option<Applier>,
    /// Its place in the last opened map that it has acted on.
    role: Option<Role>,
    serving: Option<Serving>,
    /// What it had done under that map when it stopped serving.
    rebuilt: bool,
    streamed: Option<Streamed>,
    backlog: Backlog,
    closed: Option<CutNumber>,
    /// What it has taken from relics under that map.
    pub inheritance: Inheritance,
    /// See [`Condition::completed`](crate::wire::message::Condition::completed).
    pub completed: BTreeSet<ShardId>,
    relics: Relics,
}

fn not_now(reason: &str) -> Response {
    Response::NotNow(reason.into())
}

impl Replica {
    pub fn new(memory: Memory, settings: Settings) -> Replica {
        Replica {
            memory,
            settings,
            sealed: Epoch(0),
            applier: None,
            role: None,
            serving: None,
            rebuilt: false,
            streamed: None,
            backlog: Backlog::new(),
            closed: None,
            inheritance: Inheritance::default(),
            completed: BTreeSet::new(),
            relics: Relics::default(),
        }
    }

    /// The epoch that it serves in.
    pub fn serving(&self) -> Option<Epoch> {
        self.serving.as_ref().and(self.role.as_ref()).map(|role| role.map.epoch)
    }

    pub fn metadata(&self) -> Option<&Metadata> {
        self.applier.as_ref().map(|applier| &applier.metadata)
    }

    pub fn latest_cut(&self) -> Option<CutNumber> {
        self.applier.as_ref().map(Applier::latest_cut)
    }

    /// Whether it has the whole of every shard that the map gives it, and is ready for the next map. That
    /// would end a checkpoint, so one that merely evens things out waits.
    pub fn is_rebuilt(&self) -> bool {
        let may_wait = || self.role.as_ref().is_some_and(|role| role.map.short_shards() == 0);
        let holds_back = self.applier.as_ref().is_some_and(Applier::is_scanning) && may_wait();
        self.serving.as_ref().is_some_and(|serving| serving.rebuild.is_complete()) && !holds_back
    }

    /// Says which shards of the map of `epoch` have no complete replica within reach.
    pub fn set_orphans(&mut self, epoch: Epoch, orphans: Vec<ShardId>) {
        if self.role.as_ref().is_some_and(|role| role.map.epoch == epoch) {
            self.inheritance.orphans = orphans;
        }
    }

    pub fn sequencer(&mut self) -> Option<&mut Sequencer> {
        self.serving.as_mut()?.sequencer.as_mut()
    }

    /// Those figures that follow from its place in the map.
    pub fn standing(&self) -> Activity {
        let (Some(serving), Some(role), Some(applier)) = (&self.serving, &self.role, &self.applier) else {
            return Activity::default();
        };
        Activity {
            epoch: Some(role.map.epoch.0),
            takes_updates: role.takes_updates,
            short_shards: role.map.short_shards() as u64,
            writers: serving.sequencer.as_ref().map(Sequencer::writer_count),
            table_bytes: applier.metadata.shard_bytes().saturating_mul(role.shard_count),
            rebuild_left_bytes: serving.rebuild.left_bytes(),
            ..Activity::default()
        }
    }

    pub fn describe(&self, known: Option<Version>) -> Response {
        let (Some(_), Some(role), Some(applier)) = (&self.serving, &self.role, &self.applier) else {
            return not_now("the node is waiting for a map that includes it");
        };
        let is_news = Some((role.map.epoch, applier.metadata.table_changes)) > known;
        if is_news {
            Response::Described(ClientMetadata::new(&role.map, &applier.metadata))
        } else {
            Response::NoNews
        }
    }

    pub fn command(&mut self, rpc: RpcId, command: Command) -> Option<Response> {
        let Some(sequencer) = self.sequencer() else { return Some(not_now("the node is not the sequencer")) };
        sequencer.command(rpc, command)
    }

    /// `None` means that the answer comes when the cut has been applied.
    pub fn take_cut(&mut self, rpc: RpcId, cut: Cut, epoch: Epoch, cluster: u64) -> Option<Response> {
        // R10: a call has no key to revoke, so this is what keeps an earlier epoch's cuts out.
        let role = self.role.as_ref().filter(|role| (role.map.epoch, role.map.cluster) == (epoch, cluster));
        let (Some(serving), Some(role), Some(applier)) = (&mut self.serving, role, &mut self.applier) else {
            return Some(not_now("the node is not serving in that epoch"));
        };
        let number = cut.number;
        if !applier.take_cut(role, cut) {
            return Some(not_now("that cut does not follow from what the node has applied"));
        }
        serving.awaiting.push((rpc, number));
        None
    }

    pub fn take_images(&mut self, shared: &mut Shared, rpc: RpcId, words: &[u64]) {
        let taken = self.serving.as_mut().is_some_and(|serving| serving.rebuild.offer(rpc, words));
        if !taken {
            shared.respond(rpc, &not_now("the node is not serving in that epoch"));
        }
    }

    pub fn on_response(&mut self, shared: &Shared, label: Label, words: Option<&[u64]>) {
        let Some(applier) = &mut self.applier else { return };
        if label.purpose == purpose::INHERIT {
            return self.inheritance.on_response(shared, applier, label, words);
        }
        let Some(serving) = &mut self.serving else { return };
        match (label.purpose, &mut serving.sequencer) {
            (purpose::IMAGES | purpose::STREAM, _) => {
                serving.rebuild.on_response(shared, applier, label, words)
            }
            (purpose::CUT | purpose::POST | purpose::LOCK, Some(sequencer)) => {
                sequencer.on_response(shared, label, words)
            }
            _ => {}
        }
    }

    pub fn drive(&mut self, shared: &mut Shared, outbox: &mut Outbox) -> io::Result<()> {
        let (Some(role), Some(applier)) = (&self.role, &mut self.applier) else { return Ok(()) };
        self.inheritance.drive(shared, role, &applier.metadata, outbox, &mut self.completed);
        let Some(serving) = &mut self.serving else { return Ok(()) };
        if applier.step(shared, role)? {
            serving.rebuild.cut_applied(shared, role, applier);
            self.relics.make_room(shared, role, applier);
        }
        serving.rebuild.drive(shared, role, applier, outbox);
        self.completed.extend(serving.rebuild.take_completed(applier.metadata.cut));
        applier.discard_some(shared);
        // R13: a cut counts as applied only once the rebuilding replicas have its images.
        if serving.rebuild.owes_nothing() {
            let applied = applier.metadata.cut;
            for (rpc, _) in serving.awaiting.extract_if(.., |(_, cut)| *cut <= applied) {
                shared.respond(rpc, &Response::Done);
            }
            serving.sequencer.iter_mut().for_each(|sequencer| sequencer.applied_here = applied);
        }
        if let Some(sequencer) = &mut serving.sequencer {
            sequencer.drive(shared, role, applier, outbox);
        }
        Ok(())
    }

    /// R10: revokes every key, stops the sequencer and the streams, and applies the last cut it holds.
    fn stop(&mut self, shared: &mut Shared) -> io::Result<()> {
        if Rule::R10.holds() {
            self.memory.revoke_all();
        }
        let (Some(serving), Some(role), Some(applier)) = (self.serving.take(), &self.role, &mut self.applier)
        else {
            return Ok(());
        };
        for (rpc, _) in serving.awaiting {
            shared.respond(rpc, &not_now("the node has been sealed"));
        }
        self.closed = serving.sequencer.map(|sequencer| sequencer.resign(shared));
        let streamed = serving.rebuild.streamed();
        (self.rebuilt, self.backlog) = serving.rebuild.stop(shared, role, applier);
        self.streamed = self.backlog.is_empty().then_some(streamed);
        applier.catch_up(shared, role, None)
    }

    pub fn seal(
        &mut self,
        shared: &mut Shared,
        outbox: &mut Outbox,
        node: NodeId,
        epoch: Epoch,
        base: Arc<Map>,
    ) -> io::Result<Response> {
        if node != shared.me.id {
            return Ok(not_now("the node has restarted"));
        }
        if epoch < self.sealed || self.serving() == Some(epoch) {
            return Ok(not_now("a later step has come first"));
        }
        let is_first = epoch > self.sealed;
        if is_first {
            tracing::info!(%epoch, "sealed");
        }
        self.sealed = epoch;
        self.stop(shared)?;
        if base.index_of(node).is_none() {
            // A copy of the call that was held up on a broken link must not undo Settle.
            if is_first {
                self.retire(shared, &base)?;
            }
        } else if !self.can_adopt(&base) {
            return Ok(not_now("that map does not suit the node's tables"));
        } else if self.role.as_ref().is_none_or(|role| role.map.epoch < base.epoch) {
            // That map opened, and this node never heard.
            self.adopt(shared, outbox, base)?;
        }
        let last = self.applier.as_ref().map(|applier| applier.last_cut.clone());
        Ok(Response::Sealed(Sealed {
            last,
            closed: self.closed,
            rebuilt: self.rebuilt,
            completed: self.completed.iter().copied().collect(),
            streamed: self.streamed,
        }))
    }

    /// R11: applies up to `last` in its role under the old map. A newcomer takes the `metadata` instead.
    pub fn settle(
        &mut self,
        shared: &mut Shared,
        epoch: Epoch,
        last: Cut,
        metadata: Option<Metadata>,
    ) -> io::Result<Response> {
        if epoch != self.sealed || self.serving() == Some(epoch) {
            return Ok(not_now("a later step has come first"));
        }
        match (&mut self.applier, &self.role, metadata) {
            (Some(applier), Some(role), _) if Rule::R11.holds() => {
                let number = last.number;
                applier.catch_up(shared, role, Some(last))?;
                if applier.metadata.cut < number {
                    return Ok(not_now("that cut does not follow from what the node has applied"));
                }
            }
            (None, _, Some(metadata)) => {
                self.applier =
                    Some(Applier::new(&self.memory, &self.settings, metadata, last, self.relics.newest())?)
            }
            (None, _, None) => return Ok(not_now("the node has no metadata")),
            (Some(_), ..) => {}
        }
        Ok(Response::Done)
    }

    /// Acts on a map that the configuration store records as opened.
    pub fn open(&mut self, shared: &mut Shared, outbox: &mut Outbox, map: Arc<Map>) -> io::Result<()> {
        if map.epoch < self.sealed || self.role.as_ref().is_some_and(|role| role.map.epoch >= map.epoch) {
            return Ok(());
        }
        if map.epoch == self.sealed && self.applier.is_none() {
            // It has been emptied for a new cluster since, and would serve zeros in the old one.
            return Ok(());
        }
        self.stop(shared)?;
        self.sealed = map.epoch;
        if map.index_of(shared.me.id).is_none() {
            return self.retire(shared, &map);
        }
        if !self.can_adopt(&map) {
            return Ok(());
        }
        self.adopt(shared, outbox, map)?;
        let (Some(role), Some(applier)) = (&self.role, &self.applier) else {
            unreachable!("it has adopted a map")
        };
        let is_sequencer = role.map.sequencer() == role.me;
        let sequencer =
            is_sequencer.then(|| Sequencer::new(shared, role, applier, &self.memory)).transpose()?;
        let rebuild = Rebuild::new(role, applier, &self.settings, std::mem::take(&mut self.backlog));
        self.serving = Some(Serving { sequencer, rebuild, awaiting: Vec::new() });
        self.memory.grant(role.map.member_key());
        self.memory.grant(role.map.reader_key());
        Ok(())
    }

    fn can_adopt(&self, map: &Map) -> bool {
        self.metadata().is_none_or(|metadata| metadata.suits(map))
    }

    fn adopt(&mut self, shared: &mut Shared, outbox: &mut Outbox, map: Arc<Map>) -> io::Result<()> {
        if !self.completed.is_empty() {
            // A shard that is whole from now on takes no more images.
            self.install_backlog();
        }
        let applier = match &mut self.applier {
            Some(applier) => applier,
            // Only a founder is in a map without having settled for it.
            none => none.insert(Applier::new(
                &self.memory,
                &self.settings,
                Metadata::new(map.cluster),
                Cut::default(),
                None,
            )?),
        };
        let me = map.index_of(shared.me.id).expect("a node adopts only a map that includes it");
        let role = Role::new(map, me, outbox);
        applier.begin(shared, self.role.as_ref(), &role);
        self.relics.review(shared, &role.map);
        self.relics.make_room(shared, &role, applier);
        self.change_role(Some(role));
        Ok(())
    }

    fn change_role(&mut self, role: Option<Role>) {
        (self.role, self.rebuilt, self.streamed, self.closed) = (role, false, None, None);
        (self.inheritance, self.completed) = Default::default();
    }

    /// Gives up all that it has of a cluster that is gone.
    pub fn wipe(&mut self, shared: &mut Shared) -> io::Result<()> {
        self.stop(shared)?;
        self.relics.clear(shared);
        self.empty(shared);
        Ok(())
    }

    fn empty(&mut self, shared: &mut Shared) {
        self.applier.take().into_iter().for_each(|applier| applier.release(shared));
        self.change_role(None);
        self.backlog.clear();
    }
}
