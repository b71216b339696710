//! Kept parcels: what an exchange has brought each partition, stored so that whoever inherits that can read it again.
//!
//! The tables are `kept/NAME/GENERATION.MEETING/`, followed by `index` or the number of an *extent* of pages. Nobody knows
//! the size beforehand, so extents are added as they are needed. In each step a partition's parcels form a *run* of bytes.
//! At the end its list of runs is stored as one more, which the index names. The index's last record then says that all is there.

use std::collections::BTreeMap;
use std::sync::Arc;

use farline::{Client, Error, RecordId, Result, Schema, Table, Type, Update};
use serde::{Deserialize, Serialize};

use crate::Group;
use crate::exchange::Parcels;
use crate::meeting::{Session, call};
use crate::pages::{self, PAGE_BYTES};
use crate::tables::{Tables, check_name, check_partition, insist, unless_dropped};

pub const INDEX: &str = "index";
const EXTENT_PAGES_MIN: u64 = 256;
const INDEX_ENTRIES_PER_UPDATE: usize = 4096;

/// The generation and meeting in which an exchange began.
type Version = (u32, u64);

#[derive(Clone, Copy, Debug, Serialize, Deserialize)]
struct Run {
    extent: usize,
    start: usize,
    length: usize,
}

/// An exchange that is being kept. All members agree on everything but `runs`.
pub struct Keeping {
    pub name: String,
    version: Version,
    extents: Vec<Table>,
    /// The first free page of the last extent.
    next_page: u64,
    runs: BTreeMap<u32, Vec<Run>>,
}

/// The tables of an exchange that has been kept whole.
#[derive(Debug)]
pub struct Shelf {
    index: Table,
    extents: BTreeMap<usize, Table>,
}

/// The kept parcels of one partition, to be read about a window at a time.
#[derive(Debug)]
pub struct Kept {
    shelf: Arc<Shelf>,
    guard: RecordId,
    window_bytes: usize,
    runs: std::collections::VecDeque<Run>,
    buffers: Vec<Vec<u8>>,
}

pub fn index_schema() -> Schema {
    Schema::new().plain("run", Type::Bytes(40))
}

fn prefix(name: &str) -> String {
    format!("kept/{name}/")
}

/// The version of a table and its last word, from what follows [`prefix`] in its name.
fn parse(rest: &str) -> Option<(Version, &str)> {
    let (version, last) = rest.split_once('/')?;
    let (generation, meeting) = version.split_once('.')?;
    Some(((generation.parse().ok()?, meeting.parse().ok()?), last))
}

impl Session {
    /// Stores what the last step has brought. After the exchange's last, it takes the place of any earlier one of this name.
    pub fn keep(&mut self, client: &mut Client, tables: &Tables, name: &str, has_more: bool) -> Result<()> {
        check_name("kept parcels", name)?;
        let version = (self.generation.layout.generation, self.meetings);
        let mut keeping = self.keeping.take().unwrap_or(Keeping {
            name: name.into(),
            version,
            extents: Vec::new(),
            next_page: 0,
            runs: BTreeMap::new(),
        });
        let folder = format!("{}{}.{}/", prefix(name), keeping.version.0, keeping.version.1);

        let mut brought = BTreeMap::<u32, Vec<u8>>::new();
        Parcels::new(&self.buffers.incoming)
            .for_each(|parcel| parcel.write(brought.entry(parcel.partition).or_default()));
        for (partition, run) in self.store(client, tables, &folder, &mut keeping, brought)? {
            keeping.runs.entry(partition).or_default().push(run);
        }
        if has_more {
            self.keeping = Some(keeping);
            return Ok(());
        }

        let lists = keeping.runs.iter().map(|(&partition, runs)| Ok((partition, pages::encode(runs)?)));
        let lists = lists.collect::<Result<_>>()?;
        let lists = self.store(client, tables, &folder, &mut keeping, lists)?;
        let last = u64::from(tables.plan.partitions);
        let index =
            self.make_table(client, tables, &format!("{folder}{INDEX}"), &index_schema(), last + 1)?;
        for entries in lists.chunks(INDEX_ENTRIES_PER_UPDATE) {
            let mut update = Update::new();
            entries.iter().try_for_each(|(partition, run)| {
                pages::set_value(&mut update, &index, (*partition).into(), run)
            })?;
            let _unconditional = insist(client, &update)?;
        }
        self.barrier(client, call("indexed", ()))?;
        let usage = self.forgetting.usage(name);
        usage.has_replaced_hidden |= std::mem::take(&mut usage.are_parcels_hidden);
        usage.has_kept = true;
        // If the stage is done again, it must find the hidden parcels, and not these.
        let awaits_commit = usage.has_replaced_hidden;
        if self.rank == 0 {
            let mut update = Update::new();
            pages::set_value(&mut update, &index, last, &true)?;
            if awaits_commit {
                self.forgetting.replacements.insert(name.into(), update);
            } else {
                let _unconditional = insist(client, &update)?;
            }
            for (rest, table) in self.unhidden(client, tables, name)? {
                if parse(&rest).is_some_and(|(version, _)| version < keeping.version) {
                    client.drop_table(&table)?;
                }
            }
        }
        self.shelves.insert(
            name.into(),
            Arc::new(Shelf { index, extents: keeping.extents.into_iter().enumerate().collect() }),
        );
        self.barrier(client, call("kept", ()))
    }

    /// Those from before the stage are only hidden, read or not, since a member that resumes may have to read them.
    /// The first member says whether there were any.
    pub fn forget_parcels(&mut self, client: &mut Client, tables: &Tables, name: &str) -> Result<bool> {
        self.shelves.remove(name);
        self.forgetting.replacements.remove(name);
        let usage = self.forgetting.usage(name);
        if self.rank > 0 {
            return Ok(false);
        }
        let (are_hidden, mut all) = (!usage.has_kept, self.unhidden(client, tables, name)?);
        // An index goes before its extents, so that what is left never seems whole.
        all.sort_by_key(|(rest, _)| !rest.ends_with(INDEX));
        let has_hidden = are_hidden && !all.is_empty();
        for (rest, table) in all {
            if !are_hidden {
                client.drop_table(&table)?;
                continue;
            }
            let mut mark = Update::new();
            if rest.ends_with(INDEX) {
                pages::set(&mut mark, &table, tables.plan.partitions.into(), &[0]);
            }
            self.forgetting.hide(table, mark);
        }
        Ok(has_hidden)
    }

    fn unhidden(&self, client: &mut Client, tables: &Tables, name: &str) -> Result<Vec<(String, Table)>> {
        let mut all = tables.list(client, &self.generation.guard, &prefix(name))?;
        all.retain(|(_, table)| !self.forgetting.is_hidden(table));
        Ok(all)
    }

    /// Gives every member its pages of one extent, and writes this member's runs there.
    fn store(
        &mut self,
        client: &mut Client,
        tables: &Tables,
        folder: &str,
        keeping: &mut Keeping,
        runs: BTreeMap<u32, Vec<u8>>,
    ) -> Result<Vec<(u32, Run)>> {
        let own_pages = runs.values().map(Vec::len).sum::<usize>().div_ceil(PAGE_BYTES);
        let counts = self.gather(client, call("keep", ()), own_pages as u64)?;
        let needed: u64 = counts.iter().sum();
        if keeping.extents.last().is_none_or(|extent| keeping.next_page + needed > extent.record_count()) {
            // Growing by half leaves at most a third unused, and needs few tables.
            let pages = (keeping.extents.iter().map(Table::record_count).sum::<u64>() / 2)
                .max(needed)
                .max(EXTENT_PAGES_MIN);
            let purpose = format!("{folder}{}", keeping.extents.len());
            keeping.extents.push(self.make_table(client, tables, &purpose, &pages::schema(), pages)?);
            keeping.next_page = 0;
        }
        let (extent, first_page) =
            (keeping.extents.len() - 1, keeping.next_page + counts[..self.rank].iter().sum::<u64>());
        keeping.next_page += needed;

        let (mut bytes, mut placed) = (Vec::with_capacity(own_pages * PAGE_BYTES), Vec::new());
        for (partition, run) in runs {
            placed.push((
                partition,
                Run { extent, start: first_page as usize * PAGE_BYTES + bytes.len(), length: run.len() },
            ));
            bytes.extend(run);
        }
        bytes.resize(own_pages * PAGE_BYTES, 0);
        pages::load(client, &keeping.extents[extent], first_page, &bytes).map(|()| placed)
    }

    fn make_table(
        &mut self,
        client: &mut Client,
        tables: &Tables,
        purpose: &str,
        schema: &Schema,
        size: u64,
    ) -> Result<Table> {
        if self.rank == 0 {
            tables.provide(client, purpose, schema, size)?;
        }
        self.barrier(client, call("table", purpose))?;
        let made =
            tables.list(client, &self.generation.guard, purpose)?.into_iter().find(|it| it.0.is_empty());
        made.map(|it| it.1).ok_or_else(|| Error::NoSuchTable(tables.full_name(purpose)))
    }

    fn shelf(&mut self, client: &mut Client, tables: &Tables, name: &str) -> Result<Arc<Shelf>> {
        let none =
            || Error::Invalid(format!("group {:?} has kept no parcels under the name {name:?}", tables.name));
        if self.forgetting.usage(name).are_parcels_hidden {
            return Err(none());
        }
        if let Some(shelf) = self.shelves.get(name) {
            return Ok(Arc::clone(shelf));
        }
        let listed = tables.list(client, &self.generation.guard, &prefix(name))?;
        let all = || {
            listed
                .iter()
                .filter_map(|(rest, table)| parse(rest).map(|(version, last)| (version, last, table)))
        };
        let indexes = BTreeMap::from_iter(all().filter(|it| it.1 == INDEX).map(|it| (it.0, it.2)));
        for (&version, &index) in indexes.iter().rev() {
            let whole = unless_dropped(client.read_set([
                self.generation.record_of(self.rank),
                index.record(tables.plan.partitions.into()),
            ]))?;
            if whole.is_some_and(|whole| pages::word(whole.bytes(1)) > 0) {
                let extents = all()
                    .filter(|it| it.0 == version)
                    .filter_map(|it| Some((it.1.parse().ok()?, it.2.clone())));
                let shelf = Arc::new(Shelf { index: index.clone(), extents: extents.collect() });
                self.shelves.insert(name.into(), Arc::clone(&shelf));
                return Ok(shelf);
            }
        }
        Err(none())
    }
}

impl Group {
    /// The parcels that the last whole [`exchange`](Self::exchange) to be kept under `name` brought to `partition`, whoever has that now.
    pub fn kept(&mut self, client: &mut Client, name: &str, partition: u32) -> Result<Kept> {
        check_name("kept parcels", name)?;
        let tables = self.tables.clone();
        check_partition(partition as usize, tables.plan.partitions as usize)?;
        let session = self.session(client)?;
        let (shelf, guard) =
            (session.shelf(client, &tables, name)?, session.generation.record_of(session.rank));
        let entry = client.read_set([guard, shelf.index.record(partition.into())])?;
        let (window_bytes, runs, buffers) = (tables.plan.window_bytes, Default::default(), Vec::new());
        let mut kept = Kept { shelf, guard, window_bytes, runs, buffers };
        if pages::word(entry.bytes(1)) > 0 {
            kept.fetch(client, &[pages::decode(&entry.bytes(1)[8..])?])?;
            kept.runs = pages::decode(&kept.buffers[0])?;
        }
        Ok(kept)
    }
}

impl Kept {
    /// The next parcels, in the order in which they arrived, or `None` after the last.
    pub fn read(&mut self, client: &mut Client) -> Result<Option<Parcels<'_>>> {
        let mut bytes = 0;
        let fitting = self.runs.iter().take_while(|run| {
            bytes += run.length;
            bytes == run.length || bytes <= self.window_bytes
        });
        let runs = Vec::from_iter(fitting.copied());
        self.fetch(client, &runs)?;
        self.runs.drain(..runs.len());
        Ok((!runs.is_empty()).then(|| Parcels::new(&self.buffers)))
    }

    fn fetch(&mut self, client: &mut Client, runs: &[Run]) -> Result<()> {
        let range =
            |run: &Run| Some((self.shelf.extents.get(&run.extent)?, run.start..run.start + run.length));
        let ranges: Option<Vec<_>> = runs.iter().map(range).collect();
        let ranges = ranges.ok_or_else(|| {
            Error::Invalid(format!("a table beside {} has been dropped", self.shelf.index.name()))
        })?;
        self.buffers = vec![Vec::new(); runs.len()];
        pages::fetch(client, self.guard, &ranges, &mut self.buffers)
    }
}
