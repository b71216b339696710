//! Loops of many shapes over one queue's name, with changes of the group at drawn calls. Each ends right or is refused.

use std::collections::BTreeMap;
use std::sync::Mutex;
use std::sync::atomic::AtomicU64;
use std::sync::atomic::Ordering::SeqCst;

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
    /// The round that follows the last whole one.
    next: AtomicU64,
    /// By stage, whether a try has gone on from a later round, and the most rounds that any has taken.
    stages: Mutex<BTreeMap<u64, (bool, u64)>>,
}

impl Shape {
    fn draw(random: &mut Rng) -> Shape {
        use Place::*;
        let records = [IgnoredRecord, RecordAtTop, RecordBeforeForget, RecordAtEnd, FirstMember, KeyedRecord];
        let place = random.choice([&records[..], &[Stage, ResultsOnce, Results, Memory]].concat()).unwrap();
        Shape {
            place,
            task: random.choice([Task::AddsToItsRound, Task::AddsAlike, Task::ReadsAndSets]).unwrap(),
            forget: random.choice([Forget::First, Forget::Last, Forget::BehindCommit]).unwrap(),
            stage_rounds: random.choice([1, 2, SWEEPS, SWEEPS]).unwrap(),
            members: if place == Memory { 1 } else { random.choice([1, 1, 2]).unwrap() },
        }
    }

    fn expected(self) -> Vec<u64> {
        let count = |id| if self.task == Task::AddsToItsRound { 1 } else { SWEEPS * u64::from(id < TASKS) };
        (0..PLACE).map(count).collect()
    }

    fn work(self, member: &mut Member, mut stage: u64, memory: &Memory) -> Result<()> {
        let mut round = match self.place {
            Place::Stage => stage,
            Place::IgnoredRecord => read(member, PLACE).map(|_| stage)?,
            Place::Results | Place::ResultsOnce => whole_rounds(member)?,
            Place::Memory => memory.next.load(SeqCst),
            Place::FirstMember if member.rank > 0 => least(member, u64::MAX)?,
            _ => read(member, PLACE).and_then(|place| least(member, place))?,
        }
        .max(stage);
        let (mut has_gone_on, mut rounds) = (round > stage, 0);
        while round < SWEEPS {
            let (next, ends_stage) = (round + 1, (round + 1).is_multiple_of(self.stage_rounds));
            if self.forget == Forget::First {
                member.forget("q")?;
            }
            self.note(member, &[Place::RecordAtTop], round)?;
            self.sweep(member, round)?;
            rounds += 1;
            let mut stages = memory.stages.lock().unwrap();
            let known = stages.entry(stage).or_default();
            *known = (known.0 || has_gone_on, known.1.max(rounds));
            drop(stages);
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
                (stage, has_gone_on, rounds) = (next, false, 0);
                if self.forget == Forget::BehindCommit {
                    member.forget("q")?;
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
    let count = |id| records.get(id as usize, member.count);
    let own = (0..TASKS).map(|task| (task..PLACE).step_by(TASKS as usize).map(count).sum()).min().unwrap();
    least(member, own)
}

#[test]
fn a_loop_ends_right_or_is_refused() {
    try_drawn_shapes(|shape, memory| {
        let mut stages = memory.stages.into_inner().unwrap().into_values();
        // These make the very calls of right programs, and checks/known has both.
        stages.any(|(has_gone_on, rounds)| {
            has_gone_on && (rounds == 1 || (shape.place, shape.task) == (Place::Memory, Task::AddsAlike))
        })
    });
}

#[test]
#[ignore = "a known issue"]
fn so_does_one_that_goes_on_by_itself_in_a_stage_of_single_turns() {
    try_drawn_shapes(|shape, _| shape.place == Place::Memory);
}

#[test]
#[ignore = "a known issue"]
fn so_does_one_that_takes_its_place_from_its_results_once_and_reads_them_after_each_round() {
    let cluster = common::cluster(Disorder::Mild);
    let shape = Shape { task: Task::AddsAlike, ..Shape::draw(&mut Rng::with_seed(0)) };
    let work = |member: &mut Member, _| {
        (read(member, 0)?..SWEEPS).try_for_each(|round| {
            shape.sweep(member, round)?;
            member.forget("q").and_then(|member| read(member, 0)).map(drop)
        })
    };
    let behind_first_round = Change { call: 2 * TASKS as u32 + 3, is_fatal: true };
    if let Some((_, counts)) = run_for_counts(cluster.name(), work, &[vec![behind_first_round]]) {
        assert_eq!(counts, shape.expected());
    }
}

/// Each member meets up to three changes. A loop that begins afresh, and repeats its updates, must not even be refused.
fn try_drawn_shapes(may_end_wrong: impl Fn(Shape, Memory) -> bool) {
    let cluster = common::cluster(Disorder::Mild);
    let first = std::env::var("FARLINE_TEST_FIRST_SEED").map_or(0, |it| it.parse().unwrap());
    for seed in first..first + 200 {
        let random = &mut Rng::with_seed(seed);
        let (shape, count) = (Shape::draw(random), random.usize(1..=3));
        let mut draw = |_| Change { call: random.u32(1..=34), is_fatal: random.bool() };
        let changes: Vec<Vec<_>> = (0..shape.members).map(|_| (0..count).map(&mut draw).collect()).collect();
        let memory = Memory::default();
        let is_sure = match shape.place {
            Place::Stage => shape.task != Task::ReadsAndSets || shape.stage_rounds == 1,
            Place::IgnoredRecord => shape.stage_rounds == 1,
            _ => false,
        };
        match run_for_counts(cluster.name(), |member, stage| shape.work(member, stage, &memory), &changes) {
            Some((_, counts)) => assert!(
                counts == shape.expected() || may_end_wrong(shape, memory),
                "{shape:?} with {changes:?} has left {counts:?}"
            ),
            None => assert!(!is_sure || shape.forget == Forget::BehindCommit, "{shape:?} with {changes:?}"),
        }
    }
}
