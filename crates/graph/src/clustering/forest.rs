//! Disjoint sets of a level's vertices, spread over its owners. Each keeps the parents of its own vertices alone.
//!
//! A parent always has a lower [`rank`] than its child, so there are no cycles, in whatever order pairs are joined.

use anyhow::Result;

use super::numbering::Numbering;
use super::share::Share;
use crate::crew::Crew;

/// Pairs sink towards the lowest ranks. If those were the lowest numbers, one worker would get most of them.
fn rank(vertex: u32) -> u32 {
    vertex.wrapping_mul(0x9E37_79B1)
}

fn higher_first(one: u32, other: u32) -> (u32, u32) {
    if rank(one) > rank(other) { (one, other) } else { (other, one) }
}

/// One worker's side of the sets. All workers must make the same calls in the same order.
pub struct Forest<'a> {
    share: &'a Share,
    /// By row. Between calls each is a root.
    parents: Vec<u32>,
}

impl<'a> Forest<'a> {
    /// Each vertex is a set of its own.
    pub fn new(share: &'a Share) -> Self {
        Self { share, parents: share.owners.vertices().collect() }
    }

    /// By row, the member that stands for the vertex's set.
    pub fn roots(&self) -> &[u32] {
        &self.parents
    }

    /// Unites the sets of each pair. A worker may bring any pairs of the level.
    pub fn join(&mut self, crew: &mut Crew, mut pairs: Vec<(u32, u32)>) -> Result<()> {
        loop {
            let mut messages = vec![(!pairs.is_empty(), Vec::new()); crew.size];
            for (child, parent) in stars(&std::mem::take(&mut pairs)) {
                messages[self.share.owners.owner(child)].1.push((child, parent));
            }
            let received = crew.exchange(messages)?;
            if received.iter().all(|(had_pairs, _)| !had_pairs) {
                return self.flatten(crew);
            }
            // Of two parents a vertex keeps the lower, and those two are then a pair, of lower rank than this one.
            for (child, offered) in received.into_iter().flat_map(|(_, pairs)| pairs) {
                let parent = &mut self.parents[self.share.row(child)];
                let (higher, lower) = higher_first(*parent, offered);
                *parent = lower;
                if higher != child && higher != lower {
                    pairs.push((higher, lower));
                }
            }
        }
    }

    /// Makes every parent a root. Each round halves the depth of the trees.
    fn flatten(&mut self, crew: &mut Crew) -> Result<()> {
        let share = self.share;
        let children =
            share.owners.vertices().enumerate().filter(|&(row, vertex)| self.parents[row] != vertex);
        let mut open = Vec::from_iter(children.map(|(row, _)| row));
        while crew.sum(open.len() as u64)? > 0 {
            let mut asked = Numbering::default();
            asked.reset(open.len());
            let places = Vec::from_iter(open.iter().map(|&row| asked.number(self.parents[row])));
            let notes = asked.keys().iter().map(|&parent| (parent, ()));
            let parent_of = |&(vertex, ()): &(u32, ())| self.parents[share.row(vertex)];
            let above = share.owners.ask(crew, notes, |_, _| Ok(parent_of))?;
            let mut grandparents = places.into_iter().map(|place| above[place]);
            open.retain(|&row| {
                let grandparent = grandparents.next().expect("each has one");
                std::mem::replace(&mut self.parents[row], grandparent) != grandparent
            });
        }
        Ok(())
    }
}

/// Disjoint sets of the first few numbers, within one worker.
pub struct Sets {
    parents: Vec<u32>,
}

impl Sets {
    pub fn new(count: usize) -> Self {
        Self { parents: (0..count as u32).collect() }
    }

    /// Of the two roots, that of the lower `rank` stays one. It returns whether they were two.
    pub fn unite<Rank: Ord>(&mut self, pair: [usize; 2], rank: impl Fn(usize) -> Rank) -> bool {
        let [one, other] = pair.map(|place| self.root(place));
        let (child, parent) = if rank(one) > rank(other) { (one, other) } else { (other, one) };
        self.parents[child] = parent as u32;
        child != parent
    }

    /// As [`number_trees`]. The ranks must have been the places themselves.
    pub fn into_numbers(self) -> (Vec<u32>, Vec<u32>) {
        number_trees(self.parents)
    }

    #[inline]
    pub fn parent(&self, place: usize) -> usize {
        self.parents[place] as usize
    }

    #[inline]
    pub fn root(&mut self, mut place: usize) -> usize {
        while self.parents[place] as usize != place {
            self.parents[place] = self.parents[self.parents[place] as usize];
            place = self.parents[place] as usize;
        }
        place
    }
}

/// A place is a root unless its parent is a lower one. Returns the number of each place's tree, and each tree's root.
pub fn number_trees(mut parents: Vec<u32>) -> (Vec<u32>, Vec<u32>) {
    let (mut roots, mut count) = (vec![0; parents.len()], 0);
    for place in 0..parents.len() {
        // Nearly every parent misses the cache. With no branch on it, many miss at once.
        let parent = (parents[place] as usize).min(place);
        parents[place] = std::hint::select_unpredictable(parent == place, count as u32, parents[parent]);
        roots[count] = place as u32;
        count += usize::from(parent == place);
    }
    roots.truncate(count);
    (parents, roots)
}

/// The fewest pairs that unite the same sets: each member with the lowest of its set, which comes second.
fn stars(pairs: &[(u32, u32)]) -> Vec<(u32, u32)> {
    let mut places = Numbering::default();
    places.reset(2 * pairs.len());
    let pairs =
        Vec::from_iter(pairs.iter().map(|&(one, other)| [one, other].map(|it| places.number(it) as u32)));
    let (vertices, mut sets) = (places.keys(), Sets::new(places.keys().len()));
    for pair in pairs {
        sets.unite(pair.map(|place| place as usize), |root| rank(vertices[root]));
    }
    let with_root = |(place, &vertex)| (vertex, vertices[sets.root(place)]);
    vertices.iter().enumerate().map(with_root).filter(|(vertex, root)| vertex != root).collect()
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn stars_join_each_member_to_the_lowest_of_its_set() {
        let mut found = stars(&[(1, 2), (7, 8), (3, 2), (1, 3), (3, 4), (9, 9)]);
        found.sort();
        let star = |set: &[u32]| {
            let lowest = set.iter().copied().min_by_key(|&vertex| rank(vertex)).unwrap();
            Vec::from_iter(set.iter().filter(|&&vertex| vertex != lowest).map(|&vertex| (vertex, lowest)))
        };
        assert_eq!(found, [star(&[1, 2, 3, 4]), star(&[7, 8])].concat());
    }
}
