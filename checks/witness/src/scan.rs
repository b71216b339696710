//! The hunt for torn records: big reads as fast as they go, of records that are being overwritten.
//!
//! A record's first word holds its id and a random number, and fixes all its other words.

use std::path::{Path, PathBuf};
use std::process::{Command, Stdio};
use std::sync::atomic::{AtomicBool, AtomicU64, Ordering::Relaxed};
use std::time::{Duration, Instant};

use anyhow::{Result, ensure};
use farline::{Client, Completion, Outcome, Records, Schema, Table, Type, Update};
use serde_json::json;

#[derive(clap::Args)]
pub struct Scan {
    /// A cluster whose nodes run with `--disorder harsh` [default: a temporary one on this machine]
    #[arg(long)]
    cluster: Option<String>,
    /// The `farline` command, for a temporary cluster
    #[arg(long, default_value = "farline")]
    farline: PathBuf,
    /// The nodes of a temporary cluster
    #[arg(long, default_value_t = 3)]
    nodes: u16,
    /// Stop when so many records have been read
    #[arg(long, default_value_t = 20_000_000_000)]
    reads: u64,
    /// Stop after so long at the latest
    #[arg(long)]
    seconds: Option<u64>,
    /// The records of the table, all of which are read and written
    #[arg(long, default_value_t = 8192)]
    records: u64,
    /// The size of a record, in words of 8 bytes; 12 make two lines
    #[arg(long, default_value_t = 12, value_parser = clap::value_parser!(u16).range(7..=512))]
    words: u16,
    /// The records of one read
    #[arg(long, default_value_t = 4096)]
    set: u64,
    /// Reads that each reader keeps in flight
    #[arg(long, default_value_t = 8)]
    window: usize,
    /// Reading threads, each with a client of its own
    #[arg(long, default_value_t = 6)]
    readers: usize,
    /// Writing threads, each with a client and a share of the records
    #[arg(long, default_value_t = 1)]
    writers: u64,
    /// Records that each writer keeps in flight
    #[arg(long, default_value_t = 4096)]
    writes_in_flight: usize,
    // It shows that the scan can fail, and is off because it then does. Give it to test the scan. It has no gain to
    // measure (journal/promises.md).
    /// Store one record that is half of one value and half of another, which the scan must then report
    #[arg(long)]
    plant: bool,
}

const RECORDS_PER_UPDATE: usize = 64;

#[derive(Default)]
struct Tally {
    is_over: AtomicBool,
    read: AtomicU64,
    changed: AtomicU64,
    written: AtomicU64,
    caught: AtomicU64,
    let_through: AtomicU64,
}

/// What a record must hold at `index`, given its first word.
fn word_at(first: u64, index: usize) -> u64 {
    first.wrapping_add((first << 1 | 1).wrapping_mul(index as u64))
}

fn is_whole(id: u64, words: &[u64]) -> bool {
    let wrong =
        words.iter().enumerate().fold(0, |wrong, (index, word)| wrong | (word ^ word_at(words[0], index)));
    wrong == 0 && words[0] >> 32 == id
}

/// Removes a temporary cluster, however the scan ends.
struct Temporary<'a> {
    program: &'a Path,
    folder: tempfile::TempDir,
}

impl Temporary<'_> {
    fn farline(&self, arguments: &[&str]) -> Result<()> {
        let mut command = Command::new(self.program);
        let status =
            command.args(arguments).args(["--cluster", &self.name()]).stdout(Stdio::null()).status()?;
        ensure!(status.success(), "farline {arguments:?} failed");
        Ok(())
    }

    fn name(&self) -> String {
        self.folder.path().join("cluster").display().to_string()
    }
}

impl Drop for Temporary<'_> {
    fn drop(&mut self) {
        self.farline(&["down"]).ok();
    }
}

impl Scan {
    /// Prints its figures, and says whether every record was whole.
    pub fn run(&self) -> Result<bool> {
        ensure!(self.set <= self.records, "a set cannot be larger than the table");
        if let Some(cluster) = &self.cluster {
            return self.run_on(cluster);
        }
        let temporary = Temporary { program: &self.farline, folder: tempfile::tempdir()? };
        temporary.farline(&["up", "--disorder", "harsh", "--nodes", &self.nodes.to_string()])?;
        self.run_on(&temporary.name())
    }

    fn fresh_record(&self, id: u64) -> Vec<u8> {
        let first = id << 32 | u64::from(fastrand::u32(..));
        (0..self.words.into()).flat_map(|index| word_at(first, index).to_le_bytes()).collect()
    }

    fn run_on(&self, cluster: &str) -> Result<bool> {
        let mut client = Client::connect(cluster)?;
        let schema = Schema::new().plain("words", Type::Bytes(8 * self.words));
        let table = &client.create_table(&format!("scan-{:x}", fastrand::u64(..)), &schema, self.records)?;
        let mut bytes: Vec<u8> = (0..self.records).flat_map(|id| self.fresh_record(id)).collect();
        if self.plant {
            bytes[..48].copy_from_slice(&self.fresh_record(0)[..48]);
        }
        client.load(table, 0, &bytes)?;

        let (tally, began) = (&Tally::default(), Instant::now());
        std::thread::scope(|scope| {
            let readers = (0..self.readers).map(|_| scope.spawn(|| self.read(cluster, table, tally)));
            let writers =
                (0..self.writers).map(|share| scope.spawn(move || self.write(cluster, table, share, tally)));
            let threads: Vec<_> = readers.chain(writers).collect();
            let limit = self.seconds.map_or(Duration::MAX, Duration::from_secs);
            let mut minutes = 0;
            while tally.read.load(Relaxed) < self.reads
                && began.elapsed() < limit
                && !threads.iter().any(|thread| thread.is_finished())
            {
                std::thread::sleep(Duration::from_millis(50));
                if began.elapsed().as_secs() / 60 > minutes {
                    minutes += 1;
                    eprintln!("{}", self.figures(tally, began));
                }
            }
            tally.is_over.store(true, Relaxed);
            let results: Vec<_> =
                threads.into_iter().map(|thread| thread.join().expect("a thread panicked")).collect();
            println!("{}", self.figures(tally, began));
            results.into_iter().collect::<Result<()>>()
        })?;
        client.drop_table(table)?;
        Ok(tally.let_through.load(Relaxed) == 0)
    }

    fn figures(&self, tally: &Tally, began: Instant) -> serde_json::Value {
        let (read, seconds) = (tally.read.load(Relaxed), began.elapsed().as_secs_f64());
        json!({
            "records_read": read,
            "records_read_per_second": (read as f64 / seconds) as u64,
            "changed_since_last_read": tally.changed.load(Relaxed),
            "records_written": tally.written.load(Relaxed),
            "record_bytes": 8 * self.words,
            "seconds": seconds,
            "tears_caught": tally.caught.load(Relaxed),
            "tears_let_through": tally.let_through.load(Relaxed),
        })
    }

    fn read(&self, cluster: &str, table: &Table, tally: &Tally) -> Result<()> {
        let mut client = Client::connect(cluster)?;
        let (mut last_seen, mut caught) = (vec![0; self.records as usize], 0);
        let mut start = self.set * fastrand::u64(..self.records / self.set);
        while !tally.is_over.load(Relaxed) {
            while client.in_flight() < self.window {
                start = if start + 2 * self.set > self.records { 0 } else { start + self.set };
                client.submit_read(start, (start..start + self.set).map(|id| table.record(id)))?;
            }
            client.poll(Duration::from_millis(10));
            while let Some(Completion::Read { tag, result }) = client.next_completion() {
                self.inspect(tag, &result?, &mut last_seen, tally)?;
            }
            let so_far = client.counters().torn_reads;
            tally.caught.fetch_add(so_far - std::mem::replace(&mut caught, so_far), Relaxed);
        }
        Ok(())
    }

    fn inspect(&self, start: u64, records: &Records, last_seen: &mut [u32], tally: &Tally) -> Result<()> {
        ensure!(records.len() as u64 == self.set, "a read gave {} records", records.len());
        let mut changed = 0;
        for (index, last) in last_seen[start as usize..][..records.len()].iter_mut().enumerate() {
            let (id, words) = (start + index as u64, records.words(index));
            let whole = words.len() == usize::from(self.words) && is_whole(id, words);
            if !whole && tally.let_through.fetch_add(1, Relaxed) < 3 {
                eprintln!("record {id} is torn: {words:x?}");
            }
            changed += u64::from(std::mem::replace(last, words[0] as u32) != words[0] as u32);
        }
        tally.changed.fetch_add(changed, Relaxed);
        tally.read.fetch_add(self.set, Relaxed);
        Ok(())
    }

    /// Goes round its share of the records, so that no two of its updates want the same lock.
    fn write(&self, cluster: &str, table: &Table, share: u64, tally: &Tally) -> Result<()> {
        let mut client = Client::connect(cluster)?;
        // A planted tear is in record 0, and must stay.
        let mut ids: Vec<u64> =
            (self.plant.into()..self.records).filter(|id| id % self.writers == share).collect();
        fastrand::shuffle(&mut ids);
        let mut ids = ids.into_iter().cycle();
        let (mut last_polled, mut was_slow) = (Instant::now(), false);
        while !tally.is_over.load(Relaxed) {
            while client.in_flight() * RECORDS_PER_UPDATE < self.writes_in_flight {
                let mut update = Update::new();
                for id in ids.by_ref().take(RECORDS_PER_UPDATE) {
                    update.set_record(table, id, &self.fresh_record(id));
                }
                client.submit_update(0, update)?;
            }
            client.poll(Duration::from_millis(10));
            let lap = std::mem::replace(&mut last_polled, Instant::now()).elapsed();
            was_slow |= lap > Duration::from_nanos(crate::check::PAUSE_MIN_NS as u64);
            while let Some(Completion::Update { result, .. }) = client.next_completion() {
                if was_slow && matches!(result, Err(farline::Error::Paused)) {
                    continue;
                }
                ensure!(result? == Outcome::Committed, "an update without conditions was refused");
                tally.written.fetch_add(RECORDS_PER_UPDATE as u64, Relaxed);
            }
        }
        Ok(())
    }
}
