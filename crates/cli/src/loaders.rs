//! Loads records through several clients side by side, since one thread cannot keep the nodes busy.

use std::thread;

use farline::{Client, Error, Fields, Handover, Result, Table};

const CLIENTS_MAX: usize = 4;
/// Less is not worth a client of its own.
const SHARE_BYTES_MIN: usize = 1 << 20;
/// The clients take turns with runs of so many ids.
const RUN_RECORDS: u64 = 128;

/// How many clients a load of this table can use.
pub fn useful(table: &Table) -> usize {
    let shares = (table.record_count() as usize).saturating_mul(table.record_bytes()) / SHARE_BYTES_MIN;
    thread::available_parallelism().map_or(1, usize::from).min(shares).clamp(1, CLIENTS_MAX)
}

/// As [`Client::load_fields`]. It returns when every client has ended its share. Rows with one id go to the same client.
pub fn load<'a>(
    clients: &mut [Client],
    handover: Handover,
    fields: &Fields,
    rows: impl Iterator<Item = (u64, &'a [u8])> + Clone + Send,
) -> Result<()> {
    let count = clients.len() as u64;
    let shares =
        (0..count).map(|share| rows.clone().filter(move |(id, _)| id / RUN_RECORDS % count == share));
    let mut loads = (clients.iter_mut().zip(shares).filter(|(_, share)| share.clone().next().is_some()))
        .map(|(client, share)| move || client.load_fields(handover, fields, share));
    let results: Vec<Result<()>> = thread::scope(|scope| {
        let own = loads.next();
        let others = Vec::from_iter(loads.map(|load| thread::Builder::new().spawn_scoped(scope, load)));
        let others = others.into_iter().map(|thread| thread?.join().expect("a load does not panic"));
        own.map(|load| load()).into_iter().chain(others).collect()
    });
    let is_partial = results.iter().any(|result| result.as_ref().err().is_none_or(Error::may_have_happened));
    results
        .into_iter()
        .collect::<Result<()>>()
        .map_err(|error| if is_partial { error.into_partial() } else { error })
}
