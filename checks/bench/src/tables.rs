//! A run's tables: their names, and seeing that none outlives the run.
//!
//! A name is `bench-SEED-MACHINE-PID-PURPOSE`. The machine and process are part 0's, so runs never
//! collide, and a later run on that machine can tell for certain that a table's owner has gone.

use std::time::Duration;

use anyhow::Result;
use farline::{Client, Field, Options, Schema, Table, Type};
use farline_workers::owner::{has_gone, this_machine};

use crate::probes::LANES_MAX;
use crate::settings::Settings;

pub const RECORDS: &str = "records";
pub const RECEIPTS: &str = "receipts";
pub const PARTS: &str = "parts";

/// Making a table of billions of records takes as long as touching its memory.
const CREATION_TIMEOUT: Duration = Duration::from_secs(300);
/// Time enough for a failover, without keeping a user waiting on a cluster that has gone.
const DROP_TIMEOUT: Duration = Duration::from_secs(10);

fn connect(cluster: &str, timeout: Duration) -> farline::Result<Client> {
    Client::connect_with(cluster, Options { timeout, ..Options::default() })
}

/// How the names of all runs with this seed begin.
pub fn prefix(seed: u64) -> String {
    format!("bench-{seed}-")
}

pub fn name(run: &str, purpose: &str) -> String {
    format!("{run}-{purpose}")
}

pub fn most_in_flight(settings: &Settings) -> usize {
    settings.window + LANES_MAX
}

/// The intent logs' receipts: a counter for each page that any worker may use.
pub struct Receipts {
    pub table: Table,
    pub bits: Field<u64>,
    pub per_worker: usize,
}

impl Receipts {
    /// At worst each update in flight holds a page. As many again rest, or hold unknown outcomes.
    fn per_worker(settings: &Settings) -> usize {
        2 * most_in_flight(settings)
    }

    #[inline]
    pub fn id(&self, worker: usize, page: u32) -> u64 {
        (worker * self.per_worker) as u64 + u64::from(page)
    }
}

/// Opens a run's records and receipts.
pub fn open(client: &mut Client, run: &str, settings: &Settings) -> Result<(Table, Receipts)> {
    let table = client.open_table(&name(run, RECEIPTS))?;
    let receipts = Receipts { bits: table.field("bits")?, table, per_worker: Receipts::per_worker(settings) };
    Ok((client.open_table(&name(run, RECORDS))?, receipts))
}

/// Part 0's hold on the run's tables, which are dropped with it.
pub struct Owner {
    pub run: String,
    cluster: String,
}

impl Owner {
    /// Clears what dead runs on this machine left behind, and makes the records and receipts.
    pub fn create(cluster: &str, settings: &Settings, record_count: u64) -> Result<Self> {
        let machine = this_machine()?;
        let mut client = connect(cluster, CREATION_TIMEOUT)?;
        drop_abandoned(&mut client)?;
        let run = format!("{}{machine}-{}", prefix(settings.seed), std::process::id());
        let owner = Self { run, cluster: cluster.to_owned() };
        client.create_table(
            &name(&owner.run, RECORDS),
            &super::record::schema(settings.workload),
            record_count,
        )?;
        let receipts = (settings.all_workers() * Receipts::per_worker(settings)) as u64;
        client.create_table(
            &name(&owner.run, RECEIPTS),
            &Schema::new().counter("bits", Type::U64),
            receipts,
        )?;
        Ok(owner)
    }

    fn drop_tables(&self) -> farline::Result<()> {
        let mut client = connect(&self.cluster, DROP_TIMEOUT)?;
        let prefix = name(&self.run, "");
        let tables = client.tables()?;
        tables
            .iter()
            .filter(|table| table.name().starts_with(&prefix))
            .try_for_each(|table| client.drop_table(table))
    }
}

impl Drop for Owner {
    fn drop(&mut self) {
        if let Err(error) = self.drop_tables() {
            eprintln!("cannot drop the tables {}-*, so the next run here will: {error}", self.run);
        }
    }
}

/// Drops the tables of runs whose part 0 was on this machine and has gone.
pub fn drop_abandoned(client: &mut Client) -> Result<()> {
    let machine = this_machine()?;
    for table in client.tables()? {
        // Another run may be clearing it too.
        if is_abandoned(table.name(), &machine) && client.drop_table(&table).is_ok() {
            eprintln!("dropped the table {}, left by a run that was killed", table.name());
        }
    }
    Ok(())
}

fn is_abandoned(table: &str, this_machine: &str) -> bool {
    // The tables of the parts' group have more after a slash.
    let words = Vec::from_iter(table.split('/').take(1).flat_map(|name| name.split('-')));
    let ["bench", _, machine, pid, RECORDS | RECEIPTS | PARTS] = words[..] else {
        return false;
    };
    machine == this_machine && has_gone(pid)
}
