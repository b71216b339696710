//! The last stage. The workers of each part write the lines of their vertices to one draft, which replaces the part's
//! file once every part's draft is on its disk. After a loss the others write theirs again, and the missing lines with them.
//!
//! A run that replaces the result that it has started from can be neither begun again nor resumed from an earlier stage.
//! So no file is replaced until the disks have this one, and until the parts' lines are [`pending`].

use std::fs::File;
use std::io::Write;
use std::path::Path;

use anyhow::{Context, Result, anyhow};
use farline_workers::Parent;
use farline_workers::output::{self, Destination, Draft};

use super::manifest::{self, Written};
use super::worker::{Order, Report, insist};
use crate::clustering::hierarchy;
use crate::clustering::owners::Owners;
use crate::clustering::state::State;
use crate::crew::Crew;
use crate::earlier::{self, Earlier, pending, retired};
use crate::hidden;
use crate::input::kept;

pub const CANNOT_WRITE: &str = "cannot write the communities";
/// A worker appends whole lines, about so many bytes at a time.
const PIECE_BYTES: usize = 1 << 20;

/// Returns the files of all parts, which are in place once the stage is committed.
pub fn write(
    crew: &mut Crew,
    order: &Order,
    state: &State,
    parent: &mut Parent<Order, Report>,
) -> Result<Vec<Written>> {
    let Some(path) = order.out() else { return Ok(Vec::new()) };
    let (team, generation) = (order.team(crew, order.part()), crew.view.generation);
    let draft = order.is_first(crew).then(|| {
        // So a worker that wakes late has nothing to put in the file's place.
        remove_drafts(order, generation);
        Destination::check(path)?.shared_draft(&series(order), generation)
    });
    let draft = draft.transpose().context(CANNOT_WRITE)?;
    let all = crew.gather((
        draft.as_ref().and_then(Draft::path).map(|it| it.as_os_str().to_owned()),
        order.has_levels,
        order.replaces_earlier,
        order.first_free,
    ))?;
    let file = File::options().append(true).open(all[team.start].0.as_ref().context(CANNOT_WRITE)?);
    // A first worker that fails removes the draft, and no other is to give that as the reason.
    crew.barrier()?;

    let mut columns = hierarchy::columns(crew, &state.hierarchy, all.iter().any(|it| it.1))?;
    let labels = columns.pop().expect("the last has the communities");
    columns.retain(|_| order.has_levels);
    let owners = Owners::new(state.hierarchy[0], &crew.holders, crew.rank);
    let first_free = |earlier: Earlier| all.iter().map(|it| it.3).fold(earlier.first_free, u64::max);
    let earlier = state.earlier.map(|it| Earlier { first_free: first_free(it), ..it });
    let numbers = match earlier {
        Some(earlier) => earlier::last_numbers(crew, &owners, earlier, &labels)?,
        None => labels.into_iter().map(u64::from).collect(),
    };
    append_lines(crew, order, &owners, (&columns, &numbers), &file.context(CANNOT_WRITE)?)?;
    let shares = crew.gather((numbers.len() as u64, numbers.iter().copied().max()))?;
    let (lines, highest) =
        (shares[team].iter().map(|it| it.0).sum(), shares.iter().filter_map(|it| it.1).max());
    let note = earlier.map(|it| it.first_free).filter(|&it| Some(it - 1) > highest);

    let describe = |draft: &Draft| draft.sync().and_then(|()| Written::of(draft.file(), order, path, lines));
    let own = draft.as_ref().map(describe).transpose().context(CANNOT_WRITE)?;
    let written =
        Vec::from_iter(crew.gather(own.clone().map(|file| (file, order.has_levels)))?.into_iter().flatten());
    manifest::keep(crew, order, &written)?;
    let replaces_earlier = all.iter().any(|it| it.2);
    if replaces_earlier && written.len() > 1 {
        let new = draft.as_ref().and_then(Draft::path).zip(own.as_ref().map(|it| it.blake3.as_str()));
        pending::leave(crew, path, new.filter(|_| !order.is_streamed), |copy| {
            copy.shared_draft(&series(order), generation)
        })?;
    }
    if let Some(draft) = draft {
        if replaces_earlier {
            // The worker would take that error for another outage, and wait as long again.
            insist(parent, || crew.client.sync_if_logged()).map_err(|error| {
                anyhow!("--from is not replaced before the cluster's disks have the run: {error}")
            })?;
        }
        parent.send(&Report::Replacing)?;
        let replaced = replace(path, draft, note);
        replaced.or_else(|error| parent.send(&Report::NotReplaced).and(Err(error))).context(CANNOT_WRITE)?;
    }
    Ok(written.into_iter().map(|(file, _)| file).collect())
}

/// Puts a draft in the place of the result at `path`, with a note of the `first_free` number if it needs one.
pub fn replace(path: &Path, draft: Draft, first_free: Option<u64>) -> Result<()> {
    first_free.into_iter().try_for_each(|number| retired::leave_note(path, number))?;
    hidden::remove(&manifest::beside(path))?;
    draft.publish()?;
    pending::remove(path);
    if first_free.is_none() {
        retired::remove_note(path);
    }
    Ok(())
}

fn append_lines(
    crew: &mut Crew,
    order: &Order,
    owners: &Owners,
    (levels, communities): (&[Vec<u32>], &[u64]),
    mut file: &File,
) -> Result<()> {
    let (mut piece, mut number) = (Vec::new(), itoa::Buffer::new());
    let mut add = |vertex, name: &[u8]| {
        let (partition, place) = owners.shape.locate(vertex);
        let row =
            owners.own.partition_point(|&own| own < partition) * owners.shape.range_length as usize + place;
        piece.extend_from_slice(name);
        for group in levels.iter().map(|level| level[row].into()).chain([communities[row]]) {
            piece.push(b' ');
            piece.extend_from_slice(number.format(group).as_bytes());
        }
        piece.push(b'\n');
        if piece.len() >= PIECE_BYTES {
            file.write_all(&piece).context(CANNOT_WRITE)?;
            piece.clear();
        }
        Ok(())
    };
    match order.listing {
        Some(_) => kept::names(crew, owners, add)?,
        None => owners
            .vertices()
            .try_for_each(|vertex| add(vertex, itoa::Buffer::new().format(vertex).as_bytes()))?,
    }
    file.write_all(&piece).context(CANNOT_WRITE)
}

fn series(order: &Order) -> String {
    format!("{:016x}-{}", order.nonce, order.part())
}

/// Removes what this part's workers have left in the generations before this one.
pub fn remove_drafts(order: &Order, generation: u32) {
    order.out.iter().for_each(|path| output::remove_shared_drafts(path.as_ref(), &series(order), generation));
}
