//! What a move must gain to be worth taking vertices out of their earlier community.
//!
//! Many vertices have choices that are nearly equal, and a few new edges tip those over. So the run raises the modularity
//! less a price for each vertex that it moves.

use super::Earlier;
use crate::edges::Graph;

/// The modularity that it would cost to move every vertex (journal/earlier-result.md).
const PRICE: f64 = 0.07;
/// A result from which more than this share has moved does not fit the graph, and the price would only hold the run back
/// (journal/dividing-communities.md).
const MOVED_MAX: f64 = 0.15;

/// That of one level, as a weight of links. The default charges nothing.
#[derive(Clone, Copy, Default)]
pub struct Toll {
    /// On level 0.
    per_vertex: f64,
    /// On the others, where a vertex is taken to stand for as many of the graph's as its degree would make up.
    per_degree: f64,
}

impl Toll {
    pub fn of(earlier: Earlier, graph: Graph, depth: usize) -> Self {
        // An edge counts at both of its ends.
        let (share, vertices) = (PRICE / 2.0, f64::from(graph.vertices));
        match depth {
            0 => Self { per_vertex: share * graph.degree as f64 / vertices, per_degree: 0.0 },
            _ => Self { per_vertex: 0.0, per_degree: share * earlier.found as f64 / vertices },
        }
    }

    /// Whether it still pays to charge any, once so many old vertices have `moved` in spite of it.
    pub fn is_worthwhile(earlier: Earlier, moved: u64) -> bool {
        moved as f64 <= MOVED_MAX * earlier.found as f64
    }

    /// `inside` is the weight of its links to its own community. A vertex of the graph with none is new, or has been left alone.
    pub fn due(self, degree: u64, inside: u64) -> f64 {
        self.per_degree * degree as f64 + if inside == 0 { 0.0 } else { self.per_vertex }
    }
}
