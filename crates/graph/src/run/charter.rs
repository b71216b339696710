//! The table `job-RUN/run`, which is a run's first and its last. It holds the settings, the progress, and each part's place.
//!
//! All the run's other tables belong to its group, `job-RUN-NONCE`. So a process that wakes late cannot mistake a later run of that name for its own.

use anyhow::{Context, Result, ensure};
use farline::{Client, Comparison, Field, Outcome, Schema, Table, Type, Update};
use serde::de::DeserializeOwned;
use serde::{Deserialize, Serialize};

use super::progress::Progress;
use crate::Method;
use crate::input::{Files, Listing};

/// Raise it when anything changes in what a run stores, or in what that means.
pub const FORMAT: u32 = 3;
/// The earliest that this release resumes.
pub const FIRST_FORMAT: u32 = 2;
const TEXT_BYTES: usize = 4088;

const CHARTER: u64 = 0;
const PROGRESS: u64 = 1;
const FIRST_PART: u64 = 2;

/// The token of a record that nobody holds.
pub const FREE: u64 = 0;
/// The charter's token while the run's tables are being dropped. Until then it is the run's nonce.
pub const ENDED: u64 = 1;
/// A part's token once it has written all its lines to a stream.
pub const DELIVERED: u64 = ENDED;

fn schema() -> Schema {
    Schema::new().plain("token", Type::U64).plain("text", Type::Bytes(TEXT_BYTES as _))
}

/// The rest of a `table`'s name, if that begins as those of a group of this `run` do.
fn purpose_in_group<'a>(run: &str, table: &'a str) -> Option<&'a str> {
    let (nonce, purpose) = table.strip_prefix(&format!("job-{run}-"))?.split_once('/')?;
    (nonce.len() == 16 && nonce.bytes().all(|byte| byte.is_ascii_hexdigit())).then_some(purpose)
}

pub fn new_token() -> u64 {
    fastrand::u64(ENDED + 1..)
}

/// What all parts of a run must be told alike, also when it is resumed.
#[derive(Clone, Copy, Debug, PartialEq, Serialize, Deserialize)]
pub struct Settings {
    pub format: u32,
    pub method: Method,
    pub resolution: f64,
    pub seed: Option<u64>,
    /// The vertices and edges of a graph that is generated.
    pub generated: Option<(u32, u64)>,
    pub parts: usize,
    pub workers: usize,
}

impl std::fmt::Display for Settings {
    fn fmt(&self, formatter: &mut std::fmt::Formatter) -> std::fmt::Result {
        let Self { method, resolution, seed, generated, parts, workers, .. } = self;
        let graph = generated.map_or("GRAPH".into(), |it| format!("--vertices {} --edges {}", it.0, it.1));
        let seed = seed.map_or(String::new(), |seed| format!(" --seed {seed}"));
        let parts = if *parts > 1 { format!(" --parts {parts}") } else { String::new() };
        write!(formatter, "{method} {graph}{seed} --resolution {resolution} --workers {workers}{parts}")
    }
}

/// The settings, and what the first part to come has decided for all.
#[derive(Clone, Copy, Debug, Serialize, Deserialize)]
pub struct Charter {
    pub settings: Settings,
    pub seed: u64,
    pub window_bytes: usize,
}

/// What a part reads.
#[derive(Clone, Copy)]
pub struct Inputs<'a> {
    pub graph: &'a Files,
    /// Those of `--from`.
    pub earlier: Option<&'a Files>,
}

impl<'a> Inputs<'a> {
    pub fn of(graph: &'a Option<Listing>, earlier: &'a Option<Listing>) -> Option<Self> {
        Some(Self { graph: &graph.as_ref()?.files, earlier: earlier.as_ref().map(|it| &it.files) })
    }
}

/// What a part has come with. Zeros follow a record's text, so the last three fields are zero where only the first was written.
#[derive(Clone, Debug, Serialize, Deserialize)]
pub struct Share {
    pub files: Files,
    /// It changes whenever the part writes its place, and so shows that the part has lived since another looked.
    pub pulse: u64,
    /// Whether the part was last started with other files, and refused for that.
    pub is_disputed: bool,
    /// Those of `--from`.
    pub earlier: Option<Files>,
}

/// A run that has not finished.
#[derive(Clone, Debug)]
pub struct Run {
    name: String,
    table: Table,
    token: Field<u64>,
}

/// What anybody can see of a [`Run`].
#[derive(Clone, Debug, Serialize)]
pub struct Standing {
    /// Its name.
    pub run: String,
    /// The options that it was begun with, unless another release has done that.
    pub settings: Option<String>,
    /// How far it has come.
    #[serde(flatten)]
    pub progress: Progress,
}

impl Run {
    pub(crate) fn provide(client: &mut Client, name: &str, parts: usize) -> farline::Result<Self> {
        let (table, records) = (format!("job-{name}/run"), FIRST_PART + parts as u64);
        match client.create_table_for(fastrand::u32(..), &table, &schema(), records) {
            Err(farline::Error::TableExists(_)) => Self::open(client, name),
            table => Self::new(name, table?),
        }
    }

    /// It fails with [`farline::Error::NoSuchTable`] if the cluster has no such run.
    pub fn open(client: &mut Client, name: &str) -> farline::Result<Self> {
        Self::new(name, client.open_table(&format!("job-{name}/run"))?)
    }

    /// A user's table may have such a name. That of an older run has no owner's mark, and is known by its fields.
    fn new(name: &str, table: Table) -> farline::Result<Self> {
        if table.owner().is_none() && *table.schema() != schema() {
            return Err(farline::Error::Invalid(format!(
                "the table {:?} belongs to no run, so no run can be called {name}",
                table.name()
            )));
        }
        Ok(Self { name: name.into(), token: table.field("token")?, table })
    }

    /// All that the cluster holds, whether they are at work or not. A cluster that does not answer shows none.
    pub fn list(client: &mut Client) -> Vec<Standing> {
        let mut all = Vec::new();
        for table in client.tables().unwrap_or_default() {
            let name = table.name().strip_prefix("job-").and_then(|rest| rest.strip_suffix("/run"));
            let Some(Ok(run)) = name.map(|name| Self::new(name, table.clone())) else { continue };
            // Its records may have been lost, or it may be ending just now.
            let settings = run.charter(client).ok().and_then(|it| it.1).map(|it| it.settings.to_string());
            let progress = run.read(client, PROGRESS).ok().and_then(|it| it.1).unwrap_or_default();
            all.push(Standing { run: run.name, settings, progress });
        }
        all
    }

    /// Drops its tables. Any parts that are still at work fail.
    pub fn discard(&self, client: &mut Client) -> farline::Result<()> {
        let mut update = Update::new();
        update.set(CHARTER, self.token, ENDED);
        match client.update(update) {
            Ok(_) | Err(farline::Error::NoSuchTable(_) | farline::Error::Lost { .. }) => {}
            Err(error) => return Err(error),
        }
        let mut tables = client.tables()?;
        // A worker may have made a table after another part dropped them all. But a later run of this name keeps its own.
        let namesake = tables.iter().find(|table| table.name() == self.table.name());
        if namesake.is_none_or(|table| table.record(0) == self.table.record(0)) {
            tables.retain(|table| purpose_in_group(&self.name, table.name()).is_some());
            let groups = tables.iter().filter_map(|table| table.name().split('/').next());
            for group in std::collections::BTreeSet::from_iter(groups) {
                farline_group::Group::remove(client, group)?;
            }
        }
        client.drop_table(&self.table)
    }

    /// The copies of its tables that a restore has brought back after a salvage. No run can go on from those.
    /// They have lost their marks, so they are known by their names and fields together.
    pub fn damaged_copies(client: &mut Client, name: &str) -> farline::Result<Vec<Table>> {
        let is_own = |table: &Table, copied: &str| match purpose_in_group(name, copied) {
            Some(purpose) => farline_group::is_unmarked(purpose, table),
            None => copied == format!("job-{name}/run") && *table.schema() == schema(),
        };
        let mut tables = client.tables()?;
        tables.retain(|table| table.copied_names().any(|copied| is_own(table, copied)));
        Ok(tables)
    }

    pub(crate) fn name(&self) -> &str {
        &self.name
    }

    pub(crate) fn group_name(&self, nonce: u64) -> String {
        format!("job-{}-{nonce:016x}", self.name)
    }

    /// With the run's nonce.
    pub(crate) fn charter(&self, client: &mut Client) -> Result<(u64, Option<Charter>)> {
        let (nonce, charter) = self.read::<Charter>(client, CHARTER)?;
        Ok((nonce, charter.filter(|charter| (FIRST_FORMAT..=FORMAT).contains(&charter.settings.format))))
    }

    /// Gives a run of an earlier format this one, so that the release that has begun it does not go on from this one's work.
    pub(crate) fn raise_format(&self, client: &mut Client, nonce: u64, mut charter: Charter) -> Result<()> {
        if std::mem::replace(&mut charter.settings.format, FORMAT) < FORMAT {
            self.replace(client, CHARTER, Some(nonce), nonce, Some(&charter))?;
        }
        Ok(())
    }

    /// It does nothing if the run has one.
    pub(crate) fn propose(&self, client: &mut Client, charter: &Charter) -> Result<()> {
        self.replace(client, CHARTER, Some(FREE), new_token(), Some(charter)).map(drop)
    }

    /// The token of the process that has a part's place, and that part's files, if it has ever come with any.
    pub(crate) fn place(&self, client: &mut Client, part: usize) -> Result<(u64, Option<Share>)> {
        self.read(client, FIRST_PART + part as u64)
    }

    /// Gives a part's place from one token to another, and returns whether the first still had it.
    pub(crate) fn pass_place(
        &self,
        client: &mut Client,
        part: usize,
        [from, to]: [u64; 2],
        inputs: Option<Inputs>,
    ) -> Result<bool> {
        let share = inputs.map(|it| Share {
            files: it.graph.clone(),
            pulse: new_token(),
            is_disputed: false,
            earlier: it.earlier.cloned(),
        });
        self.replace(client, FIRST_PART + part as u64, Some(from), to, share.as_ref())
    }

    /// Records that a part has come with other files than `share`, unless its place has changed hands.
    pub(crate) fn dispute(&self, client: &mut Client, part: usize, holder: u64, share: Share) -> Result<()> {
        let share = Share { is_disputed: true, ..share };
        self.replace(client, FIRST_PART + part as u64, Some(holder), holder, Some(&share)).map(drop)
    }

    /// The update that tells the store of the progress.
    pub(crate) fn report(&self, progress: &Progress) -> Result<Update> {
        self.replacement(PROGRESS, None, FREE, Some(progress))
    }

    fn read<T: DeserializeOwned>(&self, client: &mut Client, id: u64) -> Result<(u64, Option<T>)> {
        let records = client.read(&self.table, &[id])?;
        let text = &records.bytes(0)[size_of::<u64>()..];
        Ok((records.get(0, self.token), postcard::from_bytes(text).unwrap_or(None)))
    }

    fn replace(
        &self,
        client: &mut Client,
        id: u64,
        expected: Option<u64>,
        token: u64,
        value: Option<&impl Serialize>,
    ) -> Result<bool> {
        Ok(client.update(self.replacement(id, expected, token, value)?)? == Outcome::Committed)
    }

    fn replacement(
        &self,
        id: u64,
        expected: Option<u64>,
        token: u64,
        value: Option<&impl Serialize>,
    ) -> Result<Update> {
        let mut record =
            postcard::to_extend(&value, token.to_le_bytes().to_vec()).context("cannot encode")?;
        ensure!(record.len() <= self.table.record_bytes(), "the path of the graph or of --from is too long");
        record.resize(self.table.record_bytes(), 0);
        let mut update = Update::new();
        if let Some(expected) = expected {
            update.require(id, self.token, Comparison::Equal, expected);
        }
        update.set_record(&self.table, id, &record);
        Ok(update)
    }
}
