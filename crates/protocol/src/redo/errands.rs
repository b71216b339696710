//! The disk's side of a recovery: it says what it has, takes a seal, loads its chains, and takes the new receipt.
//!
//! It reads the files afresh, so it finds damage that the writer knows nothing of. Nothing is deleted meanwhile.
//! A reading begins again only if the files have changed, or can be read further, however long it takes.

use super::catalog::Catalog;
use super::files::Files;
use super::label::Labeller;
use super::replay;
use super::survey::{self, Survey};
use crate::Time;
use crate::model::history::History;
use crate::model::ids::{CutNumber, ShardId};
use crate::model::reach::Origin;
use crate::model::receipt::{Receipt, Stake};
use crate::model::stock::Stock;
use crate::model::table::Shape;
use crate::thread_pool::ThreadPool;
use crate::timing::DISK_RETRY_INTERVAL;
use farline_verbs::Region;
use std::collections::BTreeMap;
use std::sync::Arc;
use std::time::Duration;

/// The writer goes back to its own work when nobody has asked for so long.
const ATTENTION: Duration = Duration::from_secs(3);
/// How much it reads before it looks for a new errand.
const STEP_BYTES: u64 = 32 << 20;

/// One step of a recovery.
#[derive(Debug)]
pub enum Errand {
    /// Say what the disk has, as far as that is known, and go on finding out.
    Look,
    /// P11: refuse the receipts of earlier histories than this, and say all that the disk has.
    Seal(History),
    /// Read the catalog after this cut.
    Catalog(Origin, CutNumber),
    /// P13: fill these tables with these shards, each as it was after its cut.
    Load {
        origin: Origin,
        tables: Vec<(Shape, Arc<Region>)>,
        shards: Vec<(ShardId, CutNumber)>,
        /// The node's threads, which have nothing else to do, and how many they are.
        lanes: Option<(Arc<dyn ThreadPool>, usize)>,
    },
    /// P13: sync this receipt, whose cluster has released so much.
    Receive(Arc<Receipt>, Vec<Stake>),
}

/// What has come of an errand.
#[derive(Clone, Debug, PartialEq, Eq)]
pub struct Outcome {
    /// How many errands there have been, with that one.
    pub(super) number: u64,
    /// What the disk has, unless its label cannot be read.
    pub stock: Option<Arc<Stock>>,
    /// The catalog, if that was asked for.
    pub result: Result<Option<Catalog>, String>,
}

#[derive(Debug)]
struct Reading {
    survey: Survey,
    /// The files, and how many parcels had been written, when it began.
    lengths: BTreeMap<u64, u64>,
    parcels: u64,
    /// Once it has ended: when it last tried what the disk had refused.
    tried_at: Option<Time>,
    /// Whether the writer has gone back to its own work since, which may have changed the files.
    is_set_aside: bool,
}

impl Reading {
    fn is_outdated(&mut self, now: Time, files: &mut dyn Files, parcels: u64, may_reread: bool) -> bool {
        if std::mem::take(&mut self.is_set_aside)
            && !survey::lengths(files).is_ok_and(|it| it == self.lengths)
        {
            return true;
        }
        let is_due = may_reread && self.tried_at.is_some_and(|it| now >= it + DISK_RETRY_INTERVAL);
        self.tried_at = if is_due { Some(now) } else { self.tried_at };
        (may_reread && self.parcels != parcels) || (is_due && self.survey.can_read_further(files))
    }
}

#[derive(Debug, Default)]
pub struct Errands {
    /// A later one takes its place.
    pending: Option<Errand>,
    count: u64,
    attends_until: Time,
    reading: Option<Reading>,
    pub outcome: Option<Arc<Outcome>>,
}

impl Errands {
    pub fn take(&mut self, errand: Errand) {
        (self.pending, self.count) = (Some(errand), self.count + 1);
    }

    /// Follows the writing of so many `parcels`. While a recovery may be going on, it returns when to come again.
    pub fn step(
        &mut self,
        now: Time,
        files: &mut dyn Files,
        labeller: &mut Labeller,
        (listed, parcels): (Result<(), String>, u64),
    ) -> Option<Time> {
        if self.pending.is_some() {
            self.attends_until = now + ATTENTION;
        } else if now >= self.attends_until {
            self.reading.take_if(|it| it.parcels != parcels);
            self.reading.iter_mut().for_each(|it| it.is_set_aside = true);
            return None;
        }
        let may_reread = matches!(self.pending, Some(Errand::Look | Errand::Seal(_)));
        self.reading.take_if(|it| it.is_outdated(now, files, parcels, may_reread));
        let is_read = listed.and_then(|()| self.read(now, files, parcels));
        let is_reading = is_read == Ok(false);
        if let Some(errand) = self.pending.take_if(|it| !is_reading || matches!(it, Errand::Look)) {
            let result = is_read.and_then(|_| self.carry_out(now, files, labeller, errand));
            let holdings =
                self.reading.as_ref().filter(|it| it.tried_at.is_some()).map(|it| it.survey.holdings());
            let stock = labeller.label().map(|label| Arc::new(label.stock(holdings)));
            self.reading.take_if(|_| result.is_err());
            self.outcome = Some(Arc::new(Outcome { number: self.count, stock, result }));
            // A load takes long, and the next step's clock will show that.
            return Some(now);
        }
        Some(if is_reading { now } else { self.attends_until })
    }

    /// Returns whether it has read all the files.
    fn read(&mut self, now: Time, files: &mut dyn Files, parcels: u64) -> Result<bool, String> {
        let Reading { survey, tried_at: ended, .. } = match &mut self.reading {
            Some(begun) => begun,
            none => {
                let lengths =
                    survey::lengths(files).map_err(|it| format!("its files cannot be listed: {it}"))?;
                let survey = Survey::of(lengths.clone());
                none.insert(Reading { survey, lengths, parcels, tried_at: None, is_set_aside: false })
            }
        };
        if ended.is_none() && !survey.step(files, STEP_BYTES) {
            *ended = Some(now);
        }
        Ok(ended.is_some())
    }

    fn carry_out(
        &self,
        now: Time,
        files: &mut dyn Files,
        labeller: &mut Labeller,
        errand: Errand,
    ) -> Result<Option<Catalog>, String> {
        let Reading { survey, .. } = self.reading.as_ref().expect("it has begun to read");
        match errand {
            // A disk that can take no seal counts as absent.
            Errand::Look => labeller.trouble().map_or(Ok(()), Err)?,
            Errand::Seal(history) => labeller.seal(now, files, history)?,
            Errand::Catalog(origin, cut) => {
                return replay::replay_catalog(survey, (origin, cut)).map(Some);
            }
            Errand::Load { origin, tables, shards, lanes } => {
                let lanes = lanes.as_ref().map(|(pool, count)| (&**pool, *count));
                lanes.into_iter().for_each(|lanes| touch(&tables, &shards, lanes));
                replay::load(files, survey, origin, &tables, &shards, lanes)?
            }
            Errand::Receive(receipt, released) => labeller.receive(now, files, (receipt, released))?,
        }
        Ok(None)
    }
}

/// Fresh memory can cost more than all the rest of a load. The host is touching it from the other end, on one thread.
fn touch(
    tables: &[(Shape, Arc<Region>)],
    shards: &[(ShardId, CutNumber)],
    (pool, count): (&dyn ThreadPool, usize),
) {
    let share = |lane| {
        for (shape, region) in tables.iter().rev() {
            let runs =
                shards.iter().rev().skip(lane).step_by(count).flat_map(|&(shard, _)| shape.runs(shard, 0));
            runs.for_each(|run| region.touch(run));
        }
    };
    pool.run(&mut (0..count).map(|lane| Box::new(move || share(lane)) as Box<_>));
}
