//! Loops of many shapes over one queue's name, with changes of the group at drawn calls. Each ends right or is refused.

use std::sync::atomic::Ordering::SeqCst;
use std::sync::atomic::{AtomicBool, AtomicU64};

use farline::{Result, Update};
use farline_group::Operation;
use farline_transport::Disorder;
use fastrand::Rng;

use super::loops::{Change, Member, SWEEPS, TASKS, run_for_counts};
use super::{addition, common};

const PLACE: u64 = SWEEPS * TASKS;

/// How the loop knows with which round to go on.
#[derive(Clone, Copy, Debug, PartialEq)]
enum Place {
    /// It begins its stage afresh.
    Stage,
    /// So does this, though it notes its progress in a record, and reads that.
    IgnoredRecord,
    RecordAtTop,
    RecordBeforeForget,
    RecordAtEnd,
    /// One member reads and writes that for all.
    FirstMember,
    KeyedRecord,
}

#[derive(Clone, Copy, Debug, PartialEq)]
enum Task {
    AddsToItsRound,
    AddsAlike,
    ReadsAndSets,
}

#[derive(Clone, Copy, Debug, PartialEq)]
enum Forget {
    First,
    Last,
    BehindCommit,
}

#[derive(Clone, Copy, Debug)]
struct Shape {
    place: Place,
    task: Task,
    forget: Forget,
    stage_rounds: u64,
    members: usize,
}

#[derive(Default)]
struct Memory {
    /// The latest round of which the first member has finished a task.
    begun: AtomicU64,
    /// Whether the loop has gone on from its stage's first round, before the group could know its place.
    has_gone_unseen: AtomicBool,
}

impl Shape {
    fn draw(random: &mut Rng) -> Shape {
        use Place::*;
        let records = [IgnoredRecord, RecordAtTop, RecordBeforeForget, RecordAtEnd, FirstMember, KeyedRecord];
        let place = random.choice([&records[..], &[Stage, Stage, IgnoredRecord]].concat()).unwrap();
        Shape {
            place,
            task: random.choice([Task::AddsToItsRound, Task::AddsAlike, Task::ReadsAndSets]).unwrap(),
            forget: random.choice([Forget::First, Forget::Last, Forget::BehindCommit]).unwrap(),
            stage_rounds: random.choice([1, 2, SWEEPS, SWEEPS]).unwrap(),
            members: random.choice([1, 1, 2]).unwrap(),
        }
    }

    fn expected(self) -> Vec<u64> {
        let count = |id| if self.task == Task::AddsToItsRound { 1 } else { SWEEPS * u64::from(id < TASKS) };
        (0..PLACE).map(count).collect()
    }

    fn work(self, member: &mut Member, stage: u64, memory: &Memory) -> Result<()> {
        let first = match self.place {
            Place::Stage => stage,
            Place::IgnoredRecord => read(member, PLACE).map(|_| stage)?,
            Place::FirstMember if member.rank > 0 => least(member, u64::MAX)?,
            _ => read(member, PLACE).and_then(|place| least(member, place))?,
        }
        .max(stage);
        memory.has_gone_unseen.fetch_or(first > stage && memory.begun.load(SeqCst) <= stage, SeqCst);
        for round in first..SWEEPS {
            let (next, ends_stage) = (round + 1, (round + 1).is_multiple_of(self.stage_rounds));
            if self.forget == Forget::First {
                member.forget("q")?;
            }
            self.note(member, &[Place::RecordAtTop], round)?;
            self.sweep(member, round, memory)?;
            self.note(member, &[Place::RecordBeforeForget], next)?;
            if self.forget == Forget::Last || self.forget == Forget::BehindCommit && !ends_stage {
                member.forget("q")?;
            }
            self.note(
                member,
                &[Place::IgnoredRecord, Place::RecordAtEnd, Place::FirstMember, Place::KeyedRecord],
                next,
            )?;
            if ends_stage {
                member.commit(next)?;
                if self.forget == Forget::BehindCommit {
                    member.forget("q")?;
                }
            }
        }
        Ok(())
    }

    fn sweep(self, member: &mut Member, round: u64, memory: &Memory) -> Result<()> {
        while let Some(task) = member.claim("q")? {
            let update = match self.task {
                Task::AddsToItsRound => addition(round * TASKS + task, member.count),
                Task::AddsAlike => addition(task, member.count),
                Task::ReadsAndSets => Update::new().set(task, member.count, read(member, task)? + 1).clone(),
            };
            member.call(|group, client| group.finish(client, "q", task, &update))?;
            if member.rank == 0 {
                memory.begun.fetch_max(round, SeqCst);
            }
        }
        Ok(())
    }

    fn note(self, member: &mut Member, places: &[Place], round: u64) -> Result<()> {
        let update = Update::new().set(PLACE, member.count, round).clone();
        match self.place {
            place if !places.contains(&place) => return Ok(()),
            Place::FirstMember if member.rank > 0 => {}
            Place::KeyedRecord => {
                _ = member.call(|group, client| group.apply(client, [round as u8], &update))?
            }
            _ => _ = member.call(|_, client| client.update(update))?,
        }
        least(member, 0).map(drop)
    }
}

fn read(member: &mut Member, id: u64) -> Result<u64> {
    Ok(member.client.read(&member.table, &[id])?.get(0, member.count))
}

fn least(member: &mut Member, own: u64) -> Result<u64> {
    Ok(member.group.all_reduce(&mut member.client, &[own], Operation::Min)?[0])
}

/// Whether the group has succeeded. It fails if it has, with a wrong result.
fn succeeds(cluster: &str, shape: Shape, changes: &[Vec<Change>]) -> bool {
    let memory = Memory::default();
    let end = run_for_counts(cluster, |member, stage| shape.work(member, stage, &memory), changes);
    // checks/known/loop-with-its-place-in-records.py has that case.
    if let Some((_, counts)) = end.as_ref().filter(|_| !memory.has_gone_unseen.load(SeqCst)) {
        assert_eq!(*counts, shape.expected(), "{shape:?} with {changes:?}");
    }
    end.is_some()
}

#[test]
fn a_loop_that_begins_afresh_ends_right_and_one_that_counts_its_rounds_ends_right_or_is_refused() {
    try_drawn_shapes([1, 0]);
}

#[test]
#[ignore = "a known issue: a second change can hide what the try before it has left out"]
fn a_loop_that_counts_its_rounds_loses_none_to_several_changes() {
    try_drawn_shapes([2, 2]);
}

#[test]
#[ignore = "a known issue"]
fn a_loop_that_takes_its_place_from_its_results_loses_no_round() {
    let cluster = common::cluster(Disorder::Mild);
    let shape = Shape { task: Task::AddsAlike, ..Shape::draw(&mut Rng::with_seed(0)) };
    let work = |member: &mut Member, _| {
        (read(member, 0)?..SWEEPS).try_for_each(|round| {
            shape.sweep(member, round, &Memory::default())?;
            member.forget("q").map(drop)
        })
    };
    let behind_first_round = Change { call: 2 * TASKS as u32 + 3, is_fatal: true };
    if let Some((_, counts)) = run_for_counts(cluster.name(), work, &[vec![behind_first_round]]) {
        assert_eq!(counts, shape.expected());
    }
}

/// If the loop keeps a place, each member meets at `most` so many changes.
fn try_drawn_shapes(most: [usize; 2]) {
    let cluster = common::cluster(Disorder::Mild);
    let first = std::env::var("FARLINE_TEST_FIRST_SEED").map_or(0, |it| it.parse().unwrap());
    for seed in first..first + 200 {
        let random = &mut Rng::with_seed(seed);
        let (shape, count) = (Shape::draw(random), random.usize(1..=2));
        let mut draw = |_| Change { call: random.u32(1..=34), is_fatal: random.bool() };
        let mut changes: Vec<Vec<_>> =
            (0..shape.members).map(|_| (0..count).map(&mut draw).collect()).collect();
        let begins_afresh = matches!(shape.place, Place::Stage | Place::IgnoredRecord);
        if !begins_afresh {
            changes.iter_mut().zip(most).for_each(|(own, most)| own.truncate(most));
        }
        let may_be_refused = !begins_afresh || shape.forget == Forget::BehindCommit;
        assert!(succeeds(cluster.name(), shape, &changes) || may_be_refused, "{shape:?} with {changes:?}");
    }
}
