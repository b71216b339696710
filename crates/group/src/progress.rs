//! How a group is getting on, for an operator. It only reads.

use std::time::{Duration, Instant};

use farline::{Client, Result, Table};

use crate::Group;
use crate::generation::Generation;
use crate::roster::Phase;
use crate::stages::Committed;
use crate::tables::{Tables, unless_dropped};

const LOOK_INTERVAL: Duration = Duration::from_millis(10);

/// Where a group is in its life.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub enum State {
    /// It waits for its first `min_members`.
    Beginning,
    /// It has a generation. Its members may all have died since.
    Running,
    /// It is between two generations, or has no member left.
    Changing,
    /// Its work is done.
    Closed,
}

/// What [`Group::list`] has seen of one group.
#[derive(Clone, Debug)]
#[non_exhaustive]
pub struct Progress {
    /// The group's name.
    pub name: String,
    /// Its state at the end of the watch.
    pub state: State,
    /// The stage that was last committed.
    pub stage: u64,
    /// How many members it has.
    pub members: u32,
    /// How many it needs to begin.
    pub min_members: u32,
    /// The number of each member that had yet to make a collective call in which another was waiting, and the share of
    /// the time for which that was so. The largest share comes first.
    pub awaited: Vec<(u32, f64)>,
}

struct Watch {
    tables: Tables,
    /// The generation that is watched, and how often each of its members was found to be awaited.
    generation: Option<(Generation, Vec<u32>)>,
    looks: u32,
}

impl Watch {
    fn look(&mut self, client: &mut Client) -> Result<()> {
        let Some((generation, counts)) = &mut self.generation else { return Ok(()) };
        let ids = Vec::from_iter((0..generation.size()).map(Generation::id_of));
        let Some(records) = unless_dropped(client.read(&generation.guard, &ids))? else { return Ok(()) };
        let arrivals = Vec::from_iter((0..ids.len()).map(|rank| records.get(rank, generation.calls)));
        let most = arrivals.iter().max();
        counts.iter_mut().zip(&arrivals).for_each(|(count, own)| *count += u32::from(Some(own) < most));
        self.looks += 1;
        Ok(())
    }

    fn finish(self, client: &mut Client) -> Result<Progress> {
        let (head, looks) = (self.tables.roster.head(client)?, f64::from(self.looks));
        let counts = self.generation.iter().flat_map(|(it, counts)| it.layout.members.iter().zip(counts));
        let awaited =
            counts.filter(|it| *it.1 > 0).map(|(seat, &count)| (seat.number, f64::from(count) / looks));
        let mut awaited = Vec::from_iter(awaited);
        awaited.sort_by(|one, other| other.1.total_cmp(&one.1));
        Ok(Progress {
            state: match head.phase {
                Phase::Closed => State::Closed,
                Phase::Running => State::Running,
                Phase::Changing if head.generation == 0 => State::Beginning,
                Phase::Changing => State::Changing,
            },
            stage: Committed::read(client, &self.tables.board)?.stage,
            members: head.seated,
            min_members: self.tables.plan.min_members,
            name: self.tables.name,
            awaited,
        })
    }
}

fn begin(client: &mut Client, all: &[Table], name: &str) -> Result<Watch> {
    let tables = Tables::among(client, all, name)?;
    let generation = Generation::find(client, &tables)?.map(|it| {
        let counts = vec![0; it.size()];
        (it, counts)
    });
    Ok(Watch { tables, generation, looks: 0 })
}

impl Group {
    /// The cluster's groups, oldest first. If any is running, it watches them for `time`, to see whom they wait for.
    pub fn list(client: &mut Client, time: Duration) -> Result<Vec<Progress>> {
        let (mut watches, names, all) = (Vec::new(), Tables::names(client)?, client.tables()?);
        for name in names {
            watches.extend(unless_dropped(begin(client, &all, &name))?);
        }
        let began = Instant::now();
        while watches.iter().any(|it| it.generation.is_some()) {
            watches.iter_mut().try_for_each(|it| it.look(client))?;
            if began.elapsed() >= time {
                break;
            }
            std::thread::sleep(LOOK_INTERVAL);
        }
        watches.into_iter().filter_map(|it| unless_dropped(it.finish(client)).transpose()).collect()
    }
}
