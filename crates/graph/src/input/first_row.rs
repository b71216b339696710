//! Tells from the other rows whether an edge list's first is an edge or a header. One that could be
//! either, or that seems to count the others, is refused: the user knows, and can say.

use anyhow::{Result, bail, ensure};

use super::fields::Fields;
use super::rows::Rows;
use super::{foreign, parse_word, quote};

/// What headers call their columns, in lower case and without punctuation. `node1` is as likely a vertex.
const END_NAMES: &str = "source target src dst dest destination from to u v id node vertex sourceid targetid \
                         fromid toid fromnode tonode fromnodeid tonodeid nodea nodeb";
const WEIGHT_NAMES: &str = "weight weights w value count score strength";

#[derive(Clone, Copy, PartialEq)]
pub enum Role {
    Edge,
    Header,
}

pub fn judge(first: Fields, rest: &Rows, is_share: bool) -> Result<Role> {
    let doubt = |reason: &str| {
        format!(
            "{} {reason}; skip it with --header, or take it for an edge with --no-header",
            quote(first.text)
        )
    };
    let is_number = |word: &[u8]| parse_word::<f64>(word).is_some();
    let names = rest.ends(first)?;
    let ends = names.each_ref().map(|name| &name[..]);
    let weight = rest.columns().weight.and_then(|column| first.get(column)).filter(|word| !word.is_empty());
    let has_number = ends.into_iter().chain(weight).any(is_number);
    let are_column_names = !has_number && are_column_names(ends);

    let Some((fewest, most)) = rest.widths else {
        // An export writes its header even in a share that has no rows.
        ensure!(
            has_number || are_column_names || !is_share,
            doubt("is the share's only row, and may be a header")
        );
        return Ok(if are_column_names { Role::Header } else { Role::Edge });
    };
    if let Some(numbers) = first.iter().map(parse_word).collect::<Option<Vec<u64>>>() {
        ensure!(
            !is_metis_header(&numbers, rest),
            "this looks like METIS, which is not read; {}, or if it is one, use --header or --no-header",
            foreign::CONVERT
        );
        ensure!(!are_counts(&numbers, rest), doubt("seems to count the vertices and edges"));
    }
    ensure!(fewest < most || first.len() == most, doubt("is not as wide as the other rows"));

    if has_number {
        return Ok(Role::Edge);
    }
    if ends.iter().any(|end| rest.list.has(end)) {
        ensure!(!are_column_names, doubt("looks like a header, but later rows use its words as vertices"));
        return Ok(Role::Edge);
    }
    match weight {
        Some(name) if !rest.has_chosen_columns() && !is_among(name, WEIGHT_NAMES) => bail!(
            "the third column is called {}, and may not be a weight; say which columns to read with \
             --columns, such as 1,2 or 1,2,3",
            quote(name)
        ),
        None if !are_column_names && !rest.list.names().all(is_number) => {
            bail!(doubt("may be a header, since neither word is a vertex anywhere else"))
        }
        _ => Ok(Role::Header),
    }
}

pub fn are_column_names(ends: [&[u8]; 2]) -> bool {
    ends.iter().all(|end| is_among(end, END_NAMES))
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
    let (rows, names) = (rest.list.edges.len() as u64, rest.list.names().len() as u64);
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

fn is_among(word: &[u8], names: &str) -> bool {
    let letters: Vec<u8> = word.iter().copied().filter(u8::is_ascii_alphanumeric).collect();
    names.split(' ').any(|name| name.as_bytes().eq_ignore_ascii_case(&letters))
}
