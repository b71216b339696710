//! Before a salvage, writes to files all that the survivors have of the shards that are given up.
//!
//! Which records the salvage can vouch for is known only afterwards. So all are written first, and those are taken out then.

use crate::changes::{self, Changes};
use crate::checksum;
use farline::rpc::Rpc;
use farline::{Client, Error, Result, Schema, Type};
use farline_protocol::map::Position;
use farline_protocol::model::ids::{ShardId, TableId};
use farline_protocol::model::schema::RECORD_BYTES_MAX;
use farline_protocol::model::table::TableSpec;
use farline_protocol::wire::message::{ClientMetadata, Request, Response};
use farline_protocol::wire::remnants::Remnant;
use serde::Serialize;
use std::cmp::Reverse;
use std::collections::BTreeMap;
use std::collections::btree_map::Entry;
use std::fs::{self, DirBuilder, File};
use std::io;
use std::net::SocketAddr;
use std::os::unix::fs::{DirBuilderExt, OpenOptionsExt};
use std::path::{Path, PathBuf};

/// A file with the records of one table that were given up, as a survivor last had them. A later update of any of them
/// may have been acknowledged.
#[derive(Clone, Debug, Serialize)]
pub struct PerhapsOld {
    /// The table's name.
    pub table: String,
    /// A CSV file with a column for the id, and one for each field. Its checksum is beside it.
    pub file: PathBuf,
    /// How many rows it has.
    pub records: u64,
    /// A CSV file with some later changes to the records that were given up, if the survivors had any without their records.
    #[serde(skip_serializing_if = "Option::is_none")]
    pub changes: Option<PathBuf>,
}

impl PerhapsOld {
    fn files(&self) -> impl Iterator<Item = &Path> + Clone {
        [&self.file].into_iter().chain(&self.changes).map(PathBuf::as_path)
    }
}

/// The files of one salvage, in a folder of their own.
pub(crate) struct Files {
    folder: PathBuf,
    tables: BTreeMap<TableId, PerhapsOld>,
}

fn create(path: &Path) -> io::Result<csv::Writer<File>> {
    File::options().write(true).create_new(true).mode(0o600).open(path).map(csv::Writer::from_writer)
}

fn sync(writer: csv::Writer<File>) -> io::Result<()> {
    writer.into_inner().map_err(csv::IntoInnerError::into_error)?.sync_all()
}

fn remove(file: &Path) -> io::Result<()> {
    fs::remove_file(file).map(|()| _ = checksum::remove(file))
}

/// Any name may be a table's, but not a file's.
fn file_name(table: TableId, name: &str) -> String {
    let is_plain = name.len() <= 200 && name.chars().all(|it| it.is_alphanumeric() || "-_".contains(it));
    if is_plain { format!("{name}.perhaps-old.csv") } else { format!("table.{table}.perhaps-old.csv") }
}

/// A NaN other than the usual one is followed by its bits.
pub(crate) fn write_exactly(kind: Type, value: &[u8], text: &mut String) {
    kind.write_text(value, text);
    if text == "NaN" && value != f32::NAN.to_le_bytes() && value != f64::NAN.to_le_bytes() {
        text.push(':');
        Type::Bytes(value.len() as u16).write_text(&Vec::from_iter(value.iter().rev().copied()), text);
    }
}

impl Files {
    /// Returns once the files are synced. `folder` is made if there is anything to write. After a failure nothing is left.
    pub fn write(
        client: &mut Client,
        survivors: &[SocketAddr],
        shards: &[ShardId],
        folder: PathBuf,
    ) -> Result<Files> {
        let mut files = Files { folder, tables: BTreeMap::new() };
        match files.fill(client, survivors, shards) {
            Ok(()) => Ok(files),
            Err(error) => {
                let error = Error::Failed(format!(
                    "nothing was given up, since what is left of the records could not be kept in {}: {}",
                    files.folder.display(),
                    error.harmless()
                ));
                files.remove();
                Err(error)
            }
        }
    }

    fn fill(&mut self, client: &mut Client, survivors: &[SocketAddr], shards: &[ShardId]) -> Result<()> {
        let (specs, mut text) = (known_tables(client, survivors)?, String::new());
        let mut changes = Changes::gather(client, survivors, shards)?;
        let spec_of =
            |table, bytes| specs.get(&table).cloned().unwrap_or_else(|| unknown_table(table, bytes));
        for &shard in shards {
            // A shard's records come table by table, so one file is open at a time.
            let mut open: Option<(TableId, Schema, csv::Writer<File>)> = None;
            for_each_latest(client, survivors, shard, |Remnant { at, id, stamp, record }| {
                changes.drop_up_to(at, stamp);
                if let Some((.., mut writer)) = open.take_if(|(table, ..)| *table != at.table) {
                    writer.flush()?;
                }
                if open.is_none() {
                    let spec = spec_of(at.table, record.len());
                    open = Some((at.table, spec.schema.clone(), self.open(at.table, &spec)?));
                }
                let (_, schema, writer) = open.as_mut().expect("it has just been opened");
                writer.write_field(id.to_string())?;
                for (field, offset) in schema.fields() {
                    let value =
                        record.get(offset..offset + field.kind.bytes()).ok_or(io::ErrorKind::InvalidData)?;
                    text.clear();
                    write_exactly(field.kind, value, &mut text);
                    writer.write_field(&text)?;
                }
                self.tables.entry(at.table).and_modify(|it| it.records += 1);
                Ok(writer.write_record(None::<&[u8]>)?)
            })?;
            open.map_or(Ok(()), |(.., mut writer)| writer.flush())?;
        }
        for (table, changes) in changes.by_table() {
            let spec = spec_of(table, RECORD_BYTES_MAX);
            self.open(table, &spec)?.flush()?;
            let kept = self.tables.get_mut(&table).expect("it has just been opened");
            let mut writer = create(kept.changes.insert(kept.file.with_extension("changes.csv")))?;
            changes::write(&mut writer, &spec.schema, &changes).map_err(io::Error::from)?;
            writer.flush()?;
        }
        let files = self.tables.values().flat_map(PerhapsOld::files);
        files.clone().try_for_each(checksum::write)?;
        let folders = self.folder.ancestors().take(2).filter(|_| !self.tables.is_empty());
        Ok(files.chain(folders).try_for_each(|path| File::open(path)?.sync_all())?)
    }

    fn open(&mut self, table: TableId, spec: &TableSpec) -> io::Result<csv::Writer<File>> {
        DirBuilder::new().recursive(true).mode(0o700).create(&self.folder)?;
        let mut file = self.folder.join(file_name(table, &spec.name));
        // A member that trails may know of a table whose name another has taken since.
        if self.tables.values().any(|other| other.file == file) {
            file = self.folder.join(file_name(table, "."));
        }
        match self.tables.entry(table) {
            Entry::Occupied(known) => {
                File::options().append(true).open(&known.get().file).map(csv::Writer::from_writer)
            }
            Entry::Vacant(entry) => {
                let mut writer = create(&file)?;
                entry.insert(PerhapsOld { table: spec.name.clone(), file, records: 0, changes: None });
                writer.write_record(spec.schema.with_id().fields().map(|(field, _)| &field.name))?;
                Ok(writer)
            }
        }
    }

    /// For when nothing has been given up.
    pub fn remove(self) {
        self.tables.values().flat_map(PerhapsOld::files).for_each(|file| _ = remove(file));
        let _ = fs::remove_dir(&self.folder);
    }

    /// Takes out the records that the cluster serves `after` the salvage. If that cannot be told or done, they stay.
    pub fn trimmed(mut self, after: Option<&ClientMetadata>) -> Vec<PerhapsOld> {
        self.tables.retain(|&table, kept| {
            if let Some((after, entry)) = after.and_then(|after| Some((after, after.table(table)?))) {
                let is_lost =
                    |id| id >= entry.shape.record_count || after.losses().is_lost(entry.shape.place(id));
                kept.records =
                    keep_rows(&kept.file, |row| Ok(is_lost(number(row, 0)?))).unwrap_or(kept.records);
                // The cuts after the last one never happened.
                let stays = |row: &_| Ok(is_lost(number(row, 0)?) && number(row, 1)? <= after.map.began.0);
                kept.changes.take_if(|file| {
                    keep_rows(file, stays).is_ok_and(|rows| rows == 0) && remove(file).is_ok()
                });
            }
            kept.records > 0 || kept.changes.is_some() || remove(&kept.file).is_err()
        });
        // That works only if it is empty.
        let _ = fs::remove_dir(&self.folder);
        self.tables.into_values().collect()
    }
}

fn number(row: &csv::StringRecord, column: usize) -> io::Result<u64> {
    row[column].parse().map_err(io::Error::other)
}

/// Replaces a file by those of its rows that stay, and returns how many those are.
fn keep_rows(file: &Path, stays: impl Fn(&csv::StringRecord) -> io::Result<bool>) -> io::Result<u64> {
    let draft = file.with_extension("draft");
    let write = || {
        let (mut reader, mut writer, mut count) = (csv::Reader::from_path(file)?, create(&draft)?, 0);
        writer.write_record(reader.headers()?)?;
        for row in reader.records() {
            let row = row?;
            if stays(&row)? {
                writer.write_record(&row)?;
                count += 1;
            }
        }
        sync(writer)?;
        // A file with no checksum can be loaded, and one with a stale checksum cannot.
        checksum::remove(file)?;
        let renamed = fs::rename(&draft, file);
        checksum::write(file).unwrap_or_else(|_| _ = checksum::remove(file));
        renamed.map(|()| count)
    };
    write().inspect_err(|_| _ = fs::remove_file(&draft))
}

/// A member that trails has the records of tables that it knows nothing else of.
fn unknown_table(table: TableId, record_bytes: usize) -> TableSpec {
    let schema = Schema::new().plain("record", Type::Bytes(record_bytes as u16));
    TableSpec { name: format!("unknown-table-{table}"), schema, record_count: 0, nonce: 0 }
}

/// Every table that any survivor knows of, under its latest name.
fn known_tables(client: &mut Client, survivors: &[SocketAddr]) -> Result<BTreeMap<TableId, TableSpec>> {
    let mut lists = Vec::new();
    for &survivor in survivors {
        match client.ask(Some(survivor), &Request::Tables)? {
            Response::Tables(cut, tables) => lists.push((cut, tables)),
            other => return Err(Error::unexpected(other)),
        }
    }
    lists.sort_by_key(|&(cut, _)| cut);
    Ok(lists.iter().flat_map(|(_, tables)| tables).map(|it| (it.shape.table, it.spec.clone())).collect())
}

/// Hands over the latest version of each record of a shard that any survivor has, in the order of their positions.
fn for_each_latest(
    client: &mut Client,
    survivors: &[SocketAddr],
    shard: ShardId,
    mut take: impl FnMut(Remnant) -> io::Result<()>,
) -> Result<()> {
    let start = Position::start_of(shard);
    let mut cursors = BTreeMap::from_iter(survivors.iter().map(|&survivor| (survivor, start)));
    let mut waiting = Vec::<Remnant>::new();
    // The one that is furthest behind goes on, so only about a response of each is held.
    while let Some((&survivor, &from)) = cursors.iter().min_by_key(|&(_, from)| from) {
        let mut remnants = match client.ask(Some(survivor), &Request::Remnants(from))? {
            Response::Remnants(remnants) => remnants,
            other => return Err(Error::unexpected(other)),
        };
        remnants.found.retain(|it| remnants.next.is_none_or(|next| it.at < next));
        waiting.append(&mut remnants.found);
        cursors.remove(&survivor);
        cursors.extend(remnants.next.map(|next| (survivor, next)));
        waiting.sort_by_key(|it| (it.at, Reverse(it.stamp)));
        waiting.dedup_by_key(|it| it.at);
        let heard =
            cursors.values().min().map_or(waiting.len(), |&end| waiting.partition_point(|it| it.at < end));
        waiting.drain(..heard).try_for_each(&mut take)?;
    }
    Ok(())
}
