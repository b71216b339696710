//! Splits each community into its connected *pieces*.
//!
//! A few links of each vertex join up most of a community, its *core*. An edge within that unites nothing new, so only
//! the vertices outside it follow all their links. The links go to the community's owner, which takes four exchanges.
//! Only a *giant*, which is too much for one worker, needs the many rounds of a [`Forest`].

use std::ops::Range;

use anyhow::Result;
use foldhash::{HashMap, HashSet};
use serde::{Deserialize, Serialize};

use super::block;
use super::connecting::is_alone;
use super::forest::{Forest, Sets};
use super::level::{Fetch, Level};
use super::share::Share;
use crate::crew::Crew;

/// Of so many links of each vertex, its community's owner gets the first few that stay inside. Only the time depends on them.
const SAMPLED_LINKS: usize = 3;
const SENT_LINKS: usize = 2;
/// A giant has more than this much of the degrees that one worker has.
const GIANT_SHARE: f64 = 0.5;

/// Most vertices of a large graph would take five bytes as plain numbers.
#[derive(Clone, Copy, Serialize, Deserialize)]
struct Vertex(#[serde(with = "postcard::fixint::le")] u32);

struct Splitter<'a> {
    level: &'a Level,
    share: &'a Share,
    /// By row.
    labels: Vec<u32>,
    /// By row, the member that stands for the vertex's piece.
    roots: Vec<u32>,
}

/// Fills `pieces` with a community for each piece of a community of `level`, labelled with one of its members.
/// Returns those of this worker's vertices that are then alone.
pub fn split(crew: &mut Crew, level: &Level, share: &Share, pieces: &Level) -> Result<Vec<u32>> {
    let entries = level.read(crew, Fetch::LABELS_AND_TOTALS, share.owners.vertices())?;
    let most = GIANT_SHARE * share.scale.graph_degree / share.owners.count as f64;
    let own = share.owners.vertices().zip(&entries).filter(|(_, entry)| entry.total as f64 > most);
    let giants = HashSet::from_iter(crew.gather(Vec::from_iter(own.map(|(label, _)| label)))?.concat());

    let labels = Vec::from_iter(entries.into_iter().map(|entry| entry.label));
    let (of_giants, others): (Vec<u32>, Vec<u32>) =
        share.owners.vertices().partition(|&vertex| giants.contains(&labels[share.row(vertex)]));
    let mut splitter = Splitter { level, share, labels, roots: vec![0; share.row_count()] };
    splitter.split_at_the_owners(crew, &others)?;
    if !giants.is_empty() {
        splitter.split_in_a_forest(crew, &of_giants)?;
    }
    let own = share.owners.vertices().zip(pieces.relabel(crew, share, &splitter.roots)?);
    crew.barrier()?;
    Ok(own
        .filter(|(vertex, entry)| is_alone(share, *vertex, entry.total))
        .map(|(vertex, _)| vertex)
        .collect())
}

impl Splitter<'_> {
    fn split_at_the_owners(&mut self, crew: &mut Crew, vertices: &[u32]) -> Result<()> {
        let mut samples = Vec::with_capacity(vertices.len());
        self.follow(crew, vertices, SAMPLED_LINKS, |vertex, label, inner| {
            let neighbours = [(); SENT_LINKS].map(|()| Vertex(inner.next().unwrap_or(vertex)));
            samples.push((label, (Vertex(vertex), neighbours)));
        })?;
        // An owner hears of every member of its communities here. A member of a core is told one more than its root.
        let (mut sets, mut cores) = (Sets::new(0), HashMap::default());
        let answers = self.share.owners.ask(crew, &samples, |_, samples| {
            let members = samples.iter().flatten();
            sets = Sets::new(members.clone().count());
            for &(_, (vertex, neighbours)) in members.clone() {
                neighbours.into_iter().for_each(|other| sets.unite(vertex.0, other.0, |root| root));
            }
            cores = largest(sizes(members.map(|(label, (vertex, _))| (*label, sets.root(vertex.0)))));
            Ok(|(label, (vertex, _)): &(u32, (Vertex, _))| {
                Some(sets.root(vertex.0)).filter(|&root| root == cores[label].1).map_or(0, |root| root + 1)
            })
        })?;
        let mut outside = Vec::new();
        for ((_, (Vertex(vertex), _)), answer) in samples.into_iter().zip(answers) {
            match answer.checked_sub(1) {
                Some(root) => self.roots[self.share.row(vertex)] = root,
                None => outside.push(vertex),
            }
        }

        let mut links = Vec::new();
        self.follow(crew, &outside, usize::MAX, |vertex, label, inner| {
            links.push((label, (Vertex(vertex), Vec::from_iter(inner.map(Vertex)))));
        })?;
        let answers = self.share.owners.ask(crew, &links, |_, links| {
            for (label, (vertex, neighbours)) in links.iter().flatten() {
                // The core keeps the root that its members have been told.
                let core = cores[label].1;
                neighbours
                    .iter()
                    .for_each(|other| sets.unite(vertex.0, other.0, |root| (root != core, root)));
            }
            Ok(|(_, (vertex, _)): &(u32, (Vertex, _))| sets.root(vertex.0))
        })?;
        for ((_, (vertex, _)), root) in links.into_iter().zip(answers) {
            self.roots[self.share.row(vertex.0)] = root;
        }
        Ok(())
    }

    fn split_in_a_forest(&mut self, crew: &mut Crew, vertices: &[u32]) -> Result<()> {
        let (share, mut forest) = (self.share, Forest::new(self.share));
        let join = |crew: &mut Crew, forest: &mut Forest, vertices: &[u32], most_links| {
            let mut pairs = Vec::new();
            self.follow(crew, vertices, most_links, |vertex, _, inner| {
                pairs.extend(inner.map(|other| (vertex, other)));
            })?;
            forest.join(crew, pairs)
        };
        join(crew, &mut forest, vertices, SAMPLED_LINKS)?;

        // Each worker offers the set of which it has the most.
        let place = |vertex| (self.labels[share.row(vertex)], forest.roots()[share.row(vertex)]);
        let offers = Vec::from_iter(largest(sizes(vertices.iter().copied().map(place))));
        let cores = share.owners.ask(crew, &offers, |_, offers| {
            let chosen = largest(offers.iter().flatten().copied());
            Ok(move |(label, _): &(u32, (u32, u32))| chosen[label].1)
        })?;
        let cores = HashSet::from_iter(cores);
        let outside = Vec::from_iter(vertices.iter().copied().filter(|&it| !cores.contains(&place(it).1)));
        join(crew, &mut forest, &outside, usize::MAX)?;
        vertices
            .iter()
            .map(|&vertex| share.row(vertex))
            .for_each(|row| self.roots[row] = forest.roots()[row]);
        Ok(())
    }

    /// Follows the first links of each vertex. `take` gets the vertex, its label, and the far ends of those that have some
    /// weight and stay in the community. A hub comes several times.
    fn follow(
        &self,
        crew: &mut Crew,
        vertices: &[u32],
        most_links: usize,
        mut take: impl FnMut(u32, u32, &mut dyn Iterator<Item = u32>),
    ) -> Result<()> {
        let share = self.share;
        let first = |links: Range<usize>| links.start..links.start + links.len().min(most_links);
        let rows = vertices.iter().map(|&vertex| (vertex, first(share.links(vertex))));
        block::survey(crew, self.level, share, rows, Fetch::LABELS, |block, visit| {
            let (own, links) = (block.label(visit), visit.links.clone());
            let around = block.labels_around(visit).zip(links.clone()).zip(share.neighbours(links));
            let inner = around.filter(|&((label, link), _)| label == own && share.weight(link) > 0);
            take(visit.vertex, own, &mut inner.map(|(_, &neighbour)| neighbour));
        })
    }
}

/// From the label and root of each vertex, the label, size and root of each set.
fn sizes(places: impl Iterator<Item = (u32, u32)>) -> impl Iterator<Item = (u32, (u32, u32))> {
    let mut sizes = HashMap::<(u32, u32), u32>::default();
    places.for_each(|place| *sizes.entry(place).or_default() += 1);
    sizes.into_iter().map(|((label, root), size)| (label, (size, root)))
}

/// By label, the size and root of its largest set.
fn largest(sizes: impl Iterator<Item = (u32, (u32, u32))>) -> HashMap<u32, (u32, u32)> {
    let mut largest = HashMap::default();
    for (label, set) in sizes {
        let best = largest.entry(label).or_insert(set);
        *best = set.max(*best);
    }
    largest
}
