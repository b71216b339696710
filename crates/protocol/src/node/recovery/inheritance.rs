//! Makes a rebuilding replica whole from relics, once no complete replica of its shard can be reached (R14).
//!
//! The heir has every change since it began. It asks the nodes that were left out for the earlier ones, oldest
//! stretch first, and keeps the higher stamp as ever. The map cannot say which of those nodes are alive, so all
//! that could help are asked side by side. The next map then counts the heir as whole.

use crate::Time;
use crate::map::{Holder, Parting, WHOLE};
use crate::model::ids::{Epoch, NodeId, ShardId, TableId};
use crate::model::metadata::Metadata;
use crate::node::applier::Applier;
use crate::node::context::{Role, Shared, purpose};
use crate::node::detector::announce;
use crate::timing::{INHERIT_RETRY_INTERVAL, PROGRESS_LASTS};
use crate::wire::excerpt::Passage;
use crate::wire::message::{self, Request, Response};
use crate::wire::tags::{self, Label};
use farline_verbs::Outbox;
use std::collections::{BTreeMap, BTreeSet};

/// How many shards are fetched from one relic at a time. With small ones, round trips are all that it costs.
const FETCHES_MAX: usize = 16;

/// The fetching of one shard from one relic.
#[derive(Debug, Default)]
struct Fetch {
    /// The first slot that has yet to come. If that table is gone, the next table's first.
    next: (TableId, u64),
    /// The call that is under way.
    asked: Option<(u32, Passage)>,
}

/// A relic that is being asked.
#[derive(Debug, Default)]
struct Source {
    fetches: BTreeMap<ShardId, Fetch>,
    next_try: Time,
    /// Whether its node has yet to hear of this map.
    needs_news: bool,
}

/// It lasts for one map, and goes on while the node is sealed.
#[derive(Debug, Default)]
pub struct Inheritance {
    /// The shards that have no complete replica within reach.
    pub orphans: Vec<ShardId>,
    /// For some of them, the epoch up to which all changes have been merged.
    merged: BTreeMap<ShardId, Epoch>,
    /// By parting and node.
    sources: BTreeMap<(Epoch, NodeId), Source>,
    advancing_until: Time,
}

impl Inheritance {
    pub fn is_advancing(&self, now: Time) -> bool {
        now < self.advancing_until
    }

    pub fn on_response(
        &mut self,
        shared: &Shared,
        applier: &mut Applier,
        label: Label,
        words: Option<&[u64]>,
    ) {
        for Source { fetches, next_try, needs_news } in self.sources.values_mut() {
            let Some(fetch) = fetches.get_mut(&ShardId(label.part as u16)) else { continue };
            let Some((_, passage)) = fetch.asked.take_if(|(serial, _)| *serial == label.serial) else {
                continue;
            };
            let Passage { shape, shard, offset, .. } = passage;
            let (end, next_table) = (offset + passage.bytes(), (shape.table.next(), 0));
            match words.map(message::decode) {
                Some(Ok(Response::Excerpt(excerpt))) if excerpt.slots.is_empty() => fetch.next = next_table,
                Some(Ok(Response::Excerpt(excerpt))) if 8 * excerpt.slots.len() as u64 == passage.bytes() => {
                    if !applier.inherit(passage, excerpt) {
                        *next_try = shared.now + INHERIT_RETRY_INTERVAL;
                        continue;
                    }
                    fetch.next =
                        if end == shape.shard_range(shard).end { next_table } else { (shape.table, end) };
                    self.advancing_until = shared.now + PROGRESS_LASTS;
                }
                other => {
                    *needs_news = matches!(other, Some(Ok(Response::NoNews)));
                    *next_try = shared.now + INHERIT_RETRY_INTERVAL;
                }
            }
        }
    }

    /// Adds to `completed` the shards that this node then has all of, but for its own deferred edits.
    pub fn drive(
        &mut self,
        shared: &mut Shared,
        role: &Role,
        metadata: &Metadata,
        outbox: &mut Outbox,
        completed: &mut BTreeSet<ShardId>,
    ) {
        if self.orphans.is_empty() {
            return;
        }
        let Some(heir) = role.map.lineage.heir(shared.me.id) else { return };
        self.orphans.retain(|&shard| heir.since(shard).is_some() && !completed.contains(&shard));
        // The oldest comes first, so that a stretch which ends in one pass can be built on in the same.
        for (parting, holder) in role.map.lineage.relics() {
            let source = self.sources.entry((parting.epoch, holder.node)).or_default();
            source.choose_shards(&self.orphans, |shard| {
                !is_merged(&self.merged, heir, shard)
                    && parting.continues(holder, shard, merged_of(&self.merged, shard))
            });
            for (shard, _) in
                source.fetches.extract_if(.., |&shard, fetch| fetch.passage(shard, metadata).is_none())
            {
                self.merged.insert(shard, parting.until);
                shared.wake = shared.now;
            }
            source.ask(shared, role, metadata, outbox, (parting, holder));
        }
        for shard in self.orphans.extract_if(.., |&mut shard| is_merged(&self.merged, heir, shard)) {
            tracing::warn!(%shard, "inherited a shard from nodes that were left out");
            completed.insert(shard);
        }
    }
}

fn merged_of(merged: &BTreeMap<ShardId, Epoch>, shard: ShardId) -> Epoch {
    merged.get(&shard).copied().unwrap_or(WHOLE)
}

/// Whether what has been merged reaches the heir's own stretch.
fn is_merged(merged: &BTreeMap<ShardId, Epoch>, heir: &Holder, shard: ShardId) -> bool {
    heir.since(shard).is_some_and(|since| since <= merged_of(merged, shard))
}

impl Source {
    /// Goes on with the shards for which the relic still `helps`, and begins further ones while there is room.
    fn choose_shards(&mut self, orphans: &[ShardId], helps: impl Fn(ShardId) -> bool) {
        self.fetches.retain(|&shard, _| helps(shard));
        for &shard in orphans.iter().filter(|&&shard| helps(shard)) {
            if self.fetches.len() < FETCHES_MAX {
                self.fetches.entry(shard).or_default();
            }
        }
    }

    fn ask(
        &mut self,
        shared: &mut Shared,
        role: &Role,
        metadata: &Metadata,
        outbox: &mut Outbox,
        (parting, holder): (&Parting, &Holder),
    ) {
        if !shared.is_due(self.next_try) {
            return;
        }
        if std::mem::take(&mut self.needs_news) {
            announce(outbox, &role.map, [holder.address]);
        }
        for (&shard, fetch) in self.fetches.iter_mut().filter(|(_, fetch)| fetch.asked.is_none()) {
            let Some(passage) = fetch.passage(shard, metadata) else { continue };
            let (serial, peer) = (shared.serials.take(purpose::INHERIT), outbox.peer(holder.address));
            let request = Request::Excerpt {
                node: holder.node,
                epoch: role.map.epoch,
                parting: parting.epoch,
                passage,
            };
            outbox.priority_rpc(
                peer,
                tags::tag(purpose::INHERIT, serial, shard.index()),
                &message::encode(&request),
            );
            fetch.asked = Some((serial, passage));
        }
    }
}

impl Fetch {
    /// What to ask for next, or `None` once all the tables have come.
    fn passage(&self, shard: ShardId, metadata: &Metadata) -> Option<Passage> {
        let (table, offset) = self.next;
        let shape = metadata.tables.range(table..).next()?.1.shape;
        let start = shape.shard_range(shard).start;
        Some(Passage::at(shape, shard, if shape.table == table { offset.max(start) } else { start }))
    }
}
