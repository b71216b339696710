//! Replays the redo logs in some directories, and compares what they bring back with each other and with the cluster.
//!
//! It replays one disk at a time, and so needs as much memory as that disk's node has for its tables.

use crate::jobs::Progress;
use crate::{scan, schedule};
use anyhow::{Context, Result, anyhow, bail, ensure};
use farline::Client;
use farline_node::{HeldFiles, RedoDirectory};
use farline_protocol::map::COPIES;
use farline_protocol::model::ids::{CutNumber, ShardId, TableId};
use farline_protocol::model::reach::{CATALOG, Origin, Reach};
use farline_protocol::node::Scan;
use farline_protocol::redo::{self, Catalog, Label, Survey, Unlabelled};
use serde::Serialize;
use std::collections::{BTreeMap, BTreeSet};
use std::path::{Path, PathBuf};
use std::time::{Duration, Instant};

/// How long the disks are given to reach the cut at which the cluster was compared, and how often they are looked at.
const PATIENCE: Duration = Duration::from_secs(2);
const LOOK_INTERVAL: Duration = Duration::from_millis(300);

type Sums = BTreeMap<(TableId, ShardId), u64>;

/// What the disks bring back after one cut.
#[derive(Clone, Debug, Serialize)]
pub struct DiskVerification {
    /// The cut.
    pub cut: u64,
    /// How many tables there were.
    pub tables: usize,
    /// How many shards each has.
    pub shards: usize,
    /// How many of those were on fewer than three of these disks.
    pub short_shards: usize,
    /// How many were on none.
    pub missing_shards: usize,
    /// Each disk, in the order in which they were named.
    pub disks: Vec<VerifiedDisk>,
}

/// What one disk brings back.
#[derive(Clone, Debug, Serialize)]
pub struct VerifiedDisk {
    /// Its directory.
    pub path: PathBuf,
    /// How many shards it reaches at that cut.
    pub shards: usize,
    /// How many records of those were compared.
    pub records: u64,
    /// Empty if all is well: its damaged files, and where it differs from the cluster or from an earlier disk.
    pub faults: Vec<String>,
}

struct Disk<'a> {
    path: &'a Path,
    files: HeldFiles,
    survey: Survey,
    /// The cut that its label names as durable.
    durable: Option<(Origin, CutNumber)>,
    damage: Vec<String>,
}

impl Disk<'_> {
    fn read(path: &Path) -> Result<Disk<'_>> {
        let mut files = HeldFiles::of(&mut RedoDirectory::open(path)?)
            .with_context(|| format!("cannot read {}", path.display()))?;
        let survey = redo::survey(&mut files)?;
        let label = Label::read(&mut files);
        let durable = label.as_ref().ok().and_then(|label| {
            let receipt = label.receipt.as_ref()?;
            let cut = receipt.claim.cut?;
            receipt.line().find(|&(_, kept)| cut <= kept).map(|(origin, _)| (origin, cut))
        });
        let unlabelled =
            label.err().filter(|it| !matches!(it, Unlabelled::Missing) || !survey.origins().is_empty());
        let mut damage = [survey.damage(), survey.damaged_ends(&mut files, durable)].concat();
        damage.extend(unlabelled.map(|it| it.to_string()));
        Ok(Disk { path, files, survey, durable, damage })
    }

    fn shards_at(&self, (origin, cut): (Origin, CutNumber)) -> Vec<ShardId> {
        self.survey.reaches(origin).into_iter().filter(|it| it.has(cut)).map(|it| it.shard).collect()
    }

    fn catalog(&mut self, at: (Origin, CutNumber)) -> Result<Catalog, String> {
        redo::replay_catalog(&self.survey, at)
    }

    /// Compares it with the `sums` that are known, and adds those that are not.
    fn compare(
        &mut self,
        at: (Origin, CutNumber),
        catalog: &Catalog,
        sums: &mut Sums,
    ) -> Result<u64, String> {
        let mut shards = self.shards_at(at);
        if shards.pop_if(|shard| *shard == CATALOG).is_some() && self.catalog(at)?.tables != catalog.tables {
            return Err("its list of tables differs".into());
        }
        let replayed = redo::replay(&mut self.files, &self.survey, at, catalog.clone(), &shards)?;
        let (mut scan, mut records) = (Scan::of_replayed(&replayed), 0);
        while scan.step(|_| records += 1)? {}
        let differing =
            scan.digests.iter().filter(|it| *sums.entry((it.table, it.shard)).or_insert(it.sum) != it.sum);
        match Vec::from_iter(differing)[..] {
            [] => Ok(records),
            [first, ref others @ ..] => {
                let (name, more) = (&catalog.tables[&first.table].spec.name, others.len());
                Err(format!(
                    "table {name:?} differs in shard {}, and there are {more} more such places",
                    first.shard
                ))
            }
        }
    }
}

/// Compares the disks with the cluster's serving replicas at one committed state, while updates go on.
pub fn verify_disks(
    client: &mut Client,
    paths: &[PathBuf],
    mut observe: impl FnMut(Progress),
) -> Result<DiskVerification> {
    check(paths)?;
    let scanned = schedule::holding(client, &mut observe, scan::compare)?;
    if let Some(difference) = scanned.verification().differences.first() {
        bail!("the replicas themselves are not the same: {difference}");
    }
    let (map, deadline) = (&scanned.description.map, Instant::now() + PATIENCE);
    let at = (Origin { cluster: map.cluster, history: map.history }, scanned.state.cut);
    std::thread::sleep(LOOK_INTERVAL);
    let read = |path| loop {
        let (is_last, disk) = (Instant::now() >= deadline, Disk::read(path)?);
        if is_last || disk.shards_at(at).contains(&CATALOG) {
            return Ok(disk);
        }
        std::thread::sleep(LOOK_INTERVAL);
    };
    let mut disks = paths.iter().map(PathBuf::as_path).map(read).collect::<Result<Vec<_>>>()?;
    let sums: Sums = scanned.digests().map(|it| ((it.table, it.shard), it.sum)).collect();
    let catalog = catalog_among(&mut disks, at)?;
    let tables = BTreeSet::from_iter(sums.keys().map(|(table, _)| table));
    ensure!(
        catalog.tables.keys().eq(tables),
        "the disks have other tables than the cluster after cut {}",
        at.1
    );
    Ok(compare(&mut disks, at, &catalog, sums))
}

/// Compares the disks with each other, at the last cut that every shard reaches on one of them. It needs no cluster.
pub fn verify_disks_alone(paths: &[PathBuf]) -> Result<DiskVerification> {
    check(paths)?;
    let mut disks = paths.iter().map(|path| Disk::read(path)).collect::<Result<Vec<_>>>()?;
    let origins = BTreeSet::from_iter(disks.iter().flat_map(|disk| disk.survey.origins()));
    let &origin =
        origins.last().with_context(|| format!("there is no redo log in them{}", damage(&disks)))?;
    let is_one = origins.iter().all(|it| it.cluster == origin.cluster);
    ensure!(is_one, "they have the logs of several clusters; name the one that is meant with --cluster");
    let reaches = Vec::from_iter(disks.iter().flat_map(|disk| disk.survey.reaches(origin)));
    let listed = reaches.iter().filter(|it| it.shard == CATALOG).map(|it| it.last).max().unwrap_or_default();
    let shards = catalog_among(&mut disks, (origin, listed))?.facts.shards;
    let is_whole = |&cut: &CutNumber| {
        let having = BTreeSet::from_iter(reaches.iter().filter(|it| it.has(cut)).map(|it| it.shard));
        having.into_iter().eq((0..shards).map(ShardId).chain([CATALOG]))
    };
    let ends = BTreeSet::from_iter(reaches.iter().map(|&Reach { last, .. }| last));
    let cut = ends.iter().copied().rfind(is_whole).with_context(|| {
        format!("there is no cut that every shard reaches on these disks{}", damage(&disks))
    })?;
    let durable = disks.iter().filter_map(|it| it.durable).filter(|it| it.0 == origin).map(|it| it.1).max();
    let lost = durable.filter(|&it| it > cut);
    let lost = lost
        .map(|it| format!("cut {it} was durable, but these disks have every shard only as far as cut {cut}"));
    // Idle disks end at different cuts, so it takes the first end at which the state was already the same.
    let holdings =
        Vec::from_iter(disks.iter().flat_map(|it| it.survey.holdings()).filter(|it| it.origin == origin));
    let since = |shard| holdings.iter().filter_map(|it| it.unchanged_since(shard, cut)).min();
    let same_from = (0..shards).map(ShardId).chain([CATALOG]).filter_map(since).max().unwrap_or(cut);
    let cut = ends.range(same_from..=cut).copied().find(is_whole).unwrap_or(cut);
    let catalog = catalog_among(&mut disks, (origin, cut))?;
    // Damage that has been found explains that better.
    if let Some(lost) = lost.filter(|_| disks.iter().all(|it| it.damage.is_empty())) {
        bail!(lost);
    }
    Ok(compare(&mut disks, (origin, cut), &catalog, Sums::new()))
}

/// A disk that is named twice would count as two copies.
fn check(paths: &[PathBuf]) -> Result<()> {
    let mut seen = BTreeSet::new();
    for path in paths {
        RedoDirectory::open(path)?;
        ensure!(seen.insert(path.canonicalize()?), "{} is named twice", path.display());
    }
    Ok(())
}

/// The first damage, as the end of a sentence.
fn damage(disks: &[Disk]) -> String {
    let first = |disk: &Disk| Some(format!("; in {}, {}", disk.path.display(), disk.damage.first()?));
    disks.iter().find_map(first).unwrap_or_default()
}

fn catalog_among(disks: &mut [Disk], at: (Origin, CutNumber)) -> Result<Catalog> {
    let found = disks.iter_mut().find_map(|disk| disk.catalog(at).ok());
    found.ok_or_else(|| anyhow!("none of these disks has the tables as of cut {}{}", at.1, damage(disks)))
}

fn compare(
    disks: &mut [Disk],
    at: (Origin, CutNumber),
    catalog: &Catalog,
    mut sums: Sums,
) -> DiskVerification {
    let mut copies = vec![0; catalog.facts.shards.into()];
    let verify = |disk: &mut Disk| {
        let compared = disk.compare(at, catalog, &mut sums);
        let shards = Vec::from_iter(disk.shards_at(at).into_iter().filter(|it| it.0 < catalog.facts.shards));
        shards.iter().filter(|_| compared.is_ok()).for_each(|shard| copies[shard.index()] += 1);
        let records = *compared.as_ref().unwrap_or(&0);
        let faults = disk.damage.iter().cloned().chain(compared.err()).collect();
        VerifiedDisk { path: disk.path.to_owned(), shards: shards.len(), records, faults }
    };
    let disks = disks.iter_mut().map(verify).collect();
    DiskVerification {
        cut: at.1.0,
        tables: catalog.tables.len(),
        shards: copies.len(),
        short_shards: copies.iter().filter(|&&copies| copies < COPIES).count(),
        missing_shards: copies.iter().filter(|&&copies| copies == 0).count(),
        disks,
    }
}
