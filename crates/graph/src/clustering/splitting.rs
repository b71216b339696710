//! Splits each community into its connected *pieces*.
//!
//! A few links of each vertex join up most of a community, its *core*. An edge within that unites nothing new, so only
//! the vertices outside it follow all their links. Those go to the community's owner, which knows its members, and so
//! needs no reads and four exchanges. Only a *giant*, which is too much for one worker, takes the many rounds of a [`Forest`].

use std::ops::Range;

use anyhow::Result;
use foldhash::{HashMap, HashSet};
use serde::{Deserialize, Serialize};

use super::block;
use super::connecting::is_alone;
use super::forest::{Forest, Sets};
use super::level::{Fetch, Level};
use super::numbering::Numbering;
use super::share::Share;
use crate::crew::Crew;

/// Only the time depends on it.
const SAMPLED_LINKS: usize = 3;
/// A giant has more than this much of the degrees that one worker has.
const GIANT_SHARE: f64 = 0.5;

/// Most vertices of a large graph would take five bytes as plain numbers.
#[derive(Clone, Copy, Serialize, Deserialize)]
struct Vertex(#[serde(with = "postcard::fixint::le")] u32);

/// One of this worker's vertices.
#[derive(Clone, Copy)]
struct Member {
    vertex: u32,
    label: u32,
}

/// Fills `pieces` with a community for each piece of a community of `level`, labelled with one of its members.
/// Returns those of this worker's vertices that are then alone.
pub fn split(crew: &mut Crew, level: &Level, share: &Share, pieces: &Level) -> Result<Vec<u32>> {
    let entries = level.read(crew, Fetch::LABELS_AND_TOTALS, share.owners.vertices())?;
    let most = GIANT_SHARE * share.scale.graph_degree / share.owners.count as f64;
    let own = share.owners.vertices().zip(&entries).filter(|(_, entry)| entry.total as f64 > most);
    let giants = HashSet::from_iter(crew.gather(Vec::from_iter(own.map(|(label, _)| label)))?.concat());

    let members = share.owners.vertices().zip(entries).map(|(vertex, it)| Member { vertex, label: it.label });
    let (of_giants, others): (Vec<_>, Vec<_>) = members.partition(|it| giants.contains(&it.label));
    let mut roots = vec![0; share.row_count()];
    split_at_the_owners(crew, share, others, &mut roots)?;
    if !giants.is_empty() {
        split_in_a_forest(crew, level, share, of_giants, &mut roots)?;
    }
    let own = share.owners.vertices().zip(pieces.relabel(crew, share, &roots)?);
    crew.barrier()?;
    Ok(own.filter(|(vertex, it)| is_alone(share, *vertex, it.total)).map(|(vertex, _)| vertex).collect())
}

/// Fills in the rows of these members in `roots`, each with the vertex that stands for its piece.
fn split_at_the_owners(
    crew: &mut Crew,
    share: &Share,
    members: Vec<Member>,
    roots: &mut [u32],
) -> Result<()> {
    let neighbours = |vertex| {
        let links = share.links(vertex).zip(share.neighbours(share.links(vertex)));
        links.filter(|&(link, _)| share.weight(link) > 0).map(|(_, &neighbour)| Vertex(neighbour))
    };
    let samples = members.iter().map(|&Member { vertex, label }| {
        let mut all = neighbours(vertex);
        (label, (Vertex(vertex), [(); SAMPLED_LINKS].map(|()| all.next().unwrap_or(Vertex(vertex)))))
    });
    let mut gathered = Gathered::default();
    let answers = share.owners.ask(crew, samples, |_, samples| {
        gathered = Gathered::new(samples);
        // A member of a core is told one more than its root. They ask in the order of their places.
        let (gathered, mut places) = (&mut gathered, 0..);
        Ok(move |_: &_| {
            let root = gathered.sets.root(places.next().expect("they have no end"));
            if gathered.is_core[root] { gathered.places.keys()[root] + 1 } else { 0 }
        })
    })?;
    let mut outside = Vec::new();
    for (member, answer) in members.into_iter().zip(answers) {
        match answer.checked_sub(1) {
            Some(root) => roots[share.row(member.vertex)] = root,
            None => outside.push(member),
        }
    }

    let rows =
        outside.iter().map(|it| (it.label, (Vertex(it.vertex), Vec::from_iter(neighbours(it.vertex)))));
    let answers = share.owners.ask(crew, rows, |_, rows| {
        for (_, (vertex, neighbours)) in rows.iter().flatten() {
            let place = gathered.places.number(vertex.0);
            gathered.link(place, neighbours);
        }
        Ok(move |(_, (vertex, _)): &(u32, (Vertex, _))| {
            let root = gathered.sets.root(gathered.places.number(vertex.0));
            gathered.places.keys()[root]
        })
    })?;
    outside.into_iter().zip(answers).for_each(|(member, root)| roots[share.row(member.vertex)] = root);
    Ok(())
}

/// A vertex's label, itself, and some of its neighbours.
type Sample = (u32, (Vertex, [Vertex; SAMPLED_LINKS]));

/// All the members of the communities that a worker owns, but for the giants. Each has a place.
#[derive(Default)]
struct Gathered {
    places: Numbering,
    labels: Vec<u32>,
    sets: Sets,
    /// Whether it is the root of a core.
    is_core: Vec<bool>,
}

impl Gathered {
    fn new(samples: &[Vec<Sample>]) -> Self {
        let samples = samples.iter().flatten();
        let labels = Vec::from_iter(samples.clone().map(|&(label, _)| label));
        let (count, mut places) = (labels.len(), Numbering::default());
        places.reset(count);
        samples.clone().for_each(|(_, (vertex, _))| _ = places.number(vertex.0));
        let mut gathered = Self { places, labels, sets: Sets::new(count), is_core: vec![false; count] };
        samples.enumerate().for_each(|(place, (_, (_, neighbours)))| gathered.link(place, neighbours));

        let mut sizes = vec![0; count];
        (0..count).for_each(|place| sizes[gathered.sets.root(place)] += 1);
        let sets = gathered.labels.iter().copied().zip(sizes.into_iter().zip(0..));
        for (_, root) in largest(sets.filter(|&(_, (size, _))| size > 0)).into_values() {
            gathered.is_core[root as usize] = true;
        }
        gathered
    }

    /// Unites a member with those of its neighbours that are in its community. A core keeps its root.
    /// Places are in the order of the senders, so the lowest as roots would leave every total to the first few workers.
    fn link(&mut self, place: usize, neighbours: &[Vertex]) {
        for other in neighbours.iter().filter_map(|neighbour| self.places.find(neighbour.0)) {
            if self.labels[other] == self.labels[place] {
                self.sets.unite([place, other], |root| (!self.is_core[root], (root as u32).reverse_bits()));
            }
        }
    }
}

/// The same, for the members of giants.
fn split_in_a_forest(
    crew: &mut Crew,
    level: &Level,
    share: &Share,
    members: Vec<Member>,
    roots: &mut [u32],
) -> Result<()> {
    let mut forest = Forest::new(share);
    let sample = |&Member { vertex, .. }| {
        let links = share.links(vertex);
        (vertex, links.start..links.end.min(links.start + SAMPLED_LINKS))
    };
    let pairs = inner_edges(crew, level, share, members.iter().map(sample))?;
    forest.join(crew, pairs)?;

    // Each worker offers the set of which it has the most as the core.
    let root = |member: &Member| forest.roots()[share.row(member.vertex)];
    let mut sizes = HashMap::<(u32, u32), u32>::default();
    members.iter().for_each(|member| *sizes.entry((member.label, root(member))).or_default() += 1);
    let offers =
        Vec::from_iter(largest(sizes.into_iter().map(|((label, root), size)| (label, (size, root)))));
    let cores = HashSet::from_iter(share.owners.ask(crew, offers.into_iter(), |_, offers| {
        let chosen = largest(offers.iter().flatten().copied());
        Ok(move |(label, _): &(u32, (u32, u32))| chosen[label].1)
    })?);
    let outside = members.iter().filter(|member| !cores.contains(&root(member)));
    let pairs = inner_edges(crew, level, share, outside.map(|it| (it.vertex, share.links(it.vertex))))?;
    forest.join(crew, pairs)?;
    members.iter().map(|it| share.row(it.vertex)).for_each(|row| roots[row] = forest.roots()[row]);
    Ok(())
}

/// Those of the links that have some weight and stay in their community.
fn inner_edges(
    crew: &mut Crew,
    level: &Level,
    share: &Share,
    rows: impl Iterator<Item = (u32, Range<usize>)>,
) -> Result<Vec<(u32, u32)>> {
    let mut pairs = Vec::new();
    block::survey(crew, level, share, rows, Fetch::LABELS, |block, visit| {
        let links = visit.links.clone().zip(share.neighbours(visit.links.clone()));
        for (label, (link, &neighbour)) in block.labels_around(visit).zip(links) {
            if label == block.label(visit) && share.weight(link) > 0 {
                pairs.push((visit.vertex, neighbour));
            }
        }
    })?;
    Ok(pairs)
}

/// From the label, size and root of each set, the size and root of each label's largest.
fn largest(sizes: impl Iterator<Item = (u32, (u32, u32))>) -> HashMap<u32, (u32, u32)> {
    let mut largest = HashMap::default();
    for (label, set) in sizes {
        let best = largest.entry(label).or_insert(set);
        *best = set.max(*best);
    }
    largest
}
