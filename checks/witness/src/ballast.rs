//! The bulk of a drill's load: small transfers in a large table, which also gives a rebuild something to copy.
//! They are not recorded one by one. None may fail, and at the end every record must be what they add up to.

use std::collections::HashMap;
use std::sync::atomic::{AtomicBool, Ordering::Relaxed};
use std::thread;
use std::time::Duration;

use anyhow::{Context, Result, ensure};
use farline::{Client, Completion, Outcome, Schema, Table, Type, Update};

use crate::recording::{Event, Recorder};

const TABLE: &str = "witness-ballast";
const RECORDS: u64 = 100_000;
const IN_FLIGHT: usize = 256;
const WORDS: usize = 12;

/// The balance needs a lock. The count of transfers does not, and lies in another cache line.
pub fn create(client: &mut Client) -> Result<Table> {
    let schema = Schema::new().plain("balance", Type::I64).plain("gap", Type::Bytes(80));
    Ok(client.create_table(TABLE, &schema.counter("count", Type::I64), RECORDS)?)
}

pub fn run(client: &mut Client, table: &Table, recorder: &Recorder, is_over: &AtomicBool) -> Result<()> {
    let (balance, count) = (table.field::<i64>("balance")?, table.field::<i64>("count")?);
    let (mut expected, mut open, mut sent) = (vec![[0u64; WORDS]; RECORDS as usize], HashMap::new(), 0);
    while !(is_over.load(Relaxed) && open.is_empty()) {
        while open.len() < IN_FLIGHT && !is_over.load(Relaxed) {
            let (amount, mut update) = (fastrand::i64(1..1000), Update::new());
            let legs = [-amount, amount].map(|change| (fastrand::u64(..RECORDS), change));
            for (id, change) in legs {
                update.add(id, balance, change).add(id, count, 1);
            }
            sent += 1;
            client.submit_update(sent, update)?;
            open.insert(sent, legs);
        }
        client.poll(Duration::from_millis(5));
        while let Some(Completion::Update { tag, result }) = client.next_completion() {
            ensure!(result.context("a transfer failed")? == Outcome::Committed, "a transfer was refused");
            for (id, change) in open.remove(&tag).context("a transfer completed twice")? {
                let words = &mut expected[id as usize];
                words[0] = words[0].wrapping_add_signed(change);
                words[WORDS - 1] += 1;
            }
        }
        thread::sleep(Duration::from_millis(1));
    }
    let found = client.read(table, &Vec::from_iter(0..RECORDS))?;
    let wrong = (0..RECORDS).filter(|&id| found.words(id as usize) != expected[id as usize]).collect();
    recorder.note(&Event::Review { table: TABLE.into(), records: expected.len(), wrong });
    recorder.note(&Event::Transfers(sent as usize));
    Ok(())
}
