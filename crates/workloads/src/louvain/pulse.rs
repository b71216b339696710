//! How the parts of a run notice that one of them has died or given up.

use std::sync::{Arc, OnceLock, Weak};
use std::thread;
use std::time::{Duration, Instant};

use anyhow::{Result, bail, ensure};
use farline::{Client, Schema, Table, Type, Update};

const BEAT: Duration = Duration::from_millis(500);
/// How long a part may take to start, or stay silent. It is well above the time of a failover.
pub const PATIENCE: Duration = Duration::from_secs(30);

/// A thread that beats for this part and listens to the others, until this is dropped.
pub struct Pulse {
    failure: Arc<OnceLock<anyhow::Error>>,
}

impl Pulse {
    pub fn create(client: &mut Client, prefix: &str, parts: usize) -> Result<()> {
        client.create_table(&table_name(prefix), &Schema::new().counter("beats", Type::U64), parts as u64)?;
        Ok(())
    }

    pub fn start(cluster: &str, prefix: &str, part: usize) -> Result<Self> {
        let mut client = crate::connect(cluster)?;
        let table = client.open_table(&table_name(prefix))?;
        let failure = Arc::new(OnceLock::new());
        let owner = Arc::downgrade(&failure);
        thread::Builder::new().name("pulse".to_owned()).spawn(move || {
            if let (Err(error), Some(failure)) = (beat(client, &table, part, &owner), owner.upgrade()) {
                failure.get_or_init(|| error);
            }
        })?;
        Ok(Self { failure })
    }

    /// Fails once a part has fallen silent, or has failed and dropped the run's tables.
    pub fn check(&self) -> Result<()> {
        match self.failure.get() {
            Some(error) => bail!("lost touch with the other parts: {error:#}"),
            None => Ok(()),
        }
    }
}

fn table_name(prefix: &str) -> String {
    format!("{prefix}pulse")
}

fn beat(mut client: Client, table: &Table, part: usize, owner: &Weak<OnceLock<anyhow::Error>>) -> Result<()> {
    let beats = table.field::<u64>("beats")?;
    let parts: Vec<u64> = (0..table.record_count()).collect();
    let mut heard = vec![(0, Instant::now()); parts.len()];
    while owner.strong_count() > 0 {
        let mut update = Update::new();
        update.add(part as u64, beats, 1);
        let _unconditional = client.update(update)?;
        let records = client.read(table, &parts)?;
        for (other, (count, when)) in heard.iter_mut().enumerate() {
            if records.get(other, beats) != *count {
                (*count, *when) = (records.get(other, beats), Instant::now());
            }
            ensure!(when.elapsed() < PATIENCE, "part {other} has been silent for {PATIENCE:?}");
        }
        client.poll(BEAT);
    }
    Ok(())
}
