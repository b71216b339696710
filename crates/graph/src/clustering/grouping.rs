//! What ties a level to the next. Its vertices go up in *groups*, which are its communities or Leiden's cells, and come down with their group's label.
//!
//! To write every record of a large level takes as long as a sweep. So a vertex's record says only how its group differs from
//! its label, and what holds for a whole group is in that group's record. No step here changes a vertex's group
//! once it has one, so each can be done again after a loss.

use std::hash::Hash;

use anyhow::Result;
use foldhash::HashMap;

use super::level::{Entry, Fetch, Level};
use super::numbering::Numbering;
use super::owners::Shape;
use super::share::Share;
use crate::crew::Crew;

/// Gives this worker's vertices their `groups`, and numbers its `occupied` ones from `first` on. `entries` must be whole.
pub fn form(
    crew: &mut Crew,
    level: &Level,
    share: &Share,
    entries: &mut [Entry],
    groups: &[u32],
    (occupied, first): (&[usize], u32),
) -> Result<()> {
    level.amend(crew, share, Fetch::MARKS, entries, |row, entry| entry.group = groups[row])?;
    let mut numbers = occupied.iter().zip(first..).peekable();
    level.amend(crew, share, Fetch::COARSE, entries, |row, entry| {
        entry.coarse = numbers.next_if(|&(&next, _)| next == row).map_or(0, |(_, number)| number + 1);
    })?;
    crew.barrier()
}

/// The vertex of the next level that each of these groups is.
pub fn coarse_vertices(crew: &mut Crew, level: &Level, groups: Vec<u32>) -> Result<Vec<u32>> {
    look_up(crew, level, groups, |_, entry| entry.coarse - 1)
}

/// Reads each group's record once.
fn look_up(
    crew: &mut Crew,
    level: &Level,
    mut groups: Vec<u32>,
    pick: fn(u32, Entry) -> u32,
) -> Result<Vec<u32>> {
    let mut distinct = Numbering::default();
    distinct.reset(groups.len());
    groups.iter_mut().for_each(|group| *group = distinct.number(*group) as u32);
    let entries = level.read(crew, Fetch::COARSE, distinct.keys().iter().copied())?;
    let values =
        Vec::from_iter(distinct.keys().iter().zip(entries).map(|(&group, entry)| pick(group, entry)));
    groups.iter_mut().for_each(|place| *place = values[*place as usize]);
    Ok(groups)
}

/// Gives each vertex the community that its group ended in on the level above, with its total.
/// That takes the number of its heaviest group, so most vertices keep their labels.
pub fn inherit(
    crew: &mut Crew,
    level: &Level,
    share: &Share,
    above: &Level,
    above_shape: Shape,
) -> Result<()> {
    let entries = &mut level.read(crew, Fetch::ALL, share.owners.vertices())?;
    let own = share.owners.vertices().zip(entries.iter().copied()).filter(|(_, entry)| entry.coarse > 0);
    let own = Vec::from_iter(own);
    let labels = above.read(crew, Fetch::LABELS, own.iter().map(|(_, entry)| entry.coarse - 1))?;

    // The labels there are all low, and are spread out, or a few workers would be asked for all.
    let [count, above_count] = [share.owners.shape, above_shape].map(|shape| u64::from(shape.vertices));
    let spread = labels.iter().map(|it| (u64::from(it.label) * count / above_count) as u32);
    let offers = spread.zip(own.iter().map(|&(group, entry)| (entry.total, group)));
    let heirs = share.owners.ask(crew, offers, |_, offers| {
        let heaviest = greatest(offers.iter().flatten().copied());
        Ok(move |(label, _): &(u32, (i64, u32))| heaviest[label].1)
    })?;

    let heads = own.iter().zip(&heirs).zip(&labels).filter(|&(((group, _), heir), _)| group == heir);
    let totals = above.read(crew, Fetch::TOTALS, heads.clone().map(|(_, it)| it.label))?;
    let mut totals = heads.map(|((_, &heir), _)| share.row(heir)).zip(totals).peekable();
    let mut heirs = own.iter().zip(&heirs).map(|((group, _), heir)| group ^ heir);
    level.amend(crew, share, Fetch::COARSE_AND_TOTALS, entries, |row, entry| {
        entry.total = totals.next_if(|&(next, _)| next == row).map_or(0, |(_, it)| it.total);
        if entry.coarse > 0 {
            entry.heir = heirs.next().expect("each group has one");
        }
    })?;
    crew.barrier()?;
    crew.lap("choosing the heirs");

    let groups = entries.iter().map(|entry| entry.group).collect();
    let labels = look_up(crew, level, groups, |group, entry| group ^ entry.heir)?;
    level.amend(crew, share, Fetch::MARKS, entries, |row, entry| entry.label = labels[row])?;
    crew.barrier()
}

/// The greatest value that comes with each key.
pub fn greatest<Key: Eq + Hash, T: Copy + Ord>(values: impl Iterator<Item = (Key, T)>) -> HashMap<Key, T> {
    let mut greatest = HashMap::default();
    for (key, value) in values {
        let best = greatest.entry(key).or_insert(value);
        *best = value.max(*best);
    }
    greatest
}
