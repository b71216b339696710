//! Tells from the rest of the graph whether a list's first row is an edge, where its first lines did not show.
//! One that could be a header, or that seems to count the others, is refused: the user knows, and can say.

use anyhow::{Result, ensure};
use farline_files::{Row, Separator, is_number, parse_word};

use super::dialect::Dialect;
use super::rows::Rows;
use super::{foreign, header};

/// A row that is held back.
pub struct FirstRow {
    pub place: String,
    pub row: Row,
    pub dialect: Dialect,
    pub weight: Option<f64>,
    /// How often it occurs. Files that were joined repeat their header.
    pub count: usize,
}

pub fn doubt(reason: &str) -> String {
    format!("this line {reason}; skip it with --header, or take it for an edge with --no-header")
}

impl FirstRow {
    pub fn ends(&self) -> [&[u8]; 2] {
        self.dialect.columns.ends.map(|column| self.row.get(column))
    }

    /// Refuses it unless it is an edge.
    pub fn judge(&self, rest: &Rows, is_share: bool) -> Result<()> {
        let has_number = self.weight.is_some() || self.ends().into_iter().any(is_number);
        let Some((fewest, most)) = rest.widths else {
            // An export writes its header even in a share that has no rows.
            ensure!(has_number || !is_share, doubt("is the share's only row, and may be a header"));
            return Ok(());
        };
        if let Some(numbers) = self.row.filled().map(parse_word).collect::<Option<Vec<u64>>>() {
            ensure!(
                !is_metis_header(&numbers, rest),
                "this looks like METIS, which is not read; {}, or if it is one, use --header or --no-header",
                foreign::CONVERT
            );
            ensure!(!are_counts(&numbers, rest), doubt("seems to count the vertices and edges"));
        }
        ensure!(fewest < most || self.row.width() == most, doubt("is not as wide as the other rows"));
        ensure!(
            !self.may_be_from_pandas() || self.is_like_an_edge_of(rest),
            doubt("may be the header that pandas writes for columns with no names")
        );
        ensure!(
            has_number || self.ends().iter().any(|end| rest.list.has(end)),
            doubt("may be a header, since neither word is a vertex anywhere else")
        );
        Ok(())
    }

    /// Whether it is `0,1` or `0,1,2`. Very many lists that are separated by spaces begin so, and few are from pandas.
    pub fn may_be_from_pandas(&self) -> bool {
        self.dialect.separator != Separator::Space && header::has_numbers_for_titles(&self.row)
    }

    /// Whether other rows have its vertices and spell weights as it does. Commas are pandas' own, so there it must
    /// also be that ids begin at 0, and that this edge does not come again.
    fn is_like_an_edge_of(&self, rest: &Rows) -> bool {
        let ends = self.ends().map(|end| rest.list.find(end));
        let is_repeated = || rest.list.edges.iter().any(|edge| [Some(edge.0), Some(edge.1)] == ends);
        let fits = match self.dialect.separator {
            Separator::Comma => ends[0].is_some() && !is_repeated(),
            _ => ends != [None; 2],
        };
        fits && (self.weight.is_none() || rest.has_integer_weight)
    }
}

/// There a row lists one vertex's neighbours, so that each edge is in two fields.
fn is_metis_header(numbers: &[u64], rest: &Rows) -> bool {
    let &[vertices, edges, ..] = numbers else { return false };
    let is_within = |name| parse_word::<u64>(name).is_some_and(|id| (1..=vertices).contains(&id));
    vertices == rest.list.edges.len() as u64
        && edges.checked_mul(2) == Some(rest.field_count)
        && rest.list.names().all(is_within)
}

/// `vertices edges`, or `rows columns entries` as in a Matrix Market file that has lost its banner.
fn are_counts(numbers: &[u64], rest: &Rows) -> bool {
    let (rows, names) = (rest.list.edges.len() as u64, rest.list.numbers.count() as u64);
    let largest_id =
        || rest.list.names().try_fold(0, |largest: u64, name| Some(largest.max(parse_word(name)?)));
    let counts_vertices = |count| count == names || count >= largest_id().unwrap_or(names);
    // Edges may be listed in both directions.
    let counts_edges = |count: u64| count == rows || count.checked_mul(2) == Some(rows);
    match *numbers {
        [vertices, edges, ..] if counts_edges(edges) && counts_vertices(vertices) => true,
        [rows, columns, entries] if counts_edges(entries) && counts_vertices(rows.max(columns)) => true,
        // The count of edges may be off, as it is when repeats were removed.
        [vertices, edges] => {
            vertices == names && edges > vertices + 1 && largest_id().is_none_or(|id| id < edges)
        }
        _ => false,
    }
}
