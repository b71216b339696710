//! Loads records through several clients side by side, since one thread cannot keep the nodes busy.

use std::thread;

use farline::{Client, Error, Handover, Result, Table};

const CLIENTS_MAX: usize = 4;
/// Less is not worth a client of its own.
const SHARE_BYTES_MIN: usize = 1 << 20;

/// How many clients a load of this table can use.
pub fn useful(table: &Table) -> usize {
    let shares = (table.record_count() as usize).saturating_mul(table.record_bytes()) / SHARE_BYTES_MIN;
    thread::available_parallelism().map_or(1, usize::from).min(shares).clamp(1, CLIENTS_MAX)
}

/// As [`Client::load_part`]. It returns when every client has ended its share.
pub fn load(
    clients: &mut [Client],
    handover: Handover,
    table: &Table,
    first_id: u64,
    records: &[u8],
) -> Result<()> {
    let share_bytes = records.len().div_ceil(clients.len()).max(SHARE_BYTES_MIN);
    let count = share_bytes.div_ceil(table.record_bytes());
    let shares = (first_id..).step_by(count).zip(records.chunks(count * table.record_bytes()));
    let mut loads = (clients.iter_mut().zip(shares))
        .map(|(client, (first_id, share))| move || client.load_part(handover, table, first_id, share));
    let results: Vec<Result<()>> = thread::scope(|scope| {
        let own = loads.next();
        let others = Vec::from_iter(loads.map(|load| thread::Builder::new().spawn_scoped(scope, load)));
        let others = others.into_iter().map(|thread| thread?.join().expect("a load does not panic"));
        own.map(|mut load| load()).into_iter().chain(others).collect()
    });
    let is_partial = results.iter().any(|result| result.as_ref().err().is_none_or(Error::may_have_happened));
    results
        .into_iter()
        .collect::<Result<()>>()
        .map_err(|error| if is_partial { error.into_partial() } else { error })
}
