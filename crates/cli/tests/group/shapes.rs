//! Loops of many shapes over one queue's name, with changes of the group at drawn calls. Each ends right or is refused.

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

    fn work(self, member: &mut Member, stage: u64, memory: &AtomicU64) -> Result<()> {
        let mut round = match self.place {
            Place::Stage => stage,
            Place::IgnoredRecord => read(member, PLACE).map(|_| stage)?,
            Place::Results | Place::ResultsOnce => whole_rounds(member)?,
            Place::Memory => memory.load(SeqCst),
            Place::FirstMember if member.rank > 0 => least(member, u64::MAX)?,
            _ => read(member, PLACE).and_then(|place| least(member, place))?,
        }
        .max(stage);
        while round < SWEEPS {
            let (next, ends_stage) = (round + 1, (round + 1).is_multiple_of(self.stage_rounds));
            if self.forget == Forget::First {
                member.forget("q")?;
            }
            self.note(member, &[Place::RecordAtTop], round)?;
            self.sweep(member, round)?;
            self.note(member, &[Place::RecordBeforeForget], next)?;
            if self.forget == Forget::Last || self.forget == Forget::BehindCommit && !ends_stage {
                member.forget("q")?;
            }
            self.note(member, &[Place::IgnoredRecord, Place::RecordAtEnd, Place::FirstMember, Place::KeyedRecord], next)?;
            memory.store(next, SeqCst);
            if ends_stage {
                member.commit(next)?;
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
            Place::KeyedRecord => _ = member.call(|group, client| group.apply(client, [round as u8], &update))?,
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
    let rounds = |task| (task..PLACE).step_by(TASKS as usize).map(|id| records.get(id as usize, member.count)).sum();
    let own = (0..TASKS).map(rounds).min().unwrap();
    least(member, own)
}

#[test]
fn survey() {
    let cluster = common::cluster(Disorder::Mild);
    let first: u64 = std::env::var("FIRST").unwrap().parse().unwrap();
    for seed in first..first + 500 {
        let random = &mut Rng::with_seed(seed);
        let (shape, memory) = (Shape::draw(random), AtomicU64::new(0));
        let count = random.usize(1..=2);
        let mut draw = |_| Change { call: random.u32(1..=34), is_fatal: random.bool() };
        let changes = Vec::from_iter((0..shape.members).map(|_| (0..count).map(&mut draw).collect()));
        let end = run_for_counts(cluster.name(), |member, stage| shape.work(member, stage, &memory), &changes);
        let word = end.as_ref().map_or("REFUSED", |it| if it.1 == shape.expected() { "RIGHT" } else { "WRONG" });
        println!("{word} {:?} {:?} {:?} {} {:?} {seed} {end:?}", shape.place, shape.task, shape.forget, shape.stage_rounds, Vec::from_iter(changes.iter().map(|it: &Vec<Change>| Vec::from_iter(it.iter().map(|c| (c.call, c.is_fatal as u8))))));
    }
}
