//! `--into`: leaves the communities that a run has written in a field of a keyed table.

use std::collections::HashSet;
use std::io::BufRead;
use std::path::PathBuf;
use std::sync::Arc;
use std::sync::atomic::AtomicBool;

use anyhow::{Context, Result, ensure};
use farline::{Client, Error, Fields, InHand, Type, Untyped};
use farline_graph::Recipient;
use farline_keyed::KeyedTable;
use farline_workers::interruption;

use crate::cluster::ClusterArguments;
use crate::{keyed, value};

/// Records in one read of the field.
const READ_RECORDS: u64 = 1 << 16;
/// `--from` takes numbers below twice this, so it leaves room for new communities.
const NUMBER_MAX: u64 = 1 << 62;

pub struct Target {
    client: Client,
    table: KeyedTable,
    field: Fields,
    kind: Type,
    out: PathBuf,
    /// The run's vertices and their communities, once it has written them.
    keys: Vec<u8>,
    rows: Vec<u8>,
    /// A stop anywhere in the command counts as a pause.
    work: InHand,
}

impl Target {
    /// Comes before the run, so that a mistake costs none.
    pub fn check(
        cluster: &ClusterArguments,
        into: &str,
        out: PathBuf,
        interrupted: &Arc<AtomicBool>,
    ) -> Result<Target> {
        let work = InHand::begin();
        let (table, field) = into.rsplit_once('.').context("write --into like accounts.label")?;
        ensure!(
            out.metadata().ok().is_none_or(|it| it.is_file()),
            "with --into, --out must be an ordinary file"
        );
        let mut client = cluster.connect_with(interruption::ending_calls(interrupted))?;
        let table = KeyedTable::open(&mut client, table)?;
        let kind = table.records().field::<Untyped>(field)?.kind();
        let is_integer = !matches!(kind, Type::F32 | Type::F64 | Type::Bytes(_));
        ensure!(is_integer, "field {field:?} is {kind}, and a community must be an integer");
        let (field, keys, rows) = (table.records().select([field])?, Vec::new(), Vec::new());
        Ok(Target { client, field, table, kind, out, keys, rows, work })
    }

    /// The run has replaced its `--out` by now, so any failure leaves a part of the command done.
    pub fn fill(mut self) -> Result<()> {
        self.client.count_calls_from(Some(self.work.handover()));
        keyed::put(&mut self.client, &self.table, &self.keys, &self.field, &self.rows).map(drop).map_err(
            |error| {
                let (out, table, reason) = (self.out.display(), self.table.name(), error.into_reason());
                Error::Partial(format!(
                    "the communities are in {out}, but not all in table {table:?}: {reason}"
                ))
                .into()
            },
        )
    }

    /// The number that follows a value of the field. A negative value is no community, and nor is the type's greatest,
    /// which stands for -1.
    fn next_after(&self, value: &[u8]) -> Option<u64> {
        let mut text = String::new();
        value::write(self.kind, value, &mut text);
        let next = text.parse::<u64>().ok().filter(|&it| it < NUMBER_MAX)? + 1;
        value::parse(self.kind, &next.to_string(), &mut vec![0; value.len()]).ok().map(|()| next)
    }
}

impl Recipient for Target {
    fn goes_by_spelling(&self) -> bool {
        matches!(self.table.key_type(), Type::Bytes(_))
    }

    fn first_free(&mut self) -> Result<u64> {
        let count = self.table.records().record_count();
        let (mut values, mut rows) = (HashSet::new(), Vec::new());
        for first in (0..count).step_by(READ_RECORDS as usize) {
            let records =
                self.client.read_fields(&self.field, None, first..count.min(first + READ_RECORDS))?;
            rows.clear();
            self.field.append_rows(&records, 0..records.len(), &mut rows)?;
            for row in rows.chunks(self.field.row_bytes()) {
                let mut value = [0; size_of::<u64>()];
                value[..self.kind.bytes()].copy_from_slice(&row[..self.kind.bytes()]);
                values.insert(value);
            }
        }
        Ok(values.iter().filter_map(|it| self.next_after(&it[..self.kind.bytes()])).max().unwrap_or(0))
    }

    fn take(&mut self, lines: &mut dyn BufRead) -> Result<()> {
        let (table, out) = (self.table.name(), self.out.display());
        let misfit = || {
            format!("the communities do not fit in table {table:?}, so neither that nor {out} has changed")
        };
        for line in lines.split(b'\n') {
            let (line, start) = (line?, self.rows.len());
            let space = line.iter().rposition(|&byte| byte == b' ').context("a line has no community")?;
            keyed::pack(self.table.key_type(), &line[..space], &mut self.keys).with_context(misfit)?;
            self.rows.resize(start + self.kind.bytes(), 0);
            value::parse(self.kind, str::from_utf8(&line[space + 1..])?, &mut self.rows[start..])
                .with_context(misfit)?;
        }
        let so_far = std::mem::replace(&mut self.work, InHand::begin());
        let is_paused = self.client.check_for_pause(so_far.handover()).is_err();
        ensure!(
            !is_paused,
            "this command was paused, and must not overwrite later changes to table {table:?}"
        );
        Ok(())
    }
}
