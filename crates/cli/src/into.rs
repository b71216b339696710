//! `--into`: leaves the communities that a run has written in a field of a keyed table.

use std::fs::File;
use std::io::{BufRead, BufReader};
use std::path::PathBuf;
use std::sync::Arc;
use std::sync::atomic::AtomicBool;

use anyhow::{Context, Result, ensure};
use farline::{Client, Error, Fields, Type, Untyped};
use farline_keyed::KeyedTable;
use farline_workers::interruption;

use crate::cluster::ClusterArguments;
use crate::{keyed, value};

pub struct Target {
    cluster: String,
    table: KeyedTable,
    field: Fields,
    kind: Type,
    out: PathBuf,
}

impl Target {
    /// Comes before the run, so that a mistake costs none.
    pub fn check(cluster: &ClusterArguments, into: &str, out: PathBuf) -> Result<Target> {
        let (table, field) = into.rsplit_once('.').context("write --into like accounts.label")?;
        ensure!(
            out.metadata().ok().is_none_or(|it| it.is_file()),
            "with --into, --out must be an ordinary file"
        );
        let mut client = cluster.connect()?;
        let table = KeyedTable::open(&mut client, table)?;
        let kind = table.records().field::<Untyped>(field)?.kind();
        let is_integer = !matches!(kind, Type::F32 | Type::F64 | Type::Bytes(_));
        ensure!(is_integer, "field {field:?} is {kind}, and a community must be an integer");
        Ok(Target { cluster: client.cluster(), field: table.records().select([field])?, table, kind, out })
    }

    pub fn fill(self, interrupted: &Arc<AtomicBool>) -> Result<()> {
        self.load(interrupted).map_err(|error| {
            let (out, table) = (self.out.display(), self.table.name());
            Error::Partial(format!("the communities are in {out}, but not all in table {table:?}: {error:#}"))
                .into()
        })
    }

    fn load(&self, interrupted: &Arc<AtomicBool>) -> Result<()> {
        let (mut keys, mut rows) = (Vec::new(), Vec::new());
        for line in BufReader::new(File::open(&self.out)?).split(b'\n') {
            let (line, start) = (line?, rows.len());
            let space = line.iter().rposition(|&byte| byte == b' ').context("a line has no community")?;
            keyed::pack(self.table.key_type(), &line[..space], &mut keys)?;
            rows.resize(start + self.kind.bytes(), 0);
            value::parse(self.kind, str::from_utf8(&line[space + 1..])?, &mut rows[start..])?;
        }
        let mut client = Client::connect_with(&self.cluster, interruption::ending_calls(interrupted))?;
        Ok(keyed::put(&mut client, &self.table, &keys, &self.field, &rows).map(drop)?)
    }
}
