//! Brings one table back from a checkpoint, into a cluster that serves, and leaves the others as they are.
//!
//! The nodes load it under a passing name. Only when it is whole does it take its real one, in the cut that drops any
//! table which had that.

use super::{Reservation, Restored, load, sources};
use crate::jobs::Progress;
use crate::schedule;
use farline::rpc::{Rpc, draw_random};
use farline::{Client, Error, Result};
use farline_keyed::Makeup;
use farline_protocol::model::schema::check_name;
use farline_protocol::wire::message::Command;
use sources::Wanted;
use std::hash::{BuildHasher, BuildHasherDefault, DefaultHasher};
use std::path::PathBuf;

/// How the name of a table begins until it is whole.
const PREFIX: &str = "unfinished-table-";

/// Which table to restore, and how.
#[derive(Clone, Debug, Default)]
pub struct RestoreTable {
    /// Its name in the checkpoint.
    pub table: String,
    /// The name that it is to have, if not the same.
    pub new_name: Option<String>,
    /// The checkpoint's name. See [`Restore::checkpoint`](crate::Restore::checkpoint).
    pub checkpoint: Option<String>,
    /// See [`Restore::from`](crate::Restore::from).
    pub from: Vec<PathBuf>,
    /// Give up a table that has the name now.
    pub force: bool,
}

/// Restores one table beside the others, whose updates go on. A table that it replaces stays until the new one is whole,
/// so there must be memory for both, and clients must open it again afterwards.
pub fn restore_table(
    cluster: &str,
    restore: &RestoreTable,
    mut observe: impl FnMut(Progress),
) -> Result<Restored> {
    let name = restore.new_name.as_ref().unwrap_or(&restore.table);
    check_name("table", name).map_err(Error::Invalid)?;
    schedule::holding(&mut Client::connect(cluster)?, &mut observe, |client, observe| {
        Reservation::during(client, |client, reservation| {
            carry_out(client, reservation, restore, name, observe)
        })
    })
}

fn carry_out(
    client: &mut Client,
    reservation: &mut Reservation,
    restore: &RestoreTable,
    name: &str,
    observe: &mut dyn FnMut(Progress),
) -> Result<Restored> {
    let tables = client.tables()?;
    let wanted @ Wanted { named, .. } = Wanted::of(restore.checkpoint.as_deref(), Some(client))?;
    let replaces = tables.iter().find(|table| table.name() == name).map(|table| table.shape().table);
    if replaces.is_some() && !restore.force {
        return Err(Error::Invalid(format!(
            "the cluster has a table {name:?}: restore it under another name (--as), or give that one up (--force)"
        )));
    }
    let nodes = Vec::from_iter(client.description().map.members.iter().map(|member| member.address));
    let wanted = Wanted { table: Some(&restore.table), ..wanted };
    named.map(|state| reservation.take(client, &nodes, state)).transpose()?;
    let checked = sources::find(client, &nodes, wanted, &restore.from, None, observe)?;
    reservation.take(client, &nodes, checked.state)?;
    let wanted = Wanted { named: Some(checked.state), ..wanted };
    let mut sources = sources::find(client, &nodes, wanted, &restore.from, Some(checked), observe)?;
    let spec =
        sources.tables.iter().find(|it| it.name == restore.table).expect("it was chosen for that table");
    let saved = Makeup::of(&sources.tables, &restore.table).map(|(whole, _)| whole.name());
    if let Some(keyed) = saved.or(Makeup::of(&tables, name).map(|(whole, _)| whole.name())) {
        return Err(Error::Invalid(format!(
            "that is one of the four tables of keyed table {keyed:?}, which come back only with a whole checkpoint"
        )));
    }

    // This also stops the loaders of an earlier attempt, which go by the whole name.
    let stem = format!("{PREFIX}{:016x}-", BuildHasherDefault::<DefaultHasher>::new().hash_one(name));
    tables.iter().filter(|table| table.name().starts_with(&stem)).try_for_each(|it| client.drop_table(it))?;
    observe(Progress { stage: "creating", done_bytes: 0, total_bytes: 0 });
    let passing = format!("{stem}{:016x}", draw_random());
    let table = client.create_table_for(draw_random() as u32, &passing, &spec.schema, spec.record_count)?;
    let id = table.shape().table;
    load(client, std::mem::take(&mut sources.parts), &[passing], observe)
        .inspect_err(|_| _ = client.drop_table(&table))?;
    let goes_back = replaces.is_some() || name == restore.table;
    let renamed = client.command(Command::Install { table: id, name: name.into(), replaces, goes_back });
    // If it may have its real name, it may be in use.
    let tables =
        renamed.inspect_err(|error| _ = (!error.may_have_happened()).then(|| client.drop_table(&table)))?;
    if !tables.iter().any(|table| table.shape().table == id) {
        return Err(Error::Partial(format!(
            "table {name:?} was dropped while it was being restored, or just after"
        )));
    }
    Ok(Restored { tables: vec![name.into()], ..sources.into() })
}
