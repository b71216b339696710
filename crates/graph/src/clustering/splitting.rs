//! Splits each community into its connected *pieces*. The largest keeps the label, and the others, the *strays*, move to vacant ones.
//!
//! A community's owner is sent its members and its inner edges, which are found on the pass that weighs them.
//! Only a *giant*, which is too much for one worker, takes the many rounds of a [`Forest`]. With an [`Atlas`],
//! each worker finds all the pieces itself, from the few edges that join anything.

use std::ops::Range;

use anyhow::Result;
use foldhash::{HashMap, HashSet};
use serde::{Deserialize, Serialize};

use super::atlas::Atlas;
use super::block;
use super::contracting::weigh_inside;
use super::forest::{Forest, Sets, number_trees};
use super::grouping::greatest;
use super::level::{Audited, Entry, Fetch, Level};
use super::numbering::Numbering;
use super::owners::{step_on, step_to};
use super::share::Share;
use crate::crew::Crew;

/// So many links of each vertex join up most of a giant. Only the time depends on it.
const SAMPLED_LINKS: usize = 3;
const BURST_VERTICES: usize = 1024;
/// A giant has more than this much of the links that one worker has.
const GIANT_SHARE: f64 = 0.5;
/// It also has more than one worker can take in while the others would hold a forest's 45 meetings. Those are work for each
/// pair of workers, so this many links count for each pair of sets of so many (journal/fewer-meetings.md).
const GIANT_LINKS_PER_PAIR: u64 = 1 << 15;
const PAIRED_WORKERS: usize = 16;
/// But for that reason no owner takes in more links of one community than this, which need a few hundred megabytes.
const SPARED_LINKS_MAX: u64 = 1 << 25;

/// Most vertices of a large graph would take five bytes as plain numbers.
#[derive(Clone, Copy, Serialize, Deserialize)]
struct Vertex(#[serde(with = "postcard::fixint::le")] u32);

/// One of this worker's vertices.
#[derive(Clone, Copy)]
struct Member {
    vertex: u32,
    label: u32,
}

/// What one worker has of another's communities.
#[derive(Clone, Default, Serialize, Deserialize)]
struct Rows {
    /// The step to each member, and how many of the `ends` are its. A hub comes several times.
    members: Vec<(i32, u32)>,
    ends: Vec<Vertex>,
}

/// What a vertex's owner is told, if anything.
#[derive(Clone, Copy, Serialize, Deserialize)]
enum Verdict {
    /// It keeps its label, but perhaps no other vertex does.
    MayBeAlone,
    /// With the member that stands for its piece.
    Stray(u32),
}

type Verdicts = Vec<(u32, Verdict)>;

/// One worker's side of a level whose communities are all connected.
pub struct Split {
    /// The weight of its edges inside communities.
    pub inside: u64,
    /// Its communities that have members.
    pub communities: Vec<u32>,
    /// Some of its vertices, among which are all that are alone.
    pub loners: Vec<u32>,
}

/// Checks the totals first. It changes the level only by moves, so it can be done again from any point.
pub fn split(crew: &mut Crew, level: &Level, share: &Share, edges: u64) -> Result<Split> {
    let Audited { entries, occupied, .. } = level.audit(crew, share, Fetch::LABELS_AND_TOTALS)?;
    let labels = Vec::from_iter(entries.iter().map(|entry| entry.label));
    let (inside, verdicts) = match Atlas::gather(crew, &share.owners, edges, &entries)? {
        Some(atlas) => judge_by_atlas(crew, share, &atlas)?,
        None => judge_at_owners(crew, level, share, edges, entries, &labels)?,
    };
    crew.lap("finding the pieces");

    let (mut loners, mut strays) = (Vec::new(), Vec::new());
    for (vertex, verdict) in verdicts {
        match verdict {
            Verdict::MayBeAlone => loners.push(vertex),
            Verdict::Stray(root) => strays.push((vertex, root)),
        }
    }
    let roots = Vec::from_iter(strays.iter().filter(|(vertex, root)| vertex == root).map(|it| it.0));
    let mut is_occupied = vec![false; share.row_count()];
    occupied.into_iter().for_each(|row| is_occupied[row] = true);
    let vacant = take_vacant(crew, share, &mut is_occupied, roots.len())?;
    let vacant = &HashMap::from_iter(roots.iter().copied().zip(vacant));
    let notes = strays.iter().map(|&(_, root)| (root, ()));
    let targets = share.owners.ask(crew, notes, |_, _| Ok(|(root, ()): &(u32, ())| vacant[root]))?;
    let moves = strays.iter().zip(targets);
    level.commit(crew, moves.map(|(&(it, _), to)| (it, share.degree(it), labels[share.row(it)], to)))?;
    crew.barrier()?;
    crew.lap("moving the strays");
    loners.extend(roots);
    let communities = share.owners.vertices().zip(is_occupied).filter(|it| it.1).map(|it| it.0).collect();
    Ok(Split { inside, communities, loners })
}

/// This worker's weight inside communities, and the verdicts on its vertices.
///
/// One inner link of each vertex joins up nearly all, so few of the other edges need to be passed round.
fn judge_by_atlas(crew: &mut Crew, share: &Share, atlas: &Atlas) -> Result<(u64, Verdicts)> {
    let labels = &atlas.labels;
    // A link to a lower vertex can be followed with no search for roots, which would miss the cache at every step.
    let some_inner_end = |vertex: u32| {
        let links = share.links(vertex).zip(share.neighbours(share.links(vertex)).iter().copied());
        let is_inner = |&(link, end): &(usize, u32)| {
            labels[end as usize] == labels[vertex as usize] && share.weight(link) > 0
        };
        let lower = links.clone().filter(|&(_, end)| end < vertex).find(is_inner);
        lower.or_else(|| links.clone().find(is_inner)).map_or(vertex, |(_, end)| end)
    };
    let ends = crew.gather(Vec::from_iter(share.owners.vertices().map(some_inner_end)))?;
    let ends = share.owners.join(ends.iter().map(Vec::as_slice));
    let higher =
        Vec::from_iter((0..).zip(&ends).filter(|&(vertex, &end)| end >= vertex).map(|(_, &end)| end));
    let (mut parts, firsts) = number_trees(ends);
    let mut sets = Sets::new(firsts.len());
    for (part, other) in
        Vec::from_iter(higher.into_iter().map(|end| parts[end as usize])).into_iter().enumerate()
    {
        sets.unite([part, other as usize], |root| root);
    }
    // The sets so far are numbered densely, so that what follows stays in the cache.
    let (numbers, first_parts) = sets.into_numbers();
    parts.iter_mut().for_each(|part| *part = numbers[*part as usize]);
    let firsts = Vec::from_iter(first_parts.into_iter().map(|part| firsts[part as usize]));
    let part_labels = Vec::from_iter(firsts.iter().map(|&first| labels[first as usize]));
    let (mut sets, mut pairs, mut inside) = (Sets::new(firsts.len()), Vec::new(), 0);
    let (mut rest, mut others) = (share.owners.vertices().peekable(), Vec::new());
    while rest.peek().is_some() {
        crew.group.check()?;
        let burst = Vec::from_iter(rest.by_ref().take(BURST_VERTICES));
        // Nearly every one misses the cache. In a loop that does little else, many miss at once.
        for &vertex in &burst {
            others
                .extend(share.neighbours(share.leading_links(vertex)).iter().map(|&end| parts[end as usize]));
        }
        let mut others = others.drain(..);
        for vertex in burst {
            let (own, label) = (parts[vertex as usize], labels[vertex as usize]);
            let root = sets.root(own as usize);
            inside += share.loop_weight(vertex);
            for (link, other) in share.leading_links(vertex).zip(&mut others) {
                let weight = share.weight(link) * u64::from(part_labels[other as usize] == label);
                inside += weight;
                // Whether a link is an inner one cannot be predicted, but that it joins nothing can.
                let other = std::hint::select_unpredictable(weight > 0, other, own);
                if sets.parent(other as usize) != root && sets.unite([own as usize, other as usize], |it| it)
                {
                    pairs.push([own, other]);
                }
            }
        }
    }
    for pair in crew.gather(pairs)?.into_iter().flatten() {
        sets.unite(pair.map(|part| part as usize), |root| root);
    }

    let (pieces, first_parts) = sets.into_numbers();
    let (root_of, mut sizes) =
        (|piece: usize| firsts[first_parts[piece] as usize], vec![0u32; first_parts.len()]);
    parts.iter().for_each(|&part| sizes[pieces[part as usize] as usize] += 1);
    let largest = greatest((0..sizes.len()).map(|it| (labels[root_of(it) as usize], (sizes[it], it))));
    let verdicts = share.owners.vertices().filter_map(|vertex| {
        match (pieces[parts[vertex as usize] as usize] as usize, largest[&labels[vertex as usize]]) {
            (piece, (size, kept)) if piece == kept => (size == 1).then_some((vertex, Verdict::MayBeAlone)),
            (piece, _) => Some((vertex, Verdict::Stray(root_of(piece)))),
        }
    });
    Ok((inside, verdicts.collect()))
}

/// The same, for a level of any size.
fn judge_at_owners(
    crew: &mut Crew,
    level: &Level,
    share: &Share,
    edges: u64,
    entries: Vec<Entry>,
    labels: &[u32],
) -> Result<(u64, Verdicts)> {
    let mean_weight = share.scale.graph_degree / (2 * edges).max(1) as f64;
    let most = mean_weight * most_links_for_an_owner(2 * edges, share.owners.count, crew.size);
    let own = share.owners.vertices().zip(&entries).filter(|(_, entry)| entry.total as f64 > most);
    let giants = HashSet::from_iter(crew.gather(Vec::from_iter(own.map(|(label, _)| label)))?.concat());
    drop(entries);

    let (mut messages, mut last) = (vec![Rows::default(); crew.size], vec![0; crew.size]);
    let inside = weigh_inside(crew, level, None, share, |block, visit| {
        if !giants.contains(&block.label(visit)) {
            let owner = share.owners.owner(block.label(visit));
            let Rows { members, ends } = &mut messages[owner];
            let before = ends.len();
            ends.extend(block.inner_links(visit, share).map(|(_, end)| Vertex(end)));
            members.push((step_to(&mut last[owner], visit.vertex), (ends.len() - before) as u32));
        }
    })?;
    let received = crew.exchange(messages)?;
    crew.lap("exchanging them");
    let verdicts = judge(crew, level, received)?;
    let mut verdicts = share.owners.tell(crew, verdicts)?.concat();
    if !giants.is_empty() {
        crew.lap(format_args!("judging all but {} giants", giants.len()));
        let members = share.owners.vertices().zip(labels).map(|(vertex, &label)| Member { vertex, label });
        let members = Vec::from_iter(members.filter(|it| giants.contains(&it.label)));
        verdicts.extend(judge_in_a_forest(crew, level, share, &members)?);
    }
    Ok((inside, verdicts))
}

/// A community with more, of a level's `links`, is a giant.
fn most_links_for_an_owner(links: u64, owners: usize, workers: usize) -> f64 {
    let spared = GIANT_LINKS_PER_PAIR * ((workers / PAIRED_WORKERS) as u64).pow(2);
    (GIANT_SHARE * links as f64 / owners as f64).max(spared.min(SPARED_LINKS_MAX) as f64)
}

/// Finds the pieces of this worker's communities.
fn judge(crew: &mut Crew, level: &Level, received: Vec<Rows>) -> Result<Verdicts> {
    let (mut places, mut starts) = (Numbering::default(), Vec::new());
    places.reset(received.iter().map(|rows| rows.members.len()).sum());
    for Rows { members, .. } in &received {
        let last = &mut 0;
        starts.extend(members.iter().map(|&(step, _)| places.number(step_on(last, step)) as u32));
    }
    let (mut sets, mut starts) = (Sets::new(places.keys().len()), starts.into_iter());
    for Rows { members, mut ends, .. } in received {
        // Nearly every one misses the cache. In a loop that does little else, many miss at once.
        ends.iter_mut().for_each(|end| end.0 = places.find(end.0).expect("it is a member") as u32);
        let mut ends = ends.into_iter();
        for ((_, count), start) in members.into_iter().zip(&mut starts) {
            for end in ends.by_ref().take(count as usize) {
                // Places are in the order of the senders, so the lowest as roots would all be with the first few workers.
                sets.unite([start as usize, end.0 as usize], |root| (root as u32).reverse_bits());
            }
        }
    }

    let vertices = places.keys();
    let roots = Vec::from_iter((0..vertices.len()).map(|place| sets.root(place) as u32));
    let mut sizes = vec![0u32; vertices.len()];
    roots.iter().for_each(|&root| sizes[root as usize] += 1);
    let pieces = (0..vertices.len()).filter(|&root| sizes[root] > 0);
    let labels = level.read(crew, Fetch::LABELS, pieces.clone().map(|root| vertices[root]))?;
    let (mut is_kept, mut verdicts) = (vec![false; vertices.len()], Vec::new());
    let largest = greatest(labels.iter().zip(pieces).map(|(it, root)| (it.label, (sizes[root], root))));
    largest.into_values().for_each(|(_, root)| is_kept[root] = true);
    for (place, (&vertex, root)) in vertices.iter().zip(roots).enumerate() {
        if !is_kept[root as usize] {
            verdicts.push((vertex, Verdict::Stray(vertices[root as usize])));
        } else if sizes[place] == 1 {
            verdicts.push((vertex, Verdict::MayBeAlone));
        }
    }
    Ok(verdicts)
}

/// Returns so many labels that no vertex has, and marks those of this worker's that anybody has taken.
/// There are enough, since no level has more pieces than vertices. A worker's own come first.
fn take_vacant(crew: &mut Crew, share: &Share, is_occupied: &mut [bool], count: usize) -> Result<Vec<u32>> {
    let own = is_occupied.iter().filter(|&&it| !it).count();
    let all = crew.gather((count.saturating_sub(own), own.saturating_sub(count)))?;
    let rows = share.owners.vertices().zip(is_occupied);
    let mut vacant = rows.filter_map(|(label, it)| (!std::mem::replace(it, true)).then_some(label));
    let mut taken = Vec::from_iter(vacant.by_ref().take(count));
    if all.iter().any(|&(lacking, _)| lacking > 0) {
        let mut given_by_others: usize = all[..crew.rank].iter().map(|&(_, spare)| spare).sum();
        let gifts = all.iter().map(|&(lacking, _)| {
            let given = lacking.min(given_by_others);
            given_by_others -= given;
            Vec::from_iter(vacant.by_ref().take(lacking - given))
        });
        taken.extend(crew.exchange(gifts.collect())?.concat());
    }
    Ok(taken)
}

/// The verdicts on this worker's members of giants. A few links of each join up most of one, its *core*.
/// An edge within that unites nothing new, so only the vertices outside it follow all their links.
fn judge_in_a_forest(crew: &mut Crew, level: &Level, share: &Share, members: &[Member]) -> Result<Verdicts> {
    let mut forest = Forest::new(share);
    let sample = |&Member { vertex, .. }| {
        let links = share.links(vertex);
        (vertex, links.start..links.end.min(links.start + SAMPLED_LINKS))
    };
    let pairs = inner_edges(crew, level, share, members.iter().map(sample))?;
    forest.join(crew, pairs)?;

    let cores = large_sets(crew, share, members, forest.roots())?;
    let outside = members.iter().filter(|it| !cores.contains(&forest.roots()[share.row(it.vertex)]));
    let pairs = inner_edges(crew, level, share, outside.map(|it| (it.vertex, share.links(it.vertex))))?;
    forest.join(crew, pairs)?;

    let kept = large_sets(crew, share, members, forest.roots())?;
    let verdicts =
        members.iter().filter_map(|&Member { vertex, .. }| match forest.roots()[share.row(vertex)] {
            root if kept.contains(&root) => (root == vertex).then_some((vertex, Verdict::MayBeAlone)),
            root => Some((vertex, Verdict::Stray(root))),
        });
    Ok(verdicts.collect())
}

/// The root of one set for each of the members' communities. Each worker offers that of which it has the most.
fn large_sets(crew: &mut Crew, share: &Share, members: &[Member], roots: &[u32]) -> Result<HashSet<u32>> {
    let mut sizes = HashMap::<(u32, u32), u32>::default();
    members.iter().for_each(|it| *sizes.entry((it.label, roots[share.row(it.vertex)])).or_default() += 1);
    let offers = greatest(sizes.into_iter().map(|((label, root), size)| (label, (size, root))));
    Ok(HashSet::from_iter(share.owners.ask(crew, offers.into_iter(), |_, offers| {
        let chosen = greatest(offers.iter().flatten().copied());
        Ok(move |(label, _): &(u32, (u32, u32))| chosen[label].1)
    })?))
}

/// Those of the links that have some weight and stay in their community.
fn inner_edges(
    crew: &mut Crew,
    level: &Level,
    share: &Share,
    rows: impl Iterator<Item = (u32, Range<usize>)>,
) -> Result<Vec<(u32, u32)>> {
    let mut pairs = Vec::new();
    block::survey(crew, level, None, share, rows, Fetch::LABELS, |block, visit| {
        pairs.extend(block.inner_links(visit, share).map(|(_, neighbour)| (visit.vertex, neighbour)));
    })?;
    Ok(pairs)
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn more_workers_make_no_giant_of_a_small_community_and_no_owner_takes_in_a_huge_one() {
        for owners in [128, 512, 8192] {
            assert!(most_links_for_an_owner(1_250_000_000, owners, owners) > 4e6);
        }
        for owners in [512, 8192] {
            assert!(most_links_for_an_owner(20_000_000_000, owners, owners) < 4e7);
        }
        assert_eq!(most_links_for_an_owner(1600, 8, 8), 100.0);
    }
}
