//! Loops of many shapes over one queue's name, with changes of the group at drawn calls. Each that is safe to do again
//! ends right, or is refused for a round that it may have skipped.

use std::collections::BTreeSet;
use std::sync::Mutex;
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
    /// The tasks' results, which it reads once, or before each round.
    ResultsOnce,
    Results,
    Memory,
}

#[derive(Clone, Copy, Debug, PartialEq)]
enum Task {
    AddsToItsRound,
    AddsAlike,
    ReadsAndSets,
    Overwrites,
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
    /// The round that follows the last whole one.
    next: AtomicU64,
    /// The rounds with which a try or a stage has begun, and those of which a task has been finished.
    firsts: Mutex<BTreeSet<u64>>,
    begun: Mutex<BTreeSet<u64>>,
    /// Whether a try had only a new round left in its stage, and the try before it had taken just the one before.
    is_like_simplest: AtomicBool,
}

impl Shape {
    fn draw(random: &mut Rng) -> Shape {
        use Place::*;
        let records = [IgnoredRecord, RecordAtTop, RecordBeforeForget, RecordAtEnd, FirstMember, KeyedRecord];
        let place = random.choice([&records[..], &[Stage, ResultsOnce, Results, Memory]].concat()).unwrap();
        Shape {
            place,
            task: random
                .choice([Task::AddsToItsRound, Task::AddsAlike, Task::ReadsAndSets, Task::Overwrites])
                .unwrap(),
            forget: random.choice([Forget::First, Forget::Last, Forget::BehindCommit]).unwrap(),
            stage_rounds: random.choice([1, 2, SWEEPS, SWEEPS]).unwrap(),
            members: if place == Memory { 1 } else { random.choice([1, 1, 2]).unwrap() },
        }
    }

    fn is_simplest(self) -> bool {
        (self.place, self.forget, self.stage_rounds) == (Place::Stage, Forget::Last, 1)
    }

    /// Whether it would be right after any change, if `forget` did nothing but drop the queue.
    fn is_safe(self) -> bool {
        let notes_before_forget =
            matches!(self.place, Place::RecordBeforeForget | Place::ResultsOnce | Place::Results);
        self.task == Task::Overwrites
            && (self.forget == Forget::First || self.forget == Forget::Last && !notes_before_forget)
    }

    fn expected(self) -> Vec<u64> {
        let count = |id| {
            if matches!(self.task, Task::AddsToItsRound | Task::Overwrites) {
                1
            } else {
                SWEEPS * u64::from(id < TASKS)
            }
        };
        (0..PLACE).map(count).collect()
    }

    fn work(self, member: &mut Member, stage: u64, memory: &Memory) -> Result<()> {
        let mut round = match self.place {
            Place::Stage => stage,
            Place::IgnoredRecord => read(member, PLACE).map(|_| stage)?,
            Place::Results | Place::ResultsOnce => whole_rounds(member)?,
            Place::Memory => memory.next.load(SeqCst),
            Place::FirstMember if member.rank > 0 => least(member, u64::MAX)?,
            _ => read(member, PLACE).and_then(|place| least(member, place))?,
        }
        .max(stage);
        let is_last =
            (round + 1).is_multiple_of(self.stage_rounds) && !memory.begun.lock().unwrap().contains(&round);
        let is_second = round > stage && memory.firsts.lock().unwrap().contains(&(round - 1));
        memory.is_like_simplest.fetch_or(self.forget == Forget::Last && is_last && is_second, SeqCst);
        memory.firsts.lock().unwrap().insert(round);
        while round < SWEEPS {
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
            memory.next.store(next, SeqCst);
            if ends_stage {
                member.commit(next)?;
                memory.firsts.lock().unwrap().insert(next);
                if self.forget == Forget::BehindCommit {
                    member.forget("q")?;
                }
            }
            round = if self.place == Place::Results { whole_rounds(member)? } else { next };
        }
        Ok(())
    }

    fn sweep(self, member: &mut Member, round: u64, memory: &Memory) -> Result<()> {
        while let Some(task) = member.claim("q")? {
            let update = match self.task {
                Task::AddsToItsRound => addition(round * TASKS + task, member.count),
                Task::Overwrites => Update::new().set(round * TASKS + task, member.count, 1).clone(),
                Task::AddsAlike => addition(task, member.count),
                Task::ReadsAndSets => Update::new().set(task, member.count, read(member, task)? + 1).clone(),
            };
            member.call(|group, client| group.finish(client, "q", task, &update))?;
            memory.begun.lock().unwrap().insert(round);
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

fn whole_rounds(member: &mut Member) -> Result<u64> {
    let records = member.client.read_range(&member.table, 0..PLACE)?;
    let count = |id| records.get(id as usize, member.count);
    let own = (0..TASKS).map(|task| (task..PLACE).step_by(TASKS as usize).map(count).sum()).min().unwrap();
    least(member, own)
}

#[test]
fn tasks_then_forget_then_commit_is_right_for_any_task() {
    try_drawn_shapes(60, Shape::is_simplest, |_| false);
}

#[test]
fn a_loop_that_is_safe_to_do_again_ends_right_or_is_refused() {
    // The next test shows the case that this lets pass.
    try_drawn_shapes(200, Shape::is_safe, |memory| memory.is_like_simplest.into_inner());
}

#[test]
#[ignore = "a known issue"]
fn so_does_one_that_goes_on_by_itself_in_a_stage_of_single_rounds() {
    try_drawn_shapes(200, |shape| shape.is_safe() && shape.forget == Forget::Last, |_| false);
}

/// Each member meets up to three changes. Only a stage that uses the name again behind its first `forget` may be refused.
fn try_drawn_shapes(count: u64, is_wanted: fn(Shape) -> bool, may_end_wrong: fn(Memory) -> bool) {
    let cluster = common::cluster(Disorder::Mild);
    let first = std::env::var("FARLINE_TEST_FIRST_SEED").map_or(0, |it| it.parse().unwrap());
    for seed in first..first + count {
        let random = &mut Rng::with_seed(seed);
        let shape = std::iter::repeat_with(|| Shape::draw(random)).find(|&it| is_wanted(it)).unwrap();
        let count = random.usize(1..=3);
        let mut draw = |_| Change { call: random.u32(1..=34), is_fatal: random.bool() };
        let changes: Vec<Vec<_>> = (0..shape.members).map(|_| (0..count).map(&mut draw).collect()).collect();
        let memory = Memory::default();
        let end =
            run_for_counts(cluster.name(), |member, stage| shape.work(member, stage, &memory), &changes);
        println!("{shape:?}: {:?}", end.as_ref().map(|it| it.1 == shape.expected()));
        match end {
            Some((_, counts)) => assert!(
                counts == shape.expected() || may_end_wrong(memory),
                "{shape:?} with {changes:?} has left {counts:?}"
            ),
            None => {
                assert!(shape.forget == Forget::Last && shape.stage_rounds > 1, "{shape:?} with {changes:?}")
            }
        }
    }
}
