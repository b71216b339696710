//! The node's side of the redo log: it queues the chunks that its replicas apply or replay (P2), and says where each
//! shard's chain has come to. `bases` is the part that begins chains.
//!
//! It runs on the node's own thread, and never waits. If the disk fails or falls behind, every chain ends (P4).

pub mod bases;
mod ending;
mod progress;
mod room;

use super::catalog::Catalog;
use super::errands::{Errand, Outcome};
use super::format::{Kind, Note};
use super::label::Labelled;
use super::parcel::{Contents, Instructions, Parcel, Report, Sizes};
use super::queue::Queue;
use crate::Time;
use crate::map::{Loss, Map};
use crate::model::ids::{CutNumber, Epoch, MemberIndex, ShardId};
use crate::model::job::StateId;
use crate::model::reach::{CATALOG, Keep, Origin, Reach};
use crate::model::receipt::{Receipt, Stake};
use crate::timing::{DISK_LAG_MAX, DISK_RETRY_INTERVAL};
use crate::wire::log::{Chunk, Cursor};
use progress::Progress;
use std::collections::BTreeMap;
use std::sync::Arc;
use std::time::Duration;

/// P2: how often the queue goes to the disk, and is synced.
const SYNC_INTERVAL: Duration = Duration::from_millis(100);

/// The end of a shard's chains.
#[derive(Clone, Copy, Debug)]
struct Tip {
    /// Every chunk up to this cut has been queued.
    through: CutNumber,
    /// The last span has come as far as this.
    spanned: CutNumber,
    /// How much log there had been when its newest whole base began.
    based_at_bytes: Option<u64>,
}

/// What one node sends to its disk.
#[derive(Debug)]
pub struct Feed {
    sizes: Sizes,
    random: fastrand::Rng,
    now: Time,
    /// Of the last map that it has followed.
    origin: Origin,
    epoch: Epoch,
    losses: Vec<Loss>,
    run: u64,
    tips: BTreeMap<ShardId, Tip>,
    queue: Queue,
    /// How much it has queued besides bases.
    log_bytes: u64,
    /// What the node's shards take in memory.
    table_bytes: u64,
    /// The catalog as its chain has it, and the epoch in which that was last so.
    catalog: (Catalog, Epoch),
    bases: Progress,
    /// The cuts up to this one are written even if they change nothing here.
    wanted: CutNumber,
    next_sync: Time,
    report: Report,
    /// The last that it has been given, whether it has yet to send those, and how many it has sent.
    instructions: (Instructions, bool, u64),
    /// How many errands it has sent.
    errands: u64,
    /// When every chain has last ended, and why, until all have been made good.
    setback: Option<(Time, String)>,
}

impl Feed {
    /// One with no chains. The `seed` must be new for each process.
    pub(crate) fn new(sizes: Sizes, seed: u64) -> Feed {
        let mut random = fastrand::Rng::with_seed(seed);
        Feed {
            sizes,
            run: random.u64(..),
            random,
            now: Time::ZERO,
            origin: Origin::default(),
            epoch: Epoch(0),
            losses: Vec::new(),
            tips: BTreeMap::new(),
            queue: Queue::default(),
            log_bytes: 0,
            table_bytes: 0,
            catalog: Default::default(),
            bases: Progress::default(),
            wanted: CutNumber(0),
            next_sync: Time::ZERO,
            report: Report::default(),
            instructions: Default::default(),
            errands: 0,
            setback: None,
        }
    }

    /// The next parcel for the disk's [`Writer`](super::Writer). The host asks after each drive of the node.
    pub fn next_parcel(&mut self) -> Option<Parcel> {
        self.queue.parcels.pop_front()
    }

    /// Takes what that writer says after a step.
    pub fn hear(&mut self, report: Report) {
        self.queue.finish(report.parcels);
        if let Some((_, reason)) = report.failure.as_ref().filter(|(run, _)| *run == self.run) {
            self.give_up(reason.clone());
        }
        if self.bases.whole_after.is_some_and(|parcels| report.parcels >= parcels)
            && self.setback.take().is_some()
        {
            tracing::info!("the redo log is whole again");
        }
        self.report = report;
        self.send_instructions();
    }

    /// What the disk's synced chains reach in the node's present cluster and history, in rising order.
    pub fn reaches(&self) -> &[Reach] {
        if self.report.origin == self.origin { &self.report.reaches } else { &[] }
    }

    /// That of its reaches. A node that has only heard of a map may not have come to its origin.
    pub(crate) fn origin(&self) -> Origin {
        self.origin
    }

    /// What the disk's label says.
    pub fn label(&self) -> Option<Labelled> {
        self.report.label
    }

    pub(crate) fn floor_lag(&self) -> Duration {
        self.sizes.floor_lag
    }

    /// Takes what the receipts ask of the disk. The cluster has `released` so much.
    pub(crate) fn instruct(
        &mut self,
        receipt: Option<&Arc<Receipt>>,
        released: impl Iterator<Item = Stake>,
        keep: Option<Keep>,
    ) {
        let (last, is_unsent, _) = &mut self.instructions;
        if (last.receipt.as_ref(), last.keep) != (receipt, keep) {
            (last.receipt, last.released, last.keep, *is_unsent) =
                (receipt.cloned(), released.collect(), keep, true);
        }
        self.send_instructions();
    }

    /// P19: has the disk note that this checkpoint has taken the place of its log.
    pub(crate) fn replace_by(&mut self, checkpoint: StateId) {
        let (last, is_unsent, _) = &mut self.instructions;
        *is_unsent |= last.replaced_by.replace(checkpoint).is_none();
        self.send_instructions();
    }

    /// It waits until the writer has taken the last. So none pile up before a disk that hangs.
    fn send_instructions(&mut self) {
        let (last, is_unsent, sent) = &mut self.instructions;
        if *is_unsent && *sent == self.report.instructions {
            self.queue.parcels.push_back(Parcel(Contents::Instructions(last.clone())));
            (*is_unsent, *sent) = (false, *sent + 1);
        }
    }

    /// Whether the disk has done all that it was told, or has tried to.
    pub(crate) fn has_followed_instructions(&self) -> bool {
        let (_, is_unsent, sent) = self.instructions;
        !is_unsent && sent == self.report.instructions
    }

    /// Has the disk do something for a recovery, once it has written all that is queued.
    pub(crate) fn send_on(&mut self, errand: Errand) {
        self.queue.parcels.push_back(Parcel(Contents::Errand(errand)));
        self.errands += 1;
    }

    /// What has come of the last errand that is over, and whether that was the last that it has sent.
    pub(crate) fn last_errand(&self) -> (Option<&Outcome>, bool) {
        let outcome = self.report.errand.as_deref();
        (outcome, outcome.map_or(0, |it| it.number) == self.errands)
    }

    /// P18: what the disk's log stands for, once its label has been read.
    pub fn stakes(&self) -> Option<&[Stake]> {
        self.report.stakes.as_deref()
    }

    /// What the log takes on the disk.
    pub fn disk_bytes(&self) -> u64 {
        self.report.bytes
    }

    /// P4: why the disk is behind, damaged or too small, if it is.
    pub fn trouble(&self, now: Time) -> Option<String> {
        let behind = self.queue.waiting_since().map(|since| now.saturating_sub(since));
        let behind =
            behind.filter(|&it| it >= DISK_LAG_MAX).map(|it| format!("it is {} s behind", it.as_secs()));
        let fault =
            behind.or_else(|| Some(self.setback.as_ref()?.1.clone())).or_else(|| self.report.damage.clone());
        let needed = self.sizes.disk_bytes_for(self.table_bytes);
        let want = self.report.room_bytes.filter(|&room| room < needed).map(|room| {
            format!(
                "it is too small, with room for {} MiB where the tables may need {}",
                room >> 20,
                needed >> 20
            )
        });
        [fault, want].into_iter().flatten().reduce(|fault, want| format!("{fault}, and {want}"))
    }

    /// Has the chains brought as far as `cut`, even if nothing changes here. An idle cluster writes no later cuts.
    pub(crate) fn want(&mut self, cut: CutNumber) {
        self.wanted = cut.max(self.wanted);
    }

    /// Takes the map under which the next chunks have been applied or replayed.
    pub(crate) fn follow(&mut self, map: &Map, me: MemberIndex) {
        let origin = Origin { cluster: map.cluster, history: map.history };
        if (origin, map.epoch) == (self.origin, self.epoch) {
            return;
        }
        // A salvage changes records without a cut.
        if origin != self.origin || map.losses.iter().any(|loss| !self.losses.contains(loss)) {
            self.end_all();
        }
        if origin != self.origin {
            self.wanted = CutNumber(0);
        }
        (self.origin, self.epoch, self.losses) = (origin, map.epoch, map.losses.clone());
        let has_left =
            |&shard: &ShardId| shard != CATALOG && map.placement(shard).replicas().all(|it| it != me);
        Vec::from_iter(self.tips.keys().copied().filter(has_left))
            .into_iter()
            .for_each(|shard| self.end(shard));
    }

    /// Queues some of a cut's changes to a shard, if that has a chain.
    pub(crate) fn log(&mut self, shard: ShardId, cut: CutNumber, chunk: &[u8]) {
        if !self.tips.contains_key(&shard) {
            return;
        }
        if self.queue.bytes() + chunk.len() > self.sizes.queue_bytes {
            return self.give_up("it has not kept up with the updates".into());
        }
        self.log_bytes += self.push(shard, cut, Kind::Chunk(chunk));
    }

    /// Notes that all of a shard's chunks from one cut to another have been logged. A gap before them ends its chain.
    pub(crate) fn advance(&mut self, shard: ShardId, after: CutNumber, through: CutNumber) {
        match self.tips.get_mut(&shard) {
            Some(tip) if tip.through == after && after <= through => tip.through = through,
            _ => self.end(shard),
        }
    }

    /// Queues the chunks that have taken a follower from its `cursor` as far as `applied`.
    pub(crate) fn log_replayed(&mut self, cursor: Cursor, chunks: &[Chunk], applied: CutNumber) {
        // P4: it may have been given images in the place of some chunks.
        if cursor.next_image.is_some() {
            return self.end(cursor.shard);
        }
        chunks.iter().for_each(|chunk| self.log(cursor.shard, chunk.cut, &chunk.bytes));
        self.advance(cursor.shard, cursor.after, applied);
        // A member that trails cannot tell which cuts have changed other shards.
        self.want(applied);
    }

    /// Ends a shard's chain, which still reaches what it has.
    pub(crate) fn end(&mut self, shard: ShardId) {
        if let Some(tip) = self.tips.remove(&shard) {
            self.push_span(shard, tip);
            self.push(shard, tip.through, Kind::Break);
            self.bases.abandon(shard);
        }
    }

    /// The same for every shard.
    pub(crate) fn end_all(&mut self) {
        self.send();
        self.begin_run();
    }

    /// Sends the queue to the disk if that is due. Returns when to be driven again at the latest.
    pub(crate) fn drive(&mut self, now: Time) -> Time {
        self.now = now;
        let wanted = self.wanted;
        let is_wanted = |tip: &Tip| tip.spanned < tip.through.min(wanted);
        if now >= self.next_sync {
            self.next_sync = now + SYNC_INTERVAL;
            if self.queue.bytes() > self.sizes.queue_bytes && !self.tips.is_empty() {
                self.give_up("it has not kept up with the updates".into());
            } else if self.has_reached_reserve() {
                self.give_up("it is full, but for the room that new bases need".into());
            } else if self.queue.has_unsent() || self.tips.values().any(is_wanted) {
                self.send();
            }
        }
        // With nothing to send, the node's next tick is soon enough.
        if self.queue.has_unsent() || self.tips.values().any(is_wanted) { self.next_sync } else { Time::MAX }
    }

    fn send(&mut self) {
        let mut tips = std::mem::take(&mut self.tips);
        for (&shard, tip) in &mut tips {
            self.push_span(shard, *tip);
            tip.spanned = tip.through;
        }
        self.tips = tips;
        if self.queue.has_unsent() {
            self.queue.send(self.now, self.origin, self.run, self.bases.whole_after.is_some());
        }
        self.bases.unsent_bytes = 0;
    }

    fn push_span(&mut self, shard: ShardId, Tip { through, spanned, .. }: Tip) {
        if spanned < through {
            self.log_bytes += self.push(shard, through, Kind::Span(spanned));
        }
    }

    fn push(&mut self, shard: ShardId, cut: CutNumber, kind: Kind) -> u64 {
        self.queue.push(&self.sizes, Note { shard, cut, kind }) as u64
    }

    fn give_up(&mut self, reason: String) {
        if self.setback.as_ref().is_none_or(|(_, last)| *last != reason) {
            tracing::error!("the disk's redo log must begin again, since {reason}; updates go on meanwhile");
        }
        self.setback = Some((self.now, reason));
        self.queue.drop_unsent();
        self.begin_run();
    }

    fn begin_run(&mut self) {
        self.tips.clear();
        (self.run, self.bases) = (self.random.u64(..), Progress::default());
    }

    /// Whether chains may begin: not just after a setback, and not behind what had piled up by then.
    fn may_begin(&self) -> bool {
        self.setback.as_ref().is_none_or(|&(at, _)| {
            self.now >= at + DISK_RETRY_INTERVAL && self.queue.waiting_since().is_none_or(|since| since > at)
        })
    }
}
