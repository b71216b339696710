//! Reads a square matrix in Matrix Market's format. Each entry is an edge, and each row a
//! vertex, whether or not it has entries.

use anyhow::{Context, Result, bail, ensure};
use farline_files::{Lines, Row, Separator, Splitter, parse_word, quote};

use super::rows::Rows;
use super::{parse_weight, remarks, unended};

const BANNER: &[u8] = b"matrixmarket";

/// Some well-known collections write one `%` instead of two.
pub fn is_banner(line: &[u8]) -> bool {
    let start = line.iter().position(|byte| !b"% \t".contains(byte)).unwrap_or(0);
    let (marks, words) = line.split_at(start);
    marks.ends_with(b"%") && words.get(..BANNER.len()).is_some_and(|word| word.eq_ignore_ascii_case(BANNER))
}

struct Kind {
    has_values: bool,
    /// Whether every value is listed, column by column, with no indices.
    is_dense: bool,
    is_symmetric: bool,
}

/// `lines` is at the banner.
pub fn read(lines: &mut Lines, rows: &mut Rows) -> Result<()> {
    let kind = lines.parse_row(|line| parse_banner(line.text))?;
    ensure!(advance_to_row(lines)?, "{}: the file ends before its size line", lines.place());
    let (mut splitter, size_place) = (Splitter::new(Separator::Space), lines.place());
    let (vertices, entries) = lines.parse_row(|line| parse_size(split(&mut splitter, line.text)?, &kind))?;
    let first_row = |column| if kind.is_symmetric { column } else { 0 };
    let mut cells =
        (0..vertices).flat_map(|column| (first_row(column)..vertices).map(move |row| (row, column)));

    let (mut found, mut side, mut from, mut to) = (0, None, itoa::Buffer::new(), itoa::Buffer::new());
    while advance_to_row(lines)? {
        let (row, column, weight) = lines.parse_row(|line| {
            let fields = split(&mut splitter, line.text)?;
            if !kind.is_dense {
                return parse_entry(fields, line.text, &kind, vertices);
            }
            ensure!(
                fields.width() == 1,
                "the banner promises one value in a line, but found {}",
                quote(line.text)
            );
            let (row, column) = cells.next().context("the matrix is full already")?;
            Ok((row, column, parse_weight(fields.get(0))?))
        })?;
        ensure!(
            !kind.is_symmetric || row == column || *side.get_or_insert(row < column) == (row < column),
            "{}: a symmetric matrix has entries on both sides of its diagonal, which may be the same edges \
             twice; keep one side, or call it general in the banner to add them up",
            lines.place()
        );
        if rows.turns.has(found) && (!kind.is_dense || weight > 0.0) {
            rows.list.push([from.format(row + 1), to.format(column + 1)].map(str::as_bytes), weight)?;
            rows.doubts.rows.edges += 1;
        }
        found += 1;
        if !lines.has_ending() {
            rows.doubts.files.notes.push(unended(lines));
        }
    }
    ensure!(
        found == entries,
        "{size_place}: {entries} entries are promised, but {found} follow; a part's share of a matrix needs a \
         banner and a size line of its own"
    );
    rows.matrix = rows.matrix.take().max(Some((vertices, size_place)));
    let mirrors = if kind.is_symmetric { "" } else { "; one and its mirror image add up" };
    rows.doubts.files.notes.push(format!(
        "read as Matrix Market, with vertices 1 to {vertices}; each entry is an edge{mirrors}"
    ));
    Ok(())
}

/// Goes to the next line that is no comment, if there is one.
fn advance_to_row(lines: &mut Lines) -> Result<bool> {
    while lines.advance()? {
        if !remarks::is_comment(lines.line().text, true) {
            return Ok(true);
        }
        refuse_late_banner(lines)?;
    }
    Ok(false)
}

pub fn refuse_late_banner(lines: &Lines) -> Result<()> {
    ensure!(
        !is_banner(lines.line().text),
        "{}: a Matrix Market banner must come first, and only once; several matrices can be read from a folder",
        lines.place()
    );
    Ok(())
}

fn split<'a>(splitter: &'a mut Splitter, text: &[u8]) -> Result<&'a Row> {
    Ok(splitter.split(remarks::strip(text, Separator::Space, true).0)?)
}

fn parse_banner(line: &[u8]) -> Result<Kind> {
    let banner = String::from_utf8_lossy(line).to_lowercase();
    let [_, "matrix", storage, values, symmetry] = banner.split_whitespace().collect::<Vec<_>>()[..] else {
        bail!("expected `%%MatrixMarket matrix coordinate FIELD SYMMETRY`, but found {}", quote(line));
    };
    ensure!(
        matches!(storage, "coordinate" | "array"),
        "{storage} storage is not read; it must be coordinate or array"
    );
    ensure!(
        matches!(values, "pattern" | "integer" | "unsigned-integer" | "real" | "double"),
        "{values} values are not weights; the matrix must be pattern, integer or real"
    );
    ensure!(
        matches!(symmetry, "general" | "symmetric"),
        "a {symmetry} matrix is not a graph's; it must be general or symmetric"
    );
    Ok(Kind {
        has_values: values != "pattern",
        is_dense: storage == "array",
        is_symmetric: symmetry == "symmetric",
    })
}

/// Returns the number of vertices and of entries.
fn parse_size(fields: &Row, kind: &Kind) -> Result<(u32, u64)> {
    let numbers: Option<Vec<u64>> = fields.filled().map(parse_word).collect();
    let (rows, columns, entries) = match (numbers.as_deref(), kind.is_dense) {
        (Some(&[rows, columns, entries]), false) => (rows, columns, Some(entries)),
        (Some(&[rows, columns]), true) => (rows, columns, None),
        (_, false) => bail!("expected the numbers of rows, columns and entries"),
        (_, true) => bail!("expected the numbers of rows and columns"),
    };
    ensure!(
        rows == columns,
        "a graph's matrix is square, and this is {rows} by {columns}; for a bipartite graph, write an edge \
         list with different names for rows and columns"
    );
    let vertices = u32::try_from(rows).context("the graph has too many vertices")?;
    Ok((vertices, entries.unwrap_or(if kind.is_symmetric { rows * (rows + 1) / 2 } else { rows * rows })))
}

/// Its row and column are counted from zero.
fn parse_entry(fields: &Row, text: &[u8], kind: &Kind, vertices: u32) -> Result<(u32, u32, f64)> {
    ensure!(
        fields.width() == 2 + usize::from(kind.has_values),
        "the banner promises a row, a column and {} value, but found {}",
        if kind.has_values { "a" } else { "no" },
        quote(text)
    );
    let index = |field| {
        let index = parse_word::<u32>(fields.get(field)).filter(|index| (1..=vertices).contains(index));
        index.with_context(|| format!("expected indices from 1 to {vertices}, but found {}", quote(text)))
    };
    Ok((index(0)? - 1, index(1)? - 1, if kind.has_values { parse_weight(fields.get(2))? } else { 1.0 }))
}
