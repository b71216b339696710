//! What the doubts need to know of a part's names. No worker has them all, so each surveys its own, and the findings are merged.

use std::collections::{BTreeMap, BTreeSet};

use farline_files::parse_word;
use foldhash::{HashMap, HashSet};
use serde::{Deserialize, Serialize};

use super::doubts::Doubts;
use super::edge_list::Batch;
use super::{oddities, vertices};

/// Of words, and of a vertex's neighbours, it is enough to know that there are more than two.
const EXAMPLES_MAX: usize = 3;

pub type NameSet = BTreeSet<Vec<u8>>;

/// The findings in some rows.
#[derive(Clone, Default, Serialize, Deserialize)]
pub struct Findings {
    /// How many different names there are. Only those who number them can tell.
    pub name_count: u64,
    /// Those of the names in question that occur.
    present: NameSet,
    /// A few names that are no numbers.
    pub words: NameSet,
    /// The lowest and the highest of the names that are integers, and whether there are others.
    ids: Option<(u64, u64)>,
    has_other_names: bool,
    /// A name that a spreadsheet has rounded.
    pub rounded: Option<Vec<u8>>,
    /// A few for each name that may be a title.
    neighbours: BTreeMap<Vec<u8>, NameSet>,
}

#[derive(Clone, Default, Serialize, Deserialize)]
pub struct Survey {
    pub first_rows: Findings,
    pub rest: Findings,
}

impl Survey {
    /// The last of the batches has the first rows. `doubts` are those of the whole part.
    pub fn of(batches: &[Batch], doubts: &Doubts) -> Self {
        let (files, titles) = (&doubts.files, oddities::titles().concat());
        let ends = files.first_rows.iter().map(|it| &it.ends).chain(files.headers.iter().map(|it| &it.1));
        let mut asked = HashSet::from_iter(ends.flatten().chain(&titles).map(Vec::as_slice));
        asked.extend(doubts.rows.wide.iter().flat_map(|row| row.readings().flatten()));
        let mut findings = batches.iter().map(|batch| Findings::of(batch, &asked, &titles));
        let first_rows = findings.next_back().unwrap_or_default();
        Self { first_rows, rest: findings.fold(Findings::default(), Findings::merge) }
    }

    pub fn merge(self, other: Self) -> Self {
        Self { first_rows: self.first_rows.merge(other.first_rows), rest: self.rest.merge(other.rest) }
    }

    pub fn all(&self) -> Findings {
        self.rest.clone().merge(self.first_rows.clone())
    }
}

fn add_example(examples: &mut NameSet, name: &[u8]) {
    if examples.len() < EXAMPLES_MAX && !examples.contains(name) {
        examples.insert(name.to_vec());
    }
}

fn widen(one: Option<(u64, u64)>, other: Option<(u64, u64)>) -> Option<(u64, u64)> {
    one.into_iter().chain(other).reduce(|one, other| (one.0.min(other.0), one.1.max(other.1)))
}

impl Findings {
    fn of(batch: &Batch, asked: &HashSet<&[u8]>, titles: &[Vec<u8>]) -> Self {
        let (mut this, mut places) = (Self::default(), HashMap::default());
        for (name, place) in batch.names.iter().zip(0u32..) {
            let id = parse_word::<u64>(name);
            this.ids = widen(this.ids, id.zip(id));
            if id.is_none() {
                this.has_other_names = true;
                if this.words.len() < EXAMPLES_MAX && oddities::is_word(name) {
                    this.words.insert(name.to_vec());
                    places.insert(name, place);
                }
                if vertices::is_rounded(name) {
                    this.rounded = Some(name.to_vec());
                }
            }
            if asked.contains(name) {
                this.present.insert(name.to_vec());
                places.insert(name, place);
            }
        }

        let place_of = |name: &Vec<u8>| places.get(name.as_slice()).copied();
        let words = this.words.iter().filter(|_| this.words.len() < EXAMPLES_MAX);
        let watched = Vec::from_iter(titles.iter().chain(words).filter_map(place_of));
        let mut around = vec![NameSet::new(); watched.len()];
        for edge in batch.edges().take_while(|_| !watched.is_empty()) {
            for (from, to) in [(edge.from, edge.to), (edge.to, edge.from)] {
                if let Some(at) = watched.iter().rposition(|&place| place == from) {
                    add_example(&mut around[at], batch.names.get(to));
                }
            }
        }
        this.neighbours.extend(watched.iter().map(|&place| batch.names.get(place).to_vec()).zip(around));
        this
    }

    fn merge(mut self, other: Self) -> Self {
        self.name_count += other.name_count;
        self.present.extend(other.present);
        other.words.iter().for_each(|word| add_example(&mut self.words, word));
        self.ids = widen(self.ids, other.ids);
        self.has_other_names |= other.has_other_names;
        self.rounded = self.rounded.or(other.rounded);
        for (name, theirs) in other.neighbours {
            let own = self.neighbours.entry(name).or_default();
            theirs.iter().for_each(|neighbour| add_example(own, neighbour));
        }
        self
    }

    /// It knows only of the names that the doubts mention.
    pub fn has(&self, name: &[u8]) -> bool {
        self.present.contains(name)
    }

    /// The lowest and the highest name, if all are integers.
    pub fn id_range(&self) -> Option<(u64, u64)> {
        self.ids.filter(|_| !self.has_other_names)
    }

    /// Whether no edge joins these two, which may be titles, to any third vertex.
    pub fn are_apart(&self, pair: [&[u8]; 2]) -> bool {
        let mut around = pair.iter().filter_map(|&name| self.neighbours.get(name)).flatten();
        around.all(|neighbour| pair.contains(&neighbour.as_slice()))
    }
}
