//! The operations that check promises which no single record can show: that a set comes from one
//! state, and that an acknowledged update is seen by every later read.
//!
//! Each *lane* repeats one kind of operation, with a rest in between. Lanes use the tags above the
//! window, so a slow probe never holds up the load that is measured.

use anyhow::Result;
use farline::Records;
use fastrand::Rng;

use crate::clock::{MILLISECOND_NS, SECOND_NS};
use crate::dataset::{ClosedSet, FIRST_BALANCE, GROUP_SIZE};
use crate::driver::{Answer, Driver, Kind};
use crate::grapevine::{Acknowledgement, Grapevine};
use crate::record::Change;
use crate::settings::{Plant, Settings, Workload};
use crate::tally::{Count, Violation};
use crate::worker::Assignment;

pub const LANES_MAX: usize = 32;
const REST_NS: u64 = 2 * MILLISECOND_NS;
/// A reader of large sets rests this much longer for each record: a quarter of a second for a million.
const REST_PER_RECORD_NS: u64 = 250;

#[derive(Clone, Copy)]
enum Task {
    /// Moves balance within a group drawn at random.
    StirGroup,
    /// Moves balance between two vertices of the set of this size that are in no smaller set.
    StirVertices(u64),
    /// Reads a set and checks its sum. A group is drawn afresh each time.
    Sum(ClosedSet),
    /// Adds 1 to this worker's beacon, and tells another worker as soon as that is acknowledged.
    RaiseBeacon,
    /// Reads the beacon of a worker that has told this one of an acknowledgement.
    Confirm(Option<Acknowledgement>),
}

struct Lane {
    task: Task,
    rest_ns: u64,
    due_ns: u64,
    busy: bool,
}

pub struct Probes {
    lanes: Vec<Lane>,
    first_tag: usize,
    /// That of the small reads.
    read_kind: Kind,
    groups: usize,
    worker: usize,
    /// The least that this worker's beacon can hold, given what was acknowledged.
    beacon_balance: u64,
    grapevine: Grapevine,
    random: Rng,
}

impl Probes {
    pub fn new(assignment: &Assignment, start_ns: u64, grapevine: Grapevine, random: Rng) -> Self {
        let Assignment { settings, worker, set_size, .. } = assignment;
        let tasks = match *set_size {
            Some(size) => vec![(Task::Sum(ClosedSet::Vertices(size)), REST_NS + size * REST_PER_RECORD_NS)],
            None => tasks_beside_moves(settings, *worker),
        };
        assert!(tasks.len() <= LANES_MAX);
        let lane = |(task, rest_ns)| Lane { task, rest_ns, due_ns: start_ns, busy: false };
        Self {
            lanes: tasks.into_iter().map(lane).collect(),
            first_tag: settings.window,
            read_kind: if settings.calls { Kind::Probe } else { Kind::Read },
            groups: settings.all_workers(),
            worker: *worker,
            beacon_balance: FIRST_BALANCE,
            grapevine,
            random,
        }
    }

    pub fn start_due(&mut self, driver: &mut Driver) -> Result<()> {
        let dataset = driver.dataset;
        for (tag, lane) in (self.first_tag..).zip(&mut self.lanes) {
            if lane.busy || lane.due_ns > driver.now_ns || !driver.is_running() {
                continue;
            }
            let random = &mut self.random;
            let group = ClosedSet::Group(random.usize(0..self.groups));
            let mut stir = |set, first, end| {
                let from = random.u64(first..end);
                let to = first + (from - first + random.u64(1..end - first)) % (end - first);
                let (from, to) = (dataset.member(set, from), dataset.member(set, to));
                Change::Transfer { from, to, amount: random.u64(..), guarded: false }
            };
            let now_ns = driver.now_ns;
            match &mut lane.task {
                Task::StirGroup => driver.update(tag, Kind::Probe, now_ns, stir(group, 0, GROUP_SIZE))?,
                &mut Task::StirVertices(size) => {
                    let first = if size > 10 { size / 10 } else { 0 };
                    driver.update(tag, Kind::Probe, now_ns, stir(ClosedSet::Vertices(size), first, size))?;
                }
                Task::Sum(set) => {
                    let (kind, due_ns) = match *set {
                        ClosedSet::Group(_) => {
                            *set = group;
                            (self.read_kind, now_ns)
                        }
                        ClosedSet::Vertices(size) => (Kind::SetRead(size), lane.due_ns),
                    };
                    driver.read(tag, kind, due_ns, (0..set.size()).map(|index| dataset.member(*set, index)));
                }
                Task::RaiseBeacon => {
                    let to = dataset.beacon(self.worker);
                    let change = Change::Transfer { from: to + 1, to, amount: 1, guarded: false };
                    driver.update(tag, Kind::Probe, now_ns, change)?;
                }
                Task::Confirm(heard) => {
                    *heard = self.grapevine.hear();
                    let Some(heard) = heard else { continue };
                    driver.read(tag, self.read_kind, now_ns, std::iter::once(dataset.beacon(heard.worker)));
                }
            }
            lane.busy = true;
        }
        Ok(())
    }

    pub fn answer(&mut self, driver: &mut Driver, tag: usize, answer: Answer) {
        let lane = &mut self.lanes[tag - self.first_tag];
        lane.busy = false;
        match (lane.task, answer) {
            // A large read that failed is still due, so its next try counts the whole wait.
            (Task::Sum(ClosedSet::Vertices(_)), Answer::Failed) => return,
            (Task::Sum(set), Answer::Read(records)) => check_sum(driver, set, &records),
            (Task::Confirm(Some(heard)), Answer::Read(records)) => check_beacon(driver, heard, &records),
            (Task::RaiseBeacon, Answer::Committed) => {
                self.beacon_balance += 1;
                self.grapevine.tell(Acknowledgement { worker: self.worker, balance: self.beacon_balance });
            }
            _ => {}
        }
        lane.due_ns = super::clock::now_ns() + lane.rest_ns;
    }
}

fn tasks_beside_moves(settings: &Settings, worker: usize) -> Vec<(Task, u64)> {
    if settings.workload == Workload::Lone {
        return Vec::new();
    }
    let sum_group = (Task::Sum(ClosedSet::Group(0)), REST_NS);
    let mut tasks = vec![(Task::StirGroup, REST_NS), (Task::StirGroup, REST_NS), sum_group, sum_group];
    tasks.extend([(Task::RaiseBeacon, REST_NS), (Task::Confirm(None), 0)]);
    tasks.extend(settings.set_sizes().flat_map(|size| [(Task::StirVertices(size), REST_NS); 2]));
    if settings.workload == Workload::Contended && worker == 0 {
        tasks.push((Task::Sum(ClosedSet::Vertices(settings.vertices())), SECOND_NS / 4));
    }
    tasks
}

fn check_sum(driver: &mut Driver, set: ClosedSet, records: &Records) {
    let mut sum = Some(0u64);
    for index in 0..set.size() {
        let record =
            driver.check(records, index as usize, driver.dataset.member(set, index), Plant::MixedSet);
        sum = sum.zip(record).map(|(sum, record)| sum.wrapping_add(record.balance()));
    }
    driver.tally[Count::ClosedSetsChecked] += 1;
    let expected = set.size() * FIRST_BALANCE;
    if let Some(sum) = sum.filter(|&sum| sum != expected) {
        driver.tally.find(Violation::MixedSet, format!("the set {set:?} added up to {sum}, not {expected}"));
    }
}

fn check_beacon(driver: &mut Driver, heard: Acknowledgement, records: &Records) {
    let Acknowledgement { worker, balance } = heard;
    let record = driver.check(records, 0, driver.dataset.beacon(worker), Plant::StaleRead);
    driver.tally[Count::AcknowledgementsChecked] += 1;
    if let Some(seen) = record.map(|record| record.balance()).filter(|&seen| seen < balance) {
        let description =
            format!("worker {worker}'s beacon was read as {seen} after {balance} was acknowledged");
        driver.tally.find(Violation::StaleRead, description);
    }
}
