//! Loops that use a queue's name again, with a change of the group before each of their calls in turn.

use std::thread;

use farline::{Client, Error, Field, Result, Table, Update};
use farline_group::{Group, Operation, Plan};
use farline_transport::Disorder;

use super::{addition, common, counters, counts, plan};

pub const TASKS: u64 = 2;
pub const SWEEPS: u64 = 4;

/// It comes before a member's call with this number.
#[derive(Clone, Copy, Debug)]
pub struct Change {
    pub call: u32,
    /// Whether a new member, which remembers nothing, takes this one's place.
    pub is_fatal: bool,
}

pub struct Member {
    pub group: Group,
    pub rank: usize,
    pub client: Client,
    pub table: Table,
    pub count: Field<u64>,
    generation: u32,
    calls: u32,
    changes: Vec<Change>,
}

/// The work, from a stage on. It is to leave 1 in the record of each task of each sweep.
type Work = fn(&mut Member, u64) -> Result<()>;

impl Member {
    pub fn call<T>(&mut self, call: impl FnOnce(&mut Group, &mut Client) -> Result<T>) -> Result<T> {
        self.calls += 1;
        match self.changes.iter().find(|change| change.call == self.calls) {
            Some(Change { is_fatal: true, .. }) => {
                self.group.leave(&mut self.client);
                self.group = Group::open(&mut self.client, "group", None)?;
                return Err(Error::GroupChanged { is_partial: false });
            }
            Some(_) => {
                let (guard, all) = (format!("group/guard-{}-", self.generation), self.client.tables()?);
                all.iter()
                    .filter(|it| it.name().starts_with(&guard))
                    .try_for_each(|it| self.client.drop_table(it))?;
            }
            None => {}
        }
        call(&mut self.group, &mut self.client)
    }

    pub fn claim(&mut self, queue: &str) -> Result<Option<u64>> {
        self.call(|group, client| group.claim(client, queue, TASKS))
    }

    fn finish(&mut self, queue: &str, task: u64, sweep: Option<u64>) -> Result<()> {
        let update = sweep.map_or(Update::new(), |sweep| addition(sweep * TASKS + task, self.count));
        self.call(|group, client| group.finish(client, queue, task, &update)).map(drop)
    }

    fn sweep(&mut self, queue: &str, sweep: u64) -> Result<&mut Member> {
        while let Some(task) = self.claim(queue)? {
            self.finish(queue, task, Some(sweep))?;
        }
        Ok(self)
    }

    pub fn forget(&mut self, queue: &str) -> Result<&mut Member> {
        self.call(|group, client| group.forget(client, queue)).map(|()| self)
    }

    pub fn commit(&mut self, stage: u64) -> Result<&mut Member> {
        self.call(|group, client| group.commit(client, stage, &[])).map(|()| self)
    }

    /// The first sweep that this task has not had, as the records say.
    fn next_sweep(&mut self, task: u64) -> Option<u64> {
        let counts = counts(&mut self.client, &self.table);
        (0..SWEEPS).find(|sweep| counts[(sweep * TASKS + task) as usize] == 0)
    }

    fn run(&mut self, work: impl Fn(&mut Member, u64) -> Result<()>) -> Result<()> {
        while let Some(view) = self.group.join(&mut self.client)? {
            (self.generation, self.rank) = (view.generation, view.rank);
            match work(self, view.stage).and_then(|()| self.call(Group::close)) {
                Err(Error::GroupChanged { .. }) => {}
                end => return end,
            }
        }
        Ok(())
    }
}

/// Runs a member for each list of changes. It returns how many calls the first has made, or `None` if the group has
/// refused to go on. It fails if the group has succeeded with a wrong result.
fn run(cluster: &str, work: Work, changes: &[Vec<Change>]) -> Option<u32> {
    let (calls, counts) = run_for_counts(cluster, work, changes)?;
    assert_eq!(counts, [1; (SWEEPS * TASKS) as usize], "with {changes:?}");
    calls
}

/// As [`run`], but it returns what the group has left in the records too. The work may use one more for itself.
pub fn run_for_counts(
    cluster: &str,
    work: impl Fn(&mut Member, u64) -> Result<()> + Sync,
    changes: &[Vec<Change>],
) -> Option<(Option<u32>, Vec<u64>)> {
    let client = &mut Client::connect(cluster).unwrap();
    let (table, count) = counters(client, "counts", SWEEPS * TASKS + 1);
    Group::create(client, "group", &Plan { silence: common::PATIENCE, ..plan(1, changes.len() as u32) })
        .unwrap();
    let serve = |changes: &Vec<Change>| {
        let mut client = Client::connect(cluster).unwrap();
        let group = Group::open(&mut client, "group", None).unwrap();
        let mut member = Member {
            group,
            client,
            table: table.clone(),
            count,
            generation: 0,
            rank: 0,
            calls: 0,
            changes: changes.clone(),
        };
        match member.run(&work) {
            Ok(()) => Some(member.calls),
            Err(error) if error.to_string().contains("cannot go on") => None,
            Err(error) => panic!("{error}, with {changes:?}"),
        }
    };
    let ends: Vec<_> = thread::scope(|scope| {
        let members = Vec::from_iter(changes.iter().map(|changes| scope.spawn(|| serve(changes))));
        members.into_iter().map(|member| member.join().unwrap()).collect()
    });
    let mut left = counts(client, &table);
    left.pop();
    let end = ends.iter().any(Option::is_some).then_some((ends[0], left));
    if end.is_none() {
        assert_eq!(serve(&Vec::new()), None, "a later member has gone on, after {changes:?}");
    }
    Group::remove(client, "group").and_then(|()| client.drop_table(&table)).unwrap();
    end
}

/// Puts each kind of change before each call, and returns those that were refused. Then it draws several
/// changes for each of two members.
fn refusals(work: Work) -> Vec<Vec<Change>> {
    let cluster = common::cluster(Disorder::Mild);
    let calls = run(cluster.name(), work, &[Vec::new()]).unwrap();
    let single =
        (1..=calls).flat_map(|call| [false, true].map(|is_fatal| vec![vec![Change { call, is_fatal }]]));
    let mut random = fastrand::Rng::with_seed(calls.into());
    let mut draw =
        || [(); 2].map(|()| Change { call: random.u32(1..=calls), is_fatal: random.bool() }).to_vec();
    let drawn = [1, 1, 1, 1, 2, 2, 2].map(|members| Vec::from_iter((0..members).map(|_| draw())));
    single
        .chain(drawn)
        .filter(|changes| run(cluster.name(), work, changes).is_none())
        .map(|it| it.concat())
        .collect()
}

fn assert_is_always_right(work: Work) {
    let refusals = refusals(work);
    assert!(refusals.is_empty(), "{refusals:?}");
}

#[test]
fn forget_before_the_commit() {
    assert_is_always_right(|member, first| {
        (first..SWEEPS)
            .try_for_each(|stage| member.sweep("q", stage)?.forget("q")?.commit(stage + 1).map(drop))
    });
}

#[test]
fn a_queue_that_every_call_of_the_work_begins_with() {
    assert_is_always_right(|member, first| {
        member.sweep("setup", 0)?;
        (first + 1..SWEEPS)
            .try_for_each(|sweep| member.sweep("q", sweep)?.forget("q")?.commit(sweep).map(drop))
    });
}

#[test]
fn the_commit_at_the_top() {
    assert_is_always_right(|member, first| {
        member.sweep("setup", 0)?;
        if first == 0 {
            member.commit(0)?.sweep("q", 1)?.forget("q")?;
        }
        member.commit(1)?.sweep("q", 2)?.forget("q")?.sweep("r", 3)?.forget("r").map(drop)
    });
}

/// The calls of a sweep by one member.
const SWEEP_CALLS: u32 = 2 * TASKS as u32 + 1;

/// Only if all die between the first commit and its `forget` does nobody know that there is one.
#[test]
fn forget_behind_the_commit() {
    let refusals = refusals(|member, first| {
        (first..SWEEPS)
            .try_for_each(|stage| member.sweep("q", stage)?.commit(stage + 1)?.forget("q").map(drop))
    });
    let single =
        Vec::from_iter(refusals.iter().filter(|it| it.len() == 1).map(|it| (it[0].call, it[0].is_fatal)));
    assert_eq!(single, [(SWEEP_CALLS + 2, true)]);
}

#[test]
fn a_skipped_forget_is_refused_if_the_next_stage_has_two_sweeps() {
    let cluster = common::cluster(Disorder::Mild);
    let with_two_sweeps: Work = |member, first| {
        if first == 0 {
            member.sweep("q", 0)?.forget("q")?.sweep("q", 1)?.commit(1)?.forget("q")?;
        }
        member.sweep("q", 2)?.forget("q")?.sweep("q", 3)?.commit(2).map(drop)
    };
    let ends = [false, true].map(|is_fatal| {
        run(cluster.name(), with_two_sweeps, &[vec![Change { call: 2 * SWEEP_CALLS + 3, is_fatal }]])
    });
    assert_eq!(ends.map(|end| end.is_some()), [true, false]);
}

#[test]
fn a_skipped_forget_behind_two_commits_is_refused() {
    let cluster = common::cluster(Disorder::Mild);
    let work: Work = |member, first| {
        (first..2 * SWEEPS).try_for_each(|stage| match stage % 2 {
            0 => member.sweep("q", stage / 2)?.commit(stage + 1).map(drop),
            _ => member.commit(stage + 1)?.forget("q").map(drop),
        })
    };
    let ends = [false, true]
        .map(|is_fatal| run(cluster.name(), work, &[vec![Change { call: SWEEP_CALLS + 3, is_fatal }]]));
    assert_eq!(ends.map(|end| end.is_some()), [true, false]);
}

/// The first member clears a record, and all wait for that.
fn clear(member: &mut Member, id: u64) -> Result<()> {
    let update = Update::new().set(id, member.count, 0).clone();
    if member.rank == 0 {
        let _unconditional = member.call(|_, client| client.update(update))?;
    }
    member.call(Group::barrier)
}

#[test]
fn a_stage_that_forgets_first_and_clears_its_results() {
    assert_is_always_right(|member, first| {
        (first..SWEEPS).try_for_each(|stage| {
            member.forget("q")?;
            (stage * TASKS..(stage + 1) * TASKS).try_for_each(|id| clear(member, id))?;
            member.sweep("q", stage)?.commit(stage + 1).map(drop)
        })
    });
}

#[test]
fn a_queue_that_every_call_begins_with_until_a_later_stage_forgets_it() {
    assert_is_always_right(|member, first| {
        if first < 2 {
            member.sweep("setup", 0)?;
            if first == 0 {
                member.commit(1)?;
            }
            member.sweep("q", 1)?.forget("setup")?.forget("q")?.commit(2)?;
        }
        member.sweep("a", 2)?.sweep("b", 3).map(drop)
    });
}

#[test]
fn forget_of_the_last_stages_queue_behind_another_queue() {
    assert_is_always_right(|member, first| {
        (first..SWEEPS / 2).try_for_each(|stage| {
            member.sweep("a", 2 * stage)?.forget("a")?.forget("q")?;
            (0..TASKS).try_for_each(|task| clear(member, (2 * stage + 1) * TASKS + task))?;
            member.sweep("q", 2 * stage + 1)?.commit(stage + 1).map(drop)
        })
    });
}

#[test]
#[ignore = "a known issue"]
fn a_queue_that_every_call_begins_with_until_a_stage_with_no_other_forgets_it() {
    refusals(|member, first| {
        if first < 2 {
            member.sweep("setup", 0)?;
            if first == 0 {
                member.commit(1)?;
            }
            member.forget("setup")?.commit(2)?;
        }
        member.sweep("a", 1)?.sweep("b", 2)?.sweep("c", 3).map(drop)
    });
}

/// Gives each task the first sweep that it has not had, and returns how many had one left.
fn advance(member: &mut Member) -> Result<u64> {
    let mut changes = 0;
    while let Some(task) = member.claim("q")? {
        let sweep = member.next_sweep(task);
        member.finish("q", task, sweep)?;
        changes += u64::from(sweep.is_some());
    }
    Ok(changes)
}

fn sum(member: &mut Member, own: u64) -> Result<u64> {
    Ok(member.call(|group, client| group.all_reduce(client, &[own], Operation::Sum))?[0])
}

#[test]
fn sweeps_that_forget_first_until_the_members_count_no_change() {
    assert_is_always_right(|member, _| {
        while advance(member.forget("q")?).and_then(|own| sum(member, own))? > 0 {}
        Ok(())
    });
}

#[test]
#[ignore = "a known issue"]
fn so_do_those_that_forget_last_after_a_change_behind_the_first() {
    let cluster = common::cluster(Disorder::Mild);
    let work: Work = |member, _| {
        while advance(member).and_then(|own| sum(member.forget("q")?, own))? > 0 {}
        Ok(())
    };
    run(cluster.name(), work, &[vec![Change { call: SWEEP_CALLS + 2, is_fatal: false }]]);
}

/// Only if all die between the first `forget` and the next `claim` does nobody know that the name is used again.
#[test]
fn sweeps_with_no_commit_until_the_records_show_their_end() {
    let refusals = refusals(|member, _| {
        loop {
            let own = (0..TASKS).filter_map(|task| member.next_sweep(task)).count() as u64;
            if member.group.all_reduce(&mut member.client, &[own], Operation::Sum)? == [0] {
                return Ok(());
            }
            advance(member).and_then(|_| member.forget("q"))?;
        }
    });
    let single =
        Vec::from_iter(refusals.iter().filter(|it| it.len() == 1).map(|it| (it[0].call, it[0].is_fatal)));
    assert_eq!(single, [(SWEEP_CALLS + 2, true)]);
}
