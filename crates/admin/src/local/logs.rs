//! A local cluster's redo logs: where they are, and what becomes of them when it is taken down.
//!
//! They may be the only saved copy of its records. So unless they are to be discarded, they are *kept*: each moves to a
//! folder `kept-NAME` within its own, where the next cluster does not find it.

use std::collections::{BTreeMap, BTreeSet};
use std::fs;
use std::io::ErrorKind;
use std::path::{Path, PathBuf};
use std::time::{Duration, SystemTime};

use anyhow::{Context, Result, ensure};
use farline::rpc::Rpc;
use farline_node::{REDO_FOLDER, UnusedLog};
use farline_protocol::map::{Configuration, Map};
use serde::{Deserialize, Serialize};

use super::directory::{ClusterDirectory, is_numbered, list, remove, remove_if_empty};

pub(super) const RECORD: &str = "farline-logs";
/// How long a cluster has to say that it has no tables, before its logs are read instead.
const ASKING_TIMEOUT: Duration = Duration::from_secs(1);

/// The options of `farline up` without which a cluster's logs would not all be found.
#[derive(Clone, Debug, Default, Serialize, Deserialize)]
pub struct Founders {
    /// Its `--nodes`.
    pub nodes: Option<usize>,
    /// Its `--redo`.
    pub redo: Option<String>,
}

/// What the file [`RECORD`] says.
#[derive(Default, Serialize, Deserialize)]
#[serde(default)]
struct Record {
    founders: Founders,
    /// Each `--redo DIRECTORY` since the last `down`.
    roots: BTreeSet<PathBuf>,
    /// The clusters that have been here since then. Another directory's may have used those folders too.
    clusters: BTreeSet<u64>,
    /// The logs that are kept, by name.
    kept: BTreeMap<u64, Kept>,
    /// Those that are being moved there.
    keeping: Option<u64>,
    /// Where it was written. The folders outside that are not a copy's to touch.
    place: PathBuf,
}

#[derive(Serialize, Deserialize)]
struct Kept {
    founders: Founders,
    roots: BTreeSet<PathBuf>,
}

fn shelf(folder: &Path, name: u64) -> PathBuf {
    folder.join(format!("kept-{name}"))
}

/// What is to become of the logs of a cluster that is removed.
#[derive(Clone, Copy, PartialEq, Eq)]
pub(super) enum Fate {
    /// The next start comes back from them.
    Stay,
    Kept,
    Discarded,
}

impl ClusterDirectory {
    fn record(&self) -> Result<Record> {
        let path = self.path().join(RECORD);
        let read = || match fs::read(&path) {
            Err(cause) if cause.kind() == ErrorKind::NotFound => anyhow::Ok(Record::default()),
            bytes => Ok(serde_json::from_slice(&bytes?)?),
        };
        let mut record = read().with_context(|| format!("cannot read {}", path.display()))?;
        let is_elsewhere = self.path().canonicalize().is_ok_and(|here| here != record.place);
        if is_elsewhere && record.place.join(RECORD).exists() {
            record.roots.clear();
            record.kept.values_mut().for_each(|kept| kept.roots.clear());
        }
        Ok(record)
    }

    fn write_record(&self, record: Record) -> Result<()> {
        let path = self.path().join(RECORD);
        if record.founders.nodes.is_none() && record.roots.is_empty() && record.kept.is_empty() {
            return Ok(remove(&path)?);
        }
        let record = Record { place: self.path().canonicalize()?, ..record };
        Ok(farline_config::write_private(&path, &serde_json::to_string_pretty(&record)?)?)
    }

    /// Those of the last `farline up`, unless its cluster has been taken down.
    pub fn founders(&self) -> Result<Founders> {
        let Record { founders, keeping, .. } = self.record()?;
        ensure!(
            keeping.is_none(),
            "a `farline down` of {} was cut short; run it again",
            self.path().display()
        );
        Ok(founders)
    }

    /// Notes them for the next `farline up`, and for `farline down`.
    pub fn remember(&self, founders: Founders) -> Result<()> {
        let mut record = self.record()?;
        record.roots.extend(founders.redo.iter().map(PathBuf::from).filter(|it| it.is_absolute()));
        self.write_record(Record { founders, ..record })
    }

    /// The folders that may have a log of the cluster.
    pub fn log_folders(&self) -> Result<Vec<PathBuf>> {
        self.log_folders_with(&self.record()?.roots)
    }

    fn log_folders_with(&self, roots: &BTreeSet<PathBuf>) -> Result<Vec<PathBuf>> {
        let mut folders = Vec::from_iter(self.data_directories()?.iter().map(|it| it.join(REDO_FOLDER)));
        for root in roots {
            let names = list(root).with_context(|| format!("cannot list {}", root.display()))?;
            folders.extend(names.iter().filter(|name| is_numbered(name, "")).map(|name| root.join(name)));
        }
        // Links may lead to one by several ways.
        Ok(Vec::from_iter(BTreeSet::from_iter(folders.iter().filter_map(|it| it.canonicalize().ok()))))
    }

    /// The names of the logs that are kept, oldest first.
    pub fn kept_logs(&self) -> Result<Vec<u64>> {
        Ok(self.record()?.kept.into_keys().collect())
    }

    /// Puts kept logs where the next start finds them.
    pub fn bring_back_logs(&self, name: u64) -> Result<()> {
        let (mut record, path) = (self.record()?, self.path().display());
        let Kept { founders, roots } = record.kept.remove(&name).with_context(|| {
            format!("{path} keeps no logs of that name, but only {:?}", Vec::from_iter(record.kept.keys()))
        })?;
        ensure!(
            self.identity().is_none() && record.founders.nodes.is_none() && record.keeping.is_none(),
            "there is a cluster at {path}; `farline down` ends that, and keeps its logs too"
        );
        let mut count = 0;
        for folder in self.log_folders_with(&roots)? {
            count += usize::from(shelf(&folder, name).exists());
            UnusedLog::take(&shelf(&folder, name))?.map_or(Ok(()), |log| log.move_to(&folder))?;
        }
        ensure!(count > 0, "none of those logs is in {path} or in {roots:?}; is a disk not mounted?");
        self.write_record(Record { founders, roots, ..record })
    }

    /// The clusters whose logs are of no use: one that serves with no tables, or those that a stop has saved otherwise.
    pub(super) fn spent_clusters(&self, has_nodes: bool) -> Vec<u64> {
        let stored = self.stored().unwrap_or_default();
        let is_saved = stored.opened.is_none() && stored.stopped.as_ref().is_some_and(|it| !it.is_in_log);
        let empty = || {
            let options = farline::Options { timeout: ASKING_TIMEOUT, ..Default::default() };
            let client = farline::Client::connect_with(self.path().to_str()?, options).ok()?;
            client.description().tables.is_empty().then(|| client.description().map.cluster)
        };
        let saved = stored.given_up.last().filter(|_| is_saved).map(|it| it.cluster);
        saved.into_iter().chain(has_nodes.then(empty).flatten()).collect()
    }

    /// What the store is to say to the next nodes, now that these have ended.
    pub(super) fn next_configuration(&self) -> Option<Configuration> {
        let stored = self.stored()?;
        Some(
            stored.without_nodes_whose_logs_count(stored.map().is_some_and(|map| self.may_have_logs_of(map))),
        )
    }

    /// P20: only the disks of all its members can show that a cluster has ended before its first receipt.
    fn may_have_logs_of(&self, map: &Map) -> bool {
        let label = |folder: &PathBuf| UnusedLog::take(folder).ok()??.label();
        let mut unused = Vec::from_iter(self.log_folders().unwrap_or_default().iter().filter_map(label));
        unused.retain(|label| {
            label.stakes().is_empty()
                && label.receipt.as_ref().is_none_or(|it| it.made_in().cluster != map.cluster)
        });
        map.members
            .iter()
            .any(|it| it.keeps_log && unused.iter().all(|label| !label.holders.contains(&it.id)))
    }

    /// Takes over from the store, which is about to be removed, whose logs are this directory's.
    pub(super) fn note_clusters(&self) -> Result<()> {
        let (mut record, stored) = (self.record()?, self.stored().unwrap_or_default());
        record.clusters.extend(stored.given_up.iter().map(|it| it.cluster).chain(stored.named_cluster()));
        if record.roots.is_empty() { Ok(()) } else { self.write_record(record) }
    }

    /// Follows the end of the nodes.
    pub(super) fn dispose_of_logs(&self, fate: Fate, spent: &[u64]) -> Result<()> {
        let mut record = self.record()?;
        let (mut logs, own_folders) = (Vec::new(), self.log_folders_with(&BTreeSet::new())?);
        for folder in self.log_folders()? {
            let Some(mut log) = UnusedLog::take(&folder)? else { continue };
            if !own_folders.contains(&folder)
                && log.cluster().is_some_and(|it| !record.clusters.contains(&it))
            {
                continue;
            } else if fate == Fate::Discarded || (log.is_blank()? && record.keeping.is_none()) {
                log.remove()?;
            } else {
                logs.push((folder, log));
            }
        }
        let is_of_use = |(_, log): &mut (_, UnusedLog)| {
            log.cluster().is_none_or(|it| !spent.contains(&it)) && log.may_have_tables()
        };
        match fate {
            Fate::Stay => return Ok(()),
            Fate::Kept if record.keeping.is_some() || logs.iter_mut().any(is_of_use) => {
                let now = SystemTime::UNIX_EPOCH.elapsed()?.as_secs();
                let name =
                    record.keeping.unwrap_or(record.kept.keys().last().map_or(now, |it| now.max(it + 1)));
                // An earlier release has noted no founders.
                let nodes = record.founders.nodes.or(Some(logs.len().max(3)));
                let founders = Founders { nodes, ..record.founders.clone() };
                record.kept.entry(name).or_insert(Kept { founders, roots: record.roots.clone() });
                self.write_record(Record { keeping: Some(name), ..record })?;
                logs.into_iter().try_for_each(|(folder, log)| log.move_to(&shelf(&folder, name)))?;
                record = self.record()?;
            }
            Fate::Kept => logs.into_iter().try_for_each(|(_, log)| log.remove())?,
            Fate::Discarded => {
                for (name, kept) in std::mem::take(&mut record.kept) {
                    for folder in self.log_folders_with(&kept.roots)? {
                        UnusedLog::take(&shelf(&folder, name))?.map_or(Ok(()), UnusedLog::remove)?;
                        let _it_may_be_a_mount_point = remove_if_empty(&folder);
                    }
                }
            }
        }
        self.write_record(Record { kept: record.kept, ..Record::default() })
    }
}
