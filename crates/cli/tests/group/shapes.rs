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
    round: AtomicU64,
    /// The rounds whose queues have been forgotten.
    forgotten: AtomicU64,
    /// Whether the loop has left its stage's first round without a `forget`, and so asks a finished queue for tasks.
    has_skipped_forget: AtomicBool,
}

impl Shape {
    fn draw(random: &mut Rng) -> Shape {
        use Place::*;
        let records = [IgnoredRecord, RecordAtTop, RecordBeforeForget, RecordAtEnd, FirstMember, KeyedRecord];
        let place = random.choice([&records[..], &[Stage, ResultsOnce, Results, Memory]].concat()).unwrap();
        let task = random.choice([Task::AddsToItsRound, Task::AddsAlike, Task::ReadsAndSets]).unwrap();
        Shape {
            place,
            // With the others, such a loop makes the very calls of a shorter one that begins afresh.
            task: if place == Memory { Task::AddsToItsRound } else { task },
            forget: random.choice([Forget::First, Forget::Last, Forget::BehindCommit]).unwrap(),
            stage_rounds: random.choice([1, 2, SWEEPS, SWEEPS]).unwrap(),
            members: if place == Memory { 1 } else { random.choice([1, 1, 2]).unwrap() },
        }
    }

    fn expected(self) -> Vec<u64> {
        let count = |id| if self.task == Task::AddsToItsRound { 1 } else { SWEEPS * u64::from(id < TASKS) };
        (0..PLACE).map(count).collect()
    }

    fn work(self, member: &mut Member, stage: u64, memory: &Memory) -> Result<()> {
        let mut round = match self.place {
            Place::Stage => stage,
            Place::IgnoredRecord => read(member, PLACE).map(|_| stage)?,
            Place::Results | Place::ResultsOnce => whole_rounds(member)?,
            Place::Memory => memory.round.load(SeqCst),
            Place::FirstMember if member.rank > 0 => least(member, u64::MAX)?,
            _ => read(member, PLACE).and_then(|place| least(member, place))?,
        }
        .max(stage);
        memory.has_skipped_forget.fetch_or(round > stage && memory.forgotten.load(SeqCst) <= stage, SeqCst);
        let forget = |member: &mut Member, rounds| {
            member.forget("q").map(|_| memory.forgotten.fetch_max(rounds, SeqCst))
        };
        let first = round;
        while round < SWEEPS {
            let (next, ends_stage) = (round + 1, (round + 1).is_multiple_of(self.stage_rounds));
            if self.forget == Forget::First {
                forget(member, if round > first { round } else { 0 })?;
            }
            self.note(member, &[Place::RecordAtTop], round)?;
            self.sweep(member, round)?;
            self.note(member, &[Place::RecordBeforeForget], next)?;
            if self.forget == Forget::Last || self.forget == Forget::BehindCommit && !ends_stage {
                forget(member, next)?;
            }
            self.note(
                member,
                &[Place::IgnoredRecord, Place::RecordAtEnd, Place::FirstMember, Place::KeyedRecord],
                next,
            )?;
            memory.round.store(next, SeqCst);
            if ends_stage {
                member.commit(next)?;
                if self.forget == Forget::BehindCommit {
                    forget(member, next)?;
                }
            }
            round = if self.place == Place::Results { whole_rounds(member)? } else { next };
        }
        Ok(())
    }

    fn sweep(self, member: &mut Member, round: u64) -> Result<()> {
        while let Some(task) = member.claim("q")? {
            let update = match self.task {
                Task::AddsToItsRound => addition(round * TASKS + task, member.count),
                Task::AddsAlike => addition(task, member.count),
                Task::ReadsAndSets => Update::new().set(task, member.count, read(member, task)? + 1).clone(),
            };
            member.call(|group, client| group.finish(client, "q", task, &update))?;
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
    let rounds =
        |task| (task..PLACE).step_by(TASKS as usize).map(|id| records.get(id as usize, member.count)).sum();
    let own = (0..TASKS).map(rounds).min().unwrap();
    least(member, own)
}

/// Whether the group has succeeded. It fails if it has, with a wrong result.
fn succeeds(cluster: &str, shape: Shape, changes: &[Vec<Change>]) -> bool {
    let memory = Memory::default();
    let end = run_for_counts(cluster, |member, stage| shape.work(member, stage, &memory), changes);
    // checks/known/place-outruns-its-forget.py has that case.
    if let Some((_, counts)) = end.as_ref().filter(|_| !memory.has_skipped_forget.load(SeqCst)) {
        assert_eq!(*counts, shape.expected(), "{shape:?} with {changes:?}");
    }
    end.is_some()
}

#[test]
fn a_loop_of_any_shape_ends_right_or_is_refused() {
    let cluster = common::cluster(Disorder::Mild);
    let first = std::env::var("FARLINE_TEST_FIRST_SEED").map_or(0, |it| it.parse().unwrap());
    for seed in first..first + 200 {
        let random = &mut Rng::with_seed(seed);
        let (shape, count) = (Shape::draw(random), random.usize(1..=2));
        let mut draw = |_| Change { call: random.u32(1..=34), is_fatal: random.bool() };
        let changes = Vec::from_iter((0..shape.members).map(|_| (0..count).map(&mut draw).collect()));
        let may_be_refused = shape.place != Place::Stage || shape.forget == Forget::BehindCommit;
        assert!(succeeds(cluster.name(), shape, &changes) || may_be_refused, "{shape:?} with {changes:?}");
    }
}

/// From its second round on, the group knows which record that is.
#[test]
fn a_loop_goes_on_at_the_place_that_it_keeps_in_a_record() {
    const ROUND_CALLS: u32 = 2 * TASKS as u32 + 3;
    let (cluster, random) = (common::cluster(Disorder::Mild), &mut Rng::with_seed(0));
    for place in [Place::RecordAtTop, Place::RecordBeforeForget, Place::RecordAtEnd, Place::KeyedRecord] {
        for call in ROUND_CALLS + 4..=SWEEPS as u32 * ROUND_CALLS + 1 {
            let shape = Shape { place, stage_rounds: SWEEPS, members: 1, ..Shape::draw(random) };
            let changes = [vec![Change { call, is_fatal: random.bool() }]];
            assert!(succeeds(cluster.name(), shape, &changes), "{shape:?} with {changes:?}");
        }
    }
}
