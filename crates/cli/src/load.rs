//! `farline load`: overwrites records with a file's rows.
//!
//! The file is read twice, first only to check it. So a fault in its last line changes nothing. The second
//! pass loads a piece only if it has the hash that it had in the first, so a file that is rewritten ends the load.

use std::collections::VecDeque;
use std::path::Path;
use std::sync::atomic::{AtomicBool, Ordering};
use std::sync::mpsc::{self, RecvTimeoutError};
use std::thread;
use std::time::Duration;

use anyhow::{Context, Result, anyhow, bail, ensure};
use farline::{Error, InHand};
use farline_workers::{eprintln, interruption, println};
use twox_hash::XxHash3_128;

use crate::arguments::TableFile;
use crate::files::{Doubts, Format, Ids, Wanted};
use crate::load_target::Target;
use crate::loaders::{self, Loaders};
use crate::selection::FieldNames;
use crate::{keyed, progress};

const POLL_INTERVAL: Duration = Duration::from_millis(20);

#[derive(clap::Args)]
#[command(
    after_help = "Row N is record N, unless a column gives the ids. FILE may be gzipped, or a folder of parts. The whole file is checked before any record changes."
)]
pub struct Arguments {
    #[command(flatten)]
    source: TableFile,
    /// Load a part of the table, from this id on [default: the file must have a row for every record]
    #[arg(long, value_name = "ID")]
    first_id: Option<u64>,
    /// Load each row into the record that this column names
    #[arg(long, value_name = "NAME", conflicts_with = "first_id")]
    id_column: Option<String>,
    /// The same, for the column of ids that a salvage and `export --surviving` write
    #[arg(long, conflicts_with_all = ["first_id", "id_column"])]
    by_id: bool,
    /// For a keyed table: the column that has the keys, or '' for an untitled index [default: key]
    #[arg(long, value_name = "NAME", conflicts_with_all = ["first_id", "id_column", "by_id"])]
    key_column: Option<String>,
    #[command(flatten)]
    fields: FieldNames,
}

pub fn run(Arguments { source, first_id, id_column, by_id, key_column, fields }: Arguments) -> Result<()> {
    // Connecting may take a whole failover, and the check minutes. A stop in either is a pause of the load.
    let work = InHand::begin();
    let (format, TableFile { cluster, table, file, .. }) = (source.input_format()?, source);
    // Signals end the load with an error, and not the process, so that it can say how far it came.
    let interrupted = interruption::by_any_signal()?;
    let connect = || cluster.connect_with(interruption::ending_calls(&interrupted));
    let mut clients = vec![connect()?];
    let (table, keyed) = keyed::open(&mut clients[0], &table)?;
    if let Some(table) = keyed {
        ensure!(
            first_id.is_none() && id_column.is_none() && !by_id,
            "a keyed table is loaded by key; see --key-column"
        );
        clients[0].count_calls_from(Some(work.handover()));
        return keyed::load(&mut clients[0], &table, (format, &file), key_column, &fields, &interrupted);
    }
    keyed::refuse_part(&clients[0], table.name())?;
    ensure!(key_column.is_none(), "table {:?} is not a keyed table; see --id-column", table.name());
    // A client that connected after the check could not find a hidden pause in it.
    for _ in 1..loaders::useful(&table) {
        clients.push(connect()?);
    }
    let (name, limit, chosen) = (table.name(), table.record_count(), fields.of(&table)?);
    let ids = id_column.map(Ids::Column).or(by_id.then_some(Ids::Exported));
    let target = Target::new(chosen, fields.are_given(), ids.unwrap_or(Ids::From(first_id.unwrap_or(0))));
    let has_ids = target.wanted.has_ids();
    // How many rows fit, if they have no ids.
    let room = limit.checked_sub(first_id.unwrap_or(0));
    let refuse_excess = |rows: u64| match first_id {
        _ if has_ids || Some(rows) <= room => Ok(()),
        Some(first) => bail!("its rows do not fit from id {first} on: table {name:?} has {limit} records"),
        None => bail!("it has {rows} rows or more, and table {name:?} has {limit} records"),
    };
    let bar = progress::records("checking", limit);

    let mut hashes = VecDeque::new();
    let mut check = || {
        farline_admin::verify_perhaps_old(&file)?;
        let doubts = read_aside(format, &file, &target.wanted, &interrupted, |piece| {
            hashes.push_back(XxHash3_128::oneshot(&piece));
            let ids = target.rows(bar.position(), &piece).map(|(id, _)| id);
            bar.inc(ids.len() as u64);
            refuse_excess(bar.position())?;
            if let Some(id) = ids.clone().take_while(|_| has_ids).find(|&id| id >= limit) {
                bail!("it has a row for id {id}, and table {name:?} has {limit} records");
            }
            clients[0].check_not_lost(&table, ids).map_err(|lost| anyhow!("{lost}; load into a new table"))
        })?;
        let rows = bar.position();
        refuse_excess(rows)?;
        if has_ids || Some(rows) < room {
            doubts.refuse(has_ids)?;
        }
        ensure!(
            rows == limit || has_ids || first_id.is_some(),
            "it has {rows} rows, and table {name:?} has {limit} records; --first-id loads a part"
        );
        if let Some(place) = doubts.unended_line {
            bar.suspend(|| eprintln!("warning: {place} has no ending, so its last value may be cut short"));
        }
        Ok(rows)
    };
    let nothing_loaded = || format!("nothing was loaded from {}", file.display());
    let rows = check().with_context(nothing_loaded)?;

    bar.finish_and_clear();
    let bar = progress::records("loading", rows);
    let loaded = thread::scope(|scope| {
        let (loaders, mut handed) = (Loaders::start(scope, clients, work.handover(), &target, &bar)?, 0);
        let read = read_aside(format, &file, &target.wanted, &interrupted, |piece| {
            let is_same = hashes.pop_front() == Some(XxHash3_128::oneshot(&piece));
            ensure!(is_same, "the file has changed since it was checked");
            let count = target.rows(handed, &piece).len() as u64;
            ensure!(loaders.take(handed, piece), "a client has stopped");
            handed += count;
            Ok(())
        });
        loaders.finish()?;
        read
    });
    let done = bar.position();
    loaded.and_then(|_| (done == rows).then_some(()).context("the file has shrunk")).map_err(|error| {
        let error = error.downcast().unwrap_or_else(|other| Error::Invalid(format!("{other:#}")));
        if done == 0 && !error.may_have_happened() {
            anyhow!(error).context(nothing_loaded())
        } else {
            anyhow!(error.into_partial()).context(format!("at least {done} of {rows} records were loaded"))
        }
    })?;
    bar.finish_and_clear();
    println!("loaded {rows} records into {name}");
    Ok(())
}

/// Reads on another thread, so that a disk that does not answer hides no signal.
pub fn read_aside(
    format: Format,
    file: &Path,
    wanted: &Wanted,
    interrupted: &AtomicBool,
    mut sink: impl FnMut(Vec<u8>) -> Result<()>,
) -> Result<Doubts> {
    let (file, wanted, (sender, pieces)) = (file.to_owned(), wanted.clone(), mpsc::sync_channel(0));
    let read = move || format.read(&file, &wanted, &mut |records| Ok(sender.send(records.to_vec())?));
    let reader = thread::Builder::new().name("reader".into()).spawn(read)?;
    loop {
        let piece = pieces.recv_timeout(POLL_INTERVAL);
        if piece == Err(RecvTimeoutError::Disconnected) {
            return reader.join().ok().context("it is damaged")?;
        }
        ensure!(!interrupted.load(Ordering::Relaxed), "interrupted");
        piece.map_or(Ok(()), &mut sink)?;
    }
}
