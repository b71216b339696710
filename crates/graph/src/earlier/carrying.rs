//! Carries the earlier communities into a run, and their numbers out of it. In between, a label is a vertex as in any run.

use anyhow::Result;
use foldhash::{HashMap, HashSet};
use twox_hash::XxHash3_64;

use super::{Earlier, numbers};
use crate::clustering::grouping::greatest;
use crate::clustering::owners::Owners;
use crate::crew::Crew;

/// For each of this worker's vertices, a member of its earlier community. A new vertex is alone.
pub fn first_labels(crew: &mut Crew, owners: &Owners) -> Result<Vec<u32>> {
    let numbers = numbers(crew, owners)?;
    // The highest members would all be with the last few workers.
    let offers =
        numbers.iter().zip(owners.vertices()).filter_map(|(&it, vertex)| Some((it?, vertex.reverse_bits())));
    let mut chosen = greatest(offers);
    let notes = chosen.iter().map(|(&number, &offer)| (meeting_place(owners, number), (number, offer)));
    let answers = owners.ask(crew, notes, |_, notes| {
        let all = greatest(notes.iter().flatten().map(|&(_, offer)| offer));
        Ok(move |(_, (number, _)): &(u32, (u64, u32))| all[number].reverse_bits())
    })?;
    chosen.values_mut().zip(answers).for_each(|(label, answer)| *label = answer);
    Ok(numbers
        .iter()
        .zip(owners.vertices())
        .map(|(it, vertex)| it.map_or(vertex, |it| chosen[&it]))
        .collect())
}

/// The numbers for the `labels` of this worker's vertices.
///
/// An earlier community lives on in the one that has the most of its members. Where several do so in one, that takes the
/// number of the one from which it has the most. Any other community gets a new number.
pub fn last_numbers(crew: &mut Crew, owners: &Owners, earlier: Earlier, labels: &[u32]) -> Result<Vec<u64>> {
    let pairs =
        numbers(crew, owners)?.into_iter().zip(labels).filter_map(|(it, &label)| Some(((it?, label), 1)));
    let overlaps = add_up(pairs).into_iter().map(|overlap| (meeting_place(owners, overlap.0.0), overlap));
    let overlaps = add_up(owners.tell(crew, overlaps)?.into_iter().flatten().map(|(_, overlap)| overlap));
    let heirs = greatest(overlaps.into_iter().map(|((number, label), members)| (number, (members, label))));

    let own = Vec::from_iter(HashSet::from_iter(labels.iter().copied()));
    let bequests = heirs.into_iter().map(|(number, (members, label))| (label, Some((members, number))));
    let notes = own.iter().map(|&label| (label, None)).chain(bequests);
    let answers = owners.ask(crew, notes, |crew, notes| {
        let best = greatest(notes.iter().flatten().copied());
        let mut new = Vec::from_iter(best.iter().filter(|it| it.1.is_none()).map(|it| *it.0));
        new.sort_unstable();
        let before: u64 = crew.gather(new.len() as u64)?[..crew.rank].iter().sum();
        Ok(move |(label, _): &(u32, Option<(u32, u64)>)| match best[label] {
            Some((_, number)) => number,
            None => earlier.first_free + before + new.partition_point(|other| other < label) as u64,
        })
    })?;
    let numbers = HashMap::from_iter(own.iter().zip(answers));
    Ok(labels.iter().map(|label| numbers[label]).collect())
}

/// How many of all workers' old vertices would get another number than they had, if these `labels` were the last.
pub fn count_moved(crew: &mut Crew, owners: &Owners, earlier: Earlier, labels: &[u32]) -> Result<u64> {
    let pairs = numbers(crew, owners)?.into_iter().zip(last_numbers(crew, owners, earlier, labels)?);
    crew.sum(pairs.filter(|&(before, after)| before.is_some_and(|it| it != after)).count() as u64)
}

/// A vertex, whose owner hears all that concerns this number.
fn meeting_place(owners: &Owners, number: u64) -> u32 {
    (XxHash3_64::oneshot(&number.to_le_bytes()) % u64::from(owners.shape.vertices)) as u32
}

/// How many members each earlier community has in each present one.
fn add_up(counts: impl Iterator<Item = ((u64, u32), u32)>) -> HashMap<(u64, u32), u32> {
    let mut sums = HashMap::default();
    counts.for_each(|(pair, count)| *sums.entry(pair).or_default() += count);
    sums
}
