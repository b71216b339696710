//! Members whose threads serve every generation, and which are killed, stopped and joined at drawn calls.
//!
//! No member waits for its old jobs after a change, so only the fence keeps those from adding to the next try's results.

use std::ops::ControlFlow::{Break, Continue};
use std::process::{Child, Stdio};
use std::sync::{Mutex, mpsc};
use std::time::{Duration, Instant};
use std::{env, thread};

use farline::{Client, Error, Field, Result, Update};
use farline_group::{Group, Plan, View};
use farline_transport::Disorder;
use fastrand::Rng;
use rustix::process::Signal;

use super::{CLUSTER, addition, common, counters, counts, plan};

const STAGES: u64 = 4;
const PARTITIONS: u32 = 4;
const TASKS: u64 = 3;
/// A partition's job adds to a record that the stage has cleared, to one by a key, and to one for each task of a queue.
const JOB_RECORDS: u64 = 2 + TASKS;
const STAGE_RECORDS: u64 = PARTITIONS as u64 * JOB_RECORDS;
/// The group's name, the call before which the member signals itself, and the signal.
const ORDERS: &str = "FARLINE_TEST_ORDERS";

struct Job {
    view: View,
    stage: u64,
    partition: u32,
    report: mpsc::Sender<Result<()>>,
}

struct Member {
    /// With the number of calls so far.
    shared: Mutex<(Group, Client, u32)>,
    count: Field<u64>,
    doom: (u32, Signal),
}

impl Member {
    fn call<T>(&self, view: &View, call: impl FnOnce(&mut Group, &mut Client) -> Result<T>) -> Result<T> {
        let (group, client, calls) = &mut *self.shared.lock().unwrap();
        *calls += 1;
        if *calls == self.doom.0 {
            common::signal(std::process::id(), self.doom.1);
        }
        call(group, &mut view.enter(client))
    }

    fn serve(&self, &Job { ref view, stage, partition, .. }: &Job) -> Result<()> {
        let first = stage * STAGE_RECORDS + u64::from(partition) * JOB_RECORDS;
        thread::sleep(Duration::from_millis(fastrand::u64(..80)));
        let _unconditional = self.call(view, |_, client| client.update(addition(first, self.count)))?;
        self.call(view, |group, client| {
            group.apply(client, first.to_le_bytes(), &addition(first + 1, self.count))
        })?;
        let (queue, round) = (&format!("q{partition}"), &stage.to_le_bytes());
        loop {
            match self.call(view, |group, client| group.claim_step(client, queue, round, TASKS, 0))? {
                Break(None) => return Ok(()),
                Break(Some(task)) => {
                    let update = addition(first + 2 + task, self.count);
                    self.call(view, |group, client| group.finish(client, queue, task, &update))?;
                }
                Continue(pause) => thread::sleep(pause),
            }
        }
    }

    fn work(&self, view: &View, pool: &mpsc::Sender<Job>) -> Result<()> {
        for stage in view.stage..STAGES {
            let (mut clearing, (report, reports)) = (Update::new(), mpsc::channel());
            for &partition in &view.partitions {
                clearing.set(stage * STAGE_RECORDS + u64::from(partition) * JOB_RECORDS, self.count, 0);
            }
            if !clearing.is_empty() {
                let _unconditional = self.call(view, |_, client| client.update(clearing))?;
            }
            for &partition in &view.partitions {
                pool.send(Job { view: view.clone(), stage, partition, report: report.clone() }).unwrap();
            }
            reports.iter().take(view.partitions.len()).try_for_each(|result| result)?;
            self.call(view, |group, client| group.commit(client, stage + 1, &[]))?;
        }
        self.call(view, Group::close)
    }

    fn join(&self) -> Option<View> {
        let (group, client, _) = &mut *self.shared.lock().unwrap();
        group.join(client).unwrap()
    }
}

#[test]
#[ignore = "another test starts it"]
fn member() {
    let (Ok(cluster), Ok(orders)) = (env::var(CLUSTER), env::var(ORDERS)) else { return };
    let [name, call, signal] = Vec::from_iter(orders.split(' '))[..] else { panic!() };
    let mut client = Client::connect(&cluster).unwrap();
    let count = client.open_table(name).unwrap().field("count").unwrap();
    let group = Group::open(&mut client, name, "", None).unwrap();
    let doom = (call.parse().unwrap(), Signal::from_named_raw(signal.parse().unwrap()).unwrap());
    let (member, (pool, jobs)) =
        (&Member { shared: Mutex::new((group, client, 0)), count, doom }, mpsc::channel::<Job>());
    let jobs = Mutex::new(jobs);
    let next_job = || jobs.lock().unwrap().recv().ok();
    thread::scope(|scope| {
        let pool = pool;
        for _ in 0..3 {
            scope.spawn(|| {
                std::iter::from_fn(next_job).for_each(|job| _ = job.report.send(member.serve(&job)))
            });
        }
        while let Some(view) = member.join() {
            match member.work(&view, &pool) {
                Ok(()) => break,
                Err(
                    Error::GroupChanged { .. } | Error::Paused | Error::TimedOut(_) | Error::Unknown { .. },
                ) => {}
                Err(error) => panic!("{error}"),
            }
        }
    });
}

/// Four doomed members come at drawn times. Each that stops is woken before or after it is lost. A sound one comes last.
fn run(cluster: &str, seed: u64) {
    let (name, random, client) =
        (&format!("pool{seed}"), &mut Rng::with_seed(seed), &mut Client::connect(cluster).unwrap());
    let (table, _) = counters(client, name, STAGES * STAGE_RECORDS);
    Group::create(client, name, "", &Plan { silence: Duration::from_secs(1), ..plan(PARTITIONS, 1) })
        .unwrap();
    let attend = |mut child: Child, nap: Duration| {
        let began = Instant::now();
        common::wait_until("a member has ended", || {
            if began.elapsed() > nap {
                common::signal(child.id(), Signal::CONT);
            }
            child.try_wait().unwrap().is_some()
        });
        let output = child.wait_with_output().unwrap();
        assert!(output.status.code().is_none_or(|code| code == 0), "seed {seed}: {output:?}");
    };
    thread::scope(|scope| {
        for is_doomed in [true, true, true, true, false] {
            let call = if is_doomed { random.u32(1..=40) } else { 0 };
            let signal = random.choice([Signal::KILL, Signal::STOP]).unwrap().as_raw();
            let mut command = common::run_again("pools::member");
            command.arg("--ignored").env(CLUSTER, cluster).env(ORDERS, format!("{name} {call} {signal}"));
            let (child, nap) = (command.stdout(Stdio::piped()).spawn().unwrap(), random.u64(300..3000));
            scope.spawn(move || attend(child, Duration::from_millis(nap)));
            thread::sleep(Duration::from_millis(random.u64(..250)));
        }
    });
    assert_eq!(counts(client, &table), [1; (STAGES * STAGE_RECORDS) as usize], "seed {seed}");
}

#[test]
fn their_stages_end_right() {
    let cluster = common::cluster(Disorder::Mild);
    let (name, first) =
        (cluster.name(), env::var("FARLINE_TEST_FIRST_SEED").map_or(0, |it| it.parse().unwrap()));
    thread::scope(|scope| (first..first + 6).for_each(|seed| _ = scope.spawn(move || run(name, seed))));
}
