//! Finds what separates an edge list's fields, from its first rows.

use anyhow::{Result, bail};
use farline_files::{BadQuote, Row, Separator, Splitter, is_number, split_through_quotes};

use super::remarks;
use super::sample::Sample;

/// The rows in some lines, as one separator splits them. One that it cannot split has no fields.
pub struct Reading<'a> {
    pub separator: Separator,
    pub rows: Vec<Row>,
    /// The line with which each begins, and its number.
    pub lines: Vec<(u64, &'a [u8])>,
}

impl<'a> Reading<'a> {
    /// The first of the lines is no comment.
    pub fn new(Sample { lines, has_comments, .. }: &'a Sample, separator: Separator) -> Self {
        let (mut splitter, mut rest) = (Splitter::new(separator), lines.iter());
        let mut split =
            |text: &[u8]| splitter.split(remarks::strip(text, separator, *has_comments).0).cloned();
        let mut this = Self { separator, rows: Vec::new(), lines: Vec::new() };
        while let Some((number, first)) = rest.find(|(_, text)| !remarks::is_comment(text, *has_comments)) {
            let row = split_through_quotes(first, rest.by_ref().map(|(_, text)| &text[..]), &mut split);
            // The last row may go on beyond these lines.
            if this.rows.is_empty() || !matches!(row, Err(BadQuote::Open)) {
                this.rows.push(row.unwrap_or_default());
                this.lines.push((*number, first));
            }
        }
        this
    }

    /// Whether the first row ends in NetworkX's attributes.
    pub fn has_attributes(&self) -> bool {
        remarks::strip(self.lines[0].1, self.separator, true).1.is_some()
    }

    /// Where the first row with several fields is.
    pub fn below_title(&self) -> usize {
        self.rows.iter().position(|row| row.filled_width() > 1).unwrap_or(0)
    }

    /// The rows that may be edges, if the header is this one.
    pub fn body(&self, header_at: Option<usize>) -> Vec<&Row> {
        let below = self.rows.iter().zip(&self.lines).skip(header_at.map_or(0, |at| at + 1));
        let header = header_at.map(|at| self.lines[at].1);
        below.filter(|(row, line)| row.filled_width() > 1 && Some(line.1) != header).map(|it| it.0).collect()
    }

    pub fn has_the_fields_of(&self, other: &Self) -> bool {
        self.fields().eq(other.fields())
    }

    /// A title, or a row that is damaged, must not hide the separator of the rest.
    fn splits_most(&self) -> bool {
        2 * self.rows.iter().filter(|row| row.width() > 1).count() > self.rows.len()
    }

    fn fields(&self) -> impl Iterator<Item = &[u8]> {
        self.rows.iter().flat_map(Row::filled)
    }

    /// The rows but for the first, which may be a header, unless it is the only one.
    fn later_rows(&self) -> &[Row] {
        &self.rows[usize::from(self.rows.len() > 1)..]
    }

    /// Whether `other` would split only what this reads as numbers, such as `0,5`.
    fn explains(&self, other: Separator) -> bool {
        self.fields().filter(|field| field.contains(&other.byte())).all(is_number)
    }

    fn is_even(&self) -> bool {
        self.rows.iter().all(|row| row.width() > 1)
            && self.later_rows().iter().all(|row| row.width() == self.later_rows()[0].width())
    }
}

pub fn find(sample: &Sample) -> Result<Reading<'_>> {
    let [tabs, semicolons, pipes, commas, blanks] =
        Separator::ALL.map(|separator| Reading::new(sample, separator));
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
    let are_numbers = blanks.later_rows().iter().flat_map(Row::filled).all(is_number);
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
    blanks.later_rows().iter().all(is_edge)
        && (is_edge(&blanks.rows[0]) || blanks.rows[0].width() == blanks.later_rows()[0].width())
        && !blanks.fields().any(|field| field.ends_with(&[mark.byte()]))
}

pub fn refuse<T>(one: Separator, other: Separator) -> Result<T> {
    let [one, other] =
        [one, other].map(|it| if it == Separator::Space { "spaces".into() } else { it.to_string() });
    bail!("either {one} or {other} may separate the fields; say which with --separator")
}
