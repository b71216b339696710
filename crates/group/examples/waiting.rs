//! Measures what members that wait at a barrier cost the last one, on the cluster that `FARLINE_CLUSTER` names.
//!
//! The last member reads and updates records as fast as it can. The others, one thread and client each, first do nothing
//! but beat, then wait at the barrier, and then read a record every millisecond, as a program without the library might.
//!
//! `cargo run --release -p farline-group --example waiting -- [MEMBERS] [ROUNDS]`

use std::sync::Barrier;
use std::sync::atomic::{AtomicBool, Ordering};
use std::time::{Duration, Instant};

use farline::{Client, Completion, Result, Schema, Table, Type, Update};
use farline_group::{Group, Plan};

const NAME: &str = "waiting";
const RECORDS: u64 = 100_000;
const WAYS: [&str; 3] = ["idle", "barrier", "polling"];
const PHASE: Duration = Duration::from_secs(2);

/// Reads and updates a second.
fn work(client: &mut Client, table: &Table) -> Result<f64> {
    let (count, started, mut done) = (table.field::<u64>("count")?, Instant::now(), 0);
    while started.elapsed() < PHASE || client.in_flight() > 0 {
        while started.elapsed() < PHASE && client.in_flight() < 1000 {
            client.submit_read(0, (0..6).map(|_| table.record(fastrand::u64(..RECORDS))))?;
            client.submit_update(0, Update::new().add(fastrand::u64(..RECORDS), count, 1).clone())?;
        }
        client.poll(Duration::from_millis(10));
        while let Some(completion) = client.next_completion() {
            done += match completion {
                Completion::Read { result, .. } => result.map(|_| 1)?,
                Completion::Update { result, .. } => result.map(|_| 1)?,
            };
        }
    }
    Ok(f64::from(done) / started.elapsed().as_secs_f64())
}

fn main() -> Result<()> {
    let argument =
        |index, default| std::env::args().nth(index).map_or(default, |it| it.parse().expect("a number"));
    let (members, rounds): (u32, u32) = (argument(1, 65), argument(2, 5));
    let client = &mut Client::from_environment()?;
    let table = client.create_table(NAME, &Schema::new().counter("count", Type::U64), RECORDS)?;
    Group::create(
        client,
        NAME,
        "",
        &Plan { min_members: members, window_bytes: 1024, ..Plan::new(members) },
    )?;
    let (in_step, is_over) = (Barrier::new(members as usize), AtomicBool::new(false));
    let member = |number: u32| -> Result<()> {
        let client = &mut Client::from_environment()?;
        let mut group = Group::open(client, NAME, "", Some(number))?;
        let view = group.join(client)?.expect("the group is fresh");
        let client = &mut *view.enter(client);
        for way in (0..rounds).flat_map(|_| WAYS) {
            is_over.store(false, Ordering::SeqCst);
            in_step.wait();
            if number == 0 {
                println!("{way}: {:.0} operations a second", work(client, &table)?);
                is_over.store(true, Ordering::SeqCst);
            }
            while way == "polling" && !is_over.load(Ordering::SeqCst) {
                client.read(&table, &[0])?;
                client.poll(Duration::from_millis(1));
            }
            if way == "barrier" {
                group.barrier(client)?;
            }
            in_step.wait();
        }
        let started = Instant::now();
        (0..100).try_for_each(|_| group.barrier(client))?;
        if number == 0 {
            println!("a barrier that nobody is late for takes {:?}", started.elapsed() / 100);
        }
        group.close(client)
    };
    std::thread::scope(|scope| {
        for number in 0..members {
            // The others would wait for it without end.
            scope.spawn(move || {
                member(number).unwrap_or_else(|error| {
                    eprintln!("member {number}: {error}");
                    std::process::exit(1)
                })
            });
        }
    });
    Group::remove(client, NAME)?;
    client.drop_table(&table)
}
