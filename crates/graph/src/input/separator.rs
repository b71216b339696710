//! Finds what separates an edge list's fields, from its first rows.

use anyhow::{Result, bail};
use farline_files::{Line, Row, Separator, Splitter, is_number};

use super::remarks;

/// Some lines, as one separator splits them. One that it cannot split has no fields.
pub struct Reading {
    pub separator: Separator,
    pub rows: Vec<Row>,
}

impl Reading {
    pub fn new(lines: &[Line], separator: Separator) -> Self {
        let mut splitter = Splitter::new(separator);
        let split =
            |line: &Line| splitter.split(remarks::strip(line.text, separator).0).cloned().unwrap_or_default();
        Self { separator, rows: lines.iter().map(split).collect() }
    }

    /// A title, or a row that is damaged, must not hide the separator of the rest.
    fn splits_most(&self) -> bool {
        2 * self.rows.iter().filter(|row| row.width() > 1).count() > self.rows.len()
    }

    fn fields(&self) -> impl Iterator<Item = &[u8]> {
        self.rows.iter().flat_map(Row::filled)
    }

    /// The rows but for the first, which may be a header, unless it is the only one.
    fn body(&self) -> &[Row] {
        &self.rows[usize::from(self.rows.len() > 1)..]
    }

    /// Whether `other` would split only what this reads as numbers, such as `0,5`.
    fn explains(&self, other: Separator) -> bool {
        self.fields().filter(|field| field.contains(&other.byte())).all(is_number)
    }

    fn is_even(&self) -> bool {
        self.rows.iter().all(|row| row.width() > 1)
            && self.body().iter().all(|row| row.width() == self.body()[0].width())
    }
}

pub fn find(lines: &[Line]) -> Result<Reading> {
    let [tabs, semicolons, pipes, commas, blanks] =
        Separator::ALL.map(|separator| Reading::new(lines, separator));
    let mut marks =
        Vec::from_iter([tabs, semicolons, pipes, commas].into_iter().filter(Reading::splits_most));
    if marks.iter().any(Reading::is_even) {
        marks.retain(Reading::is_even);
    }
    let mut marks = marks.into_iter();
    let Some(mark) = marks.next() else { return Ok(blanks) };
    // Names often hold commas, and hardly ever tabs.
    if let Some(other) =
        marks.find(|other| mark.separator != Separator::Tab && !mark.explains(other.separator))
    {
        return refuse(mark.separator, other.separator);
    }
    if !mark.fields().any(|field| field.contains(&b' ')) || !is_rival(&blanks, mark.separator) {
        return Ok(mark);
    }
    let are_numbers = blanks.body().iter().flat_map(Row::filled).all(is_number);
    let is_alike = |(one, other): (&Row, &Row)| one.width() == 1 || one.filled().eq(other.filled());
    match mark.separator {
        Separator::Tab if mark.rows.iter().zip(&blanks.rows).all(is_alike) => Ok(mark),
        Separator::Tab if are_numbers => Ok(blanks),
        separator => refuse(separator, Separator::Space),
    }
}

/// Whether runs of blanks give a plain edge list too, or rows of numbers, and not just by being padding around `mark`.
fn is_rival(blanks: &Reading, mark: Separator) -> bool {
    let is_edge = |row: &Row| match row.width() {
        0 | 1 => false,
        2 => true,
        3 => is_number(row.get(2)),
        _ => row.filled().all(is_number),
    };
    blanks.body().iter().all(is_edge)
        && (is_edge(&blanks.rows[0]) || blanks.rows[0].width() == blanks.body()[0].width())
        && !blanks.fields().any(|field| field.ends_with(&[mark.byte()]))
}

pub fn refuse<T>(one: Separator, other: Separator) -> Result<T> {
    let [one, other] =
        [one, other].map(|it| if it == Separator::Space { "spaces".into() } else { it.to_string() });
    bail!("either {one} or {other} may separate the fields; say which with --separator")
}
