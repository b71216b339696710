//! How the workers agree on the vertices' numbers. A name's hash picks the worker that numbers it, its *home*, so none holds all the names.

use std::path::Path;

use anyhow::{Context, Result, bail};
use farline_files::quote;
use twox_hash::XxHash3_64;

use super::names::{NameList, Names};
use super::numerals::{Numerals, float_as_integer};
use super::oddities;
use crate::crew::{Crew, Refusal};
use crate::scramble::Scramble;

/// A name's home, and its place there.
#[derive(Clone, Copy)]
pub struct Address {
    home: u32,
    place: u32,
}

/// This worker's side.
pub struct Home {
    pub names: Names,
    /// Whether `2.0` is to be taken for `2`.
    are_whole_numbers: bool,
    /// For each name, a bit for each part that has it.
    parts_seen: Vec<u8>,
    /// By part, how many of its names are here: those of its first rows alone, and the others.
    pub counts: Vec<[u64; 2]>,
}

impl Home {
    pub fn new(parts: usize, are_whole_numbers: bool) -> Self {
        Self {
            names: Names::default(),
            are_whole_numbers,
            parts_seen: Vec::new(),
            counts: vec![[0; 2]; parts],
        }
    }

    /// Takes some names of a part to their homes. All workers call this together.
    pub fn register(
        &mut self,
        crew: &mut Crew,
        part: usize,
        are_of_first_rows: bool,
        names: NameList,
    ) -> Result<Vec<Address>> {
        let (mut messages, mut homes) = (vec![(part, NameList::default()); crew.size], Vec::new());
        for name in names.iter() {
            let integer = self.are_whole_numbers.then(|| float_as_integer(name)).flatten();
            let name = integer.as_deref().unwrap_or(name);
            let home = home_of(name, crew);
            messages[home].1.push(name);
            homes.push(home as u32);
        }
        drop(names);
        let (mut answers, width) = (Vec::new(), self.counts.len().div_ceil(8));
        for (part, names) in crew.exchange(messages)? {
            let places = self.names.number_all(names)?;
            self.parts_seen.resize(width * self.names.count(), 0);
            for &place in &places {
                let (seen, bit) = (&mut self.parts_seen[width * place as usize + part / 8], 1 << (part % 8));
                self.counts[part][usize::from(!are_of_first_rows)] += u64::from(*seen & bit == 0);
                *seen |= bit;
            }
            answers.push(places);
        }
        let mut answers = Vec::from_iter(crew.exchange(answers)?.into_iter().map(Vec::into_iter));
        let address = |home: u32| Some(Address { home, place: answers[home as usize].next()? });
        homes.into_iter().map(address).collect::<Option<_>>().context("a name has no number")
    }

    /// Refuses two names that may be one number or two. All workers call this together, once all names are registered.
    pub fn refuse_twins(&self, crew: &mut Crew, numerals: Numerals, graph: &Path) -> Result<()> {
        let mut questions = vec![Vec::new(); crew.size];
        for (name, _) in self.names.iter() {
            numerals
                .meanings(name)
                .for_each(|it| questions[home_of(&it, crew)].push((name.to_vec(), it.to_vec())));
        }
        let twins =
            crew.exchange(questions)?.into_iter().flatten().find(|it| self.names.find(&it.1).is_some());
        crew.agree(twins.map_or(Ok(()), |(name, plain)| {
            bail!(
                "{}: {} may have a fraction or a mark between thousands, and so be the vertex {} or another; write all ids as \
                 plain integers, or give --literal-names if the two differ",
                graph.display(), quote(&name),
                quote(&plain)
            )
        }))
    }
}

/// Names that are nearly the same meet in one home, which can then warn of them.
fn home_of(name: &[u8], crew: &Crew) -> usize {
    (XxHash3_64::oneshot(&oddities::plainest_spelling(name)) % crew.size as u64) as usize
}

/// Turns addresses into vertices. Each home has a range of those, and scrambles it, since hubs tend to come first.
pub struct Directory {
    homes: Vec<(u32, Scramble)>,
    pub vertices: u32,
}

impl Directory {
    /// Call this once all names are registered.
    pub fn new(crew: &mut Crew, home: &Home) -> Result<Self> {
        let (mut homes, mut vertices) = (Vec::new(), 0u32);
        for count in crew.gather(home.names.count() as u32)? {
            homes.push((vertices, Scramble::new(count)));
            vertices = vertices
                .checked_add(count)
                .ok_or_else(|| Refusal("the graph has too many vertices".into()))?;
        }
        Ok(Self { homes, vertices })
    }

    pub fn vertex(&self, Address { home, place }: Address) -> u32 {
        let (first, scramble) = self.homes[home as usize];
        first + scramble.apply(place.into())
    }

    /// A home's first vertex, and the names from there on.
    pub fn names(&self, rank: usize, home: Home) -> (u32, NameList) {
        let (first, scramble) = self.homes[rank];
        (first, home.names.list(|place| scramble.apply(place.into())))
    }
}
