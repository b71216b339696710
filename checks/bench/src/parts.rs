//! The parts of a run as a group, which goes on without those that are lost while it is measured.

use std::thread;
use std::time::{Duration, Instant};

use anyhow::{Context, Result, anyhow, bail, ensure};
use farline::{Client, Error};
use farline_group::{Group, Plan, Policy, View};
use serde::Serialize;
use serde::de::DeserializeOwned;

use crate::part::Part;
use crate::tables;

/// A part is taken for dead when the store serves but the part has not run for this long.
const SILENCE: Duration = Duration::from_secs(15);
/// How long a part waits for another to start.
const PATIENCE: Duration = Duration::from_secs(600);
const SEARCH_PERIOD: Duration = Duration::from_millis(250);

pub struct Parts {
    /// `None` if the run has only one part.
    member: Option<(Client, Group, View)>,
    /// The parts that are still in the run, in order.
    pub numbers: Vec<usize>,
}

/// The groups of all runs with this part's seed, the newest first, and the names of those runs.
fn groups(part: &Part, client: &mut Client) -> Result<Vec<(Group, String)>> {
    let (prefix, suffix) = (tables::prefix(part.settings.seed), tables::name("", tables::PARTS));
    let names = part.retry(|| Group::names(client))?;
    let open = |name: &String| {
        let run = name.strip_suffix(&suffix).filter(|run| run.starts_with(&prefix))?;
        // An error here means that its tables are being made or dropped.
        let group = Group::open(client, name, "", Some(part.number as u32)).ok()?;
        (part.number < group.plan().partitions as usize).then(|| (group, run.to_owned()))
    };
    Ok(names.iter().rev().filter_map(open).collect())
}

fn explain(error: Error, loss: &str) -> anyhow::Error {
    if matches!(error, Error::GroupChanged { .. }) { anyhow!("a part was lost {loss}") } else { error.into() }
}

impl Parts {
    /// Fails if this process was started in the place of a part that died, and would wait in vain.
    pub fn refuse_restart(part: &Part) -> Result<()> {
        if part.settings.parts == 1 {
            return Ok(());
        }
        let mut client = part.connect()?;
        for (group, run) in groups(part, &mut client)? {
            let living = group.living_members(&mut client).ok().flatten().unwrap_or_default();
            if !living.is_empty() && !living.contains(&(part.number as u32)) {
                // If it was part 0, this ends the others, which have nobody to report to.
                tables::drop_abandoned(&mut client)?;
                bail!(
                    "{run} has lost part {}, and a part cannot join a run that has begun; \
                     let it end, or stop it, and start every part again",
                    part.number
                );
            }
        }
        Ok(())
    }

    /// Makes the group, as part 0, and waits for the others.
    pub fn host(part: &Part, run: &str) -> Result<Self> {
        let numbers = Vec::from_iter(0..part.settings.parts);
        if numbers.len() == 1 {
            return Ok(Self { member: None, numbers });
        }
        let (mut client, name, count) =
            (part.connect()?, tables::name(run, tables::PARTS), numbers.len().try_into()?);
        eprintln!("waiting for the other parts");
        let plan = Plan {
            min_members: count,
            start_timeout: PATIENCE,
            silence: SILENCE,
            policy: Policy::Shrink,
            ..Plan::new(count)
        };
        Group::create(&mut client, &name, "", &plan)?;
        let mut group = Group::open(&mut client, &name, "", Some(0))?;
        let view = group.join(&mut client)?.filter(|view| view.members.len() == numbers.len());
        let view = view.context("a part was lost before the run began")?;
        Ok(Self { member: Some((client, group, view)), numbers })
    }

    /// Waits for a part 0 with the same seed, and joins it. Also returns the run's name.
    pub fn join(part: &Part) -> Result<(Self, String)> {
        let mut client = part.connect()?;
        eprintln!("waiting for part 0");
        let started = Instant::now();
        while started.elapsed() < PATIENCE {
            // A run that was killed may have left its group. That refuses, is dropped, or begins without its part 0.
            for (mut group, run) in groups(part, &mut client)? {
                if let Ok(None) = group.living_members(&mut client)
                    && let Ok(Some(view)) = group.join(&mut client)
                    && view.members[0] == 0
                {
                    let numbers = view.members.iter().map(|&number| number as usize).collect();
                    return Ok((Self { member: Some((client, group, view)), numbers }, run));
                }
                client.clear_guard();
            }
            part.check_interrupt()?;
            thread::sleep(SEARCH_PERIOD);
        }
        bail!("found no part 0 with the seed {} and room for part {}", part.settings.seed, part.number)
    }

    /// Gives each part the messages of all, in order. It is for before the run begins.
    pub fn gather<T: Serialize + DeserializeOwned>(&mut self, message: T) -> Result<Vec<T>> {
        let Some((client, group, view)) = &mut self.member else { return Ok(vec![message]) };
        group.gather(&mut view.enter(client), message).map_err(|error| explain(error, "before the run began"))
    }

    /// Waits until every living part has come this far.
    pub fn await_survivors(&mut self) -> Result<()> {
        let Some((client, group, view)) = &mut self.member else { return Ok(()) };
        if group.barrier(&mut view.enter(client)).is_ok() {
            return Ok(());
        }
        *view = group.join(client)?.context("the run has ended")?;
        ensure!(view.members[0] == 0, "part 0 has gone silent");
        view.lost
            .iter()
            .for_each(|lost| eprintln!("part {lost} has gone silent; the run goes on without it"));
        self.numbers = view.members.iter().map(|&number| number as usize).collect();
        Ok(())
    }

    /// Ends the group. Part 0 gets the messages of all, in order, and the others `None`.
    pub fn report<T: Serialize + DeserializeOwned>(self, message: T) -> Result<Option<Vec<T>>> {
        let Some((mut client, mut group, view)) = self.member else { return Ok(Some(vec![message])) };
        let mut client = view.enter(&mut client);
        // Part 0 has had partition 0 from the start.
        let parcel = [(0, postcard::to_stdvec(&message)?)];
        let delivery = group.exchange_step(&mut client, &parcel, false, None);
        let delivery =
            delivery.map_err(|error| explain(error, "during the audit, so some records went unchecked"))?;
        let mut parcels = Vec::from_iter(delivery.parcels);
        parcels.sort_by_key(|parcel| parcel.sender);
        let messages = parcels.iter().map(|parcel| postcard::from_bytes(parcel.bytes));
        let messages = messages.collect::<Result<Vec<T>, _>>().context("cannot understand another part")?;
        // All is said, and part 0 may drop the tables before the others have seen the end.
        let _ = group.close(&mut client);
        Ok((!messages.is_empty()).then_some(messages))
    }
}
