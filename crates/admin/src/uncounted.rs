//! Removes the folders that were marked as confirmed too late to count.
//!
//! A checkpoint goes on without a node that does not answer the request to mark its folder. The node may carry that
//! request out all the same, and never hears that it was left out. Its mark then claims more copies than the checkpoint
//! has, so a later one with just as many would not replace it. The others' marks name the node, and the next
//! checkpoint acts on that before it needs the room.

use crate::jobs::{self, Progress};
use farline::rpc::Rpc;
use farline::{Client, Result};
use farline_protocol::map::{Member, machines};
use farline_protocol::model::job::{Folder, Job, JobResult, Part};

/// A folder, with the member that has it.
type Held = (Member, Folder);

pub(crate) fn discard(client: &mut Client, observe: &mut dyn FnMut(Progress)) -> Result<()> {
    let folders = confirmed_folders(client)?;
    let (uncounted, counted): (Vec<_>, Vec<_>) = folders.iter().partition(|(member, folder)| {
        folders.iter().any(|(_, other)| other.state == folder.state && other.uncounted.contains(&member.id))
    });
    for (member, folder) in uncounted {
        let others: Vec<_> = counted.iter().copied().filter(|(_, it)| it.state == folder.state).collect();
        if is_spare(client, folder, &others, observe)? {
            let job = [(member.address, Job::Discard(folder.state))];
            jobs::run_jobs(client, "making room", job, &|_| true, observe)?;
        }
    }
    Ok(())
}

/// Those of the active members. It reads no records, so it has no progress to report.
fn confirmed_folders(client: &mut Client) -> Result<Vec<Held>> {
    let map = client.description().map.clone();
    let members: Vec<_> = map.active().map(|member| &map.members[member.index()]).collect();
    let lists = members.iter().map(|member| (member.address, Job::List(Vec::new())));
    let mut found = Vec::new();
    for (address, result) in jobs::run_jobs(client, "listing", lists, &|_| true, &mut |_| {})?.finished {
        let JobResult::Listed { folders, .. } = result else { return Err(jobs::unexpected(result)) };
        let member = *members.iter().find(|member| member.address == address).expect("only they were asked");
        found.extend(folders.into_iter().filter(|it| it.confirmed).map(|folder| (member.clone(), folder)));
    }
    Ok(found)
}

/// Whether `others` still have every shard of `folder`, undamaged, on as many machines as the checkpoint counts on.
/// A restore would use the folder, so otherwise it may be what saves the checkpoint.
fn is_spare(
    client: &mut Client,
    folder: &Folder,
    others: &[&Held],
    observe: &mut dyn FnMut(Progress),
) -> Result<bool> {
    // A mark that was never brought up to date claims too many.
    let copies = others.iter().map(|(_, other)| other.copies).min();
    let (Ok(contents), Some(copies)) = (&folder.contents, copies) else { return Ok(false) };
    let share = |(member, other): &Held| {
        let mut shards = other.contents.as_ref().ok()?.shards.clone();
        shards.retain(|shard| contents.shards.contains(shard));
        Some((member.clone(), Part { folder: other.path.clone(), shards }))
    };
    let shares: Vec<_> = others.iter().copied().filter_map(share).collect();
    let checks = shares.iter().map(|(member, part)| (member.address, Job::Check(vec![part.clone()])));
    let checked = jobs::run_jobs(client, "checking", checks, &|_| true, observe)?.finished;
    Ok(contents.shards.iter().all(|shard| {
        let is_good = |member: &Member| {
            checked.iter().any(|(address, result)| {
                *address == member.address
                    && matches!(result, JobResult::Checked(damaged) if damaged.iter().all(|(it, _)| it != shard))
            })
        };
        let good = shares.iter().filter(|(member, part)| part.shards.contains(shard) && is_good(member));
        machines(good.map(|(member, _)| member)) >= copies.max(1)
    }))
}
