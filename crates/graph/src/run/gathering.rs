//! What the parts must settle among themselves before they work: who reads whose files, and that no two write the same.

use std::time::Duration;

use anyhow::{Result, anyhow, ensure};
use farline_workers::output::Destination;

use super::charter::Run;
use super::worker::Order;
use crate::crew::{Crew, Refusal};
use crate::input::intake::Task;

/// How long the run waits for a part whose files no other can read.
const PATIENCE: Duration = Duration::from_secs(60);
const TICK: Duration = Duration::from_millis(100);

/// In the first round each part reads its own files. There is another for each part that is missing, whose
/// files go to one that finds them on its own machine.
pub fn share_out_files(crew: &mut Crew, order: &Order, run: &Run) -> Result<Vec<Option<Task>>> {
    let team = order.team(crew, order.part());
    let task = |part, files| Task { part, files, readers: team.clone() };
    let mut rounds = vec![order.files.clone().map(|files| task(order.part(), files))];
    for part in 0..order.charter.settings.parts {
        if !order.team(crew, part).is_empty() {
            continue;
        }
        let known = if crew.rank == 0 { run.place(crew.client, part)?.1 } else { None };
        let files = crew.reduce(known, Option::or)?;
        let check = || Ok(crew.group.check()?);
        let has_them = order.is_first(crew) && files.as_ref().is_some_and(|files| files.are_here(&check));
        let Some(heir) = crew.reduce(has_them.then_some(crew.rank), Option::or)? else {
            // Counting leaves out the time for which this process is suspended.
            for _ in 0..PATIENCE.as_millis() / TICK.as_millis() {
                crew.group.check()?;
                std::thread::sleep(TICK);
            }
            let name =
                files.map_or("its share of the graph".into(), |files| files.name().display().to_string());
            return crew.agree(Err(anyhow!(
                "part {part} has been missing for {PATIENCE:?}, and no other can read {name}"
            )));
        };
        rounds.push(files.filter(|_| heir == team.start).map(|files| task(part, files)));
    }
    Ok(rounds)
}

/// Any part may come to write any vertex's line. Of parts that write one file, only the last one's share would be left.
pub fn check_outputs(crew: &mut Crew, order: &Order) -> Result<()> {
    if order.charter.settings.parts == 1 {
        return Ok(());
    }
    let out = order.out.as_ref().filter(|_| order.is_first(crew));
    let destination = out.map(|path| Destination::check(path.as_ref())).transpose()?;
    let own = fastrand::u64(..);
    let _mark = destination.as_ref().map(|destination| destination.mark(own)).transpose()?;
    let tags =
        Vec::from_iter(crew.gather(order.is_first(crew).then(|| out.map(|_| own)))?.into_iter().flatten());
    ensure!(
        tags.iter().all(|tag| tag.is_some() == tags[0].is_some()),
        Refusal("either all parts or none must have --out".into())
    );
    let is_shared = |&tag: &u64| tag != own && destination.as_ref().is_some_and(|it| it.is_marked(tag));
    crew.agree(match tags.iter().flatten().any(is_shared) {
        true => Err(anyhow!(
            "part {} has the same --out as another, and each part needs a file of its own",
            order.part()
        )),
        false => Ok(()),
    })
}
