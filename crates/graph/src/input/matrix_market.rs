//! Reads a sparse square matrix in Matrix Market's format. Each entry is an edge, and each row a
//! vertex, whether or not it has entries.

use anyhow::{Context, Result, bail, ensure};

use super::fields::{Fields, Separator, Splitter};
use super::lines::Lines;
use super::{parse_weight, parse_word, quote};
use crate::edge_list::EdgeList;

const BANNER: &[u8] = b"matrixmarket";

/// Some well-known collections write one `%` instead of two.
pub fn is_banner(line: &[u8]) -> bool {
    let start = line.iter().position(|byte| !b"% \t".contains(byte)).unwrap_or(0);
    let (marks, words) = line.split_at(start);
    marks.ends_with(b"%") && words.get(..BANNER.len()).is_some_and(|word| word.eq_ignore_ascii_case(BANNER))
}

struct Kind {
    has_values: bool,
    is_symmetric: bool,
}

/// `lines` is at the banner.
pub fn read(lines: &mut Lines) -> Result<(EdgeList, Vec<String>)> {
    let kind = parse_banner(lines.text()).with_context(|| lines.place())?;
    ensure!(lines.advance_to_row()?, "{}: the file ends before its size line", lines.place());
    let (mut splitter, size_place) = (Splitter::new(Some(Separator::Space)), lines.place());
    let size = splitter.split(lines.text()).and_then(parse_size);
    let (vertices, entries) = size.with_context(|| size_place.clone())?;

    let (mut list, mut side) = (EdgeList::default(), None);
    while lines.advance_to_row()? {
        // A cut index or value is still a number, and the count of entries still fits.
        ensure!(
            lines.has_ending(),
            "{}: the line has no ending, so the file seems cut short; if it is whole, end that line",
            lines.place()
        );
        let entry = splitter.split(lines.text()).and_then(|fields| parse_entry(fields, &kind, vertices));
        let (row, column, weight) = entry.with_context(|| lines.place())?;
        ensure!(
            !kind.is_symmetric || row == column || *side.get_or_insert(row < column) == (row < column),
            "{}: a symmetric matrix has entries on both sides of its diagonal, which may be the same edges \
             twice; keep one side, or call it general in the banner to add them up",
            lines.place()
        );
        list.edges.push((row, column, weight));
    }
    ensure!(
        list.edges.len() as u64 == entries,
        "{size_place}: {entries} entries are promised, but {} follow; a part's share of a matrix needs a \
         banner and a size line of its own",
        list.edges.len()
    );
    for row in 1..=vertices {
        list.number(row.to_string().as_bytes())?;
    }
    let mirrors = if kind.is_symmetric { "" } else { "; one and its mirror image add up" };
    let note =
        format!("read as Matrix Market, with vertices 1 to {vertices}; each entry is an edge{mirrors}");
    Ok((list, vec![note]))
}

fn parse_banner(line: &[u8]) -> Result<Kind> {
    let banner = String::from_utf8_lossy(line).to_lowercase();
    let [_, "matrix", storage, values, symmetry] = banner.split_whitespace().collect::<Vec<_>>()[..] else {
        bail!("expected `%%MatrixMarket matrix coordinate FIELD SYMMETRY`, but found {}", quote(line));
    };
    ensure!(
        storage == "coordinate",
        "{storage} storage is not read; save it as a sparse (coordinate) matrix"
    );
    ensure!(
        matches!(values, "pattern" | "integer" | "real" | "double"),
        "{values} values are not weights; the matrix must be pattern, integer or real"
    );
    ensure!(
        matches!(symmetry, "general" | "symmetric"),
        "a {symmetry} matrix is not a graph's; it must be general or symmetric"
    );
    Ok(Kind { has_values: values != "pattern", is_symmetric: symmetry == "symmetric" })
}

/// Returns the number of vertices and of entries.
fn parse_size(fields: Fields) -> Result<(u32, u64)> {
    let numbers: Option<Vec<u64>> = fields.iter().map(parse_word).collect();
    let Some(&[rows, columns, entries]) = numbers.as_deref() else {
        bail!("expected the numbers of rows, columns and entries, but found {}", quote(fields.text));
    };
    ensure!(
        rows == columns,
        "a graph's matrix is square, and this is {rows} by {columns}; for a bipartite graph, write an edge \
         list with different names for rows and columns"
    );
    Ok((u32::try_from(rows).context("the graph has too many vertices")?, entries))
}

/// Its row and column are counted from zero.
fn parse_entry(fields: Fields, kind: &Kind, vertices: u32) -> Result<(u32, u32, f64)> {
    ensure!(
        fields.len() == 2 + usize::from(kind.has_values),
        "the banner promises a row, a column and {} value, but found {}",
        if kind.has_values { "a" } else { "no" },
        quote(fields.text)
    );
    let index = |field| {
        let index =
            fields.get(field).and_then(parse_word::<u32>).filter(|index| (1..=vertices).contains(index));
        index.with_context(|| {
            format!("expected indices from 1 to {vertices}, but found {}", quote(fields.text))
        })
    };
    Ok((index(0)? - 1, index(1)? - 1, fields.get(2).map_or(Ok(1.0), parse_weight)?))
}
